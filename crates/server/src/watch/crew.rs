//! Which of the servers that hold a running job's chunks owns it, and which read its ranks.
//!
//! Both follow from the job's id and the members, so nothing about them is stored.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use ripplecast_control::Trace;
use ripplecast_net::Request;
use ripplecast_store::{GROUP_RANKS, Owner};
use ripplecast_trace::{RankId, ServerId};
use rustc_hash::FxBuildHasher;

use crate::Server;
use crate::calls::NO_TIMEOUT;
use crate::query::route::{is_fit, silence};

/// Orders servers differently for each job.
pub(super) fn lot(job: &Trace, server: ServerId) -> u64 {
    FxBuildHasher.hash_one((FxBuildHasher.hash_one((job.id, server)), server))
}

/// None if the server fails or falls silent. One that is only slow is waited for.
pub(super) async fn call<R: Request>(
    server: &Server,
    to: ServerId,
    request: &R,
) -> Option<R::Reply> {
    tokio::select! {
        reply = server.net.call(to, request, NO_TIMEOUT) => reply.ok(),
        () = silence(server, to) => None,
    }
}

/// The job's owner, and those that stand in for it. This server is among them.
pub(super) fn owners(server: &Server, job: &Trace) -> Vec<ServerId> {
    let mut owners = server.store.holders(Owner::Trace(job.chunks_of.0), RankId(0));
    owners.retain(|&id| is_fit(server, id));
    owners.extend((!owners.contains(&server.id)).then_some(server.id));
    owners
}

/// The ranks that each server reads for this one. Groups with the same holders have the same reader, which is the `preferred` one if it can be.
///
/// A reader fetches the chunks that it lacks one by one, and until a repair has ended, a stand-in lacks all
/// the earlier ones. So the holders that have been there longest go first.
pub(super) fn readers(
    server: &Server,
    job: &Trace,
    preferred: Option<ServerId>,
) -> BTreeMap<ServerId, Vec<RankId>> {
    let (mut shares, ranks) = (BTreeMap::<_, Vec<_>>::new(), job.header.ranks);
    let (mut readers, leader) = (BTreeMap::new(), server.control.leader().map(|(id, _)| id));
    let firsts = (0..ranks).step_by(GROUP_RANKS as usize);
    let all = server.store.attendances(Owner::Trace(job.chunks_of.0), firsts.clone().map(RankId));
    for (first, holders) in firsts.zip(all) {
        let reader = readers.entry(holders).or_insert_with_key(|holders| {
            let fit = holders.iter().copied().filter(|&(_, id)| is_fit(server, id));
            let best = fit.min_by_key(|&(attendance, id)| {
                (attendance, Some(id) != preferred, Some(id) == leader, lot(job, id))
            });
            best.map_or(server.id, |(_, id)| id)
        });
        let group = (first..ranks).take(GROUP_RANKS as usize).map(RankId);
        shares.entry(*reader).or_default().extend(group);
    }
    shares
}

/// Those who can read a rank if its `reader` fails, the best first.
pub(super) fn other_readers(
    server: &Server,
    job: &Trace,
    rank: RankId,
    reader: ServerId,
) -> Vec<ServerId> {
    let mut all =
        server.store.attendances(Owner::Trace(job.chunks_of.0), [rank].into_iter()).concat();
    all.sort_by_key(|&(attendance, _)| attendance);
    all.into_iter().map(|(_, id)| id).filter(|&id| id != reader).collect()
}

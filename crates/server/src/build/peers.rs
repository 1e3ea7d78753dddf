//! Chooses who stands in for a server that does not answer.
//!
//! All who look for the same thing try the same servers in the same order, so that what is lost is
//! made again only once.

use std::hash::BuildHasher;
use std::time::Duration;

use ripplecast_graph::BuildError;
use ripplecast_net::Request;
use ripplecast_trace::ServerId;
use rustc_hash::FxBuildHasher;

use super::build_error;
use crate::Server;

/// A task may take this long. The death of its server is noticed much sooner.
pub(super) const TASK_PATIENCE: Duration = Duration::from_secs(6 * 3600);

/// Whether a server is worth calling now. One that failed a call is passed over for a while, in
/// case only the path to it is cut.
pub(super) fn is_usable(server: &Server, id: ServerId) -> bool {
    id == server.id
        || (server.control.catalogue().is_alive(id)
            && !server.net.health(|health, now| health.has_failed(now, id)))
}

/// Orders servers afresh for each `purpose`.
pub(super) fn draw(id: ServerId, purpose: u64) -> u64 {
    FxBuildHasher.hash_one(FxBuildHasher.hash_one((id, purpose)).swap_bytes())
}

/// The workers that are worth calling, in line for `purpose`.
pub(crate) fn usable_workers(server: &Server, purpose: u64) -> Vec<ServerId> {
    let mut line: Vec<_> = server.control.catalogue().workers().map(|member| member.id).collect();
    line.retain(|&id| is_usable(server, id));
    line.sort_unstable_by_key(|&id| draw(id, purpose));
    line
}

/// `wanted` if it is usable and has not been `tried`, and otherwise the next in line for `purpose`.
pub(super) fn stand_in(
    server: &Server,
    wanted: Option<ServerId>,
    purpose: u64,
    tried: &[ServerId],
) -> Option<ServerId> {
    let fit = |id: &ServerId| !tried.contains(id) && is_usable(server, *id);
    let next = || usable_workers(server, purpose).into_iter().chain([server.id]).find(fit);
    wanted.filter(fit).or_else(next)
}

/// Calls a server, and gives up as soon as it is known to be down or to have restarted.
pub(super) async fn call<R, T>(
    server: &Server,
    id: ServerId,
    request: &R,
    patience: Duration,
) -> Result<T, BuildError>
where
    R: Request<Reply = Result<T, BuildError>>,
{
    let reply = tokio::select! {
        biased;
        reply = server.net.call(id, request, patience) => reply.map_err(build_error),
        _ = server.control.lost(&[id]), if id != server.id => {
            Err(BuildError::Unavailable(format!("server {id} went down")))
        }
    };
    reply.inspect_err(|_| shun(server, id))?
}

/// Notes that a call to a server failed, and tells the Raft leader if that is news.
pub(super) fn shun(server: &Server, id: ServerId) {
    if id != server.id && is_usable(server, id) {
        server.net.health(|health, now| health.handle_failure(now, id));
        server.control.suspect(id);
    }
}

/// Has `wanted` or a stand-in do a task, and says who did it. A refusal of the trace is final.
pub(super) async fn call_any<R, T>(
    server: &Server,
    wanted: Option<ServerId>,
    purpose: u64,
    request: &R,
    patience: Duration,
) -> Result<(ServerId, T), BuildError>
where
    R: Request<Reply = Result<T, BuildError>>,
{
    const MAX_TRIES: usize = 5;
    let (mut tried, mut errors) = (Vec::new(), Vec::new());
    while let Some(id) =
        stand_in(server, wanted, purpose, &tried).filter(|_| tried.len() < MAX_TRIES)
    {
        match call(server, id, request, patience).await {
            Ok(reply) => return Ok((id, reply)),
            Err(refusal @ BuildError::Refused { .. }) => return Err(refusal),
            Err(error) => {
                tracing::info!(task = R::NAME, server = %id, %error, "trying another server");
                tried.push(id);
                errors.push(error);
            }
        }
    }
    // The failure is final only if it was final everywhere.
    let error = errors.into_iter().max_by_key(|error| matches!(error, BuildError::Unavailable(_)));
    Err(error.expect("this server itself is always tried"))
}

//! Calls other servers for as long as they answer pings, and chooses who stands in for one that does not.
//!
//! All who look for the same thing try the same servers in the same order, so that what is lost is
//! made again only once.

use std::hash::BuildHasher;
use std::time::Duration;

use ripplecast_control::Catalogue;
use ripplecast_graph::BuildError;
use ripplecast_net::Request;
use ripplecast_schedule::Limits;
use ripplecast_trace::ServerId;
use rustc_hash::FxBuildHasher;

use super::{build_error, room};
use crate::Server;
use crate::calls::{PING_AFTER, Until};

/// For a call whose failure costs more than a moment's wait.
pub(super) const PATIENT: Limits = Limits { leniency: 1 };

/// Whether a server is worth calling now. One that failed a call is passed over for a while, in
/// case only the path to it is cut.
pub(super) fn is_usable(server: &Server, id: ServerId) -> bool {
    id == server.id
        || (server.control.catalogue().is_at_work(id)
            && !server.net.health(|health, now| health.has_failed(now, id)))
}

/// Orders servers afresh for each `purpose`.
pub(super) fn draw(id: ServerId, purpose: u64) -> u64 {
    FxBuildHasher.hash_one(FxBuildHasher.hash_one((id, purpose)).swap_bytes())
}

/// The workers that are worth calling, in line for `purpose`.
pub(crate) fn usable_workers(server: &Server, purpose: u64) -> Vec<ServerId> {
    let mut line: Vec<_> =
        server.control.catalogue().bulk_workers().map(|member| member.id).collect();
    line.retain(|&id| is_usable(server, id));
    line.sort_unstable_by_key(|&id| draw(id, purpose));
    line
}

/// Calls a server, and gives up as soon as it falls silent, is down or has restarted.
pub(super) async fn reach<R: Request>(
    server: &Server,
    id: ServerId,
    request: &R,
    limits: Limits,
) -> Result<R::Reply, BuildError> {
    reach_quietly(server, id, request, (limits, PING_AFTER)).await
}

/// The same, with no ping until the call has taken so long.
pub(super) async fn reach_quietly<R: Request>(
    server: &Server,
    id: ServerId,
    request: &R,
    (limits, ping_after): (Limits, Duration),
) -> Result<R::Reply, BuildError> {
    let reply = server.call(id, request, Until::SilentAfter(ping_after, limits)).await;
    reply.inspect_err(|_| shun(server, id)).map_err(build_error)
}

/// The same, with no difference between the call's failure and the work's.
pub(super) async fn call<R, T>(
    server: &Server,
    id: ServerId,
    request: &R,
    limits: Limits,
) -> Result<T, BuildError>
where
    R: Request<Reply = Result<T, BuildError>>,
{
    reach(server, id, request, limits).await?
}

/// Notes that a call to a server failed, and tells the Raft leader if that is news.
pub(super) fn shun(server: &Server, id: ServerId) {
    if id != server.id && is_usable(server, id) {
        server.net.health(|health, now| health.handle_failure(now, id));
        server.control.suspect(id);
    }
}

/// Has the first in line for `purpose` that can do some work do it. The `preferred` stand first.
/// A refusal of the trace is final.
pub(super) async fn call_any<R, T>(
    server: &Server,
    (purpose, memory_bytes): (u64, u64),
    preferred: &[ServerId],
    request: &R,
) -> Result<T, BuildError>
where
    R: Request<Reply = Result<T, BuildError>>,
{
    let (mut line, mut tries) = (usable_workers(server, purpose), Tries::default());
    if !line.contains(&server.id) {
        line.push(server.id);
    }
    line.sort_by_key(|id| preferred.iter().position(|first| first == id).unwrap_or(usize::MAX));
    let catalogue = server.control.catalogue();
    let fits =
        |id: &ServerId| catalogue.members.get(id).is_some_and(|it| room::fits(it, memory_bytes));
    if !line.iter().any(fits) {
        // A large cluster's voters take no work otherwise.
        let voters = catalogue.workers().map(|it| it.id).filter(|&id| is_usable(server, id));
        line.extend(voters.filter(fits));
    }
    while !tries.are_spent(&catalogue, &line) {
        line.sort_by_key(|id| (!fits(id), !tries.is_roomier(&catalogue, *id)));
        let id = line.remove(0);
        match call(server, id, request, PATIENT).await {
            reply @ (Ok(_) | Err(BuildError::Refused { .. })) => return reply,
            Err(error) => {
                tracing::info!(task = R::NAME, server = %id, %error, "trying another server");
                tries.note(&catalogue, id, error);
            }
        }
    }
    Err(verdict(&tries.errors))
}

/// The failures of those who were asked to do one thing.
#[derive(Default)]
pub(super) struct Tries {
    pub errors: Vec<BuildError>,
    /// The most free disk that was listed for one which had no room.
    too_few_bytes: Option<u64>,
}

impl Tries {
    const MOST: usize = 5;

    pub fn note(&mut self, catalogue: &Catalogue, id: ServerId, error: BuildError) {
        if matches!(error, BuildError::Full(_)) {
            let listed_bytes = catalogue.members.get(&id).map(|member| member.free_disk_bytes);
            self.too_few_bytes = self.too_few_bytes.max(listed_bytes);
        }
        self.errors.push(error);
    }

    /// Whether some had no room, and this one has clearly more than any of them.
    pub fn is_roomier(&self, catalogue: &Catalogue, id: ServerId) -> bool {
        let listed = catalogue.members.get(&id).zip(self.too_few_bytes);
        listed.is_some_and(|(member, few_bytes)| member.free_disk_bytes > few_bytes + few_bytes / 4)
    }

    /// Full disks do not count while one of the `rest` has more room.
    pub fn are_spent(&self, catalogue: &Catalogue, rest: &[ServerId]) -> bool {
        let has_roomier = rest.iter().any(|&id| self.is_roomier(catalogue, id));
        let counts = |error: &&BuildError| !(has_roomier && matches!(error, BuildError::Full(_)));
        rest.is_empty()
            || missing_data(&self.errors).is_some()
            || self.errors.iter().filter(counts).count() >= Self::MOST
    }
}

pub(super) fn is_transient(error: &BuildError) -> bool {
    matches!(error, BuildError::Unavailable(_) | BuildError::Missing { is_lost: false, .. })
}

/// The absence of data that these failures show, if any, which no further server can make up for.
/// It takes two to call data lost, since one may not have heard of a new member.
pub(super) fn missing_data<'a>(
    errors: impl IntoIterator<Item = &'a BuildError>,
) -> Option<&'a BuildError> {
    let mut missing = errors.into_iter().filter(|it| matches!(it, BuildError::Missing { .. }));
    let first = missing.next()?;
    if is_transient(first) { Some(first) } else { missing.next() }
}

/// Unless data is missing, a failure is final only if it was final everywhere.
pub(super) fn verdict<'a>(errors: impl IntoIterator<Item = &'a BuildError> + Clone) -> BuildError {
    let mildest = || errors.clone().into_iter().max_by_key(|error| is_transient(error));
    let verdict = missing_data(errors.clone()).or_else(mildest);
    verdict.cloned().unwrap_or_else(|| BuildError::Unavailable("no server is up".into()))
}

#[cfg(test)]
mod tests {
    use ripplecast_control::{Change, Command, Profile};

    use super::*;

    #[test]
    fn data_is_away_on_one_servers_word_and_lost_on_that_of_two() {
        let missing = |is_lost| BuildError::Missing { is_lost, cause: "".into(), cure: "".into() };
        let (away, lost, other) =
            (missing(false), missing(true), BuildError::Unavailable("".into()));
        assert_eq!(missing_data([&other, &away]), Some(&away));
        assert_eq!(verdict([&lost, &other]), other);
        assert_eq!(verdict([&lost, &away]), away);
        assert_eq!(verdict([&lost, &other, &lost]), lost);
    }

    #[test]
    fn full_disks_use_up_no_tries_while_another_has_room() {
        let mut catalogue = Catalogue::default();
        for (id, free_disk_bytes) in (0..).zip([100, 90, 0, 110, 100, 100, 120, 5000]) {
            let (id, machine) = (ServerId(id), id.to_string());
            let profile = Profile { id, address: machine.clone(), machine, ..Profile::default() };
            let command = Command::Join { profile, free_disk_bytes };
            catalogue.apply(&Change { unix_ms: 0, command }).unwrap();
        }
        let after_five = |error: fn(String) -> BuildError| {
            let mut tries = Tries::default();
            (0..5).for_each(|id| tries.note(&catalogue, ServerId(id), error(String::new())));
            [&[5, 6][..], &[5, 6, 7]].map(|rest| {
                tries.are_spent(&catalogue, &Vec::from_iter(rest.iter().copied().map(ServerId)))
            })
        };
        assert_eq!(after_five(BuildError::Full), [true, false]);
        assert_eq!(after_five(BuildError::Unavailable), [true, true]);
    }
}

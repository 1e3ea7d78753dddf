//! Keeps voters that came after a backup from mixing their logs with the restored cluster's.
//!
//! The restored voters take no calls from them until they have a leader, which has them drop their
//! logs. Once the restored ones have committed anything, [`super::partings`] keeps the two apart.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::ReadPolicy;
use openraft::async_runtime::WatchReceiver;
use ripplecast_net::NetError;
use ripplecast_trace::ServerId;
use tokio::time::timeout;

use super::History;
use super::histories::reign;
use crate::control::Node;
use crate::twins::Card;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

impl Node {
    /// Whether a peer's log may be of a time after a backup that this server was started from: it
    /// has gone further, with voters that have no majority without this one's.
    pub fn may_be_later(&self, peer: ServerId, theirs: &History) -> bool {
        if self.replica.is_current() {
            return false;
        }
        let own = self.log.standing_in_memory();
        let (reign, voters) = (reign(own.vote), BTreeSet::from_iter(own.membership.voter_ids()));
        let shared = voters.intersection(&theirs.voters).count();
        (theirs.reign == reign || theirs.has_taken_over_all(reign, &voters))
            && own.membership.membership().get_node(&peer).is_none()
            && theirs.committed.map(|it| it.last) > own.last
            && shared > 1
            && 2 * shared >= theirs.voters.len()
    }

    /// Whether it must be. A majority of this server's voters once held what that peer has
    /// committed. So if most answer and none has it, they were put back together.
    pub(super) fn came_after_backup(&self, peer: ServerId, theirs: &History) -> bool {
        if !self.may_be_later(peer, theirs) {
            return false;
        }
        let (own, committed) = (self.log.standing_in_memory(), theirs.committed.map(|it| it.last));
        let voters = BTreeSet::from_iter(own.membership.voter_ids());
        let is_behind = |it: &History| it.voters == voters && Some(it.last) < committed;
        let partings = self.partings.lock();
        let mut heard = partings.heard().filter(|(id, _)| voters.contains(id));
        voters.contains(&self.contact.id)
            && 2 * (1 + heard.clone().count()) > voters.len()
            && heard.all(|(_, it)| is_behind(&it.history))
    }

    /// A leader refuses the log of a server that became a voter in another history, beside its own
    /// voters. It takes two of those, since one old disk must never cost the others their logs.
    pub async fn check_provenance(&self, card: &Card) -> Result<(), NetError> {
        let brought = card.log.as_ref().filter(|it| !it.has_joined);
        let (id, Some(log)) = (card.contact.id, brought) else { return Ok(()) };
        let is_void = || {
            let own = self.log.standing_in_memory();
            card.member_of == self.cluster()
                && (log.reign <= reign(own.vote) && !self.replica.get().members.contains_key(&id)
                    || self.has_parted_from(log))
                && own.membership.membership().get_node(&id).is_none()
                && own.membership.voter_ids().filter(|it| log.voters.contains(it)).count() > 1
        };
        if !self.leads() || !is_void() {
            return Ok(());
        }
        match self.leads_a_majority().await {
            true if is_void() => Err(NetError::Outdated),
            true => Ok(()),
            false => Err(NetError::NotReady),
        }
    }

    pub fn leads(&self) -> bool {
        self.raft().is_some_and(|raft| raft.server_metrics().borrow_watched().state.is_leader())
    }

    /// Whether a majority of the voters follows this server, after this call began.
    pub(super) async fn leads_a_majority(&self) -> bool {
        let Some(raft) = self.raft().filter(|_| self.leads()) else { return false };
        let round = timeout(CONFIRMATION_TIMEOUT, raft.ensure_linearizable(ReadPolicy::ReadIndex));
        matches!(round.await, Ok(Ok(_)))
    }

    pub fn give_up_later_log(&self) {
        if self.history().is_none_or(|it| it.has_joined) {
            return;
        }
        // They are all that it has to find the cluster by.
        for voter in self.contacts().into_iter().filter(|it| it.id != ServerId::default()) {
            self.known.lock().callers.insert(voter.id, voter);
        }
        self.outdated.notify_one();
    }
}

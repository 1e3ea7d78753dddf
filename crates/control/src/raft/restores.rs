//! Keeps voters that came after a backup from mixing their logs with the restored cluster's.
//!
//! Both histories go on from one entry, and would give the same terms and indexes to different ones.
//! So the restored voters' leader has the later voters drop their logs. That takes a leader: where
//! all start together, the newer log wins.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::ReadPolicy;
use openraft::async_runtime::WatchReceiver;
use ripplecast_net::NetError;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::histories::reign;
use crate::control::Node;
use crate::twins::Card;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

/// Which history a log belongs to.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Provenance {
    reign: u64,
    voters: BTreeSet<ServerId>,
}

impl Node {
    /// None without a log, and once this server has joined.
    pub fn provenance(&self) -> Option<Provenance> {
        if self.replica.is_current() {
            return None;
        }
        let own = self.log.standing_in_memory();
        let voters = own.membership.voter_ids().collect();
        own.last.map(|_| Provenance { reign: reign(own.vote), voters })
    }

    /// A leader refuses the log of a server that it does not list, yet which has its voters too. It
    /// takes two of them, since one old disk must never cost the others their logs.
    pub async fn check_provenance(&self, card: &Card) -> Result<(), NetError> {
        let (id, Some(log), Some(raft)) = (card.contact.id, &card.log, self.raft()) else {
            return Ok(());
        };
        let is_void = || {
            let own = self.log.standing_in_memory();
            card.member_of == self.cluster()
                && log.reign <= reign(own.vote)
                && !self.replica.get().members.contains_key(&id)
                && own.membership.membership().get_node(&id).is_none()
                && own.membership.voter_ids().filter(|it| log.voters.contains(it)).count() > 1
        };
        let leads = raft.server_metrics().borrow_watched().state.is_leader();
        if !leads || !is_void() {
            return Ok(());
        }
        match timeout(CONFIRMATION_TIMEOUT, raft.ensure_linearizable(ReadPolicy::ReadIndex)).await {
            Ok(Ok(_)) if is_void() => Err(NetError::Outdated),
            Ok(Ok(_)) => Ok(()),
            _ => Err(NetError::NotReady),
        }
    }

    pub fn give_up_later_log(&self) {
        // They are all that it has to find the cluster by.
        for voter in self.contacts().into_iter().filter(|it| it.id != ServerId::default()) {
            self.known.lock().callers.insert(voter.id, voter);
        }
        self.outdated.notify_one();
    }
}

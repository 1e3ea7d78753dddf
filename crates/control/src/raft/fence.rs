//! Voids what a voter said before its restart to a peer that does not answer now.
//!
//! That peer may yet count an acknowledgement or a vote which the restarted disk has forgotten. But
//! any majority that it gathers includes one of the voters that did answer. So these first adopt the
//! vote of a leader that does not exist, in a term that the silent peer cannot have reached.

use openraft::raft::AppendEntriesRequest;
use ripplecast_trace::ServerId;

use super::Vote;
use super::log::Edit;
use crate::node::Node;

/// A candidate needs a majority's consent for each term that it tries, and then tells them of it.
const TERMS_AHEAD: u64 = 1000;

pub(crate) fn above(vote: Option<Vote>) -> Vote {
    let term = vote.map_or(0, |vote| vote.leader_id.term);
    Vote::new_committed(term + TERMS_AHEAD, ServerId::default())
}

impl Node {
    /// What Raft may be told of the vote in a peer's reply.
    ///
    /// A higher one in this server's name is from a time that its disk has forgotten. Raft would go on
    /// as a candidate or even lead under it, with another log. So it only learns that this term is over.
    pub(super) fn disown(&self, theirs: Vote) -> Vote {
        let id = theirs.leader_id;
        let is_forgotten =
            id.node_id == self.contact.id && self.log.vote().is_none_or(|own| own.leader_id < id);
        if is_forgotten { Vote::new(id.term + 1, ServerId::default()) } else { theirs }
    }

    /// From here on, this server follows no leader and elects no candidate below `fence`.
    pub async fn adopt(&self, fence: Vote) {
        let _starting = self.raft_starting.lock().await;
        if self.log.vote() >= Some(fence) {
            return;
        }
        let Some(raft) = self.raft() else { return self.log.edit(Edit::Vote(fence)) };
        let (prev_log_id, entries, leader_commit) = Default::default();
        let heartbeat = AppendEntriesRequest { vote: fence, prev_log_id, entries, leader_commit };
        // The caller sees in the standing whether it worked.
        raft.append_entries(heartbeat).await.ok();
    }
}

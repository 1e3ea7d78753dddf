//! What tells two histories of one cluster id apart, so that Raft overwrites neither with the other.
//!
//! They take a fault that no folder shows: most voters' devices rolled back together, or a backup of
//! an earlier release that was tried. Other entries then get the same terms and indexes. But each
//! start of a leader puts a random tag on its entries, so a log is known by its leaders' tags.

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::{Entry, LogId};
use crate::Change;

/// How many leaders a log remembers.
const KEPT_STRETCHES: usize = 4096;
/// How many of those a peer is told of. It has all of its own to check against.
const SENT_STRETCHES: usize = 8;

/// The entries of one leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub last: LogId,
    tag: u32,
    /// Release 0.4.0 stored it.
    unused: bool,
}

/// The stretches of a log, oldest first. Releases before 0.4.0 gave no tags, and so made none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lineage {
    stretches: Vec<Stretch>,
    /// Where the last one that is left out ends.
    forgotten: Option<LogId>,
}

impl Lineage {
    pub fn extend(&mut self, entry: &Entry) {
        let last = entry.log_id;
        if let Some(it) = self.stretches.last_mut().filter(|it| it.last.leader_id == last.leader_id)
        {
            it.last = last;
        } else if let EntryPayload::Normal(proposal) = &entry.payload
            && let Some((_, tag)) = Change::tagged(&proposal.change)
        {
            self.stretches.push(Stretch { last, tag, unused: false });
            if self.stretches.len() > KEPT_STRETCHES {
                *self = self.latest(KEPT_STRETCHES);
            }
        }
    }

    pub fn last(&self) -> Option<Stretch> {
        self.stretches.last().copied()
    }

    pub fn excerpt(&self) -> Self {
        self.latest(SENT_STRETCHES)
    }

    fn latest(&self, count: usize) -> Self {
        let (left_out, kept) = self.stretches.split_at(self.stretches.len().saturating_sub(count));
        Self {
            stretches: kept.to_vec(),
            forgotten: left_out.last().map(|it| it.last).or(self.forgotten),
        }
    }

    fn of_same_leader(&self, other: &Stretch) -> Option<&Stretch> {
        self.stretches.iter().rfind(|it| it.last.leader_id == other.last.leader_id)
    }

    /// True only if it surely does not hold all of these entries.
    pub fn lacks(&self, wanted: &Stretch) -> bool {
        let holds = |it: &Stretch| it.tag == wanted.tag && it.last >= wanted.last;
        Some(wanted.last) > self.forgotten && !self.of_same_leader(wanted).is_some_and(holds)
    }
}

/// A log, as far as it takes to compare it with another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct History {
    pub last: LogId,
    pub(super) lineage: Lineage,
    /// Entries that their own leader has committed, so that every later leader has them.
    pub(super) committed: Option<Stretch>,
}

impl History {
    /// Whether Raft could not bring the two together without undoing what was confirmed in one.
    pub fn has_parted_from(&self, other: &Self) -> bool {
        self.conflicts_with(other) || other.conflicts_with(self)
    }

    fn conflicts_with(&self, other: &Self) -> bool {
        let is_undone = |it: Stretch| other.last >= it.last && other.lineage.lacks(&it);
        let is_mistakable =
            |it: Stretch| other.lineage.of_same_leader(&it).is_some_and(|same| same.tag != it.tag);
        self.committed.is_some_and(is_undone) || self.lineage.last().is_some_and(is_mistakable)
    }
}

#[cfg(test)]
mod tests {
    use openraft::vote::RaftLeaderId;
    use ripplecast_trace::ServerId;

    use super::*;
    use crate::raft::Vote;

    fn stretch(term: u64, tag: u32) -> Stretch {
        let leader = Vote::new(term, ServerId(1)).leader_id.to_committed();
        Stretch { last: LogId::new(leader, 10 * term), tag, unused: false }
    }

    fn history(stretches: &[Stretch], committed: Option<Stretch>) -> History {
        let lineage = Lineage { stretches: stretches.to_vec(), forgotten: None };
        History { last: stretches[stretches.len() - 1].last, lineage, committed }
    }

    #[test]
    fn logs_have_parted_only_if_raft_would_undo_a_commit() {
        let [shared, real, tried] = [1, 2, 3].map(|term| stretch(term, 7));
        let trial = history(&[shared, tried], Some(tried));
        assert!(history(&[shared, real], Some(real)).has_parted_from(&trial));
        assert!(!history(&[shared, real], Some(shared)).has_parted_from(&trial));
    }

    #[test]
    fn two_starts_of_one_leader_in_one_term_have_parted_with_no_commit_noted() {
        let [one, other] = [7, 8].map(|tag| history(&[stretch(1, 1), stretch(2, tag)], None));
        assert!(one.has_parted_from(&other) && !one.has_parted_from(&one));
    }
}

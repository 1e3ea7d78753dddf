//! What tells one history of a cluster from another.
//!
//! After a restore, or in a backup that is tried, other entries get the same terms and indexes. But
//! each start of a leader puts a random tag on its entries, so a log is known by its leaders' tags.

use std::collections::BTreeSet;

use openraft::EntryPayload;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use super::{Entry, LogId};
use crate::Change;

/// How many leaders a log remembers.
const KEPT_STRETCHES: usize = 4096;
/// How many of those a peer is told of. It has all of its own to check against.
const SENT_STRETCHES: usize = 8;

/// The entries of one leader.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Stretch {
    pub last: LogId,
    tag: u32,
    /// Whether a client's change is among them.
    is_used: bool,
}

/// The stretches of a log, oldest first. Earlier releases gave no tags, and so made none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Lineage {
    stretches: Vec<Stretch>,
    /// Where the last one that is left out ends.
    forgotten: Option<LogId>,
}

impl Lineage {
    pub fn extend(&mut self, entry: &Entry) {
        let change = || match &entry.payload {
            EntryPayload::Normal(proposal) => Change::tagged(&proposal.change),
            _ => None,
        };
        let is_used = |change: &Change| change.command.names_a_caller();
        let last = entry.log_id;
        if let Some(it) = self.stretches.last_mut().filter(|it| it.last.leader_id == last.leader_id)
        {
            it.last = last;
            it.is_used = it.is_used || change().is_some_and(|(change, _)| is_used(&change));
        } else if let Some((change, tag)) = change() {
            self.stretches.push(Stretch { last, tag, is_used: is_used(&change) });
            if self.stretches.len() > KEPT_STRETCHES {
                *self = self.latest(KEPT_STRETCHES);
            }
        }
    }

    pub fn last(&self) -> Option<Stretch> {
        self.stretches.last().copied()
    }

    pub fn last_used(&self) -> Option<Stretch> {
        self.stretches.iter().rfind(|it| it.is_used).copied()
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

    pub fn holds(&self, wanted: &Stretch) -> bool {
        self.of_same_leader(wanted).is_some_and(|it| it.tag == wanted.tag && it.last >= wanted.last)
    }

    /// True only if it surely does not hold all of these entries.
    fn lacks(&self, wanted: &Stretch) -> bool {
        Some(wanted.last) > self.forgotten && !self.holds(wanted)
    }
}

/// A log, as far as it takes to compare it with another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct History {
    pub(super) reign: u64,
    pub(super) last: LogId,
    pub(super) voters: BTreeSet<ServerId>,
    /// The index of the entry that made them the voters.
    pub(super) voters_since: u64,
    pub(super) lineage: Lineage,
    /// Entries that their own leader has committed, so that every later leader has them.
    pub(super) committed: Option<Stretch>,
    /// The last stretch with a client's change.
    pub(super) used: Option<Stretch>,
    /// Whether a majority has let its server in since that started.
    pub(super) has_joined: bool,
    pub(super) has_joined_as_voter: bool,
    /// Whether it is an only voter's whose folder was moved or copied, and that has not led since.
    pub(super) is_unproven: bool,
    /// The addresses of other histories that its server met before it last led a majority.
    pub(super) outlasts: Vec<String>,
}

impl History {
    /// Whether Raft could not bring the two together without undoing what was confirmed in one.
    /// `earlier` are stretches that some log once had as [`Self::committed`].
    pub(super) fn has_parted_from(&self, other: &Self, earlier: &[Stretch]) -> bool {
        // Otherwise a take-over is an operator's word on which of them counts.
        self.undoes_take_over(other)
            || other.undoes_take_over(self)
            || self.may_be_tried_take_over(other.reign)
            || other.may_be_tried_take_over(self.reign)
            || self.reign == other.reign
                && (self.conflicts_with(other, earlier) || other.conflicts_with(self, earlier))
    }

    /// Whether the majority that let this one in was put back to before the other's take-over.
    fn undoes_take_over(&self, other: &Self) -> bool {
        self.has_joined_as_voter && other.has_taken_over_all(self.reign, &self.voters)
    }

    /// Whether its take-over was made in another folder. Even a log that has nothing to lose must not
    /// give way to that, since it would then outrank its own peers'.
    pub(super) fn may_be_tried_take_over(&self, reign: u64) -> bool {
        self.is_unproven && self.reign > reign
    }

    /// Whether these voters of an earlier reign have all given up their logs for this one, which has
    /// no majority without them. Only a server that has done so gets a vote after a take-over.
    pub(super) fn has_taken_over_all(&self, reign: u64, voters: &BTreeSet<ServerId>) -> bool {
        self.reign > reign
            && voters.len() > 1
            && voters.is_subset(&self.voters)
            && 2 * voters.len() >= self.voters.len()
    }

    fn conflicts_with(&self, other: &Self, earlier: &[Stretch]) -> bool {
        // Such a log is dropped as a whole, which costs nothing unless a client has used it.
        if self.is_from_before_peers(other) {
            return self.used.is_some_and(|used| other.lineage.lacks(&used));
        } else if other.is_from_before_peers(self) {
            return false;
        }
        let is_undone = |it: Stretch| other.last >= it.last && other.lineage.lacks(&it);
        let is_mistakable =
            |it: Stretch| other.lineage.of_same_leader(&it).is_some_and(|same| same.tag != it.tag);
        let earlier = earlier.iter().copied().filter(|it| self.lineage.holds(it));
        earlier.chain(self.committed).any(is_undone)
            || self.lineage.last().is_some_and(is_mistakable)
    }

    /// Whether this log, which has not parted from `one`, counts for that against `other`. It does
    /// not if all that it shares with `one` is from before the two parted: it would count for either.
    /// Where `other` has told too little to show that, this one must have been found to part from it.
    pub(super) fn sides_with(&self, one: &Self, other: &Self, has_parted: bool) -> bool {
        let shared = |own: &Stretch| {
            let same = one.lineage.of_same_leader(own).filter(|it| it.tag == own.tag)?;
            Some(Stretch { last: own.last.min(same.last), ..*own })
        };
        match self.lineage.stretches.iter().rev().find_map(shared) {
            Some(last) if has_parted => !other.lineage.holds(&last),
            Some(last) => other.lineage.lacks(&last),
            // It may be too far ahead of `one` to have told.
            None => self.lineage.forgotten.is_some(),
        }
    }

    /// Whether the other has told too little of itself to show what became of this one's commits.
    pub(super) fn is_unsure_of(&self, other: &Self) -> bool {
        self.reign == other.reign
            && self.committed.is_some_and(|it| Some(it.last) <= other.lineage.forgotten)
    }

    /// Whether it is an only voter's, and the other's voters came later.
    pub(super) fn is_from_before_peers(&self, other: &Self) -> bool {
        self.voters.len() == 1 && self.voters_since < other.voters_since
    }
}

#[cfg(test)]
mod tests {
    use openraft::vote::RaftLeaderId;

    use super::*;
    use crate::raft::Vote;

    fn stretch(term: u64, tag: u32) -> Stretch {
        let leader = Vote::new(term, ServerId(1)).leader_id.to_committed();
        Stretch { last: LogId::new(leader, 10 * term), tag, is_used: true }
    }

    fn history(stretches: &[Stretch], committed: Option<Stretch>) -> History {
        History {
            reign: 0,
            last: stretches[stretches.len() - 1].last,
            voters: [1, 2, 3].map(ServerId).into(),
            voters_since: 0,
            lineage: Lineage { stretches: stretches.to_vec(), forgotten: None },
            committed,
            used: None,
            has_joined: false,
            has_joined_as_voter: false,
            is_unproven: false,
            outlasts: Vec::new(),
        }
    }

    #[test]
    fn a_later_commit_does_not_hide_a_parting_that_an_earlier_one_showed() {
        let [shared, early, tried, late] = [1, 2, 3, 4].map(|term| stretch(term, 7));
        let real = history(&[shared, early, late], Some(late));
        let trial = history(&[shared, tried], Some(shared));
        assert!(!real.has_parted_from(&trial, &[]));
        assert!(real.has_parted_from(&trial, &[early]) && trial.has_parted_from(&real, &[early]));
    }

    #[test]
    fn two_starts_of_one_leader_in_one_term_have_parted_with_no_commit_noted() {
        let [one, other] = [7, 8].map(|tag| history(&[stretch(1, 1), stretch(2, tag)], None));
        assert!(one.has_parted_from(&other, &[]) && !one.has_parted_from(&one, &[]));
    }
}

//! "At Y, the replay is Z shorter": a mend changes the work that its answer names, and no other.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use super::cells::{Bounds, Cell, Phase, is_pause, stays};
use super::rows::{Name, Rows};
use super::{Checker, Claim};
use crate::json::{int, list};

/// A cell whose work a scenario changed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Change {
    pub rank: u32,
    pub region: Name,
    pub phase: Phase,
    pub taken_ns: i64,
}

impl Checker<'_> {
    /// What `after` takes off the work of `before`. All three have the same rows, at other times.
    pub(super) fn changes(&self, before: Option<&Rows>, after: &Rows) -> Vec<Change> {
        let before = before.unwrap_or(&self.rows);
        let mut taken = BTreeMap::<_, i64>::new();
        for (rank, (was, is)) in (0..).zip(before.ranks.iter().zip(&after.ranks)) {
            for (stay, phase) in stays(was) {
                for at in stay {
                    let shorter_ns = was[at].length_ns() - is[at].length_ns();
                    let in_block_ns =
                        if shorter_ns != 0 && before.is_compute(&was[at]) { shorter_ns } else { 0 };
                    let taken_ns = was[at].gap_ns - is[at].gap_ns + in_block_ns;
                    if taken_ns != 0 && !is_pause(before, was, at) {
                        // Each export numbers its names anew.
                        *taken.entry((rank, phase, self.rows.of(rank)[at].region)).or_default() +=
                            taken_ns;
                    }
                }
            }
        }
        let change = |((rank, phase, region), taken_ns)| Change { rank, region, phase, taken_ns };
        taken.into_iter().filter(|it| it.1 != 0).map(change).collect()
    }

    /// The changes only shorten, and only cells that `is_named`.
    pub(super) fn scope(
        &mut self,
        changes: &[Change],
        is_named: impl Fn(&Change) -> bool,
        what: &Value,
    ) {
        if let Some(stray) = changes.iter().find(|it| it.taken_ns < 0 || !is_named(it)) {
            let region = self.rows.text(stray.region);
            self.reject(Claim::Mend, format!("it also changes {region:?}, {stray:?}: {what}"));
        }
    }

    /// The mend takes off each item's cells what its `excess_ns` says.
    pub(super) fn taken_as_stated(&mut self, answer: &Value, changes: &[Change]) {
        for item in list(&answer["evidence"]).iter().filter(|item| item["time"] == "compute") {
            let Some(subject) = self.subject(item) else { continue };
            let Some(rank) = subject.rank else { continue };
            let is_its = |it: &&Change| {
                (it.rank, it.region) == (rank, subject.region) && subject.phases.contains(&it.phase)
            };
            let taken_ns: i64 = changes.iter().filter(is_its).map(|it| it.taken_ns).sum();
            let has_pauses =
                subject.cells(&self.cells, rank).any(|cell| !cell.pauses_ns.is_empty());
            let excess_ns = int(&item["excess_ns"]);
            // Each piece is rounded. So is the median, which a rank without peers is.
            let median_ns = if item["reference"] == "peers" { 0 } else { excess_ns / 2000 };
            let slack_ns = 2 * int(&item["pieces"]) + median_ns;
            let is_right = has_pauses || (taken_ns - excess_ns).abs() <= slack_ns;
            self.hold(Claim::Mend, is_right, || format!("the mend takes {taken_ns} off {item}"));
        }
    }

    /// Evidence is of one rank, but a reader takes each rank that is named to be above its peers.
    pub(super) fn each_is_above_its_peers(
        &mut self,
        ranks: &[u32],
        answer: &Value,
        changes: &[Change],
    ) {
        let evidence = list(&answer["evidence"]);
        if !evidence.iter().all(|item| item["time"] == "compute" && item["reference"] == "peers") {
            return;
        }
        let Some(subject) = evidence.first().and_then(|item| self.subject(item)) else { return };
        let mut unshown = BTreeSet::from_iter(ranks.iter().copied());
        for change in changes {
            let &Change { rank, region, phase, .. } = change;
            if !unshown.contains(&rank) {
                continue;
            }
            let piece = |cell: &Cell| cell.work_ns() / cell.pieces_ns.len().max(1) as i64;
            let is_above = |measure: &dyn Fn(&Cell) -> i64| {
                let exact = |cell: &_| Bounds { least: measure(cell), most: measure(cell) };
                let median = self.cells.median(&subject.peers, region, phase, exact);
                self.cells.get(rank, region, phase).is_some_and(|cell| measure(cell) > median.most)
            };
            if !subject.peers.contains(&rank)
                || is_above(&|cell| cell.work_ns())
                || is_above(&piece)
            {
                unshown.remove(&rank);
            }
        }
        self.hold(Claim::Mend, unshown.is_empty(), || {
            format!("it mends no work above their peers' on ranks {unshown:?}: {}", answer["text"])
        });
    }
}

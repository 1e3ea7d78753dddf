//! Whether a finding's excess is its ranks' own. Time in calls or between polls may be a wait.

use serde_json::Value;

use super::Checker;
use super::cells::{Cell, Phase};
use super::evidence::Subject;
use crate::json::{list, numbers, ranges};

impl Checker<'_> {
    /// Whether the rows show each rank of a finding above its peers in compute that is surely work,
    /// within the finding's steps.
    pub fn is_own_excess(&self, finding: &Value) -> bool {
        let (evidence, ranks) = (list(&finding["evidence"]), numbers(&finding["ranks"]));
        let subjects = Vec::from_iter(evidence.iter().filter_map(|item| self.subject(item)));
        let steps = ranges(&finding["steps"]);
        !ranks.is_empty()
            && subjects.iter().all(|subject| subject.time == "compute")
            && ranks
                .iter()
                .all(|&rank| subjects.iter().any(|it| self.works_longer(rank, it, &steps)))
    }

    /// By a hundredth, for each piece.
    fn works_longer(&self, rank: u32, subject: &Subject, steps: &[u32]) -> bool {
        let phases = match steps {
            [] => subject.phases.clone(),
            _ => steps.iter().copied().map(Phase::Step).collect(),
        };
        let piece_ns = |rank: u32| {
            let cells = phases.iter().filter_map(|&it| self.cells.get(rank, subject.region, it));
            let pieces = cells.clone().map(|cell| cell.pieces_ns.len() as i64).sum::<i64>();
            cells.map(Cell::work_ns).sum::<i64>().checked_div(pieces)
        };
        let mut theirs = Vec::from_iter(subject.peers.iter().copied().filter_map(piece_ns));
        theirs.sort_unstable();
        let median = theirs.get(theirs.len().saturating_sub(1) / 2);
        piece_ns(rank).zip(median).is_some_and(|(own_ns, median_ns)| 100 * own_ns > 101 * median_ns)
    }
}

//! What a slicer's checkpoint has besides its reader.

use std::collections::BTreeSet;

use ripplecast_trace::{Op, RegionKey, Step};
use serde::{Deserialize, Serialize};

use crate::read::{Batch, is_mpi};

/// What slicing must know of a rank's earlier calls.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Past {
    pub events: u64,
    /// The end and the step of the last.
    pub last: Option<(i64, Step)>,
    pub has_stepped: bool,
    pub left_mpi_ns: Option<i64>,
    pub worked_in: Option<RegionKey>,
    /// The regions of those in the last step, each with whether it was compute.
    pub seen: BTreeSet<(RegionKey, bool)>,
}

impl Past {
    pub fn read(&mut self, batch: &Batch) {
        let calls = || (0..batch.kind.len()).rev().map(|index| batch.call(index));
        let Some(step) = batch.step.last() else { return };
        let first =
            batch.step.iter().rposition(|other| other != step).map_or(0, |before| before + 1);
        if first > 0 || self.last.is_some_and(|(_, last)| last != *step) {
            self.seen.clear();
        }
        let mut is_used = vec![false; batch.kinds.items.len()];
        batch.kind[first..].iter().for_each(|&kind| is_used[kind as usize] = true);
        let used = batch.kinds.items.iter().zip(is_used).filter(|it| it.1);
        self.seen.extend(used.map(|(kind, _)| (kind.region, kind.op == Op::Compute)));
        self.last = calls().next().map(|call| (call.end_ns, call.step)).or(self.last);
        self.has_stepped = self.has_stepped || calls().any(|call| call.step != Step::NONE);
        let left_ns = calls().find(|call| is_mpi(call.kind.op)).map(|call| call.end_ns);
        self.left_mpi_ns = left_ns.or(self.left_mpi_ns);
        if batch.kinds.items.iter().any(|kind| kind.op == Op::Compute) {
            let block = calls().find(|call| call.kind.op == Op::Compute);
            self.worked_in = block.map(|call| call.kind.region).or(self.worked_in);
        }
    }
}

//! Finds the steps of rank 0 that are long at a fixed period, as those with output are.
//!
//! `diagnose` compares such a step with its like. An excerpt may have left those out.

use std::collections::VecDeque;
use std::ops::Range;

use ripplecast_trace::{Nanos, Step};

/// A step is long if it takes this part more than those two and three before it. A delay may spill into the next step.
const LONGER_PART: i64 = 10;
/// Among so many, stalls may lie between the periodic ones.
const FEW: usize = 4;
const MOST_KEPT: usize = 4096;

#[derive(Clone, Debug, Default)]
pub(crate) struct LongSteps {
    /// The latest steps that were begun in a row, and when.
    begun: VecDeque<(Step, Nanos)>,
    /// Ascending, each with its excess in ns.
    long: VecDeque<(Step, i64)>,
}

impl LongSteps {
    /// The next step that is taken does not follow the last one.
    pub fn pass_over(&mut self) {
        self.begun.clear();
    }

    pub fn take(&mut self, step: Step, begun: Nanos) {
        self.begun.push_back((step, begun));
        let [third, second, before, own, _] = *self.begun.make_contiguous() else { return };
        self.begun.pop_front();
        let usual_ns = (second.1 - third.1).max(before.1 - second.1).0;
        let excess_ns = (begun - own.1).0.saturating_sub(usual_ns);
        if excess_ns > usual_ns / LONGER_PART && self.long.back().is_none_or(|it| it.0 < own.0) {
            self.long.push_back((own.0, excess_ns));
            self.long.drain(..self.long.len().saturating_sub(MOST_KEPT));
        }
    }

    /// The long ones among `steps` that are evenly spaced with two of the last few that had half their excess or more.
    pub fn periodic(&self, steps: Range<Step>) -> Vec<Step> {
        let is_periodic = |&(at, &(step, excess_ns)): &(usize, &(Step, i64))| {
            let likes = self.long.range(..at).rev().filter(|it| it.1 >= excess_ns / 2);
            let ago = Vec::from_iter(likes.take(FEW).map(|it| u64::from(step.0 - it.0.0)));
            ago.iter().any(|period| ago.contains(&(2 * period)))
        };
        let among = self.long.iter().enumerate().filter(|(_, it)| steps.contains(&it.0));
        among.filter(is_periodic).map(|(_, it)| it.0).collect()
    }
}

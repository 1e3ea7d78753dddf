//! When the job left each of some steps, and how long each rank computed in them. It needs no graph.

use std::ops::Range;

use ripplecast_trace::{Nanos, Op, RankId, Step};
use serde::{Deserialize, Serialize};

use crate::read::Run;
use crate::{Error, Holder, Result};

/// The steps to tally.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tallied {
    /// They follow the job's first step, and end where another begins.
    pub steps: Range<Step>,
    /// About how many events each rank has in them.
    pub rank_events: u64,
    /// Whether ranks have clocks of their own, which they compare with the job's.
    pub has_clocks: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Each step that all its ranks have begun, and when the last of them left the step before.
    pub(crate) begun: Vec<(Step, Nanos)>,
    /// Each rank's mean compute in the steps that it has finished, in seconds.
    pub(crate) compute: Vec<(RankId, f32)>,
}

impl Holder<'_> {
    pub fn tally(&mut self, rank: RankId, tallied: &Tallied) -> Result<Tally> {
        let mut reader = self.reader(rank, tallied.rank_events)?;
        let Range { start, end } = tallied.steps;
        let Some(stretch) = reader.read_steps(start..Step(end.0.saturating_add(1)))? else {
            return Ok(Tally { begun: Vec::new(), compute: vec![(rank, 0.)] });
        };
        let mut stretch = [stretch];
        if tallied.has_clocks {
            reader.recall_comparisons(&stretch[0])?;
        }
        reader.set_clock(&mut stretch);
        let ([stretch], mut begun) = (stretch, Vec::<(Step, Nanos)>::new());
        let (first, events) = &stretch.kept[0];
        let (mut left, mut finished_ns, mut compute_ns) = (first.end[events.start - 1], 0., 0.);
        for Run { step, body, events } in stretch.runs() {
            if begun.last().is_none_or(|last| last.0 != step) {
                begun.push((step, left));
                finished_ns = compute_ns;
            }
            left = body.end[events.end - 1];
            let work = events.filter(|&at| body.shapes[body.shape[at] as usize].op == Op::Compute);
            compute_ns += work.map(|at| (body.end[at] - body.start[at]).0).sum::<i64>() as f64;
        }
        let mean = finished_ns / 1e9 / (begun.len().max(2) - 1) as f64;
        Ok(Tally { begun, compute: vec![(rank, mean as f32)] })
    }
}

impl Tally {
    /// Adds other ranks, and keeps the steps that all have finished.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        if self.compute.is_empty() {
            self.begun.clone_from(&other.begun);
        }
        self.begun.truncate(other.begun.len());
        for (own, (step, time)) in self.begun.iter_mut().zip(other.begun) {
            if own.0 != step {
                return Err(Error::Unsuited("its ranks have different steps".into()));
            }
            own.1 = own.1.max(time);
        }
        self.compute.extend(other.compute);
        Ok(())
    }

    /// None if some rank has not finished the first.
    pub fn steps(&self) -> Option<Range<Step>> {
        let [first, .., end] = self.begun[..] else { return None };
        Some(first.0..end.0)
    }

    /// Each step with its start and end.
    pub(crate) fn times(&self) -> impl Iterator<Item = (Step, Range<Nanos>)> + Clone {
        self.begun.array_windows().map(|[own, next]| (own.0, own.1..next.1))
    }
}

//! What can be said of a whole run from its tiles: who is always slow, and what overran outside steps.
//!
//! It is one statement about the run, and never depends on the step or group that was asked about.
//! Ranks that have steps are compared step by step, and the others by the work that they repeat.

mod by_repeats;
mod by_steps;
mod load;

use std::cmp::Reverse;
use std::sync::Arc;

pub(crate) use self::by_repeats::LongPiece;
pub(crate) use self::load::SlowRank;
use crate::{Result, Run};

/// Fewer steps than this are no comparison for each other.
pub(crate) const LEAST_STEPS: usize = 3;
/// What one sweep over tiles may cost.
const SWEEP_EVENTS: u64 = 12_000_000;

#[derive(Debug, Default)]
pub(crate) struct Survey {
    /// Slowest first.
    pub slow: Vec<SlowRank>,
    /// Of ranks with too few steps: their pieces that stand out most, longest first.
    pub long: Vec<LongPiece>,
    /// Whether those ranks were too large to be searched whole.
    pub sampled: bool,
}

impl Run {
    pub(crate) fn survey(&self) -> Result<Arc<Survey>> {
        self.kept_survey(|| {
            let mut survey = self.survey_by_repeats()?;
            for (index, group) in self.summary.plan.groups.iter().enumerate() {
                if group.steps.len() >= LEAST_STEPS {
                    survey.slow.extend(self.slow_by_steps(self.summary.of_group(index))?);
                }
            }
            // A rank with steps may have been compared both ways.
            survey.slow.sort_by_key(|own| (own.rank, Reverse(own.excess_ns)));
            survey.slow.dedup_by_key(|own| own.rank);
            survey.slow.sort_by_key(|own| Reverse(own.excess_ns));
            Ok(survey)
        })
    }
}

/// Up to `count` of some items, evenly spread.
fn spread<T: Copy>(items: &[T], count: usize) -> impl Iterator<Item = T> {
    let count = count.min(items.len());
    (0..count).map(move |part| items[(2 * part + 1) * items.len() / (2 * count)])
}

//! What can be said of a whole run from its tiles: who is always slow, and what overran outside steps.
//!
//! It is one statement about the run, and never depends on the step or group that was asked about.
//! Ranks that have steps are compared step by step, and the others by the work that they repeat.

mod by_repeats;
mod by_steps;
mod load;

use std::cmp::Reverse;
use std::sync::Arc;

use rayon::prelude::*;
use ripplecast_tile::{Phase, ShardId, WindowId};
use ripplecast_trace::{OffCpu, Op};

pub(crate) use self::by_repeats::LongPiece;
pub(crate) use self::load::SlowRank;
use crate::view::Place;
use crate::{Result, Run};

/// Fewer steps than this are no comparison for each other.
pub(crate) const LEAST_STEPS: usize = 3;
/// What one sweep over tiles may cost.
const SWEEP_EVENTS: u64 = 12_000_000;
/// A run, or its start-up, of up to this many events is searched whole.
const SMALL_EVENTS: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(crate) struct Survey {
    /// Slowest first.
    pub slow: Vec<SlowRank>,
    /// The pieces that stand out most, of those that no step shows.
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
                    for phase in [group.start_up, group.shut_down()] {
                        survey.long.extend(self.frozen_in(phase)?);
                    }
                }
            }
            // A rank with steps may have been compared both ways.
            survey.slow.sort_by_key(|own| (own.rank, Reverse(own.excess_ns)));
            survey.slow.dedup_by_key(|own| own.rank);
            survey.slow.sort_by_key(|own| Reverse(own.excess_ns));
            Ok(survey)
        })
    }

    /// The rank that was longest not running in start-up or shut-down, if that took 1% of the run
    /// and half the longest wait there. Any other long piece there may be the program's own.
    fn frozen_in(&self, phase: Phase) -> Result<Option<LongPiece>> {
        let (summary, plan) = (&*self.summary, &self.summary.plan);
        let (wait, span_ns) =
            (summary.outline.phases[phase.index()].longest, summary.span_ns(&(phase..=phase)));
        let least_ns = summary.outline.total().0 / 100;
        // Nobody need have waited for it, as in `MPI_Finalize`.
        let windows = match summary.windows_of(&(phase..=phase)) {
            all if span_ns.end - span_ns.start > least_ns
                && summary.events_in(all.clone()) <= SMALL_EVENTS =>
            {
                all
            }
            _ if wait.length.0 > least_ns => wait.window.0..wait.window.0 + 1,
            _ => return Ok(None),
        };
        let longest = |(window, shard): (WindowId, ShardId)| {
            let sheet = self.read_sheet(window, shard)?;
            let ranks = plan.shards[shard.index()].ranks.iter().enumerate();
            let rows = ranks
                .flat_map(|(track, &rank)| sheet.rows(track, phase).map(move |row| (rank, row)));
            let frozen = rows.filter(|(_, row)| {
                matches!(row.action.op, Op::OffCpu(OffCpu::Stopped | OffCpu::Preempted))
            });
            Ok(frozen
                .map(|(rank, row)| {
                    (sheet.priced.body_ns[row.entry], Place { window, rank, entry: row.entry })
                })
                .max())
        };
        let shards = self.summary.shards_of(plan.group_at(phase));
        let tiles =
            windows.flat_map(|window| shards.iter().map(move |&shard| (WindowId(window), shard)));
        let found =
            tiles.collect::<Vec<_>>().into_par_iter().map(longest).collect::<Result<Vec<_>>>()?;
        let found = found
            .into_iter()
            .flatten()
            .max()
            .filter(|&(ns, _)| 2 * ns >= wait.length.0.max(least_ns));
        Ok(found.map(|(excess_ns, place)| LongPiece {
            place,
            gap: false,
            taken_over: false,
            outside: false,
            excess_ns,
        }))
    }
}

/// Up to `count` of some items, evenly spread.
pub(crate) fn spread<T: Copy>(items: &[T], count: usize) -> impl Iterator<Item = T> {
    let count = count.min(items.len());
    (0..count).map(move |part| items[(2 * part + 1) * items.len() / (2 * count)])
}

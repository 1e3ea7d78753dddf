//! Compares the ranks of a group by what they compute in the same steps.

use std::collections::BTreeSet;

use rayon::prelude::*;
use ripplecast_tile::{Phase, RegionId, ShardId, WindowId};
use ripplecast_trace::{Op, RankId};
use rustc_hash::FxHashMap;

use super::load::{self, Cell, Loads, OFF_CPU, SlowRank};
use super::{LEAST_STEPS, SWEEP_EVENTS, spread};
use crate::norm::median;
use crate::{Result, Run, Summary};

const MOST_STEPS: u64 = 96;
/// Steps that are shorter than this many events a rank cost as much, since tiles are read whole.
const TILE_RANK_EVENTS: u64 = 64;
/// If fewer steps than these can be afforded for all ranks, the shards of the slowest are then
/// compared in more steps with as many others.
const ENOUGH_STEPS: usize = 12;
const SUSPECT_SHARDS: usize = 8;

impl Run {
    /// Every rank's load in one phase.
    pub(crate) fn loads_in(&self, phase: Phase) -> Result<Loads> {
        self.loads(&self.summary.shards_of(self.summary.plan.group_at(phase)), &[phase])
    }

    /// The loads of the shards' ranks in each of some ascending phases.
    fn loads(&self, shards: &[ShardId], phases: &[Phase]) -> Result<Loads> {
        let held = phases.iter().flat_map(|&phase| self.summary.windows_of(&(phase..=phase)));
        let windows: BTreeSet<_> = held.collect();
        let read = shards.par_iter().map(|&shard| self.cells(shard, &windows, phases));
        Ok(load::compare(read.collect::<Result<Vec<_>>>()?.concat(), phases.len()))
    }

    fn cells(
        &self,
        shard: ShardId,
        windows: &BTreeSet<u32>,
        phases: &[Phase],
    ) -> Result<Vec<Cell>> {
        let ranks = &self.summary.plan.shards[shard.index()].ranks;
        let mut sums = FxHashMap::<(usize, u64, RegionId, RankId), i64>::default();
        for &window in windows {
            let sheet = self.read_sheet(WindowId(window), shard)?;
            for (&rank, (spans, entries)) in ranks.iter().zip(sheet.tile.track_spans()) {
                let mut next = entries.start;
                for span in spans {
                    let own = next..next + span.entries as usize;
                    next = own.end;
                    let Ok(step) = phases.binary_search(&span.phase) else { continue };
                    for entry in own {
                        let action = sheet.tile.action_of(entry);
                        let body_ns =
                            sheet.priced.body_ns[entry] * i64::from(action.op == Op::Compute);
                        if let compute_ns @ 1.. = sheet.priced.gap_ns[entry] + body_ns {
                            *sums.entry((step, 0, action.region, rank)).or_default() += compute_ns;
                        }
                        if let Op::OffCpu(_) = action.op {
                            *sums.entry((step, OFF_CPU, action.region, rank)).or_default() +=
                                sheet.priced.body_ns[entry];
                        }
                    }
                }
            }
        }
        let cell = |((sample, role, region, rank), own_ns)| Cell {
            sample,
            role,
            region,
            rank,
            own_ns,
            pace_ns: own_ns,
        };
        Ok(sums.into_iter().map(cell).collect())
    }

    pub(super) fn slow_by_steps(&self, group: &Summary) -> Result<Vec<SlowRank>> {
        let among = |shards: &[ShardId], phases: &[Phase]| {
            let step_ns = |&phase: &Phase| group.lengths.usual_ns(group.step_index(phase));
            let step_ns = median(phases.iter().map(step_ns)).unwrap_or(0);
            self.loads(shards, phases).map(|loads| load::slow(loads, 1., step_ns))
        };
        let all = group.shards_of(group.group_index);
        let phases = sample(group, all.len(), 1);
        let slow = among(&all, &phases)?;
        if phases.len() >= group.group().steps.len().min(ENOUGH_STEPS) || slow.is_empty() {
            return Ok(slow);
        }
        let mut shards = BTreeSet::new();
        for own in &slow {
            if shards.len() < SUSPECT_SHARDS {
                shards.insert(group.place_of(own.rank).0);
            }
        }
        shards.extend(spread(&all, shards.len() + 2));
        let shards: Vec<_> = shards.into_iter().collect();
        among(&shards, &sample(group, shards.len(), LEAST_STEPS as u64))
    }
}

/// As many steps as that many shards can be read in, spread so as to fall in with no period.
fn sample(summary: &Summary, shards: usize, least: u64) -> Vec<Phase> {
    let steps = summary.group().steps.len();
    let least_events = TILE_RANK_EVENTS * u64::from(summary.plan.ranks());
    let shard_events =
        summary.shard_step_events().max(least_events / summary.plan.shards.len() as u64);
    let count =
        (SWEEP_EVENTS / shard_events / shards.max(1) as u64).clamp(least, MOST_STEPS) as usize;
    let golden = |number: usize| (0.5 + number as f64 * 0.618_033_988_749_895).fract();
    let step = |number: usize| match count < steps {
        true => ((number as f64 + golden(number)) * steps as f64 / count as f64) as usize,
        false => number,
    };
    let steps: BTreeSet<_> = (0..count.min(steps)).map(step).collect();
    steps.into_iter().map(|step| summary.group().phase_at(step)).collect()
}

//! How much every rank computes in a step beside its peers, and which ranks are always slow.
//!
//! Ranks are compared region by region, so a rank with a role of its own is not slow for that.
//! Who is slow is a statement about the run: it never depends on the step that was asked about.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use rayon::prelude::*;
use ripplecast_tile::{Phase, RegionId, ShardId, WindowId};
use ripplecast_trace::{Op, RankId};
use rustc_hash::FxHashMap;

use crate::norm::{Norm, median};
use crate::{Result, Run};

/// The most steps that are compared, the fewest that make "always", and what they may cost.
const MOST_STEPS: u64 = 96;
const LEAST_STEPS: usize = 3;
const SAMPLE_EVENTS: u64 = 12_000_000;
/// Steps that are shorter than this many events a rank cost as much, since tiles are read whole.
const TILE_RANK_EVENTS: u64 = 64;
/// If only a few steps of all ranks can be afforded, the shards of the slowest are then compared
/// in more steps with as many others.
const SUSPECT_SHARDS: usize = 8;
const ENOUGH_STEPS: usize = 12;
/// Shares are counted in millionths.
const WHOLE: i64 = 1_000_000;
/// A slow rank computes at least this much longer than its peers, and that is 1% of a step.
const SLOW_SHARE: i64 = WHOLE / 25;

/// One rank's compute in one step, in the regions that other ranks compute in too.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    /// What the middle rank takes for those regions, and how much more this one does.
    pub peers_ns: i64,
    pub excess_ns: i64,
    /// The region with the most excess, and that excess.
    worst: (i64, RegionId),
}

impl Load {
    fn share(&self) -> i64 {
        (i128::from(self.excess_ns) * i128::from(WHOLE) / i128::from(self.peers_ns.max(1))) as i64
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct SlowRank {
    pub rank: RankId,
    pub region: RegionId,
    /// In the middle step.
    pub excess_ns: i64,
    share: i64,
}

/// A rank's compute in one region of one of the steps asked for.
type Cell = (usize, RegionId, RankId, i64);

impl Run {
    /// The loads of the shards' ranks, with one entry for each of some ascending phases.
    pub(crate) fn loads(
        &self,
        shards: &[ShardId],
        phases: &[Phase],
    ) -> Result<Vec<(RankId, Vec<Load>)>> {
        let held = phases.iter().flat_map(|&phase| self.summary.windows_of(&(phase..=phase)));
        let windows: BTreeSet<_> = held.collect();
        let read = shards.par_iter().map(|&shard| self.cells(shard, &windows, phases));
        let mut cells = read.collect::<Result<Vec<_>>>()?.concat();
        cells.par_sort_unstable();
        let mut loads = FxHashMap::<RankId, Vec<Load>>::default();
        for alike in cells.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)).filter(|alike| alike.len() > 1)
        {
            let peers_ns = median(alike.iter().map(|cell| cell.3)).unwrap_or(0);
            for &(step, region, rank, own_ns) in alike {
                let own = loads.entry(rank).or_insert_with(|| vec![Load::default(); phases.len()]);
                own[step].peers_ns += peers_ns;
                own[step].excess_ns += own_ns - peers_ns;
                own[step].worst = own[step].worst.max((own_ns - peers_ns, region));
            }
        }
        let mut loads: Vec<_> = loads.into_iter().collect();
        loads.sort_unstable_by_key(|&(rank, _)| rank);
        Ok(loads)
    }

    fn cells(
        &self,
        shard: ShardId,
        windows: &BTreeSet<u32>,
        phases: &[Phase],
    ) -> Result<Vec<Cell>> {
        let ranks = &self.summary.plan.shards[shard.index()].ranks;
        let mut sums = FxHashMap::<(usize, RegionId, RankId), i64>::default();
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
                            *sums.entry((step, action.region, rank)).or_default() += compute_ns;
                        }
                    }
                }
            }
        }
        Ok(sums.into_iter().map(|((step, region, rank), ns)| (step, region, rank, ns)).collect())
    }

    pub(crate) fn all_shards(&self) -> Vec<ShardId> {
        (0..self.summary.plan.shards.len() as u32).map(ShardId).collect()
    }

    /// The ranks of the group that compute longer than their peers throughout, slowest first.
    pub(crate) fn slow_ranks(&self) -> Result<Arc<Vec<SlowRank>>> {
        self.kept_slow_ranks(|| {
            let (steps, all) = (self.summary.group().steps.len(), self.all_shards());
            if steps < LEAST_STEPS {
                return Ok(Vec::new());
            }
            let phases = self.sample(all.len(), 1);
            let slow = self.slow_among(&all, &phases)?;
            if phases.len() >= steps.min(ENOUGH_STEPS) || slow.is_empty() {
                return Ok(slow);
            }
            let mut shards = BTreeSet::new();
            for own in &slow {
                if shards.len() < SUSPECT_SHARDS {
                    shards.insert(self.summary.place_of(own.rank).0);
                }
            }
            let others = shards.len() + 2;
            shards.extend((0..others).map(|part| all[(2 * part + 1) * all.len() / (2 * others)]));
            let shards: Vec<_> = shards.into_iter().collect();
            self.slow_among(&shards, &self.sample(shards.len(), LEAST_STEPS as u64))
        })
    }

    /// As many steps as that many shards can be read in, spread so as to fall in with no period.
    fn sample(&self, shards: usize, least: u64) -> Vec<Phase> {
        let (summary, steps) = (&self.summary, self.summary.group().steps.len());
        let least_events = TILE_RANK_EVENTS * u64::from(summary.plan.ranks());
        let shard_events =
            summary.shard_step_events().max(least_events / summary.plan.shards.len() as u64);
        let count =
            (SAMPLE_EVENTS / shard_events / shards as u64).clamp(least, MOST_STEPS) as usize;
        let golden = |number: usize| (0.5 + number as f64 * 0.618_033_988_749_895).fract();
        let step = |number: usize| match count < steps {
            true => ((number as f64 + golden(number)) * steps as f64 / count as f64) as usize,
            false => number,
        };
        let steps: BTreeSet<_> = (0..count.min(steps)).map(step).collect();
        steps.into_iter().map(|step| summary.group().phase_at(step)).collect()
    }

    fn slow_among(&self, shards: &[ShardId], phases: &[Phase]) -> Result<Vec<SlowRank>> {
        let (mut ranks, mut swings) = (Vec::new(), Vec::new());
        for (rank, mut loads) in self.loads(shards, phases)? {
            loads.sort_by_key(Load::share);
            let (low, middle) = (loads[(loads.len() - 1) / 4], loads[(loads.len() - 1) / 2]);
            swings.extend(median(loads.iter().map(|load| (load.share() - middle.share()).abs())));
            let (region, excess_ns, share) = (middle.worst.1, middle.excess_ns, middle.share());
            ranks.push((SlowRank { rank, region, excess_ns, share }, low.share()));
        }
        // It must stand out from the other ranks, and from what chance makes of so few steps.
        let shares: Vec<_> = ranks.iter().map(|(own, _)| own.share).collect();
        let among_ranks = Norm::of(&shares).unwrap_or_default();
        let by_chance = 8. * median(swings).unwrap_or(0) as f64 / (phases.len() as f64).sqrt();
        let least =
            among_ranks.usual_ns + among_ranks.scatter_ns.max(by_chance as i64).max(SLOW_SHARE);
        let step_ns =
            |&phase: &Phase| self.summary.lengths.usual_ns(self.summary.step_index(phase));
        let least_ns = median(phases.iter().map(step_ns)).unwrap_or(0) / 100;
        // Three steps in four must show it.
        ranks.retain(|&(own, low)| {
            own.share >= least && 4 * low >= own.share && own.excess_ns > least_ns
        });
        ranks.sort_by_key(|(own, _)| Reverse(own.excess_ns));
        Ok(ranks.into_iter().map(|(own, _)| own).collect())
    }
}

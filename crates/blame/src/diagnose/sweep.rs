//! Reads every rank's work in every step once, and keeps what stands out.
//!
//! It holds one epoch of a few shards at a time on each thread, however long the run is.

use std::collections::BTreeMap;

use rayon::prelude::*;
use ripplecast_tile::{RegionId, ShardId, WindowId};
use ripplecast_trace::Op;

use super::grid::{Epoch, Grid, Peers};
use super::series::{Hit, Series, SlowStretch};
use crate::norm::median;
use crate::run::Sheet;
use crate::survey::{LEAST_STEPS, spread};
use crate::{Result, Run};

/// A grid has about so many cells at most, and an epoch so many steps.
const GRID_CELLS: usize = 2 << 20;
const EPOCH_STEPS: (usize, usize) = (16, 1_024);
/// The peers are the ranks of so many shards, or of as many more as have so many ranks.
const PEER_SHARDS: usize = 5;
const PEER_RANKS: usize = 1_024;
/// An epoch keeps only its largest hits.
const EPOCH_HITS: usize = 1 << 16;
/// So many tiles show in which regions ranks pause between polls.
const POLLING_TILES: usize = 8;

/// What stands out in one step group.
#[derive(Debug, Default)]
pub(super) struct Sweep {
    pub hits: Vec<Hit>,
    pub slow: Vec<SlowStretch>,
    /// For each step, what the middle rank computes.
    pub peers_ns: Vec<f32>,
    /// And the most that a rank's calls take, without their waiting.
    pub calls_ns: Vec<f32>,
    /// Whether any time is the tracer's, or off the processor.
    pub has_fixed: bool,
    /// By region and for all compute: how much longer the busiest rank works than the mean, summed over the steps.
    pub uneven_ns: BTreeMap<Option<RegionId>, f64>,
}

impl Sweep {
    /// One for each step group. That of a group with too few steps is empty.
    pub fn all(run: &Run) -> Result<Vec<Self>> {
        let idle = idle_regions(run)?;
        (0..run.summary.plan.groups.len()).map(|group| Self::of(run, group, &idle)).collect()
    }

    fn of(run: &Run, group: usize, idle: &[bool]) -> Result<Self> {
        let (summary, plan) = (run.summary.of_group(group), &run.summary.plan);
        let (steps, shards) = (summary.group().steps.len(), summary.shards_of(group));
        let tracks = shards.iter().map(|shard| plan.shards[shard.index()].ranks.len()).max();
        let (Some(tracks), LEAST_STEPS..) = (tracks, steps) else { return Ok(Self::default()) };
        let most =
            (GRID_CELLS / (tracks * plan.regions.len()).max(1)).clamp(EPOCH_STEPS.0, EPOCH_STEPS.1);
        let count = steps.div_ceil(most);
        let sample: Vec<_> = spread(&shards, PEER_SHARDS.max(PEER_RANKS / tracks)).collect();
        let sweep = |number: usize| {
            let epoch =
                Epoch { group, steps: number * steps / count..(number + 1) * steps / count };
            let usual_ns = median(epoch.steps.clone().map(|step| summary.lengths.usual_ns(step)));
            Self::of_epoch(run, &epoch, [&sample, &shards], usual_ns.unwrap_or(0) as f32, idle)
        };
        // Many shards keep the threads busy by themselves, and each open epoch holds its peers.
        let together = (rayon::current_num_threads() / shards.len()).max(1);
        let mut all = Self::default();
        for numbers in Vec::from_iter(0..count).chunks(together) {
            let parts = numbers.par_iter().map(|&number| sweep(number));
            parts.collect::<Result<Vec<_>>>()?.into_iter().for_each(|part| all.append(part));
        }
        Ok(all)
    }

    fn of_epoch(
        run: &Run,
        epoch: &Epoch,
        [sample, shards]: [&[ShardId]; 2],
        usual_step_ns: f32,
        idle: &[bool],
    ) -> Result<Self> {
        let read = |shard: &ShardId, with_calls| Grid::read(run, epoch, *shard, idle, with_calls);
        let grids = sample.par_iter().map(|shard| read(shard, true)).collect::<Result<Vec<_>>>()?;
        let peers = Peers::of(&grids);
        let examine = |grid: &Grid| {
            let has_fixed = grid.columns.keys().any(|column| column.is_fixed);
            let mut found = Self { has_fixed, ..Self::default() };
            for &(track, rank) in &grid.members {
                let series = Series { epoch, grid, peers: &peers, usual_step_ns, track, rank };
                let slow = series.examine(&mut found.hits);
                found.slow.extend(slow);
            }
            found
        };
        let parts = shards.par_iter().map(|shard| match sample.binary_search(shard) {
            Ok(at) => Ok(examine(&grids[at])),
            Err(_) => Ok(examine(&read(shard, false)?)),
        });
        let parts = parts.collect::<Result<Vec<_>>>()?;
        let mut all = Self {
            peers_ns: peers.totals,
            calls_ns: peers.calls,
            uneven_ns: peers.uneven_ns,
            ..Self::default()
        };
        parts.into_iter().for_each(|part| all.append(part));
        all.hits.sort_by(|a, b| b.excess_ns.total_cmp(&a.excess_ns));
        all.hits.truncate(EPOCH_HITS);
        Ok(all)
    }

    fn append(&mut self, later: Self) {
        self.hits.extend(later.hits);
        self.slow.extend(later.slow);
        self.has_fixed |= later.has_fixed;
        self.calls_ns.extend(later.calls_ns);
        self.peers_ns.extend(later.peers_ns);
        for (region, ns) in later.uneven_ns {
            *self.uneven_ns.entry(region).or_default() += ns;
        }
    }
}

/// For each region, whether its compute is mostly pauses between polls. Those are longest on the
/// ranks that wait most.
fn idle_regions(run: &Run) -> Result<Vec<bool>> {
    let plan = &run.summary.plan;
    let (windows, shards) = (plan.windows.len(), plan.shards.len());
    let count = POLLING_TILES.min(windows * shards);
    let sums = |number: usize| {
        let window = WindowId(((2 * number + 1) * windows / (2 * count)) as u32);
        let shard = ShardId(
            (if shards > count { number * shards / count } else { number % shards }) as u32,
        );
        let (sheet, mut sums) = (run.sheet(window, shard)?, vec![0; plan.regions.len()]);
        for entry in 0..sheet.tile.entries() {
            let (action, priced) = (sheet.tile.action_of(entry), &sheet.priced);
            let ns =
                priced.gap_ns[entry] + priced.body_ns[entry] * i64::from(action.op == Op::Compute);
            sums[action.region.index()] += if is_pause(&sheet, entry) { ns } else { -ns };
        }
        Ok(sums)
    };
    let all = (0..count).into_par_iter().map(sums).collect::<Result<Vec<Vec<i64>>>>()?;
    Ok((0..plan.regions.len()).map(|at| all.iter().map(|own| own[at]).sum::<i64>() > 0).collect())
}

/// Whether an entry's compute lies between two polls.
pub(super) fn is_pause(sheet: &Sheet, entry: usize) -> bool {
    let op = |entry: usize| (entry < sheet.tile.entries()).then(|| sheet.tile.action_of(entry).op);
    let is_poll = |entry| matches!(op(entry), Some(Op::Test | Op::Probe));
    is_poll(entry.wrapping_sub(1)) && is_poll(entry + usize::from(op(entry) == Some(Op::Compute)))
}

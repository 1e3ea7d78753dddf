//! Divides a run into epochs, and reads what each rank of a shard did in one.
//!
//! An epoch is consecutive steps of one group, whose work is compared with each other. Its size
//! follows from the plan alone, and bounds the memory and the tiles that reading a shard takes.

mod cells;

use std::ops::{Range, RangeInclusive};

use rayon::prelude::*;
use ripplecast_sim::Activity;
use ripplecast_tile::{Phase, RegionId, ShardId, WindowId};
use ripplecast_trace::RankId;

use self::cells::Cells;
use crate::stats::{median_ns, rough_ln};
use crate::thresholds::{FEWEST, LEAST_NS, LEAST_STEP_SHARE, SLIGHT_PARTS};
use crate::{Result, Run};

/// The shards that are read together have about so many cells, in so many tiles.
const EPOCH_CELLS: u64 = 6 << 20;
const EPOCH_TILES: u64 = 8_192;
/// All its shards have at most about so many events, so that many machines can share a run's epochs.
const EPOCH_EVENTS: u64 = 130_000_000;
const LEAST_ROWS: u64 = 32;
/// Steps that are shorter than this share a row, as long as that leaves so many rows.
const ROW_NS: i64 = 2_000_000;
const PLENTY_OF_ROWS: usize = 2_048;
/// One thread reads about so many of a shard's events.
const PART_EVENTS: u64 = 1_000_000;

#[derive(Clone, Debug)]
pub(crate) struct Epoch {
    pub group: usize,
    /// The first and the last epoch have start-up and shut-down too, each in a row of its own.
    pub phases: RangeInclusive<Phase>,
    /// The phases of its steps, and how many share a row. It is empty if the group has too few, and
    /// every piece of work is then a cell.
    pub steps: Range<u32>,
    pub row_steps: u32,
    pub windows: Range<u32>,
    pub shards: Vec<ShardId>,
    /// No smaller excess counts.
    pub least_ns: f32,
}

/// One rank's work of one activity, in one region and row.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cell {
    pub row: u32,
    pub region: RegionId,
    pub ns: f32,
    pub pieces: u32,
    /// Its longest piece.
    pub longest_ns: f32,
    pub phase: Phase,
    pub window: WindowId,
}

#[derive(Clone, Debug)]
pub(crate) struct Track {
    pub rank: RankId,
    /// Those of the epoch that are its group's.
    pub phases: RangeInclusive<Phase>,
    /// By [`Activity`], in the order of their rows.
    pub cells: [Vec<Cell>; 3],
    /// How many of its calls are collectives.
    pub collectives: u32,
}

impl Track {
    pub fn of(&self, activity: Activity) -> &[Cell] {
        &self.cells[activity as usize]
    }

    pub fn rows(&self, activity: Activity) -> impl Iterator<Item = &[Cell]> {
        self.of(activity).chunk_by(|a, b| a.row == b.row)
    }

    pub fn bytes(&self) -> usize {
        self.cells.iter().map(|own| own.capacity() * size_of::<Cell>()).sum()
    }

    /// Takes in what the rank did next. A row may lie in both.
    fn append(&mut self, later: Self, has_rows: bool) {
        self.collectives += later.collectives;
        for (cells, later) in self.cells.iter_mut().zip(later.cells) {
            let last = cells.last().map(|own| own.row).filter(|_| has_rows);
            let shared = cells.partition_point(|own| Some(own.row) < last)..cells.len();
            let (same, rest) = later.split_at(later.partition_point(|own| Some(own.row) == last));
            for cell in same {
                match cells[shared.clone()].iter_mut().find(|own| own.region == cell.region) {
                    Some(own) => own.add(cell),
                    None => cells.push(*cell),
                }
            }
            cells.extend_from_slice(rest);
        }
    }
}

impl Cell {
    /// The logarithm of its mean piece.
    #[inline]
    pub fn log(&self) -> f32 {
        rough_ln(self.ns / self.pieces as f32 + 1.)
    }

    #[inline]
    fn add(&mut self, other: &Self) {
        (self.ns, self.pieces) = (self.ns + other.ns, self.pieces + other.pieces);
        if other.longest_ns > self.longest_ns {
            (self.longest_ns, self.phase, self.window) =
                (other.longest_ns, other.phase, other.window);
        }
    }
}

impl Epoch {
    pub fn all(run: &Run) -> Vec<Self> {
        (0..run.summary.plan.groups.len())
            .flat_map(|group| Self::of_group(run, Some(group)))
            .collect()
    }

    /// Those of all ranks together, as if they had no steps.
    pub fn without_steps(run: &Run) -> Vec<Self> {
        Self::of_group(run, None)
    }

    /// All of one group's as one.
    pub fn joined(all: &[Self]) -> Self {
        let (first, last) = (&all[0], &all[all.len() - 1]);
        Self {
            phases: *first.phases.start()..=*last.phases.end(),
            steps: first.steps.start..last.steps.end,
            windows: first.windows.start..last.windows.end,
            ..first.clone()
        }
    }

    fn of_group(run: &Run, only: Option<usize>) -> Vec<Self> {
        let summary = &*run.summary;
        let (plan, index) = (&summary.plan, only.unwrap_or(0));
        let shards = only.map_or_else(
            || (0..plan.shards.len() as u32).map(ShardId).collect(),
            |own| summary.shards_of(own),
        );
        let (group, total_ns) = (&plan.groups[index], summary.outline.total().0);
        let phases = only.map_or(Phase(0)..=Phase(plan.phases() as u32 - 1), |_| group.phases());
        let (steps, windows) = (only.map_or(0, |_| group.steps.len()), summary.windows_of(&phases));
        let largest =
            shards.iter().map(|shard| &plan.shards[shard.index()]).max_by_key(|it| it.events);
        let Some(largest) = largest else { return Vec::new() };
        let together = shards.len().min(8) as u64;
        let by_tiles = (windows.len() as u64 * together).div_ceil(EPOCH_TILES);
        let events: u64 = shards.iter().map(|shard| plan.shards[shard.index()].events).sum();
        let by_tiles = by_tiles.max(events / EPOCH_EVENTS).max(run.least_epochs);
        let whole = Self {
            group: index,
            phases,
            steps: 0..0,
            row_steps: 1,
            windows: windows.clone(),
            shards,
            least_ns: LEAST_NS.max((total_ns / SLIGHT_PARTS) as f32),
        };
        if steps < FEWEST {
            let count = by_tiles.max((2 * largest.events * together).div_ceil(EPOCH_CELLS));
            let count = count.clamp(1, windows.len().max(1) as u64);
            let at = |part: u64| windows.start + (windows.len() as u64 * part / count) as u32;
            return (0..count)
                .map(|part| Self { windows: at(part)..at(part + 1), ..whole.clone() })
                .collect();
        }
        let lengths = || summary.outline.step_durations(group).map(|own| own.0);
        let step_ns = median_ns(lengths()).max(lengths().sum::<i64>() / (4 * steps as i64)).max(1);
        let row_steps = (steps / PLENTY_OF_ROWS).min((ROW_NS / step_ns) as usize).max(1);
        let rows = steps.div_ceil(row_steps) as u64;
        let cells =
            (2 * largest.events).min(rows * (2 * largest.ranks.len() * plan.regions.len()) as u64);
        let count =
            by_tiles.max((cells * together).div_ceil(EPOCH_CELLS)).min(rows / LEAST_ROWS).max(1);
        let at =
            |part: u64| group.phase_at(steps.min((rows * part / count) as usize * row_steps)).0;
        let epoch = |part: u64| {
            let first = if part == 0 { group.start_up.0 } else { at(part) };
            let phases = Phase(first)..=Phase(at(part + 1) - u32::from(part + 1 < count));
            Self {
                steps: at(part)..at(part + 1),
                row_steps: row_steps as u32,
                windows: summary.windows_of(&phases),
                phases,
                least_ns: LEAST_NS.max(LEAST_STEP_SHARE * (step_ns * row_steps as i64) as f32),
                ..whole.clone()
            }
        };
        (0..count).map(epoch).collect()
    }

    pub fn has_rows(&self) -> bool {
        !self.steps.is_empty()
    }

    /// The rows of its steps. Start-up is the one before, and shut-down the one after.
    pub fn step_rows(&self) -> Range<u32> {
        1..1 + (self.steps.len() as u32).div_ceil(self.row_steps)
    }

    #[inline]
    pub fn row_of(&self, phase: Phase) -> u32 {
        match phase.0 {
            own if own < self.steps.start => 0,
            own if own >= self.steps.end => self.step_rows().end,
            own if self.row_steps == 1 => 1 + own - self.steps.start,
            own => 1 + (own - self.steps.start) / self.row_steps,
        }
    }

    pub fn phases_of(&self, rows: RangeInclusive<u32>) -> RangeInclusive<Phase> {
        let first = |row: u32| match row {
            0 => self.steps.start - 1,
            row if row > self.step_rows().end => self.steps.end + 1,
            row => self.steps.end.min(self.steps.start + (row - 1) * self.row_steps),
        };
        Phase(first(*rows.start()))..=Phase(first(*rows.end() + 1) - 1)
    }

    /// The windows that are read of a shard in one go, in order.
    fn parts(&self, run: &Run, shard: ShardId) -> impl Iterator<Item = Range<u32>> {
        let plan = &run.summary.plan;
        let events = plan.shards[shard.index()].events / plan.windows.len() as u64;
        let length = (PART_EVENTS / events.max(1)).max(1) as usize;
        let firsts = self.windows.clone().step_by(length);
        firsts.map(move |first| first..self.windows.end.min(first + length as u32))
    }

    fn join(&self, parts: impl IntoIterator<Item = Vec<Track>>) -> Vec<Track> {
        let mut parts = parts.into_iter();
        let mut tracks = parts.next().unwrap_or_default();
        for part in parts {
            tracks.iter_mut().zip(part).for_each(|(own, later)| own.append(later, self.has_rows()));
        }
        tracks.retain(|own| !own.phases.is_empty());
        tracks
    }

    /// The tracks of a shard's ranks that are in the group.
    pub(super) fn read(&self, run: &Run, shard: ShardId) -> Result<Vec<Track>> {
        let parts = Vec::from_iter(self.parts(run, shard)).into_par_iter();
        Ok(self.join(parts.map(|own| self.read_part(run, shard, own)).collect::<Result<Vec<_>>>()?))
    }

    fn read_part(&self, run: &Run, shard: ShardId, windows: Range<u32>) -> Result<Vec<Track>> {
        run.go_on()?;
        let (ranks, regions) =
            (&run.summary.plan.shards[shard.index()].ranks, run.summary.plan.regions.len());
        let tracks = Vec::from_iter(ranks.iter().map(|&rank| {
            let all = run.summary.plan.group_of(rank).phases();
            let phases = *all.start().max(self.phases.start())..=*all.end().min(self.phases.end());
            Track { rank, phases, cells: Default::default(), collectives: 0 }
        }));
        let mut cells = Cells::new(self, tracks, regions);
        run.replayer.work(
            (shard, windows),
            #[inline(always)]
            |work| cells.take(work),
        )?;
        Ok(cells.finish())
    }
}

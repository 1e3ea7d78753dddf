//! Divides a run into the parts of the table's passes.
//!
//! An epoch is a fixed number of steps, which does not depend on how long the run is. A part is some
//! shards in one epoch, or all shards in a few steps. Parts merge in order, but in any grouping.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;
use ripplecast_tile::GraphPlan;
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

/// One shard has about so many ranks times regions times steps in an epoch.
const EPOCH_CELLS: usize = 1 << 18;
const EPOCH_ROWS: [usize; 2] = [64, 2_048];
/// A part has about so many events, unless one shard has more in an epoch.
const PART_EVENTS: u64 = 16_000_000;
/// One of all shards has at most so many events and cells, unless a single step has more.
const SLICE_EVENTS: u64 = 48_000_000;
const SLICE_CELLS: u64 = 8_000_000;
/// Step groups of up to so many different lengths are read apart, since their steps come at other times.
const MOST_LENGTHS: usize = 4;

/// Some shards in some windows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub windows: Range<u32>,
    /// About how many it reads.
    pub events: u64,
    pub(super) shards: Range<u32>,
    /// Its phases, counted from each group's start-up. Empty if it goes by pieces.
    pub(super) rows: Range<u32>,
    /// Its ranks have so many steps. `None` is all ranks.
    pub(super) steps: Option<usize>,
    /// The windows whose holders should read it. Parts with the same windows take turns.
    pub home: Range<u32>,
}

/// Divides a run into epochs and parts.
pub(super) struct Layout<'a> {
    plan: &'a GraphPlan,
    epoch_rows: u32,
    /// By step group and epoch: the windows that may hold its work.
    windows: Vec<Vec<Option<Range<u32>>>>,
    /// The events before each window, and in all.
    events: Vec<u64>,
}

fn hull(left: Range<u32>, right: Range<u32>) -> Range<u32> {
    left.start.min(right.start)..left.end.max(right.end)
}

impl<'a> Layout<'a> {
    pub fn new(plan: &'a GraphPlan) -> Self {
        let tracks = plan.shards.iter().map(|shard| shard.ranks.len()).max().unwrap_or(1);
        let rows = EPOCH_CELLS / (tracks * plan.regions.len()).max(1);
        let epoch_rows = rows.next_power_of_two().clamp(EPOCH_ROWS[0], EPOCH_ROWS[1]) as u32;
        Self::with_rows(plan, epoch_rows)
    }

    fn with_rows(plan: &'a GraphPlan, epoch_rows: u32) -> Self {
        let epochs = |steps: usize| vec![None; (steps + 2).div_ceil(epoch_rows as usize)];
        let mut windows = Vec::from_iter(plan.groups.iter().map(|group| epochs(group.steps.len())));
        let mut events = vec![0];
        for (at, window) in (0..).zip(&plan.windows) {
            events.push(events[at as usize] + window.events);
            for phases in &window.phases {
                let groups = plan.group_at(*phases.start())..=plan.group_at(*phases.end());
                for (group, epochs) in plan.groups[groups.clone()].iter().zip(&mut windows[groups])
                {
                    let all = group.phases();
                    let [first, last] =
                        [*phases.start().max(all.start()), *phases.end().min(all.end())]
                            .map(|phase| ((phase.0 - all.start().0) / epoch_rows) as usize);
                    for held in &mut epochs[first..=last] {
                        *held =
                            Some(held.take().map_or(at..at + 1, |known| hull(known, at..at + 1)));
                    }
                }
            }
        }
        Self { plan, epoch_rows, windows, events }
    }

    /// The rows of each of a step group's epochs, with the windows that hold their work.
    pub fn epochs(&self, group: usize) -> impl Iterator<Item = (Range<u32>, Range<u32>)> {
        let firsts = (0..).step_by(self.epoch_rows as usize).zip(&self.windows[group]);
        firsts
            .filter_map(|(first, windows)| Some((first..first + self.epoch_rows, windows.clone()?)))
    }

    pub fn all_windows(&self) -> Range<u32> {
        0..self.plan.windows.len() as u32
    }

    /// About how many events a shard has in some windows.
    fn events_in(&self, shard: u32, windows: &Range<u32>) -> u64 {
        let all = self.events[windows.end as usize] - self.events[windows.start as usize];
        let share = self.plan.shards[shard as usize].events as f64
            / self.events[self.events.len() - 1].max(1) as f64;
        (all as f64 * share) as u64
    }

    /// Joins neighbouring shards that are read in the same windows.
    fn parts(&self, shards: &[(u32, Range<u32>)], rows: &Range<u32>) -> Vec<Part> {
        let mut parts = Vec::<Part>::new();
        for (shard, windows) in shards.iter().cloned() {
            let events = self.events_in(shard, &windows);
            match parts.last_mut() {
                Some(last)
                    if (last.shards.end, &last.windows) == (shard, &windows)
                        && last.events < PART_EVENTS =>
                {
                    last.shards.end += 1;
                    last.events += events;
                }
                _ => {
                    let (rows, home, shards) = (rows.clone(), windows.clone(), shard..shard + 1);
                    parts.push(Part { windows, events, shards, rows, steps: None, home });
                }
            }
        }
        let count = parts.len();
        for (at, part) in parts.iter_mut().enumerate() {
            let first = part.windows.start + (part.windows.len() * at / count) as u32;
            part.home =
                first..part.windows.end.min(first + part.windows.len().div_ceil(count) as u32);
        }
        parts
    }

    /// The parts that read some windows piece by piece, in the shards that have any wanted rank.
    pub fn by_pieces(&self, windows: Range<u32>, is_wanted: impl Fn(RankId) -> bool) -> Vec<Part> {
        let has_any =
            |&at: &u32| self.plan.shards[at as usize].ranks.iter().any(|&rank| is_wanted(rank));
        let shards = Vec::from_iter((0..self.plan.shards.len() as u32).filter(has_any));
        let most = shards.iter().map(|&shard| self.events_in(shard, &windows)).max().unwrap_or(0);
        let length = windows.len().div_ceil(1 + (most / PART_EVENTS) as usize).max(1);
        let slice = |first: u32| {
            let slice = first..windows.end.min(first + length as u32);
            self.parts(&Vec::from_iter(shards.iter().map(|&shard| (shard, slice.clone()))), &(0..0))
        };
        windows.clone().step_by(length).flat_map(slice).collect()
    }

    pub fn first_epoch(&self) -> Range<u32> {
        0..self.windows[0][0].as_ref().map_or(0, |windows| windows.end)
    }

    /// The parts that each have all peers in a few steps, one of which has about so many cells.
    pub fn by_steps(&self, cells: u64, has_steps: impl Fn(RankId) -> bool) -> Vec<Part> {
        let plan = self.plan;
        let groups = Vec::from_iter(plan.shards.iter().map(|shard| {
            let ranks = shard.ranks.iter().filter(|&&rank| has_steps(rank));
            BTreeSet::from_iter(
                ranks.map(|rank| usize::from(plan.rank_group[rank.index()])).dedup(),
            )
        }));
        let length = |group: &usize| Some(plan.groups[*group].steps.len());
        let lengths = groups.iter().flatten().map(length).sorted().dedup().collect_vec();
        let mut parts = Vec::new();
        for steps in if lengths.len() > MOST_LENGTHS { vec![None] } else { lengths } {
            let is_wanted = |group: &usize| steps.is_none() || length(group) == steps;
            let shards = groups.iter().positions(|groups| groups.iter().any(is_wanted));
            let (first, last) = shards.minmax().into_option().expect("a shard has such ranks");
            let shards = first as u32..last as u32 + 1;
            let wanted = BTreeSet::from_iter(groups.iter().flatten().copied().filter(is_wanted));
            let rows = wanted.iter().filter_map(length).max().unwrap_or(0) as u32 + 2;
            let events = |windows: &Range<u32>| {
                shards.clone().map(|at| self.events_in(at, windows)).sum::<u64>()
            };
            let count = (events(&self.all_windows()).div_ceil(SLICE_EVENTS))
                .max((cells * u64::from(rows)).div_ceil(SLICE_CELLS));
            let slices =
                Self::with_rows(plan, rows.div_ceil(count.max(1) as u32).min(self.epoch_rows));
            for (at, first) in (0..rows).step_by(slices.epoch_rows as usize).enumerate() {
                let windows =
                    wanted.iter().filter_map(|&group| slices.windows[group].get(at)?.clone());
                parts.extend(windows.reduce(hull).map(|windows| Part {
                    events: events(&windows),
                    shards: shards.clone(),
                    rows: first..rows.min(first + slices.epoch_rows),
                    steps,
                    home: windows.clone(),
                    windows,
                }));
            }
        }
        parts.sort_by_key(|part| part.home.start + part.home.end);
        parts
    }

    /// The parts of all epochs of the ranks that have steps.
    pub fn by_epochs(&self, has_steps: impl Fn(RankId) -> bool) -> Vec<Part> {
        let groups = Vec::from_iter(self.plan.shards.iter().map(|shard| {
            let ranks = shard.ranks.iter().filter(|&&rank| has_steps(rank));
            BTreeSet::from_iter(ranks.map(|rank| usize::from(self.plan.rank_group[rank.index()])))
        }));
        let epoch = |epoch: usize| {
            let windows = |groups: &BTreeSet<usize>| {
                groups
                    .iter()
                    .filter_map(|&group| self.windows[group].get(epoch)?.clone())
                    .reduce(hull)
            };
            let shards = (0..).zip(&groups).filter_map(|(at, groups)| Some((at, windows(groups)?)));
            let first = epoch as u32 * self.epoch_rows;
            self.parts(&Vec::from_iter(shards), &(first..first + self.epoch_rows))
        };
        (0..self.windows.iter().map(Vec::len).max().unwrap_or(0)).flat_map(epoch).collect()
    }
}

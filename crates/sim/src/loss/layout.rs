//! Divides a run into the parts of the table's passes.
//!
//! An epoch is a fixed number of steps, which does not depend on how long the run is. Parts merge in order,
//! but in any grouping. The table does not depend on where bands and cohorts begin, so those follow the servers.

use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;
use ripplecast_tile::program::LANES;
use ripplecast_tile::{GraphPlan, ShardId};
use ripplecast_trace::{RankId, ServerId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::growing::GrowingJob;
use super::passes::Hash;
use super::references::Medians;
use super::trims::Uneven;

/// One shard has about so many ranks times regions times steps in an epoch.
const EPOCH_CELLS: usize = 1 << 18;
const EPOCH_ROWS: [usize; 2] = [64, 2_048];
/// A part has about so many events, unless one shard has more in an epoch.
const PART_EVENTS: u64 = 16_000_000;
/// Where the first epoch goes on for so many events without a cut, it is divided all the same. Few of its ranges then
/// lie on two servers.
const UNCUT_EVENTS: u64 = 16_000_000;
/// A band has up to so many events, unless that leaves it fewer rows than this. It also reads the
/// window that it shares with the next.
const BAND_EVENTS: u64 = 48_000_000;
const BAND_ROWS: u64 = 12;
/// A cohort has up to so many cells, unless one bundle has more.
const COHORT_CELLS: u64 = 20_000_000;
/// Judging a cell takes about as long as reading so many events.
const CELL_EVENTS: u64 = 4;
/// Step groups of up to so many different lengths are read apart, since their steps come at other times.
const MOST_LENGTHS: usize = 4;

/// Where a run's tiles lie.
#[derive(Clone, Debug)]
pub struct Homes {
    /// Ascending: the windows that have other holders than the one before.
    pub starts: Vec<u32>,
    /// Those of them that another server reads.
    pub bounds: Vec<u32>,
    pub servers: usize,
    /// The first window of each of those. A growing job only adds to them.
    pub firsts: Vec<u32>,
    /// Less work is not worth another server's while.
    pub least_events: u64,
    /// Whether sending cells costs more than reading their tiles once more.
    pub are_far_apart: bool,
    /// If it is one, its bands and cohorts lie where those of its earlier snapshots did.
    pub job: Option<GrowingJob>,
}

impl Default for Homes {
    fn default() -> Self {
        Self {
            starts: Vec::new(),
            bounds: Vec::new(),
            servers: 1,
            firsts: vec![0],
            least_events: 2_000_000,
            are_far_apart: false,
            job: None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// Those whose tiles it reads.
    pub(super) windows: Range<u32>,
    /// About how many it reads, or how many would take as long.
    pub events: u64,
    /// The windows whose holders should do it. Parts with the same windows take turns.
    pub home: Range<u32>,
    pub(super) extent: Extent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Extent {
    /// Some of a shard's ranks, ascending.
    Ranks(ShardId, Vec<RankId>),
    Shards(Range<u32>),
    Band(Band),
    /// With the end of its band's windows.
    Fringe(Band, u32),
    Cohort {
        cohort: Cohort,
        batch_rows: u32,
    },
    Delays(Vec<Uneven>),
}

/// All peers in a few steps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Band {
    pub key: BandKey,
    /// Its phases, counted from each group's start-up.
    pub(super) rows: Range<u32>,
    /// Its ranks have so many steps. `None` is all ranks.
    pub(super) steps: Option<usize>,
    /// Those that hold its work.
    pub windows: Range<u32>,
    pub(super) shards: Range<u32>,
    /// The server that has read it, once one has.
    pub reader: Option<ServerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BandKey {
    /// Its first step group and its first row.
    pub(super) place: (usize, u32),
    /// In a job that grows: that of all that its cells and medians depend on.
    pub(super) hash: Option<Hash>,
}

/// Some consecutive bundles in all steps.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cohort {
    /// Each is a shard and one of its bundles.
    first: (u32, usize),
    last: (u32, usize),
}

impl Cohort {
    pub(super) fn of_shards(shards: &Range<u32>) -> Self {
        Self { first: (shards.start, 0), last: (shards.end - 1, u32::MAX as usize) }
    }

    pub(super) fn shards(&self) -> Range<u32> {
        self.first.0..self.last.0 + 1
    }

    /// They may end past the shard's last.
    pub(super) fn bundles_in(&self, shard: u32) -> Range<usize> {
        let first = if shard == self.first.0 { self.first.1 } else { 0 };
        first..if shard == self.last.0 { self.last.1 + 1 } else { usize::MAX }
    }
}

/// The ranks of each bundle of each shard.
pub(super) fn bundles(plan: &GraphPlan) -> impl Iterator<Item = &[RankId]> {
    plan.shards.iter().flat_map(|shard| shard.ranks.chunks(LANES))
}

pub(super) fn epoch_rows(plan: &GraphPlan) -> u32 {
    let tracks = plan.shards.iter().map(|shard| shard.ranks.len()).max().unwrap_or(1);
    let rows = EPOCH_CELLS / (tracks * plan.regions.len()).max(1);
    rows.next_power_of_two().clamp(EPOCH_ROWS[0], EPOCH_ROWS[1]) as u32
}

/// One of so many even parts of a range, which has at least one of its numbers.
fn share(all: &Range<u32>, at: usize, count: usize) -> Range<u32> {
    let [first, end] = [at, at + 1].map(|at| all.start + (all.len() * at / count) as u32);
    first..end.max(first + 1)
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
        Self::with_rows(plan, epoch_rows(plan))
    }

    pub fn with_rows(plan: &'a GraphPlan, epoch_rows: u32) -> Self {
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

    /// For a layout of single rows. After every so many, the end of the windows that hold those and the next
    /// step, in the groups that have so many steps. That step tells whether their last piece is a pause.
    pub fn ends_every(&self, rows: u32, steps: usize) -> Vec<u32> {
        let groups = Vec::from_iter(self.windows.iter().filter(|own| own.len() == steps + 2));
        let ends = (0..=steps).scan(0, |end, row| {
            *end = groups.iter().flat_map(|own| &own[row]).fold(*end, |end, it| end.max(it.end));
            Some(*end)
        });
        ends.step_by(rows as usize).skip(1).collect()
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

    /// Joins neighbouring shards until they have so many events in some windows.
    fn parts(&self, shards: &[u32], windows: Range<u32>, events: u64) -> Vec<Part> {
        let each = shards.iter().map(|&shard| (shard..shard + 1, self.events_in(shard, &windows)));
        let joined =
            each.coalesce(|last, next| match last.0.end == next.0.start && last.1 < events {
                true => Ok((last.0.start..next.0.end, last.1 + next.1)),
                false => Err((last, next)),
            });
        let joined = joined.collect_vec();
        let part = |(at, (shards, events)): (usize, &(Range<u32>, u64))| Part {
            windows: windows.clone(),
            events: *events,
            home: share(&windows, at, joined.len()),
            extent: Extent::Shards(shards.clone()),
        };
        joined.iter().enumerate().map(part).collect()
    }

    /// Divides windows so that none of some shards has too many events in a range.
    fn ranges(&self, shards: &[u32], windows: &Range<u32>) -> Vec<Range<u32>> {
        let most = shards.iter().map(|&shard| self.events_in(shard, windows)).max().unwrap_or(0);
        let length = windows.len().div_ceil(1 + (most / PART_EVENTS) as usize).max(1);
        let range = |first: u32| first..windows.end.min(first + length as u32);
        windows.clone().step_by(length).map(range).collect()
    }

    /// The parts that read some windows piece by piece, in the shards that have any wanted rank.
    pub fn by_pieces(&self, windows: Range<u32>, is_wanted: impl Fn(RankId) -> bool) -> Vec<Part> {
        let has_any =
            |&at: &u32| self.plan.shards[at as usize].ranks.iter().any(|&rank| is_wanted(rank));
        let shards = Vec::from_iter((0..self.plan.shards.len() as u32).filter(has_any));
        let ranges = self.ranges(&shards, &windows).into_iter();
        ranges.flat_map(|windows| self.parts(&shards, windows, PART_EVENTS)).collect()
    }

    /// The ranges in which the first epoch is read. Their ends divide pieces.
    fn first_ranges(&self) -> Vec<Range<u32>> {
        let (shards, mut all) = (Vec::from_iter(0..self.plan.shards.len() as u32), Vec::new());
        for Range { start: first, end } in self.ranges(&shards, &self.first_epoch()) {
            let (mut start, mut uncut) = (first, 0);
            for at in first..end {
                let window = &self.plan.windows[at as usize];
                uncut = if window.cut { 0 } else { uncut + window.events };
                if uncut >= UNCUT_EVENTS || at + 1 == end {
                    all.push(start..at + 1);
                    (start, uncut) = (at + 1, 0);
                }
            }
        }
        all
    }

    /// No piece crosses a cut, so there they can be divided further among their holders or snapshots.
    fn first_ranges_by_holder(&self, homes: &Homes) -> Vec<Range<u32>> {
        let join = |last: Range<u32>, next: Range<u32>| {
            let is_apart = self.plan.windows[next.start as usize - 1].cut
                && (homes.job.is_some() || homes.starts.binary_search(&next.start).is_ok())
                && self.events[last.end as usize] - self.events[last.start as usize]
                    >= homes.least_events;
            if is_apart { Err((last, next)) } else { Ok(last.start..next.end) }
        };
        let ranges = self.first_ranges().into_iter();
        ranges.flat_map(|all| all.map(|at| at..at + 1).coalesce(join)).collect()
    }

    pub fn for_outline(&self, homes: &Homes) -> Vec<Part> {
        let shards = Vec::from_iter(0..self.plan.shards.len() as u32);
        let held = self.first_ranges_by_holder(homes).into_iter();
        held.flat_map(|windows| self.parts(&shards, windows, 2 * BAND_EVENTS)).collect()
    }

    /// The parts that read the first epoch of some ranks.
    pub fn for_profiles(&self, homes: &Homes, ranks: impl Iterator<Item = RankId>) -> Vec<Part> {
        let places = std::cell::LazyCell::new(|| self.plan.rank_places());
        let shards = ranks.sorted().dedup().into_group_map_by(|rank| places[rank.index()].0);
        let part = |(windows, (shard, ranks)): (Range<u32>, (ShardId, Vec<RankId>))| Part {
            events: self.events_in(shard.0, &windows),
            home: share(&windows, shard.index(), self.plan.shards.len()),
            windows,
            extent: Extent::Ranks(shard, ranks),
        };
        itertools::iproduct!(self.first_ranges_by_holder(homes), shards.into_iter().sorted())
            .map(part)
            .collect()
    }

    pub fn first_epoch(&self) -> Range<u32> {
        0..self.windows[0][0].as_ref().map_or(0, |windows| windows.end)
    }

    /// Each lies with one holder, as far as its steps do. They may have `only` some ascending rows.
    pub fn bands(
        &self,
        homes: &Homes,
        only: Option<&[Range<u32>]>,
        has_steps: impl Fn(RankId) -> bool,
    ) -> Vec<Band> {
        let plan = self.plan;
        let groups = Vec::from_iter(plan.shards.iter().map(|shard| {
            let ranks = shard.ranks.iter().filter(|&&rank| has_steps(rank));
            BTreeSet::from_iter(
                ranks.map(|rank| usize::from(plan.rank_group[rank.index()])).dedup(),
            )
        }));
        let length = |group: &usize| Some(plan.groups[*group].steps.len());
        let lengths = groups.iter().flatten().map(length).sorted().dedup().collect_vec();
        let (by_row, mut bands) = (Self::with_rows(plan, 1).windows, Vec::new());
        for steps in if lengths.len() > MOST_LENGTHS { vec![None] } else { lengths } {
            let is_wanted = |group: &usize| steps.is_none() || length(group) == steps;
            let shards = groups.iter().positions(|groups| groups.iter().any(is_wanted));
            let (first, last) = shards.minmax().into_option().expect("a shard has such ranks");
            let shards = first as u32..last as u32 + 1;
            let wanted = BTreeSet::from_iter(groups.iter().flatten().copied().filter(is_wanted));
            let rows = wanted.iter().filter_map(length).max().unwrap_or(0) as u32 + 2;
            let events = shards.clone().map(|at| self.events_in(at, &self.all_windows()));
            let row_events = events.sum::<u64>() / u64::from(rows) + 1;
            let windows = |rows: Range<u32>| {
                let each = wanted.iter().flat_map(|&group| {
                    by_row[group].iter().take(rows.end as usize).skip(rows.start as usize)
                });
                each.flatten().cloned().reduce(hull)
            };
            let home = |row: u32| {
                let middle = windows(row..row + 1).map(|it| it.start.midpoint(it.end - 1));
                homes.starts.partition_point(|&start| Some(start) <= middle)
            };
            // Start-up and shut-down may have next to nothing.
            let steps_in = |own: &Range<u32>| {
                u64::from(own.end.min(rows - 1).saturating_sub(own.start.max(1)))
            };
            let held = (0..rows).map(|row| (row..row + 1, home(row))).coalesce(|last, next| {
                match last.1 == next.1 || steps_in(&last.0) * row_events < homes.least_events {
                    true => Ok((last.0.start..next.0.end, next.1)),
                    false => Err((last, next)),
                }
            });
            let most = (BAND_EVENTS / row_events).max(BAND_ROWS).min(self.epoch_rows.into());
            for (held, _) in held {
                let count = steps_in(&held).div_ceil(most).max(1) as usize;
                let fixed = 1 << most.ilog2();
                let each: Vec<_> = match homes.job {
                    Some(_) => held
                        .clone()
                        .step_by(fixed as usize)
                        .map(|first| first..held.end.min(first + fixed))
                        .collect(),
                    None => (0..count).map(|at| share(&held, at, count)).collect(),
                };
                let all = 0..rows;
                let each = itertools::iproduct!(each, only.unwrap_or(std::slice::from_ref(&all)))
                    .map(|(own, only)| own.start.max(only.start)..own.end.min(only.end));
                bands.extend(each.filter(|rows| !rows.is_empty()).filter_map(|rows| {
                    let (windows, shards) = (windows(rows.clone())?, shards.clone());
                    let key = BandKey { place: (*wanted.first()?, rows.start), hash: None };
                    Some(Band { key, rows, steps, windows, shards, reader: None })
                }));
            }
        }
        bands.sort_by_key(|band| band.windows.start + band.windows.end);
        bands
    }

    fn of_band(&self, band: &Band, extent: Extent) -> Part {
        let events = band.shards.clone().map(|at| self.events_in(at, &band.windows)).sum();
        Part { windows: band.windows.clone(), events, home: band.windows.clone(), extent }
    }

    pub fn by_bands(&self, bands: &[Band]) -> Vec<Part> {
        bands.iter().map(|band| self.of_band(band, Extent::Band(band.clone()))).collect()
    }

    pub fn by_fringes(&self, bands: &[Band], fringes: &[(BandKey, Band)]) -> Vec<Part> {
        let ends = FxHashMap::from_iter(bands.iter().map(|band| (band.key, band.windows.end)));
        let part = |(key, own): &(BandKey, Band)| {
            self.of_band(own, Extent::Fringe(own.clone(), ends[key]))
        };
        fringes.iter().map(part).sorted_by_key(|part| part.windows.start).collect()
    }

    /// Each is a shard and one of its bundles.
    fn bundles(&self) -> Vec<(u32, usize)> {
        let of_shard = |(at, shard): (u32, &ripplecast_tile::Shard)| {
            (0..shard.ranks.len().div_ceil(LANES)).map(move |bundle| (at, bundle))
        };
        (0..).zip(&self.plan.shards).flat_map(of_shard).collect()
    }

    /// A cohort for each of the bundles at some places.
    pub fn by_bundles(&self, places: &[usize], medians: &Medians) -> Vec<Part> {
        let (bundles, cells) = (self.bundles(), medians.values().flatten().count() * LANES);
        let rows = self.plan.groups.iter().map(|group| group.steps.len() as u32 + 2).max();
        let batches = (cells as u64).div_ceil(2 * COHORT_CELLS).max(1) as u32;
        let batch_rows = rows.unwrap_or(1).div_ceil(batches).next_multiple_of(self.epoch_rows);
        let part = |(nth, &at): (usize, &usize)| {
            let cohort = Cohort { first: bundles[at], last: bundles[at] };
            Part {
                windows: 0..0,
                events: cells as u64 * CELL_EVENTS,
                home: share(&self.all_windows(), nth, places.len()),
                extent: Extent::Cohort { cohort, batch_rows },
            }
        };
        places.iter().enumerate().map(part).collect()
    }

    /// Cohorts of all bundles, as many for each server.
    pub fn by_cohorts(&self, homes: &Homes, bands: &[Band], medians: &Medians) -> Vec<Part> {
        let Some(rows) = bands.iter().map(|band| band.rows.end).max() else {
            return Vec::new();
        };
        let bundles = self.bundles();
        let cells = medians.values().flatten().map(|it| u64::from(it.ranks).max(LANES as u64));
        let (cells, servers) = (cells.sum::<u64>(), homes.servers as u64);
        let count = cells.div_ceil(COHORT_CELLS).next_multiple_of(servers);
        let count = (count.min(cells * CELL_EVENTS / homes.least_events.max(1)) as usize)
            .clamp(1, bundles.len());
        // A bundle stays with the server that has its earlier epochs, until the cohorts double.
        let is_growing = homes.job.is_some();
        let count = if is_growing { 1 << count.min(homes.firsts.len()).ilog2() } else { count };
        let batches = (cells / count as u64).div_ceil(2 * COHORT_CELLS).max(1) as u32;
        let batch_rows = rows.div_ceil(batches).next_multiple_of(self.epoch_rows);
        let part = |at: usize| {
            let own = share(&(0..bundles.len() as u32), at, count);
            let [first, last] = [own.start, own.end - 1].map(|at| bundles[at as usize]);
            Part {
                windows: 0..0,
                events: cells / count as u64 * CELL_EVENTS,
                home: match is_growing {
                    true => homes.firsts[at]..homes.firsts[at] + 1,
                    false => share(&self.all_windows(), at, count),
                },
                extent: Extent::Cohort { cohort: Cohort { first, last }, batch_rows },
            }
        };
        (0..count).map(part).collect()
    }

    /// One part for each band that has any of some delays.
    pub fn by_delays(&self, bands: &[Band], delays: impl Iterator<Item = Uneven>) -> Vec<Part> {
        let place = |band: &Band| (band.steps, band.rows.start);
        let sorted = (0..bands.len()).sorted_by_key(|&at| place(&bands[at])).collect_vec();
        let by_band = delays.into_group_map_by(|&Uneven { cell: (.., phase), .. }| {
            let group = &self.plan.groups[self.plan.group_at(phase)];
            let own = (bands[0].steps.and(Some(group.steps.len())), phase.0 - group.start_up.0);
            sorted[sorted.partition_point(|&at| place(&bands[at]) <= own) - 1]
        });
        let part = |(at, delays): (usize, Vec<Uneven>)| {
            let (windows, shards) =
                (&bands[at].windows, delays.iter().map(|it| it.shard.0).unique());
            let events = shards.map(|shard| self.events_in(shard, windows)).sum();
            let (windows, home) = (windows.clone(), windows.clone());
            Part { windows, events, home, extent: Extent::Delays(delays) }
        };
        by_band.into_iter().sorted_by_key(|own| own.0).map(part).collect()
    }
}

//! The passes over a run's work that make its table, in parts that any server can do.
//!
//! 1. A census of the first epoch says who is whose peer.
//! 2. The peers' cells give the medians.
//! 3. Each rank's ratios to those give its level, and each column's scatter.
//! 4. What lies above is a delay.
//!
//! An epoch is a fixed number of steps, which does not depend on how long the run is. A part is some
//! shards in one epoch. Parts follow from the plan alone and merge in order, but in any grouping.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use ripplecast_tile::{GraphPlan, ShardId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::cells::{self, Track};
use super::census::Census;
use super::delays::{Found, Judge, Series, find_long_pieces};
use super::levels::{Levels, Paired, Survey};
use super::peers::{self, PeerGroup};
use super::references::{Medians, Tallies, count_absent_peers};
use super::stats::median;
use super::table::LossTable;
use super::thresholds::{FEWEST, LEAST_NS, STEP_PARTS};
use super::unstepped::{self, Bars};
use crate::SimError;
use crate::work::WorkSource;

/// One shard has about so many ranks times regions times steps in an epoch.
const EPOCH_CELLS: usize = 1 << 18;
const EPOCH_ROWS: [usize; 2] = [64, 2_048];
/// A part has about so many events, unless one shard has more in an epoch.
const PART_EVENTS: u64 = 16_000_000;

/// Some shards in some windows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub windows: Range<u32>,
    /// About how many it reads.
    pub events: u64,
    shards: Range<u32>,
    /// The phases of its epoch, counted from each group's start-up. Empty if it has no epoch.
    rows: Range<u32>,
    /// How many shards the epoch has in all.
    epoch_shards: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Sought {
    Census,
    Medians,
    Levels,
    Delays,
    LongPieces,
}

/// One pass, with what the earlier ones found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pass {
    sought: Sought,
    peers: Arc<Vec<PeerGroup>>,
    rank_peers: Arc<Vec<u32>>,
    medians: Arc<Medians>,
    levels: Arc<Levels>,
    bars: Arc<Bars>,
}

/// The outcome of some parts of a pass, which fills only its own fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    census: Census,
    /// By first row, for the epochs that lack shards: how many they have and need, and their cells.
    open: BTreeMap<u32, ([u32; 2], Tallies)>,
    /// By first row.
    medians: BTreeMap<u32, Medians>,
    survey: Survey,
    found: Found,
}

impl Reading {
    /// Takes in that of the parts that follow.
    pub fn merge(&mut self, later: Self) {
        self.census.merge(later.census);
        self.medians.extend(later.medians);
        for (first, ([shards, needed], tallies)) in later.open {
            let ([known, _], mut all) = self.open.remove(&first).unwrap_or_default();
            all.merge(tallies);
            if known + shards == needed {
                self.medians.insert(first, all.medians());
            } else {
                self.open.insert(first, ([known + shards, needed], all));
            }
        }
        self.survey.merge(later.survey);
        self.found.merge(later.found);
    }
}

impl Pass {
    /// Without the medians that only other parts need.
    #[must_use]
    pub fn only(&self, parts: &[Part]) -> Self {
        let first = parts.iter().map(|part| part.rows.start).min().unwrap_or(0);
        let end = parts.iter().map(|part| part.rows.end).max().unwrap_or(0);
        let medians = self.medians.iter().map(|(&key, series)| {
            let [first, end] = [first, end].map(|row| series.partition_point(|it| it.row < row));
            (key, series[first..end].to_vec())
        });
        Self { medians: Arc::new(medians.collect()), ..self.clone() }
    }

    /// Does some of its parts on rayon's current pool.
    pub fn read(&self, source: &WorkSource<'_>, parts: &[Part]) -> Result<Reading, SimError> {
        let each =
            parts.iter().flat_map(|part| part.shards.clone().map(move |at| (part, ShardId(at))));
        let merge = |mut all: Reading, later| {
            all.merge(later);
            Ok(all)
        };
        let read = |(part, shard)| self.read_shard(source, part, shard);
        let read = Vec::from_iter(each).into_par_iter().map(read);
        let mut all = Reading::default();
        all.merge(read.try_reduce_with(merge).transpose()?.unwrap_or_default());
        Ok(all)
    }

    fn read_shard(
        &self,
        source: &WorkSource<'_>,
        part: &Part,
        shard: ShardId,
    ) -> Result<Reading, SimError> {
        let (place, mut reading) = (|| (shard, part.windows.clone()), Reading::default());
        let tracks = || {
            let mut tracks = cells::read(source, place(), &part.rows)?;
            tracks.retain(|track| self.peers_of(track.rank).has_steps);
            Ok::<_, SimError>(tracks)
        };
        let bar = self.levels.widest_bar();
        let judge = |rank| Judge { plan: source.plan(), rank, peers: self.peers_of(rank), bar };
        match self.sought {
            Sought::Census => reading.census = Census::read(source, place())?,
            Sought::LongPieces => reading.found = self.bars.read(source, place())?,
            Sought::Medians => {
                let tracks = tracks()?;
                let each = tracks.iter().map(|track| (self.rank_peers[track.rank.index()], track));
                let tallies = Tallies::of(each, &part.rows);
                reading.open.insert(part.rows.start, ([1, part.epoch_shards], tallies));
                if part.epoch_shards == 1 {
                    let open = std::mem::take(&mut reading);
                    reading.merge(open);
                }
            }
            Sought::Levels => {
                for track in tracks()? {
                    let (rank, judge) = (track.rank, judge(track.rank));
                    for mut series in self.series(&track) {
                        series.paired.retain(|pair| judge.is_step(pair.cell.row));
                        let key = (self.rank_peers[rank.index()], series.column);
                        reading.survey.add((rank, key), judge.peers, &series.paired);
                    }
                }
                reading.survey = reading.survey.close();
            }
            Sought::Delays => {
                let mut unresolved = Vec::new();
                for track in tracks()? {
                    reading
                        .found
                        .paused
                        .extend(track.paused.iter().map(|it| (track.rank, it.clone())));
                    unresolved
                        .extend(judge(track.rank).judge(&self.series(&track), &mut reading.found));
                }
                if !unresolved.is_empty() {
                    find_long_pieces(source, place(), &mut reading.found.delays, &unresolved)?;
                }
            }
        }
        Ok(reading)
    }

    fn peers_of(&self, rank: RankId) -> &PeerGroup {
        &self.peers[self.rank_peers[rank.index()] as usize]
    }

    fn series<'a>(&'a self, track: &'a Track) -> Vec<Series<'a>> {
        let series = track.columns.iter().map(|(column, cells)| {
            let key = (self.rank_peers[track.rank.index()], *column);
            let medians = self.medians.get(&key).map_or(&[][..], Vec::as_slice);
            Series {
                column: *column,
                cells,
                paired: Paired::all(column.kind, cells, medians),
                level: self.levels.of(track.rank, *column),
                scatter: self.levels.scatter(key),
            }
        });
        series.collect()
    }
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

    fn all_windows(&self) -> Range<u32> {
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
                    let (rows, epoch_shards) = (rows.clone(), shards.len() as u32);
                    parts.push(Part {
                        windows,
                        events,
                        shards: shard..shard + 1,
                        rows,
                        epoch_shards,
                    });
                }
            }
        }
        parts
    }

    /// The parts that read some windows piece by piece, in the shards that have any wanted rank.
    fn by_pieces(&self, windows: Range<u32>, is_wanted: impl Fn(RankId) -> bool) -> Vec<Part> {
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

    /// The parts of all epochs of the ranks that have steps.
    fn by_epochs(&self, has_steps: impl Fn(RankId) -> bool) -> Vec<Part> {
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

impl LossTable {
    /// Makes the table of a run. `read` does what [`Pass::read`] does, anywhere.
    pub fn make<E>(
        plan: &GraphPlan,
        read: impl Fn(&Pass, Vec<Part>) -> Result<Reading, E>,
    ) -> Result<Self, E> {
        let layout = Layout::new(plan);
        let (peers, rank_peers, medians, levels, bars) = Default::default();
        let mut pass = Pass { sought: Sought::Census, peers, rank_peers, medians, levels, bars };
        let read = |pass: &Pass, sought, parts: Vec<Part>| match parts.is_empty() {
            true => Ok(Reading::default()),
            false => read(&Pass { sought, ..pass.clone() }, parts),
        };

        let first_epoch = 0..layout.windows[0][0].as_ref().map_or(0, |windows| windows.end);
        let mut census =
            read(&pass, Sought::Census, layout.by_pieces(first_epoch.clone(), |_| true))?.census;
        (0..plan.ranks()).for_each(|rank| _ = census.0.entry(RankId(rank)).or_default());
        let has_master = peers::master(&census).is_some();
        let needs_all = |rank| has_master || plan.group_of(rank).steps.len() < FEWEST;
        let rest = layout.by_pieces(first_epoch.end..layout.all_windows().end, needs_all);
        let mut whole = read(&pass, Sought::Census, rest)?.census;
        whole.0.retain(|&rank, _| needs_all(rank));
        whole.merge(census.clone());
        let mut groups = peers::sort(plan, &census, has_master.then_some(&whole));
        let mut rank_peers = vec![0; plan.ranks() as usize];
        for (index, peers) in (0..).zip(&groups) {
            peers.ranks.iter().for_each(|rank| rank_peers[rank.index()] = index);
        }
        (pass.peers, pass.rank_peers) = (Arc::new(groups.clone()), Arc::new(rank_peers));

        let epochs = layout.by_epochs(|rank| pass.peers_of(rank).has_steps);
        let reading = read(&pass, Sought::Medians, epochs.clone())?;
        assert!(reading.open.is_empty(), "every epoch has all its shards");
        let mut medians = Medians::new();
        for (key, later) in reading.medians.into_values().flatten() {
            medians.entry(key).or_default().extend(later);
        }
        measure_steps(plan, &mut groups, &medians);
        count_absent_peers(plan, &groups, &mut medians);
        (pass.peers, pass.medians) = (Arc::new(groups), Arc::new(medians));
        pass.levels =
            Arc::new(read(&pass, Sought::Levels, epochs.clone())?.survey.levels(&pass.rank_peers));
        let mut found = read(&pass, Sought::Delays, epochs)?.found;

        pass.bars = Arc::new(Bars::new(plan, &pass.peers, &whole));
        let parts = layout.by_pieces(layout.all_windows(), |rank| pass.bars.has_rank(rank));
        found.merge(unstepped::finish(
            &pass.peers,
            (&whole, &pass.bars),
            read(&pass, Sought::LongPieces, parts)?.found,
        ));
        let peers = (Arc::unwrap_or_clone(pass.peers), Arc::unwrap_or_clone(pass.rank_peers));
        let mut table =
            Self::new(plan, peers, Arc::unwrap_or_clone(pass.medians), &pass.levels, found);
        table.polled = whole.polled();
        Ok(table)
    }

    /// The same on rayon's current pool.
    pub fn read(source: &WorkSource<'_>) -> Result<Self, SimError> {
        Self::make(source.plan(), |pass, parts| pass.read(source, &parts))
    }
}

/// Gives each group of peers the work in its median step, and the least delay that follows from that.
fn measure_steps(plan: &GraphPlan, groups: &mut [PeerGroup], medians: &Medians) {
    let mut work =
        Vec::from_iter(groups.iter().map(|peers| vec![0; plan.groups[peers.group].steps.len()]));
    for (&(peers, _), series) in medians {
        let (steps, count) = (&mut work[peers as usize], groups[peers as usize].ranks.len());
        for median in series.iter().filter(|median| 2 * median.ranks as usize >= count) {
            if let Some(ns) = steps.get_mut((median.row as usize).wrapping_sub(1)) {
                *ns += median.amount.ns;
            }
        }
    }
    for (peers, steps) in groups.iter_mut().zip(work) {
        peers.step_ns = median(steps.into_iter().map(|ns| ns as f64)) as i64;
        peers.least_ns = (peers.step_ns / STEP_PARTS).max(LEAST_NS);
    }
}

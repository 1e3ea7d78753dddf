//! Each rank's level above its peers, and how much each column scatters.

use std::collections::BTreeMap;
use std::f64::consts::SQRT_2;

use rayon::prelude::*;
use ripplecast_tile::{GraphPlan, ShardId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::cells::Cell;
use super::column::{Column, TimeKind};
use super::peers::PeerGroup;
use super::references::{Median, SeriesKey, median_in};
use super::stats::{Histogram, bar, bucket, quiet_scatter, scatter, usual_level, usual_level_of};
use super::thresholds::{DEVIATIONS, FEWEST, LEAST_SHARE, MOST_SCATTER, SPIKE, WIDEST_SCATTER};
use super::totals::ByTrack;

/// Ratios are kept as whole numbers of this part.
const UNIT: f64 = 1e-4;
/// Of two peers only the longer tells, and its ratios scatter by this share of their difference.
const ONE_SIDED: f64 = 0.6;

/// Up to so many values, in one allocation.
fn collected<T>(most: usize, values: impl Iterator<Item = T>) -> Vec<T> {
    let mut all = Vec::with_capacity(most);
    values.for_each(|value| all.push(value));
    all
}

/// A cell that has peers.
#[derive(Clone, Copy)]
pub(super) struct Paired<'a> {
    pub cell: &'a Cell,
    pub median: &'a Median,
    pub expected_ns: f64,
}

impl<'a> Paired<'a> {
    pub fn all(kind: TimeKind, cells: &'a [Cell], medians: &'a [Median]) -> Vec<Self> {
        let pair = |cell: &'a Cell| {
            let median = median_in(medians, cell.row).filter(|median| median.ranks > 1)?;
            Some(Self { cell, median, expected_ns: median.expected_ns(kind, cell) })
        };
        collected(cells.len(), cells.iter().filter_map(pair))
    }

    /// The least delay is added to both sides, so that trifles have no ratio to speak of.
    pub fn ratio(&self, least_ns: i64) -> f64 {
        (self.cell.amount.ns + least_ns) as f64 / (self.expected_ns + least_ns as f64)
    }
}

/// In one epoch: the level if the rank's own scatter is mostly stalls, that if all its peers
/// scatter as widely, and the number of steps.
type EpochLevel = ([u32; 2], u32);

/// The levels that ranks keep in some epochs. Those of other ranks and of later epochs merge into it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Survey {
    /// For each epoch: the first level, what the second has more, and the number of steps.
    levels: BTreeMap<(ShardId, Column), Vec<[ByTrack<u32>; 3]>>,
    histograms: BTreeMap<SeriesKey, Histogram>,
}

/// That of one shard in one epoch, while it is made.
#[derive(Default)]
pub(super) struct ShardSurvey {
    /// By track.
    levels: BTreeMap<Column, Vec<EpochLevel>>,
    scatters: BTreeMap<SeriesKey, Vec<u32>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Levels {
    /// By rank. Zero unless it is above the peers.
    levels: BTreeMap<Column, Vec<u32>>,
    scatters: BTreeMap<SeriesKey, u64>,
}

impl ShardSurvey {
    /// Takes one rank's cells in one column, in the steps of one epoch.
    pub fn add(&mut self, (track, key): (usize, SeriesKey), peers: &PeerGroup, steps: &[Paired]) {
        let ratios = Vec::from_iter(steps.iter().map(|step| step.ratio(peers.least_ns)));
        if ratios.is_empty() {
            return;
        }
        // The median peer's own ratio is 1 by definition, which says nothing about scatter.
        let telling = steps.iter().zip(&ratios).filter(|(step, _)| {
            !(0..=step.cell.amount.ns >> 11)
                .contains(&(step.cell.amount.ns - step.median.amount.ns))
        });
        let telling = collected(ratios.len(), telling.map(|(_, &ratio)| ratio));
        let (own, least) = (scatter(&telling), key.1.kind.least_share());
        // Stalls in about every other step pass for scatter, but for the changes between like steps.
        let quiet = if DEVIATIONS * own > least { SPIKE * quiet_scatter(&telling) } else { own };
        let capped = own.min(MOST_SCATTER.max(least)).min(quiet);
        let level =
            |scatter: f64| (usual_level(&ratios, (DEVIATIONS * scatter).max(least)) / UNIT) as u32;
        let (narrow, wide) = (level(capped), (own > capped).then(|| level(own)));
        let levels = self.levels.entry(key.1).or_default();
        levels.resize(levels.len().max(track + 1), EpochLevel::default());
        levels[track] = ([narrow, wide.unwrap_or(narrow)], steps.len() as u32);
        // Of two peers, the one that tells may be the one that stalls all the time.
        let are_two = steps.iter().all(|step| (step.median.ranks as usize) < FEWEST);
        let own = match (4 * telling.len() >= ratios.len(), are_two) {
            (true, true) => {
                // Its own pieces have twice as many values, but also scatter with the program's load.
                let pieces = Vec::from_iter(steps.iter().map(|step| step.cell.amount.piece_ns()));
                let of_ratios = capped / ONE_SIDED;
                (SQRT_2 * scatter(&pieces)).clamp(of_ratios, 2. * of_ratios)
            }
            (true, false) => own.min(WIDEST_SCATTER),
            (false, true) => return,
            (false, false) => 0.,
        };
        self.scatters.entry(key).or_default().push(bucket((own / UNIT) as i64));
    }

    /// Makes it ready to merge.
    pub fn close(self, shard: ShardId, tracks: usize) -> Survey {
        let levels = self.levels.into_iter().map(|(column, mut each)| {
            each.resize(tracks, EpochLevel::default());
            let figure =
                |of: fn(&EpochLevel) -> u32| ByTrack::new(&Vec::from_iter(each.iter().map(of)));
            let figures = [
                figure(|it| it.0[0]),
                figure(|it| it.0[1].wrapping_sub(it.0[0])),
                figure(|it| it.1),
            ];
            ((shard, column), vec![figures])
        });
        let histograms =
            self.scatters.into_iter().map(|(key, values)| (key, Histogram::of(values)));
        Survey { levels: levels.collect(), histograms: histograms.collect() }
    }
}

/// The usual one of a rank's levels in its epochs, or zero unless that is above the peers.
fn in_whole_run(epochs: &mut Vec<EpochLevel>, scatter: f64, least: f64) -> u32 {
    epochs.retain(|epoch| epoch.1 > 0);
    let steps = epochs.iter().map(|epoch| epoch.1 as usize).sum::<usize>();
    if steps < FEWEST || epochs.iter().all(|epoch| f64::from(epoch.0[1]) * UNIT <= 1.) {
        return 0;
    }
    let (which, count, mut copies) =
        (usize::from(scatter > MOST_SCATTER.max(least)), epochs.len(), 0);
    epochs.sort_unstable_by_key(|epoch| epoch.0[which]);
    // Each epoch counts by its share of the steps, to a sixty-fourth of the mean.
    for epoch in epochs.iter_mut() {
        copies += (64 * count * epoch.1 as usize).div_ceil(steps);
        epoch.1 = copies as u32;
    }
    let value = |epoch: &EpochLevel| f64::from(epoch.0[which]);
    let at =
        |place: usize| value(&epochs[epochs.partition_point(|epoch| epoch.1 as usize <= place)]);
    let up_to = |most: f64| {
        epochs[..epochs.partition_point(|epoch| value(epoch) <= most)]
            .last()
            .map_or(0, |epoch| epoch.1 as usize)
    };
    let level = usual_level_of(copies, at, up_to, scatter.max(least));
    if level * UNIT > 1. { level as u32 } else { 0 }
}

impl Survey {
    pub fn merge(&mut self, other: Self) {
        for (key, later) in other.levels {
            self.levels.entry(key).or_default().extend(later);
        }
        for (key, later) in other.histograms {
            self.histograms.entry(key).or_default().merge(&later);
        }
    }

    /// A rank's level in the whole run is the usual one of those in its epochs.
    pub fn levels(self, plan: &GraphPlan, rank_peers: &[u32]) -> Levels {
        let scatters = self.histograms.into_iter().map(|(key, values)| (key, values.median(0)));
        let mut all = Levels { levels: BTreeMap::new(), scatters: scatters.collect() };
        let found = self.levels.into_par_iter().map(|((shard, column), epochs)| {
            let (ranks, mut own) = (&plan.shards[shard.index()].ranks, Vec::new());
            let levels = ranks.iter().enumerate().map(|(track, rank)| {
                own.clear();
                own.extend(epochs.iter().map(|figures| {
                    let [level, more, steps] = figures.each_ref().map(|figure| figure.get(track));
                    ([level, level.wrapping_add(more)], steps)
                }));
                let scatter = all.scatter((rank_peers[rank.index()], column));
                in_whole_run(&mut own, scatter, column.kind.least_share())
            });
            (column, ranks, Vec::from_iter(levels))
        });
        for (column, ranks, levels) in found.collect::<Vec<_>>() {
            if levels.iter().any(|&level| level > 0) {
                let known = all.levels.entry(column).or_insert_with(|| vec![0; rank_peers.len()]);
                ranks.iter().zip(levels).for_each(|(rank, level)| known[rank.index()] = level);
            }
        }
        all
    }
}

impl Levels {
    /// At least 1.
    pub fn of(&self, rank: RankId, column: Column) -> f64 {
        self.levels
            .get(&column)
            .map_or(1., |levels| (f64::from(levels[rank.index()]) * UNIT).max(1.))
    }

    /// Only the scatters that are wide enough to have a bearing on slowdowns.
    pub fn wide_scatters(&self, groups: &[PeerGroup]) -> Self {
        let mut scatters = self.scatters.clone();
        scatters.retain(|&key, _| {
            let of_median = groups[key.0 as usize].scatter_of_median(self.scatter(key));
            of_median > MOST_SCATTER.max(key.1.kind.least_share())
        });
        Self { levels: BTreeMap::new(), scatters }
    }

    /// The median rank's standard deviation from step to step, as a share.
    pub fn scatter(&self, key: SeriesKey) -> f64 {
        self.scatters.get(&key).map_or(0., |&scatter| scatter as f64 * UNIT)
    }

    /// The ratio at which a cell stands out in the compute that scatters most.
    pub fn widest_bar(&self) -> f64 {
        let compute = self.scatters.iter().filter(|(key, _)| key.1.kind == TimeKind::Compute);
        bar(compute.map(|(_, &scatter)| scatter).max().unwrap_or(0) as f64 * UNIT, LEAST_SHARE)
    }
}

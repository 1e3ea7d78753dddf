//! Each rank's level above its peers, and how much each column scatters.

use std::collections::BTreeMap;
use std::f64::consts::SQRT_2;

use ripplecast_tile::program::{LANES, Mask, lanes_of};
use serde::{Deserialize, Serialize};

use super::cells::{Bundle, Cell};
use super::column::{Column, TimeKind};
use super::peers::PeerGroup;
use super::references::{Median, SeriesKey, median_in};
use super::sorted_ratios::SortedRatios;
use super::stats::{Histogram, bar, bucket, kept_level, kept_level_of, quiet_scatter, scatter};
use super::thresholds::{DEVIATIONS, FEWEST, LEAST_SHARE, MOST_SCATTER, SPIKE, WIDEST_SCATTER};
use crate::work::lanes_where;

/// Ratios are kept as whole numbers of this part.
const UNIT: f64 = 1e-4;
/// Of two peers only the longer tells, and its ratios scatter by this share of their difference.
const ONE_SIDED: f64 = 0.6;
/// Between snapshots a level may move by one part in so many of the least share, and a scatter fall by as
/// much of itself, before the earlier epochs are screened again.
const LEEWAY_PARTS: u64 = 8;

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

/// The levels of a bundle's ranks in each epoch.
#[derive(Clone, Default)]
pub(super) struct EpochLevels(BTreeMap<Column, Vec<[EpochLevel; LANES]>>);

/// Those in the whole run, by column. Zero unless it is above the peers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct BundleLevels(Vec<(Column, [u32; LANES])>);

/// What a bundle's ranks keep in some epochs, and how they scatter. That of later epochs merges into it.
#[derive(Clone, Default)]
pub(super) struct Survey {
    levels: EpochLevels,
    scatters: BTreeMap<SeriesKey, Vec<u32>>,
}

/// The scatter of some ranks in each of their epochs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ScatterCounts(BTreeMap<SeriesKey, Histogram>);

/// The median of that.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Scatters(BTreeMap<SeriesKey, u64>);

impl Survey {
    pub fn begin_epoch(&mut self, column: Column) {
        self.levels.0.entry(column).or_default().push(Default::default());
    }

    /// Takes one rank's cells in one column, in the steps of the epoch that has begun.
    pub fn add(&mut self, (lane, key): (usize, SeriesKey), peers: &PeerGroup, steps: &[Paired]) {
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
        self.set_level((lane, key.1, steps.len()), [capped, own], |reach| {
            kept_level(&ratios, reach)
        });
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

    /// The same for some lanes of a bundle. It gives those that are left to [`Self::add`].
    pub fn add_lanes(&mut self, (lanes, key): (Mask, SeriesKey), ratios: &SortedRatios) -> Mask {
        let least = key.1.kind.least_share();
        let narrow = lanes_where(|lane| DEVIATIONS * ratios.scatters[lane] <= least);
        let sure = lanes & ratios.among_many & (ratios.steady | narrow);
        for lane in lanes_of(sure) {
            let (own, steps) = (ratios.scatters[lane], ratios.steps[lane] as usize);
            let scatters = [own.min(MOST_SCATTER.max(least)), own];
            self.set_level((lane, key.1, steps), scatters, |reach| ratios.kept_level(lane, reach));
        }
        let scatter = |lane: usize| match 4 * ratios.telling[lane] >= ratios.steps[lane] {
            true => bucket((ratios.scatters[lane].min(WIDEST_SCATTER) / UNIT) as i64),
            false => 0,
        };
        if sure != 0 {
            self.scatters.entry(key).or_default().extend(lanes_of(sure).map(scatter));
        }
        lanes & !sure & lanes_where(|lane| ratios.steps[lane] > 0)
    }

    /// Takes a rank's scatter with its caps and without, and gives `kept_level` the reach of each.
    fn set_level(
        &mut self,
        (lane, column, steps): (usize, Column, usize),
        [capped, own]: [f64; 2],
        kept_level: impl Fn(f64) -> f64,
    ) {
        let least = column.kind.least_share();
        let level = |scatter: f64| (kept_level((DEVIATIONS * scatter).max(least)) / UNIT) as u32;
        let (narrow, wide) = (level(capped), (own > capped).then(|| level(own)));
        let epoch = self.levels.0.get_mut(&column).and_then(|epochs| epochs.last_mut());
        epoch.expect("it has begun")[lane] = ([narrow, wide.unwrap_or(narrow)], steps as u32);
    }

    pub fn merge(&mut self, other: Self) {
        for (column, later) in other.levels.0 {
            self.levels.0.entry(column).or_default().extend(later);
        }
        for (key, later) in other.scatters {
            self.scatters.entry(key).or_default().extend(later);
        }
    }

    pub fn bytes(&self) -> usize {
        self.levels.bytes() + self.scatters.values().map(|own| size_of_val(&own[..])).sum::<usize>()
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
    let level = kept_level_of(copies, at, up_to, scatter.max(least));
    if level * UNIT > 1. { level as u32 } else { 0 }
}

impl EpochLevels {
    /// A rank's level in the whole run is the usual one of those in its epochs.
    pub fn in_whole_run(&self, bundle: &Bundle, scatters: &Scatters) -> BundleLevels {
        let mut own = Vec::new();
        let of_column = |(&column, epochs): (&Column, &Vec<[EpochLevel; LANES]>)| {
            let mut levels = [0; LANES];
            for &(peers, lanes) in &bundle.peers {
                let scatter = scatters.of((peers, column));
                for lane in lanes_of(lanes) {
                    own.clear();
                    own.extend(epochs.iter().map(|epoch| epoch[lane]));
                    levels[lane] = in_whole_run(&mut own, scatter, column.kind.least_share());
                }
            }
            (levels != [0; LANES]).then_some((column, levels))
        };
        BundleLevels(self.0.iter().filter_map(of_column).collect())
    }

    pub fn bytes(&self) -> usize {
        self.0.values().map(|epochs| size_of_val(&epochs[..])).sum()
    }
}

impl BundleLevels {
    /// At least 1.
    pub fn of_lane(&self, column: Column, lane: usize) -> f64 {
        let found = self.0.binary_search_by_key(&column, |own| own.0);
        found.map_or(1., |at| (f64::from(self.0[at].1[lane]) * UNIT).max(1.))
    }

    /// The lowest and the highest level that are near a lane's.
    pub fn leeway(&self, column: Column, lane: usize) -> [f64; 2] {
        let (level, least) = (self.of_lane(column, lane), column.kind.least_share());
        let reach = least / LEEWAY_PARTS as f64;
        [(level - reach).max(1.), (level + reach).max(1. + least)]
    }

    pub fn are_near(&self, earlier: &Self) -> bool {
        let columns = self.0.iter().chain(&earlier.0).map(|own| own.0);
        itertools::iproduct!(columns, 0..LANES).all(|(column, lane)| {
            let [lowest, highest] = earlier.leeway(column, lane);
            (lowest..=highest).contains(&self.of_lane(column, lane))
        })
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

impl ScatterCounts {
    /// Also gives the levels of each survey.
    pub fn of(surveys: Vec<Survey>) -> (Self, Vec<EpochLevels>) {
        let mut all = Survey::default();
        let levels = Vec::from_iter(surveys.into_iter().map(|Survey { levels, scatters }| {
            all.merge(Survey { scatters, ..Survey::default() });
            levels
        }));
        let counts = all.scatters.into_iter().map(|(key, values)| (key, Histogram::of(values)));
        (Self(counts.collect()), levels)
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(key, more)| self.0.entry(key).or_default().merge(&more));
    }

    pub fn medians(self) -> Scatters {
        Scatters(self.0.into_iter().map(|(key, values)| (key, values.median(0))).collect())
    }
}

impl Scatters {
    /// With others in place of any of its own.
    pub fn with(mut self, others: &Self) -> Self {
        self.0.extend(&others.0);
        self
    }

    /// A little less than each.
    pub fn lowered(&self) -> Self {
        let lowered = |(&key, &scatter): (_, &u64)| (key, scatter - scatter.div_ceil(LEEWAY_PARTS));
        Self(self.0.iter().map(lowered).collect())
    }

    pub fn are_at_least(&self, others: &Self) -> bool {
        others.0.keys().all(|&key| self.of(key) >= others.of(key))
    }

    pub fn bytes(&self) -> usize {
        2 * self.0.len() * size_of::<(SeriesKey, u64)>()
    }

    /// Only those that are wide enough to have a bearing on slowdowns.
    pub fn wide(&self, groups: &[PeerGroup]) -> Self {
        let mut scatters = self.0.clone();
        scatters.retain(|&key, _| {
            let of_median = groups[key.0 as usize].scatter_of_median(self.of(key));
            of_median > MOST_SCATTER.max(key.1.kind.least_share())
        });
        Self(scatters)
    }

    /// The median rank's standard deviation from step to step, as a share.
    pub fn of(&self, key: SeriesKey) -> f64 {
        self.0.get(&key).map_or(0., |&scatter| scatter as f64 * UNIT)
    }

    /// The ratio at which a cell stands out in the compute that scatters most.
    pub fn widest_bar(&self) -> f64 {
        let compute = self.0.iter().filter(|(key, _)| key.1.kind == TimeKind::Compute);
        bar(compute.map(|(_, &scatter)| scatter).max().unwrap_or(0) as f64 * UNIT, LEAST_SHARE)
    }
}

//! Each rank's level above its peers, and how much each column scatters.

use std::collections::BTreeMap;
use std::f64::consts::SQRT_2;

use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::cells::Cell;
use super::column::{Column, TimeKind};
use super::peers::PeerGroup;
use super::references::{Median, SeriesKey, median_in};
use super::stats::{Histogram, bar, quiet_scatter, scatter, usual_level};
use super::thresholds::{DEVIATIONS, FEWEST, LEAST_SHARE, MOST_SCATTER, SPIKE, WIDEST_SCATTER};

/// Ratios are kept as whole numbers of this part.
const UNIT: f64 = 1e-4;
/// Of two peers only the longer tells, and its ratios scatter by this share of their difference.
const ONE_SIDED: f64 = 0.6;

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
        cells.iter().filter_map(pair).collect()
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
    levels: BTreeMap<(RankId, Column), Vec<EpochLevel>>,
    scatters: BTreeMap<SeriesKey, Vec<u64>>,
    histograms: BTreeMap<SeriesKey, Histogram>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Levels {
    /// Only those above the peers.
    levels: BTreeMap<(RankId, Column), u64>,
    scatters: BTreeMap<SeriesKey, u64>,
}

impl Survey {
    /// Takes one rank's cells in one column, in the steps of one epoch.
    pub fn add(&mut self, (rank, key): (RankId, SeriesKey), peers: &PeerGroup, steps: &[Paired]) {
        let ratios = Vec::from_iter(steps.iter().map(|step| step.ratio(peers.least_ns)));
        if ratios.is_empty() {
            return;
        }
        // The median peer's own ratio is 1 by definition, which says nothing about scatter.
        let telling = steps.iter().zip(&ratios).filter(|(step, _)| {
            !(0..=step.cell.amount.ns >> 11)
                .contains(&(step.cell.amount.ns - step.median.amount.ns))
        });
        let telling = Vec::from_iter(telling.map(|(_, &ratio)| ratio));
        let (own, least) = (scatter(&telling), key.1.kind.least_share());
        // Stalls in about every other step pass for scatter, but for the changes between like steps.
        let quiet = if DEVIATIONS * own > least { SPIKE * quiet_scatter(&telling) } else { own };
        let capped = own.min(MOST_SCATTER.max(least)).min(quiet);
        let level =
            |scatter: f64| (usual_level(&ratios, (DEVIATIONS * scatter).max(least)) / UNIT) as u32;
        let (narrow, wide) = (level(capped), (own > capped).then(|| level(own)));
        self.levels
            .insert((rank, key.1), vec![([narrow, wide.unwrap_or(narrow)], steps.len() as u32)]);
        // Of two peers, the one that tells may be the one that stalls all the time.
        let own = match (4 * telling.len() >= ratios.len(), peers.ranks.len() < FEWEST) {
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
        self.scatters.entry(key).or_default().push((own / UNIT) as u64);
    }

    /// Makes it ready to merge.
    pub fn close(mut self) -> Self {
        for (key, values) in std::mem::take(&mut self.scatters) {
            self.histograms.insert(key, Histogram::of(values.into_iter()));
        }
        self
    }

    pub fn merge(&mut self, other: Self) {
        for (key, later) in other.levels {
            self.levels.entry(key).or_default().extend(later);
        }
        for (key, later) in other.histograms {
            self.histograms.entry(key).or_default().merge(&later);
        }
    }

    /// A rank's level in the whole run is the usual one of those in its epochs.
    pub fn levels(self, rank_peers: &[u32]) -> Levels {
        let scatters = self.histograms.into_iter().map(|(key, values)| (key, values.median(0)));
        let mut all = Levels { levels: BTreeMap::new(), scatters: scatters.collect() };
        for ((rank, column), epochs) in self.levels {
            let steps = epochs.iter().map(|epoch| epoch.1 as usize).sum::<usize>();
            if steps < FEWEST || epochs.iter().all(|epoch| f64::from(epoch.0[1]) * UNIT <= 1.) {
                continue;
            }
            // Each epoch counts by its share of the steps, to a sixty-fourth of the mean.
            let copies = |count: u32| (64 * epochs.len() * count as usize).div_ceil(steps);
            let reach = all.scatter((rank_peers[rank.index()], column));
            let which = usize::from(reach > MOST_SCATTER.max(column.kind.least_share()));
            let each = epochs
                .iter()
                .flat_map(|&(levels, count)| vec![f64::from(levels[which]); copies(count)]);
            let level = usual_level(&Vec::from_iter(each), reach.max(column.kind.least_share()));
            if level * UNIT > 1. {
                all.levels.insert((rank, column), level as u64);
            }
        }
        all
    }
}

impl Levels {
    /// At least 1.
    pub fn of(&self, rank: RankId, column: Column) -> f64 {
        self.levels.get(&(rank, column)).map_or(1., |&level| level as f64 * UNIT)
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

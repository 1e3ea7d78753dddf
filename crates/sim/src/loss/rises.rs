//! Tells a slowdown of most ranks from a median that a few of them moved.
//!
//! Where the load is uneven, light ranks that turn slow pass the median, which then falls on a heavier rank. The
//! medians cannot show that, so each rank's cells in such steps are compared with its own in usual steps.

use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_tile::GraphPlan;
use ripplecast_tile::program::{LANES, lanes_of};
use serde::{Deserialize, Serialize};

use super::cells::Bundle;
use super::column::TimeKind;
use super::entries::Slowdown;
use super::references::{Median, SeriesKey, in_steps, median_in};
use super::table::LossTable;
use super::thresholds::{FEWEST, STEP_PARTS, USUAL_PARTS};

/// A rank rose with the median if it did by one part in so many of that.
const RISE_PARTS: i64 = 3;
/// So many usual steps are read: the last before the slow ones, or else the first after them.
const USUAL_STEPS: usize = 16;
/// Under half of the ranks move the median by at most its distance from the heaviest rank. That is taken to be up
/// to so many times its distance from the lower quartile.
const SPREADS: i64 = 4;

/// Slowdowns of one series that lie near each other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Rise {
    pub key: SeriesKey,
    /// Both are ascending.
    rows: Vec<u32>,
    usual_rows: Vec<u32>,
    /// A rank rose if its mean cell in the slow rows is so many times that in the usual ones.
    least_ratio: f64,
}

/// A bundle's time and number of cells, in the slow rows of a rise and in its usual ones.
pub(super) type OwnSums = [[[i64; 2]; 2]; LANES];

impl Rise {
    /// Takes the slowdowns with their medians. `None` if the series has no usual steps to go by.
    fn new(key: SeriesKey, slow: &[(&Slowdown, &Median)], series: &[Median]) -> Option<Self> {
        let rows = slow.iter().map(|step| step.1.row).collect_vec();
        let extent = rows[0]..=rows[rows.len() - 1];
        let lightest = slow.iter().map(|step| step.0).min_by_key(|slowdown| slowdown.usual.ns)?;
        let usual = series.iter().filter(|median| {
            rows.binary_search(&median.row).is_err()
                && median.amount.ns <= lightest.usual.ns + lightest.excess_ns / RISE_PARTS
        });
        // Those among the slow ones may have had their cause too, but a median that leaps all the time leaves no others.
        let has_others = usual.clone().any(|median| !extent.contains(&median.row));
        let usual = usual.filter(|median| !has_others || !extent.contains(&median.row));
        let distance = |row: u32| row.abs_diff(row.clamp(*extent.start(), *extent.end()));
        let usual = usual.k_smallest_by_key(USUAL_STEPS, |median| {
            (median.row > *extent.end(), distance(median.row))
        });
        let usual = usual.sorted_by_key(|median| median.row).collect_vec();
        let usual_ns = usual.iter().map(|median| median.amount.ns).sum1::<i64>()? as f64;
        let least_ns = slow.iter().map(|(slowdown, median)| {
            median.amount.ns - slowdown.excess_ns + slowdown.excess_ns / RISE_PARTS
        });
        let least_ratio = least_ns.sum::<i64>() as f64
            / slow.len() as f64
            / (usual_ns.max(1.) / usual.len() as f64);
        let usual_rows = usual.iter().map(|median| median.row).collect();
        Some(Self { key, rows, usual_rows, least_ratio })
    }

    pub fn reads(&self, rows: &RangeInclusive<u32>) -> bool {
        [&self.rows, &self.usual_rows].into_iter().any(|own| {
            own.get(own.partition_point(|row| row < rows.start()))
                .is_some_and(|row| rows.contains(row))
        })
    }

    pub fn add(&self, sums: &mut OwnSums, bundle: &Bundle) {
        let peers = bundle.peers.iter().filter(|peers| peers.0 == self.key.0);
        let blocks = bundle.blocks.iter().filter(|block| block.0 == self.key.1);
        for (&(_, lanes), (_, block)) in peers.cartesian_product(blocks) {
            for (row, cells) in block.rows() {
                let is_usual = self.usual_rows.binary_search(&row).is_ok();
                let is_read = is_usual || self.rows.binary_search(&row).is_ok();
                for lane in lanes_of(cells.mask() & lanes).filter(|_| is_read) {
                    let [ns, count] = &mut sums[lane][usize::from(is_usual)];
                    (*ns, *count) = (*ns + cells.ns[lane], *count + 1);
                }
            }
        }
    }

    /// How many more of a bundle's ranks rose than did not. Where work only moves, about as many fall as rise, so
    /// one that fell as far counts twice.
    pub fn votes(&self, sums: &OwnSums) -> i64 {
        let compared = sums.iter().filter(|both| both.iter().all(|&[_, count]| count > 0));
        let vote = |both: &[[i64; 2]; 2]| {
            let [slow_ns, usual_ns] = both.map(|[ns, count]| ns as f64 / count as f64);
            let has_fallen = self.least_ratio * slow_ns <= usual_ns;
            if slow_ns >= self.least_ratio * usual_ns { 1 } else { -1 - i64::from(has_fallen) }
        };
        compared.map(vote).sum()
    }
}

impl LossTable {
    /// The slowdowns that may be worth a finding, and that lie within the spread of the load.
    pub(super) fn doubtful_rises(&self, plan: &GraphPlan) -> Vec<Rise> {
        let of_compute = self.slowdowns.iter().filter(|it| it.column.kind == TimeKind::Compute);
        let by_series = of_compute.into_group_map_by(|slowdown| (slowdown.peers, slowdown.column));
        let mut rises = Vec::new();
        for (key, slowdowns) in by_series.into_iter().sorted_by_key(|series| series.0) {
            let (peers, series) = (&self.peers[key.0 as usize], &self.medians[&key]);
            let group = &plan.groups[peers.group];
            let series = &series[in_steps(series, group.steps.len())];
            let with_median =
                |slowdown: &'_ Slowdown| median_in(series, slowdown.phase.0 - group.start_up.0);
            let slow =
                slowdowns.into_iter().filter_map(|it| Some((it, with_median(it)?))).collect_vec();
            let place = |median: &Median| series.partition_point(|other| other.row < median.row);
            let least_ns = peers.step_ns * group.steps.len() as i64 / STEP_PARTS / 2;
            let may_be_moved = |(slowdown, median): &&(&Slowdown, &Median)| {
                slowdown.excess_ns <= SPREADS * (median.amount.ns - median.low_ns)
            };
            let stretches = slow.chunk_by(|one, next| place(next.1) - place(one.1) <= USUAL_PARTS);
            let doubtful = stretches.filter(|slow| {
                let lasts =
                    slow.len() >= FEWEST && place(slow[slow.len() - 1].1) + 2 >= series.len();
                slow[0].1.ranks as usize >= FEWEST
                    && (lasts || slow.iter().map(|step| step.0.excess_ns).sum::<i64>() >= least_ns)
                    && 2 * slow.iter().filter(may_be_moved).count() > slow.len()
            });
            rises.extend(doubtful.filter_map(|slow| Rise::new(key, slow, series)));
        }
        rises
    }

    /// Takes out the slowdowns of the rises that most ranks had no part in.
    pub(super) fn drop_moved_medians(&mut self, plan: &GraphPlan) {
        let (peers, moved) = (&self.peers, &self.moved_medians);
        self.slowdowns.retain(|slowdown| {
            let row =
                slowdown.phase.0 - plan.groups[peers[slowdown.peers as usize].group].start_up.0;
            let key = (slowdown.peers, slowdown.column);
            !moved.iter().any(|rise| rise.key == key && rise.rows.binary_search(&row).is_ok())
        });
    }
}

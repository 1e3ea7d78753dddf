//! Looks at a bundle's cells in one column all at once, for the few ranks that may have a delay or a lull.
//!
//! It decides nothing: each test is a condition without which [`super::delays`] finds none.

use ripplecast_tile::program::{LANES, Mask};

use super::cells::Block;
use super::column::TimeKind;
use super::delays::CELL_PARTS;
use super::references::{Median, median_in};
use super::stats::{bar, least_stretch_sum, margin};
use super::thresholds::SPIKE;
use crate::work::lanes_where;

/// Leaves room for rounding.
const NEARLY: f64 = 1. - 1e-9;

pub(super) struct Screen<'a> {
    pub kind: TimeKind,
    pub medians: &'a [Median],
    pub steps: u32,
    pub least_ns: i64,
    pub scatter: f64,
    pub levels: [f64; LANES],
    /// The ratio from which the table's bound is measured.
    pub bound: f64,
}

impl Screen<'_> {
    /// The lanes that need a closer look, and by how much the steps of each other one pass the bound.
    #[inline(always)]
    pub fn suspects(&self, block: &Block, lanes: Mask) -> (Mask, [f64; LANES]) {
        let &Self { kind, medians, steps, scatter, levels, bound, .. } = self;
        if kind.is_away() {
            return (lanes, [0.; LANES]);
        }
        let (least_ns, least) = (self.least_ns as f64, kind.least_share());
        let (bar, margin, slight_ns) =
            (bar(scatter, least), margin(scatter, least), (self.least_ns / CELL_PARTS - 2) as f64);
        let (mut lightest_ns, mut heaviest_ns) = ([f64::MAX; LANES], [0f64; LANES]);
        for (row, cells) in block.rows() {
            if let Some(median) = median_in(medians, row).filter(|_| (1..=steps).contains(&row)) {
                let expected_ns = median.expected_in(kind, cells, cells.mask() & lanes);
                for lane in 0..LANES {
                    lightest_ns[lane] = lightest_ns[lane].min(expected_ns[lane]);
                    heaviest_ns[lane] = heaviest_ns[lane].max(expected_ns[lane]);
                }
            }
        }
        let (mut least_weights, mut lull_ns) = ([0.; LANES], [0.; LANES]);
        for lane in 0..LANES {
            least_weights[lane] = (lightest_ns[lane] + least_ns) / (heaviest_ns[lane] + least_ns);
            lull_ns[lane] = NEARLY * (levels[lane] * (bar - 1.) * lightest_ns[lane] + least_ns);
        }
        let (mut large, mut marked, mut low) = (0, 0, 0);
        let [mut sums, mut best, mut over_ns] = [[0f64; LANES]; 3];
        for (row, cells) in block.rows() {
            let Some(median) = median_in(medians, row).filter(|median| median.ranks > 1) else {
                continue;
            };
            let mask = cells.mask() & lanes;
            let expected_ns = median.expected_in(kind, cells, mask);
            let [mut ns, mut due_ns, mut ratios] = [[0.; LANES]; 3];
            for lane in 0..LANES {
                ns[lane] = cells.ns[lane] as f64;
                due_ns[lane] = (expected_ns[lane] + least_ns) * levels[lane];
                ratios[lane] = (ns[lane] + least_ns) / due_ns[lane];
            }
            if !(1..=steps).contains(&row) {
                let long = mask & lanes_where(|lane| ns[lane] - expected_ns[lane] >= slight_ns);
                (large, marked) = (large | long, marked | long);
                continue;
            }
            let spike_ns = (NEARLY * (SPIKE * median.piece_ns as f64 + least_ns)) as i64;
            large |= mask & lanes_where(|lane| ns[lane] + least_ns - due_ns[lane] >= slight_ns);
            marked |= mask & lanes_where(|lane| ratios[lane] > NEARLY * bar);
            marked |= mask & lanes_where(|lane| cells.longest_ns[lane] > spike_ns);
            low |= mask
                & lanes_where(|lane| expected_ns[lane] * levels[lane] - ns[lane] > lull_ns[lane]);
            let (median_ns, pieces) = (median.amount.ns as f64, median.amount.pieces.max(1) as f64);
            for lane in 0..LANES {
                let above = ratios[lane] - 1.;
                let gain = above.max(above * least_weights[lane]) - margin;
                sums[lane] = (sums[lane] + if cells.pieces[lane] > 0 { gain } else { 0. }).max(0.);
                best[lane] = best[lane].max(sums[lane]);
                let more_work = (f64::from(cells.pieces[lane]) / pieces).max(1.);
                over_ns[lane] =
                    over_ns[lane].max(ns[lane] - median_ns * more_work * (bound * levels[lane]));
            }
        }
        let enough = least_stretch_sum(scatter, least, block.rows().count()) - (1. - NEARLY);
        marked |= lanes_where(|lane| best[lane] >= enough);
        (large & marked | low & lanes_where(|lane| levels[lane] > 1. + least), over_ns)
    }
}

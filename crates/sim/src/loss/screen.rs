//! Looks at a bundle's cells in one column all at once, for the few ranks that may have a delay or a lull.
//!
//! It decides nothing: each test is a condition without which [`super::delays`] finds none.

use ripplecast_tile::program::{LANES, Mask};

use super::cells::{Block, Cell};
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
    /// What it rules out has no entry at any wider scatter either, nor at a level up to its ceiling.
    pub scatter: f64,
    pub levels: [f64; LANES],
    pub ceilings: [f64; LANES],
    /// The ratio from which the table's bound is measured.
    pub bound: f64,
}

/// The lanes that need a closer look.
#[derive(Default)]
pub(super) struct Suspects {
    /// With a cell that may stand out, and those of them in which a stretch may.
    pub high: Mask,
    stretched: Mask,
    /// With one that may be a lull.
    pub low: Mask,
    /// By how much the steps of each lane pass the bound, rounded up.
    pub over_ns: [i64; LANES],
}

impl Screen<'_> {
    #[inline(always)]
    pub fn suspects(&self, block: &Block, lanes: Mask) -> Suspects {
        let &Self { kind, medians, steps, scatter, levels, ceilings, bound, .. } = self;
        if kind.is_away() {
            return Suspects { high: lanes, ..Suspects::default() };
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
            let spike_ns = spike_ns(median, least_ns);
            large |= mask & lanes_where(|lane| ns[lane] + least_ns - due_ns[lane] >= slight_ns);
            marked |= mask & lanes_where(|lane| ratios[lane] > NEARLY * bar);
            marked |= mask & lanes_where(|lane| cells.longest_ns[lane] > spike_ns);
            low |= mask
                & lanes_where(|lane| expected_ns[lane] * ceilings[lane] - ns[lane] > lull_ns[lane]);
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
        let stretched = large & lanes_where(|lane| best[lane] >= enough);
        Suspects {
            high: large & marked | stretched,
            stretched,
            low: low & lanes_where(|lane| ceilings[lane] > 1. + least),
            over_ns: over_ns.map(|ns| ns as i64 + 1),
        }
    }

    /// By row, the most that each cell of a high lane may add to a delay.
    pub fn most_excesses_ns(
        &self,
        block: &Block,
        suspects: &Suspects,
        lane: usize,
    ) -> Vec<(u32, i64)> {
        let &Self { kind, medians, steps, .. } = self;
        let (least_ns, bar) = (self.least_ns as f64, bar(self.scatter, kind.least_share()));
        let excess_ns = |cell: &Cell| {
            if kind.is_away() {
                return Some(cell.amount.ns);
            }
            let (median, ns) = (median_in(medians, cell.row)?, cell.amount.ns as f64 + least_ns);
            let due_ns = (median.expected_ns(kind, cell) + least_ns) * self.levels[lane];
            let may_stand_out = suspects.stretched >> lane & 1 == 1
                || !(1..=steps).contains(&cell.row)
                || ns / due_ns > NEARLY * bar
                || cell.longest_ns > spike_ns(median, least_ns);
            may_stand_out.then(|| ((ns - due_ns) as i64 + 2).max(0))
        };
        block.cells(lane).iter().filter_map(|cell| Some((cell.row, excess_ns(cell)?))).collect()
    }
}

/// No shorter piece is a spike.
#[inline(always)]
fn spike_ns(median: &Median, least_ns: f64) -> i64 {
    (NEARLY * (SPIKE * median.piece_ns as f64 + least_ns)) as i64
}

//! The first reference: the median peer's cell, in each column and row.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rayon::prelude::*;
use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_tile::{GraphPlan, RegionId, StepGroup};
use serde::{Deserialize, Serialize};

use super::cells::{Block, Bundle, Cell, Row};
use super::column::{Amount, Column, TimeKind};
use super::peers::PeerGroup;
use super::stats::{Histogram, bucket};
use super::thresholds::{FEWEST, RARE_STEPS};
use crate::vector::in_lanes;
use crate::work::lanes_where;

/// A group of peers by its index, and one of its columns.
pub(super) type SeriesKey = (u32, Column);

/// Each figure is a median by itself, over the peers that were in the region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Median {
    pub row: u32,
    pub ranks: u32,
    pub amount: Amount,
    /// The longest piece. For polling it is the mean one.
    pub piece_ns: i64,
    pub mean_ns: i64,
    /// The lower quartile.
    pub low_ns: i64,
}

impl Median {
    /// What a cell should take at this pace. More pieces are more work, as far as they are no longer.
    pub fn expected_ns(&self, kind: TimeKind, cell: &Cell) -> f64 {
        let (own, peers) = (cell.amount, self.amount);
        if kind == TimeKind::Polling {
            return self.piece_ns as f64 * own.pieces as f64;
        }
        if own.pieces <= peers.pieces || peers.pieces == 0 {
            return peers.ns as f64;
        }
        if kind.is_call() {
            return peers.piece_ns() * own.pieces as f64;
        }
        let at_pace_ns = own.ns as f64 * self.piece_ns as f64 / cell.longest_ns.max(1) as f64;
        at_pace_ns.min(peers.piece_ns() * own.pieces as f64).max(peers.ns as f64)
    }

    /// The same for the lanes of a mask. The others hold anything.
    #[inline(always)]
    pub fn expected_in(&self, kind: TimeKind, cells: &Row, mask: Mask) -> [f64; LANES] {
        let mut all_ns = [self.amount.ns as f64; LANES];
        let pieces = if kind == TimeKind::Polling { 0 } else { self.amount.pieces as u32 };
        for lane in lanes_of(mask & lanes_where(|lane| cells.pieces[lane] > pieces)) {
            all_ns[lane] = self.expected_ns(kind, &cells.cell(self.row, lane));
        }
        all_ns
    }
}

/// By row, ascending.
pub(super) type Medians = BTreeMap<SeriesKey, Vec<Median>>;

/// The part of a series that lies in the steps of a group with so many.
pub(super) fn in_steps(series: &[Median], steps: usize) -> Range<usize> {
    let [first, end] = [1, steps as u32 + 1].map(|row| series.partition_point(|it| it.row < row));
    first..end
}

/// Whether a region runs in too few steps to have a usual length. The first and the last of found steps
/// may hold start-up and shut-down, whose work is no loss.
pub(super) fn is_rare(plan: &GraphPlan, group: &StepGroup, steps: &[Median]) -> bool {
    let is_at_an_end = |step: &Median| [1, group.steps.len()].contains(&(step.row as usize));
    steps.len() < FEWEST && !(plan.steps_are_found && steps.iter().any(is_at_an_end))
}

/// Compute that a few peers do only once or twice is compared with the others, who have none. It gives
/// those columns, ascending.
pub(super) fn count_absent_peers(
    plan: &GraphPlan,
    groups: &[PeerGroup],
    medians: &mut Medians,
) -> Vec<Column> {
    let mut columns = BTreeSet::new();
    for (&(peers, column), series) in
        medians.iter_mut().filter(|it| it.0.1.kind == TimeKind::Compute)
    {
        let peers = &groups[peers as usize];
        let steps = in_steps(series, plan.groups[peers.group].steps.len());
        let group = &plan.groups[peers.group];
        let is_rare = is_rare(plan, group, &series[steps.clone()]);
        for median in series[steps].iter_mut().filter(|median| {
            is_rare
                && 2 * (median.ranks as usize) < peers.ranks.len()
                && median.amount.ns >= RARE_STEPS[0] * peers.step_ns
        }) {
            *median =
                Median { row: median.row, ranks: peers.ranks.len() as u32, ..Median::default() };
            columns.insert(column);
        }
    }
    columns.into_iter().collect()
}

/// The median in a row.
pub(super) fn median_in(series: &[Median], row: u32) -> Option<&Median> {
    // Most regions run in every step.
    let guess = row.wrapping_sub(series.first()?.row) as usize;
    let found = series.get(guess).filter(|median| median.row == row);
    found.or_else(|| Some(&series[series.binary_search_by_key(&row, |median| median.row).ok()?]))
}

/// Some lanes of a bundle, with its blocks in one region.
type Visitors<'a> = (Mask, &'a [(Column, Block)]);

/// The medians in some rows, given the cells of all peers.
pub(super) fn medians<'a>(
    bundles: impl Iterator<Item = &'a Bundle<'a>>,
    rows: &Range<u32>,
) -> Medians {
    let mut regions = BTreeMap::<(u32, RegionId), Vec<Visitors>>::new();
    for bundle in bundles {
        for blocks in bundle.blocks.chunk_by(|left, right| left.0.region == right.0.region) {
            for &(peers, lanes) in &bundle.peers {
                regions.entry((peers, blocks[0].0.region)).or_default().push((lanes, blocks));
            }
        }
    }
    let each = Vec::from_iter(
        regions.iter().flat_map(|region| rows.clone().map(move |row| (region, row))),
    );
    let found = each.into_par_iter().flat_map_iter(|((&(peers, region), visitors), row)| {
        in_row(visitors, row)
            .into_iter()
            .map(move |(kind, median)| ((peers, Column { region, kind }), median))
    });
    let mut all = Medians::new();
    for (key, median) in found.collect::<Vec<_>>() {
        all.entry(key).or_default().push(median);
    }
    all
}

/// Adds the buckets of some cells' time, pieces and telling piece.
#[inline(always)]
fn add_buckets(all: &mut [Vec<u32>; 3], kind: TimeKind, cells: &Row, mask: Mask) {
    let mut buckets = [[0; LANES]; 3];
    let [ns, pieces, telling] = &mut buckets;
    for lane in 0..LANES {
        ns[lane] = bucket(cells.ns[lane]);
        pieces[lane] = bucket(cells.pieces[lane].into());
        telling[lane] = bucket(cells.longest_ns[lane]);
    }
    for lane in lanes_of(if kind == TimeKind::Polling { mask } else { 0 }) {
        telling[lane] = bucket(cells.cell(0, lane).amount.piece_ns() as i64);
    }
    for (all, buckets) in all.iter_mut().zip(&buckets) {
        match mask {
            Mask::MAX => all.extend_from_slice(buckets),
            _ => all.extend(lanes_of(mask).map(|lane| buckets[lane])),
        }
    }
}

fn in_row(visitors: &[Visitors], row: u32) -> Vec<(TimeKind, Median)> {
    let (mut buckets, mut visits) = (<[[Vec<u32>; 3]; TimeKind::ALL.len()]>::default(), 0);
    in_lanes(
        #[inline(always)]
        || {
            for (at, &(lanes, blocks)) in visitors.iter().enumerate() {
                // Each bundle's row lies elsewhere, which no processor can foresee.
                if let Some((_, later)) = visitors.get(at + 6) {
                    later.iter().for_each(|(_, block)| block.prefetch(row));
                }
                let mut visited = 0;
                for (Column { kind, .. }, block) in blocks {
                    let Some(cells) = block.row(row) else { continue };
                    let (mask, all) = (cells.mask() & lanes, &mut buckets[*kind as usize]);
                    if all[0].capacity() == 0 {
                        all.iter_mut().for_each(|it| it.reserve(visitors.len() * LANES));
                    }
                    visited |= mask;
                    add_buckets(all, *kind, cells, mask);
                }
                visits += visited.count_ones();
            }
        },
    );
    let kinds = TimeKind::ALL.into_iter().zip(buckets);
    let median = |(kind, buckets): (TimeKind, [Vec<u32>; 3])| {
        let histograms = buckets.map(Histogram::of);
        let count = histograms[0].count();
        // A peer that was in the region without computing has a cell of zero.
        let ranks = if kind == TimeKind::Compute { visits } else { count };
        let low_ns = histograms[0].quantile(4, ranks - count) as i64;
        let mean_ns = (histograms[0].sum() / u128::from(ranks)) as i64;
        let [ns, pieces, piece_ns] = histograms.map(|values| values.median(ranks - count));
        let (amount, piece_ns) = (Amount { ns: ns as i64, pieces }, piece_ns as i64);
        (kind, Median { row, ranks, amount, piece_ns, mean_ns, low_ns })
    };
    kinds.filter(|(kind, buckets)| !kind.is_away() && !buckets[0].is_empty()).map(median).collect()
}

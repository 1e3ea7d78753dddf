//! The first reference: the median peer's cell, in each column and row.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_tile::{GraphPlan, StepGroup};
use serde::{Deserialize, Serialize};

use super::cells::{Cell, Track};
use super::column::{Amount, Column, TimeKind};
use super::peers::PeerGroup;
use super::stats::Histogram;
use super::thresholds::{FEWEST, RARE_STEPS};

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

/// Compute that a few peers do only once or twice is compared with the others, who have none.
pub(super) fn count_absent_peers(plan: &GraphPlan, groups: &[PeerGroup], medians: &mut Medians) {
    for (&(peers, _), series) in medians.iter_mut().filter(|it| it.0.1.kind == TimeKind::Compute) {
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
        }
    }
}

/// The median in a row.
pub(super) fn median_in(series: &[Median], row: u32) -> Option<&Median> {
    // Most regions run in every step.
    let guess = row.wrapping_sub(series.first()?.row) as usize;
    let found = series.get(guess).filter(|median| median.row == row);
    found.or_else(|| Some(&series[series.binary_search_by_key(&row, |median| median.row).ok()?]))
}

/// The cells of some ranks in some rows. Those of other ranks merge into it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tallies {
    /// Of time, pieces and the telling piece.
    cells: BTreeMap<(SeriesKey, u32), [Histogram; 3]>,
    /// How many ranks had any time in a region. It is kept under the region's compute.
    visitors: BTreeMap<(SeriesKey, u32), u32>,
}

fn of_region((peers, column): SeriesKey) -> SeriesKey {
    (peers, Column { kind: TimeKind::Compute, ..column })
}

impl Tallies {
    /// Takes tracks with the indices of their peers.
    pub fn of<'a>(tracks: impl Iterator<Item = (u32, &'a Track)>, rows: &Range<u32>) -> Self {
        let mut all = BTreeMap::<SeriesKey, Vec<&Cell>>::new();
        let mut visits = BTreeMap::<SeriesKey, Vec<u32>>::new();
        let mut visited = Vec::new();
        for (peers, track) in tracks {
            for columns in track.columns.chunk_by(|left, right| left.0.region == right.0.region) {
                visited.clear();
                for (column, cells) in columns {
                    visited.extend(cells.iter().map(|cell| cell.row));
                    if !column.kind.is_away() {
                        all.entry((peers, *column)).or_default().extend(cells);
                    }
                }
                visited.sort();
                visited.dedup();
                let counts = visits.entry(of_region((peers, columns[0].0))).or_default();
                counts.resize(rows.len(), 0);
                visited.iter().for_each(|row| counts[(row - rows.start) as usize] += 1);
            }
        }
        let mut tallies = Self::default();
        let mut by_row = vec![Vec::<&Cell>::new(); rows.len()];
        for (key, cells) in all {
            cells.into_iter().for_each(|cell| by_row[(cell.row - rows.start) as usize].push(cell));
            let piece_ns = |cell: &&Cell| match key.1.kind {
                TimeKind::Polling => cell.amount.piece_ns() as u64,
                _ => cell.longest_ns as u64,
            };
            for (row, cells) in rows.clone().zip(&mut by_row).filter(|own| !own.1.is_empty()) {
                let histograms = [
                    Histogram::of(cells.iter().map(|cell| cell.amount.ns as u64)),
                    Histogram::of(cells.iter().map(|cell| cell.amount.pieces)),
                    Histogram::of(cells.iter().map(piece_ns)),
                ];
                tallies.cells.insert((key, row), histograms);
                cells.clear();
            }
        }
        for (key, counts) in visits {
            let counted = rows.clone().zip(counts).filter(|(_, count)| *count > 0);
            tallies.visitors.extend(counted.map(|(row, count)| ((key, row), count)));
        }
        tallies
    }

    pub fn merge(&mut self, other: Self) {
        if self.visitors.is_empty() {
            *self = other;
            return;
        }
        for (place, later) in other.cells {
            let histograms = self.cells.entry(place).or_default();
            histograms.iter_mut().zip(&later).for_each(|(known, later)| known.merge(later));
        }
        for (place, count) in other.visitors {
            *self.visitors.entry(place).or_default() += count;
        }
    }

    /// Once it has all ranks.
    pub fn medians(self) -> Medians {
        let mut all = Medians::new();
        for ((key, row), histograms) in self.cells {
            let count = histograms[0].count();
            // A peer that was in the region without computing has a cell of zero.
            let ranks = match key.1.kind {
                TimeKind::Compute => self.visitors[&(key, row)],
                _ => count,
            };
            let low_ns = histograms[0].quantile(4, ranks - count) as i64;
            let mean_ns = (histograms[0].sum() / u128::from(ranks)) as i64;
            let [ns, pieces, piece_ns] = histograms.map(|values| values.median(ranks - count));
            let (amount, piece_ns) = (Amount { ns: ns as i64, pieces }, piece_ns as i64);
            all.entry(key).or_default().push(Median {
                row,
                ranks,
                amount,
                piece_ns,
                mean_ns,
                low_ns,
            });
        }
        all
    }
}

//! The third reference: the quickest pace that like work kept at any time.
//!
//! The usual level needs an eighth of the steps, so a job that turns slow earlier has no entry. What lies between
//! the two is a [`Surplus`]. It is never booked as lost, since the quick work may have had less to do.

use itertools::Itertools;
use ripplecast_tile::{GraphPlan, Phase};
use serde::{Deserialize, Serialize};

use super::census::{Census, Pieces};
use super::column::{Column, TimeKind};
use super::entries::Delay;
use super::peers::PeerGroup;
use super::references::{Median, SeriesKey, in_steps, median_in};
use super::stats::{median, quiet_scatter};
use super::table::LossTable;
use super::thresholds::{DEVIATIONS, FEWEST, LEAST_SHARE, USUAL_PARTS};
use super::unstepped::is_rhythm;
use super::usual::Compared;

/// What the median of some peers spent in one column above its quickest pace, apart from the table's entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Surplus {
    /// An index into the table's groups of peers.
    pub peers: u32,
    pub column: Column,
    pub spent_ns: i64,
    pub excess_ns: i64,
    /// The step that had the quickest pace, if they have steps.
    pub quickest: Option<Phase>,
}

/// A pace below that of a series' usual step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct QuickPace {
    key: SeriesKey,
    /// It holds for the steps whose like is this one.
    usual_row: u32,
    row: u32,
    pace: f64,
}

/// The place of the lowest level among paces in order of time. One value is no level, unless it is the first or
/// they are few. The last may have been cut short.
fn quickest(paces: &[f64]) -> usize {
    let by_pace = |left: &usize, right: &usize| paces[*left].total_cmp(&paces[*right]);
    let singles = 0..if paces.len() < USUAL_PARTS { paces.len() - 1 } else { 1 };
    let middles = (1..paces.len() - 1).map(|at| {
        let mut three = [at - 1, at, at + 1];
        three.sort_by(by_pace);
        three[1]
    });
    singles.chain(middles).min_by(by_pace).unwrap_or(0)
}

/// How many times as long as the quickest a sum of so many pieces may be by chance.
pub fn chance_ratio(kind: TimeKind, values: &[f64], pieces: u64) -> f64 {
    let least = 2. * kind.least_share() / (pieces.max(1) as f64).sqrt();
    1. + (DEVIATIONS * quiet_scatter(values)).max(least).max(kind.least_share() - LEAST_SHARE / 2.)
}

/// A step's time as a share of what the same pieces take in the usual step.
fn pace(step: &Median, usual: &Median) -> f64 {
    let share = |own: f64, other: f64| own.max(1.) / other.max(1.);
    // Work that only moves between ranks moves their median, but not their mean. And other numbers of pieces
    // may be another mix of them, which leaves the longest as it is.
    let witness = match step.amount.pieces == usual.amount.pieces {
        true => share(step.mean_ns as f64, usual.mean_ns as f64),
        false => share(step.piece_ns as f64, usual.piece_ns as f64),
    };
    share(step.amount.piece_ns(), usual.amount.piece_ns()).max(witness)
}

/// For each of a series' usual steps, the quickest pace among their like if it is clearly quicker.
pub(super) fn quick_paces(
    key: SeriesKey,
    steps: &[Median],
    compared: &[Compared],
) -> impl Iterator<Item = QuickPace> {
    let kind = key.1.kind;
    let is_measured = !kind.is_away() && kind != TimeKind::Polling;
    let places = (0..steps.len()).filter(|_| is_measured);
    let alike = places.into_group_map_by(|&at| compared[at].usual);
    alike.into_iter().sorted().filter_map(move |(usual, mut places)| {
        let usual = &steps[usual];
        // Found steps may begin and end anywhere in the program's.
        places.retain(|&at| {
            ![0, steps.len() - 1].contains(&at) || steps[at].amount.pieces == usual.amount.pieces
        });
        let paces = Vec::from_iter(places.iter().map(|&at| pace(&steps[at], usual)));
        let at = (paces.len() >= FEWEST).then(|| quickest(&paces))?;
        (paces[at] * chance_ratio(kind, &paces, usual.amount.pieces) < 1.).then(|| QuickPace {
            key,
            usual_row: usual.row,
            row: steps[places[at]].row,
            pace: paces[at],
        })
    })
}

/// What a rank without steps spent above its quickest run of pieces. Work that is heavy at a fixed period is
/// held to the quickest of its like.
fn above_quickest_ns(plan: &GraphPlan, column: Column, pieces: &Pieces) -> i64 {
    let mut runs = Vec::from_iter(pieces.peaks_ns.iter().zip(&pieces.runs));
    // Outside all regions, the first and the last may be start-up and shut-down.
    if plan.regions[column.region.index()].path.is_empty() && runs.len() >= FEWEST {
        runs = runs[1..runs.len() - 1].to_vec();
    }
    let are_single = pieces.runs.len() as u64 == pieces.amount.pieces;
    while runs.len() >= FEWEST {
        let peaks = Vec::from_iter(runs.iter().map(|run| *run.0.max(&1) as f64));
        let (&quick_peak_ns, quick) = runs[quickest(&peaks)];
        let bar_ns = quick_peak_ns as f64 * chance_ratio(column.kind, &peaks, 1);
        let marks = Vec::from_iter(peaks.iter().map(|&ns| ns > bar_ns));
        let longer = Vec::from_iter(runs.iter().zip(&marks).filter(|it| *it.1).map(|it| *it.0));
        if !is_rhythm(&marks, are_single) {
            // A run may have another mix of pieces, so both its longest and its sum must have grown.
            let each_ns = longer.iter().map(|&(peak_ns, run)| {
                let by_sum_ns = run.ns - (quick.piece_ns() * run.pieces as f64) as i64;
                by_sum_ns.clamp(0, (peak_ns - quick_peak_ns) * run.pieces as i64)
            });
            return each_ns.sum();
        }
        runs = longer;
    }
    0
}

/// Those of the peers that have no steps.
pub(super) fn without_steps(
    plan: &GraphPlan,
    (groups, census): (&[PeerGroup], &Census),
    delays: &[Delay],
) -> Vec<Surplus> {
    let booked = delays.iter().filter(|_| groups.iter().any(|peers| !peers.has_steps));
    let booked_ns = booked.map(|it| ((it.rank, it.column), it.excess_ns)).into_grouping_map().sum();
    let mut all = Vec::new();
    for (peers, group) in (0..).zip(groups).filter(|(_, group)| !group.has_steps) {
        let each = group.ranks.iter().flat_map(|rank| {
            let columns = census.0[rank].columns.iter();
            columns.filter(|it| matches!(it.0.kind, TimeKind::Compute | TimeKind::Files)).map(
                |(&column, pieces)| {
                    let booked_ns = booked_ns.get(&(*rank, column)).unwrap_or(&0);
                    (
                        column,
                        [pieces.amount.ns, above_quickest_ns(plan, column, pieces) - booked_ns],
                    )
                },
            )
        });
        for (column, ranks) in each.into_group_map().into_iter().sorted() {
            let [spent_ns, excess_ns] =
                [0, 1].map(|at| median(ranks.iter().map(|ns| ns[at].max(0) as f64)) as i64);
            all.extend((excess_ns > 0).then_some(Surplus {
                peers,
                column,
                spent_ns,
                excess_ns,
                quickest: None,
            }));
        }
    }
    all
}

impl LossTable {
    /// Those in some phases. For peers without steps they are of the whole run.
    pub fn surpluses(&self, plan: &GraphPlan, has_phase: impl Fn(Phase) -> bool) -> Vec<Surplus> {
        let of_pace = |quick: &QuickPace| {
            let ((peers, column), series) = (quick.key, &self.medians[&quick.key]);
            let group = &plan.groups[self.peers[peers as usize].group];
            let phase = |row: u32| Phase(group.start_up.0 + row);
            let usual = median_in(series, quick.usual_row).expect("it is one of the steps");
            let steps = series[in_steps(series, group.steps.len())].iter();
            let (mut spent_ns, mut excess_ns) = (0, 0);
            for (step, [like, _]) in steps.zip(&self.usual_rows[&quick.key]) {
                if *like == quick.usual_row && has_phase(phase(step.row)) {
                    // What lies above the usual pace is a slowdown, or scatter.
                    let pace = pace(step, usual);
                    let share = (pace.min(1.) - quick.pace).max(0.) / pace;
                    spent_ns += step.amount.ns;
                    excess_ns += (share * step.amount.ns as f64) as i64;
                }
            }
            Surplus { peers, column, spent_ns, excess_ns, quickest: Some(phase(quick.row)) }
        };
        let stepped = self.quick_paces.iter().map(of_pace).filter(|it| it.excess_ns > 0);
        stepped.chain(self.unstepped_surpluses.iter().copied()).collect()
    }
}

//! A rank that turns slow in the common steps of the longer run alone, and stays so.

use std::ops::Range;

use super::{LONGER, SHORTER};
use crate::summary::{Departure, TraceSummary};
use crate::thresholds::LISTED_SHARE;

/// It must be slow in so many last common steps.
const LAST_STEPS: usize = 3;

/// The mean of one rank's departures over some of the compared steps.
fn mean_ns(run: &TraceSummary, departures: &[Departure], steps: Range<usize>) -> f64 {
    let within_ns = |departure: &Departure| {
        let numbers = run.step_numbers_of(departure.rank);
        let own = departure.places(numbers);
        let [first, end] = [own.start, own.end].map(|at| run.step_at(at, numbers.len().max(1)));
        let count = (first.max(steps.start)..end.min(steps.end)).len();
        departure.ns as f64 * count as f64 / (end - first).max(1) as f64
    };
    departures.iter().map(within_ns).sum::<f64>() / steps.len() as f64
}

/// Whether there is one. The further steps then belong to a difference that both runs' steps show.
pub fn goes_on(runs: [&TraceSummary; 2]) -> bool {
    let [common, all] = runs.map(|run| run.steps_ns.len());
    let last = common.saturating_sub(LAST_STEPS)..common;
    let rise_ns = |run: usize, own: &[Departure], steps: Range<usize>| {
        mean_ns(runs[run], own, steps) - mean_ns(runs[run], own, 0..common)
    };
    let least_ns = LISTED_SHARE * runs[LONGER].mean_step_ns();
    runs[LONGER].series.iter().any(|series| {
        let others = runs[SHORTER].series(&(series.region.clone(), series.kind));
        let others = others.map_or(&[][..], |series| &series.departures);
        series.departures.chunk_by(|one, next| one.rank == next.rank).any(|own| {
            let others = &others[others.partition_point(|other| other.rank < own[0].rank)..];
            let others = &others[..others.partition_point(|other| other.rank == own[0].rank)];
            let in_each = last.clone().map(|at| rise_ns(LONGER, own, at..at + 1));
            let own_ns = in_each.fold(rise_ns(LONGER, own, common..all), f64::min);
            own_ns > least_ns.max(2. * rise_ns(SHORTER, others, last.clone()))
        })
    })
}

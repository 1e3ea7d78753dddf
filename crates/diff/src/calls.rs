//! Gives a region's calls and their transfers one count that both runs agree on.
//!
//! The table counts the pieces of calls, and the calls that have an edge. Either can change with the sizes of
//! messages or with the costs that were fitted, and so can the split of the time between the two. A real change
//! of the number of calls shows in both.

use itertools::Itertools;

use crate::summary::{Kind, RankTime, Series, TraceSummary};
use crate::thresholds::LEAST_COUNT_SHARE;

/// The kind whose pieces count a region's calls.
fn counted_by(runs: &[TraceSummary; 2], region: &str) -> Kind {
    let factor = |kinds: &[Kind], of: fn(&RankTime, f64) -> f64| {
        let [old, new] = runs.each_ref().map(|run| {
            let series = kinds.iter().filter_map(|&kind| run.series(&(region.to_owned(), kind)));
            let each = series.flat_map(|series| &series.ranks).map(|it| of(it, run.step_count()));
            each.sum::<f64>() / run.ranks.len() as f64
        });
        libm::log(new / old)
    };
    let [pieces, waits] = [Kind::Calls, Kind::Transfers]
        .map(|it| factor(&[it], |time, steps| time.pieces as f64 / steps));
    let time = factor(&[Kind::Calls, Kind::Transfers], |time, steps| time.steady_ns as f64 / steps);
    let has_same_ranks = factor(&[Kind::Transfers], |_, _| 1.).abs() < LEAST_COUNT_SHARE;
    let fits_better =
        waits.abs() < LEAST_COUNT_SHARE || (waits - time).abs() < (pieces - time).abs();
    match has_same_ranks && pieces.abs() >= LEAST_COUNT_SHARE && fits_better {
        true => Kind::Transfers,
        false => Kind::Calls,
    }
}

/// Afterwards every rank with calls in a region has both kinds there, of at least a nanosecond a call.
pub fn align(runs: &mut [TraceSummary; 2]) {
    let aligned = runs.each_ref().map(|run| {
        let of_calls = |calls: &Series| {
            let series = |kind| run.series(&(calls.region.clone(), kind));
            let counted = series(counted_by(runs, &calls.region)).unwrap_or(calls);
            [Kind::Calls, Kind::Transfers].map(|kind| {
                let known = series(kind);
                let ranks = calls.ranks.iter().map(|time @ &RankTime { rank, .. }| {
                    let own = known.and_then(|series| series.of(rank)).copied().unwrap_or_default();
                    let pieces = counted.of(rank).unwrap_or(time).pieces;
                    RankTime { rank, pieces, steady_ns: own.steady_ns.max(pieces as i64), ..own }
                });
                let (region, steps) = (calls.region.clone(), counted.steps.clone());
                let mut once = known.map(|series| series.once).unwrap_or_default();
                once.pieces = counted.once.pieces;
                Series { region, kind, ranks: ranks.collect(), steps, once }
            })
        };
        run.series.iter().filter(|it| it.kind == Kind::Calls).flat_map(of_calls).collect_vec()
    });
    for (run, aligned) in runs.iter_mut().zip(aligned) {
        run.series.retain(|series| !matches!(series.kind, Kind::Calls | Kind::Transfers));
        run.series.extend(aligned);
        run.sort();
    }
}

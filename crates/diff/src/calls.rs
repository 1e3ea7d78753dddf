//! Gives a region's calls and their transfers one count that both runs agree on.
//!
//! The table counts the pieces of calls, and the calls that have an edge. Either can change with the sizes of
//! messages or with the costs that were fitted, and so can the split of the time between the two. A real change
//! of the number of calls shows in both.

use itertools::Itertools;

use crate::stats::toward_zero;
use crate::summary::{Aside, Kind, RankTime, Series, TraceSummary};
use crate::thresholds::LEAST_COUNT_SHARE;

/// The kind whose pieces count a region's calls. None if its calls that block changed far more than all its calls, as
/// where one wait for four sums has become four blocking sums.
fn counted_by(runs: &[TraceSummary; 2], region: &str) -> Option<Kind> {
    let factor = |kinds: &[Kind], of: fn(&RankTime, f64) -> f64| {
        let [old, new] = runs.each_ref().map(|run| {
            let series = kinds.iter().filter_map(|&kind| run.series(&(region.to_owned(), kind)));
            let each = series.flat_map(|series| &series.ranks).map(|it| of(it, run.step_count()));
            each.sum::<f64>() / run.ranks.len() as f64
        });
        libm::log(new / old)
    };
    let [pieces, waits] = [Kind::Calls, Kind::Transfers]
        .map(|it| factor(&[it], |time, steps| time.weighed_pieces() / steps));
    let time = factor(&[Kind::Calls, Kind::Transfers], |time, steps| time.steady_ns as f64 / steps);
    let has_same_ranks = factor(&[Kind::Transfers], |_, _| 1.).abs() < LEAST_COUNT_SHARE;
    let fits_better =
        waits.abs() < LEAST_COUNT_SHARE || (waits - time).abs() < (pieces - time).abs();
    let is_of_all_calls = (waits - toward_zero(waits, 2. * pieces)).abs() < LEAST_COUNT_SHARE;
    match has_same_ranks && fits_better {
        true if !is_of_all_calls => None,
        true if pieces.abs() >= LEAST_COUNT_SHARE => Some(Kind::Transfers),
        _ => Some(Kind::Calls),
    }
}

/// Afterwards every rank with calls in a region has both kinds there, of at least a nanosecond a call.
pub fn align(runs: &mut [TraceSummary; 2]) {
    let aligned = runs.each_ref().map(|run| {
        let of_calls = |calls: &Series| {
            let series = |kind| run.series(&(calls.region.clone(), kind));
            let counted_by = counted_by(runs, &calls.region);
            let counted = counted_by.and_then(series).unwrap_or(calls);
            [Kind::Calls, Kind::Transfers].map(|kind| {
                let known = series(kind);
                let ranks = calls.ranks.iter().map(|time @ &RankTime { rank, .. }| {
                    let own = known.and_then(|series| series.of(rank)).copied().unwrap_or_default();
                    let RankTime { pieces, aside, .. } = *counted.of(rank).unwrap_or(time);
                    let steady_ns = own.steady_ns.max((pieces as f64 - aside.pieces) as i64);
                    let aside = Aside { pieces: aside.pieces, ..own.aside };
                    RankTime { rank, pieces, steady_ns, aside, ..own }
                });
                let (region, steps) = (calls.region.clone(), counted.steps.clone());
                let (ranks, departures) = (ranks.collect(), Vec::new());
                Series {
                    region,
                    kind,
                    ranks,
                    steps,
                    departures,
                    weighed: counted.weighed,
                    is_reordered: counted_by.is_none(),
                }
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

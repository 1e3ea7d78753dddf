//! Works out, for a summary of release 0.6 or earlier, what later ones store: the steps' numbers, and the
//! steps of the delays.

use itertools::Itertools;

use crate::stats::median;
use crate::summary::{Departure, RankTime, TraceSummary};

/// Steps hold a rank's delays if their excesses have its sum and its error, to within this share.
const FIT_SHARE: f64 = 0.15;

pub(crate) fn complete(run: &mut TraceSummary) {
    run.step_numbers = step_numbers(run);
    let usual_ns = median(run.steps_ns.iter().map(|&ns| ns as f64)) as i64;
    let long =
        run.step_numbers[0].iter().zip(&run.steps_ns).map(|(&step, ns)| (ns - usual_ns, step));
    let long = long.filter(|&(ns, _)| ns > 0).sorted().rev().collect_vec();
    for at in 0..run.series.len() {
        let series = &run.series[at];
        let is_visited = |step: u32| series.steps.binary_search_by_key(&step, |it| it.step).is_ok();
        let (visited, others): (Vec<_>, Vec<_>) = long.iter().partition(|long| is_visited(long.1));
        let each = series.ranks.iter().flat_map(|time| {
            departures(
                time,
                if time.delay_step.is_some_and(is_visited) { &visited } else { &others },
            )
        });
        run.series[at].departures = each.collect();
    }
}

/// For each group, those of a region that is in all its steps, or else those of all regions.
fn step_numbers(run: &TraceSummary) -> Vec<Vec<u32>> {
    let of_group = |count: usize| {
        let dense = run.series.iter().find(|series| series.steps.len() == count);
        let steps = run.series.iter().filter(|_| dense.is_none()).chain(dense);
        let numbers = steps.flat_map(|series| &series.steps).map(|step| step.step);
        Some(numbers.sorted().dedup().collect_vec()).filter(|all| all.len() == count)
    };
    let counts = [&run.steps_ns].into_iter().chain(run.groups.steps_ns.iter().skip(1));
    counts.map(|steps| of_group(steps.len()).unwrap_or_default()).collect()
}

/// Takes the excesses of the long steps, descending. Delays that fit none count as spread over all steps.
fn departures(time: &RankTime, long: &[(i64, u32)]) -> Vec<Departure> {
    let &RankTime { rank, delay_ns, delay_error_ns, stretch_ns, delay_step: Some(step), .. } = time
    else {
        return Vec::new();
    };
    let [sum_ns, error_ns] = [delay_ns, delay_error_ns].map(|ns| ns as f64);
    if sum_ns <= (1. + FIT_SHARE) * error_ns || stretch_ns == delay_ns {
        let steps = time.delay_count().round().max(1.) as u32;
        return vec![Departure { rank, step, steps, ns: delay_ns }];
    }
    let first = long.partition_point(|&(ns, _)| ns as f64 > (1. + FIT_SHARE) * error_ns);
    let (mut held_ns, mut variance) = (0., 0.);
    let steps = Vec::from_iter(long[first..].iter().take_while(|&&(ns, _)| {
        // A step that is far shorter than the typical delay holds none.
        let fits =
            held_ns + ns as f64 / 2. < sum_ns && 16. * ns as f64 > sum_ns / time.delay_count();
        if fits {
            (held_ns, variance) = (held_ns + ns as f64, variance + (ns as f64).powi(2));
        }
        fits
    }));
    let is_near = |ns: f64, wanted_ns: f64| (ns - wanted_ns).abs() <= FIT_SHARE * wanted_ns;
    let fits = is_near(held_ns, sum_ns)
        && is_near(variance.sqrt(), error_ns)
        && steps.iter().any(|long| long.1 == step);
    let share = |&&(ns, step): &&(i64, u32)| Departure {
        rank,
        step,
        steps: 1,
        ns: (ns as f64 * sum_ns / held_ns) as i64,
    };
    steps.iter().filter(|_| fits).map(share).collect()
}

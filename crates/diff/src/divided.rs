//! Joins compute that the two runs divide otherwise.
//!
//! The recorder names compute after the call that ends it. So a call that only one run makes takes work that the other
//! has under later calls' names, and no trace says from which. All that it may have taken from is compared as one.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::{repeat, zip};

use itertools::{Itertools, izip};

use crate::renames::{LIKE_RATIO, NAMED};
use crate::summary::{Departure, Kind, RankTime, Series, StepTime, TraceSummary};
use crate::thresholds::{LEAST_COUNT_SHARE, LISTED_PART_SHARE, LISTED_SHARE};
use crate::{NEW, SIDES};

/// The mean rank's time and pieces of compute in a step.
fn amount(run: &TraceSummary, path: &str) -> [f64; 2] {
    let times = run.series(&(path.to_owned(), Kind::Compute)).into_iter().flat_map(|it| &it.ranks);
    let sums = times
        .fold([0.; 2], |[ns, pieces], own| [ns + own.steady_ns as f64, pieces + own.pieces as f64]);
    sums.map(|sum| sum / run.rank_steps())
}

/// Each rank's time in a step. Runs of unlike sizes have only the mean rank's.
fn by_rank(runs: &[TraceSummary; 2], side: usize, path: &str) -> Vec<f64> {
    let run = &runs[side];
    if run.ranks.len() != runs[1 - side].ranks.len() {
        return vec![amount(run, path)[0]];
    }
    let mut times_ns = vec![0.; run.ranks.len()];
    for own in run.series(&(path.to_owned(), Kind::Compute)).into_iter().flat_map(|it| &it.ranks) {
        times_ns[own.rank as usize] = own.steady_ns as f64 / run.step_count();
    }
    times_ns
}

/// The share of its ranks' steps that can have a piece of it.
fn share_of_steps(run: &TraceSummary, path: &str) -> f64 {
    let times = run.series(&(path.to_owned(), Kind::Compute)).into_iter().flat_map(|it| &it.ranks);
    let share = |own: &RankTime| own.pieces as f64 / run.step_numbers_of(own.rank).len() as f64;
    times.map(share).fold(0., f64::max).min(1.)
}

/// The median rank's compute in some regions, by the place of the step, since the runs may number theirs otherwise.
fn by_step(run: &TraceSummary, paths: &[&str]) -> Vec<i64> {
    let mut times_ns = Vec::new();
    for series in paths.iter().filter_map(|&path| run.series(&(path.to_owned(), Kind::Compute))) {
        let numbers = run.step_numbers_of_series(series);
        times_ns.resize(times_ns.len().max(numbers.len()), 0);
        for step in &series.steps {
            if let Ok(at) = numbers.binary_search(&step.step) {
                times_ns[at] += step.ns;
            }
        }
    }
    times_ns
}

/// The share of the givers' compute that a region can have taken: that of its steps, or more if the givers have
/// lost more in those very steps. Their times by step are those of the region's run, and then of the other.
fn share_of_time(run: &TraceSummary, path: &str, [left_ns, had_ns]: &[Vec<i64>; 2]) -> f64 {
    let (visited, others): (Vec<_>, Vec<_>) =
        izip!(by_step(run, &[path]), left_ns.iter().chain(repeat(&0)), had_ns)
            .partition(|step| step.0 > 0);
    // What they save in the other steps too has not moved.
    let (left, had) = others.iter().fold((1, 1), |sums, step| (sums.0 + step.1, sums.1 + step.2));
    let pace = (left as f64 / had as f64).min(1.);
    let lost_ns =
        visited.iter().map(|&(_, left, &had)| (pace * had as f64) as i64 - left).collect_vec();
    let mean = |all: &[i64]| all.iter().sum::<i64>() as f64 / all.len().max(1) as f64;
    share_of_steps(run, path) * (mean(&lost_ns) / mean(had_ns).max(1.)).max(1.)
}

/// The regions that calls which only one run makes have given work to, and those that have less there.
fn moved(runs: &[TraceSummary; 2], side: usize) -> BTreeSet<String> {
    let all = runs.iter().flat_map(|run| &run.series).map(|series| &*series.region);
    let step_ns = runs[side].mean_step_ns().min(runs[1 - side].mean_step_ns());
    let (mut takers, mut givers) = (Vec::new(), Vec::new());
    for path in all.filter(|path| path.starts_with("before ")).unique() {
        let [[ns, pieces], [other_ns, other_pieces]] =
            [side, 1 - side].map(|at| amount(&runs[at], path));
        // More or fewer pieces of the same length are iterations.
        let has_more = pieces > (1. + LEAST_COUNT_SHARE) * other_pieces;
        let has_like_count = !has_more && other_pieces <= (1. + LEAST_COUNT_SHARE) * pieces;
        let ratio = (ns / pieces) / (other_ns / other_pieces);
        if ns > other_ns && (other_pieces == 0. || has_more && ratio > LIKE_RATIO) {
            takers.push(path);
        } else if other_ns - ns > LISTED_PART_SHARE * step_ns
            && (has_like_count || pieces == 0. || ratio * LIKE_RATIO < 1.)
        {
            givers.push(path);
        }
    }
    let total = |side: usize, paths: &[&str]| {
        let each = paths.iter().map(|path| by_rank(runs, side, path));
        each.reduce(|sum, more| zip(sum, more).map(|(a, b)| a + b).collect()).unwrap_or_default()
    };
    let growth = |side: usize, paths: &[&str]| {
        let pairs = zip(total(side, paths), total(1 - side, paths));
        Vec::from_iter(pairs.map(|(ns, other_ns)| (ns - other_ns).max(0.)))
    };
    let mean = |times_ns: &[f64]| times_ns.iter().sum::<f64>() / times_ns.len().max(1) as f64;
    let (given_ns, had_ns) = (growth(1 - side, &givers), total(1 - side, &givers));
    // Work moves only within a rank and a step. What is mostly not such work is new.
    let is_mostly_old = |paths: &[&str], share: f64| {
        let taken_ns = growth(side, paths);
        let moved_ns = izip!(&taken_ns, &given_ns, &had_ns)
            .map(|(taken_ns, given_ns, had_ns)| taken_ns.min(*given_ns).min(share * had_ns));
        2. * mean(&Vec::from_iter(moved_ns)) >= mean(&taken_ns)
    };
    let steps_ns = [side, 1 - side].map(|at| by_step(&runs[at], &givers));
    takers.retain(|path| is_mostly_old(&[path], share_of_time(&runs[side], path, &steps_ns)));
    let matter = [&growth(side, &takers), &given_ns].map(|it| mean(it) >= LISTED_SHARE * step_ns);
    let is_joined = matter == [true; 2] && is_mostly_old(&takers, 1.);
    takers.into_iter().chain(givers).filter(|_| is_joined).map(str::to_owned).collect()
}

/// It has one piece in a step, since the calls that divide it differ.
fn sum(run: &TraceSummary, parts: Vec<Series>, path: &str) -> Series {
    let (mut ranks, mut steps) = (BTreeMap::<u32, RankTime>::new(), BTreeMap::<u32, i64>::new());
    let mut delays = BTreeMap::<u32, i64>::new();
    let hypot = |a: i64, b: i64| libm::hypot(a as f64, b as f64) as i64;
    for own in parts.iter().flat_map(|part| &part.ranks) {
        let all =
            ranks.entry(own.rank).or_insert(RankTime { rank: own.rank, ..RankTime::default() });
        all.pieces =
            (all.pieces + own.pieces).min(run.step_numbers_of(own.rank).len().max(1) as u64);
        (all.steady_ns, all.delay_ns) =
            (all.steady_ns + own.steady_ns, all.delay_ns + own.delay_ns);
        all.steady_error_ns = hypot(all.steady_error_ns, own.steady_error_ns);
        all.delay_error_ns = hypot(all.delay_error_ns, own.delay_error_ns);
        all.stretch_ns += own.stretch_ns;
        all.outside.pieces = all.outside.pieces.max(own.outside.pieces.min(1));
        all.outside.steady_ns += own.outside.steady_ns;
        all.outside.delay_ns += own.outside.delay_ns;
        let largest_ns = delays.entry(own.rank).or_default();
        if own.delay_ns > *largest_ns {
            (*largest_ns, all.delay_step) = (own.delay_ns, own.delay_step);
        }
    }
    for own in parts.iter().flat_map(|part| &part.steps) {
        *steps.entry(own.step).or_default() += own.ns;
    }
    let departures = parts.iter().flat_map(|part| &part.departures).copied();
    Series {
        region: path.to_owned(),
        kind: parts[0].kind,
        ranks: ranks.into_values().collect(),
        steps: steps
            .into_iter()
            .map(|(step, ns)| StepTime { step, ns, pieces: 1, longest_ns: ns })
            .collect(),
        departures: departures.sorted_by_key(|own: &Departure| (own.rank, own.step)).collect(),
        weighed: None,
        is_reordered: false,
    }
}

/// Gives all such compute the path that has most of it in NEW.
pub fn join(runs: &mut [TraceSummary; 2]) {
    let paths = BTreeSet::from_iter(SIDES.into_iter().flat_map(|side| moved(runs, side)));
    let by_time = |run: &TraceSummary| {
        Vec::from_iter(
            paths.iter().sorted_by(|a, b| amount(run, b)[0].total_cmp(&amount(run, a)[0])),
        )
    };
    let named = by_time(&runs[NEW]);
    let Some(&joined) = named.first() else { return };
    for run in runs.iter_mut() {
        let has = |path: &&String| run.series.iter().any(|series| series.region == **path);
        let own =
            by_time(run).into_iter().filter(has).flat_map(|path| run.own_paths_of(path)).collect();
        let parts =
            run.series.extract_if(.., |it| it.kind.is_computing() && paths.contains(&it.region));
        for (_, parts) in parts.into_group_map_by(|it| it.kind as u8) {
            let all = sum(run, parts, joined);
            run.series.push(all);
        }
        run.own_paths.insert(joined.clone(), own);
        run.sort();
    }
    let more = (named.len() > NAMED).then(|| format!("and {} more", named.len() - NAMED));
    let named = named.into_iter().take(NAMED).cloned().chain(more).join(", ");
    runs[NEW].notes.push(format!(
        "Compared as one region under the first name, since calls that only one run makes divide their work otherwise: {named}."
    ));
}

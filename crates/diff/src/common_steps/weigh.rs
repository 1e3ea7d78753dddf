//! Applies the steps' weights to each rank's sums.
//!
//! A summary has no cell of a rank and a step. A rank's steady time is taken to follow the median rank's from step
//! to step, but for its departures, whose steps are known.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;

use super::{LONGER, SHORTER};
use crate::stats::median;
use crate::summary::{Aside, Departure, RankTime, Role, Series, StepTime, TraceSummary, Visits};
use crate::thresholds::LISTED_SHARE;

/// The weights of a group's steps, as running sums. Their mean is 1.
struct Weights(Vec<f64>);

impl Weights {
    /// For a group with so many steps. Each goes with the longest of the compared steps that it may hold up.
    fn new(run: &TraceSummary, compared: &[f64], count: usize) -> Self {
        let of_step = |at: usize| {
            let end =
                ((at + 1) * compared.len()).div_ceil(count) + usize::from(count != compared.len());
            let held_up = run.step_at(at, count)..end.min(compared.len());
            held_up.max_by_key(|&at| run.steps_ns[at]).map_or(1., |at| compared[at])
        };
        let mut sums = vec![0.];
        (0..count).for_each(|at| sums.push(sums[at] + of_step(at)));
        let mean = sums[count] / count as f64;
        Self((0..=count).map(|at| if mean > 0. { sums[at] / mean } else { at as f64 }).collect())
    }

    fn is_left_out(&self, step: usize) -> bool {
        self.0[step + 1] == self.0[step]
    }

    fn mean(&self, steps: Range<usize>) -> f64 {
        match steps.len() {
            0 => 1.,
            count => (self.0[steps.end] - self.0[steps.start]) / count as f64,
        }
    }
}

/// The median rank of a series.
#[derive(Default)]
struct Profile {
    /// The number of steps of its group.
    steps: usize,
    /// The places and pieces of its visits.
    visits: Vec<(usize, u64)>,
    piece_ns: f64,
    /// What the weights multiply its time and its pieces by.
    ns_factor: f64,
    pieces_factor: f64,
}

impl Profile {
    /// Leaves the series only the steps that count.
    fn take(series: &mut Series, numbers: &[u32], weights: &Weights) -> Self {
        let place = |step: &StepTime| numbers.binary_search(&step.step).ok();
        let weight = |step: &StepTime| place(step).map_or(1., |at| weights.mean(at..at + 1));
        let sum = |of: &dyn Fn(&StepTime) -> f64| series.steps.iter().map(of).sum::<f64>();
        let factor = |of: fn(&StepTime) -> f64| match sum(&of) {
            0. => 1.,
            all => (sum(&|step| weight(step) * of(step)) / all).max(0.),
        };
        let visits = series.steps.iter().filter_map(|step| Some((place(step)?, step.pieces)));
        let profile = Self {
            steps: numbers.len(),
            visits: visits.collect(),
            piece_ns: median(series.steps.iter().map(|step| step.ns as f64 / step.pieces as f64)),
            ns_factor: factor(|step| step.ns as f64),
            pieces_factor: factor(|step| step.pieces as f64),
        };
        let pieces = sum(&|step| weight(step) * step.pieces as f64);
        series.weighed = Some(Visits {
            steps: sum(&weight),
            ns: sum(&|step| weight(step) * step.ns as f64),
            pieces,
        });
        series.steps.retain(|step| weight(step) != 0.);
        profile
    }
}

/// What a rank does in other steps than the median rank, as where two outputs have other writers.
#[derive(Clone, Copy, Default)]
struct OwnVisits {
    pieces: f64,
    ns: f64,
    /// What to multiply them by.
    factor: f64,
}

impl OwnVisits {
    /// Where those of one rank come at one rate in both runs, to within a visit, they get the longer run's.
    fn evened(
        times: [RankTime; 2],
        profiles: &[Profile; 2],
        [all, most]: [[f64; 2]; 2],
    ) -> [Self; 2] {
        let lacks_some = |run: usize| (times[run].pieces as usize) < profiles[run].visits.len();
        let mut both = [SHORTER, LONGER].map(|run| {
            let (pieces, ns) = (times[run].pieces as f64, times[run].steady_ns as f64);
            let more = (pieces - all[run]).max(0.);
            match lacks_some(SHORTER) || lacks_some(LONGER) {
                true => Self { pieces, ns, factor: 1. },
                false => {
                    Self { pieces: more, ns: ns.min(more * profiles[run].piece_ns), factor: 1. }
                }
            }
        });
        let due =
            both[LONGER].pieces * profiles[SHORTER].steps as f64 / profiles[LONGER].steps as f64;
        match both[SHORTER].pieces {
            pieces if due == 0. || (pieces - due).abs() >= most[LONGER] => {
                both = Default::default()
            }
            0. => both[LONGER].factor = 0.,
            pieces => both[SHORTER].factor = due / pieces,
        }
        both
    }
}

fn weigh_rank<'a>(
    time: &mut RankTime,
    [ns_factor, pieces_factor]: [f64; 2],
    own: OwnVisits,
    departures: impl Iterator<Item = (&'a Departure, f64)>,
) {
    let recorded = *time;
    let mut steady_ns = (time.steady_ns as f64 - own.ns) * ns_factor + own.ns * own.factor;
    let (mut delay_ns, mut stretch_ns) = (time.delay_ns as f64, time.stretch_ns as f64);
    let (mut variance, mut largest_ns) = ((time.delay_error_ns as f64).powi(2), 0.);
    for (departure, weight) in departures {
        let ns = departure.ns as f64;
        if ns < 0. {
            steady_ns += ns * (weight - ns_factor);
            continue;
        }
        delay_ns += ns * (weight - 1.);
        stretch_ns += if departure.steps > 1 { ns * (weight - 1.) } else { 0. };
        variance += ns * departure.step_ns() * (weight * weight - 1.);
        if ns * weight > largest_ns {
            (largest_ns, time.delay_step) = (ns * weight, Some(departure.step));
        }
    }
    let pieces = (time.pieces as f64 - own.pieces) * pieces_factor + own.pieces * own.factor;
    [time.steady_ns, time.delay_ns, time.stretch_ns, time.delay_error_ns] =
        [steady_ns, delay_ns, stretch_ns, variance.max(0.).sqrt()]
            .map(|ns| ns.max(0.).round() as i64);
    time.aside = Aside {
        pieces: recorded.pieces as f64 - pieces,
        steady_ns: recorded.steady_ns - time.steady_ns,
        delay_ns: recorded.delay_ns - time.delay_ns,
        left_out_ns: 0,
    };
}

/// One run, with its series taken out.
struct Scales<'a> {
    run: &'a TraceSummary,
    /// By the number of a group's steps.
    weights: BTreeMap<usize, Weights>,
    /// Whether the steps that weigh nothing may have delays that would bear on a price.
    leaves_out: bool,
}

impl Scales<'_> {
    fn left_out(&self) -> Vec<Vec<u32>> {
        let of_group = |numbers: &Vec<u32>| {
            let places =
                (0..numbers.len()).filter(|&at| self.weights[&numbers.len()].is_left_out(at));
            places.map(|at| numbers[at]).collect()
        };
        self.run.step_numbers.iter().filter(|_| self.leaves_out).map(of_group).collect()
    }

    fn profile(&self, series: &mut Series) -> Profile {
        let numbers = self.run.step_numbers_of_series(series);
        Profile::take(series, numbers, &self.weights[&numbers.len()])
    }

    fn weigh(&self, series: &mut Series, profile: &Profile, own: &BTreeMap<u32, OwnVisits>) {
        let mut left = &series.departures[..];
        for time in &mut series.ranks {
            let departures;
            (departures, left) = left.split_at(left.partition_point(|next| next.rank <= time.rank));
            if self.run.ranks[time.rank as usize].role != Role::Stepping {
                continue;
            }
            let numbers = self.run.step_numbers_of(time.rank);
            let factors = match numbers.len() == profile.steps {
                true => [profile.ns_factor, profile.pieces_factor],
                false => [1.; 2],
            };
            let weight = |departure: &Departure| {
                self.weights[&numbers.len()].mean(departure.places(numbers))
            };
            let departures = departures.iter().map(|departure| (departure, weight(departure)));
            let left_out_ns = |(departure, _): (&Departure, f64)| {
                let is_left_out = |&at: &usize| self.weights[&numbers.len()].is_left_out(at);
                departure.step_ns().max(0.)
                    * departure.places(numbers).filter(is_left_out).count() as f64
            };
            let left_out_ns =
                departures.clone().filter(|_| self.leaves_out).map(left_out_ns).sum::<f64>();
            weigh_rank(time, factors, own.get(&time.rank).copied().unwrap_or_default(), departures);
            time.aside.left_out_ns = left_out_ns as i64;
        }
    }
}

/// By rank. There are none unless the median rank makes the same visits in the common steps, or only shifts them.
fn own_visits(
    both: [&Series; 2],
    profiles: &[Profile; 2],
    is_shifted: bool,
) -> [BTreeMap<u32, OwnVisits>; 2] {
    let common = profiles[LONGER].visits.iter().take_while(|(at, _)| *at < profiles[SHORTER].steps);
    if profiles[SHORTER].visits.is_empty() || !is_shifted && !common.eq(&profiles[SHORTER].visits) {
        return Default::default();
    }
    let pieces = profiles.each_ref().map(|profile| profile.visits.iter().map(|visit| visit.1));
    let all = pieces.clone().map(|pieces| pieces.sum::<u64>() as f64);
    let most = pieces.map(|pieces| pieces.max().unwrap_or(0) as f64);
    let each = both[LONGER].ranks.iter().map(|&time| {
        let times = [both[SHORTER].of(time.rank).copied().unwrap_or_default(), time];
        let [shorter, longer] = OwnVisits::evened(times, profiles, [all, most]);
        ((time.rank, shorter), (time.rank, longer))
    });
    each.filter(|(_, (_, longer))| longer.pieces > 0.).unzip().into()
}

pub fn mean_step_ns(run: &TraceSummary, weights: &[f64]) -> f64 {
    let weighed_ns = run.steps_ns.iter().zip(weights).map(|(&ns, weight)| ns as f64 * weight);
    weighed_ns.sum::<f64>() / weights.iter().sum::<f64>()
}

/// Takes the shorter run and the longer one, and how many of the longer one's steps each step stands for.
/// The `shifted` regions have the same visits on other steps.
pub fn both(runs: &mut [&mut TraceSummary; 2], weights: [Vec<f64>; 2], shifted: &[&str]) {
    let mut series = runs.each_mut().map(|run| std::mem::take(&mut run.series));
    let has_same_ranks = runs[SHORTER].ranks.len() == runs[LONGER].ranks.len();
    let scales = [SHORTER, LONGER].map(|at| {
        let run = &*runs[at];
        let counts = run.step_numbers.iter().map(Vec::len).chain([0]);
        let weighed_ns = mean_step_ns(run, &weights[at]) * run.step_count();
        let leaves_out = run.steps_ns.iter().sum::<i64>() as f64 > (1. + LISTED_SHARE) * weighed_ns;
        let weights = counts.map(|count| (count, Weights::new(run, &weights[at], count))).collect();
        Scales { run, weights, leaves_out }
    });
    let [shorter, longer] = series.each_mut().map(|all| all.iter_mut());
    for pair in shorter.merge_join_by(longer, |a, b| (&a.region, a.kind).cmp(&(&b.region, b.kind)))
    {
        let mut pair = <[_; 2]>::from(pair.left_and_right());
        let profiles = [SHORTER, LONGER].map(|at| {
            pair[at].as_mut().map(|series| scales[at].profile(series)).unwrap_or_default()
        });
        let own = match &pair {
            [Some(shorter), Some(longer)] if has_same_ranks => {
                own_visits([shorter, longer], &profiles, shifted.contains(&&*shorter.region))
            }
            _ => Default::default(),
        };
        for (at, series) in pair.into_iter().enumerate() {
            series.into_iter().for_each(|series| scales[at].weigh(series, &profiles[at], &own[at]));
        }
    }
    let left_out = scales.each_ref().map(Scales::left_out);
    for (run, series, weights, left_out) in itertools::izip!(runs, series, weights, left_out) {
        let weighed_ns = mean_step_ns(run, &weights) * run.step_count();
        run.aside_ns = run.steps_ns.iter().sum::<i64>() as f64 - weighed_ns;
        (run.series, run.left_out) = (series, left_out);
    }
}

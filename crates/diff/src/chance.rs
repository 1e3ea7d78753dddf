//! Tells a change from the scatter that the two runs show within themselves.
//!
//! What lies within that scatter is no cause, and stays unexplained. Long steps of the size that most ranks
//! have somewhere are noise, whatever region or call they fell into.

use std::collections::BTreeMap;

use crate::OLD;
use crate::factors::{Factors, Pair};
use crate::stats::median;
use crate::summary::{Kind, TraceSummary};
use crate::thresholds::{ERRORS, RANK_ERRORS};

/// Time has only moved if its sum changed by under one part in so many of it.
const MOVED_PARTS: f64 = 4.;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Chance,
    Noise,
    Change,
}

/// What chance does in two runs.
#[derive(Clone, Copy, Debug)]
pub struct Chance {
    /// What lies within their scatter adds this to the mean rank's step.
    pub step_ns: f64,
    pub noise: Noise,
    /// The factor up to which the pace of most of their compute wanders.
    pub wandering: f64,
}

impl Chance {
    pub fn new(step_ns: f64, noise: Noise, all: &[Factors]) -> Self {
        let time_ns =
            |it: &&Factors| it.pairs.iter().map(|it| it.times[OLD].steady_ns).sum::<f64>() as i64;
        let main = all.iter().filter(|factors| factors.key.1 == Kind::Compute).max_by_key(time_ns);
        Self { step_ns, noise, wandering: main.map_or(0., |factors| factors.margins.wandering) }
    }
}

/// The standard error of a rank's step through the delays that most ranks' compute has in these runs.
#[derive(Clone, Copy, Debug)]
pub struct Noise {
    error_ns: f64,
}

impl Noise {
    pub fn of(runs: &[TraceSummary; 2]) -> Self {
        let [old_ns, new_ns] = runs.each_ref().map(|run| {
            let mut variances = vec![0.; run.ranks.len()];
            let computing = run.series.iter().filter(|series| series.kind.is_computing());
            for time in computing.flat_map(|series| &series.ranks) {
                variances[time.rank as usize] += (time.delay_error_ns as f64).powi(2);
            }
            median(variances).sqrt() / run.step_count()
        });
        Self { error_ns: libm::hypot(old_ns, new_ns) }
    }

    /// The most by which it changes any rank's step.
    pub fn most_ns(self) -> f64 {
        RANK_ERRORS * self.error_ns
    }

    /// On one of a pair's factors, which is chance up to `margin`.
    pub fn judge_factor(self, factors: &Factors, pair: &Pair, factor: f64, margin: f64) -> Verdict {
        let is_spikes = factor.abs() <= factors.margins.with_spikes;
        // What all ranks once had in the same steps is in the median, and the same at other times is delay.
        let has_moved =
            MOVED_PARTS * (pair.ns(factor) + pair.delay_ns()).abs() < pair.ns(factor).abs();
        if has_moved && factors.are_most_delayed {
            Verdict::Noise
        } else if factor.abs() <= margin {
            Verdict::Chance
        } else if is_spikes && pair.ns(factor).abs() <= self.most_ns() {
            Verdict::Noise
        } else {
            Verdict::Change
        }
    }

    /// On the sum of some series' paces. A region's calls and transfers go together, since the fitted costs
    /// decide how their time is split.
    pub fn judge_together<'a>(self, all: impl Iterator<Item = &'a Factors>) -> Verdict {
        let mut ranks = BTreeMap::<_, Measured>::new();
        for factors in all {
            for pair in &factors.pairs {
                ranks.entry(pair.ranks).or_default().add(factors, pair);
            }
        }
        let is_within = |noise_ns: f64| {
            let shared_ns =
                |it: &Measured| it.margin_ns.max(it.spikes_ns.min(RANK_ERRORS * noise_ns));
            let variance = |it: &Measured| it.variance + it.delay_variance.min(noise_ns.powi(2));
            let sum = |of: &dyn Fn(&Measured) -> f64| ranks.values().map(of).sum::<f64>();
            sum(&|it| it.change_ns).abs() <= sum(&shared_ns) + ERRORS * sum(&variance).sqrt()
                && ranks.values().all(|it| {
                    it.change_ns.abs() <= shared_ns(it) + RANK_ERRORS * variance(it).sqrt()
                })
        };
        if is_within(0.) {
            Verdict::Chance
        } else if is_within(self.error_ns) {
            Verdict::Noise
        } else {
            Verdict::Change
        }
    }
}

/// A rank's change in a step, and what chance could make of it.
#[derive(Default)]
struct Measured {
    change_ns: f64,
    variance: f64,
    delay_variance: f64,
    /// These two it shares with the others.
    margin_ns: f64,
    spikes_ns: f64,
}

impl Measured {
    fn add(&mut self, factors: &Factors, pair: &Pair) {
        self.change_ns += pair.ns(pair.pace()) + pair.delay_ns();
        let mut least_ns = pair.times[OLD].steady_ns;
        for time in pair.times {
            self.variance += time.steady_error_ns.powi(2);
            self.delay_variance += time.delay_error_ns.powi(2);
            least_ns = least_ns.min(time.steady_ns);
        }
        self.margin_ns += least_ns * factors.margins.of_steps.max(factors.margins.wandering);
        self.spikes_ns += least_ns * factors.margins.with_spikes;
    }
}

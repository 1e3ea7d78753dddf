//! Judges a recording against several earlier ones, whose scatter shows what chance does between runs.

use distrs::StudentsT;
use itertools::Itertools;
use ripplecast_trace::words::counted;
use ripplecast_wire::{Baseline, BaselineRun, GateVerdict};

use crate::{NEW, OLD};

/// The interval leaves this share out at each end.
const TAIL: f64 = 0.025;
/// A run that is like the baseline's is called slower at most so often, however low the limit is.
const FALSE_ALARMS: f64 = 0.008;
/// So often, one of a baseline's like runs is called disturbed.
const FALSE_OUTLIERS: f64 = 0.002;
/// Up to one recording in so many may be.
const OUTLIER_PARTS: usize = 4;

/// One earlier recording's mean step and NEW's, over the steps that the two have in common.
#[derive(Clone, Debug, Default)]
pub struct Sample {
    pub trace: String,
    pub mean_steps_ns: [f64; 2],
    /// The same under each reading of runs that differ in length.
    pub possible_steps_ns: Vec<[f64; 2]>,
    /// The standard error of their ratio, from the scatter of steps within the two.
    pub error: f64,
}

impl Sample {
    fn slowdown(&self) -> f64 {
        logarithm(self.mean_steps_ns)
    }

    /// The least and the most under any reading.
    fn possible_slowdowns(&self) -> [f64; 2] {
        let each = self.possible_steps_ns.iter().copied().map(logarithm);
        each.fold([self.slowdown(); 2], |[least, most], own| [least.min(own), most.max(own)])
    }
}

/// Runs differ by factors, so all statistics are of logarithms.
fn logarithm(steps_ns: [f64; 2]) -> f64 {
    libm::log(steps_ns[NEW].max(1.) / steps_ns[OLD].max(1.))
}

fn percent(logarithm: f64) -> f64 {
    100. * libm::expm1(logarithm)
}

/// NEW's slowdown against the mean of a baseline, as Student's prediction interval for one more run.
#[derive(Debug)]
pub struct Slowdown {
    samples: Vec<Sample>,
    mean: f64,
    deviation: f64,
}

impl Slowdown {
    /// The samples must not be empty.
    pub fn new(samples: Vec<Sample>) -> Self {
        let count = samples.len() as f64;
        let mean = samples.iter().map(Sample::slowdown).sum::<f64>() / count;
        let squares = samples.iter().map(|sample| (sample.slowdown() - mean).powi(2));
        let deviation = (squares.sum::<f64>() / (count - 1.).max(1.)).sqrt();
        Self { samples, mean, deviation }
    }

    /// The recording that is nearest to the mean. The causes are sought against it.
    pub fn typical(&self) -> &str {
        let distance = |sample: &Sample| (sample.slowdown() - self.mean).abs();
        let nearest = self.samples.iter().min_by(|a, b| distance(a).total_cmp(&distance(b)));
        &nearest.expect("a baseline has a recording").trace
    }

    /// How far chance moves the slowdown up in all but this share of runs. One recording shows no scatter.
    fn margin(&self, tail: f64) -> Option<f64> {
        let count = self.samples.len() as f64;
        // A few runs can agree by luck, but no better than their own steps allow.
        let least = crate::stats::median(self.samples.iter().map(|sample| sample.error));
        let error = (self.deviation * (1. + 1. / count).sqrt()).max(least);
        (count > 1.).then(|| StudentsT::ppf(1. - tail, count - 1.) * error)
    }

    fn interval_percent(&self) -> Option<[f64; 2]> {
        self.margin(TAIL).map(|margin| [self.mean - margin, self.mean + margin].map(percent))
    }

    /// Whether there are enough recordings for a verdict.
    pub fn shows_scatter(&self) -> bool {
        self.samples.len() > 1
    }

    /// The mean slowdown under the readings that make it least and most.
    fn possible_means(&self) -> [f64; 2] {
        let sum =
            |end: usize| self.samples.iter().map(|it| it.possible_slowdowns()[end]).sum::<f64>();
        [0, 1].map(|end| sum(end) / self.samples.len() as f64)
    }

    /// The recordings that lie far from all the rest, and the slowdown against that rest.
    fn disturbed(&self) -> Option<(Vec<&str>, Self)> {
        let middle = crate::stats::median(self.samples.iter().map(Sample::slowdown));
        let distance = |sample: &Sample| (sample.slowdown() - middle).abs();
        let all = self.samples.iter().sorted_by(|a, b| distance(b).total_cmp(&distance(a)));
        let all = all.collect_vec();
        (1..=all.len() / OUTLIER_PARTS).rev().find_map(|count| {
            let (far, rest) = all.split_at(count);
            let rest = Self::new(rest.iter().copied().cloned().collect());
            let margin = rest.margin(FALSE_OUTLIERS / (2 * all.len()) as f64)?;
            let are_far = far.iter().all(|sample| (sample.slowdown() - rest.mean).abs() > margin);
            are_far.then(|| (far.iter().map(|sample| &*sample.trace).collect(), rest))
        })
    }

    /// None with only one recording, or if the gate closes under only some readings. Disturbed recordings count,
    /// since NEW may be disturbed as they were.
    pub fn verdict(&self, most_percent: f64) -> Option<GateVerdict> {
        let (margin, chance) = (self.margin(TAIL)?, self.margin(FALSE_ALARMS)?);
        let [least, most] = self.possible_means();
        match [least, most].map(|mean| percent(mean - margin) > most_percent && mean > chance) {
            [true, _] => Some(GateVerdict::Slower),
            [false, true] => None,
            _ if percent(most + margin) <= most_percent => Some(GateVerdict::Ok),
            _ => Some(GateVerdict::Inconclusive),
        }
    }

    pub fn told(&self, label: &str) -> Baseline {
        let run = |sample: &Sample| BaselineRun {
            trace: sample.trace.clone(),
            change_percent: percent(sample.slowdown()),
        };
        Baseline {
            label: label.to_owned(),
            recordings: self.samples.iter().map(run).collect(),
            change_percent: percent(self.mean),
            scatter_percent: (self.samples.len() > 1).then(|| percent(self.deviation)),
            interval_percent: self.interval_percent(),
        }
    }

    /// The sentences that lead the answer.
    pub fn words(&self, label: &str, new: &str, most_percent: Option<f64>) -> String {
        let Some([low, high]) = self.interval_percent() else {
            return format!(
                "Only one recording has {label}, so the scatter between runs is unknown."
            );
        };
        let verdict = most_percent.map_or_else(String::new, |most| match self.verdict(most) {
            Some(GateVerdict::Slower) => format!(" That is slower, by more than the limit of {most}%."),
            Some(GateVerdict::Ok) => format!(" That is within the limit of {most}%."),
            Some(GateVerdict::Inconclusive) if low > most => format!(
                " That is over {most}%, but inconclusive: with this scatter, about 1 in 100 like runs or more \
                 would be as slow. More recordings can tell."
            ),
            Some(GateVerdict::Inconclusive) if high > most => {
                format!(" That is inconclusive: the scatter leaves open whether it is over {most}%.")
            }
            _ => {
                let [least, most] = self.possible_means().map(percent);
                format!(" By how the runs' other steps are read, it changed by {least:+.1}% to {most:+.1}%.")
            }
        });
        let disturbed = self.disturbed().and_then(|(names, rest)| {
            let [low, high] = rest.interval_percent()?;
            Some(format!(
                " The rest agree far better without {}, which may have been disturbed, as {new} may. Against that rest it changed by {:+.1}% ({low:+.1}% to {high:+.1}%).",
                names.join(", "),
                percent(rest.mean)
            ))
        });
        let disturbed = disturbed.unwrap_or_default();
        format!(
            "Against the {} with {label}, which scatter by {:.1}%, a step of {new} changed by {:+.1}%, \
             with a 95% interval of {low:+.1}% to {high:+.1}%.{verdict}{disturbed} The most typical of them is {}.",
            counted(self.samples.len() as u64, "recording"),
            percent(self.deviation),
            percent(self.mean),
            self.typical()
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of 20,000 runs that fail the gate, each against a baseline of its own.
    fn failures(count: usize, scatter: f64, slowdown: f64, most_percent: f64) -> f64 {
        let mut random = fastrand::Rng::with_seed(count as u64);
        let mut step_ns =
            || 1e7 * (scatter * ((0..12).map(|_| random.f64()).sum::<f64>() - 6.)).exp();
        let failed = (0..20_000).filter(|_| {
            let new_ns = step_ns() * (1. + slowdown);
            let sample = |_| Sample { mean_steps_ns: [step_ns(), new_ns], ..Sample::default() };
            let verdict = Slowdown::new((0..count).map(sample).collect()).verdict(most_percent);
            verdict.is_none_or(|verdict| verdict == GateVerdict::Slower)
        });
        failed.count() as f64 / 20_000.
    }

    #[test]
    fn under_one_in_a_hundred_like_runs_fails_whatever_the_limit() {
        for (count, most_percent) in [(2, 0.), (5, 0.), (5, 3.), (30, 0.)] {
            let share = failures(count, 0.1, 0., most_percent);
            assert!(share < 0.01, "{share} of {count}");
        }
    }

    #[test]
    fn a_slowdown_well_above_the_scatter_always_fails() {
        assert_eq!(failures(5, 0.02, 0.3, 3.), 1.);
        assert_eq!(failures(20, 0.02, 0.2, 3.), 1.);
    }

    #[test]
    fn runs_that_agree_by_luck_prove_no_more_than_their_steps() {
        let verdict = |error| {
            let sample = Sample { mean_steps_ns: [100., 105.], error, ..Sample::default() };
            Slowdown::new(vec![sample; 4]).verdict(3.)
        };
        assert_eq!(
            [0., 0.02].map(verdict),
            [Some(GateVerdict::Slower), Some(GateVerdict::Inconclusive)]
        );
    }

    #[test]
    fn disturbed_recordings_are_named_and_a_run_like_them_does_not_fail() {
        for sick in [&[300.][..], &[180., 200.], &[110., 110.], &[20.]] {
            let slowdown = |new_ns| {
                let sound = (0..10).map(|at| ("sound", 99. + f64::from(at % 3)));
                let all = sound.chain(sick.iter().map(|&ns| ("sick", ns)));
                let sample = |(name, old_ns): (&str, f64)| Sample {
                    trace: name.to_owned(),
                    mean_steps_ns: [old_ns, new_ns],
                    ..Sample::default()
                };
                Slowdown::new(all.map(sample).collect())
            };
            let verdict = slowdown(sick[0]).verdict(3.);
            assert!(verdict.is_some_and(|own| own != GateVerdict::Slower), "{sick:?}");
            assert!(slowdown(150.).words("", "", Some(3.)).contains("without sick"), "{sick:?}");
            assert_eq!(slowdown(101.).verdict(3.), Some(GateVerdict::Inconclusive));
            assert_eq!(slowdown(2000.).verdict(3.), Some(GateVerdict::Slower));
        }
    }

    #[test]
    fn an_interval_that_is_over_the_limit_is_not_called_open() {
        let sample = |old_ns| Sample { mean_steps_ns: [old_ns, 172.], ..Sample::default() };
        let slowdown = Slowdown::new([100., 99., 100., 124., 119.].map(sample).into());
        assert!(slowdown.interval_percent().unwrap()[0] > 3.);
        assert_eq!(slowdown.verdict(3.), Some(GateVerdict::Inconclusive));
        assert!(slowdown.words("", "", Some(3.)).contains("That is over 3%"));
    }
}

//! Finds how much more latency between nodes a job takes before it slows by a given amount.
//!
//! The run time is convex and piecewise linear in the latency, so secants converge in a few tries.
//! A sample of windows gives the first guess. Only whole runs bound the answer, so a bad guess
//! costs more tries and never accuracy.

use ripplecast_tile::WindowId;
use ripplecast_trace::Nanos;

use crate::{Replayer, Scenario, SimError};

const MAX_LATENCY_NS: i64 = 100_000_000;
const FIRST_SAMPLE_NS: i64 = 10_000;
/// The search ends once it knows the latency to one part in this many.
const PRECISION: i64 = 50;
/// How far one try may lie from the nearest, while the limit is known on one side only.
const MAX_FACTOR: f64 = 100.;
/// After so many tries, every other one halves the interval, whatever the secant says.
const TRUSTED_TRIES: usize = 4;
const MAX_SAMPLE_TRIES: usize = 8;
const WINDOWS_FOR_A_SAMPLE: usize = 128;
const MAX_SAMPLES: usize = 8;

/// The added latencies that have been tried, and which to try next.
#[derive(Clone, Debug)]
pub struct LatencySearch {
    first_ns: i64,
    /// The slowdown's growth in per cent for one per cent more latency, until two tries show it.
    elasticity: f64,
    /// Each with its slowdown, as a share of that allowed.
    tried: Vec<(i64, f64)>,
    /// Whether some waits may have been for a file, which would hide more latency than a try shows.
    pub files_may_hide_more: bool,
}

impl LatencySearch {
    fn from(first_ns: i64, elasticity: f64) -> Self {
        Self { first_ns, elasticity, tried: Vec::new(), files_may_hide_more: false }
    }

    /// Starts where a sample of the `recorded` run's windows slows by `slowdown`, a share.
    pub fn sampled(recorded: &Replayer, slowdown: f64) -> Result<Self, SimError> {
        let (plan, outline) = (recorded.plan(), recorded.outline());
        let count = (1 + plan.windows.len() / WINDOWS_FOR_A_SAMPLE).min(MAX_SAMPLES);
        let middle = |at: usize| WindowId(((2 * at + 1) * plan.windows.len() / (2 * count)) as u32);
        let walks: Vec<_> =
            (0..count).map(|at| recorded.walk_near(middle(at))).collect::<Result<_, _>>()?;
        let events: u64 =
            walks.iter().map(|walk| plan.windows[walk.next_window().index()].events).sum();
        let steps: Nanos = outline.step_durations(plan.main_group()).sum();
        let allowed_ns = slowdown * steps.0 as f64 * events as f64 / plan.events().max(1) as f64;

        let (mut sample, mut latency_ns) = (Self::from(FIRST_SAMPLE_NS, 1.), FIRST_SAMPLE_NS);
        for _ in 0..MAX_SAMPLE_TRIES {
            let (scenario, mut delay) = (Self::scenario(latency_ns), Nanos::ZERO);
            for walk in &walks {
                let Some(walked) = walk.under(&scenario)?.step(false)? else { continue };
                delay += walked.outline.end - outline.windows[walked.window.index()].end;
            }
            sample.add(latency_ns, delay.0 as f64 / allowed_ns.max(1.));
            let before_ns = std::mem::replace(&mut latency_ns, sample.estimate_ns());
            if before_ns.abs_diff(latency_ns) <= latency_ns as u64 / 20 {
                break;
            }
        }
        let elasticity = sample.slope().map_or(1., |slope| (slope * latency_ns as f64).max(1.));
        Ok(Self {
            files_may_hide_more: plan.unsure_waits_ns > 0,
            ..Self::from(latency_ns, elasticity)
        })
    }

    pub fn scenario(added_latency_ns: i64) -> Scenario {
        let mut scenario = Scenario::default();
        let added = scenario.add_flag("network", &format!("latency=+{added_latency_ns}ns"));
        added.expect("any latency can be added");
        scenario
    }

    /// Takes in a try's slowdown, as a share of that allowed.
    pub fn add(&mut self, latency_ns: i64, share: f64) {
        self.tried.push((latency_ns, share));
    }

    /// The least latency tried that slowed the job too much, and the most below that.
    pub fn bounds_ns(&self) -> (i64, Option<i64>) {
        let high = self.tried.iter().filter(|(_, share)| *share > 1.).map(|&(ns, _)| ns).min();
        let below =
            self.tried.iter().map(|&(ns, _)| ns).filter(|&ns| high.is_none_or(|it| ns < it));
        (below.max().unwrap_or(0), high)
    }

    /// None once the bounds are close enough.
    pub fn next_ns(&self) -> Option<i64> {
        let (low, high) = self.bounds_ns();
        let (closes_low, estimate) = (low + (low / PRECISION).max(1), self.estimate_ns());
        let Some(high) = high else {
            return (low < MAX_LATENCY_NS).then(|| estimate.max(closes_low).min(MAX_LATENCY_NS));
        };
        let closes_high = high - (high / (PRECISION + 1)).max(1);
        // A try that is as far from a bound as the precision allows is the likeliest to end it.
        (closes_low < high).then(|| estimate.min(closes_high).max(closes_low))
    }

    /// The tries that slowed the job at all, those nearest to the limit first.
    fn nearest(&self) -> Vec<(f64, f64)> {
        let slowed = self.tried.iter().filter(|(_, share)| *share > 0.);
        let mut nearest: Vec<_> = slowed.map(|&(ns, share)| (ns as f64, share)).collect();
        nearest.sort_by(|a, b| a.1.ln().abs().total_cmp(&b.1.ln().abs()));
        nearest
    }

    fn slope(&self) -> Option<f64> {
        let [a, b] = *self.nearest().first_chunk()?;
        Some((b.1 - a.1) / (b.0 - a.0)).filter(|slope| *slope > 0.)
    }

    fn estimate_ns(&self) -> i64 {
        if self.tried.is_empty() {
            return self.first_ns;
        }
        let (low, high) = self.bounds_ns();
        let (low, high) = match high {
            Some(high) => ((low as f64).max(high as f64 / MAX_FACTOR), high as f64),
            None => (low as f64, low as f64 * MAX_FACTOR),
        };
        let secant = self.nearest().first().map(|&(ns, share)| match self.slope() {
            Some(slope) => ns + (1. - share) / slope,
            None => ns / share.powf(1. / self.elasticity),
        });
        let is_trusted = self.tried.len() < TRUSTED_TRIES || self.tried.len().is_multiple_of(2);
        let secant = secant.filter(|ns| is_trusted && (low..=high).contains(ns));
        (secant.unwrap_or((low * high).sqrt()) as i64).clamp(1, MAX_LATENCY_NS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn finish(mut search: LatencySearch, share: impl Fn(f64) -> f64) -> (i64, Option<i64>, usize) {
        while let Some(ns) = search.next_ns() {
            assert!(search.tried.len() < 30, "{search:?}");
            search.add(ns, share(ns as f64));
        }
        (search.bounds_ns().0, search.bounds_ns().1, search.tried.len())
    }

    #[test]
    fn any_guess_ends_within_two_per_cent_on_any_rising_curve() {
        let curves: [fn(f64) -> f64; 5] = [
            |x| x,
            |x| x * x,
            |x| (1e3 * x - 999.).max(0.),
            |x| x.sqrt(),
            |x| (x - 1.).ceil() * 9.,
        ];
        for (curve, limit) in curves.iter().flat_map(|c| [0.5, 7.5, 4321.5, 7e7].map(|ns| (c, ns)))
        {
            for guess in [1, 4_000, MAX_LATENCY_NS] {
                let (low, high, _) = finish(LatencySearch::from(guess, 1.), |ns| curve(ns / limit));
                let high = high.unwrap();
                assert!(low as f64 <= limit && limit < high as f64, "{low} {limit} {high}");
                assert!(high - low <= (low / 50).max(1), "{low} {high}");
            }
        }
        let (low, high, _) = finish(LatencySearch::from(5, 1.), |_| 0.);
        assert_eq!((low, high), (MAX_LATENCY_NS, None));
    }

    #[test]
    fn a_fair_guess_takes_three_runs() {
        for guess in [85_000, 99_000, 104_000, 120_000] {
            let search = LatencySearch::from(guess, 1.45);
            assert!(finish(search, |ns| (ns / 1e5).powf(1.5)).2 <= 3, "{guess}");
        }
    }
}

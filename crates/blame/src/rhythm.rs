//! The usual length of a group's steps, from their lengths alone.
//!
//! It says how long a step is beside the others, and never whose fault that is. It is all that a run
//! offers if it cannot be simulated again.

use crate::stats::{median_ns, usual};
use crate::thresholds::{
    LEAST_STEP_SHARE, NOTABLE_NS, SLOW_DEVIATIONS, USUAL_PARTS, USUAL_STEP_SHARE,
};

/// The lost time that is worth a word in any step of this usual length.
pub fn notable_ns(usual_step_ns: i64) -> i64 {
    least_ns(usual_step_ns).max(usual_step_ns.min(NOTABLE_NS))
}

/// A step of this usual length that loses less is healthy.
pub fn least_ns(usual_step_ns: i64) -> i64 {
    ((LEAST_STEP_SHARE as f64 * usual_step_ns as f64) as i64).max(1)
}

#[derive(Clone, Debug)]
pub struct Rhythm {
    values: Vec<i64>,
    pub usual_ns: i64,
    /// How far above that steps reach in the normal course of things.
    scatter_ns: i64,
    /// By how much each step is longer than the one before, if they grow or shrink all through the run.
    drift_ns: f64,
}

impl Rhythm {
    pub fn new(values: Vec<i64>) -> Self {
        let mut rhythm = Self { drift_ns: drift_ns(&values), values, usual_ns: 0, scatter_ns: 0 };
        let values = Vec::from_iter((0..rhythm.values.len()).map(|step| rhythm.excess_ns(step)));
        let paced = values
            .iter()
            .zip(catching_up(&values))
            .filter(|&(&ns, is_hurried)| ns > 0 && !is_hurried);
        let paced = Vec::from_iter(paced.map(|(&ns, _)| ns));
        let level = usual(paced.iter().map(|&ns| ns as f32).collect(), 2. * USUAL_STEP_SHARE);
        let usual_ns = paced.iter().copied().find(|&ns| ns as f32 == level).unwrap_or(0);
        // A normal distribution's standard deviation is 1.5 times its median absolute one.
        let below_ns = median_ns(paced.iter().filter(|&&ns| ns < usual_ns).map(|ns| usual_ns - ns));
        let scatter_ns = (1.5 * SLOW_DEVIATIONS * below_ns as f32) as i64;
        (rhythm.usual_ns, rhythm.scatter_ns) = (usual_ns, scatter_ns.min(usual_ns));
        rhythm
    }

    pub fn value_ns(&self, step: usize) -> i64 {
        self.values[step]
    }

    pub fn excess_ns(&self, step: usize) -> i64 {
        self.value_ns(step) - self.usual_at(step)
    }

    pub fn usual_at(&self, step: usize) -> i64 {
        self.usual_ns + (self.drift_ns * (step as f64 - self.values.len() as f64 / 2.)) as i64
    }

    pub fn is_long(&self, step: usize) -> bool {
        self.is_over(step, notable_ns(self.usual_ns))
    }

    pub fn is_over(&self, step: usize, least_ns: i64) -> bool {
        self.excess_ns(step) >= self.scatter_ns.max(least_ns)
    }

    /// The nearest other step that is about as long as usual.
    pub fn usual_near(&self, step: usize) -> Option<usize> {
        let others = (0..self.values.len()).filter(|&other| other != step);
        others.min_by_key(|&other| {
            (
                4 * self.excess_ns(other).abs() / self.scatter_ns.max(least_ns(self.usual_ns)),
                other == 0,
                other.abs_diff(step),
            )
        })
    }
}

/// The slope between the medians of equal parts of a series, if nearly all go the same way. What
/// begins or ends abruptly has none.
fn drift_ns(values: &[i64]) -> f64 {
    let length = values.len() / (USUAL_PARTS + 1);
    if length < USUAL_PARTS {
        return 0.;
    }
    let levels =
        Vec::from_iter(values.chunks_exact(length).map(|own| median_ns(own.iter().copied())));
    let rises = Vec::from_iter(levels.windows(2).map(|pair| pair[1] - pair[0]));
    let rise_ns = median_ns(rises.iter().copied());
    let against = rises.iter().filter(|own| own.signum() != rise_ns.signum()).count();
    if against <= 1 { rise_ns as f64 / length as f64 } else { 0. }
}

/// Marks the short steps that follow a long one, for as long as they only make up for it.
fn catching_up(values: &[i64]) -> Vec<bool> {
    let middle_ns = median_ns(values.iter().copied());
    // A median that few steps are near is one of many stalls, and no pace to catch up with.
    let near = values.iter().filter(|&&ns| (ns - middle_ns).abs() <= middle_ns / 8).count();
    let middle_ns = if 3 * near >= values.len() { middle_ns } else { 0 };
    let (margin_ns, mut owed_ns) = (notable_ns(middle_ns).min(middle_ns / 2), 0);
    let mark = |&ns: &i64| {
        let (short_ns, hurried) = (middle_ns - ns, ns + margin_ns < middle_ns);
        let hurried = hurried && 2 * owed_ns >= short_ns;
        owed_ns = if hurried { owed_ns - short_ns } else { -short_ns };
        hurried
    };
    values.iter().map(mark).collect()
}

#[cfg(test)]
mod tests {
    use super::Rhythm;

    const MS: i64 = 1_000_000;

    #[test]
    fn lost_time_stays_unusual_however_often_or_long_it_comes() {
        type Hit = fn(usize) -> bool;
        let hits: [(Hit, i64); 5] = [
            (|step| step % 10 == 9, 30 * MS),
            (|step| step * 7 % 10 < 4, 4 * MS),
            (|step| step * 7 % 10 < 8, 4 * MS),
            (|step| (200..260).contains(&step), 20 * MS),
            (|step| step >= 100, 20 * MS),
        ];
        for (hit, lost_ns) in hits {
            let length =
                |step| 2 * MS + lost_ns * i64::from(hit(step)) + (step as i64 * 7_919 % 101) * 100;
            let rhythm = Rhythm::new((0..600).map(length).collect());
            assert!((0..600).all(|step| rhythm.is_long(step) == hit(step)));
        }
    }

    #[test]
    fn values_that_scatter_evenly_are_one_group() {
        let rhythm = Rhythm::new((0..200).map(|at| 6 * MS + at * 77 % 200 * 70_000).collect());
        assert_eq!(rhythm.usual_ns, 12_930_000);
        assert!(rhythm.usual_ns + rhythm.scatter_ns > 20 * MS);
        assert!((0..200).all(|step| !rhythm.is_long(step)));
    }

    #[test]
    fn neither_stalls_nor_catching_up_set_the_norm_of_a_short_trace() {
        let usual_ms =
            |lengths: &[i64]| Rhythm::new(lengths.iter().map(|ms| ms * MS).collect()).usual_ns / MS;
        assert_eq!(usual_ms(&[5_000, 10, 900, 10, 310]), 10);
        assert_eq!(usual_ms(&[600, 20, 20, 96, 125, 96, 96]), 96);
    }
}

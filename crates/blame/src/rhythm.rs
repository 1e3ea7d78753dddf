//! The usual length of a group's steps, from their lengths alone.
//!
//! It says how long a step is beside the others, and never whose fault that is. It is all that a run
//! offers if it cannot be simulated again.

use ripplecast_sim::loss::thresholds::{DEVIATIONS, FEWEST, LEAST_SHARE, STEP_PARTS, USUAL_PARTS};
use ripplecast_sim::loss::{quiet_scatter, stand_out, usual_level};

use crate::stats::median_ns;

/// About a scheduler's tick, below which every real machine has hiccups on every rank.
const TICK_NS: i64 = 800_000;

/// The lost time that is worth a word in any step of this usual length.
pub fn notable_ns(usual_step_ns: i64) -> i64 {
    least_ns(usual_step_ns).max(usual_step_ns.min(TICK_NS))
}

/// A step of this usual length that loses less is healthy.
pub fn least_ns(usual_step_ns: i64) -> i64 {
    (usual_step_ns / STEP_PARTS).max(1)
}

#[derive(Clone, Debug)]
pub struct Rhythm {
    values: Vec<i64>,
    pub usual_ns: i64,
    /// The step that took that long. With under three steps none is usual.
    pub usual_step: Option<usize>,
    /// How far above that steps reach in the normal course of things.
    pub scatter_ns: i64,
    /// Which steps lie in a stretch that is long as a whole, though each is within the scatter.
    in_stretch: Vec<bool>,
}

impl Rhythm {
    pub fn new(values: Vec<i64>) -> Self {
        let paced = values
            .iter()
            .zip(catching_up(&values))
            .filter(|&(&ns, is_hurried)| ns > 0 && !is_hurried);
        let paced = Vec::from_iter(paced.map(|(&ns, _)| ns as f64));
        // The first step is unlike the others, and would hide a short run's trend.
        let reach =
            (DEVIATIONS * quiet_scatter(&paced[usize::from(paced.len() > FEWEST)..])).min(1.);
        // The lowest eighth of a normal distribution lies over a deviation below its middle.
        let usual_ns = usual_level(&paced, (1.5 * reach).max(LEAST_SHARE)) as i64;
        // The first step's path may hold a pipeline's fill.
        let usual_step =
            values.iter().rposition(|&ns| ns == usual_ns).filter(|_| values.len() >= FEWEST);
        let ratios = Vec::from_iter(values.iter().map(|&ns| ns as f64 / usual_ns.max(1) as f64));
        let marks = stand_out(&ratios, reach / DEVIATIONS, 1. / STEP_PARTS as f64);
        let in_stretch = marks
            .chunk_by(|one, next| one == next)
            .flat_map(|run| run.iter().map(|&mark| mark && run.len() >= FEWEST));
        Self {
            values,
            usual_ns,
            usual_step,
            scatter_ns: (reach * usual_ns as f64) as i64,
            in_stretch: in_stretch.collect(),
        }
    }

    pub fn value_ns(&self, step: usize) -> i64 {
        self.values[step]
    }

    pub fn excess_ns(&self, step: usize) -> i64 {
        self.value_ns(step) - self.usual_ns
    }

    /// From this excess on a step is long, if losses count from `least_ns` on.
    pub fn bound_ns(&self, step: usize, least_ns: i64) -> i64 {
        if self.in_stretch[step] { least_ns } else { self.scatter_ns.max(least_ns) }
    }

    pub fn is_in_stretch(&self, step: usize) -> bool {
        self.in_stretch[step]
    }

    /// Whether it is long, alone or in a stretch. The first step may be so for a pipeline's fill.
    pub fn loses(&self, step: usize) -> bool {
        step > 0 && (self.is_long(step) || self.is_in_stretch(step))
    }

    pub fn is_long(&self, step: usize) -> bool {
        self.excess_ns(step) >= self.bound_ns(step, notable_ns(self.usual_ns))
    }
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
    let mut marks = Vec::from_iter(values.iter().map(mark));
    // The first step may hold a pipeline's fill or start-up, which no later step makes up for.
    let after_first = marks.iter().skip(1).take_while(|&&mark| mark).count();
    if after_first >= USUAL_PARTS || after_first > 0 && 4 * values[1] > 3 * middle_ns {
        marks[..=after_first].fill(false);
    }
    marks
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
        // Their middle is 12.93 ms. A level reaches to 2.5 times its lowest eighth, which leaves out eight.
        assert_eq!(rhythm.usual_ns, 12_650_000);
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

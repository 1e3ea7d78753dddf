//! How long a job's latest steps took. That never depends on which of them were judged.

use ripplecast_blame::answer::StepTime;
use ripplecast_trace::{Nanos, Step};
use serde::{Deserialize, Serialize};

use crate::pilot::FEWEST_JUDGED_STEPS;
use crate::{JUDGED, Span};

/// Stretches of about these lengths are compared. A delay that comes at a period shows only in one that is longer.
const STRETCHES: [Nanos; 3] = [Nanos(JUDGED.0 / 4), JUDGED, Nanos(2 * JUDGED.0)];
const FEWEST_IN_STRETCH: u32 = 3;
/// The steps of so many stretches have one without output, or else every one has it.
const LATEST_STRETCHES: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    /// The steps of the last half minute, and at least eight.
    pub latest: Span,
    pub before: Option<Span>,
    /// The quickest stretch of the latest steps, over the quickest pace that the job has ever kept up.
    /// Neither a stall nor output that the job has always had raises it above 1.
    pub slowdown: f64,
}

/// The end of a step. Some steps between two marks may have none.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Mark {
    pub step: Step,
    pub next: Step,
    /// How many steps the job had then made, and in what time.
    pub steps: u32,
    pub took: Nanos,
}

fn mean(from: &Mark, to: &Mark) -> Nanos {
    Nanos((to.took - from.took).0 / i64::from((to.steps - from.steps).max(1)))
}

/// The lowest mean of so many steps in a row, or of the fewest more that lie between two marks.
fn quickest(marks: &[Mark], steps: u32) -> Option<Nanos> {
    let up_to = |to: &Mark| {
        let earlier = marks.partition_point(|from| from.steps.saturating_add(steps) <= to.steps);
        Some(mean(marks[..earlier].last()?, to))
    };
    marks.iter().filter_map(up_to).min()
}

/// The same marks, had no step been quicker than the job has gone for a whole stretch in all.
/// A moment of quick steps, as in a spin-up, is no pace that it could keep. Such steps as it
/// still has among its `latest` marks are its own.
fn kept_up(marks: &[Mark], latest: &[Mark]) -> Vec<Mark> {
    let mut paces = Vec::from_iter(
        marks.array_windows().map(|[from, to]| (mean(from, to), to.took - from.took)),
    );
    paces.sort_unstable();
    let mut lasted = Nanos::ZERO;
    let kept = paces.iter().find(|&&(_, time)| {
        lasted += time;
        lasted >= STRETCHES[0]
    });
    let (least, mut took) = (kept.or(paces.last()).map_or(0, |it| it.0.0), Nanos::ZERO);
    let least = latest.array_windows().map(|[from, to]| mean(from, to).0).fold(least, i64::min);
    let later = marks.array_windows().map(|[from, to]| {
        took += (to.took - from.took).max(Nanos(least * i64::from(to.steps - from.steps)));
        Mark { took, ..*to }
    });
    marks[..1].iter().copied().chain(later).collect()
}

impl Pace {
    pub(crate) fn of_steps(steps: &[StepTime]) -> Option<Self> {
        let first = steps.first()?;
        let mark = |(at, own): (usize, &StepTime)| Mark {
            step: own.step,
            next: steps.get(at + 1).unwrap_or(own).step,
            steps: at as u32 + 1,
            took: own.start_ns + own.duration_ns - first.start_ns,
        };
        Self::of_marks(first.step, steps.iter().enumerate().map(mark))
    }

    /// `marks` ascend from the job's `first` step.
    pub(crate) fn of_marks(first: Step, marks: impl Iterator<Item = Mark>) -> Option<Self> {
        let start = Mark { step: first, next: first, steps: 0, took: Nanos::ZERO };
        let marks = Vec::from_iter(std::iter::once(start).chain(marks));
        let [earlier @ .., last] = &marks[..] else { return None };
        let steps_back = |steps: u32| {
            earlier.partition_point(|it| it.steps.saturating_add(steps) <= last.steps).max(1) - 1
        };
        let recent = earlier.partition_point(|it| it.took < last.took - JUDGED);
        let recent = recent.min(steps_back(FEWEST_JUDGED_STEPS));
        let from = earlier.get(recent)?;
        let span =
            |from: &Mark, to: &Mark| Span { first: from.next, last: to.step, mean: mean(from, to) };
        let (latest, kept) = (span(from, last), kept_up(&marks, &marks[recent..]));
        let slowdown = |stretch: Nanos| {
            let steps = u32::try_from(stretch.0 / latest.mean.0.max(1)).ok()?;
            let steps = steps.max(FEWEST_IN_STRETCH);
            // The first step may be only a part of one.
            let from = steps_back(steps.saturating_mul(LATEST_STRETCHES)).max(1);
            let (now, ever) = (quickest(&kept[from..], steps)?, quickest(&kept[1..], steps)?);
            Some(now.0 as f64 / ever.0.max(1) as f64)
        };
        Some(Self {
            latest,
            before: (from.steps > 0).then(|| span(&start, from)),
            slowdown: STRETCHES.into_iter().filter_map(slowdown).fold(1., f64::max),
        })
    }

    /// That of the slowest member, with the slowdown of whichever has slowed down most.
    pub(crate) fn of_slowest(all: impl Iterator<Item = Self>) -> Option<Self> {
        all.reduce(|own, other| Self {
            slowdown: own.slowdown.max(other.slowdown),
            ..if other.latest.mean > own.latest.mean { other } else { own }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pace(steps: u32, length_ms: impl Fn(u32) -> i64) -> Pace {
        let mut end = Nanos::ZERO;
        let time = |step| {
            let (start_ns, duration_ns) = (end, Nanos(length_ms(step) * 1_000_000));
            end += duration_ns;
            StepTime { step: Step(step), start_ns, duration_ns, unusual: false }
        };
        Pace::of_steps(&Vec::from_iter((0..steps).map(time))).unwrap()
    }

    #[test]
    fn output_and_stalls_are_no_slowdown_and_one_shows_whenever_it_began() {
        for seed in 0..300 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (usual_ms, period) = (rng.i64(50..2000), rng.u32(2..200));
            let (output_ms, stalled) = (rng.i64(0..30) * usual_ms, rng.u32(..));
            let minute = (60_000 / usual_ms) as u32;
            let (begun, steps) = (rng.u32(minute..30 * minute), 35 * minute);
            let sound = |step: u32| usual_ms + output_ms * i64::from(step % period == period - 1);
            assert!(pace(rng.u32(1..steps), sound).slowdown < 1.001, "seed {seed}");
            let stall = |step| usual_ms + 20_000 * i64::from(step == stalled % steps);
            assert!(pace(stalled % steps + 1, stall).slowdown < 1.001, "seed {seed}");
            let slow = |step| sound(step) * if step >= begun { 13 } else { 10 } / 10;
            assert!(pace(steps, slow).slowdown > 1.25, "seed {seed}");
        }
    }

    #[test]
    fn a_moment_of_quick_steps_is_no_pace_to_be_held_to() {
        for quick in [0..40, 0..3, 500..540] {
            let length_ms = |step| if quick.contains(&step) { 20 } else { 200 };
            assert!(pace(2000, length_ms).slowdown < 1.001, "{quick:?}");
            let slow = |step| length_ms(step) * if step >= 1000 { 15 } else { 10 } / 10;
            assert!((1.45..1.55).contains(&pace(2000, slow).slowdown), "{quick:?}");
        }
        let cheap = |step| (if step % 10 == 0 { 200 } else { 1 }) * if step < 2000 { 1 } else { 2 };
        assert!(pace(5000, cheap).slowdown > 1.9);
        assert!(pace(2000, |step| if step < 100 { 100 } else { 130 }).slowdown > 1.25);
    }

    #[test]
    fn a_delay_at_a_period_is_in_the_pace() {
        let found = pace(700, |step| if step >= 250 && step % 10 == 0 { 700 } else { 100 });
        assert!(found.latest.mean.0.abs_diff(160_000_000) < 4_000_000, "{found:?}");
        assert!(found.slowdown > 1.4 && found.before.unwrap().mean < found.latest.mean);
    }
}

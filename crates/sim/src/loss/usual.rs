//! The second reference: what the median peer's cell usually takes.
//!
//! Steps that are heavy at a fixed period are the program's rhythm, and are compared with their like.

use std::cmp::Reverse;

use itertools::Itertools;

use super::column::TimeKind;
use super::references::Median;
use super::stats::{median, scatter, stand_out, usual_level};
use super::thresholds::{DEVIATIONS, FEWEST, MOST_SCATTER, RHYTHM_SHARE, SPIKE, USUAL_PARTS};

/// Every period up to this is tried, and as many of the commonest distances between heavy steps.
const SHORT_PERIODS: u32 = 64;
/// Rhythms are looked for among the steps that are at least so many times as long as usual.
const TIERS: [f64; 5] = [1., 1.6, 3., 8., 1.];
const MOST_RHYTHMS: usize = 3;

/// One step of a series against the usual one.
#[derive(Clone, Copy, Debug)]
pub(super) struct Compared {
    /// The places in the series of the usual step of its like, and of the usual step of all.
    pub usual: usize,
    pub base: usize,
    /// The step that its excess is measured from. That is `usual`, unless one with more pieces is quicker.
    pub reference: usize,
    /// Zero unless it stands out.
    pub excess_ns: i64,
    /// The same whether or not it does. It may be negative.
    pub over_ns: i64,
}

struct Series<'a> {
    kind: TimeKind,
    steps: &'a [Median],
    /// A hundredth of a step's work, which is added to both sides of a ratio so that trifles have none.
    least_ns: f64,
    scatter: f64,
}

impl Series<'_> {
    fn value(&self, at: usize) -> f64 {
        let step = &self.steps[at];
        (if self.kind == TimeKind::Polling { step.piece_ns } else { step.amount.ns }) as f64
    }

    /// Values that differ by this share are of one level.
    fn reach(&self) -> f64 {
        (DEVIATIONS * self.scatter).max(self.kind.least_rise())
    }

    fn usual_among(&self, places: &[usize]) -> usize {
        let values = Vec::from_iter(places.iter().map(|&at| self.value(at)));
        let usual = usual_level(&values, self.reach());
        places[values.iter().position(|&value| value == usual).expect("it is one of them")]
    }

    /// The usual step may be short for having few pieces of compute, and yet be slow. This is then the
    /// shortest of the longer steps whose pieces take the usual time.
    fn quicker_than(&self, base: usize) -> Option<usize> {
        let paces = Vec::from_iter(self.steps.iter().map(|step| step.amount.piece_ns()));
        let most_ns = usual_level(&paces, self.reach()) * (1. + self.reach());
        let is_slow = self.kind == TimeKind::Compute && paces[base] > most_ns;
        let is_quicker =
            |&at: &usize| is_slow && paces[at] <= most_ns && self.value(at) >= self.value(base);
        let fewest =
            (0..paces.len()).filter(is_quicker).min_set_by_key(|&at| self.steps[at].amount.pieces);
        (!fewest.is_empty()).then(|| self.usual_among(&fewest))
    }

    /// More pieces are more work.
    fn expected_ns(&self, at: usize, usual: usize) -> f64 {
        let (step, like) = (self.steps[at].amount, self.steps[usual].amount);
        match self.kind {
            TimeKind::Polling => step.ns as f64 * self.value(usual) / self.value(at).max(1.),
            _ => like.piece_ns() * like.pieces.max(step.pieces) as f64,
        }
    }

    fn ratio(&self, at: usize, usual: usize) -> f64 {
        (self.steps[at].amount.ns as f64 + self.least_ns)
            / (self.expected_ns(at, usual) + self.least_ns)
    }

    fn heavy(&self, usual: &[usize]) -> Vec<bool> {
        let ratios = Vec::from_iter((0..self.steps.len()).map(|at| self.ratio(at, usual[at])));
        stand_out(&ratios, self.scatter, self.kind.least_rise())
    }

    /// The sets of steps at one period that are nearly all heavy, if they are too many for chance.
    fn beats(&self, heavy: &[bool], period: u32) -> Vec<Vec<usize>> {
        let mut classes = vec![Vec::new(); period as usize];
        (0..).zip(self.steps).for_each(|(at, step)| classes[(step.row % period) as usize].push(at));
        let hits = |places: &[usize]| places.iter().filter(|&&at| heavy[at]).count();
        let is_beat = |places: &Vec<usize>| {
            places.len() >= FEWEST && hits(places) as f64 >= RHYTHM_SHARE * places.len() as f64
        };
        let (mut beats, rest): (Vec<_>, Vec<_>) = classes.into_iter().partition(is_beat);
        let rest = rest.concat();
        let share = hits(&rest) as f64 / rest.len().max(1) as f64;
        let by_chance = |places: &Vec<usize>| {
            let misses = (places.len() - hits(places)) as f64;
            libm::pow(share, hits(places) as f64) * libm::pow(places.len() as f64, misses)
        };
        // A long stretch is heavy at every period.
        beats.retain(|places| {
            !rest.is_empty() && by_chance(places) * f64::from(period * SHORT_PERIODS) < 1.
                || !rest.is_empty() && share < 0.5 && places.len() >= 2 * USUAL_PARTS
        });
        beats
    }

    /// The beats of the shortest period that explains about the most heavy steps.
    fn rhythm(&self, heavy: &[bool]) -> Vec<Vec<usize>> {
        let rows =
            Vec::from_iter((0..heavy.len()).filter(|&at| heavy[at]).map(|at| self.steps[at].row));
        if rows.len() < FEWEST {
            return Vec::new();
        }
        let distances = (1..=FEWEST).flat_map(|apart| rows.windows(apart + 1));
        let distances = distances.map(|rows| rows[rows.len() - 1] - rows[0]).counts();
        let common =
            distances.into_iter().filter(|&(period, count)| period > SHORT_PERIODS && count > 1);
        let common = common.sorted_by_key(|&(period, count)| (Reverse(count), period));
        let long = common.take(SHORT_PERIODS as usize).map(|(period, _)| period).sorted();
        let mut best = (0, Vec::new());
        for period in (2..=SHORT_PERIODS).chain(long) {
            let beats = self.beats(heavy, period);
            let explained = beats.iter().flatten().filter(|&&at| heavy[at]).count();
            if 8 * explained > 9 * best.0 {
                best = (explained, beats);
            }
        }
        best.1
    }
}

/// Takes the median rise out of values that nearly always rise, so that it does not pass for scatter.
fn without_drift(mut values: Vec<f64>) -> Vec<f64> {
    let rises =
        values.windows(2).map(|pair| pair[1] - pair[0]).sorted_by(f64::total_cmp).collect_vec();
    if rises.len() > USUAL_PARTS && rises[rises.len() / USUAL_PARTS] > 0. {
        let rise = rises[rises.len() / 2];
        (0..)
            .zip(values.iter_mut().rev())
            .for_each(|(left, value)| *value += f64::from(left) * rise);
    }
    values
}

/// Compares each of a column's steps with the usual one. The ranks' own scatter may move their median by
/// the share `of_median`.
pub(super) fn compare(
    kind: TimeKind,
    steps: &[Median],
    (least_ns, of_median): (i64, f64),
) -> Vec<Compared> {
    let mut series = Series { kind, steps, least_ns: least_ns as f64, scatter: 0. };
    if steps.len() < FEWEST {
        return (0..steps.len())
            .map(|at| Compared { usual: at, base: at, reference: at, excess_ns: 0, over_ns: 0 })
            .collect();
    }
    let piece_ns = |step: &Median| match kind {
        TimeKind::Polling => step.piece_ns as f64,
        _ => step.amount.piece_ns(),
    };
    let most_scatter = MOST_SCATTER.max(kind.least_share()).max(of_median);
    series.scatter =
        scatter(&without_drift(steps.iter().map(piece_ns).collect())).min(most_scatter);
    let base = series.usual_among(&Vec::from_iter(0..steps.len()));
    let quicker = series.quicker_than(base);
    let like = |step: &Median| quicker.filter(|&at| steps[at].amount.pieces <= step.amount.pieces);
    let mut usual = Vec::from_iter(steps.iter().map(|step| like(step).unwrap_or(base)));
    let mut heavy = series.heavy(&usual);
    // Lighter losses may fill most of the steps between a rhythm's, which then shows only in a higher tier.
    for least in TIERS {
        for _ in 0..MOST_RHYTHMS {
            let is_in_tier = |at: usize| heavy[at] && series.ratio(at, usual[at]) >= least;
            let tier = Vec::from_iter((0..steps.len()).map(is_in_tier));
            let mut beats = series.rhythm(&tier);
            if least > 1. {
                // A tier may cut through one level, whose scatter then decides which steps lie in it.
                let lighter = (0..steps.len()).filter(|&at| heavy[at] && !tier[at]);
                let ratio = |at: usize| series.ratio(at, usual[at]);
                let level = median(lighter.map(ratio)) * (1. + series.reach());
                beats.retain(|places| median(places.iter().copied().map(ratio)) > level);
            }
            if beats.is_empty() {
                break;
            }
            for mut places in beats {
                places.retain(|&at| heavy[at]);
                let like = series.usual_among(&places);
                places.into_iter().for_each(|at| usual[at] = like);
            }
            heavy = series.heavy(&usual);
        }
    }
    // Work that only moves between ranks moves their median too, but not their mean.
    let means = Vec::from_iter(steps.iter().map(|step| step.mean_ns as f64));
    let usual_mean_ns = usual_level(&means, series.reach());
    let compared = |at: usize| {
        let over_ns = steps[at].amount.ns - series.expected_ns(at, usual[at]) as i64;
        let has_risen = kind != TimeKind::Compute
            || series.ratio(at, usual[at]) >= SPIKE
            || 3. * (means[at] - usual_mean_ns) >= over_ns as f64;
        let excess_ns = if heavy[at] && has_risen { over_ns.max(0) } else { 0 };
        let reference = usual[at];
        let usual = if Some(reference) == quicker { base } else { reference };
        Compared { usual, base, reference, excess_ns, over_ns }
    };
    (0..steps.len()).map(compared).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::loss::Amount;

    /// The steps that stand out, of so many that take these milliseconds.
    fn slow_steps(count: u32, ms: impl Fn(u32) -> i64) -> Vec<u32> {
        let step = |row| {
            let ns = ms(row) * 1_000_000 + i64::from(row * 7_919 % 101) * 300;
            Median {
                row,
                ranks: 8,
                amount: Amount { ns, pieces: 1 },
                piece_ns: ns,
                mean_ns: ns,
                low_ns: ns,
                ..Median::default()
            }
        };
        let compared =
            compare(TimeKind::Compute, &Vec::from_iter((0..count).map(step)), (100_000, 0.));
        (0..).zip(compared).filter(|(_, step)| step.excess_ns > 0).map(|(row, _)| row).collect()
    }

    #[test]
    fn heavy_steps_at_fixed_periods_are_compared_with_their_like() {
        let rhythm = |step: u32| 10 + 20 * i64::from(step % 7 == 3) + 5 * i64::from(step % 2 == 1);
        assert_eq!(slow_steps(300, rhythm), [0; 0]);
        assert_eq!(slow_steps(300, |step| rhythm(step) + 10 * i64::from(step == 73)), [73]);
        assert_eq!(slow_steps(30, |step| if step % 10 == 9 { 12 } else { 10 }), [0; 0]);
        assert_eq!(slow_steps(4_000, |step| if step % 900 == 5 { 500 } else { 10 }), [0; 0]);
    }

    #[test]
    fn a_stretch_is_no_rhythm_however_long_it_is() {
        for first in [20, 40, 100, 190] {
            let found = slow_steps(200, |step| if step >= first { 40 } else { 10 });
            assert_eq!(found, Vec::from_iter(first..200));
        }
    }
}

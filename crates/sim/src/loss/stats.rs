//! Statistics that hold while most of the values are disturbed. Faults only add time.

use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Serialize};

use super::thresholds::{DEVIATIONS, ERRORS, FEWEST, SPIKE, USUAL_PARTS};

/// A histogram keeps so many leading bits of a value, so a median is at most 0.05% too low.
const SIGNIFICANT_BITS: u32 = 12;

/// Counts of values, ascending. Histograms of any ranges of ranks merge into that of all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Histogram(Vec<(u64, u32)>);

impl Histogram {
    pub fn of(values: impl Iterator<Item = u64>) -> Self {
        let rounded = |value: u64| {
            let dropped = (u64::BITS - value.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
            value >> dropped << dropped
        };
        let counted = values.map(rounded).sorted_unstable().dedup_with_count();
        Self(counted.map(|(count, value)| (value, count as u32)).collect())
    }

    pub fn merge(&mut self, other: &Self) {
        let both = self.0.iter().merge_join_by(&other.0, |left, right| left.0.cmp(&right.0));
        let joined = both.map(|pair| match pair {
            EitherOrBoth::Both(left, right) => (left.0, left.1 + right.1),
            EitherOrBoth::Left(&only) | EitherOrBoth::Right(&only) => only,
        });
        self.0 = joined.collect();
    }

    pub fn count(&self) -> u32 {
        self.0.iter().map(|bucket| bucket.1).sum()
    }

    pub fn sum(&self) -> u128 {
        self.0.iter().map(|&(value, count)| u128::from(value) * u128::from(count)).sum()
    }

    /// The lower median, as if it had so many more zeros.
    pub fn median(&self, zeros: u32) -> u64 {
        self.quantile(2, zeros)
    }

    /// The value that has one part in so many below it.
    pub fn quantile(&self, parts: u32, zeros: u32) -> u64 {
        let (place, mut seen) = ((self.count() + zeros).saturating_sub(1) / parts, zeros);
        if place < zeros {
            return 0;
        }
        let reaches = |bucket: &&(u64, u32)| {
            seen += bucket.1;
            seen > place
        };
        self.0.iter().find(reaches).map_or(0, |bucket| bucket.0)
    }
}

/// The lower median, or zero.
pub(super) fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    match values.len() {
        0 => 0.,
        count => *values.select_nth_unstable_by((count - 1) / 2, f64::total_cmp).1,
    }
}

/// A series' standard deviation as a share, from the changes between neighbours. Whatever lasts does not
/// add to it, and neither do a few spikes.
pub(super) fn scatter(values: &[f64]) -> f64 {
    let changes = values.windows(2).map(|pair| (pair[0] - pair[1]).abs() / pair[0].min(pair[1]));
    // For a normal distribution the median change is 0.954 standard deviations.
    median(changes.filter(|change| change.is_finite())) / 0.954
}

/// The same from the smaller changes between nearby values, less their trend. Neither a drift nor stalls
/// in most steps add to it, but a short series gives it less exactly.
pub fn quiet_scatter(values: &[f64]) -> f64 {
    let change = |(one, other): (&f64, &f64)| (other - one) / one.min(*other);
    let changes = |apart: usize| values.iter().zip(&values[apart.min(values.len())..]).map(change);
    let lowest = |mut all: Vec<f64>, parts: usize| match all.len() {
        0 => 0.,
        count => *all.select_nth_unstable_by((count - 1) / parts, f64::total_cmp).1,
    };
    let sizes = |trend: f64| {
        let each = (1..=FEWEST)
            .flat_map(|apart| changes(apart).map(move |it| (it - trend * apart as f64).abs()));
        // For a normal distribution a quarter of the changes are under 0.45 deviations.
        lowest(each.collect(), 4) / 0.45
    };
    let trend = lowest(changes(1).collect(), 2);
    let against = changes(1).filter(|change| change * trend <= 0.).count();
    if against == 0 || values.len() > USUAL_PARTS && 4 * against < values.len() {
        sizes(trend)
    } else {
        sizes(0.)
    }
}

/// The lowest level that positive values keep for an eighth of their number, which is one of them.
/// Values that lie up to `reach`, a share, above the lowest eighth belong to that level. A level that
/// eight values keep is enough, if it is [`SPIKE`] times as low.
pub fn usual_level(values: &[f64], reach: f64) -> f64 {
    let lowest = (values.len() / USUAL_PARTS).max(usize::from(values.len() > FEWEST + 1));
    let usual = level_from(values, lowest, reach);
    if values.len() <= USUAL_PARTS {
        return usual;
    }
    let quick = level_from(values, USUAL_PARTS - 1, reach);
    if SPIKE * quick <= usual { quick } else { usual }
}

/// The same from the value that has `lowest` others below it.
fn level_from(values: &[f64], lowest: usize, reach: f64) -> f64 {
    if values.is_empty() {
        return 0.;
    }
    let low = *values.to_vec().select_nth_unstable_by(lowest, f64::total_cmp).1;
    median(values.iter().copied().filter(|&value| value <= low * (1. + reach)))
}

/// The ratio over which one value stands out.
pub(super) fn bar(scatter: f64, least: f64) -> f64 {
    libm::pow(1. + scatter, DEVIATIONS).max(1. + least)
}

/// Marks the values of a series that stand out above 1: alone, or as part of a stretch that does. They
/// scatter by a share, and no `least` share counts.
pub fn stand_out(ratios: &[f64], scatter: f64, least: f64) -> Vec<bool> {
    let bar = bar(scatter, least);
    let mut marks = Vec::from_iter(ratios.iter().map(|&ratio| ratio > bar));
    // A stretch is a run with the greatest sum above a margin, among the values that are left.
    let left = Vec::from_iter((0..ratios.len()).filter(|&at| !marks[at]));
    let (margin, mut first) = (scatter.max(least) / 2., 0);
    while first < left.len() {
        let (mut sum, mut best, mut end) = (0., (0., first), first);
        while end < left.len() && sum >= 0. {
            sum += ratios[left[end]] - 1. - margin;
            end += 1;
            best = if sum > best.0 { (sum, end) } else { best };
        }
        let count = (best.1 - first) as f64;
        let mean = best.0 / count + margin;
        if count >= FEWEST as f64 && mean >= least.max(ERRORS * scatter / count.sqrt()) {
            left[first..best.1].iter().for_each(|&at| marks[at] = true);
        }
        first = best.1.max(first + 1);
    }
    marks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn histograms_of_any_ranges_give_one_median() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut values = Vec::from_iter((0..1_001).map(|_| rng.u64(1..20_000_000)));
        for cut in [0, 1, 400] {
            let mut all = Histogram::of(values[..cut].iter().copied());
            all.merge(&Histogram::of(values[cut..].iter().copied()));
            assert_eq!(all.median(0), Histogram::of(values.iter().copied()).median(0));
        }
        let median = Histogram::of(values.iter().copied()).median(0);
        values.sort_unstable();
        assert!((values[500] - values[500] / 2_000..=values[500]).contains(&median));
        assert_eq!(Histogram::of(values.into_iter()).median(1_001), 0);
    }

    #[test]
    fn the_usual_level_is_the_lowest_that_an_eighth_keeps() {
        let usual = |hit: usize| {
            let values = Vec::from_iter((0..300).map(|at| if at % 10 < hit { 14. } else { 10. }));
            usual_level(&values, 0.05)
        };
        assert_eq!([0, 5, 8, 9].map(usual), [10., 10., 10., 14.]);
    }

    #[test]
    fn a_stretch_stands_out_where_none_of_its_steps_does() {
        let mut rng = fastrand::Rng::with_seed(2);
        let ratio = |at| 0.9 + rng.f64() / 5. + if (100..200).contains(&at) { 0.08 } else { 0. };
        let marks = stand_out(&Vec::from_iter((0..300).map(ratio)), 0.058, 0.02);
        assert!(marks[110..190].iter().all(|&mark| mark));
        assert!(!marks[..85].iter().chain(&marks[215..]).any(|&mark| mark));
    }
}

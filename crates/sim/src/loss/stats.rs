//! Statistics that hold while most of the values are disturbed. Faults only add time.

use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Serialize};

use super::select_nth::nth;
use super::thresholds::{DEVIATIONS, ERRORS, FEWEST, RECOVERY, RECOVERY_PARTS, SPIKE, USUAL_PARTS};
use crate::vector::in_lanes;

/// A histogram keeps so many leading bits of a value, so a median is at most 0.05% too low.
const SIGNIFICANT_BITS: u32 = 12;
const DROPPED_BITS: u32 = f64::MANTISSA_DIGITS - SIGNIFICANT_BITS;

/// For a normal distribution, half and a quarter of the changes are under so many standard deviations.
pub(super) const MEDIAN_CHANGE: f64 = 0.954;
pub(super) const QUARTILE_CHANGE: f64 = 0.45;

/// Counts of values, ascending. Histograms of any ranges of ranks merge into that of all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Histogram(Vec<(u64, u32)>);

/// A value's leading bits, as a number that ascends with it.
#[inline(always)]
pub(super) fn bucket(value: i64) -> u32 {
    ((value as f64).to_bits() >> DROPPED_BITS) as u32
}

/// The least value in a [`bucket`].
pub(super) fn value(bucket: u32) -> u64 {
    f64::from_bits(u64::from(bucket) << DROPPED_BITS) as u64
}

impl Histogram {
    /// Takes ascending buckets, each with its count.
    pub fn of_counts(counts: impl Iterator<Item = (u32, u32)>) -> Self {
        let counts = counts.filter(|&(_, count)| count > 0);
        Self(counts.map(|(bucket, count)| (value(bucket), count)).collect())
    }

    /// Takes the [`bucket`] of each value.
    pub fn of(mut buckets: Vec<u32>) -> Self {
        // Zero lies far below all others.
        let (below, most) = in_lanes(
            #[inline(always)]
            || {
                let (mut below, mut most) = (u32::MAX, 0);
                for &bucket in &buckets {
                    (below, most) = (below.min(bucket.wrapping_sub(1)), most.max(bucket));
                }
                (below, most)
            },
        );
        let reach = most.saturating_sub(below) as usize;
        if reach == 1 && !buckets.contains(&0) {
            return Self(vec![(value(most), buckets.len() as u32)]);
        }
        if reach > 16 * buckets.len() {
            buckets.sort_unstable();
            let counted = buckets.into_iter().dedup_with_count();
            return Self(counted.map(|(count, bucket)| (value(bucket), count as u32)).collect());
        }
        let mut counts = vec![0; reach + 1];
        buckets.iter().for_each(|bucket| counts[bucket.saturating_sub(below) as usize] += 1);
        Self::of_counts([0].into_iter().chain(below.saturating_add(1)..=most).zip(counts))
    }

    pub fn merge(&mut self, other: &Self) {
        if other.0.is_empty() {
            return;
        }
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

    /// How many values may change, by whatever, while that median stays within a share of itself.
    pub fn spare_around_median(&self, share: f64, zeros: u32) -> u32 {
        let (median, all) = (self.median(zeros), self.count() + zeros);
        let reach = (median as f64 * share) as u64;
        let beyond = |is_far: &dyn Fn(u64) -> bool| {
            let far =
                self.0.iter().copied().chain([(0, zeros)]).filter(|&(value, _)| is_far(value));
            far.map(|(_, count)| count).sum::<u32>()
        };
        let [below, above] = [beyond(&|it| it < median - reach), beyond(&|it| it > median + reach)];
        let place = all.saturating_sub(1) / 2;
        (place - below).min(all.saturating_sub(1) - place - above)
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
    lowest(&Vec::from_iter(values), 2)
}

/// The value that has one part in so many below it, or zero.
fn lowest(values: &[f64], parts: usize) -> f64 {
    values.len().checked_sub(1).map_or(0., |last| nth(values, last / parts))
}

/// The changes between values that lie so far apart, as shares of the lower.
fn changes(values: &[f64], apart: usize) -> Vec<f64> {
    let mut all = values[apart.min(values.len())..].to_vec();
    in_lanes(
        #[inline(always)]
        || {
            for (other, &one) in all.iter_mut().zip(values) {
                *other = (*other - one) / one.min(*other);
            }
        },
    );
    all
}

/// A series' standard deviation as a share, from the changes between neighbours. Whatever lasts does not
/// add to it, and neither do a few spikes.
pub(super) fn scatter(values: &[f64]) -> f64 {
    let mut sizes = changes(values, 1);
    sizes.iter_mut().for_each(|change| *change = change.abs());
    sizes.retain(|size| size.is_finite());
    lowest(&sizes, 2) / MEDIAN_CHANGE
}

/// The same from the smaller changes between nearby values, less their trend. Neither a drift nor stalls
/// in most steps add to it, but a short series gives it less exactly.
pub fn quiet_scatter(values: &[f64]) -> f64 {
    let mut all = Vec::from_iter((1..=FEWEST).map(|apart| changes(values, apart)));
    let trend = lowest(&all[0], 2);
    let against = all[0].iter().filter(|&change| change * trend <= 0.).count();
    let mut sizes = |trend: f64| {
        for (apart, changes) in (1..).zip(&mut all) {
            changes.iter_mut().for_each(|it| *it = (*it - trend * f64::from(apart)).abs());
        }
        lowest(&all.concat(), 4) / QUARTILE_CHANGE
    };
    if against == 0 || values.len() > USUAL_PARTS && 4 * against < values.len() {
        sizes(trend)
    } else {
        sizes(0.)
    }
}

/// The usual one of positive values that are in order of time. It is their [`kept_level`], unless they open
/// with a lower one or close with a far lower one. So a loss does not become usual by lasting, and
/// neither does a light spell that the job enters and leaves again.
pub fn usual_level(values: &[f64], reach: f64) -> f64 {
    // An eighth of it is eight values.
    const SPELL: usize = USUAL_PARTS * USUAL_PARTS - 1;
    let usual = kept_level(values, reach);
    let Some(last @ 1..) = values.len().checked_sub(SPELL) else { return usual };
    // The level of a spell, if so many of some values are so many times as low as the usual one.
    let lower = |spell: &[f64], (fewest, among): (usize, &[f64]), times: f64| {
        let most = usual / (1. + reach).max(times);
        let is_kept = among.iter().filter(|&&value| value < most).count() >= fewest;
        is_kept.then(|| kept_level(spell, reach)).filter(|&level| level < most)
    };
    let opening = lower(&values[..SPELL], (USUAL_PARTS, &values[..SPELL]), 1.);
    let fewest = USUAL_PARTS.max(values.len() / RECOVERY_PARTS);
    let closing = lower(&values[last..], (fewest, &values[values.len() - 2 * fewest..]), RECOVERY);
    opening.into_iter().chain(closing).fold(usual, f64::min)
}

/// The lowest level that positive values keep for an eighth of their number, which is one of them.
/// Values that lie up to `reach`, a share, above the lowest eighth belong to that level. A level that
/// eight values keep is enough, if it is [`SPIKE`] times as low.
pub(super) fn kept_level(values: &[f64], reach: f64) -> f64 {
    let up_to = |most: f64| values.iter().filter(|&&value| value <= most).count();
    kept_level_of(values.len(), |place| nth(values, place), up_to, reach)
}

/// The same for so many values, given the one at each place in their order, and how many are up to some value.
pub(super) fn kept_level_of(
    count: usize,
    at: impl Fn(usize) -> f64,
    up_to: impl Fn(f64) -> usize,
    reach: f64,
) -> f64 {
    if count == 0 {
        return 0.;
    }
    let level_from =
        |lowest| up_to(at(lowest) * (1. + reach)).checked_sub(1).map_or(0., |last| at(last / 2));
    let usual = level_from((count / USUAL_PARTS).max(usize::from(count > FEWEST + 1)));
    if count <= USUAL_PARTS || up_to(usual / (SPIKE - 1.)) == 0 {
        return usual;
    }
    let quick = level_from(USUAL_PARTS - 1);
    if SPIKE * quick <= usual { quick } else { usual }
}

/// The ratio over which one value stands out.
pub(super) fn bar(scatter: f64, least: f64) -> f64 {
    libm::pow(1. + scatter, DEVIATIONS).max(1. + least)
}

/// A stretch is sought above 1 and this share.
pub(super) fn margin(scatter: f64, least: f64) -> f64 {
    scatter.max(least) / 2.
}

/// No stretch of up to so many values stands out with a lower sum above the margin.
pub(super) fn least_stretch_sum(scatter: f64, least: f64, most: usize) -> f64 {
    let sum =
        |count: f64| count * (least.max(ERRORS * scatter / count.sqrt()) - margin(scatter, least));
    // It is concave up to the count at which the least share takes over, and then straight.
    let [fewest, most] = [FEWEST, most.max(FEWEST)].map(|count| count as f64);
    let turn = ERRORS * scatter / least;
    sum(fewest).min(sum((turn * turn).clamp(fewest, most))).min(sum(most))
}

/// Marks the values of a series that stand out above 1: alone, or as part of a stretch that does. They
/// scatter by a share, and no `least` share counts.
pub fn stand_out(ratios: &[f64], scatter: f64, least: f64) -> Vec<bool> {
    let bar = bar(scatter, least);
    let mut marks = Vec::from_iter(ratios.iter().map(|&ratio| ratio > bar));
    // A stretch is a run with the greatest sum above a margin, among the values that are left.
    let left = Vec::from_iter((0..ratios.len()).filter(|&at| !marks[at]));
    let (margin, mut first) = (margin(scatter, least), 0);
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
        let of =
            |values: &[u64]| Histogram::of(values.iter().map(|&it| bucket(it as i64)).collect());
        for cut in [0, 1, 400] {
            let mut all = of(&values[..cut]);
            all.merge(&of(&values[cut..]));
            assert_eq!(all.median(0), of(&values).median(0));
        }
        let median = of(&values).median(0);
        values.sort_unstable();
        assert!((values[500] - values[500] / 2_000..=values[500]).contains(&median));
        assert_eq!(of(&values).median(1_001), 0);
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

//! Statistics that hold while a large minority of the values is disturbed. Faults only add time.

use ripplecast_tile::RegionId;

use crate::thresholds::{FEWEST, KNOWN_ERROR, SLOW_DEVIATIONS, SLOW_GAP, SLOW_SHARE, USUAL_PARTS};

/// A value for each region that is asked for, in that order.
#[derive(Clone, Debug, Default)]
pub struct ByRegion<T> {
    /// By region: its place, counted from 1.
    places: Vec<u32>,
    all: Vec<(RegionId, T)>,
}

impl<T: Default> ByRegion<T> {
    #[inline(always)]
    pub fn entry(&mut self, region: RegionId) -> &mut T {
        if !self.has(region) {
            self.add(region);
        }
        &mut self.all[self.places[region.index()] as usize - 1].1
    }

    #[cold]
    fn add(&mut self, region: RegionId) {
        self.places.resize(self.places.len().max((region.index() + 1).next_multiple_of(64)), 0);
        self.all.push((region, T::default()));
        self.places[region.index()] = self.all.len() as u32;
    }

    #[inline(always)]
    pub fn has(&self, region: RegionId) -> bool {
        self.places.get(region.index()).is_some_and(|&place| place > 0)
    }

    pub fn iter(&self) -> std::slice::Iter<'_, (RegionId, T)> {
        self.all.iter()
    }
}

impl<T> IntoIterator for ByRegion<T> {
    type Item = (RegionId, T);
    type IntoIter = std::vec::IntoIter<Self::Item>;

    fn into_iter(self) -> Self::IntoIter {
        self.all.into_iter()
    }
}

/// The natural logarithm of a positive number, to within 0.002.
#[inline(always)]
pub fn rough_ln(value: f32) -> f32 {
    let (power, bits) = ((value.to_bits() >> 23) as i32 - 127, value.to_bits() & 0x7f_ffff);
    let part = bits as f32 / (1 << 23) as f32;
    (power as f32 + part + part * (1. - part) * (0.4228 - 0.1564 * part)) * std::f32::consts::LN_2
}

/// The lower one, where it falls between two. Zero if there are no values.
pub fn quantile(values: &mut [f32], share: f32) -> f32 {
    let Some(last) = values.len().checked_sub(1) else { return 0. };
    *values.select_nth_unstable_by((last as f32 * share) as usize, f32::total_cmp).1
}

/// The lower median, which sides with the healthy half of a very short series.
pub fn median(values: impl IntoIterator<Item = f32>) -> f32 {
    quantile(&mut Vec::from_iter(values), 0.5)
}

pub fn median_ns(values: impl IntoIterator<Item = i64>) -> i64 {
    let mut values = Vec::from_iter(values);
    values.len().checked_sub(1).map_or(0, |last| *values.select_nth_unstable(last / 2).1)
}

/// At most `most` of some items, evenly spaced.
pub fn spread<T>(items: &[T], most: usize) -> impl Iterator<Item = &T> + Clone {
    let count = most.min(items.len());
    (0..count).map(move |at| &items[(2 * at + 1) * items.len() / (2 * count)])
}

/// The median, and the standard deviations that the values below and above it show.
pub fn deviations(values: &mut [f32]) -> (f32, [f32; 2]) {
    let middle = quantile(values, 0.5);
    let upper = values.len().saturating_sub(1) as f32;
    let high = quantile(values, (0.84 + 0.5 / upper.max(1.)).min(1.));
    (middle, [middle - quantile(values, 0.16), high - middle])
}

/// The median, unless enough values lie below it by more than `noise`, a share, explains. Then the
/// others were disturbed, and it is the usual one of those.
pub fn usual(mut values: Vec<f32>, noise: f32) -> f32 {
    let least = (values.len() / USUAL_PARTS).max(2);
    loop {
        let middle = quantile(&mut values, 0.5);
        let mut lower =
            Vec::from_iter(values.iter().copied().filter(|&value| value * (1. + noise) < middle));
        // Values that scatter evenly are as dense between two middles as at the lower one.
        let low = quantile(&mut lower, 0.5);
        let near =
            |at: f32| values.iter().filter(|&&own| 8. * (own - at).abs() < middle - low).count();
        let between = [0.25, 0.5, 0.75]
            .map(|share| near(low + share * (middle - low)))
            .into_iter()
            .min()
            .unwrap_or(0);
        if lower.len() < least || between >= FEWEST && near(low) < 2 * between {
            return middle;
        }
        values = lower;
    }
}

/// If up to half of some loads stand out above the others: the least of them, and the middle of
/// the others. Each load is known to within `error`, and must stand out by `least`. Both
/// are shares.
pub fn outliers(mut loads: Vec<f32>, [error, least]: [f32; 2]) -> Option<(f32, f32)> {
    loads.sort_by(f32::total_cmp);
    // The largest of n normal values lies about sqrt(2 ln n) deviations out.
    let deviations = SLOW_DEVIATIONS.max(1.5 + (2. * (loads.len() as f32).ln()).sqrt());
    (loads.len().div_ceil(2)..loads.len()).find_map(|first| {
        let (middle, high) = (
            loads[(first - 1) / 2].midpoint(loads[first / 2]),
            loads[(first * 84 / 100).min(first - 1)],
        );
        let [spread, chance] = [high - middle, error * middle];
        let bar =
            deviations * (spread - (1. - KNOWN_ERROR) * 2. * chance).max(KNOWN_ERROR * chance);
        let bar = bar.max(least * middle);
        let gap = loads[first - 1] * SLOW_GAP.max(deviations * error);
        // Beside loads that are all alike, the gap is from their middle, so that one more slow rank
        // does not bridge it for the others. But loads that only thin out upwards have no gap at all.
        let above = |at: usize, by: f32| loads[at] > loads[first - 1] + by;
        let is_level = first > FEWEST && middle < loads[0] * (1. + SLOW_SHARE / 2.);
        let is_apart = match is_level {
            true => above(first, SLOW_SHARE * middle),
            false => above(first, gap / 2.) && above(loads.len() - 1, gap),
        };
        let are_alike = is_apart && loads[first - 1] < loads[0] * (1. + SLOW_GAP);
        let stands_out = loads[first]
            > (middle + bar).min(if are_alike { middle } else { loads[first - 1] } + gap);
        (stands_out && middle > 0.).then_some((loads[first], middle))
    })
}

/// The one distance between all of some ascending steps, if there are enough of them to tell.
pub fn period(steps: &[u32]) -> Option<u32> {
    let mut distances = steps.windows(2).map(|pair| pair[1] - pair[0]);
    let first = distances.next().filter(|&first| first > 1 && steps.len() > FEWEST)?;
    distances.all(|distance| distance == first).then_some(first)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From -0.5 to 0.5, and looks random.
    fn scatter(at: usize) -> f32 {
        ((at as u64).pow(3).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as f32 / (1 << 24) as f32
            - 0.5
    }

    #[test]
    fn a_distinct_minority_below_the_median_is_the_usual_one() {
        let series = |hit: usize| {
            let value = |at: usize| 10. + scatter(at) / 10. + if at % 10 < hit { 4. } else { 0. };
            usual((0..300).map(value).collect(), 0.05).round()
        };
        assert_eq!([0, 4, 5, 8, 9].map(series), [10., 10., 10., 10., 14.]);
    }

    #[test]
    fn nearly_half_of_the_loads_can_stand_out_and_scatter_does_not() {
        for slow in [0, 1, 45] {
            let load = |at| 1. + 0.05 * scatter(at) + if at < slow { 0.2 } else { 0. };
            let bar = outliers((0..100).map(load).collect(), [0., 0.02]).map_or(2., |(bar, _)| bar);
            assert_eq!((0..100).filter(|&at| load(at) >= bar).count(), slow);
        }
    }

    #[test]
    fn a_rough_logarithm_is_near_the_true_one() {
        for value in (0..3_000).map(|at| 1.01f32.powi(at - 500)) {
            assert!((rough_ln(value) - value.ln()).abs() < 0.002, "{value}");
        }
    }

    #[test]
    fn only_even_distances_make_a_period() {
        let series = [&[5, 15, 25, 35][..], &[5, 15, 25], &[5, 15, 25, 36], &[5, 6, 7, 8]];
        assert_eq!(series.map(period), [Some(10), None, None, None]);
    }
}

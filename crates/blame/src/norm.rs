//! What is usual among some durations, however many of them were disturbed.
//!
//! Disturbance only ever adds time. So where the values fall into groups, the usual ones are the
//! lowest group that is too large and too distinct to be chance, even if it is a minority.

/// How many standard deviations make a value unusual.
const DEVIATIONS: i64 = 4;
/// A group below the median can be the usual one if it holds one value in so many.
const LEAST_SHARE: usize = 8;
/// Values that differ by one part in so many are of one group, however close the others lie.
const ALIKE_PARTS: i64 = 50;

/// The lower median, which sides with the healthy half of a very short series.
pub fn median(values: impl IntoIterator<Item = i64>) -> Option<i64> {
    let mut values: Vec<i64> = values.into_iter().collect();
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(middle).1)
}

/// The middle of some values, and how far above it they reach in the normal course of things.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Norm {
    pub usual_ns: i64,
    pub scatter_ns: i64,
}

impl Norm {
    /// By the median, which holds as long as most values are undisturbed.
    pub fn of(values: &[i64]) -> Option<Self> {
        let usual_ns = median(values.iter().copied())?;
        let deviation_ns = median(values.iter().map(|value| (value - usual_ns).abs()))?;
        // A normal distribution's standard deviation is 1.5 times its median absolute one.
        Some(Self { usual_ns, scatter_ns: deviation_ns * 3 / 2 * DEVIATIONS })
    }

    /// By the lowest group of values, or by the median if there is no such group below it.
    pub fn of_lowest(mut values: Vec<i64>) -> Option<Self> {
        values.sort_unstable();
        let (all, count) = (Self::of(&values)?, values.len());
        let least = (count / LEAST_SHARE).max(count.div_ceil(3).clamp(2, 4)).min(count);
        let (lowest, end) = Self::grown(&values, least, |usual_ns| usual_ns / ALIKE_PARTS);
        let reach_ns = lowest.scatter_ns.max(lowest.usual_ns / ALIKE_PARTS);
        let first = values.partition_point(|&ns| ns < lowest.usual_ns - reach_ns);
        // A few values can lie close together by chance, so the fewer, the further off they must be.
        let members = (end - first) as i64;
        let apart_ns = (2 * lowest.scatter_ns).max(4 * lowest.usual_ns / members.pow(2)).max(1);
        let distinct = members >= least as i64 && all.usual_ns - lowest.usual_ns >= apart_ns;
        Some(match distinct && lowest.usual_ns > 0 {
            true => lowest,
            false => Self::of_few(&values, least).unwrap_or(all),
        })
    }

    /// A lowest group of under `least` ascending values that lie too close together for chance.
    fn of_few(sorted: &[i64], least: usize) -> Option<Self> {
        let is_group = |&count: &usize| {
            let (width_ns, gap_ns) =
                (sorted[count - 1] - sorted[0], sorted[count] - sorted[count - 1]);
            let odds = (gap_ns as f64 / width_ns.max(sorted[0] / 1_000).max(1) as f64)
                .powi(count as i32 - 1);
            sorted[0] > 0 && gap_ns >= sorted[0] / 5 && odds >= 100.
        };
        let count = ((sorted.len() / LEAST_SHARE).max(2)..least).find(is_group)?;
        Self::of(&sorted[..count])
    }

    /// The group that the first `seed` of some ascending values belong to, and where it ends.
    /// It takes in whatever lies within its scatter, or within `reach_ns` of its middle.
    pub fn grown(sorted: &[i64], seed: usize, reach_ns: impl Fn(i64) -> i64) -> (Self, usize) {
        let mut count = seed;
        loop {
            let norm = Self::of(&sorted[..count]).unwrap_or_default();
            let limit_ns = norm.usual_ns + norm.scatter_ns.max(reach_ns(norm.usual_ns));
            match sorted.partition_point(|&ns| ns <= limit_ns) {
                // Growth by a trickle is the tail of the same group, and would take quadratic time.
                end if end <= count + count / 64 => return (norm, end),
                end => count = end,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Norm;

    #[test]
    fn a_distinct_minority_below_the_median_is_the_usual_one() {
        let series = |disturbed: i64| {
            let value = |at: i64| 10_000 + at * 37 % 100 + 4_000 * i64::from(at % 10 < disturbed);
            Norm::of_lowest((0..300).map(value).collect()).unwrap().usual_ns / 1_000
        };
        assert_eq!([0, 4, 5, 8, 9].map(series), [10, 10, 10, 10, 14]);
    }

    #[test]
    fn values_that_scatter_evenly_are_one_group() {
        let norm = Norm::of_lowest((0..200).map(|at| 6_000 + at * 70).collect()).unwrap();
        assert_eq!(norm.usual_ns, 12_930);
        assert!(norm.usual_ns + norm.scatter_ns > 20_000);
    }
}

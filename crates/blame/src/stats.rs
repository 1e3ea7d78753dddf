//! Small statistics of steps.

use ripplecast_sim::loss::thresholds::FEWEST;

/// The lower median, or zero.
pub fn median_ns(values: impl IntoIterator<Item = i64>) -> i64 {
    let mut values = Vec::from_iter(values);
    values.len().checked_sub(1).map_or(0, |last| *values.select_nth_unstable(last / 2).1)
}

/// The one distance between all of some ascending steps, if there are enough of them to tell.
pub fn period(steps: &[u32]) -> Option<u32> {
    let mut distances = steps.windows(2).map(|pair| pair[1] - pair[0]);
    let first = distances.next().filter(|&first| first > 1 && steps.len() > FEWEST)?;
    distances.all(|distance| distance == first).then_some(first)
}

#[test]
fn only_even_distances_make_a_period() {
    let series = [&[5, 15, 25, 35][..], &[5, 15, 25], &[5, 15, 25, 36], &[5, 6, 7, 8]];
    assert_eq!(series.map(period), [Some(10), None, None, None]);
}

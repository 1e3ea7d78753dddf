//! Small statistics of steps.

use ripplecast_sim::loss::thresholds::FEWEST;
use ripplecast_trace::Step;

/// The lower median, or zero.
pub fn median_ns(values: impl IntoIterator<Item = i64>) -> i64 {
    let mut values = Vec::from_iter(values);
    values.len().checked_sub(1).map_or(0, |last| *values.select_nth_unstable(last / 2).1)
}

/// The one distance between all of some ascending steps, if there are enough of them to tell. Steps that
/// follow each other among `all` have none, however they are numbered.
pub fn period(steps: &[u32], all: &[Step]) -> Option<u32> {
    let mut distances = steps.windows(2).map(|pair| pair[1] - pair[0]);
    let first = distances.next().filter(|_| steps.len() > FEWEST)?;
    let within = all.partition_point(|it| it.0 <= steps[steps.len() - 1])
        - all.partition_point(|it| it.0 < steps[0]);
    (within > steps.len() && distances.all(|distance| distance == first)).then_some(first)
}

#[test]
fn only_even_distances_make_a_period() {
    let series = [&[5, 15, 25, 35][..], &[5, 15, 25], &[5, 15, 25, 36], &[5, 6, 7, 8]];
    let all = Vec::from_iter((0..40).map(Step));
    assert_eq!(series.map(|steps| period(steps, &all)), [Some(10), None, None, None]);
    assert_eq!(period(series[0], &[5, 15, 25, 35].map(Step)), None);
}

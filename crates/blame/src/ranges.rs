//! Sets of ranks, steps or phases as ascending ranges.

use std::ops::RangeInclusive;

use itertools::Itertools;

/// Joins ascending numbers into ranges.
pub(crate) fn runs(numbers: impl IntoIterator<Item = u32>) -> Vec<RangeInclusive<u32>> {
    joined(numbers.into_iter().map(|number| number..=number))
}

/// Joins ranges that touch. They ascend by their starts.
pub(crate) fn joined(
    ranges: impl Iterator<Item = RangeInclusive<u32>>,
) -> Vec<RangeInclusive<u32>> {
    let join = |last: RangeInclusive<u32>, next: RangeInclusive<u32>| match *next.start()
        <= last.end() + 1
    {
        true => Ok(*last.start()..=*last.end().max(next.end())),
        false => Err((last, next)),
    };
    ranges.coalesce(join).collect()
}

/// As a scenario's clause spells them.
pub(crate) fn listed(ranges: impl IntoIterator<Item = RangeInclusive<u32>>) -> String {
    let text = |range: RangeInclusive<u32>| match range.into_inner() {
        (first, last) if first == last => first.to_string(),
        (first, last) => format!("{first}..{last}"),
    };
    ranges.into_iter().map(text).join(",")
}

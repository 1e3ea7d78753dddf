//! The usual level of a whole run's steps, which holds even if most of them lost time.

use crate::norm::{Norm, median};
use crate::rhythm::notable_ns;

/// The lowest level, if the steps above it show that they lost time: ranks wait longer in them, or
/// they come in stretches. Otherwise they vary by nature, as a solver's do, and the median is usual.
pub fn usual(lengths: &[i64], catching_up: &[bool], longest_waits: Option<&[i64]>) -> Norm {
    let (low, middle) = (lowest(lengths, catching_up), Norm::of(lengths).unwrap_or_default());
    let gap_ns = middle.usual_ns - low.usual_ns;
    let Some(waits) = longest_waits.filter(|_| (1..low.usual_ns).contains(&gap_ns)) else {
        return low;
    };
    let is_low = |step: &usize| 2 * (lengths[*step] - low.usual_ns) < gap_ns;
    let (lows, others): (Vec<_>, Vec<_>) = (0..lengths.len()).partition(is_low);
    let wait_ns = |steps: &[usize]| median(steps.iter().map(|&step| waits[step])).unwrap_or(0);
    let in_a_row = lows.windows(2).filter(|pair| pair[0] + 1 == pair[1]).count();
    // A wave can outlive its step, so that ranks wait as long in the steps that are not late.
    let waited = 3 * (wait_ns(&others) - wait_ns(&lows)).max(wait_ns(&others) * 4 / 9) >= gap_ns;
    let lost = waited || 3 * in_a_row >= 2 * lows.len().saturating_sub(1).max(2);
    if lost { low } else { middle }
}

/// The lowest group of values. Steps that only make up for the one before are no pace to keep.
pub fn lowest(values: &[i64], catching_up: &[bool]) -> Norm {
    let all = Norm::of_lowest(values.to_vec()).unwrap_or_default();
    let hurried = |is_so: bool| {
        let steps = values.iter().zip(catching_up).filter(move |(_, own)| **own == is_so);
        steps.map(|(&ns, _)| ns)
    };
    let within = |is_so| hurried(is_so).filter(|&ns| ns <= all.usual_ns + all.scatter_ns).count();
    match within(true) > 3 * within(false) {
        true => Norm::of_lowest(hurried(false).collect()).unwrap_or_default(),
        false => all,
    }
}

/// Marks the short steps that follow a long one, for as long as they only make up for it.
pub fn catching_up(values: &[i64]) -> Vec<bool> {
    let middle_ns = median(values.iter().copied()).unwrap_or(0);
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
    values.iter().map(mark).collect()
}

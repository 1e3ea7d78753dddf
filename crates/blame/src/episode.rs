//! Stretches of a run in which steps were longer throughout.
//!
//! Where steps vary by nature, or the loss is slight, no one step stands out. Many in a row do.

use std::ops::Range;

use crate::rhythm::notable_ns;

const LEAST_STEPS: usize = 3;
const MOST_EPISODES: usize = 8;
/// How far an episode lies above the other steps: in standard deviations of one step, and of its mean.
const DEVIATIONS: f64 = 2.5;
const ERRORS: f64 = 5.5;
/// Unless its loss is notable in one step, that is one part in so many of a step, and 1% of the run.
const LEAST_PARTS: i64 = 10;

/// For each step, whether it lies in an episode.
pub fn episodes(lengths: &[i64]) -> Vec<bool> {
    let mut inside = vec![false; lengths.len()];
    for _ in 0..MOST_EPISODES {
        let left: Vec<_> = (0..lengths.len()).filter(|&step| !inside[step]).collect();
        let values: Vec<_> = left.iter().map(|&step| lengths[step]).collect();
        // What is usual must be seen in an eighth of the steps.
        let most = left.len().saturating_sub((lengths.len() / 8).max(2));
        let Some(found) = plainest(&values, most) else { break };
        left[found].iter().for_each(|&step| inside[step] = true);
    }
    inside
}

fn plainest(values: &[i64], most: usize) -> Option<Range<usize>> {
    if most < LEAST_STEPS {
        return None;
    }
    let mut sorted = values.to_vec();
    sorted.sort_unstable();
    let at = |sixteenths: usize| sorted[(sorted.len() - 1) * sixteenths / 16];
    let bars = [(1, 8), (4, 12), (8, 14), (8, 15)].map(|(low, high)| at(low).midpoint(at(high)));
    let found = bars.into_iter().chain([at(15)]).filter_map(|bar_ns| {
        let (inner_ns, outer_ns) = levels(values, &most_above(values, bar_ns))?;
        let steps = most_above(values, inner_ns.midpoint(outer_ns));
        let errors = errors(values, &steps).filter(|_| steps.len() <= most)?;
        Some((errors, steps))
    });
    found.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, steps)| steps)
}

/// The steps in a row among which those above a bar most outnumber the others.
fn most_above(values: &[i64], bar_ns: i64) -> Range<usize> {
    let (mut best, mut first, mut lead) = ((0, 0..0), 0, 0);
    for (step, &ns) in values.iter().enumerate() {
        lead += if ns > bar_ns { 2 } else { -3 };
        if lead <= 0 {
            (first, lead) = (step + 1, 0);
        } else if lead > best.0 {
            best = (lead, first..step + 1);
        }
    }
    best.1
}

/// The middle of some steps, and of the others.
fn levels(values: &[i64], steps: &Range<usize>) -> Option<(i64, i64)> {
    let middle = |mut own: Vec<i64>| {
        own.sort_unstable();
        let inner = &own[own.len() / 4..own.len() - own.len() / 4];
        inner.iter().sum::<i64>().checked_div(inner.len() as i64)
    };
    let others = [&values[..steps.start], &values[steps.end..]].concat();
    middle(values[steps.clone()].to_vec()).zip(middle(others))
}

/// By how many standard errors some steps lie above the others, if that makes them an episode.
fn errors(values: &[i64], steps: &Range<usize>) -> Option<f64> {
    let (inner_ns, outer_ns) = levels(values, steps).filter(|_| steps.len() >= LEAST_STEPS)?;
    let level_ns = |step| if steps.contains(&step) { inner_ns } else { outer_ns };
    let offs: Vec<_> = values.iter().enumerate().map(|(step, ns)| ns - level_ns(step)).collect();
    let (shift_ns, count, all) = (inner_ns - outer_ns, steps.len() as i64, values.len() as i64);
    let deviation_ns = deviation(offs.iter().copied());
    // A drift also has a longer half, but its steps differ from their level more than from each other.
    let between_ns = deviation(offs.windows(2).map(|pair| pair[1] - pair[0])) / 2f64.sqrt();
    let is_abrupt = deviation_ns <= 1.3 * between_ns || 8. * deviation_ns <= shift_ns as f64;
    let matters = shift_ns >= notable_ns(outer_ns)
        || shift_ns >= outer_ns / LEAST_PARTS && shift_ns * count >= outer_ns * all / 100;
    let others = offs[..steps.start].iter().chain(&offs[steps.end..]).copied();
    let usual_ns = if all - count > LEAST_STEPS as i64 { deviation(others) } else { deviation_ns };
    let deviations = shift_ns as f64 / usual_ns.max(1.);
    let errors = deviations * ((count * (all - count)) as f64 / all as f64).sqrt();
    (is_abrupt && matters && deviations >= DEVIATIONS && errors >= ERRORS).then_some(errors)
}

/// A standard deviation about zero that holds under some stalls, and where few lengths occur.
fn deviation(offs: impl Iterator<Item = i64>) -> f64 {
    let mut sizes: Vec<_> = offs.map(i64::abs).collect();
    let upper = (sizes.len() - 1) * 4 / 5;
    let most_ns = sizes.select_nth_unstable(upper).1.saturating_mul(2);
    let squares = sizes.iter().map(|&ns| (ns.min(most_ns) as f64).powi(2));
    (squares.sum::<f64>() / sizes.len() as f64).sqrt()
}

#[cfg(test)]
mod tests {
    use super::episodes;

    /// The steps in episodes, where 13, 14 and 15 ms are equally common.
    fn found(steps: usize, added_us: impl Fn(usize) -> i64) -> Vec<usize> {
        let iterations =
            |step: usize| (step as u64).pow(3).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
        let length = |step| (13_000 + iterations(step) as i64 % 3 * 1_000 + added_us(step)) * 1_000;
        let inside = episodes(&(0..steps).map(length).collect::<Vec<_>>());
        (0..steps).filter(|&step| inside[step]).collect()
    }

    #[test]
    fn steps_in_a_row_stand_out_from_a_scatter_that_would_hide_one() {
        for hit in [20..26, 84..207, 60..300] {
            let added_us = |step| 3_500 * i64::from(hit.contains(&step) || step == 10);
            assert_eq!(found(300, added_us), hit.collect::<Vec<_>>());
        }
    }

    #[test]
    fn neither_scatter_nor_a_drift_is_an_episode() {
        for drift_us in [0, 5, 20, 100] {
            assert_eq!(found(500, |step| step as i64 * drift_us), [0usize; 0]);
        }
    }
}

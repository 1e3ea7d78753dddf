//! Divides a series of paces into spells at one level each, and says which of those are slow.
//!
//! No single value can begin or end a spell, however far out it lies. A slow spell does not move the
//! level that it is measured from, as long as one value in [`USUAL_PARTS`] is left at that level.

use std::ops::Range;

use crate::stats::{median, quantile, spread};
use crate::thresholds::{
    CHANCE, DEVIATIONS, ERRORS, FEWEST, SLOW_GAP, SLOW_SHARE, SPIKE, USUAL_PARTS,
};

/// So many levels are tried, which are quantiles of so many values.
const LEVELS: usize = 32;
const LEVEL_VALUES: usize = 255;
/// So many values on each side of a spell show its scatter with it.
const NEAR: usize = 16;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Spell {
    pub steps: Range<usize>,
    pub level: f32,
}

/// The standard deviation, as a share, that neighbours show. Nothing that lasts moves it.
pub(super) fn flutter(paces: &[f32]) -> f32 {
    let changes =
        paces.windows(2).map(|own| (own[1] - own[0]).abs() / own[0].min(own[1]).max(1e-9));
    quantile(&mut Vec::from_iter(changes), 0.5)
}

/// The likeliest spells by Viterbi's algorithm, if one value scatters by `deviation`, a share.
pub(super) fn spells(paces: &[f32], deviation: f32) -> Vec<Spell> {
    let deviation = deviation.ln_1p().max(SLOW_SHARE / DEVIATIONS);
    let scores = Vec::from_iter(paces.iter().map(|own| own.max(1e-9).ln() / deviation));
    let mut sorted = Vec::from_iter(spread(&scores, LEVEL_VALUES).copied());
    sorted.sort_unstable_by(f32::total_cmp);
    let Some(last) = sorted.len().checked_sub(1) else { return Vec::new() };
    let levels: [f32; LEVELS] = std::array::from_fn(|at| sorted[at * last / (LEVELS - 1)]);
    // A spell has two ends to pay for.
    let (most, change) = (DEVIATIONS * DEVIATIONS, ERRORS * ERRORS / 2.);
    let (mut costs, mut trail) = ([0f32; LEVELS], Vec::with_capacity(scores.len()));
    for score in scores {
        let begun = (0..LEVELS).fold(0, |all, at| all | u32::from(costs[at] > change) << at);
        for (cost, level) in costs.iter_mut().zip(levels) {
            *cost = cost.min(change) + (score - level).powi(2).min(most);
        }
        let least = f32::from_bits(costs.iter().map(|own| own.to_bits()).min().unwrap_or(0));
        costs.iter_mut().for_each(|own| *own -= least);
        trail.push((begun, costs.iter().position(|&own| own == 0.).unwrap_or(0)));
    }
    let (mut all, mut end) = (Vec::new(), paces.len());
    while end > 0 {
        let start = (0..end).rfind(|&at| trail[at].0 >> trail[end - 1].1 & 1 == 1).unwrap_or(0);
        all.push(Spell { steps: start..end, level: median(paces[start..end].iter().copied()) });
        end = start;
    }
    all.reverse();
    all
}

/// The level that so many values lie at or below, if there are as many.
pub(super) fn level_at<'a>(all: impl Iterator<Item = &'a Spell>, count: usize) -> Option<f32> {
    let (mut all, mut sum) = (Vec::from_iter(all), 0);
    all.sort_by(|a, b| a.level.total_cmp(&b.level));
    let reached = all.into_iter().find(|own| {
        sum += own.steps.len();
        sum >= count
    });
    reached.map(|own| own.level)
}

/// The standard deviation of some spells' levels, as a share.
pub(super) fn wander(all: &[Spell]) -> Option<f32> {
    let count: usize = all.iter().map(|own| own.steps.len()).sum();
    let [low, high] = [1, 5].map(|sixths| level_at(all.iter(), count * sixths / 6));
    low.zip(high).map(|(low, high)| (high / low).sqrt() - 1.)
}

/// The usual level: the middle of the lowest ones that last long enough, and differ by under `least`.
///
/// A rank may run ahead of its `peers`' level for a while, as when its core's other thread is idle.
/// If it keeps their pace at other times, that is its usual one.
pub(super) fn usual(all: &[Spell], least: f32, peers: Option<f32>) -> f32 {
    let steps = |levels: Range<f32>| all.iter().filter(move |own| levels.contains(&own.level));
    let count = |levels| steps(levels).map(|own| own.steps.len()).sum::<usize>();
    let enough = (count(0.0..f32::MAX) / USUAL_PARTS).max(2);
    let keeps_up = |own: &f32| count(own / (1. + SLOW_GAP)..own * (1. + SLOW_GAP / 2.)) >= enough;
    let floor = peers.filter(keeps_up).map_or(0., |own| own / (1. + SLOW_GAP));
    let lowest = level_at(steps(floor..f32::MAX), enough).unwrap_or(1.);
    let like = floor.max(lowest / (1. + least))..lowest * (1. + least);
    level_at(steps(like.clone()), count(like).div_ceil(2)).unwrap_or(lowest)
}

/// The spells that lie above the `usual` level by `least`, a share, and by more than chance.
/// Neighbours that lose about as much are one.
pub(super) fn slow(series: (&[f32], &[Spell]), usual: f32, shares: [f32; 2]) -> Vec<Range<usize>> {
    slow_beside(series, (usual, 0), shares)
}

/// The same where so many `others`, outside the series, show the usual level too.
pub(super) fn slow_beside(
    (paces, all): (&[f32], &[Spell]),
    (usual, others): (f32, usize),
    [deviation, least]: [f32; 2],
) -> Vec<Range<usize>> {
    let mut raised =
        Vec::from_iter(all.iter().filter(|it| it.level > usual * (1. + least)).cloned());
    raised.dedup_by(|next, own| {
        let goes_on = own.steps.end == next.steps.start
            && 4. * (own.level - next.level).abs() < own.level.max(next.level) - usual;
        own.steps.end = if goes_on { next.steps.end } else { own.steps.end };
        goes_on
    });
    // Next to either end of the series, a spell takes in a usual value sooner than pay for a change.
    for Spell { steps, level } in &mut raised {
        let is_usual = |at: usize| {
            paces[at] < level.midpoint(usual) && paces[at] * (1. + DEVIATIONS * deviation) < *level
        };
        let first = usize::from(steps.start == 0 && is_usual(0));
        let last = usize::from(steps.end == paces.len() && is_usual(steps.end - 1));
        *steps = steps.start + first..steps.end - last;
    }
    let rest = others + paces.len() - raised.iter().map(|own| own.steps.len()).sum::<usize>();
    let holds = |&Spell { ref steps, level }: &Spell, is_taken: &[bool]| {
        let (count, rise) = (steps.len(), (level / usual).ln());
        // Light steps scatter by a larger share than the others.
        let near = steps.start.saturating_sub(NEAR)..paces.len().min(steps.end + NEAR);
        let deviation = flutter(&paces[near]).clamp(deviation, SPIKE * deviation);
        // A median's standard error is a quarter more than a mean's.
        let error = 1.25 * deviation.ln_1p() * (1. / count as f32 + 1. / rest as f32).sqrt();
        // Stalls that come often are next to each other now and then.
        let is_chance = rise > DEVIATIONS * deviation.ln_1p() && {
            let like = level.midpoint(usual)..2. * level - usual;
            let up = paces[steps.clone()].iter().filter(|&&own| own > like.start).count();
            let others = (0..steps.start).chain(steps.end..paces.len()).filter(|&at| !is_taken[at]);
            let often = others.clone().filter(|&at| like.contains(&paces[at])).count() as f32
                / others.count() as f32;
            USUAL_PARTS * (count - up) > count
                || paces.len() as f32 * often.powi((2 * up - count) as i32 / 2 + 1) > CHANCE
        };
        count >= FEWEST && rise >= ERRORS * error && !is_chance
    };
    // The values of a longer stretch are no such stalls.
    raised.sort_by_key(|own| std::cmp::Reverse(own.steps.len()));
    let (mut found, mut is_taken) = (Vec::new(), vec![false; paces.len()]);
    for own in &raised {
        if holds(own, &is_taken) {
            is_taken[own.steps.clone()].fill(true);
            found.push(own.steps.clone());
        }
    }
    found.sort_by_key(|own| own.start);
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From -0.5 to 0.5, and looks random.
    fn scatter(at: usize) -> f32 {
        let mixed = (at as u64).pow(3).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed >> 40) as f32 / (1 << 24) as f32 - 0.5
    }

    fn stretches(
        pace: impl Fn(usize) -> f32,
        deviation: f32,
        peers: Option<f32>,
    ) -> Vec<(usize, usize)> {
        let paces = Vec::from_iter((0..300).map(|at| pace(at) + 3. * deviation * scatter(at)));
        let all = spells(&paces, deviation);
        let found = slow((&paces, &all), usual(&all, 0.02, peers), [deviation, 0.02]);
        found.into_iter().map(|own| (own.start, own.end)).collect()
    }

    #[test]
    fn steps_in_a_row_stand_out_from_a_scatter_that_would_hide_one() {
        for peers in [None, Some(1.)] {
            assert_eq!(stretches(|_| 1., 0.1, peers), []);
            for hit in [20..60, 84..207, 60..300] {
                let found = stretches(|at| if hit.contains(&at) { 1.2 } else { 1. }, 0.1, peers);
                let off =
                    |own: &(usize, usize)| own.0.abs_diff(hit.start) + own.1.abs_diff(hit.end);
                assert!(found.len() == 1 && off(&found[0]) < 8, "{found:?}");
            }
        }
    }

    #[test]
    fn a_long_stretch_does_not_make_shorter_ones_look_like_chance() {
        let hit = [(10, 26), (40, 56), (66, 240)];
        let pace = |at| if hit.iter().any(|own| (own.0..own.1).contains(&at)) { 2. } else { 1. };
        assert_eq!(stretches(pace, 0.01, None), hit);
    }

    #[test]
    fn running_ahead_of_the_peers_makes_no_other_step_slow() {
        let pace = |at| [1., 0.55, 0.55, 1.9, 1.][at / 60];
        assert_eq!(stretches(pace, 0.01, Some(1.)), [(180, 240)]);
    }
}

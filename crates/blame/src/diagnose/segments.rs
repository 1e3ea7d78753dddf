//! Dates a loss under an even load: divides some ranks' pace against their peers into steady segments.
//!
//! A loss near the table's bar has entries in only some of its steps, and a level has no lulls in the sound ones.
//! But together those steps show where it began and ended. All figures are logarithms.

use std::ops::Range;

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::{DEVIATIONS, LEAST_SHARE};

use super::change_points::{LEAST_ERROR, Loads, Turn, beside, mean, quantile, sums};
use super::rivals::RUN_SQUARES;
use super::thresholds::{ALIKE, FEWEST, OTHER_KIND, SPELL_STEPS};

/// Among more steps than this, ends are first sought on a grid.
const MOST_ENDS: usize = 512;

/// Half of a normal distribution lies within so many standard deviations of its mean.
const MIDDLE_DISTANCE: f64 = 0.6745;

/// Some steps, and their mean.
type Segment = (Range<usize>, f64);

/// The division with the least sum of squares, if each further segment adds a `penalty` to that.
fn segments(values: &[f64], penalty: f64) -> Vec<Segment> {
    let (count, sums) = (values.len(), sums(values.iter().copied()));
    let fit = |first: usize, end: usize| (sums[end] - sums[first]).powi(2) / (end - first) as f64;
    let grid = (0..count).step_by(count.div_ceil(MOST_ENDS)).chain([count]).collect_vec();
    // For each end, the best fit up to it and the end before it.
    let mut best = vec![(0., 0)];
    for end in 1..grid.len() {
        let each = (0..end).map(|first| (best[first].0 + fit(grid[first], grid[end]), first));
        let (most, first) = each.max_by(|a, b| a.0.total_cmp(&b.0)).expect("there is one");
        best.push((most - penalty, first));
    }
    let back = std::iter::successors(Some(grid.len() - 1), |&end| (end > 0).then(|| best[end].1));
    let mut ends = back.map(|end| grid[end]).collect_vec();
    ends.reverse();
    for at in 1..ends.len() - 1 {
        let (first, end) = (ends[at - 1], ends[at + 1]);
        let both = |&middle: &usize| fit(first, middle) + fit(middle, end);
        ends[at] = (first + 1..end).max_by(|a, b| both(a).total_cmp(&both(b))).unwrap_or(ends[at]);
    }
    let each = ends.into_iter().tuple_windows().map(|(first, end)| first..end);
    each.map(|steps| (steps.clone(), mean(values[steps].iter().copied()))).collect()
}

/// The values of the loss that fits best, if that grows evenly from nothing to the last value. They begin with it.
fn ramp(values: &[f64]) -> Vec<f64> {
    let (mut sum, mut moment, mut squares) = (0., 0., 0.);
    let each = (1..).zip(values.iter().rev()).map(|(length, &value)| {
        sum += libm::expm1(value);
        (moment, squares) = (moment + sum, squares + f64::from(length).powi(2));
        (moment.max(0.) / squares.sqrt(), length, moment.max(0.) / squares)
    });
    let (_, length, slope) = each.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or_default();
    (1..=length).map(|at| libm::log1p(slope * f64::from(at))).collect()
}

/// A ramp in place of some segments in a row, if it leaves less of them unexplained.
fn as_ramp(values: &[f64], all: &[Segment], penalty: f64) -> Option<Vec<Segment>> {
    let (first, end) = (all[0].0.start, all[all.len() - 1].0.end);
    let fitted = ramp(&values[first..end]);
    let left = |fitted: &mut dyn Iterator<Item = f64>| {
        values[first..end].iter().zip(fitted).map(|(own, fit)| (own - fit).powi(2)).sum::<f64>()
    };
    let foot = end - fitted.len();
    let of_ramp = left(&mut (first..foot).map(|_| 0.).chain(fitted.iter().copied()));
    let of_segments = left(&mut all.iter().flat_map(|(own, pace)| own.clone().map(|_| *pace)));
    // Both have a start and a size, and a level is the plainer of the two.
    let further = all.len().saturating_sub(2) as f64 * penalty - penalty / DEVIATIONS;
    let steps = (foot..).zip(fitted).map(|(step, pace)| (step..step + 1, pace));
    (of_ramp < of_segments + further).then(|| steps.collect())
}

/// The standard deviation of some levels, from the middle one of their distances. So a few ranks may have faults.
fn sound_spread(levels: Vec<f64>) -> f64 {
    let middle = quantile(levels.iter().copied(), 0.5);
    let mut distances = levels.iter().map(|own| (own - middle).abs()).collect_vec();
    distances.sort_by(f64::total_cmp);
    distances[distances.len() / 2] / MIDDLE_DISTANCE
}

/// Ranks' loads as shares of their median peer's.
pub(super) struct Ratios {
    loads: Loads,
    /// A typical rank's, from step to step.
    variance: f64,
}

impl Ratios {
    pub fn new(loads: Loads) -> Self {
        let variance = |own: &Vec<f64>| {
            let middle = mean(own.iter().copied());
            mean(own.iter().map(|value| (value - middle).powi(2)))
        };
        let variance = quantile(loads.0.iter().map(variance), 0.5).max(LEAST_ERROR.powi(2));
        Self { loads, variance }
    }

    /// The segments in a row that lie above those ranks' sound pace, and have the most `suspect` steps.
    fn spell_of(
        &self,
        ranks: Vec<usize>,
        steps: &[usize],
        is_suspect: impl Fn(usize) -> bool,
    ) -> Option<Turn> {
        // Slow ranks raise the median of a few peers.
        let others = self.loads.others(&ranks);
        let [own, theirs] = [&ranks, &others].map(|all| self.loads.by_step(all, |it| mean(it)));
        let values = steps.iter().map(|&step| own[step] - theirs[step]).collect_vec();
        let variance = self.variance * (1. / ranks.len() as f64 + 1. / others.len().max(1) as f64);
        let (penalty, error) =
            (RUN_SQUARES * variance, |count: usize| (variance / count as f64).sqrt());
        let all = segments(&values, penalty);
        let is_above = |(own, pace): &Segment, sound: f64| {
            pace - sound >= LEAST_SHARE.max(DEVIATIONS * error(own.len()))
        };
        let lowest = all.iter().map(|own| own.1).fold(f64::MAX, f64::min);
        let sound = if all.iter().all(|own| is_above(own, 0.)) { lowest } else { 0. };
        let suspects = |at: &usize| all[*at].0.clone().filter(|&it| is_suspect(steps[it])).count();
        let middle = (0..all.len()).filter(|&at| is_above(&all[at], sound)).max_by_key(suspects);
        let middle = middle.filter(|at| suspects(at) > 0)?;
        let around = |goes_on: &dyn Fn(&Segment, &Segment) -> bool| {
            let before =
                all[..=middle].iter().rev().tuple_windows().take_while(|(a, b)| goes_on(a, b));
            let after = all[middle..].iter().tuple_windows().take_while(|(a, b)| goes_on(a, b));
            middle - before.count()..middle + 1 + after.count()
        };
        let raised = around(&|_, next| is_above(next, 0.));
        let alike = around(&|one, next| {
            is_above(next, sound)
                && one.1.max(next.1) - sound <= OTHER_KIND * (one.1.min(next.1) - sound)
        });
        let (parts, sound) =
            match as_ramp(&values, &all[raised.start.saturating_sub(1)..raised.end], penalty) {
                Some(parts) => (parts, 0.),
                None => (all[alike].to_vec(), sound),
            };
        // A step that is left out within the spell goes with the segment before it.
        let end = parts[parts.len() - 1].0.end;
        let step = |at: usize| if at == end { steps[at - 1] + 1 } else { steps[at] };
        let parts = parts.iter().map(|(own, pace)| (step(own.start)..step(own.end), pace - sound));
        let (parts, is_heavy) = (parts.collect_vec(), sound > 0.);
        let length = parts.iter().map(|own| own.0.len()).sum::<usize>();
        let heavy = if is_heavy { ranks.clone() } else { Vec::new() };
        (length >= FEWEST).then(|| Turn { ranks, parts, error: error(length), heavy })
    }

    /// The standard deviation of how far the other ranks' loads have moved apart in its steps, less their scatter. Where
    /// few other steps show that, all that they differ by counts.
    pub fn drift_beside(&self, turn: &Turn) -> f64 {
        let (others, steps) = (self.loads.others(&turn.ranks), turn.steps());
        let others = others.iter().map(|&rank| &self.loads.0[rank]).collect_vec();
        if others.len() < FEWEST {
            return 0.;
        }
        // From one step to the next, a drift hardly shows beside the scatter.
        let scatter = |own: &&Vec<f64>| mean(own.windows(2).map(|it| (it[1] - it[0]).powi(2) / 2.));
        let scatter = quantile(others.iter().map(scatter), 0.5);
        let spread = |each: Vec<f64>, counts: &[usize]| {
            let by_scatter = counts.iter().map(|&count| scatter / count as f64).sum::<f64>();
            (sound_spread(each).powi(2) - by_scatter).max(0.).sqrt()
        };
        let level = |own: &&Vec<f64>| mean(own[steps.clone()].iter().copied());
        let of_levels = spread(others.iter().map(level).collect(), &[steps.len()]);
        let moves = others.iter().map(|own| level(own) - mean(beside(own, &steps)));
        match others[0].len() - steps.len() {
            rest if rest < SPELL_STEPS as usize => of_levels,
            rest => of_levels.min(spread(moves.collect(), &[steps.len(), rest])),
        }
    }

    /// The spell around the `suspect` steps of some ranks, with all ranks that rose alike in it. Only some ascending
    /// `steps` count.
    pub fn spell(
        &self,
        ranks: Vec<usize>,
        steps: &[usize],
        is_suspect: impl Fn(usize) -> bool + Copy,
    ) -> Option<Turn> {
        let turn = self.spell_of(ranks, steps, is_suspect)?;
        let (within, other): (Vec<_>, Vec<_>) =
            steps.iter().partition(|step| turn.steps().contains(step));
        let has_risen = |own: &Vec<f64>| {
            let within = mean(within.iter().map(|&&step| own[step]));
            // The other steps may have further spells.
            let other = if other.is_empty() {
                0.
            } else {
                quantile(other.iter().map(|&&step| own[step]), 0.5)
            };
            let rise = within - if turn.heavy.is_empty() { 0. } else { other };
            (turn.rise() / ALIKE..=turn.rise() * ALIKE).contains(&rise)
                && within - other >= turn.rise() / 2.
                && rise * rise * turn.steps().len() as f64 >= RUN_SQUARES * self.variance
        };
        let risen = self.loads.0.iter().positions(has_risen);
        self.spell_of(risen.merge(turn.ranks.clone()).dedup().collect(), steps, is_suspect)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn ends_between_those_of_the_grid_are_found() {
        let values = Vec::from_iter((0..5_000).map(|at| f64::from((1_203..3_707).contains(&at))));
        let found = super::segments(&values, 50.);
        assert_eq!(found, [(0..1_203, 0.), (1_203..3_707, 1.), (3_707..5_000, 0.)]);
    }
}

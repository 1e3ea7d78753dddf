//! Finds in one rank's steps the stretch in which it was slow, and the steps in which it stalled.
//!
//! What work should take is its peers' in the same step, times the rank's usual share of that. So
//! neither a heavy step nor a larger part of the problem is a stall.

use std::ops::Range;

use ripplecast_tile::RegionId;
use ripplecast_trace::RankId;

use super::grid::{Column, Epoch, Grid, Peers, middle_and_deviation, quantile};

/// A slow rank computes at least this much longer than its peers, for at least so many steps.
const SLOW_SHARE: f32 = 0.03;
const SLOW_STEPS: usize = 3;
/// A stall takes at least this share of a usual step.
const STALL_SHARE: f32 = 0.03;
/// How many standard deviations of the noise a stall, or a slow stretch's mean, stands out by.
const NOISE_DEVIATIONS: f32 = 6.;
/// How many of the ranks' own a slow rank stands out by.
const SPREAD_DEVIATIONS: f32 = 4.;
/// A region is named if it has this much of a slow rank's excess.
const ONE_REGION: f32 = 0.9;

/// One rank's work in one region and step ran long.
#[derive(Clone, Copy, Debug)]
pub(super) struct Hit {
    pub rank: RankId,
    pub column: Column,
    /// An index into its group's steps.
    pub step: usize,
    pub own_ns: f32,
    pub excess_ns: f32,
}

#[derive(Clone, Debug)]
pub(super) struct SlowStretch {
    pub rank: RankId,
    pub steps: Range<usize>,
    /// `None` if it is slow in several.
    pub region: Option<RegionId>,
    /// What its peers compute there, and how much more it does.
    pub peers_ns: f64,
    pub excess_ns: f64,
}

pub(super) struct Series<'a> {
    pub epoch: &'a Epoch,
    pub grid: &'a Grid,
    pub peers: &'a Peers,
    pub usual_step_ns: f32,
    pub track: usize,
    pub rank: RankId,
}

impl Series<'_> {
    pub fn examine(&self, hits: &mut Vec<Hit>) -> Option<SlowStretch> {
        let Self { grid, peers, track, .. } = *self;
        let least_ns = STALL_SHARE * self.usual_step_ns;
        for (&column, cells) in grid.columns.iter().filter(|(column, _)| column.is_fixed) {
            let long = grid.series(cells, track).enumerate().filter(|&(_, ns)| ns > least_ns);
            hits.extend(long.map(|(step, ns)| self.hit(column, step, ns, ns)));
        }
        let own = grid.series(&grid.totals, track).zip(&peers.totals);
        let shares: Vec<_> = own.map(|(ns, &level)| ns / level.max(1.)).collect();
        let slow = self.slow_steps(&shares);
        let (inside, outside) = (0..grid.steps).partition::<Vec<_>, _>(|step| slow.contains(step));
        for steps in [inside, outside] {
            self.add_hits(&shares, &steps, hits);
        }
        (!slow.is_empty()).then(|| self.stretch(slow)).flatten()
    }

    fn hit(&self, column: Column, step: usize, own_ns: f32, excess_ns: f32) -> Hit {
        Hit { rank: self.rank, column, step: self.epoch.steps.start + step, own_ns, excess_ns }
    }

    /// Empty if there are none.
    fn slow_steps(&self, shares: &[f32]) -> Range<usize> {
        let Peers { noise, spread, .. } = *self.peers;
        let least = SLOW_SHARE.max(SPREAD_DEVIATIONS * spread);
        // Each step votes, and no stall outvotes the steps around it.
        let best = |bar: f32| {
            let reach = bar.max(2. * noise);
            highest_sum(shares.iter().map(|share| (share - 1. - bar).clamp(-reach, reach)))
        };
        let excess = |steps: &Range<usize>| quantile(&mut shares[steps.clone()].to_vec(), 0.5) - 1.;
        let mut steps = best(least * 0.6);
        let first = excess(&steps);
        if first >= least {
            steps = best(first / 2.);
        }
        let (level, count) = (excess(&steps), steps.len());
        let raised = shares[steps.clone()].iter().filter(|&&share| share - 1. > level / 2.).count();
        let is_clear = level > NOISE_DEVIATIONS * noise;
        let like =
            |step: &usize| !steps.contains(step) && (shares[*step] - 1. - level).abs() < level / 3.;
        // Stalls that come often are next to each other now and then.
        let is_chance = is_clear
            && (8 * raised < 7 * count || 4 * (0..shares.len()).filter(like).count() > count);
        let stands_out =
            level >= least && level * (count as f32).sqrt() > 1.25 * NOISE_DEVIATIONS * noise;
        if count < SLOW_STEPS || !stands_out || is_chance {
            return 0..0;
        }
        // Noise, and the first step's own ways, fray the ends.
        let frayed = |rest: usize| !is_clear && 8 * rest <= count;
        let start = if frayed(steps.start) { 0 } else { steps.start };
        start..if frayed(shares.len() - steps.end) { shares.len() } else { steps.end }
    }

    fn stretch(&self, steps: Range<usize>) -> Option<SlowStretch> {
        let Self { grid, peers, track, .. } = *self;
        // What its peers compute, and its excess without its stalls.
        let sums = |cells: &[f32], levels: &[f32]| {
            let pairs = steps.clone().map(|step| (grid.cell(cells, track, step), levels[step]));
            let (share, rest_ns) = usual(pairs.clone());
            let peers_ns: f64 = pairs.map(|(_, level)| f64::from(level)).sum();
            (peers_ns, f64::from(share - 1.) * peers_ns + f64::from(rest_ns) * steps.len() as f64)
        };
        let (all, none) = (sums(&grid.totals, &peers.totals), vec![0.; grid.steps]);
        let regions =
            grid.columns.iter().filter(|(column, _)| !column.is_fixed).map(|(column, cells)| {
                (column.region, sums(cells, peers.columns.get(column).unwrap_or(&none)))
            });
        let (region, most) = regions.max_by(|a, b| a.1.1.total_cmp(&b.1.1))?;
        let is_alone = (most.1 / all.1 - 1.).abs() <= f64::from(1. - ONE_REGION);
        let (region, (peers_ns, excess_ns)) =
            if is_alone { (Some(region), most) } else { (None, all) };
        let steps = self.epoch.steps.start + steps.start..self.epoch.steps.start + steps.end;
        (all.0 > 0. && excess_ns > 0.).then_some(SlowStretch {
            rank: self.rank,
            steps,
            region,
            peers_ns,
            excess_ns,
        })
    }

    /// Among steps in which the rank goes at one pace.
    fn add_hits(&self, shares: &[f32], steps: &[usize], hits: &mut Vec<Hit>) {
        let Self { grid, peers, track, .. } = *self;
        let (share, noise) =
            middle_and_deviation(&mut Vec::from_iter(steps.iter().map(|&step| shares[step])));
        // Stalls in most steps leave the rank no pace of its own to go by.
        let is_hidden = share - 1.
            > NOISE_DEVIATIONS * peers.noise.max(peers.spread).max(SLOW_SHARE)
            && steps.iter().any(|&step| shares[step] - 1. < (share - 1.) / 4.);
        let (share, noise) = if is_hidden { (1., 0.) } else { (share, noise) };
        let least = NOISE_DEVIATIONS * noise.max(peers.noise * share);
        let over = |&step: &usize| {
            let level = peers.totals[step].max(1.);
            let (excess_ns, least_ns) = (
                (shares[step] - share) * level,
                (least * level).max(STALL_SHARE * self.usual_step_ns),
            );
            (excess_ns > least_ns).then_some((step, excess_ns))
        };
        let long: Vec<_> = steps.iter().filter_map(over).collect();
        if long.is_empty() {
            return;
        }
        let quiet =
            steps.iter().filter(|step| long.binary_search_by_key(*step, |own| own.0).is_err());
        for (column, cells) in grid.columns.iter().filter(|(column, _)| !column.is_fixed) {
            let levels = peers.columns.get(column);
            let pair =
                |step: usize| (grid.cell(cells, track, step), levels.map_or(0., |own| own[step]));
            let mut pace = None;
            for &(step, total_ns) in long.iter().filter(|(step, ns)| pair(*step).0 > ns / 8.) {
                let (share, rest_ns) =
                    *pace.get_or_insert_with(|| usual(quiet.clone().map(|&step| pair(step))));
                let (own_ns, level) = pair(step);
                let excess_ns = own_ns - share * level - rest_ns;
                // Without marks the first step holds start-up, whose work comes in no other.
                let is_start_up = || {
                    self.epoch.steps.start + step == 0
                        && grid.series(cells, track).skip(1).all(|ns| ns == 0.)
                };
                if excess_ns > total_ns / 8. && !is_start_up() {
                    hits.push(self.hit(*column, step, own_ns, excess_ns));
                }
            }
        }
    }
}

/// From a rank's work and its peers' in some steps: its usual share of theirs, and what it usually
/// does beyond that, as in work that they lack.
fn usual(pairs: impl Iterator<Item = (f32, f32)> + Clone) -> (f32, f32) {
    let shared = pairs.clone().filter(|&(_, level)| level > 0.);
    let mut shares = Vec::from_iter(shared.map(|(ns, level)| ns / level));
    let share = if shares.is_empty() { 1. } else { quantile(&mut shares, 0.5) };
    (share, quantile(&mut Vec::from_iter(pairs.map(|(ns, level)| ns - share * level)), 0.5).max(0.))
}

/// The consecutive values with the highest sum, by Kadane's algorithm.
fn highest_sum(values: impl Iterator<Item = f32>) -> Range<usize> {
    let (mut best, mut start, mut sum) = ((0., 0..0), 0, 0.);
    for (at, value) in values.enumerate() {
        sum += value;
        if sum <= 0. {
            (start, sum) = (at + 1, 0.);
        } else if sum > best.0 {
            best = (sum, start..at + 1);
        }
    }
    best.1
}

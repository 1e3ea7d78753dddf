//! Chooses between the table's entries and a turn of the same ranks, by what each leaves unexplained.
//!
//! Each reading is taken off the ranks' cells. What remains should move as the loads of their sound peers do, so its
//! measure is the sum of its squared surprises. A reading may take too much as well as too little.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::DEVIATIONS;
use ripplecast_sim::loss::{Delay, TimeKind};
use ripplecast_trace::RankId;

use super::case::Case;
use super::cells::{Cells, ratio};
use super::change_points::{Turn, mean};
use super::suspects::{Entries, Suspect};
use super::thresholds::DENSE_SHARE;

/// Any run of steps in a reading must explain as much as a cell does that just stands out.
pub(super) const RUN_SQUARES: f64 = DEVIATIONS * DEVIATIONS;

/// What some of the table's entries say of a turn's ranks.
#[derive(Default)]
pub(super) struct Rival {
    /// By the places of a rank and a step among the cells, the time that its delays take off.
    taken_ns: BTreeMap<(usize, usize), f64>,
    /// The cells that have a delay of their own. That also takes off their scatter, which is no loss.
    single: BTreeSet<(usize, usize)>,
    /// The time of its levels, from a cell of the median peer's length.
    levels_ns: BTreeMap<(usize, usize), f64>,
    /// A level holds beneath a turn, and delays hold in its place.
    is_level: bool,
    /// What it must explain to be worth its words.
    squares: f64,
    /// Whether it stays, if that is not for the cells to say.
    stays: Option<bool>,
}

impl Rival {
    /// Turns that were chosen earlier. They have all that their ranks lost in their steps.
    pub fn earlier(turned: &[Suspect], cells: &Cells) -> Self {
        let each = turned.iter().flat_map(|it| {
            let ranks = it.ranks.iter().filter_map(|rank| cells.ranks.binary_search(rank).ok());
            let steps = it.line.phases().into_iter().flatten().filter_map(|it| cells.step(it));
            ranks.cartesian_product(steps.collect_vec())
        });
        let above = |at @ (rank, step): (usize, usize)| {
            (at, cells.spent_ns[rank][step] - cells.medians_ns[rank][step])
        };
        Self { taken_ns: each.map(above).collect(), stays: Some(true), ..Self::default() }
    }

    /// It stays or not, whatever the cells say.
    pub fn settled(self, stays: bool) -> Self {
        Self { stays: Some(stays), ..self }
    }

    /// The steps of a rank that it takes from a turn.
    pub fn steps_of(&self, rank: usize) -> impl Iterator<Item = usize> {
        let own = self.taken_ns.range((rank, 0)..(rank + 1, 0));
        own.filter(|_| !self.is_level).map(|(&(_, step), _)| step)
    }

    /// Takes delays of one rank.
    fn add<'a>(
        &mut self,
        cells: &Cells,
        rank: usize,
        delays: impl Iterator<Item = (&'a Delay, u32)>,
    ) {
        for (delay, phase) in delays {
            let Some(step) = cells.step(phase) else { continue };
            // The steps of a stretch all lose the same share.
            let own_ns = delay.excesses_ns().nth((phase - delay.phases.start().0) as usize);
            let beyond_ns = own_ns.unwrap_or(0) - delay.step_ns();
            let share = delay.excess_ns as f64 / delay.spent.ns.max(1) as f64;
            *self.taken_ns.entry((rank, step)).or_default() +=
                delay.step_ns() as f64 + share * beyond_ns as f64;
            self.single.extend((delay.steps() == 1).then_some((rank, step)));
        }
    }
}

/// Whether it is in the cells.
fn is_seen(delay: &Delay) -> bool {
    delay.column.kind == TimeKind::Compute && delay.reference.ns > 0
}

impl Case<'_> {
    /// A rank's delays of its own work in a suspect's steps, once for each of those.
    fn delays_in<'s>(
        &'s self,
        Suspect { line, entries, .. }: &'s Suspect,
        rank: RankId,
    ) -> impl Iterator<Item = (&'s Delay, u32)> + Clone {
        let most_ns = match *entries {
            Entries::Levels { with_delays_ns } => with_delays_ns,
            _ => i64::MAX,
        };
        let own = self.table.delays_of(rank).iter();
        let own = own.filter(move |it| !it.column.kind.is_call() && it.step_ns() < most_ns);
        let each =
            own.flat_map(|it| (it.phases.start().0..=it.phases.end().0).map(move |at| (it, at)));
        each.filter(|it| line.has(it.1))
    }

    /// Whether nearly all of a suspect's delays on some of its ranks are in their cells.
    pub(super) fn is_in_cells(&self, suspect: &Suspect, ranks: &[RankId]) -> bool {
        let all = ranks.iter().flat_map(|&rank| self.delays_in(suspect, rank)).map(|it| it.0);
        let seen_ns = all.clone().filter(|it| is_seen(it)).map(Delay::step_ns).sum::<i64>();
        seen_ns as f64 >= DENSE_SHARE * all.map(Delay::step_ns).sum::<i64>() as f64
    }

    /// A suspect of delays.
    pub(super) fn rival(&self, suspect: &Suspect, cells: &Cells, turn: &Turn) -> Rival {
        let mut rival = Rival::default();
        let own =
            turn.ranks.iter().filter(|&&at| suspect.ranks.binary_search(&cells.ranks[at]).is_ok());
        for &at in own.clone() {
            rival.add(
                cells,
                at,
                self.delays_in(suspect, cells.ranks[at]).filter(|it| is_seen(it.0)),
            );
        }
        let is_read =
            |run: &&RangeInclusive<u32>| (*run).clone().any(|it| cells.step(it).is_some());
        rival.squares += RUN_SQUARES * suspect.line.phases().iter().filter(is_read).count() as f64;
        let meets = rival.taken_ns.keys().any(|(_, step)| turn.steps().contains(step));
        let is_weighed =
            meets && self.is_in_cells(suspect, &own.map(|&at| cells.ranks[at]).collect_vec());
        Rival { stays: (!is_weighed).then_some(true), ..rival }
    }

    /// The levels of some of a turn's ranks, with the delays that `suspects` of levels have.
    pub(super) fn levels_as_rival(
        &self,
        (cells, ranks): (&Cells, &[usize]),
        suspects: &[&Suspect],
        stays: Option<bool>,
    ) -> Rival {
        let mut rival = Rival { is_level: true, stays, ..Rival::default() };
        for (at, rank) in ranks.iter().map(|&at| (at, cells.ranks[at])) {
            let levels = self.table.levelled_steps(self.plan, rank).into_iter();
            for (level, held) in levels.filter(|it| it.0.column.kind == TimeKind::Compute) {
                let summed = self.table.phases_of(self.plan, level);
                let count = summed.iter().map(|it| it.end().0 + 1 - it.start().0).sum::<u32>();
                let phases = self.table.phases_beneath(self.plan, level).into_iter();
                let phases = phases.filter(|phase| held.iter().any(|it| it.contains(phase)));
                for step in phases.filter_map(|phase| cells.step(phase.0)) {
                    *rival.levels_ns.entry((at, step)).or_default() +=
                        level.excess_ns as f64 / f64::from(count.max(1));
                }
            }
            for suspect in suspects.iter().filter(|it| it.ranks.binary_search(&rank).is_ok()) {
                rival.add(cells, at, self.delays_in(suspect, rank).filter(|it| is_seen(it.0)));
            }
        }
        let parts = [&rival.levels_ns, &rival.taken_ns].into_iter().filter(|it| !it.is_empty());
        rival.squares = RUN_SQUARES * parts.count() as f64;
        rival
    }
}

/// If a turn is the better reading, it gives for each rival whether that stays beside it.
///
/// Under an even load, a sound rank keeps its peers' pace. Otherwise it may keep any, and the turn has passed a test of
/// its own, so that it needs a lead only to replace anything.
pub(super) fn staying(
    cells: &Cells,
    turn: &Turn,
    rivals: &[Rival],
    is_even: bool,
) -> Option<Vec<bool>> {
    let loads = cells.ratios();
    let others = loads.others(&turn.ranks);
    let (yardstick, sound) = (loads.yardstick(&others)?, loads.by_step(&others, |all| mean(all)));
    let unexplained = |with_turn: bool, stays: &[bool]| {
        let kept = || rivals.iter().zip(stays).filter(|it| *it.1).map(|it| it.0);
        let of_rank = |&rank: &usize| {
            let (mut left_ns, mut rises) = (cells.spent_ns[rank].clone(), vec![0.; sound.len()]);
            turn.parts.iter().filter(|_| with_turn).for_each(|it| rises[it.0.clone()].fill(it.1));
            for rival in kept() {
                let own = rival.taken_ns.range((rank, 0)..(rank + 1, 0));
                own.for_each(|(&(_, step), ns)| left_ns[step] -= ns);
                rival.steps_of(rank).for_each(|step| rises[step] = 0.);
            }
            // A stall is measured from the level, and shows nothing of what lay beneath it.
            let is_stall =
                |step: usize| kept().any(|it| !it.is_level && it.single.contains(&(rank, step)));
            for (rival, &stays) in rivals.iter().zip(stays) {
                let own = rival.levels_ns.range((rank, 0)..(rank + 1, 0));
                for (&(_, step), ns) in own.filter(|it| stays || is_stall(it.0.1)) {
                    let median_ns = cells.medians_ns[rank][step];
                    rises[step] += libm::log(ratio(median_ns + ns, median_ns));
                }
            }
            let left = itertools::izip!(left_ns, &cells.medians_ns[rank], rises, &sound);
            let left = left.map(|(ns, &median_ns, rise, sound)| {
                libm::log(ratio(ns, median_ns)) - rise - sound
            });
            let left = left.collect_vec();
            let pace = if is_even { 0. } else { mean(left.iter().copied()) };
            yardstick(left.into_iter().map(|own| own - pace).collect())
        };
        turn.ranks.iter().map(of_rank).sum::<f64>()
            + kept().map(|it| it.squares + it.single.len() as f64).sum::<f64>()
    };
    let mut stays = rivals.iter().map(|rival| rival.stays == Some(true)).collect_vec();
    let mut least = unexplained(true, &stays);
    for at in rivals.iter().positions(|rival| rival.stays.is_none()) {
        stays[at] = true;
        let with = unexplained(true, &stays);
        (stays[at], least) = (with <= least, with.min(least));
    }
    let replaces = rivals.iter().zip(&stays).any(|(rival, stays)| !stays && rival.squares > 0.);
    // Where both explain about as much, the table's is the closer reading.
    let lead = match is_even {
        true => RUN_SQUARES * turn.parts.len().min(2) as f64 + DEVIATIONS,
        // A turn may show in peaks more than in squares, and then need not explain more than those can show.
        false if replaces => {
            let (steps, count) = (turn.steps(), sound.len());
            let middle = turn.rise() * steps.len() as f64 / count as f64;
            let alone =
                (0..count).map(|step| turn.rise() * f64::from(steps.contains(&step)) - middle);
            (2. * RUN_SQUARES)
                .min(turn.ranks.len() as f64 * yardstick(alone.collect()) / DEVIATIONS)
        }
        false => -RUN_SQUARES,
    };
    (least + lead < unexplained(false, &vec![true; rivals.len()])).then_some(stays)
}

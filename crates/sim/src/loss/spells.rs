//! The steps in which a rank has more to do than the others, where no delay says so.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_tile::{GraphPlan, Phase};
use ripplecast_trace::RankId;

use super::column::TimeKind;
use super::entries::{Delay, Level};
use super::stats::median;
use super::table::LossTable;
use super::thresholds::{FEWEST, LEAST_SHARE};
use crate::scenario::select::overlaps;

/// A lull is judged with those within so many steps.
const NEAR_STEPS: u32 = 4;

impl LossTable {
    /// Each of a rank's levels, with the ascending stretches of steps in which it holds. A level that would not
    /// stand out by itself, or shows in too few other steps, has those of the largest. For a rank without steps it is the whole run.
    pub fn levelled_steps(
        &self,
        plan: &GraphPlan,
        rank: RankId,
    ) -> Vec<(&Level, Vec<RangeInclusive<Phase>>)> {
        let levels = self.levels_of(rank);
        let Some(largest) = levels.iter().max_by_key(|it| it.excess_ns) else { return Vec::new() };
        let main = self.stretches(plan, largest);
        let each = levels.iter().map(|level| {
            let own = self.stretches(plan, level);
            // A region that few steps run has too few lulls to say where its level holds.
            let is_within = |all, phase: Phase| overlaps(all, &(phase..=phase));
            let shows_beyond = || {
                let held = self.phases_of(plan, level);
                let phases = held.iter().flat_map(|it| it.start().0..=it.end().0).map(Phase);
                phases.filter(|&it| is_within(&own, it) && !is_within(&main, it)).count() >= FEWEST
                    || own
                        .iter()
                        .all(|it| is_within(&main, *it.start()) && is_within(&main, *it.end()))
            };
            let is_own = own == main || self.stands_alone(level) && shows_beyond();
            (level, if is_own { own } else { main.clone() })
        });
        each.collect()
    }

    /// Where a level does not hold, all that its rank lost is a delay.
    pub(super) fn free_stalls_of_levels(&mut self, plan: &GraphPlan) {
        let mut more = Vec::new();
        for at in 0..self.levels.len() {
            let level @ &Level { rank, column, .. } = &self.levels[at];
            if level.lulls.len() < FEWEST {
                continue;
            }
            let (held, least_ns) = (self.stretches(plan, level), self.peers_of(rank).least_ns);
            let is_free = |it: &Delay| {
                it.column == column
                    && plan.step_of(it.phase).is_some()
                    && it.steps() == 1
                    && !overlaps(&held, &it.phases)
            };
            let is_stall =
                |it: &Delay| is_free(it) && !self.kept_up(level, it) && it.level_ns >= least_ns;
            let (mut stalls, lulls): (Vec<_>, Vec<_>) =
                level.lulls.iter().cloned().partition(is_stall);
            self.levels[at].lulls = lulls;
            let first = self.delays.partition_point(|it| it.rank < rank);
            let own = self.delays[first..].iter_mut().take_while(|it| it.rank == rank);
            for delay in own.filter(|it| is_free(it)).chain(&mut stalls) {
                delay.excess_ns += std::mem::take(&mut delay.level_ns);
            }
            more.extend(stalls);
        }
        if !more.is_empty() {
            self.delays.extend(more);
            self.index_delays();
        }
    }

    /// Whether a level adds more to a step than any sound peer lies above the others.
    pub fn stands_alone(&self, level: &Level) -> bool {
        let peers = self.peers_of(level.rank);
        let share = self.level_in_a_step_ns(level) as f64 / peers.step_ns.max(1) as f64;
        let is_below = |rank: &RankId| {
            self.paces[rank.index()].ratio().is_none_or(|ratio| ratio - 1. < share)
                || self.slow.binary_search(rank).is_ok()
        };
        level.column.kind == TimeKind::Compute
            && share >= LEAST_SHARE
            && peers.ranks.iter().all(is_below)
    }

    /// Whether a rank was no further above its peers in a lull than they scatter, nor in those around it
    /// together. A stall of all ranks lowers a level's share, but not its time.
    fn kept_up(&self, level: &Level, lull: &Delay) -> bool {
        let share =
            (level.excess_ns as f64 / level.spent.ns.max(1) as f64 / 2.).min(self.bound.share);
        (lull.level_ns as f64) < share * lull.spent.ns as f64
            && 2 * lull.level_ns < self.level_in_a_step_ns(level)
            && {
                let [first, end] =
                    [lull.phase.0.saturating_sub(NEAR_STEPS), lull.phase.0 + NEAR_STEPS + 1]
                        .map(|at| level.lulls.partition_point(|it| it.phase.0 < at));
                let shares = level.lulls[first..end]
                    .iter()
                    .map(|it| it.level_ns as f64 / it.spent.ns.max(1) as f64);
                median(shares) < LEAST_SHARE.max(self.bound.share / ((end - first) as f64).sqrt())
            }
    }

    /// What is left of a level in a step that lies clearly below it. It has no excess if the rank kept up.
    pub fn lull_in(&self, level: &Level, phase: Phase) -> Option<Delay> {
        let lull = &level.lulls[level.lulls.binary_search_by_key(&phase, |it| it.phase).ok()?];
        let excess_ns = if self.kept_up(level, lull) { 0 } else { lull.level_ns };
        Some(Delay { excess_ns, ..lull.clone() })
    }

    /// The rank's steps, without the spells in which it kept its peers' pace despite this level.
    fn stretches(&self, plan: &GraphPlan, level: &Level) -> Vec<RangeInclusive<Phase>> {
        let group = plan.group_of(level.rank);
        if !self.peers_of(level.rank).has_steps {
            return vec![group.phases()];
        }
        let (first, last) = (group.phase_at(0), group.phase_at(group.steps.len() - 1));
        if level.lulls.len() < FEWEST {
            return vec![first..=last];
        }
        let kept_up = level.lulls.iter().filter(|lull| self.kept_up(level, lull));
        let kept_up = BTreeSet::from_iter(kept_up.map(|lull| lull.phase));
        // Scatter hides some lulls, so at either end they need only outnumber the other steps.
        let beyond = |phases: &[Phase]| {
            let leads = phases.iter().scan(0, |lead, phase| {
                *lead += if kept_up.contains(phase) { 1 } else { -1 };
                Some(*lead)
            });
            let (lead, count) = leads.zip(1usize..).max()?;
            phases.get(count).copied().filter(|_| lead >= FEWEST as i32)
        };
        // A stall does not show whether the level lay beneath it.
        let stalls = self
            .delays_of(level.rank)
            .iter()
            .filter(|it| it.column == level.column && it.steps() == 1);
        let stalls = BTreeSet::from_iter(stalls.map(|it| it.phase));
        let mut phases = self.phases_beneath(plan, level);
        let is_amid_lulls =
            |at: u32| [at - 1, at + 1].iter().all(|&it| kept_up.contains(&Phase(it)));
        phases.retain(|it| {
            kept_up.contains(it)
                || !(stalls.contains(it)
                    || is_amid_lulls(it.0) && self.lull_in(level, *it).is_some())
        });
        let mut first = beyond(&phases).unwrap_or(first);
        phases.retain(|&phase| phase >= first);
        let last = beyond(&phases.iter().rev().copied().collect_vec()).unwrap_or(last);
        phases.retain(|&phase| first < phase && phase < last);
        let mut stretches = Vec::new();
        let lulls = phases.chunk_by(|one, next| kept_up.contains(one) && kept_up.contains(next));
        for lull in lulls.filter(|lull| lull.len() >= FEWEST) {
            stretches.push(first..=Phase(lull[0].0 - 1));
            first = Phase(lull[lull.len() - 1].0 + 1);
        }
        stretches.push(first..=last);
        stretches
    }
}

//! How large a loss must be for `why` and `stalls` to show it. Bounds decide nothing about what is true.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::{DEVIATIONS, ERRORS, FEWEST, MOST_SCATTER};
use ripplecast_sim::loss::{Column, Delay, LossTable, StepReference, TimeKind};
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::RankId;

use crate::answer::GainDoubt;
use crate::incident::{Entry, Incident, by_rank};
use crate::rhythm::{Rhythm, least_ns, notable_ns};
use crate::stats::median_ns;
use crate::{Run, Summary};

/// A loss is notable at so many times what the median rank loses at worst.
const HICCUPS: i64 = 3;
/// A step is not healthy once it lost one part in so many, whatever the machine's hiccups.
const ASKED_PARTS: i64 = 8;
/// What all steps but one in so many lose is the job's routine, whichever rank loses it.
const ROUTINE_PARTS: usize = 5;
/// The graph's build seeks no partner for a shorter excess in a call, so it may well be a wait.
const UNTOLD_WAIT_NS: i64 = 50_000;
/// Slow calls last if they come again within so many steps. Those of several ranks may be a coupling's,
/// which not every step has.
const NEAR_STEPS: u32 = 2;
const FAR_STEPS: u32 = 16;
/// Five deviations, as a multiple of the table's bound.
const MARGIN: f64 = 5. / DEVIATIONS;
/// Two losses are of one kind unless one is so many times the other.
pub(crate) const OTHER_KIND: f64 = 2.5;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Bounds {
    /// The least gain that makes an origin.
    pub notable_ns: i64,
    /// Nearly every step has a rank that is so far above its peers.
    pub routine_ns: i64,
    /// The same where the slow ranks keep up.
    pub moving_ns: i64,
    /// That of a step outside any stretch of long steps.
    pub single_ns: i64,
    /// What replaces `notable_ns` in a stretch of long steps. A loss that lasts is no hiccup.
    lasting_ns: i64,
}

/// What nearly all of some steps' losses reach.
pub(crate) fn routine_ns(mut losses_ns: Vec<i64>) -> i64 {
    match losses_ns.len() {
        ..=ROUTINE_PARTS => 0,
        count => (*losses_ns.select_nth_unstable(count / ROUTINE_PARTS).1).max(0),
    }
}

impl Bounds {
    pub fn new(summary: &Summary, table: &LossTable) -> Self {
        let (usual_ns, group) = (summary.lengths.usual_ns, summary.group());
        // Calls also overrun in the wake of one stall and on a slower network, but hiccups strike anywhere.
        let worst_ns = |rank: RankId| {
            let all =
                table.delays_of(rank).iter().filter(|it| group.step_index(it.phase).is_some());
            let has_hiccups = all.clone().any(|delay| !delay.column.kind.is_call());
            all.map(Delay::step_ns).max().filter(|_| has_hiccups)
        };
        let ranks = summary.plan.group_ranks(summary.group_index);
        let hiccup_ns = median_ns(ranks.map(|rank| worst_ns(rank).unwrap_or(0)));
        let steps = group.steps.len().max(1) as i64;
        let slow = table
            .slow_ranks()
            .into_iter()
            .filter(|&rank| summary.plan.group_of(rank) == group && table.peers_of(rank).has_steps);
        let slowest_ns = slow
            .map(|rank| {
                table.levels_of(rank).iter().map(|level| level.excess_ns).sum::<i64>() / steps
            })
            .max()
            .unwrap_or(0);
        let largest_ns = |step: usize| {
            let delays =
                table.delays_in(group.phase_at(step)).filter(|it| it.column.kind.is_compute());
            by_rank(delays.map(Entry::Delay)).into_values().max().unwrap_or(0)
        };
        let single_ns = (HICCUPS * hiccup_ns).clamp(least_ns(usual_ns), notable_ns(usual_ns));
        let moving_ns = routine_ns((0..group.steps.len()).map(largest_ns).collect());
        Self {
            notable_ns: single_ns,
            single_ns,
            lasting_ns: least_ns(usual_ns),
            routine_ns: moving_ns.max(slowest_ns),
            moving_ns,
        }
    }

    /// Those for one of the group's steps.
    pub fn in_step(self, summary: &Summary, step: usize) -> Self {
        match summary.lengths.is_in_stretch(step) {
            true => Self { notable_ns: self.lasting_ns, ..self },
            false => self,
        }
    }

    /// Those for a step that is asked about. A hiccup is no origin, but a short step that it made clearly
    /// longer is not healthy.
    pub fn when_asked(self, summary: &Summary, step: usize) -> Self {
        let notable_ns =
            self.notable_ns.min(summary.lengths.usual_ns / ASKED_PARTS).max(self.lasting_ns);
        Self { notable_ns, ..self }.in_step(summary, step)
    }

    /// Whether a loss stands out from one that nearly all steps have.
    pub fn is_beyond(&self, routine_ns: i64, ns: i64) -> bool {
        ns >= self.notable_ns + routine_ns + routine_ns / 2
    }
}

impl Entry<'_> {
    /// Whether a loss that lies mostly in it only just passes the ranks' scatter, as some cell of many does by chance.
    /// One that its rank has again and again is no chance.
    pub fn is_marginal(self, table: &LossTable, lost_ns: i64) -> bool {
        let share = (MARGIN * table.bound.share).min(DEVIATIONS * MOST_SCATTER);
        let is_rare = |delay: &Delay| {
            let alike = table.delays_of(delay.rank).iter().filter(|it| it.column == delay.column);
            (alike.take(FEWEST).map(Delay::steps).sum::<u32>() as usize) < FEWEST
        };
        matches!(self, Self::Delay(delay) if is_rare(delay))
            && (lost_ns as f64) < share * self.reference_ns() as f64
    }
}

/// Whether all that a delay's rank lost in its column lies in one short stretch that only just passes the scatter, as a
/// few high draws in a row do.
pub(crate) fn may_be_high_draws(table: &LossTable, delay: &Delay) -> bool {
    let alike = table.delays_of(delay.rank).iter().filter(|it| it.column == delay.column);
    let alike = alike.take(FAR_STEPS as usize).collect_vec();
    let sum = |of: fn(&Delay) -> i64| alike.iter().map(|it| of(it)).sum::<i64>() as f64;
    let extent = alike[alike.len() - 1].phases.end().0 + 1 - alike[0].phases.start().0;
    let steps = sum(|it| it.steps().into());
    let share = MARGIN * table.bound.share * ERRORS / DEVIATIONS / steps.sqrt();
    steps >= FEWEST as f64
        && extent < FAR_STEPS
        && sum(|it| it.excess_ns) < share * sum(|it| it.reference.ns)
}

impl Incident<'_> {
    /// Whether it is twice what the table lets pass as scatter. Of many cells a few pass that by chance.
    pub fn is_clear(&self, table: &LossTable) -> bool {
        let share = (2. * table.bound.share).min(DEVIATIONS * MOST_SCATTER);
        self.size_ns() as f64 >= share * self.entries[0].reference_ns() as f64
    }

    /// Whether it is named though a replay gives nothing back: if it is clear, or its step is longer too.
    pub fn needs_no_gain(&self, summary: &Summary, table: &LossTable) -> bool {
        let step = summary.group().step_index(self.phase);
        self.is_clear(table)
            || step.is_some_and(|step| 3 * summary.lengths.excess_ns(step) >= self.size_ns())
    }

    /// Whether it is slow calls that no rank stands behind. A rank does not freeze in one call after
    /// another, the first step makes connections, and estimated clocks leave their errors in calls.
    pub fn is_network(&self, run: &Run, table: &LossTable) -> bool {
        let (summary, plan, size_ns) = (&run.summary, &run.summary.plan, self.size_ns());
        let group = &plan.groups[plan.group_at(self.phase)];
        // With such an error, a collective file call's waiting is taken for its work.
        let is_in_calls = |it: &Incident| {
            it.is_in_calls()
                || plan.clocks_are_estimated && it.entries[0].column().kind == TimeKind::Files
        };
        let largest_ns = |phase: Phase| {
            let known_ns = run.in_calls_ns.lock().get(&phase).copied();
            known_ns.unwrap_or_else(|| {
                let largest = Incident::all_in(table, phase).into_iter().find(is_in_calls);
                *run.in_calls_ns.lock().entry(phase).or_insert(largest.map(|it| it.size_ns()))
            })
        };
        let has_like = |phase: &Phase| {
            group.phases().contains(phase) && largest_ns(*phase).is_some_and(|ns| 8 * ns >= size_ns)
        };
        let near = if self.rank.is_some() { NEAR_STEPS } else { FAR_STEPS };
        let around = (self.phase.0.saturating_sub(near)..=self.phase.0 + near).map(Phase);
        let is_first = group.step_index(self.phase) == Some(0) && group.steps.len() >= FEWEST;
        let least_ns =
            if plan.clocks_are_estimated { notable_ns(summary.lengths.usual_ns) } else { 0 };
        is_in_calls(self)
            && (self.rank.is_none() && is_first
                || size_ns < least_ns.max(UNTOLD_WAIT_NS)
                || around.filter(has_like).nth(FEWEST - 1).is_some())
    }
}

impl Summary {
    /// Why a replay of this trace cannot show that slack absorbed a delay of some rank.
    pub(crate) fn gain_doubt(&self, table: &LossTable, rank: RankId) -> Option<GainDoubt> {
        let plan = &self.plan;
        let pauses = || {
            let mut columns = table
                .peers
                .iter()
                .flat_map(|it| table.columns_of(it.ranks[0]))
                .chain(table.columns_of(rank));
            columns.any(|column| column.kind == TimeKind::Polling)
                || plan.unmodelled.iter().any(|what| what.contains("pauses between polls"))
        };
        let doubts = [
            (table.peers_of(rank).master.is_some(), GainDoubt::TaskFarm),
            (plan.clocks_are_estimated, GainDoubt::Clocks),
            (pauses(), GainDoubt::Polling),
            (!plan.unmodelled.is_empty(), GainDoubt::Unmodelled),
            (plan.steps_are_found, GainDoubt::FoundSteps),
        ];
        doubts.into_iter().find_map(|(holds, doubt)| holds.then_some(doubt))
    }

    /// For the steps that have some columns which the usual step lacks: how much longer each is than the usual
    /// one of those that have the same.
    pub(crate) fn excess_among_like_ns(
        &self,
        table: &LossTable,
        has: impl Fn(Column) -> bool,
    ) -> BTreeMap<usize, i64> {
        let mut rare = BTreeMap::<_, BTreeSet<usize>>::new();
        for (column, steps) in
            table.rare_columns(&self.plan, self.group_index).filter(|it| has(it.0))
        {
            rare.entry(column).or_default().extend(steps.iter().map(|it| it.0));
        }
        let lacks =
            |like: &BTreeSet<_>| self.lengths.usual_step.is_some_and(|it| !like.contains(&it));
        let each = rare.into_values().filter(lacks).flat_map(|like| {
            let usual_ns =
                Rhythm::new(like.iter().map(|&it| self.lengths.value_ns(it)).collect()).usual_ns;
            like.into_iter().map(move |step| (step, self.lengths.value_ns(step) - usual_ns))
        });
        BTreeMap::from_iter(each.into_grouping_map().min())
    }

    /// Whether a rank without steps has too few pieces in each of some regions for any to be an ordinary one.
    pub(crate) fn runs_seldom(
        &self,
        table: &LossTable,
        rank: RankId,
        has: impl Fn(RegionId) -> bool,
    ) -> bool {
        let pieces = table.compute_of(rank).filter(|it| has(it.0)).map(|it| it.1.pieces as usize);
        self.plan.group_of(rank).steps.is_empty()
            && !self.plan.main_group().steps.is_empty()
            && pieces.max().is_some_and(|most| most < FEWEST)
    }

    /// How much longer than in the usual step the median rank works in a step of the group, in regions
    /// that it runs more often or that are heavy at a fixed period.
    pub(crate) fn more_work_ns(&self, table: &LossTable, step: usize) -> Vec<(StepReference, i64)> {
        let Some(usual) = self.lengths.usual_step else { return Vec::new() };
        let [phase, usual] = [step, usual].map(|step| self.group().phase_at(step));
        let usual = Vec::from_iter(table.references_in(&self.plan, usual));
        let more = table.references_in(&self.plan, phase).filter_map(|now| {
            let then = usual.iter().find(|it| (it.peers, it.column) == (now.peers, now.column));
            // A rank that waits longer polls more often.
            let counts = matches!(now.column.kind, TimeKind::Compute | TimeKind::Files);
            let more_ns = match then {
                None if now.column.kind.is_away() || now.column.kind == TimeKind::Polling => 0,
                None => now.usual.ns,
                Some(then) if counts && now.median.pieces > then.median.pieces => {
                    (then.median.piece_ns() * (now.median.pieces - then.median.pieces) as f64)
                        as i64
                }
                Some(_) => 0,
            };
            let rhythm_ns = then.map_or(0, |then| now.usual.ns - then.usual.ns);
            Some((now, more_ns.max(rhythm_ns))).filter(|&(_, ns)| ns > 0)
        });
        more.collect()
    }
}

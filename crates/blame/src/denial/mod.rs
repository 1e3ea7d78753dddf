//! Whether an answer may say that nothing was lost.
//!
//! The loss table compares a rank with its peers, and a step with the usual one. So it is blind to what most ranks
//! lose for most of the run, and how blind depends on how the run was cut into steps. [`Run::doubt`] measures what
//! is left. No answer says "no fault" or "healthy" unless it gives `None`.

mod outside;
mod pieces;
mod unproven;
mod words;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use itertools::Itertools;
use ripplecast_sim::SimError;
use ripplecast_sim::loss::{LossTable, PeerGroup, Slowdown, Surplus, TimeKind};
use ripplecast_tile::Phase;
use ripplecast_trace::{Nanos, RankId, Step};

use crate::answer::{Doubt, DoubtKind, Finding, Interval};
use crate::diagnose::LEAST_PARTS;
use crate::path::Piece;
use crate::{Mend, Result, Run, Summary, evidence};

/// A doubt names a region that holds all but one part in so many of it.
const REGION_PARTS: i64 = 5;

/// What an answer is about.
pub(crate) struct Scope {
    /// By step group.
    phases: Vec<Option<RangeInclusive<Phase>>>,
    /// How long they took.
    judged_ns: i64,
    /// `None` is the whole run.
    steps: Option<Interval>,
    /// For one step, the ranks on its critical path, each with its compute there. The others have slack.
    on_path: Option<BTreeMap<RankId, i64>>,
}

impl Scope {
    /// The steps with these numbers in all step groups, or else the whole run.
    pub fn of_job(summary: &Summary, steps: Option<Interval>, judged_ns: i64) -> Self {
        let phases = summary.plan.groups.iter().map(|group| match steps {
            Some(steps) => group.phases_of(Step(steps.first), Step(steps.last)),
            None => Some(group.phases()),
        });
        Self { phases: phases.collect(), judged_ns, steps, on_path: None }
    }

    /// Some steps of the summary's group, with those that the other groups took meanwhile.
    pub fn of_group(summary: &Summary, steps: Option<Interval>) -> Result<Self> {
        let Some(Interval { first, last }) = steps else {
            return Ok(Self::of_job(summary, None, summary.outline.total().0));
        };
        let (plan, span_ns) = (&summary.plan, summary.span_ns(&summary.phases(steps)?));
        // The members of an ensemble may be peers, whose medians go by the number of a step.
        let phases = plan.groups.iter().enumerate().map(|(at, group)| {
            match at == summary.group_index || !plan.are_linked(at, summary.group_index) {
                true => group.phases_of(Step(first), Step(last)),
                false => summary.phases_during(group.phases(), &span_ns),
            }
        });
        let judged_ns = span_ns.end - span_ns.start;
        Ok(Self { phases: phases.collect(), judged_ns, steps, on_path: None })
    }

    pub fn along(self, path: &[Piece], span_ns: &Range<i64>) -> Self {
        let mut on_path = BTreeMap::new();
        for piece in path.iter().filter(|piece| piece.within_ns(span_ns) > 0) {
            *on_path.entry(piece.rank()).or_default() +=
                if piece.is_compute() { piece.within_ns(span_ns) } else { 0 };
        }
        Self { on_path: Some(on_path), ..self }
    }

    fn has_phase(&self, summary: &Summary, phase: Phase) -> bool {
        self.phases[summary.plan.group_at(phase)].as_ref().is_some_and(|it| it.contains(&phase))
    }

    /// Takes ascending ranks.
    fn has_any(&self, ranks: &[RankId]) -> bool {
        let path = self.on_path.as_ref();
        path.is_none_or(|path| path.keys().any(|rank| ranks.binary_search(rank).is_ok()))
    }

    fn counts(&self, ns: i64) -> bool {
        ns * LEAST_PARTS >= self.judged_ns.max(1)
    }
}

/// What an answer would say if there is no doubt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Claim {
    /// It names a loss or a bottleneck, and a doubt only adds to that. So nothing more is read or replayed for one.
    Partial,
    /// No step or wait stands out.
    Healthy,
    /// No finding is a fault. Slower majorities are among the findings, and long steps are not.
    NoFault,
}

impl Summary {
    fn phases_during(
        &self,
        all: RangeInclusive<Phase>,
        span_ns: &Range<i64>,
    ) -> Option<RangeInclusive<Phase>> {
        let ends = &self.outline.phases[all.start().index()..=all.end().index()];
        let [first, last] = [span_ns.start + 1, span_ns.end]
            .map(|ns| all.start().0 + ends.partition_point(|phase| phase.end.0 < ns) as u32);
        (first <= all.end().0).then(|| Phase(first)..=Phase(last.min(all.end().0)))
    }
}

impl Run {
    /// The largest time that may have been lost without an entry in the table, if that is 1% or more.
    pub(crate) fn doubt(
        &self,
        table: &LossTable,
        scope: &Scope,
        claim: Claim,
    ) -> Result<Option<Doubt>> {
        let surpluses =
            table.surpluses(&self.summary.plan, |it| scope.has_phase(&self.summary, it));
        let mut doubts = self.above_quickest(table, scope, surpluses);
        doubts.extend(self.slower_members(table, scope));
        doubts.extend(self.slower_outside(table, scope));
        doubts.extend(self.work_of_openings(table, scope));
        if claim == Claim::Healthy {
            doubts.extend(self.slower_majorities(table, scope)?);
            doubts.extend(self.above_quickest(
                table,
                scope,
                self.surpluses_of_last_step(table, scope),
            ));
            doubts.extend(self.slowdowns_meanwhile(table, scope));
            doubts.extend(self.unlisted_slowdowns(table, scope));
        }
        if claim == Claim::NoFault {
            doubts.extend(self.long_steps(scope)?);
            doubts.extend(self.losses_apart(scope)?);
        }
        if claim != Claim::Partial {
            let surpluses = self.surpluses_within_steps(table, scope)?;
            doubts.extend(self.above_quickest(table, scope, surpluses));
            doubts.extend(self.above_quickest(table, scope, self.surpluses_outside(table, scope)?));
            doubts.extend(self.slowest_ranks(table, scope, claim)?);
            doubts.extend(self.longer_outside(table, scope)?);
            doubts.extend(self.slower_flights(scope)?);
            doubts.extend(self.slower_listeners(table, scope));
            doubts.extend(self.few_steps(table));
        }
        let largest = doubts.into_iter().max_by_key(|doubt| doubt.excess_ns);
        let has_network = self.summary.plan.nodes.len() > 1;
        Ok(largest.map(|doubt| Doubt { text: words::readings(&doubt, has_network), ..doubt }))
    }

    /// Whether the scope's steps would be shorter without a share of some ascending ranks' compute. So slight a share
    /// is only known roughly, so half of what counts is enough.
    fn may_cost(
        &self,
        (table, scope): (&LossTable, &Scope),
        ranks: &[RankId],
        share: f64,
    ) -> Result<bool> {
        if let Some(path) = &scope.on_path {
            let theirs = path.iter().filter(|(rank, _)| ranks.binary_search(rank).is_ok());
            // That is the most, and takes no replay.
            if !scope.counts((2. * share * theirs.map(|(_, ns)| ns).sum::<i64>() as f64) as i64) {
                return Ok(false);
            }
        }
        let plan = &self.summary.plan;
        let steps = plan.groups.iter().zip(&scope.phases).filter_map(|(group, phases)| {
            let (first, last) = phases.clone()?.into_inner();
            let steps = first.0.max(group.start_up.0 + 1)..=last.0.min(group.shut_down().0 - 1);
            (!steps.is_empty()).then(|| Phase(*steps.start())..=Phase(*steps.end()))
        });
        let mend = Mend::scenario(&[Mend::by(share).ranks(plan, ranks)]);
        let cuts = table.cuts(plan, &mend).map_err(SimError::from)?;
        let gains_ns = self.gains_to_phases(cuts.into(), &steps.collect_vec())?;
        Ok(gains_ns.into_iter().any(|ns| scope.counts(2 * ns)))
    }

    /// One for the work of each group of peers, and one for its calls.
    fn above_quickest(&self, table: &LossTable, scope: &Scope, all: Vec<Surplus>) -> Vec<Doubt> {
        let summary = &self.summary;
        let by_peers = all.into_iter().into_group_map_by(|it| (it.peers, it.column.kind.is_call()));
        let doubt = |((peers, are_calls), surpluses): ((u32, bool), Vec<Surplus>)| {
            let peers = &table.peers[peers as usize];
            let excess_ns = surpluses.iter().map(|it| it.excess_ns).sum::<i64>();
            let counts = match peers.has_steps {
                true => scope.counts(excess_ns),
                false => excess_ns * LEAST_PARTS >= summary.outline.total().0,
            };
            let largest = surpluses.iter().max_by_key(|it| it.excess_ns)?;
            let elsewhere = surpluses.iter().filter(|it| it.column.region != largest.column.region);
            let is_in_one =
                REGION_PARTS * elsewhere.map(|it| it.excess_ns).sum::<i64>() <= excess_ns;
            let path = summary.region_path(largest.column.region);
            (counts && scope.has_any(&peers.ranks)).then(|| Doubt {
                kind: if are_calls { DoubtKind::Calls } else { DoubtKind::Work },
                ranks: evidence::ranks_of(peers),
                region_path: (is_in_one && !path.is_empty()).then(|| path.to_owned()),
                spent_ns: Nanos(surpluses.iter().map(|it| it.spent_ns).sum()),
                excess_ns: Nanos(excess_ns),
                quickest_step: largest.quickest.and_then(|phase| summary.plan.step_of(phase)),
                ..Doubt::default()
            })
        };
        by_peers.into_iter().sorted_by_key(|it| it.0).filter_map(doubt).collect()
    }

    /// No step counts for more than the usual one, so that one's calls bound the doubt of any number of steps.
    fn flights_may_count(&self, scope: &Scope) -> Result<bool> {
        for (at, phases) in scope.phases.iter().enumerate() {
            let (summary, Some(phases)) = (self.summary.of_group(at), phases) else { continue };
            let Some(usual) = summary.lengths.usual_step else { return Ok(true) };
            let count = i64::from(phases.end().0) - i64::from(phases.start().0) + 1;
            let counts =
                |ns: i64| scope.counts(ns.saturating_mul(count).min(i64::MAX / LEAST_PARTS));
            if self.flights_may_lose(summary.group().phase_at(usual), counts)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For each step group, the time for which slower flights held up its calls. A step counts only as far as they
    /// held up the usual one too: the rest either made it long, or was hidden by slack.
    fn slower_flights(&self, scope: &Scope) -> Result<Vec<Doubt>> {
        if !self.flights_may_count(scope)? {
            return Ok(Vec::new());
        }
        let (plan, flights) = (&self.summary.plan, self.flights()?);
        let doubt = |(at, phases): (usize, &Option<RangeInclusive<Phase>>)| {
            let (summary, ranks) = (self.summary.of_group(at), plan.group_ranks(at).collect_vec());
            let usual = summary.lengths.usual_step.map(|step| summary.group().phase_at(step));
            let usual_ns = usual.map_or(i64::MAX, |phase| flights.lost_ns(phase..=phase));
            let held = flights.in_phases(phases.clone()?);
            let each_ns = held.chunk_by(|one, next| one.phase == next.phase);
            let excess_ns = each_ns.map(|all| usual_ns.min(all.iter().map(|it| it.ns).sum())).sum();
            let counts = match usual {
                Some(_) => scope.counts(excess_ns),
                None => excess_ns * LEAST_PARTS >= self.summary.outline.total().0.max(1),
            };
            (counts && scope.has_any(&ranks)).then(|| Doubt {
                kind: DoubtKind::Network,
                ranks: evidence::runs_of(&ranks),
                spent_ns: Nanos(held.iter().map(|it| it.spent_ns.max(it.ns)).sum()),
                excess_ns: Nanos(excess_ns),
                ..Doubt::default()
            })
        };
        Ok(scope.phases.iter().enumerate().filter_map(doubt).collect())
    }

    /// A rank without steps is compared piece by piece, and a listener's messages cut its pieces short.
    /// A part of the run gets its share of the whole run's excess.
    fn slower_listeners(&self, table: &LossTable, scope: &Scope) -> Vec<Doubt> {
        let (plan, total_ns) = (&self.summary.plan, self.summary.outline.total().0.max(1));
        let in_scope =
            |ns: i64| Nanos((ns as f64 * scope.judged_ns as f64 / total_ns as f64) as i64);
        let steady_ns = |&rank: &RankId| {
            let delays =
                table.delays_of(rank).iter().filter(|it| it.column.kind == TimeKind::Compute);
            table.compute_of(rank).map(|(_, all, _)| all.ns).sum::<i64>()
                - delays.map(|delay| delay.excess_ns).sum::<i64>()
        };
        let doubt = |peers: &PeerGroup| {
            let listeners =
                peers.ranks.iter().filter(|&&rank| plan.listened_by(rank).compute_ns > 0);
            let slowest =
                listeners.filter(|&&rank| scope.has_any(&[rank])).max_by_key(|it| steady_ns(it))?;
            let all_ns = peers.ranks.iter().map(steady_ns).sorted().collect_vec();
            let excess_ns = in_scope(steady_ns(slowest) - all_ns[(all_ns.len() - 1) / 2]);
            scope.counts(excess_ns.0).then(|| Doubt {
                kind: DoubtKind::Listening,
                ranks: evidence::runs_of(&[*slowest]),
                spent_ns: in_scope(steady_ns(slowest)),
                excess_ns,
                ..Doubt::default()
            })
        };
        table.peers.iter().filter_map(doubt).collect()
    }

    /// Most ranks are their own reference, so they have no entry.
    fn slower_majorities(&self, table: &LossTable, scope: &Scope) -> Result<Vec<Doubt>> {
        let doubt = |finding: &Finding| {
            let least = finding.least.filter(|_| scope.has_any(&finding.ranks))?;
            let spent_ns = self.compute_in_ns(table, scope, least.rank);
            let share = 1. - least.reference_ns.0 as f64 / least.spent_ns.0 as f64;
            let excess_ns = (share * spent_ns as f64) as i64;
            scope.counts(excess_ns).then(|| Doubt {
                kind: DoubtKind::Majority,
                ranks: evidence::runs_of(&finding.ranks),
                spent_ns: Nanos(spent_ns),
                excess_ns: Nanos(excess_ns),
                ..Doubt::default()
            })
        };
        // Those among peers come first. Where they are also most of a heavier role, they say more than that does.
        let mut named = BTreeSet::new();
        let each = self.majorities(table, scope.steps)?.into_iter().filter_map(|finding| {
            let doubt =
                doubt(&finding).filter(|_| !finding.ranks.iter().any(|it| named.contains(it)))?;
            named.extend(finding.ranks);
            Some(doubt)
        });
        Ok(each.collect())
    }

    /// What the median of a rank's peers computes in the scope's steps. Without steps, it is all of the rank's compute.
    fn compute_in_ns(&self, table: &LossTable, scope: &Scope, rank: RankId) -> i64 {
        let peers = table.peers_of(rank);
        if !peers.has_steps {
            return table.compute_of(rank).map(|(_, all, _)| all.ns).sum();
        }
        let phases = scope.phases[peers.group].iter().flat_map(|it| it.start().0..=it.end().0);
        let cells = phases.flat_map(|at| table.references_in(&self.summary.plan, Phase(at)));
        let own = cells.filter(|it| {
            it.peers == table.peers_index(rank)
                && it.column.kind == TimeKind::Compute
                && 2 * it.ranks as usize >= peers.ranks.len()
        });
        own.map(|it| it.median.ns).sum()
    }

    /// A step group with longer steps than another may be a slow member of an ensemble.
    fn slower_members(&self, table: &LossTable, scope: &Scope) -> Vec<Doubt> {
        let plan = &self.summary.plan;
        let doubt = |(at, phases): (usize, &Option<RangeInclusive<Phase>>)| {
            let (summary, phases) = (self.summary.of_group(at), phases.as_ref()?);
            let ranks = Some(plan.group_ranks(at).collect_vec()).filter(|it| scope.has_any(it))?;
            let steps =
                (phases.start().0..=phases.end().0).filter_map(|it| plan.step_of(Phase(it)));
            let (steps, usual_ns) = (steps.count() as i64, summary.lengths.usual_ns);
            let excess_ns = steps * (usual_ns - self.quicker_member_ns(table, summary)?);
            scope.counts(excess_ns).then(|| Doubt {
                kind: DoubtKind::Member,
                ranks: evidence::runs_of(&ranks),
                spent_ns: Nanos(steps * usual_ns),
                excess_ns: Nanos(excess_ns),
                ..Doubt::default()
            })
        };
        scope.phases.iter().enumerate().filter_map(doubt).collect()
    }

    /// For a list of stalls that is empty: the table's slowdowns of compute, which steps of unlike lengths may hide.
    fn unlisted_slowdowns(&self, table: &LossTable, scope: &Scope) -> Vec<Doubt> {
        let (summary, plan) = (&self.summary, &self.summary.plan);
        let slowdowns = table.slowdowns.iter().filter(|it| {
            scope.on_path.is_none()
                && it.column.kind == TimeKind::Compute
                && table.has_ranks_in(plan, it.peers, summary.group_index)
                && scope.has_phase(summary, it.phase)
        });
        self.of_slowdowns(table, scope, slowdowns)
    }

    /// `why` has that among its causes.
    fn work_of_openings(&self, table: &LossTable, scope: &Scope) -> Vec<Doubt> {
        if scope.on_path.is_some() {
            return Vec::new();
        }
        let openings = self.openings(table);
        let slowdowns = table
            .slowdowns
            .iter()
            .filter(|it| openings.is_work(it) && scope.has_phase(&self.summary, it.phase));
        self.of_slowdowns(table, scope, slowdowns)
    }

    fn of_slowdowns<'t>(
        &self,
        table: &LossTable,
        scope: &Scope,
        slowdowns: impl Iterator<Item = &'t Slowdown>,
    ) -> Vec<Doubt> {
        let surpluses = slowdowns.map(|it| Surplus {
            peers: it.peers,
            column: it.column,
            spent_ns: it.median.ns,
            excess_ns: it.excess_ns,
            quickest: Some(it.usual_phase),
        });
        self.above_quickest(table, scope, surpluses.collect())
    }

    /// For one step: what a linked step group lost as a whole in a step that spans several of this length. A delay
    /// has an event, and so a time of its own, but a slowdown may lie anywhere in its step.
    fn slowdowns_meanwhile(&self, table: &LossTable, scope: &Scope) -> Vec<Doubt> {
        let (summary, plan) = (&self.summary, &self.summary.plan);
        let linked = scope.phases.iter().enumerate().filter(|&(at, _)| {
            scope.on_path.is_some()
                && at != summary.group_index
                && plan.are_linked(at, summary.group_index)
        });
        let phases = linked.flat_map(|(_, phases)| phases).flat_map(|it| it.start().0..=it.end().0);
        let doubt = |phase: Phase| {
            let span_ns = summary.span_ns(&(phase..=phase));
            let slowdowns =
                table.slowdowns_in(phase).filter(|it| it.column.kind == TimeKind::Compute);
            let largest = slowdowns.max_by_key(|it| it.excess_ns)?;
            let is_long = span_ns.end - span_ns.start >= 2 * scope.judged_ns;
            (is_long && largest.excess_ns >= scope.judged_ns).then(|| Doubt {
                kind: DoubtKind::OtherGroup,
                ranks: evidence::ranks_of(&table.peers[largest.peers as usize]),
                spent_ns: Nanos(largest.median.ns),
                excess_ns: Nanos(largest.excess_ns),
                ..Doubt::default()
            })
        };
        phases.map(Phase).filter_map(doubt).collect()
    }

    /// For each step group, what its steps are longer than usual without any entry of the table.
    fn long_steps(&self, scope: &Scope) -> Result<Vec<Doubt>> {
        let (plan, mut doubts) = (&self.summary.plan, Vec::new());
        for (at, phases) in scope.phases.iter().enumerate() {
            let (Some(phases), Some(_)) = (phases, self.summary.of_group(at).lengths.usual_step)
            else {
                continue;
            };
            let least_ns = (scope.judged_ns / LEAST_PARTS).max(1);
            let excess_ns = self.of_group(at).unexplained_in_steps_ns(scope.steps, least_ns)?;
            let span_ns = self.summary.span_ns(phases);
            doubts.extend(scope.counts(excess_ns).then(|| Doubt {
                kind: DoubtKind::LongSteps,
                ranks: evidence::runs_of(&plan.group_ranks(at).collect_vec()),
                spent_ns: Nanos(span_ns.end - span_ns.start),
                excess_ns: Nanos(excess_ns),
                ..Doubt::default()
            }));
        }
        Ok(doubts)
    }

    /// The run's length need not show what a model or a member lost, though that is a job of its own.
    fn losses_apart(&self, scope: &Scope) -> Result<Vec<Doubt>> {
        let (plan, mut doubts) = (&self.summary.plan, Vec::new());
        let groups = 0..plan.stepping_groups().len();
        let is_apart = |&at: &usize| groups.clone().any(|other| !plan.are_linked(at, other));
        for at in groups.clone().filter(is_apart).filter(|_| scope.steps.is_none()) {
            let least_ns = (scope.judged_ns / LEAST_PARTS).max(1);
            let excess_ns = self.of_group(at).lost_in_long_steps_ns(least_ns)?;
            let span_ns = self.summary.span_ns(&plan.groups[at].phases());
            doubts.extend(scope.counts(excess_ns).then(|| Doubt {
                kind: DoubtKind::Apart,
                ranks: evidence::runs_of(&plan.group_ranks(at).collect_vec()),
                spent_ns: Nanos(span_ns.end - span_ns.start),
                excess_ns: Nanos(excess_ns),
                ..Doubt::default()
            }));
        }
        Ok(doubts)
    }

    /// A task farm has no steps by its nature, and its workers are compared task by task.
    fn few_steps(&self, table: &LossTable) -> Option<Doubt> {
        let is_farm = table.peers.iter().any(|peers| peers.master.is_some());
        (self.summary.lengths.usual_step.is_none() && !is_farm)
            .then(|| Doubt { kind: DoubtKind::FewSteps, ..Doubt::default() })
    }
}

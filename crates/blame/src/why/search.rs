//! Replays the run without each incident that a critical path meets. The one that gives most back is
//! the origin, if that is enough.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use ripplecast_sim::loss::LossTable;
use ripplecast_sim::loss::thresholds::FEWEST;
use ripplecast_tile::Phase;
use ripplecast_trace::RankId;

use super::finding::Finding;
use super::ledger::{Heading, Ledger, Share, are_one};
use super::target::Target;
use super::trial;
use crate::answer::{GainDoubt, GainTo, OriginKind};
use crate::bounds::Bounds;
use crate::incident::Incident;
use crate::path::{Anchor, Leg, Path, Piece};
use crate::{Result, Run};

/// The largest so many incidents are priced: on the path, on the path before, and beside it.
const MOST_PRICED: usize = 4;
/// An incident of under one part in so many of the best gain is not.
const SLIGHT_PARTS: i64 = 32;
/// Late calls may be the wake of a stall in so many steps before them.
const WAKE_STEPS: u32 = 16;
/// The paths to both ends of a step or wait are compared through so many steps before it.
const COMPARED_STEPS: u32 = 2;

pub(super) struct Search<'a> {
    pub run: &'a Run,
    pub table: &'a LossTable,
    pub bounds: Bounds,
    pub target: &'a Target,
    /// The path within the target's span, latest first.
    pub path: Vec<Piece>,
    pub ledger: Ledger<'a>,
    /// What the path to the target's end met, less what the path to its start did. Empty until it is needed.
    pub net: Ledger<'a>,
    /// The best first.
    pub priced: Vec<Finding<'a>>,
    /// The largest incident beside the path whose removal gives the run little back.
    pub absorbed: Option<Finding<'a>>,
    /// Whether that may be only because the trace is cut off.
    pub is_hidden_by_cut: bool,
    seen: BTreeSet<Heading>,
}

impl<'a> Search<'a> {
    pub fn new(run: &'a Run, (table, bounds): (&'a LossTable, Bounds), target: &'a Target) -> Self {
        let (path, priced, absorbed, is_hidden_by_cut, seen) = Default::default();
        let [ledger, net] = [(); 2].map(|()| Ledger::new(run, table));
        Self {
            run,
            table,
            bounds,
            target,
            path,
            ledger,
            net,
            priced,
            absorbed,
            is_hidden_by_cut,
            seen,
        }
    }

    pub fn best_gain_ns(&self) -> i64 {
        self.priced.first().map_or(0, |finding| finding.gain_ns)
    }

    /// Follows the path through the target's span, and prices the largest incidents on it.
    pub fn look_along_path(&mut self) -> Result<()> {
        self.path = self.run.pieces_on(&self.target.legs)?;
        self.path.chunk_by(are_one).for_each(|events| self.ledger.book(events));
        self.price_largest(self.ledger.headings())
    }

    fn price_largest(&mut self, headings: Vec<(Heading, Share)>) -> Result<()> {
        let mut left = MOST_PRICED;
        for (heading, share) in headings {
            left -= usize::from(left > 0 && self.price_share(heading, &share)?);
        }
        Ok(())
    }

    /// Follows the path on before the span, since a wave may travel for hundreds of steps. It stops at
    /// a cut, once it has met as much as is to be explained, or where the table has no more to meet.
    pub fn look_before(&mut self, wanted_ns: i64) -> Result<()> {
        let (summary, target) = (&*self.run.summary, self.target);
        let Some(leg) = target.legs.first() else { return Ok(()) };
        let has_noise = !self.run.replayer.scenario().jitter.is_empty();
        let delays = self.table.delays.iter().map(|delay| (delay.step_ns(), *delay.phases.start()));
        let lone = self.table.slowdowns.iter().filter(|slowdown| slowdown.ranks == 1);
        let all = delays.chain(lone.map(|slowdown| (slowdown.excess_ns, slowdown.phase)));
        let large = all.filter(|&(ns, _)| 8 * ns >= wanted_ns);
        let windows = large.map(|(_, phase)| summary.windows_of(&(phase..=phase)).start);
        let Some(oldest) = windows.chain(has_noise.then_some(0)).min() else { return Ok(()) };
        let (mut path, mut earlier) =
            (Path::new(self.run, leg.anchor)?, Ledger::new(self.run, self.table));
        let (mut left, mut met_ns, mut events) = (MOST_PRICED, 0, Vec::<Piece>::new());
        while left > 0 && 2 * self.best_gain_ns() < wanted_ns && met_ns < 2 * wanted_ns {
            let piece = path.back_to(0)?.filter(|piece| piece.place.window.0 >= oldest);
            if events.last().is_some_and(|last| piece.is_none_or(|piece| !are_one(last, &piece))) {
                earlier.book(&std::mem::take(&mut events));
                for ((heading, _), share) in std::mem::take(&mut earlier.shares) {
                    let size_ns = match heading {
                        Heading::Incident(phase, rank) => self.incident(phase, rank).size_ns(),
                        _ => share.excess_ns,
                    };
                    match 4 * size_ns >= wanted_ns && self.price_share(heading, &share)? {
                        true => left = left.saturating_sub(1),
                        false => met_ns += share.excess_ns,
                    }
                }
            }
            let Some(piece) = piece else { break };
            events.extend((piece.end_ns <= target.span_ns.start).then_some(piece));
        }
        Ok(())
    }

    /// A length is the difference between the paths to its two ends. In a pipeline they part long before
    /// the span, and what made it long lies there.
    pub fn compare_ends(&mut self) -> Result<()> {
        let (run, target, summary) = (self.run, self.target, &*self.run.summary);
        let before = Phase(target.phase.0 - 1);
        let last_leg = || Leg::of_phases(summary, &(before..=before)).pop().map(|leg| leg.anchor);
        let (Some(to_end), Some(to_start)) =
            (target.legs.first(), target.wait.map(Anchor::Start).or_else(last_leg))
        else {
            return Ok(());
        };
        let first =
            Phase(target.phase.0.saturating_sub(COMPARED_STEPS)).max(summary.group().start_up);
        let first_ns = summary.span_ns(&(first..=first)).start;
        let is_compared = |piece: &Piece| match summary.group().phases().contains(&piece.phase) {
            true => piece.phase >= first,
            false => piece.end_ns > first_ns,
        };
        let cut_ns = summary.cut_before_ns(summary.window_at(target.span_ns.start + 1));
        self.net.merge(&self.ledger, 1);
        for (anchor, sign) in [(to_end.anchor, 1), (to_start, -1)] {
            let (mut path, mut pieces) = (Path::new(run, anchor)?, Vec::new());
            while let Some(piece) = path.back_to(cut_ns)?.filter(is_compared) {
                pieces.extend((piece.end_ns <= target.span_ns.start).then_some(piece));
            }
            let mut met = Ledger::new(run, self.table);
            pieces.chunk_by(are_one).for_each(|events| met.book(events));
            self.net.merge(&met, sign);
        }
        let mut headings = self.net.headings();
        headings.retain(|(_, share)| share.excess_ns > 0);
        self.price_largest(headings)
    }

    /// Why a finding's gain may be far below what the job lost to it.
    pub fn doubt(&self, finding: &Finding) -> Option<GainDoubt> {
        let polls = || self.path.iter().any(|piece| piece.is_pause).then_some(GainDoubt::Polling);
        let doubt = || self.run.summary.gain_doubt(self.table, finding.rank()).or_else(polls);
        let explains = finding.gain_to != GainTo::Run
            && 4 * finding.gain_ns >= 3 * self.target.excess_ns().max(self.bounds.single_ns);
        (2 * finding.gain_ns < finding.excess_ns && !explains && !finding.entries.is_empty())
            .then(doubt)?
    }

    /// Whether a stall still delays its own group where the trace is cut off. The cut then decides which group
    /// ends last, and so what the run gains.
    fn outlasts_cut(&self, finding: &Finding) -> Result<bool> {
        let (plan, phase) = (&self.run.summary.plan, finding.piece.phase);
        let group = plan.group_at(phase);
        Ok(self.run.ends_amid_groups()
            && group != self.run.summary.group_index
            && plan.step_of(phase).is_some()
            && 2 * trial::gain_to_last_step_ns(&self.run.of_group(group), finding)?
                >= finding.excess_ns)
    }

    /// Prices the largest incidents of the step, and of other ranks at the same time, on the whole run.
    /// A step's ends are only those of its group's last rank, so it need not show what they cost. One
    /// that gives little back is passed over only if that is beyond doubt.
    pub fn look_beside(&mut self) -> Result<Option<Finding<'a>>> {
        let Self { run, table, target, bounds, .. } = *self;
        let (summary, span_ns) = (&*run.summary, &target.span_ns);
        let is_large = |ns: i64| bounds.is_beyond(bounds.routine_ns, ns);
        // Groups that mark the same steps are an ensemble's members, or one model whose ranks fell out of time.
        let twins = summary.plan.groups.iter().filter(|group| group.steps == summary.group().steps);
        let own = BTreeSet::from_iter(twins.map(|group| group.phase_at(target.step)));
        let is_meanwhile = |phase: &Phase| {
            let own_ns = summary.span_ns(&(*phase..=*phase));
            own_ns.start < span_ns.end && own_ns.end > span_ns.start
        };
        let large = table.delays.iter().filter(|delay| is_large(delay.step_ns()));
        let lasting = large.clone().filter(|delay| delay.steps() > 1);
        let lasting = lasting.flat_map(|it| it.phases.start().0..=it.phases.end().0).map(Phase);
        let delays = large.filter(|delay| {
            summary.outline.phases[delay.phase.index()].end.0 > span_ns.start
                && summary.window_end_ns(delay.window.0) > span_ns.start
                && summary.outline.window_start(delay.window).0 - delay.longest_ns < span_ns.end
        });
        let lone = table.slowdowns.iter().filter(|it| it.ranks == 1).map(|it| it.phase);
        let phases =
            delays.map(|delay| delay.phase).chain(lone.chain(lasting).filter(is_meanwhile));
        let phases = BTreeSet::from_iter(phases.chain(own.iter().copied()));
        let mut all =
            Vec::from_iter(phases.into_iter().flat_map(|phase| Incident::all_in(table, phase)));
        all.retain(|incident| {
            !incident.is_in_calls()
                && is_large(incident.size_ns())
                && !incident.is_network(self.run, table)
        });
        all.sort_by_cached_key(|incident| Reverse(incident.size_ns()));
        let mut left = MOST_PRICED;
        for incident in &all {
            let Some(rank) = incident.rank.filter(|_| left > 0) else { break };
            let Some(located) = run.locate(table, (rank, incident.phase), incident.entries[0])?
            else {
                continue;
            };
            let within_ns = located.piece(run)?.within_ns(span_ns);
            if own.contains(&incident.phase)
                || 2 * within_ns > incident.size_ns().min(target.duration_ns())
            {
                left -= 1;
                let is_twins = own.contains(&incident.phase)
                    && incident.phase != target.phase
                    && summary
                        .plan
                        .are_linked(summary.plan.group_at(incident.phase), summary.group_index);
                // In a pipeline, a step's own work may lie long before its span.
                if incident.phase == target.phase
                    && within_ns == 0
                    && self.seen.insert(Heading::Incident(incident.phase, incident.rank))
                    && let Some(finding) = self.price(incident, None, GainTo::Step)?
                    && finding.gain_ns >= bounds.single_ns.max(finding.excess_ns / 4)
                {
                    return Ok(Some(finding));
                }
                let Some(finding) = self.price(incident, None, GainTo::Run)? else { continue };
                if is_twins || finding.gain_ns >= bounds.single_ns.max(finding.excess_ns / 4) {
                    return Ok(Some(finding));
                }
                if !incident.may_be_waiting() && incident.needs_no_gain(summary, table) {
                    self.is_hidden_by_cut |=
                        self.absorbed.is_none() && self.outlasts_cut(&finding)?;
                    self.absorbed.get_or_insert(finding);
                }
            }
        }
        // A step that lost time itself has a cause of its own.
        let is_doubted = self.is_hidden_by_cut && !self.is_long()
            || self.absorbed.as_ref().is_some_and(|it| self.doubt(it).is_some());
        Ok(self.absorbed.take_if(|it| is_doubted && it.excess_ns >= bounds.single_ns))
    }

    /// Models that mark the same steps need not be in the same step at one time. So a stall of one model
    /// in the step before can make another wait in this one, though the last rank keeps its pace.
    pub fn look_at_other_model(&mut self) -> Result<Option<Finding<'a>>> {
        let Self { run, table, target, bounds, .. } = *self;
        let longest = run.summary.outline.phases[target.phase.index()].longest;
        let models = table.peers.iter().filter(|it| it.group == run.summary.group_index).count();
        if models < 2 || target.step == 0 || longest.length.0 < bounds.single_ns {
            return Ok(None);
        }
        let mut before = self.ledger.incidents(Phase(target.phase.0 - 1)).iter();
        let stall = before.find(|it| !it.may_be_waiting());
        let Some(stall) =
            stall.filter(|it| bounds.is_beyond(bounds.routine_ns, it.size_ns())).cloned()
        else {
            return Ok(None);
        };
        let (Some(wait), Some(finding)) = (
            Target::longest_wait(run, table, (longest.rank, target.phase))?,
            self.price(&stall, None, GainTo::Run)?,
        ) else {
            return Ok(None);
        };
        let waited_ns = trial::gain_to_target_ns(run, &wait, &finding)?;
        Ok((waited_ns >= bounds.single_ns.max(finding.excess_ns / 4)).then_some(finding))
    }

    fn incident(&mut self, phase: Phase, rank: Option<RankId>) -> Incident<'a> {
        let incident = self.ledger.incidents(phase).iter().find(|incident| incident.rank == rank);
        incident.expect("a heading comes from an incident").clone()
    }

    /// Gives whether it was worth pricing.
    fn price_share(&mut self, heading: Heading, share: &Share) -> Result<bool> {
        let gain_to = if self.target.wait.is_some() { GainTo::Wait } else { GainTo::Step };
        let least_ns = (self.bounds.notable_ns / 4).max(self.best_gain_ns() / SLIGHT_PARTS);
        let finding = match heading {
            _ if !self.seen.insert(heading) => return Ok(false),
            Heading::Noise(_) if share.excess_ns >= least_ns => Some(Finding {
                kind: OriginKind::Noise,
                pieces: share.pieces,
                gain_ns: share.excess_ns.min(self.target.excess_ns()),
                ..Finding::at(share.piece, share.excess_ns, gain_to)
            }),
            Heading::Incident(phase, rank) => {
                let incident = self.incident(phase, rank);
                let has_it = |other: &Finding| {
                    other.piece.phase == phase
                        && rank.is_some_and(|rank| other.companions.contains(&rank))
                };
                // A rank without steps has its calls in one sum, which does not say when they were slow.
                let table = self.table;
                let first = incident.entries[0].rank();
                let is_sum =
                    incident.is_in_calls() && first.is_some_and(|it| !table.peers_of(it).has_steps);
                let mut now = self.ledger.incidents(self.target.phase).iter();
                if incident.size_ns() < least_ns
                    || incident.is_in_calls() && share.piece.may_have_overslept()
                    || self.priced.iter().any(has_it)
                    || incident.is_network(self.run, table)
                    || is_sum && now.any(|it| it.rank.is_none() && it.is_network(self.run, table))
                    || incident.is_cleared(self.run)?
                {
                    return Ok(false);
                }
                self.price(&incident, Some(share.piece), gain_to)?
            }
            _ => return Ok(false),
        };
        self.priced
            .extend(finding.filter(|it| !(it.is_undecided() && it.piece.may_have_overslept())));
        self.priced.sort_by_key(|finding| Reverse(finding.gain_ns));
        Ok(true)
    }

    /// Prices an incident alone, or with those of its size in its step if they hide it or come one after
    /// another. A far larger one is an origin of its own, and would lend this one its gain.
    pub fn price(
        &mut self,
        incident: &Incident<'a>,
        on_path: Option<Piece>,
        gain_to: GainTo,
    ) -> Result<Option<Finding<'a>>> {
        let (run, table, target, size_ns) = (self.run, self.table, self.target, incident.size_ns());
        let priced = |incidents: &[&Incident<'a>]| -> Result<Option<Finding<'a>>> {
            let Some(finding) = Finding::of((run, table), incidents, (on_path, gain_to))? else {
                return Ok(None);
            };
            Ok(Some(Finding { gain_ns: trial::gain_ns(run, target, &finding)?, ..finding }))
        };
        let Some(mut alone) = priced(&[incident])? else { return Ok(None) };
        if incident.is_in_calls() {
            self.add_rivals(&mut alone);
            return Ok(Some(alone));
        }
        let mut together = vec![incident];
        for other in self.ledger.incidents(incident.phase) {
            let is_like = 2 * other.size_ns().min(size_ns) >= other.size_ns().max(size_ns);
            let Some(rank) =
                other.rank.filter(|&rank| rank != alone.rank() && is_like && !other.is_in_calls())
            else {
                continue;
            };
            // A node that stops catches its ranks wherever they are. Without steps, a phase is the whole run.
            let is_beside = || -> Result<bool> {
                let Some(located) = run.locate(table, (rank, other.phase), other.entries[0])?
                else {
                    return Ok(false);
                };
                Ok(2 * located.piece(run)?.within_ns(&(alone.piece.start_ns..alone.piece.end_ns))
                    > size_ns)
            };
            let is_alike = other.entries.iter().any(|it| {
                it.column() == incident.entries[0].column()
                    && 2 * it.excess_ns() >= other.entries[0].excess_ns()
            });
            if is_alike && table.peers_of(rank).has_steps || is_beside()? {
                together.push(other);
            }
        }
        let joint = if together.len() > 1 { priced(&together)? } else { None };
        let gains_more = |joint: &Finding| {
            joint.gain_ns >= alone.gain_ns + size_ns / 2 || joint.gain_ns > 2 * alone.gain_ns
        };
        Ok(Some(joint.filter(gains_more).unwrap_or(alone)))
    }

    /// Calls may have been late because of a stall shortly before, by a way that no edge shows.
    fn add_rivals(&mut self, finding: &mut Finding) {
        let (plan, phase) = (&self.run.summary.plan, finding.piece.phase);
        let steps = if plan.clocks_are_estimated { WAKE_STEPS } else { FEWEST as u32 - 1 };
        let least_ns = finding.excess_ns / 4 * 3;
        let first =
            phase.0.saturating_sub(steps).max(plan.groups[plan.group_at(phase)].start_up.0 + 1);
        let (summary, Piece { start_ns, end_ns, .. }) = (&self.run.summary, finding.piece);
        let since_ns = start_ns - i64::from(steps) * summary.lengths.usual_ns - finding.excess_ns;
        let is_others = |other: &Phase| {
            let (group, span_ns) = (plan.group_at(*other), summary.span_ns(&(*other..=*other)));
            group != plan.group_at(phase)
                && plan.are_linked(group, plan.group_at(phase))
                && plan.step_of(*other).is_some()
                && span_ns.end > since_ns
                && span_ns.start < end_ns
        };
        let others = plan.all_phases().filter(is_others);
        for earlier in (first..=phase.0).map(Phase).chain(others) {
            let stalls = self
                .ledger
                .incidents(earlier)
                .iter()
                .filter(|it| !it.is_in_calls() && it.size_ns() >= least_ns);
            finding.candidates.extend(stalls.filter_map(|incident| incident.rank));
        }
        if finding.is_undecided() {
            finding.candidates.insert(finding.rank());
        }
    }
}

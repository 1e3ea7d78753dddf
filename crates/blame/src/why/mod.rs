//! Why a step or a wait was long: the books, read along its critical path.
//!
//! [`search`] finds the origin, [`wave`] its victims and [`chain`] the waits between them. Where
//! there is no origin, [`causes`] says what there is instead.

mod beside;
mod causes;
mod chain;
mod doubts;
mod pin;
mod search;
mod suspect;
mod target;
mod trial;
mod wave;

use std::cmp::Reverse;

use ripplecast_sim::Activity;
use ripplecast_tile::Phase;
use ripplecast_trace::{Nanos, Op, RankId, Step};

use self::search::{Heading, Search, weigh};
use self::suspect::Finding;
pub(crate) use self::suspect::Incident;
use self::target::Target;
use crate::answer::{Origin, OriginKind, Unexplained, Verdict, Why};
use crate::books::Books;
use crate::excess::Overrun;
use crate::rhythm::least_ns;
use crate::thresholds::{FEWEST, ORIGIN_PARTS};
use crate::{Result, Run, words};

const MAX_RUNNERS_UP: usize = 4;
/// So many stalls that may have gone on during a step are looked at.
const MOST_MEANWHILE: usize = 4;
const MOST_CANDIDATES: usize = 128;

impl Run {
    /// The whole answer, with all of its chain.
    pub fn why(&self, step: Step, rank: Option<RankId>) -> Result<Why> {
        self.explain(step, rank, true)
    }

    /// Unless `whole`, it leaves out the chain and the reach, which cost one more simulation.
    pub(crate) fn explain(&self, step: Step, rank: Option<RankId>, whole: bool) -> Result<Why> {
        let phase = self.summary.phase(step)?;
        let target = match rank {
            Some(rank) => Target::longest_wait(self, phase, self.summary.rank(rank)?)?,
            None => Some(Target::step(self, phase)),
        };
        let mut why = Why { step, rank, ..Why::default() };
        if let Some(target) = &target {
            self.fill(&mut why, target, whole)?;
        }
        let Some(rank) = rank else { return Ok(in_words(why)) };
        self.note_own_calls(&mut why, phase, rank)?;
        let mut why = in_words(why);
        if let Some(stall) = self.own_stall(&why, phase, rank)? {
            why.answer = format!("{stall} {}", why.answer);
        }
        Ok(why)
    }

    fn fill(&self, why: &mut Why, target: &Target, whole: bool) -> Result<()> {
        let (mut search, lengths) = (Search::new(self, target)?, &self.summary.lengths);
        why.duration_ns = Nanos(target.duration_ns());
        // A wait has no usual length but what it would be without its causes.
        why.usual_ns = if target.wait.is_some() { why.duration_ns } else { Nanos(target.usual_ns) };
        // An origin must matter beside whatever else the path lost.
        let slow = search.shares.iter().filter(|own| matches!(own.0, Heading::AlwaysSlow(_)));
        let others_ns: i64 = slow.map(|own| own.1).chain(&search.network).map(|own| own.ns).sum();
        let held = search.shares.iter().filter(|own| matches!(own.0, Heading::Bottleneck(_)));
        let held_ns: i64 = held.filter(|_| target.wait.is_some()).map(|own| own.1.ns).sum();
        let matters = |own: &Finding| {
            let least_ns = match own.recurrence(self, &search.books) {
                Some(_) if search.books.stands_out(own.rank()) => least_ns(lengths.usual_ns),
                _ => search.notable_ns(),
            };
            own.gain_ns
                >= least_ns.max(others_ns / 2 + held_ns / 4).max(target.excess_ns() / ORIGIN_PARTS)
        };
        let mut found = search.tried.first().is_some_and(matters).then(|| search.tried.remove(0));
        let is_beside = found.is_none() && target.wait.is_none();
        if is_beside {
            found = self.stall_meanwhile(&search.books, target)?;
        }
        if is_beside && found.is_none() {
            found = self.stall_felt_elsewhere(&mut search)?;
        }
        let mut doubted = None;
        if is_beside && found.is_none() && self.summary.plan.clocks_are_estimated {
            // A slight overrun must not displace what made the step long, or ranks that are always slow.
            let has_slow = !self.summary.always_slow(&search.books).is_empty();
            let lost_ns = if has_slow { target.duration_ns() } else { target.excess_ns() };
            // The slack that seems to absorb a stall is then an estimate too.
            let is_own = |own: &Finding| {
                (own.piece.phase, own.kind) == (target.phase, OriginKind::Compute)
                    && own.excess_ns >= search.notable_ns().max(lost_ns / ORIGIN_PARTS)
            };
            // So is a rank's compute, unless it overruns again and again.
            match search.tried.iter().position(is_own) {
                Some(at) if search.books.stands_out(search.tried[at].rank()) => {
                    found = Some(search.tried.remove(at));
                }
                at => doubted = at.map(|at| search.tried[at].rank()),
            }
        }
        let is_beside = is_beside && found.is_some();
        if found.is_none() && self.summary.always_slow(&search.books).is_empty() {
            found = search.echo();
        }
        if let Some(finding) = &found {
            self.name(why, finding, &search.books)?;
            let is_long =
                target.wait.is_none() && lengths.is_over(target.step, search.notable_ns());
            if is_beside {
                why.usual_ns = why.duration_ns;
                search.notes.push(
                    "The step's length does not show the stall, so the gain is not to the step."
                        .into(),
                );
            } else if !is_long || 4 * finding.excess_ns < target.excess_ns() {
                why.usual_ns = Nanos(target.duration_ns() - finding.gain_ns);
            }
            if whole {
                chain::trace(self, why, target, finding)?;
            }
            search.note_finding(finding);
        } else {
            (why.verdict, why.causes) = search.judge_without_origin()?;
            if let Some(ranks) = search.suspects_of_wait(&why.causes) {
                (why.verdict, why.causes) = (Verdict::Undecided, Vec::new());
                why.candidates = ranks.into_iter().take(MOST_CANDIDATES).collect();
            }
            if let Some(rank) = doubted.filter(|_| why.verdict == Verdict::Healthy) {
                (why.verdict, why.candidates) = (Verdict::Undecided, vec![rank]);
            }
            if let (Some(wait), true) = (target.wait, whole) {
                chain::trace_without_origin(self, why, &search.path, wait.rank);
            }
        }
        let others = search.tried.iter().filter(|own| own.gain_ns > 0 && !own.is_undecided());
        why.runners_up = others.take(MAX_RUNNERS_UP).map(|own| self.origin(own)).collect();
        search.note_path(found.as_ref());
        why.notes = search.notes;
        Ok(())
    }

    /// A stall that went on during a step and cost the run time, though the step's path misses it:
    /// in another group, in a farm, or where found steps do not line up with the program's.
    fn stall_meanwhile(&self, books: &Books, target: &Target) -> Result<Option<Finding>> {
        let (summary, span_ns) = (&*self.summary, &target.span_ns);
        let (windows, group) = (summary.windows_during(span_ns), summary.group());
        let is_twin = |own: &Overrun| self.twin_step(books, own) == Some(target.step);
        // Without steps of the program's own, a step's length is no measure of what is notable.
        let is_even =
            |own: &Overrun| group.steps.len() < FEWEST || books.excess.farm_of(own.rank).is_some();
        let is_elsewhere = |own: &&Overrun| {
            let is_in_steps = group.step_index(own.phase).is_some() && group.steps.len() >= FEWEST;
            let may_overlap = own.window.0 >= windows.start
                && summary.outline.window_start(own.window).0 - (own.longest_ns as i64)
                    < span_ns.end;
            is_twin(own)
                || may_overlap
                    && (is_even(own)
                        || own.excess_ns as i64 >= books.notable_ns(summary.lengths.usual_ns))
                    && (!is_in_steps
                        || books.excess.farm_of(own.rank).is_some()
                        || summary.plan.steps_are_found
                            && own.phase.0.abs_diff(target.phase.0) <= 1)
        };
        let mut long = Vec::from_iter(
            books.excess.faults().0.filter(is_elsewhere).filter(|own| own.owner == Some(own.rank)),
        );
        long.sort_by_key(|own| Reverse((is_twin(own), own.excess_ns as i64)));
        let most = if books.excess.farm.is_some() { MOST_CANDIDATES } else { MOST_MEANWHILE };
        for own in long.into_iter().take(most) {
            let during = self.locate(own)?.filter(|piece| {
                2 * piece.within_ns(span_ns) > (own.excess_ns as i64).min(target.duration_ns())
            });
            if (during.is_some() || is_twin(own))
                && let Some(finding) = self.weigh_alone(books, own, (target, is_twin(own)))?
            {
                return Ok(Some(finding));
            }
        }
        self.stall_just_before(books, target)
    }

    /// The step of a notable overrun in another group that marks the same steps. Such ranks are one
    /// model with the group's, even if they fell out of time with them.
    fn twin_step(&self, books: &Books, own: &Overrun) -> Option<usize> {
        let (group, other) = (self.summary.group(), self.summary.plan.group_of(own.rank));
        let is_twin = !std::ptr::eq(other, group)
            && own.excess_ns as i64 >= books.notable_ns(self.summary.lengths.usual_ns)
            && other.steps == group.steps;
        other.step_index(own.phase).filter(|_| is_twin)
    }

    /// A stall from before the step's span that a rank was still waiting for within it.
    fn stall_just_before(&self, books: &Books, target: &Target) -> Result<Option<Finding>> {
        let (phases, usual_ns) =
            ([Phase(target.phase.0 - 1), target.phase], self.summary.lengths.usual_ns);
        let wait = self.summary.outline.phases[target.phase.index()].longest;
        let is_like = |own: Incident| {
            !own.is_in_calls() && own.size_ns() >= usual_ns && 2 * wait.length.0 >= own.size_ns()
        };
        let is_likely =
            phases.iter().flat_map(|&own| Incident::all_in(books, own).into_values()).any(is_like);
        let Some(waited) = is_likely
            .then(|| Target::longest_wait(self, target.phase, wait.rank))
            .transpose()?
            .flatten()
        else {
            return Ok(None);
        };
        let is_it = |own: &Finding| {
            phases.contains(&own.piece.phase)
                && own.piece.start_ns < target.span_ns.start
                && 2 * own.excess_ns >= wait.length.0
        };
        // A stall of the step itself was slack's to absorb, unless it came before any step began.
        let is_felt = |own: &Finding| {
            target.step == 0 || own.piece.phase < target.phase && 2 * own.gain_ns >= wait.length.0
        };
        Ok(Search::new(self, &waited)?.tried.into_iter().find(|own| is_it(own) && is_felt(own)))
    }

    /// An overrun with its gain to the whole run, unless it cost nothing and is not `is_plain`.
    fn weigh_alone(
        &self,
        books: &Books,
        own: &Overrun,
        (target, is_plain): (&Target, bool),
    ) -> Result<Option<Finding>> {
        let (target, all) =
            (Target { whole_run: true, ..target.clone() }, Incident::around(self, books, own));
        // A replay keeps who did which task, and so may not show what a worker's stall cost.
        let is_task = books.excess.farm_of(own.rank).is_some() && own.activity == Activity::Compute;
        let is_plain = is_plain || is_task || own.activity == Activity::Away;
        Ok(weigh((self, books), &target, (own.owner, &all), None)?
            .filter(|found| !found.piece.may_have_overslept())
            .filter(|found| is_plain || 4 * found.gain_ns >= found.excess_ns))
    }

    /// The answer about an overrun that no step's length shows, with the step that it ended in.
    pub(crate) fn explain_overrun(&self, books: &Books, own: &Overrun) -> Result<Option<Why>> {
        let (summary, group) = (&*self.summary, self.summary.group());
        let (Some(last), Some(piece)) = (group.steps.len().checked_sub(1), self.locate(own)?)
        else {
            return Ok(None);
        };
        let during = summary.outline.phases_of(group)[1..=last]
            .partition_point(|phase| phase.end.0 < piece.end_ns);
        let twin = self.twin_step(books, own);
        let step = group.step_index(piece.phase).or(twin).unwrap_or(during);
        let target = Target::step(self, group.phase_at(step));
        let explain = |finding: Finding| {
            let (duration_ns, excess_ns) =
                (Nanos(piece.length_ns().max(finding.excess_ns)), Nanos(finding.excess_ns));
            let mut why = Why {
                step: group.steps[target.step],
                duration_ns,
                usual_ns: duration_ns - excess_ns,
                excess_ns,
                ..Why::default()
            };
            self.name(&mut why, &finding, books)?;
            Ok(Why { answer: words::overrun(&why), ..why })
        };
        self.weigh_alone(books, own, (&target, twin.is_some()))?.map(explain).transpose()
    }

    /// Gives the finding as the answer's origin, or its ranks as the candidates.
    fn name(&self, why: &mut Why, finding: &Finding, books: &Books) -> Result<()> {
        why.removal.clone_from(&finding.removal);
        if !finding.is_undecided() {
            let (piece, mut origin) = (&finding.piece, self.origin(finding));
            origin.recurrence = finding.recurrence(self, books);
            why.removal.extend(self.without_wake(books, piece.rank(), piece.phase));
            if finding.is_located
                && (finding.kind, piece.op, piece.gap) == (OriginKind::Compute, Op::Compute, false)
            {
                let times_ns = [piece.length_ns(), finding.excess_ns];
                origin.cause = self.absence_in((piece.rank(), piece.event), times_ns)?;
            }
            (why.verdict, why.origin) = (Verdict::Origin, Some(origin));
            return Ok(());
        }
        let (call, ranks) = (&finding.piece, finding.candidates.len() as u32);
        why.verdict = Verdict::Undecided;
        why.candidates = finding.candidates.iter().copied().take(MOST_CANDIDATES).collect();
        why.unexplained = Some(Unexplained {
            op: words::op(call.op),
            region: self.summary.region_name(call.region).to_owned(),
            region_path: self.summary.region_path(call.region).to_owned(),
            excess_ns: Nanos(finding.excess_ns),
            gain_ns: Some(Nanos(finding.gain_ns)),
            ranks: if call.may_have_overslept() { finding.pieces } else { ranks },
            candidates: ranks,
            start_ns: Nanos(call.start_ns),
            end_ns: Nanos(call.end_ns),
        });
        Ok(())
    }

    fn origin(&self, finding: &Finding) -> Origin {
        let (summary, piece) = (&self.summary, &finding.piece);
        let node = summary.plan.node_of(piece.rank());
        Origin {
            rank: piece.rank(),
            node: node.id,
            host: node.host.clone(),
            step: summary.plan.step_of(piece.phase),
            region: summary.region_name(piece.region).to_owned(),
            region_path: summary.region_path(piece.region).to_owned(),
            kind: finding.kind,
            cause: if let (Op::OffCpu(why), false) = (piece.op, piece.gap) {
                Some(why.into())
            } else {
                None
            },
            excess_ns: Nanos(finding.excess_ns),
            gain_ns: Nanos(finding.gain_ns),
            companions: finding.companions.len() as u32,
            pieces: finding.pieces,
            recurrence: None,
            start_ns: Nanos(piece.start_ns),
            end_ns: Nanos(piece.end_ns),
            event: piece.event,
            op: words::op(piece.op),
            before_event: piece.gap,
        }
    }
}

fn in_words(mut why: Why) -> Why {
    why.excess_ns = (why.duration_ns - why.usual_ns).max(Nanos::ZERO);
    why.chain_length = why.chain.len() as u32;
    why.chain_summary = words::chain(&why.chain);
    why.answer = words::answer(&why);
    why
}

//! Why a step or a wait was long.
//!
//! [`search`] finds the origin, [`wave`] its victims and [`chain`] the waits between them. Where
//! there is no origin, [`causes`] says what there is instead. Only a step in which no time was
//! lost, and which no rank holds up, is healthy.

mod causes;
mod chain;
mod company;
mod doubts;
mod elsewhere;
mod recurrence;
mod scan;
mod search;
mod slow_calls;
mod suspect;
mod target;
mod trial;
mod wave;

use ripplecast_trace::{Nanos, Op, RankId, Step};

pub(crate) use self::elsewhere::Elsewhere;
pub(crate) use self::scan::Overrun;
use self::search::Search;
use self::suspect::Finding;
use self::target::Target;
use crate::answer::{CauseKind, Origin, OriginKind, Unexplained, Verdict, Why};
use crate::{Removal, Result, Run, words};

const MAX_RUNNERS_UP: usize = 4;

impl Run {
    /// The whole answer, with all of its chain.
    pub fn why(&self, step: Step, rank: Option<RankId>) -> Result<Why> {
        let mut why = self.explain(step, rank, true)?;
        let index = self.summary.step_index(self.summary.phase(step)?);
        let is_calm =
            matches!(why.verdict, Verdict::Healthy | Verdict::Imbalance | Verdict::AlwaysSlow);
        if rank.is_none() && is_calm {
            self.add_stall_meanwhile(&mut why, index)?;
        }
        Ok(why.in_words())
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
        if let Some(rank) = rank {
            self.note_own_calls(&mut why, phase, rank)?;
        }
        Ok(why.in_words())
    }

    /// A second stall in a step, besides the origin of its answer.
    pub(crate) fn explain_rest(&self, first: &Why) -> Result<Option<Why>> {
        let target = Target::step(self, self.summary.phase(first.step)?);
        let Some(target) = first.origin.as_ref().and_then(|origin| target.besides(origin)) else {
            return Ok(None);
        };
        let mut why = Why { step: first.step, ..Why::default() };
        self.fill(&mut why, &target, false)?;
        let is_known = |own: &Removal| first.removal.iter().any(|it| it.place() == own.place());
        let is_new = why.origin.is_some() && !why.removal.iter().any(is_known);
        Ok(is_new.then(|| why.in_words()))
    }

    fn fill(&self, why: &mut Why, target: &Target, whole: bool) -> Result<()> {
        let (mut search, lengths) = (Search::new(self, target), &self.summary.lengths);
        search.search()?;
        why.duration_ns = Nanos(target.duration_ns());
        // A wait, or the only step, has no usual length but what it would be without its causes.
        let no_history = target.wait.is_some() || target.alone;
        why.usual_ns = if no_history { why.duration_ns } else { Nanos(target.usual_ns) };

        let mut found = search.answer(target.own_lost_ns);
        if found.is_none() && target.unusual {
            why.causes = search.spread_causes()?;
            // The time in which a pipeline fills is not lost, so an origin need not explain it.
            let serial = why.causes.iter().filter(|cause| cause.kind == CauseKind::OneAfterAnother);
            found =
                search.answer(target.own_lost_ns - serial.map(|own| own.excess_ns.0).sum::<i64>());
        }
        if found.is_none() && !target.unusual && target.wait.is_none() {
            found = search.rare_overrun()?;
        }
        let mut recurrence = None;
        if let Some(finding) = &found {
            recurrence = search.recurrence(finding)?;
        }
        // A rank is not frozen in one call after another, but a network stays slow.
        let lasts = recurrence.is_some_and(|own| own.last_step.0 - own.first_step.0 < own.steps);
        let is_network = |own: &mut Finding| {
            // In the first step connections are made, and what is left of clock offsets shows.
            let is_lone = own.main.kind == OriginKind::Transfer && own.held.is_empty();
            let warms_up = target.step == 0 && !target.alone && is_lone;
            warms_up
                || own.is_all_transfers() && (lasts || 4 * own.excess_ns() < 3 * target.own_lost_ns)
        };
        if target.wait.is_none() && target.unusual && found.take_if(is_network).is_some() {
            why.causes = search.spread_causes()?;
        }
        if let Some(Finding { main, .. }) = &found
            && recurrence.is_some_and(|own| own.period.is_some())
            && target.unusual
            && search.is_common_work(main)?
        {
            (found, why.causes) = (None, search.spread_causes()?);
        }
        // A rank that was sorted into the wrong group overruns whenever its own group's step comes.
        let plan = &self.summary.plan;
        if plan.steps_are_found
            && plan.stepping_groups().len() > 1
            && let Some(period) = recurrence.and_then(|own| own.period)
            && plan.stepping_groups().iter().any(|other| {
                (other.steps.len() * period as usize).abs_diff(self.summary.group().steps.len())
                    < period as usize
            })
            && let Some(finding) = found.take_if(|own| own.main.kind == OriginKind::Compute)
        {
            why.candidates = vec![finding.main.rank()];
            why.verdict = Verdict::Undecided;
            why.notes = vec![words::DOUBTFUL_GROUP.to_owned()];
            return Ok(());
        }
        // A call that ran a little long is not why a step is long that a slow rank costs far more.
        if let Some(own) = found.as_ref().filter(|own| own.main.kind == OriginKind::Transfer)
            && target.wait.is_none()
            && 20 * own.gain_ns < target.usual_ns
            && self
                .always_slow(false)?
                .first()
                .is_some_and(|slow| slow.excess_ns.0 > 4 * own.gain_ns)
        {
            search.tried.splice(..0, found.take());
        }
        // One slight overrun is an interrupt like any other, unless it keeps coming outside MPI.
        if target.wait.is_none() && lengths.is_faint(target.step) {
            let alike = lengths.kind(target.step).map_or(0, |kind| kind.steps.len());
            let is_call = found.as_ref().is_some_and(|own| own.main.kind == OriginKind::Transfer);
            if (is_call || recurrence.is_none_or(|own| 3 * (own.steps as usize) < alike.max(24)))
                && found.take().is_some()
            {
                why.causes = search.spread_causes()?;
            }
        }

        if target.wait.is_none() && (found.is_none() || target.alone) {
            found = search.off_the_path(found.as_ref().map_or(0, Finding::excess_ns))?.or(found);
        }

        if let Some(finding) = found.as_mut().filter(|own| own.undecided) {
            finding.nearby.extend(search.rivals(finding.excess_ns()));
        } else if let Some(finding) = &mut found {
            search.add_series(finding)?;
        }
        if let Some(finding) = &found {
            why.causes.clear();
            self.name(why, finding);
            why.origin.iter_mut().for_each(|origin| origin.recurrence = recurrence);
            if no_history || !target.unusual || finding.excess_ns() < target.lost_ns() / 4 {
                why.usual_ns = Nanos(target.duration_ns() - finding.gain_ns);
            }
            if whole {
                chain::trace(self, why, target, finding)?;
            }
            search.note_finding(finding);
        } else {
            search.judge_without_origin(why)?;
            if let (Some(wait), true) = (target.wait, whole) {
                chain::trace_without_origin(self, why, &search.follow(&target.legs[0])?, wait.rank);
            }
        }
        let is_other = |other: &&Finding| {
            let named = found.as_ref().map(|finding| finding.main.rank());
            let part = found.as_ref().is_some_and(|own| own.own().any(|own| own.pieces > 1))
                || other.main.pieces > 1
                || found.as_ref().is_some_and(|own| own.covers(&other.main.piece));
            other.gain_ns > 0 && !other.undecided && !(part && named == Some(other.main.rank()))
        };
        let others = search.tried.iter().filter(is_other).take(MAX_RUNNERS_UP);
        why.runners_up = others.map(|other| self.origin(other)).collect();
        search.note_path(found.as_ref());
        why.notes = search.notes;
        Ok(())
    }

    /// Gives the finding as the answer's origin, or its ranks as the candidates.
    fn name(&self, why: &mut Why, finding: &Finding) {
        if finding.is_removable() {
            why.removal = finding.removed().map(|own| own.removal.clone()).collect();
        }
        if !finding.undecided {
            (why.verdict, why.origin) = (Verdict::Origin, Some(self.origin(finding)));
            return;
        }
        let (main, call) = (&finding.main, finding.held.first().unwrap_or(&finding.main));
        let call = if main.kind == OriginKind::Transfer { main } else { call };
        why.verdict = Verdict::Undecided;
        why.candidates = match main.kind {
            OriginKind::Transfer => finding.removed().map(|own| own.rank()).collect(),
            _ => std::iter::once(main).chain(&finding.companions).map(|own| own.rank()).collect(),
        };
        why.candidates.extend(&finding.nearby);
        why.candidates.sort_unstable();
        why.candidates.dedup();
        let calls = finding.held.len() as u32 + u32::from(main.kind == OriginKind::Transfer);
        why.unexplained = Some(Unexplained {
            op: words::op(call.piece.op),
            region: self.summary.region_name(call.region).to_owned(),
            region_path: self.summary.region_path(call.region).to_owned(),
            excess_ns: Nanos(call.excess_ns),
            gain_ns: finding.is_removable().then_some(Nanos(finding.gain_ns)),
            ranks: calls + finding.more_held,
            candidates: why.candidates.len() as u32
                + if main.kind == OriginKind::Transfer {
                    finding.more_held
                } else {
                    finding.more_companions
                },
            start_ns: Nanos(call.piece.start_ns),
            end_ns: Nanos(call.piece.end_ns),
        });
    }

    fn origin(&self, finding: &Finding) -> Origin {
        let (main, piece) = (&finding.main, &finding.main.piece);
        let (summary, node) = (&self.summary, self.summary.plan.node_of(main.rank()));
        Origin {
            rank: main.rank(),
            node: node.id,
            host: node.host.clone(),
            step: summary.plan.step_of(piece.phase),
            region: summary.region_name(main.region).to_owned(),
            region_path: summary.region_path(main.region).to_owned(),
            kind: main.kind,
            cause: if let (Op::OffCpu(why), false) = (piece.op, piece.gap) {
                Some(why.into())
            } else {
                None
            },
            excess_ns: Nanos(finding.excess_ns()),
            gain_ns: Nanos(finding.gain_ns),
            companions: finding.companion_ranks(),
            pieces: finding.pieces(),
            recurrence: None,
            start_ns: Nanos(piece.start_ns),
            end_ns: Nanos(piece.end_ns),
            event: piece.event,
            op: words::op(piece.op),
            before_event: piece.gap,
        }
    }
}

impl Why {
    fn in_words(mut self) -> Self {
        self.excess_ns = (self.duration_ns - self.usual_ns).max(Nanos::ZERO);
        self.chain_length = self.chain.len() as u32;
        self.chain_summary = words::chain(&self.chain);
        self.answer = words::answer(&self);
        self
    }

    /// Keeps one page of the chain.
    #[must_use]
    pub fn page(mut self, offset: Option<u32>, limit: Option<u32>) -> Self {
        self.chain_offset = offset.unwrap_or(0).min(self.chain_length);
        self.chain.drain(..self.chain_offset as usize);
        self.chain.truncate(limit.map_or(usize::MAX, |limit| limit as usize));
        self
    }
}

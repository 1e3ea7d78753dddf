//! Overruns that no step shows: on ranks that have too few, as in a task farm, or outside them.
//!
//! The run's survey finds the pieces, on the critical path or not.

use std::cmp::Reverse;
use std::ops::Range;

use ripplecast_trace::Step;

use super::search::Search;
use super::suspect::{Finding, Suspect};
use super::target::{LARGE_EVENTS, Target};
use crate::answer::{OriginKind, Why};
use crate::path::{Leg, Path, Piece};
use crate::survey::{LEAST_STEPS, LongPiece};
use crate::{Result, Run};

/// A piece that took at least twice as long as it should have, with the step that it ended in.
pub(crate) struct Overrun {
    target: Target,
    suspect: Suspect,
}

impl Overrun {
    pub fn step(&self) -> usize {
        self.target.step
    }

    pub fn length_ns(&self) -> i64 {
        self.suspect.piece.length_ns()
    }

    pub fn excess_ns(&self) -> i64 {
        self.suspect.excess_ns
    }

    /// Whether the two are one stall, seen on two ranks.
    fn goes_with(&self, other: &Self) -> bool {
        let (own, other, least_ns) = (&self.suspect, &other.suspect, self.excess_ns() / 2);
        other.excess_ns >= least_ns && (own.piece.end_ns - other.piece.end_ns).abs() <= least_ns
    }

    /// Whether it is the origin that an answer names, or one of its companions.
    pub fn is_in(&self, why: &Why) -> bool {
        why.removal.iter().any(|removal| removal.place() == self.suspect.removal.place())
    }
}

impl Run {
    /// Those that ended in some steps, largest first.
    pub(crate) fn overruns(&self, steps: Range<usize>) -> Result<Vec<Overrun>> {
        let (summary, group, mut found) = (&*self.summary, self.summary.group(), Vec::new());
        let Some(last) = group.steps.len().checked_sub(1) else { return Ok(found) };
        for long in &self.survey()?.long {
            let piece = self.piece(long)?;
            let ends = &summary.outline.phases_of(group)[1..=last];
            let during = ends.partition_point(|phase| phase.end.0 < piece.end_ns);
            let step = group.step_index(piece.phase).unwrap_or(during);
            if steps.contains(&step) {
                let mut target = Target::step(self, group.phase_at(step));
                // The step may be the whole run, and a stall in it is notable long before it is 1%.
                target.notable_ns = target.notable_ns.min(piece.length_ns() / 4);
                target.whole_run = piece.phase != target.phase;
                let suspect = Search::new(self, &target).long_suspect(long, &piece)?;
                found.extend(suspect.map(|suspect| Overrun { target, suspect }));
            }
        }
        // Calls that overran beside other work were held up by it.
        let is_call = |own: &Overrun| own.suspect.kind == OriginKind::Transfer;
        found.sort_by_key(|own| (is_call(own), Reverse(own.excess_ns())));
        let mut kept = Vec::<Overrun>::new();
        for own in found {
            if !kept.iter().any(|other| other.goes_with(&own)) {
                kept.push(own);
            }
        }
        // A call that ran a little long has often just queued. It is a stall if it cost time.
        let mut costly = Vec::new();
        for own in kept {
            let is_slight = is_call(&own) && own.excess_ns() < summary.outline.total().0 / 100;
            let gain_ns = || Search::new(self, &own.target).weigh_alone(own.suspect.clone());
            if !is_slight || 4 * gain_ns()?.gain_ns >= own.excess_ns() {
                costly.push(own);
            }
        }
        costly.sort_by_key(|own| Reverse(own.excess_ns()));
        Ok(costly)
    }

    pub(crate) fn explain_overrun(&self, Overrun { target, suspect }: &Overrun) -> Result<Why> {
        let step: Step = self.summary.group().steps[target.step];
        let mut why = Why { step, ..Why::default() };
        self.name(&mut why, &Search::new(self, target).weigh_alone(suspect.clone())?);
        why.answer = crate::words::overrun(&why);
        Ok(why)
    }

    /// The compute that shut-down spent longest in, if that is a twentieth of the run and over a
    /// usual step. It has no like to be compared with.
    pub(crate) fn long_in_shut_down(&self) -> Result<Option<Piece>> {
        let (summary, phase) = (&*self.summary, self.summary.group().shut_down());
        let Some(last) = summary.group().steps.len().checked_sub(1) else { return Ok(None) };
        let least_ns = summary.lengths.usual_ns(last).max(summary.outline.total().0 / 20);
        let mut long = Vec::new();
        for leg in Leg::of_phases(summary, &(phase..=phase)) {
            if leg.length_ns() > least_ns && leg.events <= LARGE_EVENTS {
                let mut path = Path::new(self, leg.anchor)?;
                while let Some(piece) = path.back_to(leg.span_ns.start)? {
                    long.extend(Some(piece).filter(|own| own.length_ns() > least_ns));
                }
            }
        }
        long.retain(|own| own.is_compute() && own.phase == phase);
        Ok(long.into_iter().max_by_key(Piece::length_ns))
    }

    fn piece(&self, long: &LongPiece) -> Result<Piece> {
        let view = self.view(long.place.window)?;
        let call = view.call(long.place);
        Ok(if long.gap { Piece::gap_before(&call) } else { view.own_part(&call).0 })
    }
}

impl Search<'_> {
    /// A stall of over twice `known_ns` during the step that its length does not show: other ranks
    /// did its rank's work, or it lies in none of its rank's steps.
    pub fn off_the_path(&mut self, known_ns: i64) -> Result<Option<Finding>> {
        let (survey, is_all) = (self.run.survey()?, self.target.alone && known_ns == 0);
        for long in survey.long.iter().filter(|long| {
            (long.taken_over || long.outside || is_all) && long.excess_ns > 2 * known_ns
        }) {
            let (piece, span_ns) = (self.run.piece(long)?, &self.target.span_ns);
            let shorter_ns = piece.length_ns().min(self.target.duration_ns());
            if 2 * piece.within_ns(span_ns) > shorter_ns
                && let Some(suspect) = self.long_suspect(long, &piece)?
            {
                self.notes.extend(long.taken_over.then(|| format!(
                    "Other ranks did more of the work while rank {} stalled. A replay keeps who did \
                     what, so the real job would gain more from the stall's removal than it does.",
                    piece.rank()
                )));
                return self.weigh_alone(suspect).map(Some);
            }
        }
        Ok(None)
    }

    /// The survey knows the rank's peers in all groups, and the history those at the same time.
    fn long_suspect(&mut self, long: &LongPiece, piece: &Piece) -> Result<Option<Suspect>> {
        // A server's long call that no rank with steps waits for has cost nothing.
        let is_asked = self.run.summary.group().phases().contains(&piece.phase);
        let matters = |own: &Suspect| own.kind != OriginKind::Transfer || is_asked;
        let by_survey = || Suspect::of(piece, OriginKind::Compute, long.excess_ns, None);
        // Ranks that fell out of the steps together are each other's only peers in the history.
        let has_no_steps = self.run.summary.plan.group_of(piece.rank()).steps.len() < LEAST_STEPS;
        let found = self
            .suspect(piece)?
            .or((long.taken_over && has_no_steps || long.outside).then(by_survey));
        Ok(found
            .filter(matters)
            .map(|own| Suspect::of(piece, own.kind, own.excess_ns.min(long.excess_ns), None)))
    }

    fn weigh_alone(&mut self, suspect: Suspect) -> Result<Finding> {
        let first = self.tried.len();
        self.try_suspect(suspect)?;
        self.try_together(first)?;
        Ok(self.tried.remove(first))
    }
}

//! Stalls that belong to a step though its length does not show them, since its ends are not the job's.

use super::search::Search;
use super::suspect::Finding;
use super::target::Target;
use crate::answer::OriginKind;
use crate::path::Leg;
use crate::thresholds::FEWEST;
use crate::{Result, Run};

impl Run {
    /// A stall that gives the step nothing back, but whose cost shows elsewhere.
    pub(super) fn stall_felt_elsewhere(&self, search: &mut Search) -> Result<Option<Finding>> {
        if self.summary.group().steps.len() < FEWEST {
            return Ok(None);
        }
        let is_own = |own: &Finding| {
            (own.piece.phase, own.kind) == (search.target.phase, OriginKind::Compute)
                && own.excess_ns >= search.notable_ns()
        };
        if let Some(at) = search.tried.iter().position(is_own)
            && (self.is_felt_by_twin(search, &search.tried[at])?
                || self.is_felt_at_other_times(search, &search.tried[at])?)
        {
            return Ok(Some(search.tried.remove(at)));
        }
        self.stall_felt_in_shut_down(search)
    }

    /// Whether a stall lengthened the same step of a group that marks the same steps.
    fn is_felt_by_twin(&self, search: &Search, stall: &Finding) -> Result<bool> {
        let group = self.summary.group();
        for other in &self.summary.plan.groups {
            if !std::ptr::eq(other, group) && other.steps == group.steps {
                let replay = self.without_incidents(&search.books)?;
                if 2 * replay.lost_ns(self, other.phase_at(search.target.step)) >= stall.excess_ns {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether most stalls of its rank lengthen their steps, where the ends of those are a guess.
    fn is_felt_at_other_times(&self, search: &Search, stall: &Finding) -> Result<bool> {
        let (books, group) = (&search.books, self.summary.group());
        if !self.summary.plan.steps_are_found {
            return Ok(false);
        }
        let like =
            stall.like_ones(books).into_values().filter(|own| group.step_index(own.0).is_some());
        let (like, replay) = (Vec::from_iter(like), self.without_incidents(books)?);
        let felt = like.iter().filter(|own| 2 * replay.lost_ns(self, own.0) >= own.1 as i64);
        Ok(like.len() >= FEWEST && 2 * felt.count() > like.len())
    }

    /// Found steps may end before the program's do, which leaves the rest of the last in shut-down.
    fn stall_felt_in_shut_down(&self, search: &Search) -> Result<Option<Finding>> {
        let (summary, target) = (&*self.summary, search.target);
        let shut_down = summary.group().shut_down();
        if !summary.plan.steps_are_found || target.phase.0 + 1 != shut_down.0 {
            return Ok(None);
        }
        let lost_ns = self.without_incidents(&search.books)?.lost_ns(self, shut_down);
        if lost_ns < search.notable_ns() {
            return Ok(None);
        }
        let phases = target.phase..=shut_down;
        let span_ns = summary.span_ns(&phases);
        let whole = Target {
            usual_ns: span_ns.end - span_ns.start - lost_ns,
            legs: Leg::of_phases(summary, &phases),
            span_ns,
            whole_run: true,
            ..target.clone()
        };
        let is_it = |own: &Finding| {
            2 * own.gain_ns >= lost_ns
                && own.piece.start_ns < target.span_ns.end
                && own.piece.end_ns > target.span_ns.start - summary.lengths.usual_ns
        };
        Ok(Search::new(self, &whole)?.tried.into_iter().find(is_it))
    }
}

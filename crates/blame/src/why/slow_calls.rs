//! Time that a step lost inside calls, where its length does not show that.
//!
//! A slower network hides in the scatter of steps, and passes for usual if it lasts through most of
//! them. Either way the path's calls take longer than in the run's quickest step.

use ripplecast_trace::RankId;

use super::search::Search;
use super::suspect::kind_of;
use super::target::Target;
use crate::answer::OriginKind;
use crate::path::Piece;
use crate::{Result, Summary};

/// The loss counts from one part in so many of the step.
const LEAST_PARTS: i64 = 10;

impl Summary {
    /// The least loss that counts in a step whose length does not show it.
    pub(crate) fn least_hidden_ns(&self, step: usize) -> i64 {
        self.lengths.notable_ns(step).max(self.lengths.value_ns(step) / LEAST_PARTS)
    }

    /// The quickest step, if this one is so much longer that it may have lost time in calls.
    pub(crate) fn quicker_than(&self, step: usize) -> Option<usize> {
        let lengths = &self.lengths;
        // A first step that was found from the calls may be only a part of one.
        let whole = usize::from(self.plan.steps_are_found)..self.group().steps.len();
        let paced = whole.filter(|&other| !lengths.is_catching_up(other));
        let quick = paced.min_by_key(|&other| lengths.value_ns(other))?;
        let over_ns = lengths.value_ns(step) - lengths.value_ns(quick);
        (over_ns >= self.least_hidden_ns(step)).then_some(quick)
    }
}

impl Search<'_> {
    /// How much longer the path's calls took than as many do in a quick step, and the slowest one.
    pub fn slow_calls(&mut self) -> Result<Option<(Piece, i64)>> {
        let (summary, target) = (&*self.run.summary, self.target);
        let Some(quick) = summary.quicker_than(target.step).filter(|_| target.wait.is_none())
        else {
            return Ok(None);
        };
        let quick = Target::step(self.run, summary.group().phase_at(quick));
        let (calls, own_ns, slowest) = self.time_in_calls()?;
        let (quick_calls, quick_ns, _) = Search::new(self.run, &quick).time_in_calls()?;
        let excess_ns = (own_ns - quick_ns * (calls / quick_calls.max(1.)).max(1.)) as i64;
        let excess_ns = excess_ns.min(target.duration_ns() - quick.duration_ns());
        let counts = excess_ns >= summary.least_hidden_ns(target.step);
        Ok(slowest.filter(|_| counts).map(|call| (call, excess_ns)))
    }

    /// The number of calls on the path, their time beyond their messages' cost, and the slowest.
    fn time_in_calls(&mut self) -> Result<(f64, f64, Option<Piece>)> {
        let (pieces, span_ns) = (self.glance()?, &self.target.span_ns);
        let seen_ns: i64 = pieces.iter().map(|piece| piece.within_ns(span_ns)).sum();
        let scale = self.target.duration_ns() as f64 / seen_ns.max(1) as f64;
        let calls = pieces.iter().filter(|piece| kind_of(piece) == OriginKind::Transfer);
        let over_ns = |call: &&Piece| call.residual_ns.min(call.within_ns(span_ns));
        let all_ns: i64 = calls.clone().map(|call| over_ns(&call)).sum();
        let slowest = calls.clone().max_by_key(over_ns).copied();
        Ok((calls.count() as f64 * scale, all_ns as f64 * scale, slowest))
    }

    /// Ranks that overran outside MPI by half of what some calls lost. The calls may have ended late
    /// in their wake.
    pub fn rivals(&self, lost_ns: i64) -> impl Iterator<Item = RankId> {
        let outside = self.tried.iter().filter(|own| own.main.kind != OriginKind::Transfer);
        outside.filter(move |own| 2 * own.excess_ns() >= lost_ns).map(|own| own.main.rank())
    }
}

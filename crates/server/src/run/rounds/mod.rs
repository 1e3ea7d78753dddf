//! Finds the starts of tasks within long segments, by [trials](ripplecast_sim::trial) of *slabs* of windows.
//!
//! Unless noise lies on the clock, a start that is later for all ranks alike gives an end that is as much later. And most
//! jobs soon forget how their ranks stood towards each other. So slabs get trials side by side, first from the recorded
//! start, and then from the end of the slab before as soon as that has one that differs. Once each has begun as the one
//! before it ends, but for an offset, adding the offsets up proves them all. Where guesses are of no use, only true
//! starts are handed on, and the slabs are swept in turn.
//!
//! The run takes the tallies of proven trials. Where they have kept none, it is simulated from their starts.

mod chain;
mod estimate;
mod plan;
mod slabs;
#[cfg(test)]
mod tests;
mod unpacked;

use std::ops::Range;

use ripplecast_api::ApiError;
use ripplecast_sim::Model;

use self::chain::Proven;
pub(super) use self::chain::{Chain, Start, Trial};
use self::plan::{Plan, Way};
pub(super) use self::slabs::Slabs;
pub(super) use self::unpacked::{Shelf, Sweeping, Unpacked};
use super::leader::{Leader, Shared};
use super::record::{Stretch, Sums};
use super::tallies::Packed;
use super::teams;
use super::work::{Goal, Work, gaps};

/// Changes are followed so many times further while each time leaves no more than a share of the last time's
/// unsettled trials, or few of all.
const FURTHER: u64 = 4;
const LEFT_SHARE: f64 = 0.7;
const FEW_LEFT: f64 = 0.1;

pub(super) struct Rounds<'a> {
    leader: &'a Leader<'a>,
    model: &'a Model,
    plan: Plan,
}

impl<'a> Rounds<'a> {
    /// `None` if they do not pay. It may do some of the work first, by following a difference.
    pub async fn plan(
        leader: &'a Leader<'a>,
        model: &'a Model,
        work: &mut Work,
    ) -> Result<Option<Self>, ApiError> {
        let Some(plan) = plan::plan(leader, model, work, true).await? else { return Ok(None) };
        // What an earlier attempt's trials showed still holds, but the slabs that it unpacked are gone.
        let holds = |own: &Trial| {
            !own.marks.is_empty() && plan.slabs.scope_in(own.windows()).eq([own.windows().clone()])
        };
        leader.chain(work.pass, |chain| chain.retain(holds));
        Ok(Some(Self { leader, model, plan }))
    }

    /// Adds the results and the starts that it can prove to the work.
    pub async fn simulate(&mut self, work: &mut Work) -> Result<(), ApiError> {
        let (leader, mut last_left) = (self.leader, 1.);
        loop {
            self.make_trials(work).await?;
            let Plan { way, goal, slabs, patience_events, .. } = &mut self.plan;
            let left = leader.chain(work.pass, |own| own.unsettled_share(slabs));
            let (run, pass) = (leader.terms.run, work.pass);
            tracing::debug!(%run, pass, ?way, ?goal, left, slabs.reach_events, "trials were made");
            if left == 0. || *patience_events == 0 {
                return self.take_proven(work);
            } else if left <= FEW_LEFT.max(LEFT_SHARE * std::mem::replace(&mut last_left, left)) {
                slabs.reach_events = slabs.reach_events.saturating_mul(FURTHER);
            } else if *goal == Goal::SweptTrials {
                (slabs.reach_events, *patience_events) = (0, 0);
            } else {
                // The job does not forget its start, and the engine is too slow to go through it in turn.
                let (mut rest, model) = (Work { recorded: Vec::new(), ..work.clone() }, self.model);
                let proven = leader.chain(pass, |own| own.proven(slabs));
                let proven = Vec::from_iter(proven.into_iter().map(|own| own.windows));
                leader.chain(pass, |chain| chain.retain(|own| proven.contains(own.windows())));
                match plan::plan(leader, model, &mut rest, false).await? {
                    Some(plan) => self.plan = plan,
                    None => return self.take_proven(work),
                }
                work.recorded.clear();
            }
        }
    }

    /// All that are due.
    async fn make_trials(&self, work: &Work) -> Result<(), ApiError> {
        let (Self { leader, model, plan }, pass) = (self, work.pass);
        let unwanted = |own| Stretch::unsimulated(own, leader.terms.owner, Sums::Simulated);
        let all = Work {
            pass,
            windows: work.windows.clone(),
            goal: plan.goal,
            done: gaps(plan.slabs.scope.iter().cloned(), &work.windows).map(unwanted).collect(),
            recorded: work.recorded.clone(),
            slabs: plan.slabs.clone(),
            ..Work::default()
        };
        let mut first = work.windows.start;
        while first < work.windows.end {
            let is_full = |&end: &u32| leader.events(first..end) >= plan.batch_events;
            let ends =
                plan.slabs.bounds.range(first + 1..).filter(|_| plan.batch_events < u64::MAX);
            let end = ends.copied().find(is_full).unwrap_or(work.windows.end);
            let batch = all.within(&(std::mem::replace(&mut first, end)..end));
            loop {
                leader.chain(pass, |own| own.mark_true(&plan.slabs));
                if leader.has_done(&batch) {
                    break;
                }
                teams::simulate(leader, model, batch.clone()).await?;
            }
        }
        Ok(())
    }

    /// Tasks could not have the states before these windows. Without them the run cannot end.
    pub fn handle_losses(&mut self, pass: u32, windows: impl Iterator<Item = u32>) {
        self.leader.chain(pass, |own| windows.for_each(|at| _ = own.handle_loss(at)));
        if self.plan.patience_events > 0 {
            self.plan.slabs.reach_events = u64::MAX;
        }
    }

    fn take_proven(&self, work: &mut Work) -> Result<(), ApiError> {
        let Shared { chains, results, .. } = &mut *self.leader.shared.lock();
        let (chain, mut taken_until) = (chains.entry(work.pass).or_default(), None);
        work.starts.retain(|_, own| !own.is_only_cached());
        if self.plan.way == Way::Recorded {
            let ends = chain.trials().map(|own| (own.windows().end, own.stretch.end.clone()));
            work.starts.extend(ends.filter_map(|(at, own)| Some((at, own?))));
            return Ok(());
        }
        let earlier = Vec::from_iter(work.done.iter().map(|own| own.windows.clone()));
        for Proven { windows, offsets, start, end } in chain.proven(&self.plan.slabs) {
            work.starts.extend(end.clone().map(|own| (windows.end, own)));
            let trial = chain.trial_mut(windows.start);
            let meets = |own: &Range<u32>| own.start < windows.end && windows.start < own.end;
            if trial.tallies.is_empty() || earlier.iter().any(meets) {
                continue;
            }
            let tallies = std::mem::take(&mut trial.tallies);
            let tallies = Packed::moved(work.pass, tallies, (&windows, &offsets))?;
            let baton = start.filter(|_| taken_until != Some(windows.start));
            let offset = offsets.first().copied().unwrap_or_default();
            let stretch = Stretch { baton, end, offset, ..trial.stretch.clone() };
            let events = self.leader.events(windows.clone());
            let spared_events = (events as f64 * f64::from(trial.spared)) as u64;
            work.done.push(stretch.clone());
            results.add_stretch((stretch, tallies), events, spared_events);
            taken_until = Some(windows.end);
        }
        Ok(())
    }
}

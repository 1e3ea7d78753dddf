//! Stalls that happened during a step and are not in its length, such as those of other groups.

use std::cmp::Reverse;
use std::ops::Range;

use ripplecast_tile::WindowId;

use super::trial;
use crate::answer::{Origin, Verdict, Why};
use crate::history::History;
use crate::{Result, Run, Summary};

/// How many long steps of other groups are explained for one question.
const MAX_EXPLAINED: usize = 4;

/// A stall with an origin, in a step of another group.
pub(crate) struct Elsewhere {
    /// The step of the group asked about that goes with it.
    pub step: usize,
    pub why: Why,
}

fn overlap_ns(a: &Range<i64>, b: &Range<i64>) -> i64 {
    (a.end.min(b.end) - a.start.max(b.start)).max(0)
}

impl Summary {
    fn step_span_ns(&self, step: usize) -> Range<i64> {
        let phase = self.group().phase_at(step);
        self.span_ns(&(phase..=phase))
    }

    /// Those of this group's steps that go with one of another's: the one with the same number if
    /// they have the same steps, and then any that share half of the shorter one's time with it.
    fn steps_with(&self, other: &Self, step: usize) -> Vec<usize> {
        let (span_ns, group) = (other.step_span_ns(step), self.group());
        let ends = &self.outline.phases_of(group)[1..=group.steps.len()];
        let first = ends.partition_point(|phase| phase.end.0 <= span_ns.start);
        let during =
            (first..ends.len()).take_while(|&own| self.step_span_ns(own).start < span_ns.end);
        let during = during.filter(|&own| {
            let shorter_ns = self.lengths.value_ns(own).min(other.lengths.value_ns(step));
            2 * overlap_ns(&self.step_span_ns(own), &span_ns) >= shorter_ns
        });
        (group.steps == other.group().steps).then_some(step).into_iter().chain(during).collect()
    }
}

impl Run {
    /// The worst stalls of other groups that go with some steps, and that no long step here shows.
    pub(crate) fn elsewhere(&self, steps: Range<usize>, whole: bool) -> Result<Vec<Elsewhere>> {
        let (summary, mut long) = (&self.summary, Vec::new());
        for group in
            (0..summary.plan.stepping_groups().len()).filter(|&it| it != summary.group_index)
        {
            let other = summary.of_group(group);
            for at in (1..other.group().steps.len()).filter(|&at| other.lengths.is_long(at)) {
                let (own, excess_ns) = (summary.steps_with(other, at), other.lengths.excess_ns(at));
                let shows = |&own: &usize| {
                    summary.lengths.is_long(own) && 2 * summary.lengths.excess_ns(own) >= excess_ns
                };
                let step = own.iter().find(|own| steps.contains(own) && !shows(own));
                let is_hidden = steps.len() == 1 || !own.iter().any(shows);
                long.extend(
                    step.filter(|_| is_hidden).map(|&step| (Reverse(excess_ns), group, at, step)),
                );
            }
        }
        long.sort_unstable();
        let mut found = Vec::new();
        for (_, group, at, step) in long.into_iter().take(MAX_EXPLAINED) {
            let other = self.of_group(group);
            let mut why = other.explain(other.summary.group().steps[at], None, whole)?;
            if let Some(origin) = &why.origin
                && (self.is_own_work(&other.summary, step, origin)?
                    || trial::costs_the_run(self, &why)?)
            {
                why.notes.push(format!(
                    "The stall cost step {} of group {group}, and the gain is to that step.",
                    why.step
                ));
                found.push(Elsewhere { step, why });
            }
        }
        Ok(found)
    }

    /// Gives a step that lost no time the origin of a stall that happened during it, if there is one.
    pub(super) fn add_stall_meanwhile(&self, why: &mut Why, step: usize) -> Result<()> {
        let other = match self.stall_before_first_step(step)? {
            None => self.elsewhere(step..step + 1, true)?.into_iter().next().map(|own| own.why),
            found => found,
        };
        if let Some(other) = other {
            let (step, duration_ns) = (why.step, why.duration_ns);
            *why = Why { step, rank: None, duration_ns, usual_ns: duration_ns, ..other };
        }
        Ok(())
    }

    /// The first step begins when the last rank does. The others may have waited in it for that one.
    fn stall_before_first_step(&self, step: usize) -> Result<Option<Why>> {
        let (summary, group) = (&*self.summary, self.summary.group());
        if step > 0 || !summary.longest_waits.is_long(step) {
            return Ok(None);
        }
        let rank = summary.outline.phases[group.phase_at(step).index()].longest.rank;
        let mut why = self.explain(group.steps[step], Some(rank), true)?;
        why.notes.push(format!("This is about the longest wait of rank {rank}."));
        // Steps that were found from the calls can begin in the middle of the program's first.
        let is_cut_short = -summary.lengths.excess_ns(step) >= summary.lengths.notable_ns(step);
        if is_cut_short && why.verdict == Verdict::NoSingleOrigin {
            return Ok(Some(why));
        }
        Ok(why
            .origin
            .as_ref()
            .is_some_and(|origin| origin.start_ns.0 < summary.step_span_ns(step).start)
            .then_some(why))
    }

    /// Whether an origin's work is also that of this group's ranks in the step of the same number.
    /// Its rank then belongs with them, and only fell out of time.
    fn is_own_work(&self, other: &Summary, step: usize, origin: &Origin) -> Result<bool> {
        let (summary, phase) = (&*self.summary, self.summary.group().phase_at(step));
        let rank = summary.plan.group_ranks(summary.group_index).next();
        let Some(rank) = rank.filter(|_| summary.group().steps == other.group().steps) else {
            return Ok(false);
        };
        let first = WindowId(summary.windows_of(&(phase..=phase)).start);
        let own = History::new(self).profile(rank, phase, first)?;
        let usual_ns = (origin.end_ns - origin.start_ns - origin.excess_ns).0;
        Ok(own.compute_ns.iter().any(|(&region, &ns)| {
            summary.region_path(region) == origin.region_path && 10 * usual_ns >= ns
        }))
    }
}

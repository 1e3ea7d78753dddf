//! Follows a stall into later steps, where calls that the trace does not link pass it on.
//!
//! Such a call keeps its recorded length in a replay, so taking the stall out gives nothing back
//! unless every call that it held up is shortened with it.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_sim::Activity;
use ripplecast_tile::Phase;
use ripplecast_trace::RankId;

use crate::books::Books;
use crate::excess::Overrun;
use crate::stats::median_ns;
use crate::thresholds::{ALIKE, CLOSE};
use crate::{Removal, Run, Summary, mend};

const MOST_CLAUSES: usize = 16;
const MOST_QUIET_STEPS: i64 = 16;

/// The usual step of each group.
pub(crate) fn steps_ns(summary: &Summary) -> Vec<i64> {
    let usual = |group| median_ns(summary.outline.step_durations(group).map(|own| own.0));
    summary.plan.groups.iter().map(usual).collect()
}

fn ranks_ns<'a>(overruns: impl Iterator<Item = &'a Overrun>) -> BTreeMap<RankId, f32> {
    let mut ranks = BTreeMap::new();
    overruns.for_each(|own| *ranks.entry(own.rank).or_default() += own.excess_ns);
    ranks
}

impl Books {
    /// The rank that lost most outside its calls in a step, and the calls that it held up later.
    /// Those are nobody's, follow step by step, are about as late, and each is its rank's first such.
    /// Unlike a new fault, they do not make their step longer than `step_ns`, the usual one of its group.
    pub fn wake(
        &self,
        summary: &Summary,
        phase: Phase,
        step_ns: i64,
    ) -> Option<(RankId, Vec<&Overrun>)> {
        let (plan, outline) = (&summary.plan, &summary.outline);
        if plan.unmodelled.is_empty() {
            return None;
        }
        let faults = || self.overruns_in(phase).filter(|own| !own.is_ordinary);
        let outside = ranks_ns(faults().filter(|own| own.activity != Activity::Calls));
        let (origin, mut front_ns) = outside.into_iter().max_by(|a, b| a.1.total_cmp(&b.1))?;
        let first = ranks_ns(faults()).into_iter().filter(|own| ALIKE * own.1 > front_ns);
        let mut reached = BTreeSet::from_iter(first.map(|own| own.0));
        let (mut last, mut held) = (*faults().next()?.row.end(), Vec::new());
        let group = &plan.groups[plan.group_at(phase)];
        let mut found = last;
        while last < *group.phases().end() {
            // Not every step has such calls. A long stall is followed over as many as it would fill.
            let quiet = i64::from(last.0 - found.0);
            if quiet > MOST_QUIET_STEPS || quiet * step_ns > front_ns as i64 {
                break;
            }
            let row = self.overruns_near(Phase(last.0 + 1));
            let next = row.first().map_or(Phase(last.0 + 1), |own| *own.row.end());
            let took = outline.phases[next.index()].end - outline.phases[last.index()].end;
            if 2. * (took.0 - step_ns * i64::from(next.0 - last.0)) as f32 > front_ns {
                break;
            }
            let stalled = ranks_ns(row.iter().filter(|own| own.activity != Activity::Calls));
            let is_open = |own: &&Overrun| match own.owner {
                Some(rank) => {
                    quiet > 0 && stalled.get(&rank).is_none_or(|ns| 2. * ns < own.excess_ns)
                }
                None => true,
            };
            let mut front = ranks_ns(row.iter().filter(is_open));
            let like_ns = front_ns / ALIKE..front_ns * CLOSE;
            front.retain(|&rank, ns| like_ns.contains(ns) && reached.insert(rank));
            if let Some(most_ns) = front.values().copied().reduce(f32::max) {
                held.extend(row.iter().filter(is_open).filter(|own| front.contains_key(&own.rank)));
                (front_ns, found) = (front_ns.min(most_ns), next);
            }
            last = next;
        }
        (!held.is_empty()).then_some((origin, held))
    }
}

impl Run {
    /// What shortens the calls that a rank's stall in a step held up in later ones.
    pub(crate) fn without_wake(&self, books: &Books, rank: RankId, phase: Phase) -> Vec<Removal> {
        let step_ns = steps_ns(&self.summary)[self.summary.plan.group_at(phase)];
        let wake = books.wake(&self.summary, phase, step_ns).filter(|own| own.0 == rank);
        let mend = wake.map(|own| mend::scenario(&self.summary, &own.1, &[], MOST_CLAUSES));
        mend.as_ref().map(Removal::of_clauses).unwrap_or_default()
    }
}

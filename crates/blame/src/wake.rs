//! Follows a stall into later steps, where calls that the trace does not link pass it on.
//!
//! Such a call keeps its recorded length in a replay, so taking the stall out gives nothing back
//! unless every call that it held up is shortened with it.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_sim::Activity;
use ripplecast_tile::{GraphPlan, Phase};
use ripplecast_trace::RankId;

use crate::books::Books;
use crate::excess::Overrun;
use crate::thresholds::{ALIKE, CLOSE};
use crate::{Removal, Run, mend};

const MOST_CLAUSES: usize = 16;

fn ranks_ns<'a>(overruns: impl Iterator<Item = &'a Overrun>) -> BTreeMap<RankId, f32> {
    let mut ranks = BTreeMap::new();
    overruns.for_each(|own| *ranks.entry(own.rank).or_default() += own.excess_ns);
    ranks
}

impl Books {
    /// The rank that lost most outside its calls in a step, and the calls that it held up later.
    /// Those are nobody's, follow step by step, are about as late, and each is its rank's first such.
    pub fn wake(&self, plan: &GraphPlan, phase: Phase) -> Option<(RankId, Vec<&Overrun>)> {
        if plan.unmodelled.is_empty() {
            return None;
        }
        let faults = || self.overruns_in(phase).filter(|own| !own.is_ordinary);
        let outside = ranks_ns(faults().filter(|own| own.activity != Activity::Calls));
        let (origin, mut front_ns) = outside.into_iter().max_by(|a, b| a.1.total_cmp(&b.1))?;
        let first = ranks_ns(faults()).into_iter().filter(|own| ALIKE * own.1 > front_ns);
        let mut reached = BTreeSet::from_iter(first.map(|own| own.0));
        let (mut last, mut held) = (*faults().next()?.row.end(), Vec::new());
        while last < *plan.groups[plan.group_at(phase)].phases().end() {
            let row = self.overruns_near(Phase(last.0 + 1));
            let calls = || row.iter().filter(|own| own.owner.is_none());
            let mut front = ranks_ns(calls());
            let like_ns = front_ns / ALIKE..front_ns * CLOSE;
            front.retain(|&rank, ns| like_ns.contains(ns) && reached.insert(rank));
            let Some(most_ns) = front.values().copied().reduce(f32::max) else { break };
            held.extend(calls().filter(|own| front.contains_key(&own.rank)));
            (front_ns, last) = (front_ns.min(most_ns), *row[0].row.end());
        }
        (!held.is_empty()).then_some((origin, held))
    }
}

impl Run {
    /// What shortens the calls that a rank's stall in a step held up in later ones.
    pub(crate) fn without_wake(&self, books: &Books, rank: RankId, phase: Phase) -> Vec<Removal> {
        let wake = books.wake(&self.summary.plan, phase).filter(|own| own.0 == rank);
        let mend = wake.map(|own| mend::scenario(&self.summary, &own.1, &[], MOST_CLAUSES));
        mend.as_ref().map(Removal::of_clauses).unwrap_or_default()
    }
}

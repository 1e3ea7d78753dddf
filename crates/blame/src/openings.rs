//! Found steps that may open a round of a longer loop, in a job that was cut off.
//!
//! A loop is found once it has come three times. Before that, the steps are the rounds of an inner loop, and the first
//! of each time step also has all that the time step does besides. No trace tells that work from a stall.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_sim::loss::thresholds::FEWEST;
use ripplecast_sim::loss::{LossTable, Slowdown, TimeKind};
use ripplecast_tile::Phase;

use crate::Run;
use crate::bounds::OTHER_KIND;

#[derive(Clone, Debug, Default)]
pub(crate) struct Openings {
    /// Each group's first step, and those with a call that comes too seldom to be found as a loop.
    all: BTreeSet<Phase>,
    /// Those in which most ranks compute far longer than in the next step, and a lone other step that is like them.
    with_work: BTreeSet<Phase>,
}

impl Openings {
    pub fn has(&self, phase: Phase) -> bool {
        self.all.contains(&phase) || self.has_work_in(phase)
    }

    pub fn has_work_in(&self, phase: Phase) -> bool {
        self.with_work.contains(&phase)
    }

    pub fn is_work(&self, slowdown: &Slowdown) -> bool {
        slowdown.column.kind == TimeKind::Compute && self.has_work_in(slowdown.phase)
    }
}

impl Run {
    pub(crate) fn openings(&self, table: &LossTable) -> Openings {
        let (plan, mut found) = (&self.summary.plan, Openings::default());
        if !plan.steps_are_found || !self.is_cut_off() {
            return found;
        }
        let slowed_ns = |phase: Phase| {
            let own = table.slowdowns_in(phase).filter(|it| it.column.kind == TimeKind::Compute);
            own.map(|it| it.excess_ns).sum::<i64>() as f64
        };
        for group in plan.groups.iter().filter(|group| !group.steps.is_empty()) {
            let phases = (0..group.steps.len()).map(|step| group.phase_at(step));
            // By column of calls, the steps that have it, and those that have more of it than is usual.
            let mut columns = BTreeMap::<_, [Vec<Phase>; 2]>::new();
            for phase in phases.clone() {
                for calls in
                    table.references_in(plan, phase).filter(|it| it.column.kind == TimeKind::Calls)
                {
                    let [any, more] = columns.entry((calls.peers, calls.column)).or_default();
                    any.extend((any.len() < FEWEST).then_some(phase));
                    more.extend(
                        (more.len() < FEWEST && calls.median.pieces > calls.base.pieces)
                            .then_some(phase),
                    );
                }
            }
            let rare = columns.into_values().flatten().filter(|steps| steps.len() < FEWEST);
            let own = BTreeSet::from_iter(rare.flatten().chain([group.phase_at(0)]));
            let stands_out =
                |phase: &Phase| slowed_ns(*phase) > OTHER_KIND * slowed_ns(Phase(phase.0 + 1));
            for opening in own.iter().copied().filter(stands_out) {
                let is_like = |phase: &Phase| {
                    (1. / OTHER_KIND..=OTHER_KIND)
                        .contains(&(slowed_ns(*phase) / slowed_ns(opening)))
                };
                let like = Vec::from_iter(phases.clone().filter(is_like).take(FEWEST));
                found.with_work.extend(if like.len() < FEWEST { like } else { Vec::new() });
            }
            found.all.extend(own);
        }
        found
    }
}

//! Found steps that may open a round of a longer loop, in a job that was cut off.
//!
//! A loop is found once it has come three times. Before that, the steps are the rounds of an inner loop, and the first
//! of each time step also has all that the time step does besides. No trace tells that work from a stall.

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_sim::loss::thresholds::FEWEST;
use ripplecast_sim::loss::{Column, LossTable, Slowdown, TimeKind};
use ripplecast_tile::{Phase, StepGroup};

use crate::Run;
use crate::bounds::OTHER_KIND;

#[derive(Clone, Debug, Default)]
pub(crate) struct Openings {
    /// Each group's first step, and those with a call or a region that comes too seldom to be found as a loop.
    all: BTreeSet<Phase>,
    /// Those in which most ranks compute far longer than in the next step, and a lone other step that is like them.
    /// Start-up counts too, if the steps are too short for more rounds of its length.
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

/// Whether some ascending steps, by their places among so many, may open rounds of a loop that has not come again since.
fn may_be_rounds(steps: &[usize], count: usize) -> bool {
    let later = &steps[steps.partition_point(|&step| step == 0)..];
    later.len() < FEWEST && later.last().is_none_or(|&last| count - last <= 2 * last / later.len())
}

/// What most ranks compute longer than usual in a step, and the column that has most of it.
fn slowed(table: &LossTable, phase: Phase) -> (f64, Option<Column>) {
    let own = || table.slowdowns_in(phase).filter(|it| it.column.kind == TimeKind::Compute);
    let largest = own().max_by_key(|it| it.excess_ns).map(|it| it.column);
    (own().map(|it| it.excess_ns).sum::<i64>() as f64, largest)
}

impl Run {
    /// The places of the steps that have a region, or further calls, that the others lack.
    fn rare_steps(&self, table: &LossTable, group: &StepGroup) -> BTreeSet<usize> {
        let mut columns = BTreeMap::<_, [Vec<usize>; 2]>::new();
        for step in 0..group.steps.len() {
            for own in table.references_in(&self.summary.plan, group.phase_at(step)) {
                let is_call = own.column.kind == TimeKind::Calls;
                if is_call || own.column.kind == TimeKind::Compute {
                    let [any, more] = columns.entry((own.peers, own.column)).or_default();
                    let has_more = is_call && own.median.pieces > own.base.pieces;
                    any.extend((any.len() < FEWEST).then_some(step));
                    more.extend((more.len() < FEWEST && has_more).then_some(step));
                }
            }
        }
        let rare = columns.into_values().flatten().filter(|steps| steps.len() < FEWEST);
        rare.filter(|steps| may_be_rounds(steps, group.steps.len())).flatten().collect()
    }

    pub(crate) fn openings(&self, table: &LossTable) -> Openings {
        let (plan, mut found) = (&self.summary.plan, Openings::default());
        if !plan.steps_are_found || !self.is_cut_off() {
            return found;
        }
        for group in plan.groups.iter().filter(|group| !group.steps.is_empty()) {
            let (count, slowed) = (group.steps.len(), |step| slowed(table, group.phase_at(step)));
            for opening in self.rare_steps(table, group).into_iter().chain([0]) {
                found.all.insert(group.phase_at(opening));
                let (work_ns, column) = slowed(opening);
                if work_ns
                    <= if opening + 1 < count { OTHER_KIND * slowed(opening + 1).0 } else { 0. }
                {
                    continue;
                }
                let is_like = |&step: &usize| {
                    let (ns, own) = slowed(step);
                    own == column && (1. / OTHER_KIND..=OTHER_KIND).contains(&(ns / work_ns))
                };
                let like = Vec::from_iter((0..count).filter(is_like).take(FEWEST));
                let steps = match like.len() {
                    FEWEST => Vec::new(),
                    _ if may_be_rounds(&like, count) => like,
                    _ => vec![opening],
                };
                found.with_work.extend(steps.into_iter().map(|step| group.phase_at(step)));
            }
            let [start_up, all] = [group.start_up..=group.start_up, group.phases()]
                .map(|it| self.summary.span_ns(&it));
            let is_round = FEWEST as i64 * (start_up.end - start_up.start) > all.end - all.start;
            found.with_work.extend(is_round.then_some(group.start_up));
        }
        found
    }
}

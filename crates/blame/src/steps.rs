//! Step times: from when a group's last rank left the step before until it left this one.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use rayon::prelude::*;
use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::{Nanos, RankId};

use crate::answer::{Interval, StepTime, Steps};
use crate::rhythm::Rhythm;
use crate::tasks::MOST_AT_ONCE;
use crate::{Result, Run, Summary};

impl Summary {
    pub fn steps(self: &Arc<Self>, steps: Option<Interval>) -> Result<Steps> {
        let time = |step: usize| StepTime {
            step: self.group().steps[step],
            start_ns: self.phase_start(self.group().phase_at(step)),
            duration_ns: Nanos(self.lengths.value_ns(step)),
            unusual: self.lengths.is_long(step),
        };
        Ok(self.listed(self.step_indices(steps)?.map(time).collect()))
    }

    /// For a run without detail. A long step may have no stall, and a stall may make no step long.
    pub fn unmarked_steps(self: &Arc<Self>, steps: Option<Interval>) -> Result<Steps> {
        let mut all = self.steps(steps)?;
        all.steps.iter_mut().for_each(|own| own.unusual = false);
        all.groups.iter_mut().for_each(|own| own.unusual = 0);
        let why = "Which steps are unusual is not known, since this run is of an earlier release. \
            `ripplecast stalls` runs it again, or says why it cannot.";
        Ok(Steps { unmarked: Some(why.into()), ..all })
    }

    fn listed(self: &Arc<Self>, steps: Vec<StepTime>) -> Steps {
        Steps {
            steps,
            group: self.group_index as u32,
            groups: self.groups(),
            simulated_years_per_day: None,
            unmarked: None,
        }
    }
}

impl Run {
    /// A step is unusual if an entry of `stalls` is about it.
    pub fn steps(&self, steps: Option<Interval>) -> Result<Steps> {
        let mut all = self.summary.steps(steps)?;
        let asked = self.summary.step_indices(steps)?;
        let stalled = self.stalled_steps()?;
        all.steps
            .iter_mut()
            .zip(asked)
            .for_each(|(own, step)| own.unusual = stalled.contains(&step));
        for own in &mut all.groups {
            own.unusual = match own.group == all.group {
                true => stalled.len(),
                false => self.of_group(own.group as usize).stalled_steps()?.len(),
            } as u32;
        }
        Ok(all)
    }

    /// The same as if the group had only these ranks. It re-simulates all the steps.
    pub fn steps_of(&self, steps: Option<Interval>, ranks: Range<u32>) -> Result<Steps> {
        let (summary, steps) = (&self.summary, self.summary.step_indices(steps)?);
        // These start with the phase before the first step.
        let before = summary.group().start_up.0 + steps.start as u32;
        let mut ends_ns = vec![0; steps.len() + 1];
        let phases = Phase(before)..=Phase(before + steps.len() as u32);
        for (phase, end_ns) in self.leavings(phases, ranks)? {
            let known_ns = &mut ends_ns[(phase.0 - before) as usize];
            *known_ns = end_ns.max(*known_ns);
        }
        (1..ends_ns.len()).for_each(|at| ends_ns[at] = ends_ns[at].max(ends_ns[at - 1]));
        let lengths = Rhythm::new(ends_ns.windows(2).map(|pair| pair[1] - pair[0]).collect());
        let time = |(at, step): (usize, usize)| StepTime {
            step: summary.group().steps[step],
            start_ns: Nanos(ends_ns[at]),
            duration_ns: Nanos(lengths.value_ns(at)),
            unusual: lengths.is_long(at),
        };
        Ok(summary.listed(steps.enumerate().map(time).collect()))
    }

    /// When the last of some ranks leaves each of some phases, in each range of windows. All that they did
    /// before those counts as the first.
    pub(crate) fn leavings_here(
        &self,
        parts: Vec<Range<u32>>,
        phases: &RangeInclusive<Phase>,
        ranks: &Range<u32>,
    ) -> Result<Vec<(Phase, i64)>> {
        let (plan, first_window) = (&self.summary.plan, self.summary.windows_of(phases).start);
        let group = plan.groups[plan.group_at(*phases.start())].phases();
        let of_parts = |parts: &[Range<u32>]| {
            let (mut walk, mut ends_ns) = (self.walk(WindowId(parts[0].start))?, BTreeMap::new());
            let mut leaves = |phase: Phase, end_ns: i64| {
                let known_ns = ends_ns.entry(phase.max(*phases.start())).or_insert(end_ns);
                *known_ns = end_ns.max(*known_ns);
            };
            for window in parts.iter().cloned().flatten() {
                let view = self.step_in_detail(&mut walk)?;
                view.expand(ranks.clone())?;
                for rank in ranks.clone().map(RankId) {
                    for call in view.calls(rank)?.filter(|call| group.contains(&call.phase)) {
                        if window == first_window && window > 0 && call.first {
                            leaves(*phases.start(), call.before_ns);
                        }
                        if call.phase <= *phases.end() {
                            leaves(call.phase, call.end_ns);
                        }
                    }
                }
            }
            Ok(Vec::from_iter(ends_ns))
        };
        let each = parts.par_chunks(parts.len().div_ceil(MOST_AT_ONCE).max(1)).map(of_parts);
        Ok(each.collect::<Result<Vec<_>>>()?.concat())
    }
}

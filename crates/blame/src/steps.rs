//! Step times: from when a group's last rank left the step before until it left this one.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::{Nanos, RankId};

use crate::answer::{Interval, StepTime, Steps};
use crate::rhythm::Rhythm;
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

    fn listed(self: &Arc<Self>, steps: Vec<StepTime>) -> Steps {
        Steps { steps, group: self.group_index as u32, groups: self.groups() }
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
        let (group, before) = (summary.group(), summary.group().start_up.0 + steps.start as u32);
        let mut ends_ns = vec![0; steps.len() + 1];
        let windows = summary.windows_of(&(Phase(before)..=Phase(before + steps.len() as u32)));
        let mut walk = self.walk(WindowId(windows.start))?;
        for window in windows.clone() {
            let view = self.step_in_detail(&mut walk)?;
            view.expand(ranks.clone())?;
            let each = ranks.clone().map(|rank| view.calls(RankId(rank)));
            let calls = each.collect::<Result<Vec<_>>>()?.into_iter().flatten();
            for call in calls.filter(|call| group.phases().contains(&call.phase)) {
                if window == windows.start && window > 0 && call.first {
                    ends_ns[0] = ends_ns[0].max(call.before_ns);
                }
                if let Some(end_ns) = ends_ns.get_mut(call.phase.0.saturating_sub(before) as usize)
                {
                    *end_ns = call.end_ns.max(*end_ns);
                }
            }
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
}

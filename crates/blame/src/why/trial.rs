//! How much time a removal gives back, by simulating the run again without it.
//!
//! The simulation stops at the first cut after the removal, since every later time then moves by
//! the same amount.

use std::sync::Arc;

use ripplecast_sim::{Walk, Walked};
use ripplecast_tile::{Phase, WindowId};

use super::finding::Finding;
use super::target::Target;
use crate::answer::GainTo;
use crate::view::View;
use crate::{Removal, Result, Run};

/// The run without a finding's excess, from the first window that differs.
pub(super) struct Trial<'a> {
    run: &'a Run,
    removed: Vec<Removal>,
    pub first: WindowId,
    /// Once it has passed the first window.
    walk: Option<Walk>,
}

impl<'a> Trial<'a> {
    pub fn new(run: &'a Run, finding: &Finding) -> Self {
        let first = WindowId(finding.windows.start);
        Self { run, removed: finding.removal.clone(), first, walk: None }
    }

    /// Windows must be asked for in ascending order. Its gain, its wave and questions about other victims share them.
    pub fn view(&mut self, window: WindowId) -> Result<Arc<View>> {
        let (run, removed) = (self.run, self.removed.clone());
        let view = run.view_without(window, &removed, || {
            if window == self.first {
                return run.walk_without(window, &removed);
            }
            while self.walk.as_ref().is_none_or(|walk| walk.next_window() < window) {
                self.step()?;
            }
            Ok(self.walk.take().expect("it has passed the first window"))
        })?;
        self.walk = Some(view.after().in_replayer(&run.replayer));
        Ok(view)
    }

    fn step(&mut self) -> Result<Walked> {
        match &mut self.walk {
            Some(walk) => self.run.step(walk, false),
            None => Ok(self.view(self.first)?.walked()),
        }
    }
}

pub(super) fn gain_ns(run: &Run, target: &Target, finding: &Finding) -> Result<i64> {
    match finding.gain_to {
        GainTo::Run if !finding.removal.is_empty() => {
            run_gain_ns(run, Trial::new(run, finding), finding.windows.end - 1)
        }
        _ => gain_to_target_ns(run, target, finding),
    }
}

pub(super) fn gain_to_target_ns(run: &Run, target: &Target, finding: &Finding) -> Result<i64> {
    if finding.removal.is_empty() {
        return Ok(0);
    }
    let mut trial = Trial::new(run, finding);
    match target.wait {
        None => {
            let [start_ns, end_ns] =
                step_gains_ns(run, target.phase, trial, finding.windows.end - 1)?;
            Ok(end_ns - start_ns)
        }
        Some(wait) if wait.window < trial.first => Ok(0),
        Some(wait) => {
            let view = trial.view(wait.window)?;
            let call = view.call(wait)?;
            // A transfer that the wait hid, or that estimated clocks took for waiting, is still to be made.
            let before = run.view(wait.window)?;
            let [before_ns, after_ns] =
                [&before.call(wait)?, &call].map(|it| it.end_ns - it.start_ns);
            let left_ns = if target.is_whole_call { after_ns } else { call.waited_ns() };
            Ok((target.duration_ns() - left_ns).min(before_ns - after_ns))
        }
    }
}

fn run_gain_ns(run: &Run, mut trial: Trial, last: u32) -> Result<i64> {
    let (summary, mut end_ns) = (&*run.summary, 0);
    for window in trial.first.0..summary.plan.windows.len() as u32 {
        let walked = trial.step()?;
        end_ns = walked.outline.end.0.max(end_ns);
        if window >= last && summary.ends_at_cut(window) {
            return Ok(summary.window_end_ns(window) - walked.outline.end.0);
        }
    }
    Ok(summary.outline.total().0 - end_ns)
}

/// How much earlier the last step of the run's group ends.
pub(super) fn gain_to_last_step_ns(run: &Run, finding: &Finding) -> Result<i64> {
    if finding.removal.is_empty() {
        return Ok(0);
    }
    let phase = Phase(run.summary.group().shut_down().0 - 1);
    Ok(step_gains_ns(run, phase, Trial::new(run, finding), finding.windows.end - 1)?[1])
}

/// How much earlier a step begins, and ends.
fn step_gains_ns(run: &Run, phase: Phase, mut trial: Trial, last: u32) -> Result<[i64; 2]> {
    let (summary, start_up) = (&*run.summary, run.summary.group().start_up);
    let span_ns = summary.span_ns(&(phase..=phase));
    let (first, windows) = (trial.first.0, summary.windows_of(&(start_up..=phase)));
    // When the last rank leaves the phase before, and this one. A phase ends no earlier than any
    // before it.
    let lasts = [Phase(phase.0 - 1), phase];
    let mut ends_ns = [0; 2];
    let near = summary.windows_of(&(phase..=phase));
    for window in first..windows.end {
        let walked = match near.contains(&window) {
            true => trial.view(WindowId(window))?.walked(),
            false => trial.step()?,
        };
        for (own, part) in walked.phases.iter().filter(|(own, _)| *own >= start_up) {
            let later = lasts.iter().zip(&mut ends_ns).filter(|(last, _)| own <= last);
            later.for_each(|(_, end_ns)| *end_ns = part.end.0.max(*end_ns));
        }
        if window >= last && summary.ends_at_cut(window) {
            let cut_ns = summary.window_end_ns(window);
            let phases = lasts.into_iter().zip([span_ns.start, span_ns.end]);
            for ((phase, was_ns), end_ns) in phases.zip(&mut ends_ns) {
                // A step that ends just as its last rank enters the cut does not wait for the other groups there.
                let goes_on = summary.windows_of(&(start_up..=phase)).end > window + 1;
                if was_ns >= cut_ns && goes_on {
                    *end_ns = was_ns - (cut_ns - walked.outline.end.0);
                }
            }
            break;
        }
    }
    // Other ranks may have left later than that in windows that did not change.
    for ((last, was_ns), end_ns) in
        lasts.into_iter().zip([span_ns.start, span_ns.end]).zip(&mut ends_ns)
    {
        let held = summary.windows_of(&(start_up..=last));
        if held.end <= first || was_ns <= summary.cut_before_ns(first) {
            *end_ns = was_ns;
        }
        for window in (0..first.min(held.end)).rev() {
            if summary.window_end_ns(window).min(was_ns) <= *end_ns {
                break;
            }
            let parts = run.pass(WindowId(window))?.phases;
            let own = parts.iter().filter(|(own, _)| (start_up..=last).contains(own));
            *end_ns = own.fold(*end_ns, |end_ns, (_, part)| end_ns.max(part.end.0));
        }
    }
    Ok([span_ns.start - ends_ns[0], span_ns.end - ends_ns[1]])
}

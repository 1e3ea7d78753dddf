//! Sets aside the findings that may be a job's own periodic work, which only its omitted steps could tell.

use ripplecast_blame::Run;
use ripplecast_blame::answer::{Diagnosis, Finding, StepTime};
use ripplecast_trace::Step;
use serde::{Deserialize, Serialize};

use crate::examine::unavailable;
use crate::members::leave_out;
use crate::{Examination, Result};

/// Steps that are long on rank 0. Each list ascends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Periodic {
    /// The judged ones that are so at a fixed period.
    pub steps: Vec<Step>,
    /// The other judged ones.
    pub others: Vec<Step>,
    /// The last few before the judged steps that were as long as a periodic one. The excerpt has them.
    pub likes: Vec<Step>,
}

fn steps_of(finding: &Finding) -> impl Iterator<Item = u32> {
    finding.steps.iter().flat_map(|&[first, last]| first..=last)
}

fn step_ns(finding: &Finding) -> i64 {
    finding.shown_gain_ns().max(finding.alone_ns).0 / steps_of(finding).count().max(1) as i64
}

impl Periodic {
    /// Whether it lies only in periodic steps. Rank 0 may have waited for it only in the next step.
    pub(crate) fn has(&self, finding: &Finding) -> bool {
        let is_periodic = |step: u32| {
            !self.others.contains(&Step(step))
                && self.steps.iter().any(|it| (step..=step + 1).contains(&it.0))
        };
        !finding.steps.is_empty() && steps_of(finding).all(is_periodic)
    }

    /// Leaves out the faults in periodic steps that the same ranks had in the likes of those too, in the same region
    /// and at least half as large. Gives their steps. `steps` are all that the run has.
    pub(crate) fn set_aside(
        &self,
        (run, steps): (&Run, &[StepTime]),
        diagnosis: &mut Diagnosis,
    ) -> Result<Vec<Step>> {
        let is_in_doubt = |it: &Finding| it.kind.is_fault() && self.has(it);
        let (mut earlier, mut are_usual) = (Vec::new(), vec![false; diagnosis.findings.len()]);
        for like in self.likes.iter().rev() {
            let left = diagnosis.findings.iter().zip(&are_usual);
            if left.clone().all(|(finding, &is_usual)| is_usual || !is_in_doubt(finding)) {
                break;
            }
            let Ok(at) = steps.binary_search_by_key(like, |it| it.step) else { continue };
            let with_step_before = Examination::interval(&steps[at.saturating_sub(1)..=at]);
            earlier.extend(run.diagnose_steps(with_step_before).map_err(unavailable)?.findings);
            are_usual = left.map(|(it, _)| is_in_doubt(it) && has_come(it, &earlier)).collect();
        }
        let usual = diagnosis.findings.iter().zip(&are_usual).filter(|it| *it.1);
        let mut own = Vec::from_iter(usual.flat_map(|it| steps_of(it.0)).map(Step));
        own.sort_unstable();
        own.dedup();
        leave_out(diagnosis, &are_usual);
        Ok(own)
    }
}

fn has_come(finding: &Finding, earlier: &[Finding]) -> bool {
    let is_like = |it: &&Finding| {
        let regions = it.region_path.as_ref().zip(finding.region_path.as_ref());
        regions.is_none_or(|(then, now)| then == now) && step_ns(finding) / 2 <= step_ns(it)
    };
    let likes = Vec::from_iter(earlier.iter().filter(is_like));
    let had_it = |rank: &&_| likes.iter().any(|it| it.ranks.binary_search(rank).is_ok());
    2 * finding.ranks.iter().filter(had_it).count() > finding.ranks.len()
}

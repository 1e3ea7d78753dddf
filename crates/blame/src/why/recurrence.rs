//! The other steps in which an origin's work overran too.
//!
//! Every long step is looked at, and a period is given only if those steps really have one.

use ripplecast_trace::{Nanos, Step};

use super::search::Search;
use super::suspect::Finding;
use crate::Result;
use crate::answer::Recurrence;
use crate::rhythm::period;

/// Fewer overruns than this are a coincidence.
const LEAST_STEPS: usize = 3;
/// What looking at the steps may cost, and how many that comes to at least and at most.
const EVENTS: u64 = 4_000_000;
const STEPS: (u64, u64) = (12, 2_000);
/// Enough to tell a heavier step from an overrun.
const PEERS: usize = 3;

impl Search<'_> {
    pub fn recurrence(&mut self, finding: &Finding) -> Result<Option<Recurrence>> {
        let phase = finding.main.piece.phase;
        let summary = self.run.summary.of_group(self.run.summary.plan.group_at(phase));
        let (group, lengths) = (summary.group(), &summary.lengths);
        let mut by = finding.main.yardstick.clone();
        if !finding.repeats.is_empty() {
            let whole = self.history.step_overrun(&finding.main.piece, self.target.notable_ns)?;
            by = whole.map(|(_, by)| by);
        }
        let (Some(step), Some(mut by)) = (group.step_index(phase), by) else { return Ok(None) };
        by.peers =
            by.peers.iter().step_by(by.peers.len().div_ceil(PEERS).max(1)).copied().collect();
        let shows = |&other: &usize| {
            other == step || lengths.is_long(other) || summary.longest_waits.is_long(other)
        };
        let mut steps: Vec<_> = (0..group.steps.len()).filter(shows).collect();
        let most = EVENTS / (summary.shard_step_events() * (PEERS as u64 + 1));
        let most = most.clamp(STEPS.0, STEPS.1) as usize;
        if steps.len() > most {
            let kind = lengths.kind(step).or(summary.longest_waits.kind(step));
            steps = kind.map(|kind| kind.steps.clone()).unwrap_or_default();
        }
        if steps.len() < LEAST_STEPS {
            return Ok(None);
        }
        let looked: Vec<_> = steps.iter().copied().step_by(steps.len().div_ceil(most)).collect();
        let phases: Vec<_> = looked.iter().map(|&step| group.phase_at(step)).collect();
        let overruns = looked.iter().copied().zip(self.history.overruns_ns(&by, &phases)?);
        let least_ns = (finding.excess_ns() / 8).max(self.target.notable_ns / 2);
        let (mut hit, excess_ns): (Vec<_>, Vec<_>) =
            overruns.filter(|own| own.1 >= least_ns).unzip();
        if hit.len() < LEAST_STEPS {
            return Ok(None);
        }
        let scale = steps.len() as f64 / looked.len() as f64;
        let (count, estimated) = ((hit.len() as f64 * scale).round() as u32, scale > 1.);
        if hit.len() == looked.len() {
            hit = steps;
        }
        let numbers: Vec<_> = hit.iter().map(|&step| group.steps[step].0).collect();
        Ok(Some(Recurrence {
            steps: count,
            first_step: Step(numbers[0]),
            last_step: Step(numbers[numbers.len() - 1]),
            period: period(&numbers).filter(|_| numbers.len() == count as usize),
            excess_ns: Nanos((excess_ns.iter().sum::<i64>() as f64 * scale) as i64),
            estimated,
        }))
    }
}

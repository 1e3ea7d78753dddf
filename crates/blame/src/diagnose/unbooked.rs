//! Losses that the table has no entries for, and that the steps' lengths show.
//!
//! On a slower network, a few ranks' calls may be only slightly longer. And the fit may take a lasting latency for the network's
//! own, so that every transfer that nobody waited for seems to have it too. The critical path still shows both.

use std::cmp::Reverse;

use itertools::Itertools;
use ripplecast_sim::loss::TimeKind;
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::RankId;

use super::candidate::Candidate;
use super::case::Case;
use super::lines::{Line, Span, spells};
use super::thresholds::{FEWEST, LEAST_PARTS};
use super::words;
use crate::answer::{Cause, CauseKind, FindingKind};
use crate::incident::{Entry, by_rank};
use crate::{Mend, Result, Run, evidence};

impl Case<'_> {
    /// A step group's long steps that neither entries nor more work account for.
    fn unbooked_steps(&self, Run { summary, .. }: &Run) -> Vec<Span> {
        let span = |step: usize| {
            let (phase, step_ns) =
                (summary.group().phase_at(step), summary.lengths.excess_ns(step));
            let mut booked_ns = by_rank(Entry::all_in(self.table, phase));
            let booked_ns =
                booked_ns.remove(&None).unwrap_or(0) + booked_ns.into_values().max().unwrap_or(0);
            let more_ns =
                || summary.more_work_ns(self.table, step).iter().map(|it| it.1).sum::<i64>();
            (4 * booked_ns < step_ns && 4 * more_ns() < step_ns)
                .then_some(Span { phases: phase.0..=phase.0, step_ns })
        };
        let long = (0..summary.group().steps.len()).filter(|&step| summary.lengths.loses(step));
        long.filter_map(span).collect()
    }

    /// Its middle step stands for a spell.
    fn slow_transfers_in(&self, run: &Run, line: Line) -> Result<Option<Candidate>> {
        let sorted = line.spans.iter().sorted_by_key(|it| it.step_ns).collect_vec();
        let middle = self.plan.step_of(Phase(*sorted[sorted.len() / 2].phases.start()));
        let mut why = run.explain_stall((middle.expect("it is a step"), None))?;
        why.causes.retain(|cause| cause.kind == CauseKind::SlowTransfers);
        let sum_ns = |of: fn(&Cause) -> i64| why.causes.iter().map(of).sum::<i64>();
        let excess_ns = sum_ns(|it| it.excess_ns.0).min(why.excess_ns.0);
        if why.origin.is_some() || 4 * excess_ns <= 3 * why.excess_ns.0 {
            return Ok(None);
        }
        let regions = (0..self.plan.regions.len() as u32).map(RegionId);
        let regions = regions.filter(|&it| {
            why.causes.iter().any(|own| own.region_path == run.summary.region_path(it))
        });
        let phases = [Phase(*line.extent().start())..=Phase(*line.extent().end())];
        let (regions, spent_ns) =
            (regions.collect_vec(), sum_ns(|it| it.spent_ns.0).max(excess_ns));
        let mend = |all_ns: i64, ranks: Vec<RankId>| {
            Mend::by((1_000. * excess_ns as f64 / all_ns as f64).ceil() / 1_000.)
                .kinds(&[TimeKind::Calls, TimeKind::Transfers])
                .regions(self.plan, &regions)
                .ranks(self.plan, &ranks)
        };
        let own = self.plan.group_ranks(run.summary.group_index).collect();
        let mut mends = vec![mend(spent_ns, own).steps(self.plan, phases.clone())];
        // A server has no steps to select, so as much time comes off its calls in the whole run.
        let is_server = |rank: &RankId| self.plan.group_of(*rank).steps.is_empty();
        if why.causes.iter().any(|it| is_server(&it.rank)) {
            let (all, steps) = (run.summary.group().steps.len() as i64, i64::from(line.steps));
            let servers = (0..self.plan.ranks()).map(RankId).filter(is_server).collect();
            mends.push(mend(excess_ns + (spent_ns - excess_ns) * all / steps, servers));
        }
        let mut finding = self.blank(FindingKind::Communication, Vec::new());
        finding.group = run.summary.group_index as u32;
        finding.set_steps(evidence::steps_of(self.plan, phases));
        finding.set_region(why.causes.into_iter().map(|it| it.region_path).exactly_one().ok());
        finding.text = words::slow_transfers(self, &finding);
        Ok(Some(Candidate { line: Some(line), ..self.overhead(finding, Mend::scenario(&mends)) }))
    }

    pub fn unbooked_transfers(&self) -> Result<Vec<Candidate>> {
        let (least_ns, mut found) = (self.judged_ns / LEAST_PARTS, Vec::new());
        for run in self.judged_groups() {
            let spells = spells(&self.unbooked_steps(&run), least_ns).into_iter();
            let judged = spells.filter_map(|Line { mut spans, .. }| {
                spans.retain(|span| self.judges(*span.phases.start()));
                (!spans.is_empty()).then(|| Line::new(spans)).filter(|it| it.lost_ns >= least_ns)
            });
            for line in judged.sorted_by_key(|it| Reverse(it.lost_ns)).take(FEWEST) {
                found.extend(self.slow_transfers_in(&run, line)?);
            }
        }
        Ok(found)
    }

    /// The run, as each step group that has a usual step sees it.
    pub fn judged_groups(&self) -> impl Iterator<Item = Run> {
        let groups = self.plan.groups.iter().zip(&self.phases);
        let judged =
            groups.positions(|(group, phases)| phases.is_some() && group.steps.len() >= FEWEST);
        judged.map(|at| self.run.of_group(at))
    }
}

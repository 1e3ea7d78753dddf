//! What one published run says about its job's latest steps.

use std::sync::Arc;

use ripplecast_api::queries::{Diagnosis, DiagnosisQuery, Interval, StepTime};
use ripplecast_api::watch::{StepSpan, Trend};
use ripplecast_api::{ApiError, RunId};
use ripplecast_blame::Summary;
use ripplecast_control::Trace;
use ripplecast_trace::Nanos;

use super::pulse::time_of;
use super::reports;
use crate::query::{self, Opened};
use crate::{Server, upgrade};

/// A fault fills the judged steps well within a minute, and one that is over leaves them.
const JUDGED: Nanos = Nanos(30_000_000_000);
/// In fewer, a slow rank cannot be told from a stall.
const FEWEST_JUDGED_STEPS: usize = 8;
const MOST_SPANS: usize = 120;

/// How far a job has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Running,
    /// Its ranks have ended, and its trace is still open. `is_whole` if all reached `MPI_Finalize`.
    Ended {
        is_whole: bool,
    },
    Sealed,
}

pub(super) struct Analysis {
    pub trace: Arc<Trace>,
    pub run: RunId,
    pub stage: Stage,
    pub summary: Arc<Summary>,
    /// The time on the job's clock up to which it has all running ranks.
    pub reached: Option<Nanos>,
    pub trend: Option<Trend>,
    pub diagnosis: Diagnosis,
}

impl Analysis {
    /// Judges the last steps of a running job, or all of one that has ended.
    pub async fn of(
        server: &Arc<Server>,
        trace: Arc<Trace>,
        stage: Stage,
    ) -> Result<Self, ApiError> {
        let run = upgrade::recorded_run(&server.control.catalogue(), &trace);
        let run = run.ok_or_else(|| trace.error.clone().unwrap_or_else(|| trace.not_ready()))?;
        let summary = Opened::new(server, run).await?.summary;
        let mut steps = summary.steps(None).map_or(Vec::new(), |steps| steps.steps);
        let ends = summary.outline.job_step_ends(&summary.plan, summary.group_index);
        for (step, pair) in steps.iter_mut().zip(ends.windows(2)) {
            (step.start_ns, step.duration_ns) = (pair[0], pair[1] - pair[0]);
        }
        // A start-up in which nothing repeats counts as one step, which the job has not finished.
        let is_whole = matches!(stage, Stage::Sealed | Stage::Ended { is_whole: true });
        if !is_whole && summary.plan.steps_are_found && steps.len() == 1 {
            steps.clear();
        }
        let trend = trend(&steps, if stage == Stage::Running { first_judged(&steps) } else { 0 });
        let judged = trend.as_ref().filter(|_| !is_whole).map(|trend| trend.judged);
        let steps =
            judged.map(|span| Interval { first: span.first_step.0, last: span.last_step.0 });
        let diagnosis = query::ask(server, run, DiagnosisQuery { steps }).await?.body;
        let mut reached = None;
        if stage != Stage::Sealed {
            let reports = reports::latest(server, &trace).await?;
            let running = reports.iter().flatten().filter(|report| report.next_by.is_some());
            reached = running.map(time_of).min();
        }
        Ok(Self { trace, run, stage, summary, reached, trend, diagnosis })
    }
}

fn first_judged(steps: &[StepTime]) -> usize {
    let end = steps.last().map_or(Nanos::ZERO, |step| step.start_ns + step.duration_ns);
    let recent = steps.partition_point(|step| step.start_ns + step.duration_ns <= end - JUDGED);
    recent.min(steps.len().saturating_sub(FEWEST_JUDGED_STEPS))
}

fn span(steps: &[StepTime]) -> Option<StepSpan> {
    let (first_step, last_step) = (steps.first()?.step, steps.last()?.step);
    let total_ns: i64 = steps.iter().map(|step| step.duration_ns.0).sum();
    Some(StepSpan { first_step, last_step, mean_step_ns: Nanos(total_ns / steps.len() as i64) })
}

fn trend(steps: &[StepTime], first_judged: usize) -> Option<Trend> {
    let (before, judged) = steps.split_at(first_judged);
    Some(Trend {
        judged: span(judged)?,
        before: span(before),
        history: steps.chunks(steps.len().div_ceil(MOST_SPANS)).flat_map(span).collect(),
    })
}

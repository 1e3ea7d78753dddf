//! What one run or one excerpt says about its job's latest steps.

use std::ops::Range;
use std::sync::Arc;

use ripplecast_api::queries::{Diagnosis, DiagnosisQuery, StepTime};
use ripplecast_api::watch::{Pace, StepSpan, Trend};
use ripplecast_api::{ApiError, RunId};
use ripplecast_control::Trace;
use ripplecast_excerpt::{
    self as excerpt, Examination, History, Members, Progress, Span, Unjudged, joined,
};
use ripplecast_tile::GraphPlan;
use ripplecast_trace::{Nanos, Step};

use super::pulse::time_of;
use super::reports;
use crate::query::{self, Opened};
use crate::{Server, upgrade};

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

pub(super) enum Source {
    /// Of a snapshot, or of the job's own trace.
    Run { trace: String, run: RunId },
    Excerpt {
        /// From the first step that it lacks to the last.
        omitted: Option<Range<Step>>,
        /// As in an [`Examination`].
        periodic: Vec<Step>,
    },
}

pub(super) struct Analysis {
    pub source: Source,
    pub stage: Stage,
    /// As in an [`Examination`].
    pub plan: GraphPlan,
    /// The server's time of day at which it had all that had arrived.
    pub begun: Nanos,
    /// The time on the job's clock up to which it has all running ranks.
    pub reached: Option<Nanos>,
    pub trend: Option<Trend>,
    /// Empty once the job has ended.
    pub progress: Progress,
    /// The last of the steps since the judged ones that were all like those.
    pub alike_until: Option<Step>,
    pub diagnosis: Diagnosis,
}

/// The time of day at which a trace was made.
pub(super) fn created(trace: &Trace) -> Nanos {
    Nanos(trace.created_unix_ms as i64 * 1_000_000)
}

impl Analysis {
    /// Judges the last and the `unjudged` steps of a running job, or all of one that has ended.
    pub async fn of_run(
        server: &Arc<Server>,
        trace: &Trace,
        stage: Stage,
        unjudged: Unjudged,
    ) -> Result<Self, ApiError> {
        let run = upgrade::recorded_run(&server.control.catalogue(), trace);
        let run = run.ok_or_else(|| trace.error.clone().unwrap_or_else(|| trace.not_ready()))?;
        let summary = Opened::new(server, run).await?.summary;
        let is_whole = matches!(stage, Stage::Sealed | Stage::Ended { is_whole: true });
        let steps = Examination::steps_of(&summary, is_whole);
        let members = (stage == Stage::Running).then(|| Members::latest(&summary, unjudged));
        let diagnose = async |steps| {
            query::ask(server, run, DiagnosisQuery { steps, start_up: None })
                .await
                .map(|it| it.body)
        };
        let mut each = Vec::new();
        for window in members.as_ref().map(Members::windows).unwrap_or_default() {
            let diagnosis = diagnose(Some(window.steps)).await?;
            each.push((window, diagnosis));
        }
        let diagnosis = match joined(each) {
            Some(diagnosis) => diagnosis,
            None => diagnose(Examination::interval(&steps).filter(|_| !is_whole)).await?,
        };
        let first = members.as_ref().map_or(0, |it| it.main().1);
        let mut reached = None;
        if stage != Stage::Sealed {
            let reports = reports::latest(server, trace).await?;
            let running = reports.iter().flatten().filter(|report| report.next_by.is_some());
            reached = running.map(time_of).min();
        }
        Ok(Self {
            source: Source::Run { trace: trace.name.clone(), run },
            stage,
            plan: Examination::places_of(&summary.plan),
            begun: created(trace),
            reached,
            trend: trend(&steps, first),
            progress: members.map(|it| it.progress(&summary)).unwrap_or_default(),
            alike_until: None,
            diagnosis,
        })
    }

    /// Omitted steps have their lengths from the `history`, which has this look's.
    pub fn of_excerpt(
        Examination { steps, first_judged, periodic, mut progress, plan, diagnosis, .. }: Examination,
        (omitted, history): (&[Range<Step>], &History),
        (begun, reached): (Nanos, Option<Nanos>),
    ) -> Self {
        let omitted =
            omitted.first().zip(omitted.last()).map(|(first, last)| first.start..last.end);
        let mut trend = trend(&steps, first_judged);
        if let Some(trend) = trend.as_mut().filter(|_| omitted.is_some()) {
            trend.before = history.before(trend.judged.first_step).map(step_span);
            trend.history = spans(history, trend.judged.last_step);
            progress.pace = history.pace();
        }
        let (source, stage) = (Source::Excerpt { omitted, periodic }, Stage::Running);
        Self { source, stage, plan, begun, reached, trend, progress, alike_until: None, diagnosis }
    }

    pub fn pace(&self) -> Option<Pace> {
        let excerpt::Pace { latest, before, slowdown } = self.progress.pace?;
        Some(Pace { latest: step_span(latest), before: before.map(step_span), slowdown })
    }

    /// When its main group's last step ended, on the job's clock.
    pub fn ended(&self) -> Option<Nanos> {
        self.progress.members.first().map(|main| main.ended)
    }
}

fn step_span(Span { first, last, mean }: Span) -> StepSpan {
    StepSpan { first_step: first, last_step: last, mean_step_ns: mean }
}

pub(super) fn spans(history: &History, last: Step) -> Vec<StepSpan> {
    history.spans(last).into_iter().map(step_span).collect()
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

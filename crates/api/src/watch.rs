//! How a running job is doing.

use ripplecast_trace::{Nanos, Step};
use ripplecast_wire::{Finding, Hang};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::RunId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WatchQuery {
    /// The longest to wait, up to 60,000. After it the reply shows the progress so far.
    pub wait_ms: Option<u64>,
    /// The `step` of the last reply. The reply then has the faults of all steps since, or says which were not judged.
    #[param(value_type = Option<u32>)]
    pub after_step: Option<Step>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    #[default]
    Running,
    /// Its ranks report that it has stood still for unusually long.
    Stuck,
    /// Nothing is heard of it, so it may be running, stuck or dead.
    Silent,
    Ended,
}

/// Consecutive steps of the job's main group of ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StepSpan {
    pub first_step: Step,
    pub last_step: Step,
    pub mean_step_ns: Nanos,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Trend {
    /// The steps that the findings are about: the latest, of up to half a minute, or all once the job has ended.
    pub judged: StepSpan,
    /// The steps before those, if there are any.
    pub before: Option<StepSpan>,
    /// All steps, in up to 120 spans. Those that no look has had begin as one span, which is soon divided.
    pub history: Vec<StepSpan>,
}

/// How long all the latest steps took, whether or not they were judged. Of an ensemble, they are the slowest member's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Pace {
    /// Those of the last half minute, and at least eight.
    pub latest: StepSpan,
    pub before: Option<StepSpan>,
    /// The quickest stretch of the latest steps, over the quickest pace that the job has ever kept up.
    /// It is 1 for a job that keeps its pace, even with a stall or with output at a fixed period.
    pub slowdown: f64,
}

/// A job that stands still: for how long, and who waits for whom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Standstill {
    /// Whether the job has stood about as long at this place before, as for a restart file.
    pub is_usual: bool,
    /// Whether other ranks make progress meanwhile, or may do so unheard.
    #[serde(default)]
    pub is_partial: bool,
    #[serde(flatten)]
    pub waits: Hang,
}

/// One look at a job. `trend`, the losses and all findings but a hang come from one analysis of its steps.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobStatus {
    pub trace: String,
    /// It tells this job from a later one of the same name.
    #[serde(default)]
    pub id: crate::TraceId,
    pub state: JobState,
    /// The status in a few sentences.
    pub answer: String,
    /// The last step that was judged, or that has been like the judged ones.
    pub step: Option<Step>,
    /// Whether the steps are the rounds of a loop found so far, which may lie within the job's own steps.
    #[serde(default)]
    pub counts_rounds: bool,
    /// The trace that the findings come from, which is the job's own once that is ready. Null before the first
    /// findings, and for those from an excerpt, which is not kept.
    pub snapshot: Option<String>,
    pub run: Option<RunId>,
    /// The first and last step that such an excerpt leaves out. The judged steps are compared with those before them,
    /// and a long one with a few of its likes among them.
    #[serde(default)]
    pub omitted: Option<[Step; 2]>,
    /// How far the findings lag behind the job. Before the first, how long the trace has been open.
    pub age_ns: Nanos,
    /// Whether the first current findings, or those on the ended job, are still being worked out.
    pub is_preparing: bool,
    /// Whether its last reports show a hang. That stays so when it ends or falls silent.
    #[serde(default)]
    pub has_hung: bool,
    pub trend: Option<Trend>,
    /// Null once the job has ended.
    #[serde(default)]
    pub pace: Option<Pace>,
    /// The first and last of each run of steps since `after_step`, or of late, that nothing has judged.
    #[serde(default)]
    pub unjudged: Vec<[Step; 2]>,
    /// At that pace, or else at that of the judged steps. Null unless the job has a step length.
    #[serde(default)]
    pub simulated_years_per_day: Option<f64>,
    /// How long the judged steps took, and how much of that was lost.
    pub judged_ns: Nanos,
    pub lost_ns: Nanos,
    /// As `diagnose` gives them for the judged steps. The first is a hang if the last reports show one.
    /// The last are faults of other steps since `after_step`.
    pub findings: Vec<Finding>,
    /// So many of them, after any hang, are of a wide job's later steps. They come from sums of each rank's
    /// compute, and have estimated gains and no `scenario`.
    #[serde(default)]
    pub early_findings: u32,
    pub exclude: Vec<String>,
    /// Null unless the state is `stuck`.
    pub stuck: Option<Standstill>,
    /// A standstill of a running job, which is not known to be a hang.
    pub pause: Option<Standstill>,
    /// For how long nothing has been heard. Null unless the state is `silent`.
    #[serde(default)]
    pub silent_ns: Option<Nanos>,
    pub notes: Vec<String>,
}

impl JobStatus {
    /// The steps whose mean is the job's step time, and those before them.
    pub fn latest_steps(&self) -> Option<(StepSpan, Option<StepSpan>)> {
        let judged = self.trend.as_ref().map(|it| (it.judged, it.before));
        self.pace.map(|it| (it.latest, it.before)).or(judged)
    }
}

//! Submitting a run, and what the cluster says about it.

use ripplecast_scenario::Scenario;
use ripplecast_scenario::{Clause, ScenarioError, refuse};
use ripplecast_trace::{Nanos, RankId, ServerId, Step};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, Comparison, Progress, RunId, RunName, RunState, Spread};

/// The engine's rule for which events are safe. Both give the same digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Protocol {
    Ordered,
    Ahead,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RunRequest {
    /// The name of a trace.
    pub trace: String,
    #[serde(default)]
    pub scenario: Scenario,
    /// Arguments of `ripplecast run` that add to the scenario, such as a finding's: `["--mend", "rank=7,of=delays"]`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub flags: Vec<String>,
    /// Stalls of the recording to take out, each by the origin that `why` finds for it.
    #[serde(default)]
    pub remove_stalls: Vec<StallAt>,
    /// Left out, the planner chooses.
    pub partitions: Option<u32>,
    pub protocol: Option<Protocol>,
    /// Simulates even if an identical run has been published.
    #[serde(default)]
    pub fresh: bool,
    /// Any unique text. Requests with the same key make one run, so a retry is safe.
    pub key: Option<String>,
}

/// A slow step, or one rank's longest wait in a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StallAt {
    pub step: Step,
    pub rank: Option<RankId>,
    /// Its step group. Left out, that of `rank`, or the main one.
    pub group: Option<u32>,
}

impl TryFrom<&Clause> for StallAt {
    type Error = ScenarioError;

    fn try_from(Clause(settings): &Clause) -> Result<Self, ScenarioError> {
        let number = |key: &str| {
            let number = settings.get(key).map(|digits| digits.parse()).transpose();
            number.or_else(|_| refuse(format!("{key} is no whole number")))
        };
        let Some(step) = number("step")? else { return refuse("it needs step") };
        if settings.keys().any(|key| !["step", "rank", "group"].contains(&key.as_str())) {
            return refuse("it takes only step, rank and group");
        }
        Ok(Self { step: Step(step), rank: number("rank")?.map(RankId), group: number("group")? })
    }
}

impl From<StallAt> for Clause {
    fn from(StallAt { step, rank, group }: StallAt) -> Self {
        let all = [("step", Some(step.0)), ("rank", rank.map(|rank| rank.0)), ("group", group)];
        let setting = |(key, value): (&str, Option<u32>)| Some((key.into(), value?.to_string()));
        Self(all.into_iter().filter_map(setting).collect())
    }
}

/// Holds a reply back until the work is done, so that waiting needs no polling.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wait {
    /// The longest to wait, up to 60,000. After it the reply shows the progress so far.
    pub wait_ms: Option<u64>,
}

/// The step times of one run, in brief.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StepTimes {
    pub mean_ns: Nanos,
    pub median_ns: Nanos,
    pub p99_ns: Nanos,
}

impl StepTimes {
    /// Percentiles are by nearest rank. With no steps, all are zero.
    pub fn of(durations: impl IntoIterator<Item = Nanos>) -> Self {
        let mut sorted: Vec<Nanos> = durations.into_iter().collect();
        if sorted.is_empty() {
            return Self::default();
        }
        sorted.sort_unstable();
        let percentile = |percent: usize| sorted[(sorted.len() * percent).div_ceil(100) - 1];
        let mean_ns = Nanos(sorted.iter().copied().sum::<Nanos>().0 / sorted.len() as i64);
        Self { mean_ns, median_ns: percentile(50), p99_ns: percentile(99) }
    }
}

/// What a published run found, and what it took.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RunSummary {
    /// 32 hexadecimal digits that stand for the whole timeline.
    pub digest: String,
    /// From the first event's start to the last event's end.
    pub total_ns: Nanos,
    pub step_times: StepTimes,
    /// Until the last rank begins its steps. Null for a job without steps, and for runs before 0.5.0.
    #[serde(default)]
    pub start_up_ns: Option<Nanos>,
    /// The predictions that the trace allows. Null if it leaves nothing open that the scenario meets.
    #[serde(default)]
    pub range: Option<PredictionRange>,
    pub events: u64,
    pub partitions: u32,
    pub servers: u32,
    /// Simulated messages sent between partitions.
    pub data_messages: u64,
    /// Null messages that travelled alone between partitions.
    pub null_messages: u64,
    /// How long the last attempt took on the wall clock.
    pub elapsed_ns: Nanos,
    /// Sentences that a reader of the result needs, such as the detour length assumed.
    pub notes: Vec<String>,
    /// Every seed of the first sweep value, then of the second, and so on. The first is the run's
    /// own timeline.
    pub variants: Vec<VariantSummary>,
    /// Events that the last attempt simulated, over all its passes. The rest it could reuse.
    pub simulated_events: u64,
    /// Summed over all partitions of the last attempt.
    pub effort: Effort,
    pub busiest_server: Option<(ServerId, Effort)>,
}

impl RunSummary {
    /// How the note on such a job begins.
    pub const SEVERAL_GROUPS: &str = "The job has several step groups.";

    /// And those on runs whose figures are usually wrong.
    pub const NODE_LATENCY: &str = "A trace seldom shows all the time that a node's latency took.";
    pub const TASK_FARM: &str = "One rank may deal out tasks here.";

    /// Whether only the ranges can be trusted, and every variant has one.
    pub fn has_only_ranges(&self) -> bool {
        let is_doubted = |note: &String| {
            [Self::TASK_FARM, Self::NODE_LATENCY].iter().any(|it| note.starts_with(it))
        };
        self.notes.iter().any(is_doubted) && self.variants.iter().all(|it| it.range.is_some())
    }

    /// Whether some ranks have steps that `step_times` is not about.
    pub fn has_other_groups(&self) -> bool {
        self.notes.iter().any(|note| note.starts_with(Self::SEVERAL_GROUPS))
    }
}

/// Where partitions spent their wall-clock time, and what they sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Effort {
    /// Decoding and simulating.
    pub work_ns: Nanos,
    pub reading_ns: Nanos,
    /// For another partition.
    pub waiting_ns: Nanos,
    /// For a core.
    pub queued_ns: Nanos,
    pub frames: u64,
    /// Of the frames that went to another server.
    pub frame_bytes: u64,
    /// Of the graph that they read.
    pub tile_bytes: u64,
}

impl std::iter::Sum for Effort {
    fn sum<I: Iterator<Item = Self>>(efforts: I) -> Self {
        efforts.fold(Self::default(), |a, b| Self {
            work_ns: a.work_ns + b.work_ns,
            reading_ns: a.reading_ns + b.reading_ns,
            waiting_ns: a.waiting_ns + b.waiting_ns,
            queued_ns: a.queued_ns + b.queued_ns,
            frames: a.frames + b.frames,
            frame_bytes: a.frame_bytes + b.frame_bytes,
            tile_bytes: a.tile_bytes + b.tile_bytes,
        })
    }
}

/// The result for one seed and one sweep value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VariantSummary {
    pub seed: u64,
    /// The sweep's value, if there is a sweep.
    pub value: Option<String>,
    pub digest: String,
    pub total_ns: Nanos,
    pub step_times: StepTimes,
    #[serde(default)]
    pub start_up_ns: Option<Nanos>,
    #[serde(default)]
    pub range: Option<PredictionRange>,
}

/// The least and the greatest of each figure, over the edges and costs that explain the trace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PredictionRange {
    pub mean_step_ns: [Nanos; 2],
    pub median_step_ns: [Nanos; 2],
    pub p99_step_ns: [Nanos; 2],
    pub total_ns: [Nanos; 2],
}

impl PredictionRange {
    /// The narrowest that holds these step times and totals.
    pub fn of(all: [(StepTimes, Nanos); 3]) -> Self {
        let ends = |figure: fn((StepTimes, Nanos)) -> Nanos| {
            let mut figures = all.map(figure);
            figures.sort_unstable();
            [figures[0], figures[2]]
        };
        Self {
            mean_step_ns: ends(|it| it.0.mean_ns),
            median_step_ns: ends(|it| it.0.median_ns),
            p99_step_ns: ends(|it| it.0.p99_ns),
            total_ns: ends(|it| it.1),
        }
    }
}

/// A run. The summary's fields are present once it is published.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RunInfo {
    pub run: RunId,
    /// The name to keep: no other run gets it, even if all disks are rolled back. Servers before 0.7.0 give none.
    #[serde(default)]
    #[schema(value_type = Option<String>, example = "run-42~1f0c93a7")]
    pub permanent_id: Option<RunName>,
    pub trace: String,
    /// If the trace was trimmed, what it lacks.
    pub partial: Option<String>,
    pub state: RunState,
    pub owner: String,
    pub scenario: Scenario,
    pub protocol: Option<Protocol>,
    /// Counts from 1, and goes up when a fault makes the run go on elsewhere.
    pub attempt: u32,
    /// Counts from 1, while the run is queued.
    pub queue_position: Option<u32>,
    pub progress: Option<Progress>,
    pub error: Option<ApiError>,
    #[serde(flatten)]
    pub summary: Option<RunSummary>,
    /// At the run's mean step. Null unless the trace has a step length.
    #[serde(default)]
    pub simulated_years_per_day: Option<f64>,
    /// The difference from the trace's as-recorded run.
    pub against_recording: Option<Comparison>,
    /// With several seeds or a sweep: for each sweep value, its figures over the seeds.
    pub spread: Vec<Spread>,
}

impl RunInfo {
    /// What later calls about this run should name.
    pub fn name(&self) -> RunName {
        self.permanent_id.unwrap_or(self.run.into())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RunList {
    pub runs: Vec<RunInfo>,
    /// With `limit`, the `before` that gives the page before this one. Null if there is none.
    pub earlier: Option<String>,
}

/// A part of a list. The default is all of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Page {
    /// Lists only the newest so many.
    pub limit: Option<u32>,
    /// Lists only those before this place, which is the `earlier` of another reply.
    pub before: Option<String>,
}

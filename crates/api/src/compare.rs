//! Runs side by side: two of them, several seeds, and the search for a tolerable latency.

use ripplecast_scenario::Scenario;
use ripplecast_trace::{Nanos, Step};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{RunId, RunSummary, VariantSummary};

/// One figure in two runs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Change {
    pub base_ns: Nanos,
    pub other_ns: Nanos,
    pub change_ns: Nanos,
    /// Null if the base is zero.
    pub change_percent: Option<f64>,
}

impl Change {
    pub fn new(base_ns: Nanos, other_ns: Nanos) -> Self {
        let change_ns = other_ns - base_ns;
        let change_percent = (base_ns.0 != 0).then(|| change_ns.0 as f64 * 100. / base_ns.0 as f64);
        Self { base_ns, other_ns, change_ns, change_percent }
    }
}

/// How a run differs from a base run of the same trace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Comparison {
    pub base: RunId,
    pub mean_step: Change,
    pub median_step: Change,
    pub p99_step: Change,
    /// Steps are timed from its end, so they can get shorter when it gets longer.
    #[serde(default)]
    pub start_up: Option<Change>,
    pub total: Change,
}

impl Comparison {
    pub fn new(base: RunId, before: &RunSummary, after: &RunSummary) -> Self {
        let (from, to) = (before.step_times, after.step_times);
        Self {
            base,
            mean_step: Change::new(from.mean_ns, to.mean_ns),
            median_step: Change::new(from.median_ns, to.median_ns),
            p99_step: Change::new(from.p99_ns, to.p99_ns),
            start_up: before.start_up_ns.zip(after.start_up_ns).map(|(a, b)| Change::new(a, b)),
            total: Change::new(before.total_ns, after.total_ns),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CompareQuery {
    /// Another run of the same trace. Left out, the as-recorded run.
    pub base: Option<String>,
    /// The step group to compare, in a job that has several. Left out, the main one.
    pub group: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StepChange {
    pub step: Step,
    #[serde(flatten)]
    pub change: Change,
}

/// Two runs of a trace, in brief and step by step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Compared {
    pub scenario: Scenario,
    pub base_scenario: Scenario,
    /// Whether the two timelines have the same digest.
    pub identical: bool,
    #[serde(flatten)]
    pub comparison: Comparison,
    pub steps: Vec<StepChange>,
    /// What a reader of either run needs to know.
    pub notes: Vec<String>,
}

/// One figure over several draws of the noise.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Scatter {
    pub mean_ns: Nanos,
    pub min_ns: Nanos,
    pub max_ns: Nanos,
    /// The sample standard deviation. Zero for one draw.
    pub deviation_ns: Nanos,
    /// How far the mean lies from the recording.
    pub change_percent: Option<f64>,
}

impl Scatter {
    fn of(draws: impl Iterator<Item = Nanos>, recorded_ns: Nanos) -> Self {
        let draws: Vec<i64> = draws.map(|draw| draw.0).collect();
        let mean =
            (draws.iter().map(|&draw| i128::from(draw)).sum::<i128>() / draws.len() as i128) as i64;
        let squares: f64 = draws.iter().map(|draw| ((draw - mean) as f64).powi(2)).sum();
        Self {
            mean_ns: Nanos(mean),
            min_ns: Nanos(draws.iter().copied().fold(mean, i64::min)),
            max_ns: Nanos(draws.iter().copied().fold(mean, i64::max)),
            deviation_ns: Nanos((squares / (draws.len() - 1).max(1) as f64).sqrt().round() as i64),
            change_percent: Change::new(recorded_ns, Nanos(mean)).change_percent,
        }
    }
}

/// The figures of one sweep value, over its seeds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Spread {
    /// Null without a sweep.
    pub value: Option<String>,
    pub seeds: u32,
    pub mean_step: Scatter,
    pub median_step: Scatter,
    pub p99_step: Scatter,
    pub total: Scatter,
}

impl Spread {
    /// One for each sweep value. A run with neither seeds nor a sweep has none.
    pub fn of(run: &RunSummary, recorded: &RunSummary) -> Vec<Self> {
        if run.variants.len() == 1 && run.variants[0].value.is_none() {
            return Vec::new();
        }
        let spread = |draws: &[VariantSummary]| {
            let (times, before) =
                (|| draws.iter().map(|draw| draw.step_times), recorded.step_times);
            Self {
                value: draws[0].value.clone(),
                seeds: draws.len() as u32,
                mean_step: Scatter::of(times().map(|it| it.mean_ns), before.mean_ns),
                median_step: Scatter::of(times().map(|it| it.median_ns), before.median_ns),
                p99_step: Scatter::of(times().map(|it| it.p99_ns), before.p99_ns),
                total: Scatter::of(draws.iter().map(|draw| draw.total_ns), recorded.total_ns),
            }
        };
        run.variants.chunk_by(|one, next| one.value == next.value).map(spread).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ToleranceRequest {
    /// The name of a trace.
    pub trace: String,
    /// How much slower the steps may get. Left out, 1.
    pub slowdown_percent: Option<f64>,
}

/// How much more latency between nodes a job takes before it slows by a given share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Tolerance {
    pub slowdown_percent: f64,
    /// The most added latency that was simulated and stayed within the slowdown. Null if even the
    /// largest one tried did.
    pub tolerated_latency_ns: Option<Nanos>,
    /// The least that was simulated and did not, or else the largest tried.
    pub limit_ns: Nanos,
    /// The mean step for each latency that was tried, in ascending order.
    pub points: Vec<LatencyPoint>,
    /// Whether some waits end both a file request and messages. The figures hold if the messages ended
    /// last. If the file did, the job tolerates more.
    #[serde(default)]
    pub files_may_hide_more: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LatencyPoint {
    pub added_latency_ns: Nanos,
    pub mean_step: Change,
    /// The run that tried it.
    pub run: RunId,
}

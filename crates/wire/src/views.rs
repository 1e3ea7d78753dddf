//! Step times, heat maps and timelines: what is drawn or listed rather than explained.

use ripplecast_trace::{Nanos, NodeId, RankId, Step};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Interval;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StepsQuery {
    #[param(value_type = Option<String>, example = "8..12")]
    pub steps: Option<Interval>,
    /// Times the steps by these ranks alone, such as one part of a coupled job.
    #[param(value_type = Option<String>, example = "8..12")]
    pub ranks: Option<Interval>,
    /// The step group to ask about, in a job that has several. Left out, that of most of `ranks`.
    pub group: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StepTime {
    pub step: Step,
    /// When the group's last rank left the step before.
    pub start_ns: Nanos,
    pub duration_ns: Nanos,
    /// Marks a step that took unusually long.
    pub unusual: bool,
}

/// Ranks that step together, and their steps in the whole run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupSteps {
    /// Group 0 is the largest, and its steps are the job's.
    pub group: u32,
    pub ranks: u32,
    /// Its ranks in words: "ranks 0..7".
    pub members: String,
    pub steps: u32,
    pub median_step_ns: Nanos,
    /// How many of its steps took unusually long.
    pub unusual: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Steps {
    pub steps: Vec<StepTime>,
    /// The step group that they belong to.
    pub group: u32,
    /// All step groups. Ranks that have no steps are in none.
    pub groups: Vec<GroupSteps>,
    /// At the mean of these steps. Null unless they are of group 0, and the trace has a step length.
    #[serde(default)]
    pub simulated_years_per_day: Option<f64>,
    /// Only for a run of an earlier release whose detail is not at hand: why no step is marked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unmarked: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HeatMapQuery {
    #[param(value_type = Option<String>, example = "8..12")]
    pub steps: Option<Interval>,
    #[param(value_type = Option<String>, example = "8..12")]
    pub nodes: Option<Interval>,
    /// The step group to ask about, in a job that has several. Left out, the main one.
    pub group: Option<u32>,
    /// Makes rows of ranks and columns of equal time.
    pub by_rank: Option<bool>,
    /// With `by_rank`, narrows the map to those of these ranks that are on its nodes.
    #[param(value_type = Option<String>, example = "8..12")]
    pub ranks: Option<Interval>,
    /// With `by_rank`, these narrow the map to a part of its steps.
    pub from_ns: Option<Nanos>,
    pub to_ns: Option<Nanos>,
    /// With `by_rank`, the map spans the time in which its ranks waited in their own `steps`. Left out,
    /// it spans the time in which the slowest rank of the job was in them.
    pub own_steps: Option<bool>,
    /// Changes nothing, since every map is exact.
    pub exact: Option<bool>,
    /// The most rows and columns to give: 256 each unless given, and at most 1,024.
    pub rows: Option<u32>,
    pub columns: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeatRow {
    /// The numbers of the row's first and last node, or rank.
    pub first: u32,
    pub last: u32,
    /// For each column, the mean waiting of one of the row's ranks. In a map of nodes it is the waiting in
    /// each rank's own steps, which a rank that is ahead has left before the column's time.
    pub waiting_ns: Vec<Nanos>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeatMap {
    pub by_rank: bool,
    /// Where each column starts, and last where the last one ends.
    pub edges_ns: Vec<Nanos>,
    /// The step in which each column starts.
    pub column_steps: Vec<Step>,
    /// The step in which each column ends.
    pub column_last_steps: Vec<Step>,
    pub rows: Vec<HeatRow>,
    /// Says so if the map is an estimate.
    #[serde(default)]
    pub notes: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TimelinesQuery {
    /// Up to 64 ranks, with commas between them.
    pub ranks: String,
    pub from_ns: Nanos,
    pub to_ns: Nanos,
    /// Bars shorter than one column are merged: 1,000 columns unless given, and at most 4,000.
    pub columns: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BarKind {
    Compute,
    /// Inside an MPI call, but not waiting.
    Transfer,
    Waiting,
    Tracer,
}

/// A stretch of one rank's time. A merged bar is named after what fills most of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Bar {
    pub start_ns: Nanos,
    pub end_ns: Nanos,
    pub kind: BarKind,
    pub op: String,
    pub region: String,
    pub step: Option<Step>,
    /// How many pieces are merged in it, and the length of the longest of the kind that names it.
    pub pieces: u32,
    pub longest_ns: Nanos,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RankTimeline {
    pub rank: RankId,
    pub node: NodeId,
    pub bars: Vec<Bar>,
    /// Its longest wait in the span of time, even if that is merged into a bar of another kind.
    #[serde(default)]
    pub longest_wait: Option<Bar>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Timelines {
    pub from_ns: Nanos,
    pub to_ns: Nanos,
    /// In the order asked for.
    pub ranks: Vec<RankTimeline>,
}

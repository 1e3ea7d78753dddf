//! What the cluster says about a trace.

use ripplecast_trace::evidence::Evidence;
use ripplecast_trace::{Nanos, Step, StepChoice};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, Labels, Progress, RunId, Timestamp, TraceId, TraceState};

/// One thing that was repaired, left out or not modelled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = HealthFinding)]
pub struct Finding {
    /// A stable name for programs: `clock_repaired`.
    pub name: String,
    pub count: u64,
    /// A sentence for people, saying what happened and how it bears on the answers.
    pub text: String,
    pub affects_answers: bool,
}

/// How far a trace can be trusted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// Point-to-point messages.
    pub messages: u64,
    /// Sends and receives with no partner.
    pub unmatched: u64,
    /// Violations of causality that were repaired.
    pub repaired: u64,
    pub findings: Vec<Finding>,
    /// The LogGPS parameters of each path that the job has, and what they rest on.
    pub costs: Vec<Evidence>,
}

/// What building a trace's graph found out about it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TraceSummary {
    pub nodes: u32,
    pub events: u64,
    pub steps: u32,
    pub first_step: Option<Step>,
    pub last_step: Option<Step>,
    /// Where the steps came from, in sentences.
    pub steps_from: String,
    /// From the first event's start to the last event's end.
    pub total_ns: Nanos,
    /// If the trace was trimmed, what it lacks. Every answer repeats this label.
    pub partial: Option<String>,
    pub health: Health,
}

/// A trace. The summary's fields are present once it is ready.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TraceInfo {
    /// The trace's name.
    pub trace: String,
    pub id: TraceId,
    pub state: TraceState,
    pub owner: String,
    /// Who reads it beside its owner and admins. If there is none, all tokens with no group do.
    pub groups: Vec<String>,
    pub source: String,
    /// When the job began, or if nobody has said, when its upload did.
    pub recorded_at: Timestamp,
    #[schema(value_type = BTreeMap<String, String>)]
    pub labels: Labels,
    pub ranks: u32,
    /// One copy of the chunks, once the trace is sealed.
    pub stored_bytes: u64,
    pub pinned: bool,
    /// When its events and runs are due to expire.
    pub expires_at: Option<Timestamp>,
    /// The as-recorded run, once it has been queued.
    pub run: Option<RunId>,
    pub progress: Option<Progress>,
    pub error: Option<ApiError>,
    /// Present if it is a snapshot.
    pub snapshot: Option<SnapshotInfo>,
    #[serde(flatten)]
    pub summary: Option<TraceSummary>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotInfo {
    /// The name of the job's trace, which may have been deleted since.
    pub of: String,
    pub taken_unix_ms: u64,
    pub temporary: bool,
}

/// Asks for the complete steps of an open trace, as a trace of their own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SnapshotRequest {
    /// Left out, the trace's name with `@` and the next number.
    pub name: Option<String>,
    /// Whether it may be shared with others who watch the job, and removed a minute after a newer one.
    pub temporary: bool,
    /// One user's requests with the same key make one snapshot, so that they can be repeated.
    pub key: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TraceList {
    pub traces: Vec<TraceInfo>,
    /// With `limit`, the `before` that gives the page before this one. Null if there is none.
    pub earlier: Option<String>,
}

/// Asks for a new trace with the events of a stored one, and other steps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestepRequest {
    /// The new trace's name.
    pub name: String,
    /// Left out, the stored trace's own steps are kept, with their numbers and their length.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub steps: Option<StepChoice>,
    /// Left out, 1. It needs `steps`.
    pub first_step: Option<u32>,
    /// The text of Slurm's `topology.conf`. Left out, that of the stored trace.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub topology: Option<String>,
    /// The model time of one of the new steps, such as `1200s`. Left out, other steps have none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub step_length: Option<String>,
}

/// The name of the trace, or the id of the run, that is now gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Deleted {
    pub deleted: String,
}

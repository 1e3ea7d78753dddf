//! `layout`: how to split ranks among a coupled job's components.

use ripplecast_trace::Nanos;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LayoutRequest {
    /// The names of two recordings or more of one job, with other numbers of ranks. Times are for the first one's steps.
    pub traces: Vec<String>,
    /// How many ranks to split. Left out, as many as the first recording has.
    pub ranks: Option<u32>,
    /// The ranks of each component. Left out, the best split is searched for.
    pub split: Option<Vec<u32>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Layout {
    /// The verdict in a sentence or two.
    pub answer: String,
    pub ranks: u32,
    /// In the order of their ranks in the first recording.
    pub components: Vec<LayoutComponent>,
    /// Of the first recording's run, so split. Its start-up and shut-down stay as they were.
    pub total_ns: Nanos,
    pub range: LayoutRange,
    /// The arguments that make `ripplecast run` of the first trace give back exactly `total_ns`.
    pub scenario: Vec<String>,
    pub recordings: Vec<LayoutRecording>,
    /// The split whose recording would narrow the range. Null if the recordings cover it.
    pub to_record: Option<Vec<u32>>,
    /// Sentences on what the answer assumes.
    pub notes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LayoutComponent {
    /// The outermost region that only it computes in.
    pub name: String,
    pub first_rank: u32,
    pub ranks: u32,
    /// The least and the most that the recordings give it.
    pub recorded_ranks: [u32; 2],
    /// In one of its steps, so split: the compute of its busiest rank, and the mean rank's calls without their waiting,
    /// with the file calls of the rank that has most.
    pub compute_ns: Nanos,
    pub calls_ns: Nanos,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LayoutRange {
    pub total_ns: [Nanos; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LayoutRecording {
    pub trace: String,
    /// In the order of `components`.
    pub split: Vec<u32>,
    /// What it took for as many steps as the first has, with the first one's start-up and shut-down.
    pub total_ns: Nanos,
    /// What a replay of the first predicts for its split.
    pub replayed_ns: Nanos,
}

/// Who talks to whom in some steps of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Talk {
    /// The members of each communicator that has collectives, ascending.
    pub communicators: Vec<Vec<u32>>,
    /// For each region, the pairs of ranks that have messages in it.
    pub messages: Vec<Vec<[u32; 2]>>,
}

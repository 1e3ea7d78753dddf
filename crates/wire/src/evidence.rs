//! The measurements that an answer rests on. Each can be checked by summing exported rows.

use ripplecast_trace::{Nanos, RankId, Step};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TimeSpent {
    /// Compute blocks, and the gaps before events.
    Compute,
    /// Compute of up to 2 ms between two tests or probes.
    Polling,
    /// MPI calls, without their waiting and their transfers.
    Calls,
    /// For each call, the longest of the transfers that it needs, whether or not it waited for that.
    Transfers,
    Files,
    OffCpu,
    Tracer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Reference {
    /// In each step, the lower median of the peers that were in the region.
    Peers,
    /// That median in `usual_step`, once for each step.
    Usual,
    /// As many ordinary pieces, for ranks without steps.
    Piece,
    /// No such time is expected.
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outside {
    StartUp,
    ShutDown,
    WholeRun,
}

/// One rank's time of one kind in one region, against its reference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = Measurement)]
pub struct Evidence {
    /// Null if it is the median of `peers` in each step.
    pub rank: Option<RankId>,
    /// Without the regions inside it. Empty for time outside all regions.
    pub region_path: String,
    pub time: TimeSpent,
    /// The first and last of each run of steps. If it is empty, `outside` says where the time lies.
    pub steps: Vec<[u32; 2]>,
    pub outside: Option<Outside>,
    pub spent_ns: Nanos,
    pub pieces: u64,
    pub reference: Reference,
    /// The first and last of each run of ranks.
    pub peers: Vec<[u32; 2]>,
    pub usual_step: Option<Step>,
    /// Medians are rounded down, by up to 0.05%.
    pub reference_ns: Nanos,
    pub reference_pieces: u64,
    /// What a mend takes off: the difference, less what more pieces or the rank's steady level explain.
    pub excess_ns: Nanos,
}

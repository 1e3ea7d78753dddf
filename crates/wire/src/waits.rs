//! `waits`: who waited, who made them, and what that cost.

use ripplecast_trace::{Nanos, NodeId, RankId, Step};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Interval;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WaitsQuery {
    /// Left out, the whole run with start-up and shut-down.
    #[param(value_type = Option<String>, example = "8..12")]
    pub steps: Option<Interval>,
    /// Lists only these ranks and their nodes. Totals stay those of all ranks.
    #[param(value_type = Option<String>, example = "8..12")]
    pub ranks: Option<Interval>,
    /// Changes nothing, since the whole path is always followed.
    pub whole_path: Option<bool>,
    /// The step group to ask about, in a job that has several. Left out, the main one.
    pub group: Option<u32>,
    /// Leaves out the critical path and the efficiencies.
    pub no_path: Option<bool>,
}

/// Time spent waiting, by kind, and the waiting of others that was caused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Waiting {
    pub late_sender_ns: Nanos,
    pub late_receiver_ns: Nanos,
    /// In any collective but a scan.
    pub collective_ns: Nanos,
    /// The part of `collective_ns` that is in an allreduce, allgather or alltoall.
    pub nxn_ns: Nanos,
    pub scan_ns: Nanos,
    /// For a peer to enter MPI again and move a transfer along, or for an inner rank of a tree.
    pub progress_ns: Nanos,
    /// All kinds together.
    pub waiting_ns: Nanos,
    /// The waiting of others that began here, however many ranks passed it on.
    pub caused_ns: Nanos,
    /// How long others waited for a call made here.
    pub direct_ns: Nanos,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RankWaits {
    pub rank: RankId,
    pub node: NodeId,
    pub compute_ns: Nanos,
    #[serde(flatten)]
    pub waiting: Waiting,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeWaits {
    pub node: NodeId,
    pub host: String,
    pub compute_ns: Nanos,
    #[serde(flatten)]
    pub waiting: Waiting,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RegionWaits {
    /// The whole path.
    pub region: String,
    pub waiting_ns: Nanos,
    pub caused_ns: Nanos,
    pub direct_ns: Nanos,
}

/// Shares from 0 to 1. `parallel` is the product of the other three.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Efficiency {
    /// Mean compute time over the elapsed time.
    pub parallel: f64,
    /// Mean compute time over the busiest rank's.
    pub load_balance: f64,
    /// The busiest rank's compute time over the time with free communication.
    pub serialisation: f64,
    /// The time with free communication over the elapsed time.
    pub transfer: f64,
    /// What the shares are about.
    #[serde(default)]
    pub scope: EfficiencyScope,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EfficiencyScope {
    /// Any time outside MPI counts as useful work, even if a rank's threads are idle or share a core.
    #[default]
    MpiAlone,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PathRank {
    pub rank: RankId,
    pub node: NodeId,
    pub time_ns: Nanos,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PathRegion {
    /// The whole path.
    pub region: String,
    pub time_ns: Nanos,
}

/// The chain of work and transfers that set the elapsed time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CriticalPath {
    /// All of the elapsed time.
    pub length_ns: Nanos,
    pub compute_ns: Nanos,
    pub transfer_ns: Nanos,
    /// How often it moves from one rank to another.
    pub hops: u64,
    /// Longest first.
    pub ranks: Vec<PathRank>,
    /// Longest first.
    pub regions: Vec<PathRegion>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Waits {
    pub first_step: Option<Step>,
    pub last_step: Option<Step>,
    pub elapsed_ns: Nanos,
    /// Summed over all ranks.
    pub compute_ns: Nanos,
    pub total: Waiting,
    /// The waiting that began in calls whose partners the trace does not hold. No rank or region
    /// caused it, so `total.caused_ns` is less than `total.waiting_ns` by this.
    pub unlinked_ns: Nanos,
    /// Ascending by rank.
    pub ranks: Vec<RankWaits>,
    /// Ascending by node.
    pub nodes: Vec<NodeWaits>,
    /// Most waiting first.
    pub regions: Vec<RegionWaits>,
    /// Both are null with `no_path`, and for a run of an older model.
    pub critical_path: Option<CriticalPath>,
    pub efficiency: Option<Efficiency>,
    /// Sentences on anything that was left out.
    pub notes: Vec<String>,
}

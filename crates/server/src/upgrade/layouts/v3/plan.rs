//! A graph's plan, without the fitted costs, which only a simulation needs.

use ripplecast_api::TraceId;
use ripplecast_tile as tile;
use ripplecast_trace::Nanos;
use serde::Deserialize;

use super::all;
use super::v1::plan::{NodeInfo, RegionInfo, Shard};
use super::v2::plan::{StepGroup, Window};
use super::v2::summaries::Evidence;

/// Two paths, and the algorithms of the collectives.
pub(crate) type Network = ([([i64; 4], u64, bool, i64); 2], [u32; 10]);

#[derive(Deserialize)]
pub(crate) struct Graph {
    _trace: TraceId,
    plan: GraphPlan,
}

#[derive(Deserialize)]
struct GraphPlan {
    origin: Nanos,
    rank_start: Vec<Nanos>,
    rank_node: Vec<u32>,
    nodes: Vec<NodeInfo>,
    regions: Vec<RegionInfo>,
    groups: Vec<StepGroup>,
    rank_group: Vec<u8>,
    shards: Vec<Shard>,
    windows: Vec<Window>,
    _network: Network,
    _evidence: Vec<Evidence>,
    _rivals: Vec<Network>,
    unmodelled: Vec<String>,
    steps_are_found: bool,
    clocks_are_estimated: bool,
}

impl From<Graph> for tile::GraphPlan {
    fn from(old: Graph) -> Self {
        old.plan.into()
    }
}

convert!(tile::GraphPlan, |old|
    origin, rank_start, rank_node, rank_group, unmodelled, steps_are_found, clocks_are_estimated;
    groups: all(old.groups),
    nodes: all(old.nodes),
    regions: all(old.regions),
    shards: all(old.shards),
    windows: all(old.windows)
);

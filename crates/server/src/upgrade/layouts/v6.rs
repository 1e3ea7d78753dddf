//! The layouts of release 0.6.0, where they differ from those of 0.5.0.

use ripplecast_api::TraceId;
use ripplecast_tile as tile;
use ripplecast_trace::Nanos;
use serde::Deserialize;

use super::all;
use super::v1::plan::{NodeInfo, RegionInfo, Shard};
use super::v2::plan::StepGroup;
use super::v2::summaries::Evidence;
use super::v3::plan::Network;
use super::v4::Blocks;
use super::v5::Window;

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
    _rank_blocks: Vec<u32>,
    _blocks: Vec<Blocks>,
    groups: Vec<StepGroup>,
    rank_group: Vec<u8>,
    shards: Vec<Shard>,
    windows: Vec<Window>,
    _network: Network,
    _evidence: Vec<Evidence>,
    _rivals: Vec<Network>,
    _has_idle_polls: bool,
    _pauses: (u64, i64, u64),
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

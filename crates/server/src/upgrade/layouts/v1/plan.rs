//! A graph's plan, without the fitted costs and all else that follows it.

use ripplecast_api::TraceId;
use ripplecast_tile::{self as tile, Phase, StepGroup};
use ripplecast_trace::{Nanos, NodeId, RankId, Step};
use serde::Deserialize;

use super::all;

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
    steps: Vec<Step>,
    shards: Vec<Shard>,
    windows: Vec<Window>,
}

#[derive(Deserialize)]
pub(crate) struct NodeInfo {
    id: NodeId,
    host: String,
}

#[derive(Deserialize)]
pub(crate) struct RegionInfo {
    path: String,
    has_compute: bool,
}

#[derive(Deserialize)]
pub(crate) struct Shard {
    ranks: Vec<RankId>,
    events: u64,
}

#[derive(Deserialize)]
struct Window {
    end: Nanos,
    cut: bool,
    first_phase: Phase,
    last_phase: Phase,
    events: u64,
}

impl From<Graph> for tile::GraphPlan {
    fn from(old: Graph) -> Self {
        old.plan.into()
    }
}

convert!(tile::NodeInfo, |old| id, host;);
convert!(tile::RegionInfo, |old| path, has_compute;);
convert!(tile::Shard, |old| ranks, events;);
convert!(tile::Window, |old| end, cut, events; phases: vec![old.first_phase..=old.last_phase]);
convert!(tile::GraphPlan, |old| origin, rank_start;
    rank_group: vec![0; old.rank_node.len()],
    rank_node: old.rank_node,
    groups: StepGroup::in_a_row([old.steps]),
    nodes: all(old.nodes),
    regions: all(old.regions),
    shards: all(old.shards),
    windows: all(old.windows)
);

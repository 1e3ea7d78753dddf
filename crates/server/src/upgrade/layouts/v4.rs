//! The layouts of release 0.4.0. Only a graph's plan differs from `v3`.

use std::ops::RangeInclusive;

use ripplecast_api::TraceId;
use ripplecast_tile::{self as tile, Phase};
use ripplecast_trace::{Nanos, Step};
use serde::Deserialize;

use super::all;
use super::v1::plan::{NodeInfo, RegionInfo, Shard};
use super::v2::plan::StepGroup;
use super::v2::summaries::Evidence;
use super::v3::plan::Network;

/// A rank's regions with compute blocks, and the steps in which they are others.
pub(super) type Blocks = (Vec<u32>, Vec<(Vec<u32>, Vec<RangeInclusive<Step>>)>);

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
    unmodelled: Vec<String>,
    steps_are_found: bool,
    clocks_are_estimated: bool,
}

#[derive(Deserialize)]
struct Window {
    end: Nanos,
    cut: bool,
    fixed: bool,
    phases: Vec<RangeInclusive<Phase>>,
    events: u64,
    carried: u64,
}

impl From<Graph> for tile::GraphPlan {
    fn from(old: Graph) -> Self {
        old.plan.into()
    }
}

convert!(tile::Window, |old| end, cut, fixed, phases, events, carried;);
convert!(tile::GraphPlan, |old|
    origin, rank_start, rank_node, rank_group, unmodelled, steps_are_found, clocks_are_estimated;
    groups: all(old.groups),
    nodes: all(old.nodes),
    regions: all(old.regions),
    shards: all(old.shards),
    windows: all(old.windows)
);

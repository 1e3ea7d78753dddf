//! A graph's plan, without the fitted costs, which only a simulation needs.

use std::ops::RangeInclusive;

use ripplecast_api::TraceId;
use ripplecast_tile::{self as tile, Phase};
use ripplecast_trace::{Nanos, Step};
use serde::Deserialize;

use super::all;
use super::summaries::Evidence;
use super::v1::plan::{NodeInfo, RegionInfo, Shard};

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
    _paths: [([i64; 4], u64, bool, i64); 2],
    _algorithms: [u32; 10],
    _evidence: Vec<Evidence>,
    unmodelled: Vec<String>,
    steps_are_found: bool,
    clocks_are_estimated: bool,
}

#[derive(Deserialize)]
pub(crate) struct StepGroup {
    start_up: Phase,
    steps: Vec<Step>,
}

#[derive(Deserialize)]
pub(crate) struct Window {
    end: Nanos,
    cut: bool,
    fixed: bool,
    phases: Vec<RangeInclusive<Phase>>,
    events: u64,
}

impl From<Graph> for tile::GraphPlan {
    fn from(old: Graph) -> Self {
        old.plan.into()
    }
}

convert!(tile::StepGroup, |old| start_up, steps;);
convert!(tile::Window, |old| end, cut, fixed, phases, events;);
convert!(tile::GraphPlan, |old|
    origin, rank_start, rank_node, rank_group, unmodelled, steps_are_found, clocks_are_estimated;
    groups: all(old.groups),
    nodes: all(old.nodes),
    regions: all(old.regions),
    shards: all(old.shards),
    windows: all(old.windows)
);

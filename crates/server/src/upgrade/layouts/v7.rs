//! The layouts of release 0.7.0, where they differ from those of 0.6.0.

use std::ops::Range;

use ripplecast_api::TraceId;
use ripplecast_store::{BlobRef, Owner};
use ripplecast_tile as tile;
use ripplecast_trace::{Nanos, ServerId};
use serde::Deserialize;

use super::all;
use super::v1::plan::{NodeInfo, RegionInfo, Shard};
use super::v2::plan::StepGroup;
use super::v2::results::Outline;
use super::v2::summaries::Evidence;
use super::v3::Sums;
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
    group_component: Vec<u8>,
    shards: Vec<Shard>,
    windows: Vec<Window>,
    _network: Network,
    _evidence: Vec<Evidence>,
    _rivals: Vec<Network>,
    _transfers: Transfers,
    _has_idle_polls: bool,
    _listened: Vec<(i64, i64)>,
    _pauses: (u64, i64, u64),
    unmodelled: Vec<String>,
    steps_are_found: bool,
    clocks_are_estimated: bool,
}

type LogGps = ([i64; 4], u64, bool, i64);

#[derive(Deserialize)]
struct Transfers {
    _hidden_per_byte_fs: [Option<i64>; 4],
    _hidden_latency_ns: Option<i64>,
    _eager_bytes: [u64; 4],
    _scatter: (Option<LogGps>, LogGps),
    _slow_nodes: Vec<([u32; 4], [bool; 2])>,
}

#[derive(Deserialize)]
pub(crate) struct Manifest {
    pub outline: Outline,
    pub stretches: Vec<Stretch>,
    pub variant_steps: Option<BlobRef>,
}

#[derive(Deserialize)]
pub(crate) struct Stretch {
    pub windows: Range<u32>,
    _pass: u32,
    pub totals: Sums,
    _baseline: Option<BlobRef>,
    _baton_and_end: [Option<(Vec<Nanos>, Option<Rest>)>; 2],
    _checkpoints: (Vec<ServerId>, u64, [u32; 3], Nanos),
    pub owner: Owner,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "it is only read past")]
enum Rest {
    Inline(Vec<u8>),
    Stored(BlobRef),
    Cached(BlobRef, Vec<ServerId>),
}

impl From<Graph> for tile::GraphPlan {
    fn from(old: Graph) -> Self {
        old.plan.into()
    }
}

convert!(tile::GraphPlan, |old|
    origin, rank_start, rank_node, rank_group, group_component, unmodelled, steps_are_found,
    clocks_are_estimated;
    groups: all(old.groups),
    nodes: all(old.nodes),
    regions: all(old.regions),
    shards: all(old.shards),
    windows: all(old.windows)
);

//! The layouts of release 0.5.0, where they differ from earlier ones.

use std::ops::{Range, RangeInclusive};

use ripplecast_api::{self as api, TraceId};
use ripplecast_store::{BlobRef, Owner};
use ripplecast_tile::{self as tile, Phase};
use ripplecast_trace::{Nanos, ServerId};
use serde::Deserialize;

use super::all;
use super::v1::plan::{NodeInfo, RegionInfo, Shard};
use super::v1::summaries::StepTimes;
use super::v2::plan::StepGroup;
use super::v2::results::Outline;
use super::v2::summaries::{Effort, Evidence};
use super::v3::plan::Network;
use super::v3::{PredictionRange, Sums};
use super::v4::Blocks;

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
    unmodelled: Vec<String>,
    steps_are_found: bool,
    clocks_are_estimated: bool,
}

#[derive(Deserialize)]
pub(super) struct Window {
    end: Nanos,
    cut: bool,
    fixed: bool,
    phases: Vec<RangeInclusive<Phase>>,
    events: u64,
    carried: u64,
    _has_ends: [bool; 2],
}

#[derive(Deserialize)]
pub(crate) struct Publication {
    pub model_version: u32,
    pub summary: RunSummary,
    pub manifest: BlobRef,
}

#[derive(Deserialize)]
pub(crate) struct RunSummary {
    digest: String,
    total_ns: Nanos,
    step_times: StepTimes,
    start_up_ns: Option<Nanos>,
    range: Option<PredictionRange>,
    events: u64,
    partitions: u32,
    servers: u32,
    data_messages: u64,
    null_messages: u64,
    elapsed_ns: Nanos,
    notes: Vec<String>,
    variants: Vec<VariantSummary>,
    simulated_events: u64,
    effort: Effort,
    busiest_server: Option<(ServerId, Effort)>,
}

#[derive(Deserialize)]
struct VariantSummary {
    seed: u64,
    value: Option<String>,
    digest: String,
    total_ns: Nanos,
    step_times: StepTimes,
    start_up_ns: Option<Nanos>,
    range: Option<PredictionRange>,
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
    _baton_and_end: [Option<(Vec<Nanos>, Option<BlobRef>)>; 2],
    _checkpoints: (Vec<ServerId>, u64, [u32; 3]),
    pub owner: Owner,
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
convert!(api::VariantSummary, |old| seed, value, digest, total_ns, step_times, start_up_ns;
    range: old.range.map(Into::into)
);
convert!(api::RunSummary, |old|
    digest, total_ns, step_times, start_up_ns, events, partitions, servers, data_messages,
    null_messages, elapsed_ns, notes, simulated_events, effort;
    range: old.range.map(Into::into),
    variants: all(old.variants),
    busiest_server: old.busiest_server.map(|(server, effort)| (server, effort.into()))
);

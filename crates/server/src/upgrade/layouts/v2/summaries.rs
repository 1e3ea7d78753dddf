//! What the catalogue holds of a build and of a run.

use ripplecast_api as api;
use ripplecast_store::BlobRef;
use ripplecast_tile as tile;
use ripplecast_trace::{Collective, Nanos, ServerId};
use serde::Deserialize;

use super::all;
use super::v1::summaries::{self as v1, StepTimes, VariantSummary};

/// What the catalogue holds of a build.
#[derive(Deserialize)]
pub(crate) struct Published {
    pub summary: TraceSummary,
    pub graph: BlobRef,
}

#[derive(Deserialize)]
pub(crate) struct TraceSummary {
    start: v1::TraceSummary,
    costs: Vec<Evidence>,
}

#[derive(Deserialize)]
pub(crate) struct Evidence {
    off_node: bool,
    parameter: Parameter,
    value: u64,
    fitted: bool,
    samples: u32,
    error_percent: Option<u32>,
    /// Chunks hold it too, so its numbering is fixed.
    collective: Option<Collective>,
    doubt: Option<[u64; 2]>,
}

#[derive(Deserialize)]
enum Parameter {
    Latency,
    Overhead,
    PerByte,
    EagerLimit,
    Crowding,
    Rounds,
}

/// What the catalogue holds of a run.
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
pub(crate) struct Effort {
    work_ns: Nanos,
    reading_ns: Nanos,
    waiting_ns: Nanos,
    queued_ns: Nanos,
    frames: u64,
    frame_bytes: u64,
    tile_bytes: u64,
}

convert!(api::Effort, |old|
    work_ns, reading_ns, waiting_ns, queued_ns, frames, frame_bytes, tile_bytes;
);
convert!(api::RunSummary, |old|
    digest, total_ns, step_times, events, partitions, servers, data_messages, null_messages,
    elapsed_ns, notes, simulated_events, effort;
    variants: all(old.variants),
    busiest_server: old.busiest_server.map(|(server, effort)| (server, effort.into()))
);

impl From<TraceSummary> for api::TraceSummary {
    fn from(old: TraceSummary) -> Self {
        let mut summary = Self::from(old.start);
        summary.health.costs = all(old.costs);
        summary
    }
}

impl From<Evidence> for tile::Evidence {
    fn from(old: Evidence) -> Self {
        let parameter = match old.parameter {
            Parameter::Latency => tile::Parameter::Latency,
            Parameter::Overhead => tile::Parameter::Overhead,
            Parameter::PerByte => tile::Parameter::PerByte,
            Parameter::EagerLimit => tile::Parameter::EagerLimit,
            Parameter::Crowding => tile::Parameter::Crowding,
            Parameter::Rounds => tile::Parameter::Rounds,
        };
        let Evidence { off_node, value, fitted, samples, error_percent, collective, doubt, .. } =
            old;
        Self { off_node, parameter, value, fitted, samples, error_percent, collective, doubt }
    }
}

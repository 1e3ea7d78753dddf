//! What the catalogue holds of a run.

use ripplecast_api as api;
use ripplecast_store::BlobRef;
use ripplecast_trace::{Nanos, ServerId};
use serde::Deserialize;

use super::all;
use super::v1::summaries::StepTimes;
use super::v2::summaries::Effort;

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
    range: Option<PredictionRange>,
}

#[derive(Deserialize)]
pub(crate) struct PredictionRange {
    mean_step_ns: [Nanos; 2],
    median_step_ns: [Nanos; 2],
    p99_step_ns: [Nanos; 2],
    total_ns: [Nanos; 2],
}

convert!(api::PredictionRange, |old| mean_step_ns, median_step_ns, p99_step_ns, total_ns;);
convert!(api::VariantSummary, |old| seed, value, digest, total_ns, step_times;
    range: old.range.map(Into::into)
);
convert!(api::RunSummary, |old|
    digest, total_ns, step_times, events, partitions, servers, data_messages, null_messages,
    elapsed_ns, notes, simulated_events, effort;
    range: old.range.map(Into::into),
    variants: all(old.variants),
    busiest_server: old.busiest_server.map(|(server, effort)| (server, effort.into()))
);

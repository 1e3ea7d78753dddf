//! What the catalogue holds of a build and of a run.

use ripplecast_api as api;
use ripplecast_store::BlobRef;
use ripplecast_trace::{Nanos, ServerId, Step};
use serde::Deserialize;

/// What the catalogue holds of a build.
#[derive(Deserialize)]
pub(crate) struct Published {
    pub summary: TraceSummary,
    pub graph: BlobRef,
}

#[derive(Deserialize)]
pub(crate) struct TraceSummary {
    nodes: u32,
    events: u64,
    steps: u32,
    first_step: Option<Step>,
    last_step: Option<Step>,
    steps_from: String,
    total_ns: Nanos,
    partial: Option<String>,
    messages: u64,
    unmatched: u64,
    repaired: u64,
    findings: Vec<(String, u64, String, bool)>,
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
pub(crate) struct StepTimes {
    mean_ns: Nanos,
    median_ns: Nanos,
    p99_ns: Nanos,
}

#[derive(Deserialize)]
pub(crate) struct VariantSummary {
    seed: u64,
    value: Option<String>,
    digest: String,
    total_ns: Nanos,
    step_times: StepTimes,
}

#[derive(Deserialize)]
struct Effort {
    work_ns: Nanos,
    reading_ns: Nanos,
    waiting_ns: Nanos,
    queued_ns: Nanos,
    frames: u64,
    frame_bytes: u64,
}

convert!(api::StepTimes, |old| mean_ns, median_ns, p99_ns;);
convert!(api::Effort, |old| work_ns, reading_ns, waiting_ns, queued_ns, frames, frame_bytes;);
convert!(api::VariantSummary, |old| seed, value, digest, total_ns, step_times;);
convert!(api::RunSummary, |old|
    digest, total_ns, step_times, events, partitions, servers, data_messages, null_messages,
    elapsed_ns, notes, simulated_events, effort;
    variants: super::all(old.variants),
    busiest_server: old.busiest_server.map(|(server, effort)| (server, effort.into()))
);
convert!(api::TraceSummary, |old| nodes, events, steps, first_step, last_step, steps_from, total_ns, partial;
    health: api::Health {
        messages: old.messages,
        unmatched: old.unmatched,
        repaired: old.repaired,
        findings: old.findings.into_iter().map(finding).collect(),
        ..api::Health::default()
    }
);

fn finding((name, count, text, affects_answers): (String, u64, String, bool)) -> api::Finding {
    api::Finding { name, count, text, affects_answers }
}

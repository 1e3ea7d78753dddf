//! What release 0.1.0 stored of graphs and runs, as far as it is still read. These types never change.

use ripplecast_api as api;
use ripplecast_store::BlobRef;
use ripplecast_trace::{Nanos, ServerId, Step};
use serde::Deserialize;
use serde::de::DeserializeOwned;

/// Reads a stored value, or the fields at its start.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes.strip_prefix(&[1])?).ok()
}

/// What the catalogue holds of a build.
#[derive(Deserialize)]
pub(crate) struct Published {
    pub summary: TraceSummary,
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
    _model_version: u32,
    pub summary: RunSummary,
    pub _manifest: BlobRef,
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
struct StepTimes {
    mean_ns: Nanos,
    median_ns: Nanos,
    p99_ns: Nanos,
}

#[derive(Deserialize)]
struct VariantSummary {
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

/// Moves the fields that kept their names. Any that were added since get their defaults.
macro_rules! convert {
    ($name:ident, |$old:ident| $($same:ident),*; $($changed:ident: $value:expr),*) => {
        #[allow(clippy::needless_update, reason = "the present types may gain fields")]
        impl From<$name> for api::$name {
            fn from($old: $name) -> Self {
                Self { $($same: $old.$same.into(),)* $($changed: $value,)* ..Self::default() }
            }
        }
    };
}

convert!(StepTimes, |old| mean_ns, median_ns, p99_ns;);
convert!(Effort, |old| work_ns, reading_ns, waiting_ns, queued_ns, frames, frame_bytes;);
convert!(VariantSummary, |old| seed, value, digest, total_ns, step_times;);
convert!(RunSummary, |old|
    digest, total_ns, step_times, events, partitions, servers, data_messages, null_messages,
    elapsed_ns, notes, simulated_events, effort;
    variants: old.variants.into_iter().map(Into::into).collect(),
    busiest_server: old.busiest_server.map(|(server, effort)| (server, effort.into()))
);
convert!(TraceSummary, |old| nodes, events, steps, first_step, last_step, steps_from, total_ns, partial;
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

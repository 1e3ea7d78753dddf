//! `advise`: the changes to a job that pay, best first.

use ripplecast_trace::{CallSite, Nanos};
use ripplecast_wire::AdviceKind;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Change, Progress, RunId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AdviceRequest {
    /// The name of a trace.
    pub trace: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Advice {
    /// Null once all changes have been tried. Until then the other fields are empty: ask again.
    pub progress: Option<Progress>,
    /// The verdict in a sentence or two.
    pub answer: String,
    /// Of the recording.
    pub total_ns: Nanos,
    /// The least gain that is advice: 1% of the median step times the number of steps.
    pub least_gain_ns: Nanos,
    /// Largest gain first. Each is the gain of that change alone.
    pub advice: Vec<TriedChange>,
    /// The changes that were tried and gain less.
    pub not_paying: Vec<TriedChange>,
    /// Sentences on what was left out, such as changes that would deadlock.
    pub notes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TriedChange {
    pub kind: AdviceKind,
    /// What to do to the program or its launch.
    pub change: String,
    /// What must be true of the program for the gain, and no trace can show.
    pub assumes: String,
    /// Where in the source, the costliest stack first and each innermost first. Empty where the trace cannot tell.
    pub call_paths: Vec<Vec<CallSite>>,
    /// The arguments that make `ripplecast run TRACE` give back exactly `gain_ns`.
    pub scenario: Vec<String>,
    /// The run of that scenario.
    pub run: RunId,
    /// How much shorter the whole run is.
    pub gain_ns: Nanos,
    pub mean_step: Change,
    /// Null if the trace leaves nothing open that the change meets.
    pub range: Option<GainRange>,
    /// Whether the range reaches down to a tenth of `gain_ns` or less.
    pub may_not_pay: bool,
}

/// The least and the greatest of each figure, over the jobs that the trace allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GainRange {
    pub gain_ns: [Nanos; 2],
    pub total_ns: [Nanos; 2],
}

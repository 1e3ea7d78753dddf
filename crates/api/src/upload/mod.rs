//! Uploading a trace: its requests and replies, its wire format, and a client.

mod batch;
mod hosts;
mod uploader;

use ripplecast_trace::{StepChoice, TraceHeader};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::batch::{Batch, BatchWriter, MAX_BATCH_BYTES, MAX_BATCH_ITEMS};
pub use self::hosts::Hosts;
pub use self::uploader::{UploadLimits, Uploader};
use crate::{Labels, Timestamp, TraceId};

/// Creates a trace, or joins the upload of the one that has this name and header.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UploadRequest {
    pub name: String,
    pub header: TraceHeader,
    /// What the trace's steps are. Left out, an earlier request's choice stands, or else the
    /// events' marks or their pattern decide.
    pub steps: Option<StepChoice>,
    /// Drops an earlier request's choice of steps, unless the trace is sealed.
    #[serde(default)]
    pub forget_steps: bool,
    /// Any text that no other client uses. If this request makes the trace, the key can discard it.
    pub key: Option<String>,
    /// Added to those that the trace has: at most 32, of 2,048 bytes in all.
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub labels: Labels,
    /// When the job began.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub recorded_at: Option<Timestamp>,
    /// The switches between its nodes, as the text of Slurm's `topology.conf`. A trace keeps its first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub topology: Option<String>,
    /// The job uploads as it runs. If this request makes the trace, its chunks go to few servers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub running: bool,
}

/// Deletes an unfinished or refused trace, if this key made it and no other client has joined it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DiscardRequest {
    pub key: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UploadInfo {
    /// Names the trace in all further calls of the upload.
    pub id: TraceId,
    pub sealed: bool,
    /// Changes when the cluster is restored or recovered. The trace keeps its id then, but may lack
    /// chunks that were acknowledged before.
    pub cluster: Option<String>,
    /// How many copies of each chunk are kept: 3, or 1 by an embedded server.
    pub copies: u32,
    /// The URL of the server that answered, as the cluster knows it.
    pub server: String,
    /// Without TLS, names the machine and network namespace on whose loopback the servers listen.
    pub loopback: Option<String>,
    /// A random few of the cluster's servers, to spread the upload over.
    pub collectors: Vec<String>,
    /// If above 0, ranks with the same `rank / group_ranks % copysets` have the same holders.
    pub copysets: u32,
    pub group_ranks: u32,
}

/// Says that a whole batch is saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Acknowledgement {
    pub chunks: u32,
    pub declarations: u32,
    /// The cluster that has saved it. If the upload began on another, earlier batches may be missing.
    pub cluster: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SealRequest {
    /// Seals at once, keeping each unfinished rank up to its first missing chunk. The trace's
    /// header must say `partial`.
    #[serde(default)]
    pub cut: bool,
    /// Leaves a failed build as it is. Set it for a trace that was open when the upload began, so
    /// that a seal which is sent again cannot restart the build that it set off.
    #[serde(default)]
    pub keep_failure: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SealReply {
    pub sealed: bool,
    /// If it is not sealed, one rank that it is waiting for, and why.
    pub waiting: Option<String>,
    /// If it is sealed, how many chunks it kept.
    pub chunks: Option<u64>,
    /// If it is sealed, how many of its ranks are missing or were cut.
    pub unfinished_ranks: Option<u32>,
}

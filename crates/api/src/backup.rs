//! What the calls of a backup and a restore exchange. Lists of records are the store's own, and opaque here.

use ripplecast_trace::ChunkHash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ApiError;

/// What there is to copy, as of one version of the catalogue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupPlan {
    /// The latest owners that were made, with commas between them. They tell one history from another.
    pub history: String,
    pub traces: u64,
    pub published_runs: u64,
    pub holdings: Vec<Holding>,
    /// The traces and runs, in the catalogue's stored format.
    pub catalogue: bytes::Bytes,
    /// The cluster's id.
    pub cluster: String,
    /// The backup that it was restored from.
    pub restored_from: Option<ChunkHash>,
}

/// The refusal of a cluster that does not continue the backups at a URL.
pub fn another_cluster() -> ApiError {
    let cause = "the backups there are of another cluster, or of a later state than this one was \
        restored from";
    ApiError::conflict(cause).cure("back up to another URL")
}

/// The stored data of one trace or run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// Such as `trace-1073741829`. It stands for one thing for ever.
    pub owner: String,
    /// What users know it by, such as `the trace "ocean"`.
    pub name: String,
    /// For each page of its records, a mark that stays the same while the page does, if there is one.
    pub pages: Vec<Option<[u8; 16]>>,
    /// If this goes while that owner stays, the catalogue must be read again. For an as-recorded run it
    /// is the trace, and for a trace the summary that outlives its events.
    pub part_of: Option<String>,
    /// False for the chunks of a deleted trace, which a derived one still reads.
    pub is_listed: bool,
}

/// Where the restore of one backup stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RestoreState {
    /// The cluster is unused, and could take it.
    NotBegun,
    Begun,
    Complete,
}

/// Ends a restore, once all records and all pieces of the catalogue have been sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinishRestore {
    /// The hash of the whole catalogue, in hexadecimal.
    pub catalogue: String,
    /// The owners that were deleted while the backup was taken.
    pub deleted: Vec<String>,
}

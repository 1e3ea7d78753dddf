//! Where a trace or a run stands.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TraceState {
    /// Takes chunks until every rank has been declared.
    Uploading,
    /// Sealed, and its graph is being built.
    Building,
    /// Can be run.
    Ready,
    /// Cannot be run. See the error.
    Failed,
    /// Its events and runs are gone, and only its summary is left.
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RunState {
    Queued,
    Running,
    Published,
    Failed,
    Cancelled,
}

impl RunState {
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Queued | Self::Running)
    }
}

/// How far a build or a run has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    /// What is going on, or what it is waiting for: "matching messages".
    pub doing: String,
    pub done: u64,
    /// Zero if it is not known.
    pub total: u64,
}

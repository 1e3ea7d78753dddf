//! Why a build, or one of its tasks, gave no result.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum BuildError {
    /// The trace itself is at fault, so every attempt ends the same way.
    #[error("{cause}; {cure}")]
    Refused { cause: String, cure: String },
    /// An input could not be had. Another attempt may succeed.
    #[error("{0}")]
    Unavailable(String),
    /// Stored data is only on servers that are down, or on none if it `is_lost`.
    #[error("{cause}; {cure}")]
    Missing { is_lost: bool, cause: String, cure: String },
    /// A disk has no room.
    #[error("{0}")]
    Full(String),
    /// No server has the memory.
    #[error("it needs {request_bytes} bytes of memory on one server, which has {limit_bytes}")]
    Memory { request_bytes: u64, limit_bytes: u64 },
    /// The build cannot go on, for a reason outside the trace.
    #[error("{0}")]
    Failed(String),
}

impl BuildError {
    pub(crate) fn refused(cause: impl Into<String>, cure: &str) -> Self {
        Self::Refused { cause: cause.into(), cure: cure.to_owned() }
    }
}

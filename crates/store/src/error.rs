//! Why the store did not do something, worded for the user: a cause, then `; ` and a cure.

use std::io;

use ripplecast_common::{ApiError, ErrorKind, Refusal};
use ripplecast_trace::{RankId, ServerId};
use serde::{Deserialize, Serialize};

use crate::Owner;

const BUSY_RETRY_MS: u64 = 200;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    #[error("{0}; try again when more servers are up")]
    Unavailable(String),
    #[error(
        "a server is already writing {used_bytes} of the {limit_bytes} bytes that it admits, \
         and this needs {request_bytes}; try again shortly"
    )]
    Busy { used_bytes: u64, limit_bytes: u64, request_bytes: u64 },
    #[error(
        "a server's disk is full: {used_bytes} of {limit_bytes} usable bytes are taken, \
         and this needs {request_bytes}; delete traces or runs, or add servers"
    )]
    Full { used_bytes: u64, limit_bytes: u64, request_bytes: u64 },
    #[error(
        "the trace already holds other data for {} of rank {rank}; delete it or use another name",
        part(*number)
    )]
    Conflict { rank: RankId, number: Option<u32> },
    #[error("{0} has been deleted")]
    Deleted(Owner),
    #[error(
        "stored data of {0} is damaged or lost on every server; check the disks and try again, \
         or if it is gone for good, delete it, and import or run it again"
    )]
    Lost(Owner),
    #[error("{0}")]
    Invalid(String),
    #[error("a server's disk failed: {0}")]
    Disk(String),
    #[error(
        "server {0} is down, cut off or on a failing disk, and may hold data that the others lack; \
         start it, or mend what its log names: `ripplecast cluster forget {0}` gives that data up, \
         and is only for a disk that is gone for good"
    )]
    Away(ServerId),
    /// A quota, another write or another program took the space that the disk showed as free.
    #[error("a server's disk is full: {cause}; delete traces or runs, or make room there")]
    NoSpace { cause: String, used_and_request_bytes: Option<(u64, u64)> },
    #[error("the trace was sealed without {} of rank {rank}; to add to it, import it under another name", part(*number))]
    Sealed { rank: RankId, number: Option<u32> },
    #[error(
        "the only copy of some stored data is damaged or out of reach: {0}; \
         check the disk and try again, or if that part of it is gone for good, \
         delete the trace or run and make it again"
    )]
    Unreadable(String),
}

fn part(number: Option<u32>) -> String {
    number.map_or("the declaration".to_owned(), |number| format!("chunk {number}"))
}

impl StoreError {
    /// For servers that are up, and cannot read packs which may have the only copy of something.
    pub fn lost_packs(servers: impl IntoIterator<Item = ServerId>) -> Self {
        let servers = Vec::from_iter(servers.into_iter().map(|it| it.to_string()));
        Self::Disk(format!(
            "server {} cannot read packs, which its log names, and they may hold data that the others \
             lack; bring them back, or if they are gone for good, give that data up with \
             `ripplecast cluster forget --lost-packs {}`",
            servers.join(" and server "),
            servers.join(" ")
        ))
    }

    /// Whether the same request may succeed later without anyone's help.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::Away(_) | Self::Busy { .. } | Self::Disk(_))
    }
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        if crate::disk::is_full(&error) {
            Self::NoSpace { cause: error.to_string(), used_and_request_bytes: None }
        } else {
            Self::Disk(error.to_string())
        }
    }
}

impl From<StoreError> for ApiError {
    fn from(error: StoreError) -> Self {
        let refusal = |resource: &str, usage, limit, request, retry_after_ms| {
            Some(Box::new(Refusal {
                resource: resource.into(),
                usage,
                limit,
                request,
                retry_after_ms,
            }))
        };
        let (kind, refusal) = match error {
            StoreError::Busy { used_bytes, limit_bytes, request_bytes } => {
                let (what, retry) = ("bytes of uploads in memory", Some(BUSY_RETRY_MS));
                (ErrorKind::Full, refusal(what, used_bytes, limit_bytes, request_bytes, retry))
            }
            StoreError::Full { used_bytes, limit_bytes, request_bytes } => (
                ErrorKind::Full,
                refusal("bytes of disk", used_bytes, limit_bytes, request_bytes, None),
            ),
            StoreError::Unavailable(_) | StoreError::Away(_) | StoreError::Disk(_) => {
                (ErrorKind::Unavailable, None)
            }
            // It took no more, so what is used is the limit.
            StoreError::NoSpace { used_and_request_bytes: figures, .. } => (
                ErrorKind::Full,
                figures.and_then(|(used, request)| {
                    refusal("bytes of disk", used, used, request, None)
                }),
            ),
            StoreError::Conflict { .. } | StoreError::Sealed { .. } => (ErrorKind::Conflict, None),
            StoreError::Deleted(_) => (ErrorKind::NotFound, None),
            StoreError::Invalid(_) => (ErrorKind::Invalid, None),
            StoreError::Lost(_) | StoreError::Unreadable(_) => (ErrorKind::Internal, None),
        };
        let text = error.to_string();
        let worded = match text.rsplit_once("; ") {
            Some((cause, cure)) => Self { refusal, ..Self::new(kind, cause).cure(cure) },
            None => Self { refusal, ..Self::new(kind, text) },
        };
        match error {
            StoreError::Away(_) | StoreError::Lost(_) => worded.for_lack_of_data(),
            _ => worded,
        }
    }
}

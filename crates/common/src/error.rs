//! The one error that users see, from the server where it arose to their terminal.
//!
//! It always names a cause and, where there is one, a cure. Its kind decides the HTTP status and
//! whether a client tries again.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const MEMORY: &str = "bytes of memory on one server";
const COPIES: &str = "copies of stored data within reach";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// The request, or the trace that it names, is wrong.
    Invalid,
    /// The token is missing or unknown.
    Unauthenticated,
    /// The token does not allow this.
    Forbidden,
    NotFound,
    /// The request contradicts what is stored, or comes in the wrong state.
    Conflict,
    /// The request is past a fixed limit.
    TooLarge,
    /// Capacity is used up. See the refusal.
    Full,
    /// This server cannot answer now. Another may, or this one later.
    Unavailable,
    Internal,
}

impl ErrorKind {
    pub fn http_status(self) -> u16 {
        match self {
            Self::Invalid => 400,
            Self::Unauthenticated => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::Conflict => 409,
            Self::TooLarge => 413,
            Self::Full => 429,
            Self::Internal => 500,
            Self::Unavailable => 503,
        }
    }
}

/// Why capacity was refused, in numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Refusal {
    /// What is counted, with its unit: "bytes of disk", "queued runs".
    pub resource: String,
    pub usage: u64,
    pub limit: u64,
    pub request: u64,
    /// When trying again may succeed. Clients retry by themselves only if this is set.
    pub retry_after_ms: Option<u64>,
}

/// A failure, worded for the user. Both texts are lower-case clauses with no full stop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ApiError {
    pub kind: ErrorKind,
    pub cause: String,
    pub cure: Option<String>,
    pub refusal: Option<Box<Refusal>>,
}

impl ApiError {
    pub fn new(kind: ErrorKind, cause: impl fmt::Display) -> Self {
        Self { kind, cause: cause.to_string(), cure: None, refusal: None }
    }

    pub fn invalid(cause: impl fmt::Display) -> Self {
        Self::new(ErrorKind::Invalid, cause)
    }

    pub fn forbidden(cause: impl fmt::Display) -> Self {
        Self::new(ErrorKind::Forbidden, cause)
    }

    pub fn not_found(cause: impl fmt::Display) -> Self {
        Self::new(ErrorKind::NotFound, cause)
    }

    pub fn conflict(cause: impl fmt::Display) -> Self {
        Self::new(ErrorKind::Conflict, cause)
    }

    pub fn unavailable(cause: impl fmt::Display) -> Self {
        Self::new(ErrorKind::Unavailable, cause)
    }

    pub fn internal(cause: impl fmt::Display) -> Self {
        Self::new(ErrorKind::Internal, cause)
    }

    /// A refusal of capacity, with a cause that gives its numbers.
    pub fn full(refusal: Refusal) -> Self {
        let Refusal { resource, usage, limit, request, .. } = &refusal;
        let cause =
            format!("{usage} of {limit} {resource} are in use, and this asks for {request} more");
        Self { refusal: Some(Box::new(refusal)), ..Self::new(ErrorKind::Full, cause) }
    }

    /// A refusal of work that needs more memory than one server has. Waiting does not help.
    pub fn short_of_memory(cause: impl fmt::Display, request: u64, limit: u64) -> Self {
        let refusal =
            Refusal { resource: MEMORY.into(), usage: 0, limit, request, retry_after_ms: None };
        Self { refusal: Some(Box::new(refusal)), ..Self::new(ErrorKind::Full, cause) }
    }

    /// Marks a failure as the absence of stored data, which no other server could do without.
    /// A transient one is for data that is away, and any other for data that is lost.
    #[must_use]
    pub fn for_lack_of_data(self) -> Self {
        let refusal = Refusal {
            resource: COPIES.into(),
            usage: 0,
            limit: 0,
            request: 1,
            retry_after_ms: None,
        };
        Self { refusal: Some(Box::new(refusal)), ..self }
    }

    pub fn lacks_data(&self) -> bool {
        self.refusal.as_ref().is_some_and(|it| it.resource == COPIES)
    }

    /// Whether the same work may succeed at once on another server.
    pub fn may_pass_elsewhere(&self) -> bool {
        self.is_transient() && !self.lacks_data()
    }

    /// The refusal of a name that another trace has.
    pub fn name_is_taken(name: &str) -> Self {
        Self::conflict(format!("another trace is named {name:?}"))
    }

    /// The refusal of a change that may have been on its way since before one that it would undo.
    pub fn overtaken() -> Self {
        Self::unavailable("what this call names has changed since it was sent")
            .cure("send it again if it is still wanted")
    }

    /// The refusal of a call with no version that could do `harm` if it came late.
    pub fn undated(harm: &str, other_cure: Option<String>) -> Self {
        let cause =
            format!("this call does not say when it was sent, so if it is late it could {harm}");
        let other_cure = other_cure.map_or(String::new(), |cure| cure + ", or ");
        Self::invalid(cause).cure(format!(
            "{other_cure}send the header Ripplecast-Version with its value in this reply"
        ))
    }

    /// The cure for a cluster on one machine.
    pub const SECOND_MACHINE: &str = "add a server on another machine; for one copy, use \
        `serve --alone` or unset RIPPLECAST_URL; containers on one host are one machine unless `serve --machine` says otherwise";

    /// The refusal of a server whose folder is empty, and that has found no cluster to join.
    pub fn unfounded() -> Self {
        Self::unavailable(
            "this server's folder is empty, and it has not found a cluster that works",
        )
        .cure(
            "to found a new one, run `ripplecast cluster init ADDRESSES` once; otherwise let it \
                 reach a server of its own, with --join",
        )
    }

    /// Whether a disk is full, which deleting or waiting may cure.
    pub fn waits_for_room(&self) -> bool {
        self.kind == ErrorKind::Full && self.refusal.as_ref().is_none_or(|it| it.resource != MEMORY)
    }

    /// Adds what the user can do about it.
    #[must_use]
    pub fn cure(self, cure: impl fmt::Display) -> Self {
        Self { cure: Some(cure.to_string()), ..self }
    }

    pub fn retry_after_ms(&self) -> Option<u64> {
        self.refusal.as_ref()?.retry_after_ms
    }

    /// Whether the same request may succeed later with nobody stepping in.
    pub fn is_transient(&self) -> bool {
        self.kind == ErrorKind::Unavailable || self.retry_after_ms().is_some()
    }
}

impl fmt::Display for ApiError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.cure {
            Some(cure) => write!(f, "{}; {cure}", self.cause),
            None => f.write_str(&self.cause),
        }
    }
}

impl std::error::Error for ApiError {}

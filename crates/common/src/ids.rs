//! How traces and runs are named.
//!
//! No trace's name reads as a run's id, so either may stand where a run is asked for.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ApiError;

pub const MAX_NAME_BYTES: usize = 128;

/// One trace. Deleting a trace frees its name, but never its id.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct TraceId(pub u64);

impl fmt::Display for TraceId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One run, written `run-42`. Only a catalogue that was rolled back gives an id again: see [`RunName`].
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, example = "run-42")]
pub struct RunId(pub u64);

impl fmt::Display for RunId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "run-{}", self.0)
    }
}

impl FromStr for RunId {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let number = text.strip_prefix("run-").and_then(|digits| digits.parse().ok());
        number.map(Self).ok_or_else(|| ApiError::invalid(format!("{text:?} is no run's id")))
    }
}

impl From<RunId> for String {
    fn from(run: RunId) -> Self {
        run.to_string()
    }
}

impl TryFrom<String> for RunId {
    type Error = ApiError;

    fn try_from(text: String) -> Result<Self, ApiError> {
        text.parse()
    }
}

/// A run as a client names it: by its id, or by its permanent id, such as `run-42~1f0c93a7`.
///
/// The tag of a permanent id is random, so it stands for no other run even if every disk is rolled back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct RunName {
    pub run: RunId,
    pub tag: Option<u32>,
}

impl From<RunId> for RunName {
    fn from(run: RunId) -> Self {
        Self { run, tag: None }
    }
}

impl fmt::Display for RunName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.run.fmt(f)?;
        self.tag.map_or(Ok(()), |tag| write!(f, "~{tag:08x}"))
    }
}

impl FromStr for RunName {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let Some((run, tag)) = text.split_once('~') else {
            return text.parse::<RunId>().map(Self::from);
        };
        match (run.parse(), u32::from_str_radix(tag, 16)) {
            (Ok(run), Ok(tag)) => Ok(Self { run, tag: Some(tag) }),
            _ => Err(ApiError::invalid(format!("{text:?} is no run's id"))),
        }
    }
}

impl From<RunName> for String {
    fn from(name: RunName) -> Self {
        name.to_string()
    }
}

impl TryFrom<String> for RunName {
    type Error = ApiError;

    fn try_from(text: String) -> Result<Self, ApiError> {
        text.parse()
    }
}

/// Refuses a name that would be unsafe or ambiguous in a command, a URL or a terminal.
pub fn check_trace_name(name: &str) -> Result<(), ApiError> {
    let plain = name.starts_with(|first: char| first.is_alphanumeric() || first == '_')
        && name.chars().all(|letter| letter.is_alphanumeric() || "-_.+=@,:".contains(letter));
    if name.len() > MAX_NAME_BYTES {
        let cause = format!("the trace's name has {} bytes", name.len());
        Err(ApiError::invalid(cause).cure(format!("use at most {MAX_NAME_BYTES}")))
    } else if !plain {
        Err(ApiError::invalid(format!("{name:?} cannot name a trace"))
            .cure("start with a letter or digit, and go on with those or any of - _ . + = @ , :"))
    } else if name.parse::<RunId>().is_ok() {
        Err(ApiError::invalid(format!("{name:?} reads as a run's id")).cure("pick another name"))
    } else {
        Ok(())
    }
}

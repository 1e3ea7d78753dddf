//! What is known of a trace's job beside its events: when it ran, and its labels.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{ApiError, Timestamp};

/// Every server holds all traces' labels in memory.
const MAX_LABELS: usize = 32;
const MAX_LABELS_BYTES: usize = 2048;
const MAX_KEY_BYTES: usize = 64;

pub type Labels = BTreeMap<String, String>;

/// One label, written as `KEY=VALUE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    pub key: String,
    pub value: String,
}

impl Label {
    pub fn is_among(&self, labels: &Labels) -> bool {
        labels.get(&self.key) == Some(&self.value)
    }
}

impl FromStr for Label {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let (key, value) = text.split_once('=').ok_or_else(|| {
            ApiError::invalid("a label has a key and a value").cure("write it as in build=v2.1")
        })?;
        check_label(key, value)?;
        Ok(Self { key: key.into(), value: value.into() })
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.key, self.value)
    }
}

fn check_label(key: &str, value: &str) -> Result<(), ApiError> {
    let is_plain = key.chars().all(|letter| letter.is_alphanumeric() || "-_./".contains(letter));
    if !is_plain || !(1..=MAX_KEY_BYTES).contains(&key.len()) {
        let cure = format!("use 1 to {MAX_KEY_BYTES} letters, digits and any of - _ . /");
        return Err(ApiError::invalid("that cannot be a label's key").cure(cure));
    }
    if value.contains(char::is_control) {
        let cause = format!("the value of the label {key} has a control character");
        return Err(ApiError::invalid(cause).cure("use one line of text"));
    }
    Ok(())
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    pub labels: Labels,
    /// When the job began, if anyone has said.
    pub recorded_at: Option<Timestamp>,
    /// The text of a `topology.conf`, on its way to a server. The catalogue keeps it apart.
    #[serde(skip)]
    pub topology: Option<std::sync::Arc<str>>,
}

impl Provenance {
    /// The key of the label that the recorder adds.
    pub const SLURM_JOB_ID: &str = "slurm_job_id";

    /// Both together. Where they differ, `later` holds.
    #[must_use]
    pub fn merged(&self, later: &Self) -> Self {
        let labels = self.labels.clone().into_iter().chain(later.labels.clone()).collect();
        let topology = later.topology.clone().or_else(|| self.topology.clone());
        Self { labels, recorded_at: later.recorded_at.or(self.recorded_at), topology }
    }

    /// Whether the two give one label, or the time, different values.
    pub fn contradicts(&self, other: &Self) -> bool {
        self.merged(other) != other.merged(self)
    }

    pub fn size_bytes(&self) -> usize {
        self.labels.iter().map(|(key, value)| key.len() + value.len()).sum()
    }

    pub fn check(&self) -> Result<(), ApiError> {
        // Labels that passed before a job still pass once its recorder has added the id.
        let is_job_id = |it: &(&String, &String)| {
            it.0 == Self::SLURM_JOB_ID
                && it.1.parse::<u64>().is_ok_and(|id| id.to_string() == *it.1)
        };
        let given = self.labels.iter().filter(|it| !is_job_id(it));
        let sizes = Vec::from_iter(given.map(|(key, value)| key.len() + value.len()));
        let (count, size_bytes) = (sizes.len(), sizes.iter().sum::<usize>());
        if count > MAX_LABELS || size_bytes > MAX_LABELS_BYTES {
            let cause = format!("the trace would have {count} labels of {size_bytes} bytes");
            let cure = format!("give it at most {MAX_LABELS}, of {MAX_LABELS_BYTES} bytes in all");
            return Err(ApiError::invalid(cause).cure(cure));
        }
        self.labels.iter().try_for_each(|(key, value)| check_label(key, value))
    }
}

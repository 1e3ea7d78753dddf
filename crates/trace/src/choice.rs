//! A user's word on what a trace's steps are. It is stored, so variants are only ever appended.

use serde::{Deserialize, Serialize};

const MAX_REGION_BYTES: usize = 1024;

/// How to cut a trace into steps, whatever marks its events carry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StepChoice {
    /// By the repeating pattern of calls, as in a trace with no marks.
    Pattern,
    /// Each visit to the region of this name is a step.
    Region(String),
    /// By the pattern of calls that repeats this often, or a multiple of it.
    Count(u32),
}

impl StepChoice {
    /// Says what is wrong with a choice that fits no trace.
    pub fn check(&self) -> Result<(), String> {
        match self {
            Self::Region(name) if !(1..=MAX_REGION_BYTES).contains(&name.len()) => {
                Err(format!("a step region's name has from 1 to {MAX_REGION_BYTES} bytes"))
            }
            Self::Count(0) => Err("the count of steps must be at least 1".into()),
            _ => Ok(()),
        }
    }
}

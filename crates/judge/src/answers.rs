//! What the judge asks about a trace.

use anyhow::Result;
use serde_json::Value;

use crate::Rows;

/// Answers about one trace, as the command line gives them in JSON.
pub trait Answers {
    fn steps(&self, group: u32) -> Result<Value>;
    fn diagnose(&self) -> Result<Value>;
    /// The same for the steps from a first to a last.
    fn diagnose_steps(&self, steps: [u32; 2]) -> Result<Value>;
    fn stalls(&self) -> Result<Value>;
    fn why(&self, step: u32, rank: Option<u32>) -> Result<Value>;
    fn why_in_group(&self, group: u32, step: u32) -> Result<Value>;
    /// The export of the run with these flags. With none, that is the recording.
    fn rows(&self, scenario: &[String]) -> Result<Rows>;
    fn total_ns(&self, scenario: &[String]) -> Result<i64>;
}

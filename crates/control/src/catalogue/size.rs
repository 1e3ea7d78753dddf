//! How large the catalogue may grow. Every server holds all of it in memory.

use ripplecast_common::ApiError;

use super::apply::check_room;
use super::{Catalogue, Rules};

/// Past this, no trace or run is added, however much memory the servers have.
pub const MAX_CATALOGUE_BYTES: u64 = 2 << 30;
/// The limit of releases up to 0.4, and of servers with little memory.
const LEAST_LIMIT_BYTES: u64 = 96 << 20;
/// What a trace takes beside its opaque values. Releases up to 0.4 counted as much for a run.
pub(super) const ENTRY_BYTES: u64 = 1024;
/// What is kept free for the result of a job that has not ended. That of 256 variants fits.
const RESULT_BYTES: u64 = 64 << 10;

impl Catalogue {
    /// About what its traces and runs take on each server.
    pub fn memory_bytes(&self) -> u64 {
        let topologies = (self.rules >= Rules::V8).then_some(&self.additions.v7.topologies);
        let topology_bytes = topologies.map_or(0, |all| all.memory_bytes());
        self.trace_bytes() + self.runs.counts().memory_bytes + topology_bytes
    }

    fn trace_bytes(&self) -> u64 {
        self.traces.len() as u64 * ENTRY_BYTES + self.traces.value_bytes()
    }

    /// A third of the smallest server's memory. A voter also holds a snapshot, and at times two.
    pub fn limit_bytes(&self) -> u64 {
        let least_bytes = self.keepers().map(|member| member.memory_bytes / 3).min();
        least_bytes.unwrap_or(u64::MAX).clamp(LEAST_LIMIT_BYTES, MAX_CATALOGUE_BYTES)
    }

    pub(super) fn check_catalogue_room(&self, request_bytes: usize) -> Result<(), ApiError> {
        let runs = self.runs.counts();
        let (usage, limit) = match self.rules >= Rules::V5 {
            true => (self.memory_bytes(), self.limit_bytes()),
            false => {
                (self.trace_bytes() + runs.all * ENTRY_BYTES + runs.value_bytes, LEAST_LIMIT_BYTES)
            }
        };
        let coming =
            if self.rules >= Rules::V4 { self.jobs.len() as u64 * RESULT_BYTES } else { 0 };
        let cure = match limit < MAX_CATALOGUE_BYTES {
            true => "delete old runs or traces, or give the smallest server more --memory",
            false => "delete old runs or traces",
        };
        check_room("bytes of catalogue", usage + coming, limit, request_bytes as u64 + ENTRY_BYTES)
            .map_err(|error| error.cure(cure))
    }
}

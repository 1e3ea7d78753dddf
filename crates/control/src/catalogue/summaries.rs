//! A trace's summary: what is compared across traces, and stays when the events expire.

use bytes::Bytes;
use ripplecast_common::{ApiError, TraceId};
use ripplecast_store::{BlobRef, Owner};
use serde::{Deserialize, Serialize};

use super::Catalogue;
use super::apply::check_size;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptSummary {
    /// All of it, stored under [`Owner::Summary`].
    pub blob: BlobRef,
    /// The part about hosts, which is read for all traces at once.
    pub hosts: Bytes,
    /// Tells which other traces are of the same job.
    pub fingerprint: Bytes,
}

impl Catalogue {
    pub(super) fn keep_summary(
        &mut self,
        id: TraceId,
        generation: u32,
        summary: KeptSummary,
    ) -> Result<(), ApiError> {
        check_size("the summary of the trace's hosts", summary.hosts.len())?;
        if summary.blob.owner != Owner::Summary(id.0) {
            return Err(ApiError::internal("a summary is stored where it would not last"));
        }
        let trace = self.trace(id)?;
        // That of an expired trace is the one whose copies were counted.
        if trace.generation() == generation && trace.has_events() {
            self.trace_mut(id).summary = Some(summary);
        }
        Ok(())
    }
}

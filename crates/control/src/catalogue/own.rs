//! Lets a client take back what it made, as long as nobody else has used it.
//!
//! A client names itself by a key of its own choice. The check and the removal are one commit, so
//! it does not matter how long the client was held up in between.

use ripplecast_common::{ApiError, Provenance, RunId, RunState, TraceId, TraceState};
use ripplecast_trace::{ChunkHash, TraceHeader};
use serde::{Deserialize, Serialize};

use super::copysets::Placement;
use super::{Caller, Catalogue};

/// Stands for the client that made a trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Maker([u8; 16]);

impl Maker {
    pub fn of(key: &str) -> Self {
        Self(ChunkHash::of(key.as_bytes()).0)
    }
}

/// A request to make a trace, or to join its upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    pub name: String,
    #[serde(with = "super::v1::Header")]
    pub header: TraceHeader,
    pub maker: Option<Maker>,
    /// Drops an earlier choice of steps, unless the trace is sealed.
    pub forgets_steps: bool,
}

impl Catalogue {
    pub(super) fn open_trace(
        &mut self,
        by: Caller,
        Opening { name, header, maker, forgets_steps }: Opening,
        placement: Placement,
        unix_ms: u64,
    ) -> Result<TraceId, ApiError> {
        let is_alone = self.trace_named(&name).is_none_or(|trace| trace.maker == maker);
        if self.trace_named(&name).is_none() {
            self.check_quota(&by.user)?;
        }
        let id = self.create_trace(by, name, header, placement, unix_ms)?;
        let mut trace = self.trace_mut(id);
        trace.maker = maker.filter(|_| is_alone);
        if forgets_steps && trace.state == TraceState::Uploading {
            trace.steps = None;
        }
        Ok(id)
    }

    /// A sealed trace keeps its labels: an upload that joins it may yet turn out to be another job's.
    pub(super) fn label_trace(
        &mut self,
        by: &Caller,
        id: TraceId,
        provenance: &Provenance,
    ) -> Result<(), ApiError> {
        let trace = self.trace(id)?;
        by.may_upload(trace)?;
        let merged = trace.provenance.merged(provenance);
        merged.check()?;
        if trace.state != TraceState::Uploading && merged != trace.provenance {
            let cause =
                format!("the trace {:?} is sealed with other labels or another time", trace.name);
            return Err(ApiError { cause, ..super::apply::name_is_taken(&trace.name) });
        }
        self.trace_mut(id).provenance = merged;
        Ok(())
    }

    /// Whether `maker` alone has used the trace, and nothing has come of it.
    pub(super) fn check_discardable(
        &self,
        by: &Caller,
        id: TraceId,
        maker: Maker,
    ) -> Result<(), ApiError> {
        let trace = self.trace(id)?;
        by.may_upload(trace)?;
        if self.goes_unnoted(id) {
            return Ok(());
        }
        let is_unfinished = match trace.state {
            TraceState::Uploading => !trace.closed,
            state => state == TraceState::Failed || trace.recorded_run.is_some(),
        };
        let mut runs = self.runs.of_trace(id).into_iter().filter_map(|run| self.runs.head(run));
        let has_runs = runs.any(|run| run.state != RunState::Failed);
        let has_copies = self.traces.family(id).any(|it| it.id != id && !it.is_temporary());
        if trace.maker == Some(maker) && is_unfinished && !has_runs && !has_copies {
            return Ok(());
        }
        let name = &trace.name;
        Err(ApiError::conflict(format!("the trace {name:?} is finished, or another client's too"))
            .cure(format!("run `ripplecast delete {name}` if nobody needs it")))
    }

    /// Whether the run has been given to no submit but the one with this key.
    pub(super) fn check_unshared(&self, id: RunId, key: &str) -> Result<(), ApiError> {
        let is_shared = self.reusing_keys.iter().any(|it| it.1 == id);
        if self.run(id)?.submission.key.as_deref() == Some(key) && !is_shared {
            return Ok(());
        }
        Err(ApiError::conflict(format!("{id} was asked for by another command too"))
            .cure(format!("run `ripplecast cancel {id}` if nobody needs it")))
    }
}

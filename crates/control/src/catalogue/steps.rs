//! Choosing a trace's steps: while it is uploaded, or afterwards by deriving another trace from it.
//!
//! A sealed trace's steps never change, so a run always answers from the graph that it ran on. A
//! derived trace reads the chunks of the one that was uploaded, which outlive that trace for its sake.

use ripplecast_common::{ApiError, TraceId, TraceState};
use ripplecast_trace::{StepChoice, StepLength, TraceHeader};
use serde::{Deserialize, Serialize};

use super::copysets::Placement;
use super::{Caller, Catalogue, Needs, Snapshot, Trace};

/// A new trace of the events of a sealed one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Derivation {
    pub from: TraceId,
    pub name: String,
    pub steps: StepChoice,
    pub first_step: Option<u32>,
    pub needs: Needs,
}

impl Trace {
    /// A label of that name that is no length of time gives none.
    pub fn step_length(&self) -> Option<StepLength> {
        self.provenance.labels.get(StepLength::LABEL)?.parse().ok()
    }

    /// Takes over what holds of every trace that is made from the events of `source`.
    pub(super) fn inherit_from(&mut self, source: &Self) {
        self.groups = source.groups.clone();
        self.provenance = source.provenance.clone();
        self.provenance.recorded_at = Some(source.recorded_at());
    }
}

impl Catalogue {
    /// True only if nothing that is stored under this trace will be read again, however far this copy
    /// of the catalogue lags: a trace can only be derived from one that keeps the same chunks.
    pub fn trace_data_is_unused(&self, id: TraceId) -> bool {
        let mut readers = self.traces.with_offspring(id).filter(|trace| trace.has_events());
        self.trace_is_deleted_or_expired(id)
            && readers.all(|trace| !trace.stored_under().contains(&id))
    }

    pub fn trace_is_deleted_or_expired(&self, id: TraceId) -> bool {
        self.trace_is_deleted(id) || self.traces.get(&id).is_some_and(|trace| !trace.has_events())
    }

    pub(super) fn choose_steps(
        &mut self,
        by: &Caller,
        id: TraceId,
        steps: StepChoice,
    ) -> Result<(), ApiError> {
        let trace = self.trace(id)?;
        by.may_upload(trace)?;
        steps.check().map_err(ApiError::invalid)?;
        if trace.state != TraceState::Uploading && trace.steps.as_ref() != Some(&steps) {
            let name = &trace.name;
            return Err(ApiError::conflict(format!(
                "the trace {name:?} is sealed with other steps"
            ))
            .cure(format!("choose them again with `ripplecast restep {name}`")));
        }
        self.trace_mut(id).steps = Some(steps);
        Ok(())
    }

    /// The new trace has this step length or none, whatever its source has.
    pub(super) fn derive_timed_trace(
        &mut self,
        by: Caller,
        (derivation, keeps_steps): (Derivation, bool),
        step_length: Option<String>,
        unix_ms: u64,
    ) -> Result<TraceId, ApiError> {
        let mut provenance = self.trace(derivation.from)?.provenance.clone();
        provenance.labels.remove(StepLength::LABEL);
        provenance.labels.extend(step_length.map(|text| (StepLength::LABEL.to_owned(), text)));
        provenance.check()?;
        let known = self.trace_named(&derivation.name);
        if known.is_some_and(|known| known.provenance.labels != provenance.labels) {
            return Err(super::apply::name_is_taken(&derivation.name));
        }
        let id = self.derive_trace(by, (derivation, keeps_steps), unix_ms)?;
        self.trace_mut(id).provenance.labels = provenance.labels;
        Ok(id)
    }

    pub(super) fn derive_trace(
        &mut self,
        by: Caller,
        (Derivation { from, name, steps, first_step, needs }, keeps_steps): (Derivation, bool),
        unix_ms: u64,
    ) -> Result<TraceId, ApiError> {
        by.may_read()?;
        steps.check().map_err(ApiError::invalid)?;
        let source = self.trace(from)?.clone();
        source.check_has_events()?;
        if source.state == TraceState::Uploading {
            let cause = format!("the trace {:?} is not sealed", source.name);
            return Err(ApiError::conflict(cause).cure("finish its upload"));
        }
        let (header, steps) = match keeps_steps {
            true => (source.header.clone(), source.steps.clone()),
            false => (TraceHeader { first_step, ..source.header.clone() }, Some(steps)),
        };
        if let Some(known) = self.trace_named(&name) {
            let is_same = (known.listed_under(), &known.steps, &known.header, &known.owner)
                == (source.listed_under(), &steps, &header, &by.user);
            return if is_same { Ok(known.id) } else { Err(super::apply::name_is_taken(&name)) };
        }
        self.check_quota(&by.user)?;
        let id = self.create_trace(by, name, header, Placement::Spread, unix_ms)?;
        let mut trace = self.trace_mut(id);
        (trace.seal, trace.stored_bytes) = (source.seal.clone(), source.stored_bytes);
        (trace.chunks_of, trace.steps) = (source.chunks_of, steps);
        trace.inherit_from(&source);
        trace.snapshot = source.snapshot.clone().map(|it| Snapshot { temporary: false, ..it });
        drop(trace);
        self.leave_bare_like(&source, id);
        self.queue_build(id, needs);
        Ok(id)
    }
}

//! The topologies that traces were given. The jobs of one machine share theirs, so each text is kept once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ripplecast_common::{ApiError, ErrorKind, TraceId};
use ripplecast_trace::Topology;
use serde::{Deserialize, Serialize};

use super::{Caller, Catalogue, Trace};

const MAX_BYTES: usize = 8 << 20;

/// Each text, with the traces that have it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Topologies(BTreeMap<Arc<str>, BTreeSet<TraceId>>);

impl Topologies {
    fn of(&self, trace: TraceId) -> Option<&Arc<str>> {
        self.0.iter().find(|own| own.1.contains(&trace)).map(|own| own.0)
    }
}

impl Catalogue {
    /// Its own, or else that of the trace whose events it has.
    pub fn topology_of(&self, trace: &Trace) -> Option<Arc<str>> {
        trace.stored_under().into_iter().find_map(|id| self.additions.v7.topologies.of(id)).cloned()
    }

    /// A trace keeps the first that it is given, since its runs rest on that. `text` has been read.
    pub(super) fn set_topology(
        &mut self,
        by: &Caller,
        id: TraceId,
        text: &str,
    ) -> Result<(), ApiError> {
        let trace = self.trace(id)?;
        by.may_upload(trace)?;
        let mut all = self.additions.v7.topologies.clone();
        if let Some(known) = all.of(id) {
            let cause = format!("the trace {:?} has another topology", trace.name);
            let refusal = ApiError::conflict(cause)
                .cure("give another name, or use `ripplecast restep --topology`");
            return if **known == *text { Ok(()) } else { Err(refusal) };
        }
        all.0.retain(|_, traces| {
            traces.retain(|&id| !self.trace_data_is_unused(id));
            !traces.is_empty()
        });
        all.0.entry(text.into()).or_default().insert(id);
        if text.len() > Topology::MAX_BYTES
            || all.0.keys().map(|own| own.len()).sum::<usize>() > MAX_BYTES
        {
            let refusal = ApiError::new(
                ErrorKind::TooLarge,
                "the traces' different topologies would be over 8 MiB",
            );
            return Err(refusal.cure(
                "delete traces, or give the file to the run: --network switch=NAME,file=FILE",
            ));
        }
        Arc::make_mut(&mut self.additions).v7.topologies = all;
        Ok(())
    }
}

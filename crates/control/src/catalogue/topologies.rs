//! The topologies that traces were given. The jobs of one machine share theirs, so each text is kept once.
//!
//! A trace gets its topology in the change that makes it, and keeps it, since its runs rest on that. One that has
//! none may be given its first: no run can rest on a topology that is missing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ripplecast_common::{ApiError, ErrorKind, TraceId};
use ripplecast_trace::Topology;
use serde::{Deserialize, Serialize};

use super::apply::check_room;
use super::size::ENTRY_BYTES;
use super::{Caller, Catalogue, Rules, Trace};

/// For each user. Before [`Rules::V8`], for all together.
const MAX_BYTES: u64 = 8 << 20;

/// Stands for the text of a trace that has none, though its source has got one since.
const NONE: &str = "";

/// Each text, with the traces that have it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Topologies(BTreeMap<Arc<str>, BTreeSet<TraceId>>);

fn charged_bytes(text: &str) -> u64 {
    ENTRY_BYTES.max(text.len() as u64)
}

impl Topologies {
    fn of(&self, trace: TraceId) -> Option<&Arc<str>> {
        self.0.iter().find(|own| own.1.contains(&trace)).map(|own| own.0)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn memory_bytes(&self) -> u64 {
        self.0.keys().map(|text| charged_bytes(text)).sum()
    }

    fn set(&mut self, trace: TraceId, text: &str) {
        self.change_traces(|traces| _ = traces.remove(&trace));
        self.0.entry(text.into()).or_default().insert(trace);
    }

    fn change_traces(&mut self, mut change: impl FnMut(&mut BTreeSet<TraceId>)) {
        self.0.retain(|_, traces| {
            change(traces);
            !traces.is_empty()
        });
    }
}

fn has_another(trace: &Trace) -> ApiError {
    ApiError::conflict(format!("the trace {:?} has another topology", trace.name))
        .cure("give another name; `ripplecast restep --topology` makes a copy with that file")
}

impl Catalogue {
    /// Its own, or else that of the snapshot or the upload whose events it has.
    pub fn topology_of(&self, trace: &Trace) -> Option<Arc<str>> {
        let nearest_first = [trace.id, trace.listed_under(), trace.chunks_of];
        nearest_first
            .into_iter()
            .find_map(|id| self.additions.v7.topologies.of(id))
            .filter(|text| ***text != *NONE)
            .cloned()
    }

    /// The texts that are kept for a user's traces, each once.
    fn topologies_of(&self, user: &str) -> impl Iterator<Item = &str> {
        let is_kept_for_user = move |(text, ids): &(&Arc<str>, &BTreeSet<TraceId>)| {
            let mut traces = ids.iter().rev().flat_map(|&id| self.traces.with_offspring(id));
            traces.any(|trace| {
                trace.owner == user
                    && trace.has_events()
                    && self.topology_of(trace).as_ref() == Some(text)
            })
        };
        self.additions.v7.topologies.0.iter().filter(is_kept_for_user).map(|(text, _)| &**text)
    }

    pub(super) fn topology_bytes(&self, user: &str) -> u64 {
        self.topologies_of(user).map(charged_bytes).sum()
    }

    /// A trace that `is_new` has had no topology yet, not even its source's. `text` has been read.
    pub(super) fn give_topology(
        &mut self,
        id: TraceId,
        text: &str,
        is_new: bool,
    ) -> Result<(), ApiError> {
        let trace = self.trace(id)?;
        if let Some(known) = self.topology_of(trace).filter(|known| !is_new || **known == *text) {
            return if *known == *text { Ok(()) } else { Err(has_another(trace)) };
        }
        if self.rules < Rules::V8 {
            return self.add_within_shared_limit(id, text);
        }
        let (topologies, request_bytes) = (&self.additions.v7.topologies, charged_bytes(text));
        check_room("bytes of a topology", 0, Topology::MAX_BYTES as u64, text.len() as u64)?;
        let own = Vec::from_iter(self.topologies_of(&trace.owner));
        if !own.contains(&text) {
            let used_bytes = own.into_iter().map(charged_bytes).sum();
            check_room(
                "bytes of your traces' different topologies",
                used_bytes,
                MAX_BYTES,
                request_bytes,
            )
            .map_err(with_cure)?;
        }
        if !topologies.0.contains_key(text) {
            self.check_catalogue_room(text.len())?;
        }
        // The copies that it has by now may have had other files, before a restore that lost them.
        let copies =
            self.traces.with_offspring(id).filter(|copy| copy.id != id && copy.has_events());
        let bare = Vec::from_iter(
            copies.filter(|copy| self.topology_of(copy).is_none()).map(|copy| copy.id),
        );
        let topologies = &mut Arc::make_mut(&mut self.additions).v7.topologies;
        bare.into_iter().for_each(|copy| topologies.set(copy, NONE));
        topologies.set(id, text);
        Ok(())
    }

    /// Keeps a new copy of a trace that has no topology from taking that of the one with their events.
    pub(super) fn leave_bare_like(&mut self, source: &Trace, copy: TraceId) {
        if self.rules >= Rules::V8
            && self.topology_of(source).is_none()
            && self.topology_of(&self.traces[&copy]).is_some()
        {
            Arc::make_mut(&mut self.additions).v7.topologies.set(copy, NONE);
        }
    }

    pub(super) fn set_topology(
        &mut self,
        by: &Caller,
        id: TraceId,
        text: &str,
    ) -> Result<(), ApiError> {
        let trace = self.trace(id)?;
        by.may_upload(trace)?;
        // Under earlier rules, it replaced one that the trace had from its source.
        let has_own = self.additions.v7.topologies.of(id).is_some();
        match self.rules >= Rules::V8 || has_own {
            true => self.give_topology(id, text, false),
            false => self.add_within_shared_limit(id, text),
        }
    }

    fn add_within_shared_limit(&mut self, id: TraceId, text: &str) -> Result<(), ApiError> {
        let mut all = self.additions.v7.topologies.clone();
        all.change_traces(|traces| traces.retain(|&id| !self.trace_data_is_unused(id)));
        all.0.entry(text.into()).or_default().insert(id);
        if text.len() > Topology::MAX_BYTES
            || all.0.keys().map(|own| own.len() as u64).sum::<u64>() > MAX_BYTES
        {
            let cause = "the traces' different topologies would be over 8 MiB";
            return Err(with_cure(ApiError::new(ErrorKind::TooLarge, cause)));
        }
        Arc::make_mut(&mut self.additions).v7.topologies = all;
        Ok(())
    }

    /// Drops what was only kept for a trace that has been removed, or has expired.
    pub(super) fn release_topology(&mut self, trace: &Trace) {
        for id in trace.stored_under() {
            if self.rules >= Rules::V8
                && self.additions.v7.topologies.of(id).is_some()
                && self.trace_data_is_unused(id)
            {
                Arc::make_mut(&mut self.additions)
                    .v7
                    .topologies
                    .change_traces(|traces| _ = traces.remove(&id));
            }
        }
    }
}

fn with_cure(refusal: ApiError) -> ApiError {
    refusal.cure("delete traces, or give the file to the run: --network switch=NAME,file=FILE")
}

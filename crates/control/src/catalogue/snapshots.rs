//! Snapshots: traces that keep what an open one had at some moment.
//!
//! A snapshot enters the catalogue before it is sealed. So the chunks that it will name cannot be
//! freed in between, its manifests have an owner, and any server can finish it after a crash.

use std::sync::Arc;

use ripplecast_common::{ApiError, TraceId, TraceState};
use serde::{Deserialize, Serialize};

use super::apply::name_is_taken;
use super::copysets::Placement;
use super::{Caller, Catalogue, Maker, Rules, Trace};

/// How long a temporary snapshot stays once a newer one answers, so that its name can still be used.
const SUPERSEDED_MS: u64 = 60_000;
/// How long it stays in any case, unless it has work under way.
const LIFETIME_MS: u64 = 600_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// The name of the trace that it was taken of, which may be gone.
    pub of: String,
    pub source: TraceId,
    /// The trace under which its manifests are stored: itself, unless it is derived from a snapshot.
    pub listed_under: TraceId,
    /// Whether the servers remove it by themselves.
    pub temporary: bool,
    /// Of the request that made it.
    pub key: Option<Maker>,
    /// When its build ended.
    pub built_unix_ms: Option<u64>,
}

/// How many snapshots of a trace have been given a number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotCounts {
    kept: u32,
    temporary: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotOrder {
    pub source: TraceId,
    pub name: Option<String>,
    pub temporary: bool,
    pub key: Option<Maker>,
}

impl Trace {
    /// The traces under which anything of it is stored.
    pub fn stored_under(&self) -> [TraceId; 3] {
        [self.id, self.chunks_of, self.listed_under()]
    }

    /// The trace under which its seal's manifests are stored.
    pub fn listed_under(&self) -> TraceId {
        self.snapshot.as_ref().map_or(self.chunks_of, |snapshot| snapshot.listed_under)
    }

    /// Whether it was made from a sealed trace, by another choice of steps.
    pub fn is_restepped(&self) -> bool {
        self.listed_under() != self.id
    }

    /// Whether it is a snapshot that holds nothing yet. No call has returned such a one to keep.
    pub fn is_unfilled(&self) -> bool {
        self.state == TraceState::Uploading && self.snapshot.is_some()
    }

    /// Whether its job may still be uploading it.
    pub fn is_open(&self) -> bool {
        self.state == TraceState::Uploading && self.snapshot.is_none()
    }

    /// The refusal of a question or a run, while it has no graph.
    pub fn not_ready(&self) -> ApiError {
        if let Err(expired) = self.check_has_events() {
            return expired;
        }
        let name = &self.name;
        if !self.is_open() {
            return ApiError::conflict(format!("the trace {name:?} is not ready yet"))
                .cure(format!("`ripplecast wait {name}` waits for it"));
        }
        ApiError::conflict(format!(
            "the trace {name:?} is not ready: it is still being uploaded, or its job was killed"
        ))
        .cure(format!(
            "`ripplecast snapshot {name}` keeps its complete steps for any question, `ripplecast \
             watch {name}` follows the job, and `ripplecast wait {name}` waits for its end"
        ))
    }

    pub fn is_temporary(&self) -> bool {
        self.snapshot.as_ref().is_some_and(|snapshot| snapshot.temporary)
    }
}

impl Catalogue {
    /// Oldest first.
    pub fn snapshots_of(&self, source: TraceId) -> impl DoubleEndedIterator<Item = &Arc<Trace>> {
        self.traces.with_offspring(source).filter(move |trace| {
            trace.snapshot.as_ref().is_some_and(|snapshot| snapshot.source == source)
                && trace.listed_under() == trace.id
        })
    }

    /// Whether the trace's as-recorded run is published.
    pub fn answers(&self, trace: &Trace) -> bool {
        trace.recorded_run.is_some_and(|run| self.runs.is_published(run))
    }

    /// The snapshot that an order would give without making one.
    pub fn snapshot_for(&self, by: &Caller, order: &SnapshotOrder) -> Option<TraceId> {
        let serves = |trace: &&Arc<Trace>| match &trace.snapshot {
            Some(Snapshot { temporary: true, .. }) => {
                order.temporary
                    && (trace.state == TraceState::Uploading || self.pending_job(trace).is_some())
            }
            Some(Snapshot { key, .. }) => {
                key.is_some() && *key == order.key && trace.owner == by.user
            }
            None => false,
        };
        self.snapshots_of(order.source).find(serves).map(|trace| trace.id)
    }

    pub(super) fn begin_snapshot(
        &mut self,
        by: Caller,
        order: SnapshotOrder,
        unix_ms: u64,
    ) -> Result<TraceId, ApiError> {
        by.may_read()?;
        if let Some(known) = self.snapshot_for(&by, &order) {
            return Ok(known);
        }
        let SnapshotOrder { source, name, temporary, key } = order;
        let source = self.trace(source)?.clone();
        source.check_has_events()?;
        if !temporary {
            self.check_quota(&by.user)?;
        }
        if let Some(Snapshot { of, .. }) = &source.snapshot {
            return Err(ApiError::conflict(format!("{:?} is itself a snapshot", source.name))
                .cure(format!("take a newer one with `ripplecast snapshot {of}`")));
        }
        let mut counts = source.snapshot_counts;
        let name = match name {
            Some(name) if self.trace_named(&name).is_some() => return Err(name_is_taken(&name)),
            Some(name) => name,
            None if temporary => self.free_name(&source.name, "@live-", &mut counts.temporary),
            None => self.free_name(&source.name, "@", &mut counts.kept),
        };
        let id = self.create_trace(
            by,
            name,
            source.header.clone(),
            Placement::Like(source.id),
            unix_ms,
        )?;
        self.trace_mut(source.id).snapshot_counts = counts;
        let mut trace = self.trace_mut(id);
        (trace.chunks_of, trace.steps) = (source.chunks_of, source.steps.clone());
        trace.closed = true;
        trace.inherit_from(&source);
        trace.snapshot = Some(Snapshot {
            of: source.name.clone(),
            source: source.id,
            listed_under: id,
            temporary,
            key,
            built_unix_ms: None,
        });
        if temporary {
            // Watching then uses the turns of the job's owner, however many people watch.
            trace.owner = source.owner.clone();
        }
        Ok(id)
    }

    fn free_name(&self, source: &str, separator: &str, count: &mut u32) -> String {
        loop {
            *count = count.wrapping_add(1);
            let suffix = format!("{separator}{count}");
            let kept = source.floor_char_boundary(ripplecast_common::MAX_NAME_BYTES - suffix.len());
            let name = format!("{}{suffix}", &source[..kept]);
            if self.trace_named(&name).is_none() {
                return name;
            }
        }
    }

    /// Whether its removal leaves no mark, so that the call which failed to fill it can be repeated.
    pub(super) fn goes_unnoted(&self, id: TraceId) -> bool {
        self.rules >= Rules::V6 && self.traces.get(&id).is_some_and(|it| it.is_unfilled())
    }

    /// A snapshot that was refused has answered nothing, so the next one may have its number.
    pub(super) fn give_back_number(&mut self, id: TraceId) {
        if let Some(trace) = self
            .traces
            .get(&id)
            .filter(|it| it.state == TraceState::Failed || self.goes_unnoted(id))
            && let Some(Snapshot { source, .. }) = trace.snapshot
            && let Some(count @ 1..) = self.traces.get(&source).map(|job| job.snapshot_counts.kept)
            && trace.name.ends_with(&format!("@{count}"))
            && trace.former.is_empty()
        {
            self.trace_mut(source).snapshot_counts.kept = count - 1;
        }
    }

    /// Oldest first.
    pub fn temporary_snapshots(&self) -> impl Iterator<Item = &Arc<Trace>> {
        self.traces.temporary()
    }

    /// The temporary snapshots that are due to be removed.
    pub fn expired_snapshots(&self, unix_ms: u64) -> Vec<TraceId> {
        let built_ms = |trace: &Trace| trace.snapshot.as_ref()?.built_unix_ms;
        let is_older = |trace: &Trace, ms| built_ms(trace).is_some_and(|at| at + ms <= unix_ms);
        let (mut superseded, mut expired) = (std::collections::BTreeSet::new(), Vec::new());
        for trace in self.traces.temporary().rev() {
            let Some(Snapshot { temporary: true, source, .. }) = trace.snapshot else { continue };
            let is_old = is_older(trace, SUPERSEDED_MS);
            let is_due = |job: &Arc<Trace>| {
                let is_unwanted = superseded.contains(&source)
                    || is_old && (self.answers(job) || !self.answers(trace))
                    || is_older(trace, LIFETIME_MS);
                is_unwanted && self.jobs.values().all(|work| work.trace != trace.id)
            };
            if self.traces.get(&source).is_none_or(is_due) {
                expired.push(trace.id);
            }
            superseded.extend((is_old && self.answers(trace)).then_some(source));
        }
        expired
    }

    pub(super) fn expire_snapshots(&mut self, unix_ms: u64) {
        self.expired_snapshots(unix_ms).into_iter().for_each(|id| self.remove_trace(id));
    }

    /// What is worth a backup.
    #[must_use]
    pub fn without_temporary_snapshots(&self) -> Self {
        let mut kept = self.clone();
        self.traces.temporary().for_each(|trace| kept.remove_trace(trace.id));
        kept
    }
}

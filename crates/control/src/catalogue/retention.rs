//! When events and what-ifs expire, and how much each user may store. By default there is no limit.
//!
//! An expiry is checked again where it commits, so a pin or a change of the policy that came first holds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ripplecast_common::{ApiError, RunId, Timestamp, TraceId, TraceState};
use ripplecast_store::{BlobRef, Owner};
use serde::{Deserialize, Serialize};

use super::apply::check_room;
use super::{Caller, Catalogue, JobId, Rules, RunHead, Trace};

/// Expiries are gathered to one moment a day, since each makes a running backup start over.
const LONGEST_PERIOD: Duration = Duration::from_secs(24 * 3600);
const PERIODS_PER_LIFETIME: u32 = 8;
const MAX_QUOTAS: u64 = 20_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub events: Option<Duration>,
    pub what_ifs: Option<Duration>,
    /// For each user who has none of their own.
    pub quota_bytes: Option<u64>,
    pub user_quota_bytes: BTreeMap<String, u64>,
}

/// One part of a [`Retention`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetentionRule {
    Events(Option<Duration>),
    WhatIfs(Option<Duration>),
    Quota { user: Option<String>, bytes: Option<u64> },
}

/// For each lifetime, the number of the last trace that it spares, since a pin may have been lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Held {
    events: u64,
    what_ifs: u64,
}

impl Retention {
    pub fn has_lifetime(&self) -> bool {
        self.events.or(self.what_ifs).is_some()
    }

    pub fn quota_bytes_of(&self, user: &str) -> Option<u64> {
        self.user_quota_bytes.get(user).copied().or(self.quota_bytes)
    }
}

/// In the largest unit that gives it exactly.
fn lifetime_text(lifetime: Duration) -> String {
    let units = [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000)];
    let ms = lifetime.as_millis().max(1);
    let (unit, size) = units.into_iter().find(|it| ms.is_multiple_of(it.1)).unwrap_or(("ms", 1));
    format!("{}{unit}", ms / size)
}

fn end_of(since_unix_ms: u64, lifetime: Duration) -> Timestamp {
    let period_ms = (lifetime / PERIODS_PER_LIFETIME).min(LONGEST_PERIOD).as_millis() as u64;
    let end = Timestamp::from_unix_ms(since_unix_ms).after(lifetime);
    Timestamp::from_unix_ms(end.unix_ms().next_multiple_of(period_ms.max(1)))
}

impl Trace {
    fn is_kept(&self, last_held: u64) -> bool {
        self.pinned || Owner::Trace(self.id.0).number() <= last_held
    }

    /// The as-recorded runs of all its graphs, oldest first. Their outputs are stored with the trace.
    pub fn recordings(&self) -> impl Iterator<Item = RunId> {
        self.former.iter().filter_map(|former| former.recorded_run).chain(self.recorded_run)
    }

    pub fn has_events(&self) -> bool {
        self.state != TraceState::Expired
    }

    pub fn check_has_events(&self) -> Result<(), ApiError> {
        if self.has_events() {
            return Ok(());
        }
        Err(ApiError::conflict(format!("the events of the trace {:?} have expired", self.name))
            .cure(
                "`diff` and `nodes` still read its summary; for more, import it under a new name",
            ))
    }
}

impl Catalogue {
    /// Its age counts from its first build, since a job may run for longer than events are kept.
    /// A trace that has no published recording has no summary, so it is kept.
    pub fn events_expire_at(&self, trace: &Trace) -> Option<Timestamp> {
        let is_kept = trace.is_kept(self.additions.v8.held.events);
        let may_expire = !is_kept
            && !trace.is_temporary()
            && (self.answers(trace) || self.is_between_graphs(trace));
        let lifetime = self.retention.events.filter(|_| may_expire)?;
        let first = trace.recordings().find_map(|id| self.runs.get(&id))?;
        Some(end_of(first.submitted_unix_ms, lifetime))
    }

    /// Whether it has the summary of an earlier graph, and nothing but time or room keeps it from the next.
    fn is_between_graphs(&self, trace: &Trace) -> bool {
        self.rules >= Rules::V8
            && trace.summary.is_some()
            && trace.generation() > 0
            && (trace.state != TraceState::Failed
                || trace.error.as_ref().is_some_and(ApiError::waits_for_room))
    }

    /// They wait for the trace's jobs, but not for one that waits for the room which they take.
    pub fn events_are_due(&self, trace: &Trace, now: Timestamp) -> bool {
        let without_room = &self.additions.v8.jobs_without_room;
        self.events_expire_at(trace).is_some_and(|end| end <= now)
            && self.jobs.values().all(|job| job.trace != trace.id || without_room.contains(&job.id))
    }

    /// Notes how an attempt has ended.
    pub(super) fn note_room(&mut self, job: JobId, found_none: bool) {
        if self.rules >= Rules::V8
            && self.additions.v8.jobs_without_room.contains(&job) != found_none
        {
            let without_room = &mut Arc::make_mut(&mut self.additions).v8.jobs_without_room;
            without_room.retain(|&other| other != job && self.jobs.contains_key(&other));
            without_room.extend(found_none.then_some(job));
        }
    }

    pub fn what_if_is_due(&self, run: &RunHead, now: Timestamp) -> bool {
        let is_old = |lifetime| end_of(run.submitted_unix_ms, lifetime) <= now;
        if !self.retention.what_ifs.is_some_and(is_old) || !run.state.is_final() {
            return false;
        }
        let trace = &self.traces[&run.trace];
        !trace.is_kept(self.additions.v8.held.what_ifs)
            && !trace.recordings().any(|id| id == run.id)
    }

    /// Only a new trace is refused. One that has begun may be a job's only record, so it may finish.
    pub(super) fn check_quota(&self, user: &str) -> Result<(), ApiError> {
        if self.retention.quota_bytes_of(user).is_none() {
            return Ok(());
        }
        let used_bytes = match self.rules >= Rules::V6 {
            true => self.used_bytes(user),
            false => self.traces.used_bytes_with_temporary(user),
        };
        self.check_below_quota(user, used_bytes)
    }

    /// One copy of the events of a user's sealed traces, and of the topologies of all.
    pub fn used_bytes(&self, user: &str) -> u64 {
        let topology_bytes = if self.rules >= Rules::V8 { self.topology_bytes(user) } else { 0 };
        self.traces.used_bytes(user) + topology_bytes
    }

    pub fn check_below_quota(&self, user: &str, used_bytes: u64) -> Result<(), ApiError> {
        let Some(quota_bytes) = self.retention.quota_bytes_of(user) else { return Ok(()) };
        check_room("bytes of your quota", used_bytes, quota_bytes, 1)
            .map_err(|error| error.cure("delete some of your traces, or ask an admin for more"))
    }

    /// The traces that keep all chunks of an upload whose size no seal gives: open ones, and their
    /// snapshots, also once the job itself is gone.
    pub fn unmeasured_traces(&self) -> impl Iterator<Item = &Arc<Trace>> {
        let families = self.traces.sealed_uploads(None).flat_map(|it| self.traces.family(it));
        let snapshots =
            families.filter(|it| it.snapshot.is_some() && !it.is_temporary() && it.has_events());
        self.traces.uploading().filter(|trace| trace.is_open()).chain(snapshots)
    }

    pub(super) fn set_retention(
        &mut self,
        by: &Caller,
        rules: Vec<RetentionRule>,
    ) -> Result<(), ApiError> {
        by.may_administer()?;
        let (mut new, mut held) = (Retention::clone(&self.retention), self.additions.v8.held);
        for rule in rules {
            match rule {
                RetentionRule::Events(lifetime) => (new.events, held.events) = (lifetime, 0),
                RetentionRule::WhatIfs(lifetime) => (new.what_ifs, held.what_ifs) = (lifetime, 0),
                RetentionRule::Quota { user: None, bytes } => new.quota_bytes = bytes,
                RetentionRule::Quota { user: Some(user), bytes } => {
                    new.user_quota_bytes.remove(&user);
                    new.user_quota_bytes.extend(bytes.map(|bytes| (user, bytes)));
                }
            }
        }
        check_room("users' quotas", 0, MAX_QUOTAS, new.user_quota_bytes.len() as u64)?;
        self.retention = Arc::new(new);
        Arc::make_mut(&mut self.additions).v8.held = held;
        Ok(())
    }

    pub(crate) fn hold_expiry(&mut self) {
        if self.rules >= Rules::V8 {
            let last = Owner::Trace(self.last_trace.0).number();
            Arc::make_mut(&mut self.additions).v8.held = Held { events: last, what_ifs: last };
        }
    }

    /// Says how many traces are held from expiry, and the cure. None if no trace is.
    pub fn expiry_hold(&self) -> Option<String> {
        let (Held { events, what_ifs }, retention) = (self.additions.v8.held, &self.retention);
        let holds =
            [("events", retention.events, events), ("what-ifs", retention.what_ifs, what_ifs)];
        let (mut flags, mut count) = (String::new(), 0);
        for (flag, lifetime, last_held) in holds {
            let Some(lifetime) = lifetime.filter(|_| last_held > 0) else { continue };
            let may_expire = |it: &&Arc<Trace>| !it.pinned && !it.is_temporary() && it.has_events();
            let held = self.traces.values().filter(may_expire).filter(|it| it.is_kept(last_held));
            if let held @ 1.. = held.count() {
                flags += &format!(" --{flag} {}", lifetime_text(lifetime));
                count = held.max(count);
            }
        }
        (count > 0).then(|| {
            format!(
                "traces that are held from expiry: {count}; too many voters have restarted at once, as \
                 after a power loss, and a rollback of their disks would look the same; if there was \
                 one, later pins and lifetimes are lost, so pin again and check these; an admin ends \
                 the hold with `ripplecast retention{flags}`"
            )
        })
    }

    /// Lets nothing expire any more, and says whether anything did.
    pub(crate) fn end_expiry(&mut self) -> bool {
        let Retention { events, what_ifs, .. } = Arc::make_mut(&mut self.retention);
        events.take().or(what_ifs.take()).is_some()
    }

    pub(super) fn pin_trace(
        &mut self,
        by: &Caller,
        id: TraceId,
        pinned: bool,
    ) -> Result<(), ApiError> {
        let trace = self.trace(id)?;
        by.may_remove(&trace.owner, &format!("the trace {:?}", trace.name))?;
        trace.check_has_events()?;
        if trace.is_temporary() {
            return Err(ApiError::conflict(format!("{:?} is a temporary snapshot", trace.name))
                .cure("`ripplecast snapshot` takes one that stays"));
        }
        self.trace_mut(id).pinned = pinned;
        Ok(())
    }

    pub(super) fn expire_events(&mut self, id: TraceId, summary: BlobRef, now: Timestamp) {
        let is_due = |trace: &Arc<Trace>| {
            self.events_are_due(trace, now)
                && trace.summary.as_ref().is_some_and(|it| it.blob == summary)
        };
        if !self.traces.get(&id).is_some_and(is_due) {
            return;
        }
        self.remove_jobs_of(id);
        self.remove_runs(&self.runs.of_trace(id));
        // Of its graph, only the health report is read from now on.
        let mut trace = self.trace_mut(id);
        if let Some(former) = trace.former.pop().filter(|_| trace.state != TraceState::Ready) {
            (trace.graph, trace.error) = (former.graph, None);
        }
        (trace.state, trace.seal, trace.stored_bytes) = (TraceState::Expired, Bytes::new(), 0);
        (trace.recorded_run, trace.former, trace.maker) = (None, Vec::new(), None);
        drop(trace);
        self.release_topology(&self.traces[&id].clone());
    }

    pub(super) fn expire_what_ifs(&mut self, mut runs: Vec<RunId>, now: Timestamp) {
        runs.retain(|&id| self.runs.head(id).is_some_and(|run| self.what_if_is_due(run, now)));
        runs.sort_unstable();
        self.remove_runs(&runs);
    }
}

//! Builds large running jobs ahead of their end, whether or not anybody watches them.
//!
//! The sealed trace goes on from the last snapshot, so its first answer comes soon after the job's end.
//! That costs more than watching does, so a crowded cluster does it only for its widest jobs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ripplecast_api::{ApiError, SnapshotRequest, TraceId};
use ripplecast_control::{Caller, Catalogue, Trace};
use ripplecast_store::Owner;
use ripplecast_trace::{Nanos, RankId, RankReport};
use tokio::time::sleep;

use super::reports;
use crate::{Server, build, query, snapshot};

const PERIOD: Duration = Duration::from_secs(20);
/// A job whose last report is this old has died.
const LATE: Nanos = Nanos(600_000_000_000);
/// A job with fewer ranks times seconds is soon built whole.
const LEAST_RANK_SECONDS: u64 = 1 << 19;
/// Jobs of so many ranks for each core are built ahead, in about a tenth of the cluster's time. The widest always is.
const RANKS_PER_CORE: u64 = 256;
/// A job counts among those for so long after its last snapshot.
const COUNTS_FOR_MS: u64 = 120_000;

#[derive(Clone, Copy, Default)]
struct Job {
    /// The periods for which it has been seen open.
    turns: u64,
    /// One that cannot be gone on from is tried again only at this turn.
    next_turn: u64,
    /// The newest snapshot at the last turn.
    latest: Option<TraceId>,
    /// What this server had of it then. One that sends nothing is not read, so that its index can be unloaded.
    records: u64,
}

pub(super) async fn keep_building(server: Arc<Server>) {
    let mut jobs = BTreeMap::<TraceId, Job>::new();
    loop {
        sleep(PERIOD).await;
        let (catalogue, known) = (server.control.catalogue(), std::mem::take(&mut jobs));
        let is_own =
            |it: &&Arc<Trace>| it.is_open() && server.store.is_steward(Owner::Trace(it.id.0));
        for trace in Vec::from_iter(catalogue.traces.uploading().filter(is_own).cloned()) {
            let mut job = known.get(&trace.id).copied().unwrap_or_else(|| Job {
                records: server.store.written_records(Owner::Trace(trace.id.0)),
                ..Job::default()
            });
            if let Err(error) = job.take_turn(&server, &trace).await {
                tracing::debug!(trace = trace.name, %error, "a job could not be built ahead");
            }
            jobs.insert(trace.id, job);
        }
    }
}

impl Job {
    async fn take_turn(&mut self, server: &Arc<Server>, trace: &Trace) -> Result<(), ApiError> {
        self.turns += 1;
        let catalogue = server.control.catalogue();
        let latest = catalogue.snapshots_of(trace.id).next_back().cloned();
        let latest_id = latest.as_ref().map(|it| it.id);
        let is_watched = std::mem::replace(&mut self.latest, latest_id) != latest_id;
        let records = server.store.written_records(Owner::Trace(trace.id.0));
        let is_quiet = std::mem::replace(&mut self.records, records) == records;
        if is_watched
            || is_quiet
            || self.turns < self.next_turn
            || u64::from(trace.header.ranks) * self.turns * PERIOD.as_secs() < LEAST_RANK_SECONDS
            || latest.as_ref().is_some_and(|it| catalogue.pending_job(it).is_some())
            || !is_among_widest(&catalogue, trace, server.control.time().earliest.unix_ms())
            || !is_running(server, trace).await?
        {
            return Ok(());
        }
        if let Some(latest) = latest.filter(|_| self.turns > self.next_turn) {
            // A sealed trace finds its own steps, and so takes nothing from a snapshot's.
            let graph = build::graph(server, latest.id).await;
            if !graph.is_ok_and(|it| it.shared_windows().is_some() && !it.plan.steps_are_found) {
                self.next_turn = 4 * self.turns;
                return Ok(());
            }
            // The sealed trace's loss table goes on from this one.
            latest.recorded_run.inspect(|&run| query::make_table_of(server, run));
        }
        // Jobs that began together would otherwise all find room at once.
        sleep(PERIOD.mul_f64(fastrand::f64() / 10.)).await;
        snapshot::admission(server).await;
        let trace = &server.control.catalogue().trace(trace.id)?.clone();
        if !trace.is_open() {
            return Ok(());
        }
        let request = SnapshotRequest { temporary: true, ..SnapshotRequest::default() };
        self.latest = Some(snapshot::take(server, Caller::admin(), trace, request).await?);
        Ok(())
    }
}

/// A job that has died stays open, so an older one counts only while it has snapshots.
fn is_among_widest(catalogue: &Catalogue, job: &Trace, unix_ms: u64) -> bool {
    let is_lately = |trace: &Trace| unix_ms < trace.created_unix_ms + COUNTS_FOR_MS;
    let goes_first = |other: &&Arc<Trace>| {
        other.is_open()
            && (other.header.ranks, job.id) > (job.header.ranks, other.id)
            && is_lately(catalogue.snapshots_of(other.id).next_back().unwrap_or(other))
    };
    let wider = catalogue.traces.uploading().filter(goes_first);
    let wider: u64 = wider.map(|other| u64::from(other.header.ranks)).sum();
    let cores: u64 = catalogue.workers().map(|member| u64::from(member.cores)).sum();
    wider == 0 || wider + u64::from(job.header.ranks) <= cores * RANKS_PER_CORE
}

/// Whether its first and last ranks report, and mean to go on. Those of an import do not.
async fn is_running(server: &Server, trace: &Trace) -> Result<bool, ApiError> {
    const MOST_CHUNKS_BACK: u32 = 64;
    for rank in [trace.header.ranks - 1, 0].map(RankId) {
        let report = reports::of_rank(server, trace, rank, MOST_CHUNKS_BACK).await?;
        let now = super::follow::time_of_day();
        let is_due_later =
            |it: &RankReport| it.next_by.is_some() && super::pulse::time_of(it) + LATE > now;
        if !report.as_ref().is_some_and(is_due_later) {
            return Ok(false);
        }
    }
    Ok(true)
}

//! Prometheus metrics, read from this server alone, so that they work while its cluster does not.
//!
//! A token that can be revoked still needs the leader's word. The gauges of running jobs come from
//! their owners, and are left out for those that do not answer at once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::header::{ACCEPT_ENCODING, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::response::IntoResponse;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use ripplecast_api::{ApiError, RunState};
use ripplecast_control::Catalogue;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::forward::read_from_working_release;
use super::{Failure, Routes};
use crate::Server;
use crate::auth::{Auth, Caller};
use crate::watch::gauges::{self, Jobs};

const FORMAT: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Longer than the other server waits for the owners, and shorter than Prometheus waits.
const OTHERS_WITHIN: Duration = Duration::from_secs(4);

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(metrics))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
struct Scope {
    /// Which running jobs get gauges. They are then followed, as if they were watched.
    #[param(inline)]
    jobs: Option<Jobs>,
}

/// This server's metrics, for Prometheus.
#[utoipa::path(
    get, path = "/metrics", tag = "cluster", params(Scope),
    responses((status = OK, description = "OpenMetrics text", body = String,
        content_type = "application/openmetrics-text"))
)]
async fn metrics(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Query(Scope { jobs }): Query<Scope>,
    head: Parts,
) -> Result<impl IntoResponse, Failure> {
    caller.may_read()?;
    let (mut text, mut registry) = (String::new(), gather(&server, &caller).await);
    let jobs = jobs.unwrap_or_default();
    gauges::add(&server, &caller, jobs, &mut registry).await;
    if jobs == Jobs::All && server.stands_by() {
        text = gauges_of_working_release(&server, head).await.unwrap_or_default();
    }
    prometheus_client::encoding::text::encode(&mut text, &registry).map_err(ApiError::internal)?;
    Ok(([(CONTENT_TYPE, FORMAT)], text))
}

/// The jobs' lines in the metrics of another server, for one that stands by and so follows none.
async fn gauges_of_working_release(server: &Server, mut head: Parts) -> Option<String> {
    head.headers.remove(ACCEPT_ENCODING);
    let body = timeout(OTHERS_WITHIN, read_from_working_release(server, head)).await.ok()??;
    let is_of_job = |line: &&str| {
        let name = line.strip_prefix("# ").map_or(Some(*line), |rest| rest.split(' ').nth(1));
        name.is_some_and(|name| name.starts_with("ripplecast_job_"))
    };
    Some(str::from_utf8(&body).ok()?.split_inclusive('\n').filter(is_of_job).collect())
}

/// An earlier release's take-over raised the bits above these, and Prometheus has no room for both in one number.
const TERM_BITS: u64 = u32::MAX as u64;

/// How many traces a caller may see, and how many of their runs are published and have failed.
fn visible_counts(catalogue: &Catalogue, by: &Caller) -> [u64; 3] {
    let traces = BTreeSet::from_iter(catalogue.traces_for(by).map(|trace| trace.id));
    if traces.len() == catalogue.traces.len() {
        let runs = catalogue.runs.counts();
        return [traces.len() as u64, runs.published, runs.failed];
    }
    let runs = |state| {
        catalogue
            .runs
            .heads()
            .filter(|run| run.state == state && traces.contains(&run.trace))
            .count()
    };
    [traces.len(), runs(RunState::Published), runs(RunState::Failed)].map(|count| count as u64)
}

async fn gather(server: &Server, by: &Caller) -> Registry {
    let (catalogue, traffic, usage) =
        (server.control.last_known().await, server.net.traffic(), server.store.usage());
    let (leader, term) = server.control.leader().unwrap_or_default();
    let (log_term, log_index) = server.control.log_end().await;
    let (all, caller) = (catalogue.clone(), by.clone());
    // Not on the compute pool, where it would wait behind builds.
    let counts = tokio::task::spawn_blocking(move || visible_counts(&all, &caller));
    let [traces, published, failed] = counts.await.expect("counting cannot fail");
    let down = catalogue.members.values().filter(|member| !member.alive).count();
    let jobs = catalogue.jobs.values().filter(|job| by.can_see(&catalogue.traces[&job.trace]));
    let (running, queued): (Vec<_>, Vec<_>) = jobs.partition(|job| job.admitted);
    let led = running.iter().chain(&queued).filter(|job| job.leader == Some(server.id)).count();
    // Only the leader counts after every change of the members.
    let lost =
        if leader == server.id { server.control.lost_chunks(&catalogue).chunks() } else { 0 };
    let gauges = [
        ("servers", "Members of the cluster", catalogue.members.len() as u64),
        ("servers_down", "Members that the leader cannot reach", down as u64),
        ("voters", "Servers that hold the Raft log", catalogue.voters.len() as u64),
        (
            "voters_missing",
            "Copies of the Raft log still to be made",
            catalogue.missing_log_copies() as u64,
        ),
        ("raft_leader", "1 if this server was the last elected", u64::from(leader == server.id)),
        ("raft_term", "The term of the last leader heard of", term & TERM_BITS),
        ("raft_log_term", "The term of the last entry in this server's log", log_term & TERM_BITS),
        ("raft_log_index", "The index of that entry", log_index),
        ("catalogue_version", "Commands applied to this server's catalogue", catalogue.version),
        ("catalogue_bytes", "Memory that the catalogue takes", catalogue.memory_bytes()),
        ("catalogue_limit_bytes", "Past this, no trace or run is added", catalogue.limit_bytes()),
        (
            "index_bytes",
            "Memory of the indexes of what is stored here",
            server.store.standing_memory_bytes() + server.store.loaded_memory_bytes(),
        ),
        ("traces", "Traces that the token may see", traces),
        ("lost_chunks", "On the leader, chunks of sealed traces that no server has", lost),
        ("runs_published", "Their published runs", published),
        ("runs_failed", "Their failed runs", failed),
        ("jobs_queued", "Their builds and runs that wait to start", queued.len() as u64),
        ("jobs_running", "Their builds and runs that have started", running.len() as u64),
        ("jobs_led", "Their builds and runs that this server leads", led as u64),
        ("stored_bytes", "Chunks and blobs on this server", usage.stored_bytes),
        ("disk_free_bytes", "Free space on this server's disk", usage.free_bytes),
    ];
    let counters = [
        ("peer_sent_frames", "Frames sent to other servers", traffic.sent_frames.load(Relaxed)),
        ("peer_sent_bytes", "Bytes sent to other servers", traffic.sent_bytes.load(Relaxed)),
        ("damaged_records", "Damaged copies found on this server's disk", usage.damaged_records),
    ];
    let mut registry = Registry::with_prefix("ripplecast");
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    registry
}

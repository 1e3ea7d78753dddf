//! `nodes` reads the catalogue alone, once every job has its summary.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use bytes::Bytes;
use futures::{StreamExt, stream};
use ripplecast_api::queries::{Nodes, NodesQuery};
use ripplecast_api::{ApiError, ErrorKind, RunState, Timestamp};
use ripplecast_control::{Catalogue, Trace};
use ripplecast_diff::{HostTally, JobHosts};
use ripplecast_trace::words::{counted, shorten};

use super::summary;
use crate::auth::{Auth, Caller};
use crate::http::Answer;
use crate::{Server, upgrade};

/// How many missing summaries are made at a time.
const MADE_AT_ONCE: usize = 4;

/// One trace for each job since some time: the job's own, or else its latest snapshot or copy.
fn jobs(catalogue: &Catalogue, by: &Caller, since_unix_ms: u64) -> Vec<Arc<Trace>> {
    let counts = |trace: &&Arc<Trace>| {
        let run = || catalogue.runs.get(&trace.recorded_run?);
        trace.recorded_at().unix_ms() >= since_unix_ms
            && !trace.is_temporary()
            && (trace.summary.is_some() || run().is_some_and(|it| it.state == RunState::Published))
    };
    let mut traces = Vec::from_iter(catalogue.traces_for(by).filter(counts).cloned());
    traces.sort_by_key(|trace| {
        let (job, sealed) = (trace.chunks_of, trace.listed_under());
        (job, sealed == job, sealed, trace.id == sealed, trace.id)
    });
    traces.reverse();
    traces.dedup_by_key(|trace| trace.chunks_of);
    traces
}

fn tally(mut jobs: Vec<(Arc<Trace>, Bytes)>) -> Result<Nodes, ApiError> {
    jobs.sort_by_cached_key(|(trace, _)| (trace.recorded_at(), trace.id));
    let mut tally = HostTally::default();
    for (trace, hosts) in &jobs {
        let unreadable = |error| ApiError::conflict(format!("{}: {error}", trace.name));
        tally.add(&trace.name, JobHosts::decode(hosts).map_err(unreadable)?);
    }
    Ok(tally.finish())
}

/// Hosts by the harm that they did to the jobs that the caller may read.
#[utoipa::path(
    get, path = "/v1/nodes", tag = "questions", params(NodesQuery),
    responses((status = OK, description = "The hosts, worst first", body = Nodes))
)]
pub(super) async fn nodes(
    State(server): State<Arc<Server>>,
    Auth(caller): Auth,
    Query(NodesQuery { since }): Query<NodesQuery>,
) -> Answer<Nodes> {
    caller.may_read()?;
    let span = since.as_deref().map(|text| {
        humantime::parse_duration(text).map_err(|error| {
            ApiError::invalid(format!("since {:?}: {error}", shorten(text)))
                .cure("give a length of time, such as 30d or 12h")
        })
    });
    let span_ms = span.transpose()?.and_then(|span| u64::try_from(span.as_millis()).ok());
    let since_unix_ms = Timestamp::now().unix_ms().saturating_sub(span_ms.unwrap_or(u64::MAX));
    let catalogue = server.control.read().await?;
    let (mut known, mut missing, mut outdated) = (Vec::new(), Vec::new(), 0u64);
    let all = catalogue.clone();
    for trace in server.compute(move || jobs(&all, &caller, since_unix_ms)).await {
        match trace.summary.as_ref().map(|summary| summary.hosts.clone()) {
            Some(hosts) => known.push((trace, hosts)),
            None if upgrade::is_outdated(&catalogue, &trace) => outdated += 1,
            None => missing.push(trace),
        }
    }
    let mut notes = Vec::from_iter((outdated > 0).then(|| {
        let jobs = counted(outdated, "job");
        format!("Left out: {jobs} of an earlier release. Any question about a trace brings it in.")
    }));
    let make = |trace: Arc<Trace>| {
        let server = server.clone();
        async move { (summary::ensure(&server, trace.id).await, trace) }
    };
    let mut made = stream::iter(missing).map(make).buffered(MADE_AT_ONCE);
    while let Some((summary, trace)) = made.next().await {
        match summary {
            Ok(summary) => known.push((trace, summary.hosts)),
            Err(error) if error.kind == ErrorKind::NotFound => {}
            Err(error) if error.is_transient() => return Err(error.into()),
            Err(error) => notes.push(format!("{} is left out: {error}.", trace.name)),
        }
    }
    Ok(Json(Nodes { notes, ..server.compute(move || tally(known)).await? }))
}

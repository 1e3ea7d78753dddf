//! Brings traces that an earlier release built up to date, by building them again from their chunks.
//!
//! A rebuild is an ordinary job, and removes nothing that is durable, so a kill costs only time.
//! A cluster works through its traces one at a time. Whatever needs a trace starts on it at once,
//! and that is all that an embedded server does, since it lives no longer than a command.

pub(crate) mod layouts;

use std::sync::Arc;
use std::time::Duration;

use ripplecast_api::{ApiError, RunState, TraceState};
use ripplecast_control::{Catalogue, Command, JobId, Trace};

use crate::{Server, build, collect, run};

/// Shorter than a client's patience with a silent connection.
const LONGEST_WAIT: Duration = Duration::from_secs(240);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub(crate) fn register(server: &Arc<Server>) {
    let own = server.clone();
    server.spawn(async move {
        own.ready().await;
        let catalogue = own.control.catalogue();
        for trace in catalogue.traces.values().filter(|trace| build::is_outdated(trace)) {
            build::forget_tiles(&own, trace.id).await;
        }
        if !own.config.embedded {
            rebuild_all(&own).await;
        }
    });
}

/// Whether its graph or its as-recorded run is of an earlier version.
fn is_outdated(catalogue: &Catalogue, trace: &Trace) -> bool {
    let recorded = trace.recorded_run.and_then(|run| catalogue.runs.get(&run));
    build::is_outdated(trace)
        || recorded.is_some_and(|it| it.state == RunState::Published && run::is_outdated(it))
}

/// The job that an upgrade of the trace is waiting for.
fn pending(catalogue: &Catalogue, trace: &Trace) -> Option<JobId> {
    catalogue.pending_job(trace).filter(|_| trace.generation() > 0)
}

async fn rebuild_all(server: &Server) {
    loop {
        let next = server.control.until(|catalogue| {
            let mut traces = catalogue.traces.values();
            let is_idle = traces.clone().all(|trace| pending(catalogue, trace).is_none());
            is_idle.then(|| traces.rfind(|trace| is_outdated(catalogue, trace)).cloned())
        });
        let Some(trace) = next.await else { return };
        // The others would only propose the same.
        let leads = server.control.leader().is_some_and(|(leader, _)| leader == server.id);
        if !leads || start(server, &trace).await.is_err() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

/// Queues the trace's rebuild if it needs one, or if the last one found the disk full.
pub(crate) async fn start(server: &Server, trace: &Trace) -> Result<(), ApiError> {
    let retry = trace.state == TraceState::Failed
        && trace.generation() > 0
        && trace.error.as_ref().is_some_and(ApiError::waits_for_room);
    if retry || is_outdated(&server.control.catalogue(), trace) {
        let (needs, build_attempts) =
            (collect::build_needs(server, &collect::seal_of(trace)?), trace.build_attempts);
        server.control.propose(Command::Rebuild { trace: trace.id, build_attempts, needs }).await?;
    }
    Ok(())
}

/// A catalogue at least as new as this call, in which any trace of this name is up to date.
pub(crate) async fn catalogue_for(server: &Server, name: &str) -> Result<Arc<Catalogue>, ApiError> {
    let catalogue = server.control.read().await?;
    let Some(trace) = catalogue.trace_named(name) else { return Ok(catalogue) };
    start(server, trace).await?;
    let settled = server.settled(|now| pending(now, now.traces.get(&trace.id)?));
    tokio::time::timeout(LONGEST_WAIT, settled).await.map_err(|_| being_rebuilt(name))??;
    Ok(server.control.catalogue())
}

pub(crate) fn being_rebuilt(name: &str) -> ApiError {
    ApiError::unavailable(format!("the trace {name:?} is being built again for this release"))
        .cure(format!("`ripplecast wait {name}` waits for it"))
}

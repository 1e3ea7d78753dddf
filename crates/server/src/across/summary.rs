//! Stores each job's summary, which `nodes` reads, and `diff` too once the events have expired.

use std::sync::Arc;

use ripplecast_api::queries::DiagnosisQuery;
use ripplecast_api::{ApiError, RunId, TraceId};
use ripplecast_control::{Command, KeptSummary};
use ripplecast_diff::{JobHosts, TraceSummary};
use ripplecast_store::Owner;

use super::fingerprint::TakeFingerprint;
use super::questions::{Summarise, ask};
use crate::{Server, lull};

/// A large trace's summary takes as much as several runs, so it gives way to users' work.
const LARGE_EVENTS: u64 = 50_000_000;

/// Gives a trace a summary, unless it has one. Its recording must have been published.
pub(crate) async fn ensure(server: &Arc<Server>, id: TraceId) -> Result<KeptSummary, ApiError> {
    match server.control.catalogue().trace(id)?.summary.clone() {
        Some(summary) => Ok(summary),
        None => make(server, id).await,
    }
}

/// Gives a job a summary of the recording that has just been published. Snapshots and copies get one only
/// when it is needed.
pub(crate) async fn follow_recording(server: &Arc<Server>, run: RunId) -> Result<(), ApiError> {
    let catalogue = server.control.catalogue();
    let trace = catalogue.trace(catalogue.run(run)?.trace)?.clone();
    drop(catalogue);
    if trace.id == trace.chunks_of || trace.summary.is_some() {
        match crate::build::graph(server, trace.id).await?.plan.events() >= LARGE_EVENTS {
            true => lull::in_lulls(server, || make(server, trace.id)).await?,
            false => make(server, trace.id).await?,
        };
    }
    Ok(())
}

async fn make(server: &Arc<Server>, id: TraceId) -> Result<KeptSummary, ApiError> {
    let trace = server.control.catalogue().trace(id)?.clone();
    let not_ready = || ApiError::conflict(format!("the trace {:?} is not ready yet", trace.name));
    let run = trace.recorded_run.ok_or_else(not_ready)?;
    let owner = Owner::Summary(id.0);
    let store = async {
        let bytes = ask(server, run, Summarise).await?.bytes()?;
        let fingerprint = ask(server, run, TakeFingerprint).await?.encode().into();
        Ok((server.store.put(owner, bytes.clone()).await?, bytes, fingerprint))
    };
    let ((blob, bytes, fingerprint), diagnosis) =
        tokio::try_join!(store, ask(server, run, DiagnosisQuery::default()))?;
    let hosts = server.compute(move || {
        TraceSummary::decode(&bytes).map(|summary| JobHosts::new(&summary, &diagnosis).encode())
    });
    let hosts = hosts.await.map_err(ApiError::internal)?.into();
    let summary = KeptSummary { blob, hosts, fingerprint };
    let generation = trace.generation();
    let command = Command::KeepSummary { trace: id, generation, summary: summary.clone() };
    server.control.propose(command).await?;
    Ok(summary)
}

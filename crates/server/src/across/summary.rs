//! Stores each job's summary, which `nodes` reads, and `diff` too once the events have expired.

use std::sync::Arc;

use bytes::Bytes;
use ripplecast_api::queries::DiagnosisQuery;
use ripplecast_api::{ApiError, RunId, TraceId};
use ripplecast_control::{Catalogue, Command, KeptSummary, Trace};
use ripplecast_diff::{JobHosts, TraceSummary};
use ripplecast_store::{BlobRef, Owner};

use super::fingerprint::TakeFingerprint;
use super::questions::{Summarise, ask};
use crate::memory::{self, Reservation, User};
use crate::{Server, lull, upgrade};

/// A summary reads every event in detail, for half a second of CPU a million, so a larger one gives way to users' work.
const LARGE_EVENTS: u64 = 1_000_000;
/// The memory that an open summary takes for each of its stored bytes, which are compressed.
pub(super) const BYTES_PER_STORED_BYTE: u64 = 32;

const WITH_TOPOLOGY: &str = " with a topology";

/// Waits for the memory to open a summary of this size in.
pub(super) async fn room_to_open(server: &Arc<Server>, stored_bytes: u64) -> Reservation {
    let bytes = memory::guess_bytes(server, stored_bytes * BYTES_PER_STORED_BYTE);
    memory::reserve(server, User::Other, bytes).await
}

/// Follows the fingerprint in a summary, and tells which of the trace's graphs that was made from, and
/// with which topology.
fn stamp(catalogue: &Catalogue, trace: &Trace) -> Vec<u8> {
    let topology = crate::topology::hash(catalogue, trace)
        .map_or_else(String::new, |hash| format!("{WITH_TOPOLOGY}{hash}"));
    format!(" of graph {}{topology}", trace.generation()).into_bytes()
}

/// Its summary, unless a newer one can be made, from a rebuilt recording or with a topology that came later.
pub(super) fn current(catalogue: &Catalogue, trace: &Trace) -> Option<KeptSummary> {
    let can_be_made = || catalogue.answers(trace) && !upgrade::is_outdated(catalogue, trace);
    let stamp = stamp(catalogue, trace);
    trace.summary.clone().filter(|it| it.fingerprint.ends_with(&stamp) || !can_be_made())
}

fn stored(server: &Server, id: TraceId) -> Result<Option<KeptSummary>, ApiError> {
    let catalogue = server.control.catalogue();
    Ok(current(&catalogue, catalogue.trace(id)?))
}

/// Gives a trace a [`current`] summary, unless it has one. Its recording must have been published.
pub(crate) async fn ensure(server: &Arc<Server>, id: TraceId) -> Result<KeptSummary, ApiError> {
    match stored(server, id)? {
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

/// What `nodes` needs of a summary, whether or not that is stored.
pub(super) struct JobSummary {
    pub hosts: Bytes,
    pub fingerprint: Bytes,
    source: Source,
}

enum Source {
    Stored(BlobRef),
    Recording(RunId),
}

impl From<KeptSummary> for JobSummary {
    fn from(KeptSummary { blob, hosts, fingerprint }: KeptSummary) -> Self {
        Self { hosts, fingerprint, source: Source::Stored(blob) }
    }
}

impl JobSummary {
    /// The hash of the topology that it was made with. Release 0.7.0 left that empty.
    pub fn topology(&self) -> Option<&[u8]> {
        let mut words = self.fingerprint.windows(WITH_TOPOLOGY.len());
        Some(
            &self.fingerprint
                [words.rposition(|own| own == WITH_TOPOLOGY.as_bytes())? + WITH_TOPOLOGY.len()..],
        )
    }

    /// The encoded [`TraceSummary`].
    pub async fn bytes(&self, server: &Arc<Server>) -> Result<Bytes, ApiError> {
        match &self.source {
            Source::Stored(blob) => Ok(server.store.get(blob).await?),
            Source::Recording(run) => ask(server, *run, Summarise).await?.bytes(),
        }
    }
}

/// As [`ensure`] for a question, which is answered even if the summary cannot be stored.
pub(super) async fn read(server: &Arc<Server>, id: TraceId) -> Result<JobSummary, ApiError> {
    if let Some(kept) = stored(server, id)? {
        return Ok(kept.into());
    }
    let draft = Draft::new(server, id).await?;
    Ok(draft.keep(server).await.map(JobSummary::from).unwrap_or_else(|error| {
        tracing::debug!(%error, "a summary could not be stored");
        let Draft { run, hosts, fingerprint, .. } = draft;
        JobSummary { hosts, fingerprint, source: Source::Recording(run) }
    }))
}

async fn make(server: &Arc<Server>, id: TraceId) -> Result<KeptSummary, ApiError> {
    Draft::new(server, id).await?.keep(server).await
}

/// A summary that is only in memory.
struct Draft {
    trace: Arc<Trace>,
    run: RunId,
    bytes: Bytes,
    hosts: Bytes,
    fingerprint: Bytes,
    _memory: Reservation,
}

impl Draft {
    async fn new(server: &Arc<Server>, id: TraceId) -> Result<Self, ApiError> {
        let trace = server.control.catalogue().trace(id)?.clone();
        let stamp = stamp(&server.control.catalogue(), &trace);
        let not_ready =
            || ApiError::conflict(format!("the trace {:?} is not ready yet", trace.name));
        let run = trace
            .recorded_run
            .ok_or_else(|| crate::upgrade::failure(&trace).unwrap_or_else(not_ready))?;
        let summarise = async {
            let bytes = ask(server, run, Summarise).await?.bytes()?;
            let held = memory::reserve_now(server, User::Holding, bytes.len() as u64);
            let fingerprint = ask(server, run, TakeFingerprint).await?.encode();
            Ok((bytes, [fingerprint, stamp].concat().into(), held))
        };
        let ((bytes, fingerprint, _memory), diagnosis) =
            tokio::try_join!(summarise, ask(server, run, DiagnosisQuery::default()))?;
        let (room, encoded) = (room_to_open(server, bytes.len() as u64).await, bytes.clone());
        let hosts = server.compute(move || {
            let _memory = room;
            TraceSummary::decode(&encoded)
                .map(|summary| JobHosts::new(&summary, &diagnosis).encode())
        });
        let hosts = hosts.await.map_err(ApiError::internal)?.into();
        Ok(Self { trace, run, bytes, hosts, fingerprint, _memory })
    }

    async fn keep(&self, server: &Server) -> Result<KeptSummary, ApiError> {
        let (trace, generation) = (self.trace.id, self.trace.generation());
        let blob = server.store.put(Owner::Summary(trace.0), self.bytes.clone()).await?;
        let summary =
            KeptSummary { blob, hosts: self.hosts.clone(), fingerprint: self.fingerprint.clone() };
        let command = Command::KeepSummary { trace, generation, summary: summary.clone() };
        server.control.propose(command).await?;
        Ok(summary)
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_synth::{Pattern, Spec};

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn the_summary_of_a_replaced_graph_is_made_again_when_it_is_needed() {
        let (folder, spec) = (tempfile::tempdir().unwrap(), Spec::new(Pattern::Ocean, 16, 8, 1));
        let (server, built) = crate::testing::server_with(folder.path(), &spec).await;
        let trace = built.id;
        let summary_but = async |known: Option<&KeptSummary>| {
            let is_new = |own: &KeptSummary| Some(own) != known;
            server.control.until(|all| all.traces[&trace].summary.clone().filter(is_new)).await
        };
        let old = summary_but(None).await;
        let build_attempts = server.control.catalogue().traces[&trace].build_attempts;
        let rebuild = Command::Rebuild { trace, build_attempts, needs: Default::default() };
        server.control.propose(rebuild).await.unwrap();
        let new = summary_but(Some(&old)).await;
        // As if the server had stopped before it could replace the old one.
        let keep = Command::KeepSummary { trace, generation: 1, summary: old };
        server.control.propose(keep).await.unwrap();
        assert_eq!(ensure(&server, trace).await, Ok(new.clone()));
        assert_eq!(server.control.catalogue().traces[&trace].summary, Some(new));
        server.stop().await;
    }
}

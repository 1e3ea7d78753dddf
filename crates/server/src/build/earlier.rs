//! Finds a snapshot for a build to go on from, and files the tiles that a job's builds share.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use ripplecast_api::TraceId;
use ripplecast_control::{Catalogue, Trace};
use ripplecast_graph::{Progress, Reuse};

use super::slices::{Basis, Shared};
use super::{Graph, blocking, decode};
use crate::Server;

/// A snapshot only saves work, so one whose holders are away is not waited for.
const PATIENCE: Duration = Duration::from_secs(10);
const TRIED_SNAPSHOTS: usize = 3;
/// Shared tiles take these numbers in turn, whenever a job is built from its start again.
const GENERATIONS: u32 = 8;

/// The graph of the job's latest snapshot that can be gone on from, and how far that got.
pub(super) async fn find(
    server: &Arc<Server>,
    trace: &Trace,
) -> Option<(Arc<Graph>, Arc<Progress>)> {
    let catalogue = server.control.catalogue();
    let is_built = |it: &&Arc<Trace>| {
        !it.graph.is_empty() && !super::is_outdated(it) && it.steps == trace.steps
    };
    let load = async |snapshot| {
        let graph = super::graph(server, snapshot).await.ok()?;
        let bytes = server.store.get(&graph.progress?).await.ok()?;
        Some((graph, Arc::new(blocking(move || decode(&bytes)).await.ok()?)))
    };
    // Another choice of steps may number them otherwise, and means just the events at hand.
    let is_of_job = !trace.is_restepped();
    let latest = catalogue.snapshots_of(trace.chunks_of).rev().filter(is_built);
    for snapshot in
        Vec::from_iter(latest.take(TRIED_SNAPSHOTS).filter(|_| is_of_job).map(|it| it.id))
    {
        if let Some(found) = tokio::time::timeout(PATIENCE, load(snapshot)).await.ok()? {
            return Some(found);
        }
    }
    None
}

pub(super) fn shared(
    (job, trace): (TraceId, TraceId),
    earlier: Option<&Graph>,
    reuse: Reuse,
) -> Shared {
    let windows = reuse.lasting_windows;
    match earlier.and_then(|earlier| earlier.sliced.basis.shared) {
        Some(earlier) if reuse.windows > 0 => Shared { windows, ..earlier },
        earlier => {
            let generation = earlier.map_or(0, |earlier| earlier.generation) % GENERATIONS + 1;
            Shared { job, since: trace, generation, windows }
        }
    }
}

/// Those that neither this build nor any of the job's snapshots has.
pub(super) fn spent_generations(catalogue: &Catalogue, job: TraceId, basis: Basis) -> Vec<u32> {
    let Some(Shared { since, generation, .. }) = basis.shared else { return Vec::new() };
    let is_alone = catalogue.snapshots_of(job).all(|it| (since..=basis.trace).contains(&it.id));
    (1..=GENERATIONS).filter(|&other| is_alone && other != generation).collect()
}

/// The jobs of which this server has been given shared tiles.
#[derive(Default)]
pub(super) struct Sharers(pub Mutex<BTreeSet<TraceId>>);

/// Drops the shared tiles that a sealed trace has not taken over, once its last snapshot has gone.
pub(super) async fn free_spent(server: &Arc<Server>) {
    let (catalogue, jobs) =
        (server.control.catalogue(), server.state::<Sharers>().0.lock().clone());
    for job in jobs.into_iter().filter(|&job| catalogue.snapshots_of(job).next().is_none()) {
        if !catalogue.trace_is_deleted_or_expired(job) {
            if !catalogue.traces.get(&job).is_some_and(|trace| catalogue.answers(trace)) {
                continue;
            }
            let Ok(graph) = super::graph(server, job).await else { continue };
            let used = graph.sliced.basis.shared.map(|shared| shared.generation);
            let spent = (1..=GENERATIONS).filter(|&generation| Some(generation) != used).collect();
            super::tiles::forget_generations(server, job, spent).await;
        }
        server.state::<Sharers>().0.lock().remove(&job);
    }
}

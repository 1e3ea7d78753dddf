//! Calibrates model costs for a run that is being submitted. The run's spec keeps the result, so
//! that every server, and every later question, replays the same costs.

use std::sync::Arc;

use bytes::Bytes;
use ripplecast_api::{ApiError, TraceId};
use ripplecast_control::{Run, Trace};
use ripplecast_net::Request;
use ripplecast_sim::{Calibration, Checkpoint, MODEL_VERSION, Read, SimError, Source};
use ripplecast_tile::WindowId;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;

use super::planner::window_bytes;
use super::{Spec, failure, source_failure, stopping};
use crate::Server;
use crate::build::{self, Graph};
use crate::memory::{self, User, refusal, room_bytes};

/// A trace, and the generation of its graph.
type GraphId = (TraceId, u32);

/// A calibration holds a whole window, so a server does one at a time. It keeps the latest for those
/// who waited for their turn meanwhile.
#[derive(Default)]
struct Latest(Arc<Mutex<Option<(GraphId, Calibration)>>>);

struct Tiles {
    server: Arc<Server>,
    graph: Arc<Graph>,
    runtime: Handle,
}

impl Source for Tiles {
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError> {
        stopping::wait(&self.runtime, self.graph.fetch(&self.server, read)).map_err(source_failure)
    }

    fn checkpoint(&self, _: WindowId) -> Option<Checkpoint> {
        None
    }
}

/// The calibration that another run of this graph has, under this model.
fn known(server: &Server, trace: &Trace) -> Option<Calibration> {
    let of = |run: &Arc<Run>| {
        (run.generation == trace.generation()).then_some(())?;
        let (model_version, calibration) = Spec::of(run).ok()?.calibration?;
        (model_version == MODEL_VERSION).then_some(calibration)
    };
    let runs = &server.control.catalogue().runs;
    runs.of_trace(trace.id).chunks(64).find_map(|ids| runs.get_all(ids).iter().find_map(of))
}

/// Asks a server that has more memory.
#[derive(Serialize, Deserialize)]
struct Calibrate {
    trace: TraceId,
    /// Of a catalogue that has its graph.
    version: u64,
}

impl Request for Calibrate {
    const NAME: &'static str = "run.calibrate";
    const CANCELLABLE: bool = true;
    type Reply = Result<Calibration, ApiError>;
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, Calibrate { trace, version }| async move {
        let trace = server.control.reach(version).await?.trace(trace)?.clone();
        here(&server, &trace, &build::graph(&server, trace.id).await?).await
    });
}

/// It stops when its caller leaves, or its trace is deleted.
pub(super) async fn calibrate(
    server: &Arc<Server>,
    trace: &Trace,
    graph: &Arc<Graph>,
) -> Result<Calibration, ApiError> {
    if let Some(calibration) = known(server, trace) {
        return Ok(calibration);
    }
    let request = Calibrate { trace: trace.id, version: server.control.catalogue().version };
    let work =
        async { memory::or_elsewhere(server, &request, here(server, trace, graph).await).await };
    tokio::select! {
        calibration = work => calibration,
        error = server.control.until(|catalogue| catalogue.trace(trace.id).err()) => Err(error),
    }
}

async fn here(
    server: &Arc<Server>,
    trace: &Trace,
    graph: &Arc<Graph>,
) -> Result<Calibration, ApiError> {
    let of = (trace.id, trace.generation());
    let mut latest = server.state::<Latest>().0.clone().lock_owned().await;
    if let Some((_, calibration)) = latest.filter(|latest| latest.0 == of) {
        return Ok(calibration);
    }
    let (bytes, room_bytes) =
        (window_bytes(&graph.plan, true), room_bytes(server.config.memory_bytes));
    if bytes > room_bytes {
        return Err(refusal("calibrating model costs", bytes, room_bytes));
    }
    let reservation = memory::reserve(server, User::Other, bytes).await;
    let tiles = Tiles { server: server.clone(), graph: graph.clone(), runtime: Handle::current() };
    let over = CancellationToken::new();
    let _until_dropped = over.clone().drop_guard();
    let work = tokio::task::spawn_blocking(ripplecast_net::claim::inherit_blocking(move || {
        let _reservation = reservation;
        // Reads block, so they stay off the threads that other work needs.
        let threads = tiles.server.config.threads.min(tiles.graph.plan.shards.len());
        let of_tiles = || Calibration::of(&tiles.graph.plan, &tiles).map_err(failure);
        let calibration = stopping::on_own_threads(
            ("calibration", threads),
            move || over.is_cancelled(),
            of_tiles,
        )?;
        Ok(latest.insert((of, calibration)).1)
    }));
    work.await.map_err(ApiError::internal)?
}

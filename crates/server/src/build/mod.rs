//! Drives the graph build over the cluster, and serves its tiles.
//!
//! Only the plan and the recipe are durable. Slices and tiles live in servers' caches, and whoever
//! misses one makes it again, to the same bytes.

mod checkpoints;
mod crowd;
mod deal;
mod delivery;
mod earlier;
mod finish;
mod gather;
mod growth;
mod holders;
mod late;
mod leader;
mod needs;
mod pass;
mod peers;
mod placement;
mod prefetch;
mod ranks;
mod rebuild;
mod recall;
mod replenish;
mod rest;
mod room;
mod slices;
mod spill;
mod spread;
mod stages;
mod stretches;
mod tasks;
mod teams;
mod tiles;
mod usage;

use std::sync::Arc;

use ripplecast_api::{ApiError, ErrorKind, TraceId, TraceSummary};
use ripplecast_control::{JobKind, Trace};
use ripplecast_graph::{BuildError, Seam};
use ripplecast_memo::Bounded;
use ripplecast_store::{BlobRef, Owner, Seal};
use ripplecast_tile::GraphPlan;
use ripplecast_trace::ChunkHash;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::gather::Sliced;
pub(crate) use self::leader::SERVER_EVENTS;
pub(crate) use self::needs::needs;
pub(crate) use self::peers::usable_workers;
pub(crate) use self::placement::{CREW_SERVERS, SERVER_RANKS};
pub use self::placement::{Cell, Placement, Row};
use self::rest::Rest;
pub(crate) use self::room::reserved_bytes;
use self::slices::Basis;
pub use self::slices::free_idle_slices;
pub(crate) use self::tiles::forget_tiles;
use crate::reshaped::Derived;
use crate::upgrade::layouts::{Released, v1, v2};
use crate::{Server, memory, upgrade};

/// Goes up in any release whose graphs differ from the last one's, which are then built again.
const FORMAT_VERSION: u8 = 8;
const REMEMBERED: usize = 16;

/// A built trace.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Graph {
    pub trace: TraceId,
    pub plan: Arc<GraphPlan>,
    pub summary: TraceSummary,
    pub placement: Placement,
    rest: Rest,
    sliced: Sliced,
    /// By window.
    seams: Vec<Seam>,
    hashes: Vec<ChunkHash>,
    /// Of a snapshot from which the job's next build can go on.
    progress: Option<BlobRef>,
    /// The snapshot that its build went on from, and how many windows it took over.
    pub earlier: Option<(TraceId, u32)>,
    /// If it is the graph of a changed program, which has the recorded one's placement.
    #[serde(skip)]
    pub(crate) derived: Option<Arc<Derived>>,
}

impl Graph {
    pub(crate) fn changed(&self, plan: Arc<GraphPlan>, derived: Derived) -> Self {
        Self { plan, derived: Some(Arc::new(derived)), ..self.clone() }
    }

    /// Tells its recorded tiles from those of every other graph.
    pub(crate) fn key(&self) -> u64 {
        let all = [&self.trace.0.to_le_bytes()[..], &self.hash_of(0..self.hashes.len() as u32).0];
        u64::from_le_bytes(ChunkHash::of(&all.concat()).0.as_chunks().0[0])
    }
}

/// What the catalogue keeps of a build.
#[derive(Serialize, Deserialize)]
struct Published {
    summary: TraceSummary,
    graph: BlobRef,
}

impl Released for Published {
    type V1 = v1::Published;
    type V2 = v2::Published;
    type V3 = v2::Published;
    type V4 = v2::Published;
    type V5 = v2::Published;
    type V6 = v2::Published;
    type V7 = v2::Published;
}

impl From<v1::Published> for Published {
    fn from(old: v1::Published) -> Self {
        Self { summary: old.summary.into(), graph: old.graph }
    }
}

impl From<v2::Published> for Published {
    fn from(old: v2::Published) -> Self {
        Self { summary: old.summary.into(), graph: old.graph }
    }
}

/// Whether an upload is open, or no trace has been built from it. Others may outlive the first.
fn is_importing(catalogue: &ripplecast_control::Catalogue, id: TraceId) -> bool {
    catalogue.traces.get(&id).is_some_and(|it| it.state == ripplecast_api::TraceState::Uploading)
        || catalogue.traces.with_offspring(id).all(|it| it.graph.is_empty() && it.former.is_empty())
}

pub(crate) fn register(server: &Arc<Server>) {
    let control = server.control.clone();
    server.store.importing_when(move |owner| {
        matches!(owner, Owner::Trace(id) if is_importing(&control.catalogue(), TraceId(id)))
    });
    server.handle(tasks::run);
    server.handle(|server, _, request| delivery::pass_on(server, request));
    server.handle(|server, _, request| tasks::share(server, request));
    server.handle(|server, _, request| tasks::collect(server, request));
    server.handle(|server, _, request| recall::recall(server, request));
    server.handle(|server, _, request| gather::gather_for_team(server, request));
    server.handle(|_, _, gather::Connect| async {});
    server.handle(|server, _, request| slices::serve(server, request));
    server.handle(|server, _, request| finish::finish(server, request));
    checkpoints::register(server);
    spread::register(server);
    server.handle_any_release(tiles::keep);
    server.handle_any_release(tiles::serve);
    server.handle(|server, _, request| rebuild::serve(server, request));
    server.spawn(slices::keep_freeing(server.clone()));
    if !server.config.embedded {
        server.spawn(replenish::keep_replenishing(server.clone()));
    }
    server.lead(JobKind::Build, leader::lead);
}

#[cfg(all(test, debug_assertions))]
pub(crate) fn shapes() -> (u8, ripplecast_net::Shapes) {
    let mut shapes = ripplecast_net::Shapes::default();
    shapes.add::<(Published, Graph, ripplecast_graph::Recipe)>("a build's records");
    (FORMAT_VERSION, shapes)
}

/// What building a trace found out about it, once it is built.
pub fn summary(trace: &Trace) -> Option<TraceSummary> {
    let latest = trace.former.last().filter(|_| trace.graph.is_empty());
    summary_of(latest.map_or(&trace.graph, |former| &former.graph))
}

/// The same from what the catalogue keeps of any of its builds.
pub(crate) fn summary_of(graph: &[u8]) -> Option<TraceSummary> {
    Published::from_earlier(graph).or_else(|| decode(graph).ok()).map(|it| it.summary)
}

/// Whether the trace has a graph of an earlier version.
pub(crate) fn is_outdated(trace: &Trace) -> bool {
    trace.graph.first().is_some_and(|&version| version < FORMAT_VERSION)
}

/// A built trace's graph.
pub async fn graph(server: &Arc<Server>, trace: TraceId) -> Result<Arc<Graph>, ApiError> {
    let trace = find_trace(server, trace, |trace| !trace.graph.is_empty()).await?;
    if trace.graph.is_empty() {
        return Err(crate::upgrade::failure(&trace).unwrap_or_else(|| trace.not_ready()));
    }
    if is_outdated(&trace) {
        upgrade::start(server, &trace).await?;
        return Err(upgrade::being_rebuilt(&trace.name));
    }
    load(server, decode::<Published>(&trace.graph)?.graph).await
}

/// A graph that has been replaced or is about to be. Only its plan and summary may be used.
pub(crate) async fn former_graph(
    server: &Server,
    trace: TraceId,
    published: &[u8],
) -> Result<Arc<Graph>, ApiError> {
    let Some(Published { summary, graph }) = Published::from_earlier(published) else {
        return load(server, decode::<Published>(published)?.graph).await;
    };
    let bytes = server.store.get(&graph).await?;
    let plan = server.compute(move || GraphPlan::from_earlier(&bytes).map(Arc::new)).await;
    let plan = plan.ok_or_else(|| ApiError::internal("an earlier release's graph is damaged"))?;
    let (placement, seams, hashes, slicers, took) = Default::default();
    let sliced = Sliced { basis: Basis { trace, recipe: graph, shared: None }, slicers, took };
    Ok(Arc::new(Graph {
        trace,
        plan,
        summary,
        placement,
        rest: Rest::Now,
        sliced,
        seams,
        hashes,
        progress: None,
        earlier: None,
        derived: None,
    }))
}

/// Asks the cluster only if the local catalogue does not show the trace as `fresh`.
async fn find_trace(
    server: &Server,
    id: TraceId,
    fresh: impl Fn(&Trace) -> bool,
) -> Result<Arc<Trace>, ApiError> {
    if let Some(trace) = server.control.catalogue().traces.get(&id).filter(|trace| fresh(trace)) {
        return Ok(trace.clone());
    }
    let trace = server.control.read().await?.traces.get(&id).cloned();
    trace.ok_or_else(|| ApiError::not_found(format!("trace {id} has been deleted")))
}

fn encode(value: &impl Serialize) -> bytes::Bytes {
    postcard::to_extend(value, vec![FORMAT_VERSION]).expect("a build's records serialise").into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ApiError> {
    let value =
        bytes.strip_prefix(&[FORMAT_VERSION]).and_then(|rest| postcard::from_bytes(rest).ok());
    value.ok_or_else(|| {
        ApiError::conflict("the trace's graph was built by a later release")
            .cure("upgrade this server")
    })
}

/// Decoded blobs of one type.
type Loaded<T> = Bounded<BlobRef, Arc<T>, REMEMBERED>;

fn remember<T: Send + Sync + 'static>(server: &Server, blob: BlobRef, value: Arc<T>) {
    server.state::<Loaded<T>>().insert(&blob, value, 1);
}

async fn load<T>(server: &Server, blob: BlobRef) -> Result<Arc<T>, ApiError>
where
    T: DeserializeOwned + Send + Sync + 'static,
{
    let read = async {
        let bytes = server.read_hot(blob).await?;
        Ok((blocking(move || decode(&bytes)).await?, 1))
    };
    // Unboxed, each caller's future would hold copies of it, and some took over half of a stack.
    server.state::<Loaded<T>>().load(&blob, Box::pin(read)).await
}

/// Makes `value` durable, and spares this server from reading it back.
///
/// Its name follows from the seal too. Tiles are cached under their recipe's name, and a trace that
/// was open in a backup can be sealed a second time, with other chunks.
async fn save<T>(
    server: &Server,
    seal: Seal,
    trace: TraceId,
    value: Arc<T>,
) -> Result<BlobRef, ApiError>
where
    T: Serialize + Send + Sync + 'static,
{
    let (bytes, value) = blocking(move || (encode(&(&value, seal.root.hash)), value)).await;
    let blob = server.store.put(Owner::Trace(trace.0), bytes).await?;
    remember(server, blob, value);
    Ok(blob)
}

/// Runs work that waits for a disk or a peer, and so must not hold a thread of the compute pool.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    ripplecast_store::disk::unblock(work).await
}

fn build_error(error: impl Into<ApiError>) -> BuildError {
    let error = error.into();
    if error.lacks_data() {
        let is_lost = !error.is_transient();
        BuildError::Missing { is_lost, cause: error.cause, cure: error.cure.unwrap_or_default() }
    } else if error.is_transient() {
        BuildError::Unavailable(error.to_string())
    } else if error.kind == ErrorKind::Full {
        BuildError::Full(error.to_string())
    } else {
        BuildError::Failed(error.to_string())
    }
}

fn api_error(error: BuildError) -> ApiError {
    match error {
        BuildError::Refused { cause, cure } => ApiError::invalid(cause).cure(cure),
        BuildError::Unavailable(cause) => ApiError::unavailable(cause),
        BuildError::Missing { is_lost, cause, cure } => {
            let kind = if is_lost { ErrorKind::Internal } else { ErrorKind::Unavailable };
            ApiError::new(kind, cause).cure(cure).for_lack_of_data()
        }
        BuildError::Full(cause) => ApiError::new(ErrorKind::Full, cause),
        BuildError::Memory { request_bytes, limit_bytes } => {
            memory::refusal("building the trace's graph", request_bytes, limit_bytes)
        }
        BuildError::Failed(cause) => ApiError::internal(cause),
    }
}

fn unwritable(server: &Server, error: &std::io::Error) -> BuildError {
    BuildError::Full(format!(
        "server {} cannot store its part of the graph ({error}); free some disk space or add servers",
        server.id
    ))
}

#[test]
fn chunks_that_outlive_their_first_trace_are_no_import() {
    use ripplecast_control::{Caller, Catalogue, Change, Command, Derivation, Finished, Profile};
    let (mut catalogue, trace, by) = (Catalogue::default(), TraceId(1), Caller::admin);
    let mut apply = |command| {
        catalogue.apply(&Change { unix_ms: 0, command }).unwrap();
        let build =
            catalogue.jobs.values().find(|job| job.id.kind() == ripplecast_control::JobKind::Build);
        (is_importing(&catalogue, trace), build.map(|job| job.fence()))
    };
    let profile = Profile { cores: 1, memory_bytes: 1 << 30, ..Profile::default() };
    apply(Command::Join { profile, free_disk_bytes: 1 << 30 });
    let (header, seal, stored_bytes, needs) = Default::default();
    assert!(apply(Command::CreateTrace { by: by(), name: "t".into(), header }).0);
    let steps = ripplecast_trace::StepChoice::Pattern;
    let derivation =
        Derivation { from: trace, name: "kept".into(), steps, first_step: None, needs };
    for command in [
        Command::SealTrace { by: by(), trace, seal, stored_bytes, needs },
        Command::DeriveTrace { by: by(), derivation },
    ] {
        let (fence, result) = (apply(command).1.unwrap(), "graph".into());
        assert!(!apply(Command::End { fence, ending: Ok(Finished { result, then: None }) }).0);
    }
    assert!(!apply(Command::DeleteTrace { by: by(), trace }).0);
}

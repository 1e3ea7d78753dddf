//! A published run as queries see it: its summaries, and a way back to its detail.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{OptionFuture, try_join_all};
use ripplecast_api::{ApiError, RunId, RunState, RunSummary};
use ripplecast_control::{Catalogue, Run, Trace};
use ripplecast_memo::Bounded;
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_schedule::Link;
use ripplecast_sim::loss::LossTable;
use ripplecast_sim::reshape::Reshape;
use ripplecast_sim::{
    Checkpoint, Model, Outline, Read, Replayer, Scenario, SimError, Source, Task, Unmended,
    Variants,
};
use ripplecast_store::{BlobRef, CacheKey, Owner};
use ripplecast_tile::{GraphPlan, WindowId};
use ripplecast_trace::{Nanos, ServerId};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use super::record::{self, Manifest, Publication, Stretch, TaskId};
use super::{Keepers, Spec, failure, source_failure, stopping};
use crate::build::{self, Graph};
use crate::{Server, reshaped, upgrade};

const RUNS_KEPT_OPEN: usize = 16;
/// Of runs with many steps, only so many as fit into this part of `--memory`, or else two.
const OPEN_PART: u64 = 16;
/// A checkpoint that is slow to come is not worth waiting for: an earlier one will do.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(1);

pub struct PublishedRun {
    pub id: RunId,
    /// What caches know it by, since another history of the catalogue gives `id` to another run.
    pub key: u64,
    pub graph: Arc<Graph>,
    pub scenario: Scenario,
    pub summary: RunSummary,
    pub outline: Arc<Outline>,
    /// In order, covering every window.
    pub stretches: Vec<Stretch>,
    /// Whether its model or its graph has been replaced, so that it gives no detail.
    pub is_former: bool,
    /// The graph's plan, with the run's own costs.
    plan: Arc<GraphPlan>,
    variant_steps: Option<BlobRef>,
    pub(super) tally: Option<BlobRef>,
    pub(super) recorded: Vec<(Range<u32>, BlobRef)>,
}

/// By their keys, and whether they are former ones.
type Recent = Bounded<(u64, bool), Arc<PublishedRun>, RUNS_KEPT_OPEN>;

/// Whether a published run's model or graph has been replaced.
pub(crate) fn is_former(catalogue: &Catalogue, run: &Run) -> bool {
    let is_replaced =
        |trace: &Trace| build::is_outdated(trace) || run.generation != trace.generation();
    record::is_outdated(&run.result)
        || catalogue.trace(run.trace).is_ok_and(|trace| is_replaced(trace))
}

/// Opens a run that this server's copy of the catalogue shows as published.
pub async fn open(server: &Arc<Server>, id: RunId) -> Result<Arc<PublishedRun>, ApiError> {
    open_with(server, id, true).await
}

/// Without its results it fetches no manifest, and may be good only for reading the run's work.
pub(crate) async fn open_with(
    server: &Arc<Server>,
    id: RunId,
    with_results: bool,
) -> Result<Arc<PublishedRun>, ApiError> {
    let catalogue = server.control.catalogue();
    let run = &*catalogue.run(id)?;
    match (run.state, &run.error) {
        (RunState::Published, _) => {}
        (_, Some(error)) => return Err(ApiError::conflict(format!("{id} failed: {error}"))),
        (RunState::Cancelled, _) => return Err(ApiError::conflict(format!("{id} was cancelled"))),
        _ => {
            return Err(ApiError::conflict(format!("{id} has not finished"))
                .cure(format!("`ripplecast wait {id}` waits for it")));
        }
    }
    let key = (catalogue.run_owner(id).id(), is_former(&catalogue, run));
    let recent = server.state::<Recent>();
    if let Some(run) = recent.peek(&key) {
        return Ok(run);
    }
    let read = read(server, catalogue.trace(run.trace)?, run, key, with_results).boxed();
    if !with_results {
        return read.await;
    }
    let place_bytes = (server.config.memory_bytes / OPEN_PART).div_ceil(RUNS_KEPT_OPEN as u64);
    let with_places = |run: Arc<PublishedRun>| {
        let places = size_of_val(&run.outline.phases[..]).div_ceil(place_bytes.max(1) as usize);
        (run, places.clamp(1, RUNS_KEPT_OPEN / 2))
    };
    recent.load(&key, read.map(|run| run.map(with_places))).await
}

async fn read(
    server: &Arc<Server>,
    trace: &Trace,
    run: &Run,
    (key, is_former): (u64, bool),
    with_results: bool,
) -> Result<Arc<PublishedRun>, ApiError> {
    let Publication { summary, manifest, .. } = record::publication(run)?;
    let scenario = upgrade::scenario::of_published(run)?;
    let graph = async {
        if is_former {
            return build::former_graph(server, run.trace, trace.graph_of(run).0).await;
        }
        let recorded = build::graph(server, run.trace).await?;
        match Reshape::of(&scenario.first_variant().map_err(failure)?) {
            Some(reshape) => reshaped::graph(server, &recorded, &reshape).await,
            None => Ok(recorded),
        }
    };
    let manifest =
        OptionFuture::from(with_results.then(|| record::manifest(server, manifest).boxed()));
    let (graph, manifest) = tokio::try_join!(graph.boxed(), manifest.map(Option::transpose))?;
    let Manifest { mut outline, stretches, variant_steps, tally, recorded } =
        manifest.unwrap_or_default();
    if !with_results {
        outline.phases.resize(graph.plan.phases(), Default::default());
    }
    let (plan, outline) = (Spec::of(run)?.plan(&graph.plan), Arc::new(outline));
    Ok(Arc::new(PublishedRun {
        id: run.id,
        key,
        graph,
        scenario,
        summary,
        outline,
        stretches,
        is_former,
        plan,
        variant_steps,
        tally,
        recorded,
    }))
}

impl PublishedRun {
    /// Each variant's step durations in a group. Empty for a run with one variant, and for one of release 0.5
    /// or earlier in any group but the main one.
    pub async fn variant_steps(
        &self,
        server: &Server,
        group: usize,
    ) -> Result<Vec<Vec<Nanos>>, ApiError> {
        let Some(blob) = &self.variant_steps else { return Ok(Vec::new()) };
        let all: Vec<Vec<Nanos>> = record::load_any(server, blob).await?;
        let groups = &self.graph.plan.groups;
        let first = groups[..group].iter().map(|it| it.steps.len()).sum::<usize>();
        let own =
            all.iter().map(|it| Some(it.get(first..first + groups[group].steps.len())?.to_vec()));
        Ok(Option::from_iter(own).unwrap_or_default())
    }

    /// Fails if the run keeps only its summaries.
    pub fn check_detail(&self, server: &Server) -> Result<(), ApiError> {
        if self.is_former {
            let trace = server.control.catalogue().trace(self.graph.trace)?.clone();
            if let Some(ApiError { cause, cure, .. }) = crate::upgrade::failure(&trace) {
                let cause = format!(
                    "{} keeps only its summaries, since its trace could not be built again: {cause}",
                    self.id
                );
                return Err(ApiError { cure, ..ApiError::conflict(cause) });
            }
            let cause = format!(
                "{} is from an earlier release or graph, whose timeline this one does not give \
                 again, and keeps only its summaries",
                self.id
            );
            let again = [vec![trace.name.clone()], self.scenario.words()].concat().join(" ");
            return Err(ApiError::conflict(cause)
                .cure(format!("`ripplecast run {again}` makes a new run, which gives detail")));
        }
        Ok(())
    }

    /// Must be called on the server's runtime. The replayer's own calls block, so must not be.
    pub fn replayer(self: &Arc<Self>, server: &Arc<Server>) -> Result<Replayer, ApiError> {
        self.check_detail(server)?;
        let source = |model: &Arc<Model>| {
            let (server, run, model) = (server.clone(), self.clone(), model.clone());
            Arc::new(ClusterSource { server, run, model, runtime: Handle::current() }) as _
        };
        Replayer::with_source(self.plan.clone(), &self.scenario, self.outline.clone(), source)
            .map_err(failure)
    }
}

/// Asks a server for the checkpoints of some partitions. Any that it lacks are left out.
#[derive(Serialize, Deserialize)]
struct Checkpoints {
    owner: Owner,
    task: TaskId,
    window: WindowId,
    partitions: Vec<u32>,
}

impl Request for Checkpoints {
    const NAME: &'static str = "run.checkpoints";
    const LANE: Lane = Lane::Bulk;
    type Reply = Vec<Payload>;
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, Checkpoints { owner, task, window, partitions }| async move {
        let keys: Vec<CacheKey> =
            partitions.iter().map(|&p| task.checkpoint_key(window, p)).collect();
        let read = move || {
            keys.into_iter()
                .filter_map(|key| server.store.cache().get(owner, key).map(Payload))
                .collect()
        };
        crate::priority::spawn_blocking(read).await.unwrap_or_default()
    });
}

struct ClusterSource {
    server: Arc<Server>,
    run: Arc<PublishedRun>,
    model: Arc<Model>,
    runtime: Handle,
}

impl ClusterSource {
    async fn checkpoint_parts(&self, window: WindowId) -> Option<Vec<Checkpoint>> {
        let stretches = &self.run.stretches;
        let at = stretches.partition_point(|stretch| stretch.windows.end < window.0);
        let Stretch { windows, end, servers, task, offset, owner, .. } = stretches.get(at)?;
        if windows.end == window.0 {
            return Some(vec![end.as_ref()?.load_published(&self.server).await?]);
        }
        if !Task::is_checkpoint(&self.model, window) {
            return None;
        }
        let mut holders: BTreeMap<ServerId, Vec<u32>> = BTreeMap::new();
        (0..).zip(servers).for_each(|(at, &server)| holders.entry(server).or_default().push(at));
        let catalogue = self.server.control.catalogue();
        let link = |holder| self.server.net.health(|health, now| health.link(now, holder));
        if !holders.keys().all(|&holder| catalogue.is_at_work(holder) && link(holder) < Link::Slow)
        {
            return None;
        }
        let ask = |(holder, partitions)| async move {
            let request = Checkpoints { owner: *owner, task: *task, window, partitions };
            let net = &self.server.net;
            net.call(holder, &request, CHECKPOINT_TIMEOUT)
                .await
                .inspect_err(|_| net.check_on(holder))
        };
        let parts = try_join_all(holders.into_iter().map(ask)).await.ok()?;
        let part =
            |Payload(bytes)| Some(record::decode::<Checkpoint>(&bytes).ok()?.later(&[*offset]));
        parts.into_iter().flatten().map(part).collect()
    }
}

impl Source for ClusterSource {
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError> {
        stopping::wait(&self.runtime, self.run.graph.fetch(&self.server, read))
            .map_err(source_failure)
    }

    fn table_of(&self, work: &Unmended) -> Result<Option<Arc<LossTable>>, SimError> {
        let keepers =
            Keepers::of_work(&self.server, &self.run.graph, Owner::Run(self.run.key), work);
        Ok(stopping::wait(&self.runtime, keepers.load_for_mends()).map(Arc::new))
    }

    fn checkpoint(&self, window: WindowId) -> Option<Checkpoint> {
        let mut parts = stopping::wait(&self.runtime, self.checkpoint_parts(window))?.into_iter();
        let mut whole = parts.next()?;
        parts.for_each(|part| whole.merge(part));
        whole.is_whole(&self.run.graph.plan).then_some(whole)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_at_one_time_open_a_run_once() {
    use ripplecast_synth::{Pattern, Spec};

    let (folder, spec) = (tempfile::tempdir().unwrap(), Spec::new(Pattern::Ocean, 4, 4, 1));
    let (server, trace) = crate::testing::server_with(folder.path(), &spec).await;
    server.control.until(|all| all.traces[&trace.id].summary.clone()).await;
    server.state::<Recent>().retain(|_| false);
    let all =
        try_join_all((0..8).map(|_| open(&server, trace.recorded_run.unwrap()))).await.unwrap();
    assert!(all.iter().all(|run| Arc::ptr_eq(run, &all[0])));
    server.stop().await;
}

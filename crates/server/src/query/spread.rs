//! Has a question's task done by the servers that hold its tiles, and merges what they send back.
//!
//! The scheduler that hands out runs hands out its [shares](super::shares), with backups. Many go
//! through the leaders of teams. What nobody else will do, the server that was asked does with the
//! memory that it holds already, so servers never wait for each other in a circle.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use ripplecast_api::{ApiError, ErrorKind, RunId};
use ripplecast_blame::flights::ListName;
use ripplecast_blame::{Cluster, Outcome, Pending, Task};
use ripplecast_net::{Lane, Payload, Request, claim};
use ripplecast_schedule::{Scheduler, Sizes, Spread, Window, WorkerGroup};
use ripplecast_sim::loss::{Band, CellsKey, Cohort, CohortCells, Homes, PackedCells};
use ripplecast_store::Owner;
use ripplecast_trace::ServerId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::desk::{Desk, Work};
use super::exchange::{self, Kept};
use super::opened::Opened;
use super::shares::{self, Share};
use super::{cells, copies, route};
use crate::Server;
use crate::calls::NO_TIMEOUT;
use crate::dispatch::Dispatcher;
use crate::run::{source_failure, stopping};

/// Each of the scheduler's tasks is one share.
const ONE_SHARE: Sizes = Sizes { least: 1, most: 1, longest_segment: u64::MAX };

/// Sending a share's tiles takes so long, and keeps their holder from its own shares meanwhile. So a share goes
/// to a server that lacks them only that much later.
const MOVING_NS_AN_EVENT: u64 = 100;

/// Asks for the encoded [`Outcome`] of an encoded [`Task`].
#[derive(Serialize, Deserialize)]
struct Perform {
    run: RunId,
    /// Of a catalogue in which the run is published.
    version: u64,
    task: Payload,
    /// Whether to hand it out to a team.
    as_leader: bool,
    /// Whether it is one of the loss table's passes.
    is_of_table: bool,
    /// See [`Opened::mender`].
    mender: Owner,
}

impl Request for Perform {
    const NAME: &'static str = "query.perform";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Payload, ApiError>;

    fn phase(&self) -> &'static str {
        if self.is_of_table { "query.table" } else { Self::NAME }
    }
}

/// The lists that measuring flights leaves on each server.
#[derive(Clone, Serialize, Deserialize)]
struct PathLists;

impl Kept for PathLists {
    const NAME: &'static str = "flights.get-lists";
    type Name = ListName;

    fn here(&self, server: &Server, name: &ListName) -> Option<Vec<Bytes>> {
        Some(vec![Desk::of(server).cache.list(name)?])
    }
}

pub(super) fn register(server: &Arc<Server>) {
    exchange::serve::<PathLists>(server);
    server.handle(
        |server, _, Perform { run, version, task, as_leader, is_of_table, mender }| async move {
            let mut opened = match is_of_table {
                true => Opened::for_table(&server, run, version).await?,
                false => Opened::for_peer(&server, run, version).await?,
            };
            opened.mender = mender;
            let gathering = Gathering { opened: Arc::new(opened), has_memory: false };
            if !as_leader {
                return gathering.here(task.0).await.map(Payload);
            }
            let task = blocking(move || decode(&task.0)).await?;
            let shares = shares::of_holders(&gathering.opened.run.graph, &task);
            let outcome = gathering.hand_out(&task, shares, false).await?;
            blocking(move || Ok(Payload(encode(&outcome)))).await
        },
    );
}

/// The cluster, as the work of an admitted question sees it.
pub(super) struct Holders(pub Arc<Opened>);

impl Cluster for Holders {
    fn start(&self, task: Task) -> Pending<'static, Outcome> {
        let (runtime, gathering) =
            (self.0.runtime.clone(), Gathering { opened: self.0.clone(), has_memory: true });
        let outcome = AbortOnDropHandle::new(runtime.spawn(claim::inherit(async move {
            let shares = shares::of_holders(&gathering.opened.run.graph, &task);
            let teams = shares::of_teams(&shares);
            let has_teams = teams.is_some();
            let outcome = gathering.hand_out(&task, teams.unwrap_or(shares), has_teams);
            gathering.timed("gathered", &task, outcome).await
        })));
        Box::new(move || {
            let outcome = stopping::wait(&runtime, outcome).map_err(ApiError::internal);
            outcome.flatten().map_err(|error| source_failure(error).into())
        })
    }

    fn server(&self) -> ServerId {
        self.0.server.id
    }

    fn homes(&self) -> Homes {
        cells::homes(&self.0.run.graph)
    }

    fn cells(&self, key: CellsKey, bands: &[&Band], cohort: &Cohort) -> Vec<Option<PackedCells>> {
        let Opened { server, run, runtime, .. } = &*self.0;
        stopping::wait(runtime, cells::fetch((server, &run.graph), key, (bands, cohort)))
    }

    fn lists(&self, wanted: Vec<(ListName, ServerId)>) -> Vec<Option<Bytes>> {
        let Opened { server, run, runtime, .. } = &*self.0;
        let all = stopping::wait(runtime, exchange::fetch((server, &run.graph), PathLists, wanted));
        all.into_iter().map(|chunks| chunks?.pop()).collect()
    }

    fn save_cells(&self, name: [u8; 16], all: CohortCells) {
        cells::save(&self.0.server, &self.0.run.graph, name, all);
    }

    fn load_cells(&self, name: [u8; 16]) -> CohortCells {
        cells::load(&self.0.server, &self.0.run.graph, name).unwrap_or_default()
    }
}

struct Gathering {
    opened: Arc<Opened>,
    /// Whether this server has admitted the question, and so has room for one share at a time.
    has_memory: bool,
}

/// What became of one try at a share.
enum News<'a> {
    Ended(Result<Bytes, ApiError>),
    /// Its server has fallen silent. It may still answer.
    Silence(BoxFuture<'a, Result<Bytes, ApiError>>),
}

impl Gathering {
    /// Logs how long the work on a task takes.
    fn timed<F: Future>(
        &self,
        what: &'static str,
        task: &Task,
        work: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let (run, pass, parts) = (self.opened.run.id, task.name(), task.parts().len());
        let begun = Instant::now();
        work.inspect(move |_| {
            tracing::debug!(target: "table", %run, pass, parts, took = ?begun.elapsed(), "{what}");
        })
    }

    /// Does an encoded task, unless it is known or under way already.
    async fn here(&self, task: Bytes) -> Result<Bytes, ApiError> {
        let encoded = task.clone();
        let identify =
            move |own: Task| (blake3::hash(&own.identity().map_or(task, |it| encode(&it))), own);
        let (question, task) = blocking(move || decode(&encoded).map(identify)).await?;
        let plan = &self.opened.summary.plan;
        let events = task.events(plan);
        let bytes =
            if self.has_memory { 0 } else { task.bytes(plan, self.opened.server.config.threads) };
        let own = task.clone();
        let perform = move |opened: &Opened, run: super::desk::MaybeRun| {
            let outcome = encode(&run?.perform(own, Some(opened))?);
            Ok((outcome.clone(), outcome.len()))
        };
        self.timed(
            "did a share",
            &task,
            self.opened.once(question, Work::Task { events, bytes }, perform),
        )
        .await
    }

    fn try_on(
        &self,
        to: ServerId,
        task: Task,
        is_team: bool,
    ) -> BoxFuture<'_, Result<Bytes, ApiError>> {
        let (server, run) = (&self.opened.server, self.opened.run.id);
        Box::pin(async move {
            match (to == server.id, is_team) {
                (true, false) => self.here(encode(&task)).await,
                (true, true) => {
                    let shares = shares::of_holders(&self.opened.run.graph, &task);
                    Ok(encode(&self.hand_out(&task, shares, false).await?))
                }
                (false, as_leader) => {
                    let is_of_table = task.table_pass().is_some();
                    let (version, task) =
                        (server.control.catalogue().version, Payload(encode(&task)));
                    let mender = self.opened.mender;
                    let request = Perform { run, version, task, as_leader, is_of_table, mender };
                    Ok(server.net.call(to, &request, NO_TIMEOUT).await??.0)
                }
            }
        })
    }

    /// The merged outcomes of the task's shares, which may be those of teams.
    async fn hand_out(
        &self,
        task: &Task,
        mut shares: Vec<Share>,
        are_teams: bool,
    ) -> Result<Outcome, ApiError> {
        let (server, plan) = (&self.opened.server, &self.opened.summary.plan);
        if !are_teams {
            let seconds = shares.iter().flat_map(|share| &share.servers[1..]).copied().collect();
            let ready = copies::confirmed(server, &self.opened.run.graph, seconds).await;
            for Share { servers, .. } in &mut shares {
                let first = servers[0];
                servers.retain(|id| *id == first || ready.contains(id));
            }
        }
        let mut order = Vec::from_iter(0..shares.len());
        order.sort_by_key(|&at| shares[at].servers[0]);
        let sorted = Vec::from_iter(order.iter().map(|&at| &shares[at]));
        let groups = |failed: &BTreeSet<ServerId>| {
            let fit =
                shares::groups(&sorted, |id| !failed.contains(&id) && route::is_fit(server, id));
            let alone =
                WorkerGroup { servers: vec![server.id], home: 0..0, copies: vec![], slots: 1 };
            if fit.is_empty() { vec![alone] } else { fit }
        };
        let window = |own: &&Share| Window { events: own.events.max(1), starts_segment: true };
        let windows = Vec::from_iter(sorted.iter().map(window));
        let mut failed = BTreeSet::new();
        let mut workers = groups(&failed);
        let mut tasks = Dispatcher::new(Scheduler::new(&windows, &[], ONE_SHARE, workers.clone()));
        let events = task.events(plan) / shares.len().max(1) as u64;
        tasks.scheduler.handle_cost_of_moves(Duration::from_nanos(events * MOVING_NS_AN_EVENT));
        let (mut all, mut merged, mut early) = (Outcome::default(), 0, BTreeMap::new());
        while merged < shares.len() {
            while let Some(own) = tasks.poll_start(drop) {
                let at = order[own.windows.start as usize];
                if at < merged || early.contains_key(&at) {
                    tasks.succeed(own.id);
                    continue;
                }
                let to = match own.spread {
                    Spread::Group(group) => workers[group].servers[0],
                    Spread::Server(_) | Spread::Partition(_) => server.id,
                };
                let mut call =
                    self.try_on(to, task.only(plan, shares[at].parts.clone()), are_teams);
                tasks.send(own.id, (own.id, at), async move {
                    tokio::select! {
                        biased;
                        reply = &mut call => (at, to, News::Ended(reply)),
                        () = route::silence(server, to) => (at, to, News::Silence(call)),
                    }
                });
            }
            let Some((id, (at, from, what))) = tasks.next().await else { continue };
            let is_last_try = at >= merged
                && !early.contains_key(&at)
                && tasks.notes().all(|&(other, share)| other == id || share != at);
            match what {
                News::Ended(Ok(outcome)) => {
                    tasks.succeed(id);
                    early.extend((at >= merged).then_some((at, outcome)));
                    while let Some(next) = early.remove(&merged) {
                        let merge = move || decode(&next).map(|next| (all.merge(next), all).1);
                        (all, merged) = (blocking(merge).await?, merged + 1);
                    }
                }
                News::Ended(Err(error)) if error.kind == ErrorKind::Invalid => return Err(error),
                // This server is the last resort, once it has the memory or has no more choice.
                News::Ended(Err(error))
                    if from == server.id
                        && is_last_try
                        && (self.has_memory || failed.contains(&from)) =>
                {
                    return Err(error);
                }
                failure => {
                    let error = match failure {
                        News::Ended(reply) => reply.err(),
                        News::Silence(call) => {
                            tasks.listen(id, call.map(move |reply| (at, from, News::Ended(reply))));
                            None
                        }
                    };
                    tracing::info!(server = %from, ?error, "a share of a question goes elsewhere");
                    failed.extend(error.map(|_| from));
                    workers = groups(&failed);
                    tasks.scheduler.handle_groups(workers.clone());
                    tasks.fail(id);
                }
            }
        }
        Ok(all)
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
) -> Result<T, ApiError> {
    crate::priority::spawn_blocking(work).await.map_err(ApiError::internal)?
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("tasks and outcomes serialise").into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ApiError> {
    postcard::from_bytes(bytes).map_err(ApiError::internal)
}

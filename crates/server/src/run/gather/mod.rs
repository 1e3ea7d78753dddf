//! Gets the totals of a run's stretches from the servers that simulated them, added up in a tree.
//!
//! Totals have every rank, so they are far larger than the rest of a run, and no run makes them
//! durable. A server has them in its cache, or simulates the windows again and checks their digests.
//! Any server gives the same sums, so a late one is replaced.

mod columns;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use ripplecast_api::{ApiError, RunId};
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_schedule::Limits;
use ripplecast_sim::{Rerun, Shift, SimError, Totals, TotalsPlan};
use ripplecast_store::{CacheKey, Owner};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use self::columns::Columns;
use super::ahead::Ahead;
use super::record::{self, Stretch, Sums};
use super::{PublishedRun, failure, stopping};
use crate::Server;
use crate::calls::Until;

const KIND: u32 = u32::from_be_bytes(*b"totl");
/// With more holders than this, some of them add up the others' sums.
const FAN_IN: usize = 4;
/// A question waits no longer for its totals to be cached, since that disk may hang.
const PUT_WAIT: std::time::Duration = std::time::Duration::from_millis(100);

/// A task's totals, as its head caches them.
pub(super) enum Cached {
    Whole(Totals),
    /// What they have more than those of the run as recorded.
    Difference(Totals, Vec<Shift>),
}

/// An as-recorded run's are kept under its trace, so the key names the run that simulated them.
fn name(server: &Server, stretch: &Stretch, run: RunId) -> (Owner, u64) {
    let own = || server.control.catalogue().run_owner(run).id();
    (
        stretch.owner,
        if matches!(stretch.totals, Sums::Simulated) && stretch.task.run != 0 {
            stretch.task.run
        } else {
            own()
        },
    )
}

fn key(b: u64, windows: &Range<u32>) -> CacheKey {
    CacheKey { kind: KIND, a: u64::from(windows.start) << 32 | u64::from(windows.end), b }
}

impl Cached {
    /// They only save time, so a full disk is no error. It writes to the disk.
    pub fn put(&self, server: &Server, (owner, run): (Owner, u64), windows: &Range<u32>) {
        let entry: Entry = match self {
            Self::Whole(totals) => (Columns::of(totals), None),
            Self::Difference(totals, shifts) => (Columns::of(totals), Some(shifts.clone())),
        };
        server.store.cache().put(owner, key(run, windows), &record::encode(&entry)).ok();
    }
}

/// The same in the cache. Only a difference has shifts.
type Entry = (Columns, Option<Vec<Shift>>);

fn cached(server: &Server, (owner, run): (Owner, u64), windows: &Range<u32>) -> Option<Entry> {
    record::decode(&server.store.cache().get(owner, key(run, windows))?).ok()
}

/// Asks for the sum of some stretches' totals.
#[derive(Clone, Serialize, Deserialize)]
struct Gather {
    run: RunId,
    version: u64,
    with_heat: bool,
    /// By the server that should give them.
    shares: Vec<(ServerId, Vec<Stretch>)>,
}

impl Request for Gather {
    const NAME: &'static str = "run.gather_totals";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Payload, ApiError>;
}

/// A server simulates for one request at a time. It reserves no memory, since the question that
/// waits for it may hold that.
#[derive(Default)]
struct Turn(Arc<tokio::sync::Mutex<()>>);

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, request: Gather| async move {
        let sum = request.sum(&server).await?;
        Ok(Payload(server.compute(move || record::encode(&sum)).await))
    });
}

/// The sum of the totals of some stretches that have none stored.
pub(super) async fn gather(
    server: &Arc<Server>,
    run: &PublishedRun,
    stretches: Vec<Stretch>,
    with_heat: bool,
) -> Result<Totals, ApiError> {
    let (catalogue, mut shares) = (server.control.catalogue(), BTreeMap::<_, Vec<_>>::new());
    for stretch in stretches {
        let row = run.graph.placement.rows_in(&stretch.windows).first();
        let holders = row.into_iter().flat_map(|row| &row.cells[0].holders);
        let holder = stretch
            .holder()
            .into_iter()
            .chain(holders.copied())
            .find(|&id| catalogue.is_at_work(id));
        shares.entry(holder.unwrap_or(server.id)).or_default().push(stretch);
    }
    let shares = shares.into_iter().collect();
    let sum =
        Gather { run: run.id, version: catalogue.version, with_heat, shares }.sum(server).await?;
    Ok(server.compute(move || sum.into_totals()).await)
}

impl Gather {
    fn sum<'a>(&'a self, server: &'a Arc<Server>) -> BoxFuture<'a, Result<Columns, ApiError>> {
        let part = move |shares: &[(ServerId, Vec<Stretch>)]| {
            let part = Self { shares: shares.to_vec(), ..*self };
            async move { part.at_first_holder(server).await }
        };
        let size = self.shares.len().div_ceil(FAN_IN).max(1);
        let parts = FuturesUnordered::from_iter(self.shares.chunks(size).map(part));
        let add =
            async |mut sum: Columns, part| Ok(server.compute(move || (sum.add(part), sum).1).await);
        parts.try_fold(Columns::default(), add).boxed()
    }

    /// If that server fails or is slow to answer pings, this one stands in.
    async fn at_first_holder(mut self, server: &Arc<Server>) -> Result<Columns, ApiError> {
        let holder = self.shares[0].0;
        if holder != server.id {
            match server.call(holder, &self, Until::SlowOrSilent(Limits { leniency: 0 })).await {
                Ok(Ok(Payload(sum))) => return server.compute(move || record::decode(&sum)).await,
                Ok(Err(error)) if !error.is_transient() => return Err(error),
                _ => {}
            }
        }
        self.shares[0].0 = server.id;
        if self.shares.len() > 1 { self.sum(server).await } else { self.here(server).await }
    }

    async fn here(mut self, server: &Arc<Server>) -> Result<Columns, ApiError> {
        let (server, runtime, over) = (server.clone(), Handle::current(), CancellationToken::new());
        let (_until_dropped, stretches) = (over.clone().drop_guard(), self.shares.swap_remove(0).1);
        let turn = server.state::<Turn>().0.clone().lock_owned().await;
        let threads = ("totals", server.config.threads.max(1));
        let work = move || {
            let (_turn, _runtime) = (turn, runtime.enter());
            let mut sum = Columns::default();
            let mut take = |mut part: Columns| {
                if !self.with_heat {
                    part.rest.heat.clear();
                }
                sum.add(part);
            };
            for stretch in &stretches {
                // A server that has them cached need not fetch the run's manifest.
                if let Some((totals, None)) =
                    cached(&server, name(&server, stretch, self.run), &stretch.windows)
                {
                    take(totals);
                    continue;
                }
                let open = async {
                    server.control.reach(self.version).await?;
                    super::open(&server, self.run).await
                };
                take(Columns::of(&stopping::wait(&runtime, open)?.totals_here(&server, stretch)?));
            }
            Ok(sum)
        };
        let work = move || stopping::on_own_threads(threads, move || over.is_cancelled(), work);
        let work = ripplecast_net::claim::inherit_blocking(work);
        tokio::task::spawn_blocking(work).await.map_err(ApiError::internal)?
    }
}

impl PublishedRun {
    /// The totals of one of its stretches, from this server's cache or by simulating. It blocks, and
    /// uses rayon's current pool.
    pub fn totals_here(
        self: &Arc<Self>,
        server: &Arc<Server>,
        stretch: &Stretch,
    ) -> Result<Totals, ApiError> {
        let (name, windows) = (name(server, stretch, self.id), stretch.windows.clone());
        let difference = match cached(server, name, &windows) {
            Some((totals, None)) => return Ok(totals.into_totals()),
            Some((totals, Some(shifts))) => {
                vec![totals.into_totals(), Shift::totals(&shifts, &self.graph.plan)]
            }
            None if matches!(stretch.totals, Sums::AsRecorded) => Vec::new(),
            None => {
                let totals = self.simulated(server, vec![(windows.clone(), false)])?;
                let (own, entry) =
                    (server.clone(), record::encode(&(Columns::of(&totals), None::<Vec<Shift>>)));
                let runtime = Handle::current();
                let put = crate::priority::spawn_blocking(move || {
                    own.store.cache().put(name.0, key(name.1, &windows), &entry)
                });
                stopping::wait(&runtime, async { _ = tokio::time::timeout(PUT_WAIT, put).await });
                return Ok(totals);
            }
        };
        let recorded = stopping::wait(&Handle::current(), self.recorded_run(server))?;
        let own =
            Vec::from_iter(recorded.stretches.iter().filter(|it| it.holder() == Some(server.id)));
        let plan = TotalsPlan::new(windows, own.iter().map(|it| it.windows.clone()));
        let mut sum =
            Totals::sum(difference.into_iter().chain([recorded.simulated(server, plan.replayed)?]));
        for at in plan.stored {
            sum = Totals::sum([sum, recorded.totals_here(server, own[at])?]);
        }
        Ok(sum)
    }

    /// The sum of some windows' totals, each taken off if it says so.
    pub(super) fn simulated(
        self: &Arc<Self>,
        server: &Arc<Server>,
        windows: Vec<(Range<u32>, bool)>,
    ) -> Result<Totals, ApiError> {
        let sum = parking_lot::Mutex::new(Totals::default());
        let add = |part| {
            let mut sum = sum.lock();
            *sum = Totals::sum([std::mem::take(&mut *sum), part]);
            Ok::<_, SimError>(())
        };
        if !windows.is_empty() {
            let reruns = Vec::from_iter(windows.into_iter().map(Rerun::whole));
            let ahead = |source| {
                Arc::new(Ahead {
                    source,
                    server: server.clone(),
                    graph: self.graph.clone(),
                    runtime: Handle::current(),
                    windows: reruns.iter().map(|own| own.windows.clone()).collect(),
                    fetched: Default::default(),
                }) as _
            };
            let replayer = self.replayer(server)?;
            // It reads the windows in an order of its own.
            replayer.measure_mends().map_err(failure)?;
            replayer.through(ahead).rerun(&reruns, add).map_err(failure)?;
        }
        Ok(sum.into_inner())
    }
}

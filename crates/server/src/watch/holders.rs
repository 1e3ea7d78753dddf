//! Has the holders of a running job's chunks read their own ranks, so that only the results travel.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use ripplecast_api::{ApiError, TraceId};
use ripplecast_control::Trace;
use ripplecast_excerpt::{Error, Job, KnownNotes, Result, Walks};
use ripplecast_graph::RankSteps;
use ripplecast_net::{Lane, Request};
use ripplecast_store::{Arrived, Owner};
use ripplecast_trace::RankId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::crew;
use super::disk::Disk;
use crate::Server;
use crate::run::stopping;

/// A holder is asked for about so many events at a time.
const SHARE_EVENTS: u64 = 2 << 20;
const SHARES_AT_ONCE: usize = 64;
/// Behind users' work, and ahead of the looks that wait for it.
const READ_PRIORITY: i32 = 7;
const KEPT_FOR: Duration = Duration::from_secs(300);

/// What a holder does with some ranks.
pub(super) trait Task: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    const NAME: &'static str;
    type Done: Serialize + DeserializeOwned + Send + 'static;

    /// About how many events it reads of each rank.
    fn rank_events(&self) -> u64;

    fn run(&self, job: &dyn Job, ranks: &[RankId], known: &KnownNotes) -> Result<Self::Done>;
}

/// How a job's chunks are read.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Reading {
    #[default]
    Marked,
    /// The same from their start, since messages cross its steps.
    Walked,
    /// From their start, and with these steps of each rank.
    Labelled(Vec<RankSteps>),
}

impl Reading {
    pub fn of(&self, ranks: &[RankId]) -> Self {
        let Self::Labelled(all) = self else { return self.clone() };
        Self::Labelled(ranks.iter().map(|rank| all[rank.index()].clone()).collect())
    }
}

#[derive(Serialize, Deserialize)]
struct Share<T> {
    chunks_of: TraceId,
    /// Ascending.
    ranks: Vec<RankId>,
    /// Of those ranks.
    reading: Reading,
    task: T,
}

impl<T: Task> Request for Share<T> {
    const NAME: &'static str = T::NAME;
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<T::Done>;
}

/// What a server keeps of the jobs that it has lately read, each with when it last did.
#[derive(Default)]
struct Caches(Mutex<BTreeMap<TraceId, (Instant, Arc<Cache>)>>);

#[derive(Default)]
struct Cache {
    known: KnownNotes,
    walks: Walks,
}

/// Each kind of task has its own, so that no tally waits behind cuts.
struct Places<T>(OnceLock<Semaphore>, std::marker::PhantomData<T>);

impl<T> Default for Places<T> {
    fn default() -> Self {
        Self(OnceLock::new(), std::marker::PhantomData)
    }
}

pub(super) fn register<T: Task>(server: &Arc<Server>) {
    server.handle(|server, _, request: Share<T>| async move {
        match server.state::<Disk>().hangs() {
            true => Err(hung(&server)),
            false => request.answer(&server).await,
        }
    });
}

pub(super) async fn keep_forgetting(server: Arc<Server>) {
    loop {
        sleep(KEPT_FOR / 5).await;
        let catalogue = server.control.catalogue();
        server.state::<Caches>().0.lock().retain(|&trace, (read, _)| {
            read.elapsed() < KEPT_FOR && catalogue.trace(trace).is_ok_and(|it| it.is_open())
        });
    }
}

fn cache(server: &Server, trace: TraceId) -> Arc<Cache> {
    let (caches, now) = (server.state::<Caches>(), Instant::now());
    let mut caches = caches.0.lock();
    let (read, cache) = caches.entry(trace).or_insert_with(|| (now, Arc::default()));
    *read = now;
    cache.clone()
}

pub(super) fn unavailable(error: impl Into<ApiError>) -> Error {
    Error::Unavailable(error.into().cause)
}

/// An open trace's chunks, from this server's disk or else from their holders.
pub(super) struct Arrivals {
    server: Arc<Server>,
    chunks_of: TraceId,
    owner: Owner,
    runtime: Handle,
    /// Some ranks, ascending, with their last chunks. Others are listed when they are asked about.
    listed: Option<(Vec<RankId>, Arrived)>,
}

impl Arrivals {
    pub fn of(server: &Arc<Server>, chunks_of: TraceId) -> Self {
        let (server, owner) = (server.clone(), Owner::Trace(chunks_of.0));
        Self { server, chunks_of, owner, runtime: Handle::current(), listed: None }
    }

    /// Some ranks, with the `reading` of just those. It may block.
    pub fn read_as(self, ranks: &[RankId], reading: Reading) -> Box<dyn Job> {
        let (cache, ranks) = (cache(&self.server, self.chunks_of), ranks.iter().copied());
        match reading {
            Reading::Marked => Box::new(self),
            Reading::Walked => Box::new(cache.walks.over(self, ranks.map(|rank| (rank, None)))),
            Reading::Labelled(steps) => {
                Box::new(cache.walks.over(self, ranks.zip(steps.into_iter().map(Some))))
            }
        }
    }
}

impl Job for Arrivals {
    fn chunks(&self, rank: RankId) -> Result<u32> {
        match &self.listed {
            Some((ranks, last)) if ranks.binary_search(&rank).is_ok() => Ok(last.count(rank)),
            _ => stopping::wait(&self.runtime, self.server.store.arrived(self.owner, &[rank], 1))
                .map(|last| last.count(rank))
                .map_err(unavailable),
        }
    }

    fn chunk(&self, rank: RankId, number: u32) -> Result<Option<Bytes>> {
        let store = &self.server.store;
        match self.server.state::<Disk>().read(|| store.arrived_here(self.owner, rank, number)) {
            None => stopping::wait(&self.runtime, store.arrived_chunk(self.owner, rank, number))
                .map_err(unavailable),
            here => Ok(here),
        }
    }
}

fn hung(server: &Server) -> Error {
    Error::Unavailable(format!("the disk of server {} hangs", server.id))
}

/// Runs `work` on threads of its own with a lower priority, and tells it to stop when the caller leaves.
/// It fails if the disk begins to hang meanwhile.
pub(super) async fn in_background<T: Send + 'static>(
    server: &Server,
    (threads, priority): (usize, i32),
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    struct Leaving(Arc<AtomicBool>);
    impl Drop for Leaving {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let leaving = Leaving(Arc::default());
    let has_left = leaving.0.clone();
    let task = async {
        tokio::task::spawn_blocking(ripplecast_net::claim::inherit_blocking(move || {
            let has_left = move || has_left.load(Relaxed);
            stopping::on_own_threads(("watch", threads), has_left, || {
                rayon::broadcast(|_| crate::start::lower_priority(priority));
                Ok(work())
            })
        }))
        .await
    };
    let disk = server.state::<Disk>();
    tokio::select! {
        biased;
        () = disk.hang() => Err(hung(server)),
        done = task => done.map_err(ApiError::internal).flatten().map_err(unavailable)?,
    }
}

impl<T: Task> Share<T> {
    async fn answer(self, server: &Arc<Server>) -> Result<T::Done> {
        let (Self { chunks_of, ranks, reading, task }, places) =
            (self, server.state::<Places<T>>());
        let mut job = Arrivals::of(server, chunks_of);
        let last = server.store.arrived(job.owner, &ranks, 1).await.map_err(unavailable)?;
        job.listed = Some((ranks.clone(), last));
        // One that waits for a chunk from another holder leaves its core to a second.
        let places = places.0.get_or_init(|| Semaphore::new(2 * server.config.threads.max(1)));
        let (_place, cache) = (places.acquire().await, cache(server, chunks_of));
        let run = move || task.run(&*job.read_as(&ranks, reading), &ranks, &cache.known);
        in_background(server, (1, READ_PRIORITY), run).await
    }
}

/// Runs a task on all ranks, and hands `take` the results in any order.
pub(super) async fn gather<T: Task>(
    server: &Arc<Server>,
    (job, reading): (&Trace, &Reading),
    task: T,
    mut take: impl FnMut(T::Done) -> Result<()>,
) -> Result<()> {
    let (at_once, task) = ((SHARE_EVENTS / task.rank_events().max(1)).max(1) as usize, &task);
    // A rank's walk is cached where it was last read, so that must not depend on who asks.
    let readers = crew::readers(server, job, (*reading == Reading::Marked).then_some(server.id));
    let mut shares = Vec::new();
    for (holder, ranks) in readers {
        shares.extend(
            ranks.chunks(at_once).enumerate().map(|(turn, it)| (turn, holder, it.to_vec())),
        );
    }
    shares.sort_by_key(|&(turn, ..)| turn);
    let ask = |(_, holder, ranks): (usize, _, Vec<RankId>)| async move {
        let (chunks_of, reading) = (job.chunks_of, reading.of(&ranks));
        let request = Share { chunks_of, ranks, reading, task: task.clone() };
        let others = crew::other_readers(server, job, request.ranks[0], holder);
        // A holder that is only late keeps its share: when all are late, repeating it would make them later.
        let (all, hangs) = ([holder].into_iter().chain(others), server.state::<Disk>().hangs());
        let all = all.filter(|&id| !hangs || id != server.id);
        for holder in Vec::from_iter(all.take_while(|&id| id != server.id)) {
            match crew::call(server, holder, &request).await {
                None | Some(Err(Error::Unavailable(_))) => {}
                Some(reply) => return reply,
            }
        }
        request.answer(server).await
    };
    let mut all = stream::iter(shares).map(ask).buffer_unordered(SHARES_AT_ONCE).boxed();
    while let Some(done) = all.try_next().await? {
        take(done)?;
    }
    Ok(())
}

//! Gathers an excerpt of a running job. The holders of its chunks cut them, so only the excerpt travels.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ripplecast_api::{ApiError, TraceId};
use ripplecast_control::Trace;
use ripplecast_excerpt::{Error, Job, RankExcerpt, RegionNames, Result, Selection};
use ripplecast_memo::Memo;
use ripplecast_net::{Lane, Request};
use ripplecast_store::{Arrived, Owner};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::crew;
use crate::Server;
use crate::run::stopping;

/// A holder is asked for about so many events at a time.
const SHARE_EVENTS: u64 = 2 << 20;
const SHARES_AT_ONCE: usize = 32;
/// Behind users' work, and ahead of the looks that wait for it.
const CUT_PRIORITY: i32 = 7;
const NAMED_JOBS: usize = 256;

#[derive(Serialize, Deserialize)]
struct Cut {
    chunks_of: TraceId,
    selection: Selection,
    /// Ascending.
    ranks: Vec<RankId>,
}

impl Request for Cut {
    const NAME: &'static str = "watch.cut";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Vec<RankExcerpt>>;
}

struct Cutting {
    /// A cut that waits for a chunk from another holder leaves its core to a second.
    places: Semaphore,
    names: Memo<TraceId, Arc<RegionNames>>,
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, request: Cut| async move { request.answer(&server).await });
}

pub(super) fn unavailable(error: impl Into<ApiError>) -> Error {
    Error::Unavailable(error.into().cause)
}

/// An open trace's chunks, from this server's disk or else from their holders.
pub(super) struct Arrivals {
    server: Arc<Server>,
    owner: Owner,
    runtime: Handle,
    /// Some ranks, ascending, with their last chunks. Others are listed when they are asked about.
    listed: Option<(Vec<RankId>, Arrived)>,
}

impl Arrivals {
    pub fn of(server: &Arc<Server>, chunks_of: TraceId) -> Self {
        let (server, owner) = (server.clone(), Owner::Trace(chunks_of.0));
        Self { server, owner, runtime: Handle::current(), listed: None }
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
        match store.arrived_here(self.owner, rank, number) {
            None => stopping::wait(&self.runtime, store.arrived_chunk(self.owner, rank, number))
                .map_err(unavailable),
            here => Ok(here),
        }
    }
}

/// Runs `work` on threads of its own with a lower priority, and tells it to stop when the caller leaves.
pub(super) async fn in_background<T: Send + 'static>(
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
    let task = tokio::task::spawn_blocking(ripplecast_net::claim::inherit_blocking(move || {
        let has_left = move || has_left.load(Relaxed);
        stopping::on_own_threads(("watch", threads), has_left, || {
            rayon::broadcast(|_| crate::start::lower_priority(priority));
            Ok(work())
        })
    }));
    task.await.map_err(ApiError::internal).flatten().map_err(unavailable)?
}

impl Cut {
    async fn answer(self, server: &Arc<Server>) -> Result<Vec<RankExcerpt>> {
        let (Self { chunks_of, selection, ranks }, cutting) =
            (self, server.state::<OnceLock<Cutting>>());
        let Cutting { places, names } = cutting.get_or_init(|| Cutting {
            places: Semaphore::new(2 * server.config.threads.max(1)),
            names: Memo::new(NAMED_JOBS),
        });
        let Ok(names) = names.get(&chunks_of, || Ok::<_, Infallible>((Arc::default(), 1)));
        let mut job = Arrivals::of(server, chunks_of);
        let last = server.store.arrived(job.owner, &ranks, 1).await.map_err(unavailable)?;
        job.listed = Some((ranks.clone(), last));
        let _place = places.acquire().await;
        let cut = move |rank| {
            ripplecast_sim::stop::check();
            ripplecast_excerpt::cut(&job, rank, &selection, &names)
        };
        in_background((1, CUT_PRIORITY), move || ranks.into_iter().map(cut).collect()).await
    }
}

/// All ranks, in order. It gives up once they have over `most_events`.
pub(super) async fn gather(
    server: &Arc<Server>,
    job: &Trace,
    selection: &Selection,
    most_events: u64,
) -> Result<Vec<RankExcerpt>> {
    let at_once = (SHARE_EVENTS / selection.rank_events.max(1)).max(1) as usize;
    let mut shares = Vec::new();
    for (holder, ranks) in crew::readers(server, job) {
        shares.extend(
            ranks.chunks(at_once).enumerate().map(|(turn, it)| (turn, holder, it.to_vec())),
        );
    }
    shares.sort_by_key(|&(turn, ..)| turn);
    let ask = |(_, holder, ranks): (usize, _, Vec<RankId>)| async move {
        let request = Cut { chunks_of: job.chunks_of, selection: selection.clone(), ranks };
        let others = server.store.holders(Owner::Trace(job.chunks_of.0), request.ranks[0]);
        // A holder that is only late keeps its share: when all are late, repeating it would make them later.
        let holders =
            [holder].into_iter().chain(others.into_iter().filter(move |&id| id != holder));
        for holder in Vec::from_iter(holders.take_while(|&id| id != server.id)) {
            if let Some(reply) = crew::call(server, holder, &request).await {
                return reply;
            }
        }
        request.answer(server).await
    };
    let mut cut = stream::iter(shares).map(ask).buffer_unordered(SHARES_AT_ONCE);
    let (mut all, mut events) = (Vec::new(), 0);
    while let Some(ranks) = cut.try_next().await? {
        events += ranks.iter().map(|rank| rank.events).sum::<u64>();
        if events > most_events {
            return Err(Error::Unsuited("its other ranks have far more events than rank 0".into()));
        }
        all.extend(ranks);
    }
    all.sort_unstable_by_key(|own| own.rank);
    Ok(all)
}

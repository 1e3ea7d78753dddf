//! A server's part in a relay: it unpacks a slab, waits for the baton, sweeps, and hands it on.
//!
//! The next server asks for the baton long before there is one, so it takes a single trip. The saved
//! copy, which the leader tells of, is for those that could not ask or got no answer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{FutureExt, pending, try_join_all};
use futures::stream::{self, FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use ripplecast_api::{ApiError, Effort};
use ripplecast_net::{Frame, Lane, Payload, Request};
use ripplecast_sim::{Checkpoint, Model, Slab, Unpacker, stop};
use ripplecast_store::BlobRef;
use ripplecast_tile::WindowId;
use ripplecast_trace::{Nanos, ServerId};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio_util::sync::CancellationToken;

use crate::Server;
use crate::build::Graph;
use crate::calls::NO_TIMEOUT;
use crate::memory::{self, User};
use crate::run::member::{Prepared, mailboxes};
use crate::run::messages::{Address, Failure, Terms};
use crate::run::planner::window_bytes;
use crate::run::stopping::given_up;
use crate::run::{failure, record};

/// How many windows' tiles are being read while one is unpacked, counting its own.
const READ_AHEAD: usize = 3;

/// The start of a window in one pass of the attempt that a task belongs to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Place {
    pub task: Address,
    pub pass: u32,
    pub window: u32,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SweepSlab {
    pub terms: Terms,
    pub first: Place,
    pub end: u32,
    /// If it is saved already.
    pub start: Option<BlobRef>,
    /// Otherwise, whom to ask for it.
    pub after: Vec<ServerId>,
    /// A slab that turns out larger is swept in parts.
    pub most_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Swept {
    pub end: BlobRef,
    /// Apart from waiting for the baton.
    pub took: Duration,
    pub effort: Effort,
}

impl Request for SweepSlab {
    const NAME: &'static str = "run.sweep";
    const CANCELLABLE: bool = true;
    type Reply = Result<Swept, Failure>;
}

/// An encoded [`Checkpoint`].
#[derive(Clone, Serialize, Deserialize)]
enum Baton {
    Here(Payload),
    Saved(BlobRef),
}

/// It is answered once the server has the baton.
#[derive(Serialize, Deserialize)]
struct GetBaton(Place);

impl Request for GetBaton {
    const NAME: &'static str = "run.baton";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Baton;
}

#[derive(Serialize, Deserialize)]
pub(super) struct Known(pub Place, pub BlobRef);

impl Frame for Known {
    const NAME: &'static str = "run.baton_saved";
}

type Slot = watch::Sender<Option<Baton>>;

/// What a server keeps of one attempt's relays.
#[derive(Default)]
pub(in crate::run) struct Batons {
    /// By pass and window.
    held: Mutex<BTreeMap<(u32, u32), Slot>>,
    sweeping: watch::Sender<usize>,
}

impl Batons {
    fn at(&self, place: Place) -> Slot {
        self.held.lock().entry((place.pass, place.window)).or_default().clone()
    }

    async fn get(&self, place: Place) -> Baton {
        let held = self.at(place);
        let baton = held.subscribe().wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        baton.expect("the sender is held")
    }

    /// Whether sweeps need all of so many cores. The whole run waits for them, so its other work
    /// should then [give way](Self::give_way).
    pub fn fill(&self, cores: usize) -> bool {
        *self.sweeping.borrow() >= cores.max(1)
    }

    pub async fn give_way(&self, cores: usize) {
        self.sweeping.subscribe().wait_for(|&sweeps| sweeps < cores.max(1)).await.ok();
    }
}

/// Counts as a sweep until it is dropped.
struct Sweeping<'a>(&'a Batons);

impl<'a> Sweeping<'a> {
    fn new(batons: &'a Batons) -> Self {
        batons.sweeping.send_modify(|sweeps| *sweeps += 1);
        Self(batons)
    }
}

impl Drop for Sweeping<'_> {
    fn drop(&mut self) {
        self.0.sweeping.send_modify(|sweeps| *sweeps -= 1);
    }
}

pub(in crate::run) fn register(server: &Arc<Server>) {
    server.handle(|server, _, request: SweepSlab| async move {
        let (attempt, mailboxes) = mailboxes(&server, request.first.task);
        let work = async {
            let Prepared { graph, passes, .. } = attempt.prepare(&server, &request.terms).await?;
            let (model, batons) = (&passes[request.first.pass as usize], &attempt.batons);
            Ok(Sweeper { server: &server, graph, model, batons, request: &request }.run().await?)
        };
        mailboxes.over.run_until_cancelled(work).await.unwrap_or_else(|| Err(given_up().into()))
    });
    server.handle(|server, _, GetBaton(place)| async move {
        mailboxes(&server, place.task).0.batons.get(place).await
    });
    server.on_frame(|server, _, Known(place, blob)| {
        mailboxes(server, place.task).0.batons.at(place).send_replace(Some(Baton::Saved(blob)));
    });
}

/// A server unpacks ahead for no more slabs at once than it has cores, and in the order of asking.
#[derive(Default)]
struct Unpacking(OnceLock<Arc<Semaphore>>);

impl Unpacking {
    async fn take(&self, cores: usize) -> OwnedSemaphorePermit {
        let turns = self.0.get_or_init(|| Arc::new(Semaphore::new(cores.max(1))));
        turns.clone().acquire_owned().await.expect("the turns are never closed")
    }
}

/// What unpacking takes beside the slab: a window's open tiles in each variant, and as much again
/// for the tiles that are read ahead and for the window that passes the slab's limit.
fn unpacker_bytes(model: &Model) -> u64 {
    (model.variants() as u64 + 1) * window_bytes(model.plan(), false)
}

struct Sweeper<'a> {
    server: &'a Arc<Server>,
    graph: &'a Arc<Graph>,
    model: &'a Arc<Model>,
    batons: &'a Batons,
    request: &'a SweepSlab,
}

fn since(began: Instant) -> Nanos {
    Nanos(began.elapsed().as_nanos() as i64)
}

impl Sweeper<'_> {
    async fn run(&self) -> Result<Swept, ApiError> {
        let SweepSlab { ref terms, first, end, most_bytes, .. } = *self.request;
        let (began, mut effort) = (Instant::now(), Effort::default());
        let (start, mut waited) = (self.start().shared(), Duration::ZERO);
        let unpacking_bytes = most_bytes + unpacker_bytes(self.model);
        let needed = || memory::reserve(self.server, User::Run, unpacking_bytes);
        let ahead = async {
            loop {
                let ready = Instant::now();
                let spare = async {
                    let turns = self.server.state::<Unpacking>();
                    let turn = turns.take(self.server.config.threads).await;
                    (Some(turn), memory::reserve_spare(self.server, unpacking_bytes).await)
                };
                let (turn, mut held) = tokio::select! {
                    spare = spare => spare,
                    _ = start.clone() => (None, needed().await),
                };
                waited += ready.elapsed();
                let slab = self.unpack(first.window..end, None, &mut effort).await?;
                held.shrink_to(slab.bytes());
                drop(turn);
                let ready = Instant::now();
                // A slab can be unpacked again, so nobody waits for its memory while it lies idle.
                let unpacked = tokio::select! {
                    biased;
                    _ = start.clone() => Some((held, slab)),
                    () = memory::shortage(self.server) => {
                        drop((held, slab));
                        start.clone().await?;
                        None
                    }
                };
                waited += ready.elapsed();
                if let Some(unpacked) = unpacked {
                    return Ok(unpacked);
                }
            }
        };
        let ((mut held, mut slab), mut state) = tokio::try_join!(ahead, start.clone())?;
        let state = loop {
            let next = slab.windows().end;
            if !slab.windows().is_empty() {
                let swept = self.sweep(slab, state, &mut effort).await?;
                if next == end {
                    break swept;
                }
                state = Some(swept);
            }
            drop(held);
            held = needed().await;
            let known = state.as_deref().map(record::decode).transpose()?;
            slab = self.unpack(next..end, known.as_ref(), &mut effort).await?;
            if slab.windows().is_empty() {
                return Err(ApiError::internal("a slab reaches the end of its segment"));
            }
        };
        let baton = self.batons.at(Place { window: end, ..first });
        baton.send_replace(Some(Baton::Here(Payload(state.clone()))));
        drop(held);
        (effort.frames, effort.frame_bytes) = (1, state.len() as u64);
        let end = self.server.store.put(terms.owner, state).await?;
        baton.send_replace(Some(Baton::Saved(end)));
        Ok(Swept { end, took: began.elapsed() - waited, effort })
    }

    /// The encoded state that the slab begins with, unless it begins a segment.
    async fn start(&self) -> Result<Option<Bytes>, ApiError> {
        let (Self { server, model, .. }, SweepSlab { first, start, after, .. }) =
            (self, self.request);
        if model.segment_of(WindowId(first.window)).start == first.window {
            return Ok(None);
        }
        let ask = |from| async move {
            match server.net.call(from, &GetBaton(*first), NO_TIMEOUT).await {
                Ok(baton) => baton,
                Err(_) => pending().await,
            }
        };
        let others = after.iter().copied().filter(|&from| from != server.id);
        let mut asked = FuturesUnordered::from_iter(others.map(ask));
        let baton = match *start {
            Some(blob) => Baton::Saved(blob),
            None => tokio::select! {
                biased;
                Some(baton) = asked.next() => baton,
                baton = self.batons.get(*first) => baton,
            },
        };
        match baton {
            Baton::Here(Payload(bytes)) => Ok(Some(bytes)),
            Baton::Saved(blob) => Ok(Some(server.store.get(&blob).await?)),
        }
    }

    /// As many of the windows as fit, and as can do without the start if it is not `known`.
    async fn unpack(
        &self,
        windows: Range<u32>,
        known: Option<&Checkpoint>,
        effort: &mut Effort,
    ) -> Result<Slab, ApiError> {
        let Self { server, graph, model, batons, request } = *self;
        let mut unpacker = Unpacker::new(model, WindowId(windows.start), known).map_err(failure)?;
        let read = |window| async move {
            let reads = Unpacker::reads(model, WindowId(window));
            let parts = try_join_all(reads.iter().map(|read| graph.fetch(server, read))).await?;
            Ok::<_, ApiError>(parts.concat())
        };
        batons.give_way(server.config.threads).await;
        let mut windows = stream::iter(windows).map(read).buffered(READ_AHEAD);
        while unpacker.takes_more() && unpacker.bytes() <= request.most_bytes {
            let began = Instant::now();
            let Some(tiles) = windows.next().await.transpose()? else { break };
            effort.reading_ns += since(began);
            effort.tile_bytes += tiles.iter().map(|tile| tile.len() as u64).sum::<u64>();
            batons.give_way(server.config.threads).await;
            let add = move || {
                let began = Instant::now();
                unpacker.add(&tiles).map(|()| (unpacker, since(began)))
            };
            let took;
            (unpacker, took) = server.compute(add).await.map_err(failure)?;
            effort.work_ns += took;
        }
        Ok(unpacker.finish())
    }

    /// It has a thread of its own, which comes before the compute pool's and the engine's.
    async fn sweep(
        &self,
        mut slab: Slab,
        start: Option<Bytes>,
        effort: &mut Effort,
    ) -> Result<Bytes, ApiError> {
        let (over, (sender, result)) = (CancellationToken::new(), oneshot::channel());
        let _until_dropped = (over.clone().drop_guard(), Sweeping::new(self.batons));
        let work = move || {
            stop::watch(move || over.is_cancelled());
            let outcome = stop::catch(|| {
                let start: Option<Checkpoint> = start.as_deref().map(record::decode).transpose()?;
                Ok(record::encode(&slab.sweep(start.as_ref()).map_err(failure)?))
            });
            sender.send(outcome.unwrap_or_else(|| Err(given_up()))).ok();
            // Freeing the slab is no longer urgent.
            crate::start::lower_priority(8);
        };
        let began = Instant::now();
        let thread = std::thread::Builder::new().name("sweep".into()).spawn(work);
        thread.map_err(|error| ApiError::unavailable(format!("cannot start a thread: {error}")))?;
        let bug = |_| Err(ApiError::internal("the sweep hit a bug; the server's log has more"));
        let state = result.await.unwrap_or_else(bug);
        effort.work_ns += since(began);
        state
    }
}

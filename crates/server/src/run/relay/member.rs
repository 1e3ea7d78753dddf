//! A server's part in a relay: it unpacks a slab, waits for the baton, sweeps, and hands it on.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{self, StreamExt};
use ripplecast_api::{ApiError, Effort};
use ripplecast_net::{Payload, Request};
use ripplecast_sim::{Checkpoint, Model, Pruning, Slab, Unpacker, stop};
use ripplecast_tile::WindowId;
use ripplecast_trace::Nanos;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use super::baton::{self, Baton, Batons, Place, Slot, Source, Sweeping};
use crate::Server;
use crate::build::Graph;
use crate::memory::{self, Reservation, User};
use crate::run::member::{Prepared, mailboxes};
use crate::run::messages::{Failure, Terms};
use crate::run::planner::window_bytes;
use crate::run::state::{Keeping, State};
use crate::run::stopping::given_up;
use crate::run::{failure, kept, measure, record};

/// How many windows' tiles are being read while one is unpacked, counting its own.
const READ_AHEAD: usize = 3;
/// The lowest, since scouts take no turns with other runs' tasks.
const SCOUT_PRIORITY: i32 = 19;

#[derive(Serialize, Deserialize)]
pub(super) struct SweepSlab {
    pub terms: Terms,
    pub first: Place,
    pub end: u32,
    pub source: Source,
    /// A slab that turns out larger is swept in parts.
    pub most_bytes: u64,
    /// The cores that wait for each sweep, if the run does. Batons may then come and go a few shards at a time.
    pub waiting_cores: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Swept {
    pub end: State,
    /// Apart from waiting for the baton.
    pub took: Duration,
    /// The part of that which the next slab waited for.
    pub sweeping_ns: Nanos,
    /// See [`Slab::lag`].
    pub lag: f64,
    pub effort: Effort,
}

impl Request for SweepSlab {
    const NAME: &'static str = "run.sweep";
    const CANCELLABLE: bool = true;
    type Reply = Result<Swept, Failure>;
}

pub(in crate::run) fn register(server: &Arc<Server>) {
    baton::register(server);
    server.handle(|server, _, request: SweepSlab| async move {
        let (attempt, mailboxes) = mailboxes(&server, request.first.task);
        let work = async {
            let Prepared { graphs, passes, .. } = attempt.prepare(&server, &request.terms).await?;
            let (model, batons) = (&passes[request.first.pass as usize], &attempt.batons);
            let windows = request.first.window..request.end;
            let graph = graphs.of(model);
            let model = &measure::in_windows((&server, graph), model, windows).await?;
            Ok(Sweeper { server: &server, graph, model, batons, request: &request }.run().await?)
        };
        mailboxes.over.run_until_cancelled(work).await.unwrap_or_else(|| Err(given_up().into()))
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
    batons: &'a Arc<Batons>,
    request: &'a SweepSlab,
}

fn since(began: Instant) -> Nanos {
    Nanos(began.elapsed().as_nanos() as i64)
}

type Parts = mpsc::UnboundedReceiver<Bytes>;

impl Sweeper<'_> {
    async fn run(&self) -> Result<Swept, ApiError> {
        let ((sender, parts), begun) = (mpsc::unbounded_channel(), CancellationToken::new());
        let SweepSlab { first, ref source, waiting_cores, .. } = *self.request;
        let in_strips = waiting_cores.is_some();
        let receive = async {
            if self.model.segment_of(WindowId(first.window)).start == first.window {
                begun.cancel();
                return Ok(());
            }
            baton::receive((self.server, self.batons), (first, source), in_strips, sender, &begun)
                .await
        };
        tokio::select! {
            biased;
            Err(error) = receive => Err(error),
            swept = self.sweep_all(parts, &begun) => swept,
        }
    }

    /// Unpacks the slab before its start has `begun` to come, if there is room. Adds to `waited`.
    async fn unpack_ahead(
        &self,
        begun: &CancellationToken,
        (effort, waited): (&mut Effort, &mut Duration),
    ) -> Result<(Reservation, Slab), ApiError> {
        let SweepSlab { first, end, .. } = *self.request;
        loop {
            let ready = Instant::now();
            let spare = async {
                let turns = self.server.state::<Unpacking>();
                let turn = turns.take(self.server.config.threads).await;
                (Some(turn), memory::reserve_spare(self.server, self.unpacking_bytes()).await)
            };
            let (turn, mut held) = tokio::select! {
                spare = spare => spare,
                () = begun.cancelled() => (None, self.reserve().await),
            };
            *waited += ready.elapsed();
            let slab = self.unpack(first.window..end, None, effort).await?;
            held.shrink_to(slab.bytes());
            drop(turn);
            let ready = Instant::now();
            // A slab can be unpacked again, so nobody waits for its memory while it lies idle.
            let unpacked = tokio::select! {
                biased;
                slab = scout_until(begun, slab) => Some((held, slab?)),
                () = memory::shortage(self.server) => {
                    drop(held);
                    begun.cancelled().await;
                    None
                }
            };
            *waited += ready.elapsed();
            if let Some(unpacked) = unpacked {
                return Ok(unpacked);
            }
        }
    }

    fn unpacking_bytes(&self) -> u64 {
        self.request.most_bytes + unpacker_bytes(self.model)
    }

    async fn reserve(&self) -> Reservation {
        memory::reserve(self.server, User::Sweep, self.unpacking_bytes()).await
    }

    async fn sweep_all(
        &self,
        mut parts: Parts,
        begun: &CancellationToken,
    ) -> Result<Swept, ApiError> {
        let SweepSlab { ref terms, first, end, .. } = *self.request;
        let (began, mut effort, mut waited) = (Instant::now(), Effort::default(), Duration::ZERO);
        let (mut held, mut slab) = self.unpack_ahead(begun, (&mut effort, &mut waited)).await?;
        let (baton, lag) = (self.batons.at(Place { window: end, ..first }), slab.lag());
        let mut sweeping_ns = Nanos::ZERO;
        let state = loop {
            let next = slab.windows().end;
            let state = if slab.windows().is_empty() {
                self.whole(&mut parts).await?
            } else {
                let (state, own) =
                    self.sweep(slab, parts, (next == end).then(|| baton.clone())).await?;
                waited += Duration::from_nanos(own.waiting_ns.0 as u64);
                sweeping_ns += own.work_ns;
                (effort.work_ns, effort.frames) = (effort.work_ns + own.work_ns, own.frames);
                state
            };
            if next == end {
                break state;
            }
            drop(held);
            held = self.reserve().await;
            slab = self.unpack(next..end, Some(&record::decode(&state)?), &mut effort).await?;
            if slab.windows().is_empty() {
                return Err(ApiError::internal("a slab reaches the end of its segment"));
            }
            let sender;
            (sender, parts) = mpsc::unbounded_channel();
            sender.send(state).ok();
        };
        drop(held);
        effort.frame_bytes = state.len() as u64;
        let state = self.server.compute(move || record::decode(&state)).await?;
        let end = State::save(self.server, (terms.owner, Keeping::Stored), state).await?;
        baton.send_replace(vec![Baton::Saved(end.clone())]);
        Ok(Swept { end, took: began.elapsed().saturating_sub(waited), sweeping_ns, lag, effort })
    }

    /// All of the start, encoded.
    async fn whole(&self, parts: &mut Parts) -> Result<Bytes, ApiError> {
        let mut all = None;
        loop {
            let part = record::decode(&parts.recv().await.ok_or_else(no_baton)?)?;
            let all = Checkpoint::merge_into(&mut all, part);
            if all.is_whole(self.model.plan()) {
                return Ok(record::encode(all));
            }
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
        let mut unpacker =
            Unpacker::new((model, kept::scratch(server, graph)), WindowId(windows.start), known)
                .map_err(failure)?;
        let read = |window| async move {
            let reads = Unpacker::reads(model, WindowId(window));
            let (own, held, wanted) = (server.clone(), graph.clone(), reads.clone());
            let local = move || {
                wanted.iter().map(|read| kept::tiles(&own, &held, read)).collect::<Option<Vec<_>>>()
            };
            if let Some(parts) = server.compute(local).await {
                return Ok(parts.concat());
            }
            let parts =
                try_join_all(reads.iter().map(|read| graph.fetch_or_yield(server, read))).await?;
            Ok::<_, ApiError>(parts.concat())
        };
        batons.give_way(server.config.threads).await;
        // The model is measured only in these windows, so it is asked about no later one.
        let mut left = windows.clone();
        let mut windows = stream::iter(windows).map(read).buffered(READ_AHEAD);
        while left.next().is_some()
            && unpacker.takes_more()
            && unpacker.bytes() <= request.most_bytes
        {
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
        let (began, urgent) = (Instant::now(), request.waiting_cores.map(Pruning::Cores));
        let slab = server.compute(move || unpacker.finish(urgent)).await;
        effort.work_ns += since(began);
        Ok(slab)
    }

    /// Gives the encoded end, and how long it worked and waited. It hands each part on to the `baton`,
    /// and unless the slab can be skimmed it has a thread of its own, which comes before the compute pool's and the engine's.
    async fn sweep(
        &self,
        mut slab: Slab,
        mut parts: Parts,
        baton: Option<Slot>,
    ) -> Result<(Bytes, Effort), ApiError> {
        let over = CancellationToken::new();
        let (_until_dropped, batons) = (over.clone().drop_guard(), self.batons.clone());
        let (scratch, most_bytes) =
            (kept::scratch(self.server, self.graph), kept::limit_bytes(self.server));
        if let Ok(part) = parts.try_recv() {
            let began = Instant::now();
            slab.handle_start(record::decode(&part)?);
            if let Some(end) = slab.skim().as_ref().map(record::encode) {
                hand_on(baton.as_ref(), 0, Baton::Part(Payload(end.clone())));
                hand_on(baton.as_ref(), 1, Baton::Ended(1));
                let effort = Effort { work_ns: since(began), frames: 1, ..Effort::default() };
                // The baton leaves before this server turns to anything else.
                tokio::task::yield_now().await;
                let (server, recycle) =
                    (self.server.clone(), move || slab.recycle(&scratch, most_bytes));
                self.server.spawn(async move { server.compute(recycle).await });
                return Ok((end, effort));
            }
        }
        let work = move |sender: oneshot::Sender<_>| {
            stop::watch(move || over.is_cancelled());
            let outcome =
                stop::catch(|| run_slab(&mut slab, &mut parts, (&batons, baton.as_ref())));
            sender.send(outcome.unwrap_or_else(|| Err(given_up()))).ok();
            // Freeing the slab is no longer urgent.
            crate::start::lower_priority(8);
            slab.recycle(&scratch, most_bytes);
        };
        on_own_thread("sweep", work).await
    }
}

/// Gives the slab back once its start has `begun` to come. It sends scouts meanwhile.
async fn scout_until(begun: &CancellationToken, mut slab: Slab) -> Result<Slab, ApiError> {
    if slab.wants_scouts() && !begun.is_cancelled() {
        let over = begun.child_token();
        let _until_dropped = over.clone().drop_guard();
        let scout = move |sender: oneshot::Sender<_>| {
            crate::start::lower_priority(SCOUT_PRIORITY);
            slab.scout(&|| over.is_cancelled());
            sender.send(Ok(slab)).ok();
        };
        slab = on_own_thread("scout", scout).await?;
    }
    begun.cancelled().await;
    Ok(slab)
}

async fn on_own_thread<T: Send + 'static>(
    name: &str,
    work: impl FnOnce(oneshot::Sender<Result<T, ApiError>>) + Send + 'static,
) -> Result<T, ApiError> {
    let (sender, result) = oneshot::channel();
    let work = ripplecast_net::claim::inherit_blocking(|| {
        let _going = crate::priority::begin_on_this_thread();
        work(sender);
    });
    let thread = std::thread::Builder::new().name(name.into()).spawn(work);
    thread.map_err(|error| ApiError::unavailable(format!("cannot start a thread: {error}")))?;
    let bug = |_| Err(ApiError::internal("the sweep hit a bug; the server's log has more"));
    result.await.unwrap_or_else(bug)
}

fn no_baton() -> ApiError {
    ApiError::unavailable("only some of a baton came")
}

fn hand_on(baton: Option<&Slot>, at: usize, own: Baton) {
    // An earlier try on this server may have got further.
    let is_next =
        |all: &[Baton]| all.len() == at && all.iter().all(|it| matches!(it, Baton::Part(_)));
    baton.inspect(|it| it.send_modify(|all| all.extend(is_next(all).then_some(own))));
}

fn run_slab(
    slab: &mut Slab,
    parts: &mut Parts,
    (batons, baton): (&Batons, Option<&Slot>),
) -> Result<(Bytes, Effort), ApiError> {
    let (began, mut waiting_ns, mut count, mut end) = (Instant::now(), Nanos::ZERO, 0, None);
    let mut sweeping = Sweeping::new(batons);
    let mut last = Bytes::new();
    while !slab.is_over() {
        if let Some(part) = slab.poll_part().map_err(failure)? {
            last = record::encode(&part);
            hand_on(baton, count, Baton::Part(Payload(last.clone())));
            Checkpoint::merge_into(&mut end, part);
            count += 1;
            continue;
        }
        let part = match parts.try_recv() {
            Ok(part) => part,
            Err(_) => {
                // What it waits for may need this core.
                drop(sweeping);
                let ready = Instant::now();
                let part = parts.blocking_recv().ok_or_else(no_baton)?;
                (sweeping, waiting_ns) = (Sweeping::new(batons), waiting_ns + since(ready));
                part
            }
        };
        slab.handle_start(record::decode(&part)?);
    }
    hand_on(baton, count, Baton::Ended(count));
    let end = end.filter(|_| count > 1).map_or(last, |end| record::encode(&end));
    let (work_ns, frames) = (since(began) - waiting_ns, count as u64);
    Ok((end, Effort { work_ns, waiting_ns, frames, ..Effort::default() }))
}

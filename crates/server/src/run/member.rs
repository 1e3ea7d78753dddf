//! A server's part in a worker group: it runs its partitions of a task and, as head, reports the result.
//!
//! A task ends at the first sign that a frame may have been lost, or that a peer is beyond its
//! limits. It leaves nothing behind but checkpoints and blobs that no manifest names.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use futures::FutureExt;
use futures::future::{OptionFuture, select_all, try_join_all};
use parking_lot::Mutex;
use ripplecast_api::{ApiError, Effort};
use ripplecast_control::{Fence, JobId};
use ripplecast_net::{FairQueue, NetError, Outlet, Payload, claim};
use ripplecast_schedule::Health;
use ripplecast_sim::{Baseline, Checkpoint, Frame, Keeps, MODEL_VERSION, Model, Output};
use ripplecast_sim::{Tally, Task, stop};
use ripplecast_store::{BlobRef, CacheKey, Owner};
use ripplecast_tile::WindowId;
use ripplecast_trace::{Nanos, ServerId};
use tokio::sync::{OnceCell, oneshot, watch};
use tokio_util::sync::CancellationToken;

use super::Spec;
use super::gather::Cached;
use super::messages::{Address, Assignment, Blame, Failure, GiveUp, Message, Report, Share, Terms};
use super::partition::{Driver, Mail};
use super::planner::share_bytes;
use super::record::{self, Stretch, Sums, TaskId};
use super::rounds::{Shelf, Trial, Unpacked};
use super::state::{State, cache_key};
use super::stopping::given_up;
use super::tallies::Packed;
use crate::Server;
use crate::build::{self, Graph};
use crate::calls::{NO_TIMEOUT, Until};
use crate::memory::{self, Need, Reservation, User};
use crate::reshaped::Graphs;

/// A partition with this many unread frames has its task ended. Peers run only a few segments ahead.
const MAX_UNREAD_FRAMES: usize = 1 << 20;

const BASELINE_KIND: u32 = u32::from_be_bytes(*b"base");

type Inbox = (Sender<Mail>, Receiver<Mail>);

/// The inboxes of one task's partitions. Frames may come before the assignment does.
#[derive(Default)]
pub(super) struct Mailboxes {
    inboxes: Mutex<BTreeMap<u32, Inbox>>,
    pub over: CancellationToken,
    /// If it is a team's work: the latest trial that ends where that begins.
    pub before: watch::Sender<Option<Trial>>,
}

impl Mailboxes {
    fn inbox(&self, partition: u32) -> Inbox {
        // A bounded channel would take all its memory at once, so senders check the length.
        self.inboxes.lock().entry(partition).or_insert_with(crossbeam_channel::unbounded).clone()
    }

    fn close(&self) {
        self.over.cancel();
        for (sender, _) in take(&mut *self.inboxes.lock()).into_values() {
            sender.send(Mail::Stop).ok();
        }
    }
}

/// What a server keeps for one attempt at one run, until that attempt is over.
#[derive(Default)]
pub(super) struct AttemptState {
    prepared: OnceCell<Prepared>,
    mailboxes: Mutex<BTreeMap<TaskId, Arc<Mailboxes>>>,
    unpacked: Arc<Shelf>,
}

pub(super) struct Prepared {
    pub spec: Spec,
    pub graphs: Graphs,
    pub passes: Vec<Arc<Model>>,
    _held: Reservation,
}

#[derive(Default)]
struct Attempts {
    open: Mutex<BTreeMap<Fence, Arc<AttemptState>>>,
    turns: OnceLock<FairQueue>,
}

pub(super) fn mailboxes(
    server: &Arc<Server>,
    Address { run, id, version }: Address,
) -> (Arc<AttemptState>, Arc<Mailboxes>) {
    let fence = Fence { job: JobId::Run(run), attempt: id.attempt };
    let attempts = server.state::<Attempts>();
    let mut open = attempts.open.lock();
    let attempt = open.entry(fence).or_insert_with(|| {
        let (server, attempts) = (server.clone(), attempts.clone());
        server.clone().spawn(async move {
            server.control.until(|catalogue| (catalogue.version >= version).then_some(())).await;
            server.control.superseded(fence).await;
            let attempt = attempts.open.lock().remove(&fence).unwrap_or_default();
            attempt.mailboxes.lock().values().for_each(|mailboxes| mailboxes.close());
        });
        Arc::default()
    });
    (attempt.clone(), attempt.mailboxes.lock().entry(id).or_default().clone())
}

pub(super) fn register(server: &Arc<Server>) {
    server
        .handle(|server, _, assignment: Assignment| async move { head(&server, assignment).await });
    server.handle(|server, _, Share(assignment)| async move {
        let ((output, effort), _held) = tokio::select! {
            biased;
            failure = trouble(&server, &assignment) => return Err(failure),
            outcome = simulate(&server, assignment.clone()) => outcome?,
        };
        Ok((Payload(server.compute(move || record::encode(&output)).await), effort))
    });
    server.on_frame(|server, _, GiveUp(address)| mailboxes(server, address).1.close());
    server.on_frame(|server, _, Message { to, partition, frame }| {
        let mailboxes = mailboxes(server, to).1;
        if !mailboxes.over.is_cancelled() {
            let inbox = mailboxes.inbox(partition).0;
            if inbox.len() >= MAX_UNREAD_FRAMES {
                return mailboxes.close();
            }
            inbox.send(Mail::Encoded(frame.0)).ok();
        }
    });
}

/// Sends an assignment to the head of its group, and waits until it is done or a member is lost.
pub(super) async fn dispatch(server: &Server, assignment: &Assignment) -> Result<Report, Failure> {
    // A slow link to the head costs a task only one round trip.
    let (head, until) = (assignment.servers[0], Until::Silent(assignment.limits()));
    tokio::select! {
        biased;
        reply = server.call(head, assignment, until) => {
            reply.map_err(Failure::of_call(server.id, head))?
        }
        lost = server.control.lost(&Vec::from_iter(assignment.members())) => {
            Err(Failure::of_call(server.id, lost)(NetError::Down(lost)))
        }
    }
}

/// Resolves once this server's disk, or its link to another member, is beyond the task's limits.
async fn trouble(server: &Server, assignment: &Assignment) -> Failure {
    let (own, limits) = (server.id, assignment.limits());
    let peers = Vec::from_iter(assignment.members().into_iter().filter(|&peer| peer != own));
    let look = |health: &Health, now| {
        if health.has_slow_disk(now) && !limits.tolerates_slowness() {
            let cause = format!("server {own} has a slow disk");
            return Some(Failure::unavailable(Blame::SlowDisk(own), cause));
        }
        let &peer = peers.iter().find(|&&peer| health.exceeds(peer, limits))?;
        let cause = format!("server {peer} answers server {own} slowly or not at all");
        Some(Failure::unavailable(Blame::Link { reporter: own, peer }, cause))
    };
    server.net.watch(&peers, look).await
}

async fn head(server: &Arc<Server>, assignment: Assignment) -> Result<Report, Failure> {
    let held = OnceLock::new();
    let share = async |member: ServerId| {
        if member == server.id {
            let ((own, effort), reservation) = simulate(server, assignment.clone()).await?;
            held.get_or_init(|| reservation);
            return Ok::<_, Failure>((own, (member, effort)));
        }
        let reply = server.net.call(member, &Share(assignment.clone()), NO_TIMEOUT).await;
        let (Payload(bytes), effort) = reply.map_err(Failure::of_link(server.id, member))??;
        Ok((server.compute(move || record::decode(&bytes)).await?, (member, effort)))
    };
    let shares = tokio::select! {
        biased;
        failure = trouble(server, &assignment) => return Err(failure),
        shares = try_join_all(assignment.members().into_iter().map(share)) => shares?,
    };
    let (outputs, efforts) = shares.into_iter().unzip();
    let Assignment { terms, id, pass, task, servers, has_totals, recorded, keeping, .. } =
        assignment;
    let (mut output, owner) = (merged(server, outputs).await, terms.owner);
    let has_baseline = task.keeps == Keeps::Baseline;
    let (mut baseline, windows, own) = (None, task.windows.clone(), server.clone());
    if has_totals || has_baseline {
        let encode = move || {
            let (totals, shifts) = (take(&mut output.totals), take(&mut output.shifts));
            match (has_totals, recorded.is_empty()) {
                (false, _) => {}
                (_, true) => Cached::Whole(totals).put(&own, (owner, id.run), &windows),
                (_, false) => {
                    Cached::Difference(totals, shifts).put(&own, (owner, id.run), &windows)
                }
            }
            let baseline =
                has_baseline.then(|| record::encode(&(&output.tallies[0], &output.baseline)));
            (baseline, output)
        };
        (baseline, output) = server.compute(encode).await;
    }
    let baseline = OptionFuture::from(baseline.map(|own| save_baseline(server, owner, own)));
    let end =
        OptionFuture::from(output.end.take().map(|own| State::save(server, (owner, keeping), own)));
    let (baseline, end) = tokio::join!(baseline, end);
    let stretch = Stretch {
        windows: task.windows,
        pass,
        totals: Sums::Simulated,
        baseline: baseline.transpose()?,
        baton: None,
        end: end.transpose()?,
        servers,
        task: id,
        offset: Nanos::ZERO,
        owner,
    };
    let Output { tallies, timetables, marks, traffic, spared_events, .. } = output;
    let tallies = match (pass, tallies.len()) {
        (0, 1) | (_, 0) => Packed::all(pass, tallies),
        _ => server.compute(move || Packed::all(pass, tallies)).await,
    };
    Ok(Report { stretch, tallies, timetables, marks, traffic, efforts, spared_events })
}

async fn merged(server: &Server, outputs: Vec<Output>) -> Output {
    match outputs.len() {
        1 => Output::merge(outputs),
        _ => server.compute(|| Output::merge(outputs)).await,
    }
}

/// What the threads of one task on one server share.
pub(super) struct Shared {
    pub server: Arc<Server>,
    pub graph: Arc<Graph>,
    pub model: Arc<Model>,
    pub task: Arc<Task>,
    pub assignment: Assignment,
    /// If it is a trial that is swept.
    pub unpacked: Option<Arc<Unpacked>>,
}

enum Route {
    Here(Sender<Mail>),
    To(ServerId, Arc<Outlet>),
}

/// Carries frames to a task's partitions.
pub(super) struct Post {
    from: ServerId,
    address: Address,
    routes: Vec<Route>,
}

impl Post {
    /// Returns how many bytes went onto the network.
    pub fn send(&self, partition: u32, frame: Frame) -> Result<u64, Failure> {
        match &self.routes[partition as usize] {
            // A partition that has finished has no use for promises.
            Route::Here(inbox) => Ok(inbox.send(Mail::Frame(frame)).map_or(0, |()| 0)),
            Route::To(server, outlet) => {
                let frame = Payload(record::encode(&frame));
                let bytes = frame.0.len() as u64;
                let message = Message { to: self.address, partition, frame };
                outlet.send(&message).map(|()| bytes).map_err(Failure::of_link(self.from, *server))
            }
        }
    }
}

/// Closes the mailboxes however their task ends, which stops the task's threads.
struct Closing(Arc<Mailboxes>);

impl Drop for Closing {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// A task that has other members waits only for a while, since they hold memory meanwhile, which the
/// tasks that it waits for may need. It then fails, and in the end goes to one server.
async fn reserve(
    server: &Arc<Server>,
    assignment: &Assignment,
    need: Need,
) -> Result<Reservation, ApiError> {
    let patience = if assignment.members().len() > 1 { assignment.timeout / 4 } else { NO_TIMEOUT };
    let held = tokio::time::timeout(patience, memory::reserve(server, User::Task, need)).await;
    held.map_err(|_| ApiError::unavailable(format!("server {} has no memory free", server.id)))
}

async fn simulate(
    server: &Arc<Server>,
    assignment: Assignment,
) -> Result<((Output, Effort), Reservation), Failure> {
    let (attempt, mailboxes) = mailboxes(server, assignment.address());
    let _closing = Closing(mailboxes.clone());
    let work = async {
        let Prepared { graphs, passes, .. } = attempt.prepare(server, &assignment.terms).await?;
        let (model, task) = (&passes[assignment.pass as usize], Arc::new(assignment.task.clone()));
        let graph = graphs.of(model);
        let model =
            super::measure::in_windows((server, graph), model, task.windows.clone()).await?;
        if task.keeps != Keeps::Marks {
            attempt.unpacked.clear(assignment.pass);
        }
        let mut shared = Shared {
            server: server.clone(),
            graph: graph.clone(),
            model,
            task,
            assignment,
            unpacked: None,
        };
        let own = (0..).zip(&shared.assignment.servers).filter(|(_, to)| **to == server.id);
        let bytes = share_bytes(&shared.model, &shared.task, own.map(|(index, _)| index));
        // Lost tiles are made again while it holds its memory, and cannot wait for that.
        let with_rebuild = bytes + graph.rebuild_bytes(server, &shared.task.windows).await;
        let need = graph.need_in_order(server, bytes, with_rebuild);
        let mut held = reserve(server, &shared.assignment, need).await?;
        held.lend_beyond(bytes);
        if shared.assignment.sweeping.is_some() {
            let variants = shared.model.variants();
            shared.unpacked = attempt.unpacked.get((server, graph), &shared.assignment, variants);
        }
        let mut outlets = BTreeMap::new();
        for peer in shared.assignment.members().into_iter().filter(|&peer| peer != server.id) {
            outlets.insert(
                peer,
                Arc::new(server.net.outlet(peer).map_err(Failure::of_link(server.id, peer))?),
            );
        }
        let broken = outlets
            .iter()
            .map(|(&peer, outlet)| outlet.broken().map(Failure::of_link(server.id, peer)).boxed());
        let broken = select_all(broken.chain([std::future::pending().boxed()]));
        tokio::select! {
            biased;
            outputs = run_partitions(shared, &mailboxes, &outlets) => outputs.map(|it| (it, held)),
            (failure, ..) = broken => Err(failure),
        }
    };
    let outcome = mailboxes.over.run_until_cancelled(work).await;
    outcome.unwrap_or_else(|| Err(given_up().into()))
}

impl AttemptState {
    pub async fn prepare(&self, server: &Arc<Server>, terms: &Terms) -> Result<&Prepared, Failure> {
        if terms.model_version != MODEL_VERSION {
            let error = ApiError::unavailable(format!("server {} runs another release", server.id));
            return Err(Failure { error, blame: Blame::Server(server.id) });
        }
        let prepared = self.prepared.get_or_try_init(async || {
            let catalogue = server.control.catalogue();
            let is_known = |(trace, generation, _): &&(_, u32, _)| {
                let trace = catalogue.traces.get(trace);
                trace.is_some_and(|it| it.generation() == *generation && !build::is_outdated(it))
            };
            let (trace, spec) = match terms.brief.as_ref().filter(is_known) {
                Some((trace, _, spec)) => (*trace, Spec::read(terms.run, spec)?),
                None => {
                    let catalogue = server.control.reach(terms.version).await?;
                    let run = &*catalogue.run(terms.run)?;
                    (run.trace, Spec::of(run)?)
                }
            };
            let graphs = spec.graphs(server, trace).await?;
            let (plans, own) = (graphs.plans(), spec.clone());
            let _held = memory::reserve(server, User::Models, spec.passes_bytes).await;
            let passes = server.compute(move || own.passes(&plans)).await?;
            for same in passes.chunk_by(|a, b| Arc::ptr_eq(graphs.of(a), graphs.of(b))) {
                super::measure::mends((server, graphs.of(&same[0])), terms.owner, same).await?;
            }
            Ok::<_, ApiError>(Prepared { spec, graphs, passes, _held })
        });
        Ok(prepared.await?)
    }
}

fn baseline_key(blob: &BlobRef) -> CacheKey {
    cache_key(BASELINE_KIND, blob)
}

/// Each difference in these windows reads it, so it is kept beside their tiles.
fn keep_baseline(server: &Server, blob: &BlobRef, bytes: &[u8]) {
    server.store.cache().put(blob.owner, baseline_key(blob), bytes).ok();
}

async fn save_baseline(
    server: &Arc<Server>,
    owner: Owner,
    bytes: Bytes,
) -> Result<BlobRef, ApiError> {
    let (own, blob) = (server.clone(), server.store.put(owner, bytes.clone()).await?);
    server.compute(move || keep_baseline(&own, &blob, &bytes)).await;
    Ok(blob)
}

async fn load_recorded(
    server: &Arc<Server>,
    assignment: &Assignment,
) -> Result<Option<(Tally, Baseline)>, ApiError> {
    if assignment.recorded.is_empty() {
        return Ok(None);
    }
    let (own, blobs) = (server.clone(), assignment.recorded.clone());
    let cached = move || {
        let get = |blob: BlobRef| (blob, own.store.cache().get(blob.owner, baseline_key(&blob)));
        Vec::from_iter(blobs.into_iter().map(get))
    };
    let fetch = async |(blob, cached): (BlobRef, Option<_>)| match cached {
        Some(bytes) => Ok((None, bytes)),
        None => server.store.get(&blob).await.map(|bytes| (Some(blob), bytes)),
    };
    let all = try_join_all(server.compute(cached).await.into_iter().map(fetch)).await?;
    let (own, windows) = (server.clone(), assignment.task.windows.clone());
    let decode = move || {
        let mut whole = (Tally::default(), Baseline::default());
        for (fetched, bytes) in all {
            fetched.inspect(|blob| keep_baseline(&own, blob, &bytes));
            let (tally, mut baseline): (Tally, Baseline) = record::decode(&bytes)?;
            baseline.retain(&windows);
            whole.0.merge(&tally);
            whole.1.merge(baseline);
        }
        Ok(Some(whole))
    };
    server.compute(decode).await
}

async fn run_partitions(
    shared: Shared,
    mailboxes: &Mailboxes,
    outlets: &BTreeMap<ServerId, Arc<Outlet>>,
) -> Result<(Output, Effort), Failure> {
    let (server, assignment) = (shared.server.clone(), &shared.assignment);
    let lost = || Failure::unavailable(Blame::LostStart, "a task's start was lost".into());
    let first = WindowId(assignment.task.windows.start);
    let start: Option<Checkpoint> = match &assignment.start {
        Some(state) => Some(state.load(&server).await?.ok_or_else(lost)?),
        // The task before it had lost its own.
        None if assignment.task.keeps != Keeps::Timetables
            && assignment.shapes.is_none()
            && assignment.recorded.is_empty()
            && shared.model.segment_of(first).start < first.0 =>
        {
            return Err(lost());
        }
        None => None,
    };
    let mut recorded = load_recorded(&server, assignment).await?;
    let route = |(index, to): (u32, &ServerId)| match outlets.get(to) {
        Some(outlet) => Route::To(*to, outlet.clone()),
        None => Route::Here(mailboxes.inbox(index).0),
    };
    let post = Post {
        from: server.id,
        address: assignment.address(),
        routes: (0..).zip(&assignment.servers).map(route).collect(),
    };
    let own: Vec<u32> = (0..)
        .zip(&assignment.servers)
        .filter(|(_, to)| **to == server.id)
        .map(|(at, _)| at)
        .collect();
    let common = Arc::new((shared, post, start));
    let mut results = Vec::new();
    for index in own {
        let (sender, result) = oneshot::channel();
        let (common, inbox) = (common.clone(), mailboxes.inbox(index).1);
        let (attempts, runtime) = (server.state::<Attempts>(), tokio::runtime::Handle::current());
        let recorded = recorded.take();
        let over = mailboxes.over.clone();
        let drive = move || {
            let _going = crate::priority::begin_on_this_thread();
            stop::watch(move || over.is_cancelled());
            let (shared, post, start) = &*common;
            let turns =
                attempts.turns.get_or_init(|| FairQueue::new(shared.server.config.threads as u64));
            let driver = Driver { shared, post, index, inbox, runtime, turns };
            let outcome = stop::catch(|| driver.run(start.as_ref(), recorded));
            sender.send(outcome.unwrap_or_else(|| Err(given_up().into()))).ok();
        };
        let thread = std::thread::Builder::new()
            .name(format!("partition-{index}"))
            .spawn(claim::inherit_blocking(drive));
        thread.map_err(|error| ApiError::unavailable(format!("cannot start a thread: {error}")))?;
        let bug =
            |_| Err(ApiError::internal("the engine hit a bug; the server's log has more").into());
        results.push(result.map(move |result| result.unwrap_or_else(bug)));
    }
    let (outputs, efforts): (Vec<_>, Vec<_>) = try_join_all(results).await?.into_iter().unzip();
    Ok((merged(&server, outputs).await, efforts.into_iter().sum()))
}

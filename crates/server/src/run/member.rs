//! A server's part in a crew: it runs its partitions of a stretch and, as head, saves the result.
//!
//! A task ends at the first sign that a frame may have been lost. It leaves nothing behind but
//! checkpoints and blobs that no manifest names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use futures::FutureExt;
use futures::future::{select_all, try_join_all};
use parking_lot::Mutex;
use ripplecast_api::{ApiError, Effort, RunId};
use ripplecast_control::{Fence, JobId};
use ripplecast_net::{Lane, NetError, Outlet, Payload, Request};
use ripplecast_sim::{Baseline, Checkpoint, Frame, Keeps, MODEL_VERSION, Model, Output, SimError};
use ripplecast_sim::{Tally, Task, Traffic};
use ripplecast_store::{BlobRef, Owner};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::sync::{OnceCell, Semaphore, oneshot};
use tokio_util::sync::CancellationToken;

use super::Spec;
use super::crew::share_bytes;
use super::partition::{Driver, Mail};
use super::record::{self, Stretch, Sums, TaskId};
use crate::Server;
use crate::build::{self, Graph};
use crate::memory::{self, User};

/// Calls end when a server is lost or a partition runs out of patience, never by this clock.
const UNHURRIED: Duration = Duration::from_secs(24 * 3600);

/// Names a task, in a catalogue at least as new as `version`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Address {
    pub run: RunId,
    pub id: TaskId,
    pub version: u64,
}

/// Asks a crew's head to have one stretch simulated and saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Order {
    pub run: RunId,
    pub id: TaskId,
    pub version: u64,
    pub model_version: u32,
    pub pass: u32,
    pub task: Task,
    /// For each partition.
    pub servers: Vec<ServerId>,
    pub start: Option<BlobRef>,
    /// If only what differs is to be simulated: the tallies and baselines of the recorded stretches
    /// that hold its windows.
    pub recorded: Vec<[BlobRef; 2]>,
    pub owner: Owner,
    /// How long a partition waits for a frame.
    pub patience: Duration,
}

impl Order {
    pub fn address(&self) -> Address {
        Address { run: self.run, id: self.id, version: self.version }
    }

    pub fn members(&self) -> BTreeSet<ServerId> {
        self.servers.iter().copied().collect()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Report {
    pub stretch: Stretch,
    pub tallies: Vec<Tally>,
    pub traffic: Traffic,
    pub efforts: Vec<(ServerId, Effort)>,
    pub spared_events: u64,
}

/// Why a task failed, and which server to avoid for a while.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Setback {
    pub error: ApiError,
    pub suspect: Option<ServerId>,
    /// Whether it only found that too much differs from the recording.
    pub too_wide: bool,
}

impl Setback {
    pub fn of(server: ServerId) -> impl Fn(NetError) -> Self {
        move |error| Self { error: error.into(), suspect: Some(server), too_wide: false }
    }
}

impl From<ApiError> for Setback {
    fn from(error: ApiError) -> Self {
        Self { error, suspect: None, too_wide: false }
    }
}

impl From<SimError> for Setback {
    fn from(error: SimError) -> Self {
        Self { too_wide: matches!(error, SimError::TooWide), ..super::failure(error).into() }
    }
}

impl Request for Order {
    const NAME: &'static str = "run.stretch";
    type Reply = Result<Report, Setback>;
}

/// Asks a member for its own partitions. The reply holds their encoded [`Output`].
#[derive(Serialize, Deserialize)]
struct Share(Order);

impl Request for Share {
    const NAME: &'static str = "run.share";
    const LANE: Lane = Lane::Bulk;
    type Reply = Result<(Payload, Effort), Setback>;
}

#[derive(Serialize, Deserialize)]
struct Letter {
    to: Address,
    partition: u32,
    frame: Payload,
}

impl ripplecast_net::Frame for Letter {
    const NAME: &'static str = "run.frame";
}

/// Tells a member that a task's result is no longer wanted.
#[derive(Serialize, Deserialize)]
pub(super) struct GiveUp(pub Address);

impl ripplecast_net::Frame for GiveUp {
    const NAME: &'static str = "run.give_up";
}

type Inbox = (Sender<Mail>, Receiver<Mail>);

/// The inboxes of one task's partitions. Frames may come before the order does.
#[derive(Default)]
struct Desk {
    inboxes: Mutex<BTreeMap<u32, Inbox>>,
    over: CancellationToken,
}

impl Desk {
    fn inbox(&self, partition: u32) -> Inbox {
        // What a task's peers can send is bounded by the size of its stretch.
        self.inboxes.lock().entry(partition).or_insert_with(crossbeam_channel::unbounded).clone()
    }

    fn close(&self) {
        self.over.cancel();
        for (sender, _) in std::mem::take(&mut *self.inboxes.lock()).into_values() {
            sender.send(Mail::Stop).ok();
        }
    }
}

/// What a server keeps for one attempt at one run, until that attempt is over.
#[derive(Default)]
struct Office {
    passes: OnceCell<(Arc<Graph>, Vec<Arc<Model>>)>,
    desks: Mutex<BTreeMap<TaskId, Arc<Desk>>>,
}

#[derive(Default)]
struct Offices {
    open: Mutex<BTreeMap<Fence, Arc<Office>>>,
    turns: OnceLock<Semaphore>,
}

fn desk(server: &Arc<Server>, Address { run, id, version }: Address) -> (Arc<Office>, Arc<Desk>) {
    let fence = Fence { job: JobId::Run(run), attempt: id.attempt };
    let offices = server.state::<Offices>();
    let mut open = offices.open.lock();
    let office = open.entry(fence).or_insert_with(|| {
        let (server, offices) = (server.clone(), offices.clone());
        server.clone().spawn(async move {
            server.control.until(|catalogue| (catalogue.version >= version).then_some(())).await;
            server.control.superseded(fence).await;
            let office = offices.open.lock().remove(&fence).unwrap_or_default();
            office.desks.lock().values().for_each(|desk| desk.close());
        });
        Arc::default()
    });
    (office.clone(), office.desks.lock().entry(id).or_default().clone())
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, order: Order| async move { head(&server, order).await });
    server.handle(|server, _, Share(order)| async move {
        let (output, effort) = simulate(&server, order).await?;
        Ok((Payload(server.compute(move || record::encode(&output)).await), effort))
    });
    server.on_frame(|server, _, GiveUp(address)| desk(server, address).1.close());
    server.on_frame(|server, _, Letter { to, partition, frame }| {
        let desk = desk(server, to).1;
        if !desk.over.is_cancelled() {
            desk.inbox(partition).0.send(Mail::Encoded(frame.0)).ok();
        }
    });
}

/// Sends an order to the head of its crew, and waits until it is done or a member is lost.
pub(super) async fn dispatch(server: &Server, order: &Order) -> Result<Report, Setback> {
    let head = order.servers[0];
    tokio::select! {
        reply = server.net.call(head, order, UNHURRIED) => reply.map_err(Setback::of(head))?,
        lost = server.control.lost(&Vec::from_iter(order.members())) => Err(Setback {
            error: ApiError::unavailable(format!("server {lost} was lost")),
            suspect: Some(lost),
            too_wide: false,
        }),
    }
}

async fn head(server: &Arc<Server>, order: Order) -> Result<Report, Setback> {
    let share = async |member: ServerId| {
        if member == server.id {
            return simulate(server, order.clone())
                .await
                .map(|(own, effort)| (own, (member, effort)));
        }
        let reply = server.net.call(member, &Share(order.clone()), UNHURRIED).await;
        let (Payload(bytes), effort) = reply.map_err(Setback::of(member))??;
        Ok((server.compute(move || record::decode(&bytes)).await?, (member, effort)))
    };
    let shares = try_join_all(order.members().into_iter().map(share)).await?;
    let (outputs, efforts) = shares.into_iter().unzip();
    let (first_pass, is_relative) = (order.pass == 0, !order.recorded.is_empty());
    let has_baseline = order.task.keeps == Keeps::Baseline;
    let (blobs, output) = server
        .compute(move || {
            let mut output = Output::merge(outputs);
            let totals =
                Some(std::mem::take(&mut output.totals)).filter(|_| first_pass).unwrap_or_default();
            let totals = match is_relative {
                true => record::encode(&(totals, &output.shifts)),
                false => record::encode(&totals),
            };
            let mut blobs = vec![record::encode(&output.tallies), totals];
            blobs.extend(has_baseline.then(|| record::encode(&output.baseline)));
            blobs.extend(output.end.as_ref().map(record::encode));
            (blobs, output)
        })
        .await;
    let Order { id, pass, task, servers, owner, .. } = order;
    let blobs = server.store.put_many(owner, blobs).await.map_err(ApiError::from)?;
    let stretch = Stretch {
        windows: task.windows,
        pass,
        tallies: blobs[0],
        totals: if is_relative { Sums::Relative(Some(blobs[1])) } else { Sums::Own(blobs[1]) },
        baseline: has_baseline.then(|| blobs[2]),
        end: blobs.last().copied().filter(|_| output.end.is_some()),
        servers,
        task: id,
        owner,
    };
    let Output { tallies, traffic, spared_events, .. } = output;
    Ok(Report { stretch, tallies, traffic, efforts, spared_events })
}

/// What the threads of one task on one server share.
pub(super) struct Shared {
    pub server: Arc<Server>,
    pub graph: Arc<Graph>,
    pub model: Arc<Model>,
    pub task: Arc<Task>,
    pub order: Order,
}

enum Route {
    Here(Sender<Mail>),
    To(ServerId, Arc<Outlet>),
}

/// Carries frames to a task's partitions.
pub(super) struct Post {
    address: Address,
    routes: Vec<Route>,
}

impl Post {
    /// Returns how many bytes went onto the network.
    pub fn send(&self, partition: u32, frame: Frame) -> Result<u64, Setback> {
        match &self.routes[partition as usize] {
            // A partition that has finished has no use for promises.
            Route::Here(inbox) => Ok(inbox.send(Mail::Frame(frame)).map_or(0, |()| 0)),
            Route::To(server, outlet) => {
                let frame = Payload(record::encode(&frame));
                let bytes = frame.0.len() as u64;
                let letter = Letter { to: self.address, partition, frame };
                outlet.send(&letter).map(|()| bytes).map_err(Setback::of(*server))
            }
        }
    }
}

/// Closes a desk however its task ends, which stops the task's threads.
struct Closing(Arc<Desk>);

impl Drop for Closing {
    fn drop(&mut self) {
        self.0.close();
    }
}

async fn simulate(server: &Arc<Server>, order: Order) -> Result<(Output, Effort), Setback> {
    let (office, desk) = desk(server, order.address());
    let _closing = Closing(desk.clone());
    let work = async {
        let shared = prepare(server, &office, order).await?;
        let own = (0..).zip(&shared.order.servers).filter(|(_, to)| **to == server.id);
        let bytes = share_bytes(&shared.model, &shared.task, own.map(|(index, _)| index));
        let _held = memory::reserve(server, User::Run, bytes).await;
        let mut outlets = BTreeMap::new();
        for peer in shared.order.members().into_iter().filter(|&peer| peer != server.id) {
            outlets.insert(peer, Arc::new(server.net.outlet(peer).map_err(Setback::of(peer))?));
        }
        let broken =
            outlets.iter().map(|(&peer, outlet)| outlet.broken().map(Setback::of(peer)).boxed());
        let broken = select_all(broken.chain([std::future::pending().boxed()]));
        tokio::select! {
            biased;
            outputs = run_partitions(shared, &desk, &outlets) => outputs,
            (setback, ..) = broken => Err(setback),
        }
    };
    let outcome = desk.over.run_until_cancelled(work).await;
    outcome.unwrap_or_else(|| Err(ApiError::unavailable("the stretch was given up").into()))
}

async fn prepare(server: &Arc<Server>, office: &Office, order: Order) -> Result<Shared, Setback> {
    if order.model_version != MODEL_VERSION {
        let error = ApiError::unavailable(format!("server {} runs another release", server.id));
        return Err(Setback { suspect: Some(server.id), ..error.into() });
    }
    let catalogue = server.control.reach(order.version).await?;
    let passes = office.passes.get_or_try_init(async || {
        let run = catalogue.run(order.run)?;
        let (graph, spec) = (build::graph(server, run.trace).await?, Spec::of(run)?);
        let plan = graph.plan.clone();
        Ok::<_, ApiError>((graph, server.compute(move || spec.passes(&plan)).await?))
    });
    let (graph, passes) = passes.await?;
    let (model, task) = (passes[order.pass as usize].clone(), Arc::new(order.task.clone()));
    Ok(Shared { server: server.clone(), graph: graph.clone(), model, task, order })
}

async fn load_recorded(
    server: &Server,
    order: &Order,
) -> Result<Option<(Tally, Baseline)>, ApiError> {
    let load = async |[tallies, baseline]: &[BlobRef; 2]| {
        tokio::try_join!(
            record::load::<Vec<Tally>>(server, tallies),
            record::load::<Baseline>(server, baseline)
        )
    };
    let mut whole = None;
    for (tallies, mut baseline) in try_join_all(order.recorded.iter().map(load)).await? {
        let (own_tally, own_baseline): &mut (Tally, Baseline) = whole.get_or_insert_default();
        baseline.retain(&order.task.windows);
        own_baseline.merge(baseline);
        tallies.iter().take(1).for_each(|tally| own_tally.merge(tally));
    }
    Ok(whole)
}

async fn run_partitions(
    shared: Shared,
    desk: &Desk,
    outlets: &BTreeMap<ServerId, Arc<Outlet>>,
) -> Result<(Output, Effort), Setback> {
    let (server, order) = (shared.server.clone(), &shared.order);
    let start: Option<Checkpoint> = match &order.start {
        Some(blob) => Some(record::load(&server, blob).await?),
        None => None,
    };
    let mut recorded = load_recorded(&server, order).await?;
    let route = |(index, to): (u32, &ServerId)| match outlets.get(to) {
        Some(outlet) => Route::To(*to, outlet.clone()),
        None => Route::Here(desk.inbox(index).0),
    };
    let post =
        Post { address: order.address(), routes: (0..).zip(&order.servers).map(route).collect() };
    let own: Vec<u32> =
        (0..).zip(&order.servers).filter(|(_, to)| **to == server.id).map(|(at, _)| at).collect();
    let common = Arc::new((shared, post, start));
    let mut results = Vec::new();
    for index in own {
        let (sender, result) = oneshot::channel();
        let (common, inbox) = (common.clone(), desk.inbox(index).1);
        let (offices, runtime) = (server.state::<Offices>(), tokio::runtime::Handle::current());
        let recorded = recorded.take();
        let drive = move || {
            let (shared, post, start) = &*common;
            let turns =
                offices.turns.get_or_init(|| Semaphore::new(shared.server.config.threads.max(1)));
            sender
                .send(
                    Driver { shared, post, index, inbox, runtime, turns }
                        .run(start.as_ref(), recorded),
                )
                .ok();
        };
        let thread = std::thread::Builder::new().name(format!("partition-{index}")).spawn(drive);
        thread.map_err(|error| ApiError::unavailable(format!("cannot start a thread: {error}")))?;
        let bug =
            |_| Err(ApiError::internal("the engine hit a bug; the server's log has more").into());
        results.push(result.map(move |result| result.unwrap_or_else(bug)));
    }
    let (outputs, efforts): (Vec<_>, Vec<_>) = try_join_all(results).await?.into_iter().unzip();
    Ok((server.compute(|| Output::merge(outputs)).await, efforts.into_iter().sum()))
}

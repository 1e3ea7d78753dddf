//! The graphs of changed programs and placements, whose tiles each server makes from the recorded ones.
//!
//! One server *keeps* a graph's survey. It leads that over the tiles' holders, and gives it to whoever asks.
//! A survey follows from the trace and the scenario, so if its keeper fails, the next makes the same.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use ripplecast_api::{ApiError, TraceId};
use ripplecast_memo::Bounded;
use ripplecast_net::{Lane, Payload, Request, claim};
use ripplecast_schedule::Limits;
use ripplecast_sim::reshape::{
    Ask, Cache, Plans, Recording, Reshape, Reshaped, Reshaper, Survey, Told,
};
use ripplecast_sim::{Model, Read, ReadTiles, Scenario, SimError};
use ripplecast_tile::{End, compress_lightly, decompress_lightly};
use ripplecast_trace::ServerId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::Server;
use crate::build::{self, Graph};
use crate::calls::Until;
use crate::memory::{self, User};
use crate::run::{failure, kept_tiles, source_failure, stopping};

/// Edited windows take at most this part of `--memory`.
const CACHE_PART: u64 = 4;
/// What a window takes while it is being edited, and while a survey only reads it.
const EDITING_BYTES_PER_EVENT: u64 = 120;
const READING_BYTES_PER_EVENT: u64 = 30;
const GRAPHS_KEPT: usize = 24;
/// So many servers are asked for a survey before this one makes it.
const KEEPERS: usize = 2;
/// A server that edits a large window on its only core may be slow to answer pings.
const UNTIL: Until = Until::LaterSilent(Limits { leniency: 1 });

#[derive(Default)]
struct Kept {
    cache: OnceLock<Arc<Cache>>,
    /// Both by [`Reshaper::key`].
    surveys: Bounded<u64, Bytes, GRAPHS_KEPT>,
    graphs: Bounded<u64, Arc<Graph>, GRAPHS_KEPT>,
}

pub(crate) fn drop_edits(server: &Server) {
    server.state::<Kept>().cache.get().inspect(|cache| cache.clear());
}

/// What makes a changed graph's tiles.
#[derive(Debug)]
pub(crate) struct Derived {
    reshaped: Reshaped,
    recorded: Arc<Graph>,
}

impl Derived {
    pub fn recorded(&self) -> &Arc<Graph> {
        &self.recorded
    }

    /// If this server has all that they are made from.
    pub fn local(&self, server: &Server, read: &Read) -> Option<Vec<Bytes>> {
        let lacking = || SimError::Unavailable("the tiles are elsewhere".into());
        let recorded = |own: &Read| kept_tiles(server, &self.recorded, own).ok_or_else(lacking);
        self.reshaped.read(read, &recorded).ok()
    }

    pub fn fetch(
        self: &Arc<Self>,
        server: &Arc<Server>,
        (read, yields): (Read, bool),
    ) -> BoxFuture<'static, Result<Vec<Bytes>, ApiError>> {
        let (own, server) = (self.clone(), server.clone());
        async move {
            let recorded = own.recorded.clone();
            reading((&server, recorded, yields), move |tiles| own.reshaped.read(&read, tiles)).await
        }
        .boxed()
    }
}

/// Does work that reads recorded tiles, on a thread that may block. It stops reading once nobody waits for it.
async fn reading<T: Send + 'static>(
    (server, recorded, yields): (&Arc<Server>, Arc<Graph>, bool),
    work: impl FnOnce(ReadTiles<'_>) -> Result<T, SimError> + Send + 'static,
) -> Result<T, ApiError> {
    let (server, waiter) = (server.clone(), Waiter::new());
    let _until_dropped = waiter.over.clone().drop_guard();
    let read = move |read: &Read| {
        let fetch = async {
            match yields {
                true => recorded.fetch_or_yield(&server, read).await,
                false => recorded.fetch(&server, read).await,
            }
        };
        let here = recorded.local(&server, read).filter(|_| !waiter.over.is_cancelled());
        here.map_or_else(|| waiter.wait(fetch), Ok)
    };
    let done = crate::priority::spawn_blocking(claim::inherit_blocking(move || work(&read)));
    done.await.map_err(ApiError::internal)?.map_err(failure)
}

/// Lets a thread wait for the runtime, until its work is no longer wanted.
struct Waiter {
    runtime: Handle,
    over: CancellationToken,
}

impl Waiter {
    fn new() -> Self {
        Self { runtime: Handle::current(), over: CancellationToken::new() }
    }

    fn wait<T>(&self, work: impl Future<Output = Result<T, ApiError>>) -> Result<T, SimError> {
        let done = self.runtime.block_on(self.over.run_until_cancelled(work));
        done.unwrap_or_else(|| Err(stopping::given_up())).map_err(source_failure)
    }
}

/// The graphs that a run's passes replay.
pub(crate) struct Graphs {
    pub recorded: Arc<Graph>,
    reshaped: Vec<(Reshape, Arc<Graph>)>,
}

impl Graphs {
    /// With those `ends` of the range that differ from the likeliest graphs.
    pub async fn new(
        server: &Arc<Server>,
        recorded: Arc<Graph>,
        scenario: &Scenario,
        ends: &[End],
    ) -> Result<Self, ApiError> {
        let mut reshaped = Vec::new();
        for reshape in Reshape::all_of(scenario).map_err(failure)? {
            let likeliest = graph(server, &recorded, &reshape).await?;
            let has = |end: &&End| {
                likeliest.derived.as_ref().is_some_and(|it| it.reshaped.has_end(**end))
            };
            let at_end = async |&end: &End| {
                let own = reshape.at(Some(end));
                graph(server, &recorded, &own).await.map(|graph| (own, graph))
            };
            let each = Vec::from_iter(ends.iter().filter(has).map(at_end));
            reshaped.extend(try_join_all(each).await?);
            reshaped.push((reshape, likeliest));
        }
        Ok(Self { recorded, reshaped })
    }

    pub fn plans(&self) -> Plans {
        let reshaped = self.reshaped.iter().map(|(own, graph)| (own.clone(), graph.plan.clone()));
        Plans { recorded: self.recorded.plan.clone(), reshaped: reshaped.collect() }
    }

    /// The one whose tiles a model replays.
    pub fn of(&self, model: &Model) -> &Arc<Graph> {
        let mut graphs = self.reshaped.iter().map(|own| &own.1);
        graphs.find(|own| Arc::ptr_eq(&own.plan, model.plan())).unwrap_or(&self.recorded)
    }
}

/// Names a changed graph to another server.
#[derive(Clone, Serialize, Deserialize)]
struct Wanted {
    trace: TraceId,
    /// Of a catalogue that has the recorded graph, and that graph's key.
    version: u64,
    graph_key: u64,
    reshape: Payload,
}

impl Wanted {
    fn new(server: &Server, recorded: &Graph, reshape: &Reshape) -> Self {
        let (version, reshape) = (server.control.catalogue().version, Payload(encode(reshape)));
        Self { trace: recorded.trace, version, graph_key: recorded.key(), reshape }
    }

    async fn open(&self, server: &Arc<Server>) -> Result<(Arc<Graph>, Reshape), ApiError> {
        server.control.reach(self.version).await?;
        let recorded = build::graph(server, self.trace).await?;
        match recorded.key() == self.graph_key {
            true => Ok((recorded, decode(&self.reshape.0)?)),
            false => Err(ApiError::unavailable("the trace has been built again")),
        }
    }
}

/// Surveys repeat themselves as a loop does.
fn encode(value: &impl Serialize) -> Bytes {
    let mut bytes = Vec::new();
    compress_lightly(&postcard::to_stdvec(value).expect("it is plain data"), &mut bytes);
    bytes.into()
}

fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T, ApiError> {
    let plain = decompress_lightly(&mut bytes).map_err(ApiError::internal)?;
    postcard::from_bytes(&plain).map_err(ApiError::internal)
}

#[derive(Serialize, Deserialize)]
struct GetSurvey(Wanted);

impl Request for GetSurvey {
    const NAME: &'static str = "reshape.survey";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Payload, ApiError>;
}

/// A part of a survey, with the survey so far.
#[derive(Serialize, Deserialize)]
struct Look(Wanted, Payload, Ask);

impl Request for Look {
    const NAME: &'static str = "reshape.look";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Payload, ApiError>;
}

pub(crate) fn register(server: &Arc<Server>) {
    server.handle(|server, _, GetSurvey(wanted)| async move {
        let (recorded, reshape) = wanted.open(&server).await?;
        survey_here(&server, &recorded, &reshape).await.map(Payload)
    });
    server.handle(|server, _, look: Look| async move { look.answer(&server).await });
}

fn reshaper(
    server: &Server,
    recorded: &Graph,
    (reshape, likeliest): (&Reshape, Option<&Reshaped>),
) -> Result<Reshaper, ApiError> {
    let bytes = (server.config.memory_bytes / CACHE_PART) as usize;
    let cache = || Arc::new(Cache::new(bytes, server.config.threads));
    let catalogue = server.control.catalogue();
    let recording = Recording {
        plan: recorded.plan.clone(),
        key: recorded.key(),
        topology: catalogue.trace(recorded.trace).ok().and_then(|it| catalogue.topology_of(it)),
        cache: server.state::<Kept>().cache.get_or_init(cache).clone(),
    };
    Reshaper::new(recording, reshape, likeliest).map_err(failure)
}

/// A changed graph. It is refused if its edits select nothing, or would deadlock.
pub(crate) fn graph<'a>(
    server: &'a Arc<Server>,
    recorded: &'a Arc<Graph>,
    reshape: &'a Reshape,
) -> BoxFuture<'a, Result<Arc<Graph>, ApiError>> {
    async move {
        let reshaper = reshaper(server, recorded, (reshape, None))?;
        let key = reshaper.key();
        let make = async {
            let survey = survey(server, recorded, reshape).await?;
            let finish = move || reshaper.finish(Arc::new(decode(&survey)?)).map_err(failure);
            let reshaped = server.compute(finish).await?;
            let (plan, derived) =
                (reshaped.plan().clone(), Derived { reshaped, recorded: recorded.clone() });
            Ok((Arc::new(recorded.changed(plan, derived)), 1))
        };
        server.state::<Kept>().graphs.load(&key, make).await
    }
    .boxed()
}

/// Runs of windows, each with the servers that hold them.
fn parts(server: &Server, recorded: &Graph) -> (Vec<Range<u32>>, Vec<Vec<ServerId>>) {
    let holders = |row: &build::Row| [row.whole_holders(), row.cells[0].holders.clone()].concat();
    let (rows, catalogue) = (&recorded.placement.rows, server.control.catalogue());
    let first = |row: &build::Row| holders(row).into_iter().find(|&id| catalogue.is_at_work(id));
    let each = rows.chunk_by(|a, b| first(a) == first(b)).map(|same| {
        let mut holders = holders(&same[0]);
        holders.truncate(3);
        holders.retain(|&id| catalogue.is_at_work(id));
        (same[0].windows.start..same[same.len() - 1].windows.end, holders)
    });
    each.unzip()
}

/// Asks some servers in turn, and then does it here. An error that any server would give ends that.
async fn ask_in_turn<R: Request<Reply = Result<Payload, ApiError>>>(
    server: &Server,
    (request, servers): (&R, &[ServerId]),
    here: impl Future<Output = Result<Bytes, ApiError>>,
) -> Result<Bytes, ApiError> {
    for &other in servers.iter().take_while(|&&id| id != server.id) {
        match server.call(other, request, UNTIL).await {
            Ok(Err(error)) if !error.may_pass_elsewhere() => return Err(error),
            Ok(Ok(Payload(bytes))) => return Ok(bytes),
            _ => server.net.check_on(other),
        }
    }
    here.await
}

async fn survey(
    server: &Arc<Server>,
    recorded: &Arc<Graph>,
    reshape: &Reshape,
) -> Result<Bytes, ApiError> {
    // The ends of a range have the keeper of its likeliest graph, which they need.
    let (key, catalogue) =
        (reshaper(server, recorded, (&reshape.at(None), None))?.key(), server.control.catalogue());
    let holders = Vec::from_iter(recorded.placement.rows.iter().flat_map(build::Row::servers));
    let from = holders.iter().cycle().skip(key as usize % holders.len()).take(holders.len());
    let mut keepers = Vec::from_iter(from.copied().filter(|&id| catalogue.is_at_work(id)));
    keepers.dedup();
    keepers.truncate(KEEPERS);
    let request = GetSurvey(Wanted::new(server, recorded, reshape));
    ask_in_turn(server, (&request, &keepers), survey_here(server, recorded, reshape)).await
}

async fn survey_here(
    server: &Arc<Server>,
    recorded: &Arc<Graph>,
    reshape: &Reshape,
) -> Result<Bytes, ApiError> {
    let likeliest = match reshape.end() {
        Some(_) => graph(server, recorded, &reshape.at(None)).await?.derived.clone(),
        None => None,
    };
    let reshaper =
        reshaper(server, recorded, (reshape, likeliest.as_ref().map(|it| &it.reshaped)))?;
    let (key, wanted, own) =
        (reshaper.key(), Wanted::new(server, recorded, reshape), server.clone());
    let lead = async {
        let ((parts, holders), waiter) = (parts(server, recorded), Waiter::new());
        let _until_dropped = waiter.over.clone().drop_guard();
        let ask_all = move |known: &Survey, asks: Vec<(usize, Ask)>| {
            let (server, known) = (&own, Payload(encode(known)));
            let ask = async |(part, ask): (usize, Ask)| {
                let look = Look(wanted.clone(), known.clone(), ask);
                let here = async { Ok(look.answer(server).await?.0) };
                decode::<Told>(&ask_in_turn(server, (&look, &holders[part]), here).await?)
            };
            waiter.wait(try_join_all(asks.into_iter().map(ask)))
        };
        let lead = move || reshaper.survey(&parts, &ask_all).map(|survey| encode(&survey));
        let done = crate::priority::spawn_blocking(claim::inherit_blocking(lead)).await;
        Ok((done.map_err(ApiError::internal)?.map_err(failure)?, 1))
    };
    server.state::<Kept>().surveys.load(&key, lead).await
}

impl Look {
    async fn answer(&self, server: &Arc<Server>) -> Result<Payload, ApiError> {
        let (recorded, reshape) = self.0.open(server).await?;
        let events = recorded.plan.windows.iter().map(|window| window.weight()).max().unwrap_or(0);
        let each = if self.2.edits() { EDITING_BYTES_PER_EVENT } else { READING_BYTES_PER_EVENT };
        let (bytes, room_bytes) = (events * each, memory::room_bytes(server.config.memory_bytes));
        if bytes > room_bytes {
            return Err(memory::refusal("changing the trace's graph", bytes, room_bytes));
        }
        let held = memory::reserve(server, User::Other, bytes).await;
        let reshaper = reshaper(server, &recorded, (&reshape, None))?;
        let (known, ask) = (decode::<Survey>(&self.1.0)?, self.2.clone());
        let answer = move |tiles: ReadTiles<'_>| {
            let _held = held;
            reshaper.answer(&known, &ask, tiles).map(|told| Payload(encode(&told)))
        };
        reading((server, recorded, false), answer).await
    }
}

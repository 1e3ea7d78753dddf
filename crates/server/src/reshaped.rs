//! The graphs of changed programs and placements, whose tiles each server makes from the recorded ones.
//!
//! One server *keeps* a graph's survey. It leads that over the tiles' holders, and gives it to whoever asks.
//! A survey follows from the trace and the scenario, so if its keeper fails, the next makes the same.
//! In a large cluster both go through one *head* in each team, so that no server talks to all the others.

use std::collections::BTreeMap;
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
use crate::lull::Preparing;
use crate::memory::{self, User};
use crate::run::{failure, kept_tiles, source_failure, stopping};

/// Edited windows take at most this part of `--memory`.
const CACHE_PART: u64 = 4;
/// What a window takes while it is being edited, and while a survey only reads it.
const EDITING_BYTES_PER_EVENT: u64 = 120;
const READING_BYTES_PER_EVENT: u64 = 30;
const GRAPHS_KEPT: usize = 24;
/// So many keepers or heads are asked before this server does their work.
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
    survey: Bytes,
}

impl Derived {
    pub fn recorded(&self) -> &Arc<Graph> {
        &self.recorded
    }

    /// If this server has all that they are made from.
    pub fn local(&self, server: &Server, read: &Read) -> Option<Vec<Bytes>> {
        let lacking = || SimError::Unavailable("the tiles are elsewhere".into());
        let recorded =
            |own: &Read| kept_tiles(server, &self.recorded, own, None).ok_or_else(lacking);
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
enum GetSurvey {
    OfKeeper(Wanted),
    OfHead(Wanted),
}

impl Request for GetSurvey {
    const NAME: &'static str = "reshape.survey";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Payload, ApiError>;
}

/// Some parts of a survey. The reply has what each [tells](Told).
#[derive(Serialize, Deserialize)]
struct Look {
    wanted: Wanted,
    /// The survey so far.
    known: Payload,
    /// Each with the servers to pass it on to.
    asks: Vec<(Ask, Vec<ServerId>)>,
}

impl Request for Look {
    const NAME: &'static str = "reshape.look";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Payload, ApiError>;
}

pub(crate) fn register(server: &Arc<Server>) {
    server.handle(|server, _, request: GetSurvey| async move {
        let (GetSurvey::OfKeeper(wanted) | GetSurvey::OfHead(wanted)) = &request;
        let (recorded, reshape) = wanted.open(&server).await?;
        Ok(Payload(match request {
            GetSurvey::OfKeeper(_) => survey_here(&server, &recorded, &reshape).await?,
            GetSurvey::OfHead(_) => derived(&server, &recorded, &reshape).await?.survey.clone(),
        }))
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
        let key = reshaper(server, recorded, (reshape, None))?.key();
        let make = async {
            let (reshaper, likeliest) = with_likeliest(server, recorded, reshape).await?;
            let survey = match likeliest.filter(|_| reshaper.has_likeliest_survey()) {
                Some(likeliest) => likeliest.survey.clone(),
                None => survey(server, recorded, reshape).await?,
            };
            let bytes = survey.clone();
            let finish = move || reshaper.finish(Arc::new(decode(&bytes)?)).map_err(failure);
            let reshaped = server.compute(finish).await?;
            let (plan, derived) =
                (reshaped.plan().clone(), Derived { reshaped, recorded: recorded.clone(), survey });
            Ok((Arc::new(recorded.changed(plan, derived)), 1))
        };
        server.state::<Kept>().graphs.load(&key, make).await
    }
    .boxed()
}

async fn derived(
    server: &Arc<Server>,
    recorded: &Arc<Graph>,
    reshape: &Reshape,
) -> Result<Arc<Derived>, ApiError> {
    Ok(graph(server, recorded, reshape).await?.derived.clone().expect("it is a changed graph"))
}

/// What makes a changed graph, and for an end of a range, the likeliest graph that it needs.
async fn with_likeliest(
    server: &Arc<Server>,
    recorded: &Arc<Graph>,
    reshape: &Reshape,
) -> Result<(Reshaper, Option<Arc<Derived>>), ApiError> {
    let likeliest = match reshape.end() {
        Some(_) => Some(derived(server, recorded, &reshape.at(None)).await?),
        None => None,
    };
    let own = (reshape, likeliest.as_ref().map(|it| &it.reshaped));
    Ok((reshaper(server, recorded, own)?, likeliest))
}

/// Who does what for one survey. Each list is in the order of asking.
struct Roles {
    keepers: Vec<ServerId>,
    /// Each with its windows. None in a small cluster.
    teams: Vec<(Range<u32>, Vec<ServerId>)>,
}

impl Roles {
    /// The ends of a range have those of its likeliest graph, which they need.
    fn of(server: &Server, recorded: &Graph, reshape: &Reshape) -> Result<Self, ApiError> {
        let key = reshaper(server, recorded, (&reshape.at(None), None))?.key() as usize;
        let mut keepers =
            Vec::from_iter(recorded.placement.rows.iter().flat_map(build::Row::servers));
        let mut teams = recorded.placement.teams(server.config.team_size);
        teams.truncate(if teams.len() > 1 { teams.len() } else { 0 });
        for all in teams.iter_mut().map(|team| &mut team.1).chain([&mut keepers]) {
            let first = key % all.len();
            all.rotate_left(first);
            all.dedup();
        }
        Ok(Self { keepers, teams })
    }
}

/// The first of some servers that are at work, as far as this one. So no two wait for each other.
fn first_few(server: &Server, all: &[ServerId]) -> Vec<ServerId> {
    let (catalogue, earlier) = (server.control.catalogue(), all.iter().copied());
    let earlier = earlier.take_while(|&id| id != server.id);
    earlier.filter(|&id| catalogue.is_at_work(id)).take(KEEPERS).collect()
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
    let Roles { keepers, teams } = Roles::of(server, recorded, reshape)?;
    let team = teams.iter().map(|team| &team.1).find(|team| team.contains(&server.id));
    let (heads, keepers) =
        (first_few(server, team.map_or(&[], Vec::as_slice)), first_few(server, &keepers));
    let wanted = Wanted::new(server, recorded, reshape);
    let (of_head, of_keeper) = (GetSurvey::OfHead(wanted.clone()), GetSurvey::OfKeeper(wanted));
    let here = survey_here(server, recorded, reshape).boxed();
    ask_in_turn(server, (&of_head, &heads), ask_in_turn(server, (&of_keeper, &keepers), here)).await
}

async fn survey_here(
    server: &Arc<Server>,
    recorded: &Arc<Graph>,
    reshape: &Reshape,
) -> Result<Bytes, ApiError> {
    let (reshaper, _) = with_likeliest(server, recorded, reshape).await?;
    let (key, wanted, own) =
        (reshaper.key(), Wanted::new(server, recorded, reshape), server.clone());
    let lead = async {
        let ((parts, holders), waiter) = (parts(server, recorded), Waiter::new());
        let _until_dropped = waiter.over.clone().drop_guard();
        let teams = Roles::of(server, recorded, reshape)?.teams;
        let team_of = |part: &Range<u32>| teams.partition_point(|it| it.0.end <= part.start);
        let team_of = Vec::from_iter(parts.iter().map(team_of));
        // The parts ascend, and so the answers keep their order.
        let ask_all = move |known: &Survey, asks: Vec<(usize, Ask)>| {
            let (server, known, mut by_team) = (&own, Payload(encode(known)), BTreeMap::new());
            for (part, ask) in asks {
                let all: &mut Vec<_> = by_team.entry(team_of[part]).or_default();
                all.push((ask, holders[part].clone()));
            }
            let ask = async |(team, asks): (usize, _)| {
                let look = Look { wanted: wanted.clone(), known: known.clone(), asks };
                let heads = first_few(server, teams.get(team).map_or(&[], |team| &team.1));
                let here = async { Ok(look.answer(server).await?.0) };
                decode::<Vec<Told>>(&ask_in_turn(server, (&look, &heads), here).await?)
            };
            let told = waiter.wait(try_join_all(by_team.into_iter().map(ask)))?;
            Ok(told.into_iter().flatten().collect())
        };
        let lead = move || reshaper.survey(&parts, &ask_all).map(|survey| encode(&survey));
        let done = crate::priority::spawn_blocking(claim::inherit_blocking(lead)).await;
        Ok((done.map_err(ApiError::internal)?.map_err(failure)?, 1))
    };
    server.state::<Kept>().surveys.load(&key, lead).await
}

impl Look {
    async fn answer(&self, server: &Arc<Server>) -> Result<Payload, ApiError> {
        let _preparing = Preparing::begin(server);
        let ask = async |(ask, holders): &(Ask, Vec<ServerId>)| {
            let (wanted, known) = (self.wanted.clone(), self.known.clone());
            let one = Self { wanted, known, asks: vec![(ask.clone(), Vec::new())] };
            decode::<Vec<Told>>(
                &ask_in_turn(server, (&one, holders), self.here(server, ask)).await?,
            )
        };
        let told = try_join_all(Vec::from_iter(self.asks.iter().map(ask))).await?;
        Ok(Payload(encode(&Vec::from_iter(told.into_iter().flatten()))))
    }

    async fn here(&self, server: &Arc<Server>, ask: &Ask) -> Result<Bytes, ApiError> {
        let (recorded, reshape) = self.wanted.open(server).await?;
        let events = recorded.plan.windows.iter().map(|window| window.weight()).max().unwrap_or(0);
        let each = if ask.edits() { EDITING_BYTES_PER_EVENT } else { READING_BYTES_PER_EVENT };
        let (bytes, room_bytes) = (events * each, memory::room_bytes(server.config.memory_bytes));
        if bytes > room_bytes {
            return Err(memory::refusal("changing the trace's graph", bytes, room_bytes));
        }
        let held = memory::reserve(server, User::Other, bytes).await;
        let reshaper = reshaper(server, &recorded, (&reshape, None))?;
        let (known, ask) = (decode::<Survey>(&self.known.0)?, ask.clone());
        let answer = move |tiles: ReadTiles<'_>| {
            let _held = held;
            reshaper.answer(&known, &ask, tiles).map(|told| encode(&vec![told]))
        };
        reading((server, recorded, false), answer).await
    }
}

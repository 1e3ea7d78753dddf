//! Gets the survey of a changed graph.
//!
//! One server *keeps* it. That leads it over the tiles' holders in its user's turn, stores it as a loss table is
//! stored, and gives it to whoever asks. A survey follows from the trace and the scenario, so if its keeper fails,
//! the next makes the same. In a large cluster both go through one *head* in each team, so that no server talks
//! to all the others.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use ripplecast_api::{ApiError, TraceId};
use ripplecast_memo::Bounded;
use ripplecast_net::{Lane, Payload, Request, claim};
use ripplecast_schedule::{Cost, Limits};
use ripplecast_sim::ReadTiles;
use ripplecast_sim::reshape::{Ask, Handling, Reshape, Reshaper, Survey, Told};
use ripplecast_store::Owner;
use ripplecast_tile::{compress_lightly, decompress_lightly};
use ripplecast_trace::ServerId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::backups::Round;
use super::workshop::{Bench, check_fits};
use super::{GRAPHS_KEPT, derived, reading, reshaper, with_likeliest};
use crate::Server;
use crate::build::{self, Graph};
use crate::calls::Until;
use crate::lull::Preparing;
use crate::memory::{self, Need, QUESTION_WAIT, Reservation, User};
use crate::query::{Queue, name_in_this_build};
use crate::run::{self, Keepers, failure, source_failure, stopping};

/// So many keepers or heads are asked before this server does their work.
const KEEPERS: usize = 2;
/// A server that edits a large window on its only core may be slow to answer pings.
const UNTIL: Until = Until::LaterSilent(Limits { leniency: 1 });
/// One user's surveys of one size go so many at a time. More would only push out each other's edits.
const AT_ONCE: u64 = 4;

pub(super) struct Surveys {
    /// By [`Reshaper::key`].
    made: Bounded<u64, Bytes, GRAPHS_KEPT>,
    /// Its places stand for no memory. That is reserved where the windows are.
    pub queue: Queue,
    /// How many [`Look`]s have got their memory here. Each has a receiver while it holds that.
    looks: watch::Sender<u64>,
}

impl Default for Surveys {
    fn default() -> Self {
        Self {
            made: Bounded::default(),
            queue: Queue::of_places("places for changed graphs", AT_ONCE),
            looks: watch::Sender::default(),
        }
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

pub(super) fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T, ApiError> {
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

/// Who does what for one survey. Each list is in the order of asking.
struct Roles {
    keepers: Vec<ServerId>,
    /// Each with its windows. None in a small cluster.
    teams: Vec<(Range<u32>, Vec<ServerId>)>,
}

impl Roles {
    /// The ends of a range have those of its likeliest graph, which they need.
    fn of(server: &Arc<Server>, recorded: &Graph, reshape: &Reshape) -> Result<Self, ApiError> {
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

/// Runs of windows, each with the servers to ask: their holders, and then others. All have the room for an edit.
fn parts(server: &Server, recorded: &Graph) -> (Vec<Range<u32>>, Vec<Vec<ServerId>>) {
    let (rows, catalogue) = (&recorded.placement.rows, server.control.catalogue());
    let bytes = Handling::Edit.most_bytes(&recorded.plan);
    let fit = catalogue.workers().filter(|it| memory::room_bytes(it.memory_bytes) >= bytes);
    let fit = Vec::from_iter(fit.map(|member| member.id));
    let sound = server.net.health(|health, now| health.workers(now, &fit)).together;
    let holders = |row: &build::Row| {
        let mut all = [row.whole_holders(), row.cells[0].holders.clone()].concat();
        let others = sound.iter().cycle().skip(row.windows.start as usize % sound.len().max(1));
        all.extend(others.take(KEEPERS));
        all.retain(|id| fit.contains(id));
        all.sort_by_key(|id| !sound.contains(id));
        all.dedup();
        all.truncate(KEEPERS + 1);
        all
    };
    let rows = Vec::from_iter(rows.iter().map(|row| (row.windows.clone(), holders(row))));
    let each = rows.chunk_by(|a, b| a.1.first() == b.1.first());
    let each = each.map(|same| (same[0].0.start..same[same.len() - 1].0.end, same[0].1.clone()));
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

pub(super) async fn survey(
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

/// The survey that is kept, or else one that this server leads.
async fn survey_here(
    server: &Arc<Server>,
    recorded: &Arc<Graph>,
    reshape: &Reshape,
) -> Result<Bytes, ApiError> {
    let (reshaper, _) = with_likeliest(server, recorded, reshape).await?;
    // It covers the hashes of all tiles, and the topology's text.
    let key = reshaper.key();
    let stored_or_led = async {
        let generation = server.control.catalogue().trace(recorded.trace)?.generation();
        let keepers = Keepers::new(server, recorded, Owner::Trace(recorded.trace.0))
            .of_answer(name_in_this_build(server, ("survey", key, generation)));
        if let Some(stored) = keepers.load_answer().await {
            return Ok((stored, 1));
        }
        let claim = claim::current().sized(Cost::Build, recorded.plan.events());
        let survey = claim::scope(claim, lead(server, recorded, (reshape, reshaper))).await?;
        keepers.save_answer(Arc::new(survey.clone())).await;
        Ok((survey, 1))
    };
    server.state::<Surveys>().made.load(&key, stored_or_led).await
}

/// It waits for the holders' memory, and nothing that they do waits for a place in its queue.
async fn lead(
    server: &Arc<Server>,
    recorded: &Arc<Graph>,
    (reshape, reshaper): (&Reshape, Reshaper),
) -> Result<Bytes, ApiError> {
    let ticket = server.state::<Surveys>().queue.admit(0, 1).await?;
    let (wanted, own, runtime) =
        (Wanted::new(server, recorded, reshape), server.clone(), Handle::current());
    let (parts, holders) = parts(server, recorded);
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
        let told = stopping::wait(&runtime, try_join_all(by_team.into_iter().map(ask)));
        Ok(told.map_err(source_failure)?.into_iter().flatten().collect())
    };
    let lead = move |over: CancellationToken| {
        let _ticket = ticket;
        stopping::on_own_threads(
            ("survey", 1),
            move || over.is_cancelled(),
            || {
                crate::priority::lower_priority(run::PRIORITY);
                Ok(encode(&reshaper.survey(&parts, &ask_all).map_err(failure)?))
            },
        )
    };
    stopping::apart("survey", lead).await
}

/// A [`Look`]'s memory. It waits for other looks for as long as they take, since they may be of the same run and end
/// by themselves. Any other work may be waiting for this survey, so it waits for that only so long.
pub(super) async fn reserve(
    server: &Arc<Server>,
    need: Need,
    wait: Duration,
) -> Result<(Reservation, watch::Receiver<u64>), ApiError> {
    let looks = &server.state::<Surveys>().looks;
    let none_goes_on = async {
        loop {
            looks.closed().await;
            let begun = *looks.borrow();
            tokio::time::sleep(wait).await;
            if begun == *looks.borrow() && looks.is_closed() {
                return;
            }
        }
    };
    let held = tokio::select! {
        biased;
        held = memory::reserve(server, User::Other, need) => held,
        () = none_goes_on => memory::reserve_within(server, User::Other, need, Duration::ZERO).await?,
    };
    looks.send_modify(|begun| *begun += 1);
    Ok((held, looks.subscribe()))
}

impl Look {
    async fn answer(&self, server: &Arc<Server>) -> Result<Payload, ApiError> {
        let (_preparing, round) = (Preparing::begin(server), Round::new(self.asks.len()));
        let ask = async |(ask, holders): &(Ask, Vec<ServerId>)| {
            let (wanted, known) = (self.wanted.clone(), self.known.clone());
            let one = Self { wanted, known, asks: vec![(ask.clone(), Vec::new())] };
            let ask_from = |first: usize| {
                ask_in_turn(server, (&one, &holders[first..]), self.here(server, ask))
            };
            let backup = (holders.len() > 1).then(|| ask_from(1));
            decode::<Vec<Told>>(&round.with_backup(ask_from(0), backup).await?)
        };
        let told = try_join_all(Vec::from_iter(self.asks.iter().map(ask))).await?;
        Ok(Payload(encode(&Vec::from_iter(told.into_iter().flatten()))))
    }

    async fn here(&self, server: &Arc<Server>, ask: &Ask) -> Result<Bytes, ApiError> {
        let (recorded, reshape) = self.wanted.open(server).await?;
        check_fits(server, ask.handling().most_bytes(&recorded.plan))?;
        let held =
            reserve(server, Bench::of(server, &recorded)?.for_survey(), QUESTION_WAIT).await?;
        let reshaper = reshaper(server, &recorded, (&reshape, None))?;
        let (known, ask) = (decode::<Survey>(&self.known.0)?, ask.clone());
        let answer = move |tiles: ReadTiles<'_>| {
            let _held = held;
            reshaper.answer(&known, &ask, tiles).map(|told| encode(&vec![told]))
        };
        reading((server, recorded, false), answer).await
    }
}

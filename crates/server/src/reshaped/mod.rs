//! The graphs of changed programs and placements, whose tiles each server makes from the recorded ones.
//!
//! A graph needs its [`survey`], and any read of it may need an edit. Those are made only in a [`workshop`].

mod backups;
mod survey;
#[cfg(test)]
mod tests;
mod workshop;

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use ripplecast_api::ApiError;
use ripplecast_memo::Bounded;
use ripplecast_sim::reshape::{Plans, Recording, Reshape, Reshaped, Reshaper};
use ripplecast_sim::{Model, Read, ReadTiles, Scenario, SimError, stop};
use ripplecast_tile::End;
use tokio::runtime::Handle;

pub(crate) use self::survey::register;
use self::survey::{decode, survey};
use self::workshop::Bench;
pub(crate) use self::workshop::{drop_edits, trim};
use crate::Server;
use crate::build::Graph;
use crate::memory::{self, Edits, Need, QUESTION_WAIT, Reservation, User};
use crate::run::{failure, kept_tiles, source_failure, stopping};

const GRAPHS_KEPT: usize = 24;

/// By [`Reshaper::key`].
#[derive(Default)]
struct Kept(Bounded<u64, Arc<Graph>, GRAPHS_KEPT>);

impl Graph {
    /// What work that reads it reserves, if that needs `least_bytes` for itself and could use `wanted_bytes`.
    pub(crate) fn need(&self, server: &Server, least_bytes: u64, wanted_bytes: u64) -> Need {
        beside(server, self.derived.as_ref().map(|own| own.edits), least_bytes, wanted_bytes)
    }

    /// The same for a question that replays it many times.
    pub(crate) fn need_for_passes(
        &self,
        server: &Server,
        least_bytes: u64,
        wanted_bytes: u64,
    ) -> Need {
        let all =
            |own: &Arc<Derived>| Edits { kept_bytes: own.reshaped.bytes_for_passes(), ..own.edits };
        beside(server, self.derived.as_ref().map(all), least_bytes, wanted_bytes)
    }

    /// The same for one that reads it once. It can do with one edit, and has its windows open in turn with that's making.
    pub(crate) fn need_for_one_pass(
        &self,
        server: &Server,
        least_bytes: u64,
        wanted_bytes: u64,
    ) -> Need {
        let Some(own) = &self.derived else { return self.need(server, least_bytes, wanted_bytes) };
        let least_bytes = least_bytes.saturating_sub(own.edits.shared_bytes);
        let sure_bytes = least_bytes + own.edits.shared_bytes + own.reshaped.edit_bytes();
        let (need, room_bytes) = (
            self.need(server, least_bytes, wanted_bytes),
            memory::room_bytes(server.config.memory_bytes),
        );
        // That is slow, so a refusal names the memory for more.
        if sure_bytes <= room_bytes { need.keeping_within(room_bytes) } else { need }
    }

    /// The same for work that goes through the windows in order. It keeps only its last edit, and can do without.
    pub(crate) fn need_in_order(
        &self,
        server: &Server,
        least_bytes: u64,
        wanted_bytes: u64,
    ) -> Need {
        let last =
            |own: &Arc<Derived>| Edits { kept_bytes: own.reshaped.edit_bytes(), ..own.edits };
        beside(server, self.derived.as_ref().map(last), least_bytes, wanted_bytes)
            .keeping_within(memory::room_bytes(server.config.memory_bytes))
    }
}

fn beside(server: &Server, edits: Option<Edits>, least_bytes: u64, wanted_bytes: u64) -> Need {
    let edits = Need { bytes: 0, edits };
    let left_bytes =
        memory::room_bytes(server.config.memory_bytes).saturating_sub(edits.all_bytes());
    Need { bytes: wanted_bytes.min(left_bytes).max(least_bytes), ..edits }
}

/// What makes a changed graph's tiles.
#[derive(Debug)]
pub(crate) struct Derived {
    reshaped: Reshaped,
    recorded: Arc<Graph>,
    survey: Bytes,
    edits: Edits,
}

impl Derived {
    pub fn recorded(&self) -> &Arc<Graph> {
        &self.recorded
    }

    /// For a reader that needs no memory of its own.
    pub async fn reserve(&self, server: &Arc<Server>) -> Result<Reservation, ApiError> {
        let room_bytes = memory::room_bytes(server.config.memory_bytes);
        let need = Need { bytes: 0, edits: Some(self.edits) }.keeping_within(room_bytes);
        memory::reserve_within(server, User::Other, need, QUESTION_WAIT).await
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
    let (server, runtime) = (server.clone(), Handle::current());
    let read = move |read: &Read| {
        stop::check();
        let fetch = async {
            match yields {
                true => recorded.fetch_or_yield(&server, read).await,
                false => recorded.fetch(&server, read).await,
            }
        };
        let elsewhere = || stopping::wait(&runtime, fetch).map_err(source_failure);
        recorded.local(&server, read).map_or_else(elsewhere, Ok)
    };
    stopping::apart("reshaped", move |_| work(&read).map_err(failure)).await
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
        graphs.find(|own| Arc::ptr_eq(&own.plan, model.plan())).unwrap_or_else(|| {
            assert!(model.plan().reshaping.is_none(), "the model is of another run's graph");
            &self.recorded
        })
    }
}

fn reshaper(
    server: &Arc<Server>,
    recorded: &Graph,
    (reshape, likeliest): (&Reshape, Option<&Reshaped>),
) -> Result<Reshaper, ApiError> {
    let bench = Bench::of(server, recorded)?;
    let catalogue = server.control.catalogue();
    let recording = Recording {
        plan: recorded.plan.clone(),
        key: recorded.key(),
        topology: catalogue.trace(recorded.trace).ok().and_then(|it| catalogue.topology_of(it)),
        cache: bench.cache(),
        workshop: bench,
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
            let edits = Bench::of(server, recorded)?.edits(reshaped.bytes_in_use());
            let plan = reshaped.plan().clone();
            let derived = Derived { reshaped, recorded: recorded.clone(), survey, edits };
            Ok((Arc::new(recorded.changed(plan, derived)), 1))
        };
        server.state::<Kept>().0.load(&key, make).await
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

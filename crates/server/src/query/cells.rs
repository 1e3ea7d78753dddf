//! Takes the loss table's cells from the servers that read their steps to those that judge their ranks.
//!
//! Every server needs cells from every other, but a first message between two is dear. So many holders form a
//! square of teams. A server asks the one that has its own place in each team, which asks its team. That sends the cells
//! twice, so it asks those directly to which it has a connection already, as it has to most after a build.
//!
//! Nothing here fails, since cells that do not come are read from the tiles again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_sim::loss::{Band, BandKey, CellsKey, Cohort, CohortCells, Homes, PackedCells};
use ripplecast_store::{CacheKey, Owner};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::desk::Desk;
use super::{route, shares};
use crate::build::Graph;
use crate::{Server, lull};

/// Up to so many holders ask each other directly.
const MOST_PEERS: usize = 32;
const READER_TIMEOUT: Duration = Duration::from_secs(10);
/// Pings would open a second connection to every peer, so they begin only once its reply is late.
const PING_DELAY: Duration = Duration::from_secs(1);

const KIND: u32 = u32::from_be_bytes(*b"cell");
/// Cells that wait to be saved hold memory, so they wait no longer for a lull.
const SAVED_WITHIN: Duration = Duration::from_secs(60);

/// Asks for a cohort's cells in some bands, each from the server that read it.
#[derive(Serialize, Deserialize)]
struct GetCells {
    key: CellsKey,
    bands: Vec<(BandKey, ServerId)>,
    cohort: Cohort,
}

/// The chunks of each band.
type Chunks = Vec<Option<Vec<Payload>>>;

impl Request for GetCells {
    const NAME: &'static str = "table.get-cells";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Chunks;
}

/// The table of the run with this key has been made.
#[derive(Serialize, Deserialize)]
struct ForgetCells {
    run: u64,
    /// Those to tell as well.
    others: Vec<ServerId>,
}

impl Request for ForgetCells {
    const NAME: &'static str = "table.forget-cells";
    /// Making the table has opened these connections.
    const LANE: Lane = Lane::Bulk;
    type Reply = ();
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, request: GetCells| async move { request.ask_readers(&server).await });
    server.handle(|server, _, ForgetCells { run, others }| async move {
        Desk::of(&server).cache.cells.retain(|key| key != run);
        tell_teams(&server, run, others.chunks(1).collect()).await;
    });
}

async fn call<R: Request>(
    server: &Server,
    to: ServerId,
    request: &R,
    timeout: Duration,
) -> Option<R::Reply> {
    let silence = async {
        if route::is_fit(server, to) {
            sleep(PING_DELAY).await;
            route::silence(server, to).await;
        }
    };
    tokio::select! {
        biased;
        () = silence => None,
        reply = server.net.call(to, request, timeout) => reply.ok(),
    }
}

impl GetCells {
    /// Divides it among the servers that `through` gives for its readers, and joins what `ask` gets from each.
    async fn divide<F: Future<Output = Chunks>>(
        &self,
        through: impl Fn(ServerId) -> ServerId,
        ask: impl Fn(ServerId, Self) -> F,
    ) -> Chunks {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for (at, &(_, reader)) in self.bands.iter().enumerate() {
            places.entry(through(reader)).or_default().push(at);
        }
        let calls = Vec::from_iter(places.iter().map(|(&to, own)| {
            let bands = own.iter().map(|&at| self.bands[at]).collect();
            ask(to, Self { key: self.key, bands, cohort: self.cohort.clone() })
        }));
        let (replies, mut all) = (join_all(calls).await, vec![None; self.bands.len()]);
        for (own, reply) in places.into_values().zip(replies) {
            own.into_iter().zip(reply).for_each(|(at, chunks)| all[at] = chunks);
        }
        all
    }

    fn here(&self, server: &Server) -> Chunks {
        let cells = &Desk::of(server).cache.cells;
        let each = self.bands.iter().map(|(band, _)| cells.get(self.key, band, &self.cohort));
        each.map(|own| Some(own?.chunks.into_iter().map(Payload).collect())).collect()
    }

    async fn ask_readers(&self, server: &Server) -> Chunks {
        let ask = |reader, own: Self| async move {
            match reader == server.id {
                true => own.here(server),
                false => call(server, reader, &own, READER_TIMEOUT).await.unwrap_or_default(),
            }
        };
        self.divide(|reader| reader, ask).await
    }
}

/// Each with its first window, in their order.
fn holders_since(graph: &Graph) -> impl Iterator<Item = (ServerId, u32)> {
    let (rows, mut seen) = (graph.placement.rows.iter(), BTreeSet::new());
    let each = rows.map(|row| (shares::holders(graph, &row.windows)[0], row.windows.start));
    each.filter(move |&(id, _)| seen.insert(id))
}

fn holders(graph: &Graph) -> Vec<ServerId> {
    holders_since(graph).map(|(id, _)| id).collect()
}

/// Their sizes differ by at most one.
fn teams(holders: &[ServerId]) -> Vec<&[ServerId]> {
    let all = holders.len();
    let count = if all > MOST_PEERS { all.isqrt() } else { all };
    (0..count).map(|at| &holders[all * at / count..all * (at + 1) / count]).collect()
}

/// For each holder, the one through which a server asks it.
fn relays(holders: &[ServerId], own: ServerId) -> BTreeMap<ServerId, ServerId> {
    let teams = teams(holders);
    let mut places = teams.iter().map(|team| team.iter().position(|&id| id == own)).enumerate();
    let (own_team, place) =
        places.find_map(|(team, place)| Some((team, place?))).unwrap_or_default();
    let relay = |team: &[ServerId]| *team.get(place).unwrap_or(&team[own_team % team.len()]);
    teams.iter().flat_map(|team| team.iter().map(|&id| (id, relay(team)))).collect()
}

pub(super) fn homes(graph: &Graph) -> Homes {
    let starts = graph.placement.rows.iter().map(|row| row.windows.start).collect();
    let firsts = Vec::from_iter(holders_since(graph).map(|(_, window)| window));
    let servers = firsts.len();
    let readers = graph
        .placement
        .rows
        .iter()
        .map(|row| (row.windows.start, shares::holders(graph, &row.windows)[0]));
    let mut readers = Vec::from_iter(readers);
    readers.dedup_by_key(|own| own.1);
    let bounds = readers.into_iter().map(|own| own.0).collect();
    Homes {
        starts,
        bounds,
        servers,
        firsts,
        are_far_apart: servers > MOST_PEERS,
        ..Homes::default()
    }
}

/// A cohort's cells in each of some bands.
pub(super) async fn fetch(
    (server, graph): (&Server, &Graph),
    key: CellsKey,
    (bands, cohort): (&[&Band], &Cohort),
) -> Vec<Option<PackedCells>> {
    let (begun, relays) = (Instant::now(), relays(&holders(graph), server.id));
    let bands = bands.iter().map(|it| (it.key, it.reader.unwrap_or(server.id))).collect();
    let ask = |relay, own: GetCells| async move {
        let has_others = relay != server.id && own.bands.iter().any(|it| it.1 != relay);
        if has_others && let Some(chunks) = call(server, relay, &own, 2 * READER_TIMEOUT).await {
            return chunks;
        }
        own.ask_readers(server).await
    };
    let request = GetCells { key, bands, cohort: cohort.clone() };
    let is_near = |reader| reader == server.id || server.net.is_connected(reader, Lane::Bulk);
    let through = |reader| *relays.get(&reader).filter(|_| !is_near(reader)).unwrap_or(&reader);
    let all = request.divide(through, ask).await;
    let cells =
        |chunks: Vec<Payload>| PackedCells { chunks: chunks.into_iter().map(|it| it.0).collect() };
    let all = Vec::from_iter(all.into_iter().map(|own| own.map(cells)));
    let bytes = all.iter().flatten().map(PackedCells::bytes).sum::<usize>();
    let (bands, lacking) = (all.len(), all.iter().filter(|own| own.is_none()).count());
    tracing::debug!(target: "table", bands, lacking, bytes, took = ?begun.elapsed(), "fetched cells");
    all
}

/// Another release may pack them otherwise.
fn cache_key(server: &Server, name: [u8; 16]) -> CacheKey {
    let both = postcard::to_stdvec(&(name, &server.config.release)).expect("it is plain data");
    let [a, b] =
        [0, 1].map(|at| u64::from_le_bytes(blake3::hash(&both).as_bytes().as_chunks().0[at]));
    CacheKey { kind: KIND, a, b }
}

/// Each band with the sizes of its chunks, and then all chunks.
fn encode(all: &CohortCells) -> Vec<u8> {
    let sizes = |cells: &PackedCells| Vec::from_iter(cells.chunks.iter().map(Bytes::len));
    let index = Vec::from_iter(all.iter().map(|(band, cells)| (band, sizes(cells))));
    let head = Bytes::from(postcard::to_stdvec(&index).expect("it is plain data"));
    Vec::from_iter([head].into_iter().chain(all.iter().flat_map(|own| own.1.chunks.clone())))
        .concat()
}

fn decode(bytes: &Bytes) -> Option<CohortCells> {
    let (index, rest) = postcard::take_from_bytes::<Vec<(BandKey, Vec<usize>)>>(bytes).ok()?;
    let mut rest = bytes.slice_ref(rest);
    let mut chunks =
        |sizes: Vec<usize>| sizes.into_iter().map(|size| rest.split_to(size)).collect();
    Some(
        index
            .into_iter()
            .map(|(band, sizes)| (band, PackedCells { chunks: chunks(sizes) }))
            .collect(),
    )
}

/// Puts a cohort's cells of the recording on this server's disk, in the background, if they are dear to fetch again.
pub(super) fn save(server: &Arc<Server>, graph: &Graph, name: [u8; 16], all: CohortCells) {
    let (own, owner, key) = (server.clone(), Owner::Trace(graph.trace.0), cache_key(server, name));
    if !homes(graph).are_far_apart {
        return;
    }
    server.spawn(async move {
        timeout(SAVED_WITHIN, lull::lull(&own)).await.ok();
        let server = own.clone();
        own.compute(move || {
            let cache = server.store.cache();
            if cache.has_room_to_spare() && !cache.contains(owner, key) {
                cache.put(owner, key, &encode(&all)).ok();
            }
        })
        .await;
    });
}

/// It blocks.
pub(super) fn load(server: &Server, graph: &Graph, name: [u8; 16]) -> Option<CohortCells> {
    let bytes = server.store.cache().get(Owner::Trace(graph.trace.0), cache_key(server, name))?;
    tracing::debug!(target: "table", bytes = bytes.len(), "loaded cells");
    decode(&bytes)
}

async fn tell_teams(server: &Server, run: u64, teams: Vec<&[ServerId]>) {
    let requests = Vec::from_iter(
        teams.iter().map(|team| (team[0], ForgetCells { run, others: team[1..].to_vec() })),
    );
    join_all(requests.iter().map(|(to, request)| call(server, *to, request, READER_TIMEOUT))).await;
}

/// Frees a run's cells on its holders, in the background. Any that it misses go when their room is needed.
pub(super) fn forget(server: &Arc<Server>, graph: &Graph, run: u64) {
    let (own, holders) = (server.clone(), holders(graph));
    // Those of a small trace are not worth a call to each.
    if graph.plan.events() >= holders.len() as u64 * Homes::default().least_events {
        server.spawn(async move { tell_teams(&own, run, teams(&holders)).await });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_has_few_peers_and_relays_about_as_much_as_any() {
        for (count, most_peers) in [(20, 20), (290, 54), (295, 54), (995, 96)] {
            let all = Vec::from_iter((0..count).map(ServerId));
            let mut work = BTreeMap::<_, (BTreeSet<_>, u64)>::new();
            for &own in &all {
                for (reader, relay) in relays(&all, own) {
                    let (peers, relayed) = work.entry(relay).or_default();
                    peers.extend([own, reader]);
                    *relayed += 1;
                }
            }
            assert!(
                work.values().all(|it| it.0.len() <= most_peers && it.1 <= count * 5 / 4),
                "{count}"
            );
        }
    }
}

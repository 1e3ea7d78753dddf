//! Takes the loss table's cells from the servers that read their steps to those that judge their ranks.
//!
//! Nothing here fails, since cells that do not come are read from the tiles again.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ripplecast_net::{Lane, Request};
use ripplecast_sim::loss::{Band, BandKey, CellsKey, Cohort, CohortCells, Homes, PackedCells};
use ripplecast_store::{CacheKey, Owner};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::desk::Desk;
use super::exchange::{
    self, Kept, MOST_PEERS, READER_TIMEOUT, call, holders, holders_since, teams,
};
use super::shares;
use crate::build::Graph;
use crate::{Server, lull};

const KIND: u32 = u32::from_be_bytes(*b"cell");
/// Cells that wait to be saved hold memory, so they wait no longer for a lull.
const SAVED_WITHIN: Duration = Duration::from_secs(60);

/// A cohort's cells, which the reader of each band keeps.
#[derive(Clone, Serialize, Deserialize)]
struct OfCohort(CellsKey, Cohort);

impl Kept for OfCohort {
    const NAME: &'static str = "table.get-cells";
    type Name = BandKey;

    fn here(&self, server: &Server, band: &BandKey) -> Option<Vec<Bytes>> {
        Some(Desk::of(server).cache.cells.get(self.0, band, &self.1)?.chunks)
    }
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
    exchange::serve::<OfCohort>(server);
    server.handle(|server, _, ForgetCells { run, others }| async move {
        Desk::of(&server).cache.cells.retain(|key| key != run);
        tell_teams(&server, run, others.chunks(1).collect()).await;
    });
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
    let bands = bands.iter().map(|it| (it.key, it.reader.unwrap_or(server.id))).collect();
    let all = exchange::fetch((server, graph), OfCohort(key, cohort.clone()), bands).await;
    all.into_iter().map(|own| own.map(|chunks| PackedCells { chunks })).collect()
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

//! Takes the loss table's cells from the servers that read their steps to those that judge their ranks.
//!
//! Nothing here fails or waits for long, since cells that do not come are read from the tiles again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_sim::loss::{CellsKey, Homes, PackedCells, Slice, SliceKey, Strip};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::desk::Desk;
use super::{route, shares};
use crate::Server;
use crate::build::Graph;

const FETCHES_AT_ONCE: usize = 32;
const HOLDER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct GetCells {
    key: CellsKey,
    slices: Vec<SliceKey>,
    strip: Strip,
}

impl Request for GetCells {
    const NAME: &'static str = "table.get-cells";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    /// The chunks of each slice.
    type Reply = Vec<Option<Vec<Payload>>>;
}

/// The table of the run with this key has been made.
#[derive(Serialize, Deserialize)]
struct ForgetCells(u64);

impl Request for ForgetCells {
    const NAME: &'static str = "table.forget-cells";
    /// Fetching the cells has opened these connections.
    const LANE: Lane = Lane::Bulk;
    type Reply = ();
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, GetCells { key, slices, strip }| async move {
        let cells = &Desk::of(&server).cache.cells;
        let each = slices.iter().map(|slice| cells.get(key, slice, &strip));
        each.map(|own| Some(own?.chunks.into_iter().map(Payload).collect())).collect()
    });
    server.handle(|server, _, ForgetCells(run)| async move {
        Desk::of(&server).cache.cells.retain(|key| key != run);
    });
}

pub(super) fn homes(graph: &Graph) -> Homes {
    let rows = graph.placement.rows.iter();
    let servers = BTreeSet::from_iter(rows.clone().flat_map(|row| row.servers())).len();
    Homes { starts: rows.map(|row| row.windows.start).collect(), servers, ..Homes::default() }
}

/// A strip's cells in each of some slices, from the server that read it.
pub(super) async fn fetch(
    server: &Server,
    key: CellsKey,
    (slices, strip): (&[&Slice], &Strip),
) -> Vec<Option<PackedCells>> {
    let (begun, mut all) = (Instant::now(), vec![None; slices.len()]);
    let mut wanted = BTreeMap::<_, Vec<_>>::new();
    for (at, slice) in slices.iter().enumerate() {
        slice.reader.inspect(|&reader| wanted.entry(reader).or_default().push(at));
    }
    let mut wanted = Vec::from_iter(wanted);
    wanted.retain(|&(holder, _)| holder != server.id && route::is_fit(server, holder));
    // Each server begins with the one after it, so that not all ask the same at once.
    wanted.sort_by_key(|&(holder, _)| (holder < server.id, holder));
    let ask = async |(holder, places): (ServerId, Vec<usize>)| {
        let slices = places.iter().map(|&at| slices[at].key).collect();
        let request = GetCells { key, slices, strip: strip.clone() };
        tokio::select! {
            biased;
            reply = server.net.call(holder, &request, HOLDER_TIMEOUT) => (places, reply.unwrap_or_default()),
            () = route::silence(server, holder) => (places, Vec::new()),
        }
    };
    let mut replies = stream::iter(wanted).map(ask).buffer_unordered(FETCHES_AT_ONCE);
    while let Some((places, reply)) = replies.next().await {
        for (at, chunks) in places.into_iter().zip(reply) {
            all[at] =
                chunks.map(|own| PackedCells { chunks: own.into_iter().map(|it| it.0).collect() });
        }
    }
    let (bytes, lacking) = (
        all.iter().flatten().map(PackedCells::bytes).sum::<usize>(),
        all.iter().filter(|own| own.is_none()).count(),
    );
    tracing::debug!(target: "table", slices = all.len(), lacking, bytes, took = ?begun.elapsed(), "fetched cells");
    all
}

/// Frees a run's cells on its holders, in the background. Any that it misses go when their room is needed.
pub(super) fn forget(server: &Arc<Server>, graph: &Graph, run: u64) {
    let holders = graph.placement.rows.iter().flat_map(|row| shares::holders(graph, &row.windows));
    let (own, holders) = (server.clone(), BTreeSet::from_iter(holders));
    // Those of a small trace are not worth a call to each.
    if graph.plan.events() >= holders.len() as u64 * Homes::default().least_events {
        server.spawn(async move {
            let (request, fit) =
                (ForgetCells(run), holders.iter().filter(|&&id| route::is_fit(&own, id)));
            join_all(fit.map(|&id| own.net.call(id, &request, HOLDER_TIMEOUT))).await;
        });
    }
}

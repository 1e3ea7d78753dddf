//! Makes a second copy of tiles again, before anyone needs it, once one of their holders is lost.
//!
//! The placement never changes. A lost holder's **stand-in** follows from it and from who is up, so
//! every server finds the same one, and readers ask it after the holders.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ripplecast_api::{ApiError, TraceId};
use ripplecast_control::Catalogue;
use ripplecast_sim::Read;
use ripplecast_store::Owner;
use ripplecast_tile::{Part, WindowId};
use ripplecast_trace::ServerId;
use tokio::time::{sleep, timeout};

use super::tiles::{self, KeepTiles};
use super::{Cell, Graph, Placement, api_error, blocking};
use crate::Server;

/// A server that restarts is back by then, with its tiles.
const LOST_AFTER: Duration = Duration::from_secs(20);
/// It rests this many times as long as each window took, and gives one up after so long.
const REST: u32 = 2;
const WINDOW_TIMEOUT: Duration = Duration::from_secs(120);

impl Placement {
    /// A cell's holders, and then a stand-in for each that is down: the next of the first holders,
    /// from its row on, that is up on a machine with no copy.
    pub(super) fn sources(
        &self,
        catalogue: &Catalogue,
        window: WindowId,
        cell: &Cell,
    ) -> Vec<ServerId> {
        let machine = |id: ServerId| {
            catalogue.members.get(&id).filter(|member| member.alive).map(|member| &member.machine)
        };
        let mut sources = cell.holders.clone();
        let (before, after) =
            self.rows.split_at(self.rows.partition_point(|it| it.windows.end <= window.0));
        for _ in cell.holders.iter().filter(|&&id| machine(id).is_none()) {
            let is_apart = |&id: &ServerId| {
                machine(id).is_some_and(|own| sources.iter().all(|&it| machine(it) != Some(own)))
            };
            let next = after.iter().chain(before).flat_map(|row| row.servers()).find(is_apart);
            sources.extend(next);
        }
        sources
    }
}

impl Graph {
    /// Gets the tiles that this server should have and lacks, from a copy or by building them again.
    pub async fn replenish(self: &Arc<Self>, server: &Arc<Server>) -> Result<(), ApiError> {
        let catalogue = server.control.catalogue();
        for row in &self.placement.rows {
            for cell in &row.cells {
                let first = WindowId(row.windows.start);
                let sources = self.placement.sources(&catalogue, first, cell);
                if sources.len() == cell.holders.len() || !sources.contains(&server.id) {
                    continue;
                }
                for window in row.windows.clone().map(WindowId) {
                    let read = Read { window, shards: cell.shards.clone(), part: Part::Detail };
                    let last = Read { shards: read.shards.end.max(1) - 1..read.shards.end, ..read };
                    let (graph, own, begun) = (self.clone(), server.clone(), Instant::now());
                    if blocking(move || graph.local(&own, &last).is_none()).await {
                        let fetched = timeout(WINDOW_TIMEOUT, self.fetch(server, &read)).await;
                        let tiles = fetched.map_err(ApiError::unavailable)??;
                        let own = KeepTiles::new(self.shelf(window), read.shards.start, tiles);
                        tiles::keep(server.clone(), own).await.map_err(api_error)?;
                        sleep(begun.elapsed() * REST).await;
                    }
                }
            }
        }
        Ok(())
    }
}

/// Looks through the traces that this server has tiles of, whenever servers have been lost for a while.
pub(super) async fn keep_replenishing(server: Arc<Server>) {
    let up = |it: &Catalogue| {
        BTreeSet::from_iter(it.members.values().filter(|it| it.alive).map(|it| it.id))
    };
    server.ready().await;
    // Who was up when it last had nothing left to do.
    let mut settled = Some(up(&server.control.catalogue()));
    loop {
        if let Some(mut known) = settled {
            let has_lost = |catalogue: &Arc<Catalogue>| {
                let now = up(catalogue);
                let has_lost = !known.is_subset(&now);
                known = now;
                has_lost.then_some(())
            };
            server.control.until(has_lost).await;
        }
        sleep(LOST_AFTER).await;
        let catalogue = server.control.catalogue();
        settled = Some(up(&catalogue));
        for owner in server.store.cache().owners() {
            let Owner::Trace(id) = owner else { continue };
            let trace = catalogue.traces.get(&TraceId(id));
            if trace.is_none_or(|trace| trace.graph.is_empty() || super::is_outdated(trace)) {
                continue;
            }
            let replenish =
                async { super::graph(&server, TraceId(id)).await?.replenish(&server).await };
            if let Err(error) = replenish.await {
                tracing::info!(trace = id, %error, "lost copies of tiles were not made again");
                settled = settled.filter(|_| !error.is_transient());
            }
        }
    }
}

//! Makes tiles again when no holder has them.
//!
//! Windows are rebuilt in fixed blocks, each by the server that is first in line for it, which
//! keeps them for whoever asks next and sends them to their holders. The graph's stored hashes prove that they are the same.
//!
//! One that has no memory free passes the block on, unless the next few have none either. It then makes
//! one block at a time, in the memory that runs keep free if they find that tiles are lost.
//! A server gives half of its threads to this at most, and stops when nobody waits for the block.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use ripplecast_api::TraceId;
use ripplecast_graph::{BuildError, Seam, StretchReport, StretchSpec, WindowTiles};
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_tile::{Part, WindowId};
use ripplecast_trace::ChunkHash;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::slices::Turns;
use super::stretches::Builder;
use super::tiles::{self, KeepTiles, Shelf};
use super::{Cell, Graph, build_error, delivery, peers, room, spill};
use crate::{Server, memory};

const BLOCK_WINDOWS: u32 = 4;
/// Runs go forward in time, so this many later blocks of the row are started on other servers.
const BLOCKS_AHEAD: usize = 8;

#[derive(Serialize, Deserialize)]
pub(super) struct Rebuild {
    trace: TraceId,
    window: WindowId,
    /// If empty, the block is only made ready.
    shards: Range<u32>,
    /// Whether to take memory that is not free, since those who hold it may be waiting for these tiles.
    overdraws: bool,
}

impl Request for Rebuild {
    const NAME: &'static str = "build.rebuild";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Vec<Payload>, BuildError>;
}

async fn ask(
    server: &Server,
    window_bytes: u64,
    request: Rebuild,
) -> Result<Vec<Payload>, BuildError> {
    let work = (request.trace.0 << 32 | u64::from(request.window.0 / BLOCK_WINDOWS), window_bytes);
    match peers::call_any(server, work, &request).await {
        Err(error)
            if !request.shards.is_empty()
                && !matches!(error, BuildError::Refused { .. } | BuildError::Missing { .. }) =>
        {
            peers::call_any(server, work, &Rebuild { overdraws: true, ..request }).await
        }
        reply => reply,
    }
}

pub(super) async fn fetch(
    server: &Arc<Server>,
    graph: &Graph,
    window: WindowId,
    shards: Range<u32>,
) -> Result<Vec<Payload>, BuildError> {
    let (trace, wanted) = (graph.trace, CancellationToken::new());
    let window_bytes = graph.sliced.basis.recipe(server).await?.window_bytes();
    let until_fetched = wanted.clone().drop_guard();
    if window.0.is_multiple_of(BLOCK_WINDOWS) {
        let later =
            (window.0..graph.placement.row(window).windows.end).step_by(BLOCK_WINDOWS as usize);
        let others = server.control.catalogue().workers().count().saturating_sub(1);
        for window in later.skip(1).take(BLOCKS_AHEAD.min(others)).map(WindowId) {
            let (asker, wanted) = (server.clone(), wanted.clone());
            server.spawn(async move {
                let ahead = ask(
                    &asker,
                    window_bytes,
                    Rebuild { trace, window, shards: 0..0, overdraws: false },
                );
                wanted.run_until_cancelled(ahead).await;
            });
        }
    }
    let tiles =
        ask(server, window_bytes, Rebuild { trace, window, shards, overdraws: false }).await?;
    // This block was needed, so the later ones will be.
    until_fetched.disarm();
    Ok(tiles)
}

impl Graph {
    /// The memory to keep free while these windows are read here, in case lost tiles must be made again.
    pub async fn rebuild_bytes(&self, server: &Arc<Server>, windows: &Range<u32>) -> u64 {
        let seems_lost = |window, cell: &Cell| match cell.holders.contains(&server.id) {
            true => {
                let shelf = self.shelf(WindowId(window));
                !server.store.cache().contains(shelf.owner, shelf.key(cell.shards.start))
            }
            false => !cell.holders.iter().any(|&holder| peers::is_usable(server, holder)),
        };
        // Tiles are lost with their disk or their file, so two windows speak for a row.
        let any_lost = self.placement.rows_in(windows).iter().any(|row| {
            let ends = [row.windows.start.max(windows.start), row.windows.end.min(windows.end) - 1];
            row.cells.iter().any(|cell| ends.iter().any(|&window| seems_lost(window, cell)))
        });
        if !any_lost {
            return 0;
        }
        let recipe = self.sliced.basis.recipe(server).await;
        recipe.map_or(0, |recipe| room::stretch_bytes(server, &recipe))
    }
}

/// One permit for each block that may be rebuilt here at once.
#[derive(Default)]
struct Budget(OnceLock<Semaphore>);

pub(super) async fn serve(
    server: Arc<Server>,
    request: Rebuild,
) -> Result<Vec<Payload>, BuildError> {
    let Rebuild { trace, window, shards, overdraws } = request;
    let graph = super::graph(&server, trace).await.map_err(build_error)?;
    let first = window.0 - window.0 % BLOCK_WINDOWS;
    let _turn = Turns::take(&server, graph.shelf(WindowId(first)).key(0)).await;
    let (shelf, last_shard) = (graph.shelf(window), graph.plan.shards.len() as u32 - 1);
    let is_ready = server.store.cache().contains(shelf.owner, shelf.key(last_shard));
    if let Some(tiles) = shelf
        .read(&server, shards.clone(), Part::Detail)
        .await
        .filter(|t| is_ready || !t.is_empty())
    {
        return Ok(tiles);
    }
    let spilled = |shard| spill::get(&server, (shelf.owner, shelf.key(shard))).map(Payload);
    if let Some(tiles) = spilled(last_shard).and_then(|_| shards.clone().map(spilled).collect()) {
        return Ok(tiles);
    }

    let budget = server.state::<Budget>();
    let most = server.config.threads.div_ceil(2).max(1);
    let budget = budget.0.get_or_init(|| Semaphore::new(most));
    let _share = budget.acquire_many(if overdraws { most as u32 } else { 1 }).await;
    let recipe = graph.sliced.basis.recipe(&server).await?;
    let request_bytes = room::stretch_bytes(&server, &recipe);
    room::check(&server, request_bytes)?;
    let (held_bytes, room_bytes) =
        (memory::held_bytes(&server), memory::room_bytes(server.config.memory_bytes));
    if !overdraws && held_bytes > 0 && held_bytes + request_bytes > room_bytes {
        return Err(BuildError::Memory { request_bytes, limit_bytes: room_bytes });
    }
    tracing::info!(%trace, window = window.0, "rebuilding tiles");
    let windows = first..(first + BLOCK_WINDOWS).min(graph.seams.len() as u32);
    let mut spec = StretchSpec::new(&recipe, windows);
    let wanted = parking_lot::Mutex::new(None);
    let keep = |made: WindowTiles| {
        let shelf = graph.shelf(WindowId(made.window));
        let (is_wanted, hash) = (made.window == window.0, graph.hashes[made.window as usize]);
        let (basis, seam) = (graph.sliced.basis, graph.seams[made.window as usize]);
        let kept = checked(made, seam, hash).map(|tiles| {
            if is_wanted && !tiles.is_empty() {
                *wanted.lock() =
                    tiles.get(shards.start as usize..shards.end as usize).map(<[_]>::to_vec);
            }
            if !tiles.is_empty() {
                let (sender, graph, window) = (server.clone(), graph.clone(), shelf.window);
                let made = WindowTiles { window, seam, tiles: tiles.clone(), hash };
                server.spawn(async move {
                    _ = delivery::deliver(&sender, basis, &graph.placement, made).await
                });
            }
            keep_anywhere(&server, shelf, tiles)
        });
        async { kept?.await }
    };
    loop {
        let held = (memory::reserve_now(&server, request_bytes), None);
        let builder =
            Builder::new(&server, &graph.sliced, (graph.plan.network, spec.clone()), held);
        builder.await?.run(&server, &keep).await?;
        if let Some(tiles) = wanted.lock().take() {
            return Ok(tiles.into_iter().map(Payload).collect());
        }
        if spec.warm_up_from == 0 {
            return Err(differs(window.0));
        }
        spec = spec.with_longer_warm_up(&StretchReport::default());
    }
}

/// If neither disk nor memory can hold a block, each of a question's reads would build it again.
async fn keep_anywhere(
    server: &Arc<Server>,
    shelf: Shelf,
    tiles: Vec<Bytes>,
) -> Result<(), BuildError> {
    let kept = tiles::keep(server.clone(), KeepTiles::new(shelf, 0, tiles.clone())).await;
    let bytes: u64 = tiles.iter().map(|tile| tile.len() as u64).sum();
    if kept.is_ok() || bytes * u64::from(BLOCK_WINDOWS) > spill::share_bytes(server) {
        return kept;
    }
    for (shard, tile) in (0..).zip(tiles) {
        spill::put(server, (shelf.owner, shelf.key(shard)), tile);
    }
    Ok(())
}

/// The tiles if they are the graph's, or none if they came of a wrong guess at the window's start.
fn checked(made: WindowTiles, seam: Seam, hash: ChunkHash) -> Result<Vec<Bytes>, BuildError> {
    match (made.seam == seam, made.hash == hash) {
        (false, _) => Ok(Vec::new()),
        (true, true) => Ok(made.tiles),
        (true, false) => Err(differs(made.window)),
    }
}

fn differs(window: u32) -> BuildError {
    BuildError::Failed(format!(
        "window {window} of the graph was lost, and came out differently when it was built again; \
         check that all servers run the same binary"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiles_from_the_true_seam_are_refused_if_they_differ() {
        let made =
            |tiles: [&'static str; 2]| WindowTiles::new(3, Seam(1), tiles.map(Bytes::from).into());
        let hash = made(["a", "b"]).hash;
        assert_eq!(checked(made(["a", "b"]), Seam(1), hash).unwrap(), ["a", "b"]);
        assert!(checked(made(["a", "c"]), Seam(2), hash).unwrap().is_empty());
        for other in [["a", "c"], ["b", "a"], ["ab", ""]] {
            assert!(checked(made(other), Seam(1), hash).is_err());
        }
    }
}

//! Makes tiles that no holder has: those that were lost, and the ends that a [large build](super::rest) left out.
//!
//! Windows are rebuilt in fixed blocks, each by the server that is first in line for it, which
//! keeps them for whoever asks next and sends them to their holders. The graph's stored hashes prove that they are the same.
//! Ends are made by the holder of their other parts, so they need not be sent.
//!
//! One that has no memory free passes the block on, in the end to the asker, whose task has kept some free
//! if it knew of the loss. Failing that, the asker is told to try again, and so gives up its own memory.
//! Meanwhile the blocks wait in line like any build, so no server ever takes more than it has.
//! A server gives half of its threads to this at most, and stops when nobody waits for the block.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use ripplecast_api::TraceId;
use ripplecast_graph::{BuildError, Making, Seam, StretchReport, StretchSpec, WindowTiles};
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
/// One server makes all the ends of a row, so longer blocks only save it warm-ups.
const ENDS_BLOCK_WINDOWS: u32 = 8;
/// Runs go forward in time, so this many later blocks of the row are started on other servers.
const BLOCKS_AHEAD: usize = 8;

#[derive(Serialize, Deserialize)]
pub(super) struct Rebuild {
    trace: TraceId,
    window: WindowId,
    /// If empty, the block is only made ready.
    shards: Range<u32>,
    making: Making,
    /// Whether it may wait for memory. If so, nobody who holds any waits for it.
    waits: bool,
}

impl Request for Rebuild {
    const NAME: &'static str = "build.rebuild";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Vec<Payload>, BuildError>;
}

async fn ask(server: &Arc<Server>, request: Rebuild) -> Result<Vec<Payload>, BuildError> {
    let graph = super::graph(server, request.trace).await.map_err(build_error)?;
    let window_bytes = graph.sliced.basis.recipe(server).await?.window_bytes();
    let work = (
        request.trace.0 << 32 | u64::from(request.window.0 / block_windows(request.making)),
        window_bytes,
    );
    let preferred = match request.making {
        Making::Ends => graph.placement.row(request.window).whole_holders(),
        _ => Vec::new(),
    };
    peers::call_any(server, work, &preferred, &request).await
}

fn block_windows(making: Making) -> u32 {
    if making == Making::Ends { ENDS_BLOCK_WINDOWS } else { BLOCK_WINDOWS }
}

impl Graph {
    /// The windows that are made together with one.
    fn block_of(&self, window: WindowId, making: Making) -> Range<u32> {
        let length = block_windows(making);
        let first = window.0 - window.0 % length;
        let (block, row) = (first..first + length, &self.placement.row(window).windows);
        if making != Making::Ends {
            return first..block.end.min(self.seams.len() as u32);
        }
        let has_ends = |&at: &u32| {
            row.contains(&at) && self.plan.windows[at as usize].last_part() == Part::Ends
        };
        let (first, last) = (block.clone().find(has_ends), block.rev().find(has_ends));
        first.unwrap_or(window.0)..last.unwrap_or(window.0) + 1
    }
}

/// Whether a server is large enough, and only had too little free.
fn found_none_free<T>(reply: &Result<T, BuildError>) -> bool {
    matches!(reply, Err(BuildError::Memory { request_bytes, limit_bytes }) if request_bytes <= limit_bytes)
}

/// Has the blocks of these windows made as memory comes free. Without disk space, later ones would
/// only push the first out.
fn make_in_turn(server: &Arc<Server>, graph: &Graph, first: WindowId, making: Making) {
    let (asker, trace) = (server.clone(), graph.trace);
    let is_wanted = |window: &WindowId| {
        making != Making::Ends || graph.plan.windows[window.index()].last_part() == Part::Ends
    };
    let windows = (first.0..graph.placement.row(first).windows.end).map(WindowId);
    let mut windows = Vec::from_iter(windows.filter(is_wanted));
    windows.dedup_by_key(|window| window.0 / block_windows(making));
    server.spawn(async move {
        for window in windows {
            let request = Rebuild { trace, window, shards: 0..0, making, waits: true };
            let is_made = ask(&asker, request).await.is_ok();
            if !is_made || !asker.store.cache().has_room_to_spare() {
                return;
            }
        }
    });
}

pub(super) async fn fetch(
    server: &Arc<Server>,
    graph: &Graph,
    (window, shards): (WindowId, Range<u32>),
    making: Making,
) -> Result<Vec<Payload>, BuildError> {
    let (trace, wanted) = (graph.trace, CancellationToken::new());
    let until_fetched = wanted.clone().drop_guard();
    if window.0.is_multiple_of(BLOCK_WINDOWS) && making != Making::Ends {
        let later =
            (window.0..graph.placement.row(window).windows.end).step_by(BLOCK_WINDOWS as usize);
        let others = server.control.catalogue().workers().count().saturating_sub(1);
        for window in later.skip(1).take(BLOCKS_AHEAD.min(others)).map(WindowId) {
            let (asker, wanted) = (server.clone(), wanted.clone());
            server.spawn(async move {
                let ahead =
                    ask(&asker, Rebuild { trace, window, shards: 0..0, making, waits: false });
                wanted.run_until_cancelled(ahead).await;
            });
        }
    }
    let request = || Rebuild { trace, window, shards: shards.clone(), making, waits: false };
    let mut tiles = ask(server, request()).await;
    // One server's passing failure hides that others had no memory free.
    let may_lack_memory =
        |tiles: &_| found_none_free(tiles) || matches!(tiles, Err(BuildError::Unavailable(_)));
    if may_lack_memory(&tiles) {
        tiles = serve(server.clone(), request()).await;
    }
    if may_lack_memory(&tiles) {
        make_in_turn(server, graph, window, making);
    }
    if found_none_free(&tiles) {
        let cause = "a missing part of the graph is being made, in the memory that this work held";
        return Err(BuildError::Unavailable(cause.into()));
    }
    let tiles = tiles?;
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
    let Rebuild { trace, window, shards, making, waits } = request;
    let graph = super::graph(&server, trace).await.map_err(build_error)?;
    let windows = graph.block_of(window, making);
    let (shelf, last_shard) = (graph.shelf(window), graph.plan.shards.len() as u32 - 1);
    let parts = match making {
        Making::Ends => Part::Ends..=Part::Ends,
        _ => Part::Program..=graph.built_part(window),
    };
    let key = |shelf: Shelf, shard| shelf.key_of(*parts.start(), shard);
    let is_ready = || server.store.cache().contains(shelf.owner, key(shelf, last_shard));
    let recipe = graph.sliced.basis.recipe(&server).await?;
    let (request_bytes, mut awaited) = (room::stretch_bytes(&server, &recipe), None);
    // Before the block's turn, for which others wait with memory in hand.
    if waits && !is_ready() {
        room::check(&server, request_bytes)?;
        awaited = Some(memory::reserve(&server, memory::User::Other, request_bytes).await);
    }
    let _turn = Turns::take(&server, key(graph.shelf(WindowId(windows.start)), 0)).await;
    if let Some(tiles) = shelf
        .read(&server, shards.clone(), parts.clone())
        .await
        .filter(|t| is_ready() || !t.is_empty())
    {
        return Ok(tiles);
    }
    let spilled = |shard| spill::get(&server, (shelf.owner, key(shelf, shard))).map(Payload);
    if let Some(tiles) = spilled(last_shard).and_then(|_| shards.clone().map(spilled).collect()) {
        return Ok(tiles);
    }

    let budget = server.state::<Budget>();
    let most = server.config.threads.div_ceil(2).max(1);
    let budget = budget.0.get_or_init(|| Semaphore::new(most));
    let _share = budget.acquire().await;
    room::check(&server, request_bytes)?;
    let limit_bytes = memory::room_bytes(server.config.memory_bytes);
    match making {
        Making::Ends => tracing::debug!(%trace, window = window.0, "making the ends of a range"),
        _ => tracing::info!(%trace, window = window.0, "rebuilding tiles"),
    }
    let mut spec = StretchSpec::new(&recipe, windows);
    let wanted = parking_lot::Mutex::new(None);
    let keep = |made: WindowTiles| {
        let shelf = graph.shelf(WindowId(made.window));
        let (is_wanted, hash) = (made.window == window.0, graph.hashes[made.window as usize]);
        let (basis, seam) = (graph.sliced.basis, graph.seams[made.window as usize]);
        // The graph has no hash of what its build left out.
        let expected = if making == Making::Ends { made.hash } else { hash };
        let kept = checked(made, seam, expected).map(|tiles| {
            if is_wanted && !tiles.is_empty() {
                *wanted.lock() =
                    tiles.get(shards.start as usize..shards.end as usize).map(<[_]>::to_vec);
            }
            if !tiles.is_empty() && making != Making::Ends {
                let (sender, graph, window) = (server.clone(), graph.clone(), shelf.window);
                let made = WindowTiles { window, seam, tiles: tiles.clone(), hash };
                server.spawn(async move {
                    _ = delivery::deliver(&sender, basis, &graph.placement, made).await
                });
            }
            keep_anywhere(&server, (shelf, *parts.start()), tiles)
        });
        async { kept?.await }
    };
    loop {
        let held = awaited.take().or_else(|| memory::reserve_if_free(&server, request_bytes));
        let held = (held.ok_or(BuildError::Memory { request_bytes, limit_bytes })?, None);
        let builder = Builder::new(
            &server,
            &graph.sliced,
            (graph.plan.link_costs(), making, spec.clone()),
            held,
        );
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
    (shelf, first_part): (Shelf, Part),
    tiles: Vec<Bytes>,
) -> Result<(), BuildError> {
    let kept = match first_part {
        _ if tiles.iter().all(Bytes::is_empty) => return Ok(()),
        Part::Ends => tiles::keep_ends(server.clone(), shelf, tiles.clone()).await,
        _ => tiles::keep(server.clone(), KeepTiles::new(shelf, 0, tiles.clone())).await,
    };
    let bytes: u64 = tiles.iter().map(|tile| tile.len() as u64).sum();
    if kept.is_ok() || bytes * u64::from(BLOCK_WINDOWS) > spill::share_bytes(server) {
        return kept;
    }
    for (shard, tile) in (0..).zip(tiles) {
        spill::put(server, (shelf.owner, shelf.key_of(first_part, shard)), tile);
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

    #[tokio::test(flavor = "multi_thread")]
    async fn lost_tiles_take_no_memory_that_other_work_holds() {
        let folder = tempfile::tempdir().unwrap();
        let spec = ripplecast_synth::Spec::new(ripplecast_synth::Pattern::Ocean, 16, 2, 9);
        let (server, trace) = crate::testing::server_with(folder.path(), &spec).await;
        let graph = crate::build::graph(&server, trace.id).await.unwrap();
        server.control.until(|catalogue| catalogue.jobs.is_empty().then_some(())).await;
        crate::across::summary::ensure(&server, trace.id).await.unwrap();
        let (window, room_bytes) = (WindowId(0), memory::room_bytes(server.config.memory_bytes));
        let lose = || server.store.cache().free(ripplecast_store::Owner::Trace(trace.id.0));
        let before = fetch(&server, &graph, (window, 0..1), Making::All).await.unwrap();

        lose();
        let question = memory::reserve(&server, memory::User::Other, room_bytes + (32 << 20)).await;
        let refusal = fetch(&server, &graph, (window, 0..1), Making::All).await;
        assert!(matches!(refusal, Err(BuildError::Unavailable(_))), "{refusal:?}");
        drop(question);
        while !graph.shelf(window).is_here(&server, &(0..1), Part::Program) {
            tokio::task::yield_now().await;
        }

        let mut task = memory::reserve(&server, memory::User::Task, room_bytes + (32 << 20)).await;
        lose();
        task.lend_beyond(0);
        assert_eq!(fetch(&server, &graph, (window, 0..1), Making::All).await.unwrap(), before);
        server.stop().await;
    }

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

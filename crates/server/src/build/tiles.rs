//! Keeps tiles on their holders, and fetches them: from here, from a holder, or by a rebuild.
//!
//! A tile is filed under the seam that its window was built from. So tiles that came of a wrong
//! guess are never found by anyone who has the graph's true seams.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use ripplecast_api::{ApiError, TraceId};
use ripplecast_graph::{BuildError, Seam, WindowTiles};
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_store::{CacheKey, Owner};
use ripplecast_tile::{ShardId, WindowId};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use super::slices::Basis;
use super::{Cell, Graph, Placement, api_error, blocking, holders, peers, rebuild, unwritable};
use crate::Server;

const TILE_KIND: u32 = u32::from_be_bytes(*b"tile");
const KEEP_PATIENCE: Duration = Duration::from_secs(30);

/// Names the tiles of one window.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Shelf {
    pub basis: Basis,
    pub window: u32,
    pub seam: Seam,
}

impl Shelf {
    pub fn key(&self, shard: u32) -> CacheKey {
        let key = self.basis.key(TILE_KIND, self.window, shard);
        CacheKey { b: key.b ^ self.seam.0, ..key }
    }

    /// The tiles, if all of them are on this server.
    pub async fn read(self, server: &Arc<Server>, shards: Range<u32>) -> Option<Vec<Payload>> {
        let (server, owner) = (server.clone(), self.basis.owner());
        let get = move |shard| server.store.cache().get(owner, self.key(shard)).map(Payload);
        blocking(move || shards.map(get).collect()).await
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct KeepTiles {
    shelf: Shelf,
    /// Each with its shard.
    tiles: Vec<(u32, Payload)>,
}

impl KeepTiles {
    pub fn new(shelf: Shelf, first_shard: u32, tiles: impl IntoIterator<Item = Bytes>) -> Self {
        Self { shelf, tiles: (first_shard..).zip(tiles.into_iter().map(Payload)).collect() }
    }
}

impl Request for KeepTiles {
    const NAME: &'static str = "build.keep_tiles";
    const LANE: Lane = Lane::Bulk;
    type Reply = Result<(), BuildError>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct GetTiles {
    shelf: Shelf,
    shards: Range<u32>,
}

impl Request for GetTiles {
    const NAME: &'static str = "build.get_tiles";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Option<Vec<Payload>>, BuildError>;
}

pub(super) async fn keep(
    server: Arc<Server>,
    KeepTiles { shelf, tiles }: KeepTiles,
) -> Result<(), BuildError> {
    blocking(move || {
        let (cache, owner) = (server.store.cache(), shelf.basis.owner());
        let mut new = tiles.iter().filter(|(shard, _)| !cache.contains(owner, shelf.key(*shard)));
        new.try_for_each(|(shard, tile)| cache.put(owner, shelf.key(*shard), &tile.0))
            .map_err(|error| unwritable(&server, &error))
    })
    .await
}

pub(super) async fn serve(
    server: Arc<Server>,
    request: GetTiles,
) -> Result<Option<Vec<Payload>>, BuildError> {
    Ok(request.shelf.read(&server, request.shards).await)
}

/// Sends a window's tiles to their holders. A holder that is down goes without, since tiles can be
/// made again, but a cell for which no holder has room ends the build.
pub(super) async fn deliver(
    server: &Server,
    basis: Basis,
    placement: &Placement,
    WindowTiles { window, seam, tiles, .. }: WindowTiles,
) -> Result<(), BuildError> {
    let (shelf, cells) = (Shelf { basis, window, seam }, &placement.row(WindowId(window)).cells);
    let mut parcels = BTreeMap::<ServerId, KeepTiles>::new();
    for cell in cells {
        for &holder in cell.holders.iter().filter(|&&holder| peers::is_usable(server, holder)) {
            let own =
                cell.shards.clone().map(|shard| (shard, Payload(tiles[shard as usize].clone())));
            parcels.entry(holder).or_insert(KeepTiles { shelf, tiles: vec![] }).tiles.extend(own);
        }
    }
    let send = |(holder, parcel)| async move {
        (holder, peers::call(server, holder, &parcel, KEEP_PATIENCE).await)
    };
    let replies: BTreeMap<_, _> =
        join_all(parcels.into_iter().map(send)).await.into_iter().collect();
    let has_no_room = |holder| matches!(replies.get(holder), Some(Err(BuildError::Full(_))));
    let homeless = cells.iter().find(|cell| cell.holders.iter().all(has_no_room));
    homeless.map_or(Ok(()), |cell| replies[&cell.holders[0]].clone())
}

/// Drops whatever tiles this server has of a trace.
pub(crate) async fn forget_tiles(server: &Arc<Server>, trace: TraceId) {
    let server = server.clone();
    blocking(move || server.store.cache().free_kind(Owner::Trace(trace.0), TILE_KIND)).await;
}

impl Graph {
    pub(super) fn shelf(&self, window: WindowId) -> Shelf {
        Shelf { basis: self.sliced.basis, window: window.0, seam: self.seams[window.index()] }
    }

    /// An encoded tile, if this server has it. It reads the disk.
    pub fn local(&self, server: &Server, window: WindowId, shard: ShardId) -> Option<Bytes> {
        server.store.cache().get(self.sliced.basis.owner(), self.shelf(window).key(shard.0))
    }

    /// One encoded tile for each of `shards`.
    pub async fn fetch(
        &self,
        server: &Arc<Server>,
        window: WindowId,
        shards: Range<u32>,
    ) -> Result<Vec<Bytes>, ApiError> {
        let parts = self.placement.row(window).cells.iter().filter_map(|cell| {
            let part = cell.shards.start.max(shards.start)..cell.shards.end.min(shards.end);
            (!part.is_empty()).then(|| self.fetch_from(server, window, cell, part))
        });
        let parts = tokio::select! {
            biased;
            parts = try_join_all(parts.collect::<Vec<_>>()) => parts.map_err(api_error)?,
            // Every holder would seem lost from here, and another server can answer at once.
            error = server.control.cut_off() => return Err(error),
        };
        Ok(parts.into_iter().flatten().map(|tile| tile.0).collect())
    }

    async fn fetch_from(
        &self,
        server: &Arc<Server>,
        window: WindowId,
        cell: &Cell,
        shards: Range<u32>,
    ) -> Result<Vec<Payload>, BuildError> {
        let shelf = self.shelf(window);
        if server.store.cache().contains(shelf.basis.owner(), shelf.key(shards.start))
            && let Some(tiles) = shelf.read(server, shards.clone()).await
        {
            return Ok(tiles);
        }
        let request = GetTiles { shelf, shards: shards.clone() };
        let holders = cell.holders.iter().copied().filter(|&holder| holder != server.id);
        let rebuild = rebuild::fetch(server, self, window, shards.clone());
        let tiles = holders::ask_or(server, holders.collect(), &request, rebuild).await?;
        if cell.holders.contains(&server.id) {
            let own = KeepTiles::new(shelf, shards.start, tiles.iter().map(|tile| tile.0.clone()));
            keep(server.clone(), own).await.ok();
        }
        Ok(tiles)
    }
}

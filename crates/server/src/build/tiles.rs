//! Keeps tiles on their holders, and fetches them: from here, from a holder, or by a rebuild.
//!
//! A tile is filed under the seam that its window was built from. So tiles that came of a wrong
//! guess are never found by anyone who has the graph's true seams. Its parts are in different
//! files, since most runs read only the first.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use ripplecast_api::{ApiError, TraceId};
use ripplecast_graph::{BuildError, Seam};
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_sim::Read;
use ripplecast_store::{CacheKey, Owner};
use ripplecast_tile::{End, Part, WindowId};
use ripplecast_trace::ChunkHash;
use serde::{Deserialize, Serialize};

use super::holders::{Holders, IfAway};
use super::rest::Rest;
use super::slices::{Basis, Shared};
use super::{Cell, Graph, api_error, blocking, holders, rebuild, unwritable};
use crate::Server;

/// For each [`Part`].
const KINDS: [&[u8; 4]; 4] = [b"tile", b"inpt", b"detl", b"ends"];

/// Names the tiles of one window.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Shelf {
    pub owner: Owner,
    pub window: u32,
    /// Tells them from other tiles of that window.
    tag: u64,
    /// 0 unless they are [`Shared`].
    generation: u32,
}

fn kinds(generation: u32) -> [u32; 4] {
    KINDS.map(|&kind| u32::from_be_bytes(kind) + generation)
}

impl Basis {
    /// Tiles that may serve a job's later builds are filed under the job's trace and their own hash.
    pub fn shelf(&self, window: u32, seam: Seam, hash: ChunkHash) -> Shelf {
        match self.shared.filter(|shared| window < shared.windows) {
            Some(Shared { job, generation, .. }) => {
                let tag = u64::from_le_bytes(hash.0.as_chunks().0[0]);
                Shelf { owner: Owner::Trace(job.0), window, tag, generation }
            }
            None => Shelf {
                owner: self.owner(),
                window,
                tag: self.key(0, 0, 0).b ^ seam.0,
                generation: 0,
            },
        }
    }
}

impl Shelf {
    pub fn key(&self, shard: u32) -> CacheKey {
        let a = u64::from(self.window) << 32 | u64::from(shard);
        CacheKey { kind: kinds(self.generation)[0], a, b: self.tag }
    }

    pub fn key_of(&self, part: Part, shard: u32) -> CacheKey {
        CacheKey { kind: kinds(self.generation)[part as usize], ..self.key(shard) }
    }

    /// Some parts of the tiles, if all of them are on this server. It reads the disk.
    fn read_here(
        &self,
        server: &Server,
        shards: Range<u32>,
        parts: RangeInclusive<Part>,
    ) -> Option<Vec<Bytes>> {
        let get = |kind| {
            let keys = shards.clone().map(|shard| CacheKey { kind, ..self.key(shard) });
            let begun = std::time::Instant::now();
            let tiles = server.store.cache().get_many(self.owner, &Vec::from_iter(keys))?;
            let (took, bytes) = (begun.elapsed(), tiles.iter().map(|it| it.len() as u64).sum());
            server.net.health(|health, now| health.handle_read(now, took, bytes));
            Some(tiles)
        };
        let mut parts: Vec<_> = kinds(self.generation)
            [*parts.start() as usize..=*parts.end() as usize]
            .iter()
            .copied()
            .map(get)
            .collect::<Option<_>>()?;
        let join = |tile: usize| {
            Vec::from_iter(parts.iter().map(|all: &Vec<Bytes>| &*all[tile])).concat().into()
        };
        if parts.len() > 1 { Some((0..shards.len()).map(join).collect()) } else { parts.pop() }
    }

    /// Whether this server has been given a part of the tiles that end with `shards`.
    pub fn is_here(&self, server: &Server, shards: &Range<u32>, part: Part) -> bool {
        server.store.cache().contains(self.owner, self.key_of(part, shards.end.max(1) - 1))
    }

    pub async fn read(
        self,
        server: &Arc<Server>,
        shards: Range<u32>,
        parts: RangeInclusive<Part>,
    ) -> Option<Vec<Payload>> {
        let server = server.clone();
        let tiles = blocking(move || self.read_here(&server, shards, parts)).await?;
        Some(tiles.into_iter().map(Payload).collect())
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct KeepTiles {
    pub shelf: Shelf,
    /// Each with its shard.
    pub tiles: Vec<(u32, Payload)>,
}

impl KeepTiles {
    pub fn new(shelf: Shelf, first_shard: u32, tiles: impl IntoIterator<Item = Bytes>) -> Self {
        Self { shelf, tiles: (first_shard..).zip(tiles.into_iter().map(Payload)).collect() }
    }

    pub fn bytes(&self) -> u64 {
        self.tiles.iter().map(|(_, tile)| tile.0.len() as u64).sum()
    }
}

impl Request for KeepTiles {
    const NAME: &'static str = "build.keep_tiles";
    const LANE: Lane = Lane::Bulk;
    type Reply = Result<(), BuildError>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct GetTiles {
    pub shelf: Shelf,
    pub shards: Range<u32>,
    pub part: Part,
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
    if shelf.generation > 0 {
        server.state::<super::earlier::Sharers>().0.lock().insert(TraceId(shelf.owner.id()));
    }
    blocking(move || {
        let (cache, owner) = (server.store.cache(), shelf.owner);
        let mut parts = Part::ALL.map(|_| Vec::new());
        for (shard, Payload(tile)) in &tiles {
            for ((list, part), kind) in parts.iter_mut().zip(Part::ALL).zip(kinds(shelf.generation))
            {
                // A holder may be given only the first parts.
                let own = part.own(tile).unwrap_or_default();
                let key = CacheKey { kind, ..shelf.key(*shard) };
                list.extend(
                    (!own.is_empty() && !cache.has_whole(owner, key)).then_some((key, own)),
                );
            }
        }
        let kept = parts.iter().rev().try_for_each(|list| cache.put_many(owner, list));
        kept.map_err(|error| unwritable(&server, &error))
    })
    .await
}

/// Keeps every shard's [`Part::Ends`].
pub(super) async fn keep_ends(
    server: Arc<Server>,
    shelf: Shelf,
    ends: Vec<Bytes>,
) -> Result<(), BuildError> {
    blocking(move || {
        let keyed = (0..).zip(&ends).map(|(shard, own)| (shelf.key_of(Part::Ends, shard), &**own));
        let kept = server.store.cache().put_many(shelf.owner, &Vec::from_iter(keyed));
        kept.map_err(|error| unwritable(&server, &error))
    })
    .await
}

pub(super) async fn serve(
    server: Arc<Server>,
    request: GetTiles,
) -> Result<Option<Vec<Payload>>, BuildError> {
    Ok(request.shelf.read(&server, request.shards, Part::Program..=request.part).await)
}

/// Drops the tiles that an earlier release made of a trace.
pub(crate) async fn forget_tiles(server: &Arc<Server>, trace: TraceId) {
    forget_generations(server, trace, vec![0]).await;
}

pub(super) async fn forget_generations(server: &Arc<Server>, job: TraceId, generations: Vec<u32>) {
    let server = server.clone();
    let free = move |kind| server.store.cache().free_kind(Owner::Trace(job.0), kind);
    blocking(move || generations.into_iter().flat_map(kinds).for_each(free)).await;
}

impl Graph {
    /// The job's own trace, and how many first windows have tiles that its later builds may share.
    pub fn shared_windows(&self) -> Option<(TraceId, u32)> {
        self.sliced.basis.shared.map(|shared| (shared.job, shared.windows))
    }

    /// Names the bytes of some windows' tiles, in every build of the job.
    pub fn hash_of(&self, windows: Range<u32>) -> ChunkHash {
        ChunkHash::of(&Vec::from_iter(windows.flat_map(|window| self.hashes[window as usize].0)))
    }

    pub(super) fn shelf(&self, window: WindowId) -> Shelf {
        self.sliced.basis.shelf(window.0, self.seams[window.index()], self.hashes[window.index()])
    }

    /// Encoded tiles, if this server has them all. It reads the disk.
    pub fn local(&self, server: &Server, read: &Read) -> Option<Vec<Bytes>> {
        if let Some(derived) = &self.derived {
            return derived.local(server, read);
        }
        let part = read.part.min(self.plan.windows[read.window.index()].last_part());
        self.shelf(read.window).read_here(server, read.shards.clone(), Part::Program..=part)
    }

    /// The same with [one end's](End::alone) programs and inputs alone, which spares it the other parts' files.
    pub fn local_end(&self, server: &Server, read: &Read, end: End) -> Option<Vec<Bytes>> {
        if self.derived.is_some() {
            return self.local(server, read);
        }
        let (shelf, shards) = (self.shelf(read.window), read.shards.clone());
        let all = shelf.read_here(server, shards, Part::Ends..=Part::Ends)?;
        all.iter().map(|ends| end.alone(ends, Part::Inputs).ok()).collect()
    }

    /// One encoded tile for each shard.
    pub async fn fetch(&self, server: &Arc<Server>, read: &Read) -> Result<Vec<Bytes>, ApiError> {
        self.fetch_all(server, read, IfAway::Wait).await
    }

    /// The same for a job, which must not keep its slot for holders that are down.
    pub async fn fetch_or_yield(
        &self,
        server: &Arc<Server>,
        read: &Read,
    ) -> Result<Vec<Bytes>, ApiError> {
        self.fetch_all(server, read, IfAway::Yield).await
    }

    async fn fetch_all(
        &self,
        server: &Arc<Server>,
        read: &Read,
        if_away: IfAway,
    ) -> Result<Vec<Bytes>, ApiError> {
        if let Some(derived) = &self.derived {
            return derived.fetch(server, (read.clone(), matches!(if_away, IfAway::Yield))).await;
        }
        let parts = self.placement.row(read.window).cells.iter().filter_map(|cell| {
            let shards =
                cell.shards.start.max(read.shards.start)..cell.shards.end.min(read.shards.end);
            (!shards.is_empty())
                .then(|| self.fetch_from(server, cell, Read { shards, ..*read }, if_away))
        });
        let parts = tokio::select! {
            biased;
            parts = try_join_all(parts.collect::<Vec<_>>()) => parts,
            // Every holder would seem lost from here, and another server can answer at once.
            error = server.control.cut_off() => return Err(error),
        };
        match parts {
            Ok(parts) => Ok(parts.into_iter().flatten().map(|tile| tile.0).collect()),
            // A deletion or an expiry shows in many ways on the servers that were asked.
            Err(error @ (BuildError::Failed(_) | BuildError::Missing { is_lost: true, .. })) => {
                server.control.read().await?.trace(self.trace)?.check_has_events()?;
                Err(api_error(error))
            }
            Err(error) => Err(api_error(error)),
        }
    }

    fn fetch_boxed<'a>(
        &'a self,
        server: &'a Arc<Server>,
        cell: &'a Cell,
        read: Read,
        if_away: IfAway,
    ) -> BoxFuture<'a, Result<Vec<Payload>, BuildError>> {
        self.fetch_from(server, cell, read, if_away).boxed()
    }

    async fn fetch_from(
        &self,
        server: &Arc<Server>,
        cell: &Cell,
        Read { window, shards, part }: Read,
        if_away: IfAway,
    ) -> Result<Vec<Payload>, BuildError> {
        let shelf = self.shelf(window);
        let part = part.min(self.plan.windows[window.index()].last_part());
        if server.store.cache().contains(shelf.owner, shelf.key(shards.start))
            && let Some(tiles) = shelf.read(server, shards.clone(), Part::Program..=part).await
        {
            return Ok(tiles);
        }
        let request = GetTiles { shelf, shards: shards.clone(), part };
        let mut sources = self.placement.sources(&server.control.catalogue(), window, cell);
        if part <= self.spare_part(window) {
            // They have had the tiles for longer than any stand-in.
            let spares = self.spares(server, cell);
            sources.retain(|id| !spares.contains(id));
            sources.splice(cell.holders.len()..cell.holders.len(), spares);
        }
        sources.retain(|&holder| holder != server.id);
        let late = if self.rest == Rest::Later { cell.holders.clone() } else { Vec::new() };
        let rebuild = async {
            let (wanted, built) = ((window, shards.clone()), self.built_part(window));
            if part <= built {
                return rebuild::fetch(server, self, wanted, self.rest.first_making()).await;
            }
            let likeliest = Read { window, shards: shards.clone(), part: built };
            self.with_ends(server, wanted, self.fetch_boxed(server, cell, likeliest, if_away)).await
        };
        let tiles =
            holders::ask_or(server, Holders { all: sources, if_away, late }, &request, rebuild)
                .await?;
        if cell.holders.contains(&server.id) {
            let own = KeepTiles::new(shelf, shards.start, tiles.iter().map(|tile| tile.0.clone()));
            keep(server.clone(), own).await.ok();
        }
        Ok(tiles)
    }
}

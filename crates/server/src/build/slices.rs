//! Makes, keeps and hands out slices. A server that is asked for one that it lacks makes it.
//!
//! A group's slices are kept in blocks of a few windows, and blocks in *bins* of the cache. The leader
//! says which bins are spent, so tiles take the place of slices as the build goes on. Those that
//! outlive a build, or were made again for lost tiles, go once nobody asks for them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use ripplecast_api::TraceId;
use ripplecast_control::JobId;
use ripplecast_graph::{BLOCK_WINDOWS, BuildError, Partners, Recipe, join_blocks};
use ripplecast_net::{Buffer, Lane, Payload, Request};
use ripplecast_store::{BlobRef, CacheKey, Owner};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::{blocking, build_error, load, ranks, spill, unwritable};
use crate::Server;

/// The cache's kind for the first bin.
const SLICE_KIND: u32 = u32::from_be_bytes(*b"slc\0");
pub(super) const BINS: u32 = 256;
/// Without a build, slices go after one to two such periods without a use.
const IDLE: Duration = Duration::from_secs(30);
/// After a large build they stay for at least so long, which is as long as work waits for a lull.
const FOR_THE_REST: Duration = Duration::from_secs(600);
/// Enough to keep a disk busy.
const PACKERS_A_THREAD: usize = 4;

fn bin_blocks(recipe: &Recipe) -> u32 {
    recipe.blocks().div_ceil(BINS)
}

/// The bins that hold any of `windows`.
pub(super) fn bins_of(recipe: &Recipe, windows: Range<u32>) -> Range<u32> {
    let bin_windows = bin_blocks(recipe) * BLOCK_WINDOWS;
    windows.start / bin_windows..windows.end.div_ceil(bin_windows)
}

/// Names what is made from one recipe.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Basis {
    pub trace: TraceId,
    pub recipe: BlobRef,
    pub shared: Option<Shared>,
}

/// The first windows of a forward build, whose tiles all builds of a job have in common.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Shared {
    pub job: TraceId,
    /// The snapshot whose build began them, and a number that tells them from those that it superseded.
    pub since: TraceId,
    pub generation: u32,
    pub windows: u32,
}

impl Basis {
    pub fn owner(&self) -> Owner {
        Owner::Trace(self.trace.0)
    }

    pub fn key(&self, kind: u32, window: u32, index: u32) -> CacheKey {
        let b = u64::from_le_bytes(*self.recipe.hash.0.first_chunk().expect("a hash has 16 bytes"));
        CacheKey { kind, a: u64::from(window) << 32 | u64::from(index), b }
    }

    fn block_key(&self, recipe: &Recipe, block: u32, group: u32) -> CacheKey {
        self.key(SLICE_KIND + block / bin_blocks(recipe), block, group)
    }

    pub async fn recipe(&self, server: &Server) -> Result<Arc<Recipe>, BuildError> {
        load(server, self.recipe).await.map_err(build_error)
    }
}

pub(super) async fn make(
    server: &Arc<Server>,
    basis: Basis,
    groups: Vec<u32>,
) -> Result<Partners, BuildError> {
    let _use = Kept::begin_use(server, basis.trace);
    let (recipe, mut all) = (basis.recipe(server).await?, Partners::default());
    for group in groups {
        // An earlier attempt's slices will do, but it kept no partners.
        let enough =
            Some(recipe.blocks() - 1..recipe.blocks()).filter(|_| !recipe.has_partners(group));
        all.merge(ensure(server.clone(), basis, (enough, group), Keep::OnDisk).await?);
    }
    Ok(all)
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct GetSlices {
    pub basis: Basis,
    pub windows: Range<u32>,
    pub groups: Vec<u32>,
}

impl Request for GetSlices {
    const NAME: &'static str = "build.get_slices";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Parcel, BuildError>;
}

/// Some groups' slices, a block for each, in one buffer.
#[derive(Serialize, Deserialize)]
pub(super) struct Parcel {
    /// Each group, and where its block lies.
    places: Vec<(u32, Range<usize>)>,
    bytes: Payload,
}

impl Parcel {
    /// `stored` are by block and then by group.
    fn pack(request: &GetSlices, stored: &[Vec<Bytes>]) -> Result<Self, BuildError> {
        let whole: usize = stored.iter().flatten().map(Bytes::len).sum();
        let (mut places, mut bytes) = (Vec::new(), Buffer::new(whole));
        for (at, &group) in request.groups.iter().enumerate() {
            let (start, own) = (bytes.len(), stored.iter().map(|blocks| &*blocks[at]));
            join_blocks(own, request.windows.clone(), &mut bytes)?;
            places.push((group, start..bytes.len()));
        }
        Ok(Self { places, bytes: Payload(bytes.freeze()) })
    }

    pub fn unpack(self) -> impl Iterator<Item = (u32, Bytes)> {
        self.places.into_iter().map(move |(group, place)| (group, self.bytes.0.slice(place)))
    }
}

/// Lets a few parcels be packed at a time. A server that falls behind is asked by all builders at once.
#[derive(Default)]
struct Packers(OnceLock<Semaphore>);

pub(super) async fn serve(server: Arc<Server>, request: GetSlices) -> Result<Parcel, BuildError> {
    let (basis, Range { start, end }) = (request.basis, request.windows.clone());
    let _use = Kept::begin_use(&server, basis.trace);
    let (recipe, request) = (basis.recipe(&server).await?, Arc::new(request));
    let blocks = start / BLOCK_WINDOWS..end.div_ceil(BLOCK_WINDOWS);
    let keys_of = |block| {
        Vec::from_iter(request.groups.iter().map(|&group| basis.block_key(&recipe, block, group)))
    };
    let (keys, packers) = (Arc::<[_]>::from_iter(blocks.clone().map(keys_of)), server.state());
    let Packers(packers) = &*packers;
    let packers = packers.get_or_init(|| Semaphore::new(PACKERS_A_THREAD * server.config.threads));
    // A slice can be evicted, or found damaged, right after it was seen to be there.
    for makes_left in (0..=3).rev() {
        let (holder, keys, wanted) = (server.clone(), keys.clone(), request.clone());
        let turn = packers.acquire().await;
        let found = blocking(move || {
            let (cache, owner) = (holder.store.cache(), basis.owner());
            let get = |key| cache.get(owner, key).or_else(|| spill::get(&holder, (owner, key)));
            // Each is read, since only that makes the cache drop one that is damaged.
            let each = |keys: &[CacheKey]| {
                Vec::from_iter(keys.iter().copied().map(get)).into_iter().collect()
            };
            let stored = keys.iter().map(|keys| cache.get_many(owner, keys).or_else(|| each(keys)));
            let stored: Option<Vec<_>> = Vec::from_iter(stored).into_iter().collect();
            stored.map(|stored| Parcel::pack(&wanted, &stored))
        });
        if let Some(parcel) = found.await {
            return parcel;
        }
        drop(turn);
        let make =
            |&group| ensure(server.clone(), basis, (Some(blocks.clone()), group), Keep::Anywhere);
        try_join_all(request.groups.iter().filter(|_| makes_left > 0).map(make)).await?;
    }
    // Only a disk that damages them, or a lack of room, loses slices as fast as they are made.
    let cause = format!("server {} keeps losing its part of the graph", server.id);
    Err(BuildError::Full(format!("{cause}; check its disk, and free some disk space")))
}

/// Drops some bins in the background.
pub(super) fn free(server: &Arc<Server>, basis: Basis, bins: Vec<u32>) {
    if !bins.is_empty() {
        let holder = server.clone();
        let free = move |bin| holder.store.cache().free_kind(basis.owner(), SLICE_KIND + bin);
        server.spawn(blocking(move || bins.into_iter().for_each(free)));
    }
}

/// The traces that may have slices here. One that was used since the last look has a token, of which
/// each use holds a clone while it lasts.
#[derive(Default)]
struct Kept(Mutex<BTreeMap<TraceId, Option<Arc<()>>>>);

impl Kept {
    fn begin_use(server: &Server, trace: TraceId) -> Arc<()> {
        server.state::<Self>().0.lock().entry(trace).or_default().get_or_insert_default().clone()
    }
}

/// Until when each trace's slices stay in any case.
#[derive(Default)]
struct Spared(Mutex<BTreeMap<TraceId, Instant>>);

/// They stand in for the tiles' copies, and the ends of a range are made from them.
pub(super) fn keep_for_the_rest(server: &Server, trace: TraceId) {
    server.state::<Spared>().0.lock().insert(trace, Instant::now() + FOR_THE_REST);
}

/// Drops the slices of traces that have no build, unless they were used since the last call.
pub async fn free_idle_slices(server: &Arc<Server>) {
    let (holder, catalogue, mut idle) = (server.clone(), server.control.catalogue(), Vec::new());
    let spared = server.state::<Spared>();
    spared.0.lock().retain(|_, until| Instant::now() < *until);
    server.state::<Kept>().0.lock().retain(|&trace, token| {
        let is_idle = token.is_none()
            && !catalogue.jobs.contains_key(&JobId::Build(trace))
            && !spared.0.lock().contains_key(&trace);
        token.take_if(|token| Arc::strong_count(token) == 1);
        idle.extend(is_idle.then_some(Owner::Trace(trace.0)));
        !is_idle
    });
    let free = move |owner| {
        (0..BINS).for_each(|bin| holder.store.cache().free_kind(owner, SLICE_KIND + bin));
    };
    blocking(move || idle.into_iter().for_each(free)).await;
}

pub(super) async fn keep_freeing(server: Arc<Server>) {
    for owner in server.store.cache().owners_with(SLICE_KIND..SLICE_KIND + BINS) {
        if let Owner::Trace(id) = owner {
            server.state::<Kept>().0.lock().entry(TraceId(id)).or_default();
        }
    }
    server.ready().await;
    loop {
        free_idle_slices(&server).await;
        super::earlier::free_spent(&server).await;
        tokio::time::sleep(IDLE).await;
    }
}

/// Lets one task at a time make each thing, so that those who waited find it done.
#[derive(Default)]
pub(super) struct Turns(Mutex<FxHashMap<CacheKey, Weak<tokio::sync::Mutex<()>>>>);

impl Turns {
    pub async fn take(server: &Server, key: CacheKey) -> tokio::sync::OwnedMutexGuard<()> {
        let turn = {
            let turns = server.state::<Self>();
            let mut turns = turns.0.lock();
            if turns.len() == turns.capacity() {
                turns.retain(|_, turn| turn.strong_count() > 0);
            }
            let turn = turns.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            turns.insert(key, Arc::downgrade(&turn));
            turn
        };
        turn.lock_owned().await
    }
}

/// A build needs the disk for its tiles anyway. Whoever has lost some can make do with memory.
#[derive(Clone, Copy, PartialEq)]
enum Keep {
    OnDisk,
    Anywhere,
}

/// Slices a group, unless it is `enough` that some blocks are here, and they are.
async fn ensure(
    server: Arc<Server>,
    basis: Basis,
    (enough, group): (Option<Range<u32>>, u32),
    place: Keep,
) -> Result<Partners, BuildError> {
    let _turn = Turns::take(&server, basis.key(SLICE_KIND, 0, group)).await;
    let (holder, recipe) = (server.clone(), basis.recipe(&server).await?);
    let is_spilled =
        |key| place == Keep::Anywhere && spill::get(&server, (basis.owner(), key)).is_some();
    let is_here = |block| {
        let key = basis.block_key(&recipe, block, group);
        server.store.cache().contains(basis.owner(), key) || is_spilled(key)
    };
    if enough.clone().is_some_and(|mut blocks| blocks.all(is_here)) {
        return Ok(Partners::default());
    }
    let sealed = ranks::open(&server, basis.trace).await?;
    let mut batch = Batch { server: holder, owner: basis.owner(), place, blocks: Vec::new() };
    let own = recipe.groups().ranks(group);
    let wanted = enough.map_or(recipe.first_new_block(), |blocks| blocks.start);
    let resume = recipe.reuse.and_then(|reuse| reuse.slices).map(|(id, _)| id);
    ranks::read(&server, &sealed, (own, resume), move |chunks| {
        let keep = |block, bytes: &[u8]| batch.add(basis.block_key(&recipe, block, group), bytes);
        let partners = ripplecast_graph::slice(&recipe, (group, wanted), chunks, keep)?;
        batch.write().map(|()| partners)
    })
    .await
}

/// Blocks of one bin, which are written together.
struct Batch {
    server: Arc<Server>,
    owner: Owner,
    place: Keep,
    blocks: Vec<(CacheKey, Vec<u8>)>,
}

impl Batch {
    const MOST_BYTES: usize = 256 << 10;

    fn add(&mut self, key: CacheKey, block: &[u8]) -> Result<(), BuildError> {
        let bytes: usize = self.blocks.iter().map(|(_, block)| block.len()).sum();
        if bytes >= Self::MOST_BYTES || self.blocks.first().is_some_and(|it| it.0.kind != key.kind)
        {
            self.write()?;
        }
        if !self.server.store.cache().has_whole(self.owner, key) {
            self.blocks.push((key, block.to_vec()));
        }
        Ok(())
    }

    fn write(&mut self) -> Result<(), BuildError> {
        let (server, owner, blocks) = (&self.server, self.owner, std::mem::take(&mut self.blocks));
        let blocks = Vec::from_iter(blocks.iter().map(|(key, block)| (*key, block.as_slice())));
        let Err(error) = server.store.cache().put_many(owner, &blocks) else { return Ok(()) };
        let is_kept = self.place == Keep::Anywhere
            && blocks.iter().all(|&(key, block)| spill::put_slice(server, (owner, key), block));
        is_kept.then_some(()).ok_or_else(|| unwritable(server, &error))
    }
}

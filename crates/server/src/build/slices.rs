//! Makes, keeps and hands out slices. A server that is asked for one that it lacks makes it.
//!
//! A group's slices are kept in blocks of a few windows, and blocks in *bins* of the cache. A stretch
//! frees each bin that it has used up, so tiles take the place of slices as the build goes on.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use ripplecast_api::TraceId;
use ripplecast_control::Fence;
use ripplecast_graph::{BLOCK_WINDOWS, BuildError, Partners, Recipe};
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_store::{BlobRef, CacheKey, Owner};
use ripplecast_trace::ServerId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::peers::{self, TASK_PATIENCE};
use super::{blocking, build_error, load, progress, ranks, spill, unwritable};
use crate::Server;

/// The cache's kind for the first bin.
const SLICE_KIND: u32 = u32::from_be_bytes(*b"slc\0");
pub(super) const BINS: u32 = 256;
/// So many groups' blocks are a few megabytes, which one request brings and one thread reads.
const GROUPS_AT_ONCE: usize = 256;
const FORGET_PATIENCE: Duration = Duration::from_secs(10);

fn bin_blocks(recipe: &Recipe) -> u32 {
    recipe.blocks().div_ceil(BINS)
}

/// The bins that hold none but `windows`.
pub(super) fn bins_within(recipe: &Recipe, windows: Range<u32>) -> Range<u32> {
    let bin_windows = bin_blocks(recipe) * BLOCK_WINDOWS;
    let first = windows.start.div_ceil(bin_windows);
    first..(windows.end / bin_windows).max(first)
}

/// Names what is made from one recipe.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Basis {
    pub trace: TraceId,
    pub recipe: BlobRef,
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

    /// Has the `servers` drop some bins, without waiting for them.
    pub fn forget(
        self,
        server: &Arc<Server>,
        servers: impl Iterator<Item = ServerId>,
        bins: Range<u32>,
    ) {
        for id in servers {
            let (asker, request) = (server.clone(), ForgetSlices(self, bins.clone()));
            server.spawn(async move { _ = asker.net.call(id, &request, FORGET_PATIENCE).await });
        }
    }

    pub async fn recipe(&self, server: &Server) -> Result<Arc<Recipe>, BuildError> {
        load(server, self.recipe).await.map_err(build_error)
    }
}

/// Where a recipe's slices were made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sliced {
    pub basis: Basis,
    /// By group.
    pub slicers: Arc<[ServerId]>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SliceGroups {
    pub fence: Fence,
    pub basis: Basis,
    pub groups: Vec<u32>,
}

impl Request for SliceGroups {
    const NAME: &'static str = "build.slice";
    const LANE: Lane = Lane::Bulk;
    type Reply = Result<Partners, BuildError>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct GetSlices {
    basis: Basis,
    block: u32,
    groups: Vec<u32>,
}

impl Request for GetSlices {
    const NAME: &'static str = "build.get_slices";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Vec<Payload>, BuildError>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct ForgetSlices(Basis, Range<u32>);

impl Request for ForgetSlices {
    const NAME: &'static str = "build.forget_slices";
    type Reply = Result<(), BuildError>;
}

pub(super) async fn make(
    server: Arc<Server>,
    leader: ServerId,
    request: SliceGroups,
) -> Result<Partners, BuildError> {
    let SliceGroups { fence, basis, groups } = request;
    let recipe = basis.recipe(&server).await?;
    // An earlier attempt's slices will do, but it kept no partners.
    let enough = |group| Some(recipe.blocks() - 1).filter(|_| !recipe.has_partners(group));
    let all = stream::iter(groups)
        .map(|group| ensure(server.clone(), basis, (enough(group), group), Keep::OnDisk));
    let all = all.buffer_unordered(ranks::groups_at_once(&server));
    let all = all.inspect_ok(|_| progress::advance(&server, leader, fence));
    let all = all.try_fold(Partners::default(), |mut all, partners| async move {
        all.merge(partners);
        Ok(all)
    });
    ranks::while_current(&server, fence, all).await
}

pub(super) async fn serve(
    server: Arc<Server>,
    request: GetSlices,
) -> Result<Vec<Payload>, BuildError> {
    let GetSlices { basis, block, groups } = request;
    let recipe = basis.recipe(&server).await?;
    let keys: Arc<[_]> =
        groups.iter().map(|&group| basis.block_key(&recipe, block, group)).collect();
    // A slice can be evicted, or found damaged, right after it was seen to be there.
    for _ in 0..3 {
        let (holder, keys) = (server.clone(), keys.clone());
        let found = blocking(move || {
            let get = |&key| {
                let stored = holder.store.cache().get(basis.owner(), key);
                stored.or_else(|| spill::get(&holder, (basis.owner(), key))).map(Payload)
            };
            keys.iter().map(get).collect()
        });
        if let Some(slices) = found.await {
            return Ok(slices);
        }
        let tasks = groups
            .iter()
            .map(|&group| ensure(server.clone(), basis, (Some(block), group), Keep::Anywhere));
        try_join_all(tasks).await?;
    }
    // Only a disk that damages them, or a lack of room, loses slices as fast as they are made.
    let cause = format!("server {} keeps losing its part of the graph", server.id);
    Err(BuildError::Full(format!("{cause}; check its disk, and free some disk space")))
}

pub(super) async fn forget(
    server: Arc<Server>,
    ForgetSlices(basis, bins): ForgetSlices,
) -> Result<(), BuildError> {
    let free = move |bin| server.store.cache().free_kind(basis.owner(), SLICE_KIND + bin);
    blocking(move || (bins.start..bins.end.min(BINS)).for_each(free)).await;
    Ok(())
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

/// Slices a group, unless it is `enough` that some block is here, and it is.
async fn ensure(
    server: Arc<Server>,
    basis: Basis,
    (enough, group): (Option<u32>, u32),
    place: Keep,
) -> Result<Partners, BuildError> {
    let _turn = Turns::take(&server, basis.key(SLICE_KIND, 0, group)).await;
    let (holder, recipe) = (server.clone(), basis.recipe(&server).await?);
    let key = enough.map(|block| basis.block_key(&recipe, block, group));
    let is_spilled =
        |key| place == Keep::Anywhere && spill::get(&server, (basis.owner(), key)).is_some();
    if key.is_some_and(|key| server.store.cache().contains(basis.owner(), key) || is_spilled(key)) {
        return Ok(Partners::default());
    }
    let (sealed, keyed_by) = (ranks::open(&server, basis.trace).await?, recipe.clone());
    // Any one server may come to slice every group.
    let mut spare_bytes = match place {
        Keep::OnDisk => 0,
        Keep::Anywhere => spill::share_bytes(&server) / u64::from(recipe.groups().count()),
    };
    let keep = move |block, bytes: &[u8]| {
        let (cache, key) = (holder.store.cache(), basis.block_key(&keyed_by, block, group));
        if cache.contains(basis.owner(), key) {
            return Ok(());
        }
        let Err(error) = cache.put(basis.owner(), key, bytes) else { return Ok(()) };
        let left_bytes = spare_bytes.checked_sub(bytes.len().max(1) as u64);
        spare_bytes = left_bytes.ok_or_else(|| unwritable(&holder, &error))?;
        spill::put(&holder, (basis.owner(), key), Bytes::copy_from_slice(bytes));
        Ok(())
    };
    let own = recipe.groups().ranks(group);
    ranks::read(&server, &sealed, own, move |chunks| {
        ripplecast_graph::slice(&recipe, group, chunks, keep)
    })
    .await
}

impl Sliced {
    fn by_slicer(&self) -> BTreeMap<ServerId, Vec<u32>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        (0..)
            .zip(self.slicers.iter())
            .for_each(|(group, &id)| groups.entry(id).or_default().push(group));
        groups
    }

    pub fn forget(&self, server: &Arc<Server>, bins: Range<u32>) {
        self.basis.forget(server, self.by_slicer().into_keys(), bins);
    }

    /// One block of each group. The groups of a server that is gone are spread over the rest.
    pub async fn gather(&self, server: &Server, block: u32) -> Result<Vec<Bytes>, BuildError> {
        let (basis, mut requests) = (self.basis, Vec::new());
        for (id, groups) in self.by_slicer() {
            requests.extend(groups.chunks(GROUPS_AT_ONCE).map(|groups| (id, groups.to_vec())));
        }
        let from_slicer = |(id, groups): (ServerId, Vec<u32>)| async move {
            let request = GetSlices { basis, block, groups };
            if peers::is_usable(server, id)
                && let Ok(slices) = peers::call(server, id, &request, TASK_PATIENCE).await
            {
                return Ok(request.groups.into_iter().zip(slices).collect::<Vec<_>>());
            }
            let from_any = |group| async move {
                let request = GetSlices { basis, block, groups: vec![group] };
                let (_, mut slices) =
                    peers::call_any(server, None, group.into(), &request, TASK_PATIENCE).await?;
                Ok::<_, BuildError>((group, slices.swap_remove(0)))
            };
            try_join_all(request.groups.into_iter().map(from_any)).await
        };
        let mut slices = vec![Bytes::new(); self.slicers.len()];
        for (group, Payload(slice)) in
            try_join_all(requests.into_iter().map(from_slicer)).await?.into_iter().flatten()
        {
            slices[group as usize] = slice;
        }
        Ok(slices)
    }
}

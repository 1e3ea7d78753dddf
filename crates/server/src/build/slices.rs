//! Makes, keeps and hands out slices. A server that is asked for one that it lacks makes it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use ripplecast_api::TraceId;
use ripplecast_control::Fence;
use ripplecast_graph::{BuildError, Recipe};
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_store::{BlobRef, CacheKey, Owner};
use ripplecast_trace::ServerId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::peers::{self, TASK_PATIENCE};
use super::{blocking, build_error, load, progress, ranks, unwritable};
use crate::Server;

const SLICE_KIND: u32 = u32::from_be_bytes(*b"slic");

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
    type Reply = Result<(), BuildError>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct GetSlices {
    basis: Basis,
    window: u32,
    groups: Vec<u32>,
}

impl Request for GetSlices {
    const NAME: &'static str = "build.get_slices";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Result<Vec<Payload>, BuildError>;
}

#[derive(Serialize, Deserialize)]
pub(super) struct ForgetSlices(pub Basis);

impl Request for ForgetSlices {
    const NAME: &'static str = "build.forget_slices";
    type Reply = Result<(), BuildError>;
}

pub(super) async fn make(
    server: Arc<Server>,
    leader: ServerId,
    request: SliceGroups,
) -> Result<(), BuildError> {
    let SliceGroups { fence, basis, groups } = request;
    let last_window = basis.recipe(&server).await?.windows() - 1;
    let all = stream::iter(groups).map(|group| ensure(server.clone(), basis, last_window, group));
    let all = all.buffer_unordered(ranks::groups_at_once(&server));
    let all = all.map_ok(|()| progress::advance(&server, leader, fence)).try_collect();
    ranks::while_current(&server, fence, all).await
}

pub(super) async fn serve(
    server: Arc<Server>,
    request: GetSlices,
) -> Result<Vec<Payload>, BuildError> {
    let GetSlices { basis, window, groups } = request;
    // A slice can be evicted, or found damaged, right after it was seen to be there.
    for _ in 0..3 {
        let (holder, wanted) = (server.clone(), groups.clone());
        let get = move |group| {
            holder.store.cache().get(basis.owner(), basis.key(SLICE_KIND, window, group))
        };
        let found = blocking(move || {
            wanted.iter().map(|group| get(*group)).map(|bytes| bytes.map(Payload)).collect()
        });
        if let Some(slices) = found.await {
            return Ok(slices);
        }
        let tasks = groups.iter().map(|&group| ensure(server.clone(), basis, window, group));
        try_join_all(tasks).await?;
    }
    Err(BuildError::Unavailable(format!("server {} keeps losing its slices", server.id)))
}

pub(super) async fn forget(
    server: Arc<Server>,
    ForgetSlices(basis): ForgetSlices,
) -> Result<(), BuildError> {
    blocking(move || server.store.cache().free_kind(basis.owner(), SLICE_KIND)).await;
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

/// Slices a group, unless its slice of `window` is here.
async fn ensure(
    server: Arc<Server>,
    basis: Basis,
    window: u32,
    group: u32,
) -> Result<(), BuildError> {
    let _turn = Turns::take(&server, basis.key(SLICE_KIND, 0, group)).await;
    let key = move |window| basis.key(SLICE_KIND, window, group);
    if server.store.cache().contains(basis.owner(), key(window)) {
        return Ok(());
    }
    let (recipe, sealed) =
        tokio::try_join!(basis.recipe(&server), ranks::open(&server, basis.trace))?;
    let holder = server.clone();
    let mut keep = move |window, slice: Vec<u8>| {
        let cache = holder.store.cache();
        if cache.contains(basis.owner(), key(window)) {
            return Ok(());
        }
        cache.put(basis.owner(), key(window), &slice).map_err(|error| unwritable(&holder, &error))
    };
    let own = recipe.groups().ranks(group);
    ranks::read(&server, &sealed, own, move |chunks| {
        ripplecast_graph::slice(&recipe, group, chunks, &mut keep)
    })
    .await
}

impl Sliced {
    /// A window's slices, by group. The groups of a server that is gone are spread over the rest.
    pub async fn gather(self, server: Arc<Server>, window: u32) -> Result<Vec<Bytes>, BuildError> {
        let mut by_slicer = BTreeMap::<ServerId, Vec<u32>>::new();
        (0..)
            .zip(self.slicers.iter())
            .for_each(|(group, &id)| by_slicer.entry(id).or_default().push(group));
        let (server, basis) = (&server, self.basis);
        let from_slicer = |(id, groups): (ServerId, Vec<u32>)| async move {
            let request = GetSlices { basis, window, groups };
            if peers::is_usable(server, id)
                && let Ok(slices) = peers::call(server, id, &request, TASK_PATIENCE).await
            {
                return Ok(request.groups.into_iter().zip(slices).collect::<Vec<_>>());
            }
            let from_any = |group| async move {
                let request = GetSlices { basis, window, groups: vec![group] };
                let (_, mut slices) =
                    peers::call_any(server, None, group.into(), &request, TASK_PATIENCE).await?;
                Ok::<_, BuildError>((group, slices.swap_remove(0)))
            };
            try_join_all(request.groups.into_iter().map(from_any)).await
        };
        let mut slices = vec![Bytes::new(); self.slicers.len()];
        for (group, Payload(slice)) in
            try_join_all(by_slicer.into_iter().map(from_slicer)).await?.into_iter().flatten()
        {
            slices[group as usize] = slice;
        }
        Ok(slices)
    }
}

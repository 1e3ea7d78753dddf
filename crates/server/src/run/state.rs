//! The state between two windows, as tasks hand it on and a run keeps it.

use std::sync::Arc;

use bytes::Bytes;
use ripplecast_api::ApiError;
use ripplecast_net::{Lane, Payload, Request};
use ripplecast_schedule::Limits;
use ripplecast_sim::{Checkpoint, Model};
use ripplecast_store::{BlobRef, CacheKey, Owner};
use ripplecast_tile::WindowId;
use ripplecast_trace::{Nanos, ServerId};
use serde::{Deserialize, Serialize};

use super::record;
use crate::Server;
use crate::calls::Until;

/// Up to this size, it costs less to send with every task than to save.
const INLINE_BYTES: usize = 256;
pub(super) const STATE_KIND: u32 = u32::from_be_bytes(*b"stat");

/// A [`Checkpoint`]. Two are equal if its bytes are, wherever those lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct State {
    /// One for each variant.
    pub times: Vec<Nanos>,
    /// All the rest, counted from those. After a cut there mostly is none.
    pub rest: Option<Rest>,
}

#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub(super) enum Rest {
    Inline(Bytes),
    Stored(BlobRef),
    /// In these servers' caches, so that it may be lost. The store keeps a run's blobs on a few servers,
    /// which would take seconds for the states of hundreds.
    Cached(BlobRef, Vec<ServerId>),
}

impl PartialEq for Rest {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Inline(own), Self::Inline(other)) => own == other,
            (
                Self::Stored(own) | Self::Cached(own, _),
                Self::Stored(other) | Self::Cached(other, _),
            ) => own == other,
            _ => false,
        }
    }
}

/// What becomes of a state that is too large to go with tasks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) enum Keeping {
    #[default]
    Stored,
    Cached,
    /// The same, and stored once the run is over.
    Later,
    /// It was found ahead as this one, and is stored at once only if it turns out another.
    Found(Rest),
}

/// Asks a server for a state that it has cached.
#[derive(Serialize, Deserialize)]
struct Fetch(BlobRef);

impl Request for Fetch {
    const NAME: &'static str = "run.state";
    const LANE: Lane = Lane::Bulk;
    type Reply = Option<Payload>;
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, Fetch(blob)| async move { cached(&server, blob).await.map(Payload) });
}

pub(super) fn cache_key(kind: u32, blob: &BlobRef) -> CacheKey {
    let [a, b] = [0, 1].map(|at| u64::from_le_bytes(blob.hash.0.as_chunks().0[at]));
    CacheKey { kind, a, b }
}

async fn cached(server: &Server, blob: BlobRef) -> Option<Bytes> {
    let store = server.store.clone();
    let read = move || store.cache().get(blob.owner, cache_key(STATE_KIND, &blob));
    crate::priority::spawn_blocking(read).await.ok()?
}

/// Says whether the disk took it.
async fn cache(server: &Server, blob: BlobRef, bytes: Bytes) -> bool {
    let store = server.store.clone();
    let write = move || store.cache().put(blob.owner, cache_key(STATE_KIND, &blob), &bytes);
    crate::priority::spawn_blocking(write).await.is_ok_and(|written| written.is_ok())
}

async fn fetch(server: &Server, blob: BlobRef, holders: &[ServerId]) -> Option<Bytes> {
    if let Some(bytes) = cached(server, blob).await {
        return Some(bytes);
    }
    let mut holders = Vec::from_iter(holders.iter().copied().filter(|&own| own != server.id));
    server.net.sort_by_health(&mut holders);
    for holder in holders {
        let reply = server.call(holder, &Fetch(blob), Until::Silent(Limits { leniency: 1 })).await;
        if let Ok(Some(Payload(bytes))) = reply {
            cache(server, blob, bytes.clone()).await;
            return Some(bytes);
        }
    }
    None
}

/// Without it, a question would have to simulate from further back once the caches have lost it.
fn store_in_a_lull(server: &Arc<Server>, blob: BlobRef) {
    let own = server.clone();
    server.spawn(async move {
        crate::lull::in_lulls(&own, || async {}).await;
        if let Some(bytes) = cached(&own, blob).await {
            own.store.put(blob.owner, bytes).await.ok();
        }
    });
}

impl State {
    /// That of the recording before a window, which is within a segment.
    pub fn as_recorded(model: &Model, window: u32) -> Self {
        let (first, variants) = (WindowId(window), model.variants());
        let (time, rest) = match model.fresh_start(first) == first {
            true => (model.plan().window_start(first), None),
            false => (Nanos::ZERO, Some(Checkpoint::recorded(Nanos::ZERO, variants))),
        };
        let rest = rest.map(|own| Rest::Inline(record::encode(&own)));
        Self { times: vec![time - model.recorded_start(first); variants], rest }
    }

    pub async fn save(
        server: &Arc<Server>,
        (owner, keeping): (Owner, Keeping),
        mut all: Checkpoint,
    ) -> Result<Self, ApiError> {
        if let Checkpoint::AfterCut(times) = all {
            return Ok(Self { times, rest: None });
        }
        let is_small = matches!(all, Checkpoint::AfterNoisyCut(..));
        let mut pack = move || {
            let (times, bytes) = (all.take_times(), record::encode(&all));
            (times, BlobRef::of(owner, bytes.clone()), bytes)
        };
        let (times, blob, bytes) = if is_small { pack() } else { server.compute(pack).await };
        let rest = match keeping {
            _ if bytes.len() <= INLINE_BYTES => Rest::Inline(bytes),
            Keeping::Found(Rest::Stored(found)) if found == blob => Rest::Stored(blob),
            Keeping::Found(Rest::Cached(found, mut holders))
                if found == blob && cache(server, blob, bytes.clone()).await =>
            {
                store_in_a_lull(server, blob);
                holders.extend((!holders.contains(&server.id)).then_some(server.id));
                Rest::Cached(blob, holders)
            }
            Keeping::Cached if cache(server, blob, bytes.clone()).await => {
                Rest::Cached(blob, vec![server.id])
            }
            Keeping::Later if cache(server, blob, bytes.clone()).await => {
                store_in_a_lull(server, blob);
                Rest::Cached(blob, vec![server.id])
            }
            _ => Rest::Stored(server.store.put(owner, bytes).await?),
        };
        Ok(Self { times, rest: Some(rest) })
    }

    /// `None` if it was only cached, and no server that answers has it still.
    pub async fn load(&self, server: &Server) -> Result<Option<Checkpoint>, ApiError> {
        let times = self.times.clone();
        let bytes = match &self.rest {
            None => return Ok(Some(Checkpoint::AfterCut(times))),
            Some(Rest::Inline(bytes)) => {
                return Ok(Some(record::decode::<Checkpoint>(bytes)?.later(&times)));
            }
            Some(Rest::Stored(blob)) => server.store.get(blob).await?,
            Some(Rest::Cached(blob, holders)) => match fetch(server, *blob, holders).await {
                Some(bytes) => bytes,
                None => return Ok(None),
            },
        };
        server.compute(move || Ok(Some(record::decode::<Checkpoint>(&bytes)?.later(&times)))).await
    }

    /// The same of a published run, whose cached states have mostly been stored since.
    /// If none was, a replay asks for each earlier one in turn, so a miss must not wait.
    pub async fn load_published(&self, server: &Server) -> Option<Checkpoint> {
        match (self.load(server).await.ok()?, &self.rest) {
            (None, &Some(Rest::Cached(blob, _))) => {
                let (bytes, times) = (server.store.look_for(&blob).await?, self.times.clone());
                let decode = move || Some(record::decode::<Checkpoint>(&bytes).ok()?.later(&times));
                server.compute(decode).await
            }
            (state, _) => state,
        }
    }

    pub fn is_only_cached(&self) -> bool {
        matches!(self.rest, Some(Rest::Cached(..)))
    }

    /// The blob that must not be lost.
    pub fn stored(&self) -> Option<BlobRef> {
        if let Some(Rest::Stored(blob)) = self.rest { Some(blob) } else { None }
    }

    /// With a further server that has it, if it is only cached.
    pub fn also_on(mut self, server: Option<ServerId>) -> Self {
        if let Some(Rest::Cached(_, holders)) = &mut self.rest {
            holders.extend(server.filter(|own| !holders.contains(own)));
        }
        self
    }
}

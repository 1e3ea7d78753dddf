//! Keeps the checkpoints of a group of ranks in the cache of one holder of its chunks.
//!
//! Whoever is given the group next finds them there. If they are lost, the group is read from its start.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ripplecast_graph::CheckpointId;
use ripplecast_net::{Lane, Payload, Request, hedge};
use ripplecast_store::{CacheKey, Owner, SealedTrace, Store};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::blocking;
use crate::Server;

const KIND: u32 = u32::from_be_bytes(*b"rank");
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) type Checkpoints = BTreeMap<RankId, Bytes>;

/// They go with the snapshot whose build saved them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Place {
    pub id: CheckpointId,
    pub first_rank: RankId,
}

impl Request for Place {
    const NAME: &'static str = "build.get_checkpoints";
    const LANE: Lane = Lane::Bulk;
    const CANCELLABLE: bool = true;
    type Reply = Option<Payload>;
}

#[derive(Serialize, Deserialize)]
struct Keep(Place, Payload);

impl Request for Keep {
    const NAME: &'static str = "build.keep_checkpoints";
    const LANE: Lane = Lane::Bulk;
    type Reply = ();
}

pub(super) fn register(server: &Arc<Server>) {
    server.handle(|server, _, place: Place| place.get(server.store.clone()));
    server.handle(|server, _, Keep(place, Payload(bytes))| place.put(server.store.clone(), bytes));
}

impl Place {
    fn key(self) -> CacheKey {
        CacheKey {
            kind: KIND,
            a: self.first_rank.0.into(),
            b: self.id.survey ^ self.id.time_ns as u64,
        }
    }

    async fn get(self, store: Store) -> Option<Payload> {
        blocking(move || store.cache().get(Owner::Trace(self.id.build), self.key()).map(Payload))
            .await
    }

    async fn put(self, store: Store, bytes: Bytes) {
        blocking(move || _ = store.cache().put(Owner::Trace(self.id.build), self.key(), &bytes))
            .await;
    }

    pub async fn load(self, server: &Server, sealed: &SealedTrace) -> Option<Checkpoints> {
        let mut found = self.get(server.store.clone()).await;
        if found.is_none() {
            let others = sealed.holders(self.first_rank).into_iter().filter(|&id| id != server.id);
            let ask = |id| server.net.call(id, &self, PATIENCE);
            found = hedge(others, ask, |_| std::future::ready(()), |_, reply| reply.ok().flatten())
                .await;
        }
        postcard::from_bytes(&found?.0).ok()
    }

    pub async fn save(self, server: &Server, sealed: &SealedTrace, checkpoints: &Checkpoints) {
        let bytes = Bytes::from(postcard::to_stdvec(checkpoints).expect("they are plain data"));
        let holders = sealed.holders(self.first_rank);
        match holders.iter().find(|&&id| super::peers::is_usable(server, id)) {
            Some(&holder) if !holders.contains(&server.id) => {
                server.net.call(holder, &Keep(self, Payload(bytes)), PATIENCE).await.ok();
            }
            _ => self.put(server.store.clone(), bytes).await,
        }
    }
}

//! The state between two windows, as tasks hand it on and a run keeps it.

use ripplecast_api::ApiError;
use ripplecast_sim::Checkpoint;
use ripplecast_store::{BlobRef, Owner};
use ripplecast_trace::Nanos;
use serde::{Deserialize, Serialize};

use super::record;
use crate::Server;

/// A [`Checkpoint`]. Two are equal if its bytes are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct State {
    /// One for each variant.
    pub times: Vec<Nanos>,
    /// All the rest, counted from those. After a cut there is none.
    pub rest: Option<BlobRef>,
}

impl State {
    pub async fn save(
        server: &Server,
        owner: Owner,
        mut all: Checkpoint,
    ) -> Result<Self, ApiError> {
        if let Checkpoint::AfterCut(times) = all {
            return Ok(Self { times, rest: None });
        }
        let (times, rest) = server.compute(move || (all.take_times(), record::encode(&all))).await;
        Ok(Self { times, rest: Some(server.store.put(owner, rest).await?) })
    }

    pub async fn load(&self, server: &Server) -> Result<Checkpoint, ApiError> {
        let Self { times, rest: Some(rest) } = self.clone() else {
            return Ok(Checkpoint::AfterCut(self.times.clone()));
        };
        let bytes = server.store.get(&rest).await?;
        server.compute(move || Ok(record::decode::<Checkpoint>(&bytes)?.later(&times))).await
    }
}

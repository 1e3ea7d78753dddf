//! The state between two windows, as tasks hand it on and a run keeps it.

use bytes::Bytes;
use ripplecast_api::ApiError;
use ripplecast_sim::Checkpoint;
use ripplecast_store::{BlobRef, Owner};
use ripplecast_trace::Nanos;
use serde::{Deserialize, Serialize};

use super::record;
use crate::Server;

/// Enough for the time of a cut in each variant.
const INLINE_BYTES: usize = 96;

/// An encoded [`Checkpoint`]. Two are equal if their bytes are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum State {
    Saved(BlobRef),
    Inline(Bytes),
}

impl State {
    pub async fn save(server: &Server, owner: Owner, bytes: Bytes) -> Result<Self, ApiError> {
        match bytes.len() {
            ..=INLINE_BYTES => Ok(Self::Inline(bytes)),
            _ => Ok(Self::Saved(server.store.put(owner, bytes).await?)),
        }
    }

    pub fn after_cut(times: Vec<Nanos>) -> Self {
        let bytes = record::encode(&Checkpoint::AfterCut(times));
        assert!(bytes.len() <= INLINE_BYTES, "the state after a cut is never saved");
        Self::Inline(bytes)
    }

    /// For each variant, if it follows a cut.
    pub fn cut_times(&self) -> Option<Vec<Nanos>> {
        let Self::Inline(bytes) = self else { return None };
        if let Ok(Checkpoint::AfterCut(times)) = record::decode(bytes) { Some(times) } else { None }
    }

    pub fn blob(&self) -> Option<BlobRef> {
        if let Self::Saved(blob) = self { Some(*blob) } else { None }
    }

    pub async fn bytes(&self, server: &Server) -> Result<Bytes, ApiError> {
        match self {
            Self::Saved(blob) => Ok(server.store.get(blob).await?),
            Self::Inline(bytes) => Ok(bytes.clone()),
        }
    }

    pub async fn load(&self, server: &Server) -> Result<Checkpoint, ApiError> {
        match self {
            Self::Saved(blob) => record::load(server, blob).await,
            Self::Inline(bytes) => record::decode(bytes),
        }
    }
}

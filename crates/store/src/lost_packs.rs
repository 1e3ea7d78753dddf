//! Giving up the packs that a server cannot read, on an operator's word.
//!
//! A count gives them up by itself once it shows that the others have all that they held. If they may
//! have had one of only two copies, and the other's server has restarted, nothing can show that.

use ripplecast_net::Request;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use crate::store::BULK_TIMEOUT;
use crate::{Store, StoreError};

#[derive(Serialize, Deserialize)]
struct GiveUp;

impl Request for GiveUp {
    const NAME: &'static str = "store.give_up";
    type Reply = Result<(), StoreError>;
}

impl Store {
    pub(crate) fn serve_lost_packs(&self) {
        self.handle(|store, GiveUp| async move {
            for (owner, log) in store.0.packs.logs().into_iter().filter(|it| it.1.is_blind()) {
                tracing::warn!(%owner, "the packs that cannot be read are given up");
                store.0.doubt.lock().write_offs += 1;
                store.offload(move || log.give_up()).await?;
            }
            Ok(())
        });
    }

    /// Has `server` declare lost whatever only its unreadable packs held. It removes no pack, and one
    /// that can be read again later is used again.
    pub async fn give_up_packs(&self, server: ServerId) -> Result<(), StoreError> {
        self.call(server, &GiveUp, BULK_TIMEOUT).await?
    }
}

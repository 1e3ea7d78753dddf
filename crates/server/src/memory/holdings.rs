//! Memory that a call holds while it waits for other work: the lists that it puts together, and its reply.
//!
//! That work needs memory too, so it never waits for a holding. Each [`Holder`] has a part of `--memory`
//! to itself instead, and a holding that is larger than that has it alone.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use ripplecast_api::ApiError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Reservation, User, check_fits, may_overdraw, reserve_now, reserve_within};
use crate::Server;

/// Less than this is like a connection's own buffers, and waits for nothing.
const SMALL_BYTES: u64 = 256 << 10;

/// Each waits only for those after it, on any server, so no two wait for each other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Holder {
    /// A client's call.
    Client,
    /// Whoever reads the reports of all of a job's ranks.
    Listener,
    /// Another server's call.
    Peer,
}

struct Pool {
    /// One permit for each KiB.
    free: Arc<Semaphore>,
    kib: u32,
    /// Each who waits has a copy.
    waiting: Arc<()>,
}

fn pool(server: &Server, holder: Holder) -> Arc<Pool> {
    let new = |part: u64| {
        let kib = ((server.config.memory_bytes / part) >> 10).clamp(1, u32::MAX.into()) as u32;
        Arc::new(Pool { free: Arc::new(Semaphore::new(kib as usize)), kib, waiting: Arc::new(()) })
    };
    let pools = server.state::<OnceLock<[Arc<Pool>; 3]>>();
    pools.get_or_init(|| [8, 16, 16].map(new))[holder as usize].clone()
}

/// Gives its memory back when it is dropped.
pub(crate) struct Holding(Option<(Reservation, OwnedSemaphorePermit)>);

/// Waits for its turn. It refuses `what` if the server will never have the room.
pub(crate) async fn hold(
    server: &Arc<Server>,
    holder: Holder,
    what: &str,
    bytes: u64,
) -> Result<Holding, ApiError> {
    if bytes < SMALL_BYTES {
        return Ok(Holding(None));
    }
    check_fits(server, what, bytes)?;
    let pool = pool(server, holder);
    let (_waiting, kib) = (pool.waiting.clone(), (bytes >> 10).min(pool.kib.into()) as u32);
    let permit = pool.free.clone().acquire_many_owned(kib).await.map_err(ApiError::internal)?;
    // A listener may be part of a question that has its memory, and no build may delay the news of a hang.
    let reservation = match holder == Holder::Listener || may_overdraw(server, bytes) {
        true => reserve_now(server, User::Holding, bytes),
        false => reserve_within(server, User::Holding, bytes, super::QUESTION_WAIT).await?,
    };
    Ok(Holding(Some((reservation, permit))))
}

/// Whether a client's call is waiting for what others hold.
pub(crate) fn is_awaited_by_client(server: &Server) -> bool {
    Arc::strong_count(&pool(server, Holder::Client).waiting) > 1
}

impl Holding {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The same bytes, which keep this holding until their last copy is dropped.
    pub fn tie_to(self, bytes: Bytes) -> Bytes {
        struct Tied {
            bytes: Bytes,
            _holding: Holding,
        }
        impl AsRef<[u8]> for Tied {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        Bytes::from_owner(Tied { bytes, _holding: self })
    }
}

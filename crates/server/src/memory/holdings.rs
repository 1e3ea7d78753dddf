//! Memory that a call holds while it waits for other work: the lists that it puts together, and its reply.
//!
//! That work needs memory too, so it never waits for a holding. Each [`Holder`] has a part of `--memory`
//! to itself instead, and a holding that is larger than that has it alone.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use ripplecast_api::{ApiError, Refusal};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Reservation, User, check_fits, may_overdraw, reserve_now, reserve_within};
use crate::Server;

/// Less than this is like a connection's own buffers, and waits for nothing.
const SMALL_BYTES: u64 = 256 << 10;
/// A call is refused with a time to retry if so many wait before it, or once it has waited so long.
const MOST_WAITING: usize = 256;
const LONGEST_WAIT: Duration = Duration::from_secs(25);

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

impl Pool {
    fn new(bytes: u64) -> Self {
        let kib = (bytes >> 10).clamp(1, u32::MAX.into()) as u32;
        Self { free: Arc::new(Semaphore::new(kib as usize)), kib, waiting: Arc::new(()) }
    }

    async fn turn(&self, holder: Holder, bytes: u64) -> Result<OwnedSemaphorePermit, ApiError> {
        let (waiting, kib) = (self.waiting.clone(), (bytes >> 10).min(self.kib.into()) as u32);
        let turn = self.free.clone().acquire_many_owned(kib);
        let permit = match holder {
            // There is at most one for each job and each question that is under way.
            Holder::Listener => Some(turn.await),
            _ if Arc::strong_count(&waiting) - 1 > MOST_WAITING => None,
            _ => tokio::time::timeout(LONGEST_WAIT, turn).await.ok(),
        };
        permit.ok_or_else(|| self.busy(bytes))?.map_err(ApiError::internal)
    }

    fn busy(&self, request: u64) -> ApiError {
        let limit = u64::from(self.kib) << 10;
        ApiError::full(Refusal {
            resource: "bytes of this server's memory for replies".into(),
            usage: limit - ((self.free.available_permits() as u64) << 10),
            limit,
            request,
            retry_after_ms: Some(super::RETRY_AFTER_MS),
        })
    }
}

fn pool(server: &Server, holder: Holder) -> Arc<Pool> {
    let new = |part: u64| Arc::new(Pool::new(server.config.memory_bytes / part));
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
    let permit = pool(server, holder).turn(holder, bytes).await?;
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

#[tokio::test(start_paused = true)]
async fn calls_wait_for_a_holding_only_so_long_and_only_so_many() {
    let (pool, begun) = (Pool::new(1 << 20), tokio::time::Instant::now());
    let held = pool.turn(Holder::Client, 2 << 20).await.unwrap();
    let refused_after = async |_| {
        assert!(pool.turn(Holder::Client, 1 << 19).await.unwrap_err().is_transient());
        begun.elapsed()
    };
    let mut waits = futures::future::join_all((0..=MOST_WAITING).map(refused_after)).await;
    waits.sort();
    assert_eq!(waits, [&[Duration::ZERO][..], &[LONGEST_WAIT; MOST_WAITING]].concat());
    drop(held);
    assert!(pool.turn(Holder::Client, 1 << 20).await.is_ok());
}

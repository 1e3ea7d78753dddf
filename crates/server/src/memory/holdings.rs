//! Memory that a call holds while it waits for other work: the lists that it puts together, and its reply.
//!
//! That work needs memory too, so it never waits for a holding. Each [`Holder`] has a part of `--memory`
//! to itself instead, which users and sizes share. A holding that is larger is the only one of its size.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use ripplecast_api::{ApiError, Refusal};
use ripplecast_net::{FairQueue, Permit, claim};
use ripplecast_schedule::Cost;
use tokio::time::{Instant, timeout_at};

use super::{
    QUESTION_WAIT, RETRY_AFTER_MS, Reservation, User, check_fits, may_overdraw, reserve_now,
    reserve_within,
};
use crate::Server;

/// Less than this is like a connection's own buffers, and waits for nothing.
const SMALL_BYTES: u64 = 256 << 10;
/// How many calls of one size may wait. A user with none may always add one.
const MOST_WAITING: usize = 256;
/// A call waits this long while its line moves, and otherwise as long as a question.
const LONGEST_WAIT: Duration = Duration::from_secs(120);

/// Each waits only for those after it, on any server, so no two wait for each other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Holder {
    /// A reply whose route did not wait for its memory as a [`Self::Client`].
    Reply,
    /// A client's call.
    Client,
    /// Whoever reads the reports of all of a job's ranks.
    Listener,
    /// Another server's call.
    Peer,
}

struct Pool {
    queue: FairQueue,
    bytes: u64,
    /// When a call that had to wait last got its turn.
    moved: Mutex<Instant>,
}

impl Pool {
    fn new(bytes: u64) -> Self {
        Self { queue: FairQueue::new(bytes), bytes, moved: Instant::now().into() }
    }

    async fn turn(&self, holder: Holder, bytes: u64) -> Result<Permit, ApiError> {
        let wait = async {
            match holder {
                // There is at most one for each job and each question that is under way.
                Holder::Listener => Some(self.queue.acquire(bytes).await),
                _ if matches!(self.queue.waiting(), (1.., MOST_WAITING..)) => None,
                _ => self.wait_while_moving(bytes).await,
            }
        };
        claim::scope(claim::current().sized(Cost::Question, bytes), wait).await.ok_or_else(|| {
            ApiError::full(Refusal {
                resource: "bytes of this server's memory for replies".into(),
                usage: self.queue.held(),
                limit: self.bytes,
                request: bytes,
                retry_after_ms: Some(RETRY_AFTER_MS),
            })
        })
    }

    async fn wait_while_moving(&self, bytes: u64) -> Option<Permit> {
        let (begun, mut turn) = (Instant::now(), std::pin::pin!(self.queue.acquire(bytes)));
        if let std::task::Poll::Ready(permit) = futures::poll!(&mut turn) {
            return Some(permit);
        }
        let end = || (begun.max(*self.moved.lock()) + QUESTION_WAIT).min(begun + LONGEST_WAIT);
        while Instant::now() < end() {
            if let Ok(permit) = timeout_at(end(), &mut turn).await {
                *self.moved.lock() = Instant::now();
                return Some(permit);
            }
        }
        None
    }
}

fn pool(server: &Server, holder: Holder) -> Arc<Pool> {
    let new = |part: u64| Arc::new(Pool::new(server.config.memory_bytes / part));
    let pools = server.state::<OnceLock<[Arc<Pool>; 4]>>();
    pools.get_or_init(|| [8, 8, 16, 16].map(new))[holder as usize].clone()
}

/// Gives its memory back when it is dropped.
pub(crate) struct Holding(Option<(Reservation, Permit, Arc<Pool>)>);

/// Waits for its turn, or refuses with a time to retry. It refuses `what` for good if the server will never have the room.
pub(crate) async fn hold(
    server: &Arc<Server>,
    holder: Holder,
    what: &str,
    bytes: u64,
) -> Result<Holding, ApiError> {
    if bytes < SMALL_BYTES {
        return Ok(Holding(None));
    }
    if holder != Holder::Reply {
        check_fits(server, what, bytes)?;
    }
    let pool = pool(server, holder);
    let permit = pool.turn(holder, bytes).await?;
    // A listener may be part of a question that has its memory, and no build may delay the news of a hang.
    // Nor may it delay a list or a backup.
    let is_urgent = matches!(holder, Holder::Listener | Holder::Reply);
    let reservation = match is_urgent || may_overdraw(server, bytes) {
        true => reserve_now(server, User::Holding, bytes),
        false => reserve_within(server, User::Holding, bytes, QUESTION_WAIT).await?,
    };
    Ok(Holding(Some((reservation, permit, pool))))
}

/// Whether a client's call is waiting for what others hold.
#[cfg(test)]
pub(crate) fn is_awaited_by_client(server: &Server) -> bool {
    pool(server, Holder::Client).queue.has_waiting()
}

impl Holding {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn covers(&self, bytes: u64) -> bool {
        self.0.as_ref().is_some_and(|(reservation, ..)| reservation.bytes() >= bytes)
    }

    /// Whether another call is waiting for the memory that this is a part of.
    pub fn is_awaited(&self) -> bool {
        self.0.as_ref().is_some_and(|(.., pool)| pool.queue.has_waiting())
    }

    pub fn shrunk_to(mut self, bytes: u64) -> Self {
        if let Some((reservation, permit, _)) = &mut self.0 {
            reservation.shrink_to(bytes);
            permit.shrink_to(bytes);
        }
        self
    }

    /// The same bytes, which keep as much of this holding as they need until their last copy is dropped.
    pub fn tie_to(self, bytes: Bytes) -> Bytes {
        let holding = self.shrunk_to(bytes.len() as u64);
        tie(bytes, holding)
    }
}

/// The same bytes, which keep `kept` until their last copy is dropped.
pub(crate) fn tie(bytes: Bytes, kept: impl Send + 'static) -> Bytes {
    struct Tied<T>(Bytes, T);
    impl<T> AsRef<[u8]> for Tied<T> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    Bytes::from_owner(Tied(bytes, kept))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn calls_wait_only_so_long_and_only_so_many_and_a_small_one_passes_them() {
        let (pool, begun) = (Pool::new(64 << 20), Instant::now());
        let _held = pool.turn(Holder::Client, 80 << 20).await.unwrap();
        let refused_after = async |_| {
            assert!(pool.turn(Holder::Client, 80 << 20).await.unwrap_err().is_transient());
            begun.elapsed()
        };
        let small = async {
            tokio::time::sleep(QUESTION_WAIT / 2).await;
            pool.turn(Holder::Client, 1 << 20).now_or_never().unwrap().unwrap();
        };
        let (mut waits, ()) = tokio::join!(join_all((0..=MOST_WAITING).map(refused_after)), small);
        waits.sort();
        assert_eq!(waits, [&[Duration::ZERO][..], &[QUESTION_WAIT; MOST_WAITING]].concat());
    }

    #[tokio::test(start_paused = true)]
    async fn no_call_is_refused_while_its_line_moves() {
        let pool = Pool::new(64 << 20);
        let call = async |_| {
            let _held = pool.turn(Holder::Client, 64 << 20).await.unwrap();
            tokio::time::sleep(QUESTION_WAIT / 3).await;
        };
        join_all((0..20).map(call)).await;
    }
}

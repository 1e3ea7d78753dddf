//! Threads for pieces of work that cannot be interrupted.
//!
//! A lone request has one pool to itself. What starts beside it gets another, so that the system's
//! scheduler shares the cores. In one pool, a short piece would wait for a long one's thread.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuildError};
use ripplecast_net::{FairQueue, Permit, claim};
use ripplecast_schedule::Urgency;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::priority::{self, Going, Threads, lower_priority};

/// Behind the threads that move bytes.
const PRIORITY: i32 = 4;
/// For long work beyond the first pool. A crowd's threads would otherwise leave a quick request, and
/// the threads that move its bytes, a tenth of a core.
pub(crate) const CROWDED_PRIORITY: i32 = 10;

struct Pool {
    threads: Arc<ThreadPool>,
    priority: i32,
    members: Arc<Threads>,
    /// Each piece in it holds a clone. The number is their size.
    pieces: Arc<u8>,
}

impl Pool {
    fn pieces(&self) -> usize {
        Arc::strong_count(&self.pieces) - 1
    }
}

/// A piece's part of a pool, until it is dropped.
pub(crate) struct Seat {
    pub threads: Arc<ThreadPool>,
    /// The pool must be seen to have room before the next piece starts.
    held: (Going, Arc<u8>, Permit),
}

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Pools {
    name: &'static str,
    threads: usize,
    priority: i32,
    /// For so many pieces at once.
    places: usize,
    queue: FairQueue,
    pools: Arc<Mutex<Vec<Pool>>>,
    runtime: Handle,
}

impl Pools {
    pub fn new(
        name: &'static str,
        threads: usize,
        places: usize,
    ) -> Result<Self, ThreadPoolBuildError> {
        Self::with_priority(name, (threads, places), PRIORITY)
    }

    pub fn with_priority(
        name: &'static str,
        (threads, places): (usize, usize),
        priority: i32,
    ) -> Result<Self, ThreadPoolBuildError> {
        let (threads, places) = (threads.max(1), places.max(1));
        let queue = FairQueue::new(places as u64);
        let (pools, runtime) = (Arc::default(), Handle::current());
        let own = Self { name, threads, priority, places, queue, pools, runtime };
        let first = own.new_pool(priority, Urgency::Asked)?;
        own.pools.lock().push(first);
        Ok(own)
    }

    fn new_pool(&self, priority: i32, urgency: Urgency) -> Result<Pool, ThreadPoolBuildError> {
        let (name, members) = (self.name, Threads::new(urgency, self.threads));
        let joined = members.clone();
        let threads = rayon::ThreadPoolBuilder::new()
            .num_threads(self.threads)
            .thread_name(move |index| format!("{name}-{index}"))
            .start_handler(move |_| {
                joined.join();
                lower_priority(priority);
            })
            .panic_handler(move |_| tracing::error!("work on the {name} pool hit a bug"));
        Ok(Pool { threads: Arc::new(threads.build()?), priority, members, pieces: Arc::default() })
    }

    /// Runs `work` in its turn, unless the caller has left by then. The error is its panic.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> std::thread::Result<T> {
        let (sender, result) = oneshot::channel();
        self.spawn(move || {
            if !sender.is_closed() {
                sender.send(catch_unwind(AssertUnwindSafe(work))).ok();
            }
        });
        result.await.expect("the pools run all their work")
    }

    pub fn spawn(&self, work: impl FnOnce() + Send + 'static) {
        let own = self.clone();
        self.queue.enqueue(1, move |place| match priority::may_step_behind() {
            true => _ = own.runtime.clone().spawn(async move { own.spawn_in(place, work) }),
            false => own.spawn_in(place, work),
        });
    }

    /// A place for work that must prepare before it needs a thread.
    pub async fn place(&self) -> Permit {
        self.queue.acquire(1).await
    }

    pub fn spawn_in(&self, place: Permit, work: impl FnOnce() + Send + 'static) {
        let Seat { threads, held } = self.seat_in(place);
        let claim = held.2.claim();
        threads.spawn_fifo(move || {
            let _held = held;
            claim::blocking_scope(claim, work);
        });
    }

    /// Threads for work that borrows from its caller. Any new ones are started by the runtime's, for their priority.
    pub async fn seat(&self) -> Option<Seat> {
        let (own, place) = (self.clone(), self.place().await);
        self.runtime.spawn(async move { own.seat_in(place) }).await.ok()
    }

    fn seat_in(&self, place: Permit) -> Seat {
        let (mut pools, claim) = (self.pools.lock(), place.claim());
        let (size, urgency) = (claim.size(), claim.urgency());
        pools.retain(|pool| pool.pieces() > 0 || !pool.members.are_left_behind());
        let is_peer = |pool: &Pool| pool.members.urgency == urgency;
        let is_alike = |pool: &Pool| {
            is_peer(pool) && *pool.pieces == size && (1..self.places).contains(&pool.pieces())
        };
        let free = pools.iter().position(is_alike);
        let is_crowded = !claim.is_quick() && pools.iter().any(|it| is_peer(it) && it.pieces() > 0);
        let priority = if is_crowded { CROWDED_PRIORITY } else { self.priority };
        let first = pools.iter().position(is_peer);
        let is_idle = |&at: &usize| {
            let pool = &pools[at];
            is_peer(pool) && pool.pieces() == 0 && (Some(at) == first || pool.priority == priority)
        };
        let free = free.or_else(|| (0..pools.len()).find(is_idle));
        // If the system refuses more threads, the piece waits for those that there are.
        let at = free.unwrap_or_else(|| {
            pools.extend(self.new_pool(priority, urgency));
            pools.len() - 1
        });
        let pool = &mut pools[at];
        if let Some(own) = Arc::get_mut(&mut pool.pieces) {
            *own = size;
        }
        let held = (pool.members.begin(claim), pool.pieces.clone(), place);
        Seat { threads: pool.threads.clone(), held }
    }

    /// Ends the spare pools that are idle, and has each thread of the others call `free`.
    pub fn trim(&self, free: fn()) {
        let mut pools = self.pools.lock();
        pools.extract_if(1.., |pool| pool.pieces() == 0).for_each(drop);
        pools.iter().for_each(|pool| pool.threads.spawn_broadcast(move |_| free()));
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_schedule::{Claim, Cost};

    use super::*;

    #[tokio::test]
    async fn work_that_never_ends_holds_up_neither_another_user_nor_its_own_users_quick_work() {
        let (pools, (release, held)) =
            (Pools::new("test", 1, 1).unwrap(), crossbeam_channel::unbounded::<()>());
        let long = |user| Claim::of(user).sized(Cost::Build, 1 << 30);
        for held in std::iter::repeat_n(held, 50) {
            claim::scope(long("ana"), async { pools.spawn(move || _ = held.recv()) }).await;
        }
        for other in [long("bo"), Claim::of("ana")] {
            assert_eq!(claim::scope(other, pools.run(|| 7)).await.unwrap(), 7);
        }
        drop(release);
    }

    #[tokio::test]
    async fn one_request_uses_one_pool() {
        let pools = Pools::new("test", 2, 2).unwrap();
        let pieces = futures::future::join_all((0..500).map(|_| pools.run(|| ())));
        claim::scope(Claim::of("ana"), pieces).await;
        assert_eq!(pools.pools.lock().len(), 1);
    }
}

//! A bounded queue in which questions wait for their turn.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use ripplecast_api::{ApiError, Refusal};
use ripplecast_net::{FairQueue, Permit, claim};
use ripplecast_schedule::Capacity;
use tokio::time::Instant;

use crate::memory::{RETRY_AFTER_MS, Reservation};
use crate::pools::CROWDED_PRIORITY;

/// How many pieces of work of one size may wait. A user with none may always add one.
const LENGTH: usize = 128;
/// How many may run at once, however little memory they take.
const MOST_RUNNING: u64 = 8;
/// A queue stretches to at most so many times its size, for further users.
const MOST_USERS: u64 = 8;

pub(crate) struct Queue {
    name: &'static str,
    /// One permit for each MiB.
    memory: FairQueue,
    /// What any work counts for.
    least_mib: u64,
    activity: Arc<Activity>,
}

#[derive(Default)]
struct Activity {
    running: AtomicUsize,
    last_end: Mutex<Option<Instant>>,
}

/// A place in a queue and the memory that goes with it.
pub(crate) struct Ticket {
    _permit: Permit,
    activity: Arc<Activity>,
    pub threads: usize,
    /// Of its threads, if they are to run behind others.
    pub priority: Option<i32>,
    pub memory: Option<Reservation>,
    /// Whether it is for a share of a question, which must wait for no other.
    pub is_for_share: bool,
}

impl Drop for Ticket {
    fn drop(&mut self) {
        *self.activity.last_end.lock() = Some(Instant::now());
        self.activity.running.fetch_sub(1, Relaxed);
    }
}

impl Queue {
    pub fn new(name: &'static str, memory_bytes: u64) -> Self {
        Self::stretching(name, memory_bytes, 0)
    }

    /// Users who hold less than their share start beside the others, in up to `most_bytes`. One piece of work
    /// counts for no more than half of that, so a second user always starts.
    pub fn stretching(name: &'static str, memory_bytes: u64, most_bytes: u64) -> Self {
        let mut capacity = Capacity::of((memory_bytes >> 20).max(1));
        if most_bytes > 0 {
            capacity.stretched =
                (most_bytes >> 20).clamp(2 * capacity.usual, MOST_USERS * capacity.usual);
        }
        let (memory, least_mib) = (FairQueue::with(capacity), capacity.usual / MOST_RUNNING);
        Self { name, memory, least_mib, activity: Arc::default() }
    }

    /// For work that asks for no memory here.
    pub fn of_places(name: &'static str, places: u64) -> Self {
        let memory = FairQueue::with(Capacity { usual: places, stretched: MOST_USERS * places });
        Self { name, memory, least_mib: 1, activity: Arc::default() }
    }

    /// Work that needs more than all the queue's memory runs alone among its user's of its size.
    pub async fn admit(&self, bytes: u64, threads: usize) -> Result<Ticket, ApiError> {
        if let (1.., waiting @ LENGTH..) = self.memory.waiting() {
            return Err(self.full(waiting));
        }
        let mib = bytes.div_ceil(1 << 20).max(self.least_mib);
        let _permit = self.memory.acquire(mib).await;
        let others = self.activity.running.fetch_add(1, Relaxed);
        Ok(Ticket {
            _permit,
            activity: self.activity.clone(),
            threads,
            priority: (others > 0 && !claim::current().is_quick()).then_some(CROWDED_PRIORITY),
            memory: None,
            is_for_share: false,
        })
    }

    pub fn was_used_within(&self, time: Duration) -> bool {
        let Activity { running, last_end } = &*self.activity;
        running.load(Relaxed) > 0 || last_end.lock().is_some_and(|end| end.elapsed() < time)
    }

    pub fn has_waiting(&self) -> bool {
        self.memory.has_waiting()
    }

    /// The refusal of work that has waited long enough for what is running to end.
    pub fn busy(&self) -> ApiError {
        self.full(self.activity.running.load(Relaxed))
    }

    fn full(&self, places: usize) -> ApiError {
        let (resource, limit) = (self.name.to_owned(), places as u64);
        let retry_after_ms = Some(RETRY_AFTER_MS);
        ApiError::full(Refusal { resource, usage: limit, limit, request: 1, retry_after_ms })
    }
}

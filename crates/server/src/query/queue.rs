//! A bounded queue in which questions wait for memory, in the order in which they came.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ripplecast_api::{ApiError, Refusal};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::memory::Reservation;

/// How many pieces of work may run or wait.
const LENGTH: usize = 128;
/// How many may run at once, however little memory they take.
const MOST_RUNNING: u64 = 8;
pub(super) const RETRY_AFTER_MS: u64 = 1_000;

pub(super) struct Queue {
    name: &'static str,
    places: Arc<Semaphore>,
    /// One permit for each MiB.
    memory: Arc<Semaphore>,
    memory_mib: u64,
    running: Arc<AtomicUsize>,
}

/// A place in a queue and the memory that goes with it.
pub(super) struct Ticket {
    _permits: [OwnedSemaphorePermit; 2],
    running: Arc<AtomicUsize>,
    pub threads: usize,
    pub is_background: bool,
    pub memory: Option<Reservation>,
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.running.fetch_sub(1, Relaxed);
    }
}

impl Queue {
    pub fn new(name: &'static str, memory_bytes: u64) -> Self {
        let (places, memory_mib) = (Arc::new(Semaphore::new(LENGTH)), memory_bytes >> 20);
        let memory = Arc::new(Semaphore::new(memory_mib as usize));
        Self { name, places, memory, memory_mib, running: Arc::default() }
    }

    /// Work that needs more than all the queue's memory runs alone.
    pub async fn admit(&self, bytes: u64, threads: usize) -> Result<Ticket, ApiError> {
        let place = self.places.clone().try_acquire_owned().map_err(|_| self.full(LENGTH))?;
        let mib = bytes.div_ceil(1 << 20).clamp(self.memory_mib / MOST_RUNNING, self.memory_mib);
        let memory = self.memory.clone().acquire_many_owned(mib as u32).await;
        self.running.fetch_add(1, Relaxed);
        let permits = [place, memory.expect("a queue never closes")];
        Ok(Ticket {
            _permits: permits,
            running: self.running.clone(),
            threads,
            is_background: false,
            memory: None,
        })
    }

    pub fn has_waiting(&self) -> bool {
        LENGTH - self.places.available_permits() > self.running.load(Relaxed)
    }

    /// The refusal of work that has waited long enough for what is running to end.
    pub fn busy(&self) -> ApiError {
        self.full(self.running.load(Relaxed))
    }

    fn full(&self, places: usize) -> ApiError {
        let (resource, limit) = (self.name.to_owned(), places as u64);
        let retry_after_ms = Some(RETRY_AFTER_MS);
        ApiError::full(Refusal { resource, usage: limit, limit, request: 1, retry_after_ms })
    }
}

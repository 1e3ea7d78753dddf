//! Writes a rank's file on another thread, so that a spool which blocks does not keep the agent from its ring.
//!
//! A chunk holds a call in a small part of the ring's room for it. So while the spool blocks, the calls wait here.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use ripplecast_trace::{Chunk, ChunkSink, Notes, RankDeclaration, SinkError, TraceHeader};

use crate::events::Store;

/// With more, the agent waits for the spool, and the ring takes the rest.
const MOST_BYTES: usize = 32 << 20;
/// What an entry takes besides its chunk.
const ENTRY_BYTES: usize = 512;
const LOOK_EVERY: Duration = Duration::from_millis(2);

type Write = Box<dyn FnOnce(&dyn Store) -> Result<(), SinkError> + Send>;

#[derive(Default)]
struct Queue {
    waiting: VecDeque<(Write, usize)>,
    /// With the write that is under way.
    bytes: usize,
    /// Nothing is written after one.
    failure: Option<String>,
}

impl Queue {
    fn outcome(&self) -> Result<(), SinkError> {
        self.failure.clone().map_or(Ok(()), |cause| Err(SinkError(cause)))
    }
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    changed: Condvar,
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn write_to(&self, file: &dyn Store) {
        loop {
            let idle = self.changed.wait_while(self.lock(), |queue| queue.waiting.is_empty());
            let next = idle.unwrap_or_else(PoisonError::into_inner).waiting.pop_front();
            let Some((write, bytes)) = next else { continue };
            let (failure, mut queue) = (write(file).err(), self.lock());
            queue.bytes -= bytes;
            queue.failure = failure.map(|error| error.0);
            self.changed.notify_all();
            if queue.failure.is_some() {
                return;
            }
        }
    }
}

pub struct Backlog {
    shared: Arc<Shared>,
    can_wait: Box<dyn Fn() -> bool + Sync>,
}

impl Backlog {
    /// A write is waited for, unless `can_wait` says that the ring needs the agent.
    pub fn start(
        file: Arc<impl Store + Send + 'static>,
        can_wait: impl Fn() -> bool + Sync + 'static,
    ) -> io::Result<Self> {
        let shared = Arc::<Shared>::default();
        let writer = shared.clone();
        std::thread::Builder::new().spawn(move || writer.write_to(&*file))?;
        Ok(Self { shared, can_wait: Box::new(can_wait) })
    }

    fn push(&self, bytes: usize, write: Write) {
        let (bytes, mut queue) = (bytes + ENTRY_BYTES, self.shared.lock());
        queue.waiting.push_back((write, bytes));
        queue.bytes += bytes;
        self.shared.changed.notify_all();
    }

    /// It wakes often, so that a rank can tell an agent that lacks a core from one whose spool blocks.
    fn wait_while(&self, is_due: impl Fn(usize) -> bool) -> Result<(), SinkError> {
        let mut queue = self.shared.lock();
        while queue.bytes > 0 && queue.failure.is_none() && is_due(queue.bytes) {
            let woken = self.shared.changed.wait_timeout(queue, LOOK_EVERY);
            queue = woken.unwrap_or_else(PoisonError::into_inner).0;
        }
        queue.outcome()
    }

    fn add(&self, bytes: usize, write: Write) -> Result<(), SinkError> {
        self.push(bytes, write);
        self.wait_while(|bytes| bytes > MOST_BYTES || (self.can_wait)())
    }

    /// Waits until the file has everything.
    pub fn flush(&self) -> Result<(), SinkError> {
        self.wait_while(|_| true)
    }
}

impl Store for Backlog {
    fn fallback(&self, chunk: Chunk) -> Result<(), SinkError> {
        self.add(chunk.bytes.len(), Box::new(|file| file.fallback(chunk)))
    }
}

impl ChunkSink for Backlog {
    fn begin(&self, _: &TraceHeader) -> Result<(), SinkError> {
        Ok(())
    }

    fn chunk(&self, chunk: Chunk) -> Result<(), SinkError> {
        self.add(chunk.bytes.len(), Box::new(|file| file.chunk(chunk)))
    }

    fn note(&self, notes: &Notes) {
        let notes = notes.clone();
        self.push(0, Box::new(move |file| (file.note(&notes), Ok(())).1));
    }

    fn declare(&self, declaration: RankDeclaration) -> Result<(), SinkError> {
        self.add(0, Box::new(move |file| file.declare(declaration)))
    }
}

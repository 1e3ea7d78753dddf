//! Writes a rank's file on another thread, so that a spool which blocks does not keep the agent from its ring.
//!
//! A chunk holds a call in a small part of the ring's room for it. So while the spool blocks, the calls wait here.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use ripplecast_trace::{Chunk, ChunkSink, Notes, RankDeclaration, SinkError, TraceHeader};

use crate::events::Store;
use crate::process::now;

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
    is_writing: bool,
    /// Whether the agent's own thread is to write the rest.
    is_taken_over: bool,
    /// Nothing is written after one.
    failure: Option<String>,
}

impl Queue {
    fn outcome(&self) -> Result<(), SinkError> {
        self.failure.clone().map_or(Ok(()), |cause| Err(SinkError(cause)))
    }
}

struct Shared {
    file: Arc<dyn Store + Send>,
    writing_since_ns: &'static AtomicU64,
    queue: Mutex<Queue>,
    changed: Condvar,
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_unless(&self, must_wait: impl FnMut(&mut Queue) -> bool) -> MutexGuard<'_, Queue> {
        self.changed.wait_while(self.lock(), must_wait).unwrap_or_else(PoisonError::into_inner)
    }

    /// No other write may be under way.
    fn write_next(&self, mut queue: MutexGuard<Queue>) {
        let Some((write, bytes)) = queue.waiting.pop_front() else { return };
        queue.is_writing = true;
        drop(queue);
        self.writing_since_ns.store(now().0 as u64, Relaxed);
        let failure = write(&*self.file).err().map(|error| error.0);
        self.writing_since_ns.store(0, Relaxed);
        let mut queue = self.lock();
        (queue.bytes, queue.is_writing, queue.failure) = (queue.bytes - bytes, false, failure);
        self.changed.notify_all();
    }
}

pub struct Backlog {
    shared: Arc<Shared>,
    can_wait: Box<dyn Fn() -> bool + Sync>,
}

impl Backlog {
    /// A write is waited for, unless `can_wait` says that the ring needs the agent.
    pub fn start(
        file: Arc<dyn Store + Send>,
        writing_since_ns: &'static AtomicU64,
        can_wait: impl Fn() -> bool + Sync + 'static,
    ) -> io::Result<Self> {
        let (queue, changed) = Default::default();
        let shared = Arc::new(Shared { file, writing_since_ns, queue, changed });
        let writer = shared.clone();
        let is_idle =
            |it: &mut Queue| it.waiting.is_empty() || it.is_taken_over || it.failure.is_some();
        std::thread::Builder::new().spawn(move || {
            loop {
                writer.write_next(writer.lock_unless(is_idle));
            }
        })?;
        Ok(Self { shared, can_wait: Box::new(can_wait) })
    }

    fn push(&self, bytes: usize, write: Write) {
        let (bytes, mut queue) = (bytes + ENTRY_BYTES, self.shared.lock());
        queue.waiting.push_back((write, bytes));
        queue.bytes += bytes;
        self.shared.changed.notify_all();
    }

    fn add(&self, bytes: usize, write: Write) -> Result<(), SinkError> {
        self.push(bytes, write);
        let mut queue = self.shared.lock_unless(|it| it.bytes > MOST_BYTES && it.failure.is_none());
        while queue.bytes > 0 && queue.failure.is_none() && (self.can_wait)() {
            let woken = self.shared.changed.wait_timeout(queue, LOOK_EVERY);
            queue = woken.unwrap_or_else(PoisonError::into_inner).0;
        }
        queue.outcome()
    }

    /// Writes the rest on this thread, by whose state a rank tells the lack of a core from a spool that blocks.
    pub fn finish(&self) -> Result<(), SinkError> {
        self.shared.lock().is_taken_over = true;
        loop {
            let queue = self.shared.lock_unless(|it| it.is_writing);
            if queue.waiting.is_empty() || queue.failure.is_some() {
                return queue.outcome();
            }
            self.shared.write_next(queue);
        }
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

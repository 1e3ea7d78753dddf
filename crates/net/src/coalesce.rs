//! Lets many callers share one piece of work, such as a question to the whole cluster.
//!
//! A caller gets only the outcome of work that began after it called.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tokio::sync::Mutex;

pub struct Coalescer<T> {
    begun: AtomicU64,
    /// The number and outcome of the latest work that ended. Locked while work is going.
    latest: Mutex<Option<(u64, T)>>,
}

impl<T> Default for Coalescer<T> {
    fn default() -> Self {
        Self { begun: AtomicU64::new(0), latest: Mutex::new(None) }
    }
}

impl<T: Clone> Coalescer<T> {
    /// The outcome of `work`, or of another caller's.
    pub async fn run(&self, work: impl Future<Output = T>) -> T {
        self.run_after(std::future::ready(()), work).await
    }

    /// The same, where work waits for its `turn` first. Those who call meanwhile share it.
    pub async fn run_after(&self, turn: impl Future, work: impl Future<Output = T>) -> T {
        let begun_before = self.begun.load(SeqCst);
        let mut latest = self.latest.lock().await;
        if let Some((_, outcome)) = latest.as_ref().filter(|it| it.0 > begun_before) {
            return outcome.clone();
        }
        turn.await;
        let number = self.begun.fetch_add(1, SeqCst) + 1;
        latest.insert((number, work.await)).1.clone()
    }
}

//! Makes servers' calls wait for the leader's spare time, so that its heartbeats do not wait for them.
//!
//! All share one thread, which runs whatever is ready in the order of arrival. A call that waits here is not ready.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::node::PROMPT;

/// So many calls go on each time that the thread has done its other work. Fewer would share fewer commits.
const CALLS_PER_ROUND: usize = 8;
/// A thread that takes longer to come back from a yield has more to do.
const QUICK_ROUND: Duration = Duration::from_millis(5);
/// A call that waits so long for its turn shows that the thread has more calls than it can take.
const CROWDED_WAIT: Duration = Duration::from_millis(50);
/// The line moves at least this often.
const LONGEST_TURN: Duration = Duration::from_millis(200);

pub(crate) struct Line {
    turns: Semaphore,
    last_wait: Mutex<Duration>,
    crowded: Notify,
}

impl Default for Line {
    fn default() -> Self {
        Self {
            turns: Semaphore::new(CALLS_PER_ROUND),
            last_wait: Mutex::default(),
            crowded: Notify::new(),
        }
    }
}

impl Line {
    pub(super) async fn wait(&self) {
        let arrived = Instant::now();
        let _turn = self.turns.acquire().await;
        let begun = Instant::now();
        *self.last_wait.lock() = begun - arrived;
        if begun - arrived > CROWDED_WAIT {
            self.crowded.notify_one();
        }
        loop {
            let yielded = Instant::now();
            yield_now().await;
            if yielded.elapsed() < QUICK_ROUND || begun.elapsed() > LONGEST_TURN {
                return;
            }
        }
    }

    pub async fn crowded(&self) {
        self.crowded.notified().await;
    }

    pub(super) fn is_long(&self) -> bool {
        self.turns.available_permits() == 0 && *self.last_wait.lock() > PROMPT
    }
}

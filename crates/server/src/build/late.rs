//! Tells which of several like calls are late, by comparing them with each other.
//!
//! None is late until half have replied. So a cluster that is busy all over hedges nothing.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// A call is late after this many times what the quicker half took.
const FACTOR: u32 = 3;

pub(super) struct Lateness {
    begun: Instant,
    least: Duration,
    /// How many must reply yet, and when the last of them did.
    half: watch::Sender<(usize, Instant)>,
}

impl Lateness {
    /// For `count` calls that begin now, of which none is late before `least`.
    pub fn new(count: usize, least: Duration) -> Self {
        let begun = Instant::now();
        Self { begun, least, half: watch::Sender::new((count.div_ceil(2), begun)) }
    }

    pub fn note_reply(&self) {
        self.half.send_if_modified(|half| {
            let was_lacking = half.0;
            if was_lacking > 0 {
                *half = (was_lacking - 1, Instant::now());
            }
            was_lacking == 1
        });
    }

    /// Resolves once those that have not replied are late.
    pub async fn passed(&self) {
        let mut half = self.half.subscribe();
        let at = half.wait_for(|half| half.0 == 0).await.expect("it has the sender").1;
        sleep_until(self.begun + self.least.max((at - self.begun) * FACTOR)).await;
    }
}

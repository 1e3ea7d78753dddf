//! Tells which of several like calls are late, by comparing them with each other.
//!
//! None is late until half have replied. So a cluster that is busy all over hedges nothing.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// A call is late after this many times what the quicker half took.
const FACTOR: u32 = 3;
/// Faults hit one or two machines at a time. If more calls are late, hedging would only add load.
const MAX_HEDGES: u32 = 2;

pub(super) struct Lateness {
    begun: Instant,
    least: Duration,
    /// How many must reply yet, and when the last of them did.
    half: watch::Sender<(usize, Instant)>,
    hedges: AtomicU32,
}

impl Lateness {
    /// For `count` calls that begin now, of which none is late before `least`.
    pub fn new(count: usize, least: Duration) -> Self {
        let begun = Instant::now();
        let half = watch::Sender::new((count.div_ceil(2), begun));
        Self { begun, least, half, hedges: 0.into() }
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

    /// The same, but only for the first few that wait for it.
    pub async fn may_hedge(&self) {
        self.passed().await;
        if self.hedges.fetch_add(1, Relaxed) >= MAX_HEDGES {
            std::future::pending::<()>().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn nothing_is_hedged_until_half_have_replied_and_then_only_two_calls() {
        let lateness = Lateness::new(8, Duration::ZERO);
        (0..3).for_each(|_| lateness.note_reply());
        assert!(lateness.may_hedge().now_or_never().is_none());
        lateness.note_reply();
        lateness.passed().await;
        lateness.may_hedge().await;
        lateness.may_hedge().await;
        let third = tokio::time::timeout(Duration::from_millis(20), lateness.may_hedge());
        assert!(third.await.is_err());
    }
}

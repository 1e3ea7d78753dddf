//! How far the leader distrusts its own probes.
//!
//! Machines fail one or two at a time. When many fall silent together, the likelier cause is the
//! leader's own core or link, or a busy network, and marking them down would only add to the load.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

const TRUSTED_MACHINES: usize = 2;
const DELAY_PER_MACHINE: Duration = Duration::from_secs(1);
/// Jobs wait for a verdict, so one comes in the end, however many machines are silent.
const MAX_DELAY: Duration = Duration::from_secs(30);

/// When each machine last missed a probe.
#[derive(Default)]
pub(super) struct Suspicion(BTreeMap<String, Instant>);

impl Suspicion {
    pub fn note_miss(&mut self, machine: &str, now: Instant) {
        self.0.insert(machine.to_owned(), now);
    }

    /// Whether so few of `machines` are silent that the leader's own core and link must be well.
    pub fn is_minor(&mut self, now: Instant, machines: usize) -> bool {
        self.delay(now).is_zero() || self.0.len() <= machines / 4
    }

    /// How much longer than usual a server must stay silent to be marked down.
    pub fn delay(&mut self, now: Instant) -> Duration {
        self.0.retain(|_, missed| now - *missed < MAX_DELAY);
        MAX_DELAY.min(DELAY_PER_MACHINE * self.0.len().saturating_sub(TRUSTED_MACHINES) as u32)
    }
}

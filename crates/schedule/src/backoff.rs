//! Pauses between tries, which double up to a limit.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first: Duration,
    longest: Duration,
    tries: u32,
}

impl Backoff {
    pub const fn from_millis(first_ms: u64, longest_ms: u64) -> Self {
        let first = Duration::from_millis(first_ms);
        Self { first, longest: Duration::from_millis(longest_ms), tries: 0 }
    }

    /// The pause that follows this many earlier ones.
    pub fn after(&self, pauses: u32) -> Duration {
        self.first.saturating_mul(1 << pauses.min(31)).min(self.longest)
    }

    pub fn next_pause(&mut self) -> Duration {
        let pause = self.after(self.tries);
        self.tries = self.tries.saturating_add(1);
        pause
    }
}

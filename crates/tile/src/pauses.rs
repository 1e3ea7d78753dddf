//! How much the times of a job depend on the poll at which each of its waits ends.

use serde::{Deserialize, Serialize};

/// What a trace shows of the pauses between its polls. Each figure is the most of any rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pauses {
    /// The polls that succeeded, whether or not they followed a pause.
    pub successes: u64,
    /// The sum of the pauses that they followed. The rank overslept by no more.
    pub last_ns: i64,
    /// Those that ended a loop which backs off, and so would pause longer in a longer wait.
    pub backing_off: u64,
}

impl Pauses {
    pub fn merge(&mut self, other: Self) {
        self.successes = self.successes.max(other.successes);
        self.last_ns = self.last_ns.max(other.last_ns);
        self.backing_off = self.backing_off.max(other.backing_off);
    }

    /// The pauses of a tight loop grow now and then too, by chance.
    pub fn backs_off(&self) -> bool {
        self.backing_off > self.successes / 32
    }
}

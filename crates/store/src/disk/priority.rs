//! Lets the Raft log's writes go before bulk writes to the same device.
//!
//! The kernel gives no thread's fsync precedence over what others have queued. So once one of the
//! log's is slow, no bulk write starts until it has ended, and the device's queue drains.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// A write that takes less than this holds nobody up.
const SLOW: Duration = Duration::from_millis(10);
/// A write that takes longer than this is not slow for the others' sake.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Priority {
    /// When each urgent write that is under way began.
    urgent: Mutex<Vec<Instant>>,
    ended: Condvar,
}

impl Priority {
    pub(super) fn urgently<T>(&self, write: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.urgent.lock().push(began);
        let written = write();
        self.urgent.lock().retain(|&other| other != began);
        self.ended.notify_all();
        written
    }

    /// Waits for one urgent write at most, so that bulk writes never starve.
    pub(super) fn give_way(&self) {
        let mut urgent = self.urgent.lock();
        if let Some(&began) = urgent.first().filter(|began| began.elapsed() > SLOW) {
            let is_going = |urgent: &mut Vec<Instant>| urgent.contains(&began);
            self.ended.wait_while_until(&mut urgent, is_going, began + LONGEST_WAIT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bulk_write_waits_for_a_slow_urgent_one_but_not_for_a_stuck_one() {
        let (priority, order) = (Priority::default(), Mutex::new(Vec::new()));
        std::thread::scope(|scope| {
            priority.urgently(|| {
                std::thread::sleep(2 * SLOW);
                scope.spawn(|| (priority.give_way(), order.lock().push("bulk")));
                std::thread::sleep(5 * SLOW);
                order.lock().push("urgent");
            });
        });
        assert_eq!(*order.lock(), ["urgent", "bulk"]);
        priority.urgently(|| (std::thread::sleep(2 * SLOW), priority.give_way()));
    }
}

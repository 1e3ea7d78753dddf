//! How a partition's thread shares its core.
//!
//! One that mostly waits for frames pays for each time that it is put behind other threads, and on
//! a crowded machine a yield or a low priority does that thousands of times in a row.

use std::time::{Duration, Instant};

use ripplecast_api::Effort;

/// Waking a thread takes about this long, so it is worth looking for a frame this long first.
const SPIN: Duration = Duration::from_micros(50);
/// A yield that takes this long has given the core to a thread that keeps it.
const LOST_CORE: Duration = Duration::from_millis(1);
/// The thread then does not spin for this many times as long.
const SPIN_BACKOFF: u32 = 100;
/// A thread is busy once it has worked this long, unless it has waited four times as long.
const BUSY_NS: i64 = 50_000_000;

pub(crate) const PRIORITY: i32 = 8;

pub(super) struct Manners {
    next_spin: Instant,
    has_stepped_back: bool,
}

impl Manners {
    pub fn new() -> Self {
        Self { next_spin: Instant::now(), has_stepped_back: false }
    }

    /// Whether mail comes so soon that sleeping for it would take longer.
    pub fn spin(&mut self, mut has_mail: impl FnMut() -> bool) -> bool {
        let since = Instant::now();
        while since >= self.next_spin && !has_mail() && since.elapsed() < SPIN {
            std::thread::yield_now();
        }
        let took = since.elapsed();
        if took > LOST_CORE {
            self.next_spin = since + took * SPIN_BACKOFF;
        }
        has_mail()
    }

    /// Puts a busy thread below the compute pool, so that queries stay quick while a run is going.
    pub fn step_back_if_busy(&mut self, effort: &Effort) {
        if effort.work_ns.0 > BUSY_NS.max(effort.waiting_ns.0 / 4) {
            self.step_back();
        }
    }

    pub fn step_back(&mut self) {
        if !std::mem::replace(&mut self.has_stepped_back, true) {
            crate::priority::lower_priority(PRIORITY);
        }
    }
}

#[cfg(test)]
mod tests {
    use ripplecast_trace::Nanos;

    use super::*;

    #[test]
    fn a_thread_that_lost_its_core_stops_spinning_and_only_a_busy_one_steps_back() {
        let (mut manners, mut looks) = (Manners::new(), 0);
        manners.spin(|| (std::thread::sleep(100 * LOST_CORE), false).1);
        manners.spin(|| (looks += 1, false).1);
        assert_eq!(looks, 1);
        for (waiting_ns, steps_back) in [(10 * BUSY_NS, false), (BUSY_NS, true)] {
            let (work_ns, waiting_ns) = (Nanos(2 * BUSY_NS), Nanos(waiting_ns));
            manners.step_back_if_busy(&Effort { work_ns, waiting_ns, ..Effort::default() });
            assert_eq!(manners.has_stepped_back, steps_back);
        }
    }
}

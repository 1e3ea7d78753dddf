//! Reads the main thread's instructions and cycles, which tell more work from a slower core.

use ripplecast_trace::{Nanos, Work};

use crate::perf::{self, Counter};

const READ_EVERY: Nanos = Nanos(50_000_000);

pub struct WorkMeter {
    counters: [Counter; 2],
    last: (Nanos, [(u64, u64); 2]),
}

impl WorkMeter {
    /// None if the machine does not let a user count them.
    pub fn start(thread: u32, now: Nanos) -> Option<Self> {
        Self::of([perf::INSTRUCTIONS, perf::CYCLES], thread, now)
    }

    fn of(events: [perf::Event; 2], thread: u32, now: Nanos) -> Option<Self> {
        let counters = [Counter::open(events[0], thread)?, Counter::open(events[1], thread)?];
        Some(Self { counters, last: (now, Default::default()) })
    }

    /// Now and then, the work since the last time. None also if the program's own counters displaced these.
    pub fn read(&mut self, now: Nanos) -> Option<Work> {
        let over_ns = Some(now - self.last.0).filter(|&span| span >= READ_EVERY)?;
        let counts = [self.counters[0].read()?, self.counters[1].read()?];
        let (_, before) = std::mem::replace(&mut self.last, (now, counts));
        let [instructions, cycles] = [0, 1].map(|at| {
            counts[at].0.checked_sub(before[at].0).filter(|_| counts[at].1 == before[at].1)
        });
        Some(Work { over_ns, instructions: instructions?, cycles: cycles? })
    }
}

#[test]
fn counters_that_a_machine_lacks_are_absent_and_others_count_from_reading_to_reading() {
    assert!(WorkMeter::of([perf::TASK_CLOCK, (1, u64::MAX)], 0, Nanos(0)).is_none());
    // The thread's clock stands in for both, where the host allows any event.
    let Some(mut meter) = WorkMeter::of([perf::TASK_CLOCK; 2], 0, Nanos(0)) else {
        return eprintln!("skipped: this host allows no performance events");
    };
    assert_eq!(meter.read(Nanos(1)), None);
    let [first, second] = [1, 3].map(|turn| meter.read(Nanos(turn * READ_EVERY.0)).unwrap());
    assert!(first.instructions > 0 && second.over_ns.0 == 2 * first.over_ns.0);
    assert_eq!(first.cycles + second.cycles, meter.last.1[1].0);
}

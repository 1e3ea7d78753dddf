//! Reads the system's counts of time for this process, its threads and its machine.

use std::fs::read_to_string;
use std::hint::black_box;
use std::path::PathBuf;
use std::time::Duration;

use ripplecast_api::ActivitySample;
use rustix::time::{ClockId, clock_gettime};

use crate::start::{CONTROL_THREAD, IO_THREAD};

pub(super) struct Counters {
    /// The `schedstat` files of the threads that move bytes.
    io_threads: Vec<PathBuf>,
}

impl Counters {
    pub fn new() -> Self {
        let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let is_io = |thread: &PathBuf| {
            let name = read_to_string(thread.join("comm")).unwrap_or_default();
            [IO_THREAD, CONTROL_THREAD].contains(&name.trim_end())
        };
        let io_threads = threads.map(|thread| thread.path()).filter(is_io);
        Self { io_threads: io_threads.map(|thread| thread.join("schedstat")).collect() }
    }

    /// A sample with only its times set.
    pub fn read(&self) -> ActivitySample {
        let field = |line: &str, at: usize| -> u64 {
            line.split_whitespace().nth(at).and_then(|word| word.parse().ok()).unwrap_or(0)
        };
        let machine = read_to_string("/proc/stat").unwrap_or_default();
        let tick_ns = 1_000_000_000 / rustix::param::clock_ticks_per_second();
        let machine_ns = |fields: &[usize]| -> u64 {
            fields.iter().map(|&at| field(&machine, at) * tick_ns).sum()
        };
        let thread_ns = |path| field(&read_to_string(path).unwrap_or_default(), 0);
        ActivitySample {
            io_cpu_ns: self.io_threads.iter().map(thread_ns).sum(),
            cpu_ns: clock_ns(ClockId::ProcessCPUTime),
            machine_busy_ns: machine_ns(&[1, 2, 3, 6, 7]),
            machine_disk_ns: machine_ns(&[5]),
            machine_stolen_ns: machine_ns(&[8]),
            ..ActivitySample::default()
        }
    }
}

fn clock_ns(clock: ClockId) -> u64 {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default().as_nanos() as u64
}

/// The CPU time of hashing a mebibyte, at its best.
pub(super) fn probe_ns() -> u64 {
    let bytes = vec![1; 1 << 20];
    let once = |_| {
        let before = clock_ns(ClockId::ThreadCPUTime);
        black_box(blake3::hash(black_box(&bytes)));
        clock_ns(ClockId::ThreadCPUTime) - before
    };
    (0..3).map(once).min().unwrap_or(0)
}

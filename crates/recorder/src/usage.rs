//! What the kernel has counted for a thread, read around long calls and long stretches of compute.
//!
//! A reading is taken at the first start or end of a call after each multiple of [`READ_EVERY_NS`]. So every
//! event of that length has one at its very end, and one shortly before its start. And a host's
//! ranks take theirs together, where each in turn would hold all the others up.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::aside::aside;
use crate::clock::Clock;
use crate::wire::{LEAST_LOST_NS, LONG_STRETCH_NS, READ_EVERY_NS, Usage, record};
use crate::{session, sys};

pub struct Meter {
    pub due_ns: u64,
    /// The thread's totals at the last reading.
    last: Option<Usage>,
    /// Totals that were read early, for a reading that may follow at once.
    ahead: Option<Usage>,
    schedstat: Option<File>,
}

impl Meter {
    pub const fn new() -> Self {
        Self { due_ns: 0, last: None, ahead: None, schedstat: None }
    }

    /// Tells the agent what has changed, unless the thread has simply been running for a short while. Returns when
    /// the reading began and ended.
    #[cold]
    pub fn read(&mut self, thread: u32, clock: &mut Clock, now_ns: u64) -> [u64; 2] {
        let (change, times) = self.change(clock, now_ns);
        if let Some(change) = change
            && (change.off_cpu_ns() + change.faulting_ns() >= LEAST_LOST_NS
                || change.wall_ns >= LONG_STRETCH_NS)
        {
            session::write(record::USAGE, thread, &[&times[..1], &change.words()].concat());
        }
        times
    }

    pub fn read_ahead(&mut self, now_ns: u64) {
        self.ahead = Some(self.totals(now_ns));
    }

    /// Takes a reading. Returns what has changed since the last, and when it began and ended. One
    /// that was interrupted or came too early is taken again, since its counts and its time are not of one moment.
    pub fn change(&mut self, clock: &mut Clock, now_ns: u64) -> (Option<Usage>, [u64; 2]) {
        const TRIES: usize = 4;
        if self.last.is_none() {
            self.schedstat = open_schedstat();
        }
        let (mut now, mut after_ns) =
            (self.ahead.take().unwrap_or_else(|| self.totals(now_ns)), clock.now_ns());
        for _ in 1..TRIES {
            if after_ns - now.wall_ns >= LEAST_LOST_NS / 2 {
                (now, after_ns) = (self.totals(after_ns), clock.now_ns());
            }
        }
        self.due_ns = (now.wall_ns + 1).next_multiple_of(READ_EVERY_NS);
        let since = |last: Usage| {
            let (now, last) = (now.words(), last.words());
            Usage::from(std::array::from_fn(|at| now[at].saturating_sub(last[at])))
        };
        (self.last.replace(now).map(since), [now.wall_ns, after_ns])
    }

    fn totals(&self, now_ns: u64) -> Usage {
        const RUSAGE_THREAD: i32 = 1;
        let (cpu_ns, mut counts) = (sys::thread_cpu_ns(), [0; 18]);
        // SAFETY: the array has the layout of an rusage.
        unsafe { sys::getrusage(RUSAGE_THREAD, &mut counts) };
        let [_, _, seconds, micros, _, _, _, _, minor_faults, major_faults, ..] = counts;
        let [.., read, written, _, _, _, sleeps, preemptions] = counts;
        let queued_ns = match self.last {
            // It has not left its core, so it has not queued for one.
            Some(last) if (last.sleeps, last.preemptions) == (sleeps, preemptions) => {
                last.queued_ns
            }
            _ => self.schedstat.as_ref().and_then(queued_ns).unwrap_or(0),
        };
        Usage {
            wall_ns: now_ns,
            cpu_ns,
            kernel_ns: seconds * 1_000_000_000 + micros * 1_000,
            queued_ns,
            sleeps,
            preemptions,
            minor_faults,
            major_faults,
            blocks: read + written,
        }
    }
}

/// Opening the file takes ten times as long as reading it, so it stays open. If the program closes
/// it and the number is used again, a read at an offset changes nothing.
fn open_schedstat() -> Option<File> {
    /// A thread's file is never closed, so a program that keeps making threads gets no more.
    const MAX_FILES: u64 = 8;
    static OPENED: AtomicU64 = AtomicU64::new(0);
    let allowed = OPENED.fetch_add(1, Relaxed) < MAX_FILES;
    allowed.then(|| aside(|| File::open("/proc/thread-self/schedstat").ok()))??
}

/// How long the thread has been runnable without running.
fn queued_ns(schedstat: &File) -> Option<u64> {
    let mut text = [0; 80];
    let length = schedstat.read_at(&mut text, 0).ok()?;
    str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()
}

//! The interrupts of a timer that runs while a thread is on a core.
//!
//! Most hosts hide those that find the thread in the kernel. Each tick has the timer's count, so the hidden
//! ones are known by their absence, and the thread's counts of calls and faults say what they were for.

use std::fs::File;

use ripplecast_trace::Nanos;

use crate::perf::{self, Records};
use crate::sampler::State;
use crate::threads::schedstat;
use crate::watch;
use crate::wire::READ_EVERY_NS;

/// Enough for the frames of a language's runtime above the program's own.
const STACK_BYTES: usize = 8 << 10;
const RING_PAGES: usize = 64;
/// Only so many hidden ticks in a row are made up for, which is a minute.
const MOST_HIDDEN: u64 = 6000;

pub struct Tick<'a> {
    pub at: Nanos,
    /// The time that it stands for, with its share of the thread's waits for a core.
    pub weight: Nanos,
    pub state: State<'a>,
    /// The times of those before it that the kernel hid, and whether those were in file calls.
    pub hidden: Vec<Nanos>,
    pub were_for_files: bool,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    cpu_ns: u64,
    queued_ns: u64,
    /// Calls that write, and the pages that were read or written. Each takes about as long as a fault.
    file_work: u64,
    /// Calls that only read, and the most of those that the recorder's library can have made.
    reads: u64,
    own_reads: u64,
    faults: u64,
}

pub struct Ticks {
    records: Records,
    pub period: Nanos,
    hides_kernel: bool,
    /// The last tick's time and count, unless ticks have been lost since.
    last: Option<(Nanos, u64)>,
    /// The thread's `schedstat`, `io` and `stat`.
    files: [Option<File>; 3],
    /// At the last reading, and at the one before the last tick.
    counts: [Counts; 2],
}

impl Ticks {
    pub fn open(process: u32, thread: u32, period: Nanos) -> Option<Self> {
        let timer = |hides_kernel| {
            let timer = perf::open_ticks(thread, period.0 as u64, STACK_BYTES, hides_kernel)?;
            Some((Records::of(timer, RING_PAGES)?, hides_kernel))
        };
        let (records, hides_kernel) = timer(false).or_else(|| timer(true))?;
        let files = ["schedstat", "io", "stat"]
            .map(|name| File::open(format!("/proc/{process}/task/{thread}/{name}")).ok());
        let (last, counts) = (Some((crate::process::now(), 0)), Default::default());
        let mut ticks = Self { records, period, hides_kernel, last, files, counts };
        ticks.counts = [ticks.counts(); 2];
        Some(ticks)
    }

    fn counts(&self) -> Counts {
        let [times, io, stat] = self.files.each_ref().map(Option::as_ref);
        let [cpu_ns, queued_ns] = times.and_then(schedstat).unwrap_or_default();
        let mut counts = Counts { cpu_ns, queued_ns, ..Counts::default() };
        if self.hides_kernel {
            let mut buffer = [0; 512];
            let [read, written, reads, writes] = io.map(watch::io_counts).unwrap_or_default();
            (counts.file_work, counts.reads) = ((read + written) / 4096 + writes, reads);
            counts.own_reads = crate::process::now().0 as u64 / READ_EVERY_NS;
            counts.faults = watch::field(watch::read(stat, &mut buffer), 10).unwrap_or(0) as u64;
        }
        counts
    }

    /// To be called just after a reading.
    pub fn set_period(&mut self, period: Nanos) {
        if period != self.period && self.records.set_period(period.0 as u64) {
            (self.period, self.last) = (period, None);
        }
    }

    /// The thread's time on a core or waiting for one, as of the last reading.
    pub fn runnable(&self) -> Nanos {
        crate::rank::time(self.counts[0].cpu_ns.saturating_add(self.counts[0].queued_ns))
    }

    /// Gives `take` the ticks since the last call.
    pub fn read(&mut self, mut take: impl FnMut(Tick)) {
        let (now, [before, before_tick]) = (self.counts(), self.counts);
        let since = |of: fn(&Counts) -> u64, earlier| of(&now).saturating_sub(of(earlier));
        let cpu_ns = since(|it| it.cpu_ns, &before).max(self.period.0 as u64);
        let stretch = 1. + since(|it| it.queued_ns, &before) as f64 / cpu_ns as f64;
        let weight = Nanos((self.period.0 as f64 * stretch) as i64);
        let of_late = |of| since(of, &before_tick);
        let reads = of_late(|it| it.reads).saturating_sub(of_late(|it| it.own_reads) + 1);
        let were_for_files = of_late(|it| it.file_work) + reads > of_late(|it| it.faults) + 1;
        self.counts[0] = now;
        self.records.take(|kind, words| {
            let (perf::SAMPLE, [at, count, state @ ..]) = (kind, words) else {
                self.last = None;
                return;
            };
            let (at, mut hidden) = (crate::rank::time(*at), Vec::new());
            if let Some((last, counted)) = self.last.replace((at, *count))
                && self.hides_kernel
            {
                let period_ns = self.period.0 as u64;
                let periods = (count.saturating_sub(counted) + period_ns / 2) / period_ns;
                let time = |passed| last + Nanos((at - last).0 / periods as i64 * passed);
                hidden.extend((1..periods.min(MOST_HIDDEN) as i64).map(time));
            }
            self.counts[1] = before;
            if let Some(state) = State::of_sample(state, None) {
                take(Tick { at, weight, state, hidden, were_for_files });
            }
        });
    }
}

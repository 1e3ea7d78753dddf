//! The interrupts of a timer that runs while a thread is on a core.
//!
//! Most hosts hide those that find the thread in the kernel. Each tick has the timer's count, so the hidden
//! ones are known by their absence, and the thread's counts of calls and faults say what they were for.

use std::fs::File;

use ripplecast_trace::Nanos;

use crate::perf::{self, Records};
use crate::sampler::{Mapping, State};
use crate::threads::schedstat;
use crate::watch;
use crate::wire::READ_EVERY_NS;

/// Enough for the frames of a language's runtime above the program's own, with the buffer of 8 KiB that
/// the C library has there for an unbuffered stream.
const STACK_BYTES: usize = 12 << 10;
const RING_PAGES: usize = 64;
/// Only so many hidden ticks in a row are made up for, which is a minute.
const MOST_HIDDEN: u64 = 6000;
/// The kernel's time is that of file calls only if those have done so many times the work of page faults.
const FILE_WORK_A_FAULT: u64 = 8;

pub struct Tick {
    pub at: Nanos,
    pub state: State<'static>,
    /// The times of those before it that the kernel hid or lost.
    pub unseen: Vec<Nanos>,
    pub were_lost: bool,
}

pub enum Event {
    Tick(Tick),
    Mapped(Mapping),
}

/// What a thread has done since the last reading.
pub struct Reading {
    pub events: Vec<Event>,
    /// The time that a tick stands for, with its share of the thread's waits for a core.
    pub weight: Nanos,
    /// Whether the ticks that the kernel hid were in file calls.
    pub were_for_files: bool,
    pub file_pages: u64,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    cpu_ns: u64,
    queued_ns: u64,
    /// The pages that were read or written, and calls that write. Each takes about as long as a fault.
    file_pages: u64,
    writes: u64,
    /// Calls that only read, and the most of those that the recorder's library can have made.
    reads: u64,
    own_reads: u64,
    faults: u64,
}

pub struct Ticks {
    records: Records,
    pub period: Nanos,
    hides_kernel: bool,
    /// The last tick's time and count, unless the period has changed since, and whether ticks have been lost.
    last: Option<(Nanos, u64)>,
    has_lost: bool,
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
        let mut ticks =
            Self { records, period, hides_kernel, last, has_lost: false, files, counts };
        ticks.counts = [ticks.counts(); 2];
        Some(ticks)
    }

    fn counts(&self) -> Counts {
        let [times, io, stat] = self.files.each_ref().map(Option::as_ref);
        let [cpu_ns, queued_ns] = times.and_then(schedstat).unwrap_or_default();
        let mut counts = Counts { cpu_ns, queued_ns, ..Counts::default() };
        let [read, written, reads, writes] = io.map(watch::io_counts).unwrap_or_default();
        (counts.file_pages, counts.writes, counts.reads) = ((read + written) / 4096, writes, reads);
        if self.hides_kernel {
            let mut buffer = [0; 512];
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

    /// The thread's time on a core, as of the last reading.
    pub fn cpu_ns(&self) -> u64 {
        self.counts[0].cpu_ns
    }

    pub fn read(&mut self) -> Reading {
        let (now, [before, before_tick]) = (self.counts(), self.counts);
        let since = |of: fn(&Counts) -> u64, earlier| of(&now).saturating_sub(of(earlier));
        let cpu_ns = since(|it| it.cpu_ns, &before).max(self.period.0 as u64);
        let stretch = 1. + since(|it| it.queued_ns, &before) as f64 / cpu_ns as f64;
        let weight = Nanos((self.period.0 as f64 * stretch) as i64);
        let of_late = |of| since(of, &before_tick);
        let reads = of_late(|it| it.reads).saturating_sub(of_late(|it| it.own_reads) + 1);
        let file_work = of_late(|it| it.file_pages) + of_late(|it| it.writes) + reads;
        let were_for_files = file_work > FILE_WORK_A_FAULT * of_late(|it| it.faults) + 1;
        let (file_pages, mut events) = (since(|it| it.file_pages, &before), Vec::new());
        self.counts[0] = now;
        self.records.take(|kind, words| match (kind, words) {
            (perf::SAMPLE, [at, count, state @ ..]) => {
                let (at, mut unseen) = (crate::rank::time(*at), Vec::new());
                let were_lost = std::mem::take(&mut self.has_lost) || !self.hides_kernel;
                if let Some((last, counted)) = self.last.replace((at, *count)) {
                    let period_ns = self.period.0 as u64;
                    let periods = (count.saturating_sub(counted) + period_ns / 2) / period_ns;
                    let time = |passed| last + Nanos((at - last).0 / periods as i64 * passed);
                    unseen.extend((1..periods.min(MOST_HIDDEN) as i64).map(time));
                }
                self.counts[1] = before;
                let tick = |state| Event::Tick(Tick { at, state, unseen, were_lost });
                events.extend(State::of_sample(state, None).map(tick));
            }
            (perf::MMAP, &[_, start, bytes, offset, ref path @ ..]) => {
                let (range, path) = (start..start.saturating_add(bytes), crate::rank::text(path));
                events.push(Event::Mapped(Mapping { range, offset, path }));
            }
            _ => self.has_lost = true,
        });
        Reading { events, weight, were_for_files, file_pages }
    }
}

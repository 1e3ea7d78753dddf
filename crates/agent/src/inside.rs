//! Gathers what a rank's chunks say [beside its calls](ripplecast_trace::inside).

use std::fs::File;
use std::sync::atomic::Ordering::Relaxed;

use ripplecast_trace::inside::{Inside, ProcessStart};
use ripplecast_trace::setup::{SHORT_OF_CORES, UNCOUNTED_THREADS, UNSAMPLED};
use ripplecast_trace::{Nanos, RankWriter};

use crate::process::{now, time_since_boot};
use crate::profiler::Profiler;
use crate::rank::{Hello, time};
use crate::threads::{Threads, schedstat};
use crate::watch;
use crate::wire::Ring;

/// The unit of a process's start in /proc.
const TICK_NS: i64 = 10_000_000;

/// How the rank's process came to `MPI_Init`, in which it must be. It has no time in that call yet.
pub fn process_start(ring: &Ring) -> Option<ProcessStart> {
    let process = ring.process.load(Relaxed);
    let open = |name| File::open(format!("/proc/{process}/{name}")).ok();
    let ticks = watch::field(watch::read(open("stat").as_ref(), &mut [0; 1024]), 22)?;
    let started = Nanos(ticks as i64 * TICK_NS) + now() - time_since_boot();
    let [loaded, entered] = [&ring.loaded_ns, &ring.init_ns].map(|ns| time(ns.load(Relaxed)));
    // A process that was forked without a new program has its parent's libraries.
    let loaded = loaded.max(started).min(entered);
    Some(ProcessStart {
        loading: (loaded - started).max(Nanos::ZERO),
        before_init: entered - loaded,
        init: Nanos::ZERO,
        cpu: time(open("schedstat").as_ref().and_then(schedstat).unwrap_or_default()[0]),
        read_bytes: open("io").as_ref().map_or(0, |io| watch::io_counts(io)[0]),
    })
}

pub struct Observer {
    threads: Threads,
    profiler: Option<Profiler>,
    has_counted_threads: bool,
}

impl Observer {
    pub fn start(
        (hello, ring): (&Hello, &'static Ring),
        start: Option<ProcessStart>,
        writer: &mut RankWriter,
    ) -> Self {
        let init = (hello.start - time(ring.init_ns.load(Relaxed))).max(Nanos::ZERO);
        let start = start.map(|start| ProcessStart { init, ..start });
        writer.note_inside(Inside { start, ..Inside::default() });
        let profiler = Profiler::start(hello.process, hello.main_thread, &ring.slots[0]);
        if profiler.is_none() {
            writer.count(UNSAMPLED, 1);
        }
        let threads = Threads::new(hello.process, hello.main_thread, now());
        Self { threads, profiler, has_counted_threads: false }
    }

    /// To be called often.
    pub fn look(&mut self, writer: &RankWriter) {
        self.threads.look(now());
        self.profiler.iter().for_each(|profiler| profiler.note_events(writer.open_events().end));
    }

    /// Adds what is new to the chunk that is about to be saved.
    pub fn report(&mut self, writer: &mut RankWriter, is_last: bool) {
        let samples = self.profiler.as_mut().map_or(Vec::new(), |profiler| profiler.take(is_last));
        let threads = self.threads.totals(now(), self.profiler.as_ref().map(|it| it.main_thread));
        if threads.as_ref().is_some_and(|totals| self.threads.turns_short_of_cores(totals)) {
            writer.count(SHORT_OF_CORES, 1);
        }
        self.has_counted_threads |= threads.is_some();
        if is_last && !self.has_counted_threads {
            writer.count(UNCOUNTED_THREADS, 1);
        }
        writer.note_inside(Inside { start: None, threads, samples });
    }
}

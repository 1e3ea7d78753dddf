//! Samples the main thread fifty to a hundred times a second, for `profile`.
//!
//! The kernel copies the running thread's registers at a timer's interrupt, and says where a blocked one
//! is. So the rank gets no signal, and runs no code for this. All else is done on an [`expendable`] thread.

mod batches;
mod classify;
mod streams;
mod ticks;

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, SystemTime};

use ripplecast_trace::Nanos;
use ripplecast_trace::inside::{Activity, MainThread, Samples};

use self::batches::Batches;
use self::classify::{Classifier, Doing, Found};
use self::ticks::{Event, Reading, Tick, Ticks};
use crate::process::{now, process_cpu_time};
use crate::sampler::Blocked;
use crate::wire::Slot;
use crate::{expendable, watch};

/// Of the thread's time on a core. Neither this nor the next is round, so as not to keep step with a loop.
const PERIOD: Nanos = Nanos(9_973_000);
const LOOK_EVERY_NS: u64 = 19_700_000;
/// Both are doubled in a job of this age, which has samples enough.
const GROWN: Nanos = Nanos(3_000_000_000);
/// The kernel's buffer holds the ticks of over twice as many looks.
const LOOKS_A_READING: u64 = 4;
/// Blocked time that no look has met goes to the next that does, up to this.
const MOST_UNSEEN: Nanos = Nanos(120_000_000);
/// The main thread has company if the others have run for this part of its time.
const COMPANY_PARTS: u64 = 100;
/// How long the end of a rank waits for its last samples.
const LAST_PATIENCE: Duration = Duration::from_millis(500);

pub struct Profiler {
    finish: Sender<()>,
    arriving: Receiver<(Option<Samples>, MainThread)>,
    /// How many events the rank has had, which sets how many samples are kept.
    events: Arc<AtomicU64>,
    /// As of the samples that have been taken.
    pub main_thread: MainThread,
}

impl Profiler {
    /// None if the host does not let a user sample its own threads.
    pub fn start(process: u32, thread: u32, slot: &'static Slot) -> Option<Self> {
        let ticks = Ticks::open(process, thread, PERIOD)?;
        let ((finish, finished), (done, arriving)) = (channel(), channel());
        let events = Arc::new(AtomicU64::new(0));
        let worker = Worker {
            cpu_ns: [[ticks.cpu_ns(), process_cpu_time(process).0 as u64]; 2],
            settled: now() - ticks.runnable(),
            blocked_looks: Vec::new(),
            ticks,
            blocked: Blocked::open(process, thread),
            stat: File::open(format!("/proc/{process}/task/{thread}/stat")).ok(),
            process,
            slot,
            classifier: Classifier::new(process),
            batches: Batches::new(PERIOD, now()),
            events: events.clone(),
            sums_ns: Sums::default(),
        };
        expendable::spawn(move || worker.run(&finished, &done));
        Some(Self { finish, arriving, events, main_thread: MainThread::default() })
    }

    pub fn note_events(&self, events: u64) {
        self.events.store(events, Relaxed);
    }

    /// The samples that are ready. After the last time there are no more.
    pub fn take(&mut self, is_last: bool) -> Vec<Samples> {
        let mut all = Vec::from_iter(self.arriving.try_iter());
        if is_last && self.finish.send(()).is_ok() {
            all.extend(std::iter::from_fn(|| self.arriving.recv_timeout(LAST_PATIENCE).ok()));
        }
        self.main_thread = all.last().map_or(self.main_thread, |last| last.1);
        all.into_iter().filter_map(|(samples, _)| samples).collect()
    }
}

/// As in a [`MainThread`].
#[derive(Default)]
struct Sums {
    working: i64,
    spinning: i64,
    in_mpi: i64,
    joining: i64,
    blocked: i64,
}

impl Sums {
    fn in_ms(&self) -> MainThread {
        let ms = |ns: i64| (ns / 1_000_000) as u32;
        MainThread {
            working_ms: ms(self.working),
            spinning_ms: ms(self.spinning),
            in_mpi_ms: ms(self.in_mpi),
            joining_ms: ms(self.joining),
            blocked_ms: ms(self.blocked),
        }
    }
}

struct Worker {
    ticks: Ticks,
    blocked: Blocked,
    stat: Option<File>,
    process: u32,
    /// The time on a core of the main thread and of the whole process: at the start, and as last seen.
    cpu_ns: [[u64; 2]; 2],
    slot: &'static Slot,
    classifier: Classifier,
    batches: Batches,
    events: Arc<AtomicU64>,
    sums_ns: Sums,
    /// Since the last reading. One within MPI has found nothing.
    blocked_looks: Vec<(Nanos, Option<Found>)>,
    /// The time less the thread's runnable time, as far as samples stand for its being blocked.
    settled: Nanos,
}

impl Worker {
    fn run(mut self, finished: &Receiver<()>, done: &Sender<(Option<Samples>, MainThread)>) {
        // By the time of day, so that a job without idle cores is held up once and not by each rank in turn.
        let time_of_day_ns =
            || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let (began, mut last_reading, mut every_ns) = (now(), 0, LOOK_EVERY_NS);
        loop {
            let pause = Duration::from_nanos(every_ns - time_of_day_ns() % every_ns);
            let is_last = finished.recv_timeout(pause) != Err(RecvTimeoutError::Timeout);
            let reading = time_of_day_ns() / (every_ns * LOOKS_A_READING);
            let at = now();
            if let Some(found) = self.look(at) {
                self.blocked_looks.push((at, found));
            }
            if is_last || std::mem::replace(&mut last_reading, reading) != reading {
                self.read_ticks();
                self.settle_looks();
                if at - began > GROWN {
                    self.ticks.set_period(PERIOD + PERIOD);
                    (self.batches.least_period, every_ns) = (self.ticks.period, 2 * LOOK_EVERY_NS);
                }
                let samples = self.batches.close(at, self.events.load(Relaxed), is_last);
                if done.send((samples, self.sums_ns.in_ms())).is_err() || is_last {
                    return;
                }
            }
        }
    }

    /// None unless the thread is blocked.
    fn look(&mut self, at: Nanos) -> Option<Option<Found>> {
        let is_computing = self.slot.is_computing(at);
        if self.blocked.is_allowed() {
            return match is_computing {
                true => self.blocked.capture().map(|state| {
                    let (frame, doing) = self.classifier.classify(&state, at)?;
                    Some(Found { frame, activity: doing.when_blocked() })
                }),
                false => self.blocked.place().map(|_| None),
            };
        }
        let activity = match watch::read(self.stat.as_ref(), &mut [0; 512]).bytes().next()? {
            b'D' => Activity::FileIo,
            b'S' => Activity::Sleeping,
            _ => return None,
        };
        Some(is_computing.then(|| Found::nowhere(activity)))
    }

    /// The kernel's counts say how long the thread was blocked, and the looks only where.
    fn settle_looks(&mut self) {
        let (due, looks) = (now() - self.ticks.runnable(), self.blocked_looks.len() as i64);
        let weight = Nanos((due - self.settled).0 / looks.max(1)).clamp(Nanos::ZERO, MOST_UNSEEN);
        self.settled = (self.settled + Nanos(weight.0 * looks)).max(due - MOST_UNSEEN);
        for (at, found) in self.blocked_looks.drain(..).filter_map(|(at, found)| Some((at, found?)))
        {
            *match found.activity {
                Activity::ThreadWait => &mut self.sums_ns.joining,
                _ => &mut self.sums_ns.blocked,
            } += weight.0;
            self.batches.add(at, weight, found);
        }
    }

    /// Whether there are other threads to wait for. Those of MPI itself hardly run.
    fn has_company(&mut self) -> bool {
        let [first, last] = &mut self.cpu_ns;
        if let all_ns @ 1.. = process_cpu_time(self.process).0 as u64 {
            *last = [self.ticks.cpu_ns(), all_ns];
        }
        let [own_ns, all_ns] = [0, 1].map(|at| last[at].saturating_sub(first[at]));
        // The thread's own count is up to a tick behind.
        all_ns > own_ns + own_ns / COMPANY_PARTS + PERIOD.0 as u64
    }

    fn read_ticks(&mut self) {
        let Reading { events, weight, were_for_files, mut file_pages } = self.ticks.read();
        let (has_company, period) = (self.has_company(), self.ticks.period);
        let Self { classifier, batches, sums_ns, .. } = self;
        let upcoming = events.iter().filter_map(|event| match event {
            Event::Mapped(mapping) => Some(mapping.range.clone()),
            Event::Tick(_) => None,
        });
        classifier.modules().review(upcoming.collect());
        for event in events {
            let Tick { at, state, unseen, were_lost } = match event {
                Event::Tick(tick) => tick,
                Event::Mapped(mapping) => {
                    classifier.modules().replace(mapping);
                    continue;
                }
            };
            let found = classifier.classify(&state, at).map(|(frame, doing)| {
                let activity = match doing {
                    Doing::Surely(activity) => activity,
                    // Its stream is not known. So long a time of formatting makes more than a page.
                    Doing::Formatting(_) if file_pages > 0 => (file_pages -= 1, Activity::FileIo).1,
                    Doing::Meeting if has_company => Activity::ThreadWait,
                    Doing::Formatting(_) | Doing::Meeting => Activity::Compute,
                };
                Found { frame, activity }
            });
            *match found.as_ref().map(|found| found.activity) {
                None => &mut sums_ns.in_mpi,
                Some(Activity::ThreadWait) => &mut sums_ns.spinning,
                Some(_) => &mut sums_ns.working,
            } += period.0;
            let activity = match (were_lost, were_for_files) {
                (true, _) => Activity::Compute,
                (false, true) => Activity::FileIo,
                (false, false) => Activity::Kernel,
            };
            unseen.into_iter().for_each(|at| batches.add(at, weight, Found::nowhere(activity)));
            found.into_iter().for_each(|found| batches.add(at, weight, found));
        }
    }
}

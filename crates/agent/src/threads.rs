//! Adds up what each of a rank's threads has had of its cores, and where it may run.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;

use ripplecast_trace::Nanos;
use ripplecast_trace::inside::{CoreSet, MainThread, ThreadTotals, ThreadUse};

use crate::cores::{affinity, allocation, idle_ticks};
use crate::quota::Quotas;
use crate::watch;

/// A program that keeps making threads has only its first ones counted.
const MOST_THREADS: usize = 512;
/// A rank has been short of cores if its threads waited for one for this part of their time on one.
const QUEUED_PARTS: u64 = 20;
const IDLE_TICK_MS: f64 = 10.;
/// A killed rank's threads leave no counts. So in its first seconds they are read between saves too,
/// each time that its age has grown by this part.
const AGE_PARTS: i64 = 4;
const YOUNG: std::ops::Range<Nanos> = Nanos(50_000_000)..Nanos(2_000_000_000);

/// A thread's time on a core, and its time waiting for one.
pub fn schedstat(file: &File) -> Option<[u64; 2]> {
    let mut buffer = [0; 80];
    let mut counts = watch::read(Some(file), &mut buffer).split(' ').map(|it| it.parse().ok());
    Some([counts.next()??, counts.next()??])
}

#[derive(Default)]
struct Thread {
    /// Its counts at the end of `MPI_Init`, and at the last reading.
    first_ns: [u64; 2],
    last_ns: [u64; 2],
    cores: Vec<usize>,
}

impl Thread {
    fn used(&self) -> ThreadUse {
        let [cpu_ms, queued_ms] = [0, 1]
            .map(|at| (self.last_ns[at].saturating_sub(self.first_ns[at]) / 1_000_000) as u32);
        let cores = CoreSet::of_ascending(self.cores.iter().map(|&core| core as u16));
        ThreadUse { cores, cpu_ms, queued_ms }
    }
}

pub struct Threads {
    folder: PathBuf,
    main_thread: u32,
    began: Nanos,
    next_read_at_age: Nanos,
    allocation: u16,
    quotas: Quotas,
    all: BTreeMap<u32, Thread>,
    idle_ticks: BTreeMap<usize, u64>,
    idle_ms: f64,
    was_short_of_cores: bool,
}

impl Threads {
    /// To be made before the agent narrows its own choice of cores.
    pub fn new(process: u32, main_thread: u32, now: Nanos) -> Self {
        let mut threads = Self {
            folder: format!("/proc/{process}/task").into(),
            main_thread,
            began: now,
            next_read_at_age: YOUNG.start,
            allocation: allocation() as u16,
            quotas: Quotas::of(process),
            all: BTreeMap::new(),
            idle_ticks: idle_ticks(),
            idle_ms: 0.,
            was_short_of_cores: false,
        };
        threads.read();
        threads.all.values_mut().for_each(|thread| thread.first_ns = thread.last_ns);
        threads
    }

    fn read(&mut self) {
        for entry in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            let id = entry.file_name().to_str().and_then(|name| name.parse().ok());
            let counts =
                File::open(entry.path().join("schedstat")).ok().as_ref().and_then(schedstat);
            let Some((id, counts)) = id.zip(counts) else { continue };
            if self.all.len() < MOST_THREADS || self.all.contains_key(&id) {
                let thread = self.all.entry(id).or_default();
                if std::mem::replace(&mut thread.last_ns, counts) != counts {
                    let cores = Some(affinity(id)).filter(|cores| !cores.is_empty());
                    thread.cores = cores.unwrap_or(std::mem::take(&mut thread.cores));
                }
            }
        }
    }

    pub fn look(&mut self, now: Nanos) {
        let age = now - self.began;
        if (self.next_read_at_age..YOUNG.end).contains(&age) {
            self.next_read_at_age = age + Nanos(age.0 / AGE_PARTS);
            self.read();
        }
    }

    /// None if the kernel does not count them.
    pub fn totals(&mut self, now: Nanos, sampled: Option<MainThread>) -> Option<ThreadTotals> {
        self.read();
        let main = self.all.get(&self.main_thread).filter(|main| !main.cores.is_empty())?;
        let before = std::mem::replace(&mut self.idle_ticks, idle_ticks());
        let idle = |core| Some(self.idle_ticks.get(core)?.saturating_sub(*before.get(core)?));
        let ticks = main.cores.iter().filter_map(idle).sum::<u64>();
        self.idle_ms += IDLE_TICK_MS * ticks as f64 / main.cores.len() as f64;
        let others = self.all.iter().filter(|(id, _)| **id != self.main_thread);
        let others = others.map(|(_, thread)| thread.used()).filter(|thread| thread.cpu_ms > 0);
        Some(ThreadTotals {
            over_ms: ((now - self.began).0 / 1_000_000) as u32,
            each: [main.used()].into_iter().chain(others).collect(),
            allocation: if self.quotas.hold_back() { 0 } else { self.allocation },
            idle_ms: self.idle_ms as u32,
            sampled,
        })
    }

    /// True the first time that these totals show the rank short of cores.
    pub fn turns_short_of_cores(&mut self, totals: &ThreadTotals) -> bool {
        let sum =
            |of: fn(&ThreadUse) -> u32| totals.each.iter().map(|it| u64::from(of(it))).sum::<u64>();
        let is_short = QUEUED_PARTS * sum(|it| it.queued_ms) > sum(|it| it.cpu_ms);
        is_short && !std::mem::replace(&mut self.was_short_of_cores, true)
    }
}

#[test]
fn a_thread_that_ends_before_the_first_save_is_counted() {
    let mut threads = Threads::new(std::process::id(), std::process::id(), Nanos(0));
    let look_from_a_new_thread = || {
        threads.look(YOUNG.start);
        let own = fs::read_link("/proc/thread-self").unwrap();
        own.file_name().unwrap().to_str().unwrap().parse::<u32>().unwrap()
    };
    let id = std::thread::scope(|scope| scope.spawn(look_from_a_new_thread).join().unwrap());
    assert!(threads.all.contains_key(&id));
}

//! Where an agent runs: on cores of the job's allocation that are idle, or else on its rank's.
//!
//! The allocation is what the launcher on this host may use. Any core beyond it may be another
//! job's. Left to itself, the kernel runs an agent beside a rank though other cores are idle.
//! Agents run one step nicer than their ranks, so the kernel counts their time apart, and a core
//! that only agents fill can be told from one that a rank has taken.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

/// The first and the longest time over which idleness is measured. The kernel counts it in 10 ms.
const MEASURE_FOR: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(1)];
/// The idle share at which a core is taken, and at which one is kept by an agent that lags.
const IDLE_TO_TAKE: f64 = 0.5;
const IDLE_TO_KEEP: f64 = 0.15;

/// Launchers set one of these for each rank, and any wrapper between the two has it as well.
const RANK_VARIABLES: [&str; 3] = ["PMIX_RANK", "PMI_RANK", "PMI_ID"];

fn parent_of(process: u32) -> Option<u32> {
    let status = fs::read(format!("/proc/{process}/status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()
}

/// The nearest ancestor that is no part of the rank. None if it is another user's, as Slurm's
/// daemon is, or if the rank was started by hand.
fn launcher() -> Option<u32> {
    use std::os::unix::fs::MetadataExt;
    let owner = |process| Some(fs::metadata(format!("/proc/{process}")).ok()?.uid());
    let setting = |name| Some(format!("{name}={}", std::env::var(name).ok()?));
    let setting = RANK_VARIABLES.into_iter().find_map(setting)?;
    let mut process = std::process::id();
    loop {
        process = parent_of(process).filter(|&parent| owner(parent) == owner(process))?;
        let environment = fs::read(format!("/proc/{process}/environ")).ok()?;
        if !environment.split(|&byte| byte == 0).any(|entry| entry == setting.as_bytes()) {
            let name = fs::read(format!("/proc/{process}/comm")).ok()?;
            return (name != b"slurmstepd\n").then_some(process);
        }
    }
}

/// Lets this process use all of its job's cores on this host, as far as they can be told. It must
/// still be its rank's child.
pub fn widen_to_allocation() {
    // Where Slurm confines a job, the kernel leaves out the cores that are not the job's.
    let is_confined = fs::read_to_string("/proc/self/cpuset").is_ok_and(|it| it.contains("/job_"));
    match launcher() {
        Some(launcher) => set_affinity(0, &affinity(launcher)),
        None if is_confined => set_affinity(0, &idle_ticks().into_keys().collect::<Vec<_>>()),
        None => {}
    }
}

/// What a core has done, in hundredths of a second.
#[derive(Clone, Copy)]
struct Ticks {
    idle: u64,
    nice: u64,
}

fn idle_ticks() -> BTreeMap<usize, Ticks> {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let core = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        let core = fields.next()?.parse().ok()?;
        let mut next = |skipped| fields.nth(skipped)?.parse::<u64>().ok();
        // A core is idle also while a process waits for a disk.
        Some((core, Ticks { nice: next(1)?, idle: next(1)? + next(0)? }))
    };
    stat.lines().filter_map(core).collect()
}

pub struct Cores {
    allocation: Vec<usize>,
    idle: Vec<usize>,
    /// The core that the rank last lent, while this thread is tied to it.
    borrowed: Option<usize>,
    /// Whether its rank is not nice too.
    is_counted_apart: bool,
    has_lagged: bool,
    ticks: BTreeMap<usize, Ticks>,
    since: Instant,
    measure_for: Duration,
}

impl Cores {
    /// Makes this thread nice. To be made once MPI has started, since until then the ranks' cores
    /// are mostly idle as well.
    pub fn new() -> Self {
        Self {
            allocation: affinity(0),
            idle: Vec::new(),
            borrowed: None,
            is_counted_apart: nice(0) == Some(0) && nice(1) == Some(1),
            has_lagged: false,
            ticks: idle_ticks(),
            since: Instant::now(),
            measure_for: MEASURE_FOR[0],
        }
    }

    /// Now and then, moves the agent's threads to the cores that have been idle. Returns whether it
    /// has any.
    pub fn review(&mut self, lags: bool) -> bool {
        self.has_lagged |= lags;
        let elapsed = self.since.elapsed();
        if elapsed >= self.measure_for {
            let idle = self.measure(idle_ticks(), elapsed);
            self.since = Instant::now();
            self.measure_for = (2 * self.measure_for).min(MEASURE_FOR[1]);
            if idle != self.idle {
                let cores = if idle.is_empty() { &self.allocation } else { &idle };
                let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
                let threads = threads.filter_map(|it| it.file_name().to_str()?.parse().ok());
                threads.for_each(|thread| set_affinity(thread, cores));
                (self.idle, self.borrowed) = (idle, None);
            }
        }
        !self.idle.is_empty()
    }

    fn measure(&mut self, ticks: BTreeMap<usize, Ticks>, elapsed: Duration) -> Vec<usize> {
        let earlier = std::mem::replace(&mut self.ticks, ticks);
        let keeps_up = !std::mem::take(&mut self.has_lagged) && self.is_counted_apart;
        let is_idle = |core: &usize| {
            let Some((now, earlier)) = self.ticks.get(core).zip(earlier.get(core)) else {
                return false;
            };
            let share = |now: u64, earlier: u64| {
                now.saturating_sub(earlier) as f64 / 100. / elapsed.as_secs_f64()
            };
            let (idle, nice) = (share(now.idle, earlier.idle), share(now.nice, earlier.nice));
            match self.idle.contains(core) {
                true => idle >= IDLE_TO_KEEP || keeps_up && idle + nice >= IDLE_TO_TAKE,
                false => idle >= IDLE_TO_TAKE,
            }
        };
        self.allocation.iter().copied().filter(is_idle).collect()
    }

    /// Moves this thread to the core that its rank has just left, and so off any other rank's.
    pub fn borrow(&mut self, core: usize) {
        if self.idle.is_empty() && self.borrowed.replace(core) != Some(core) {
            set_affinity(0, &[core]);
        }
    }
}

/// Makes this thread so much nicer, and gives its niceness.
fn nice(by: i32) -> Option<i32> {
    rustix::process::nice(by).ok()
}

/// The cores of a thread, or with 0 of this one.
#[cfg(target_os = "linux")]
fn affinity(thread: u32) -> Vec<usize> {
    use rustix::thread::{CpuSet, Pid, sched_getaffinity};
    let set = sched_getaffinity(Pid::from_raw(thread as i32)).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
}

/// With no core that it may use, the thread stays where it is.
#[cfg(target_os = "linux")]
fn set_affinity(thread: u32, cores: &[usize]) {
    use rustix::thread::{CpuSet, Pid, sched_setaffinity};
    let mut set = CpuSet::new();
    cores.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| set.set(core));
    let _ = sched_setaffinity(Pid::from_raw(thread as i32), &set);
}

#[cfg(not(target_os = "linux"))]
fn affinity(_: u32) -> Vec<usize> {
    Vec::new()
}

#[cfg(not(target_os = "linux"))]
fn set_affinity(_: u32, _: &[usize]) {}

#[test]
fn idle_cores_of_the_allocation_are_taken_and_kept_until_they_are_nearly_full() {
    let ticks =
        |idle: [u64; 4]| idle.map(|idle| Ticks { idle, nice: 0 }).into_iter().enumerate().collect();
    let mut cores = Cores { allocation: vec![0, 1, 2], ticks: ticks([0; 4]), ..Cores::new() };
    let second = Duration::from_secs(1);
    cores.idle = cores.measure(ticks([1, 30, 95, 100]), second);
    assert_eq!(cores.idle, [2]);
    assert_eq!(cores.measure(ticks([2, 60, 125, 200]), second), [2]);
    assert_eq!(cores.measure(ticks([3, 90, 130, 300]), second), [0; 0]);
}

#[test]
fn a_core_that_only_agents_fill_is_kept_until_one_lags_or_a_rank_takes_it() {
    let mut cores = Cores { allocation: vec![0], is_counted_apart: true, ..Cores::new() };
    let mut is_kept = |nice, has_lagged| {
        let ticks = |nice| BTreeMap::from([(0, Ticks { idle: 0, nice })]);
        (cores.idle, cores.ticks, cores.has_lagged) = (vec![0], ticks(0), has_lagged);
        cores.measure(ticks(nice), Duration::from_secs(1)) == [0]
    };
    assert_eq!([is_kept(90, false), is_kept(90, true), is_kept(20, false)], [true, false, false]);
}

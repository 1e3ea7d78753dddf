//! Where an agent runs: on cores of the job's allocation that are idle, or else on its rank's.
//!
//! The allocation is what the launcher on this host may use. Any core beyond it may be another
//! job's. Left to itself, the kernel runs an agent beside a rank though other cores are idle.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

use ripplecast_trace::Nanos;

use crate::process::{cpu_time, now};

/// The first and the longest time over which idleness is measured. The kernel counts it in 10 ms.
const MEASURE_FOR: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(1)];
/// The idle share at which a core is taken, and at which one is kept. Agents use up some of it.
const IDLE_TO_TAKE: f64 = 0.5;
const IDLE_TO_KEEP: f64 = 0.15;
/// An agent that only looks at its rank takes less than this at a time.
const LEAST_WORK: Nanos = Nanos(200_000);

/// Launchers set one of these for each rank, and any wrapper between the two has it as well.
const RANK_VARIABLES: [&str; 3] = ["PMIX_RANK", "PMI_RANK", "PMI_ID"];

pub fn parent_of(process: u32) -> Option<u32> {
    let status = fs::read(format!("/proc/{process}/status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()
}

/// The nearest ancestor that is no part of the rank. None if it is another user's, as Slurm's
/// daemon is, or if the rank was started by hand.
fn launcher(rank: u32) -> Option<u32> {
    use std::os::unix::fs::MetadataExt;
    let owner = |process| Some(fs::metadata(format!("/proc/{process}")).ok()?.uid());
    let setting = |name| Some(format!("{name}={}", std::env::var(name).ok()?));
    let setting = RANK_VARIABLES.into_iter().find_map(setting)?;
    let mut process = rank;
    loop {
        process = parent_of(process).filter(|&parent| owner(parent) == owner(process))?;
        let environment = fs::read(format!("/proc/{process}/environ")).ok()?;
        if !environment.split(|&byte| byte == 0).any(|entry| entry == setting.as_bytes()) {
            let name = fs::read(format!("/proc/{process}/comm")).ok()?;
            return (name != b"slurmstepd\n").then_some(process);
        }
    }
}

/// How many cores the job has on this host. Slurm may have given it more than it lets a rank see.
pub fn allocation() -> usize {
    let given = std::env::var("SLURM_CPUS_ON_NODE").ok().and_then(|cores| cores.parse().ok());
    affinity(0).len().max(given.unwrap_or(0))
}

/// Lets this process use all of its job's cores on this host, as far as they can be told.
pub fn widen_to_allocation(rank: u32) {
    // Where Slurm confines a job, the kernel leaves out the cores that are not the job's.
    let is_confined = fs::read_to_string("/proc/self/cpuset")
        .is_ok_and(|path| ["/job_", "/step_"].iter().any(|folder| path.contains(folder)));
    match launcher(rank) {
        Some(launcher) => set_affinity(0, &affinity(launcher)),
        None if is_confined => set_affinity(0, &idle_ticks().into_keys().collect::<Vec<_>>()),
        None => {}
    }
}

/// How long each core of the host has been idle, in hundredths of a second.
pub fn idle_ticks() -> BTreeMap<usize, u64> {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let core = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        let core = fields.next()?.parse().ok()?;
        // Idle, and idle while a process waits for a disk.
        let ticks = fields.skip(3).take(2).map(|ticks| ticks.parse::<u64>().ok());
        Some((core, ticks.sum::<Option<u64>>()?))
    };
    stat.lines().filter_map(core).collect()
}

pub struct Cores {
    allocation: Vec<usize>,
    idle: Vec<usize>,
    /// The rank's core, while the agent is tied to it.
    borrowed: Option<usize>,
    /// When the agent's processor time was last read there, and what it was.
    counted: Option<(Nanos, Nanos)>,
    ticks: BTreeMap<usize, u64>,
    since: Instant,
    measure_for: Duration,
}

impl Cores {
    /// To be made once MPI has started. Until then the ranks' cores are mostly idle as well.
    pub fn new() -> Self {
        Self {
            allocation: affinity(0),
            idle: Vec::new(),
            borrowed: None,
            counted: None,
            ticks: idle_ticks(),
            since: Instant::now(),
            measure_for: MEASURE_FOR[0],
        }
    }

    /// Now and then, moves the agent's threads to the cores that have been idle. Returns whether it
    /// has any.
    pub fn review(&mut self) -> bool {
        let elapsed = self.since.elapsed();
        if elapsed >= self.measure_for {
            let idle = self.measure(idle_ticks(), elapsed);
            self.since = Instant::now();
            self.measure_for = (2 * self.measure_for).min(MEASURE_FOR[1]);
            if idle != self.idle {
                move_threads(if idle.is_empty() { &self.allocation } else { &idle });
                (self.idle, self.borrowed) = (idle, None);
            }
        }
        !self.idle.is_empty()
    }

    fn measure(&mut self, ticks: BTreeMap<usize, u64>, elapsed: Duration) -> Vec<usize> {
        let earlier = std::mem::replace(&mut self.ticks, ticks);
        let is_idle = |core: &usize| {
            let counts = self.ticks.get(core).zip(earlier.get(core));
            let ticks = counts.map_or(0, |(now, earlier)| now.saturating_sub(*earlier));
            let least = if self.idle.contains(core) { IDLE_TO_KEEP } else { IDLE_TO_TAKE };
            ticks as f64 / 100. >= least * elapsed.as_secs_f64()
        };
        self.allocation.iter().copied().filter(is_idle).collect()
    }

    /// With no idle core, moves the agent's threads to its rank's, and so off any other rank's.
    pub fn borrow(&mut self, core: usize) {
        if self.idle.is_empty() && self.borrowed.replace(core) != Some(core) {
            move_threads(&[core]);
        }
    }

    /// Whether it has looked for idle cores three times, and has none.
    pub fn are_full(&self) -> bool {
        self.idle.is_empty() && self.measure_for >= 8 * MEASURE_FOR[0]
    }

    /// The span since the last call, and the processor time that the agent has taken of its rank's
    /// core in that, if it is worth noting.
    pub fn account(&mut self) -> Option<(Range<Nanos>, u64)> {
        let counted = self.borrowed.map(|_| (now(), cpu_time()));
        let ((from, before), (to, after)) =
            std::mem::replace(&mut self.counted, counted).zip(counted)?;
        (after - before >= LEAST_WORK).then_some((from..to, (after - before).0 as u64))
    }
}

fn move_threads(cores: &[usize]) {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let threads = threads.filter_map(|it| it.file_name().to_str()?.parse().ok());
    threads.for_each(|thread| set_affinity(thread, cores));
}

/// The cores of a thread, or with 0 of this one.
#[cfg(target_os = "linux")]
pub fn affinity(thread: u32) -> Vec<usize> {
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
pub fn affinity(_: u32) -> Vec<usize> {
    Vec::new()
}

#[cfg(not(target_os = "linux"))]
fn set_affinity(_: u32, _: &[usize]) {}

#[test]
fn idle_cores_of_the_allocation_are_taken_and_kept_until_they_are_nearly_full() {
    let ticks = |idle: [u64; 4]| idle.into_iter().enumerate().collect();
    let mut cores = Cores { allocation: vec![0, 1, 2], ticks: ticks([0; 4]), ..Cores::new() };
    let second = Duration::from_secs(1);
    cores.idle = cores.measure(ticks([1, 30, 95, 100]), second);
    assert_eq!(cores.idle, [2]);
    assert_eq!(cores.measure(ticks([2, 60, 125, 200]), second), [2]);
    assert_eq!(cores.measure(ticks([3, 90, 130, 300]), second), [0; 0]);
}

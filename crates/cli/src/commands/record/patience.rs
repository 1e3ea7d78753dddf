//! How long a job may be held up by what does not answer, and which time counts as that.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::time::{Duration, Instant};

use ripplecast_agent::{process_stat, variable};

/// How long a job's start waits for file systems and the cluster, in all.
const AT_START: Duration = Duration::from_millis(3500);
/// A start may take so long with nothing amiss.
pub const USUAL: Duration = Duration::from_millis(400);
pub const LOOK_EVERY: Duration = Duration::from_millis(50);
const TICK: Duration = Duration::from_millis(10);

pub struct Patience {
    limit: Duration,
    spent: Duration,
}

impl Patience {
    pub fn of(limit: Duration) -> Self {
        Self { limit, spent: Duration::ZERO }
    }

    pub fn at_start() -> Self {
        Self::of(AT_START)
    }

    /// The same less what the job's script has waited. A job inherits the variables of the one that submits it.
    pub fn of_job(job: &OsStr) -> Self {
        let is_own = std::env::var_os(variable::HELD_JOB).is_some_and(|held| held == job);
        let held_ms = std::env::var(variable::HELD_MS)
            .ok()
            .filter(|_| is_own)
            .and_then(|text| text.parse().ok());
        Self { limit: AT_START, spent: Duration::from_millis(held_ms.unwrap_or(0)).min(AT_START) }
    }

    fn left(&self) -> Duration {
        self.limit.saturating_sub(self.spent).max(USUAL)
    }

    /// Gives `wait` what is left, and counts all of its time.
    pub fn spend<T>(&mut self, wait: impl FnOnce(Duration) -> T) -> T {
        let (began, outcome) = (Instant::now(), wait(self.left()));
        self.spent += began.elapsed();
        outcome
    }

    /// Repeats `look`, which waits for up to [`LOOK_EVERY`], until it has what `process` is to give.
    ///
    /// Only the time counts in which that process is blocked or on a core. The wait for a core says
    /// nothing about a folder, and the job would have it too. Nor does a suspension of both processes.
    pub fn wait_for(&mut self, process: u32, mut look: impl FnMut() -> bool) {
        let stat = File::open(format!("/proc/{process}/stat")).ok();
        let (until, mut ticks) = (self.spent + self.left(), 0);
        loop {
            let began = Instant::now();
            if look() {
                return;
            } else if self.spent + LOOK_EVERY >= until {
                self.spent = until;
                return;
            }
            let mut buffer = [0; 1024];
            let stat = process_stat::read(stat.as_ref(), &mut buffer);
            let used = [14, 15].map(|number| process_stat::field(stat, number).unwrap_or(0) as u32);
            let before = std::mem::replace(&mut ticks, used[0] + used[1]);
            self.spent += match stat.starts_with('R') {
                true => TICK * ticks.saturating_sub(before),
                false => began.elapsed().min(4 * LOOK_EVERY),
            };
        }
    }

    /// What makes the ranks wait that much less.
    pub fn variable(&self) -> Option<(&'static str, OsString)> {
        let held = Some(self.spent).filter(|&held| held > USUAL);
        let cleared = || std::env::var_os(variable::HELD_MS).map(|_| OsString::new());
        let value = held.map(|held| held.as_millis().to_string().into()).or_else(cleared)?;
        Some((variable::HELD_MS, value))
    }
}

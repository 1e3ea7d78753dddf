//! Looks at the rank from outside, through files in /proc that need no privilege.
//!
//! The rank counts for itself how long it was off its core. Only another process can see in what
//! state it was meanwhile, and whether that was one long absence or many short ones.

use std::collections::{BTreeSet, VecDeque};
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use ripplecast_trace::{Nanos, OffCpu};

use crate::source::LOOK_EVERY;
use crate::spans::Spans;
use crate::workers::Workers;

/// Enough for any stretch in which a rank's state keeps changing to be judged by its end.
const MAX_SPELLS: usize = 1024;
const MAX_SUSPENSIONS: usize = 64;
const LATEST_LOOKS: usize = 25;
/// A thread counts as busy from this many ticks of 10 ms.
const BUSY_TICKS: u64 = 5;

/// Looks in a row that found the main thread in one state, and not on a core in between.
#[derive(Clone, Copy, Debug)]
pub struct Spell {
    pub state: OffCpu,
    pub first: Nanos,
    pub last: Nanos,
    pub looks: u32,
}

#[derive(Default)]
pub struct Watch {
    threads: PathBuf,
    stat: Option<File>,
    schedstat: Option<File>,
    /// The main thread's time on a core and its turns there, at the last look.
    progress: Option<(u64, u64)>,
    /// The main thread's state at the latest looks.
    states: VecDeque<OffCpu>,
    /// The core that the main thread was last on.
    pub core: Option<usize>,
    workers: Workers,
    /// When another thread than the main one was at a disk.
    pub disk_waits: Spans,
    /// The processor time that the agent took on the main thread's core.
    pub agent_work: Spans,
    pub spells: VecDeque<Spell>,
    /// When the agent was suspended, and the main thread was not seen to sleep through that.
    suspensions: VecDeque<Range<Nanos>>,
    /// The threads that have been seen to compute.
    pub busy: BTreeSet<u32>,
    /// The threads at the last look, and whether those that had ended by then had computed.
    pub alive: BTreeSet<u32>,
    pub ended_busy: bool,
}

/// The fields of a stat file from the state on. The name before them may hold anything.
fn after_name(stat: &[u8]) -> &str {
    let start = stat.iter().rposition(|&byte| byte == b')').map_or(0, |end| end + 1);
    str::from_utf8(&stat[start..]).unwrap_or_default().trim_start()
}

/// A field of what follows the name, by its number in proc(5).
pub fn field(stat: &str, number: usize) -> Option<usize> {
    stat.split(' ').nth(number - 3)?.parse().ok()
}

pub fn read<'a>(file: Option<&File>, buffer: &'a mut [u8]) -> &'a str {
    let length = file.and_then(|file| file.read_at(buffer, 0).ok()).unwrap_or(0);
    after_name(&buffer[..length])
}

/// From an `io` file: the bytes that calls have read and written, and the numbers of those calls.
pub fn io_counts(io: &File) -> [u64; 4] {
    let mut buffer = [0; 512];
    let mut lines = read(Some(io), &mut buffer).lines();
    std::array::from_fn(|_| {
        lines.next().and_then(|it| it.rsplit(' ').next()?.parse().ok()).unwrap_or(0)
    })
}

impl Watch {
    pub fn new(process: u32, main_thread: u32) -> Self {
        let threads = PathBuf::from(format!("/proc/{process}/task"));
        let open = |name| File::open(threads.join(format!("{main_thread}/{name}"))).ok();
        Self {
            stat: open("stat"),
            schedstat: open("schedstat"),
            workers: Workers::new(&threads, main_thread),
            threads,
            ..Self::default()
        }
    }

    /// The state that most of the latest looks found. A running thread counts as preempted.
    pub fn usual_state(&self) -> Option<OffCpu> {
        let looks = |state: &&OffCpu| self.states.iter().filter(|it| it == state).count();
        self.states.iter().max_by_key(looks).copied()
    }

    /// A rank that has just written was running, so only a silent one has spells.
    pub fn look(&mut self, now: Nanos, is_silent: bool) {
        let mut buffer = [0; 1024];
        let stat = read(self.stat.as_ref(), &mut buffer);
        self.core = field(stat, 39);
        self.workers.look(now, field(stat, 20).unwrap_or(0), &mut self.disk_waits);
        let state = match stat.bytes().next() {
            Some(b'R') => OffCpu::Preempted,
            Some(b'T' | b't') => OffCpu::Stopped,
            Some(b'D') => OffCpu::Io,
            Some(b'S') => OffCpu::Sleeping,
            _ => return,
        };
        self.states.truncate(LATEST_LOOKS - 1);
        self.states.push_front(state);
        if !is_silent {
            return;
        }
        let progress = self.read_progress();
        let still = std::mem::replace(&mut self.progress, progress) == progress;
        match self.spells.back_mut() {
            Some(spell) if still && progress.is_some() && spell.state == state => {
                (spell.last, spell.looks) = (now, spell.looks.saturating_add(1));
            }
            last => {
                // Runnable at one look and further on at the next: it was simply running.
                if last.is_some_and(|last| last.state == OffCpu::Preempted && last.looks == 1) {
                    self.spells.pop_back();
                } else if self.spells.len() == MAX_SPELLS {
                    self.spells.pop_front();
                }
                self.spells.push_back(Spell { state, first: now, last: now, looks: 1 });
            }
        }
    }

    fn read_progress(&self) -> Option<(u64, u64)> {
        let mut buffer = [0; 80];
        let counts = read(self.schedstat.as_ref(), &mut buffer).split_whitespace();
        let mut counts = counts.map(|count| count.parse::<u64>().ok());
        counts.next().flatten().zip(counts.nth(1).flatten())
    }

    pub fn note_suspension(&mut self, span: Range<Nanos>) {
        // Stopping or freezing a thread that sleeps gives it a turn on a core.
        if self.read_progress() != self.progress {
            self.suspensions.truncate(MAX_SUSPENSIONS - 1);
            self.suspensions.push_front(span);
        }
    }

    /// The looks that the agent missed, for each of its suspensions that lies almost wholly in one
    /// `stretch` of the rank. A rank that went on with its calls meanwhile was not suspended.
    pub fn missed_spells(&self, stretch: Range<Nanos>) -> Vec<Spell> {
        let spell = |span: &Range<Nanos>| {
            let (first, last) = (span.start.max(stretch.start), span.end.min(stretch.end));
            let looks = ((last - first).0 / LOOK_EVERY.as_nanos() as i64) as u32;
            let is_shared = (last - first).0 > (span.end - span.start).0 / 4 * 3;
            is_shared.then_some(Spell { state: OffCpu::Stopped, first, last, looks })
        };
        self.suspensions.iter().filter_map(spell).collect()
    }

    pub fn look_at_threads(&mut self) {
        // The process's count holds that of its ended threads. The kernel's split between user
        // and system time is a sample, so the two counts agree only roughly.
        let Some(mut ended_ticks) = user_ticks(&self.threads.with_file_name("stat")) else {
            return;
        };
        self.alive.clear();
        for entry in fs::read_dir(&self.threads).into_iter().flatten().flatten() {
            let thread = entry.file_name().to_str().and_then(|name| name.parse().ok());
            let Some((thread, ticks)) = thread.zip(user_ticks(&entry.path().join("stat"))) else {
                continue;
            };
            ended_ticks = ended_ticks.saturating_sub(ticks + 1 + ticks / 8);
            self.alive.insert(thread);
            self.busy.extend((ticks >= BUSY_TICKS).then_some(thread));
        }
        self.ended_busy |= !self.alive.is_empty() && ended_ticks >= BUSY_TICKS;
    }
}

fn user_ticks(stat: &Path) -> Option<u64> {
    after_name(&fs::read(stat).ok()?).split(' ').nth(11)?.parse().ok()
}

//! Finds out that the cache's disk has stopped, while the process goes on.
//!
//! Builds, runs and questions all read and write there, and their threads cannot be called back. So
//! such a server answers no pings or probes until its disk moves, and the others go around it as they
//! do around one that is paused. The cache makes no syncs, which may take long on a sound disk.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ripplecast_store::disk::{Disk, DiskFile, Space};
use rustix::thread::{Pid, gettid};

/// By [`Kind`]. A write first gives way to the Raft log's, for up to 2 s.
const PATIENCE_MS: [u64; 4] = [1_000, 1_000, 2_500, 8_000];
const PATIENCE_NS_PER_BYTE: u64 = 100;
/// A disk that has lately been slow gets twice that long, up to this, so that it can still finish work.
const MOST_PATIENCE: Duration = Duration::from_secs(16);
const SLOWNESS_LASTS: Duration = Duration::from_secs(60);

/// A frozen file system still serves reads, and a dead device what is in memory, so each is judged alone.
#[derive(Clone, Copy)]
enum Kind {
    Look,
    Read,
    Write,
    Free,
}

struct Call {
    thread: Pid,
    began: Instant,
    bytes: usize,
}

/// Of one kind.
#[derive(Default)]
struct Calls {
    open: Vec<Call>,
    last_ended: Option<Instant>,
    /// How long a call took, and when it ended.
    slowest: Option<(Duration, Instant)>,
}

impl Calls {
    fn slowest(&self, now: Instant) -> Duration {
        self.slowest.filter(|(_, at)| now < *at + SLOWNESS_LASTS).map_or(Duration::ZERO, |it| it.0)
    }

    /// The threads whose calls have had their time since any call last ended.
    fn overdue(&self, patience: Duration, now: Instant) -> Vec<Pid> {
        let patience = (2 * self.slowest(now)).clamp(patience, MOST_PATIENCE);
        let is_overdue = |call: &&Call| {
            let since = call.began.max(self.last_ended.unwrap_or(call.began));
            now > since + patience + Duration::from_nanos(call.bytes as u64 * PATIENCE_NS_PER_BYTE)
        };
        self.open.iter().filter(is_overdue).map(|call| call.thread).collect()
    }
}

#[derive(Default)]
pub(crate) struct Watch([Mutex<Calls>; 4]);

impl Watch {
    /// The same disk, with its calls watched.
    pub fn over(self: &Arc<Self>, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(Watched(disk, self.clone()))
    }

    pub fn is_stuck(&self) -> bool {
        let overdue =
            |(calls, patience): (&Mutex<Calls>, _)| calls.lock().overdue(patience, Instant::now());
        self.0.iter().zip(PATIENCE_MS.map(Duration::from_millis)).flat_map(overdue).any(is_blocked)
    }

    fn during<T>(&self, kind: Kind, bytes: usize, call: impl FnOnce() -> T) -> T {
        thread_local!(static THREAD: Pid = gettid());
        let (calls, thread, began) =
            (&self.0[kind as usize], THREAD.with(|id| *id), Instant::now());
        calls.lock().open.push(Call { thread, began, bytes });
        let (outcome, now, mut calls) = (call(), Instant::now(), calls.lock());
        calls.open.retain(|other| other.thread != thread);
        calls.last_ended = Some(now);
        if now - began > calls.slowest(now) {
            calls.slowest = Some((now - began, now));
        }
        outcome
    }
}

/// A thread that only waits for a core says nothing about the disk.
fn is_blocked(thread: Pid) -> bool {
    let stat =
        std::fs::read_to_string(format!("/proc/self/task/{thread}/stat")).unwrap_or_default();
    stat.rsplit_once(") ").is_none_or(|(_, state)| !state.starts_with('R'))
}

struct Watched<T>(T, Arc<Watch>);

impl Watched<Arc<dyn Disk>> {
    fn file(&self, file: io::Result<Box<dyn DiskFile>>) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(Watched(file?, self.1.clone())))
    }
}

impl Disk for Watched<Arc<dyn Disk>> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.file(self.1.during(Kind::Write, 0, || self.0.create(name)))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        self.file(self.1.during(Kind::Look, 0, || self.0.open(name)))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.1.during(Kind::Free, 0, || self.0.remove(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }

    fn space(&self) -> io::Result<Space> {
        self.1.during(Kind::Look, 0, || self.0.space())
    }

    fn simulated_delay(&self) -> Option<Duration> {
        self.0.simulated_delay()
    }
}

impl DiskFile for Watched<Box<dyn DiskFile>> {
    fn size_bytes(&self) -> io::Result<u64> {
        self.1.during(Kind::Look, 0, || self.0.size_bytes())
    }

    fn append(&self, parts: &[&[u8]]) -> io::Result<()> {
        let bytes = parts.iter().map(|part| part.len()).sum();
        self.1.during(Kind::Write, bytes, || self.0.append(parts))
    }

    fn read_at(&self, offset: u64, bytes: usize) -> io::Result<Vec<u8>> {
        self.1.during(Kind::Read, bytes, || self.0.read_at(offset, bytes))
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn uncache(&self) {
        self.0.uncache();
    }

    fn truncate(&self, size_bytes: u64) -> io::Result<()> {
        self.0.truncate(size_bytes)
    }
}

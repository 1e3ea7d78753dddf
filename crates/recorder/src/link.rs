//! Starts the rank's agent, and writes to the ring that it reads.
//!
//! Every wait here has a limit. An agent that is gone or stuck ends the recording, not the job.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::{Duration, Instant};

use crate::wire::{HANDOVER_WORDS, RING_WORDS, Ring, VERSION, stage};
use crate::{handover, spawn, sys};

/// How long an agent that stands still may hold the rank up, in all. It counts from when the agent
/// stopped, so ranks whose agents stop together do not hold the job up one after another.
const PATIENCE: Duration = Duration::from_millis(4500);
/// A shorter wait is for an agent that is at work, and uses up no patience, except during a slow write.
const GRACE: Duration = Duration::from_millis(200);
const SLOW_WRITE_NS: u64 = 2_000_000;
/// How long an agent may keep its rank's core. One that is slower is waiting for a disk.
const HANDOVER_PATIENCE: Duration = Duration::from_millis(20);
/// The agent comes by itself every few milliseconds. Only a rank that outruns that wakes it.
const WAKE_WORDS: u64 = RING_WORDS as u64 / 4;
/// How often the agent's progress is looked at.
const PIECE_WORDS: u64 = RING_WORDS as u64 / 16;

pub struct Link {
    pub ring: &'static Ring,
    /// A byte on it wakes the agent, and each side sees the other's death as its closing.
    socket: UnixStream,
    written: u64,
    /// `written` may grow to this before the agent's progress is looked at.
    limit: u64,
    /// Whether a write has had to wait since this was last cleared.
    pub waited: bool,
    /// How much of what the agent has said has been printed.
    relayed: usize,
    /// The agent's last beat, and when this rank first saw it. The beat's own age would not do, since
    /// the rank may have been suspended along with its agent.
    beat: (u64, Instant),
}

/// By index, since the compiler keeps a zip of arrays in memory.
#[inline(always)]
pub fn store<const N: usize>(places: &[AtomicU64; N], words: [u64; N]) {
    for index in 0..N {
        places[index].store(words[index], Relaxed);
    }
}

impl Link {
    pub fn start() -> io::Result<Self> {
        const CLOSE_ON_EXEC: u32 = 1;
        const READ_WRITE: i32 = 1 | 2;
        const SHARED_POPULATED: i32 = 1 | 0x8000;
        const FILE_SIZE: i32 = 1;
        let mut limits = [u64::MAX; 2];
        // SAFETY: the array has the layout of an rlimit.
        unsafe { sys::getrlimit(FILE_SIZE, &mut limits) };
        // Passing that limit is a signal, which would end the job.
        if limits[0] < size_of::<Ring>() as u64 {
            return Err(io::Error::other("`ulimit -f` is below the 4 MiB that it needs"));
        }
        // SAFETY: the descriptor is new, and the mapping is as large as a `Ring`, starts as zeros
        // and is never unmapped.
        let (memory, ring) = unsafe {
            let fd = sys::memfd_create(c"ripplecast".as_ptr(), CLOSE_ON_EXEC);
            if fd < 0 {
                return Err(io::Error::last_os_error());
            }
            let memory = File::from_raw_fd(fd);
            memory.set_len(size_of::<Ring>() as u64)?;
            match sys::mmap(0, size_of::<Ring>(), READ_WRITE, SHARED_POPULATED, fd, 0) {
                -1 => return Err(io::Error::last_os_error()),
                address => (memory, &*(address as *const Ring)),
            }
        };
        let (socket, theirs) = UnixStream::pair()?;
        let program = std::env::var_os("RIPPLECAST_AGENT").unwrap_or_else(|| "ripplecast".into());
        ring.version.store(VERSION as u32, Relaxed);
        ring.process.store(std::process::id(), Relaxed);
        let failed = |cause: &dyn std::fmt::Display| {
            io::Error::other(format!("{} (RIPPLECAST_AGENT): {cause}", program.display()))
        };
        let mut command = Command::new(&program);
        command.arg("record-agent").env_remove("LD_PRELOAD");
        command.stdin(OwnedFd::from(theirs)).stdout(memory).stderr(Stdio::null());
        spawn::orphan(command).map_err(|error| failed(&error))?;
        let began = Instant::now();
        let (limit, beat) = (PIECE_WORDS, (0, began));
        let link = Self { ring, socket, written: 0, limit, waited: false, relayed: 0, beat };
        ring.patience_ns.store(PATIENCE.as_nanos() as u64, Relaxed);
        let held_ms = std::env::var("RIPPLECAST_HELD_MS").ok().and_then(|text| text.parse().ok());
        link.spend(Duration::from_millis(held_ms.unwrap_or(0)));
        while ring.stage.load(Acquire) < stage::ARRIVED && began.elapsed() < link.patience() {
            if link.has_ended(1) && ring.stage.load(Acquire) < stage::ARRIVED {
                return Err(failed(&"it ended at once, and may be of another release"));
            }
        }
        link.spend(began.elapsed());
        Ok(link)
    }

    fn patience(&self) -> Duration {
        Duration::from_nanos(self.ring.patience_ns.load(Relaxed)).clamp(GRACE, PATIENCE)
    }

    fn spend(&self, waited: Duration) {
        let left_ns = self.ring.patience_ns.load(Relaxed).saturating_sub(waited.as_nanos() as u64);
        self.ring.patience_ns.store(left_ns, Relaxed);
    }

    fn is_in_slow_write(&self) -> bool {
        let since_ns = self.ring.writing_since_ns.load(Relaxed);
        since_ns != 0 && sys::now_ns().saturating_sub(since_ns) > SLOW_WRITE_NS
    }

    /// For how long the agent has been seen not to come to the ring.
    fn standstill(&mut self) -> Duration {
        let beat_ns = self.ring.beat_ns.load(Relaxed);
        if beat_ns != self.beat.0 {
            self.beat = (beat_ns, Instant::now());
        }
        self.beat.1.elapsed()
    }

    fn has_ended(&self, within_ms: i32) -> bool {
        let mut socket = sys::PollFd { fd: self.socket.as_raw_fd(), events: 1, returned: 0 };
        // SAFETY: there is one entry.
        unsafe { sys::poll(&mut socket, 1, within_ms) > 0 }
    }

    /// Prints the agent's new warnings.
    pub fn relay(&mut self) {
        let said = self.ring.said_bytes.load(Acquire) as usize;
        let Some(new @ [_, ..]) = self.ring.said.get(self.relayed..said) else { return };
        let text = Vec::from_iter(new.iter().map(|byte| byte.load(Relaxed)));
        String::from_utf8_lossy(&text).lines().for_each(sys::warn);
        self.relayed = said;
    }

    /// Appends `words`, or returns false if the agent takes no more.
    pub fn write(&mut self, words: &[u64]) -> bool {
        if self.written + words.len() as u64 > self.limit {
            return self.write_slowly(words);
        }
        self.copy(words);
        true
    }

    /// The same for a call's record, but only if there is room for it at once and in one piece.
    #[inline(always)]
    pub fn append(&mut self, head: [u64; 5], parts: &[[u64; 3]]) -> bool {
        let (ring, first, count) =
            (self.ring, self.written as usize % RING_WORDS, 5 + 3 * parts.len());
        let written = self.written + count as u64;
        let room = ring.words.get(first..first + count).filter(|_| written <= self.limit);
        let Some((own, rest)) = room.and_then(<[_]>::split_first_chunk::<5>) else { return false };
        // The agent's core read these lines last.
        let ahead = own.as_ptr().wrapping_add(128);
        // SAFETY: a prefetch changes nothing, whatever its address.
        unsafe {
            std::arch::asm!("prefetchw [{0}]", "prefetchw [{0} + 64]", in(reg) ahead, options(nostack, readonly))
        };
        store(own, head);
        for (own, &part) in rest.as_chunks::<3>().0.iter().zip(parts) {
            store(own, part);
        }
        self.written = written;
        ring.written.store(written, Release);
        true
    }

    fn copy(&mut self, words: &[u64]) {
        let (ring, first) = (self.ring, self.written as usize);
        for (index, &word) in words.iter().enumerate() {
            ring.words[(first + index) % RING_WORDS].store(word, Relaxed);
        }
        self.written += words.len() as u64;
        ring.written.store(self.written, Release);
    }

    fn unread(&self) -> u64 {
        self.written.saturating_sub(self.ring.read.load(Acquire))
    }

    #[cold]
    fn write_slowly(&mut self, words: &[u64]) -> bool {
        for piece in words.chunks(PIECE_WORDS as usize) {
            let (began, mut for_disk) = (Instant::now(), Duration::ZERO);
            self.standstill();
            self.limit = self.written + PIECE_WORDS;
            if self.unread() >= WAKE_WORDS {
                match self.ring.has_core.load(Relaxed) {
                    0 if self.unread() >= 2 * WAKE_WORDS => handover::hasten(),
                    0 => {}
                    _ => _ = self.wake(),
                }
            }
            while self.unread() + PIECE_WORDS > RING_WORDS as u64 {
                if self.is_in_slow_write() {
                    for_disk = began.elapsed();
                }
                let is_spent = for_disk.as_nanos() as u64 > self.ring.patience_ns.load(Relaxed);
                if !self.wake() || is_spent || self.standstill() > self.patience() {
                    self.ring.abandoned.store(1, Release);
                    return false;
                }
                self.waited = true;
                std::thread::sleep(Duration::from_micros(200));
            }
            self.spend(if began.elapsed() < GRACE { for_disk } else { began.elapsed() });
            self.copy(piece);
        }
        true
    }

    /// If the agent has work and no core for it, offers it this thread's. The result waits for
    /// the core to come back, and is to be called with no lock held.
    pub fn offer_core(&self) -> Option<impl FnOnce() + use<>> {
        let ring = self.ring;
        let last = ring.handovers.load(Relaxed);
        let is_ready = ring.has_core.load(Relaxed) == 0 && ring.served.load(Acquire) == last;
        if !is_ready || self.unread() < HANDOVER_WORDS {
            return None;
        }
        // SAFETY: it takes no arguments.
        ring.core.store(unsafe { sys::sched_getcpu() } as u32, Relaxed);
        ring.handovers.store(last.wrapping_add(1), Release);
        self.wake().then_some(move || sys::futex_wait(&ring.served, last, HANDOVER_PATIENCE))
    }

    /// Returns whether the agent is still there.
    pub fn wake(&self) -> bool {
        const NO_WAIT_NO_SIGNAL: i32 = 0x40 | 0x4000;
        let fd = self.socket.as_raw_fd();
        // SAFETY: one byte is read, from a static string.
        let sent = unsafe { sys::send(fd, c"".as_ptr().cast(), 1, NO_WAIT_NO_SIGNAL) };
        sent == 1 || io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock
    }

    /// Waits for the agent to end, since the launcher might otherwise kill it. Returns whether it
    /// has saved the rank.
    pub fn wait_for_agent(mut self) -> bool {
        let began = Instant::now();
        // All ranks end together, so this grace holds the job up only once.
        let may_wait = || {
            let still_ns = sys::now_ns().saturating_sub(self.ring.beat_ns.load(Relaxed));
            began.elapsed() < GRACE || Duration::from_nanos(still_ns) < self.patience()
        };
        while may_wait() && !self.has_ended(20) {}
        self.relay();
        self.ring.stage.load(Acquire) == stage::SAVED
    }
}

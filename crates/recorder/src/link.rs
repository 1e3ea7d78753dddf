//! Starts the rank's agent, and writes to the ring that it reads.
//!
//! Every wait here has a limit. An agent that is gone or stuck ends the recording, not the job.
//! Ranks tell each other nothing, and their waits add up if they come in turn. So in mid-job each has
//! only its share of one limit. At the start and the end, all ranks wait at once.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::{Duration, Instant};

use crate::aside::aside;
use crate::wire::{self, HANDOVER_WORDS, LEAST_RING_BYTES, Ring, USUAL_PIECES, VERSION, stage};
use crate::{before_main, handover, spawn, sys};

/// How long the job's start and its end may be held up, together.
const PATIENCE: Duration = Duration::from_secs(4);
/// How long all ranks together wait for agents that are held up in between.
const SHARED_PATIENCE: Duration = Duration::from_millis(600);
/// What an agent gets to start, and to end, when the patience is used up.
const GRACE: Duration = Duration::from_millis(200);
/// The same for one that is still at work on its rank's end.
const WORKING_GRACE: Duration = Duration::from_millis(700);
const NAP: Duration = Duration::from_micros(200);
/// A nap counts for no more than this, since the rank may have been suspended along with its agent.
const LONGEST_NAP: Duration = Duration::from_millis(20);
/// How long an agent may keep its rank's core. One that is slower is waiting for a disk.
const HANDOVER_PATIENCE: Duration = Duration::from_millis(20);
/// The agent comes by itself every few milliseconds. Only a rank that outruns that wakes it.
const WAKE_WORDS: u64 = USUAL_PIECES as u64 * PIECE_WORDS / 4;
const PIECE_WORDS: u64 = wire::PIECE_WORDS as u64;

pub struct Link {
    pub ring: &'static Ring,
    /// A byte on it wakes the agent, and each side sees the other's death as its closing.
    socket: UnixStream,
    written: u64,
    /// The end of the piece that is being filled, and what takes a word's number to its place.
    limit: u64,
    shift: u64,
    /// How many pieces the ring may use.
    pieces: usize,
    /// What is left of [`PATIENCE`], and of the rank's share of [`SHARED_PATIENCE`].
    patience: Duration,
    share: Duration,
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
        const SHARED: i32 = 1;
        const FIXED_POPULATED: i32 = 0x10 | 0x8000;
        const FILE_SIZE: i32 = 1;
        let (init_ns, mut limits) = (sys::now_ns(), [u64::MAX; 2]);
        // SAFETY: the array has the layout of an rlimit.
        unsafe { sys::getrlimit(FILE_SIZE, &mut limits) };
        // Passing that limit is a signal, which would end the job.
        let bytes = size_of::<Ring>().min(limits[0] as usize);
        if bytes < LEAST_RING_BYTES {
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
            memory.set_len(bytes as u64)?;
            let map = |at, bytes, flags| match sys::mmap(at, bytes, READ_WRITE, flags, fd, 0) {
                -1 => Err(io::Error::last_os_error()),
                address => Ok(address as usize),
            };
            let address = map(0, size_of::<Ring>(), SHARED)?;
            map(address, LEAST_RING_BYTES, SHARED | FIXED_POPULATED)?;
            (memory, &*(address as *const Ring))
        };
        let (socket, theirs) = UnixStream::pair()?;
        let program = std::env::var_os("RIPPLECAST_AGENT").unwrap_or_else(|| "ripplecast".into());
        ring.version.store(VERSION as u32, Relaxed);
        ring.process.store(std::process::id(), Relaxed);
        ring.loaded_ns.store(before_main::LOADED_NS.load(Relaxed), Relaxed);
        ring.init_ns.store(init_ns, Relaxed);
        let failed = |cause: &dyn std::fmt::Display| {
            io::Error::other(format!("{} (RIPPLECAST_AGENT): {cause}", program.display()))
        };
        let mut command = Command::new(&program);
        command.arg("record-agent").env_remove("LD_PRELOAD");
        command.stdin(OwnedFd::from(theirs)).stdout(memory).stderr(Stdio::null());
        spawn::orphan(command).map_err(|error| failed(&error))?;
        let began = Instant::now();
        let held_ms = std::env::var("RIPPLECAST_HELD_MS").ok().and_then(|text| text.parse().ok());
        let mut link = Self {
            ring,
            socket,
            written: 0,
            limit: 0,
            shift: 0,
            pieces: USUAL_PIECES + (bytes - LEAST_RING_BYTES) / (8 * wire::PIECE_WORDS),
            patience: PATIENCE,
            share: Duration::ZERO,
            waited: false,
            relayed: 0,
            beat: (0, began),
        };
        link.spend(Duration::from_millis(held_ms.unwrap_or(0)));
        while ring.stage.load(Acquire) < stage::ARRIVED && began.elapsed() < link.patience {
            if link.has_ended(1) && ring.stage.load(Acquire) < stage::ARRIVED {
                return Err(failed(&"it ended at once, and may be of another release"));
            }
        }
        link.spend(began.elapsed());
        Ok(link)
    }

    /// Gives it its share of the patience in a job of so many ranks.
    pub fn among(self, ranks: i32) -> Self {
        Self { share: SHARED_PATIENCE / ranks.max(1) as u32, ..self }
    }

    fn spend(&mut self, waited: Duration) {
        self.patience = self.patience.saturating_sub(waited).max(GRACE);
    }

    /// Whether the agent runs or lacks only a core, and for how long it has run. A wait for such a one
    /// is the cost of recording, and no failure.
    fn agents_work(&self) -> (bool, Duration) {
        const TICK: Duration = Duration::from_millis(10);
        let agent = self.ring.agent.load(Relaxed);
        let stat = aside(|| std::fs::read(format!("/proc/{agent}/task/{agent}/stat")).ok());
        let stat = stat.flatten().unwrap_or_default();
        let stat = stat.rsplit(|&byte| byte == b')').next().unwrap_or_default();
        let fields = str::from_utf8(stat).unwrap_or_default().split(' ');
        let ticks = fields.skip(12).take(2).filter_map(|it| it.parse::<u32>().ok());
        (stat.starts_with(b" R"), ticks.map(|ticks| TICK * ticks).sum())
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
            (self.ring, self.written.wrapping_add(self.shift) as usize, 5 + 3 * parts.len());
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
        let (ring, first) = (self.ring, self.written.wrapping_add(self.shift) as usize);
        for (index, &word) in words.iter().enumerate() {
            ring.words[first + index].store(word, Relaxed);
        }
        self.written += words.len() as u64;
        ring.written.store(self.written, Release);
    }

    fn unread(&self) -> u64 {
        self.written.saturating_sub(self.ring.read.load(Acquire))
    }

    #[cold]
    fn write_slowly(&mut self, mut words: &[u64]) -> bool {
        while let Some(fitting) = words.split_off(..(self.limit - self.written) as usize) {
            self.copy(fitting);
            if !self.wait_for_room() {
                self.ring.abandoned.store(1, Release);
                return false;
            }
            self.begin_piece();
        }
        self.copy(words);
        true
    }

    /// The numbers in the stream of the pieces that the agent has not finished with.
    fn unread_pieces(&self) -> std::ops::Range<usize> {
        let number = |word: u64| (word / PIECE_WORDS) as usize;
        number(self.written - self.unread())..number(self.limit)
    }

    fn begin_piece(&mut self) {
        let (ring, unread) = (self.ring, self.unread_pieces());
        let is_free = |&place: &usize| {
            let place_of = |piece| ring.place_of(piece as u64 * PIECE_WORDS).load(Relaxed);
            unread.clone().all(|piece| usize::from(place_of(piece)) != place)
        };
        let usual = unread.end % USUAL_PIECES;
        let place = [usual].into_iter().chain(0..self.pieces).find(is_free).unwrap_or(usual);
        ring.place_of(self.written).store(place as u8, Relaxed);
        self.shift = (place as u64 * PIECE_WORDS).wrapping_sub(self.written);
        self.limit = self.written + PIECE_WORDS;
    }

    /// Returns whether a piece is free.
    fn wait_for_room(&mut self) -> bool {
        self.standstill();
        if self.unread() >= WAKE_WORDS {
            match self.ring.has_core.load(Relaxed) {
                0 if self.unread() >= 2 * WAKE_WORDS => handover::hasten(),
                0 => {}
                _ => _ = self.wake(),
            }
        }
        while self.unread_pieces().len() >= USUAL_PIECES {
            if !self.wake() {
                return false;
            }
            let stands_still = self.standstill() > PATIENCE;
            let is_at_work = !stands_still && self.agents_work().0;
            if !is_at_work && self.unread_pieces().len() < self.pieces {
                break;
            }
            if !is_at_work && (stands_still || self.share < 2 * NAP) {
                return false;
            }
            let began = Instant::now();
            self.waited = true;
            std::thread::sleep(NAP);
            if !is_at_work {
                self.share = self.share.saturating_sub(began.elapsed().min(LONGEST_NAP));
            }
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

    /// Tells the agent how long the rank will stay. That counts from when the agent last came, so the
    /// rank does not wait anew for one that has long stood still, or whose spool has.
    pub fn announce_end(&self) {
        let writing_ns = Some(self.ring.writing_since_ns.load(Relaxed)).filter(|&ns| ns > 0);
        let from_ns = self.ring.beat_ns.load(Relaxed).min(writing_ns.unwrap_or_else(sys::now_ns));
        self.ring.stays_until_ns.store(from_ns + self.patience.as_nanos() as u64, Relaxed);
    }

    /// Waits for the agent to end, since the launcher might otherwise kill it. Returns whether it
    /// has saved the rank.
    ///
    /// Two things are the cost of recording, and use no patience: the agent's work on what is left in
    /// the ring, and its waits for a core. Other time on a core does, since a file system may spin.
    pub fn wait_for_agent(mut self) -> bool {
        let (began, ring, until_ns) = (Instant::now(), self.ring, &self.ring.stays_until_ns);
        let (mut unread, mut ran) = (self.unread(), self.agents_work().1);
        let (mut grace, mut excused, mut spun) = (GRACE, Duration::ZERO, Duration::ZERO);
        while began.elapsed() < excused + grace || sys::now_ns() < until_ns.load(Relaxed) {
            let look = Instant::now();
            if self.has_ended(20) {
                break;
            }
            let (is_at_work, has_run) = self.agents_work();
            let is_saving = ring.stage.load(Acquire) != stage::SAVED
                && self.standstill() < PATIENCE
                && is_at_work;
            grace = if is_saving { WORKING_GRACE } else { GRACE };
            if is_saving {
                if self.unread() >= unread {
                    spun += has_run.saturating_sub(ran);
                }
                // The kernel counts in ticks, so what one look cannot take is left for the next.
                let length = look.elapsed();
                let cost = length.saturating_sub(spun);
                (excused, spun) = (excused + cost, spun.saturating_sub(length));
                until_ns.fetch_add(cost.as_nanos() as u64, Relaxed);
            }
            (unread, ran) = (unread.min(self.unread()), has_run);
        }
        self.relay();
        self.ring.stage.load(Acquire) == stage::SAVED
    }
}

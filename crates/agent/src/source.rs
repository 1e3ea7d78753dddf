//! The agent's end of the ring, and when it may take from it.
//!
//! With an idle core it takes all that there is. Without, it leaves all work until the rank
//! hands its core over, so that the trace shows whose time that was.
#![allow(unsafe_code, reason = "shared memory")]

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::{Duration, Instant};

use crate::process::now;
use crate::watch;
use crate::wire::{PIECE_WORDS, PIECES, Ring, USUAL_PIECES};

/// A stop that is shorter than this may be taken for a sleep.
pub const LOOK_EVERY: Duration = Duration::from_millis(20);
/// How long work waits for a rank that hands nothing over: one that polls, makes few calls, or
/// makes them on other threads.
const PATIENCE: Duration = Duration::from_millis(500);
/// What is taken at once, so that it is still in the cache when it is used.
const BATCH_WORDS: u64 = 1 << 12;

pub struct Source {
    pub ring: &'static Ring,
    socket: UnixStream,
    /// Taken from the ring, and not yet used. It may end within a record.
    pub words: Vec<u64>,
    /// False once no more words can come.
    pub open: bool,
    /// Whether the rank wrote nothing during the last wait.
    pub is_silent: bool,
    /// What the ring's counts were after the last wait.
    written: u64,
    handovers: u32,
    /// Words may be taken up to here.
    limit: u64,
    emptied: Instant,
    /// The rank's file in /proc, unless that cannot be read. A child that it has forked keeps the socket open.
    stat: Option<File>,
}

/// Whether a process is gone, or has ended with all its threads.
fn has_died(stat: &File) -> bool {
    let mut buffer = [0; 1024];
    match watch::read(Some(stat), &mut buffer) {
        "" => stat.read_at(&mut [0], 0).is_err_and(|it| it.raw_os_error() == Some(libc::ESRCH)),
        stat => stat.starts_with(['Z', 'X']) && watch::field(stat, 20) <= Some(1),
    }
}

impl Source {
    pub fn new(ring: &'static Ring, socket: UnixStream) -> io::Result<Self> {
        socket.set_read_timeout(Some(LOOK_EVERY))?;
        let (words, emptied) = (Vec::new(), Instant::now());
        let (open, is_silent) = (true, false);
        let stat = File::open(format!("/proc/{}/stat", ring.process.load(Relaxed))).ok();
        Ok(Self {
            stat: stat.filter(|stat| !has_died(stat)),
            ring,
            socket,
            words,
            open,
            is_silent,
            written: 0,
            handovers: 0,
            limit: 0,
            emptied,
        })
    }

    /// Gives the rank its core back, and waits until it calls or a moment has passed. Returns the
    /// rank's core if it has handed that over.
    pub fn wait(&mut self, has_core: bool) -> Option<usize> {
        let ring = self.ring;
        ring.has_core.store(has_core.into(), Relaxed);
        if ring.served.swap(self.handovers, Release) != self.handovers {
            #[cfg(target_os = "linux")]
            let _ =
                rustix::thread::futex::wake(&ring.served, rustix::thread::futex::Flags::empty(), 1);
        }
        let quiet = [ErrorKind::WouldBlock, ErrorKind::TimedOut, ErrorKind::Interrupted];
        let read = self.socket.read(&mut [0; 256]);
        let called = matches!(read, Ok(1..));
        self.open = called || read.is_err_and(|error| quiet.contains(&error.kind()));
        let has_written = called || ring.written.load(Acquire) != self.written;
        self.open &= has_written || !self.stat.as_ref().is_some_and(has_died);
        self.open &= ring.abandoned.load(Acquire) == 0;
        let served = std::mem::replace(&mut self.handovers, ring.handovers.load(Acquire));
        let written = ring.written.load(Acquire);
        self.is_silent = std::mem::replace(&mut self.written, written) == written;
        let lent = (served != self.handovers).then(|| ring.core.load(Relaxed) as usize);
        let is_free = has_core || called || lent.is_some() || !self.open;
        if is_free || self.emptied.elapsed() > PATIENCE {
            (self.limit, self.emptied) = (written, Instant::now());
        }
        lent
    }

    /// How many words may be taken for now.
    pub fn unread(&self) -> u64 {
        let unread = self.limit.wrapping_sub(self.ring.read.load(Relaxed));
        if unread > (PIECES * PIECE_WORDS) as u64 { 0 } else { unread }
    }

    /// Adds the next piece of those to `words`.
    pub fn take(&mut self) {
        self.ring.beat_ns.store(now().0 as u64, Relaxed);
        let (read, unread) = (self.ring.read.load(Relaxed), self.unread());
        let place = usize::from(self.ring.place_of(read).load(Relaxed)) % PIECES;
        let first = place * PIECE_WORDS + read as usize % PIECE_WORDS;
        let count = (unread.min(BATCH_WORDS) as usize).min(PIECE_WORDS - first % PIECE_WORDS);
        let words = self.ring.words[first..first + count].as_ptr();
        // SAFETY: the library leaves these words alone until `read` has passed them.
        self.words.extend_from_slice(unsafe { std::slice::from_raw_parts(words.cast(), count) });
        self.ring.read.store(read.wrapping_add(count as u64), Release);
        let put_off = &self.ring.put_off;
        if !self.open && self.unread() == 0 && put_off.after.load(Acquire) == self.written {
            let records = put_off.records.iter().take(put_off.count.swap(0, Acquire) as usize);
            self.words.extend(records.flatten().map(|word| word.load(Relaxed)));
        }
    }

    /// How much longer a rank that has ended is sure to stay, and to print a warning. None if it is gone.
    pub fn time_to_warn(&self) -> Option<Duration> {
        const MARGIN: Duration = Duration::from_millis(300);
        let left_ns = self.ring.stays_until_ns.load(Relaxed).checked_sub(now().0 as u64)?;
        Some(Duration::from_nanos(left_ns).saturating_sub(MARGIN))
    }

    /// Tells whether the agent can leave the ring alone for another moment, at no cost to the rank or its
    /// events. Asking shows the rank that the agent has not hung.
    pub fn leeway(&self) -> impl Fn() -> bool + use<> {
        const MOST_WORDS: u64 = (USUAL_PIECES * PIECE_WORDS * 3 / 4) as u64;
        const TIME_TO_SAVE_NS: u64 = 2_000_000_000;
        let (ring, stat) = (self.ring, self.stat.as_ref().and_then(|it| it.try_clone().ok()));
        move || {
            let (now_ns, until_ns) = (now().0 as u64, ring.stays_until_ns.load(Relaxed));
            ring.beat_ns.store(now_ns, Relaxed);
            ring.written.load(Acquire).wrapping_sub(ring.read.load(Relaxed)) < MOST_WORDS
                && (until_ns == 0 || now_ns + TIME_TO_SAVE_NS < until_ns)
                && !stat.as_ref().is_some_and(has_died)
        }
    }

    /// Whether everything that the rank had written at the last wait has been taken.
    pub fn is_drained(&self) -> bool {
        self.limit == self.written
    }
}

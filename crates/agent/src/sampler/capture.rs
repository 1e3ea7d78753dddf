//! Reads another thread's registers and stack, with no effect on it.
#![allow(unsafe_code, reason = "a buffer that the kernel fills")]

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{
    AtomicU64,
    Ordering::{Acquire, Relaxed, Release},
};
use std::time::Duration;

use memmap2::{MmapOptions, MmapRaw};

use crate::perf;

const STACK_BYTES: usize = 16 << 10;
/// A page of bookkeeping, and then the ring of records.
const PAGE_WORDS: usize = 512;
const RING_WORDS: usize = 16 * PAGE_WORDS;
const HEAD: usize = 128;
const TAIL: usize = 129;
const SAMPLE_AFTER: Duration = Duration::from_micros(100);
const LOOKS: u32 = 8;

/// A thread at one moment.
pub struct State<'a> {
    pub rip: u64,
    pub rsp: u64,
    /// The kernel does not tell that of a blocked thread.
    pub rbp: Option<u64>,
    /// From `rsp` up. Older frames change slowly enough to be read later.
    stack: Vec<u64>,
    memory: Option<&'a File>,
}

impl State<'_> {
    pub fn word_at(&self, address: u64) -> Option<u64> {
        let copied =
            address.checked_sub(self.rsp).and_then(|above| self.stack.get(above as usize / 8));
        copied.copied().or_else(|| {
            let mut word = [0; 8];
            self.memory?.read_exact_at(&mut word, address).ok().map(|()| u64::from_le_bytes(word))
        })
    }
}

pub struct Target {
    system_call: Option<File>,
    memory: Option<File>,
    timer: Option<(File, MmapRaw)>,
}

impl Target {
    pub fn open(process: u32, thread: u32) -> Self {
        let open = |name| File::open(format!("/proc/{process}/task/{thread}/{name}")).ok();
        let timer = perf::open_stack_timer(thread, SAMPLE_AFTER, STACK_BYTES).and_then(|timer| {
            let ring =
                MmapOptions::new().len(8 * (PAGE_WORDS + RING_WORDS)).map_raw(timer.as_raw_fd());
            Some((timer, ring.ok()?))
        });
        let memory = open("mem");
        Self { system_call: memory.as_ref().and_then(|_| open("syscall")), memory, timer }
    }

    pub fn capture(&self) -> Option<State<'_>> {
        self.blocked().or_else(|| self.running())
    }

    fn blocked(&self) -> Option<State<'_>> {
        let place = || {
            let mut text = [0; 256];
            let length = self.system_call.as_ref()?.read_at(&mut text, 0).ok()?;
            let mut words = str::from_utf8(&text[..length]).ok()?.split_whitespace().rev();
            let mut next = || u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok();
            next().zip(next())
        };
        let ((rip, rsp), mut bytes) = (place()?, vec![0; STACK_BYTES]);
        let length = self.memory.as_ref()?.read_at(&mut bytes, rsp).ok()?;
        let stack = bytes[..length].as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
        (place()? == (rip, rsp)).then_some(State {
            rip,
            rsp,
            rbp: None,
            stack,
            memory: self.memory.as_ref(),
        })
    }

    fn running(&self) -> Option<State<'_>> {
        let (timer, ring) = self.timer.as_ref()?;
        // SAFETY: the mapping is so long, aligned to a page, and lives as long as `self`.
        let words: &[AtomicU64] =
            unsafe { std::slice::from_raw_parts(ring.as_ptr().cast(), ring.len() / 8) };
        let start = words[HEAD].load(Acquire);
        words[TAIL].store(start, Release);
        perf::fire_once(timer);
        let has_fired = (1..=LOOKS).any(|look| {
            std::thread::sleep(2 * look * SAMPLE_AFTER);
            words[HEAD].load(Acquire) != start
        });
        perf::disable(timer);
        let mut record =
            (start as usize / 8..).map(|at| words[PAGE_WORDS + at % RING_WORDS].load(Relaxed));
        let [header, abi, rbp, rsp, rip, bytes] =
            std::array::from_fn(|_| record.next().unwrap_or(0));
        if !has_fired
            || header as u32 != perf::SAMPLE
            || abi != perf::ABI_64
            || bytes != STACK_BYTES as u64
        {
            return None;
        }
        let mut stack = Vec::from_iter(record.by_ref().take(STACK_BYTES / 8));
        stack.truncate(record.next()? as usize / 8);
        Some(State { rip, rsp, rbp: Some(rbp), stack, memory: self.memory.as_ref() })
    }
}

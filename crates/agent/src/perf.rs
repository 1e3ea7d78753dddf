//! The kernel's performance events on one thread of this user.
#![allow(unsafe_code, reason = "perf_event_open")]

use std::fs::File;
use std::io::Read;
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use memmap2::{MmapOptions, MmapRaw};

/// In a record's header, and before its registers.
pub const MMAP: u32 = 1;
pub const SAMPLE: u32 = 9;
pub const ABI_64: u64 = 2;

/// A type and a number, as in perf_event_open(2).
pub type Event = (u32, u64);
pub const CYCLES: Event = (0, 0);
pub const INSTRUCTIONS: Event = (0, 1);
pub const TASK_CLOCK: Event = (1, 1);

const USER_MODE_ONLY: u64 = 1 << 5 | 1 << 6;
const REGISTERS_AND_STACK: u64 = 1 << 12 | 1 << 13;
/// `rbx`, `rbp`, `rsp`, `rip`, and `r12` to `r15`: all that outlast a call.
const REGISTERS: u64 = 1 << 1 | 0b111 << 6 | 0b1111 << 20;

/// `perf_event_attr` as of Linux 4.1.
#[derive(Default)]
#[repr(C)]
struct Attributes {
    kind: u32,
    size: u32,
    config: u64,
    sample_period: u64,
    sample_type: u64,
    read_format: u64,
    flags: u64,
    unused: [u64; 4],
    sample_regs_user: u64,
    sample_stack_user: u32,
    clock: i32,
}

#[cfg(target_os = "linux")]
fn open((kind, config): Event, attributes: &Attributes, thread: u32) -> Option<File> {
    let attributes =
        Attributes { kind, size: size_of::<Attributes>() as u32, config, ..*attributes };
    // SAFETY: it reads `size` bytes, and gives a new descriptor or -1.
    unsafe {
        let fd = libc::syscall(libc::SYS_perf_event_open, &attributes, thread, -1, -1, 0u64);
        (fd >= 0).then(|| std::os::fd::FromRawFd::from_raw_fd(fd as i32))
    }
}

#[cfg(not(target_os = "linux"))]
fn open(_: Event, _: &Attributes, _: u32) -> Option<File> {
    None
}

/// A timer that, once [fired](Records::fire_once), records the registers and the top of the stack.
pub fn open_stack_timer(thread: u32, after: Duration, stack_bytes: usize) -> Option<File> {
    const DISABLED: u64 = 1;
    let attributes = Attributes {
        sample_period: after.as_nanos() as u64,
        sample_type: REGISTERS_AND_STACK,
        flags: DISABLED | USER_MODE_ONLY,
        sample_regs_user: REGISTERS,
        sample_stack_user: stack_bytes as u32,
        ..Attributes::default()
    };
    open(TASK_CLOCK, &attributes, thread)
}

/// One that records the same, after the time and its own count, in each period of the thread's time on a core.
/// It also records the code that the thread maps. Most hosts refuse a user one that does not hide the kernel.
pub fn open_ticks(
    thread: u32,
    period_ns: u64,
    stack_bytes: usize,
    hides_kernel: bool,
) -> Option<File> {
    const TIME_AND_COUNT: u64 = 1 << 2 | 1 << 4;
    const HAS_CLOCK: u64 = 1 << 25;
    const TELLS_MAPPINGS: u64 = 1 << 8;
    const MONOTONIC: i32 = 1;
    let attributes = Attributes {
        sample_period: period_ns,
        sample_type: TIME_AND_COUNT | REGISTERS_AND_STACK,
        flags: HAS_CLOCK | TELLS_MAPPINGS | if hides_kernel { USER_MODE_ONLY } else { 0 },
        sample_regs_user: REGISTERS,
        sample_stack_user: stack_bytes as u32,
        clock: MONOTONIC,
        ..Attributes::default()
    };
    open(TASK_CLOCK, &attributes, thread)
}

/// A timer, and the ring into which the kernel writes its records.
pub struct Records {
    timer: File,
    /// A page of bookkeeping comes first.
    ring: MmapRaw,
}

impl Records {
    const PAGE_WORDS: usize = 512;
    const HEAD: usize = 128;
    const TAIL: usize = 129;

    /// `pages` is a power of two.
    pub fn of(timer: File, pages: usize) -> Option<Self> {
        let bytes = 8 * Self::PAGE_WORDS * (1 + pages);
        Some(Self { ring: MmapOptions::new().len(bytes).map_raw(timer.as_raw_fd()).ok()?, timer })
    }

    fn words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is so long, aligned to a page, and lives as long as `self`.
        unsafe { std::slice::from_raw_parts(self.ring.as_ptr().cast(), self.ring.len() / 8) }
    }

    pub fn has_any(&self) -> bool {
        self.words()[Self::HEAD].load(Acquire) != self.words()[Self::TAIL].load(Relaxed)
    }

    /// Gives `take` the kind and the words of each new record.
    pub fn take(&self, mut take: impl FnMut(u32, &[u64])) {
        let (books, ring) = self.words().split_at(Self::PAGE_WORDS);
        let word = |at: u64| ring[at as usize & (ring.len() - 1)].load(Relaxed);
        let (head, mut record) = (books[Self::HEAD].load(Acquire), Vec::new());
        let mut at = books[Self::TAIL].load(Relaxed) / 8;
        while at < head / 8 {
            let (header, end) = (word(at), at + (word(at) >> 51).max(1));
            record.clear();
            record.extend((at + 1..end).map(word));
            take(header as u32, &record);
            at = end;
        }
        books[Self::TAIL].store(head, Release);
    }

    pub fn fire_once(&self) {
        // SAFETY: PERF_EVENT_IOC_REFRESH takes a number.
        unsafe { libc::ioctl(self.timer.as_raw_fd(), 0x2402, 1) };
    }

    pub fn set_period(&self, period_ns: u64) -> bool {
        // SAFETY: PERF_EVENT_IOC_PERIOD reads one number.
        unsafe { libc::ioctl(self.timer.as_raw_fd(), 0x4008_2404, &period_ns) == 0 }
    }

    pub fn disable(&self) {
        // SAFETY: PERF_EVENT_IOC_DISABLE takes flags.
        unsafe { libc::ioctl(self.timer.as_raw_fd(), 0x2401, 0) };
    }
}

pub struct Counter(File);

impl Counter {
    /// None if the machine has no such counter, or keeps it from users.
    pub fn open(event: Event, thread: u32) -> Option<Self> {
        const WITH_TIMES: u64 = 1 | 2;
        let (read_format, flags) = (WITH_TIMES, USER_MODE_ONLY);
        open(event, &Attributes { read_format, flags, ..Attributes::default() }, thread).map(Self)
    }

    /// The count so far, and for how many nanoseconds others had the hardware instead.
    pub fn read(&self) -> Option<(u64, u64)> {
        let mut words = [[0; 8]; 3];
        (&self.0).read_exact(words.as_flattened_mut()).ok()?;
        let [count, enabled_ns, running_ns] = words.map(u64::from_ne_bytes);
        Some((count, enabled_ns.saturating_sub(running_ns)))
    }
}

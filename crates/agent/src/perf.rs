//! The kernel's performance events on one thread of this user, in user mode only.
#![allow(unsafe_code, reason = "perf_event_open")]

use std::fs::File;
use std::io::Read;
use std::os::fd::AsRawFd;
use std::time::Duration;

/// In a record's header, and before its registers.
pub const SAMPLE: u32 = 9;
pub const ABI_64: u64 = 2;

/// A type and a number, as in perf_event_open(2).
pub type Event = (u32, u64);
pub const CYCLES: Event = (0, 0);
pub const INSTRUCTIONS: Event = (0, 1);
pub const TASK_CLOCK: Event = (1, 1);

/// `perf_event_attr` as of Linux 3.7.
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
    sample_stack_user: u64,
}

#[cfg(target_os = "linux")]
fn open((kind, config): Event, attributes: &Attributes, thread: u32) -> Option<File> {
    const USER_MODE_ONLY: u64 = 1 << 5 | 1 << 6;
    let (size, flags) = (size_of::<Attributes>() as u32, attributes.flags | USER_MODE_ONLY);
    let attributes = Attributes { kind, size, config, flags, ..*attributes };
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

/// A timer that, once [fired](fire_once), records `rbp`, `rsp`, `rip` and the top of the stack.
pub fn open_stack_timer(thread: u32, after: Duration, stack_bytes: usize) -> Option<File> {
    const DISABLED: u64 = 1;
    const REGISTERS_AND_STACK: u64 = 1 << 12 | 1 << 13;
    const RBP_RSP_RIP: u64 = 0b111 << 6;
    let attributes = Attributes {
        sample_period: after.as_nanos() as u64,
        sample_type: REGISTERS_AND_STACK,
        flags: DISABLED,
        sample_regs_user: RBP_RSP_RIP,
        sample_stack_user: stack_bytes as u64,
        ..Attributes::default()
    };
    open(TASK_CLOCK, &attributes, thread)
}

pub fn fire_once(timer: &File) {
    // SAFETY: PERF_EVENT_IOC_REFRESH takes a number.
    unsafe { libc::ioctl(timer.as_raw_fd(), 0x2402, 1) };
}

pub fn disable(timer: &File) {
    // SAFETY: PERF_EVENT_IOC_DISABLE takes flags.
    unsafe { libc::ioctl(timer.as_raw_fd(), 0x2401, 0) };
}

pub struct Counter(File);

impl Counter {
    /// None if the machine has no such counter, or keeps it from users.
    pub fn open(event: Event, thread: u32) -> Option<Self> {
        const WITH_TIMES: u64 = 1 | 2;
        open(event, &Attributes { read_format: WITH_TIMES, ..Attributes::default() }, thread)
            .map(Self)
    }

    /// The count so far, and for how many nanoseconds others had the hardware instead.
    pub fn read(&self) -> Option<(u64, u64)> {
        let mut words = [[0; 8]; 3];
        (&self.0).read_exact(words.as_flattened_mut()).ok()?;
        let [count, enabled_ns, running_ns] = words.map(u64::from_ne_bytes);
        Some((count, enabled_ns.saturating_sub(running_ns)))
    }
}

//! The few calls into the C library.

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::io::Write;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

#[repr(C)]
pub struct PollFd {
    pub fd: c_int,
    pub events: i16,
    pub returned: i16,
}

unsafe extern "C" {
    fn clock_gettime(clock: c_int, time: &mut [i64; 2]) -> c_int;
    fn syscall(number: i64, ...) -> i64;
    pub fn memfd_create(name: *const c_char, flags: c_uint) -> c_int;
    pub fn mmap(at: usize, len: usize, prot: c_int, flags: c_int, fd: c_int, from: i64) -> isize;
    pub fn munmap(at: usize, len: usize) -> c_int;
    pub fn mprotect(page: usize, bytes: usize, protection: c_int) -> c_int;
    pub fn getrlimit(resource: c_int, limits: &mut [u64; 2]) -> c_int;
    pub fn getrusage(who: c_int, usage: &mut [u64; 18]) -> c_int;
    pub fn send(fd: c_int, bytes: *const c_void, len: usize, flags: c_int) -> isize;
    pub fn pthread_atfork(before: usize, parent: usize, child: extern "C" fn()) -> c_int;
    pub fn pthread_key_create(
        key: &mut c_uint,
        at_exit: unsafe extern "C" fn(*mut c_void),
    ) -> c_int;
    pub fn pthread_setspecific(key: c_uint, value: *mut c_void) -> c_int;
    pub fn sched_getcpu() -> c_int;
    pub fn poll(fds: &mut PollFd, count: u64, timeout_ms: c_int) -> c_int;
}

#[inline]
fn read_ns(clock: c_int) -> u64 {
    let mut time = [0; 2];
    // SAFETY: the array has the layout of a timespec.
    unsafe { clock_gettime(clock, &mut time) };
    (time[0] * 1_000_000_000 + time[1]) as u64
}

/// `CLOCK_MONOTONIC`, which all ranks of a host and their agents share.
#[inline]
pub fn now_ns() -> u64 {
    read_ns(1)
}

/// How long this thread has been on a processor.
pub fn thread_cpu_ns() -> u64 {
    read_ns(3)
}

/// The kernel's number for this thread. Older C libraries have no `gettid`.
pub fn thread_id() -> u32 {
    const GETTID: i64 = 186;
    // SAFETY: it takes no arguments and cannot fail.
    unsafe { syscall(GETTID) as u32 }
}

pub fn is_main_thread() -> bool {
    const GETPID: i64 = 39;
    // SAFETY: it takes no arguments and cannot fail.
    thread_id() == unsafe { syscall(GETPID) as u32 }
}

/// Whether this runs on the thread's stack for signals' handlers.
pub fn is_on_alternate_stack() -> bool {
    const SIGALTSTACK: i64 = 131;
    const ON_STACK: u64 = 1;
    let mut stack = [0u64; 3];
    // SAFETY: the array has the layout of a `stack_t`.
    unsafe { syscall(SIGALTSTACK, 0i64, &raw mut stack) };
    stack[1] & ON_STACK != 0
}

/// Whether there is no hole between these addresses.
pub fn is_mapped(from: usize, to: usize) -> bool {
    const MSYNC: i64 = 26;
    const ASYNC: i64 = 1;
    let page = from & !4095;
    // SAFETY: with that flag it only checks the addresses.
    unsafe { syscall(MSYNC, page, to - page, ASYNC) == 0 }
}

/// Takes and returns a bit for each signal, from signal 1.
fn change_blocked_signals(how: i64, signals: u64) -> u64 {
    const SIGNAL_MASK: i64 = 14;
    let mut before = 0u64;
    // SAFETY: it reads one set and writes another.
    unsafe { syscall(SIGNAL_MASK, how, &raw const signals, &raw mut before, 8i64) };
    before
}

/// Returns those that this thread had blocked.
pub fn block_signals(signals: u64) -> u64 {
    change_blocked_signals(0, signals)
}

pub fn set_blocked_signals(signals: u64) {
    change_blocked_signals(2, signals);
}

const CLOSE_RANGE: i64 = 436;

/// Before Linux 5.9, only the standard three.
pub fn close_all_files() {
    const CLOSE: i64 = 3;
    // SAFETY: they touch no memory, and the caller uses no file that it had.
    unsafe {
        (0i64..3).for_each(|file| _ = syscall(CLOSE, file));
        syscall(CLOSE_RANGE, 3i64, i64::from(u32::MAX), 0i64);
    }
}

/// For all but the standard three. Before Linux 5.11 it does nothing, and the agent closes them.
pub fn close_files_on_exec() {
    const ON_EXEC: i64 = 4;
    // SAFETY: it touches no memory, and closes nothing yet.
    unsafe { syscall(CLOSE_RANGE, 3i64, i64::from(u32::MAX), ON_EXEC) };
}

/// A number that no other living thread has, and never 0.
#[inline]
pub fn thread_pointer() -> usize {
    let pointer;
    // SAFETY: by the ABI, a thread's control block begins with its own address.
    unsafe {
        std::arch::asm!("mov {}, fs:[0]", out(reg) pointer, options(nostack, readonly, pure))
    };
    pointer
}

fn membarrier(command: i64) -> bool {
    const MEMBARRIER: i64 = 324;
    // SAFETY: it touches no memory.
    unsafe { syscall(MEMBARRIER, command, 0i64, 0i64) == 0 }
}

/// Returns whether [`fence_threads`] will work. It is quickest while the process has one thread.
pub fn prepare_to_fence_threads() -> bool {
    const REGISTER_PRIVATE_EXPEDITED: i64 = 1 << 4;
    membarrier(REGISTER_PRIVATE_EXPEDITED)
}

/// Acts as a full fence on every thread of the process.
pub fn fence_threads() {
    const PRIVATE_EXPEDITED: i64 = 1 << 3;
    membarrier(PRIVATE_EXPEDITED);
}

/// Sleeps while `word` holds `value`, until another process wakes it or `limit` has passed.
pub fn futex_wait(word: &AtomicU32, value: u32, limit: Duration) {
    const FUTEX: i64 = 202;
    const WAIT: i64 = 0;
    let limit = [limit.as_secs() as i64, limit.subsec_nanos().into()];
    // SAFETY: it reads the word and a timespec.
    unsafe { syscall(FUTEX, word.as_ptr(), WAIT, i64::from(value), limit.as_ptr()) };
}

/// Unlike `eprintln!`, this does not panic when the job has closed its standard error.
pub fn warn(message: &str) {
    let _ = std::io::stderr().write_all(format!("ripplecast: {message}\n").as_bytes());
}

//! Takes the place of the C library's calls for time, waiting, threads and random numbers.
//!
//! A program's own symbols come before a shared library's, so the standard library and every crate
//! call these. Outside a simulation, each passes the call on.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_long, c_uint, c_void};
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicU32, AtomicUsize};
use std::time::Duration;

use libc::{clockid_t, pthread_attr_t, pthread_t, timespec};

use super::{ME, SLOWDOWN, ThreadId, me, now_ns, spend, wait, with_kernel};

/// Every clock starts here, which is in 2030 for the wall clock.
const EPOCH_NS: u64 = 1_900_000_000_000_000_000;
const YIELD: Duration = Duration::from_micros(5);
/// A thread that looks at the clock so often in one moment is waiting for it to move.
const MOST_LOOKS: u32 = 100_000;

/// Counting instructions would not repeat, so work is measured by what it allocates.
const ALLOCATION_NS: u64 = 100;
const BYTES_PER_NS: u64 = 4;
/// Larger blocks are seldom filled at once.
const MOST_CHARGED_BYTES: usize = 1 << 20;
/// Threads whose names begin so move bytes, which takes no time. Other named threads of a server compute.
const IO_THREADS: &[u8] = b"tokio";

thread_local! {
    static LOOKS: Cell<(u64, u32)> = const { Cell::new((0, 0)) };
}

/// The C library's function of that name and type.
macro_rules! real {
    ($name:literal: fn($($argument:ty),*) -> $reply:ty) => {{
        static FOUND: AtomicPtr<c_void> = AtomicPtr::new(null_mut());
        if FOUND.load(Relaxed).is_null() {
            FOUND.store(libc::dlsym(libc::RTLD_NEXT, $name.as_ptr()), Relaxed);
        }
        std::mem::transmute::<*mut c_void, unsafe extern "C" fn($($argument),*) -> $reply>(
            FOUND.load(Relaxed),
        )
    }};
}

unsafe fn real_syscall(number: c_long, [a, b, c, d, e, f]: [usize; 6]) -> c_long {
    // SAFETY: the caller's arguments go on unchanged. Linux passes variadic integers as fixed ones.
    unsafe {
        real!(c"syscall": fn(c_long, usize, usize, usize, usize, usize, usize) -> c_long)(
            number, a, b, c, d, e, f,
        )
    }
}

fn real_futex(word: &AtomicU32, operation: c_int, value: usize) {
    let operation = (operation | libc::FUTEX_PRIVATE_FLAG) as usize;
    // SAFETY: the word outlives the call, and there is no timeout.
    unsafe { real_syscall(libc::SYS_futex, [word.as_ptr() as usize, operation, value, 0, 0, 0]) };
}

pub(super) fn give_turn(turn: &AtomicU32) {
    turn.store(1, Release);
    real_futex(turn, libc::FUTEX_WAKE, 1);
}

pub(super) fn await_turn(turn: &AtomicU32) {
    while turn.swap(0, Acquire) == 0 {
        real_futex(turn, libc::FUTEX_WAIT, 0);
    }
    // Until it is gone, it would race this one for memory, and addresses would not repeat.
    if let ending @ 1.. = ENDING.swap(0, Relaxed) {
        // SAFETY: nobody else has the real handle.
        unsafe { real_join(ending as pthread_t, null_mut()) };
    }
}

fn fail(error: c_int) -> c_int {
    // SAFETY: it is this thread's own.
    unsafe { *libc::__errno_location() = error };
    -1
}

fn nanoseconds(time: &timespec) -> u64 {
    (time.tv_sec as u64).saturating_mul(1_000_000_000).saturating_add(time.tv_nsec as u64)
}

fn deadline_ns(time: &timespec, is_absolute: bool) -> u64 {
    match is_absolute {
        true => nanoseconds(time).saturating_sub(EPOCH_NS),
        false => nanoseconds(time).saturating_add(now_ns()),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    number: c_long,
    a: usize,
    b: usize,
    c: usize,
    d: usize,
    e: usize,
    f: usize,
) -> c_long {
    // SAFETY: the arguments mean what they do to Linux.
    unsafe {
        match number {
            libc::SYS_futex if ME.get().is_some() => futex(
                &*(a as *const AtomicU32),
                b as c_int,
                c as u32,
                (d as *const timespec).as_ref(),
            )
            .into(),
            libc::SYS_getrandom => getrandom(a as *mut u8, b, c as c_uint) as c_long,
            _ => real_syscall(number, [a, b, c, d, e, f]),
        }
    }
}

fn futex(word: &AtomicU32, operation: c_int, value: u32, timeout: Option<&timespec>) -> c_int {
    let address = word.as_ptr() as usize;
    match operation & libc::FUTEX_CMD_MASK {
        libc::FUTEX_WAKE => with_kernel(|kernel| kernel.wake(address, value as usize)) as c_int,
        _ if word.load(Relaxed) != value => fail(libc::EAGAIN),
        command @ (libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET) => {
            let until_ns = timeout.map(|time| deadline_ns(time, command != libc::FUTEX_WAIT));
            if wait(Some(address), until_ns, false) { 0 } else { fail(libc::ETIMEDOUT) }
        }
        _ => fail(libc::ENOSYS),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(bytes: *mut u8, count: usize, flags: c_uint) -> isize {
    // SAFETY: the caller gives so many bytes.
    unsafe {
        let Some(me) = ME.get() else {
            return real_syscall(
                libc::SYS_getrandom,
                [bytes as usize, count, flags as usize, 0, 0, 0],
            ) as isize;
        };
        for at in 0..count {
            bytes.add(at).write(with_kernel(|kernel| kernel.threads[me.0].random.u8(..)));
        }
    }
    count as isize
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    if ME.get().is_none() {
        // SAFETY: the arguments go on unchanged.
        return unsafe {
            real!(c"clock_gettime": fn(clockid_t, *mut timespec) -> c_int)(clock, time)
        };
    }
    let ((then_ns, looks), ns) = (LOOKS.get(), EPOCH_NS + now_ns());
    LOOKS.set((ns, if ns == then_ns { looks + 1 } else { 0 }));
    if LOOKS.get().1 == MOST_LOOKS {
        spend(Duration::from_millis(1));
    }
    let (tv_sec, tv_nsec) = ((ns / 1_000_000_000) as _, (ns % 1_000_000_000) as _);
    // SAFETY: the caller gives room for it.
    unsafe { time.write(timespec { tv_sec, tv_nsec }) };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_nanosleep(
    clock: clockid_t,
    flags: c_int,
    time: &timespec,
    left: *mut timespec,
) -> c_int {
    if ME.get().is_none() {
        // SAFETY: the arguments go on unchanged.
        return unsafe {
            real!(c"clock_nanosleep": fn(clockid_t, c_int, &timespec, *mut timespec) -> c_int)(
                clock, flags, time, left,
            )
        };
    }
    wait(None, Some(deadline_ns(time, flags == libc::TIMER_ABSTIME)), false);
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn nanosleep(time: &timespec, left: *mut timespec) -> c_int {
    // SAFETY: it is the same call on the monotonic clock.
    match unsafe { clock_nanosleep(libc::CLOCK_MONOTONIC, 0, time, left) } {
        0 => 0,
        error => fail(error),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sched_yield() -> c_int {
    if ME.get().is_none() {
        // SAFETY: it takes no arguments.
        return unsafe { real!(c"sched_yield": fn() -> c_int)() };
    }
    spend(YIELD);
    0
}

/// What the system says of this process would differ from one try to the next.
#[unsafe(no_mangle)]
unsafe extern "C" fn open64(path: *const c_char, flags: c_int, mode: c_uint) -> c_int {
    // SAFETY: the path is a C string, and the arguments go on unchanged.
    unsafe {
        let name = CStr::from_ptr(path).to_bytes();
        if ME.get().is_some() && (name.starts_with(b"/proc/") || name.starts_with(b"/sys/")) {
            return fail(libc::ENOENT);
        }
        real!(c"open64": fn(*const c_char, c_int, c_uint) -> c_int)(path, flags, mode)
    }
}

type Routine = unsafe extern "C" fn(*mut c_void) -> *mut c_void;

struct Start {
    id: ThreadId,
    turn: &'static AtomicU32,
    routine: Routine,
    argument: *mut c_void,
}

/// The real handle of a thread that has just had its last turn.
static ENDING: AtomicUsize = AtomicUsize::new(0);
/// Its destructor ends a thread's last turn.
static EXIT_KEY: AtomicU32 = AtomicU32::new(0);
/// Others' destructors may still take locks in the first rounds. POSIX promises four.
const EXIT_ROUNDS: usize = 4;

/// Has the programs that this one starts get the same addresses each time. Says whether it may.
///
/// `parking_lot` hashes a lock's address to decide when it is handed over fairly.
pub fn fix_addresses() -> bool {
    // SAFETY: it changes nothing in this process.
    unsafe { libc::personality(libc::ADDR_NO_RANDOMIZE as _) != -1 }
}

/// Also keeps all threads on one core, where passing the turn is ten times quicker.
pub(super) fn prepare() {
    // SAFETY: each call gets room for what it writes.
    unsafe {
        libc::pthread_key_create(EXIT_KEY.as_ptr(), Some(end_thread));
        let mut cores = std::mem::zeroed();
        libc::CPU_SET(libc::sched_getcpu() as usize, &mut cores);
        libc::sched_setaffinity(0, size_of_val(&cores), &cores);
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_create(
    handle: *mut pthread_t,
    attributes: *const pthread_attr_t,
    routine: Routine,
    argument: *mut c_void,
) -> c_int {
    // SAFETY: the new thread takes its `Start` back, and runs the caller's routine.
    unsafe {
        let create = real!(c"pthread_create": fn(*mut pthread_t, *const pthread_attr_t, Routine, *mut c_void) -> c_int);
        let Some(me) = ME.get() else { return create(handle, attributes, routine, argument) };
        with_kernel(|kernel| {
            let id = kernel.add_thread(kernel.threads[me.0].process);
            let start = Box::new(Start { id, turn: kernel.threads[id.0].turn, routine, argument });
            let error = create(handle, attributes, begin_thread, Box::into_raw(start).cast());
            assert_eq!(error, 0, "the system allows no more threads");
            handle.write(id.0 as pthread_t);
            kernel.schedule(id, 0);
            0
        })
    }
}

unsafe extern "C" fn begin_thread(start: *mut c_void) -> *mut c_void {
    // SAFETY: `pthread_create` made it for this thread.
    unsafe {
        await_turn((*start.cast::<Start>()).turn);
        let Start { id, routine, argument, .. } = *Box::from_raw(start.cast());
        ME.set(Some(id));
        libc::pthread_setspecific(EXIT_KEY.load(Relaxed), EXIT_ROUNDS as *const c_void);
        routine(argument)
    }
}

unsafe extern "C" fn end_thread(rounds: *mut c_void) {
    if rounds as usize > 1 {
        // SAFETY: the value is only a count.
        unsafe { libc::pthread_setspecific(EXIT_KEY.load(Relaxed), rounds.wrapping_byte_sub(1)) };
        return;
    }
    let next = with_kernel(|kernel| {
        kernel.threads[me().0].has_ended = true;
        kernel.wake(kernel.threads[me().0].turn.as_ptr() as usize, usize::MAX);
        let next = kernel.next();
        kernel.threads[next.0].turn
    });
    // SAFETY: it takes no arguments.
    ENDING.store(unsafe { libc::pthread_self() } as usize, Relaxed);
    ME.set(None);
    SLOWDOWN.set(0);
    give_turn(next);
}

unsafe fn real_join(handle: pthread_t, value: *mut *mut c_void) -> c_int {
    // SAFETY: the arguments go on unchanged.
    unsafe { real!(c"pthread_join": fn(pthread_t, *mut *mut c_void) -> c_int)(handle, value) }
}

/// In a simulation, a handle is a thread's number. The standard library takes no value from here.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_join(handle: pthread_t, value: *mut *mut c_void) -> c_int {
    if ME.get().is_none() {
        // SAFETY: the arguments go on unchanged.
        return unsafe { real_join(handle, value) };
    }
    let living = with_kernel(|kernel| {
        let thread = &kernel.threads[handle as usize];
        (!thread.has_ended).then_some(thread.turn.as_ptr() as usize)
    });
    living.inspect(|&address| _ = wait(Some(address), None, false));
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_detach(handle: pthread_t) -> c_int {
    match ME.get() {
        Some(_) => 0,
        // SAFETY: the argument goes on unchanged.
        None => unsafe { real!(c"pthread_detach": fn(pthread_t) -> c_int)(handle) },
    }
}

/// The standard library has each thread name itself.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_setname_np(_: pthread_t, name: *const c_char) -> c_int {
    // SAFETY: it is a C string.
    let name = unsafe { CStr::from_ptr(name) }.to_bytes();
    if let Some(me) = ME.get()
        && !name.starts_with(IO_THREADS)
    {
        let of_server = |kernel: &mut super::Kernel| match kernel.threads[me.0].process.0 {
            0 => 0,
            _ if name == b"control" => kernel.control_slowdown,
            _ => kernel.slowdown,
        };
        SLOWDOWN.set(with_kernel(of_server));
    }
    0
}

struct Metered;

#[global_allocator]
static ALLOCATOR: Metered = Metered;

fn charge(bytes: usize) {
    let slowdown = SLOWDOWN.get();
    if slowdown > 0 {
        let ns = ALLOCATION_NS + bytes.min(MOST_CHARGED_BYTES) as u64 / BYTES_PER_NS;
        spend(Duration::from_nanos(ns * slowdown));
    }
}

// SAFETY: the system's allocator does the work.
unsafe impl GlobalAlloc for Metered {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        charge(layout.size());
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        charge(layout.size());
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        charge(bytes.saturating_sub(layout.size()));
        unsafe { System.realloc(block, layout, bytes) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

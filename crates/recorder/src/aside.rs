//! Runs the recorder's rare and deep work on a stack of its own.
//!
//! A call may come from a small thread, a coroutine or a signal's handler, with little more room than MPI
//! needs. The unwinder, the C library and the linker's lazy binding would each take kilobytes of that.

use std::ffi::c_void;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use crate::sys;

/// As much as a main thread usually has, since its handlers may run here.
const BYTES: usize = 8 << 20;
const GUARD_BYTES: usize = 4096;

/// The starts of stacks that are not in use, or 0.
static SPARE: [AtomicUsize; 8] = [const { AtomicUsize::new(0) }; 8];

/// A stack that is in use. If signals wait meanwhile, also those that were blocked before.
struct Borrowed {
    start: usize,
    blocked: Option<u64>,
}

impl Borrowed {
    fn new() -> Option<Self> {
        const NONE: i32 = 0;
        const READ_WRITE: i32 = 1 | 2;
        const PRIVATE_UNRESERVED_STACK: i32 = 0x2 | 0x20 | 0x4000 | 0x2_0000;
        /// A bit for each of SIGILL, SIGTRAP, SIGBUS, SIGFPE, SIGSEGV and SIGSYS, which cannot wait.
        const FAULTS: u64 = (1 << 4 | 1 << 5 | 1 << 7 | 1 << 8 | 1 << 11 | 1 << 31) >> 1;
        // SAFETY: the mapping is new.
        let map = || unsafe {
            let start = sys::mmap(0, BYTES, READ_WRITE, PRIVATE_UNRESERVED_STACK, -1, 0);
            (start != -1)
                .then(|| (sys::mprotect(start as usize, GUARD_BYTES, NONE), start as usize).1)
        };
        let start = SPARE.iter().map(|it| it.swap(0, Acquire)).find(|&it| it != 0).or_else(map)?;
        // The process's signals go to its main thread, but to any of MPI's while that blocks them.
        // Another thread's stack may lie below this one, and a fortified `longjmp` refuses to go down.
        // The kernel would take an alternate stack for free now, and put a second handler on top of the first.
        let must_wait = !sys::is_main_thread() || sys::is_on_alternate_stack();
        Some(Self { start, blocked: must_wait.then(|| sys::block_signals(!FAULTS)) })
    }
}

impl Drop for Borrowed {
    fn drop(&mut self) {
        if !SPARE.iter().any(|it| it.compare_exchange(0, self.start, Release, Relaxed).is_ok()) {
            // SAFETY: no frame is left on it.
            unsafe { sys::munmap(self.start, BYTES) };
        }
        self.blocked.into_iter().for_each(sys::set_blocked_signals);
    }
}

/// Calls `function(state)` with the stack pointer at `top`. The unwinder finds its way back by `rbp`.
#[unsafe(naked)]
unsafe extern "C-unwind" fn switch(
    state: *mut c_void,
    function: unsafe extern "C-unwind" fn(*mut c_void),
    top: usize,
) {
    std::arch::naked_asm!(
        ".cfi_startproc",
        "push rbp",
        ".cfi_adjust_cfa_offset 8",
        ".cfi_rel_offset rbp, 0",
        "mov rbp, rsp",
        ".cfi_def_cfa_register rbp",
        "mov rsp, rdx",
        "call rsi",
        "leave",
        ".cfi_def_cfa rsp, 8",
        "ret",
        ".cfi_endproc",
    )
}

/// Signals may wait meanwhile, so `work` must not. None if there is no memory for a stack.
#[inline(never)]
pub fn aside<F: FnOnce() -> T, T>(work: F) -> Option<T> {
    unsafe extern "C-unwind" fn run<F: FnOnce() -> T, T>(state: *mut c_void) {
        // SAFETY: it is the state below.
        let (work, result) = unsafe { &mut *state.cast::<(Option<F>, Option<T>)>() };
        *result = work.take().map(|work| work());
    }
    let (stack, mut state) = (Borrowed::new()?, (Some(work), None));
    // SAFETY: the stack is this call's alone, and the state outlasts it.
    unsafe { switch((&raw mut state).cast(), run::<F, T>, stack.start + BYTES) };
    state.1
}

//! Starts a process that is not the rank's child, and holds none of the rank's files.
//!
//! A child's end would send the program a `SIGCHLD`, and be an answer to its `wait`. So a go-between
//! starts the process and leaves it an orphan. The go-between is cloned to end without a signal.

use std::ffi::{c_int, c_void};
use std::io;
use std::process::Command;

pub const ANY_KIND_OF_CHILD: c_int = 0x4000_0000;

unsafe extern "C" {
    /// `clone`, under the name that sanitizers leave alone.
    pub fn __clone(
        run: extern "C" fn(*mut c_void) -> c_int,
        stack: *mut u128,
        flags: c_int,
        argument: *mut c_void,
        ...
    ) -> c_int;
    fn pthread_sigmask(how: c_int, new: &[u64; 16], old: *mut [u64; 16]) -> c_int;
    pub fn waitpid(process: c_int, status: *mut c_int, options: c_int) -> c_int;
}

struct Errand {
    command: Command,
    result: io::Result<()>,
}

extern "C" fn go_between(errand: *mut c_void) -> c_int {
    // SAFETY: the thread that owns it stands still until this process has ended.
    let errand = unsafe { &mut *errand.cast::<Errand>() };
    crate::sys::close_files_on_exec();
    errand.result = errand.command.spawn().map(drop);
    0
}

pub fn orphan(command: Command) -> io::Result<()> {
    const SET_MASK: c_int = 2;
    /// `CLONE_VM` and `CLONE_VFORK`: it borrows this thread's memory, and this thread waits.
    const LIKE_VFORK: c_int = 0x100 | 0x4000;
    let (mut errand, mut stack) = (Errand { command, result: Ok(()) }, vec![0u128; 1 << 14]);
    let (top, mut mask) = (stack.as_mut_ptr_range().end, [0; 16]);
    // SAFETY: the stack and the errand outlast the go-between, which runs no handler of the program's.
    unsafe {
        pthread_sigmask(SET_MASK, &[u64::MAX; 16], &mut mask);
        match __clone(go_between, top, LIKE_VFORK, (&raw mut errand).cast()) {
            -1 => errand.result = Err(io::Error::last_os_error()),
            process => _ = waitpid(process, std::ptr::null_mut(), ANY_KIND_OF_CHILD),
        }
        pthread_sigmask(SET_MASK, &mask, std::ptr::null_mut());
    }
    errand.result
}

//! The signals that users and batch systems send to a job, real-time ones included.
#![allow(unsafe_code, reason = "rustix has neither signal masks nor real-time signals")]

use std::ffi::c_int;

/// Every signal that can be caught and is not a process's own affair, as a fault or a child is.
pub fn from_outside() -> impl Iterator<Item = c_int> {
    use libc::*;
    let own = [SIGKILL, SIGSTOP, SIGCHLD, SIGPIPE, SIGSEGV, SIGBUS, SIGILL, SIGFPE];
    #[cfg(target_os = "linux")]
    let all = (1..32).chain(SIGRTMIN()..=SIGRTMAX());
    #[cfg(not(target_os = "linux"))]
    let all = 1..32;
    all.filter(move |signal| !own.contains(signal))
}

pub fn send(process: u32, signal: c_int) {
    // SAFETY: it touches no memory.
    unsafe { libc::kill(process as libc::pid_t, signal) };
}

/// Runs `action` with this thread's signals blocked. A process that it starts inherits that.
pub fn while_blocked<T>(action: impl FnOnce() -> T) -> T {
    // SAFETY: a set of signals is valid as zeros.
    unsafe {
        let (mut all, mut before) = std::mem::zeroed();
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_SETMASK, &all, &mut before);
        let result = action();
        libc::pthread_sigmask(libc::SIG_SETMASK, &before, std::ptr::null_mut());
        result
    }
}

//! Finds out whether a file can be read, without waiting for ever if its file system hangs.
//!
//! A thread would not do: a process cannot end while one of its threads is stuck in the kernel.

use std::ffi::{c_int, c_void};
use std::fs::{self, File};
use std::time::{Duration, Instant};

use crate::spawn::{__clone, ANY_KIND_OF_CHILD, waitpid};
use crate::sys;

const PATIENCE: Duration = Duration::from_millis(3500);
const NAP: Duration = Duration::from_millis(1);

unsafe extern "C" {
    fn kill(process: c_int, signal: c_int) -> c_int;
}

extern "C" fn read_whole(path: *mut c_void) -> c_int {
    // SAFETY: this process has its own copy of the caller's memory.
    let path = unsafe { *path.cast::<&str>() };
    // Whoever reads the launcher's output would wait for this process too.
    sys::close_all_files();
    let _ = File::open(path).and_then(|mut file| std::io::copy(&mut file, &mut std::io::sink()));
    0
}

/// An error is an answer too. The process must have one thread.
pub fn answers(mut path: &str) -> bool {
    const NO_HANG: c_int = 1;
    const KILL: c_int = 9;
    let mut stack = vec![0u128; 1 << 12];
    // SAFETY: without flags it is a fork whose end sends no signal, and which no plain `wait` sees.
    let child =
        unsafe { __clone(read_whole, stack.as_mut_ptr_range().end, 0, (&raw mut path).cast()) };
    let mut waited = Duration::ZERO;
    // SAFETY: it stores no status.
    while child > 0
        && unsafe { waitpid(child, std::ptr::null_mut(), NO_HANG | ANY_KIND_OF_CHILD) } == 0
    {
        if waited > PATIENCE {
            // SAFETY: the child has not been waited for, so the number is still its own.
            unsafe { kill(child, KILL) };
            return false;
        }
        let began = Instant::now();
        std::thread::sleep(NAP);
        // Waiting for a core is no failure of the file system.
        let stat = fs::read_to_string(format!("/proc/{child}/stat")).unwrap_or_default();
        if !stat.rsplit(") ").next().is_some_and(|rest| rest.starts_with('R')) {
            waited += began.elapsed();
        }
    }
    true
}

//! Notices that the agent itself was suspended, as a batch system does to all of a job's processes.
//!
//! It cannot look at its rank meanwhile, and the rank's own counts do not tell a stop from a sleep.
#![allow(unsafe_code, reason = "a signal handler")]

use std::fs::File;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ripplecast_trace::Nanos;

use crate::watch;

/// Several times as long as the agent ever waits for its rank.
const SHORTEST: Nanos = Nanos(100_000_000);

static WAS_CONTINUED: AtomicBool = AtomicBool::new(false);

pub struct Suspension {
    schedstat: Option<File>,
    woken: Nanos,
    /// How long this thread has waited for a core, and when that was read.
    queued: (Nanos, Nanos),
}

impl Suspension {
    pub fn new(now: Nanos) -> Self {
        extern "C" fn continued(_: libc::c_int) {
            WAS_CONTINUED.store(true, Relaxed);
        }
        // SAFETY: the handler only stores a flag, and a set of signals is empty as zeros.
        unsafe {
            let mut signals = std::mem::zeroed();
            libc::signal(libc::SIGCONT, continued as *const () as libc::sighandler_t);
            libc::sigaddset(&mut signals, libc::SIGCONT);
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &signals, std::ptr::null_mut());
        }
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        Self { queued: (queued(schedstat.as_ref()), now), schedstat, woken: now }
    }

    /// The time since the last call, if the agent was suspended for most of it. It has just waited for
    /// its rank from `waited_from` on.
    pub fn until(&mut self, waited_from: Nanos, now: Nanos) -> Option<Range<Nanos>> {
        let woken = std::mem::replace(&mut self.woken, now);
        // A control group is frozen with no signal. Then only a wait that overran shows it, since
        // the agent's own work may have been held up by a disk.
        let from = if WAS_CONTINUED.swap(false, Relaxed) { woken } else { waited_from };
        if now - self.queued.1 < SHORTEST {
            return None;
        }
        let (before, _) =
            std::mem::replace(&mut self.queued, (queued(self.schedstat.as_ref()), now));
        let stood = now - from - (self.queued.0 - before);
        (stood >= SHORTEST && stood + stood > now - from).then_some(from..now)
    }
}

fn queued(schedstat: Option<&File>) -> Nanos {
    let mut buffer = [0; 80];
    let field = watch::read(schedstat, &mut buffer).split(' ').nth(1);
    Nanos(field.and_then(|ns| ns.parse().ok()).unwrap_or(0))
}

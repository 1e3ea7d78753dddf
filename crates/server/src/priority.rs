//! Gives work an order on each core: what users have asked for, then looks at running jobs, then the rest.
//!
//! The system's scheduler keeps the order, so no work has to be interruptible. Threads keep their usual
//! priority until more urgent work begins in this process, and then go to the lowest for good, since only root
//! may raise one. So looks do not starve on a machine that they share with other programs.
//!
//! The control plane and the threads that move bytes, which also take uploads and name hangs, are ahead of all these.

use std::cell::RefCell;
use std::sync::Arc;

use parking_lot::Mutex;
use ripplecast_net::claim;
use ripplecast_schedule::{Claim, Urgency};
use rustix::process::{Pid, getpid, getpriority_process, setpriority_process};

/// A run's thread then gets eleven times the share of one of these.
const LOWEST: i32 = 19;

/// Each piece of work that is under way in this process.
static GOING: Mutex<Vec<Piece>> = Mutex::new(Vec::new());

thread_local! {
    static MEMBERSHIP: RefCell<Option<Membership>> = const { RefCell::new(None) };
}

#[derive(Clone)]
struct Piece {
    threads: Arc<Threads>,
    /// Quick work ends before others could get in its way, so it puts none behind.
    is_quick: bool,
}

impl Piece {
    fn is_ahead_of(&self, urgency: Urgency) -> bool {
        !self.is_quick && self.threads.urgency > urgency
    }
}

/// Threads that do work of one urgency.
pub(crate) struct Threads {
    pub urgency: Urgency,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    members: Vec<Pid>,
    is_behind: bool,
}

/// A thread's id may go to another, so it leaves its set as it ends.
struct Membership(Arc<Threads>, Pid);

impl Drop for Membership {
    fn drop(&mut self) {
        self.0.state.lock().members.retain(|&thread| thread != self.1);
    }
}

/// The work ends when this is dropped.
#[must_use]
pub(crate) struct Going(Piece);

impl Drop for Going {
    fn drop(&mut self) {
        let is_own = |other: &Piece| {
            Arc::ptr_eq(&other.threads, &self.0.threads) && other.is_quick == self.0.is_quick
        };
        let mut going = GOING.lock();
        let at = going.iter().position(is_own).expect("it was listed as it began");
        going.swap_remove(at);
    }
}

impl Threads {
    pub fn new(urgency: Urgency) -> Arc<Self> {
        Arc::new(Self { urgency, state: Mutex::default() })
    }

    /// Adds the calling thread for the rest of its life.
    pub fn join(self: &Arc<Self>) {
        let thread = rustix::thread::gettid();
        MEMBERSHIP.set(Some(Membership(self.clone(), thread)));
        let mut state = self.state.lock();
        state.members.push(thread);
        if state.is_behind {
            set_priority(Some(thread), LOWEST);
        }
    }

    /// Puts these threads behind more urgent work, and less urgent work behind them.
    pub fn begin(self: &Arc<Self>, claim: Claim) -> Going {
        // A look has no size, and is never quick.
        let is_quick = claim.is_quick() && self.urgency == Urgency::Asked;
        let (piece, mut going) = (Piece { threads: self.clone(), is_quick }, GOING.lock());
        for other in &*going {
            if piece.is_ahead_of(other.threads.urgency) {
                other.threads.step_behind();
            } else if other.is_ahead_of(self.urgency) {
                self.step_behind();
            }
        }
        going.push(piece.clone());
        Going(piece)
    }

    fn step_behind(&self) {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.is_behind, true) {
            state.members.iter().for_each(|&thread| set_priority(Some(thread), LOWEST));
        }
    }

    /// Whether they are behind work that has ended, so that new threads would do better.
    pub fn are_left_behind(&self) -> bool {
        let is_behind = self.state.lock().is_behind;
        is_behind && !GOING.lock().iter().any(|other| other.is_ahead_of(self.urgency))
    }
}

/// Gives a thread that was started for the current claim's work its place in the order.
pub(crate) fn begin_on_this_thread() -> Going {
    let threads = Threads::new(claim::current().urgency());
    threads.join();
    threads.begin(claim::current())
}

/// Whether this thread may be put behind others. Any that it started would inherit that.
pub(crate) fn may_step_behind() -> bool {
    MEMBERSHIP.with_borrow(|own| own.as_ref().is_some_and(|own| own.0.urgency < Urgency::Asked))
}

/// Puts the calling thread behind the control plane's, however many such threads share its core.
pub fn yield_to_control() {
    lower_priority(3);
}

/// Puts the calling thread at least this far behind the process's first, whichever thread started it.
pub(crate) fn lower_priority(by: i32) {
    let set = MEMBERSHIP.with_borrow(|own| own.as_ref().map(|own| own.0.clone()));
    let state = set.as_ref().map(|set| set.state.lock());
    if state.as_ref().is_none_or(|state| !state.is_behind) {
        set_priority(None, by);
    }
}

/// Linux gives each thread its own priority. Failing to lower it only costs latency.
fn set_priority(thread: Option<Pid>, behind_first: i32) {
    if cfg!(target_os = "linux")
        && let Ok(first) = getpriority_process(Some(getpid()))
    {
        setpriority_process(thread, first + behind_first).ok();
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use ripplecast_schedule::Cost;

    use super::*;

    /// Whether a thread that does the `first` work is the lowest once the `second` has begun beside it.
    fn steps_behind(first: Claim, second: Claim) -> bool {
        let work = move || {
            let own = Threads::new(first.urgency());
            own.join();
            let _going = (own.begin(first), Threads::new(second.urgency()).begin(second));
            lower_priority(7);
            let is_behind = own.state.lock().is_behind;
            assert!(!is_behind || getpriority_process(None) == Ok(LOWEST));
            is_behind
        };
        std::thread::spawn(work).join().unwrap()
    }

    #[test]
    fn a_run_puts_looks_behind_it_and_a_look_puts_builds_that_nobody_asked_for() {
        let long = |claim: Claim| claim.sized(Cost::Run, 1 << 30);
        let (run, build) = (long(Claim::of("ana")), long(Claim::BACKGROUND));
        assert!(steps_behind(Claim::WATCHING, run));
        assert!(steps_behind(build, run));
        assert!(steps_behind(build, Claim::WATCHING));
        assert!(!steps_behind(run, Claim::WATCHING));
        assert!(!steps_behind(run, long(Claim::of("bo"))));
    }
}

//! Gives work an order on each core: what users have asked for, then looks at running jobs, then the rest.
//!
//! The system's scheduler keeps the order, so no work has to be interruptible. Threads keep their usual
//! priority until more urgent work in this process wants their cores, and then step behind it for good, since only
//! root may raise a priority. So they do not starve on a machine that they share with other programs.
//!
//! The control plane and the threads that move bytes, which also take uploads and name hangs, are ahead of all these.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use ripplecast_net::claim;
use ripplecast_schedule::{Claim, Urgency};
use rustix::process::{Pid, getpid, getpriority_process, setpriority_process};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

/// A run's thread then gets eleven times the share of one of these.
const LOWEST: i32 = 19;
/// Longer than most runs, and short enough that a crowd of users only slows other work.
const LONGEST_GIVING_WAY: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(50);

static GOING: LazyLock<Mutex<Order>> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    Mutex::new(Order { cores, pieces: Vec::new() })
});

thread_local! {
    static MEMBERSHIP: RefCell<Option<Membership>> = const { RefCell::new(None) };
}

/// The work that is under way in this process.
struct Order {
    cores: usize,
    pieces: Vec<Piece>,
}

#[derive(Clone)]
struct Piece {
    threads: Arc<Threads>,
    /// Quick work ends before others could get in its way, so it puts none behind.
    is_quick: bool,
}

impl Order {
    /// The urgency that all others must step behind. None while each thread has a core.
    fn first(&self) -> Option<Urgency> {
        let mut sets = Vec::from_iter(self.pieces.iter().map(|piece| &piece.threads));
        sets.sort_unstable_by_key(|set| Arc::as_ptr(set));
        sets.dedup_by_key(|set| Arc::as_ptr(set));
        let is_crowded = sets.iter().map(|set| set.count).sum::<usize>() > self.cores;
        let long = self.pieces.iter().filter(|piece| is_crowded && !piece.is_quick);
        long.map(|piece| piece.threads.urgency).max()
    }

    fn add(&mut self, piece: Piece) {
        self.pieces.push(piece);
        let first = self.first();
        let behind = self.pieces.iter().filter(|piece| Some(piece.threads.urgency) < first);
        behind.for_each(|piece| piece.threads.step_behind());
    }

    /// Whether long work that is more urgent than this could use every core.
    fn is_full_before(&self, urgency: Urgency) -> bool {
        let ahead = self.pieces.iter().filter(|it| !it.is_quick && it.threads.urgency > urgency);
        ahead.map(|piece| piece.threads.count).sum::<usize>() >= self.cores
    }
}

/// Threads that do work of one urgency.
pub(crate) struct Threads {
    pub urgency: Urgency,
    count: usize,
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
        let pieces = &mut GOING.lock().pieces;
        let at = pieces.iter().position(is_own).expect("it was listed as it began");
        pieces.swap_remove(at);
    }
}

impl Threads {
    pub fn new(urgency: Urgency, count: usize) -> Arc<Self> {
        Arc::new(Self { urgency, count, state: Mutex::default() })
    }

    /// Adds the calling thread for the rest of its life.
    pub fn join(self: &Arc<Self>) {
        let thread = rustix::thread::gettid();
        MEMBERSHIP.set(Some(Membership(self.clone(), thread)));
        let is_behind = {
            let mut state = self.state.lock();
            state.members.push(thread);
            state.is_behind
        };
        // It may lose its core at once, so it holds no lock.
        if is_behind {
            put_behind(thread, self.urgency);
        }
    }

    fn piece(self: &Arc<Self>, claim: Claim) -> Piece {
        // A look has no size, and is never quick.
        Piece {
            threads: self.clone(),
            is_quick: claim.is_quick() && self.urgency == Urgency::Asked,
        }
    }

    /// Puts these threads behind more urgent work, and less urgent work behind them. None of them may call it.
    pub fn begin(self: &Arc<Self>, claim: Claim) -> Going {
        let piece = self.piece(claim);
        GOING.lock().add(piece.clone());
        Going(piece)
    }

    fn step_behind(&self) {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.is_behind, true) {
            state.members.iter().for_each(|&thread| put_behind(thread, self.urgency));
        }
    }

    /// Whether they are behind work that has ended, so that new threads would do better.
    pub fn are_left_behind(&self) -> bool {
        let is_behind = self.state.lock().is_behind;
        is_behind && !GOING.lock().is_full_before(self.urgency)
    }
}

/// Gives a thread that was started for the current claim's work its place in the order.
pub(crate) fn begin_on_this_thread() -> Going {
    let threads = Threads::new(claim::current().urgency(), 1);
    let going = threads.begin(claim::current());
    threads.join();
    going
}

/// Holds background work back while users' work has this server's cores. It is for moving many bytes, which no
/// thread's priority restrains.
pub(crate) async fn give_way() {
    let begun = Instant::now();
    while claim::current().urgency() == Urgency::Background
        && GOING.lock().is_full_before(Urgency::Watching)
        && begun.elapsed() < LONGEST_GIVING_WAY
    {
        sleep(LOOK_EVERY).await;
    }
}

/// Whether this thread may be put behind others. Any that it started would inherit that.
pub(crate) fn may_step_behind() -> bool {
    MEMBERSHIP.with_borrow(|own| own.as_ref().is_some_and(|own| own.0.urgency < Urgency::Asked))
}

/// For code that such a thread may wait on. The new thread is then started by another, since it goes on to serve all.
pub(crate) fn spawn_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    match may_step_behind() {
        true => tokio::spawn(ripplecast_store::disk::unblock(work)),
        false => tokio::task::spawn_blocking(work),
    }
}

/// Puts the calling thread behind the control plane's, however many such threads share its core.
pub fn yield_to_control() {
    lower_priority(3);
}

/// Puts the calling thread at least this far behind the process's first, whichever thread started it.
pub(crate) fn lower_priority(by: i32) {
    set_priority(None, by);
    // Root may have raised it again.
    let own = MEMBERSHIP.with_borrow(|own| own.as_ref().map(|own| (own.0.clone(), own.1)));
    if let Some((set, thread)) = own.filter(|(set, _)| set.state.lock().is_behind) {
        put_behind(thread, set.urgency);
    }
}

/// A server may have a dozen threads of background work, which at the lowest priority would still match one run's.
fn put_behind(thread: Pid, urgency: Urgency) {
    set_priority(Some(thread), LOWEST);
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "rustix sets no scheduling policy")]
    if urgency == Urgency::Background {
        // SAFETY: zeros are a valid `sched_param`, and the call only reads it.
        unsafe {
            libc::sched_setscheduler(thread.as_raw_pid(), libc::SCHED_IDLE, &std::mem::zeroed())
        };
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

    /// The priority and policy of a thread that does the `first` work, once the `second` has begun beside it.
    fn beside(cores: usize, first: Claim, second: Claim) -> (i32, i32) {
        let work = move || {
            let mut order = Order { cores, pieces: Vec::new() };
            let [own, other] = [first, second].map(|claim| Threads::new(claim.urgency(), 1));
            own.join();
            order.add(own.piece(first));
            order.add(other.piece(second));
            lower_priority(7);
            let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            let fields = Vec::from_iter(stat.rsplit_once(") ").unwrap().1.split(' '));
            (fields[16].parse().unwrap(), fields[38].parse().unwrap())
        };
        std::thread::spawn(work).join().unwrap()
    }

    #[test]
    fn runs_go_before_looks_and_those_before_unasked_builds_where_cores_are_short() {
        let long = |claim: Claim| claim.sized(Cost::Run, 1 << 30);
        let (run, look, build) = (long(Claim::of("ana")), Claim::WATCHING, long(Claim::BACKGROUND));
        let usual = beside(2, build, run);
        assert_eq!(usual.1, libc::SCHED_OTHER);
        assert_eq!(beside(1, look, run), (LOWEST, libc::SCHED_OTHER));
        for ahead in [run, look] {
            assert_eq!(beside(1, build, ahead), (LOWEST, libc::SCHED_IDLE));
        }
        for (first, second) in [(run, look), (run, long(Claim::of("bo"))), (look, Claim::of("bo"))]
        {
            assert_eq!(beside(1, first, second), usual);
        }
    }
}

//! Runs this program's threads one at a time, in virtual time, in an order that a seed fixes.
//!
//! Threads are real, but only the one that has the *turn* runs. It passes the turn on where it would
//! have waited, and the clock then jumps to the next thread that is due. [`calls`] puts this under the
//! standard library, so code that uses threads, locks, clocks and random numbers runs unchanged.
//!
//! Every thread belongs to a [`Process`], which can be paused or killed.

#![allow(unsafe_code, reason = "it stands in for the operating system")]

mod calls;

use std::cell::{Cell, UnsafeCell};
use std::collections::{BTreeSet, VecDeque};
use std::hash::Hasher;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use fastrand::Rng;
use rustc_hash::{FxHashMap, FxHasher};

pub use self::calls::fix_addresses;

/// A thread may work for so long before the others catch up.
const QUANTUM_NS: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Process(usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ThreadId(usize);

/// When a thread is due, and its lot among those that are due then.
type Due = (u64, u32);

struct Thread {
    process: Process,
    /// 1 once it has been given the turn.
    turn: &'static AtomicU32,
    due: Option<Due>,
    /// It has worked until then, and so cannot be woken sooner.
    busy_until_ns: u64,
    /// The address that it waits on.
    futex: Option<usize>,
    /// It may hold a lock that all processes share, so it is stopped only once it waits.
    is_preempted: bool,
    has_ended: bool,
    random: Rng,
}

enum State {
    Running,
    /// With the threads that have become due.
    Paused(Vec<ThreadId>),
    Killed,
}

struct Kernel {
    now_ns: u64,
    threads: Vec<Thread>,
    processes: Vec<State>,
    queue: BTreeSet<(Due, ThreadId)>,
    futexes: FxHashMap<usize, VecDeque<ThreadId>>,
    random: Rng,
    /// Of who had the turn when.
    schedule: FxHasher,
    turns: u64,
    /// How much slower than the model's own the servers' cores are.
    slowdown: u64,
    /// The same for their control threads, whose work usually takes no time.
    control_slowdown: u64,
}

struct Global(UnsafeCell<Option<Kernel>>);

// SAFETY: only the thread that has the turn touches it, and passing the turn orders memory.
unsafe impl Sync for Global {}

static KERNEL: Global = Global(UnsafeCell::new(None));

thread_local! {
    /// None outside a simulation.
    static ME: Cell<Option<ThreadId>> = const { Cell::new(None) };
    /// The time that this thread has worked since it got the turn.
    static AHEAD_NS: Cell<u64> = const { Cell::new(0) };
    /// The slowdown of its work, or 0 while that takes no time.
    static SLOWDOWN: Cell<u64> = const { Cell::new(0) };
}

/// Runs `work` in no virtual time, and so without losing the turn unless it waits.
pub fn instantly<T>(work: impl FnOnce() -> T) -> T {
    let slowdown = SLOWDOWN.replace(0);
    let outcome = work();
    SLOWDOWN.set(slowdown);
    outcome
}

fn with_kernel<T>(work: impl FnOnce(&mut Kernel) -> T) -> T {
    // SAFETY: the caller has the turn, and no method of `Kernel` comes back here.
    instantly(|| work(unsafe { &mut *KERNEL.0.get() }.as_mut().expect("a simulation has begun")))
}

impl Kernel {
    fn add_thread(&mut self, process: Process) -> ThreadId {
        let (turn, random) = (Box::leak(Box::default()), self.random.fork());
        let (due, futex, is_preempted) = (None, None, false);
        self.threads.push(Thread {
            process,
            turn,
            due,
            busy_until_ns: 0,
            futex,
            is_preempted,
            has_ended: false,
            random,
        });
        ThreadId(self.threads.len() - 1)
    }

    /// Makes a thread due at a time, unless it is due sooner.
    fn schedule(&mut self, id: ThreadId, at_ns: u64) {
        let thread = &mut self.threads[id.0];
        let at_ns = at_ns.max(thread.busy_until_ns).max(self.now_ns);
        if thread.due.is_none_or(|(due_ns, _)| at_ns < due_ns) {
            let due = (at_ns, self.random.u32(..));
            thread.due.replace(due).inspect(|&later| _ = self.queue.remove(&(later, id)));
            self.queue.insert((due, id));
        }
    }

    fn wake(&mut self, address: usize, most: usize) -> usize {
        let Some(mut waiting) = self.futexes.remove(&address) else { return 0 };
        let count = most.min(waiting.len());
        for id in waiting.drain(..count) {
            self.threads[id.0].futex = None;
            self.schedule(id, 0);
        }
        if !waiting.is_empty() {
            self.futexes.insert(address, waiting);
        }
        count
    }

    /// Whether the thread was woken, and did not just run out of time.
    fn end_wait(&mut self, id: ThreadId) -> bool {
        let Some(address) = self.threads[id.0].futex.take() else { return true };
        let waiting = self.futexes.get_mut(&address).expect("a waiter is listed");
        waiting.retain(|&other| other != id);
        if waiting.is_empty() {
            self.futexes.remove(&address);
        }
        false
    }

    /// Moves the clock on to the thread that runs next.
    fn next(&mut self) -> ThreadId {
        loop {
            let ((at_ns, _), id) = self.queue.pop_first().expect("some thread waits for a time");
            let thread = &mut self.threads[id.0];
            (self.now_ns, thread.due) = (at_ns, None);
            match &mut self.processes[thread.process.0] {
                State::Paused(held) if !thread.is_preempted => held.push(id),
                State::Killed if !thread.is_preempted => {}
                _ => {
                    self.schedule.write_u64(at_ns);
                    self.schedule.write_usize(id.0);
                    self.turns += 1;
                    return id;
                }
            }
        }
    }
}

fn me() -> ThreadId {
    ME.get().expect("this thread is simulated")
}

/// Gives up the turn until a time, or until `futex` is woken. Says whether it was.
fn wait(futex: Option<usize>, until_ns: Option<u64>, is_preempted: bool) -> bool {
    let me = me();
    let (own, next) = with_kernel(|kernel| {
        let thread = &mut kernel.threads[me.0];
        thread.busy_until_ns = kernel.now_ns + AHEAD_NS.replace(0);
        (thread.futex, thread.is_preempted) = (futex, is_preempted);
        futex.inspect(|&address| kernel.futexes.entry(address).or_default().push_back(me));
        until_ns.inspect(|&at_ns| kernel.schedule(me, at_ns));
        let next = kernel.next();
        (kernel.threads[me.0].turn, (next != me).then(|| kernel.threads[next.0].turn))
    });
    if let Some(next) = next {
        calls::give_turn(next);
        calls::await_turn(own);
    }
    with_kernel(|kernel| kernel.end_wait(me))
}

/// Makes the calling thread the first of a simulation, in a process of its own.
///
/// A server's work takes `slowdown` times as long as in the model of [`calls`].
pub fn begin(seed: u64, slowdown: u64) {
    let (threads, queue, futexes, schedule) = Default::default();
    let (processes, random) = (vec![State::Running], Rng::with_seed(seed));
    let mut kernel = Kernel {
        now_ns: 0,
        threads,
        processes,
        queue,
        futexes,
        random,
        schedule,
        turns: 0,
        slowdown,
        control_slowdown: 0,
    };
    calls::prepare();
    ME.set(Some(kernel.add_thread(Process(0))));
    // SAFETY: no other thread is simulated yet.
    unsafe { *KERNEL.0.get() = Some(kernel) };
}

/// Changes that for the threads that start from now on.
pub fn set_slowdown(slowdown: u64) {
    with_kernel(|kernel| kernel.slowdown = slowdown);
}

pub fn set_control_slowdown(slowdown: u64) {
    with_kernel(|kernel| kernel.control_slowdown = slowdown);
}

/// Since the simulation began.
pub fn now() -> Duration {
    Duration::from_nanos(now_ns())
}

fn now_ns() -> u64 {
    with_kernel(|kernel| kernel.now_ns) + AHEAD_NS.get()
}

/// A hash of who had the turn when, and how many turns there were.
pub fn schedule() -> (u64, u64) {
    with_kernel(|kernel| (kernel.schedule.finish(), kernel.turns))
}

/// Lets time pass for this thread, as work does.
pub fn spend(time: Duration) {
    AHEAD_NS.set(AHEAD_NS.get() + time.as_nanos() as u64);
    if AHEAD_NS.get() >= QUANTUM_NS {
        wait(None, Some(0), true);
    }
}

pub fn current_thread() -> ThreadId {
    me()
}

/// Waits until a time, or until one that an [`alarm`] sets.
pub fn doze(until: Option<Duration>) {
    wait(None, until.map(|time| time.as_nanos() as u64), false);
}

/// Ends a thread's [`doze`] at a time. Unlike a wake-up, it costs no turn now.
pub fn alarm(thread: ThreadId, at: Duration) {
    with_kernel(|kernel| kernel.schedule(thread, at.as_nanos() as u64));
}

impl Process {
    /// Runs `main` on the first thread of a new process.
    pub fn spawn(main: impl FnOnce() + Send + 'static) -> Self {
        std::thread::spawn(main);
        with_kernel(|kernel| {
            kernel.processes.push(State::Running);
            let process = Self(kernel.processes.len() - 1);
            kernel.threads.last_mut().expect("one was just made").process = process;
            process
        })
    }

    pub fn current() -> Self {
        with_kernel(|kernel| kernel.threads[me().0].process)
    }

    pub fn pause(self) {
        with_kernel(|kernel| {
            if let state @ State::Running = &mut kernel.processes[self.0] {
                *state = State::Paused(Vec::new());
            }
        });
    }

    pub fn resume(self) {
        with_kernel(|kernel| {
            if let State::Paused(held) = &mut kernel.processes[self.0] {
                let held = std::mem::take(held);
                kernel.processes[self.0] = State::Running;
                held.into_iter().for_each(|id| kernel.schedule(id, 0));
            }
        });
    }

    /// Its threads never run again, and nothing that they own is dropped.
    pub fn kill(self) {
        with_kernel(|kernel| kernel.processes[self.0] = State::Killed);
    }
}

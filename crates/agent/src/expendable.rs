//! The threads that read the rank's code and memory. The agent can do without any of them.
//!
//! Those files are the job's, which may change them, and their file system may hang. So the thread that
//! saves events never reads them. A panic ends only its own thread, and a fault or an abort stops it for good.
#![allow(unsafe_code, reason = "a signal's handler")]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::sync::Once;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use crate::watch;

/// How long an answer is waited for while its thread is blocked, at least and at most, and for how long on a core that may be.
const BLOCKED_PATIENCE: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(30)];
const MOST_TICKS: usize = 1000;
const FAULTS: [c_int; 3] = [libc::SIGBUS, libc::SIGSEGV, libc::SIGABRT];
const LOOK_EVERY: Duration = Duration::from_millis(10);

thread_local! {
    static IS_EXPENDABLE: Cell<bool> = const { Cell::new(false) };
}

extern "C" fn on_fault(signal: c_int, details: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel gives the details, and these functions may be called in a handler.
    unsafe {
        let is_own = (*details).si_code > 0 || (*details).si_pid() == libc::getpid();
        if signal == libc::SIGBUS && is_own && crate::loaded::blank((*details).si_addr() as usize) {
            return;
        }
        while is_own && IS_EXPENDABLE.get() {
            libc::pause();
        }
        // A launcher may send the whole job that one.
        if is_own || signal != libc::SIGABRT {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
}

/// If no thread can be had, the work is not done.
pub fn spawn(work: impl FnOnce() + Send + 'static) {
    static HANDLERS: Once = Once::new();
    // SAFETY: an action is valid as zeros, and the handler takes what its flags promise.
    HANDLERS.call_once(|| unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_fault as extern "C" fn(_, _, _) as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
        for signal in FAULTS {
            libc::sigaction(signal, &action, std::ptr::null_mut());
        }
    });
    let _ = std::thread::Builder::new().spawn(|| {
        IS_EXPENDABLE.set(true);
        // SAFETY: a set of signals is valid as zeros. The agent starts with all of them blocked.
        unsafe {
            let mut faults = std::mem::zeroed();
            FAULTS.into_iter().for_each(|signal| _ = libc::sigaddset(&mut faults, signal));
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &faults, std::ptr::null_mut());
        }
        work();
    });
}

/// Such a thread, for questions whose answers the events need at once.
pub struct Oracle<Q, A> {
    ask: Sender<Q>,
    answers: Receiver<Option<A>>,
    /// The thread's file in /proc, once it has come.
    stat: (Receiver<File>, Option<File>),
    /// Whether the last answer has yet to come.
    is_behind: bool,
}

impl<Q: Send + 'static, A: Send + 'static> Oracle<Q, A> {
    pub fn start<S: Default + 'static>(answer: fn(&mut S, Q) -> Option<A>) -> Self {
        let ((ask, asked), (tell, answers), (show, shown)) = (channel(), channel(), channel());
        spawn(move || {
            let _ = File::open("/proc/thread-self/stat").map(|stat| show.send(stat));
            let mut state = S::default();
            let _ = asked.iter().try_for_each(|question| tell.send(answer(&mut state, question)));
        });
        Self { ask, answers, stat: (shown, None), is_behind: false }
    }

    /// Whether the thread runs or lacks only a core, and for how many ticks it has run.
    fn work(&mut self) -> (bool, usize) {
        let ((shown, stat), mut buffer) = (&mut self.stat, [0; 512]);
        if stat.is_none() {
            match shown.try_recv() {
                Ok(file) => *stat = Some(file),
                Err(cause) => return (cause == std::sync::mpsc::TryRecvError::Empty, 0),
            }
        }
        let stat = watch::read(stat.as_ref(), &mut buffer);
        (stat.starts_with('R'), [14, 15].iter().filter_map(|&it| watch::field(stat, it)).sum())
    }

    /// Whether it has yet to come back from a question that was given up.
    pub fn is_stuck(&mut self) -> bool {
        self.is_behind = self.is_behind && self.answers.try_recv().is_err();
        self.is_behind
    }

    /// None if the thread has failed or is stuck. A busy host only makes it take longer, and so does a
    /// slow file system, for as long as the asker `can_wait`.
    pub fn ask(&mut self, question: Q, can_wait: impl Fn() -> bool) -> Option<A> {
        if self.is_stuck() {
            return None;
        }
        self.ask.send(question).ok()?;
        self.is_behind = true;
        let (mut pause, mut blocked, mut first_ticks) = (LOOK_EVERY, Duration::ZERO, None);
        while blocked < BLOCKED_PATIENCE[usize::from(!blocked.is_zero() && can_wait())] {
            let began = Instant::now();
            match self.answers.recv_timeout(pause) {
                Ok(answer) => {
                    self.is_behind = false;
                    return answer;
                }
                Err(RecvTimeoutError::Disconnected) => break,
                Err(RecvTimeoutError::Timeout) => blocked += began.elapsed().min(pause),
            }
            let (runs, ticks) = self.work();
            if ticks > *first_ticks.get_or_insert(ticks) + MOST_TICKS {
                break;
            }
            // A rank whose ring is full waits only for an agent whose first thread is runnable.
            pause = if runs { Duration::ZERO } else { LOOK_EVERY };
            std::thread::yield_now();
        }
        None
    }
}

#[test]
fn a_thread_that_panics_faults_aborts_or_hangs_costs_only_its_answers() {
    fn deeper(depth: u64) -> u64 {
        if depth == 0 { 0 } else { std::hint::black_box(deeper(depth - 1)) + 1 }
    }
    let accidents: [fn(); 4] = [
        || panic!("as a parser might"),
        || _ = deeper(std::hint::black_box(u64::MAX)),
        || std::process::abort(),
        || std::thread::sleep(Duration::MAX),
    ];
    std::thread::scope(|scope| {
        for accident in accidents {
            scope.spawn(move || {
                let start = || Oracle::start(|(): &mut (), work: fn()| Some((work(), 7).1));
                let mut oracle = crate::signals::while_blocked(start);
                let answers = [|| (), accident, || ()].map(|work| oracle.ask(work, || false));
                assert_eq!(answers, [Some(7), None, None]);
            });
        }
    });
}

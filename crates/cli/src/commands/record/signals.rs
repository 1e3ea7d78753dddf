//! Stands between a job's launcher and whoever signals it or waits for it.
//!
//! The launcher gets each signal once, as it would without `record`: one sent to this process alone
//! is passed on, and one sent to the whole process group or allocation has reached it already.

use std::collections::BTreeSet;
use std::ffi::c_int;
use std::io;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use ripplecast_agent::signals;
use rustix::process::{
    Pid, Resource, Rlimit, WaitId, WaitIdOptions, getpgid, getpgrp, setrlimit, waitid,
};
use signal_hook::consts::signal::*;
use signal_hook::iterator::Signals;

const JOB_CONTROL: [c_int; 3] = [SIGTSTP, SIGTTIN, SIGTTOU];
/// A batch system signals an allocation's processes one by one, within about this time.
const SPREAD: Duration = Duration::from_millis(20);

/// How a job ended, if not with 0. `record` ends in the same way, whatever became of the trace.
#[derive(Clone, Copy, Debug)]
pub struct JobFailed(pub ExitStatus);

impl std::fmt::Display for JobFailed {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "the job failed ({})", self.0)
    }
}

impl JobFailed {
    pub fn exit(self) -> ! {
        self.0.signal().into_iter().for_each(die_of);
        std::process::exit(self.0.code().unwrap_or(1))
    }
}

fn die_of(signal: c_int) {
    // A core file of this process would replace the job's.
    let _ = setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
    let _ = signal_hook::low_level::emulate_default_handler(signal);
    std::process::exit(128 + signal)
}

/// Whether `signal` is in one of the sets that /proc gives for a process.
fn is_listed(process: u32, set: &str, signal: c_int) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap_or_default();
    let bits = status.lines().find_map(|line| line.strip_prefix(set));
    let bits = bits.and_then(|bits| u64::from_str_radix(bits.trim(), 16).ok());
    bits.is_some_and(|bits| bits >> (signal - 1) & 1 == 1)
}

/// An idle process beside the job, which leaves every signal pending. Nobody has a reason to signal
/// it alone, so what it gets was sent to all.
struct Witness(Child);

impl Witness {
    fn start() -> Option<Self> {
        let mut command = Command::new("cat");
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        signals::while_blocked(|| command.spawn()).ok().map(Self)
    }

    fn saw(&self, signal: c_int) -> bool {
        is_listed(self.0.id(), "ShdPnd:", signal)
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub struct Job {
    child: Child,
    signals: Signals,
    /// The signals that this process was started to ignore.
    ignored: Vec<c_int>,
    witness: Option<Witness>,
}

impl Job {
    pub fn start(command: &mut Command) -> io::Result<Self> {
        let (ignored, heeded): (Vec<_>, Vec<_>) = signals::from_outside()
            .partition(|&signal| is_listed(std::process::id(), "SigIgn:", signal));
        let signals = Signals::new(heeded.into_iter().chain([SIGCHLD]))?;
        let child = command.spawn()?;
        // Only now, so that the job inherits them as ignored. A launcher may still handle them.
        ignored.iter().for_each(|&signal| drop(signals.add_signal(signal)));
        Ok(Self { child, signals, ignored, witness: Witness::start() })
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// Afterwards only a request to end stops this process. A late call to checkpoint does not.
    pub fn wait(mut self) -> io::Result<ExitStatus> {
        let (job, mut suspending) = (Pid::from_child(&self.child), false);
        let status = loop {
            if let Some(status) = self.child.try_wait()? {
                break status;
            }
            let mut received: BTreeSet<_> = self.signals.wait().collect();
            if received.iter().any(|&signal| signal != SIGCHLD) {
                std::thread::sleep(SPREAD);
                received.extend(self.signals.pending());
            }
            received.remove(&SIGCHLD);
            self.pass_on(&received);
            suspending |= received.iter().any(|signal| JOB_CONTROL.contains(signal));
            suspending &= !received.contains(&SIGCONT);
            // A shell takes its terminal back only when this process stops too.
            let stopped = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG;
            if suspending && matches!(waitid(WaitId::Pid(job), stopped), Ok(Some(_))) {
                suspending = false;
                signals::send(std::process::id(), SIGSTOP);
            }
        };
        let Self { mut signals, ignored, .. } = self;
        // These were meant for the job, and may be what ended it.
        signals.pending().for_each(drop);
        std::thread::spawn(move || {
            for signal in signals.forever().filter(|signal| !ignored.contains(signal)) {
                match signal {
                    SIGHUP | SIGINT | SIGQUIT | SIGTERM => die_of(signal),
                    _ if JOB_CONTROL.contains(&signal) => {
                        signals::send(std::process::id(), SIGSTOP);
                    }
                    _ => {}
                }
            }
        });
        Ok(status)
    }

    fn pass_on(&mut self, received: &BTreeSet<c_int>) {
        let in_group = getpgid(Some(Pid::from_child(&self.child))) == Ok(getpgrp());
        let saw = |&signal: &c_int| self.witness.as_ref().is_some_and(|it| it.saw(signal));
        let (shared, own): (Vec<_>, Vec<_>) = received.iter().copied().partition(saw);
        if !shared.is_empty() {
            self.witness = Witness::start();
        }
        let missed = own.iter().chain(shared.iter().filter(|_| !in_group));
        missed.for_each(|&signal| signals::send(self.child.id(), signal));
    }
}

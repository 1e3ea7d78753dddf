//! `watch --exec`: runs a command of the user's when a job's state changes.

use std::io::{self, Write};
use std::process::{Command, Stdio};
use std::thread::JoinHandle;

use clap::{Args, ValueEnum};
use ripplecast_api::watch::{JobState, JobStatus};

use crate::output::note;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Event {
    /// The job has become stuck
    Stuck,
    /// A finding shows a fault that is new, other than a hang
    Fault,
    /// Nothing is heard of the job any more
    Silent,
    /// The job has ended, and its findings are ready
    Ended,
}

#[derive(Debug, Args)]
pub struct AlertFlags {
    /// A shell command to run at each change of --on. It gets that look's JSON on its standard input
    #[arg(long, value_name = "CMD")]
    exec: Option<String>,
    /// The changes at which --exec runs. Those that hold at the first look count too
    #[arg(long, value_name = "CHANGES", requires = "exec")]
    #[arg(value_enum, value_delimiter = ',', default_value = "stuck,fault")]
    on: Vec<Event>,
}

/// Commands run side by side, so a slow one delays no later alert. Dropping this waits for them.
pub struct Alerts {
    flags: AlertFlags,
    state: JobState,
    running: Vec<JoinHandle<()>>,
}

impl Alerts {
    pub fn new(flags: AlertFlags) -> Self {
        Self { flags, state: JobState::Running, running: Vec::new() }
    }

    fn is_due(&mut self, status: &JobStatus, has_new_fault: bool) -> bool {
        // A server that has just begun to follow the job calls it silent until it has heard from it.
        let is_known =
            !status.is_preparing || matches!(status.state, JobState::Running | JobState::Stuck);
        let has_changed =
            is_known && std::mem::replace(&mut self.state, status.state) != status.state;
        self.flags.on.iter().any(|event| match event {
            Event::Stuck => has_changed && status.state == JobState::Stuck,
            Event::Silent => has_changed && status.state == JobState::Silent,
            Event::Ended => has_changed && status.state == JobState::Ended,
            Event::Fault => has_new_fault,
        })
    }

    pub fn take(&mut self, status: &JobStatus, has_new_fault: bool) {
        let Some(command) = self.flags.exec.clone() else { return };
        if self.is_due(status, has_new_fault) {
            let status = status.clone();
            self.running.retain(|thread| !thread.is_finished());
            self.running.push(std::thread::spawn(move || {
                if let Err(error) = run(&command, &status) {
                    note(format!("warning: the command of --exec failed: {error}"));
                }
            }));
        }
    }
}

impl Drop for Alerts {
    fn drop(&mut self) {
        self.running.drain(..).for_each(|thread| _ = thread.join());
    }
}

/// What it prints goes to standard error, so that `--json` stays one object a line.
fn run(command: &str, status: &JobStatus) -> anyhow::Result<()> {
    let mut shell = Command::new("sh");
    let mut child =
        shell.args(["-c", command]).stdin(Stdio::piped()).stdout(io::stderr()).spawn()?;
    let mut input = child.stdin.take().expect("it is piped");
    // The command need not read it.
    writeln!(input, "{}", serde_json::to_string(status)?).ok();
    drop(input);
    let ending = child.wait()?;
    anyhow::ensure!(ending.success(), "{ending}");
    Ok(())
}

#[test]
fn each_change_is_due_once_and_a_new_follower_repeats_none() {
    use JobState::{Ended, Running, Silent, Stuck};
    let on = vec![Event::Stuck, Event::Silent, Event::Ended];
    let mut alerts = Alerts::new(AlertFlags { exec: None, on });
    for (state, is_preparing, is_due) in [
        (Stuck, true, true),
        (Stuck, false, false),
        (Silent, true, false),
        (Stuck, false, false),
        (Running, false, false),
        (Stuck, false, true),
        (Silent, false, true),
        (Ended, true, false),
        (Ended, false, true),
        (Ended, false, false),
    ] {
        let status = JobStatus { state, is_preparing, ..JobStatus::default() };
        assert_eq!(alerts.is_due(&status, true), is_due, "{state:?}");
    }
}

//! One server process of a local cluster.
//!
//! The process holds a lock on its pid file, which it has as its standard input. So it is running
//! exactly if that file is locked, and a pid that has gone to another program is never signalled.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::thread::JoinHandle;

use anyhow::Context;
use ripplecast_api::Client;
use rustix::process::{Pid, Signal, kill_process};

use super::layout::Layout;
use crate::files;

pub(super) struct Process {
    pid_file: PathBuf,
    log: PathBuf,
    child: Option<Child>,
    /// A paused server keeps a probe waiting, which must not hold up the others.
    probe: Option<JoinHandle<bool>>,
    /// How often this command has started it.
    pub starts: u32,
    pub ready: bool,
}

impl Process {
    pub fn all(layout: &Layout) -> Vec<Self> {
        let one = |index| {
            let (pid_file, log) = (layout.pid_file(index), layout.log(index));
            Self { pid_file, log, child: None, probe: None, starts: 0, ready: false }
        };
        (0..layout.len()).map(one).collect()
    }

    pub fn is_starting(&self) -> bool {
        self.starts > 0 && !self.ready
    }

    /// Its pid, if it is running.
    pub fn pid(&mut self) -> anyhow::Result<Option<i32>> {
        if let Some(child) = &mut self.child {
            return Ok(child.try_wait()?.is_none().then_some(child.id() as i32));
        }
        if files::try_lock(&self.pid_file)?.is_some() {
            return Ok(None);
        }
        let pid = std::fs::read_to_string(&self.pid_file)?.trim().parse();
        pid.map(Some).with_context(|| format!("{} holds no pid", self.pid_file.display()))
    }

    pub fn start(&mut self, mut command: Command) -> anyhow::Result<()> {
        let mut lock = files::open_lock(&self.pid_file)?;
        lock.lock()?;
        let log = File::options().create(true).append(true).open(&self.log)?;
        let child = command.stdin(lock.try_clone()?).stdout(log.try_clone()?).stderr(log).spawn();
        let child = child.context("a server process cannot be started")?;
        // In place, since a full disk would not give the block back.
        writeln!(lock, "{:10}", child.id())?;
        (self.child, self.probe, self.ready) = (Some(child), None, false);
        self.starts += 1;
        Ok(())
    }

    /// Takes the result of the last probe, or sends the next.
    pub fn probe(&mut self, client: &Client, url: &str) -> anyhow::Result<()> {
        if let Some(probe) = self.probe.take_if(|probe| probe.is_finished()) {
            self.ready = probe.join().unwrap_or(false);
        }
        if !self.ready
            && self.probe.is_none()
            && let Some(pid) = self.pid()?
        {
            let client = client.at([url])?;
            // The port may be another cluster's, of which this folder is a copy.
            let query = [("wait_ms", 1000), ("pid", pid)];
            let ask = move || client.get::<bool>("/readyz", &query).is_ok();
            self.probe = Some(std::thread::Builder::new().spawn(ask)?);
        }
        Ok(())
    }

    /// Returns whether it was running.
    pub fn signal(&mut self, signal: Signal) -> anyhow::Result<bool> {
        let Some(pid) = self.pid()?.and_then(Pid::from_raw) else { return Ok(false) };
        match kill_process(pid, signal) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(true),
            Err(error) => {
                Err(error).context(format!("process {} cannot be stopped", pid.as_raw_nonzero()))
            }
        }
    }

    /// The end of its log, for an error message.
    pub fn last_words(&self) -> String {
        let log = std::fs::read_to_string(&self.log).unwrap_or_default();
        let last = log.lines().next_back().unwrap_or("it has logged nothing");
        format!("{}; see {}", last.trim_start_matches("error: "), self.log.display())
    }
}

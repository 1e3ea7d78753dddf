//! Sets a spool up in a process of its own, so that a file system that hangs cannot hold the job.
//!
//! A thread would not do: a process cannot end while one of its threads is stuck in the kernel.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use anyhow::Context;
use ripplecast_agent::signals;
use ripplecast_agent::spool::{self, SpoolError};
use ripplecast_api::Provenance;
use serde::{Deserialize, Serialize};

use super::{launch, slurm};
use crate::files;

const PATIENCE: Duration = Duration::from_secs(4);
const RELEASE_PATIENCE: Duration = Duration::from_millis(500);
/// Has the name and the labels of the job that a spool is for. A running `record` keeps it locked.
pub const RESERVATION: &str = "ripplecast-reserved";

#[derive(Serialize, Deserialize)]
pub enum Task {
    /// One job's spool, which stays reserved after the command if `is_lasting`.
    Spool { name: String, provenance: Provenance, is_lasting: bool },
    /// A user's root for the spools of `slurm prolog`.
    Root,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Failure {
    /// The folder is another job's.
    InUse(String),
    Unusable(String),
}

impl std::fmt::Display for Failure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (Self::InUse(cause) | Self::Unusable(cause)) = self;
        formatter.write_str(cause)
    }
}

impl std::error::Error for Failure {}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        error.downcast().unwrap_or_else(|error| Self::Unusable(format!("{error:#}")))
    }
}

/// A folder that is set up. The process holds it until this is dropped.
pub struct Prepared {
    input: Option<ChildStdin>,
    replies: Receiver<String>,
}

impl Prepared {
    pub fn new(folder: &Path, task: &Task) -> Result<Self, Failure> {
        Ok(Self::ask(folder, task)?)
    }

    fn ask(folder: &Path, task: &Task) -> anyhow::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .arg("record-prepare")
            .env("LD_PRELOAD", launch::users_preloads().join(OsStr::new(":")))
            .process_group(0);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut child = signals::while_blocked(|| command.spawn())?;
        let (mut input, output) = child.stdin.take().zip(child.stdout.take()).expect("piped");
        writeln!(input, "{}", serde_json::to_string(&(folder.as_os_str(), task))?)?;
        let (reply, replies) = channel();
        std::thread::Builder::new().spawn(move || {
            BufReader::new(output)
                .lines()
                .map_while(Result::ok)
                .for_each(|it| drop(reply.send(it)));
            let _ = child.wait();
        })?;
        let silent = |_| anyhow::anyhow!("{} did not answer within {PATIENCE:?}", folder.display());
        serde_json::from_str::<Result<(), Failure>>(
            &replies.recv_timeout(PATIENCE).map_err(silent)?,
        )??;
        Ok(Self { input: Some(input), replies })
    }
}

impl Drop for Prepared {
    fn drop(&mut self) {
        self.input = None;
        let _ = self.replies.recv_timeout(RELEASE_PATIENCE);
    }
}

/// The process itself. It does the task on its first line of input, and ends with that input.
pub fn serve() -> anyhow::Result<()> {
    let mut input = io::stdin().lines();
    let line = input.next().context("record-prepare is started by `ripplecast record`")??;
    let (folder, task): (OsString, Task) = serde_json::from_str(&line)?;
    let folder = PathBuf::from(folder);
    let outcome = match task {
        Task::Root => slurm::prepare_root(&folder).map(|()| None),
        Task::Spool { name, provenance, is_lasting } => prepare_spool(&folder, &name, &provenance)
            .map(|mut reservation| {
                reservation.is_lasting = is_lasting;
                Some(reservation).filter(|_| !is_lasting)
            }),
    };
    let outcome = outcome.map_err(Failure::from);
    writeln!(io::stdout(), "{}", serde_json::to_string(&outcome.as_ref().map(drop))?)?;
    input.next();
    Ok(())
}

fn prepare_spool(spool: &Path, name: &str, provenance: &Provenance) -> anyhow::Result<Reservation> {
    let unwritable = || format!("{} cannot be written", spool.display());
    let in_use =
        |how: &str| Failure::InUse(format!("{} {how}, or give another --spool", spool.display()));
    files::create_private_dir(spool)?;
    if !spool::recordings(spool).map_err(|error| SpoolError::Read(spool.into(), error))?.is_empty()
    {
        return Err(in_use("already holds a recording; import and remove it").into());
    }
    let job = serde_json::to_string(&(name, &provenance.labels))?;
    let reservation = Reservation::take(spool, &job).with_context(unwritable)?;
    let reservation = reservation
        .ok_or_else(|| in_use("is reserved for another job; remove it if that will not run"))?;
    spool::clear(spool).with_context(unwritable)?;
    spool::provenance::write(spool, provenance).with_context(unwritable)?;
    launch::write_library(spool)?;
    Ok(reservation)
}

struct Reservation {
    path: PathBuf,
    file: File,
    is_lasting: bool,
}

impl Reservation {
    /// None if another job has the spool. One that was left for this same `job` is taken over, as
    /// when a script is run again.
    fn take(spool: &Path, job: &str) -> io::Result<Option<Self>> {
        let path = spool.join(RESERVATION);
        let (file, is_new) = match File::create_new(&path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                (File::options().read(true).write(true).open(&path)?, false)
            }
            file => (file?, true),
        };
        let is_for_job = is_new || io::read_to_string(&file)? == job;
        if !is_for_job || matches!(file.try_lock(), Err(TryLockError::WouldBlock)) {
            return Ok(None);
        }
        let mut reservation = Self { path, file, is_lasting: false };
        if is_new {
            reservation.file.write_all(job.as_bytes())?;
        }
        Ok(Some(reservation))
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if !self.is_lasting {
            let _ = fs::remove_file(&self.path);
        }
    }
}

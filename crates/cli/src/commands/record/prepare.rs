//! Sets a job's folders up in a process of its own, so that a file system that hangs cannot hold the job.
//!
//! A thread would not do: a process cannot end while one of its threads is stuck in the kernel.

use std::any::Any;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, Command, Stdio};
use std::time::Duration;

use anyhow::Context;
use ripplecast_agent::spool::slurm::Destination;
use ripplecast_agent::spool::{self, SpoolError};
use ripplecast_agent::{LIBRARY, signals};
use ripplecast_api::Provenance;
use ripplecast_trace::StepChoice;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, to_value};

use super::patience::{LOOK_EVERY, Patience};
use super::{launch, local, slurm};
use crate::files;
use crate::recordings::{Entry, Job};

const RELEASE_PATIENCE: Duration = Duration::from_millis(500);
/// Has the name and the labels of the job that a spool is for. A running `record` keeps it locked.
pub const RESERVATION: &str = "ripplecast-reserved";

#[derive(Serialize, Deserialize)]
pub enum Task {
    /// One job's spool, which stays reserved after the command if `is_lasting`. The reply is the folder of
    /// this host's copy of its library, if there can be one.
    Spool {
        name: String,
        #[serde(with = "spool::provenance")]
        provenance: Provenance,
        is_lasting: bool,
        /// Kept in a lasting one, since no `record` will be there to import it.
        steps: Option<StepChoice>,
    },
    /// A user's root for the spools of `slurm prolog`.
    Root,
    /// The job's entry in the home.
    Entry(Job),
    /// Only finds out whether the folder answers, or `is_for_writing` takes a file.
    Probe { is_for_writing: bool },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Failure {
    /// The folder is another job's.
    InUse(String),
    /// It does not answer.
    Silent(String),
    Unusable(String),
}

impl std::fmt::Display for Failure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (Self::InUse(cause) | Self::Silent(cause) | Self::Unusable(cause)) = self;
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
    output: UnixStream,
    process: u32,
}

/// It lacks its end if the process or the patience has ended first.
fn read_line(output: &UnixStream, process: u32, patience: &mut Patience) -> Vec<u8> {
    let (mut output, mut line) = (BufReader::new(output), Vec::new());
    patience.wait_for(process, || {
        !output.read_until(b'\n', &mut line).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
    });
    line
}

impl Prepared {
    /// With the task's reply.
    pub fn new<R: DeserializeOwned>(
        folder: &Path,
        task: &Task,
        patience: &mut Patience,
    ) -> Result<(Self, R), Failure> {
        Ok(Self::ask(folder, task, patience)?)
    }

    fn ask<R: DeserializeOwned>(
        folder: &Path,
        task: &Task,
        patience: &mut Patience,
    ) -> anyhow::Result<(Self, R)> {
        let silent = || Failure::Silent(format!("{} does not answer", folder.display())).into();
        // A job has a prolog for its script and one for each step, and must not wait in all of them.
        let marker = matches!(task, Task::Root).then(|| local::hang_marker(folder).ok()).flatten();
        if let Some(marker) = &marker {
            if let Err(TryLockError::WouldBlock) = marker.try_lock_shared() {
                return Err(silent());
            }
            let _ = marker.unlock();
        }
        let mut command = Command::new(std::env::current_exe()?);
        command
            .arg("record-prepare")
            .env("LD_PRELOAD", launch::users_preloads().join(OsStr::new(":")))
            .process_group(0);
        let (output, theirs) = UnixStream::pair()?;
        output.set_read_timeout(Some(LOOK_EVERY))?;
        command.stdin(Stdio::piped()).stdout(OwnedFd::from(theirs));
        // A lock lasts for as long as any process has the file through which it was taken.
        let shared = marker.as_ref().and_then(|marker| marker.try_clone().ok());
        command.stderr(shared.map_or(Stdio::null(), Stdio::from));
        let mut child = signals::while_blocked(|| command.spawn())?;
        drop(command);
        let (mut input, process) = (child.stdin.take().expect("piped"), child.id());
        writeln!(input, "{}", serde_json::to_string(&(folder.as_os_str(), task))?)?;
        std::thread::Builder::new().spawn(move || child.wait())?;
        let reply = read_line(&output, process, patience);
        if !reply.ends_with(b"\n") {
            let _ = marker.map(|marker| marker.try_lock());
            return Err(silent());
        }
        let reply = serde_json::from_slice::<Result<R, Failure>>(&reply)??;
        Ok((Self { input: Some(input), output, process }, reply))
    }
}

impl Drop for Prepared {
    fn drop(&mut self) {
        self.input = None;
        read_line(&self.output, self.process, &mut Patience::of(RELEASE_PATIENCE));
    }
}

/// The process itself. It does the task on its first line of input, and ends with that input.
pub fn serve() -> anyhow::Result<()> {
    let mut input = io::stdin().lines();
    let line = input.next().context("record-prepare is started by `ripplecast record`")??;
    let (folder, task): (OsString, Task) = serde_json::from_str(&line)?;
    let outcome = perform(Path::new(&folder), task).map_err(Failure::from);
    writeln!(io::stdout(), "{}", serde_json::to_string(&outcome.as_ref().map(|it| &it.0))?)?;
    input.next();
    Ok(())
}

/// Gives the reply, and what is to be held.
fn perform(folder: &Path, task: Task) -> anyhow::Result<(Value, Box<dyn Any>)> {
    Ok(match task {
        Task::Root => (to_value(slurm::prepare_root(folder)?)?, Box::new(())),
        Task::Spool { name, provenance, is_lasting, steps } => {
            let mut reservation = prepare_spool(folder, &name, &provenance)?;
            if is_lasting && steps.is_some() {
                Destination { steps, ..Destination::default() }.keep(folder)?;
            }
            reservation.is_lasting = is_lasting;
            let copy = to_value(local::copy_for_job(folder).ok())?;
            (copy, Box::new(Some(reservation).filter(|_| !is_lasting)))
        }
        Task::Entry(job) => {
            let (entry, held) = Entry::make(&job)?;
            (to_value(entry)?, Box::new(held))
        }
        Task::Probe { is_for_writing } => {
            // An error is an answer too, and whatever follows will word it better.
            let _ = fs::read_dir(folder).map(|mut entries| entries.next());
            let _ = is_for_writing.then(|| tempfile::tempdir_in(folder));
            (Value::Null, Box::new(()))
        }
    })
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
    launch::write_library(spool, LIBRARY)?;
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

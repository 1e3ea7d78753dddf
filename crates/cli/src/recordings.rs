//! Brings the spools of jobs that are being recorded into the home's embedded server.
//!
//! Agents cannot reach that server. So `record` lists its job in the home, and a command that wants
//! running jobs uploads what is new. On a local disk `record` keeps such a command running. A shared
//! home can be served on only one host at a time, so there `record` leaves it to whoever watches.

use std::ffi::OsString;
use std::fs::File;
use std::io::Read;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use anyhow::ensure;
use ripplecast_agent::spool::{self, Spool, SpoolError};
use ripplecast_agent::{Cursor, Tail, signals};
use ripplecast_api::Client;
use ripplecast_api::upload::Uploader;
use ripplecast_trace::StepChoice;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::commands::record::patience::Patience;
use crate::commands::record::prepare::{Prepared, Task};
use crate::session::Session;
use crate::{embedded, files};

pub const FEED_EVERY: Duration = Duration::from_secs(2);
/// How long a command waits for another that is uploading the same spool, and may be suspended.
const TURN_PATIENCE: Duration = Duration::from_secs(10);

/// The files in a job's folder. `record` holds the first's lock, and whoever uploads the second's.
const RUNNING: &str = "running.lock";
const SENDING: &str = "sending.lock";
const JOB: &str = "job.json";
const SENT: &str = "sent.json";

#[derive(Serialize, Deserialize)]
pub struct Job {
    pub name: String,
    pub spool: PathBuf,
    pub steps: Option<StepChoice>,
}

/// A job's entry in the home, until this is dropped.
pub struct Listing {
    pub entry: Entry,
    _holder: Prepared,
    feeder: Option<Child>,
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    folder: OsString,
    is_on_local_disk: bool,
    /// Whether the home has ever been served.
    pub may_have_traces: bool,
}

fn listings() -> anyhow::Result<PathBuf> {
    Ok(embedded::home()?.join("recordings"))
}

#[cfg(target_os = "linux")]
fn is_on_local_disk(path: &Path) -> bool {
    // ext4, XFS, Btrfs, ZFS, F2FS, tmpfs and overlayfs.
    const LOCAL: [u32; 7] =
        [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, 0xf2f5_2010, 0x0102_1994, 0x794c_7630];
    rustix::fs::statfs(path).is_ok_and(|system| LOCAL.contains(&(system.f_type as u32)))
}

#[cfg(not(target_os = "linux"))]
fn is_on_local_disk(_: &Path) -> bool {
    false
}

impl Entry {
    /// With what keeps it in the home.
    pub fn make(job: &Job) -> anyhow::Result<(Self, (TempDir, File))> {
        files::create_private_dir(&listings()?)?;
        let folder = tempfile::Builder::new().prefix("job-").tempdir_in(listings()?)?;
        let running = files::open_lock(&folder.path().join(RUNNING))?;
        running.lock()?;
        files::write_json(&folder.path().join(JOB), job)?;
        let entry = Self {
            folder: folder.path().into(),
            is_on_local_disk: is_on_local_disk(folder.path()),
            may_have_traces: embedded::home()?.join("data").try_exists().unwrap_or(true),
        };
        Ok((entry, (folder, running)))
    }
}

impl Listing {
    pub fn new(job: Job, patience: &mut Patience) -> anyhow::Result<Self> {
        let (holder, entry): (_, Entry) =
            Prepared::new(&embedded::home()?, &Task::Entry(job), patience)?;
        // A process of its own, so that the job's signals and the server's failures stay apart.
        let mut feeder = Command::new(std::env::current_exe()?);
        feeder.arg("record-feed").process_group(0);
        feeder.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let start = || signals::while_blocked(|| feeder.spawn()).ok();
        let feeder = entry.is_on_local_disk.then(start).flatten();
        Ok(Self { entry, _holder: holder, feeder })
    }

    /// Drops it without waiting for a home that hangs.
    pub fn abandon(mut self) {
        self.feeder = None;
    }

    /// Ends others' uploads of the job. With `complete`, sends the rest if they had begun.
    pub fn close(&self, client: &Client, complete: bool) -> anyhow::Result<()> {
        let folder = Path::new(&self.entry.folder);
        let job = files::read_json(&folder.join(JOB))?;
        std::fs::remove_file(folder.join(JOB))?;
        let _turn = take_turn(folder)?;
        let job = job.filter(|_| complete && folder.join(SENT).exists());
        job.map_or(Ok(()), |job| send(client, folder, job, true))
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        // Waiting closes its input, which ends it.
        let _ = self.feeder.as_mut().map(Child::wait);
    }
}

fn take_turn(folder: &Path) -> anyhow::Result<File> {
    let began = Instant::now();
    loop {
        if let Some(turn) = files::try_lock(&folder.join(SENDING))? {
            return Ok(turn);
        }
        ensure!(began.elapsed() < TURN_PATIENCE, "another command is still uploading it");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn send(client: &Client, folder: &Path, job: Job, declares: bool) -> anyhow::Result<()> {
    let Some(first) = spool::recordings(&job.spool)?.into_iter().next() else { return Ok(()) };
    let spool = match Spool::open(&first) {
        Err(SpoolError::Empty(_)) => return Ok(()),
        spool => spool?,
    };
    let sent: Vec<Cursor> = files::read_json(&folder.join(SENT))?.unwrap_or_default();
    let mut cursors = Vec::from_iter(spool.ranks().iter().map(|&rank| {
        sent.binary_search_by_key(&rank, |it| it.rank).map_or(Cursor::start(rank), |at| sent[at])
    }));
    let (client, provenance) = (client.clone(), spool::provenance::read(&first)?);
    let tail = Tail::new(first, spool.header().clone(), move || {
        let uploader = Uploader::new(client.clone(), &job.name);
        Ok(uploader.with_steps(job.steps.clone()).with_provenance(provenance.clone()))
    });
    let outcome = if declares { tail } else { tail.without_declarations() }.send(&mut cursors);
    if cursors != sent {
        files::write_json(&folder.join(SENT), &cursors)?;
    }
    Ok(outcome?)
}

/// Uploads what all running jobs have spooled so far.
pub fn feed(client: &Client) -> anyhow::Result<()> {
    let feed_one = |folder: PathBuf| {
        // A `record` that was killed has left its entry behind.
        if !File::open(folder.join(RUNNING)).is_ok_and(|file| file.try_lock_shared().is_err()) {
            return Ok(());
        }
        let _turn = take_turn(&folder)?;
        files::read_json(&folder.join(JOB))?.map_or(Ok(()), |job| send(client, &folder, job, false))
    };
    let folders = std::fs::read_dir(listings()?).into_iter().flatten().flatten();
    Vec::from_iter(folders.map(|entry| feed_one(entry.path()))).into_iter().collect()
}

/// The command that `record` keeps running until it closes the standard input.
pub fn keep_feeding() -> anyhow::Result<()> {
    let (open, closed): (_, Receiver<()>) = channel();
    std::thread::spawn(move || drop((std::io::stdin().read(&mut [0]), open)));
    let is_running = || closed.recv_timeout(FEED_EVERY) == Err(RecvTimeoutError::Timeout);
    let mut session = None;
    while is_running() {
        session = session.or_else(|| Session::open().ok());
        // `record` imports the whole spool in the end, and reports what fails then.
        session.iter().for_each(|session| drop(feed(&session.client)));
    }
    Ok(())
}

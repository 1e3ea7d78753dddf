//! Uploads a rank's spool file as it grows, on a thread of its own.
//!
//! A little goes through the [host's leader](host). Much is worth a call by itself, and goes
//! straight to the cluster, so that no rank's core pays for a whole host's bytes.

mod host;
mod tail;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use ripplecast_api::upload::{UploadLimits, Uploader};
use ripplecast_api::{Client, ClientConfig, ErrorKind, Provenance};
use ripplecast_trace::{ChunkSink, RankId, StepChoice, TraceHeader};

use self::host::Member;
pub use self::tail::{Cursor, Tail};
use crate::process::warn;
use crate::spool::{Extent, Frames, RankFile, is_mixed, slurm};
use crate::variable;

/// How long the end of the job waits for the cluster.
const END_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_PAUSE: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(12)];
const BATCH_BYTES: u64 = 2 << 20;
/// From so many bytes on, an agent uploads by itself.
const OWN_CALL_BYTES: u64 = 128 << 10;

pub(crate) struct Upload {
    /// Takes whether the rank has just been saved. Closing it says that the file is complete.
    wake: Sender<bool>,
    /// Closes after the last attempt.
    ended: Receiver<()>,
}

#[derive(Clone)]
pub(crate) enum Name {
    Given(String),
    /// That of this spool, which the job has made for itself and removes once it is uploaded.
    OfSpool(PathBuf),
}

/// Where a recording's chunks go.
#[derive(Clone)]
struct Destination {
    client: Client,
    name: Name,
    header: TraceHeader,
    /// Only rank 0 has any.
    provenance: Provenance,
    folder: PathBuf,
}

struct Follower {
    destination: Destination,
    path: PathBuf,
    extent: Arc<Extent>,
    /// So many bytes are sent without waiting for the next save.
    full_bytes: u64,
    cursor: Cursor,
    tail: Tail,
    member: Option<Member>,
}

impl Upload {
    /// None if the job was given no cluster.
    pub fn start(
        file: &RankFile,
        rank: RankId,
        name: Name,
        provenance: Provenance,
    ) -> Option<Self> {
        let config = ClientConfig::from_env()?;
        // One rank speaks for all.
        let say = move |cause: &dyn std::fmt::Display| {
            if rank == RankId(0) {
                warn(&format!("the trace goes to the spool for now: {cause}"));
            }
        };
        let client = Client::new(&config).inspect_err(|error| say(error)).ok()?;
        let (client, path) = (client.with_patience(END_PATIENCE / 2), file.path.clone());
        let (header, folder) = (file.header.clone(), path.parent()?.to_owned());
        let destination = Destination { client, name, header, provenance, folder };
        let (tail, cursor) = (destination.tail(), Cursor::start(rank));
        let (extent, full_bytes) = (file.extent.clone(), BATCH_BYTES.min(file.limit_bytes / 16));
        let follower =
            Follower { destination, path, extent, full_bytes, cursor, tail, member: None };
        let ((wake, woken), (running, ended)) = (channel(), channel());
        std::thread::Builder::new().spawn(move || follower.run(&woken, running, say)).ok()?;
        Some(Self { wake, ended })
    }

    /// Has all of the file uploaded.
    pub fn send_all(&self) {
        let _ = self.wake.send(true);
    }

    /// The same if a whole batch has come together.
    pub fn send_full(&self) {
        let _ = self.wake.send(false);
    }

    /// Waits a while for the rest of the file to be acknowledged.
    pub fn finish(self) {
        drop(self.wake);
        let _ = self.ended.recv_timeout(END_PATIENCE);
    }
}

fn chosen_steps() -> Option<StepChoice> {
    let region = std::env::var(variable::STEP_REGION).ok().map(StepChoice::Region);
    let count = || Some(StepChoice::Count(std::env::var(variable::STEP_COUNT).ok()?.parse().ok()?));
    region.filter(|region| region.check().is_ok()).or_else(count)
}

impl Destination {
    fn tail(&self) -> Tail {
        let destination = self.clone();
        Tail::new(self.folder.clone(), self.header.clone(), move || destination.connect())
    }

    fn connect(&self) -> Uploader {
        let uploader = self.uploader();
        let is_taken = || {
            uploader.begin(&self.header).is_err()
                && uploader.error().is_some_and(|it| it.kind == ErrorKind::Conflict)
        };
        if matches!(self.name, Name::OfSpool(_))
            && is_taken()
            && slurm::give_up_name(&self.folder).is_ok()
        {
            return self.uploader();
        }
        uploader
    }

    fn uploader(&self) -> Uploader {
        let name = match &self.name {
            Name::Given(name) => name.clone(),
            Name::OfSpool(spool) => slurm::trace_name(spool, &self.folder, &self.header),
        };
        let limits = UploadLimits { batch_bytes: BATCH_BYTES, lanes: 1 };
        let uploader = Uploader::with_limits(self.client.clone(), &name, limits);
        uploader.with_steps(chosen_steps()).with_provenance(self.provenance.clone())
    }

    fn join_host(&self) -> Option<Member> {
        Member::join(&self.header.source, || self.tail()).ok()
    }
}

impl Follower {
    fn run(
        mut self,
        woken: &Receiver<bool>,
        _running: Sender<()>,
        say: impl Fn(&dyn std::fmt::Display),
    ) {
        self.member = self.destination.join_host();
        let mut say = Some(say);
        let (mut pause, mut next_try) = (RETRY_PAUSE[0], Instant::now());
        while let Ok(first) = woken.recv() {
            let is_saved = woken.try_iter().fold(first, |any, next| any | next);
            if Instant::now() < next_try
                || !is_saved && self.extent.unsent_bytes() < self.full_bytes
            {
                continue;
            }
            match self.catch_up(false) {
                Ok(()) => pause = RETRY_PAUSE[0],
                Err(error) => {
                    say.take().inspect(|say| say(&error));
                    next_try = Instant::now() + pause;
                    pause = (pause * 2).min(RETRY_PAUSE[1]);
                }
            }
        }
        if self.catch_up(true).is_ok() {
            self.remove_if_safe();
        }
        self.member.into_iter().for_each(Member::leave);
    }

    /// A rank that was cut off keeps its file, since its trace is yet to be sealed as partial.
    fn remove_if_safe(&mut self) {
        let Destination { name: Name::OfSpool(spool), folder, .. } = &self.destination else {
            return;
        };
        let is_declared = Frames::open(&self.path).is_ok_and(|frames| frames.ending().is_some());
        let is_safe = is_declared
            && self.extent.unsent_bytes() == 0
            && is_mixed(folder).is_ok_and(|mixed| !mixed);
        if is_safe
            && std::fs::remove_file(&self.path).is_ok()
            && !slurm::has_ranks(folder)
            && self.tail.seal()
        {
            slurm::remove(spool, folder);
        }
    }

    fn catch_up(&mut self, is_last: bool) -> Result<(), String> {
        let outcome = self.send(is_last);
        self.extent.acknowledge(self.cursor.byte);
        outcome
    }

    fn send(&mut self, is_last: bool) -> Result<(), String> {
        let brings_labels = self.cursor == Cursor::start(RankId(0));
        if self.extent.unsent_bytes() < OWN_CALL_BYTES
            && !brings_labels
            && let Some(member) = self.member.take().or_else(|| self.destination.join_host())
            && let Ok((cursor, failure)) = member.send(self.cursor, is_last)
        {
            (self.cursor, self.member) = (cursor, Some(member));
            return failure.map_or(Ok(()), Err);
        }
        self.tail.send(std::slice::from_mut(&mut self.cursor)).map_err(|error| error.to_string())
    }
}

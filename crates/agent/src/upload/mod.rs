//! Uploads a rank's spool file as it grows, on a thread of its own.
//!
//! A little goes through the [host's leader](host). Much is worth a call by itself, and goes
//! straight to the cluster, so that no rank's core pays for a whole host's bytes.

mod host;
mod tail;

use std::path::PathBuf;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use ripplecast_api::upload::{UploadLimits, Uploader};
use ripplecast_api::{Client, ClientConfig, Provenance};
use ripplecast_trace::{RankId, StepChoice, TraceHeader};

use self::host::Member;
pub use self::tail::{Cursor, Tail};
use crate::process::warn;
use crate::spool::RankFile;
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

/// Where a recording's chunks go.
struct Destination {
    client: Client,
    name: String,
    header: TraceHeader,
    /// Only rank 0 has any.
    provenance: Provenance,
    folder: PathBuf,
}

struct Follower {
    destination: Destination,
    path: PathBuf,
    cursor: Cursor,
    tail: Tail,
    member: Option<Member>,
}

impl Upload {
    /// None if the job was given no cluster.
    pub fn start(file: &RankFile, rank: RankId, provenance: Provenance) -> Option<Self> {
        let (config, name) = (ClientConfig::from_env()?, std::env::var(variable::TRACE).ok()?);
        ripplecast_api::check_trace_name(&name).ok()?;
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
        let follower = Follower { destination, path, cursor, tail, member: None };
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
        let (client, name) = (self.client.clone(), self.name.clone());
        let provenance = self.provenance.clone();
        Tail::new(self.folder.clone(), self.header.clone(), move || {
            let limits = UploadLimits { batch_bytes: BATCH_BYTES, lanes: 1 };
            Uploader::with_limits(client.clone(), &name, limits)
                .with_steps(chosen_steps())
                .with_provenance(provenance.clone())
        })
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
            if Instant::now() < next_try || !is_saved && self.unsent_bytes() < BATCH_BYTES {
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
        let _ = self.catch_up(true);
        self.member.into_iter().for_each(Member::leave);
    }

    fn unsent_bytes(&self) -> u64 {
        self.path.metadata().map_or(0, |file| file.len().saturating_sub(self.cursor.byte))
    }

    fn catch_up(&mut self, is_last: bool) -> Result<(), String> {
        let brings_labels = self.cursor == Cursor::start(RankId(0));
        if self.unsent_bytes() < OWN_CALL_BYTES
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

//! Uploads a rank's spool file as it grows, on a thread of its own.
//!
//! A little goes through the [host's leader](host). Much is worth a call by itself, and goes
//! straight to the cluster, so that no rank's core pays for a whole host's bytes.

mod access;
mod host;
mod tail;
mod tidy;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use ripplecast_api::upload::{UploadLimits, Uploader};
use ripplecast_api::{Provenance, TraceId};
use ripplecast_trace::{RankId, TraceHeader};

use self::access::Access;
use self::host::Member;
pub use self::tail::{Cursor, Tail};
use self::tidy::Declared;
use crate::settings;
use crate::spool::{Extent, Flag, RankFile, slurm};

/// How long an agent whose rank has ended goes on trying.
const END_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_PAUSE: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(12)];
/// From so many bytes on, an agent uploads by itself.
const OWN_CALL_BYTES: u64 = 128 << 10;

pub(crate) struct Upload {
    /// Takes whether the rank has just been saved. Closing it says that the file is complete.
    wake: Sender<bool>,
    /// Gives the outcome of the last attempt, and closes when there is nothing more to do.
    ended: Receiver<Result<(), String>>,
    destination: Destination,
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
    access: Access,
    name: Name,
    header: TraceHeader,
    /// Only rank 0 has any.
    provenance: Provenance,
    folder: PathBuf,
}

struct Follower {
    destination: Destination,
    extent: Arc<Extent>,
    /// So many bytes are sent without waiting for the next save.
    full_bytes: u64,
    cursor: Cursor,
    tail: Tail,
    /// The last trace to which it has sent by itself, and so given its labels.
    labelled: Option<TraceId>,
    member: Option<Member>,
    declared: Declared,
}

impl Upload {
    /// None if the job was given no cluster.
    pub fn start(
        file: &RankFile,
        rank: RankId,
        name: Name,
        provenance: Provenance,
    ) -> Option<Self> {
        let cluster = settings::cluster()?;
        let folder = file.path.parent()?.to_owned();
        let say = move |cause: &dyn std::fmt::Display| {
            Flag::OFFLINE
                .warn_once(&folder, &format!("the trace goes to the spool for now: {cause}"));
        };
        let access = Access::new(cluster, END_PATIENCE / 2).inspect_err(|error| say(error)).ok()?;
        let (header, folder) = (file.header.clone(), file.path.parent()?.to_owned());
        let destination = Destination { access, name, header, provenance, folder };
        let (tail, cursor) = (destination.tail(), Cursor::start(rank));
        let (extent, full_bytes) =
            (file.extent.clone(), UploadLimits::AGENT.batch_bytes.min(file.limit_bytes / 16));
        let follower = Follower {
            destination: destination.clone(),
            extent,
            full_bytes,
            cursor,
            tail,
            labelled: None,
            member: None,
            declared: Declared::new(),
        };
        let ((wake, woken), (running, ended)) = (channel(), channel());
        std::thread::Builder::new().spawn(move || follower.run(&woken, running, say)).ok()?;
        Some(Self { wake, ended, destination })
    }

    /// Has all of the file uploaded.
    pub fn send_all(&self) {
        let _ = self.wake.send(true);
    }

    /// The same if a whole batch has come together.
    pub fn send_full(&self) {
        let _ = self.wake.send(false);
    }

    /// Waits a while for the rest of the file to be acknowledged. If that fails, it warns within
    /// `warn_within`, while the rank is still there to print it.
    pub fn finish(self, warn_within: Option<Duration>) {
        drop(self.wake);
        let deadline = Instant::now() + END_PATIENCE;
        let late = || Err("the cluster did not answer in time".into());
        let outcome = warn_within.map(|time| self.ended.recv_timeout(time).unwrap_or(late()));
        if let Some(Err(cause)) = outcome {
            let folder = self.destination.folder.display();
            let cure = match &self.destination.name {
                Name::Given(_) => "an import",
                Name::OfSpool(_) => "`ripplecast slurm collect`",
            };
            let message =
                format!("the trace's end is only in {folder}, until {cure} sends it: {cause}");
            Flag::UNSENT.warn_once(&self.destination.folder, &message);
        }
        while self.ended.recv_timeout(deadline.saturating_duration_since(Instant::now())).is_ok() {}
    }
}

impl Destination {
    fn tail(&self) -> Tail {
        let destination = self.clone();
        Tail::new(self.folder.clone(), self.header.clone(), move || destination.connect())
    }

    fn connect(&self) -> io::Result<Uploader> {
        let client = self.access.client();
        let uploader_for = |name: &str| {
            let uploader = Uploader::of_agent(client.clone(), name);
            uploader.with_steps(settings::steps()).with_provenance(self.provenance.clone())
        };
        Ok(match &self.name {
            Name::Given(name) => uploader_for(name),
            Name::OfSpool(spool) => {
                slurm::begin(client, (spool, &self.folder), &self.header, uploader_for)?.1
            }
        })
    }
}

impl Follower {
    fn run(
        mut self,
        woken: &Receiver<bool>,
        outcome: Sender<Result<(), String>>,
        say: impl Fn(&dyn std::fmt::Display),
    ) {
        self.member = self.join_host();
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
        let _ = outcome.send(self.catch_up(true));
        self.member.into_iter().for_each(Member::leave);
        let declared = self.declared.finish();
        if let Destination { name: Name::OfSpool(spool), folder, header, .. } = &self.destination
            && !declared.is_empty()
            && let Ok(uploader) = self.destination.connect()
        {
            let _ = tidy::remove_when_sealed((spool, folder), header, declared, &uploader);
        }
    }

    fn join_host(&self) -> Option<Member> {
        let lead = || (self.destination.tail(), self.declared.clone());
        Member::join(&self.destination.header.source, lead).ok()
    }

    fn catch_up(&mut self, is_last: bool) -> Result<(), String> {
        let (before, outcome) = (self.cursor, self.send(is_last));
        self.extent.acknowledge(self.cursor.byte);
        let has_moved = (before.trace, before.cluster) != (self.cursor.trace, self.cursor.cluster);
        if has_moved && self.extent.has_dropped() {
            let message = "the trace has been deleted, restored or recovered, and the chunks that \
                were dropped to keep --spool-limit cannot be sent again. If it lacks them, the \
                spool is kept, and `ripplecast slurm collect` gives the steps before and after them";
            Flag::GAP.warn_once(&self.destination.folder, message);
        }
        outcome
    }

    fn send(&mut self, is_last: bool) -> Result<(), String> {
        if self.extent.unsent_bytes() < OWN_CALL_BYTES
            && !self.owes_labels()
            && let Some(member) = self.member.take().or_else(|| self.join_host())
            && let Ok((cursor, failure)) = member.send(self.cursor, is_last)
        {
            (self.cursor, self.member) = (cursor, Some(member));
            if failure.is_some() || !self.owes_labels() {
                return failure.map_or(Ok(()), Err);
            }
        }
        self.tail.send(std::slice::from_mut(&mut self.cursor)).map_err(|it| it.to_string())?;
        self.labelled = self.cursor.trace;
        self.declared.take_from(&mut self.tail);
        Ok(())
    }

    /// Another rank may have made the trace anew, after a restore or a deletion.
    fn owes_labels(&self) -> bool {
        self.cursor.rank == RankId(0)
            && self.labelled.is_none_or(|it| Some(it) != self.cursor.trace)
    }
}

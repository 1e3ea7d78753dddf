//! Follows a rank's spool file on a thread of its own, and uploads what is new.
//!
//! After any failure it goes on from the last frame that the same trace acknowledged. Frames are synced
//! before they are sent, so the cluster never holds a chunk that the spool could lose.

use std::path::PathBuf;
use std::sync::mpsc::{Receiver, Sender, SyncSender, channel, sync_channel};
use std::time::{Duration, Instant};

use ripplecast_api::upload::{UploadLimits, Uploader};
use ripplecast_api::{Client, ClientConfig, Provenance, TraceId};
use ripplecast_trace::{ChunkSink, RankId, StepChoice, TraceHeader};

use crate::process::warn;
use crate::spool::{Frame, Frames, RankFile, is_mixed};
use crate::variable;

/// How long the end of the job waits for the cluster.
const END_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_PAUSE: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(30)];
const BATCH_BYTES: u64 = 2 << 20;

type Failure = Box<dyn std::error::Error + Send + Sync>;

pub struct Upload {
    /// Closing it says that the file is complete.
    wake: SyncSender<()>,
    /// Closes after the last attempt.
    ended: Receiver<()>,
}

struct Follower {
    client: Client,
    name: String,
    header: TraceHeader,
    provenance: Provenance,
    folder: PathBuf,
    frames: Frames,
    uploader: Option<Uploader>,
    /// The trace that has acknowledged the file, and up to which byte.
    trace: Option<TraceId>,
    acknowledged: u64,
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
        let (header, frames) = (file.header.clone(), Frames::open(&file.path).ok()?);
        let client = client.with_patience(END_PATIENCE / 2);
        let (folder, uploader, trace) = (file.path.parent()?.to_owned(), None, None);
        let follower = Follower {
            client,
            name,
            header,
            provenance,
            folder,
            frames,
            uploader,
            trace,
            acknowledged: 0,
        };
        let ((wake, woken), (running, ended)) = (sync_channel(1), channel());
        std::thread::Builder::new().spawn(move || follower.run(&woken, running, say)).ok()?;
        Some(Self { wake, ended })
    }

    pub fn wake(&self) {
        let _ = self.wake.try_send(());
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

impl Follower {
    fn run(
        mut self,
        woken: &Receiver<()>,
        _running: Sender<()>,
        say: impl Fn(&dyn std::fmt::Display),
    ) {
        let mut say = Some(say);
        let (mut pause, mut next_try) = (RETRY_PAUSE[0], Instant::now());
        while woken.recv().is_ok() {
            if Instant::now() < next_try {
                continue;
            }
            match self.catch_up() {
                Ok(()) => pause = RETRY_PAUSE[0],
                Err(error) => {
                    say.take().inspect(|say| say(&error));
                    next_try = Instant::now() + pause;
                    pause = (pause * 2).min(RETRY_PAUSE[1]);
                }
            }
        }
        let _ = self.catch_up();
    }

    fn catch_up(&mut self) -> Result<(), Failure> {
        self.frames.position = self.acknowledged;
        loop {
            let mut batch = Vec::new();
            while self.frames.position - self.acknowledged < BATCH_BYTES
                && let Some(frame) = self.frames.next_frame()?
            {
                batch.push(frame);
            }
            if batch.is_empty() {
                return Ok(());
            }
            self.frames.file.sync_data()?;
            // One that has failed takes no more, so it is only put back after a success.
            let uploader = match self.uploader.take() {
                Some(uploader) => uploader,
                None => {
                    let limits = UploadLimits { batch_bytes: BATCH_BYTES, lanes: 1 };
                    let uploader = Uploader::with_limits(self.client.clone(), &self.name, limits)
                        .with_steps(chosen_steps())
                        .with_provenance(self.provenance.clone());
                    uploader.begin(&self.header)?;
                    let trace = uploader.info().map(|info| info.id);
                    if std::mem::replace(&mut self.trace, trace) != trace && self.acknowledged > 0 {
                        (self.uploader, self.acknowledged) = (Some(uploader), 0);
                        self.frames.position = 0;
                        continue;
                    }
                    uploader
                }
            };
            for frame in batch {
                match frame {
                    Frame::Chunk(chunk) => uploader.chunk(chunk)?,
                    // A trace whose ranks are all declared is published.
                    Frame::Declaration(_) if is_mixed(&self.folder)? => {}
                    Frame::Declaration(declaration) => uploader.declare(declaration)?,
                    Frame::Header(_) | Frame::Uploaded | Frame::Fallback(_) => {}
                }
            }
            uploader.flush()?;
            (self.uploader, self.acknowledged) = (Some(uploader), self.frames.position);
        }
    }
}

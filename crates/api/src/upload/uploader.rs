//! A [`ChunkSink`] that uploads, in batches, to several servers at once.
//!
//! It holds one open batch and those in flight; producers wait when all are full. A batch is sent
//! until it is acknowledged, so after the first final error every call gives that error.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use ripplecast_trace::{Chunk, ChunkSink, RankDeclaration, SinkError, StepChoice, TraceHeader};

use super::{BatchWriter, MAX_BATCH_ITEMS, SealReply, SealRequest, UploadInfo, UploadRequest};
use crate::{ApiError, Client};

/// A cluster that is only busy is waited for this many times as long as one that is silent.
const BUSY_ROUNDS: usize = 10;
/// How long a trace that should be whole may seem not to be, while copies move between servers.
const SEAL_PATIENCE: Duration = Duration::from_secs(5);

/// An uploader holds about `batch_bytes` for each lane, and once more.
#[derive(Clone, Copy, Debug)]
pub struct UploadLimits {
    /// At most 8 MiB, which leaves room in a request for one chunk of the largest size.
    pub batch_bytes: u64,
    /// How many batches may be in flight.
    pub lanes: usize,
}

impl Default for UploadLimits {
    fn default() -> Self {
        Self { batch_bytes: 4 << 20, lanes: 8 }
    }
}

#[derive(Default)]
struct State {
    open: BatchWriter,
    /// A client for each lane that is free. Each prefers another server.
    idle: Vec<Client>,
    in_flight: usize,
    acknowledged_bytes: u64,
    error: Option<ApiError>,
}

pub struct Uploader {
    client: Client,
    name: String,
    limits: UploadLimits,
    steps: Option<StepChoice>,
    /// The server's answer to `begin`, and whether the header said `partial`.
    begun: OnceLock<(UploadInfo, bool)>,
    shared: Arc<(Mutex<State>, Condvar)>,
}

impl Uploader {
    /// Nothing is sent before `begin`, which creates the trace or joins its upload.
    pub fn new(client: Client, name: &str) -> Self {
        Self::with_limits(client, name, UploadLimits::default())
    }

    pub fn with_limits(client: Client, name: &str, limits: UploadLimits) -> Self {
        let (batch_bytes, lanes) = (limits.batch_bytes.clamp(1, 8 << 20), limits.lanes.max(1));
        let (begun, shared) = Default::default();
        let limits = UploadLimits { batch_bytes, lanes };
        Self { client, name: name.to_owned(), limits, steps: None, begun, shared }
    }

    /// Has `begin` say what the trace's steps are.
    #[must_use]
    pub fn with_steps(mut self, steps: Option<StepChoice>) -> Self {
        self.steps = steps;
        self
    }

    /// What the server said to `begin`.
    pub fn info(&self) -> Option<&UploadInfo> {
        self.begun.get().map(|(info, _)| info)
    }

    /// The size of the chunks that are saved so far.
    pub fn acknowledged_bytes(&self) -> u64 {
        self.shared.0.lock().acknowledged_bytes
    }

    /// The error behind a [`SinkError`], with its kind.
    pub fn error(&self) -> Option<ApiError> {
        self.shared.0.lock().error.clone()
    }

    /// Returns once all that was given before this call is acknowledged.
    pub fn flush(&self) -> Result<(), ApiError> {
        let mut state = self.shared.0.lock();
        self.send_while(&mut state, |open| open.items() > 0)?;
        self.shared.1.wait_while(&mut state, |state| state.in_flight > 0 && state.error.is_none());
        state.error.clone().map_or(Ok(()), Err)
    }

    /// Ends one client's part of a trace, and says whether that sealed it.
    pub fn finish_part(&self) -> Result<bool, ApiError> {
        Ok(self.seal(false)?.sealed)
    }

    /// Ends and seals the whole trace. If its header says `partial`, unfinished ranks keep their
    /// chunks up to the first that is missing. Otherwise they are an error.
    pub fn finish(&self) -> Result<(), ApiError> {
        self.flush()?;
        let (cut, deadline) = (self.begun()?.1, Instant::now() + SEAL_PATIENCE);
        while let Some(reason) = self.seal(cut)?.waiting {
            if Instant::now() > deadline {
                return Err(ApiError::invalid(format!("the trace cannot be sealed: {reason}"))
                    .cure("import it again, with --partial if the job was killed"));
            }
            std::thread::sleep(Duration::from_millis(200));
        }
        Ok(())
    }

    fn seal(&self, cut: bool) -> Result<SealReply, ApiError> {
        self.flush()?;
        let UploadInfo { id, sealed, .. } = self.begun()?.0;
        let request = SealRequest { cut, keep_failure: !sealed };
        self.client.post(&format!("/v1/uploads/{id}/seal"), &request)
    }

    fn begun(&self) -> Result<&(UploadInfo, bool), ApiError> {
        self.begun.get().ok_or_else(|| ApiError::invalid("the trace's header was never given"))
    }

    fn create(&self, header: &TraceHeader) -> Result<(), ApiError> {
        let request = UploadRequest {
            name: self.name.clone(),
            header: header.clone(),
            steps: self.steps.clone(),
        };
        let info: UploadInfo = self.client.post("/v1/uploads", &request)?;
        // Through a tunnel or a proxy, the addresses that the cluster knows mean nothing here.
        let given = self.client.servers();
        let direct = given.contains(&info.server);
        let lane = |lane: usize| {
            // An embedded server's client must stay itself, since it is moved when the server is.
            if info.copies == 1 {
                return Ok(self.client.clone());
            }
            let mut urls = if direct { info.collectors.clone() } else { Vec::new() };
            let others: Vec<_> = given.iter().filter(|url| !urls.contains(url)).cloned().collect();
            let spread = if urls.is_empty() { others.len() } else { urls.len() };
            urls.extend(others);
            urls[..spread].rotate_left(lane % spread);
            self.client.at(urls)
        };
        let lanes = (0..self.limits.lanes).map(lane).collect::<Result<_, _>>()?;
        if self.begun.set((info, header.partial)).is_ok() {
            self.shared.0.lock().idle = lanes;
        }
        Ok(())
    }

    fn add(&self, write: impl FnOnce(&mut BatchWriter)) -> Result<(), SinkError> {
        let is_full = |open: &BatchWriter| {
            open.chunk_bytes() >= self.limits.batch_bytes || open.items() >= MAX_BATCH_ITEMS
        };
        let mut state = self.shared.0.lock();
        let added = self.send_while(&mut state, is_full).map(|()| write(&mut state.open));
        added.map_err(|error| SinkError(error.to_string()))
    }

    /// Sends the open batch if it is `due`, waiting for a lane.
    fn send_while(
        &self,
        state: &mut MutexGuard<'_, State>,
        due: impl Fn(&BatchWriter) -> bool,
    ) -> Result<(), ApiError> {
        while state.error.is_none() && due(&state.open) {
            let path = format!("/v1/uploads/{}/chunks", self.begun()?.0.id);
            let Some(client) = state.idle.pop() else {
                self.shared.1.wait(state);
                continue;
            };
            let (batch, shared) = (std::mem::take(&mut state.open), self.shared.clone());
            state.in_flight += 1;
            let thread = std::thread::Builder::new().name("ripplecast-upload".into());
            if let Err(error) = thread.spawn(move || send(client, &path, batch, &shared)) {
                state.error = Some(ApiError::internal(format!("cannot start a thread: {error}")));
                self.shared.1.notify_all();
            }
        }
        state.error.clone().map_or(Ok(()), Err)
    }
}

fn send(client: Client, path: &str, batch: BatchWriter, shared: &(Mutex<State>, Condvar)) {
    let (chunk_bytes, body) = (batch.chunk_bytes(), batch.finish());
    let mut outcome = client.post_bytes(path, body.clone());
    for _ in 1..BUSY_ROUNDS {
        if outcome.as_ref().is_err_and(|error| error.retry_after_ms().is_some()) {
            outcome = client.post_bytes(path, body.clone());
        }
    }
    let mut state = shared.0.lock();
    match outcome {
        Ok(_) => state.acknowledged_bytes += chunk_bytes,
        Err(error) => state.error = state.error.take().or(Some(error)),
    }
    state.in_flight -= 1;
    state.idle.push(client);
    shared.1.notify_all();
}

impl ChunkSink for Uploader {
    fn begin(&self, header: &TraceHeader) -> Result<(), SinkError> {
        self.create(header)
            .map_err(|error| SinkError(self.shared.0.lock().error.get_or_insert(error).to_string()))
    }

    fn chunk(&self, chunk: Chunk) -> Result<(), SinkError> {
        self.add(|open| open.chunk(&chunk))
    }

    fn declare(&self, declaration: RankDeclaration) -> Result<(), SinkError> {
        self.add(|open| open.declaration(&declaration))
    }
}

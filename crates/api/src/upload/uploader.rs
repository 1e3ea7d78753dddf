//! A [`ChunkSink`] that uploads, in batches, to several servers at once.
//!
//! It holds open batches and those in flight; producers wait when all are full. On a cluster with
//! copysets, each set has its own batch, which goes to one of its members. A batch is sent until it
//! is acknowledged, so after the first final error every call gives that error.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use ripplecast_trace::{
    Chunk, ChunkSink, RankDeclaration, RankId, SinkError, StepChoice, TraceHeader,
};

use super::{
    Acknowledgement, BatchWriter, DiscardRequest, MAX_BATCH_ITEMS, SealReply, SealRequest,
    UploadInfo, UploadRequest,
};
use crate::{ApiError, Client, Deleted, ErrorKind, Provenance, TraceId, TraceState, request_key};

/// A cluster that is only busy is waited for this many times as long as one that is silent.
const BUSY_ROUNDS: usize = 10;
/// How long a trace that should be whole may seem not to be, while copies move between servers.
const SEAL_PATIENCE: Duration = Duration::from_secs(5);
/// Batches for many copysets are small, so a lane's bytes may be in this many of them.
const BATCHES_PER_LANE: usize = 8;
/// An agent sends up to so many bytes in one call, whichever copysets they are for.
const ONE_CALL_BYTES: u64 = 256 << 10;
/// Holders that could not be found or did not answer are looked up again after this long.
const LOOKUP_PERIOD: Duration = Duration::from_secs(30);
/// Before each request for the seal at a job's end, for other hosts' last uploads.
const SEAL_PAUSES_MS: [u64; 4] = [0, 50, 150, 400];

/// An uploader holds about `batch_bytes` for each lane, and with copysets twice that.
#[derive(Clone, Copy, Debug)]
pub struct UploadLimits {
    /// At most 8 MiB, which leaves room in a request for one chunk of the largest size.
    pub batch_bytes: u64,
    /// How many full batches may be in flight.
    pub lanes: usize,
}

impl UploadLimits {
    pub const AGENT: Self = Self { batch_bytes: 2 << 20, lanes: 1 };
}

impl Default for UploadLimits {
    fn default() -> Self {
        Self { batch_bytes: 4 << 20, lanes: 8 }
    }
}

#[derive(Default)]
struct State {
    /// By copyset, with one of its ranks. Without copysets, all ranks count as of set 0.
    open: BTreeMap<u32, (RankId, BatchWriter)>,
    open_bytes: u64,
    /// A client for each batch that may yet be put in flight. Each lane prefers another server.
    idle: Vec<Client>,
    /// By copyset, once they have been looked up.
    holders: BTreeMap<u32, Holders>,
    in_flight: usize,
    in_flight_bytes: u64,
    acknowledged_bytes: u64,
    has_changed_cluster: bool,
    has_met_unnamed_cluster: bool,
    error: Option<ApiError>,
}

#[derive(Clone)]
struct Holders {
    /// It tries them first.
    client: Client,
    count: usize,
    looked_up: Instant,
}

impl Holders {
    fn are_stale(&self) -> bool {
        self.client.last_answered() >= self.count && self.looked_up.elapsed() > LOOKUP_PERIOD
    }
}

struct Begun {
    info: UploadInfo,
    partial: bool,
    /// Zero if the trace has none, or if this client cannot reach their members.
    copysets: u32,
    /// The request with the topology, if that waits until a sealed trace has turned out to be this job's.
    held_back: Option<UploadRequest>,
}

pub struct Uploader {
    client: Client,
    /// Looks up holders, one at a time so that one connection does for all.
    contact: Arc<Mutex<Client>>,
    name: String,
    limits: UploadLimits,
    steps: Option<StepChoice>,
    forget_steps: bool,
    is_running: bool,
    provenance: Provenance,
    key: Option<String>,
    begun: OnceLock<Begun>,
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
        let contact = Arc::new(Mutex::new(client.clone()));
        Self {
            client,
            contact,
            name: name.to_owned(),
            limits,
            steps: None,
            forget_steps: false,
            is_running: false,
            provenance: Provenance::default(),
            key: None,
            begun,
            shared,
        }
    }

    /// For one host of a job that uploads as it runs. Thousands do so at once, so it begins anywhere in
    /// the client's list, makes few calls, and seldom probes a server that is late.
    pub fn of_agent(client: Client, name: &str) -> Self {
        Self::with_limits(client.one_of_many(), name, UploadLimits::AGENT).running()
    }

    /// Has `begin` say that the job uploads as it runs.
    #[must_use]
    pub fn running(mut self) -> Self {
        self.is_running = true;
        self
    }

    /// Has `begin` say what the trace's steps are.
    #[must_use]
    pub fn with_steps(mut self, steps: Option<StepChoice>) -> Self {
        self.steps = steps;
        self
    }

    /// Has `begin` label the trace, and say when its job ran.
    #[must_use]
    pub fn with_provenance(mut self, provenance: Provenance) -> Self {
        self.provenance = provenance;
        self
    }

    /// Has `begin` drop the choice of steps that an earlier, unfinished upload made.
    #[must_use]
    pub fn forgetting_steps(mut self) -> Self {
        self.forget_steps = true;
        self
    }

    /// Makes it possible to [discard](Self::discard) the trace.
    #[must_use]
    pub fn discardable(mut self) -> Self {
        self.key = Some(request_key());
        self
    }

    /// Deletes the trace, if this uploader made it, no other has joined it, and it is unfinished
    /// or was refused.
    pub fn discard(&self) -> Result<(), ApiError> {
        let (Some(info), Some(key)) = (self.info(), self.key.clone()) else { return Ok(()) };
        let path = format!("/v1/uploads/{}/discard", info.id);
        self.client.post::<Deleted>(&path, &DiscardRequest { key }).map(drop)
    }

    /// What the server said to `begin`.
    pub fn info(&self) -> Option<&UploadInfo> {
        self.begun.get().map(|begun| &begun.info)
    }

    /// Whether a batch was saved by a restore or a recovery of the cluster that `begin` reached.
    pub fn has_changed_cluster(&self) -> bool {
        self.shared.0.lock().has_changed_cluster
    }

    /// Whether a server of 0.5.0 has saved a batch, so that only a new upload would show a restore.
    pub fn may_miss_restore(&self) -> bool {
        self.shared.0.lock().has_met_unnamed_cluster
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
        self.send_open()?;
        let mut state = self.shared.0.lock();
        self.shared.1.wait_while(&mut state, |state| state.in_flight > 0 && state.error.is_none());
        state.error.clone().map_or(Ok(()), Err)
    }

    /// Sends all that was given, and does not wait for its acknowledgement.
    pub(super) fn send_open(&self) -> Result<(), ApiError> {
        let mut state = self.shared.0.lock();
        let items: usize = state.open.values().map(|(_, batch)| batch.items()).sum();
        let is_little = state.open_bytes <= ONE_CALL_BYTES && items <= MAX_BATCH_ITEMS;
        let largest = state.open.iter().max_by_key(|(_, (_, batch))| batch.chunk_bytes());
        if let Some((&set, _)) = largest.filter(|_| is_little && self.client.is_one_of_many) {
            let (rank, mut all) = state.open.remove(&set).expect("it was just found");
            std::mem::take(&mut state.open).into_values().for_each(|(_, other)| all.append(other));
            state.open.insert(set, (rank, all));
        }
        for set in Vec::from_iter(state.open.keys().copied()) {
            self.send_while(&mut state, |state| state.open.contains_key(&set).then_some(set))?;
        }
        state.error.clone().map_or(Ok(()), Err)
    }

    /// Ends a host's part, and says whether the trace is sealed within a moment, as the others end theirs.
    pub fn is_soon_sealed(&self) -> bool {
        SEAL_PAUSES_MS.into_iter().any(|pause_ms| {
            std::thread::sleep(Duration::from_millis(pause_ms));
            self.finish_part() == Ok(true)
        })
    }

    /// Whether the sealed trace's build fails within a moment, as it does if it cannot read the chunks.
    pub fn soon_fails(&self) -> Result<bool, ApiError> {
        for pause_ms in SEAL_PAUSES_MS {
            std::thread::sleep(Duration::from_millis(pause_ms));
            match self.client.trace(&self.name)?.state {
                crate::TraceState::Building => {}
                state => return Ok(state == crate::TraceState::Failed),
            }
        }
        Ok(false)
    }

    /// Ends one client's part of a trace, and says whether that sealed it.
    pub fn finish_part(&self) -> Result<bool, ApiError> {
        Ok(self.seal(false)?.sealed)
    }

    /// Ends and seals the whole trace. If its header says `partial`, unfinished ranks keep their
    /// chunks up to the first that is missing. Otherwise they are an error.
    pub fn finish(&self) -> Result<(), ApiError> {
        self.flush()?;
        let (cut, deadline) = (self.begun()?.partial, Instant::now() + SEAL_PATIENCE);
        if cut && self.has_changed_cluster() {
            let cause = "the cluster was restored or recovered during this upload, and may lack its first chunks";
            return Err(ApiError::conflict(cause).cure("run the command again"));
        }
        while let Some(reason) = self.seal(cut)?.waiting {
            if Instant::now() > deadline {
                return Err(ApiError::invalid(format!("the trace cannot be sealed: {reason}"))
                    .cure("import it again, with --partial if the job was killed"));
            }
            std::thread::sleep(Duration::from_millis(200));
        }
        Ok(())
    }

    /// Asks once for the trace to be sealed, as a [`SealRequest`] with `cut` does.
    pub fn seal(&self, cut: bool) -> Result<SealReply, ApiError> {
        self.flush()?;
        let UploadInfo { id, sealed, .. } = self.begun()?.info;
        let request = SealRequest { cut, keep_failure: !sealed };
        let reply: SealReply = self.client.post(&format!("/v1/uploads/{id}/seal"), &request)?;
        if let Some(request) = self.begun()?.held_back.as_ref().filter(|_| reply.sealed) {
            self.client.post::<UploadInfo>("/v1/uploads", request)?;
        }
        Ok(reply)
    }

    fn begun(&self) -> Result<&Begun, ApiError> {
        self.begun.get().ok_or_else(|| ApiError::invalid("the trace's header was never given"))
    }

    fn create(&self, header: &TraceHeader) -> Result<(), ApiError> {
        let mut request = UploadRequest {
            name: self.name.clone(),
            header: header.clone(),
            steps: self.steps.clone(),
            forget_steps: self.forget_steps,
            key: self.key.clone(),
            labels: self.provenance.labels.clone(),
            recorded_at: self.provenance.recorded_at,
            topology: self.provenance.topology.as_deref().map(str::to_owned),
            running: self.is_running,
        };
        let is_sealed = || {
            self.client.trace(&self.name).is_ok_and(|known| known.state != TraceState::Uploading)
        };
        let held_back = (request.topology.is_some() && !self.is_running && is_sealed())
            .then(|| request.clone());
        request.topology.take_if(|_| held_back.is_some());
        let info: UploadInfo = match self.client.post("/v1/uploads", &request) {
            // Servers of 0.6.0 and earlier refuse the field.
            Err(error) if request.running && error.kind == ErrorKind::Invalid => {
                self.client.post("/v1/uploads", &UploadRequest { running: false, ..request })?
            }
            reply => reply?,
        };
        // Through a tunnel or a proxy, the addresses that the cluster knows mean nothing here.
        let given = self.client.servers();
        let is_here = |there: &String| *there == ripplecast_sockets::loopback_id();
        let direct = given.contains(&info.server) && info.loopback.as_ref().is_none_or(is_here);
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
        let copysets = if direct { info.copysets } else { 0 };
        if copysets > 0 {
            // The server that was given is often a voter, which hundreds of jobs would all ask.
            let urls = info.collectors.iter().chain([&info.server]);
            *self.contact.lock() = self.client.at(urls)?.with_patience(Duration::ZERO);
        }
        let batches = self.limits.lanes * if copysets > 0 { BATCHES_PER_LANE } else { 1 };
        let lanes = (0..batches).map(lane).collect::<Result<_, _>>()?;
        if self.begun.set(Begun { info, partial: header.partial, copysets, held_back }).is_ok() {
            self.shared.0.lock().idle = lanes;
        }
        Ok(())
    }

    /// What may be in flight, and what may be open.
    fn limit_bytes(&self) -> u64 {
        self.limits.batch_bytes * self.limits.lanes as u64
    }

    fn add(&self, rank: RankId, write: impl FnOnce(&mut BatchWriter)) -> Result<(), SinkError> {
        let set = self.begun.get().and_then(|Begun { info, copysets, .. }| {
            rank.0.checked_div(info.group_ranks)?.checked_rem(*copysets)
        });
        let set = set.unwrap_or(0);
        let due = |state: &State| {
            let is_full = |(_, open): &(_, BatchWriter)| {
                open.chunk_bytes() >= self.limits.batch_bytes || open.items() >= MAX_BATCH_ITEMS
            };
            if state.open.get(&set).is_some_and(is_full) {
                return Some(set);
            }
            let open = (state.open_bytes >= self.limit_bytes()).then_some(&state.open)?;
            open.iter().max_by_key(|(_, (_, batch))| batch.chunk_bytes()).map(|(set, _)| *set)
        };
        let mut state = self.shared.0.lock();
        self.send_while(&mut state, due).map_err(|error| SinkError(error.to_string()))?;
        let State { open, open_bytes, .. } = &mut *state;
        let (_, batch) = open.entry(set).or_insert_with(|| (rank, BatchWriter::default()));
        *open_bytes -= batch.chunk_bytes();
        write(batch);
        *open_bytes += batch.chunk_bytes();
        Ok(())
    }

    /// Sends the open batch of the copyset that is `due`, while any is, waiting for a lane.
    fn send_while(
        &self,
        state: &mut MutexGuard<'_, State>,
        due: impl Fn(&State) -> Option<u32>,
    ) -> Result<(), ApiError> {
        while state.error.is_none()
            && let Some(set) = due(state)
        {
            let Begun { info, copysets, .. } = self.begun()?;
            let has_room =
                state.in_flight < self.limits.lanes || state.in_flight_bytes < self.limit_bytes();
            let Some(lane) = state.idle.pop_if(|_| has_room) else {
                self.shared.1.wait(state);
                continue;
            };
            let (rank, batch) = state.open.remove(&set).expect("a batch that is due is open");
            state.open_bytes -= batch.chunk_bytes();
            state.in_flight_bytes += batch.chunk_bytes();
            state.in_flight += 1;
            let (id, begun_on, shared) = (info.id, info.cluster.clone(), self.shared.clone());
            let contact = (*copysets > 0).then(|| self.contact.clone());
            let work = move || {
                let known =
                    || shared.0.lock().holders.get(&set).filter(|it| !it.are_stale()).cloned();
                let holders = known().or_else(|| {
                    let contact = contact.as_ref()?.lock();
                    let found = known().or_else(|| holders_of(&contact, id, rank, &lane))?;
                    shared.0.lock().holders.insert(set, found.clone());
                    Some(found)
                });
                let chunk_bytes = batch.chunk_bytes();
                let outcome = send(holders.as_ref().map_or(&lane, |it| &it.client), id, batch);
                let mut state = shared.0.lock();
                match outcome {
                    Ok(cluster) => {
                        state.acknowledged_bytes += chunk_bytes;
                        state.has_met_unnamed_cluster |= cluster.is_none();
                        state.has_changed_cluster |=
                            cluster.zip(begun_on).is_some_and(|(now, then)| now != then);
                    }
                    Err(error) => state.error = state.error.take().or(Some(error)),
                }
                state.in_flight -= 1;
                state.in_flight_bytes -= chunk_bytes;
                state.idle.push(lane);
                shared.1.notify_all();
            };
            let thread = std::thread::Builder::new().name("ripplecast-upload".into());
            if let Err(error) = thread.spawn(work) {
                state.error = Some(ApiError::internal(format!("cannot start a thread: {error}")));
                self.shared.1.notify_all();
            }
        }
        state.error.clone().map_or(Ok(()), Err)
    }
}

/// A client that tries a rank's holders before the lane's servers. Any server takes any batch, so
/// it does not matter if they cannot be looked up.
fn holders_of(contact: &Client, id: TraceId, rank: RankId, lane: &Client) -> Option<Holders> {
    let path = format!("/v1/uploads/{id}/holders/{}", rank.0);
    let mut urls: Vec<String> = contact.get(&path, &()).unwrap_or_default();
    let count = urls.len();
    urls.extend(Vec::from_iter(lane.servers().iter().filter(|url| !urls.contains(url)).cloned()));
    let mut client = lane.at(urls).ok()?;
    client.is_for_holders = true;
    Some(Holders { client, count, looked_up: Instant::now() })
}

/// Gives the cluster that has saved it. Servers of 0.5.0 name none.
fn send(client: &Client, id: TraceId, batch: BatchWriter) -> Result<Option<String>, ApiError> {
    let items = batch.items();
    let (path, body) = (format!("/v1/uploads/{id}/chunks"), batch.finish());
    let mut outcome = client.post_bytes(&path, body.clone());
    for _ in 1..BUSY_ROUNDS {
        if outcome.as_ref().is_err_and(|error| error.retry_after_ms().is_some()) {
            outcome = client.post_bytes(&path, body.clone());
        }
    }
    match serde_json::from_slice(&outcome?) {
        Ok(Acknowledgement { chunks, declarations, cluster })
            if chunks as usize + declarations as usize == items =>
        {
            Ok(cluster)
        }
        _ => Err(ApiError::internal("the reply to a batch is no acknowledgement of it")
            .cure("check that RIPPLECAST_URL names a Ripplecast server")),
    }
}

impl ChunkSink for Uploader {
    fn begin(&self, header: &TraceHeader) -> Result<(), SinkError> {
        self.begin_or_resume(header, header)
    }

    fn begin_or_resume(
        &self,
        header: &TraceHeader,
        earlier: &TraceHeader,
    ) -> Result<(), SinkError> {
        let is_taken = |error: &ApiError| error.cause == ApiError::name_is_taken(&self.name).cause;
        match self.create(header) {
            Err(error) if is_taken(&error) && earlier != header => self.create(earlier),
            created => created,
        }
        .map_err(|error| SinkError(self.shared.0.lock().error.get_or_insert(error).to_string()))
    }

    fn chunk(&self, chunk: Chunk) -> Result<(), SinkError> {
        self.add(chunk.rank, |open| open.chunk(&chunk))
    }

    fn declare(&self, declaration: RankDeclaration) -> Result<(), SinkError> {
        self.add(declaration.rank, |open| open.declaration(&declaration))
    }
}

//! One client's calls, each recorded, and each sent to the servers in a new random order.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use ripplecast_api::upload::{
    BatchWriter, SealReply, UploadInfo, UploadLimits, UploadRequest, Uploader,
};
use ripplecast_api::{
    ApiError, Client, Deleted, ErrorKind, Protocol, RestepRequest, RunId, RunInfo, RunRequest,
    TraceId, TraceInfo, Wait, request_key,
};
use ripplecast_synth::Spec;
use ripplecast_trace::{Chunk, TraceHeader};
use serde_json::json;

use super::Team;
use crate::history::{Call, History, Key, Reply, hash};
use crate::menu::{Job, Question, Size, Workload};

/// Longer than any trial: a call that does not end is found by whoever waits for it.
const PATIENCE: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone)]
pub struct Trace {
    pub id: TraceId,
    pub name: String,
    pub recorded: RunId,
    pub workload: Workload,
}

pub struct User {
    pub rng: Rng,
    client: Client,
    history: Arc<History>,
    pub(super) team: Arc<Team>,
    /// Whether it asks one server, and each thing once.
    is_pinned: bool,
}

impl User {
    pub fn new(client: &Client, history: Arc<History>, rng: Rng, team: Arc<Team>) -> Self {
        Self { rng, client: client.with_patience(PATIENCE), history, team, is_pinned: false }
    }

    /// Another user, with this client as it is.
    pub(super) fn twin(&mut self, client: Client) -> Self {
        let (history, team) = (self.history.clone(), self.team.clone());
        Self { rng: self.rng.fork(), client, history, team, is_pinned: self.is_pinned }
    }

    /// Asks only this server, whatever state it is in.
    pub(super) fn pinned(self, url: &str) -> Self {
        let client = self.client.at([url]).expect("this address was accepted before");
        Self { client: client.with_patience(Duration::ZERO), is_pinned: true, ..self }
    }

    /// The same user with another token.
    pub(super) fn holding(&mut self, token: &Client) -> Self {
        let client = token.at(self.client.servers().iter()).expect("these were accepted before");
        self.twin(client.with_patience(if self.is_pinned { Duration::ZERO } else { PATIENCE }))
    }

    /// Does two things at once, the second after a short random while.
    pub fn race<A: Send, B>(
        &mut self,
        first: impl FnOnce(&mut Self) -> A + Send,
        second: impl FnOnce(&mut Self) -> B,
    ) -> (A, B) {
        let mut twin = self.twin(self.client.clone());
        std::thread::scope(|scope| {
            let first = scope.spawn(move || first(&mut twin));
            let most_us = 1 << self.rng.u32(..17);
            std::thread::sleep(Duration::from_micros(self.rng.u64(..most_us)));
            let second = second(self);
            (first.join().expect("a client has a bug"), second)
        })
    }

    /// Rests a little, and says whether there is more to do.
    pub fn goes_on(&mut self, most_rest_ms: u64) -> bool {
        std::thread::sleep(Duration::from_millis(self.rng.u64(..=most_rest_ms)));
        !self.team.stopping.load(Ordering::Relaxed)
    }

    /// A refusal for lack of room is recorded, and the call made again.
    pub(super) fn call(
        &mut self,
        call: Call,
        make: impl Fn(&Client) -> Result<Reply, ApiError>,
    ) -> Reply {
        let mut urls = self.client.servers().to_vec();
        self.rng.shuffle(&mut urls);
        let client = self.client.at(urls).expect("these addresses were accepted before");
        let make = || match make(&client) {
            Err(error) if self.is_pinned && error.is_transient() => Ok(Reply::Away),
            reply => reply,
        };
        // A build that has failed stays so.
        let repeats = !self.is_pinned && !matches!(call, Call::AwaitTrace { .. });
        loop {
            match self.history.record(call.clone(), make) {
                Reply::Error(error) if error.kind == ErrorKind::Full && repeats => {
                    std::thread::sleep(Duration::from_millis(500));
                }
                reply => return reply,
            }
        }
    }

    pub fn new_name() -> String {
        format!("faults-{}", &request_key()[..12])
    }

    pub fn create(&mut self, name: &str, header: TraceHeader) -> Option<TraceId> {
        let (request, id) = (
            UploadRequest { name: name.into(), header, ..Default::default() },
            std::cell::Cell::new(None),
        );
        self.call(Call::Create { name: name.into() }, |client| {
            id.set(Some(client.post::<UploadInfo>("/v1/uploads", &request)?.id));
            Ok(Reply::Done)
        });
        id.get()
    }

    /// Whether the chunks were acknowledged.
    pub fn upload(&mut self, trace: TraceId, chunks: &[Chunk], sealed: bool) -> bool {
        let keys = chunks.iter().map(|chunk| (key_of(trace, chunk), hash(&chunk.bytes))).collect();
        self.post_chunks(Call::Upload { chunks: keys, sealed }, trace, chunks)
    }

    pub(super) fn post_chunks(&mut self, call: Call, trace: TraceId, chunks: &[Chunk]) -> bool {
        let mut batch = BatchWriter::default();
        chunks.iter().for_each(|chunk| batch.chunk(chunk));
        let body: Bytes = batch.finish();
        let reply = self.call(call, |client| {
            client.post_bytes(&format!("/v1/uploads/{trace}/chunks"), body.clone())?;
            Ok(Reply::Done)
        });
        matches!(reply, Reply::Done)
    }

    pub fn read_back(&mut self, key: Key, variant: Option<String>) {
        let path = format!("/v1/uploads/{}/chunks/{}/{}", key.trace, key.rank, key.number);
        self.call(Call::ReadBack { key, hash: variant.clone() }, |client| {
            let mut bytes = Vec::new();
            client.download(&path, &[("hash", &variant)], &mut bytes)?;
            Ok(Reply::Hash(hash(&bytes)))
        });
    }

    /// Uploads a trace or one part of it, as `generate` does. `seal` is false for one that dies.
    pub fn send(&mut self, name: &str, spec: &Spec, seal: bool) {
        self.call(Call::Send { name: name.into() }, |client| {
            let limits = UploadLimits { batch_bytes: 256 << 10, lanes: 3 };
            let uploader = Uploader::with_limits(client.clone(), name, limits);
            ripplecast_synth::generate(spec, &uploader, &|_| {})
                .map_err(|error| uploader.error().unwrap_or_else(|| ApiError::internal(error)))?;
            if seal {
                uploader.finish()?;
            } else {
                uploader.flush()?;
            }
            Ok(Reply::Done)
        });
    }

    pub fn await_trace(&mut self, name: &str, workload: &Workload) -> Option<Trace> {
        let (history, workload) = (self.history.clone(), workload.clone());
        let call = Call::AwaitTrace { name: name.into(), workload: workload.clone() };
        let reply = self.call(call, |client| {
            let trace = client.wait_for_trace(name, |_| {})?;
            let run = trace.run.ok_or_else(|| ApiError::internal("a ready trace has no run"))?;
            let summary = json!([trace.ranks, trace.stored_bytes, trace.summary]).to_string();
            Ok(Reply::Trace { trace: trace.id, run, summary: history.keep(summary.as_bytes()) })
        });
        let Reply::Trace { trace, run, .. } = reply else { return None };
        self.look(run);
        Some(Trace { id: trace, name: name.into(), recorded: run, workload })
    }

    pub fn import(&mut self, workload: &Workload) -> Option<Trace> {
        let name = Self::new_name();
        self.send(&name, &workload.spec(), true);
        if !workload.is_derived {
            return self.await_trace(&name, workload);
        }
        // The source goes before either is built, so only the copy keeps the chunks.
        let copy = self.restep(&name, workload);
        self.delete_trace(&name, self.client.trace(&name).ok()?.id);
        self.await_trace(&copy, workload)
    }

    /// Gives the new trace's name.
    pub fn restep(&mut self, source: &str, workload: &Workload) -> String {
        let (name, steps) = (Self::new_name(), workload.step_choice());
        let request = RestepRequest {
            name: name.clone(),
            steps: Some(steps),
            first_step: None,
            topology: None,
            step_length: None,
        };
        self.call(Call::Restep { name: name.clone() }, |client| {
            client.post::<TraceInfo>(&format!("/v1/traces/{source}/restep"), &request)?;
            Ok(Reply::Done)
        });
        name
    }

    pub fn rebuild(&mut self, trace: TraceId) {
        self.call(Call::Rebuild { trace }, |client| {
            client.post::<SealReply>(&format!("/v1/uploads/{trace}/seal"), &json!({}))?;
            Ok(Reply::Done)
        });
    }

    pub fn delete_trace(&mut self, name: &str, trace: TraceId) {
        self.call(Call::DeleteTrace { trace }, |client| {
            client.delete::<Deleted>(&format!("/v1/traces/{name}?id={trace}")).map(|_| Reply::Done)
        });
    }

    /// A request for `job`, with any choice that must not change its timeline.
    pub fn request(&mut self, trace: &Trace, job: &Job) -> RunRequest {
        RunRequest {
            partitions: [None, None, None, Some(2), Some(5), Some(7)][self.rng.usize(..6)],
            protocol: (self.rng.u8(..5) == 0).then_some(Protocol::Ordered),
            ..Self::plain_request(trace, job)
        }
    }

    pub fn plain_request(trace: &Trace, job: &Job) -> RunRequest {
        let (trace, scenario, key) = (trace.name.clone(), job.scenario(), Some(request_key()));
        RunRequest { trace, scenario, fresh: true, key, ..RunRequest::default() }
    }

    pub fn submit(&mut self, trace: &Trace, job: &Job, request: &RunRequest) -> Option<RunId> {
        let key = request.key.clone().unwrap_or_default();
        let ordered = request.protocol == Some(Protocol::Ordered);
        let call = Call::Submit { trace: trace.id, job: job.clone(), key, ordered };
        match self.about_run(call, |client| client.submit(request)) {
            Reply::Run { run, .. } => Some(run),
            _ => None,
        }
    }

    /// Imports a small trace, runs a what-if and asks about it. It waits out a full queue, on the record.
    pub fn work_once(&mut self) {
        let Some(trace) = self.import(&Workload::all(Size::Tiny)[1]) else { return };
        let job = Job::draw(trace.workload.clone(), &mut self.rng);
        super::runs::run_as_planned(self, &trace, &job);
        self.delete_trace(&trace.name, trace.id);
    }

    pub fn await_run(&mut self, run: RunId) {
        self.about_run(Call::AwaitRun { run }, |client| {
            loop {
                let wait = Wait { wait_ms: Some(1000) };
                let info: RunInfo = client.get(&format!("/v1/runs/{run}"), &wait)?;
                if info.state.is_final() {
                    return Ok(info);
                }
            }
        });
    }

    pub fn look(&mut self, run: RunId) {
        self.about_run(Call::Look { run }, |client| client.run(&run.to_string()));
    }

    pub fn cancel(&mut self, run: RunId) {
        self.about_run(Call::Cancel { run }, |client| client.cancel(run.into()));
    }

    fn about_run(
        &mut self,
        call: Call,
        make: impl Fn(&Client) -> Result<RunInfo, ApiError>,
    ) -> Reply {
        let history = self.history.clone();
        self.call(call, |client| {
            let RunInfo { run, state, attempt, summary, error, .. } = make(client)?;
            let servers = summary.as_ref().map_or(0, |summary| summary.servers);
            let spared = summary.as_ref().is_some_and(|it| {
                it.simulated_events < it.events && it.variants.len() == 1 && attempt == 1
            });
            // Tasks of one partition send no frames, so those are the ends of sweeps.
            let swept =
                summary.as_ref().is_some_and(|it| it.partitions == 1 && it.effort.frames > 1);
            let result = summary.map(|it| {
                let result = json!([it.digest, it.total_ns, it.events, it.variants]).to_string();
                history.keep(result.as_bytes())
            });
            let result = result.or(error.map(|error| error.to_string()));
            Ok(Reply::Run { run, state, attempt, servers, spared, swept, result })
        })
    }

    pub fn delete_run(&mut self, run: RunId) {
        self.call(Call::DeleteRun { run }, |client| {
            client.delete::<Deleted>(&format!("/v1/runs/{run}")).map(|_| Reply::Done)
        });
    }

    pub fn list_runs(&mut self, trace: &Trace) {
        self.call(Call::ListRuns { trace: trace.id }, |client| {
            Ok(Reply::Runs(client.runs(Some(&trace.name))?.runs.iter().map(|it| it.run).collect()))
        });
    }

    pub fn ask(&mut self, trace: &Trace, run: RunId, question: Question) -> Reply {
        let (history, path) = (self.history.clone(), format!("/v1/runs/{run}/{}", question.0));
        let is_file = question.0.starts_with("export");
        self.call(Call::Ask { run, question }, |client| {
            if is_file {
                let mut file = Vec::new();
                client.download(&path, &(), &mut file)?;
                return Ok(Reply::Answer { run, hash: history.keep(&file) });
            }
            let mut answer: serde_json::Value = client.get(&path, &())?;
            let run = answer["run"].take().as_str().unwrap_or_default().parse()?;
            let text = answer.to_string().replace(&trace.name, "TRACE");
            Ok(Reply::Answer { run, hash: history.keep(text.as_bytes()) })
        })
    }

    pub fn ask_anything(&mut self, trace: &Trace, run: RunId) {
        let question = Question::draw(&trace.workload, &mut self.rng);
        self.ask(trace, run, question);
    }
}

pub fn key_of(trace: TraceId, chunk: &Chunk) -> Key {
    Key { trace, rank: chunk.rank.0, number: chunk.number }
}

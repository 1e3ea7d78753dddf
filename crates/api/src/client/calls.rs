//! The calls on traces, runs and the cluster, by name.

use std::time::Duration;

use crate::{
    ApiError, Client, ClusterStatus, Founded, FoundingRequest, Label, Page, RunInfo, RunList,
    RunName, RunRequest, RunState, ServerInfo, ServerState, SnapshotRequest, TraceId, TraceInfo,
    TraceList, TraceState, Wait, request_key, segment,
};

/// The server replies the moment that the work is done, so this only paces progress reports.
const POLL: Wait = Wait { wait_ms: Some(500) };
/// Long enough for a cluster to choose a new leader.
const ELECTION: Duration = Duration::from_secs(5);

impl Client {
    /// If no server reaches a majority, gives what one of them last knew, and says so.
    pub fn status(&self) -> Result<ClusterStatus, ApiError> {
        match self.with_patience(self.patience.min(ELECTION)).get("/v1/cluster", &()) {
            Err(error) if error.is_transient() => {
                self.with_patience(Duration::ZERO).get("/v1/cluster", &[("stale", true)])
            }
            status => status,
        }
    }

    /// What one of this client's servers is, even if it is not ready.
    pub fn server_state(&self, url: &str) -> Result<ServerState, ApiError> {
        self.at([url])?.with_patience(Duration::ZERO).get("/v1/server", &())
    }

    /// Founds a cluster on this client's servers, which must all answer and be empty.
    pub fn init(&self) -> Result<Founded, ApiError> {
        self.init_for_restore(None)
    }

    /// The same, but with a backup's id the cluster answers 503 until that has been restored.
    pub fn init_for_restore(&self, restore: Option<String>) -> Result<Founded, ApiError> {
        self.found("/v1/cluster/init", FoundingRequest { restore, ..Default::default() })
    }

    /// Founds a new cluster on this client's servers, and on all others that they know and that answer.
    pub fn recover(&self, keep_tokens: bool) -> Result<Founded, ApiError> {
        self.found("/v1/cluster/recover", FoundingRequest { keep_tokens, ..Default::default() })
    }

    /// The same for a client whose servers were not chosen as the survivors.
    pub fn recover_all(&self, keep_tokens: bool) -> Result<Founded, ApiError> {
        let request =
            FoundingRequest { keep_tokens, others_may_survive: true, ..Default::default() };
        self.found("/v1/cluster/recover", request).map_err(|error| {
            if !error.cause.contains("unknown field `others_may_survive`") {
                return error;
            }
            ApiError::conflict("a server of 0.5.0 would leave out any survivor that is slow to answer")
                .cure("check that all survivors answer, and run `ripplecast cluster recover ADDRESSES` with theirs")
        })
    }

    /// The first server that answers does the work.
    fn found(&self, path: &str, request: FoundingRequest) -> Result<Founded, ApiError> {
        let (servers, mut failure) = (self.servers().to_vec(), None);
        for url in &servers {
            match self.server_state(url) {
                Ok(ServerState { start, .. }) => {
                    let request = FoundingRequest { start, servers: servers.clone(), ..request };
                    return self.at([url])?.post(path, &request);
                }
                Err(error) if error.is_transient() => _ = failure.get_or_insert(error),
                Err(error) => return Err(error),
            }
        }
        Err(failure.expect("a client has a server"))
    }

    /// `server` is an id or an address.
    pub fn drain(&self, server: &str) -> Result<ServerInfo, ApiError> {
        self.post(&format!("/v1/servers/{}/drain", segment(server)), &())
    }

    /// Declares lost whatever only this server held. `server` is an id or an address.
    pub fn forget(&self, server: &str) -> Result<ServerInfo, ApiError> {
        self.post(&format!("/v1/servers/{}/forget", segment(server)), &())
    }

    /// Declares lost whatever was only in the packs that this server, which is up, cannot read.
    pub fn forget_lost_packs(&self, server: &str) -> Result<ServerInfo, ApiError> {
        self.post(&format!("/v1/servers/{}/forget-lost-packs", segment(server)), &())
    }

    pub fn traces(&self) -> Result<TraceList, ApiError> {
        self.traces_with(&[], &Page::default())
    }

    /// The traces that have all these labels.
    pub fn traces_with(&self, labels: &[Label], page: &Page) -> Result<TraceList, ApiError> {
        let filter = Vec::from_iter(labels.iter().map(|it| ("label", it.to_string())));
        let (traces, earlier) =
            self.list("/v1/traces", &filter, page, |it: TraceList| (it.traces, it.earlier))?;
        Ok(TraceList { traces, earlier })
    }

    /// Fetches a part of a list in pages of a size that any reply can carry.
    fn list<L: serde::de::DeserializeOwned, T>(
        &self,
        path: &str,
        filter: &[(&str, String)],
        Page { limit, before }: &Page,
        open: impl Fn(L) -> (Vec<T>, Option<String>),
    ) -> Result<(Vec<T>, Option<String>), ApiError> {
        const PAGE_ENTRIES: usize = 2000;
        let (mut newest_first, mut earlier) = (Vec::new(), before.clone());
        let limit = limit.map_or(usize::MAX, |limit| limit as usize);
        loop {
            let mut query = filter.to_vec();
            query.push(("limit", (limit - newest_first.len()).min(PAGE_ENTRIES).to_string()));
            query.extend(earlier.map(|place| ("before", place)));
            let entries;
            (entries, earlier) = open(self.get(path, &query)?);
            newest_first.extend(entries.into_iter().rev());
            if earlier.is_none() || newest_first.len() >= limit {
                newest_first.reverse();
                return Ok((newest_first, earlier));
            }
        }
    }

    pub fn trace(&self, name: &str) -> Result<TraceInfo, ApiError> {
        self.get(&format!("/v1/traces/{}", segment(name)), &())
    }

    /// Waits until the sealed trace that now has this name is ready and its as-recorded run is published.
    pub fn wait_for_trace(
        &self,
        name: &str,
        report: impl FnMut(&TraceInfo),
    ) -> Result<TraceInfo, ApiError> {
        self.wait_for_known_trace(name, None, report)
    }

    /// The same, but with an `id` no other trace of that name will do.
    pub fn wait_for_known_trace(
        &self,
        name: &str,
        mut id: Option<TraceId>,
        mut report: impl FnMut(&TraceInfo),
    ) -> Result<TraceInfo, ApiError> {
        loop {
            let trace: TraceInfo = self.get(&format!("/v1/traces/{}", segment(name)), &POLL)?;
            if *id.get_or_insert(trace.id) != trace.id {
                return Err(ApiError::not_found(format!(
                    "the trace {name:?} was deleted meanwhile, and another has its name now"
                )));
            }
            match (&trace.error, trace.state) {
                (Some(error), _) => return Err(error.clone()),
                (None, TraceState::Ready | TraceState::Expired) if trace.progress.is_none() => {
                    return Ok(trace);
                }
                _ => report(&trace),
            }
        }
    }

    /// Queues a snapshot's build. However often it is retried, it makes one snapshot.
    pub fn snapshot(&self, trace: &str, request: SnapshotRequest) -> Result<TraceInfo, ApiError> {
        let request =
            SnapshotRequest { key: request.key.or_else(|| Some(request_key())), ..request };
        self.post(&format!("/v1/traces/{}/snapshots", segment(trace)), &request)
    }

    /// All runs, or those of one trace.
    pub fn runs(&self, trace: Option<&str>) -> Result<RunList, ApiError> {
        self.runs_in(trace, &Page::default())
    }

    pub fn runs_in(&self, trace: Option<&str>, page: &Page) -> Result<RunList, ApiError> {
        let filter = Vec::from_iter(trace.map(|name| ("trace", name.to_owned())));
        let (runs, earlier) =
            self.list("/v1/runs", &filter, page, |it: RunList| (it.runs, it.earlier))?;
        Ok(RunList { runs, earlier })
    }

    /// `run` is a run's id, or a trace's name for its as-recorded run.
    pub fn run(&self, run: &str) -> Result<RunInfo, ApiError> {
        self.get(&format!("/v1/runs/{}", segment(run)), &())
    }

    /// Queues a run, or finds the identical one. However often it is retried, it makes one run.
    pub fn submit(&self, request: &RunRequest) -> Result<RunInfo, ApiError> {
        let key = request.key.clone().or_else(|| Some(request_key()));
        self.post("/v1/runs", &RunRequest { key, ..request.clone() })
    }

    /// Waits until a run is published. One that fails or is cancelled gives an error.
    pub fn wait_for_run(
        &self,
        mut run: RunInfo,
        mut report: impl FnMut(&RunInfo),
    ) -> Result<RunInfo, ApiError> {
        while !run.state.is_final() {
            report(&run);
            run = self.get(&format!("/v1/runs/{}", run.name()), &POLL)?;
        }
        match run.state {
            RunState::Published => Ok(run),
            _ => Err(run
                .error
                .unwrap_or_else(|| ApiError::conflict(format!("{} was cancelled", run.run)))),
        }
    }

    pub fn cancel(&self, run: RunName) -> Result<RunInfo, ApiError> {
        self.post(&format!("/v1/runs/{run}/cancel"), &())
    }
}

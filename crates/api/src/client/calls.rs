//! The calls on traces, runs and the cluster, by name.

use std::time::Duration;

use crate::{
    ApiError, Client, ClusterStatus, RunId, RunInfo, RunList, RunRequest, RunState, ServerInfo,
    TraceInfo, TraceList, TraceState, Wait, request_key, segment,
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

    /// Tells the server that is called that its cluster is new.
    pub fn init(&self) -> Result<ServerInfo, ApiError> {
        let status: ClusterStatus = self.get("/v1/cluster", &[("stale", true)])?;
        let once = self.with_patience(Duration::ZERO);
        // Until it is told, it answers only to its own id.
        let tell = |id| once.post(&format!("/v1/servers/{id}/init"), &());
        let first = Err(ApiError::alone());
        status.servers.iter().fold(first, |told, server| told.or_else(|_| tell(server.id)))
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
        self.get("/v1/traces", &())
    }

    pub fn trace(&self, name: &str) -> Result<TraceInfo, ApiError> {
        self.get(&format!("/v1/traces/{}", segment(name)), &())
    }

    /// Waits until a sealed trace is ready and its as-recorded run is published.
    pub fn wait_for_trace(
        &self,
        name: &str,
        mut report: impl FnMut(&TraceInfo),
    ) -> Result<TraceInfo, ApiError> {
        loop {
            let trace: TraceInfo = self.get(&format!("/v1/traces/{}", segment(name)), &POLL)?;
            match (&trace.error, trace.state) {
                (Some(error), _) => return Err(error.clone()),
                (None, TraceState::Ready) if trace.progress.is_none() => return Ok(trace),
                _ => report(&trace),
            }
        }
    }

    /// All runs, or those of one trace.
    pub fn runs(&self, trace: Option<&str>) -> Result<RunList, ApiError> {
        self.get("/v1/runs", &[("trace", trace)])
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
            run = self.get(&format!("/v1/runs/{}", run.run), &POLL)?;
        }
        match run.state {
            RunState::Published => Ok(run),
            _ => Err(run
                .error
                .unwrap_or_else(|| ApiError::conflict(format!("{} was cancelled", run.run)))),
        }
    }

    pub fn cancel(&self, run: RunId) -> Result<RunInfo, ApiError> {
        self.post(&format!("/v1/runs/{run}/cancel"), &())
    }
}

//! Queueing a trace's build, again if need be, and what its end does to the trace.
//!
//! No attempt number is used twice for one trace, and no run goes on while its graph is replaced.

use std::sync::Arc;

use bytes::Bytes;
use ripplecast_common::{ApiError, RunState, TraceId, TraceState};

use super::{Catalogue, Finished, FormerGraph, JobId, Needs, Run};

impl Catalogue {
    pub(super) fn queue_build(&mut self, id: TraceId, needs: Needs) {
        let mut trace = self.trace_mut(id);
        (trace.state, trace.error) = (TraceState::Building, None);
        let (owner, attempt) = (trace.owner.clone(), trace.build_attempts);
        drop(trace);
        self.enqueue(JobId::Build(id), id, owner, needs).attempt = attempt;
    }

    pub(super) fn rebuild(
        &mut self,
        id: TraceId,
        build_attempts: u32,
        needs: Needs,
    ) -> Result<(), ApiError> {
        let trace = self.trace(id)?;
        if trace.build_attempts != build_attempts
            || !matches!(trace.state, TraceState::Ready | TraceState::Failed)
        {
            return Ok(());
        }
        let mut trace = self.trace_mut(id);
        if trace.state == TraceState::Ready {
            let graph = std::mem::take(&mut trace.graph);
            let recorded_run = trace.recorded_run.take();
            trace.former.push(FormerGraph { graph, recorded_run });
        }
        drop(trace);
        for job in self.jobs_of(id) {
            let job = Arc::make_mut(&mut self.jobs[&job]);
            (job.admitted, job.leader, job.saved) = (false, None, Bytes::new());
        }
        self.change_unfinished_runs(id, |run| run.state = RunState::Queued);
        self.queue_build(id, needs);
        Ok(())
    }

    fn jobs_of(&self, trace: TraceId) -> Vec<JobId> {
        let all =
            self.runs.of_trace(trace).into_iter().map(JobId::Run).chain([JobId::Build(trace)]);
        all.filter(|id| self.jobs.contains_key(id)).collect()
    }

    /// To be called while its runs are still listed.
    pub(super) fn remove_jobs_of(&mut self, trace: TraceId) {
        self.jobs_of(trace).iter().for_each(|id| _ = self.jobs.remove(id));
    }

    fn change_unfinished_runs(&mut self, trace: TraceId, change: impl Fn(&mut Run)) {
        for id in self.runs.of_trace(trace) {
            if self.runs.head(id).is_some_and(|run| !run.state.is_final()) {
                self.runs.change(id, &change);
            }
        }
    }

    /// Called once the build's job has been removed.
    pub(super) fn end_build(
        &mut self,
        id: TraceId,
        attempt: u32,
        ending: Result<Finished, ApiError>,
        unix_ms: u64,
    ) {
        if self.upgraded() {
            self.trace_mut(id).build_attempts = attempt;
        }
        if let Some(snapshot) = &mut self.trace_mut(id).snapshot {
            snapshot.built_unix_ms = Some(unix_ms);
        }
        match ending {
            Ok(Finished { result, then }) => {
                let owner = self.traces[&id].owner.clone();
                let recorded_run = then.map(|then| self.add_run(id, owner, then, unix_ms));
                let mut trace = self.trace_mut(id);
                (trace.state, trace.graph, trace.recorded_run) =
                    (TraceState::Ready, result, recorded_run);
            }
            Err(error) => {
                self.remove_jobs_of(id);
                self.change_unfinished_runs(id, |run| {
                    (run.state, run.error) = (RunState::Failed, Some(error.clone()));
                });
                let mut trace = self.trace_mut(id);
                (trace.state, trace.error) = (TraceState::Failed, Some(error));
            }
        }
    }
}

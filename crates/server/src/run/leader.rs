//! What the passes of one attempt at a run share: the servers that they trust, and their results.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ripplecast_api::{ApiError, RunId};
use ripplecast_control::{Attempt, Job, JobId, Member};
use ripplecast_sim::{Keeps, Model};
use ripplecast_store::Owner;
use ripplecast_trace::ServerId;
use tokio::sync::mpsc;

use super::Spec;
use super::crew::{Crew, Planner, check_room, least_bytes};
use super::record::Stretch;
use super::results::Results;
use super::speeds::Speeds;
use crate::Server;
use crate::build::Graph;
use crate::memory::room_bytes;

/// A server that failed a task is left out until the cluster has had time to notice too.
const SUSPICION: Duration = Duration::from_secs(5);

pub(super) struct Leader<'a> {
    pub server: &'a Arc<Server>,
    pub attempt: &'a Attempt,
    pub run: RunId,
    pub spec: &'a Spec,
    pub graph: &'a Graph,
    pub owner: Owner,
    pub keeps: Keeps,
    pub finished: mpsc::UnboundedSender<Stretch>,
    /// Over all passes.
    pub all_events: u64,
    pub passes_at_once: usize,
    pub shared: Mutex<Shared>,
}

/// What all passes add to.
pub(super) struct Shared {
    pub results: Results,
    pub next_task: u32,
    pub done_events: u64,
    pub suspects: BTreeMap<ServerId, Instant>,
    pub speeds: Speeds,
}

impl Leader<'_> {
    /// How many servers are left out for now.
    pub fn suspects(&self) -> usize {
        let suspects = &mut self.shared.lock().suspects;
        suspects.retain(|_, since| since.elapsed() < SUSPICION);
        suspects.len()
    }

    /// Gives `plan` the servers that can work now.
    pub fn planning<T>(
        &self,
        model: &Model,
        plan: impl FnOnce(Planner<'_>) -> T,
    ) -> Result<T, ApiError> {
        let (catalogue, shared) = (self.server.control.catalogue(), self.shared.lock());
        let least_bytes = least_bytes(model, self.spec.protocol());
        let mut all: Vec<&Member> = catalogue.workers().map(|member| &**member).collect();
        all.retain(|member| room_bytes(member.memory_bytes) >= least_bytes);
        let trusted: Vec<&Member> = all
            .iter()
            .filter(|member| !shared.suspects.contains_key(&member.id))
            .copied()
            .collect();
        let workers = if trusted.is_empty() { &all } else { &trusted };
        if workers.is_empty() {
            check_room(&catalogue, least_bytes)?;
            return Err(ApiError::unavailable(
                "no server with enough memory is up and not draining",
            ));
        }
        let is_going = |job: &&Arc<Job>| job.admitted && matches!(job.id, JobId::Run(_));
        let (protocol, placement) = (self.spec.protocol(), &self.graph.placement);
        Ok(plan(Planner {
            model,
            events: model.plan().events(),
            protocol,
            placement,
            speeds: &shared.speeds,
            workers,
            runs: catalogue.jobs.values().filter(is_going).count() as u64,
            passes: self.passes_at_once as u64,
        }))
    }

    pub fn crews(&self, model: &Model, recorded: &[Stretch]) -> Result<Vec<Crew>, ApiError> {
        self.planning(model, |planner| match self.spec.partitions {
            _ if !recorded.is_empty() => planner.singles(),
            Some(partitions) => vec![planner.fixed(partitions)],
            None => planner.crews(),
        })
    }
}

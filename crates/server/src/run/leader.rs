//! What the passes of one attempt at a run share: their workers, and their results.

use std::sync::Arc;

use parking_lot::Mutex;
use ripplecast_api::{ApiError, RunId};
use ripplecast_control::{Attempt, Job, JobId, Member};
use ripplecast_schedule::Workers;
use ripplecast_sim::{Keeps, Model};
use ripplecast_store::Owner;
use ripplecast_trace::ServerId;

use super::Spec;
use super::planner::{Planner, Shape, check_room};
use super::record::Stretch;
use super::results::Results;
use super::speeds::Speeds;
use crate::Server;
use crate::build::Graph;
use crate::memory::room_bytes;

pub(super) struct Leader<'a> {
    pub server: &'a Arc<Server>,
    pub attempt: &'a Attempt,
    pub run: RunId,
    pub spec: &'a Spec,
    pub graph: &'a Graph,
    pub owner: Owner,
    pub keeps: Keeps,
    /// Whether the queue counts the run as small.
    pub is_small: bool,
    /// Over all passes.
    pub all_events: u64,
    pub passes_at_once: usize,
    pub shared: Mutex<Shared>,
}

/// What all passes add to.
pub(super) struct Shared {
    pub results: Results,
    /// In the order in which they were finished, those of earlier attempts first.
    pub finished: Vec<Stretch>,
    pub tasks: u32,
    pub done_events: u64,
    pub speeds: Speeds,
}

fn no_server() -> ApiError {
    ApiError::unavailable("no server with enough memory is up and not draining")
}

impl Leader<'_> {
    pub fn next_task(&self) -> u32 {
        let tasks = &mut self.shared.lock().tasks;
        *tasks += 1;
        *tasks
    }

    /// The servers that should work now.
    pub fn workers(&self, shape: &Shape) -> Result<Workers, ApiError> {
        let catalogue = self.server.control.catalogue();
        let fit = catalogue.workers().filter(|it| room_bytes(it.memory_bytes) >= shape.least_bytes);
        let up: Vec<ServerId> = fit.map(|member| member.id).collect();
        if up.is_empty() {
            check_room(&catalogue, shape.least_bytes)?;
            return Err(no_server());
        }
        let workers = self.server.net.health(|health, now| health.workers(now, &up));
        workers.out.iter().for_each(|&server| self.server.net.check_on(server));
        Ok(workers)
    }

    pub fn planning<T>(
        &self,
        model: &Model,
        shape: &Shape,
        workers: &Workers,
        plan: impl FnOnce(&Planner<'_>) -> T,
    ) -> Result<T, ApiError> {
        let (catalogue, shared) = (self.server.control.catalogue(), self.shared.lock());
        let members = |ids: &[ServerId]| -> Vec<&Member> {
            ids.iter().filter_map(|id| catalogue.members.get(id)).map(|it| &**it).collect()
        };
        let (together, apart) = (members(&workers.together), members(&workers.alone));
        if together.is_empty() {
            return Err(no_server());
        }
        let is_going = |job: &&Arc<Job>| job.admitted && matches!(job.id, JobId::Run(_));
        Ok(plan(&Planner {
            model,
            shape,
            placement: &self.graph.placement,
            speeds: &shared.speeds,
            workers: &together,
            apart: &apart,
            runs: catalogue.jobs.values().filter(is_going).count() as u64,
            passes: self.passes_at_once as u64,
        }))
    }
}

//! What the passes of one attempt at a run share, on its leader or on the head of a team: their
//! workers, and their results.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use ripplecast_api::{ApiError, Progress, RunId};
use ripplecast_control::{Attempt, Job, JobId, Member};
use ripplecast_schedule::Workers;
use ripplecast_sim::Model;
use ripplecast_trace::ServerId;
use tokio::sync::watch;

use super::Spec;
use super::messages::Terms;
use super::planner::{Planner, Shape, check_room};
use super::record::TaskId;
use super::results::Results;
use super::rounds::{Chain, Trial};
use super::speeds::Speeds;
use super::work::Work;
use crate::Server;
use crate::build::{CREW_SERVERS, Graph, Placement};
use crate::memory::room_bytes;
use crate::query::copies;

pub(super) struct Leader<'a> {
    pub server: &'a Arc<Server>,
    pub role: Role<'a>,
    pub terms: Terms,
    pub spec: &'a Spec,
    pub graph: &'a Graph,
    /// The one to plan by. A team's has only its own rows.
    pub placement: &'a Placement,
    pub passes_at_once: usize,
    pub shared: Mutex<Shared>,
}

#[derive(Clone, Copy)]
pub(super) enum Role<'a> {
    /// With the events of all passes.
    Run(&'a Attempt, u64),
    /// With the number under which the run's leader knows the team's work.
    Team(u32, &'a [ServerId]),
}

/// What all passes add to.
#[derive(Default)]
pub(super) struct Shared {
    pub results: Results,
    pub tasks: u32,
    pub speeds: Speeds,
    /// The second holders that are known to have their copies.
    pub copied: BTreeSet<ServerId>,
    /// By pass.
    pub chains: BTreeMap<u32, Chain>,
    /// Tells when one of those has changed.
    pub changes: watch::Sender<()>,
}

impl Shared {
    pub fn merge(&mut self, results: Results) {
        for trial in &results.trials {
            self.chains.entry(trial.stretch.pass).or_default().handle_trial(trial.clone());
        }
        for &(pass, window) in &results.lost_states {
            self.chains.entry(pass).or_default().handle_loss(window);
        }
        self.results.merge(results);
        self.changes.send_replace(());
    }
}

fn no_server() -> ApiError {
    ApiError::unavailable("no server with enough memory is up and not draining")
}

/// If a run takes only the first `count` servers, gives them an order of its own, which a lost one leaves as it is.
fn drawn_for(run: RunId, count: usize, servers: &[ServerId]) -> Vec<ServerId> {
    let mut servers = servers.to_vec();
    if count < servers.len() {
        let lot = |id: &ServerId| {
            *blake3::hash([run.0, id.0].map(u64::to_le_bytes).as_flattened()).as_bytes()
        };
        servers.sort_by_cached_key(lot);
    }
    servers
}

impl Leader<'_> {
    pub fn next_task(&self) -> TaskId {
        let tasks = &mut self.shared.lock().tasks;
        *tasks += 1;
        let team = if let Role::Team(number, _) = self.role { number } else { 0 };
        let run = self.server.control.catalogue().run_owner(self.terms.run).id();
        TaskId { run, attempt: self.terms.attempt, team, number: *tasks }
    }

    pub fn events(&self, windows: Range<u32>) -> u64 {
        windows.map(|at| self.graph.plan.windows[at as usize].events).sum()
    }

    pub fn report(&self, doing: String) {
        if let Role::Run(attempt, total) = self.role {
            let shared = self.shared.lock();
            let tried = |is_counted: fn(&Trial) -> bool| -> u64 {
                let all = shared.chains.values().flat_map(Chain::trials);
                all.filter(|own| is_counted(own))
                    .map(|own| self.events(own.windows().clone()))
                    .sum()
            };
            let simulated = shared.results.events + tried(|own| !own.tallies.is_empty());
            // Where sweeps go in turn, they take most of the time.
            let done = simulated.max(tried(|own| own.is_true) / 5 * 4).min(total);
            attempt.report(Progress { doing, done, total });
        }
    }

    pub fn chain<T>(&self, pass: u32, with: impl FnOnce(&mut Chain) -> T) -> T {
        with(self.shared.lock().chains.entry(pass).or_default())
    }

    pub fn has_done(&self, work: &Work) -> bool {
        match work.goal.is_trials() {
            true => self.chain(work.pass, |own| own.due(&work.slabs, &work.windows).is_empty()),
            false => work.is_done(),
        }
    }

    /// The servers that are up and have room for the run, whatever their health.
    pub fn fit(&self, shape: &Shape) -> Result<Vec<ServerId>, ApiError> {
        let catalogue = self.server.control.catalogue();
        let fit = catalogue.workers().filter(|it| room_bytes(it.memory_bytes) >= shape.least_bytes);
        let mut up: Vec<ServerId> = fit.map(|member| member.id).collect();
        if let Role::Team(_, team) = self.role {
            up.retain(|id| team.contains(id));
        }
        if up.is_empty() {
            check_room(&catalogue, shape.least_bytes)?;
            return Err(no_server());
        }
        Ok(up)
    }

    /// Finds out which second holders of some windows have their copies, if the build left those for later.
    /// Says whether all have. Of the many that may share a row's cells, a few stand for all.
    pub async fn confirm_copies(&self, windows: &Range<u32>) -> bool {
        if !self.graph.has_late_copies() {
            return true;
        }
        let rows = self.placement.rows_in(windows).iter();
        let seconds = rows.flat_map(|row| row.whole_holders().into_iter().skip(1));
        let crew = self.graph.placement.rows_in(windows).iter().take(1).flat_map(|row| {
            let whole = row.whole_holders();
            row.servers().filter(move |id| !whole.contains(id)).take(CREW_SERVERS)
        });
        let asked = BTreeSet::from_iter(seconds.chain(crew));
        let copied = copies::confirmed(self.server, self.graph, asked.clone()).await;
        let has_all = copied == asked;
        self.shared.lock().copied.extend(copied);
        has_all
    }

    /// The servers that should work now.
    pub fn workers(&self, shape: &Shape) -> Result<Workers, ApiError> {
        let up = self.fit(shape)?;
        let workers = self.server.net.health(|health, now| health.workers(now, &up));
        workers.out.iter().for_each(|&server| self.server.net.check_on(server));
        if workers.together.len() < up.len() {
            self.log_race("a slow server was set aside");
        }
        Ok(workers)
    }

    /// Says that the servers' pace has changed who does what. It never changes a result.
    pub fn log_race(&self, outcome: &str) {
        tracing::debug!(target: "ripplecast_server::run::races", run = %self.terms.run, outcome);
    }

    /// The cores that should work now, and the partitions of a task that has one server to itself.
    pub fn cores(&self, model: &Model, shape: &Shape) -> Result<(usize, usize), ApiError> {
        self.planning(model, shape, &self.workers(shape)?, |planner| {
            (planner.cores(), planner.alone(false).servers.len())
        })
    }

    /// How many runs are going, which share the servers' memory.
    pub fn runs(&self) -> u64 {
        let is_going = |job: &&Arc<Job>| job.admitted && matches!(job.id, JobId::Run(_));
        (self.server.control.catalogue().jobs.values().filter(is_going).count() as u64).max(1)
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
        // Partitions that the user has asked for go to the first workers.
        let wanted = self.spec.partitions.map_or(usize::MAX, |count| count as usize);
        let together = drawn_for(self.terms.run, wanted, &workers.together);
        let (together, apart) = (members(&together), members(&workers.alone));
        if together.is_empty() {
            return Err(no_server());
        }
        Ok(plan(&Planner {
            model,
            shape,
            rows: self.placement.rows_in(&shape.scope),
            has_late_copies: self.graph.has_late_copies(),
            copied: &shared.copied,
            speeds: &shared.speeds,
            workers: &together,
            apart: &apart,
            runs: self.runs(),
            passes: self.passes_at_once as u64,
        }))
    }
}

#[test]
fn runs_in_a_few_partitions_spread_over_all_servers() {
    let servers = Vec::from_iter((0..20).map(ServerId));
    let mut uses = [0; 20];
    for run in (0..400).map(RunId) {
        let drawn = drawn_for(run, 3, &servers);
        drawn[..3].iter().for_each(|id| uses[id.0 as usize] += 1);
        let left = Vec::from_iter(servers.iter().copied().filter(|id| *id != drawn[0]));
        assert_eq!(drawn_for(run, 3, &left), drawn[1..]);
    }
    assert!(uses.iter().all(|count| (30..=90).contains(count)), "{uses:?}");
    assert_eq!(drawn_for(RunId(1), 20, &servers), servers);
}

//! Runs one stage of a build on the [`Scheduler`], which decides who does what.
//!
//! Every task is accepted from exactly one server, unless what it made is lost. One that fails a task gets no other for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use ripplecast_api::Progress;
use ripplecast_control::{Attempt, Catalogue};
use ripplecast_graph::BuildError;
use ripplecast_schedule::{Limits, Link, Scheduler, Sizes, Spread, Window, WorkerGroup};
use ripplecast_trace::ServerId;
use tokio::time::{Instant, timeout_at};

use super::recall::{Recall, recall};
use super::tasks::{Done, RunTask, StageId, Work};
use super::teams::{self, Route};
use super::usage::Meter;
use super::{build_error, decode, peers};
use crate::Server;
use crate::dispatch::Dispatcher;

/// A task that has failed this often fails the attempt.
const MAX_TRIES: u32 = 6;
const SET_ASIDE_FOR: Duration = Duration::from_secs(5);
/// How often servers that were set aside are looked at again.
const REGROUP_EVERY: Duration = Duration::from_millis(500);

/// A server's place in a stage. One that builds several stretches at once has several.
#[derive(Clone)]
pub(super) struct Seat {
    pub server: ServerId,
    /// The tasks that are meant for it.
    pub home: Range<u32>,
    /// Others' tasks whose data it holds too.
    pub copies: Vec<Range<u32>>,
    pub slots: usize,
}

impl Seat {
    pub fn new(server: ServerId, home: Range<u32>) -> Self {
        Self { server, home, copies: Vec::new(), slots: 1 }
    }
}

/// The tasks of a stage, by number.
pub(super) trait Tasks {
    /// How many groups or windows each has.
    fn sizes(&self) -> Vec<u32>;
    /// How much longer a task of so many events takes on a seat that it was not meant for, among so many servers.
    fn move_cost(&self, events: u64, servers: usize) -> Duration;
    fn work(&self, task: u32, seat: (u32, &Seat)) -> Work;
    fn accept(&mut self, task: u32, server: ServerId, done: Done);
    /// The accepted tasks whose outputs have since gone down with a server, each once.
    fn take_lost(&mut self, _: &Catalogue) -> BTreeSet<u32> {
        BTreeSet::new()
    }
}

pub(super) struct Pass<'a> {
    pub server: &'a Arc<Server>,
    pub attempt: &'a Attempt,
    pub stage: StageId,
    pub doing: &'a str,
    /// Of the trace.
    pub events: u64,
    pub seats: Vec<Seat>,
    /// Servers that work only if no seat can.
    pub spares: Vec<ServerId>,
    pub set_aside: &'a mut SetAside,
}

/// Until when each server gets no task.
#[derive(Default)]
pub(super) struct SetAside(BTreeMap<ServerId, Instant>);

impl SetAside {
    pub fn add(&mut self, server: ServerId) {
        self.0.insert(server, Instant::now() + SET_ASIDE_FOR);
    }

    pub fn has(&self, server: ServerId) -> bool {
        self.0.get(&server).is_some_and(|&until| Instant::now() < until)
    }
}

impl Pass<'_> {
    /// Takes in what earlier attempts finished, and gives those tasks.
    async fn recall(&self, tasks: &mut impl Tasks) -> Result<Vec<u32>, BuildError> {
        let mut servers = peers::usable_workers(self.server, 0);
        servers.retain(|&id| !self.set_aside.has(id));
        let request = Recall { job: self.stage.fence.job, stage: self.stage.key, servers };
        let mut done = Vec::new();
        for (task, (server, reply)) in recall(self.server.clone(), request).await? {
            tasks.accept(task, server, decode(&reply.0).map_err(build_error)?);
            done.push(task);
        }
        Ok(done)
    }

    /// Runs the tasks, apart from those that are `done`, or else those that an earlier attempt did.
    pub async fn run(mut self, tasks: &mut impl Tasks, done: &[u32]) -> Result<(), BuildError> {
        let is_resumed = done.is_empty() && self.attempt.job.setback.is_some();
        let done = if is_resumed { self.recall(tasks).await? } else { done.to_vec() };
        let _meter = Meter::start(&self.server.net, "leading a stage");
        let (began, sizes, server) = (Instant::now(), tasks.sizes(), self.server);
        let (first_spare, mut errors) = (self.seats.len(), Vec::new());
        self.seats.extend(self.spares.iter().map(|&id| Seat::new(id, 0..0)));
        let routes = self.routes(first_spare);
        // Among many servers some always stutter, and the others' backups cover one that has stopped.
        let least_leniency = if routes.len() > teams::MAX_DIRECT { 2 } else { 0 };
        let mut seated = self.seated(first_spare, &errors)?;
        let whole = |&size: &u32| Window { events: size.into(), starts_segment: true };
        let mut running = Dispatcher::new(Scheduler::new(
            &Vec::from_iter(sizes.iter().map(whole)),
            &Vec::from_iter(done.iter().map(|&task| task..task + 1)),
            Sizes { least: 1, most: 1, longest_segment: u64::MAX },
            self.groups(&seated),
        ));
        let total: u64 = sizes.iter().copied().map(u64::from).sum();
        let most_events = self.events / total * u64::from(sizes.iter().copied().max().unwrap_or(0));
        running.scheduler.handle_cost_of_moves(tasks.move_cost(most_events, routes.len()));
        let mut progress = Progress { doing: self.doing.into(), done: 0, total };
        progress.done = done.iter().map(|&task| u64::from(sizes[task as usize])).sum();
        let (mut regroup_at, mut started) = (began + REGROUP_EVERY, 0);
        loop {
            for task in tasks.take_lost(&server.control.catalogue()) {
                if running.scheduler.handle_loss(task..task + 1) {
                    tracing::info!(task, "its tiles are lost, and are built again");
                    progress.done -= u64::from(sizes[task as usize]);
                }
            }
            if running.scheduler.is_finished() {
                break;
            }
            self.attempt.report(progress.clone());
            if regroup_at <= Instant::now() {
                regroup_at = Instant::now() + REGROUP_EVERY;
                let fit = self.seated(first_spare, &errors)?;
                if fit != seated {
                    running.scheduler.handle_groups(self.groups(&fit));
                    seated = fit;
                }
            }
            while let Some(task) = running.poll_start(drop) {
                let number = task.windows.start;
                let seat = seated[match task.spread {
                    Spread::Group(group) => group,
                    _ => (number + task.failures) as usize % seated.len(),
                }];
                let (worker, leniency) =
                    (self.seats[seat].server, task.limits.leniency.max(least_leniency));
                let work = tasks.work(number, (seat as u32, &self.seats[seat]));
                let request = RunTask { stage: self.stage, number, worker, leniency, work };
                let call = send(server, routes.get(&worker), request);
                running.send(task.id, (number, task.failures, worker), call);
                started += 1;
            }
            let mut ended = timeout_at(regroup_at, running.next()).await.ok().flatten();
            while let Some((id, reply)) = ended {
                let &(number, failures, worker) = running.note(id).expect("it was not cancelled");
                match reply {
                    Ok(done) => {
                        if running.succeed(id).is_some() {
                            progress.done += u64::from(sizes[number as usize]);
                            tasks.accept(number, worker, done);
                        }
                    }
                    Err(refusal @ BuildError::Refused { .. }) => return Err(refusal),
                    Err(error) => {
                        tracing::info!(task = number, server = %worker, %error, "trying another server");
                        errors.push((worker, error));
                        let all = errors.iter().map(|it| &it.1);
                        if failures + 1 >= MAX_TRIES || peers::missing_data(all.clone()).is_some() {
                            return Err(peers::verdict(all));
                        }
                        self.set_aside.add(worker);
                        running.fail(id);
                        regroup_at = Instant::now();
                    }
                }
                ended = running.next_reply().now_or_never();
            }
        }
        let (job, took_ms) = (self.stage.fence.job, began.elapsed().as_millis() as u64);
        tracing::info!(%job, tasks = sizes.len(), started, took_ms, "done {}", self.doing);
        Ok(())
    }

    /// By server.
    fn routes(&self, first_spare: usize) -> BTreeMap<ServerId, Route> {
        let mut servers = Vec::from_iter(self.seats[..first_spare].iter().map(|seat| seat.server));
        servers.sort_unstable();
        servers.dedup();
        let routes = teams::routes(self.server, &servers);
        let own =
            |route: &Route| Vec::from_iter(route.targets.iter().map(|&id| (id, route.clone())));
        routes.iter().flat_map(own).collect()
    }

    /// The seats that may have tasks now. A server that lacks the disk or the memory gets no more.
    fn seated(
        &self,
        first_spare: usize,
        errors: &[(ServerId, BuildError)],
    ) -> Result<Vec<usize>, BuildError> {
        let is_able = |&seat: &usize| {
            let id = self.seats[seat].server;
            !errors.iter().any(|(failed, error)| *failed == id && !peers::is_transient(error))
        };
        let is_well = |&seat: &usize| {
            let id = self.seats[seat].server;
            peers::is_usable(self.server, id)
                && !self.set_aside.has(id)
                && self.server.net.health(|health, now| health.link(now, id) != Link::Silent)
        };
        let able = Vec::from_iter((0..self.seats.len()).filter(is_able));
        let (own, spares) = able.split_at(able.partition_point(|&seat| seat < first_spare));
        let mut seated = Vec::from_iter(own.iter().copied().filter(is_well));
        let lacking = first_spare - seated.len();
        seated.extend(spares.iter().copied().filter(is_well).take(lacking));
        match seated.is_empty() {
            false => Ok(seated),
            true if errors.is_empty() && !able.is_empty() => Ok(able),
            true => Err(peers::verdict(errors.iter().map(|it| &it.1))),
        }
    }

    /// The scheduler knows a seat by its number, and gives no backup to one on the same server.
    fn groups(&self, seated: &[usize]) -> Vec<WorkerGroup> {
        let group = |&index: &usize| {
            let Seat { server, home, copies, slots } = self.seats[index].clone();
            let servers = vec![ServerId(!(index as u64)), server];
            WorkerGroup { servers, home, copies, slots }
        };
        seated.iter().map(group).collect()
    }
}

/// Sends a task through the first proxy that answers, or else straight to its worker.
async fn send(server: &Server, route: Option<&Route>, task: RunTask) -> Result<Done, BuildError> {
    let limits = Limits { leniency: task.leniency };
    match route {
        Some(route) => route.ask(server, (&task, limits), None, |_| true).await,
        None => peers::call(server, task.worker, &task, limits).await,
    }
}

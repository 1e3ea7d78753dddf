//! Drives the [`Scheduler`] for one pass over the graph: sends its tasks, and brings it their replies.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::{AbortHandle, Abortable, BoxFuture, Fuse, FusedFuture, FutureExt};
use futures::stream::FuturesUnordered;
use ripplecast_api::{ApiError, Progress};
use ripplecast_schedule::{Action, Scheduler, Spread, Workers};
use ripplecast_sim::{MODEL_VERSION, Model, Task};
use ripplecast_trace::ServerId;
use tokio::time::{MissedTickBehavior, interval, sleep_until};

use super::leader::Leader;
use super::member::dispatch;
use super::messages::{Assignment, Blame, Failure, GiveUp, Report};
use super::planner::{GroupPlan, Shape};
use super::record::{Stretch, TaskId};
use super::resume::until_saving_works;

/// How long a partition waits for a frame from peers that seem well. It doubles with each failure.
const FRAME_TIMEOUT: Duration = Duration::from_secs(8);
/// How often progress is told, and health, members and speeds are looked at.
const TICK: Duration = Duration::from_millis(50);
/// Windows that fail again after this many failures may have nowhere to be saved.
const DOUBT_AFTER: u32 = 3;

struct Sent {
    assignment: Arc<Assignment>,
    events: u64,
    failures: u32,
    abort: AbortHandle,
}

type Reply = (u32, Result<Report, Failure>);

pub(super) struct Pass<'a> {
    leader: &'a Leader<'a>,
    number: u32,
    model: &'a Model,
    shape: Shape,
    /// The stretches of the run as recorded, if it simulates only what differs from them.
    recorded: &'a [Stretch],
    scheduler: Scheduler,
    workers: Workers,
    groups: Vec<GroupPlan>,
    /// Whether the groups were planned with all that is known of speeds.
    knows_speeds: bool,
    sent: BTreeMap<u32, Sent>,
    replies: FuturesUnordered<Abortable<BoxFuture<'static, Reply>>>,
    /// By first window.
    done: BTreeMap<u32, Stretch>,
}

impl<'a> Pass<'a> {
    pub fn new(
        leader: &'a Leader<'a>,
        number: u32,
        (model, recorded): (&'a Model, &'a [Stretch]),
        done: Vec<Stretch>,
    ) -> Result<Self, ApiError> {
        let shape = Shape::of(model, leader.spec, !recorded.is_empty());
        let workers = leader.workers(&shape)?;
        let groups = leader.planning(model, &shape, &workers, |planner| planner.groups())?;
        let scheduler = Scheduler::new(
            &shape.windows,
            &Vec::from_iter(done.iter().map(|stretch| stretch.windows.clone())),
            shape.task_sizes(&groups),
            groups.iter().map(GroupPlan::group).collect(),
        );
        let done = done.into_iter().map(|stretch| (stretch.windows.start, stretch)).collect();
        let (sent, replies, knows_speeds) = (BTreeMap::new(), FuturesUnordered::new(), true);
        Ok(Self {
            leader,
            number,
            model,
            shape,
            recorded,
            scheduler,
            workers,
            groups,
            knows_speeds,
            sent,
            replies,
            done,
        })
    }

    /// Gives the stretches that are done: all, unless too much differs from the recording.
    pub async fn run(mut self) -> Result<Vec<Stretch>, ApiError> {
        let Leader { server, attempt, .. } = *self.leader;
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut unsaveable = pin!(Fuse::terminated());
        while !self.scheduler.is_finished() {
            let may_start = unsaveable.is_terminated();
            if may_start {
                self.act()?;
            }
            let due = self.scheduler.poll_timeout().filter(|_| may_start);
            tokio::select! {
                Some(reply) = self.replies.next() => match reply {
                    Err(_cancelled) => {}
                    Ok((id, Ok(report))) => self.finish(id, report),
                    Ok((_, Err(Failure { blame: Blame::TooWide, .. }))) => break,
                    Ok((id, Err(failure))) => {
                        if self.sent.get(&id).is_some_and(|sent| sent.failures >= DOUBT_AFTER) {
                            unsaveable.set(until_saving_works(server, attempt).fuse());
                        }
                        self.fail(id, failure)?;
                    }
                },
                () = &mut unsaveable, if !may_start => {}
                () = sleep_until(due.unwrap_or_else(Instant::now).into()), if due.is_some() => {}
                _ = ticks.tick(), if may_start => {
                    self.replan()?;
                    self.report_progress();
                }
            }
        }
        Vec::from_iter(self.sent.keys().copied()).into_iter().for_each(|id| self.cancel(id));
        Ok(self.done.into_values().collect())
    }

    fn act(&mut self) -> Result<(), ApiError> {
        // A server that has nobody to hand over to must put up with its own disk.
        if self.workers.is_crowded || self.leader.server.config.embedded {
            self.scheduler.handle_crowding(Instant::now());
        }
        while let Some(action) = self.scheduler.poll_action(Instant::now()) {
            match action {
                Action::Start(task) => self.start(task)?,
                Action::Cancel(id) => self.cancel(id),
            }
        }
        Ok(())
    }

    fn replan(&mut self) -> Result<(), ApiError> {
        let workers = self.leader.workers(&self.shape)?;
        if workers != self.workers || !self.knows_speeds {
            self.groups = self
                .leader
                .planning(self.model, &self.shape, &workers, |planner| planner.groups())?;
            self.scheduler.handle_groups(self.groups.iter().map(GroupPlan::group).collect());
            (self.workers, self.knows_speeds) = (workers, true);
        }
        Ok(())
    }

    fn start(&mut self, task: ripplecast_schedule::Task) -> Result<(), ApiError> {
        let ripplecast_schedule::Task { id: number, windows, events, spread, failures, limits } =
            task;
        let leader = self.leader;
        let GroupPlan { servers, bounds, in_flight, .. } = match spread {
            Spread::Group(group) => self.groups[group].clone(),
            Spread::Server(server) | Spread::Partition(server) => {
                let only = Workers { together: vec![server], ..Workers::default() };
                leader.planning(self.model, &self.shape, &only, |planner| {
                    planner.alone(spread == Spread::Partition(server))
                })?
            }
        };
        let holding = self
            .recorded
            .iter()
            .filter(|own| own.windows.start < windows.end && windows.start < own.windows.end);
        let recorded = holding.filter_map(|own| Some([own.tallies, own.baseline?])).collect();
        let before = self.done.range(..windows.start).next_back().map(|(_, before)| before);
        let assignment = Arc::new(Assignment {
            run: leader.run,
            id: TaskId { attempt: leader.attempt.fence.attempt, number: leader.next_task() },
            version: leader.server.control.catalogue().version,
            model_version: MODEL_VERSION,
            pass: self.number,
            start: before.filter(|it| it.windows.end == windows.start).and_then(|it| it.end),
            task: Task {
                windows,
                bounds,
                protocol: leader.spec.protocol(),
                in_flight,
                keeps: leader.keeps,
            },
            recorded,
            servers,
            owner: leader.owner,
            timeout: FRAME_TIMEOUT * 2u32.pow(failures.min(6)),
            leniency: limits.leniency,
            is_small: leader.is_small,
        });
        let (server, sent) = (leader.server.clone(), assignment.clone());
        let (abort, registration) = AbortHandle::new_pair();
        let reply = async move { (number, dispatch(&server, &sent).await) };
        self.replies.push(Abortable::new(reply.boxed(), registration));
        self.sent.insert(number, Sent { assignment, events, failures, abort });
        Ok(())
    }

    fn cancel(&mut self, id: u32) {
        let Some(Sent { assignment, abort, .. }) = self.sent.remove(&id) else { return };
        abort.abort();
        for member in assignment.members() {
            // A member that does not hear this times out instead.
            let outlet = self.leader.server.net.outlet(member);
            outlet.and_then(|outlet| outlet.send(&GiveUp(assignment.address()))).ok();
        }
    }

    fn finish(&mut self, id: u32, report: Report) {
        if !self.scheduler.handle_success(Instant::now(), id) {
            return;
        }
        let Sent { assignment, events, .. } = self.sent.remove(&id).expect("the task was sent");
        let mut shared = self.leader.shared.lock();
        if self.recorded.is_empty() {
            shared.speeds.measure(self.model.plan(), &assignment, events, &report.efforts);
            self.knows_speeds = false;
        }
        shared.done_events += events;
        shared.finished.push(report.stretch.clone());
        self.done.insert(report.stretch.windows.start, report.stretch.clone());
        shared.results.add(report, events);
    }

    fn fail(&mut self, id: u32, Failure { error, blame }: Failure) -> Result<(), ApiError> {
        let Some(sent) = self.sent.get(&id) else { return Ok(()) };
        if !error.is_transient() {
            return Err(error);
        }
        let windows = &sent.assignment.task.windows;
        tracing::warn!(run = %self.leader.run, ?windows, ?blame, %error, "a task failed");
        blame.record(self.leader.server);
        self.scheduler.handle_failure(Instant::now(), id);
        self.replan()
    }

    fn report_progress(&self) {
        let oldest = self.scheduler.oldest();
        let doing = match oldest.filter(|(since, _)| since.elapsed() > FRAME_TIMEOUT / 2) {
            Some((_, servers)) => {
                let servers: Vec<_> = servers.iter().map(ServerId::to_string).collect();
                format!("simulating, and waiting for servers {}", servers.join(", "))
            }
            None => "simulating".to_owned(),
        };
        let (done, total) = (self.leader.shared.lock().done_events, self.leader.all_events);
        self.leader.attempt.report(Progress { doing, done, total });
    }
}

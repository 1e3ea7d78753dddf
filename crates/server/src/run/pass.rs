//! Drives the [`Scheduler`] for one pass over the graph: sends its tasks, and brings it their replies.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::{
    AbortHandle, Abortable, BoxFuture, Fuse, FusedFuture, FutureExt, OptionFuture,
};
use futures::stream::FuturesUnordered;
use ripplecast_api::ApiError;
use ripplecast_schedule::{Action, Scheduler, Spread, Workers};
use ripplecast_sim::{Model, Task};
use ripplecast_store::{BlobRef, Owner};
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::time::{MissedTickBehavior, interval, sleep_until};

use super::leader::{Leader, Role};
use super::member::dispatch;
use super::messages::{Assignment, Blame, Failure, GiveUp, Report};
use super::planner::{GroupPlan, Shape};
use super::record::Stretch;
use super::relay::{self, RelayPlan, Sweeps};
use super::resume::until_saving_works;

/// How long a partition waits for a frame from peers that seem well. It doubles with each failure.
const FRAME_TIMEOUT: Duration = Duration::from_secs(8);
/// How often progress is told, and health, members and speeds are looked at.
const TICK: Duration = Duration::from_millis(50);
/// Windows that fail again after this many failures may have nowhere to be saved.
const DOUBT_AFTER: u32 = 3;

/// With this many events for each rank, a task's totals cost little beside it.
const TOTALS_RANK_EVENTS: u64 = 4096;

/// Some whole segments of one pass.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Work {
    pub pass: u32,
    pub windows: Range<u32>,
    pub done: Vec<Stretch>,
    /// The stretches of the run as recorded, if simulating only what differs from them may pay.
    pub recorded: Vec<Stretch>,
}

/// Simulates what is left of `work`, on the leader's own workers.
pub(super) async fn simulate(
    leader: &Leader<'_>,
    model: &Model,
    work: Work,
) -> Result<(), ApiError> {
    let Work { pass, windows, mut done, recorded } = work;
    // A baton shows that the difference was given up. Its states could not be compared with one.
    if !recorded.is_empty() && done.iter().all(|stretch| stretch.baton.is_none()) {
        done = Pass::new(leader, (pass, &windows), (model, &recorded), done).await?.run().await?;
    }
    Pass::new(leader, (pass, &windows), (model, &[]), done).await?.run().await.map(drop)
}

struct Sent {
    assignment: Arc<Assignment>,
    /// Its start, if that came of a sweep.
    baton: Option<BlobRef>,
    events: u64,
    failures: u32,
    abort: AbortHandle,
}

type Reply = (u32, Result<Report, Failure>);

struct Pass<'a> {
    leader: &'a Leader<'a>,
    number: u32,
    model: &'a Model,
    shape: Shape,
    /// The stretches of the run as recorded, if it simulates only what differs from them.
    recorded: &'a [Stretch],
    scheduler: Scheduler,
    sweeps: Option<Sweeps<'a>>,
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
    async fn new(
        leader: &'a Leader<'a>,
        (number, windows): (u32, &Range<u32>),
        (model, recorded): (&'a Model, &'a [Stretch]),
        done: Vec<Stretch>,
    ) -> Result<Self, ApiError> {
        let mut shape = Shape::of(model, leader.spec, windows, !recorded.is_empty());
        let workers = leader.workers(&shape)?;
        let mut groups = leader.planning(model, &shape, &workers, |planner| planner.groups())?;
        let mut unwanted = vec![0..windows.start, windows.end..shape.windows.len() as u32];
        unwanted.extend(done.iter().map(|stretch| stretch.windows.clone()));
        let relay = relay::plan(leader, (model, &shape), (&groups, &unwanted)).await;
        if relay.is_some() {
            shape.is_relayed = true;
            groups = leader.planning(model, &shape, &workers, |planner| planner.groups())?;
        }
        let scheduler = Scheduler::relayed(
            (&shape.windows, &relay.as_ref().map(RelayPlan::starts).unwrap_or_default()),
            &unwanted,
            shape.task_sizes(&groups),
            groups.iter().map(GroupPlan::group).collect(),
        );
        let ends = done.iter().filter_map(|stretch| Some((stretch.windows.end, stretch.end?)));
        let sweeps =
            relay.map(|plan| Sweeps::new((leader, number), plan, ends.collect(), &workers));
        let done = done.into_iter().map(|stretch| (stretch.windows.start, stretch)).collect();
        let (sent, replies, knows_speeds) = (BTreeMap::new(), FuturesUnordered::new(), true);
        Ok(Self {
            leader,
            number,
            model,
            shape,
            recorded,
            scheduler,
            sweeps,
            workers,
            groups,
            knows_speeds,
            sent,
            replies,
            done,
        })
    }

    /// Gives the stretches that are done: all, unless too much differs from the recording.
    async fn run(mut self) -> Result<Vec<Stretch>, ApiError> {
        let Leader { server, role, .. } = *self.leader;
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
                    Ok((id, Ok(report))) => self.finish(id, report)?,
                    Ok((_, Err(Failure { blame: Blame::TooWide, .. }))) => break,
                    Ok((id, Err(failure))) => {
                        if self.sent.get(&id).is_some_and(|sent| sent.failures >= DOUBT_AFTER)
                            && let Role::Run(attempt, _) = role
                        {
                            unsaveable.set(until_saving_works(server, attempt).fuse());
                        }
                        self.fail(id, failure)?;
                    }
                },
                Some(start) = OptionFuture::from(self.sweeps.as_mut().map(Sweeps::next)) => {
                    self.scheduler.handle_start(start?);
                }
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
            self.sweeps.iter_mut().for_each(|sweeps| sweeps.handle_workers(&workers));
            (self.workers, self.knows_speeds) = (workers, true);
        }
        self.sweeps.iter_mut().for_each(|sweeps| sweeps.share_memory(&self.workers));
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
        let recorded = holding.filter_map(|own| own.baseline).collect();
        let before = self.done.range(..windows.start).next_back().map(|(_, before)| before);
        let start = before.filter(|it| it.windows.end == windows.start).and_then(|it| it.end);
        let swept = self.sweeps.as_ref().and_then(|sweeps| sweeps.start_of(windows.start));
        let (start, baton) = (start.or(swept), swept.filter(|_| start.is_none()));
        // Most questions are about the run as recorded, and a lone server would be slow to make
        // a run's totals again.
        let has_totals = self.number == 0
            && (matches!(leader.terms.owner, Owner::Trace(_))
                || self.workers.together.len() == 1
                || events >= TOTALS_RANK_EVENTS * u64::from(self.model.plan().ranks()));
        let assignment = Arc::new(Assignment {
            terms: leader.terms.clone(),
            id: leader.next_task(),
            has_totals,
            pass: self.number,
            start,
            task: Task {
                windows,
                bounds,
                protocol: leader.spec.protocol(),
                in_flight,
                keeps: leader.terms.keeps,
            },
            recorded,
            servers,
            timeout: FRAME_TIMEOUT * 2u32.pow(failures.min(6)),
            leniency: limits.leniency,
        });
        let (server, sent) = (leader.server.clone(), assignment.clone());
        let (abort, registration) = AbortHandle::new_pair();
        let reply = async move { (number, dispatch(&server, &sent).await) };
        self.replies.push(Abortable::new(reply.boxed(), registration));
        self.sent.insert(number, Sent { assignment, baton, events, failures, abort });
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

    fn finish(&mut self, id: u32, mut report: Report) -> Result<(), ApiError> {
        if !self.scheduler.handle_success(Instant::now(), id) {
            return Ok(());
        }
        if let Some((sweeps, end)) = self.sweeps.as_mut().zip(report.stretch.end) {
            sweeps.handle_start(report.stretch.windows.end, end)?;
        }
        let Sent { assignment, baton, events, .. } =
            self.sent.remove(&id).expect("the task was sent");
        report.stretch.baton = baton;
        let mut shared = self.leader.shared.lock();
        if self.recorded.is_empty() && assignment.members().len() > 1 {
            shared.speeds.measure(self.model.plan(), &assignment, events, &report.efforts);
            self.knows_speeds = false;
        }
        self.done.insert(report.stretch.windows.start, report.stretch.clone());
        shared.results.add(report, events);
        Ok(())
    }

    fn fail(&mut self, id: u32, Failure { error, blame }: Failure) -> Result<(), ApiError> {
        let Some(sent) = self.sent.get(&id) else { return Ok(()) };
        if !error.is_transient() {
            return Err(error);
        }
        let windows = &sent.assignment.task.windows;
        tracing::warn!(run = %self.leader.terms.run, ?windows, ?blame, %error, "a task failed");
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
        self.leader.report(doing);
    }
}

//! Drives the [`Scheduler`] for one pass over the graph: sends its tasks, and brings it their replies.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{Fuse, FusedFuture, FutureExt};
use ripplecast_api::ApiError;
use ripplecast_schedule::{Scheduler, Spread, Workers};
use ripplecast_sim::{Keeps, Model, Task, Timetable};
use ripplecast_store::Owner;
use ripplecast_tile::WindowId;
use ripplecast_trace::ServerId;
use tokio::time::{MissedTickBehavior, interval};

use super::leader::{Leader, Role};
use super::member::dispatch;
use super::messages::{Assignment, Blame, Failure, GiveUp, Report};
use super::planner::{GroupPlan, Shape};
use super::record::{Stretch, Sums};
use super::results::Results;
use super::resume::until_saving_works;
use super::rounds::{Start, Sweeping, Trial};
use super::state::{Keeping, State};
use super::timetables::Allowance;
use super::work::{Goal, Work, gaps};
use crate::Server;
use crate::build::Row;
use crate::dispatch::Dispatcher;

/// How long a partition waits for a frame from peers that seem well. It doubles with each failure.
const FRAME_TIMEOUT: Duration = Duration::from_secs(8);
/// How often progress is told, and health, members and speeds are looked at.
const TICK: Duration = Duration::from_millis(50);
/// Windows that fail again after this many failures may have nowhere to be saved.
const DOUBT_AFTER: u32 = 3;

/// With this many events for each rank, a task's totals cost little beside it.
const TOTALS_RANK_EVENTS: u64 = 4096;

/// Does what is left of `work`, on the leader's own workers.
pub(super) async fn simulate(
    leader: &Leader<'_>,
    model: &Model,
    mut work: Work,
) -> Result<(), ApiError> {
    follow_difference(leader, model, &mut work).await?;
    if !leader.has_done(&work) {
        Pass::new(leader, model, &work).await?.run().await?;
    }
    Ok(())
}

/// Does as much of it as can be done by simulating only what differs, if that may pay.
pub(super) async fn follow_difference(
    leader: &Leader<'_>,
    model: &Model,
    work: &mut Work,
) -> Result<(), ApiError> {
    // A difference's states can be compared with a baton only after a cut.
    let is_at_cut = |at: u32| model.fresh_start(WindowId(at)).0 == at;
    let mut batons = work.done.iter().filter(|stretch| stretch.baton.is_some());
    if !work.recorded.is_empty() && batons.all(|stretch| is_at_cut(stretch.windows.start)) {
        work.done = Pass::new(leader, model, work).await?.run().await?;
    }
    work.recorded.clear();
    Ok(())
}

struct Sent {
    assignment: Arc<Assignment>,
    /// Its start, if that came of a trial or a timetable.
    baton: Option<State>,
    /// If it is a trial.
    tried: Option<Start>,
    events: u64,
    failures: u32,
    since: Instant,
}

impl Sent {
    fn give_up(&self, server: &Server) {
        for member in self.assignment.members() {
            // A member that does not hear this times out instead.
            let outlet = server.net.outlet(member);
            outlet.and_then(|outlet| outlet.send(&GiveUp(self.assignment.address()))).ok();
        }
    }
}

struct Pass<'a> {
    leader: &'a Leader<'a>,
    work: &'a Work,
    model: &'a Model,
    shape: Shape,
    allowance: Allowance,
    tasks: Dispatcher<'static, Sent, Result<Report, Failure>>,
    workers: Workers,
    groups: Vec<GroupPlan>,
    /// Whether tiles can be had from others than the servers that run them.
    has_copies: bool,
    /// Whether the groups were planned with all that is known of speeds.
    knows_speeds: bool,
    /// By first window.
    done: BTreeMap<u32, Stretch>,
}

impl<'a> Pass<'a> {
    async fn new(
        leader: &'a Leader<'a>,
        model: &'a Model,
        work: &'a Work,
    ) -> Result<Self, ApiError> {
        let Work { pass, windows, done, recorded, .. } = work;
        let shape = Shape::of(model, leader.spec, work, !recorded.is_empty());
        let has_copies = leader.confirm_copies(windows).await;
        let workers = leader.workers(&shape)?;
        let groups = leader.planning(model, &shape, &workers, |planner| planner.groups())?;
        let mut unwanted = vec![0..windows.start, windows.end..shape.windows.len() as u32];
        unwanted.extend(done.iter().map(|stretch| stretch.windows.clone()));
        let tried = leader.chain(*pass, |chain| {
            let tried = chain.trials().filter(|_| work.goal.is_trials());
            Vec::from_iter(tried.map(|own| own.windows().clone()))
        });
        let mut bounds = work.slabs.bounds.clone();
        bounds.extend(tried.iter().flat_map(|own| [own.start, own.end]));
        let mut scheduler = Scheduler::with_bounds(
            (&shape.windows, &bounds),
            &unwanted,
            shape.task_sizes(&groups),
            groups.iter().map(GroupPlan::group).collect(),
        );
        tried.into_iter().for_each(|own| scheduler.handle_done(own));
        let done = done.iter().map(|stretch| (stretch.windows.start, stretch.clone())).collect();
        Ok(Self {
            leader,
            work,
            model,
            shape,
            allowance: Allowance::new(leader, windows),
            tasks: Dispatcher::new(scheduler),
            workers,
            groups,
            has_copies,
            knows_speeds: true,
            done,
        })
    }

    /// Gives the stretches that are done: all, unless too much differs from the recording.
    async fn run(mut self) -> Result<Vec<Stretch>, ApiError> {
        let Leader { server, role, .. } = *self.leader;
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut unsaveable = pin!(Fuse::terminated());
        let began = Instant::now();
        let mut changes = self.leader.shared.lock().changes.subscribe();
        let first = self.work.windows.start;
        self.set_patience();
        self.repeat_trials(self.work.windows.clone());
        loop {
            let may_start = unsaveable.is_terminated();
            if may_start && !self.allowance.is_spent() {
                self.act()?;
            }
            if self.tasks.scheduler.is_finished() || self.allowance.is_spent() {
                break;
            }
            let tasks = &mut self.tasks;
            let reply = async {
                if may_start { tasks.next().await } else { Some(tasks.next_reply().await) }
            };
            tokio::select! {
                reply = reply => match reply {
                    None => {}
                    Some((id, Ok(report))) => self.finish(id, report)?,
                    Some((_, Err(Failure { blame: Blame::TooWide, .. }))) => break,
                    Some((id, Err(Failure { blame: Blame::LostStart, .. }))) => {
                        if let Some(sent) = self.tasks.succeed(id) {
                            self.leave_for_later(&sent.assignment);
                        }
                    }
                    Some((id, Err(failure))) => {
                        if self.tasks.note(id).is_some_and(|sent| sent.failures >= DOUBT_AFTER)
                            && let Role::Run(attempt, _) = role
                        {
                            unsaveable.set(until_saving_works(server, attempt).fuse());
                        }
                        self.fail(id, failure)?;
                    }
                },
                // The team before this one may have another end.
                _ = changes.changed() => self.repeat_trials(first..first + 1),
                () = &mut unsaveable, if !may_start => {}
                _ = ticks.tick(), if may_start => {
                    self.replan()?;
                    self.report_progress();
                }
            }
        }
        self.tasks.notes().for_each(|sent| sent.give_up(server));
        let Work { pass, windows, goal, recorded, .. } = self.work;
        let (run, tasks, is_whole) =
            (self.leader.terms.run, self.done.len(), self.tasks.scheduler.is_finished());
        let is_difference = !recorded.is_empty();
        tracing::debug!(%run, pass, ?windows, ?goal, is_difference, is_whole, tasks, took = ?began.elapsed(), "tasks were scheduled");
        if *goal == Goal::Timetables {
            self.leave_unknown();
        }
        Ok(self.done.into_values().collect())
    }

    /// Gives the windows that are not done timetables with no starts.
    fn leave_unknown(&self) {
        let left = gaps(self.done.values().map(|own| own.windows.clone()), &self.work.windows);
        let unknown = left.map(|own| (self.work.pass, Timetable::unknown(own)));
        self.leader.shared.lock().results.timetables.extend(unknown);
    }

    /// Whoever found their start must find it again.
    fn leave_for_later(&mut self, assignment: &Assignment) {
        let (pass, windows) = (self.work.pass, assignment.task.windows.clone());
        if self.work.goal.is_trials() {
            self.leader.shared.lock().results.lost_states.push((pass, windows.start));
            let lost = self.leader.chain(pass, |own| own.handle_loss(windows.start));
            self.leader.shared.lock().changes.send_replace(());
            return self.repeat_trials(lost.map_or(windows.start, |own| own.start)..windows.end);
        }
        self.leader.shared.lock().results.lost.push((self.work.pass, windows.clone()));
        let stretch = Stretch::unsimulated(windows, self.leader.terms.owner, Sums::Simulated);
        self.done.insert(stretch.windows.start, stretch);
    }

    /// Has those of some windows tried again that need it.
    fn repeat_trials(&mut self, windows: Range<u32>) {
        let Work { pass, goal, slabs, .. } = self.work;
        if goal.is_trials() {
            let due = self.leader.chain(*pass, |own| own.due(slabs, &windows));
            due.into_iter().for_each(|own| _ = self.tasks.scheduler.handle_loss(own));
        }
    }

    fn act(&mut self) -> Result<(), ApiError> {
        // A server that has nobody to hand over to must put up with its own disk.
        if self.workers.is_crowded || self.leader.server.config.embedded {
            self.tasks.scheduler.handle_crowding(Instant::now());
        }
        let leader = self.leader;
        let cancel = |sent: Sent| {
            leader.log_race("a task was overtaken, or failed");
            sent.give_up(leader.server);
        };
        while let Some(task) = self.tasks.poll_start(cancel) {
            self.start(task)?;
        }
        Ok(())
    }

    fn set_patience(&mut self) {
        self.tasks.scheduler.handle_company(self.leader.runs() as u32 - 1);
        if self.work.recorded.is_empty() {
            let cost = self.shape.move_cost(&self.groups, self.has_copies);
            self.tasks.scheduler.handle_least_cost_of_moves(cost);
        }
    }

    fn replan(&mut self) -> Result<(), ApiError> {
        self.set_patience();
        let workers = self.leader.workers(&self.shape)?;
        if workers != self.workers || !self.knows_speeds {
            self.groups = self
                .leader
                .planning(self.model, &self.shape, &workers, |planner| planner.groups())?;
            self.tasks.scheduler.handle_groups(self.groups.iter().map(GroupPlan::group).collect());
            (self.workers, self.knows_speeds) = (workers, true);
        }
        Ok(())
    }

    /// The server that has a slab from its last trial, which may have been a backup. None if it is at it again already.
    fn where_unpacked(&self, windows: &Range<u32>) -> Option<ServerId> {
        let is_at_it = |sent: &Sent| sent.assignment.task.windows == *windows;
        if self.work.goal != Goal::SweptTrials || self.tasks.notes().any(is_at_it) {
            return None;
        }
        let last = self.leader.chain(self.work.pass, |own| {
            own.before(windows.end).filter(|own| own.windows() == windows)?.stretch.holder()
        });
        last.filter(|server| self.workers.together.contains(server))
    }

    fn start(&mut self, task: ripplecast_schedule::Task) -> Result<(), ApiError> {
        let ripplecast_schedule::Task { id: number, windows, events, spread, failures, limits } =
            task;
        let leader = self.leader;
        let unpacked = self.where_unpacked(&windows).filter(|_| failures == 0);
        let spread = unpacked.map_or(spread, Spread::Server);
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
            .work
            .recorded
            .iter()
            .filter(|own| own.windows.start < windows.end && windows.start < own.windows.end);
        let recorded = Vec::from_iter(holding.filter_map(|own| own.baseline));
        let Work { pass, goal, slabs, .. } = self.work;
        let is_timeline = *pass == 0 && matches!(goal, Goal::Results | Goal::KeptTrials);
        let (mut tried, mut shapes, mut baton) = (None, None, None);
        let (start, keeping) = if goal.is_trials() {
            let (start, known, is_lost) = leader.chain(*pass, |own| {
                (
                    own.start_of(slabs, windows.start),
                    own.shapes(&windows),
                    own.has_lost(windows.end),
                )
            });
            let Some(start) = start.or_else(|| slabs.guess(self.model, windows.start)) else {
                // It is due again once the slab before it has had its trial.
                self.tasks.succeed(number);
                return Ok(());
            };
            let keeping = match leader.terms.owner {
                // Later runs build on the states of the one as recorded.
                Owner::Run(_) if !is_lost && is_timeline => Keeping::Later,
                Owner::Run(_) if !is_lost => Keeping::Cached,
                _ => Keeping::Stored,
            };
            shapes = Some(known);
            (tried.insert(start).state.clone(), keeping)
        } else {
            let before = self.done.range(..windows.start).next_back().map(|(_, before)| before);
            let start =
                before.filter(|it| it.windows.end == windows.start).and_then(|it| it.end.clone());
            let found = self.work.starts.get(&windows.start).cloned();
            // One that has been found again may lie on other servers.
            let start = start.filter(|own| !own.is_only_cached() || found.is_none());
            baton = found.filter(|_| start.is_none());
            let end = self.work.starts.get(&windows.end).and_then(|own| own.rest.clone());
            (start.or(baton.clone()), end.map_or(Keeping::Stored, Keeping::Found))
        };
        // Totals add up to half to a dense task, and most questions are about the run as recorded.
        // A difference has them for next to nothing, and would need a dense task to make them again.
        let is_cheap = self.workers.together.len() == 1
            || events >= TOTALS_RANK_EVENTS * u64::from(self.model.plan().ranks());
        let has_totals = is_timeline
            && self.work.goal == Goal::Results
            && (matches!(leader.terms.owner, Owner::Trace(_)) || is_cheap && !recorded.is_empty());
        let keeps = match leader.terms.keeps {
            _ if self.work.goal == Goal::Timetables => Keeps::Timetables,
            _ if self.work.goal == Goal::KeptTrials => Keeps::Tallies,
            _ if self.work.goal.is_trials() => Keeps::Marks,
            Keeps::Summaries if !has_totals => Keeps::Tallies,
            keeps => keeps,
        };
        let assignment = Arc::new(Assignment {
            terms: leader.terms.clone(),
            id: leader.next_task(),
            has_totals,
            is_timeline,
            pass: self.work.pass,
            start,
            keeping,
            sweeping: (*goal == Goal::SweptTrials).then_some(Sweeping {
                is_once: slabs.is_in_turn,
                waiting_cores: slabs.waiting_cores,
            }),
            shapes,
            task: Task { windows, bounds, protocol: leader.spec.protocol(), in_flight, keeps },
            recorded,
            servers,
            timeout: FRAME_TIMEOUT * 2u32.pow(failures.min(6)),
            leniency: limits.leniency,
        });
        let (server, sent) = (leader.server.clone(), assignment.clone());
        let call = async move { dispatch(&server, &sent).await };
        self.tasks.send(
            number,
            Sent { assignment, baton, tried, events, failures, since: Instant::now() },
            call,
        );
        Ok(())
    }

    fn finish(&mut self, id: u32, mut report: Report) -> Result<(), ApiError> {
        let Some(Sent { assignment, baton, tried, events, since, .. }) = self.tasks.succeed(id)
        else {
            return Ok(());
        };
        tracing::trace!(
            run = %self.leader.terms.run, pass = assignment.pass, windows = ?assignment.task.windows,
            until = report.marks.last().map(|own| own.window), took = ?since.elapsed(),
            efforts = ?report.efforts, "a task ended"
        );
        if let Some(start) = tried {
            self.finish_trial(start, report, events);
            return Ok(());
        }
        if self.tasks.scheduler.is_finished() {
            let (run, windows) = (self.leader.terms.run, &assignment.task.windows);
            let holds = |row: &Row| row.whole_holders().contains(&assignment.servers[0]);
            let is_held = self.leader.placement.rows_in(windows).iter().all(holds);
            tracing::debug!(%run, ?windows, is_held, took = ?since.elapsed(), efforts = ?report.efforts, "the last task ended");
        }
        report.stretch.baton = baton;
        report.timetables.iter().for_each(|own| self.allowance.take(self.leader, own));
        let mut shared = self.leader.shared.lock();
        if self.work.recorded.is_empty() && assignment.members().len() > 1 {
            shared.speeds.measure(self.model.plan(), &assignment, events, &report.efforts);
            self.knows_speeds = false;
        }
        self.done.insert(report.stretch.windows.start, report.stretch.clone());
        shared.results.add(self.work.goal, report, events);
        Ok(())
    }

    fn finish_trial(&mut self, start: Start, report: Report, events: u64) {
        let Report { mut stretch, tallies, marks, efforts, spared_events, .. } = report;
        let windows = stretch.windows.clone();
        stretch.windows.end = marks.last().map_or(windows.end, |own| own.window);
        let repeated_events =
            match self.leader.chain(stretch.pass, |it| it.has_tried(windows.start)) {
                true => start.repeated_events + self.leader.events(stretch.windows.clone()),
                false => 0,
            };
        let (is_true, spared) = (start.is_true, spared_events as f32 / events.max(1) as f32);
        let start = start.mark;
        let mut results = Results::default();
        results.trials.push(Trial {
            stretch,
            start,
            marks,
            repeated_events,
            is_true,
            tallies,
            spared,
        });
        efforts.into_iter().for_each(|(server, effort)| results.add_effort(server, effort));
        self.leader.shared.lock().merge(results);
        self.repeat_trials(windows.start..windows.end + 1);
    }

    fn fail(&mut self, id: u32, Failure { error, blame }: Failure) -> Result<(), ApiError> {
        let Some(sent) = self.tasks.note(id) else { return Ok(()) };
        if !error.may_pass_elsewhere() {
            return Err(error);
        }
        let windows = &sent.assignment.task.windows;
        tracing::warn!(run = %self.leader.terms.run, ?windows, ?blame, %error, "a task failed");
        blame.record(self.leader.server);
        self.tasks.fail(id);
        self.replan()
    }

    fn report_progress(&self) {
        let oldest = self.tasks.scheduler.oldest();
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

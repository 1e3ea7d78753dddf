//! One pass over the graph: hands out its stretches, and replaces those that fail or lag.
//!
//! A stretch counts as done once, however many crews were given it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::{AbortHandle, Abortable, BoxFuture, FutureExt};
use futures::stream::FuturesUnordered;
use ripplecast_api::{ApiError, Progress};
use ripplecast_sim::{MODEL_VERSION, Model, Task};
use ripplecast_trace::ServerId;

use super::agenda::Agenda;
use super::crew::{Crew, Planner};
use super::leader::Leader;
use super::member::{GiveUp, Order, Report, Setback, dispatch};
use super::record::{Stretch, TaskId};

/// For each core of a crew: a stretch should outweigh its start.
const CORE_EVENTS: u64 = 10_000_000;
/// Going by timestamp takes about this many times as long, and following a difference as much less.
const PACE_STEP: u64 = 10;
/// The most events in a stretch, from one core up to many. Each has totals to save and to read, but
/// a question about a part of it simulates up to half of it again, on one server.
const MAX_EVENTS: Range<u64> = 150_000_000..400_000_000;
const PATIENCE: Duration = Duration::from_secs(8);
/// A stretch is also given to an idle crew once it has taken this many times the usual time.
const LAG_FACTOR: f64 = 2.;
const LEAST_LAG: Duration = Duration::from_millis(250);
const REPLAN: Duration = Duration::from_millis(25);
const TICK: Duration = Duration::from_millis(50);
/// After so many failures a stretch goes to one server by itself.
const SHARED_TRIES: u32 = 3;

fn is_one_server(crews: &[Crew]) -> bool {
    crews.iter().flat_map(|crew| &crew.servers).all(|&server| server == crews[0].servers[0])
}

struct Going {
    order: Arc<Order>,
    since: Instant,
    abort: AbortHandle,
}

type Reply = (TaskId, Result<Report, Setback>);

pub(super) struct Pass<'a> {
    leader: &'a Leader<'a>,
    number: u32,
    model: &'a Arc<Model>,
    /// The stretches of the run as recorded, if it simulates only what differs from them.
    recorded: &'a [Stretch],
    agenda: Agenda,
    /// In a stretch of several segments.
    most_events: u64,
    crews: Vec<Crew>,
    going: BTreeMap<TaskId, Going>,
    replies: FuturesUnordered<Abortable<BoxFuture<'static, Reply>>>,
    /// By first window.
    failures: BTreeMap<u32, u32>,
    /// Seconds for each event, in finished stretches, ascending.
    paces: Vec<f64>,
}

impl<'a> Pass<'a> {
    pub fn new(
        leader: &'a Leader<'a>,
        number: u32,
        (model, recorded): (&'a Arc<Model>, &'a [Stretch]),
        done: Vec<Stretch>,
    ) -> Result<Self, ApiError> {
        let crews = leader.crews(model, recorded)?;
        let threads = u64::from(crews[0].cores).min(crews[0].servers.len() as u64);
        let pace = if leader.planning(model, |planner| planner.goes_by_timestamp())? {
            PACE_STEP
        } else {
            1
        };
        let least = CORE_EVENTS * threads;
        let cores = if is_one_server(&crews) { crews[0].cores.into() } else { threads };
        let most = (CORE_EVENTS * cores).clamp(MAX_EVENTS.start, MAX_EVENTS.end) / pace;
        let (sizes, most_events) = match recorded {
            // There `portion` makes equal stretches, of small parts.
            [] if is_one_server(&crews) => ((CORE_EVENTS / pace, 2 * most), most),
            [] => (((least / pace).min(most), 2 * most), most),
            // It keeps no checkpoints, so it takes whole segments.
            _ => ((CORE_EVENTS * PACE_STEP, u64::MAX), MAX_EVENTS.end),
        };
        let edges: BTreeSet<u32> = crews.iter().map(|crew| crew.home.start).collect();
        let agenda = Agenda::new(model.clone(), done, sizes, &Vec::from_iter(edges));
        let (going, replies, failures, paces) = Default::default();
        Ok(Self {
            leader,
            number,
            model,
            recorded,
            agenda,
            most_events,
            crews,
            going,
            replies,
            failures,
            paces,
        })
    }

    /// Gives the stretches that are done: all, unless too much differs from the recording.
    pub async fn run(mut self) -> Result<Vec<Stretch>, ApiError> {
        let mut planned = (Instant::now(), 0);
        while !(self.agenda.is_all_taken() && self.going.is_empty()) {
            let suspects = self.leader.suspects();
            // Members, suspects and speeds all change, and planning is cheap next to a stretch.
            if planned.0.elapsed() > REPLAN || planned.1 != suspects {
                self.crews = self.leader.crews(self.model, self.recorded)?;
                planned = (Instant::now(), suspects);
            }
            self.hand_out()?;
            self.report_progress();
            tokio::select! {
                Some(reply) = self.replies.next() => match reply {
                    Ok((id, Ok(report))) => self.finish(id, report),
                    Ok((_, Err(Setback { too_wide: true, .. }))) => break,
                    Ok((id, Err(setback))) => self.fail(id, setback).await?,
                    Err(_given_up) => {}
                },
                () = tokio::time::sleep(TICK) => {}
            }
        }
        Vec::from_iter(self.going.keys().copied()).into_iter().for_each(|id| _ = self.give_up(id));
        Ok(self.agenda.done.into_values().collect())
    }

    /// Fills the crews' slots: each with its own stretches first, then with any, then with laggards.
    fn hand_out(&mut self) -> Result<(), ApiError> {
        let mut busy: BTreeMap<ServerId, usize> = BTreeMap::new();
        self.going.values().for_each(|going| *busy.entry(going.order.servers[0]).or_default() += 1);
        let slots = self.crews.iter().map(|crew| crew.slots as u64).sum();
        let most_slots = self.crews.iter().map(|crew| crew.slots).max().unwrap_or(0);
        for (own, slot) in
            [true, false].into_iter().flat_map(|own| (0..most_slots).map(move |s| (own, s)))
        {
            for at in 0..self.crews.len() {
                let crew = &self.crews[at];
                let busy = busy.entry(crew.servers[0]).or_default();
                if *busy > slot || slot >= crew.slots {
                    continue;
                }
                let events = self.portion(slots);
                let windows = if own {
                    let mut parts = self.idle_parts(crew).into_iter().chain([crew.home.clone()]);
                    parts.find_map(|part| self.agenda.take_own(&part, events))
                } else {
                    let homes = self.crews.iter().map(|crew| &crew.home);
                    let other = self.agenda.take_other(homes, events);
                    other.or_else(|| self.laggard(crew).filter(|_| *busy == 0))
                };
                if let Some(windows) = windows {
                    *busy += 1;
                    self.start(at, windows)?;
                }
            }
        }
        Ok(())
    }

    /// Of one part of a crew's home for each slot, those where it has nothing going. Stretches far
    /// apart in time have their busy ranks in different partitions, and so even each other out.
    fn idle_parts(&self, crew: &Crew) -> Vec<Range<u32>> {
        let bound = |slot: usize| crew.home.start + (crew.home.len() * slot / crew.slots) as u32;
        let own = self.going.values().filter(|going| going.order.servers[0] == crew.servers[0]);
        let is_idle =
            |part: &Range<u32>| !own.clone().any(|g| part.contains(&g.order.task.windows.start));
        (0..crew.slots).map(|slot| bound(slot)..bound(slot + 1)).filter(is_idle).collect()
    }

    /// How many events the next stretch should have. The first are small, to learn who is slow,
    /// and so are the last, so that the crews end together.
    fn portion(&self, slots: u64) -> u64 {
        if is_one_server(&self.crews) {
            // As many for each slot, with room for the last part, so that no remainder is left.
            let events = self.model.plan().events();
            let count = slots * events.div_ceil(slots * self.most_events).max(1);
            return events / count + events / count / 8;
        }
        let wanted = if self.paces.is_empty() { 0 } else { self.agenda.waiting_events / slots };
        wanted.min(self.most_events)
    }

    /// A stretch that only one other crew has, and has had for too long.
    fn laggard(&self, idle: &Crew) -> Option<Range<u32>> {
        let pace = self.paces.get(self.paces.len() / 2)?;
        let lags = |going: &&Going| {
            let windows = &going.order.task.windows;
            let usual = Duration::from_secs_f64(pace * self.agenda.events(windows.clone()) as f64);
            going.since.elapsed() > usual.mul_f64(LAG_FACTOR).max(LEAST_LAG)
                && !idle.servers.iter().any(|server| going.order.servers.contains(server))
                && self.tasks_of(windows).len() == 1
        };
        self.going.values().find(lags).map(|going| going.order.task.windows.clone())
    }

    fn tasks_of(&self, windows: &Range<u32>) -> Vec<TaskId> {
        let same = self.going.iter().filter(|(_, going)| going.order.task.windows == *windows);
        same.map(|(&id, _)| id).collect()
    }

    fn start(&mut self, crew: usize, windows: Range<u32>) -> Result<(), ApiError> {
        let failures = self.failures.get(&windows.start).copied().unwrap_or(0);
        let leader = self.leader;
        let Crew { servers, bounds, in_flight, .. } = match failures {
            ..SHARED_TRIES => self.crews[crew].clone(),
            _ if !self.recorded.is_empty() => {
                self.crews[(crew + failures as usize) % self.crews.len()].clone()
            }
            SHARED_TRIES => {
                leader.planning(self.model, |planner| planner.alone(windows.start as usize))?
            }
            // One partition waits for nobody, so it can tell a fault from a graph that is stuck.
            _ => leader.planning(self.model, |planner| {
                let workers = &planner.workers[failures as usize % planner.workers.len()..];
                Planner { workers, ..planner }.fixed(1)
            })?,
        };
        let holding = self
            .recorded
            .iter()
            .filter(|own| own.windows.start < windows.end && windows.start < own.windows.end);
        let recorded = holding.filter_map(|own| Some([own.tallies, own.baseline?])).collect();
        let number = {
            let next_task = &mut leader.shared.lock().next_task;
            *next_task += 1;
            *next_task
        };
        let id = TaskId { attempt: leader.attempt.fence.attempt, number };
        let order = Arc::new(Order {
            run: leader.run,
            id,
            version: leader.server.control.catalogue().version,
            model_version: MODEL_VERSION,
            pass: self.number,
            start: self.agenda.start_of(windows.start),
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
            patience: PATIENCE * 2u32.pow(failures.min(6)),
        });
        let (server, sent) = (leader.server.clone(), order.clone());
        let (abort, registration) = AbortHandle::new_pair();
        let reply = async move { (id, dispatch(&server, &sent).await) };
        self.replies.push(Abortable::new(reply.boxed(), registration));
        self.going.insert(id, Going { order, since: Instant::now(), abort });
        Ok(())
    }

    fn give_up(&mut self, id: TaskId) -> Option<Going> {
        let going = self.going.remove(&id)?;
        going.abort.abort();
        for member in going.order.members() {
            // A member that does not hear this runs out of patience instead.
            let outlet = self.leader.server.net.outlet(member);
            outlet.and_then(|outlet| outlet.send(&GiveUp(going.order.address()))).ok();
        }
        Some(going)
    }

    fn finish(&mut self, id: TaskId, report: Report) {
        let Some(going) = self.going.remove(&id) else { return };
        let windows = &going.order.task.windows;
        for twin in self.tasks_of(windows) {
            self.give_up(twin);
        }
        let events = self.agenda.events(windows.clone());
        let pace = going.since.elapsed().as_secs_f64() / events.max(1) as f64;
        self.paces.insert(self.paces.partition_point(|&other| other < pace), pace);
        let mut shared = self.leader.shared.lock();
        if self.recorded.is_empty() {
            shared.speeds.measure(self.model.plan(), &going.order, events, &report.efforts);
        }
        shared.done_events += events;
        self.agenda.done.insert(windows.start, report.stretch.clone());
        self.leader.finished.send(report.stretch.clone()).ok();
        shared.results.add(report, events);
    }

    async fn fail(
        &mut self,
        id: TaskId,
        Setback { error, suspect, .. }: Setback,
    ) -> Result<(), ApiError> {
        let Some(going) = self.give_up(id) else { return Ok(()) };
        if !error.is_transient() {
            return Err(error);
        }
        let windows = going.order.task.windows.clone();
        tracing::warn!(run = %self.leader.run, ?windows, ?suspect, %error, "a stretch failed");
        let failures = self.failures.entry(windows.start).or_default();
        *failures += 1;
        // A fault that lasts should not be tried against at full speed.
        tokio::time::sleep(TICK * (*failures - 1).min(20)).await;
        if *failures > SHARED_TRIES {
            super::resume::until_saving_works(self.leader.server, self.leader.attempt).await;
        }
        if let Some(suspect) = suspect {
            self.leader.shared.lock().suspects.insert(suspect, Instant::now());
            self.leader.server.control.suspect(suspect);
        }
        if self.tasks_of(&windows).is_empty() {
            self.agenda.put_back(windows);
        }
        Ok(())
    }

    fn report_progress(&self) {
        let oldest = self.going.values().min_by_key(|going| going.since);
        let doing = match oldest.filter(|going| going.since.elapsed() > PATIENCE / 2) {
            Some(going) => {
                let members: Vec<_> =
                    going.order.members().iter().map(ServerId::to_string).collect();
                format!("simulating, and waiting for servers {}", members.join(", "))
            }
            None => "simulating".to_owned(),
        };
        let (done, total) = (self.leader.shared.lock().done_events, self.leader.all_events);
        self.leader.attempt.report(Progress { doing, done, total });
    }
}

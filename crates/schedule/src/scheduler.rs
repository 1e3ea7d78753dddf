//! Hands out one pass over the windows as tasks, and replaces those that fail or straggle.
//!
//! Every window is accepted from exactly one task, and is in at most two at once. A backup takes
//! only a worker group that has nothing else to do, so it cannot add to a backlog.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use ripplecast_trace::ServerId;

use crate::queue::WorkQueue;
use crate::{Backoff, Limits, Sizes, Window};

/// A task straggles once it has taken this many times the usual time.
const STRAGGLER_FACTOR: f64 = 2.;
const LEAST_STRAGGLE: Duration = Duration::from_millis(250);
/// After so many failures, windows go to one server by itself.
const SHARED_TRIES: u32 = 3;
/// From the second failure on: a fault that lasts should not be tried against at full speed.
const RETRIES: Backoff = Backoff::from_millis(50, 1000);
/// The least leniency once the cluster has been found crowded.
const CROWDED_LENIENCY: u32 = 2;
const CROWDING_LASTS: Duration = Duration::from_secs(30);
/// One fault fails each slot once or twice. More failures within this time count as crowding.
const FAILURES_COUNT_FOR: Duration = Duration::from_secs(5);

/// Servers that simulate a task together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WorkerGroup {
    /// The first is their head.
    pub servers: Vec<ServerId>,
    /// The windows whose tiles they hold.
    pub home: Range<u32>,
    /// How many tasks they take at once, so that one fills the pauses of another.
    pub slots: usize,
}

/// Who does a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spread {
    /// By its index in the latest groups.
    Group(usize),
    /// One server, which no fault between servers can stop.
    Server(ServerId),
    /// One partition waits for nobody, so it can tell a fault from a graph that is stuck.
    Partition(ServerId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Task {
    /// Counts up from 0.
    pub id: u32,
    pub windows: Range<u32>,
    pub events: u64,
    pub spread: Spread,
    /// How often its windows have failed before.
    pub failures: u32,
    pub limits: Limits,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Start(Task),
    /// The task's result is no longer wanted.
    Cancel(u32),
}

struct Running {
    pieces: Range<usize>,
    events: u64,
    /// The head whose slot it takes.
    head: ServerId,
    servers: Vec<ServerId>,
    since: Instant,
    /// The other task with the same windows.
    twin: Option<u32>,
}

pub struct Scheduler {
    queue: WorkQueue,
    all_events: u64,
    most_events: u64,
    groups: Vec<WorkerGroup>,
    /// Each group's home, in pieces.
    homes: Vec<Range<usize>>,
    is_one_server: bool,
    crowded_until: Option<Instant>,
    recent_failures: VecDeque<Instant>,
    running: BTreeMap<u32, Running>,
    by_head: BTreeMap<ServerId, Vec<u32>>,
    /// Pieces that failed, by when they may be tried again.
    resting: BTreeSet<(Instant, usize, usize)>,
    /// Seconds for each event, in finished tasks, ascending.
    paces: Vec<f64>,
    next_id: u32,
    actions: VecDeque<Action>,
    /// Whether anything has happened since the slots were last filled.
    has_news: bool,
    next_straggler: Option<Instant>,
}

impl Scheduler {
    /// Schedules the windows that are not yet `done`.
    pub fn new(
        windows: &[Window],
        done: &[Range<u32>],
        sizes: Sizes,
        groups: Vec<WorkerGroup>,
    ) -> Self {
        let edges = groups.iter().map(|group| group.home.start).collect();
        let mut scheduler = Self {
            queue: WorkQueue::new(windows, done, sizes, &edges),
            all_events: windows.iter().map(|window| window.events).sum(),
            most_events: sizes.most.max(1),
            groups: Vec::new(),
            homes: Vec::new(),
            is_one_server: false,
            crowded_until: None,
            recent_failures: VecDeque::new(),
            running: BTreeMap::new(),
            by_head: BTreeMap::new(),
            resting: BTreeSet::new(),
            paces: Vec::new(),
            next_id: 0,
            actions: VecDeque::new(),
            has_news: true,
            next_straggler: None,
        };
        scheduler.handle_groups(groups);
        scheduler
    }

    /// Gives new tasks to these groups. Those under way go on.
    pub fn handle_groups(&mut self, groups: Vec<WorkerGroup>) {
        let is_named = |action: &Action| matches!(action, Action::Start(_));
        assert!(!self.actions.iter().any(is_named), "a start still names one of the old groups");
        let first = groups[0].servers[0];
        self.is_one_server = groups.iter().flat_map(|group| &group.servers).all(|&it| it == first);
        self.homes = groups.iter().map(|group| self.queue.within(&group.home)).collect();
        (self.groups, self.has_news) = (groups, true);
    }

    /// For a while, tasks put up with slow peers and with longer silences.
    pub fn handle_crowding(&mut self, now: Instant) {
        self.crowded_until = Some(now + CROWDING_LASTS);
    }

    /// Says whether the result counts. That of a task that was cancelled does not.
    pub fn handle_success(&mut self, now: Instant, id: u32) -> bool {
        let Some(task) = self.remove(id) else { return false };
        if let Some(twin) = task.twin {
            self.remove(twin);
            self.actions.push_back(Action::Cancel(twin));
        }
        let pace = (now - task.since).as_secs_f64() / task.events.max(1) as f64;
        self.paces.insert(self.paces.partition_point(|&other| other < pace), pace);
        self.queue.finish(task.pieces);
        true
    }

    pub fn handle_failure(&mut self, now: Instant, id: u32) {
        let Some(Running { pieces, twin, .. }) = self.remove(id) else { return };
        self.actions.push_back(Action::Cancel(id));
        while self.recent_failures.pop_front_if(|at| now - *at > FAILURES_COUNT_FOR).is_some() {}
        self.recent_failures.push_back(now);
        if self.recent_failures.len() as u64 > 2 * self.slots() + 3 {
            self.handle_crowding(now);
        }
        self.queue.pieces[pieces.clone()].iter_mut().for_each(|piece| piece.failures += 1);
        if twin.is_none() {
            let earlier = self.failures(&pieces).checked_sub(2);
            let pause = earlier.map_or(Duration::ZERO, |pauses| RETRIES.after(pauses));
            self.resting.insert((now + pause, pieces.start, pieces.end));
        }
    }

    /// Call it until it gives nothing, after every event and at [`Self::poll_timeout`].
    pub fn poll_action(&mut self, now: Instant) -> Option<Action> {
        let is_due = self.poll_timeout().is_some_and(|due| due <= now);
        if self.actions.is_empty() && (std::mem::take(&mut self.has_news) || is_due) {
            while let Some(&(_, first, end)) = self.resting.first().filter(|it| it.0 <= now) {
                self.resting.pop_first();
                self.queue.put_back(first..end);
            }
            self.fill_slots(now);
            self.back_up_stragglers(now);
        }
        self.actions.pop_front()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.resting.first().map(|it| it.0).into_iter().chain(self.next_straggler).min()
    }

    pub fn is_finished(&self) -> bool {
        self.queue.undone == 0
    }

    /// When the oldest task under way began, and its servers.
    pub fn oldest(&self) -> Option<(Instant, &[ServerId])> {
        self.running.values().next().map(|task| (task.since, &task.servers[..]))
    }

    fn slots(&self) -> u64 {
        self.groups.iter().map(|group| group.slots as u64).sum()
    }

    fn tasks_of(&self, group: usize) -> &[u32] {
        self.by_head.get(&self.groups[group].servers[0]).map_or(&[], |tasks| tasks)
    }

    fn failures(&self, pieces: &Range<usize>) -> u32 {
        self.queue.pieces[pieces.clone()].iter().map(|piece| piece.failures).max().unwrap_or(0)
    }

    /// Gives each group windows of its own home first, and then any.
    fn fill_slots(&mut self, now: Instant) {
        if !self.queue.has_ready() {
            return;
        }
        let slots = self.slots();
        let has_room = |&group: &usize| self.tasks_of(group).len() < self.groups[group].slots;
        let free: Vec<usize> = (0..self.groups.len()).filter(has_room).collect();
        let most_slots = free.iter().map(|&group| self.groups[group].slots).max().unwrap_or(0);
        for is_own in [true, false] {
            for (slot, &group) in
                (0..most_slots).flat_map(|slot| free.iter().map(move |it| (slot, it)))
            {
                if self.tasks_of(group).len() > slot || slot >= self.groups[group].slots {
                    continue;
                }
                let events = self.portion(slots);
                let pieces = if is_own {
                    let parts = self.idle_parts(group).into_iter();
                    let mut parts = parts.chain([self.homes[group].clone()]);
                    parts.find_map(|part| self.queue.take_first(part, events))
                } else {
                    self.queue.take_last(&self.homes, events)
                };
                if let Some(pieces) = pieces {
                    self.start(now, group, pieces, None);
                }
            }
        }
    }

    /// Of one part of a group's home for each slot, those where it has no task. Tasks far apart in
    /// time have their busy ranks in different partitions, and so even each other out.
    fn idle_parts(&self, group: usize) -> Vec<Range<usize>> {
        let WorkerGroup { home, slots, .. } = &self.groups[group];
        let bound = |slot: usize| home.start + (home.len() * slot / slots) as u32;
        let parts = (0..*slots).map(|slot| self.queue.within(&(bound(slot)..bound(slot + 1))));
        let starts = self.tasks_of(group).iter().map(|id| self.running[id].pieces.start);
        parts.filter(|part| !starts.clone().any(|start| part.contains(&start))).collect()
    }

    /// How many events the next task should have. The first are small, to learn who is slow, and so
    /// are the last, so that the groups end together.
    fn portion(&self, slots: u64) -> u64 {
        if self.is_one_server {
            // As many for each slot, with room for the last piece, so that no remainder is left.
            let count = slots * self.all_events.div_ceil(slots * self.most_events).max(1);
            return self.all_events / count + self.all_events / count / 8;
        }
        let wanted = if self.paces.is_empty() { 0 } else { self.queue.untaken_events / slots };
        wanted.min(self.most_events)
    }

    fn back_up_stragglers(&mut self, now: Instant) {
        self.next_straggler = None;
        let Some(&pace) = self.paces.get(self.paces.len() / 2) else { return };
        let mut late = Vec::new();
        for (&id, task) in self.running.iter().filter(|(_, task)| task.twin.is_none()) {
            let allowed = Duration::from_secs_f64(STRAGGLER_FACTOR * pace * task.events as f64);
            match task.since + allowed.max(LEAST_STRAGGLE) {
                due if due <= now => late.push(id),
                due => self.next_straggler = Some(self.next_straggler.unwrap_or(due).min(due)),
            }
        }
        if late.is_empty() {
            return;
        }
        for group in 0..self.groups.len() {
            if !self.tasks_of(group).is_empty() {
                continue;
            }
            let servers = &self.groups[group].servers;
            let is_apart =
                |id: &u32| !self.running[id].servers.iter().any(|it| servers.contains(it));
            if let Some(at) = late.iter().position(is_apart) {
                let straggler = late.remove(at);
                let pieces = self.running[&straggler].pieces.clone();
                self.start(now, group, pieces, Some(straggler));
            }
        }
    }

    fn start(&mut self, now: Instant, group: usize, pieces: Range<usize>, twin: Option<u32>) {
        let (id, failures) = (self.next_id, self.failures(&pieces));
        self.next_id += 1;
        let in_turn = || {
            let all = self.groups.iter().flat_map(|group| &group.servers);
            let turn = (pieces.start + failures as usize) % all.clone().count();
            all.copied().nth(turn).expect("the turn is in range")
        };
        let spread = match failures {
            ..SHARED_TRIES => Spread::Group(group),
            SHARED_TRIES => Spread::Server(in_turn()),
            _ => Spread::Partition(in_turn()),
        };
        let servers = match spread {
            Spread::Group(_) => self.groups[group].servers.clone(),
            Spread::Server(server) | Spread::Partition(server) => vec![server],
        };
        let is_crowded = self.crowded_until.is_some_and(|until| now < until);
        // One fault can fail the same windows twice, before it is known whom to blame.
        let leniency = failures.saturating_sub(1).max(u32::from(is_crowded) * CROWDED_LENIENCY);
        let (windows, events) = (self.queue.windows(&pieces), self.queue.events(&pieces));
        let task = Task { id, windows, events, spread, failures, limits: Limits { leniency } };
        self.actions.push_back(Action::Start(task));
        let head = self.groups[group].servers[0];
        self.by_head.entry(head).or_default().push(id);
        self.set_twin(twin, Some(id));
        self.running.insert(id, Running { pieces, events, head, servers, since: now, twin });
    }

    fn remove(&mut self, id: u32) -> Option<Running> {
        let task = self.running.remove(&id)?;
        self.by_head.entry(task.head).or_default().retain(|&other| other != id);
        self.set_twin(task.twin, None);
        self.has_news = true;
        Some(task)
    }

    fn set_twin(&mut self, of: Option<u32>, twin: Option<u32>) {
        if let Some(task) = of.and_then(|id| self.running.get_mut(&id)) {
            task.twin = twin;
        }
    }
}

//! Hands out one pass over the windows as tasks, and replaces those that fail or straggle.
//!
//! Every window is accepted from exactly one task, and is in at most two at once. A backup takes
//! only a worker group that has nothing else to do, so it cannot add to a backlog.
//!
//! A group takes its own windows first, then those that it has copies of, and last any others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use ripplecast_trace::ServerId;

use crate::queue::WorkQueue;
use crate::{Backoff, Limits, Sizes, Window};

/// A task straggles once it has taken this many times the usual time.
const STRAGGLER_FACTOR: f64 = 2.;
const LEAST_STRAGGLE: Duration = Duration::from_millis(250);
/// The same for a group that has the task's data, and so takes nobody else's time.
const LEAST_STRAGGLE_NEARBY: Duration = Duration::from_millis(60);
/// Sending data costs its holder much of what the task would. So windows that have two holders go
/// to a third group only if theirs have this much left to do, or once it has long been idle.
const LEAST_BACKLOG: Duration = Duration::from_millis(500);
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
    /// Parts of other groups' homes whose tiles they hold too.
    pub copies: Vec<Range<u32>>,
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

/// What a group holds, in pieces.
struct Held {
    home: Range<usize>,
    /// The home, divided by who has its copies. Empty if nobody has any.
    parts: Vec<Range<usize>>,
    copies: Vec<Range<usize>>,
}

/// Where a group looks for its next task.
#[derive(Clone, Copy)]
enum Source {
    Home,
    Copies,
    Afar,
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
    /// By group.
    held: Vec<Held>,
    /// The pieces that are in no home and no copy, and those in a home that has no copies.
    unshared: Vec<Range<usize>>,
    /// By head: since when a group has had no task.
    idle: BTreeMap<ServerId, Instant>,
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
    /// When a task will next straggle, or a group have been idle for long.
    next_look: Option<Instant>,
}

impl Scheduler {
    /// Schedules the windows that are not yet `done`.
    pub fn new(
        windows: &[Window],
        done: &[Range<u32>],
        sizes: Sizes,
        groups: Vec<WorkerGroup>,
    ) -> Self {
        Self::relayed((windows, &BTreeSet::new()), done, sizes, groups)
    }

    /// The same if a relay will find the states at some `starts`.
    pub fn relayed(
        (windows, starts): (&[Window], &BTreeSet<u32>),
        done: &[Range<u32>],
        sizes: Sizes,
        groups: Vec<WorkerGroup>,
    ) -> Self {
        let events = |own: &Range<u32>| -> u64 {
            windows[own.start as usize..own.end as usize].iter().map(|it| it.events).sum()
        };
        let copies = groups.iter().flat_map(|group| &group.copies);
        let copies = copies.filter(|own| 2 * events(own) > sizes.least);
        let edges = groups.iter().map(|it| &it.home).chain(copies).map(|own| own.start).collect();
        let mut scheduler = Self {
            queue: WorkQueue::new(windows, done, sizes, [&edges, starts]),
            all_events: windows.iter().map(|window| window.events).sum(),
            most_events: sizes.most.max(1),
            groups: Vec::new(),
            held: Vec::new(),
            unshared: Vec::new(),
            idle: BTreeMap::new(),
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
            next_look: None,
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
        let copies = |group: &WorkerGroup| -> Vec<_> {
            let copies = group.copies.iter().map(|own| self.queue.within(own));
            copies.filter(|own| !own.is_empty()).collect()
        };
        let mut shared = Vec::from_iter(groups.iter().flat_map(copies));
        let edges = BTreeSet::from_iter(shared.iter().flat_map(|own| [own.start, own.end]));
        let held = |group: &WorkerGroup| {
            let home = self.queue.within(&group.home);
            let mut bounds = Vec::from_iter(edges.range(home.start..=home.end).copied());
            if !bounds.is_empty() {
                bounds = [&[home.start], &bounds[..], &[home.end]].concat();
                bounds.dedup();
            }
            let parts = bounds.windows(2).map(|pair| pair[0]..pair[1]).collect();
            Held { home, parts, copies: copies(group) }
        };
        self.held = groups.iter().map(held).collect();
        let (plain, copied): (Vec<_>, Vec<_>) =
            self.held.iter().partition(|it| it.parts.is_empty());
        self.unshared = plain.iter().map(|own| own.home.clone()).collect();
        shared.extend(plain.iter().chain(&copied).map(|own| own.home.clone()));
        self.unshared.extend(gaps(shared, self.queue.pieces.len()));
        (self.groups, self.has_news) = (groups, true);
    }

    /// The state at one of the relay's starts is known, so a task may begin there.
    pub fn handle_start(&mut self, window: u32) {
        self.queue.within(&(window..window + 1)).for_each(|at| self.queue.free(at));
        self.has_news = true;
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
            self.next_look = None;
            self.fill_slots(now);
            self.back_up_stragglers(now);
        }
        self.actions.pop_front()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.resting.first().map(|it| it.0).into_iter().chain(self.next_look).min()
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

    fn fill_slots(&mut self, now: Instant) {
        if !self.queue.has_ready() {
            return;
        }
        let slots = self.slots();
        let has_room = |&group: &usize| self.tasks_of(group).len() < self.groups[group].slots;
        let free: Vec<usize> = (0..self.groups.len()).filter(has_room).collect();
        let most_slots = free.iter().map(|&group| self.groups[group].slots).max().unwrap_or(0);
        // What no group may take from afar is the same for all of them.
        let mut is_any_left = [true; 2];
        for source in [Source::Home, Source::Copies, Source::Afar] {
            for (slot, &group) in
                (0..most_slots).flat_map(|slot| free.iter().map(move |it| (slot, it)))
            {
                if self.tasks_of(group).len() > slot || slot >= self.groups[group].slots {
                    continue;
                }
                let events = self.portion(slots);
                let pieces = match source {
                    Source::Home => self.take_own(group, events),
                    Source::Copies => self.take_copied(group, events),
                    Source::Afar => {
                        let is_bored = self.has_long_been_idle(now, group);
                        let is_any_left = &mut is_any_left[usize::from(is_bored)];
                        let pieces =
                            is_any_left.then(|| self.take_afar(is_bored, events)).flatten();
                        *is_any_left = pieces.is_some();
                        pieces
                    }
                };
                if let Some(pieces) = pieces {
                    self.start(now, group, pieces, None);
                }
            }
        }
    }

    fn fullest<'a>(&self, of: impl IntoIterator<Item = &'a Range<usize>>) -> Option<Range<usize>> {
        let sized = of.into_iter().map(|part| (self.queue.ready_events(part), part));
        let ready = sized.filter(|(_, part)| self.queue.has_ready_in(part));
        ready.max_by_key(|&(events, part)| (events, Reverse(part.start))).map(|it| it.1.clone())
    }

    /// Where others have copies, each is left something to take until the end.
    fn take_own(&mut self, group: usize, events: u64) -> Option<Range<usize>> {
        let Held { home, parts, .. } = &self.held[group];
        if parts.is_empty() {
            let mut parts = self.idle_parts(group).into_iter().chain([home.clone()]);
            return parts.find_map(|part| self.queue.take_first(part, events));
        }
        let share = self.queue.ready_events(home) / (self.groups[group].slots as u64 + 1);
        let part = self.fullest(parts)?;
        let share = share.min(self.queue.ready_events(&part) * 2 / 3);
        self.queue.take_first(part, share.min(self.most_events))
    }

    /// It takes from the home that is furthest behind, and only what it can start on soon.
    fn take_copied(&mut self, group: usize, events: u64) -> Option<Range<usize>> {
        if 2 * self.tasks_of(group).len() >= self.groups[group].slots {
            return None;
        }
        let backlog = |copy: &&Range<usize>| {
            let home = self.held.iter().map(|own| &own.home).find(|it| it.contains(&copy.start));
            home.map_or(u64::MAX, |home| self.queue.ready_events(home))
        };
        let copies = self.held[group].copies.iter().filter(|copy| self.queue.has_ready_in(copy));
        let part = copies.max_by_key(backlog)?.clone();
        let events = events.max(self.queue.ready_events(&part) / 2).min(self.most_events);
        self.queue.take_last(part, events)
    }

    fn take_afar(&mut self, is_bored: bool, events: u64) -> Option<Range<usize>> {
        let pace = self.usual_pace().unwrap_or(0.);
        let is_far_behind = |(held, group): &(&Held, &WorkerGroup)| {
            let each = self.queue.ready_events(&held.home) / group.slots as u64;
            is_bored || pace * each as f64 > LEAST_BACKLOG.as_secs_f64()
        };
        let behind = self.held.iter().zip(&self.groups).filter(is_far_behind);
        let part = self.fullest(self.unshared.iter().chain(behind.map(|(held, _)| &held.home)));
        let part = part.or(is_bored.then_some(0..self.queue.pieces.len()))?;
        self.queue.take_last(part, events)
    }

    /// If it is idle, but not yet for long, the scheduler looks again when it is.
    fn has_long_been_idle(&mut self, now: Instant, group: usize) -> bool {
        if !self.tasks_of(group).is_empty() {
            return false;
        }
        let due = *self.idle.entry(self.groups[group].servers[0]).or_insert(now) + LEAST_STRAGGLE;
        self.is_due(now, due)
    }

    fn is_due(&mut self, now: Instant, due: Instant) -> bool {
        if due > now {
            self.next_look = Some(self.next_look.unwrap_or(due).min(due));
        }
        due <= now
    }

    /// Seconds for each event, from a task's start to its result.
    fn usual_pace(&self) -> Option<f64> {
        self.paces.get(self.paces.len() / 2).copied()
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
        let is_idle = |&group: &usize| self.tasks_of(group).is_empty();
        let idle = Vec::from_iter((0..self.groups.len()).filter(is_idle));
        let Some(pace) = self.usual_pace().filter(|_| !idle.is_empty()) else { return };
        let single = self.running.iter().filter(|(_, task)| task.twin.is_none());
        let single = Vec::from_iter(single.map(|(&id, task)| (id, task.since, task.events)));
        for (least, is_nearby) in [(LEAST_STRAGGLE_NEARBY, true), (LEAST_STRAGGLE, false)] {
            for &(id, since, events) in &single {
                let allowed = Duration::from_secs_f64(STRAGGLER_FACTOR * pace * events as f64);
                if !self.is_due(now, since + allowed.max(least)) {
                    continue;
                }
                let task = &self.running[&id];
                let may_help = |&&group: &&usize| {
                    let (Held { home, copies, .. }, own) = (&self.held[group], &self.groups[group]);
                    let mut held = copies.iter().chain([home]);
                    self.tasks_of(group).is_empty()
                        && !task.servers.iter().any(|it| own.servers.contains(it))
                        && (!is_nearby || held.any(|own| own.contains(&task.pieces.start)))
                };
                if let Some(&group) = idle.iter().find(may_help).filter(|_| task.twin.is_none()) {
                    self.start(now, group, task.pieces.clone(), Some(id));
                }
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
        self.idle.remove(&head);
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

/// The parts of `0..end` that lie in none of `ranges`.
fn gaps(mut ranges: Vec<Range<usize>>, end: usize) -> Vec<Range<usize>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_by_key(|range| range.start);
    let (mut gaps, mut next) = (Vec::new(), 0);
    for range in ranges.into_iter().chain(std::iter::once(end..end)) {
        gaps.extend((next < range.start).then_some(next..range.start));
        next = next.max(range.end);
    }
    gaps
}

//! Hands out one pass over the windows as tasks, and replaces those that fail or straggle.
//!
//! Every window is accepted from exactly one task, and is in at most two at once.

mod backups;
mod shares;
mod taking;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use ripplecast_trace::ServerId;

use self::shares::{Part, Record};
use crate::queue::WorkQueue;
use crate::{Backoff, Limits, Sizes, Window};

/// A group that lacks a task's data is not used before it, or the task, has waited this long.
const LEAST_STRAGGLE: Duration = Duration::from_millis(250);
/// The waits before tiles cross the network grow with the number of jobs, up to this many times.
const MOST_PATIENCE: u32 = 4;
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
    copies: Vec<Range<usize>>,
    /// Its indices in [`Scheduler::parts`], each with its place among the holders.
    parts: Vec<(usize, usize)>,
}

struct Running {
    pieces: Range<usize>,
    events: u64,
    /// The head whose slot it takes.
    head: ServerId,
    servers: Vec<ServerId>,
    since: Instant,
    /// The other tasks with some of its windows: its backups, or the one that it backs up.
    twins: Vec<u32>,
}

pub struct Scheduler {
    queue: WorkQueue,
    all_events: u64,
    least_events: u64,
    most_events: u64,
    /// How many times as long it waits before tiles cross the network.
    patience: u32,
    groups: Vec<WorkerGroup>,
    /// By group.
    held: Vec<Held>,
    parts: Vec<Part>,
    /// The homes that have no copies.
    unshared: Vec<Range<usize>>,
    /// The pieces that are in no home and no copy.
    homeless: Vec<Range<usize>>,
    /// Whether a home with no copies is left to its group too, unless that is far behind.
    has_costly_moves: bool,
    /// By head: since when a group has had no task.
    idle: BTreeMap<ServerId, Instant>,
    /// By head.
    records: BTreeMap<ServerId, Record>,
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
        Self::with_bounds((windows, &BTreeSet::new()), done, sizes, groups)
    }

    /// The same with some `bounds`, at which a task can end.
    pub fn with_bounds(
        (windows, bounds): (&[Window], &BTreeSet<u32>),
        done: &[Range<u32>],
        sizes: Sizes,
        groups: Vec<WorkerGroup>,
    ) -> Self {
        let copies = groups.iter().flat_map(|group| &group.copies);
        let edges = groups.iter().map(|it| &it.home).chain(copies).map(|own| own.start).collect();
        let mut scheduler = Self {
            queue: WorkQueue::new(windows, done, sizes, [&edges, bounds]),
            all_events: windows.iter().map(|window| window.events).sum(),
            least_events: sizes.least,
            most_events: sizes.most.max(1),
            patience: 1,
            groups: Vec::new(),
            held: Vec::new(),
            parts: Vec::new(),
            unshared: Vec::new(),
            homeless: Vec::new(),
            has_costly_moves: false,
            idle: BTreeMap::new(),
            records: BTreeMap::new(),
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
        let held = |group: &WorkerGroup| {
            let copies = group.copies.iter().map(|own| self.queue.within(own));
            let copies = copies.filter(|own| !own.is_empty()).collect();
            Held { home: self.queue.within(&group.home), copies, parts: Vec::new() }
        };
        self.held = groups.iter().map(held).collect();
        self.find_parts();
        (self.groups, self.has_news) = (groups, true);
    }

    /// So many other jobs share the servers, so a group with no task of this one is seldom idle.
    pub fn handle_company(&mut self, others: u32) {
        self.patience = (others + 1).min(MOST_PATIENCE);
    }

    /// A task takes about this much longer on a group that lacks its data, so it goes there only that much later.
    pub fn handle_cost_of_moves(&mut self, cost: Duration) {
        self.patience = (cost.div_duration_f64(LEAST_STRAGGLE) as u32).max(1);
        self.has_costly_moves = self.patience > 1;
    }

    /// The same, unless it is more patient already.
    pub fn handle_least_cost_of_moves(&mut self, cost: Duration) {
        let patience = self.patience;
        self.handle_cost_of_moves(cost);
        self.patience = self.patience.max(patience);
    }

    /// For a while, tasks put up with slow peers and with longer silences.
    pub fn handle_crowding(&mut self, now: Instant) {
        self.crowded_until = Some(now + CROWDING_LASTS);
    }

    /// Says whether the result counts. That of a task that was cancelled does not.
    pub fn handle_success(&mut self, now: Instant, id: u32) -> bool {
        let Some(task) = self.remove(now, id) else { return false };
        // A straggler is cancelled by one of its backups. The others go on, and cover what is left.
        for &twin in &task.twins {
            let twin_task = self.remove(now, twin).expect("twins are running");
            self.actions.push_back(Action::Cancel(twin));
            let left = self.uncovered(&twin_task, Some(&task.pieces));
            left.into_iter().for_each(|pieces| self.queue.put_back(pieces));
        }
        let pace = (now - task.since).as_secs_f64() / task.events.max(1) as f64;
        // Much of a repeat's work may have been there already.
        if self.paces.is_empty() || !self.queue.pieces[task.pieces.start].is_repeated {
            self.paces.insert(self.paces.partition_point(|&other| other < pace), pace);
        }
        self.records.entry(task.head).or_default().events += task.events;
        self.queue.finish(task.pieces);
        true
    }

    /// Before any task: these windows need none, unless they are [lost](Self::handle_loss).
    pub fn handle_done(&mut self, windows: Range<u32>) {
        self.queue.within(&windows).for_each(|at| self.queue.skip(at));
    }

    /// What tasks made of these windows is gone, so they are done again. Says whether it had done any.
    pub fn handle_loss(&mut self, windows: Range<u32>) -> bool {
        self.has_news = true;
        self.queue.within(&windows).filter(|&at| self.queue.undo(at)).count() > 0
    }

    pub fn handle_failure(&mut self, now: Instant, id: u32) {
        let Some(task) = self.remove(now, id) else { return };
        self.actions.push_back(Action::Cancel(id));
        while self.recent_failures.pop_front_if(|at| now - *at > FAILURES_COUNT_FOR).is_some() {}
        self.recent_failures.push_back(now);
        if self.recent_failures.len() as u64 > 2 * self.slots() + 3 {
            self.handle_crowding(now);
        }
        self.queue.pieces[task.pieces.clone()].iter_mut().for_each(|piece| piece.failures += 1);
        for pieces in self.uncovered(&task, None) {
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

    /// The pieces of a task that has ended which none of its twins has, and which are not `done`.
    fn uncovered(&self, task: &Running, done: Option<&Range<usize>>) -> Vec<Range<usize>> {
        let twins = task.twins.iter().map(|twin| &self.running[twin].pieces);
        gaps(twins.chain(done).cloned().collect(), task.pieces.clone())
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
        self.records.entry(head).or_default().handle_start(now);
        let twins = Vec::from_iter(twin);
        self.change_twins(&twins, |own| own.push(id));
        self.running.insert(id, Running { pieces, events, head, servers, since: now, twins });
    }

    fn remove(&mut self, now: Instant, id: u32) -> Option<Running> {
        let task = self.running.remove(&id)?;
        let others = self.by_head.entry(task.head).or_default();
        others.retain(|&other| other != id);
        self.records.entry(task.head).or_default().handle_end(now, !others.is_empty());
        self.change_twins(&task.twins, |own| own.retain(|&other| other != id));
        self.has_news = true;
        Some(task)
    }

    fn change_twins(&mut self, of: &[u32], change: impl Fn(&mut Vec<u32>)) {
        for id in of {
            change(&mut self.running.get_mut(id).expect("twins are running").twins);
        }
    }
}

/// The parts of `whole` that lie in none of `ranges`.
fn gaps(mut ranges: Vec<Range<usize>>, whole: Range<usize>) -> Vec<Range<usize>> {
    ranges.retain(|range| !range.is_empty() && range.start < whole.end);
    ranges.sort_by_key(|range| range.start);
    let (mut gaps, mut next) = (Vec::new(), whole.start);
    for range in ranges.into_iter().chain(std::iter::once(whole.end..whole.end)) {
        gaps.extend((next < range.start).then_some(next..range.start));
        next = next.max(range.end);
    }
    gaps
}

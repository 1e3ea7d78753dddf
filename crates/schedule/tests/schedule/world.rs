//! A cluster in virtual time. The scheduler and every server's record of health are real, and are
//! driven as a server drives them. The engine, the planner and the network are models.
//!
//! Server 0 leads the run. It is never declared down, and nor is any other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use fastrand::Rng;
use ripplecast_schedule::{
    Action, Health, Limits, PING_TICK, Ping, Scheduler, Sizes, Spread, Task, Window, WorkerGroup,
    Workers,
};
use ripplecast_trace::ServerId;

const LEADER: ServerId = ServerId(0);
const EVENTS_PER_SECOND: f64 = 100e6;
const SLOTS: usize = 2;
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(200);
const PING_TIMEOUT: Duration = Duration::from_secs(5);
/// A slow link or disk makes a task take this many times as long.
const SLOWDOWN: f64 = 20.;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// Paused, cut off either way, or destroyed.
    Silent(ServerId),
    SlowLink(ServerId),
    SlowDisk(ServerId),
    Cut(ServerId, ServerId),
}

impl Fault {
    pub fn draw(rng: &mut Rng, servers: usize) -> Self {
        let (any, worker) = (rng.u64(..servers as u64), rng.u64(1..servers as u64));
        match rng.u8(..5) {
            0 => Self::Silent(ServerId(worker)),
            1 => Self::SlowLink(ServerId(worker)),
            2 => Self::SlowDisk(ServerId(any)),
            3 => Self::Cut(ServerId(worker), LEADER),
            _ => Self::Cut(ServerId(worker), ServerId(worker - 1)),
        }
    }

    pub fn victim(self) -> ServerId {
        let (Self::Silent(it) | Self::SlowLink(it) | Self::SlowDisk(it) | Self::Cut(it, _)) = self;
        it
    }
}

pub struct Job {
    windows: Vec<Window>,
    done: Vec<Range<u32>>,
    /// Servers in a group.
    width: usize,
    /// Whether each third of a home is also held by one of the next three groups.
    pub has_copies: bool,
    /// Added to a task's length if its group holds none of its tiles, as a share.
    fetching: f64,
}

impl Job {
    /// About 2 s of work, unless it has no cuts.
    pub fn draw(rng: &mut Rng, servers: usize) -> Self {
        let (width, has_cuts) = (rng.usize(1..=5), rng.u8(..8) > 0);
        let count = if has_cuts { 20 * servers } else { 20 * width.min(servers) };
        let window = |at| Window {
            events: rng.u64(5_000_000..15_000_000),
            starts_segment: at == 0 || has_cuts && (at % 3 == 0 || rng.bool()),
        };
        Self {
            windows: (0..count).map(window).collect(),
            done: Vec::new(),
            width,
            has_copies: false,
            fetching: 0.,
        }
    }

    /// As tiles lie where cuts abound.
    pub fn on_single_servers_with_copies(self) -> Self {
        let has_cuts = self.windows[1..].iter().any(|window| window.starts_segment);
        match has_cuts {
            true => Self { width: 1, has_copies: true, fetching: 1., ..self },
            false => self,
        }
    }

    /// As an earlier attempt leaves it: with the first windows of some segments done.
    pub fn partly_done(mut self, rng: &mut Rng) -> Self {
        for (at, window) in (0..).zip(&self.windows) {
            let follows = self.done.last().is_some_and(|last| last.end == at);
            if (window.starts_segment || follows) && rng.u8(..3) == 0 {
                self.done.push(at..at + 1);
            }
        }
        self
    }

    pub fn events(&self) -> u64 {
        self.windows.iter().map(|window| window.events).sum()
    }
}

#[derive(Debug, Default)]
pub struct Outcome {
    pub took: Duration,
    pub failures: usize,
    pub slots: usize,
    pub started_events: u64,
    /// Of those, the ones whose tiles came from another group.
    pub fetched_events: u64,
    pub pings_after_the_end: usize,
}

struct Running {
    task: Task,
    servers: Vec<ServerId>,
    left_events: f64,
    /// Once a member has given up: who, and on whom, or else on its own disk.
    failure: Option<(ServerId, Option<ServerId>)>,
}

pub struct World<'a> {
    job: &'a Job,
    begun: Instant,
    now: Instant,
    up: Vec<ServerId>,
    faults: Vec<(Range<Duration>, Fault)>,
    active: Vec<Fault>,
    /// Up to this much is added to every round trip.
    lag: Duration,
    healths: Vec<Health>,
    /// Who pings whom, and when the ping that is out was sent and how long it takes if it can pass.
    pingers: BTreeMap<(ServerId, ServerId), Option<(Instant, Duration)>>,
    running: BTreeMap<u32, Running>,
    is_done: Vec<bool>,
    outcome: Outcome,
}

impl<'a> World<'a> {
    pub fn new(job: &'a Job, servers: usize, without: Option<ServerId>) -> Self {
        let (all, now) = ((0..servers as u64).map(ServerId), Instant::now());
        Self {
            job,
            begun: now,
            now,
            up: all.clone().filter(|&server| Some(server) != without).collect(),
            faults: Vec::new(),
            active: Vec::new(),
            lag: Duration::ZERO,
            healths: all.map(Health::new).collect(),
            pingers: BTreeMap::new(),
            running: BTreeMap::new(),
            is_done: vec![false; job.windows.len()],
            outcome: Outcome::default(),
        }
    }

    pub fn with(mut self, onset: Duration, length: Option<Duration>, fault: Fault) -> Self {
        self.faults.push((onset..length.map_or(Duration::MAX, |length| onset + length), fault));
        self
    }

    pub fn crowded(self, lag: Duration) -> Self {
        Self { lag, ..self }
    }

    /// # Panics
    /// Unless every window is done once, after the window that it follows, and in time.
    pub fn run(mut self, seed: u64) -> Outcome {
        let (job, rng) = (self.job, &mut Rng::with_seed(seed));
        job.done.iter().for_each(|done| self.mark_done(done.clone(), seed));
        let mut workers = self.healths[0].workers(self.now, &self.up);
        let mut groups = self.plan(&workers);
        self.outcome.slots = groups.len() * SLOTS;
        let least = 10_000_000 * job.width.min(self.up.len()) as u64;
        let sizes = Sizes { least, most: 2 * least, longest_segment: 3 * least };
        let mut scheduler = Scheduler::new(&job.windows, &job.done, sizes, groups.clone());
        while !scheduler.is_finished() {
            assert!(self.now - self.begun < Duration::from_secs(300), "seed {seed}: it is stuck");
            let latest = self.healths[0].workers(self.now, &self.up);
            if latest != workers {
                (groups, workers) = (self.plan(&latest), latest);
                scheduler.handle_groups(groups.clone());
            }
            if workers.is_crowded {
                scheduler.handle_crowding(self.now);
            }
            workers.out.iter().for_each(|&server| self.check_on(LEADER, server));
            while let Some(action) = scheduler.poll_action(self.now) {
                match action {
                    Action::Start(task) => self.start(task, &groups, seed),
                    Action::Cancel(id) => drop(self.running.remove(&id)),
                }
            }
            self.tick(rng);
            self.work();
            self.reply(&mut scheduler, seed);
        }
        assert!(self.is_done.iter().all(|&it| it), "seed {seed}: a window was left out");
        self.outcome.took = self.now - self.begun;
        (0..20).for_each(|_| self.tick(rng));
        Outcome { pings_after_the_end: self.pingers.len(), ..self.outcome }
    }

    /// Neighbours form a group, whose home is its share of the windows.
    fn plan(&self, workers: &Workers) -> Vec<WorkerGroup> {
        let row = |server: &ServerId| server.0 as usize / self.job.width;
        let rows = self.healths.len().div_ceil(self.job.width);
        let bound = |row: usize| (self.job.windows.len() * row / rows) as u32;
        let together = workers.together.chunk_by(|a, b| row(a) == row(b));
        let together = together.map(|own| (own, bound(row(&own[0]))..bound(row(&own[0]) + 1)));
        let all = together.chain(workers.alone.chunks(1).map(|own| (own, 0..0)));
        let copy = |own: &[ServerId], third: usize| {
            let of = (row(&own[0]) + 3 * rows - third - 1) % rows;
            let edge = |at: usize| bound(of) + (bound(of + 1) - bound(of)) * at as u32 / 3;
            (self.job.has_copies && of != row(&own[0])).then(|| edge(third)..edge(third + 1))
        };
        let group = |(own, home): (&[ServerId], _)| {
            let copies = (0..3).filter_map(|third| copy(own, third)).collect();
            WorkerGroup { servers: own.to_vec(), home, copies, slots: SLOTS }
        };
        all.map(group).collect()
    }

    fn start(&mut self, task: Task, groups: &[WorkerGroup], seed: u64) {
        let first = task.windows.start as usize;
        let may_start = self.job.windows[first].starts_segment || self.is_done[first - 1];
        assert!(may_start && !self.is_done[first], "seed {seed}: {task:?} is out of turn");
        let others = self.running.values().map(|it| &it.task.windows);
        let twins = others.filter(|it| it.start < task.windows.end && task.windows.start < it.end);
        assert!(twins.count() <= 1, "seed {seed}: {task:?} has two twins");
        let servers = match task.spread {
            Spread::Group(group) => groups[group].servers.clone(),
            Spread::Server(server) | Spread::Partition(server) => vec![server],
        };
        self.outcome.started_events += task.events;
        let holds = |group: &WorkerGroup| {
            group.servers == servers
                && group
                    .copies
                    .iter()
                    .chain([&group.home])
                    .any(|it| it.contains(&task.windows.start))
        };
        let fetched_events = if groups.iter().any(holds) { 0 } else { task.events };
        self.outcome.fetched_events += fetched_events;
        let left_events = task.events as f64 + fetched_events as f64 * self.job.fetching;
        self.running.insert(task.id, Running { task, servers, left_events, failure: None });
    }

    fn mark_done(&mut self, windows: Range<u32>, seed: u64) {
        for at in windows {
            let was_done = std::mem::replace(&mut self.is_done[at as usize], true);
            assert!(!was_done, "seed {seed}: window {at} was done twice");
        }
    }

    /// None if nothing passes.
    fn round_trip(&self, a: ServerId, b: ServerId) -> Option<Duration> {
        self.active.iter().filter(|_| a != b).try_fold(Duration::ZERO, |trip, &fault| match fault {
            Fault::Silent(it) if it == a || it == b => None,
            Fault::Cut(x, y) if [(x, y), (y, x)].contains(&(a, b)) => None,
            Fault::SlowLink(it) if it == a || it == b => Some(trip + SLOW_ROUND_TRIP),
            _ => Some(trip),
        })
    }

    fn check_on(&mut self, own: ServerId, peer: ServerId) {
        if self.healths[own.0 as usize].handle_wait(self.now, peer) {
            self.pingers.insert((own, peer), None);
        }
    }

    fn tick(&mut self, rng: &mut Rng) {
        self.now += PING_TICK;
        let (now, elapsed) = (self.now, self.now - self.begun);
        self.active =
            self.faults.iter().filter(|it| it.0.contains(&elapsed)).map(|it| it.1).collect();
        let mut pingers = std::mem::take(&mut self.pingers);
        pingers.retain(|&(own, peer), out| {
            let trip = self.round_trip(own, peer);
            let health = &mut self.healths[own.0 as usize];
            let ping = health.poll_ping(now, peer);
            if ping == Ping::Send {
                *out = Some((now, self.lag.mul_f64(rng.f64())));
            }
            if let Some((sent, lag)) = *out {
                let is_answer = trip.is_some_and(|trip| sent + trip + lag <= now);
                if is_answer || now - sent > PING_TIMEOUT {
                    health.handle_pong(now, peer, is_answer);
                    *out = None;
                }
            }
            ping != Ping::Stop
        });
        self.pingers = pingers;
    }

    fn work(&mut self) {
        let mut running = std::mem::take(&mut self.running);
        let mut load = vec![0u32; self.healths.len()];
        running.values().flat_map(|it| &it.servers).for_each(|it| load[it.0 as usize] += 1);
        let slow_disks = self.active.iter().filter(|it| matches!(it, Fault::SlowDisk(_)));
        let slow_disks: BTreeSet<_> = slow_disks.map(|fault| fault.victim()).collect();
        for Running { task, servers, left_events, failure } in running.values_mut() {
            self.check_on(LEADER, servers[0]);
            let most_load = servers.iter().map(|it| load[it.0 as usize]).max().unwrap_or(1);
            let full = EVENTS_PER_SECOND * servers.len() as f64 / f64::from(most_load);
            let mut speed = full;
            for &own in servers.iter() {
                let is_slow = slow_disks.contains(&own);
                let health = &mut self.healths[own.0 as usize];
                health.handle_read(self.now, Duration::from_millis(50 * u64::from(is_slow)), 0);
                speed = if is_slow { speed.min(full / SLOWDOWN) } else { speed };
                if health.has_slow_disk(self.now) && !task.limits.tolerates_slowness() {
                    failure.get_or_insert((own, None));
                }
                for &peer in servers.iter().filter(|&&peer| peer != own) {
                    self.check_on(own, peer);
                    speed = speed.min(match self.round_trip(own, peer) {
                        Some(Duration::ZERO) => full,
                        Some(_) => full / SLOWDOWN,
                        None => 0.,
                    });
                    let is_heard = self.round_trip(own, servers[0]).is_some();
                    if is_heard && self.healths[own.0 as usize].exceeds(peer, task.limits) {
                        failure.get_or_insert((own, Some(peer)));
                    }
                }
            }
            *left_events -= speed * PING_TICK.as_secs_f64();
        }
        self.running = running;
    }

    /// Hands the leader what has reached it.
    fn reply(&mut self, scheduler: &mut Scheduler, seed: u64) {
        let news = |(&id, it): (&u32, &Running)| -> (u32, ServerId, Limits, bool, Option<_>) {
            (id, it.servers[0], it.task.limits, it.left_events <= 0., it.failure)
        };
        for (id, head, limits, is_whole, failure) in Vec::from_iter(self.running.iter().map(news)) {
            let (now, is_heard) = (self.now, self.round_trip(LEADER, head).is_some());
            if is_heard && is_whole {
                let windows = self.running.remove(&id).expect("it was listed").task.windows;
                if scheduler.handle_success(now, id) {
                    self.mark_done(windows, seed);
                }
                continue;
            }
            let silence = self.healths[0].is_silent(head, limits).then_some((LEADER, Some(head)));
            match failure.filter(|_| is_heard).or(silence) {
                Some((reporter, Some(peer))) => {
                    self.healths[0].handle_bad_pair(now, reporter, peer);
                    [reporter, peer].into_iter().for_each(|it| self.check_on(LEADER, it));
                }
                Some((server, None)) => self.healths[0].handle_slow_disk(now, server),
                None => continue,
            }
            self.outcome.failures += 1;
            scheduler.handle_failure(now, id);
        }
    }
}

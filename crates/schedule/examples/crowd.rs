//! The scheduler under many runs at once, on teams of 24 one-core servers in virtual time.
//!
//!     cargo run --release -p ripplecast-schedule --example crowd -- LARGE_SLOTS [TEAMS]
//!
//! The schedulers are real and all else is a model, with the costs that journal/crowds.md measured.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use fastrand::Rng;
use ripplecast_schedule::{Action, Scheduler, Sizes, Spread, Window, WorkerGroup};
use ripplecast_trace::ServerId;

static TEAMS: LazyLock<usize> = LazyLock::new(|| argument(2).unwrap_or(12));
const TEAM: usize = 24;
static HOME_WINDOWS: LazyLock<usize> = LazyLock::new(|| 8500usize.div_ceil(*TEAMS * TEAM));
const WINDOW_EVENTS: u64 = 4_500_000;
/// By kind of run, small and large: a window's work, and the least events in a task.
const WINDOW_MS: [f64; 2] = [0.6, 13.];
const LEAST_EVENTS: [u64; 2] = [180_000_000, 4_500_000];
/// What sending a window costs its holder, and receiving it the other.
const SENDING_MS: [f64; 2] = [0.8, 7.];
const TASK_MS: f64 = 3.;
const ONE_WAY_MS: u64 = 2;
/// A run's commits and its publication.
const AROUND_MS: u64 = 70;
const SMALL_SLOTS: usize = 22;
const SEEDS: u64 = 4;

struct Task {
    /// Its run, its team and its id.
    key: (usize, usize, u32),
    arrives_ms: u64,
    left_ms: f64,
    /// The servers that have yet to send it a window.
    senders: Vec<usize>,
}

struct Server {
    speed: f64,
    /// By kind of run. Each has one turn, and small ones come first.
    queues: [VecDeque<Task>; 2],
    /// Work for the network, which comes before both.
    sending_ms: f64,
}

struct Run {
    kind: usize,
    asked_ms: u64,
    teams: Vec<Scheduler>,
}

fn third(server: usize, third: usize) -> Range<u32> {
    let start = server * *HOME_WINDOWS + third * *HOME_WINDOWS / 3;
    start as u32..(start + *HOME_WINDOWS / 3) as u32
}

fn group(server: usize) -> WorkerGroup {
    WorkerGroup {
        servers: vec![ServerId(server as u64)],
        home: third(server, 0).start..third(server, 2).end,
        copies: (0..3).map(|at| third((server + TEAM - at - 1) % TEAM, at)).collect(),
        slots: 2,
    }
}

fn scheduler(kind: usize) -> Scheduler {
    let windows =
        vec![Window { events: WINDOW_EVENTS, starts_segment: true }; TEAM * *HOME_WINDOWS];
    let sizes = Sizes { least: LEAST_EVENTS[kind], most: 400_000_000, longest_segment: u64::MAX };
    Scheduler::new(&windows, &[], sizes, (0..TEAM).map(group).collect())
}

/// Gives each kind's times in ms. `large` is the share of runs that are.
fn simulate(seed: u64, (users, large): (usize, f64), large_slots: usize) -> [Vec<u64>; 2] {
    let (rng, begun) = (&mut Rng::with_seed(seed), Instant::now());
    let mut server = |_| {
        let speed = if rng.u8(..20) == 0 { 0.25 + 0.2 * rng.f64() } else { 0.7 + 0.6 * rng.f64() };
        Server { speed, queues: Default::default(), sending_ms: 0. }
    };
    let mut servers = Vec::from_iter((0..*TEAMS * TEAM).map(&mut server));
    let (mut runs, mut going, mut times) = (Vec::<Run>::new(), Vec::new(), [vec![], vec![]]);
    let mut replies = VecDeque::<(u64, (usize, usize, u32))>::new();
    for ms in 0..20_000 {
        let now = begun + Duration::from_millis(ms);
        while going.len() < users {
            going.push(runs.len());
            let kind = usize::from(rng.f64() < large);
            runs.push(Run { kind, asked_ms: ms, teams: Vec::new() });
        }
        while let Some((_, (run, team, id))) = replies.pop_front_if(|it| it.0 <= ms) {
            runs[run].teams[team].handle_success(now, id);
        }
        let mut admitted = [0, 0];
        going.iter().for_each(|&at| admitted[runs[at].kind] += runs[at].teams.len() / *TEAMS);
        for &at in &going {
            let Run { kind, asked_ms, teams } = &mut runs[at];
            let has_slot = admitted[*kind] < [SMALL_SLOTS, large_slots][*kind];
            if teams.is_empty() && has_slot && ms >= *asked_ms + AROUND_MS {
                teams.extend((0..*TEAMS).map(|_| scheduler(*kind)));
                admitted[*kind] += 1;
            }
            for (team, (scheduler, own)) in
                teams.iter_mut().zip(servers.chunks_mut(TEAM)).enumerate()
            {
                scheduler.handle_company(admitted.iter().sum::<usize>() as u32 - 1);
                while let Some(action) = scheduler.poll_action(now) {
                    act(action, (at, team, *kind), ms, own);
                }
            }
        }
        for own in servers.chunks_mut(TEAM) {
            (0..TEAM).for_each(|at| work(own, at, ms, &mut replies));
        }
        going.retain(|&at| {
            let Run { kind, asked_ms, teams } = &runs[at];
            let is_done = !teams.is_empty() && teams.iter().all(Scheduler::is_finished);
            times[*kind].extend(is_done.then_some(ms - asked_ms));
            !is_done
        });
    }
    times
}

fn act(action: Action, (run, team, kind): (usize, usize, usize), ms: u64, own: &mut [Server]) {
    match action {
        Action::Cancel(id) => {
            own.iter_mut().for_each(|it| it.queues[kind].retain(|it| it.key != (run, team, id)));
        }
        Action::Start(task) => {
            let Spread::Group(at) = task.spread else { unreachable!("no task fails") };
            let WorkerGroup { home, copies, .. } = group(at);
            let is_far = |window: &u32| !copies.iter().chain([&home]).any(|it| it.contains(window));
            let far = task.windows.clone().filter(is_far);
            let senders = Vec::from_iter(far.map(|window| window as usize / *HOME_WINDOWS));
            let left_ms = TASK_MS
                + task.windows.len() as f64 * WINDOW_MS[kind]
                + senders.len() as f64 * SENDING_MS[kind];
            let (key, arrives_ms) = ((run, team, task.id), ms + ONE_WAY_MS);
            own[at].queues[kind].push_back(Task { key, arrives_ms, left_ms, senders });
        }
    }
}

/// One millisecond of a server.
fn work(
    own: &mut [Server],
    at: usize,
    ms: u64,
    replies: &mut VecDeque<(u64, (usize, usize, u32))>,
) {
    let sent_ms = own[at].sending_ms.min(own[at].speed);
    own[at].sending_ms -= sent_ms;
    let mut free_ms = own[at].speed - sent_ms;
    for (kind, sending_ms) in SENDING_MS.into_iter().enumerate() {
        let Some(task) = own[at].queues[kind].front_mut().filter(|it| it.arrives_ms <= ms) else {
            continue;
        };
        let (senders, worked_ms) = (std::mem::take(&mut task.senders), free_ms.min(task.left_ms));
        (task.left_ms, free_ms) = (task.left_ms - worked_ms, free_ms - worked_ms);
        if task.left_ms <= 0. {
            replies.push_back((ms + ONE_WAY_MS, task.key));
            own[at].queues[kind].pop_front();
        }
        senders.into_iter().for_each(|holder| own[holder].sending_ms += sending_ms);
    }
}

fn argument(at: usize) -> Option<usize> {
    std::env::args().nth(at)?.parse().ok()
}

fn main() {
    let slots = argument(1).expect("give LARGE_SLOTS");
    let loads = [
        ("one large", (1, 1.)),
        ("one small", (1, 0.)),
        ("20 small", (20, 0.)),
        ("20 mixed", (20, 0.25)),
    ];
    for (name, load) in loads {
        let all = Vec::from_iter((0..SEEDS).map(|seed| simulate(seed, load, slots)));
        print!("{name}:");
        for (kind, name) in ["small", "large"].into_iter().enumerate() {
            let mut times = Vec::from_iter(all.iter().flat_map(|own| &own[kind]));
            times.sort_unstable();
            if !times.is_empty() {
                let [median, p99] = [50, 99].map(|share| times[times.len() * share / 100]);
                let rate = times.len() as f64 / (20 * SEEDS) as f64;
                print!(" {rate:.2} {name} a second, median {median} ms, p99 {p99} ms;");
            }
        }
        println!();
    }
}

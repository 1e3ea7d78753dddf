//! Adds up what each of a rank's threads has had of its cores, and where it may run.
//!
//! A thread that is made after another has ended takes that one's place on the same cores, and adds to its counts.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;

use ripplecast_trace::Nanos;
use ripplecast_trace::inside::{CoreSet, MainThread, ThreadTotals, ThreadUse};

use crate::cores::{affinity, allocation, idle_ticks};
use crate::process::process_cpu_time;
use crate::quota::Quotas;
use crate::watch;

/// A larger team has only its first threads counted.
const MOST_THREADS: usize = 512;
/// A rank has been short of cores if its threads waited for one for this part of their time on one.
const QUEUED_PARTS: u64 = 20;
const IDLE_TICK_MS: f64 = 10.;
/// A killed rank's threads leave no counts. So in its first seconds they are read between saves too,
/// each time that its age has grown by this part.
const AGE_PARTS: i64 = 4;
const YOUNG: std::ops::Range<Nanos> = Nanos(50_000_000)..Nanos(2_000_000_000);
/// Nor does a thread that has ended. So while threads come and go, they are read with this pause for each.
const PAUSE_A_THREAD: Nanos = Nanos(4_000_000);
/// That goes on for so long after one has, and a place shares what nobody was seen to use for so long.
const WATCHED_FOR: Nanos = Nanos(10_000_000_000);
const SHARES_FOR: Nanos = Nanos(1_000_000_000);
/// While no thread that ends has been seen to work for so long, too little is seen of them to count them.
const LEAST_WORK_NS: u64 = 2_000_000;
/// Less than this may be a matter of when the counts were read.
const LEAST_UNSEEN_NS: u64 = 1_000_000;

/// A thread's time on a core, and its time waiting for one.
pub fn schedstat(file: &File) -> Option<[u64; 2]> {
    let mut buffer = [0; 80];
    let mut counts = watch::read(Some(file), &mut buffer).split(' ').map(|it| it.parse().ok());
    Some([counts.next()??, counts.next()??])
}

/// A place in the rank's team of threads.
#[derive(Default)]
struct Member {
    /// The thread that has it, with its counts at the last reading.
    thread: Option<(u32, [u64; 2])>,
    /// When one that had it was found to have ended.
    vacated: Option<Nanos>,
    /// What its threads were seen to use since the end of `MPI_Init`, and its part of the unseen time on a core.
    seen_ns: [u64; 2],
    unseen_ns: u64,
    cores: Vec<usize>,
}

impl Member {
    fn used(&self) -> ThreadUse {
        let used_ns = [self.seen_ns[0] + self.unseen_ns, self.seen_ns[1]];
        let [cpu_ms, queued_ms] = used_ns.map(|ns| (ns / 1_000_000) as u32);
        let cores = CoreSet::of_ascending(self.cores.iter().map(|&core| core as u16));
        ThreadUse { cores, cpu_ms, queued_ms }
    }
}

/// The main thread comes first.
#[derive(Default)]
struct Team {
    members: Vec<Member>,
    /// The process's time on a core that members have.
    counted_ns: u64,
    /// When threads were last found to come and go.
    changed: Option<Nanos>,
    /// When one that had been seen at work was last found to have ended.
    worker_ended: Option<Nanos>,
}

impl Team {
    /// Takes in the process's time on a core, and the counts of its threads, which were read after that.
    fn update(
        &mut self,
        (now, process_ns): (Nanos, u64),
        mut threads: BTreeMap<u32, [u64; 2]>,
        cores_of: impl Fn(u32) -> Vec<usize>,
    ) {
        let is_recent = |at: Option<Nanos>| at.is_some_and(|at| now - at <= SHARES_FOR);
        let mut take = |member: &mut Member, id, before: [u64; 2], counts: [u64; 2]| {
            let more = [0, 1].map(|at| counts[at].saturating_sub(before[at]));
            member.seen_ns = [0, 1].map(|at| member.seen_ns[at] + more[at]);
            member.thread = Some((id, counts));
            self.counted_ns += more[0];
        };
        let mut moved = BTreeMap::new();
        for member in &mut self.members {
            let Some((id, before)) = member.thread else { continue };
            let Some(&counts) = threads.get(&id) else {
                (member.thread, member.vacated, self.changed) = (None, Some(now), Some(now));
                self.worker_ended =
                    (before[0] >= LEAST_WORK_NS).then_some(now).or(self.worker_ended);
                continue;
            };
            let cores = (counts != before).then(|| cores_of(id));
            match cores.filter(|cores| !cores.is_empty() && *cores != member.cores) {
                // Earlier threads' time stays on their cores.
                Some(_) if member.vacated.is_some() => {
                    (member.thread, _) = (None, moved.insert(id, before));
                    continue;
                }
                cores => member.cores = cores.unwrap_or(std::mem::take(&mut member.cores)),
            }
            take(member, id, before, counts);
            threads.remove(&id);
        }
        let are_counted = self.worker_ended.is_some_and(|at| now - at < WATCHED_FOR);
        let is_heir = |it: &Member| are_counted && it.thread.is_none() && is_recent(it.vacated);
        let heirs =
            Vec::from_iter((1..self.members.len()).filter(|&at| is_heir(&self.members[at])));
        for (id, counts) in threads {
            let (cores, all) = (cores_of(id), self.members.len());
            let fits = |it: &Member| it.thread.is_none() && it.cores == cores;
            let place = (1..all).find(|&at| fits(&self.members[at])).unwrap_or(all);
            if place == all && all < MOST_THREADS && !cores.is_empty() {
                self.members.push(Member { cores, ..Member::default() });
            }
            let before = moved.remove(&id).unwrap_or_default();
            let counts = if are_counted || counts[0] >= LEAST_WORK_NS { counts } else { before };
            self.members.get_mut(place).into_iter().for_each(|it| take(it, id, before, counts));
        }
        // What threads used after they were last read, or without ever being read.
        let unseen_ns = process_ns.saturating_sub(self.counted_ns);
        if unseen_ns >= LEAST_UNSEEN_NS && self.members.len() < MOST_THREADS {
            (self.changed, self.counted_ns) = (Some(now), process_ns);
            heirs
                .iter()
                .for_each(|&at| self.members[at].unseen_ns += unseen_ns / heirs.len() as u64);
        }
    }
}

pub struct Threads {
    folder: PathBuf,
    process: u32,
    main_thread: u32,
    began: Nanos,
    next_read_at_age: Nanos,
    allocation: u16,
    quotas: Quotas,
    team: Team,
    read_at: Nanos,
    idle_ticks: BTreeMap<usize, u64>,
    idle_ms: f64,
    was_short_of_cores: bool,
}

impl Threads {
    /// To be made before the agent narrows its own choice of cores.
    pub fn new(process: u32, main_thread: u32, now: Nanos) -> Self {
        let main = Member { thread: Some((main_thread, [0; 2])), ..Member::default() };
        let mut threads = Self {
            folder: format!("/proc/{process}/task").into(),
            process,
            main_thread,
            began: now,
            next_read_at_age: YOUNG.start,
            allocation: allocation() as u16,
            quotas: Quotas::of(process),
            team: Team { members: vec![main], worker_ended: Some(now), ..Team::default() },
            read_at: now,
            idle_ticks: idle_ticks(),
            idle_ms: 0.,
            was_short_of_cores: false,
        };
        threads.read(now);
        threads.team.members.iter_mut().for_each(|member| member.seen_ns = [0; 2]);
        (threads.team.changed, threads.team.worker_ended) = (None, None);
        threads
    }

    /// A thread that has been joined may stay listed for a while, beside its successor.
    fn is_ending(&self, id: u32) -> bool {
        const EXITING: usize = 4;
        let stat = File::open(self.folder.join(format!("{id}/stat"))).ok();
        watch::field(watch::read(stat.as_ref(), &mut [0; 512]), 9)
            .is_none_or(|it| it & EXITING != 0)
    }

    fn read(&mut self, now: Nanos) {
        let process_ns = process_cpu_time(self.process).0 as u64;
        let entries = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let ids = Vec::from_iter(entries.filter_map(|it| it.file_name().to_str()?.parse().ok()));
        let counts = |id: u32| {
            let file = File::open(self.folder.join(format!("{id}/schedstat"))).ok()?;
            (id == self.main_thread || !self.is_ending(id)).then_some((id, schedstat(&file)?))
        };
        let threads = BTreeMap::from_iter(ids.into_iter().filter_map(counts));
        if !threads.is_empty() {
            self.team.update((now, process_ns), threads, affinity);
        }
        self.read_at = now;
    }

    pub fn look(&mut self, now: Nanos) {
        let age = now - self.began;
        if (self.next_read_at_age..YOUNG.end).contains(&age) {
            self.next_read_at_age = age + Nanos(age.0 / AGE_PARTS);
            self.read(now);
        } else if self.team.changed.is_some_and(|at| now - at < WATCHED_FOR)
            && (now - self.read_at).0 >= PAUSE_A_THREAD.0 * self.team.members.len() as i64
        {
            self.read(now);
        }
    }

    /// None if the kernel does not count them.
    pub fn totals(&mut self, now: Nanos, sampled: Option<MainThread>) -> Option<ThreadTotals> {
        self.read(now);
        let (main, others) = self.team.members.split_first().filter(|it| !it.0.cores.is_empty())?;
        let before = std::mem::replace(&mut self.idle_ticks, idle_ticks());
        let idle = |core| Some(self.idle_ticks.get(core)?.saturating_sub(*before.get(core)?));
        let ticks = main.cores.iter().filter_map(idle).sum::<u64>();
        self.idle_ms += IDLE_TICK_MS * ticks as f64 / main.cores.len() as f64;
        let others = others.iter().map(Member::used).filter(|thread| thread.cpu_ms > 0);
        Some(ThreadTotals {
            over_ms: ((now - self.began).0 / 1_000_000) as u32,
            each: [main.used()].into_iter().chain(others).collect(),
            allocation: if self.quotas.hold_back() { 0 } else { self.allocation },
            idle_ms: self.idle_ms as u32,
            sampled,
        })
    }

    /// True the first time that these totals show the rank short of cores.
    pub fn turns_short_of_cores(&mut self, totals: &ThreadTotals) -> bool {
        let sum =
            |of: fn(&ThreadUse) -> u32| totals.each.iter().map(|it| u64::from(of(it))).sum::<u64>();
        let is_short = QUEUED_PARTS * sum(|it| it.queued_ms) > sum(|it| it.cpu_ms);
        is_short && !std::mem::replace(&mut self.was_short_of_cores, true)
    }
}

#[test]
fn a_thread_that_ends_before_the_first_save_is_counted() {
    let mut threads = Threads::new(std::process::id(), std::process::id(), Nanos(0));
    let look_from_a_new_thread = || {
        threads.look(YOUNG.start);
        let own = fs::read_link("/proc/thread-self").unwrap();
        own.file_name().unwrap().to_str().unwrap().parse::<u32>().unwrap()
    };
    let id = std::thread::scope(|scope| scope.spawn(look_from_a_new_thread).join().unwrap());
    assert!(threads.team.members.iter().any(|it| it.thread.is_some_and(|it| it.0 == id)));
}

#[test]
fn threads_that_are_made_in_each_step_are_one_team_with_all_their_time() {
    const MS: u64 = 1_000_000;
    let main = Member { thread: Some((1, [0; 2])), ..Member::default() };
    let mut team = Team { members: vec![main], ..Team::default() };
    let mut read = |at_ms: u64, threads: &[(u32, u64)]| {
        let threads = threads.iter().map(|&(id, ms)| (id, [ms * MS, 2 * ms * MS])).collect();
        team.update((Nanos((at_ms * MS) as i64), at_ms * MS), threads, |_| vec![0]);
    };
    // Three threads work for 30 ms a step on one core. They are read at 20 ms, and only in every other step.
    for step in (0..20).step_by(2) {
        let id = 2 + 2 * step as u32;
        read(90 * step + 60, &[(1, 30 * step + 20), (id, 20), (id + 1, 20)]);
    }
    read(1800, &[(1, 600)]);
    let used =
        Vec::from_iter(team.members.iter().map(Member::used).map(|it| (it.cpu_ms, it.queued_ms)));
    assert_eq!(used, [(600, 1200), (600, 400), (600, 400)]);
}

#[test]
fn a_thread_on_other_cores_and_threads_too_brief_to_be_seen_get_no_workers_time() {
    const MS: u64 = 1_000_000;
    let main = Member { thread: Some((1, [0; 2])), ..Member::default() };
    let mut team = Team { members: vec![main], ..Team::default() };
    let mut read = |at_ms: u64, process_ms: u64, (id, ms): (u32, u64), core: usize| {
        let threads = BTreeMap::from([(1, [0; 2]), (id, [ms * MS, 0])]);
        team.update((Nanos((at_ms * MS) as i64), process_ms * MS), threads, |_| vec![core]);
    };
    read(500, 500, (2, 500), 0);
    // The next is made on the same core, and then moves.
    read(520, 500, (3, 0), 0);
    read(540, 510, (3, 10), 1);
    read(560, 510, (4, 0), 1);
    (1..100).for_each(|turn| read(20_000 + 20 * turn, 510 + 20 * turn, (4 + turn as u32, 1), 1));
    let used = team.members[1..].iter().map(|it| (it.cores[0], it.used().cpu_ms));
    assert_eq!(Vec::from_iter(used), [(0, 500), (1, 10)]);
}

//! Admission: which queued jobs start, in what order, and who leads them.
//!
//! Users and sizes of job get equal [`Shares`] of the slots. Small jobs, large ones and watching have separate ones,
//! and no job waits for a much longer one to end unless memory or disk is short.
//! Jobs that run together never reserve more than
//! the live servers have. A job whose data is away is *parked*: it holds nothing, and is passed over.

use std::collections::{BTreeMap, btree_map::Entry};
use std::fmt;
use std::sync::Arc;

use ripplecast_common::{ApiError, RunState};
use ripplecast_schedule::{Capacity, Claim, Cost, Shares};
use ripplecast_trace::ServerId;

use super::apply::check_room;
use super::{Catalogue, Job, JobId, Member, Needs, Rules};

pub const MAX_QUEUED_RUNS: u64 = 1000;
pub const MAX_QUEUED_RUNS_PER_USER: u64 = 200;
/// Of those that wait for their build or its as-recorded run.
pub const MAX_QUEUED_TRACES: u64 = 1000;
pub const MAX_QUEUED_TRACES_PER_USER: u64 = 800;
const QUEUE_RETRY_MS: u64 = 2000;
/// A large job uses every core, so more at once would only make each slower. With two, a long
/// build does not hold up the runs of other traces.
const LARGE_SLOTS: usize = 2;
const SMALL_SLOTS: usize = 8;
/// A large cluster has a slot for a small job on this many cores, up to [`JOB_LEADERS`] in all.
const CORES_PER_SMALL_SLOT: u64 = 8;
/// A watched job's snapshot spends much of its time on round trips and commits, so many must overlap.
const WATCHING_SLOTS: [usize; 2] = [SMALL_SLOTS, 4 * JOB_LEADERS];
const CORES_PER_WATCHING_SLOT: u64 = 2;
pub(crate) const JOB_LEADERS: usize = 24;
/// What the leader of a build holds.
pub const LEADER_BYTES_PER_RANK: u64 = 1024;
const SENIORS: usize = 256;
/// A job is small up to about a second of one core, or a twentieth of a second of all of them.
const SMALL_EVENTS: u64 = 32_000_000;
const SMALL_EVENTS_PER_CORE: u64 = 1_600_000;
/// All snapshots for watching, and the first builds of a centre's jobs, together count as one user, under a name that no token can have.
const WATCHING: &str = "";

/// Why a job has not started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    NoServer,
    Slots { small: bool, running: usize },
    Memory { reserved_bytes: u64, limit_bytes: u64, request_bytes: u64 },
    Disk { reserved_bytes: u64, limit_bytes: u64, request_bytes: u64 },
    Behind(JobId),
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut short = |what: &str, [reserved, limit, request]: [u64; 3]| {
            let [reserved, limit, request] =
                [reserved, limit, request].map(|b| b.div_ceil(1 << 20));
            write!(f, "waiting for {request} MiB of {what}; {reserved} of {limit} MiB are reserved")
        };
        match *self {
            Self::Memory { reserved_bytes, limit_bytes, request_bytes } => {
                short("memory", [reserved_bytes, limit_bytes, request_bytes])
            }
            Self::Disk { reserved_bytes, limit_bytes, request_bytes } => {
                short("disk", [reserved_bytes, limit_bytes, request_bytes])
            }
            Self::NoServer => f.write_str("waiting for a server that is up and not draining"),
            Self::Slots { small, running } => {
                let size = if small { "small" } else { "large" };
                write!(f, "waiting for one of the {running} {size} jobs to end")
            }
            Self::Behind(job) => write!(f, "waiting behind {job}"),
        }
    }
}

/// A job in the queue.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Waiting {
    pub job: Arc<Job>,
    /// From 1, among the jobs that compete for the same slots.
    pub position: u32,
    pub reason: Reason,
}

impl Catalogue {
    /// Whether a job may be waiting for this member, since no worker has as much memory. It fails if that is forgotten.
    pub(crate) fn may_be_awaited_for_memory(&self, member: &Member) -> bool {
        !member.draining
            && self.workers().all(|other| other.memory_bytes < member.memory_bytes)
            && self.jobs.values().any(|job| job.setback.is_some() || !job.admitted)
    }

    /// What a job waits for, in words for all who may see its trace.
    pub fn explain_wait(&self, Waiting { job, reason, .. }: &Waiting) -> String {
        match reason {
            Reason::Behind(ahead)
                if self.jobs.get(ahead).is_none_or(|it| it.trace != job.trace) =>
            {
                "waiting behind another trace's job".into()
            }
            reason => reason.to_string(),
        }
    }
}

/// Jobs of one class compete for the same slots.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    Large,
    Small,
    /// The small ones that nobody has asked for.
    Watching,
    LargeUnasked,
}

/// The jobs that have been found unable to start, of those that compete for the same slots.
#[derive(Default)]
struct Blocked<'a> {
    /// With its position.
    last: Option<(JobId, u32)>,
    /// The first of each size.
    firsts: BTreeMap<u8, (&'a Job, Reason)>,
}

/// Numbers the jobs that have the same key, from 1.
fn rounds<'a: 'b, 'b, K: Ord>(
    jobs: impl Iterator<Item = &'b &'a Arc<Job>>,
    key: impl Fn(&'a Job) -> K,
) -> BTreeMap<JobId, u32> {
    let mut counts = BTreeMap::new();
    jobs.map(|job| (job.id, *counts.entry(key(job)).and_modify(|it| *it += 1).or_insert(1)))
        .collect()
}

/// The memory and the free disk of some servers, and the work up to which a job is small on them.
fn capacity<'a>(members: impl Iterator<Item = &'a Arc<Member>>) -> Needs {
    let mut sum = Needs::default();
    for member in members {
        sum.events += u64::from(member.cores) * SMALL_EVENTS_PER_CORE;
        sum.memory_bytes = sum.memory_bytes.saturating_add(member.memory_bytes);
        sum.disk_bytes = sum.disk_bytes.saturating_add(member.free_disk_bytes);
    }
    Needs { events: sum.events.max(SMALL_EVENTS), ..sum }
}

impl Job {
    /// Whether it waits for data that is only on servers that are down.
    pub fn is_parked(&self) -> bool {
        !self.admitted && self.leader.is_some()
    }
}

impl Catalogue {
    /// Refuses a run that the queue has no room for, or that the cluster could never hold.
    pub(super) fn check_admissible(&self, user: &str, needs: Needs) -> Result<(), ApiError> {
        // A build and its as-recorded run have places of their own.
        let takes_a_place = |job: &Job| {
            self.rules < Rules::V3 || self.pending_job(&self.traces[&job.trace]) != Some(job.id)
        };
        // Nor does one that had to give its slot back, since it cannot be refused any more.
        let is_back = |job: &&Arc<Job>| self.rules >= Rules::V5 && job.attempt > 0;
        let waiting = self.jobs.values().filter(|job| !job.admitted && takes_a_place(job));
        let waiting = Vec::from_iter(waiting).into_iter();
        let back = waiting.clone().filter(|job| is_back(job) && job.owner == user).count();
        if back as u64 >= MAX_QUEUED_RUNS_PER_USER {
            let cause = format!("{back} of your runs are waiting for data or for disk space");
            return Err(ApiError::unavailable(cause).cure("see `ripplecast runs`, or cancel them"));
        }
        let queued = waiting.filter(|job| !is_back(job));
        let (all, own) = (queued.clone().count(), queued.filter(|job| job.owner == user).count());
        check_room("places in the queue for one user", own as u64, MAX_QUEUED_RUNS_PER_USER, 1)
            .and(check_room("places in the queue", all as u64, MAX_QUEUED_RUNS, 1))
            .map_err(|error| error.cure("wait for some runs to end, or cancel them"))?;
        // Servers that are down count, since a fault may delay a run but not refuse it.
        let limit = capacity(self.members.values().filter(|member| !member.draining));
        check_room("bytes of memory", 0, limit.memory_bytes, needs.memory_bytes)
            .map_err(|error| error.cure("add servers"))?;
        check_room("bytes of free disk", 0, limit.disk_bytes, needs.disk_bytes)
            .map_err(|error| error.cure("delete old runs or traces, or add servers"))
    }

    /// Only a new trace is refused. One that has begun may be a job's only record, so its seal always enters.
    pub(super) fn check_queue_takes_trace(&mut self, user: &str) -> Result<(), ApiError> {
        if self.rules < Rules::V6 {
            return Ok(());
        }
        self.update_lines();
        let [own, all] = [Some(user), None].map(|owner| self.lines.new_traces(owner));
        let places = "places in the queue for new traces";
        check_room(&format!("{places} of one user"), own, MAX_QUEUED_TRACES_PER_USER, 1)
            .and(check_room(places, all, MAX_QUEUED_TRACES, 1))
            .map_err(|mut error| {
                error.refusal.iter_mut().for_each(|it| it.retry_after_ms = Some(QUEUE_RETRY_MS));
                error.cure("wait for some builds to end")
            })
    }

    /// Whether a job competes for the slots of small ones.
    pub fn is_small(&self, job: &Job) -> bool {
        job.needs.events <= capacity(self.workers()).events
    }

    pub fn running_jobs(&self) -> usize {
        self.jobs_going().filter(|job| job.admitted).count()
    }

    fn class(&self, job: &Job, limit: Needs) -> Class {
        match job.needs.events <= limit.events {
            false if self.rules >= Rules::V7 && self.sharer(job) == WATCHING => Class::LargeUnasked,
            false => Class::Large,
            true if self.sharer(job) == WATCHING => Class::Watching,
            true => Class::Small,
        }
    }

    /// Whose work a job is, and how large.
    pub fn claim(&self, job: &Job) -> Claim {
        let user = self.sharer(job);
        let claim = if user == WATCHING { Claim::BACKGROUND } else { Claim::of(user) };
        let cost = if matches!(job.id, JobId::Build(_)) { Cost::Build } else { Cost::Run };
        claim.sized(cost, job.needs.events)
    }

    /// The user whose turns a job takes.
    fn sharer<'a>(&self, job: &'a Job) -> &'a str {
        let unasked =
            self.traces.get(&job.trace).filter(|it| it.is_temporary() || self.is_centres_job(it));
        let is_watching = unasked.is_some_and(|trace| self.pending_job(trace) == Some(job.id));
        if is_watching { WATCHING } else { &job.owner }
    }

    /// The jobs that have not started, in the order in which they are considered.
    pub fn queue(&self) -> Vec<Waiting> {
        self.admit(self.jobs.values(), true).1
    }

    /// A run is compared with the as-recorded one, and may simulate only what differs from it.
    fn awaited(&self, job: &Job) -> Option<JobId> {
        let first = match self.rules {
            Rules::V1 | Rules::V2 => Some(JobId::Build(job.trace)),
            _ => self.pending_job(&self.traces[&job.trace]),
        };
        first.filter(|first| job.id != *first && self.jobs.contains_key(first))
    }

    /// Of each claim's line, the jobs up to the first that no later one can pass.
    fn heads(&self) -> Vec<&Arc<Job>> {
        let mut heads = Vec::new();
        for line in self.lines.waiting.values() {
            for job in
                line.iter().map(|(_, id)| &self.jobs[id]).filter(|job| self.awaited(job).is_none())
            {
                heads.push(job);
                if job.setback.is_none() && !job.crashes.is_suspect() {
                    break;
                }
            }
        }
        heads
    }

    /// Splits the queued ones among `jobs` into those that can start now and those that cannot.
    ///
    /// If the queue `is_settled`, every job that may pass another has done so already.
    fn admit<'a>(
        &'a self,
        jobs: impl Iterator<Item = &'a Arc<Job>>,
        is_settled: bool,
    ) -> (Vec<JobId>, Vec<Waiting>) {
        let (mut queued, running): (Vec<_>, Vec<_>) =
            jobs.filter(|job| !job.is_parked()).partition(|job| !job.admitted);
        let limit = capacity(self.workers());
        let is_small = |job: &Job| job.needs.events <= limit.events;

        // A user's nth job of a size comes after everyone else's (n-1)th, running ones included.
        queued.sort_by_key(|job| job.ticket);
        // Room that may never come is not kept free for a job that has been sent back.
        let stands_aside = |job: &Job, reason: Reason| {
            let is_too_large = job.needs.memory_bytes > limit.memory_bytes;
            let is_back = self.rules >= Rules::V4 && job.setback.is_some();
            is_back && (is_too_large || matches!(reason, Reason::Disk { .. }))
        };
        // Suspects go in the order of their tickets, so that one that is held back can make way.
        let next_suspect = queued.iter().find(|job| {
            let reason = || self.obstacle(job, &running, limit, true);
            job.crashes.is_suspect()
                && self.awaited(job).is_none()
                && !reason().is_some_and(|reason| stands_aside(job, reason))
        });
        let next_suspect = next_suspect.map(|job| job.id).filter(|_| self.rules >= Rules::V4);
        if self.rules >= Rules::V5 {
            let rounds = rounds(running.iter().chain(&queued), |job| self.claim(job));
            queued.sort_by_cached_key(|job| rounds[&job.id]);
        }
        let rounds = rounds(running.iter().chain(&queued), |job| (self.sharer(job), is_small(job)));
        queued.sort_by_cached_key(|job| (rounds[&job.id], self.turns.get(self.sharer(job))));

        let mut held: Vec<&Arc<Job>> = running;
        let (mut starting, mut waiting) = (Vec::new(), Vec::new());
        let mut blocked: [Blocked; 4] = Default::default();
        let mut heads = BTreeMap::new();
        for job in queued {
            let rival = held.iter().find(|it| it.crashes.is_suspect()).map(|it| it.id);
            let rival =
                rival.or(next_suspect).filter(|&it| it != job.id && job.crashes.is_suspect());
            if let Some(ahead) = self.awaited(job).or(rival) {
                waiting.push(Waiting {
                    job: job.clone(),
                    position: 1,
                    reason: Reason::Behind(ahead),
                });
                continue;
            }
            let blocked = &mut blocked[self.class(job, limit) as usize];
            let reason = match blocked.last {
                _ if self.workers().next().is_none() => {
                    Some(blocked.last.map_or(Reason::NoServer, |(ahead, _)| Reason::Behind(ahead)))
                }
                Some((ahead, _)) if !self.may_pass(job, blocked, &held, limit) => {
                    Some(Reason::Behind(ahead))
                }
                last => self.obstacle(job, &held, limit, last.is_none()),
            };
            // Only the head of a line can start, even where it is large and a later one counts as small.
            let reason = match heads.entry(self.claim(job)) {
                Entry::Occupied(head) if self.rules >= Rules::V6 => {
                    reason.or(Some(Reason::Behind(*head.get())))
                }
                _ if is_settled => reason.or(blocked.last.map(|(ahead, _)| Reason::Behind(ahead))),
                _ => reason,
            };
            if let Some(reason) = reason {
                let position = blocked.last.map_or(1, |(_, position)| position + 1);
                if !stands_aside(job, reason) {
                    heads.entry(self.claim(job)).or_insert(job.id);
                    blocked.last = Some((job.id, position));
                    blocked.firsts.entry(self.claim(job).size()).or_insert((job, reason));
                }
                waiting.push(Waiting { job: job.clone(), position, reason });
            } else {
                starting.push(job.id);
                held.push(job);
            }
        }
        (starting, waiting)
    }

    /// Puts a job that cannot go on at the end of the queue, which frees its slot and reservation.
    pub(super) fn send_back(&mut self, id: JobId) {
        let job = Arc::make_mut(self.jobs.get_mut(&id).expect("the job was looked up"));
        (job.admitted, job.ticket) = (false, self.version);
        if let JobId::Run(run) = id {
            self.runs.change(run, |run| run.state = RunState::Queued);
        }
    }

    /// Takes a job's slot and reservation while its data is away. Its leader stays, under a new
    /// attempt that only watches for the data, and whose end puts the job back in the queue.
    /// To its user it is still running.
    pub(super) fn park(&mut self, id: JobId, error: &ApiError) {
        let job = Arc::make_mut(self.jobs.get_mut(&id).expect("the job was looked up"));
        (job.admitted, job.ticket) = (false, self.version);
        (job.attempt, job.setback) = (job.attempt + 1, Some(error.to_string()));
    }

    fn small_slots(&self, limit: Needs) -> usize {
        let slots = limit.events / SMALL_EVENTS_PER_CORE / CORES_PER_SMALL_SLOT;
        match self.rules {
            Rules::V1 | Rules::V2 => SMALL_SLOTS,
            _ => (slots as usize).clamp(SMALL_SLOTS, JOB_LEADERS - LARGE_SLOTS),
        }
    }

    /// Starts an attempt at each job that has lost its leader or has been admitted.
    pub(super) fn schedule(&mut self) {
        self.update_lines();
        let orphans = self.jobs_going().filter(|job| job.leader.is_none());
        let mut ready = Vec::from_iter(orphans.map(|job| job.id));
        if self.rules < Rules::V6 && !self.lines.waiting.is_empty() {
            ready.extend(self.admit(self.jobs.values(), false).0);
        }
        // A start changes whose turn is next, and puts another job at the head of its line.
        while ready.drain(..).all(|id| self.start(id))
            && self.rules >= Rules::V6
            && !self.lines.waiting.is_empty()
            && let Some(&next) = self.admit(self.jobs_going().chain(self.heads()), false).0.first()
        {
            ready.push(next);
        }
    }

    /// False if no server can lead it.
    fn start(&mut self, id: JobId) -> bool {
        let Some(leader) = self.choose_leader(&self.jobs[&id]) else { return false };
        let job = Arc::make_mut(&mut self.jobs[&id]);
        (job.admitted, job.attempt, job.leader) = (true, job.attempt + 1, Some(leader));
        let attempt = job.attempt;
        self.turns.insert(self.sharer(&self.jobs[&id]).to_owned(), self.version);
        if let JobId::Run(run) = id {
            self.runs.change(run, |run| (run.state, run.attempt) = (RunState::Running, attempt));
        }
        self.update_lines();
        true
    }

    /// The workers that lead jobs. They are few and stay the same, so their connections are open,
    /// and they hear of each commit first.
    pub fn job_leaders(&self) -> impl Iterator<Item = ServerId> + Clone {
        self.seniors(JOB_LEADERS).into_iter()
    }

    /// So many of the bulk workers that have been up longest. Growth does not change them, and they
    /// are a sample of many, since neighbours in a rack start together.
    pub(crate) fn seniors(&self, count: usize) -> Vec<ServerId> {
        let mut starts = Vec::from_iter(self.bulk_workers().map(|member| member.starts));
        let latest = match starts.len() > SENIORS {
            true => *starts.select_nth_unstable(SENIORS - 1).1,
            false => u64::MAX,
        };
        self.bulk_workers().filter(|it| it.starts <= latest).take(count).map(|it| it.id).collect()
    }

    /// A run's leader holds its results, and a build's something for each rank. So it is one that has
    /// twice the memory for that, or else one of those that have the most.
    fn leaders_with_room(&self, job: &Job) -> Vec<ServerId> {
        let most_bytes = self.workers().map(|it| it.memory_bytes).max().unwrap_or(0);
        let held_bytes = match job.id {
            JobId::Build(id) => u64::from(self.traces[&id].header.ranks) * LEADER_BYTES_PER_RANK,
            JobId::Run(_) => job.needs.memory_bytes,
        };
        let wanted_bytes = held_bytes.saturating_mul(2).min(most_bytes);
        let fits = |id: &ServerId| self.members[id].memory_bytes >= wanted_bytes;
        match Vec::from_iter(self.job_leaders().filter(fits)) {
            none if none.is_empty() => self.workers().map(|it| it.id).filter(fits).collect(),
            some => some,
        }
    }

    /// One of the least loaded. A retry tends to land elsewhere.
    fn choose_leader(&self, job: &Job) -> Option<ServerId> {
        let (candidates, turn): (Vec<_>, _) = match self.rules {
            Rules::V1 | Rules::V2 => (self.workers().map(|it| it.id).collect(), self.version),
            Rules::V3 => (self.job_leaders().collect(), job.attempt.into()),
            _ => (self.leaders_with_room(job), job.attempt.into()),
        };
        let leaders: Vec<ServerId> = self.jobs_going().filter_map(|job| job.leader).collect();
        let load = |id: ServerId| leaders.iter().filter(|&&leader| leader == id).count();
        let least = candidates.iter().map(|&id| load(id)).min()?;
        let mut idle = Vec::from_iter(candidates.into_iter().filter(|&id| load(id) == least));
        if self.rules >= Rules::V3 && idle.len() > 2 {
            // The one that came up last may have been marked down for a slow link, and still have it.
            let latest = idle.iter().copied().max_by_key(|id| self.members[id].since_unix_ms);
            idle.retain(|&id| Some(id) != latest);
        }
        Some(idle[(turn % idle.len() as u64) as usize])
    }

    /// Only the first of its size passes, and takes no memory or disk that a job ahead waits for.
    fn may_pass(&self, job: &Job, blocked: &Blocked, held: &[&Arc<Job>], limit: Needs) -> bool {
        let leaves_room = |&(ahead, reason): &(&Job, Reason)| {
            let (of, limit): (fn(&Job) -> u64, _) = match reason {
                Reason::Memory { .. } => (|job| job.needs.memory_bytes, limit.memory_bytes),
                Reason::Disk { .. } => (|job| job.needs.disk_bytes, limit.disk_bytes),
                _ => return true,
            };
            let (mut shares, ask) = (Shares::default(), |job: &Job| (self.claim(job), of(job)));
            held.iter().for_each(|other| shares.take(self.claim(other), of(other)));
            shares.may_pass(ask(job), ask(ahead), limit)
        };
        self.rules >= Rules::V5
            && !blocked.firsts.contains_key(&self.claim(job).size())
            && blocked.firsts.values().all(leaves_room)
    }

    fn obstacle(
        &self,
        job: &Job,
        held: &[&Arc<Job>],
        limit: Needs,
        is_first: bool,
    ) -> Option<Reason> {
        // Nothing would ever free more for it, so a job on its own starts even if servers were lost.
        if held.is_empty() {
            return None;
        }
        let (class, mut slots) = (self.class(job, limit), Shares::default());
        let small = matches!(class, Class::Small | Class::Watching);
        for other in held.iter().filter(|other| self.class(other, limit) == class) {
            slots.take(self.claim(other), 1);
        }
        let capacity = match class {
            Class::Small => Capacity::of(self.small_slots(limit) as u64),
            Class::Watching => {
                let slots = limit.events / SMALL_EVENTS_PER_CORE / CORES_PER_WATCHING_SLOT;
                Capacity::of((slots as usize).clamp(WATCHING_SLOTS[0], WATCHING_SLOTS[1]) as u64)
            }
            Class::Large | Class::LargeUnasked => {
                Capacity { usual: LARGE_SLOTS as u64, stretched: LARGE_SLOTS as u64 }
            }
        };
        let has_slot = match self.rules >= Rules::V5 {
            true => slots.admits(self.claim(job), 1, capacity, is_first),
            false => slots.total() < capacity.usual,
        };
        let running = slots.total() as usize;
        if !has_slot {
            return Some(Reason::Slots { small, running });
        }
        let short = |of: fn(Needs) -> u64| {
            let reserved =
                held.iter().fold(0, |sum: u64, other| sum.saturating_add(of(other.needs)));
            // A second large job leaves an eighth free for small ones, and any second of its size a sixteenth.
            let is_second = self.rules >= Rules::V5 && slots.held(self.claim(job)).1 > 0;
            let total = reserved.saturating_add(of(job.needs));
            let limit = match of(limit) {
                all if !small && running > 0 => all / 8 * 7,
                all if is_second && total <= all => all - all / 16,
                all => all,
            };
            (total > limit).then_some((reserved, limit, of(job.needs)))
        };
        if let Some((reserved_bytes, limit_bytes, request_bytes)) =
            short(|needs| needs.memory_bytes)
        {
            return Some(Reason::Memory { reserved_bytes, limit_bytes, request_bytes });
        }
        let (reserved_bytes, limit_bytes, request_bytes) = short(|needs| needs.disk_bytes)?;
        Some(Reason::Disk { reserved_bytes, limit_bytes, request_bytes })
    }
}

//! The first pass: what must be known about the whole trace before any of it can be sliced.
//!
//! Surveys merge in any order to the same result. Their size depends on the ranks, and on the
//! trace's length only through a few numbers for each window.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_trace::{
    ChunkBody, ClockSample, Collective, MAX_TIME, Op, RankId, RegionKey, Step, StepChoice,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::census::{Census, Channel, Counts};
use crate::fit::Sampling;
use crate::read::{Batch, Call, Keys, Kind, Reader, Reading, Role, Route, SPARSE, Source, key};
use crate::steps::{Clues, Pace, PaceMeter, Seeker, StepLists};
use crate::table::mix;
use crate::{BuildError, Chunks, clock};

/// Only a rank's busiest peers guide the shards.
const MAX_PEERS: usize = 32;
const OPEN_REQUEST_WEIGHT: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SurveySpec {
    pub(crate) reading: Reading,
    /// Messages and collectives whose key is at most this are sampled, by all their ranks alike.
    pub(crate) sample_below: u64,
    /// One call in this many leaves a mark.
    pub(crate) mark_calls: u64,
    pub(crate) max_meetings: u64,
    pub(crate) census: Census,
    pub(crate) sampling: Sampling,
    /// How to look for steps, until they are settled.
    pub(crate) seek_steps: Option<StepChoice>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RankSurvey {
    pub rank: u32,
    pub host: Option<String>,
    pub events: u64,
    pub calls: u64,
    pub halves: u64,
    pub start_ns: i64,
    pub end_ns: i64,
    pub pace: Pace,
    pub last_step: Option<Step>,
    /// Whether anything follows the last step.
    pub left_last_step: bool,
    /// Its calls in its last step, and the fewest in any earlier one.
    pub last_step_calls: u64,
    pub fewest_step_calls: Option<u64>,
    /// Whether its writer said that it is cut off.
    pub cut_off: bool,
    /// Ranks that it sends to, and how often.
    pub peers: Vec<(u32, u32)>,
    /// Its communicators, and its collectives on each.
    pub comms: Vec<(u64, u32)>,
    pub clock: Vec<ClockSample>,
    /// Unless it marks its steps.
    pub clues: Option<Box<Clues>>,
}

/// One half and its calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub key: u64,
    pub role: Role,
    pub rank: u32,
    /// For a scan, the rank's place in its order.
    pub peer: u32,
    pub bytes: u64,
    pub posted_ns: i64,
    /// How long the posting call took, if it posted nothing else.
    pub post_took_ns: Option<i64>,
    /// The call that closes it, by its number in the rank.
    pub call: u64,
    pub start_ns: i64,
    pub end_ns: i64,
    pub closes: u32,
    pub receives: bool,
}

/// A blocking collective that makes all its members wait for each other.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Meeting {
    pub number: u32,
    pub first_entry_ns: i64,
    pub last_entry_ns: i64,
    pub first_exit_ns: i64,
    pub last_exit_ns: i64,
    pub binds: bool,
    /// Zero over all ranks if no message or request is open across it.
    pub balance: u64,
    pub calls_before: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    pub(crate) ranks: Vec<RankSurvey>,
    pub(crate) paths: BTreeMap<RegionKey, String>,
    /// The regions in use, and whether each has compute.
    pub(crate) regions: BTreeMap<RegionKey, bool>,
    /// Runs of consecutive steps.
    pub(crate) steps: Vec<Range<u32>>,
    pub(crate) step_lists: StepLists,
    pub(crate) counters: BTreeMap<String, u64>,
    pub(crate) sends: u64,
    pub(crate) polling_loops: u64,
    /// The sum of the channels of all sends, less those of all receives. Zero if all match.
    pub(crate) balance: u64,
    pub(crate) counts: Counts,
    /// Start times of evenly spaced calls.
    pub(crate) marks: Vec<i64>,
    pub(crate) samples: Vec<Sample>,
    /// The halves that the spec's `sampling` wants.
    pub(crate) fit_samples: Vec<Sample>,
    /// Their other sides, from a survey of their own.
    pub(crate) partners: Vec<Sample>,
    /// For the communicators that hold every rank surveyed.
    pub(crate) meetings: BTreeMap<u64, Vec<Meeting>>,
}

/// The limit on a hash that so many of all `events` meet.
pub(crate) fn sample_below(sampled: u64, events: u64) -> u64 {
    (u64::MAX / events.max(1)).saturating_mul(sampled)
}

/// Surveys some ranks.
pub fn survey(
    spec: &SurveySpec,
    ranks: Range<u32>,
    chunks: &dyn Chunks,
) -> Result<Survey, BuildError> {
    let mut all = Survey::default();
    for rank in ranks.filter(|&rank| spec.sampling.reads(rank)) {
        let mut reader = Reader::new(Source::new(RankId(rank), &spec.reading, chunks));
        let mut surveyor = Surveyor::new(spec, rank);
        while reader.advance()? {
            if reader.batch.begins_chunk {
                surveyor.read_notes(&mut reader.body);
            }
            surveyor.read_batch(&reader.batch);
        }
        all.merge(surveyor.finish(&reader));
    }
    Ok(all)
}

impl Survey {
    /// Adds the survey of other ranks.
    pub fn merge(&mut self, other: Self) {
        if self.ranks.is_empty() || other.ranks.is_empty() {
            *self = if self.ranks.is_empty() { other } else { std::mem::take(self) };
            return;
        }
        self.ranks.extend(other.ranks);
        self.paths.extend(other.paths);
        for (region, has_compute) in other.regions {
            *self.regions.entry(region).or_default() |= has_compute;
        }
        self.step_lists.extend(other.step_lists);
        self.steps.extend(other.steps);
        self.steps.sort_unstable_by_key(|run| run.start);
        self.steps.dedup_by(|next, run| {
            let joins = next.start <= run.end;
            run.end = if joins { run.end.max(next.end) } else { run.end };
            joins
        });
        other.counters.into_iter().for_each(|(name, amount)| self.count(name, amount));
        self.sends += other.sends;
        self.polling_loops += other.polling_loops;
        self.balance = self.balance.wrapping_add(other.balance);
        self.counts.merge(other.counts);
        self.marks.extend(other.marks);
        self.samples.extend(other.samples);
        self.fit_samples.extend(other.fit_samples);
        self.meetings.retain(|comm, ours| {
            let Some(theirs) = other.meetings.get(comm) else { return false };
            ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| ours.merge(theirs));
            ours.iter().map(|ours| ours.number).eq(theirs.iter().map(|theirs| theirs.number))
        });
    }

    /// Removes all trace of the order of merging.
    pub(crate) fn sorted(mut self) -> Self {
        self.ranks.sort_unstable_by_key(|rank| rank.rank);
        self.marks.sort_unstable();
        self.samples.sort_unstable();
        self.fit_samples.sort_unstable();
        self
    }

    pub(crate) fn events(&self) -> u64 {
        self.ranks.iter().map(|rank| rank.events).sum()
    }

    fn count(&mut self, name: String, amount: u64) {
        let total = self.counters.entry(name).or_default();
        *total = total.saturating_add(amount);
    }
}

impl Meeting {
    fn merge(&mut self, other: &Self) {
        self.first_entry_ns = self.first_entry_ns.min(other.first_entry_ns);
        self.last_entry_ns = self.last_entry_ns.max(other.last_entry_ns);
        self.first_exit_ns = self.first_exit_ns.min(other.first_exit_ns);
        self.last_exit_ns = self.last_exit_ns.max(other.last_exit_ns);
        self.binds &= other.binds;
        self.balance = self.balance.wrapping_add(other.balance);
        self.calls_before += other.calls_before;
    }
}

/// Whether every member of such a collective waits for every other.
pub(crate) fn synchronises(kind: Collective) -> bool {
    use Collective::{Allgather, Allreduce, Alltoall, Barrier, Sync};
    matches!(kind, Barrier | Allreduce | Allgather | Alltoall | Sync)
}

/// Whether leaving such a collective early proves a clock wrong. The others may have nothing to
/// move between two members, and then MPI lets them leave.
pub(crate) fn binds(kind: Collective, bytes: u64) -> bool {
    use Collective::{Allreduce, Barrier, Bcast, Reduce};
    kind == Barrier || (bytes > 0 && matches!(kind, Allreduce | Bcast | Reduce))
}

/// What the survey needs of each half on a route.
#[derive(Clone, Copy)]
struct Weight {
    balance: u64,
    channel: Keys,
    /// Whether all its halves need a closer look, and not only the sampled ones.
    is_watched: bool,
}

impl Weight {
    fn of(route: &Route, spec: &SurveySpec, followed: bool) -> Self {
        let balance = match route.role {
            Role::Recv => route.channel.wrapping_neg(),
            role if role.sends() => route.channel,
            _ => 0,
        };
        let is_collective = matches!(route.role, Role::Collective(_));
        let is_watched = followed || is_collective || spec.census.lists(route.channel);
        Self { balance, channel: Keys::of(route.channel), is_watched }
    }
}

struct Surveyor<'a> {
    /// By route.
    weights: Vec<Weight>,
    spec: &'a SurveySpec,
    rank: RankSurvey,
    found: Survey,
    step: Step,
    meter: PaceMeter,
    /// When the latest call ended.
    end_ns: i64,
    seeker: Option<Seeker>,
    next_mark: u64,
    open_requests: u64,
    /// For the channels that are listed, by whether the rank sends on them.
    last_posts_ns: FxHashMap<(u64, bool), i64>,
    /// Whether the fit may want any of its halves.
    followed: bool,
    /// By ordinal.
    open_samples: FxHashMap<u32, Sample>,
}

impl<'a> Surveyor<'a> {
    fn new(spec: &'a SurveySpec, rank: u32) -> Self {
        let next_mark = mix(rank.into(), 0) % spec.mark_calls;
        let (found, meter, end_ns, open_requests, open_samples) = Default::default();
        let rank = RankSurvey { rank, ..RankSurvey::default() };
        let seeker = spec.seek_steps.as_ref().map(Seeker::new);
        Self {
            weights: Vec::new(),
            spec,
            seeker,
            found,
            step: Step::NONE,
            meter,
            end_ns,
            next_mark,
            open_requests,
            last_posts_ns: FxHashMap::default(),
            followed: spec.sampling.follows(rank.rank),
            open_samples,
            rank,
        }
    }

    fn read_notes(&mut self, body: &mut ChunkBody) {
        self.seeker.take_if(|_| body.step.iter().any(|&step| step != Step::NONE));
        if let Some(seeker) = &mut self.seeker {
            seeker.read(body);
        }
        let notes = std::mem::take(&mut body.notes);
        self.rank.host = self.rank.host.take().or(notes.host);
        self.rank.clock.extend(notes.clock);
        self.found.paths.extend(notes.regions.into_iter().map(|path| (RegionKey::of(&path), path)));
        for (name, amount) in notes.counters {
            self.rank.cut_off |= name == "defect: ranks cut off" && amount > 0;
            self.found.count(name, amount);
        }
        for shape in &body.shapes {
            *self.found.regions.entry(shape.region).or_default() |= shape.op == Op::Compute;
        }
    }

    fn read_batch(&mut self, batch: &Batch) {
        if let (0, Some(first)) = (self.rank.calls, batch.start.first()) {
            (self.rank.start_ns, self.end_ns) = (first.0, first.0);
        }
        if batch.begins_chunk {
            self.weights.clear();
        }
        let weigh = |route| Weight::of(route, self.spec, self.followed);
        self.weights.extend(batch.routes[self.weights.len()..].iter().map(weigh));
        let (first_call, calls) = (self.rank.calls, batch.kind.len());
        while let Some(start) = batch.start.get((self.next_mark - first_call) as usize) {
            self.found.marks.push(start.0);
            self.next_mark += self.spec.mark_calls;
        }
        for (step, own) in batch.steps(0..calls) {
            if step != self.step {
                self.enter_step(step);
            }
            self.rank.last_step_calls += own.len() as u64;
            self.end_ns = batch.end[own.end - 1].0;
        }
        self.read_calls(batch);
        self.rank.calls += calls as u64;
        self.rank.halves += batch.halves.len() as u64;
    }

    fn read_calls(&mut self, batch: &Batch) {
        let (mut half, mut close, mut events, mut loops) = (0, 0, 0, 0);
        let (kinds, sample_below) = (batch.kinds.items.as_slice(), self.spec.sample_below);
        let (mut balance, mut detached) = (self.found.balance, 0);
        for (index, &kind) in batch.kind.iter().enumerate() {
            let Kind { opens, closes, events: own, .. } = kinds[kind as usize];
            (events, loops) = (events + u64::from(own), loops + u64::from(own > 1));
            for _ in 0..opens {
                let opened = batch.halves[half];
                let weight = self.weights[opened.route as usize];
                balance = balance.wrapping_add(weight.balance);
                if weight.is_watched || weight.channel.key(opened.number) <= sample_below {
                    let open = self.open_requests + half as u64 - detached - close as u64;
                    self.note(batch, half, index, (balance, open));
                }
                (half, detached) = (half + 1, detached + u64::from(opened.detached));
            }
            if closes > 0 && !self.open_samples.is_empty() {
                self.close_samples(batch, close, index);
            }
            close += closes as usize;
        }
        self.open_requests = self.open_requests + half as u64 - detached - close as u64;
        self.found.balance = balance;
        self.found.polling_loops += loops;
        self.rank.events += events;
    }

    fn enter_step(&mut self, step: Step) {
        self.step = step;
        self.meter.enter(step, self.end_ns);
        self.rank.left_last_step = step == Step::NONE;
        if step != Step::NONE {
            let calls = std::mem::take(&mut self.rank.last_step_calls);
            let before = self.rank.last_step.replace(step).map(|_| calls);
            self.rank.fewest_step_calls =
                self.rank.fewest_step_calls.into_iter().chain(before).min();
            match self.found.steps.last_mut() {
                Some(run) if run.end == step.0 => run.end += 1,
                _ => self.found.steps.push(step.0..step.0 + 1),
            }
        }
    }

    /// Takes a closer look at the half at `index`, when so many requests were `open` before it.
    #[inline(never)]
    fn note(&mut self, batch: &Batch, index: usize, call: usize, (balance, open): (u64, u64)) {
        let (half, calls_before, call) =
            (batch.halves[index], self.rank.calls + call as u64, batch.call(call));
        let route = &batch.routes[half.route as usize];
        match route.role {
            Role::Collective(kind)
                if synchronises(kind) && is_lone_collective(&call.kind, route) =>
            {
                // Other members may list a sparse all-to-all, so it is listed as one that is left early.
                let is_sparse = route.peer == SPARSE;
                let open = open.wrapping_mul(OPEN_REQUEST_WEIGHT);
                self.found.meetings.entry(route.comm).or_default().push(Meeting {
                    number: half.number,
                    first_entry_ns: call.start_ns,
                    last_entry_ns: call.start_ns,
                    first_exit_ns: if is_sparse { -MAX_TIME.0 } else { call.end_ns },
                    last_exit_ns: call.end_ns,
                    binds: binds(kind, route.bytes),
                    balance: balance.wrapping_add(open),
                    calls_before,
                });
            }
            _ => {}
        }
        if self.spec.census.lists(route.channel) {
            self.last_posts_ns.insert((route.channel, route.role.sends()), call.start_ns);
        }
        let key = key(route.channel, half.number);
        if (key <= self.spec.sample_below || self.followed)
            && !half.detached
            && !matches!(route.role, Role::Probe | Role::Void)
        {
            let is_scan = route.role == Role::Collective(Collective::Scan);
            let sample = Sample {
                key,
                role: route.role,
                rank: self.rank.rank,
                peer: if is_scan { route.tag as u32 } else { route.peer },
                call: 0,
                bytes: route.bytes,
                posted_ns: call.start_ns,
                post_took_ns: (call.kind.opens == 1).then_some(call.end_ns - call.start_ns),
                start_ns: 0,
                end_ns: 0,
                closes: 0,
                receives: false,
            };
            self.open_samples.insert(batch.first_ordinal + index as u32, sample);
        }
    }

    #[inline(never)]
    fn close_samples(&mut self, batch: &Batch, first_close: usize, index: usize) {
        let Call { start_ns, end_ns, kind: Kind { closes, receives, .. }, .. } = batch.call(index);
        let (ordinals, call) =
            (&batch.closes[first_close..][..closes as usize], self.rank.calls + index as u64);
        let closed = ordinals.iter().filter_map(|ordinal| self.open_samples.remove(ordinal));
        for sample in closed {
            let sample = Sample { call, start_ns, end_ns, closes, receives, ..sample };
            self.found.samples.extend((sample.key <= self.spec.sample_below).then_some(sample));
            let is_wanted = self.followed && self.spec.sampling.wants(&sample);
            self.found.fit_samples.extend(is_wanted.then_some(sample));
        }
    }

    fn finish(mut self, reader: &Reader) -> Survey {
        let (rank, mut peers) = (self.rank.rank, BTreeMap::<u32, u32>::new());
        let mut unreceived_probes = 0;
        for counter in &reader.counters {
            let (route, posted, probed) = (counter.route, counter.posted, counter.probed);
            let last_post_ns =
                [true, false].map(|sends| self.last_posts_ns.get(&(route.channel, sends)).copied());
            let side = Channel { tag: route.tag, probed, last_post_ns, ..Channel::default() };
            let side = match route.role {
                Role::Collective(_) => {
                    self.rank.comms.extend((posted > 0).then_some((route.comm, posted)));
                    continue;
                }
                role if role.sends() => {
                    self.found.sends += u64::from(posted);
                    *peers.entry(route.peer).or_default() += posted;
                    Channel { from: rank, to: route.peer, sends: posted, ..side }
                }
                _ => Channel { from: route.peer, to: rank, receives: posted, ..side },
            };
            unreceived_probes += u64::from(probed);
            self.found.counts.count(&self.spec.census, route.channel, side);
        }
        self.found.balance = self.found.balance.wrapping_add(unreceived_probes);
        self.rank.end_ns = self.end_ns;
        self.rank.peers = peers.into_iter().collect();
        self.rank.peers.sort_by_key(|&(_, messages)| std::cmp::Reverse(messages));
        self.rank.peers.truncate(MAX_PEERS);
        self.rank.pace =
            self.meter.finish(self.end_ns, &self.found.steps, &mut self.found.step_lists);
        self.rank.clues = self.seeker.map(|seeker| Box::new(seeker.finish()));
        clock::thin(&mut self.rank.clock);
        for meetings in self.found.meetings.values_mut() {
            // An odd stride visits both collectives of a loop that has two.
            let stride = (meetings.len() as u64).div_ceil(self.spec.max_meetings) | 1;
            *meetings = meetings.iter().copied().step_by(stride as usize).collect();
        }
        Survey { ranks: vec![self.rank], ..self.found }
    }
}

fn is_lone_collective(call: &Kind, route: &Route) -> bool {
    matches!(call.op, Op::Collective(_))
        && call.opens == call.closes
        && (call.opens == 1 || route.peer == SPARSE)
}

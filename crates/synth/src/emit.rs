//! Writes a part's ranks, a slab of steps at a time, as a running job's ranks would.
//!
//! Every rank ends a chunk with every slab, so memory holds one slab's phases and one open chunk a
//! thread, however long the trace is. Slabs depend on the pattern and the number of ranks alone.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};

use rayon::prelude::*;
use ripplecast_trace::{
    ChunkSink, Collective, CommId, Event, Nanos, Op, Part, PartKind, RankId, RankWriter, RegionKey,
    Step, WriteError,
};

use crate::calls::{Call, Planned, Real, Timeline};
use crate::execute::{Clock, Executor};
use crate::pace::{Agent, Pace, Player};
use crate::pattern::Program;
use crate::phase::{Calls, Entries, Phase};
use crate::schedule::Schedule;
use crate::{GenerateError, Spec};

/// Beyond this many ranks slabs get shorter, since an executed phase keeps a time for each rank.
const FULL_SLAB_RANKS: u32 = 1 << 16;
/// A thread is started for no fewer ranks.
const RANKS_PER_THREAD: usize = 16;

/// A paced job is written this far ahead at a time.
const PACED_SLAB_NS: i64 = 1_000_000_000;

/// How far a part has come. `done` and `total` count steps of single ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub done: u64,
    pub total: u64,
    pub events: u64,
}

/// What a part holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    pub events: u64,
    /// When the last of the part's ranks left each step. All start at 0.
    pub step_ends: Vec<Nanos>,
}

/// Begins the trace, and writes and declares the ranks of `spec.part`, on all cores.
pub fn generate(
    spec: &Spec,
    sink: &dyn ChunkSink,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<Summary, GenerateError> {
    generate_paced(spec, None, sink, progress)
}

/// The same. With a `pace` it takes as long as the job, and the same events come in other chunks.
pub fn generate_paced(
    spec: &Spec,
    pace: Option<Pace>,
    sink: &dyn ChunkSink,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<Summary, GenerateError> {
    spec.check()?;
    sink.begin(&spec.header())?;
    // A pool of its own, because the sink may block until someone else's pool has made room.
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = cores.min((spec.ranks as usize).div_ceil(RANKS_PER_THREAD));
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
    pool.install(|| write_part(spec, pace, sink, progress))
}

fn first_paced_step(spec: &Spec, pace: Pace) -> usize {
    if pace.last == Pace::WHOLE_JOB {
        return 0;
    }
    let (mut program, mut schedule) = (Program::new(spec), Schedule::new(spec));
    let ends_ns = Vec::from_iter((0..spec.steps).map(|_| {
        (program.step)(&mut schedule);
        schedule.end_step();
        schedule.end_ns()
    }));
    ends_ns.partition_point(|&end_ns| end_ns <= schedule.end_ns() - pace.last.0)
}

fn write_part(
    spec: &Spec,
    pace: Option<Pace>,
    sink: &dyn ChunkSink,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<Summary, GenerateError> {
    let (mut program, mut schedule) = (Program::new(spec), Schedule::new(spec));
    let mut executor = Executor::new(spec);
    let mut ranks: Vec<Rank> =
        spec.part.ranks(spec.ranks).map(|rank| Rank::new(rank, spec.ranks_per_node)).collect();
    let total = ranks.len() as u64 * u64::from(spec.steps);
    let (done, events) = (AtomicU64::new(0), AtomicU64::new(0));
    let step_ends_ns: Vec<AtomicI64> = (0..spec.steps).map(|_| AtomicI64::new(0)).collect();

    let slab_steps = program.steps_per_chunk.div_ceil(spec.ranks.div_ceil(FULL_SLAB_RANKS));
    let (slab_steps, steps) = (slab_steps as usize, spec.steps as usize);
    let (paced_from, mut player) = (pace.map_or(steps, |pace| first_paced_step(spec, pace)), None);
    while schedule.step() < spec.steps {
        let first = schedule.step() as usize;
        if let Some(pace) = pace.filter(|_| first == paced_from) {
            let start = clocks(&ranks).min().unwrap_or_default();
            if let Some(first) = ranks.first() {
                pace.clock.resume(RankId(first.rank), first.writer.chunks())?;
            }
            let epoch = player.insert(Player::start(pace, sink, start)?).epoch;
            for Rank { rank, clock, agent, .. } in &mut ranks {
                *agent = Some(Box::new(Agent::new(RankId(*rank), epoch, Nanos(clock.real_ns))));
            }
        }
        let (limit, until_ns) = match player {
            Some(_) => (steps, schedule.end_ns() + PACED_SLAB_NS),
            None => (paced_from, i64::MAX),
        };
        let mut slab: Vec<Vec<Arc<Phase>>> = Vec::new();
        while slab.len() < slab_steps.min(limit - first) && schedule.end_ns() < until_ns {
            (program.step)(&mut schedule);
            let phases = schedule.end_step();
            executor.step(&phases, &schedule.machine);
            slab.push(phases);
        }
        ranks.par_iter_mut().with_max_len(RANKS_PER_THREAD).try_for_each(|rank| {
            let before = rank.events;
            for (phases, end_ns) in slab.iter().zip(&step_ends_ns[first..]) {
                phases.iter().try_for_each(|phase| rank.write(phase, &schedule, sink))?;
                // Reading first keeps the threads from fighting over the cache line.
                if rank.clock.real_ns > end_ns.load(Relaxed) {
                    end_ns.fetch_max(rank.clock.real_ns, Relaxed);
                }
            }
            match &rank.agent {
                None => rank.writer.flush(sink)?,
                Some(agent) if slab.len() == slab_steps => agent.flush(&mut rank.writer)?,
                Some(_) => {}
            }
            let add = |sum: &AtomicU64, more: u64| sum.fetch_add(more, Relaxed) + more;
            let (done, events) =
                (add(&done, slab.len() as u64), add(&events, rank.events - before));
            progress(Progress { done, total, events });
            Ok::<(), WriteError>(())
        })?;
        if let Some(player) = &mut player {
            player.play(&agents(&ranks), clocks(&ranks).min().unwrap_or_default())?;
        }
    }
    if let Some(player) = &mut player {
        for Rank { agent, writer, .. } in &mut ranks {
            agent.iter().try_for_each(|agent| agent.end(writer))?;
        }
        player.play(&agents(&ranks), clocks(&ranks).max().unwrap_or_default())?;
    }
    ranks.into_iter().try_for_each(|rank| rank.writer.finish(sink))?;
    let step_ends = step_ends_ns.into_iter().map(|end_ns| Nanos(end_ns.into_inner())).collect();
    Ok(Summary { events: events.into_inner(), step_ends })
}

fn agents(ranks: &[Rank]) -> Vec<&Agent> {
    ranks.iter().filter_map(|rank| rank.agent.as_deref()).collect()
}

fn clocks(ranks: &[Rank]) -> impl Iterator<Item = Nanos> {
    ranks.iter().map(|rank| Nanos(rank.clock.real_ns))
}

/// One rank of the part.
struct Rank {
    rank: u32,
    writer: RankWriter,
    clock: Clock,
    events: u64,
    /// One bit for each of the schedule's regions that the writer knows.
    named_regions: u64,
    parts: Vec<Part>,
    /// Once the job is paced.
    agent: Option<Box<Agent>>,
}

impl Rank {
    fn new(rank: u32, ranks_per_node: u32) -> Self {
        let writer = RankWriter::new(RankId(rank), &(rank / ranks_per_node).to_string());
        let (clock, events, named_regions, parts) = Default::default();
        Self { rank, writer, clock, events, named_regions, parts, agent: None }
    }

    fn write(
        &mut self,
        phase: &Phase,
        schedule: &Schedule,
        sink: &dyn ChunkSink,
    ) -> Result<(), WriteError> {
        let (rank, Clock { planned_ns, real_ns }) = (self.rank, self.clock);
        let Some(work) = phase.work(rank) else { return Ok(()) };
        let (work_region, call_region) =
            (self.region(work.region, schedule), self.region(phase.region, schedule));
        let (mut start, mut failure) = (Nanos(real_ns), None);
        let mut push = |op, (path, region), parts: &[Part], end_ns| {
            let (step, end) = (Step(phase.step), Nanos(end_ns));
            let event = Event { op, region, parts, step, start, end };
            let written = match &mut self.agent {
                None => self.writer.push(event, sink),
                Some(agent) => agent.write(&mut self.writer, event, path),
            };
            if let Err(error) = written {
                failure.get_or_insert(error);
            }
            start = end;
            self.events += 1;
        };
        let (planned, real): (Planned, Real) =
            (Timeline(&schedule.machine), Timeline(&schedule.machine));
        real.compute((phase, work), rank, planned_ns, real_ns, |end_ns| {
            push(Op::Compute, work_region, &[], end_ns);
        });
        let real_ns = real.calls(phase, rank, |call, end_ns| {
            let op = describe(call, (phase, rank), &mut self.parts);
            push(op, call_region, &self.parts, end_ns);
        });
        let planned_ns = match phase.entries.get() {
            Some(Entries::Late { by_ns }) => real_ns - by_ns,
            _ => planned.exit_ns(phase, rank),
        };
        self.clock = Clock { planned_ns, real_ns };
        failure.map_or(Ok(()), Err)
    }

    fn region(&mut self, index: usize, schedule: &Schedule) -> (&'static str, RegionKey) {
        let (path, key) = schedule.regions[index];
        if self.named_regions & 1 << index == 0 {
            self.named_regions |= 1 << index;
            self.writer.region(path);
        }
        (path, key)
    }
}

/// Replaces `parts` with those of `call`.
#[inline]
fn describe(call: Call, (phase, rank): (&Phase, u32), parts: &mut Vec<Part>) -> Op {
    let Phase { tag, bytes, .. } = *phase;
    let message = |kind, peer, request| Part {
        kind,
        peer: RankId(peer),
        tag,
        comm: CommId::WORLD,
        bytes: phase.bytes_from(if kind == PartKind::Send { rank } else { peer }),
        request,
    };
    parts.clear();
    let (op, part) = match call {
        Call::Irecv { peer, request } => (Op::Irecv, message(PartKind::Recv, peer, Some(request))),
        Call::Isend { peer, request } => (Op::Isend, message(PartKind::Send, peer, Some(request))),
        Call::Recv { peer } => (Op::Recv, message(PartKind::Recv, peer, None)),
        Call::Send { peer } => (Op::Send, message(PartKind::Send, peer, None)),
        Call::Wait { requests } => {
            parts.extend(requests.map(Part::complete));
            return Op::Wait;
        }
        Call::Test { requests } => {
            parts.extend(requests.map(Part::complete));
            return Op::Test;
        }
        Call::Pause => return Op::Compute,
        Call::Allreduce => {
            let Calls::Allreduce(comm) = phase.calls else { unreachable!("it came from there") };
            let part = Part::new(PartKind::Collective(Collective::Allreduce));
            (Op::Collective(Collective::Allreduce), Part { comm, bytes, ..part })
        }
    };
    parts.push(part);
    op
}

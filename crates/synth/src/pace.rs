//! Plays a job in real time, and saves its ranks as the recorder's agents would.
//!
//! Each rank ends a chunk every [`RankReport::EVERY`] of the job's time, with a report on where it
//! is. Chunks are made ahead of the clock and held until their time has come.
//! The events are those of the same job at once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;

use ripplecast_trace::{
    Chunk, ChunkSink, CommId, Counter, Doing, Event, Nanos, Need, Op, Part, PartKind,
    RankDeclaration, RankId, RankReport, RankWriter, RegionKey, SinkError, TraceHeader, WriteError,
};

/// Real time, and the way to the cluster.
pub trait JobClock: Sync {
    /// Looks for an earlier play of this job, whose reports began with this chunk, to go on in its time.
    fn resume(&self, _rank: RankId, _chunk: u32) -> Result<(), SinkError> {
        Ok(())
    }
    /// The time of day at which a job began whose own clock now reads `now`.
    fn epoch(&self, now: Nanos) -> Nanos;
    /// Returns once so much time has passed since its first call.
    fn wait_until(&self, elapsed: Nanos);
    /// Sends all that the sink has been given.
    fn send(&self) -> Result<(), SinkError>;
}

#[derive(Clone, Copy)]
pub struct Pace<'a> {
    /// The steps in this last stretch of the job are paced, not counting stalls.
    pub last: Nanos,
    pub clock: &'a dyn JobClock,
}

impl Pace<'_> {
    pub const WHOLE_JOB: Nanos = Nanos(i64::MAX);
}

/// Hands the ranks' chunks on as their time comes.
pub(crate) struct Player<'a> {
    clock: &'a dyn JobClock,
    sink: &'a dyn ChunkSink,
    start: Nanos,
    /// The time of day at which the job would have begun.
    pub epoch: Nanos,
    next_save: Nanos,
}

impl<'a> Player<'a> {
    /// The job's time is `start` now.
    pub fn start(pace: Pace<'a>, sink: &'a dyn ChunkSink, start: Nanos) -> Result<Self, SinkError> {
        pace.clock.send()?;
        pace.clock.wait_until(Nanos::ZERO);
        Ok(Self {
            clock: pace.clock,
            sink,
            start,
            epoch: pace.clock.epoch(start),
            next_save: RankReport::next_after(start),
        })
    }

    /// Plays the job up to `time`, which every rank must have reached unless it has ended.
    pub fn play(&mut self, agents: &[&Agent], time: Nanos) -> Result<(), SinkError> {
        loop {
            let until = self.next_save.min(time);
            self.clock.wait_until(until - self.start);
            agents.iter().try_for_each(|agent| agent.held.release(until, self.sink))?;
            if self.next_save >= time {
                return Ok(());
            }
            self.clock.send()?;
            self.next_save = RankReport::next_after(until);
        }
    }
}

/// A rank's chunks, each with the time at which it ended.
#[derive(Default)]
struct Held {
    now: Nanos,
    chunks: Mutex<VecDeque<(Nanos, Chunk)>>,
}

impl Held {
    fn release(&self, until: Nanos, sink: &dyn ChunkSink) -> Result<(), SinkError> {
        let mut chunks = self.chunks.lock().expect("no holder panics");
        while let Some((_, chunk)) = chunks.pop_front_if(|(ended, _)| *ended <= until) {
            sink.chunk(chunk)?;
        }
        Ok(())
    }
}

impl ChunkSink for Held {
    fn begin(&self, _: &TraceHeader) -> Result<(), SinkError> {
        Ok(())
    }

    fn chunk(&self, chunk: Chunk) -> Result<(), SinkError> {
        self.chunks.lock().expect("no holder panics").push_back((self.now, chunk));
        Ok(())
    }

    fn declare(&self, _: RankDeclaration) -> Result<(), SinkError> {
        unreachable!("ranks are declared once the job has been played")
    }
}

/// Follows one rank's events, to report where it is.
pub(crate) struct Agent {
    rank: RankId,
    /// Reports have the time of day, so that their age can be told.
    epoch: Nanos,
    held: Held,
    next_save: Nanos,
    /// Since the first paced step, which is the same for all ranks.
    counts: BTreeMap<Counter, u64>,
    requests: BTreeMap<u64, Need>,
    /// The last call, and when it ended.
    left: (&'static str, Nanos),
    /// By whether it was a call, that or the last call, and the region.
    longest_at: BTreeMap<(bool, &'static str, RegionKey), Nanos>,
}

fn call_name(op: Op) -> &'static str {
    match op {
        Op::Irecv => "MPI_Irecv",
        Op::Isend => "MPI_Isend",
        Op::Recv => "MPI_Recv",
        Op::Send => "MPI_Send",
        Op::Wait => "MPI_Waitall",
        Op::Test => "MPI_Testall",
        _ => "MPI_Allreduce",
    }
}

impl Agent {
    pub fn new(rank: RankId, epoch: Nanos, now: Nanos) -> Self {
        Self {
            rank,
            epoch,
            held: Held::default(),
            next_save: RankReport::next_after(now),
            counts: BTreeMap::from([(Counter::Collectives(CommId::WORLD), 0)]),
            requests: BTreeMap::new(),
            left: ("", now),
            longest_at: BTreeMap::new(),
        }
    }

    /// Counts what a part posts, and gives what its call cannot end without.
    fn post(&mut self, part: &Part) -> Option<Need> {
        let (lane, peer) = (Counter::lane(part.comm, part.tag), part.peer);
        let (own, counter) = match part.kind {
            PartKind::Send => (Counter::Sends(peer, lane), Counter::Receives(self.rank, lane)),
            PartKind::Recv => (Counter::Receives(peer, lane), Counter::Sends(self.rank, lane)),
            PartKind::Complete => return self.requests.remove(&part.request?),
            _ => (Counter::Collectives(part.comm), Counter::Collectives(part.comm)),
        };
        let count = *self.counts.entry(own).and_modify(|count| *count += 1).or_insert(1);
        let (rank, tag) = (own != counter).then_some((peer, part.tag)).unzip();
        let need = Need { rank, counter, count, is_certain: part.kind != PartKind::Send, tag };
        let Some(request) = part.request else { return Some(need) };
        self.requests.insert(request, need);
        None
    }

    /// Writes `event`, after the reports that fall within it. `region` is the path of its region.
    pub fn write(
        &mut self,
        writer: &mut RankWriter,
        event: Event<'_>,
        region: &str,
    ) -> Result<(), WriteError> {
        let is_call = event.op != Op::Compute;
        let (call, since) = if is_call { (call_name(event.op), event.start) } else { self.left };
        let (place, is_reported) = ((is_call, call, event.region), self.next_save < event.end);
        let needs = event.parts.iter().filter_map(|part| self.post(part));
        let needs = Vec::from_iter(needs.filter(|_| is_reported));
        while self.next_save < event.end {
            let at = self.next_save;
            (self.held.now, self.next_save) = (at, RankReport::next_after(at));
            let is_settled = at - since >= RankReport::SETTLED;
            let is_told =
                |counter: &Counter| is_settled || matches!(counter, Counter::Collectives(_));
            writer.report(RankReport {
                next_by: Some(self.next_save + RankReport::EVERY),
                step: event.step,
                doing: if is_call { Doing::InCall } else { Doing::OutsideMpi },
                lasted: at - since,
                call: call.into(),
                region: region.into(),
                longest_here: self.longest_at.get(&place).copied(),
                longest: self.longest_at.values().copied().max().unwrap_or_default(),
                needs: if is_settled { needs.clone() } else { Vec::new() },
                counts: self.counts.clone().into_iter().filter(|it| is_told(&it.0)).collect(),
                epoch: self.epoch,
                ..RankReport::new(at)
            });
            writer.flush(&self.held)?;
        }
        let longest = self.longest_at.entry(place).or_default();
        *longest = (*longest).max(event.end - since);
        if is_call {
            self.left = (call, event.end);
        }
        self.held.now = event.end;
        writer.push(event, &self.held)
    }

    pub fn flush(&self, writer: &mut RankWriter) -> Result<(), SinkError> {
        writer.flush(&self.held)
    }

    /// Reports that the rank has reached `MPI_Finalize`.
    pub fn end(&self, writer: &mut RankWriter) -> Result<(), SinkError> {
        let counts = self.counts.clone().into_iter().collect();
        writer.report(RankReport {
            doing: Doing::Finalized,
            counts,
            epoch: self.epoch,
            ..RankReport::new(self.held.now)
        });
        writer.flush(&self.held)
    }
}

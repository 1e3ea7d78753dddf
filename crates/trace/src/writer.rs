//! Turns one rank's events into chunks.
//!
//! Where a chunk ends depends on the events alone, unless the caller ends it with `flush`.

use rustc_hash::FxHashSet;

use crate::open::OpenChunk;
use crate::{
    Chunk, ChunkHash, ChunkSink, ClockSample, Event, MAX_TIME, Nanos, Notes, OffCpu, Op, Part,
    PartKind, RankDeclaration, RankHasher, RankId, RegionKey, SinkError,
};

const CHUNK_EVENTS: usize = 8192;
/// A chunk whose events hardly repeat ends early, so that it stays well within its size limit.
const CHUNK_PARTS: usize = 16_384;
const CHUNK_NOTE_BYTES: usize = 256 << 10;

#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    #[error("rank {rank} has an event from {start} to {end} ns, after one that ended at {last} ns")]
    Order { rank: RankId, start: Nanos, end: Nanos, last: Nanos },
    #[error("rank {rank} has an event from {start} to {end} ns, and the limit is ±{MAX_TIME} ns")]
    Range { rank: RankId, start: Nanos, end: Nanos },
    #[error(transparent)]
    Sink(#[from] SinkError),
}

/// The open chunk of one rank.
#[derive(Debug)]
pub struct RankWriter {
    rank: RankId,
    open: OpenChunk,
    notes: Notes,
    /// Roughly what `notes` will take in the chunk.
    note_bytes: usize,
    regions: FxHashSet<RegionKey>,
    last_end: Nanos,
    closed_events: u64,
    chunks: u32,
    hasher: RankHasher,
}

impl RankWriter {
    pub fn new(rank: RankId, host: &str) -> Self {
        Self {
            rank,
            open: OpenChunk::default(),
            notes: Notes { host: Some(host.to_owned()), ..Notes::default() },
            note_bytes: 0,
            regions: FxHashSet::default(),
            last_end: Nanos(-MAX_TIME.0),
            closed_events: 0,
            chunks: 0,
            hasher: RankHasher::default(),
        }
    }

    /// Names a region before its first use on this rank.
    pub fn region(&mut self, path: &str) -> RegionKey {
        let key = RegionKey::of(path);
        if key != RegionKey::NONE && self.regions.insert(key) {
            self.notes.regions.push(path.to_owned());
            self.note_bytes += path.len();
        }
        key
    }

    pub fn clock_sample(&mut self, sample: ClockSample) {
        self.notes.clock.push(sample);
        self.note_bytes += size_of::<ClockSample>();
    }

    /// Adds to a named counter of the trace's health report.
    pub fn count(&mut self, name: &str, amount: u64) {
        let counters = &mut self.notes.counters;
        match counters.iter_mut().find(|(known, _)| known == name) {
            Some((_, total)) => *total = total.saturating_add(amount),
            None => counters.push((name.to_owned(), amount)),
        }
    }

    /// Appends an event, and hands `sink` the chunk if that fills it.
    #[inline]
    pub fn push(&mut self, event: Event<'_>, sink: &dyn ChunkSink) -> Result<(), WriteError> {
        if event.start < self.last_end || event.end < event.start || MAX_TIME < event.end {
            return Err(self.refusal(event.start, event.end));
        }
        self.last_end = event.end;
        self.open.push(&event);
        if self.open.events() >= CHUNK_EVENTS
            || self.open.parts() >= CHUNK_PARTS
            || self.note_bytes >= CHUNK_NOTE_BYTES
        {
            self.flush(sink)?;
        }
        Ok(())
    }

    /// Says that the rank was not running for `lost` of the call that was just pushed, `call`.
    pub fn off_cpu(
        &mut self,
        call: &Event<'_>,
        reason: OffCpu,
        lost: Nanos,
        sink: &dyn ChunkSink,
    ) -> Result<(), WriteError> {
        let parts = &[Part { bytes: lost.0.max(0) as u64, ..Part::new(PartKind::OffCpu(reason)) }];
        let mark = Event { op: Op::OffCpu(reason), parts, start: call.end, ..*call };
        self.push(mark, sink)?;
        self.push(Event { op: Op::Resume, parts: &[], ..mark }, sink)
    }

    #[cold]
    fn refusal(&self, start: Nanos, end: Nanos) -> WriteError {
        let Self { rank, last_end: last, .. } = *self;
        if start.0 < -MAX_TIME.0 || MAX_TIME < end {
            return WriteError::Range { rank, start, end };
        }
        WriteError::Order { rank, start, end, last }
    }

    /// Ends the open chunk, if it holds anything, and frees its memory.
    pub fn flush(&mut self, sink: &dyn ChunkSink) -> Result<(), SinkError> {
        if self.open.events() == 0 && self.notes == Notes::default() {
            return Ok(());
        }
        let (open, notes) = (std::mem::take(&mut self.open), std::mem::take(&mut self.notes));
        let (rank, number, first_event) = (self.rank, self.chunks, self.closed_events);
        // Counted first, so that a rank that carries on after an error can never be sealed.
        self.closed_events += open.events() as u64;
        self.chunks += 1;
        self.note_bytes = 0;
        let bytes = open.encode(&notes, first_event);
        let bytes = bytes.map_err(|error| SinkError(format!("on rank {rank}, {error}")))?;
        self.hasher.push(ChunkHash::of(&bytes));
        sink.chunk(Chunk { rank, number, bytes })
    }

    /// Ends the rank and declares it.
    pub fn finish(mut self, sink: &dyn ChunkSink) -> Result<(), SinkError> {
        self.flush(sink)?;
        let (rank, chunks, events) = (self.rank, self.chunks, self.closed_events);
        sink.declare(RankDeclaration { rank, chunks, events, hash: self.hasher.hash() })
    }
}

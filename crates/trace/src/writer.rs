//! Turns one rank's events into chunks.
//!
//! Where a chunk ends depends on the events alone, unless the caller ends it with `flush`.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;

use crate::inside::Inside;
use crate::open::OpenChunk;
use crate::{
    CallPath, Chunk, ChunkHash, ChunkSink, ClockSample, Event, MAX_TIME, Measure, Nanos, Notes,
    OffCpu, Op, Part, PartKind, RankDeclaration, RankHasher, RankId, RankReport, RegionKey,
    SinkError, Step,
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
    counted: u64,
    hasher: RankHasher,
    /// The hashes of the last chunks, from the first that is reserved and not yet filled.
    unhashed: VecDeque<Option<ChunkHash>>,
}

/// A chunk of one instant's posts, which are not known yet.
#[derive(Debug)]
pub struct Reserved {
    rank: RankId,
    number: u32,
    event: u64,
    step: Step,
    at: Nanos,
}

impl Reserved {
    /// The chunk, if those posts are `parts`.
    pub fn chunk(&self, parts: &[Part]) -> Result<Chunk, SinkError> {
        let Self { rank, number, event, step, at } = *self;
        let (mut open, region) = (OpenChunk::default(), RegionKey::NONE);
        open.push(&Event { op: Op::Start, region, parts, step, start: at, end: at });
        encode(open, &Notes::default(), rank, number, event)
    }
}

fn encode(
    open: OpenChunk,
    notes: &Notes,
    rank: RankId,
    number: u32,
    first_event: u64,
) -> Result<Chunk, SinkError> {
    let bytes = open.encode(notes, first_event);
    let bytes = bytes.map_err(|error| SinkError(format!("on rank {rank}, {error}")))?;
    Ok(Chunk { rank, number, bytes })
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
            counted: 0,
            hasher: RankHasher::default(),
            unhashed: VecDeque::new(),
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

    /// Goes with the next chunk, in place of any earlier one.
    pub fn report(&mut self, report: RankReport) {
        self.notes.report = Some(Box::new(report));
    }

    /// Goes with the next chunk.
    pub fn note_inside(&mut self, inside: Inside) {
        if inside != Inside::default() {
            self.note_bytes += inside.bytes();
            self.notes.inside.get_or_insert_default().append(inside);
        }
    }

    /// How many chunks have ended.
    #[inline]
    pub fn chunks(&self) -> u32 {
        self.chunks
    }

    /// The numbers of the events in the open chunk.
    pub fn open_events(&self) -> std::ops::Range<u64> {
        self.closed_events..self.closed_events + self.open.events() as u64
    }

    /// Gives the path of the next event, or of one in the open chunk after all that have a path.
    pub fn list_path(&mut self, event: u64, path: CallPath) {
        self.note_bytes += path.text_bytes();
        self.notes.paths.push(((event - self.closed_events) as u32, path));
    }

    /// For the next event.
    pub fn measure(&mut self, measure: Measure) {
        self.note_bytes += if let Measure::Sampled(path) = &measure {
            path.text_bytes()
        } else {
            size_of::<Measure>()
        };
        self.notes.measures.push((self.open.events() as u32, measure));
    }

    /// Adds to a named counter of the trace's health report.
    pub fn count(&mut self, name: &str, amount: u64) {
        self.counted += 1;
        let counters = &mut self.notes.counters;
        match counters.iter_mut().find(|(known, _)| known == name) {
            Some((_, total)) => *total = total.saturating_add(amount),
            None => counters.push((name.to_owned(), amount)),
        }
    }

    /// How often [`Self::count`] has been called.
    pub fn counted(&self) -> u64 {
        self.counted
    }

    /// The open chunk's numbers for the shapes of its events, from that `event` on.
    pub fn shapes_from(&self, event: u64) -> &[u16] {
        &self.open.sequence()[(event - self.closed_events) as usize..]
    }

    /// Whether `event` has the shape with that number in the open chunk.
    #[inline(always)]
    pub fn is_shape_of(&self, shape: u16, event: &Event<'_>) -> bool {
        self.open.is_shape_of(shape, event)
    }

    /// Appends events with no gaps, given their shapes in the open chunk and their lengths in ns, up to `end`.
    /// If they would fill the chunk, it appends none and returns false.
    #[inline(always)]
    pub fn repeat(
        &mut self,
        (shapes, lengths_ns): (&[u16], &[u32]),
        step: Step,
        end: Nanos,
    ) -> bool {
        debug_assert_eq!(
            end - self.last_end,
            Nanos(lengths_ns.iter().map(|&ns| i64::from(ns)).sum())
        );
        let fits = self.open.events() + shapes.len() < CHUNK_EVENTS
            && self.note_bytes < CHUNK_NOTE_BYTES
            && end <= MAX_TIME;
        if fits {
            self.open.repeat(shapes, lengths_ns, step, end);
            self.last_end = end;
        }
        fits
    }

    /// Appends an event, and hands `sink` the chunk if that fills it.
    #[inline(always)]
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
        self.unhashed.push_back(None);
        sink.note(&notes);
        self.close(encode(open, &notes, rank, number, first_event)?, sink)
    }

    /// Keeps the place of one event at `at`. It has to be filled before the rank ends.
    pub fn reserve(
        &mut self,
        step: Step,
        at: Nanos,
        sink: &dyn ChunkSink,
    ) -> Result<Reserved, WriteError> {
        if at < self.last_end || MAX_TIME < at {
            return Err(self.refusal(at, at));
        }
        self.flush(sink)?;
        let (rank, number, event) = (self.rank, self.chunks, self.closed_events);
        (self.chunks, self.closed_events, self.last_end) = (number + 1, event + 1, at);
        self.unhashed.push_back(None);
        Ok(Reserved { rank, number, event, step, at })
    }

    pub fn fill(
        &mut self,
        place: Reserved,
        parts: &[Part],
        sink: &dyn ChunkSink,
    ) -> Result<(), SinkError> {
        self.close(place.chunk(parts)?, sink)
    }

    fn close(&mut self, chunk: Chunk, sink: &dyn ChunkSink) -> Result<(), SinkError> {
        let place = self.unhashed.len() - (self.chunks - chunk.number) as usize;
        self.unhashed[place] = Some(ChunkHash::of(&chunk.bytes));
        while let Some(hash) = self.unhashed.pop_front_if(|hash| hash.is_some()).flatten() {
            self.hasher.push(hash);
        }
        sink.chunk(chunk)
    }

    /// Ends the rank and declares it.
    pub fn finish(mut self, sink: &dyn ChunkSink) -> Result<(), SinkError> {
        self.flush(sink)?;
        let (rank, chunks, events) = (self.rank, self.chunks, self.closed_events);
        sink.declare(RankDeclaration { rank, chunks, events, hash: self.hasher.hash() })
    }
}

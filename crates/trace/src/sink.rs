//! Where chunks go: an uploader, a spool, or memory.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Chunk, ChunkBody, MAX_RANKS, Nanos, Notes, RankDeclaration, RankId, RankWriter};

/// What every client that uploads a part of a trace says about the whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TraceHeader {
    pub ranks: u32,
    /// Where the trace came from, for people: "OTF2 archive by Score-P 7.1".
    pub source: String,
    /// Whether a trace with missing ranks or a cut-off end is trimmed instead of refused.
    pub partial: bool,
    /// The number of the first step, when the trace marks none and they have to be found.
    pub first_step: Option<u32>,
}

impl TraceHeader {
    /// What stands before a recording's identity in `source`, since release 0.4.
    pub const BEFORE_IDENTITY: &str = ", recording ";
    /// How `source` begins for an event table.
    pub const TABLE: &str = "event table";

    /// Whether the recorder of 0.4 or later made it. Then a compute block with no absence is known
    /// to have run.
    pub fn is_recording(&self) -> bool {
        self.source.starts_with("recorded under ") && self.source.contains(Self::BEFORE_IDENTITY)
    }

    /// What all traces of one recorded launch have in common, also those that follow a gap.
    pub fn launch(&self) -> Option<&str> {
        self.source.rsplit_once(Self::BEFORE_IDENTITY)?.1.split(',').next()
    }

    /// Whether it came from an event table, which may be an export of another trace.
    pub fn is_table(&self) -> bool {
        self.source.starts_with(Self::TABLE)
    }

    /// What is wrong with it. Work on a trace grows with its ranks, even if none has a chunk.
    pub fn check(&self) -> Result<(), String> {
        if (1..=MAX_RANKS).contains(&self.ranks) {
            return Ok(());
        }
        Err(format!("a trace has 1 to {MAX_RANKS} ranks, and this one says {}", self.ranks))
    }
}

/// A sink's reason for taking no more, worded for the user.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct SinkError(pub String);

/// Takes a trace from any number of threads. A call may block while the sink is full.
pub trait ChunkSink: Sync {
    /// Comes once, before any chunk.
    fn begin(&self, header: &TraceHeader) -> Result<(), SinkError>;
    /// The same, but it may go on with a trace that has an `earlier` header. It must then be given every chunk,
    /// and refuse any that differs from the one that it has.
    fn begin_or_resume(
        &self,
        header: &TraceHeader,
        _earlier: &TraceHeader,
    ) -> Result<(), SinkError> {
        self.begin(header)
    }
    fn chunk(&self, chunk: Chunk) -> Result<(), SinkError>;
    /// Comes before a chunk that a [`RankWriter`] has made, with its notes.
    fn note(&self, _: &Notes) {}
    /// Comes after the rank's last chunk.
    fn declare(&self, declaration: RankDeclaration) -> Result<(), SinkError>;
}

/// A small trace held in memory, for tests and tools.
#[derive(Debug, Default)]
pub struct MemoryTrace {
    header: Mutex<TraceHeader>,
    chunks: Mutex<BTreeMap<(RankId, u32), Chunk>>,
    declarations: Mutex<BTreeMap<RankId, RankDeclaration>>,
}

impl MemoryTrace {
    pub fn header(&self) -> TraceHeader {
        self.header.lock().clone()
    }

    /// One rank's chunks, in order.
    pub fn chunks(&self, rank: RankId) -> Vec<Chunk> {
        let chunks = self.chunks.lock();
        chunks.range((rank, 0)..=(rank, u32::MAX)).map(|(_, chunk)| chunk.clone()).collect()
    }

    pub fn declarations(&self) -> Vec<RankDeclaration> {
        self.declarations.lock().values().copied().collect()
    }

    /// The same whole trace as an agent would write it that saves once in each `period` of the job.
    ///
    /// # Panics
    /// If no [`RankWriter`] could have written it.
    #[must_use]
    pub fn saved_every(&self, period: Nanos) -> Self {
        let saved = Self { header: self.header().into(), ..Self::default() };
        for rank in (0..self.header().ranks).map(RankId) {
            let decode = |chunk: Chunk| ChunkBody::decode(&chunk.bytes).expect("a chunk decodes");
            let bodies = Vec::from_iter(self.chunks(rank).into_iter().map(decode));
            let host = bodies.iter().find_map(|body| body.notes.host.as_deref());
            let (mut writer, mut turn) = (RankWriter::new(rank, host.unwrap_or("0")), None);
            for body in &bodies {
                body.notes.regions.iter().for_each(|path| _ = writer.region(path));
                body.notes.clock.iter().for_each(|&sample| writer.clock_sample(sample));
                body.notes.counters.iter().for_each(|(name, amount)| writer.count(name, *amount));
                for event in body.events() {
                    let now = event.end.0.div_euclid(period.0);
                    if turn.replace(now).is_some_and(|before| before < now) {
                        writer.flush(&saved).expect("memory takes any chunk");
                    }
                    writer.push(event, &saved).expect("its events are in order");
                }
            }
            writer.finish(&saved).expect("memory takes any chunk");
        }
        saved
    }
}

impl ChunkSink for MemoryTrace {
    fn begin(&self, header: &TraceHeader) -> Result<(), SinkError> {
        header.clone_into(&mut self.header.lock());
        Ok(())
    }

    fn chunk(&self, chunk: Chunk) -> Result<(), SinkError> {
        self.chunks.lock().insert((chunk.rank, chunk.number), chunk);
        Ok(())
    }

    fn declare(&self, declaration: RankDeclaration) -> Result<(), SinkError> {
        self.declarations.lock().insert(declaration.rank, declaration);
        Ok(())
    }
}

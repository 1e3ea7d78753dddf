//! A chunk: a run of one rank's events, named by the hash of its bytes.
//!
//! The same events always give the same bytes, so that sending a trace again changes nothing.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::inside::Inside;
use crate::open::OpenChunk;
use crate::{
    CallPath, DecodeError, Event, MAX_CHUNK_EVENTS, MAX_TIME, Measure, Nanos, RankId, RankReport,
    Shape, Step, codec, setup,
};

/// The BLAKE3 hash of a chunk's bytes, or of a rank's chunk hashes in order, cut to 128 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkHash(pub [u8; 16]);

impl ChunkHash {
    pub fn of(bytes: &[u8]) -> Self {
        Self::cut(&blake3::hash(bytes))
    }

    fn cut(hash: &blake3::Hash) -> Self {
        Self(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

impl std::fmt::Display for ChunkHash {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl std::str::FromStr for ChunkHash {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32);
        number.map(|it| Self(it.to_be_bytes())).ok_or("a hash has 32 hexadecimal digits")
    }
}

/// Folds a rank's chunk hashes, in order, into the hash that it declares.
#[derive(Clone, Debug)]
pub struct RankHasher(ChunkHash);

impl Default for RankHasher {
    fn default() -> Self {
        Self(ChunkHash([0; 16]))
    }
}

impl RankHasher {
    /// Goes on from the hash of some first chunks.
    pub fn after(hash: ChunkHash) -> Self {
        Self(hash)
    }

    pub fn push(&mut self, chunk: ChunkHash) {
        self.0 =
            ChunkHash::cut(&blake3::Hasher::new().update(&self.0.0).update(&chunk.0).finalize());
    }

    pub fn hash(&self) -> ChunkHash {
        self.0
    }
}

/// An encoded chunk under its key within a trace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub rank: RankId,
    /// Counts from 0 within the rank.
    pub number: u32,
    pub bytes: Bytes,
}

/// A rank's last word: how many chunks it wrote, and their [`RankHasher`] hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankDeclaration {
    pub rank: RankId,
    pub chunks: u32,
    pub events: u64,
    pub hash: ChunkHash,
}

/// At `local` on the rank's clock, the job's reference clock read `local + offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockSample {
    pub local: Nanos,
    pub offset: Nanos,
}

impl ClockSample {
    /// The `local` of one that is only its host's time of day. It lies 30 days before the host's start,
    /// so that it has little weight with releases that take it for a comparison.
    pub const FALLBACK: Nanos = Nanos(-30 * 86_400 * 1_000_000_000);

    /// Leaves a rank's samples in order and each once. A fallback stays only if there is no other.
    pub fn sort(samples: &mut Vec<Self>) {
        samples.sort_by_key(|sample| sample.local);
        samples.dedup_by_key(|sample| sample.local);
        if samples.len() > 1 {
            samples.retain(|sample| sample.local != Self::FALLBACK);
        }
    }
}

/// What a rank has learnt about itself since its previous chunk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    /// The rank's host, in its first chunk. If every host is a number, those are the node numbers.
    pub host: Option<String>,
    /// Paths of the regions that the rank uses for the first time.
    pub regions: Vec<String>,
    /// Clock comparisons that the events' times do not yet reflect.
    pub clock: Vec<ClockSample>,
    /// Amounts to add to named counters of the health report.
    pub counters: Vec<(String, u64)>,
    /// What the rank was doing when the chunk was saved. The codec writes it ahead of the rest.
    #[serde(skip)]
    pub report: Option<Box<RankReport>>,
    /// For some events, by ascending index. The codec writes these ahead too.
    #[serde(skip)]
    pub paths: Vec<(u32, CallPath)>,
    #[serde(skip)]
    pub measures: Vec<(u32, Measure)>,
    #[serde(skip)]
    pub inside: Option<Box<Inside>>,
}

impl Notes {
    /// Takes over what holds beyond the chunk of `earlier`: names, and how the rank is set up.
    pub fn inherit(&mut self, earlier: &Self) {
        const LASTING: [&str; 4] = [
            setup::PROGRESS_THREAD,
            setup::NO_SHARED_MEMORY,
            setup::REORDERED_WORLD,
            setup::KEPT_RANKS,
        ];
        self.host = self.host.take().or_else(|| earlier.host.clone());
        self.regions.extend_from_slice(&earlier.regions);
        for counter in earlier.counters.iter().filter(|it| LASTING.contains(&it.0.as_str())) {
            if !self.counters.contains(counter) {
                self.counters.push(counter.clone());
            }
        }
    }
}

/// A decoded chunk, in columns of one entry per event.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkBody {
    pub notes: Notes,
    /// The number, within the rank, of the first event.
    pub first_event: u64,
    pub shapes: Vec<Shape>,
    /// Indices into `shapes`.
    pub shape: Vec<u32>,
    pub step: Vec<Step>,
    pub start: Vec<Nanos>,
    pub end: Vec<Nanos>,
}

impl ChunkBody {
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut body = Self::default();
        body.decode_from(bytes).map(|()| body)
    }

    /// Becomes the chunk in `bytes`, reusing its columns' memory. After an error it is empty.
    pub fn decode_from(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        codec::decode(bytes, self).inspect_err(|_| *self = Self::default())
    }

    /// Encodes the events afresh, as a [`RankWriter`](crate::RankWriter) would.
    ///
    /// # Panics
    /// If the times are out of order or out of range, or the chunk is over a limit.
    pub fn encode(&self) -> Bytes {
        assert!(self.len() <= MAX_CHUNK_EVENTS, "a chunk has at most {MAX_CHUNK_EVENTS} events");
        let (mut open, mut last_end) = (OpenChunk::default(), Nanos(-MAX_TIME.0));
        for event in self.events() {
            assert!([last_end, event.start, event.end, MAX_TIME].is_sorted(), "{event:?} is amiss");
            last_end = event.end;
            open.push(&event);
        }
        open.encode(&self.notes, self.first_event).unwrap_or_else(|error| panic!("{error}"))
    }

    pub fn len(&self) -> usize {
        self.shape.len()
    }

    pub fn is_empty(&self) -> bool {
        self.shape.is_empty()
    }

    #[inline]
    pub fn event(&self, index: usize) -> Event<'_> {
        let Shape { op, region, parts } = &self.shapes[self.shape[index] as usize];
        let (step, start, end) = (self.step[index], self.start[index], self.end[index]);
        Event { op: *op, region: *region, parts, step, start, end }
    }

    #[inline]
    pub fn events(&self) -> impl ExactSizeIterator<Item = Event<'_>> {
        (0..self.len()).map(|index| self.event(index))
    }
}

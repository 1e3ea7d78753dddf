//! Which chunks a sealed trace's ranks have, as far as a reader has needed to know.

use std::sync::Arc;

use parking_lot::Mutex;
use ripplecast_trace::RankId;

use crate::inventory::Sightings;
use crate::prefix::{Anchor, RankPrefix};
use crate::record::{GROUP_RANKS, Id, Key, Only};
use crate::{RankManifest, StoreError, manifest};

/// A rank's chunks from an anchor to its end.
#[derive(Clone)]
pub(crate) struct Tail {
    first: Anchor,
    /// With only those chunks.
    pub manifest: Arc<RankManifest>,
}

impl Tail {
    /// Each with its number and its size.
    pub fn ids(&self, numbers: std::ops::Range<u32>) -> impl Iterator<Item = (u32, Id, usize)> {
        let skipped = numbers.start.saturating_sub(self.first.chunks) as usize;
        numbers.zip(self.manifest.chunks.iter().skip(skipped)).map(|(number, chunk)| {
            let key = Key::Chunk { rank: self.manifest.rank, number };
            (number, Id { key, hash: chunk.hash }, chunk.bytes as usize)
        })
    }

    pub fn anchor(&self, most: u32) -> Anchor {
        let chunks = &self.manifest.chunks;
        self.first.after(&chunks[..chunks.len().min((most - self.first.chunks) as usize)])
    }

    pub fn chunks(&self) -> u32 {
        self.first.chunks + self.manifest.chunks.len() as u32
    }
}

/// One group's manifest. A prefix's knows no chunks at first.
pub(crate) struct Listing {
    pub prefixes: Vec<RankPrefix>,
    tails: Mutex<Vec<Tail>>,
}

impl Listing {
    pub fn decode(bytes: &[u8]) -> Result<Self, StoreError> {
        let Some(prefixes) = manifest::decode_prefix(bytes) else {
            let whole = |manifest| Tail { first: Anchor::default(), manifest };
            let tails = manifest::decode(bytes)?.into_iter().map(whole);
            return Ok(Self { prefixes: Vec::new(), tails: Mutex::new(tails.collect()) });
        };
        let empty =
            |own: &RankPrefix| Tail { first: own.end(), manifest: own.outline.clone().into() };
        Ok(Self { tails: Mutex::new(prefixes.iter().map(empty).collect()), prefixes })
    }

    /// If it is known from that chunk on.
    pub fn tail(&self, rank: RankId, from: u32) -> Option<Tail> {
        let tails = self.tails.lock();
        tails.get((rank.0 % GROUP_RANKS) as usize).filter(|tail| tail.first.chunks <= from).cloned()
    }

    /// What must be listed to know some ranks from a chunk on.
    pub fn wants(&self, from: u32, is_wanted: impl Fn(RankId) -> bool) -> Only {
        let first = |own: &RankPrefix| (own.outline.rank, own.anchor_before(from).chunks);
        Only::From(self.prefixes.iter().map(first).filter(|it| is_wanted(it.0)).collect())
    }

    /// How many chunks that lists, for all ranks.
    pub fn chunks_to_learn(&self, from: u32) -> u64 {
        let chunks = |own: &RankPrefix| own.end().chunks - own.anchor_before(from).chunks;
        self.prefixes.iter().map(chunks).map(u64::from).sum()
    }

    pub fn learn(&self, from: u32, seen: &Sightings) {
        for (own, tail) in self.prefixes.iter().zip(&mut *self.tails.lock()) {
            let first = own.anchor_before(from);
            if first.chunks < tail.first.chunks
                && let Some(chunks) = own.find(first, seen)
            {
                *tail = Tail { first, manifest: Arc::new(RankManifest { chunks, ..own.outline }) };
            }
        }
    }
}

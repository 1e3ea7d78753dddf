//! The unit of storage, a record, and the unit of placement, a group.
//!
//! A group is a set of records that only grows, and a record's id includes the hash of its bytes.
//! So copies of a group never disagree: each can only lack something, and their union is right.

use bytes::Bytes;
use ripplecast_net::Payload;
use ripplecast_trace::{ChunkHash, RankId};
use serde::{Deserialize, Serialize};

use crate::{Owner, StoreError};

/// How many consecutive ranks are stored together.
pub const GROUP_RANKS: u32 = 16;
pub(crate) const BLOB_GROUPS: u8 = 64;
/// The size that transfers between servers aim for.
pub(crate) const BATCH_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Key {
    Chunk {
        rank: RankId,
        number: u32,
    },
    Declaration {
        rank: RankId,
    },
    Manifest {
        group: u32,
    },
    Blob,
    /// Lists the chunks and declarations that an upload or a seal chose in this term.
    Vote {
        group: u32,
        term: u64,
    },
}

/// Which of a group's records are listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Only {
    /// Those of one key, or else all.
    Key(Option<Key>),
    /// These ranks' declarations, and their chunks from these numbers on.
    From(Vec<(RankId, u32)>),
    /// So many of each rank's last chunks.
    Last(u32),
}

impl From<Option<Key>> for Only {
    fn from(key: Option<Key>) -> Self {
        Self::Key(key)
    }
}

impl Key {
    /// None for a blob, whose hash decides.
    pub fn group(self) -> Option<u32> {
        match self {
            Self::Chunk { rank, .. } | Self::Declaration { rank } => Some(rank.0 / GROUP_RANKS),
            Self::Manifest { group } | Self::Vote { group, .. } => Some(group),
            Self::Blob => None,
        }
    }

    /// The error for a second variant, if this key admits only one.
    pub fn conflict(self) -> Option<StoreError> {
        match self {
            Self::Chunk { rank, number } => {
                Some(StoreError::Conflict { rank, number: Some(number) })
            }
            Self::Declaration { rank } => Some(StoreError::Conflict { rank, number: None }),
            Self::Manifest { .. } | Self::Blob | Self::Vote { .. } => None,
        }
    }
}

/// A record's name within its owner. Ids with one key are that key's variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Id {
    pub key: Key,
    pub hash: ChunkHash,
}

impl Id {
    pub const ALL: std::ops::RangeInclusive<Self> = {
        let first = Key::Chunk { rank: RankId(0), number: 0 };
        let last = Key::Vote { group: u32::MAX, term: u64::MAX };
        Self { key: first, hash: ChunkHash([0; 16]) }..=Self {
            key: last,
            hash: ChunkHash([u8::MAX; 16]),
        }
    };

    pub fn group(self) -> u32 {
        self.key.group().unwrap_or((self.hash.0[0] % BLOB_GROUPS).into())
    }

    pub fn variants(key: Key) -> std::ops::RangeInclusive<Self> {
        Self { key, hash: ChunkHash([0; 16]) }..=Self { key, hash: ChunkHash([u8::MAX; 16]) }
    }

    pub fn names(self, bytes: &[u8]) -> bool {
        ChunkHash::of(bytes) == self.hash
    }

    /// This record's term in its group's [`Digest`].
    pub fn fingerprint(self) -> u128 {
        let (kind, a, b) = match self.key {
            Key::Chunk { rank, number } => (0, rank.0, number),
            Key::Declaration { rank } => (1, rank.0, 0),
            Key::Manifest { group } => (2, group, 0),
            Key::Blob => (3, 0, 0),
            Key::Vote { group, term } => (4, group, term as u32),
        };
        let factor = mix(mix(u64::from(a) << 32 | u64::from(b)) ^ kind);
        u128::from_le_bytes(self.hash.0).wrapping_mul(u128::from(factor) << 1 | 1)
    }
}

/// What a server knows of a record without reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub id: Id,
    pub bytes: u32,
    /// No client gave it to this server. That orders the variants which earlier releases took.
    pub voteless: bool,
}

impl Entry {
    /// What it counts for against limits, which tiny records would otherwise escape.
    pub fn weight_bytes(&self) -> usize {
        self.bytes as usize + 128
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub id: Id,
    pub voteless: bool,
    pub payload: Payload,
}

impl Record {
    pub fn new(key: Key, bytes: Bytes) -> Self {
        Self {
            id: Id { key, hash: ChunkHash::of(&bytes) },
            voteless: false,
            payload: Payload(bytes),
        }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.payload.0
    }

    /// Guards its way between two servers, at a fraction of the cost of hashing it again.
    pub fn checksum(&self) -> u32 {
        crc32c::crc32c_append(self.id.fingerprint() as u32, self.bytes())
    }

    pub fn entry(&self) -> Entry {
        Entry { id: self.id, bytes: self.bytes().len() as u32, voteless: self.voteless }
    }

    pub fn weight_bytes(&self) -> usize {
        self.entry().weight_bytes()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Group {
    pub owner: Owner,
    pub number: u32,
}

impl Group {
    /// Its part of a trace of so many.
    pub fn ranks(self, all: u32) -> impl Iterator<Item = RankId> + Clone {
        (self.number * GROUP_RANKS..all).take(GROUP_RANKS as usize).map(RankId)
    }

    /// Placement depends on it, so it must never change.
    pub fn seed(self) -> u64 {
        let owner = match self.owner {
            Owner::Trace(id) | Owner::Summary(id) => id << 1,
            Owner::Run(id) => id << 1 | 1,
        };
        mix(mix(owner).wrapping_add(self.number.into()))
    }
}

/// Equal on two servers when they hold the same records of a group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest {
    pub records: u64,
    pub sum: u64,
}

/// Cuts `items` into runs of about [`BATCH_BYTES`].
pub(crate) fn batches<T>(mut items: &[T], size_bytes: impl Fn(&T) -> usize) -> Vec<&[T]> {
    let mut runs = Vec::new();
    while !items.is_empty() {
        let mut total = 0;
        let last = items.iter().position(|item| {
            total += size_bytes(item);
            total >= BATCH_BYTES
        });
        let run;
        (run, items) = items.split_at(last.map_or(items.len(), |last| last + 1));
        runs.push(run);
    }
    runs
}

/// The finaliser of SplitMix64. Placement depends on it, so it must never change.
pub(crate) fn mix(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

//! The names of what is stored. Each ends in a hash, so a read can always check what it got.

use std::fmt;

use ripplecast_trace::{ChunkHash, RankId};
use serde::{Deserialize, Serialize};

/// What a piece of data is freed with, by its id in the catalogue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Owner {
    Trace(u64),
    Run(u64),
}

impl Owner {
    pub(crate) fn file_name(self, number: u32, extension: &str) -> String {
        match self {
            Self::Trace(id) => format!("trace-{id}-{number:06}.{extension}"),
            Self::Run(id) => format!("run-{id}-{number:06}.{extension}"),
        }
    }

    pub fn of_file(name: &str, extension: &str) -> Option<(Self, u32)> {
        let (kind, rest) = name.strip_suffix(extension)?.strip_suffix('.')?.split_once('-')?;
        let (id, number) = rest.split_once('-')?;
        let (id, number) = (id.parse().ok()?, number.parse().ok()?);
        match kind {
            "trace" => Some((Self::Trace(id), number)),
            "run" => Some((Self::Run(id), number)),
            _ => None,
        }
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Trace(id) => write!(f, "trace {id}"),
            Self::Run(id) => write!(f, "run {id}"),
        }
    }
}

/// Durable bytes. The same bytes under the same owner always give the same reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobRef {
    pub owner: Owner,
    pub hash: ChunkHash,
    pub bytes: u64,
}

/// Fixes the contents of a trace: `root` leads, through hashes, to every chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub root: BlobRef,
    pub ranks: u32,
    /// Ranks of a partial trace that were cut off or never heard from.
    pub missing_ranks: u32,
    pub chunks: u64,
    /// The events of the ranks that are whole.
    pub events: u64,
    /// The size of one copy of the chunks.
    pub bytes: u64,
}

/// One chunk of a sealed rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkInfo {
    pub hash: ChunkHash,
    pub bytes: u32,
}

/// What a seal fixed for one rank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankManifest {
    pub rank: RankId,
    /// Whether `chunks` is all that the rank declared. If not, it is the prefix that arrived.
    pub declared: bool,
    /// As declared, or else 0.
    pub events: u64,
    pub chunks: Vec<ChunkInfo>,
}

//! The names of what is stored. Each ends in a hash, so a read can always check what it got.

use std::fmt;

use ripplecast_trace::{ChunkHash, RankId};
use serde::{Deserialize, Serialize};

/// What a piece of data is freed with, by its id in the catalogue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Owner {
    Trace(u64),
    Run(u64),
    /// What stays of the trace with this id once its events have expired.
    Summary(u64),
}

/// A file's number is followed by this many digits of its owner's tag, if that has one.
const TAG_DIGITS: usize = 10;

impl Owner {
    /// An id is a number with a random tag in these low bits, or from earlier releases only a number.
    pub const TAG_BITS: u32 = 30;

    pub(crate) const FIRST: Self = Self::Trace(0);

    pub fn join_id(number: u64, tag: u32) -> u64 {
        if tag == 0 { number } else { number << Self::TAG_BITS | u64::from(tag) }
    }

    pub fn id(self) -> u64 {
        let (Self::Trace(id) | Self::Run(id) | Self::Summary(id)) = self;
        id
    }

    /// Another owner of the same kind.
    pub(crate) fn with_id(mut self, id: u64) -> Self {
        let (Self::Trace(own) | Self::Run(own) | Self::Summary(own)) = &mut self;
        *own = id;
        self
    }

    pub fn is_tagged(self) -> bool {
        self.id() >> Self::TAG_BITS > 0
    }

    /// Its place among its cluster's traces or runs.
    pub fn number(self) -> u64 {
        if self.is_tagged() { self.id() >> Self::TAG_BITS } else { self.id() }
    }

    pub(crate) fn file_name(self, file: u32, extension: &str) -> String {
        let kind = self.kind();
        let tag = match self.is_tagged() {
            true => format!("{:0TAG_DIGITS$}", self.id() % (1 << Self::TAG_BITS)),
            false => String::new(),
        };
        format!("{kind}-{}-{file:06}{tag}.{extension}", self.number())
    }

    pub fn of_file(name: &str, extension: &str) -> Option<(Self, u32)> {
        let (kind, rest) = name.strip_suffix(extension)?.strip_suffix('.')?.split_once('-')?;
        let (number, digits) = rest.split_once('-')?;
        let (file, tag) = match digits.len() {
            ..=TAG_DIGITS => (digits, "0"),
            length => digits.split_at_checked(length - TAG_DIGITS)?,
        };
        let (id, file) =
            (Self::join_id(number.parse().ok()?, tag.parse().ok()?), file.parse().ok()?);
        Some((Self::of_kind(kind, id)?, file))
    }

    /// Its word in the names of files, and in backups.
    pub fn kind(self) -> &'static str {
        match self {
            Self::Trace(_) => "trace",
            Self::Run(_) => "run",
            Self::Summary(_) => "summary",
        }
    }

    pub fn of_kind(kind: &str, id: u64) -> Option<Self> {
        [Self::Trace(id), Self::Run(id), Self::Summary(id)].into_iter().find(|it| it.kind() == kind)
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Trace(id) => write!(f, "trace {id}"),
            Self::Run(_) => write!(f, "run {}", self.number()),
            Self::Summary(id) => write!(f, "the summary of trace {id}"),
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

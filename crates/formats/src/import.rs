//! What all readers share: options, progress, errors, and the choice of reader for a path.

use std::fs::File;
use std::hash::{BuildHasher, Hash};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use ripplecast_trace::setup::{KEEP_CLOCKS, REPAIR_CLOCKS};
use ripplecast_trace::{
    ChunkSink, RankId, RankWriter, SinkError, TraceHeader, TracePart, WriteError,
};
use rustc_hash::FxBuildHasher;

use crate::{otf2, paraver, table};

/// No time is further from zero, so that sums and differences of times cannot overflow.
pub(crate) const MAX_TIME_NS: i64 = 4_000_000_000_000_000_000;
/// So many nested regions make a path, if their names differ.
pub(crate) const PATH_LEVELS: usize = 128;
pub(crate) const MISSING_RANKS: &str = "defect: missing ranks";
pub(crate) const RANKS_CUT_OFF: &str = "defect: ranks cut off";
pub(crate) const TRY_PARTIAL: &str = "or add --partial to keep the steps that are complete";

/// Whether a region takes the path around it. Only a short path has more than [`PATH_LEVELS`], or a name
/// again, since a recursion that branches would give a long one for each way down.
pub(crate) fn is_too_deep(around: &str, name: &str) -> bool {
    const SHORT_PATH_BYTES: usize = 1024;
    around.len() + name.len() >= SHORT_PATH_BYTES
        && around.split('/').zip(1..).any(|(own, level)| own == name || level == PATH_LEVELS)
}

/// How to read a trace.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ImportOptions {
    /// The region whose every visit is one step.
    pub step_region: Option<String>,
    /// The number of the first step.
    pub first_step: Option<u32>,
    /// Whether to take a trace with missing ranks or a cut-off end.
    pub partial: bool,
    /// Which ranks to read.
    pub part: TracePart,
    /// What the user knows of the ranks' clocks.
    pub clocks: Option<Clocks>,
    /// Whether a table is cut from the middle of a run. It needs `partial`.
    pub is_excerpt: bool,
    /// Whether two visits to the step region meet wherever a table's rows allow that, or nowhere.
    pub splits_visits: Option<bool>,
    /// What a size of 1 stands for in a Paraver trace. It is not 0.
    pub size_unit_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Clocks {
    Agree,
    Differ,
}

/// How much of its input an import has read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub done_bytes: u64,
    pub total_bytes: u64,
}

/// What an import wrote to its sink.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Imported {
    /// Ranks of the whole trace.
    pub ranks: u32,
    /// Events of this part.
    pub events: u64,
    /// Records or rows read for this part.
    pub records: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error("cannot read {}: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
    /// The input is wrong or unsupported. The text names the cause and the cure.
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Sink(#[from] SinkError),
}

impl ImportError {
    pub(crate) fn io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Io { path: path.to_owned(), error }
    }
}

impl From<WriteError> for ImportError {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Sink(error) => Self::Sink(error),
            other => Self::Refused(other.to_string()),
        }
    }
}

/// Returns a refusal, worded as by `format!`.
macro_rules! refuse {
    ($($text:tt)*) => {
        return Err($crate::ImportError::Refused(format!($($text)*)))
    };
}
pub(crate) use refuse;

/// Reads the OTF2 archive (anchor file or folder), Paraver trace or event table at `path` into `sink`.
pub fn import(
    path: &Path,
    options: &ImportOptions,
    sink: &dyn ChunkSink,
    progress: &(dyn Fn(Progress) + Sync),
) -> Result<Imported, ImportError> {
    if options.first_step.is_some_and(|first| first > i32::MAX as u32) {
        refuse!("--first-step is too large; the limit is {}", i32::MAX);
    }
    let job = Job { options, sink, progress, done_bytes: AtomicU64::new(0) };
    let (name, kind) = (path.display(), path.metadata().map_err(ImportError::io(path))?);
    if kind.is_dir() {
        return otf2::import(&otf2::find_anchor(path)?, &job);
    }
    let mut start = Vec::new();
    if kind.is_file() {
        let read = File::open(path).and_then(|file| file.take(64).read_to_end(&mut start));
        read.map_err(ImportError::io(path))?;
    }
    let is_paraver = start.starts_with(paraver::MAGIC) || paraver::stem(path).is_some();
    match start[..] {
        _ if options.size_unit_bytes > Some(1) && !is_paraver => {
            refuse!("{name} is no Paraver trace, so its sizes are bytes; leave --size-unit out")
        }
        _ if path.extension().is_some_and(|end| end == "otf2") => otf2::import(path, &job),
        [3, _, b'O', b'T', b'F', b'2', ..] => otf2::import(path, &job),
        _ if is_paraver => paraver::import(path, &job),
        [3, 0x42, ..] => refuse!("{name} is one file of an OTF2 archive; give its .otf2 anchor"),
        [0x1f, 0x8b, ..] | [0x28, 0xb5, 0x2f, 0xfd, ..] => {
            refuse!("{name} is compressed; unpack it first")
        }
        [b'P', b'K', 3, 4, ..] => refuse!("{name} is a workbook or a zip file; save it as CSV"),
        _ if start.starts_with(table::parquet::MAGIC) => table::import_parquet(path, &job),
        _ => table::import(path, &job).map_err(|error| match other_format(&start) {
            Some(format) => ImportError::Refused(format!(
                "{name} is {format}, which cannot be imported; \
                 give an OTF2 archive, a Paraver trace, or an event table as CSV or Parquet"
            )),
            None => error,
        }),
    }
}

/// What a file that is no table is instead, going by its first bytes.
fn other_format(start: &[u8]) -> Option<&'static str> {
    let text = start.strip_prefix(b"\xef\xbb\xbf").unwrap_or(start).trim_ascii_start();
    match (start, text) {
        _ if start.starts_with(b"SQLite format") => {
            Some("an SQLite database, as from Nsight Systems or rocprof")
        }
        // A length, and then the version in a protobuf message.
        ([_, 0x0a, 5..=9, b'0'..=b'9', b'.', ..], _) => Some("a Chakra execution trace"),
        (_, [b'{' | b'[', rest @ ..]) if matches!(rest.trim_ascii_start(), [b'"' | b'{', ..]) => {
            Some("JSON, such as a Kineto or Chrome trace")
        }
        _ => None,
    }
}

/// One import, as its reader sees it.
pub(crate) struct Job<'a> {
    pub options: &'a ImportOptions,
    pub sink: &'a dyn ChunkSink,
    progress: &'a (dyn Fn(Progress) + Sync),
    done_bytes: AtomicU64,
}

impl Job<'_> {
    pub fn begin(&self, ranks: u32, format: &str, content: impl Hash) -> Result<(), SinkError> {
        self.sink.begin(&self.header(ranks, format, content))
    }

    /// It gets a fingerprint of `content`, so that parts of different inputs are not joined.
    pub fn header(&self, ranks: u32, format: &str, content: impl Hash) -> TraceHeader {
        let ImportOptions { partial, first_step, ref step_region, .. } = *self.options;
        let mut fingerprint = FxBuildHasher.hash_one((content, step_region));
        let reading = (self.options.clocks, self.options.is_excerpt, self.options.splits_visits);
        if reading != Default::default() {
            fingerprint = FxBuildHasher.hash_one((fingerprint, reading));
        }
        let source = format!("{format}, fingerprint {fingerprint:016x}");
        TraceHeader { ranks, source, partial, first_step }
    }

    /// The first rank's writer also passes the user's word on clocks to the graph.
    pub fn writer(&self, rank: RankId, host: &str) -> RankWriter {
        let mut writer = RankWriter::new(rank, host);
        match self.options.clocks.filter(|_| rank.0 == 0) {
            Some(Clocks::Agree) => writer.count(KEEP_CLOCKS, 1),
            Some(Clocks::Differ) => writer.count(REPAIR_CLOCKS, 1),
            None => {}
        }
        writer
    }

    pub fn advance(&self, bytes: u64, total_bytes: u64) {
        let done_bytes = self.done_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes;
        (self.progress)(Progress { done_bytes: done_bytes.min(total_bytes), total_bytes });
    }
}

/// A rank's entries in the health report, kept until its last chunk.
#[derive(Debug, Default)]
pub(crate) struct Counters(Vec<(&'static str, u64)>);

impl Counters {
    #[cold]
    pub fn add(&mut self, name: &'static str) {
        self.add_many(name, 1);
    }

    pub fn add_many(&mut self, name: &'static str, amount: u64) {
        match self.0.iter_mut().find(|(known, _)| *known == name) {
            Some((_, total)) => *total = total.saturating_add(amount),
            None => self.0.push((name, amount)),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.iter().copied()
    }

    pub fn write(&self, writer: &mut RankWriter) {
        for &(name, total) in &self.0 {
            writer.count(name, total);
        }
    }
}

/// "rank 3 has" or "ranks 3, 4, 5 and 9 more have".
pub(crate) fn ranks_have(ranks: &[u32]) -> String {
    let shown: Vec<String> = ranks.iter().take(6).map(u32::to_string).collect();
    match (ranks.len(), shown.join(", ")) {
        (1, list) => format!("rank {list} has"),
        (..=6, list) => format!("ranks {list} have"),
        (count, list) => format!("ranks {list} and {} more have", count - 6),
    }
}

//! Writers of a run's timeline. Each takes events as a stream and holds a bounded number of them.

mod csv;
mod goal;
mod page_checksums;
mod pairing;
mod parquet;
mod perfetto;
mod table;

use std::io::{self, BufWriter, Write};

use ripplecast_trace::{
    ChunkBody, Collective, CommId, Event, Nanos, Op, Part, PartKind, RankId, RegionKey,
};
use rustc_hash::FxHashMap;

pub use self::pairing::{Pairing, Unpaired};
use crate::calls::has_root;
use crate::table::cells::{CONTINUED, NO_EVENTS, OVERLAPS};

const BUFFER_BYTES: usize = 256 << 10;

pub type Output = Box<dyn Write + Send>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// An event table, which `import` reads back.
    Csv,
    /// The event table's columns, typed, and each call's waiting.
    Parquet,
    /// A trace for the Perfetto viewer.
    Perfetto,
    /// A schedule for LogGOPSim.
    Goal,
}

impl Format {
    pub fn is_table(self) -> bool {
        matches!(self, Self::Csv | Self::Parquet)
    }

    /// Whether each rank must come once, with all its events.
    pub fn needs_whole_ranks(self) -> bool {
        self == Self::Goal
    }
}

/// One hop of a chain of waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrow {
    pub from: RankId,
    /// The start of the call that was waited for.
    pub sent: Nanos,
    pub to: RankId,
    /// The end of the call that waited.
    pub received: Nanos,
}

/// What a writer needs to know beside the events.
#[derive(Clone, Debug, Default)]
pub struct Context {
    /// Ranks of the whole trace.
    pub ranks: u32,
    /// No event starts before this.
    pub origin: Nanos,
    pub regions: FxHashMap<RegionKey, String>,
    /// For GOAL, from [`Context::learn_communicators`].
    pub communicators: FxHashMap<CommId, Communicator>,
    /// For GOAL, the messages and collectives to leave out.
    pub unpaired: Unpaired,
    /// For tables, whether to say that some of the first calls have their other side before the first row.
    pub is_continued: bool,
    /// For tables, how many calls of the trace overlapped on several threads. Its rows do not show that.
    pub overlaps: u64,
    /// For tables, the ranks that are whole without any event, in order. An event of theirs is only a row that says so.
    pub kept_ranks: Vec<RankId>,
    /// Drawn as flow arrows by Perfetto.
    pub chain: Vec<Arrow>,
}

#[derive(Clone, Debug, Default)]
pub struct Communicator {
    /// The ranks that take part in its collectives, in ascending order.
    members: Vec<RankId>,
    /// The places that scans give their members. It is empty in a communicator without scans.
    scan_places: FxHashMap<RankId, i32>,
    /// The members in that order.
    scan_order: std::sync::OnceLock<Vec<RankId>>,
    /// Whether any member of an all-to-all does not list its peers.
    has_dense_alltoalls: bool,
    /// Whether any member of a collective with a root is not told it.
    hides_roots: bool,
    /// For each call of collective MPI-IO: its event on the first member, and its length on the
    /// quickest, which waited for nobody.
    file_calls: Vec<(u64, Nanos)>,
    /// How many of those the latest member has made.
    file_turn: usize,
}

/// The communicator of an event that is collective MPI-IO.
fn file_comm(op: Op, parts: &[Part]) -> Option<CommId> {
    let is_io = matches!(op, Op::Named(function) if function.word().starts_with("file_"));
    let part = parts.first().filter(|part| is_io && matches!(part.kind, PartKind::Collective(_)));
    part.map(|part| part.comm)
}

impl Context {
    /// Takes each chunk of the trace, rank after rank.
    pub fn learn_communicators(&mut self, rank: RankId, body: &ChunkBody) {
        for part in body.shapes.iter().flat_map(|shape| &shape.parts) {
            let kind = match part.kind {
                PartKind::Collective(kind) => Some(kind),
                PartKind::SparseAlltoall => None,
                _ => continue,
            };
            let comm = self.communicators.entry(part.comm).or_default();
            if comm.members.last() != Some(&rank) {
                comm.members.push(rank);
                comm.file_turn = 0;
            }
            comm.scan_places.extend((kind == Some(Collective::Scan)).then_some((rank, part.tag)));
            comm.has_dense_alltoalls |= kind == Some(Collective::Alltoall);
            comm.hides_roots |= kind.is_some_and(has_root) && part.peer == RankId::NONE;
        }
        if body.shapes.iter().any(|shape| file_comm(shape.op, &shape.parts).is_some()) {
            self.learn_file_calls(body);
        }
    }

    fn learn_file_calls(&mut self, body: &ChunkBody) {
        for (number, event) in (body.first_event..).zip(body.events()) {
            let Some(comm) = file_comm(event.op, event.parts) else { continue };
            let (comm, length) =
                (self.communicators.entry(comm).or_default(), event.end - event.start);
            match comm.file_calls.get_mut(comm.file_turn) {
                Some((_, least)) => *least = length.min(*least),
                None => comm.file_calls.push((number, length)),
            }
            comm.file_turn += 1;
        }
    }

    /// Takes each row's `request` cell, and says whether it added what only this row may have.
    fn mark_row(&mut self, rank: RankId, request: &mut String) -> bool {
        if self.kept_ranks.binary_search(&rank).is_ok() {
            NO_EVENTS.clone_into(request);
            return true;
        }
        let before = request.len();
        let mut add =
            |item: &str| request.extend([if request.is_empty() { "" } else { " " }, item]);
        if let overlaps @ 1.. = std::mem::take(&mut self.overlaps) {
            add(&format!("{OVERLAPS}{overlaps}"));
        }
        if std::mem::take(&mut self.is_continued) {
            add(CONTINUED);
        }
        request.len() > before
    }

    fn region(&self, key: RegionKey) -> &str {
        self.regions.get(&key).map_or("", String::as_str)
    }
}

/// Takes a timeline as runs of one rank's events.
pub trait TimelineWriter: Send {
    /// Says whose events come next. See [`Format::needs_whole_ranks`].
    fn rank(&mut self, rank: RankId, node: &str) -> io::Result<()>;
    /// Gives the next event's number within its rank, if events before it may have been left out.
    fn skip_to(&mut self, _event: u64) {}
    /// Says how long the next event waited, and for whom.
    fn wait(&mut self, _length: Nanos, _awaited: RankId) {}
    fn event(&mut self, event: Event<'_>) -> io::Result<()>;
    fn finish(self: Box<Self>) -> io::Result<()>;
}

/// Starts a file of `format` on `out`, which needs no buffer of its own.
pub fn writer(
    format: Format,
    context: Context,
    out: Output,
) -> io::Result<Box<dyn TimelineWriter>> {
    let out = BufWriter::with_capacity(BUFFER_BYTES, out);
    Ok(match format {
        Format::Csv => Box::new(table::Writer::new(context, csv::Encoder::new(out)?)),
        Format::Parquet => Box::new(table::Writer::new(context, parquet::Encoder::new(out)?)),
        Format::Perfetto => Box::new(perfetto::Writer::new(context, out)),
        Format::Goal => Box::new(goal::Writer::new(context, out)?),
    })
}

/// The memory that a [`writer`] may take for the rows that it gathers of so many events.
pub fn table_bytes(format: Format, events: u64) -> u64 {
    match format {
        Format::Csv => table::bytes::<csv::Encoder>(events),
        Format::Parquet => table::bytes::<parquet::Encoder>(events),
        Format::Perfetto | Format::Goal => 0,
    }
}

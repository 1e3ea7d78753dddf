//! How an event's parts are spelt in the table's cells, for its reader and its writers alike.
//!
//! A row's own cells hold the part that its op implies. Any other part is an item of the `request`
//! cell, so that every table has the same twelve columns and one row an event.

use std::borrow::Cow;
use std::fmt::Write;

use ripplecast_trace::{Collective, Op, Part, PartKind, RankId};

use crate::calls;

pub(crate) const COLUMNS: [&str; 12] = [
    "rank", "node", "step", "op", "region", "start_ns", "end_ns", "peer", "tag", "comm", "bytes",
    "request",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Column {
    Rank,
    Node,
    Step,
    Op,
    Region,
    Start,
    End,
    Peer,
    Tag,
    Comm,
    Bytes,
    Request,
}

/// The `request` item of a call that lacks the part its op implies, as a send to `MPI_PROC_NULL`.
pub(crate) const NO_MESSAGE: &str = "no-message";

/// The `request` item of a first row, if calls in the table have their other side before it.
pub(crate) const CONTINUED: &str = "continued";

/// Begins a `request` item of a first row: how many calls of the recording overlapped on threads.
pub(crate) const OVERLAPS: &str = "overlaps=";

/// The `request` cell of the only row of a rank that is whole without any event.
pub(crate) const NO_EVENTS: &str = "no-events";

const KINDS: &[(&str, PartKind)] = &[
    ("send", PartKind::Send),
    ("ssend", PartKind::SyncSend),
    ("recv", PartKind::Recv),
    ("probe", PartKind::Probe),
    ("complete", PartKind::Complete),
    ("matched", PartKind::Matched),
    ("cancelled", PartKind::Cancelled),
    ("freed", PartKind::Freed),
    ("bsend", PartKind::BufferedSend),
    ("mprobe", PartKind::MatchedProbe),
    ("mrecv", PartKind::MatchedRecv),
    ("sparse_alltoall", PartKind::SparseAlltoall),
    ("from", PartKind::From),
    ("to", PartKind::To),
];

pub(super) fn kind_named(word: &str) -> Option<PartKind> {
    match Op::all().find(|op| op.word() == word) {
        Some(Op::Collective(collective)) => Some(PartKind::Collective(collective)),
        Some(Op::OffCpu(reason)) => Some(PartKind::OffCpu(reason)),
        _ => KINDS.iter().find(|(known, _)| *known == word).map(|&(_, kind)| kind),
    }
}

fn kind_word(kind: PartKind) -> &'static str {
    match kind {
        PartKind::Collective(collective) => Op::Collective(collective).word(),
        PartKind::OffCpu(reason) => Op::OffCpu(reason).word(),
        _ => KINDS.iter().find(|&&(_, known)| known == kind).expect("every kind has a word").0,
    }
}

/// The part that a row's own cells hold.
#[derive(Clone, Copy)]
pub(super) struct Implied {
    pub kind: PartKind,
    pub has_request: bool,
}

pub(super) fn implied(op: Op) -> Option<Implied> {
    let (kind, has_request) = match op {
        Op::Send | Op::Sendrecv => (PartKind::Send, false),
        Op::Ssend => (PartKind::SyncSend, false),
        Op::Isend => (PartKind::Send, true),
        Op::Issend => (PartKind::SyncSend, true),
        Op::Recv => (PartKind::Recv, false),
        Op::Irecv => (PartKind::Recv, true),
        Op::Probe => (PartKind::Probe, false),
        Op::Collective(collective) => (PartKind::Collective(collective), false),
        Op::Icollective(collective) => (PartKind::Collective(collective), true),
        Op::Bsend => (PartKind::BufferedSend, false),
        Op::Ibsend => (PartKind::BufferedSend, true),
        Op::Named(function) if calls::is_blocking(function) => {
            (PartKind::Collective(Collective::Sync), false)
        }
        _ => return None,
    };
    Some(Implied { kind, has_request })
}

/// The `peer`, `tag`, `comm` and `bytes` cells of a row.
#[derive(Clone, Copy, Default)]
pub(crate) struct Envelope {
    pub peer: Option<u32>,
    pub tag: Option<i32>,
    pub comm: Option<u64>,
    pub bytes: Option<u64>,
}

impl Envelope {
    fn of(part: &Part) -> Self {
        let tag = if part.is_empty() { 0 } else { part.tag };
        let has_tag = match part.kind {
            PartKind::Complete | PartKind::Cancelled | PartKind::Freed => return Self::default(),
            PartKind::Collective(collective) => collective == Collective::Scan && tag != 0,
            _ => true,
        };
        let peer = (part.peer != RankId::NONE).then_some(part.peer.0);
        let is_sized = part.bytes > 0 || part.is_empty() || !part.kind.has_share();
        let (comm, bytes) = (Some(part.comm.0), is_sized.then_some(part.bytes));
        Self { peer, tag: has_tag.then_some(tag), comm, bytes }
    }
}

/// Spells an event's parts: returns the envelope, and replaces `request` with that cell.
pub(crate) fn spell(op: Op, parts: &[Part], request: &mut String) -> Envelope {
    request.clear();
    let fits = |part: &Part, own: Implied| {
        let is_rootless = matches!(part.kind, PartKind::Collective(kind) if !calls::has_root(kind));
        let has_peer = part.peer != RankId::NONE || is_rootless;
        part.kind == own.kind && part.request.is_some() == own.has_request && has_peer
    };
    let (envelope, rest) = match (implied(op), parts) {
        // In its own cells, the send of a `sendrecv` would look as if its receive were forgotten.
        (_, [_]) if op == Op::Sendrecv => (Envelope::default(), parts),
        (Some(own), [first, rest @ ..]) if fits(first, own) => {
            request.extend(first.request.map(|number| number.to_string()));
            (Envelope::of(first), rest)
        }
        (Some(_), []) if op != Op::Probe => {
            request.push_str(NO_MESSAGE);
            (Envelope::default(), parts)
        }
        _ => (Envelope::default(), parts),
    };
    for part in rest {
        if !request.is_empty() {
            request.push(' ');
        }
        let is_bare = matches!((op, part.kind), (Op::Wait | Op::Test, PartKind::Complete))
            || op.is_file_call() && part.is_file_request();
        if let Some(n) = part.request.filter(|_| is_bare) {
            request.push_str(itoa::Buffer::new().format(n));
            continue;
        }
        let Envelope { peer, tag, comm, bytes } = Envelope::of(part);
        request.push_str(kind_word(part.kind));
        let fields = [
            ("peer", peer.map(i128::from)),
            ("tag", tag.map(i128::from)),
            ("comm", comm.map(i128::from)),
            ("bytes", bytes.map(i128::from)),
            ("request", part.request.map(i128::from)),
        ];
        for (name, value) in fields.into_iter().filter_map(|(name, value)| Some((name, value?))) {
            write!(request, ":{name}={value}").expect("writing to a string succeeds");
        }
    }
    envelope
}

/// Whether a spreadsheet would take the text, without any apostrophes before it, for a formula.
fn looks_like_formula(text: &str) -> bool {
    text.trim_start_matches('\'').starts_with(['=', '+', '-', '@', '\t', '\r'])
}

/// A Parquet export has these too. They follow from the others, so an import skips them.
pub(crate) const WAIT_COLUMNS: [&str; 2] = ["waited_ns", "waited_for"];

/// Text as a cell that a spreadsheet shows as text. [`unguard`] gives it back.
pub(crate) fn guard(text: &str) -> Cow<'_, str> {
    if looks_like_formula(text) { format!("'{text}").into() } else { text.into() }
}

pub(super) fn unguard(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|text| looks_like_formula(text)).unwrap_or(cell)
}

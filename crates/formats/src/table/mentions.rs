//! Requests that a row names by number without starting a message or completing it: those of
//! `MPI_Cancel`, `MPI_Request_free` and calls that are not modelled.
//!
//! A mention travels from the parser as a part that no cell can spell, and never reaches a chunk.
//! A file request gets parts of its own there, so that the graph knows for how long it was open.

use ripplecast_trace::{Op, Part, PartKind, Quirk, RankId, Unmodelled};
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Mention {
    /// The call starts a request whose partners the table does not name.
    Blind,
    Cancel,
    Free,
    /// The same as `Blind`, in a file call.
    File,
}

impl Mention {
    /// What a plain number in the `request` cell of such a call means.
    pub fn by(op: Op, quirk: Quirk) -> Option<Self> {
        match (op, quirk) {
            (_, Quirk::Cancel) => Some(Self::Cancel),
            (_, Quirk::RequestFree) => Some(Self::Free),
            (_, Quirk::Peek) => None,
            (Op::Unmodelled(Unmodelled::FileIo), _) => Some(Self::File),
            (Op::Unmodelled(_), _) | (_, Quirk::Exchange) => Some(Self::Blind),
            _ => None,
        }
    }

    pub fn part(self, request: u64) -> Part {
        Part { kind: PartKind::Probe, tag: self as i32, ..Part::complete(request) }
    }

    fn of(part: &Part) -> Option<Self> {
        let is_mention = part.kind == PartKind::Probe && part.peer == RankId::NONE;
        is_mention.then(|| [Self::Blind, Self::Cancel, Self::Free, Self::File][part.tag as usize])
    }
}

/// One rank's requests that have been mentioned and not ended.
#[derive(Default)]
pub(super) struct Mentions {
    blind: FxHashMap<u64, Mention>,
    cancelled: FxHashSet<u64>,
    /// Those of `blind` that no call has completed since they were started.
    pending_files: FxHashSet<u64>,
    pending_others: FxHashSet<u64>,
    /// The parts with which the current row opens and ends file requests.
    pub file_parts: Vec<Part>,
}

impl Mentions {
    pub fn is_pending_file(&self, request: u64) -> bool {
        self.pending_files.contains(&request)
    }

    /// A wait or a test that completes only file requests is a file call itself. Its parts, which
    /// are not settled yet, would no longer show that. So is a test that fails while no other is open.
    pub fn op_of(
        &self,
        op: Op,
        parts: &[Part],
        is_open: impl Fn(u64) -> bool,
        any_open: bool,
    ) -> Op {
        let only_files =
            !self.pending_files.is_empty() && self.pending_others.is_empty() && !any_open;
        let is_of_file = |own| !is_open(own) && self.blind.get(&own) == Some(&Mention::File);
        let ends_file =
            |it: &Part| it.kind == PartKind::Complete && it.request.is_some_and(is_of_file);
        match op {
            Op::Wait | Op::Test if !parts.is_empty() && parts.iter().all(ends_file) => {
                Op::Unmodelled(Unmodelled::FileIo)
            }
            Op::Test if parts.is_empty() && only_files => Op::Unmodelled(Unmodelled::FileIo),
            _ => op,
        }
    }

    /// Whether to keep a part, which it may change. `is_open` is about the table's other requests.
    pub fn settle(&mut self, part: &mut Part, is_open: impl Fn(u64) -> bool) -> bool {
        let Some(request) = part.request else { return true };
        let freed = Part { kind: PartKind::Freed, ..Part::complete(request) };
        let mention = Mention::of(part);
        match mention {
            Some(Mention::File) if is_open(request) => {}
            Some(Mention::File) => {
                self.pending_files.insert(request);
                self.file_parts.push(Part { request: Some(request), ..Part::FILE_REQUEST });
            }
            Some(Mention::Blind) => _ = self.pending_others.insert(request),
            Some(Mention::Cancel) => {}
            Some(Mention::Free) | None => {
                if self.pending_files.remove(&request) {
                    let end = if mention.is_some() { freed } else { *part };
                    self.file_parts.extend(end.kind.ends_request().then_some(end));
                }
                self.pending_others.remove(&request);
            }
        }
        match mention {
            Some(own @ (Mention::Blind | Mention::File)) => _ = self.blind.insert(request, own),
            Some(Mention::Cancel) => self.cancelled.extend(is_open(request).then_some(request)),
            Some(Mention::Free) => {
                self.blind.remove(&request);
                self.cancelled.remove(&request);
                *part = freed;
                return is_open(request);
            }
            None if self.blind.is_empty() && self.cancelled.is_empty() => return true,
            // The table does not say if the cancel came in time. The graph sees that from the sends.
            None if self.cancelled.remove(&request) && part.kind == PartKind::Complete => {
                *part = freed;
                return true;
            }
            // A persistent request is waited for many times.
            None if part.kind.ends_request() => {
                return is_open(request) || !self.blind.contains_key(&request);
            }
            None => {
                self.blind.remove(&request);
                return true;
            }
        }
        false
    }
}

//! Finds the request that a call means by one of MPI's handles.
//!
//! A handle does not identify a request: both MPIs give one shared handle to all that are complete
//! at once. So each handle has a queue, and a completion takes its oldest request, unless
//! threads have raced for the handle.

use std::collections::VecDeque;
use std::rc::Rc;

use ripplecast_timeline::{Ending, Request};
use ripplecast_trace::{Nanos, Part, PartKind, RankId, Unmodelled};
use rustc_hash::FxHashMap;

use crate::communicators::Comm;
use crate::rank::RawPart;
use crate::timeline::Line;
use crate::wire::part;

pub const UNKNOWN_SENDERS: &str = "not modelled: wildcard receives whose sender MPI did not report";
/// A handle that is not shared has at most one request for each thread. A shared one has any number.
const MAX_RACERS: usize = 256;

/// What a request's end needs to know besides its parts.
#[derive(Clone, Default)]
pub struct Purpose {
    /// If its last part is a receive whose status will say what it matched: its communicator.
    pub learns: Option<Rc<Comm>>,
    pub unmodelled: Option<Unmodelled>,
    /// Whether it is one receive and nothing else.
    pub is_receive: bool,
    /// For a persistent request: when the call that gave it its handle returned.
    pub set_up: Option<Nanos>,
}

/// What a call that ends a request knows of its handle.
#[derive(Clone, Copy, Default)]
pub struct Use {
    pub start: Nanos,
    /// Whether other threads make calls.
    pub has_threads: bool,
    /// The program keeps the handle, as after a cancel, and so will end the request again.
    pub is_kept: bool,
    /// Since when it has been a persistent request's, which may be inactive.
    pub set_up: Option<Nanos>,
}

/// One of MPI's requests. It has no parts if it moves nothing, or has ended and still has its handle.
#[derive(Default)]
struct Open {
    others: Vec<Request>,
    last: Option<Request>,
    purpose: Purpose,
    /// When the call that made it returned.
    made: Nanos,
    is_wildcard: bool,
    /// If it is being cancelled: the status that it had at that time.
    cancelling: Option<Box<RawPart>>,
}

#[derive(Default)]
pub struct Handles {
    /// Whether threads may call MPI at once.
    pub is_concurrent: bool,
    open: FxHashMap<u64, VecDeque<Open>>,
    /// How many requests are in those.
    pub count: usize,
}

impl Handles {
    pub fn is_open(&self, handle: u64) -> bool {
        self.open.get(&handle).is_some_and(|queue| !queue.is_empty())
    }

    pub fn cancel(&mut self, raw: RawPart) {
        let queue = self.open.get_mut(&raw.handle).into_iter().flatten();
        queue.for_each(|open| open.cancelling = Some(Box::new(raw)));
    }

    /// Posts `parts` under a handle that was `made` at that time. It may have a `claimed` message too.
    #[inline(always)]
    pub fn begin(
        &mut self,
        line: &mut Line,
        (handle, made): (u64, Nanos),
        (parts, claimed): (&[Part], Option<Request>),
        purpose: Purpose,
    ) {
        // Empty queues stay for their handle's next use, but not without limit.
        if self.open.len() > 4096 && self.open.len() == self.open.capacity() {
            self.open.retain(|_, queue| !queue.is_empty());
            self.open.reserve(self.open.len());
        }
        let mut open = Open { last: claimed, purpose, made, ..Open::default() };
        for (number, &part) in (1..).zip(parts) {
            if matches!(part.kind, PartKind::From | PartKind::To) {
                line.part(part);
                continue;
            }
            let learns = number == parts.len() && open.purpose.learns.is_some();
            let request = if learns { line.post_unknown(Some(part)) } else { line.post(part) };
            open.others.extend(open.last.replace(request));
            open.is_wildcard = learns && part.peer == RankId::NONE;
        }
        self.open.entry(handle).or_default().push_back(open);
        self.count += 1;
    }

    /// Completes or frees the oldest request with this handle. An inactive one has none.
    /// Returns the family of its call, if a trace cannot describe that.
    #[inline(always)]
    pub fn end(&mut self, line: &mut Line, raw: RawPart, how: Use) -> Option<Unmodelled> {
        let queue = self.open.get_mut(&raw.handle)?;
        // Between a wait's return and its record, another thread may use the handle from start to end.
        let rivals = if self.is_concurrent { MAX_RACERS } else { 1 };
        let is_shareable = || queue.iter().take(rivals).all(|open| open.purpose.learns.is_none());
        let mut place = 0;
        if queue.len() > 1 && (how.has_threads || !is_shareable()) {
            place = queue.iter().rposition(|open| open.made <= how.start).unwrap_or(0);
        }
        let &Open { made, ref purpose, .. } = queue.get(place)?;
        let is_anothers =
            how.is_kept && made > how.start || purpose.set_up.is_none() && how.set_up > Some(made);
        if is_anothers {
            return None;
        }
        let open = if how.is_kept {
            // Without this, the request's second end would take one that another thread has open.
            let purpose = Purpose { unmodelled: None, ..purpose.clone() };
            std::mem::replace(&mut queue[place], Open { purpose, made, ..Open::default() })
        } else {
            self.count -= 1;
            queue.remove(place)?
        };
        open.end(line, raw, self.is_concurrent)
    }
}

impl Open {
    #[inline(always)]
    fn end(self, line: &mut Line, raw: RawPart, is_concurrent: bool) -> Option<Unmodelled> {
        let Self { others, last, purpose, is_wildcard, cancelling, .. } = self;
        let Some(last) = last else { return purpose.unmodelled };
        // A send's status is not filled in, so its flag counts only after `MPI_Cancel`.
        // The record of another thread's cancel can come after that of the wait.
        let may_be_cancelled = cancelling.is_some() || is_concurrent && purpose.is_receive;
        let ending = match raw.kind {
            part::DONE_CANCELLED if may_be_cancelled => Ending::Cancelled,
            part::FREE => Ending::Freed,
            _ => Ending::Complete,
        };
        others.into_iter().for_each(|request| _ = line.end(request, ending));
        let status = match ending {
            Ending::Complete => Some(raw),
            // A wildcard that was cancelled too late and then freed has only that status.
            Ending::Freed => cancelling.filter(|_| is_wildcard).map(|raw| *raw),
            _ => None,
        };
        let received =
            status.zip(purpose.learns).and_then(|(RawPart { peer, tag, bytes, .. }, comm)| {
                let peer = comm.world_rank(peer)?;
                Some(Part { peer, tag, comm: comm.id, bytes, ..Part::new(PartKind::Recv) })
            });
        if is_wildcard && received.is_none() && matches!(ending, Ending::Freed) {
            line.output.writer.count(UNKNOWN_SENDERS, 1);
        }
        line.end(last, received.map_or(ending, Ending::Did));
        None
    }
}

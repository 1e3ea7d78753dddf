//! Finds the request that a call means by one of MPI's handles.
//!
//! A handle does not identify a request: both MPIs give one shared handle to all that are complete
//! at once. So each handle has a queue, and a completion takes its oldest request, unless
//! threads have raced for the handle.

use std::collections::VecDeque;
use std::rc::Rc;

use ripplecast_timeline::{Ending, Request};
use ripplecast_trace::{CommId, Nanos, Part, PartKind, RankId, Unmodelled};

use crate::by_handle::ByHandle;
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
struct Open {
    last: Option<Request>,
    purpose: Purpose,
    /// When the call that made it returned.
    made: Nanos,
    is_wildcard: bool,
    /// That of its last part.
    comm: CommId,
    rare: Option<Box<Rare>>,
}

/// What few requests have.
#[derive(Default)]
struct Rare {
    /// The parts before the last.
    others: Vec<Request>,
    /// If it is being cancelled: the status that it had at that time.
    cancelling: Option<RawPart>,
}

#[derive(Default)]
pub struct Handles {
    /// Whether threads may call MPI at once.
    pub is_concurrent: bool,
    open: ByHandle<VecDeque<Open>>,
    /// How many requests are in those.
    pub count: usize,
    /// How many of those are a rank's own file requests.
    pub files: usize,
}

impl Handles {
    pub fn is_open(&self, handle: u64) -> bool {
        self.open.get(handle).is_some_and(|queue| !queue.is_empty())
    }

    /// The communicator of the request with this handle, if that can be ended without its status.
    pub fn comm_of(&self, handle: u64) -> Option<CommId> {
        let open = self.open.get(handle).filter(|queue| queue.len() == 1)?.front()?;
        let is_cancelling = open.rare.as_ref().is_some_and(|rare| rare.cancelling.is_some());
        (!open.is_wildcard && !is_cancelling && open.purpose.set_up.is_none()).then_some(open.comm)
    }

    pub fn is_unmodelled(&self, handle: u64) -> bool {
        self.open.get(handle).into_iter().flatten().any(|open| open.purpose.unmodelled.is_some())
    }

    pub fn are_only_of_files(&self) -> bool {
        self.files > 0 && self.files == self.count
    }

    pub fn cancel(&mut self, raw: RawPart) {
        let queue = self.open.get_mut(raw.handle).into_iter().flatten();
        queue.for_each(|open| open.rare.get_or_insert_default().cancelling = Some(raw));
    }

    /// Posts `parts` under a handle that was `made` at that time. It may have a `claimed` message too.
    pub fn begin(
        &mut self,
        line: &mut Line,
        (handle, made): (u64, Nanos),
        (parts, claimed): (&[Part], Option<Request>),
        purpose: Purpose,
    ) {
        let open = self.add(handle, made, purpose);
        open.last = claimed;
        for (number, &part) in (1..).zip(parts) {
            match part.kind {
                PartKind::From | PartKind::To => line.part(part),
                _ => open.post(line, part, number == parts.len()),
            }
        }
    }

    /// The same for one message.
    #[inline(always)]
    pub fn begin_one(
        &mut self,
        line: &mut Line,
        (handle, made): (u64, Nanos),
        part: Part,
        purpose: Purpose,
    ) {
        self.add(handle, made, purpose).post(line, part, true);
    }

    /// It is filled in its place, since a copy would wait for each field's store.
    #[inline(always)]
    fn add(&mut self, handle: u64, made: Nanos, purpose: Purpose) -> &mut Open {
        self.count += 1;
        self.files += usize::from(purpose.unmodelled == Some(Unmodelled::FileIo));
        let queue = self.open.entry(handle, |queue| !queue.is_empty());
        let open = queue.push_back_mut(Open::BLANK);
        (open.made, open.purpose) = (made, purpose);
        open
    }

    /// Completes or frees the oldest request with this handle. An inactive one has none.
    /// Returns the family of its call, if a trace cannot describe that.
    #[inline(always)]
    pub fn end(&mut self, line: &mut Line, raw: RawPart, how: Use) -> Option<Unmodelled> {
        let queue = self.open.get_mut(raw.handle)?;
        let is_shared = |open: &Open| open.purpose.learns.is_none();
        let is_alone = !how.has_threads && !self.is_concurrent;
        let is_oldest = queue.len() == 1 || is_alone && is_shared(queue.front()?);
        if !is_oldest || how.is_kept || how.set_up.is_some() {
            return self.end_among_rivals(line, RawPart { ..raw }, Use { ..how });
        }
        self.count -= 1;
        let unmodelled = queue.front_mut()?.end(line, raw, self.is_concurrent);
        queue.pop_front();
        self.files -= usize::from(unmodelled == Some(Unmodelled::FileIo));
        unmodelled
    }

    #[inline(never)]
    fn end_among_rivals(&mut self, line: &mut Line, raw: RawPart, how: Use) -> Option<Unmodelled> {
        let queue = self.open.get_mut(raw.handle)?;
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
        let mut open = if how.is_kept {
            // Without this, the request's second end would take one that another thread has open.
            let purpose = Purpose { unmodelled: None, ..purpose.clone() };
            std::mem::replace(&mut queue[place], Open { purpose, made, ..Open::BLANK })
        } else {
            self.count -= 1;
            queue.remove(place)?
        };
        self.files -= usize::from(open.purpose.unmodelled == Some(Unmodelled::FileIo));
        open.end(line, raw, self.is_concurrent)
    }
}

impl Open {
    const BLANK: Self = Self {
        last: None,
        purpose: Purpose { learns: None, unmodelled: None, is_receive: false, set_up: None },
        made: Nanos::ZERO,
        is_wildcard: false,
        comm: CommId::WORLD,
        rare: None,
    };

    #[inline(always)]
    fn post(&mut self, line: &mut Line, part: Part, is_last: bool) {
        let learns = is_last && self.purpose.learns.is_some();
        let request = if learns { line.post_unknown(Some(part)) } else { line.post(part) };
        if let Some(earlier) = self.last.replace(request) {
            self.rare.get_or_insert_default().others.push(earlier);
        }
        self.is_wildcard = learns && part.peer == RankId::NONE;
        self.comm = part.comm;
    }

    /// The message that a status tells of, if it is a receive's.
    #[inline(always)]
    fn received(&self, RawPart { peer, tag, bytes, .. }: RawPart) -> Option<Part> {
        let comm = self.purpose.learns.as_ref()?;
        Some(Part {
            peer: comm.world_rank(peer)?,
            tag,
            comm: comm.id,
            bytes,
            ..Part::new(PartKind::Recv)
        })
    }

    #[inline(always)]
    fn end(&mut self, line: &mut Line, raw: RawPart, is_concurrent: bool) -> Option<Unmodelled> {
        let Some(last) = self.last.take() else { return self.purpose.unmodelled };
        if raw.kind != part::DONE || self.rare.is_some() {
            self.end_in_any_way(line, last, RawPart { ..raw }, is_concurrent);
        } else if let Some(message) = self.received(raw) {
            line.end(last, Ending::Did(message));
        } else {
            line.end(last, Ending::Complete);
        }
        self.purpose.unmodelled.filter(|&family| family == Unmodelled::FileIo)
    }

    #[inline(never)]
    fn end_in_any_way(
        &mut self,
        line: &mut Line,
        last: Request,
        raw: RawPart,
        is_concurrent: bool,
    ) {
        let Rare { others, cancelling } = self.rare.take().map(|rare| *rare).unwrap_or_default();
        let Self { ref purpose, is_wildcard, .. } = *self;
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
            Ending::Freed => cancelling.filter(|_| is_wildcard),
            _ => None,
        };
        let received = status.and_then(|status| self.received(status));
        if is_wildcard && received.is_none() && matches!(ending, Ending::Freed) {
            line.output.writer.count(UNKNOWN_SENDERS, 1);
        }
        line.end(last, received.map_or(ending, Ending::Did));
    }
}

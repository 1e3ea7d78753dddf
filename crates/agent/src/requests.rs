//! Follows requests from their start to their end, under numbers of the trace's own.
//!
//! A handle does not identify a request: both MPIs give one shared handle to all that are complete
//! at once. So each handle has a queue, and a completion takes its oldest request, unless
//! threads have raced for the handle.

use std::collections::VecDeque;
use std::rc::Rc;

use ripplecast_trace::{Nanos, Part, PartKind, RankId, RequestNumbers, Unmodelled};
use rustc_hash::FxHashMap;

use crate::communicators::Comm;
use crate::rank::RawPart;
use crate::timeline::{Pattern, Timeline};
use crate::wire::part;

pub const UNKNOWN_SENDERS: &str = "not modelled: wildcard receives whose sender MPI did not report";
/// A handle that is not shared has at most one request for each thread. A shared one has any number.
const MAX_RACERS: usize = 256;

/// What a request's end needs to know besides its parts.
#[derive(Clone, Default)]
pub struct Purpose {
    /// For a receive whose status will say what it matched: its communicator.
    pub learns: Option<Rc<Comm>>,
    pub unmodelled: Option<Unmodelled>,
    /// If the request is one receive and nothing else.
    pub asks: Option<Pattern>,
    /// For a persistent request: when the call that gave it its handle returned.
    pub set_up: Option<Nanos>,
}

/// What a call that ends a request knows of its handle.
#[derive(Clone, Copy, Default)]
pub struct Handle {
    /// The program keeps it, as after a cancel, and so will end the request again.
    pub is_kept: bool,
    /// Since when it has been a persistent request's, which may be inactive.
    pub set_up: Option<Nanos>,
}

/// The place of an open receive in the order of matching, and the request that has it for now.
#[derive(Clone, Copy)]
struct Place {
    number: u64,
    posted: Nanos,
    handle: u64,
    /// When that request's call began and returned.
    call: [Nanos; 2],
    /// Whether a receive that has ended is behind it, and may have been posted first.
    is_overtaken: bool,
}

impl Place {
    /// Whether it may have been posted after a receive that another `call` made.
    fn has_raced(&self, call: [Nanos; 2]) -> bool {
        self.call[1] > call[0] && self.call != call
    }
}

/// One part of an open request.
struct Open {
    /// None for a request that moves nothing, or that has ended and still has its handle.
    number: Option<u64>,
    /// The part's place on the timeline, unless it was moved.
    posted: Option<u64>,
    purpose: Purpose,
    /// When the call that made it returned.
    made: Nanos,
    wildcard: bool,
    /// Whether the next in the queue belongs to the same request.
    more: bool,
    /// If it is being cancelled: the status that it had at that time.
    cancelling: Option<Box<RawPart>>,
}

impl Open {
    fn new(number: Option<u64>, made: Nanos, purpose: Purpose) -> Self {
        Self { number, posted: None, purpose, made, wildcard: false, more: false, cancelling: None }
    }
}

#[derive(Default)]
pub struct Requests {
    /// When the call at hand began and ended.
    pub start: Nanos,
    pub end: Nanos,
    /// When it posts, and whether the timeline will move its parts there, so that their places change.
    pub posted: Nanos,
    pub moves: bool,
    open: FxHashMap<u64, VecDeque<Open>>,
    /// In order of time. They are kept only if threads may call MPI at once.
    places: FxHashMap<Pattern, VecDeque<Place>>,
    pub numbers: RequestNumbers,
}

impl Requests {
    pub fn cancel(&mut self, raw: RawPart) {
        let queue = self.open.get_mut(&raw.handle).into_iter().flatten();
        queue.for_each(|open| open.cancelling = Some(Box::new(raw)));
    }

    /// Opens a request for the parts from `first` on. Only the last can be a receive that learns.
    pub fn begin(&mut self, timeline: &mut Timeline, handle: u64, first: u64, purpose: Purpose) {
        // Empty queues stay for their handle's next use, but not without limit.
        if self.open.len() > 4096 && self.open.len() == self.open.capacity() {
            self.open.retain(|_, queue| !queue.is_empty());
            self.open.reserve(self.open.len());
        }
        let queue = self.open.entry(handle).or_default();
        let (end, overlapped) = (timeline.parts_end(), self.moves);
        let (made, count) = (self.end, queue.len());
        let open = |number, posted, wildcard| Open {
            posted,
            wildcard,
            more: true,
            ..Open::new(number, made, Purpose { set_up: purpose.set_up, ..Purpose::default() })
        };
        for posted in first..end {
            let fresh = overlapped.then(|| timeline.fresh_request());
            let Some(part) = timeline.held_part(posted) else { continue };
            if !matches!(part.kind, PartKind::From | PartKind::To) {
                // A matched receive has its probe's number.
                part.request = part.request.or(fresh).or_else(|| Some(self.numbers.take()));
                let posted = (!overlapped).then_some(posted);
                queue.push_back(open(part.request, posted, part.peer == RankId::NONE));
            }
        }
        if queue.len() == count {
            queue.push_back(open(None, None, false));
        }
        if let Some(last) = queue.back_mut() {
            if let Some((asks, number)) = purpose.asks.zip(last.number)
                && timeline.is_concurrent()
            {
                let (places, mut posted) = (self.places.entry(asks).or_default(), self.posted);
                if let Some(post) = overlapped.then(|| timeline.take_last()).flatten() {
                    let first;
                    (first, posted) =
                        timeline.queue_up(post, asks, timeline.earliest(&post, posted));
                    first.into_iter().for_each(|post| timeline.part(post));
                }
                let at = places.partition_point(|place| place.posted <= posted);
                let call = [self.start, made];
                places.insert(at, Place { number, posted, handle, call, is_overtaken: false });
            }
            (last.more, last.purpose) = (false, purpose);
        }
    }

    /// The time of the first open receive that could have matched the message of `part`, and may
    /// have been posted after the call at hand began.
    pub fn first_rival(&self, part: &Part) -> Option<Nanos> {
        let places =
            Pattern::of(part).and_wider().filter_map(|pattern| self.places.get(&pattern)).flatten();
        places.filter(|place| place.call[1] > self.start).map(|place| place.posted).min()
    }

    /// Notes that a receive has ended with `message`. Its post has the time `posted`, and was made by `call`.
    pub fn overtake(&mut self, message: Pattern, posted: Nanos, call: [Nanos; 2]) {
        for pattern in message.and_wider() {
            let places = self.places.get_mut(&pattern).into_iter().flatten();
            for place in places.take_while(|place| place.posted <= posted) {
                place.is_overtaken |= place.has_raced(call);
            }
        }
    }

    /// Gives up the place of a receive that has ended.
    ///
    /// Nothing shows which of two calls that overlapped posted its receive first. The first to end
    /// takes the earlier place, so that it cannot wait for a reply to itself. It stays behind those
    /// that have ended with the same source and tag.
    fn leave_place(
        &mut self,
        timeline: &mut Timeline,
        open: &mut Open,
        end: RawPart,
    ) -> Option<()> {
        let asks = open.purpose.asks?;
        let places = self.places.get_mut(&asks)?;
        let mut at = places.iter().position(|place| Some(place.number) == open.number)?;
        let own = places[at];
        let peer = open.purpose.learns.as_ref().and_then(|comm| comm.world_rank(end.peer));
        let message = Pattern { peer, tag: Some(end.tag), ..asks };
        let raced = |place: &Place| place.has_raced(own.call);
        if let Some(earliest) = places.range(..at).find(|it| end.kind == part::DONE && raced(it))
            && let floor = timeline.last_received(message, earliest.posted)
            && let Some(first) = places.range(..at).position(|it| raced(it) && it.posted >= floor)
            && let Place { number, handle, call, is_overtaken, .. } = places[first]
            && let Some(queue) = self.open.get_mut(&handle)
            && let Some(other) = queue.iter_mut().find(|other| other.number == Some(number))
        {
            std::mem::swap(&mut open.number, &mut other.number);
            std::mem::swap(&mut open.posted, &mut other.posted);
            let is_overtaken = is_overtaken || own.is_overtaken;
            (places[at], at) = (Place { handle, call, is_overtaken, ..own }, first);
        }
        let Place { number, mut posted, is_overtaken, .. } = places.remove(at)?;
        if places.is_empty() {
            self.places.remove(&asks);
        }
        let peer = peer.filter(|_| end.kind == part::DONE)?;
        // That one could not go ahead, so this goes behind. Its first post may have been written.
        if is_overtaken && timeline.latest_received(message) >= Some(posted) {
            timeline.part(Part { kind: PartKind::Cancelled, ..Part::complete(number) });
            self.numbers.free(number);
            (open.number, open.posted) = (Some(timeline.fresh_request()), None);
            let (kind, RawPart { tag, bytes, .. }) = (PartKind::Recv, end);
            let post = Part { kind, peer, tag, comm: asks.comm, bytes, request: open.number };
            posted = timeline.post_again(post, posted);
            open.purpose.learns = None;
        }
        timeline.note_received(message, posted);
        self.overtake(message, posted, own.call);
        Some(())
    }

    /// Completes or frees the oldest request with this handle. An inactive one has none.
    /// Returns the family of its call, if a trace cannot describe that.
    pub fn end(
        &mut self,
        timeline: &mut Timeline,
        raw: RawPart,
        handle: Handle,
    ) -> Option<Unmodelled> {
        let queue = self.open.get_mut(&raw.handle)?;
        // Between a wait's return and its record, another thread may use the handle from start to end.
        let rivals = if timeline.is_concurrent() { MAX_RACERS } else { 1 };
        let shareable = queue.iter().take(rivals).all(|open| open.purpose.learns.is_none());
        let mut place = 0;
        if queue.len() > 1
            && (timeline.has_threads() || !shareable)
            && !queue.iter().any(|open| open.more)
        {
            place = queue.iter().rposition(|open| open.made <= self.start).unwrap_or(0);
        }
        let Open { made, purpose, .. } = queue.get(place)?;
        let is_anothers = handle.is_kept && *made > self.start
            || purpose.set_up.is_none() && handle.set_up > Some(*made);
        if is_anothers {
            return None;
        }
        // Without this, the request's second end would take one that another thread has open.
        let stand_in = handle.is_kept.then(|| {
            let (learns, set_up) = (purpose.learns.clone(), purpose.set_up);
            Open::new(None, *made, Purpose { learns, set_up, ..Purpose::default() })
        });
        if place > 0 {
            let own = queue.remove(place)?;
            queue.push_front(own);
        }
        let family = self.end_first(timeline, raw);
        if let Some(stand_in) = stand_in {
            self.open.get_mut(&raw.handle)?.insert(place, stand_in);
        }
        family
    }

    fn end_first(&mut self, timeline: &mut Timeline, raw: RawPart) -> Option<Unmodelled> {
        loop {
            let mut open = self.open.get_mut(&raw.handle)?.pop_front()?;
            if timeline.is_concurrent() {
                self.leave_place(timeline, &mut open, raw);
            }
            let Some(number) = open.number else { return open.purpose.unmodelled };
            self.numbers.free(number);
            let end = Part::complete(number);
            // A wildcard that was cancelled too late and then freed has only that status.
            let late =
                open.cancelling.as_deref().copied().filter(|it| open.wildcard && it.peer >= 0);
            let raw = late.filter(|_| raw.kind == part::FREE).unwrap_or(raw);
            let (tag, bytes) = (raw.tag, raw.bytes);
            // A send's status is not filled in, so its flag counts only after `MPI_Cancel`.
            // The record of another thread's cancel can come after that of the wait.
            let is_receive = timeline.is_concurrent() && open.purpose.asks.is_some();
            if (open.cancelling.is_some() || is_receive) && raw.kind == part::DONE_CANCELLED {
                timeline.part(Part { kind: PartKind::Cancelled, ..end });
            } else if raw.kind == part::FREE {
                if open.wildcard && open.purpose.learns.is_some() {
                    timeline.writer.count(UNKNOWN_SENDERS, 1);
                }
                timeline.part(Part { kind: PartKind::Freed, ..end });
            } else {
                let learns = open.purpose.learns;
                let matched = learns.and_then(|comm| Some((comm.world_rank(raw.peer)?, comm.id)));
                match (matched, matched.and_then(|_| timeline.held_post(open.posted, number))) {
                    (Some((peer, _)), Some(part)) => {
                        (part.peer, part.tag, part.bytes) = (peer, tag, bytes);
                        timeline.part(Part::complete(number));
                    }
                    (Some((peer, comm)), None) if open.wildcard => {
                        timeline.part(Part {
                            kind: PartKind::Matched,
                            peer,
                            tag,
                            comm,
                            bytes,
                            ..end
                        });
                    }
                    _ => timeline.part(Part::complete(number)),
                }
            }
            if !open.more {
                return None;
            }
        }
    }
}

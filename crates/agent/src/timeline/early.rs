//! Posts of calls that overlapped on several threads, each at the time when its call began.
//!
//! A call is known only at its end. Left there, its send could come after a reply to it, and the
//! graph would have a cycle. If the events around its start have to be written first, a chunk is
//! reserved among them for whatever it turns out to post.

use std::collections::VecDeque;

use ripplecast_trace::{
    CommId, Event, Nanos, Op, Part, PartKind, RankId, RankWriter, RegionKey, Reserved, WriteError,
};
use rustc_hash::FxHashMap;

use super::{FRESH_REQUESTS, Store, Timeline};
use crate::sites::Site;

/// Messages with the same communicator, peer and tag are matched in order.
pub type Envelope = (CommId, RankId, i32);

const MIN_ENVELOPES: usize = 1 << 12;

/// What goes before the first event that ends after its time.
pub(super) enum Early {
    Posts(RegionKey, Vec<Part>),
    /// A call that has not ended.
    Unknown,
}

#[derive(Default)]
pub(super) struct Overlaps {
    /// Whether threads may call MPI at once.
    pub is_concurrent: bool,
    /// In order of time.
    pub early: VecDeque<(Nanos, Early)>,
    /// By the start of their calls, and that of the call at hand.
    reserved: Vec<(Nanos, Reserved)>,
    own: Option<(Reserved, Vec<Part>)>,
    /// The latest post of a receive that has been waited for.
    received: FxHashMap<Envelope, Nanos>,
    fresh_requests: u64,
}

impl Overlaps {
    pub fn fresh_request(&mut self) -> u64 {
        self.fresh_requests += 1;
        FRESH_REQUESTS + self.fresh_requests
    }

    fn insert(&mut self, time: Nanos, early: Early) {
        let place = self.early.partition_point(|&(other, _)| other <= time);
        self.early.insert(place, (time, early));
    }

    /// Moves posts that are later than `time` back to it. Open calls keep their starts as their names.
    pub fn rewind(&mut self, time: Nanos) {
        let later = self.early.split_off(self.early.partition_point(|early| early.0 <= time));
        for (own, early) in later {
            self.insert(if matches!(early, Early::Unknown) { own } else { time }, early);
        }
    }

    /// A call's posts, each with a request, and what remains of it.
    fn split(&mut self, parts: &[Part]) -> (Vec<Part>, Vec<Part>) {
        use PartKind::*;
        let (mut posts, mut rest) = (Vec::new(), Vec::new());
        for mut part in parts.iter().copied() {
            match part.kind {
                Send | SyncSend | BufferedSend | Recv | Collective(_) | SparseAlltoall => {
                    if part.request.is_none() {
                        rest.push(Part::complete(*part.request.insert(self.fresh_request())));
                    }
                    posts.push(part);
                }
                MatchedRecv | From | To => posts.push(part),
                _ => rest.push(part),
            }
        }
        (posts, rest)
    }
}

fn remaining_op(rest: &[Part]) -> Op {
    if rest.is_empty() { Op::Other } else { Op::Wait }
}

fn envelope(part: &Part) -> Envelope {
    (part.comm, part.peer, part.tag)
}

/// Whether the order of two posts can decide which message each has.
fn compete(one: &Part, other: &Part) -> bool {
    use PartKind::*;
    let is_open = one.comm == other.comm && [one.peer, other.peer].contains(&RankId::NONE);
    match (one.kind, other.kind) {
        (Recv, Recv) => is_open || envelope(one) == envelope(other),
        (Send | SyncSend | BufferedSend, Send | SyncSend | BufferedSend) => {
            envelope(one) == envelope(other)
        }
        _ => false,
    }
}

impl Timeline<'_> {
    pub fn is_concurrent(&self) -> bool {
        self.overlaps.is_concurrent
    }

    /// Notes a call that has begun. [`Self::during_call`] ends it.
    pub fn begin_call(&mut self, start: Nanos) {
        self.overlaps.is_concurrent = true;
        self.overlaps.insert(start, Early::Unknown);
    }

    /// Runs `add`, which adds the call that began at `start`.
    #[inline]
    pub fn during_call(
        &mut self,
        start: Nanos,
        add: impl FnOnce(&mut Self) -> Result<(), WriteError>,
    ) -> Result<(), WriteError> {
        let Overlaps { is_concurrent: true, early, reserved, own, .. } = &mut self.overlaps else {
            return add(self);
        };
        let first = early.partition_point(|&(time, _)| time < start);
        let mut same = early.range(first..).take_while(|&&(time, _)| time == start);
        if let Some(at) = same.position(|(_, early)| matches!(early, Early::Unknown)) {
            early.remove(first + at);
        } else if let Some(at) = reserved.iter().position(|&(time, _)| time == start) {
            *own = Some((reserved.swap_remove(at).1, Vec::new()));
        }
        add(self)?;
        match self.overlaps.own.take() {
            Some((place, posts)) => Ok(self.writer.fill(place, &posts, self.sink)?),
            None => Ok(()),
        }
    }

    /// Those that never ended have posted nothing.
    pub(super) fn forget_open_calls(&mut self) -> Result<(), WriteError> {
        self.overlaps.early.retain(|(_, early)| !matches!(early, Early::Unknown));
        for (_, place) in self.overlaps.reserved.drain(..) {
            self.writer.fill(place, &[], self.sink)?;
        }
        Ok(())
    }

    /// Notes that a receive which was posted at `time` has been waited for.
    pub fn note_received(&mut self, envelope: Envelope, time: Nanos) {
        let received = &mut self.overlaps.received;
        if received.len() >= MIN_ENVELOPES && received.len() == received.capacity() {
            let oldest = self.held.first().map_or(self.now, |held| held.start);
            received.retain(|_, time| *time >= oldest);
            received.reserve(received.len());
        }
        let latest = received.entry(envelope).or_insert(time);
        *latest = time.max(*latest);
    }

    /// The same for the blocking receives and matched probes of the call at hand.
    pub(super) fn note_own_receives(&mut self, start: Nanos, end: Nanos) {
        for at in (self.held_parts_end() - self.first_part) as usize..self.parts.len() {
            match self.parts[at] {
                part @ Part { kind: PartKind::Recv, request: None, .. } => {
                    self.note_received(envelope(&part), start);
                }
                part @ Part { kind: PartKind::MatchedProbe, .. } => {
                    self.note_received(envelope(&part), end.max(self.now));
                }
                _ => {}
            }
        }
    }

    /// Moves what others wait for back to `start`. Returns the operation of what remains.
    ///
    /// A receive stays behind any like it that has ended already. Its thread may have been held up
    /// before it posted, and that other receive would then wait for a reply to itself.
    #[cold]
    pub(super) fn post_early(&mut self, op: Op, site: &Site, start: Nanos) -> Op {
        self.writer.count("not modelled: calls that overlapped on several threads", 1);
        self.expect_threads();
        let parts = self.take_back(self.held_parts_end());
        let (mut posts, rest) = self.overlaps.split(&parts);
        let op = if posts.is_empty() { op } else { remaining_op(&rest) };
        let region = self.open.last().copied().unwrap_or(site.region);
        let behind = |received: &FxHashMap<_, _>, part: &Part| {
            let time: Nanos = *received.get(&envelope(part))?;
            (part.kind == PartKind::Recv && time > start).then_some(time)
        };
        let received = &self.overlaps.received;
        let later =
            Vec::from_iter(posts.iter().filter_map(|it| Some((behind(received, it)?, *it))));
        posts.retain(|part| behind(received, part).is_none());
        match &mut self.overlaps.own {
            Some((_, own)) => *own = posts,
            None if posts.is_empty() => {}
            None => self.overlaps.insert(start, Early::Posts(region, posts)),
        }
        for (time, part) in later {
            if time < self.now {
                self.overlaps.insert(time, Early::Posts(region, vec![part]));
            } else {
                self.part(part);
                self.hold(Op::Start, site.region, self.now, self.parts_end());
            }
        }
        self.parts.extend(rest);
        op
    }
}

impl Overlaps {
    /// Writes what goes before `event`. If that event began first, and its own posts have to stay
    /// first, it writes those too and returns what remains of it.
    #[cold]
    pub fn write_before(
        &mut self,
        event: &Event,
        writer: &mut RankWriter,
        sink: &dyn Store,
    ) -> Result<Option<(Op, Vec<Part>)>, WriteError> {
        let (instant, mut remains) = (Event { op: Op::Start, end: event.start, ..*event }, None);
        while let Some((time, early)) = self.early.pop_front_if(|(time, _)| *time < event.end) {
            let competes = |own: &Part| match &early {
                Early::Posts(_, posts) => posts.iter().any(|post| compete(own, post)),
                Early::Unknown => compete(own, own),
            };
            if remains.is_none() && event.start <= time && event.parts.iter().any(competes) {
                let (posts, rest) = self.split(event.parts);
                writer.push(Event { parts: &posts, ..instant }, sink)?;
                remains = Some((remaining_op(&rest), rest));
            }
            match early {
                Early::Posts(region, parts) => {
                    writer.push(Event { region, parts: &parts, ..instant }, sink)?;
                }
                Early::Unknown => {
                    let place = writer.reserve(event.step, event.start, sink)?;
                    sink.fallback(place.chunk(&[])?)?;
                    self.reserved.push((time, place));
                }
            }
        }
        Ok(remains)
    }
}

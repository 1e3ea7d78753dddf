//! Posts of calls that overlapped on several threads, each at the time when its call began.
//!
//! A call is known only at its end. Left there, its send could come after a reply to it, and the
//! graph would have a cycle. If the events around its start have to be written first, a chunk is
//! reserved among them for whatever it turns out to post.

use std::collections::VecDeque;

use ripplecast_trace::setup::OVERLAPPING_CALLS;
use ripplecast_trace::{
    Event, Nanos, Op, Part, PartKind, RankId, RankWriter, RegionKey, Reserved, WriteError,
};

use super::{FRESH_REQUESTS, Pattern, Store, Timeline};
use crate::sites::Site;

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

/// Whether the order of two posts can decide which message each has.
fn compete(one: &Part, other: &Part) -> bool {
    use PartKind::*;
    let is_open = one.comm == other.comm && [one.peer, other.peer].contains(&RankId::NONE);
    match (one.kind, other.kind) {
        (Recv, Recv) => is_open || Pattern::of(one) == Pattern::of(other),
        (Send | SyncSend | BufferedSend, Send | SyncSend | BufferedSend) => {
            Pattern::of(one) == Pattern::of(other)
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

    /// Moves what others wait for back to `start`. Returns the operation of what remains.
    #[cold]
    pub(super) fn post_early(&mut self, op: Op, site: &Site, start: Nanos) -> Op {
        self.writer.count(OVERLAPPING_CALLS, 1);
        self.expect_threads();
        let parts = self.take_back(self.held_parts_end());
        let (all, rest) = self.overlaps.split(&parts);
        let op = if all.is_empty() { op } else { remaining_op(&rest) };
        let region = self.open.last().copied().unwrap_or(site.region);
        let mut posts = Vec::new();
        for post in all {
            // Receives with a request have taken their place already.
            let blocks = !parts.contains(&post);
            posts.extend(match post.kind {
                PartKind::Recv if blocks => self.queue_up(post, Pattern::of(&post), start).0,
                PartKind::SyncSend => self.queue_up(post, Pattern::of(&post), start).0,
                _ => Some(post),
            });
        }
        match &mut self.overlaps.own {
            Some((_, own)) => *own = posts,
            None if posts.is_empty() => {}
            None => self.overlaps.insert(start, Early::Posts(region, posts)),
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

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
use rustc_hash::FxHashMap;

use super::{FRESH_REQUESTS, Pattern, Store, Timeline};
use crate::sites::Site;

/// A program may use each tag only once.
const MAX_PATTERNS: usize = 1 << 16;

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
    /// Each with the start of its call, and the time that it has among the posts.
    reserved: Vec<(Nanos, Nanos, Reserved)>,
    /// That of the call at hand.
    own: Option<(Reserved, Vec<Part>)>,
    own_time: Nanos,
    fresh_requests: u64,
    /// The latest post of a receive that has ended, by what covers its message.
    received: FxHashMap<Pattern, Nanos>,
    /// The same for those that it has lost, or that came before it was kept.
    unnoted_until: Option<Nanos>,
    /// The message and the post of each blocking receive of the last call.
    just_received: Vec<(Pattern, Nanos)>,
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
        if !std::mem::replace(&mut self.overlaps.is_concurrent, true) {
            self.overlaps.unnoted_until = Some(self.now - Nanos(1));
        }
        self.overlaps.insert(start, Early::Unknown);
    }

    /// Notes the end of a receive that was `posted` at that time.
    pub fn note_received(&mut self, message: Pattern, posted: Nanos) {
        let received = &mut self.overlaps.received;
        if received.len() >= MAX_PATTERNS {
            self.overlaps.unnoted_until = received.drain().map(|(_, posted)| posted).max();
        }
        for pattern in [message, Pattern { peer: None, tag: None, ..message }] {
            let latest = received.entry(pattern).or_insert(posted);
            *latest = posted.max(*latest);
        }
    }

    /// No receive that has ended with such a message has a later post.
    pub fn latest_received(&self, message: Pattern) -> Option<Nanos> {
        self.overlaps.received.get(&message).copied().max(self.overlaps.unnoted_until)
    }

    fn note_blocking(&mut self, message: Pattern, posted: Nanos) {
        self.note_received(message, posted);
        self.overlaps.just_received.push((message, posted));
    }

    /// The message and the post of each blocking receive and matched probe since the last look.
    pub fn just_received(&mut self) -> impl Iterator<Item = (Pattern, Nanos)> {
        self.overlaps.just_received.drain(..)
    }

    /// Notes the blocking receives and matched probes of the call at hand.
    pub(super) fn note_receives(&mut self, start: Nanos, end: Nanos) {
        for number in self.held_parts_end()..self.parts_end() {
            match self.held_part(number).map(|part| (part.kind, part.request, Pattern::of(part))) {
                Some((PartKind::Recv, None, message)) => self.note_blocking(message, start),
                Some((PartKind::MatchedProbe, _, message)) => {
                    self.note_blocking(message, end.max(self.now))
                }
                _ => {}
            }
        }
    }

    /// Whether `post` goes in the chunk that its call has reserved. It does not if that lies ahead of a
    /// receive that has ended, and may have had the message that `post` would get there.
    fn is_reserved(&self, post: &Part) -> bool {
        let any = Pattern { comm: post.comm, peer: None, tag: None };
        let asks = if post.peer == RankId::NONE { any } else { Pattern::of(post) };
        self.overlaps.own.is_some()
            && (post.kind != PartKind::Recv
                || self.latest_received(asks) < Some(self.overlaps.own_time))
    }

    /// The time that `post` can still be given, if the call at hand began at `start`.
    pub fn earliest(&self, post: &Part, start: Nanos) -> Nanos {
        if self.is_reserved(post) {
            self.overlaps.own_time
        } else {
            self.written_until().max(start)
        }
    }

    /// Posts a receive of `message` again, at `posted` or as soon after as is behind all that have
    /// ended with such a message. Returns that time. The call at hand has to end it.
    #[cold]
    pub fn post_again(&mut self, post: Part, posted: Nanos) -> Nanos {
        let time = self.written_until().max(posted.min(self.now - Nanos(1)));
        let (first, own_time) = self.queue_up(post, Pattern::of(&post), time);
        let region = self.held.last().map_or(RegionKey::NONE, |held| held.region);
        if let Some(first) = first {
            self.overlaps.insert(time, Early::Posts(region, vec![first]));
        }
        own_time
    }

    /// Runs `add`, which adds the call that began at `start`.
    #[inline]
    pub fn during_call(
        &mut self,
        start: Nanos,
        add: impl FnOnce(&mut Self) -> Result<(), WriteError>,
    ) -> Result<(), WriteError> {
        let Overlaps { is_concurrent: true, early, reserved, own, own_time, .. } =
            &mut self.overlaps
        else {
            return add(self);
        };
        let first = early.partition_point(|&(time, _)| time < start);
        let mut same = early.range(first..).take_while(|&&(time, _)| time == start);
        if let Some(at) = same.position(|(_, early)| matches!(early, Early::Unknown)) {
            early.remove(first + at);
        } else if let Some(at) = reserved.iter().position(|&(time, ..)| time == start) {
            let (_, time, place) = reserved.swap_remove(at);
            (*own, *own_time) = (Some((place, Vec::new())), time);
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
        for (.., place) in self.overlaps.reserved.drain(..) {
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
            let (time, is_reserved) = (self.earliest(&post, start), self.is_reserved(&post));
            let is_late = post.kind == PartKind::Recv
                && !is_reserved
                && (self.overlaps.own.is_some() || time > start);
            let (first, own_time) = match post.kind {
                PartKind::Recv if blocks => self.queue_up(post, Pattern::of(&post), time),
                PartKind::SyncSend => self.queue_up(post, Pattern::of(&post), start),
                _ => (Some(post), time),
            };
            if post.kind == PartKind::Recv && blocks {
                self.note_blocking(Pattern::of(&post), own_time);
            }
            match first {
                Some(first) if is_late => {
                    self.overlaps.insert(time, Early::Posts(region, vec![first]))
                }
                first => posts.extend(first),
            }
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
                    self.reserved.push((time, time.max(event.start - Nanos(1)), place));
                }
            }
        }
        Ok(remains)
    }
}

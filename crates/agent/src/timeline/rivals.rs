//! Orders the posts of threads that race for one source and tag.
//!
//! A call's start does not show when it posted, since its thread may have been held up. If a post
//! were put ahead of one that has ended already, that one could wait for a reply to itself. So the
//! times of such posts stay as they are, and their requests take them in the order of their ends.
//! No request then waits for more than had happened by its end.

use std::ops::Range;

use ripplecast_trace::{CommId, Nanos, Op, Part, PartKind, RankId, RegionKey};
use rustc_hash::FxHashMap;

use super::Timeline;
use super::early::Early;

/// The messages that a receive can match.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Pattern {
    pub comm: CommId,
    pub peer: Option<RankId>,
    pub tag: Option<i32>,
}

impl Pattern {
    pub fn of(part: &Part) -> Self {
        Self { comm: part.comm, peer: Some(part.peer), tag: Some(part.tag) }
    }

    /// Each that covers this message.
    pub fn and_wider(self) -> impl Iterator<Item = Self> {
        let Self { comm, peer, tag } = self;
        let both = [(peer, tag), (None, tag), (peer, None), (None, None)];
        both.into_iter().map(move |(peer, tag)| Self { comm, peer, tag })
    }

    fn covers(self, part: &Part) -> bool {
        self.comm == part.comm
            && self.peer.is_none_or(|peer| peer == part.peer)
            && self.tag.is_none_or(|tag| tag == part.tag)
    }
}

/// Where a post is that has ended. Parts are given by their index among those held.
#[derive(Clone, Copy)]
enum Slot {
    /// In the event that waits for it.
    Blocking {
        event: usize,
        part: usize,
    },
    Immediate {
        part: usize,
        completion: usize,
    },
    Early {
        entry: usize,
        part: usize,
    },
    /// A matched probe, which cannot give its place to a receive.
    Probe,
}

impl Timeline<'_> {
    /// Puts `post`, whose call began at `start`, behind its rivals that have ended since. Returns
    /// the post that takes its place at `start`, if any, and its own time.
    #[cold]
    pub fn queue_up(
        &mut self,
        post: Part,
        pattern: Pattern,
        start: Nanos,
    ) -> (Option<Part>, Nanos) {
        let mut rivals = self.rivals(post.kind, pattern, start);
        let own_time = rivals.last().map_or(start, |&(time, _)| time);
        let (mut carried, mut moved) = (Some(post), Vec::new());
        while let Some((time, slot)) = rivals.pop() {
            let Some(post) = carried.take() else { break };
            match slot {
                Slot::Early { entry, part } => {
                    if let Early::Posts(_, posts) = &mut self.overlaps.early[entry].1 {
                        carried = Some(std::mem::replace(&mut posts[part], post));
                    }
                }
                Slot::Immediate { part, completion } => {
                    // Its number may have been another's at the earlier time.
                    let request = Some(self.fresh_request());
                    self.parts[completion].request = request;
                    carried =
                        Some(Part { request, ..std::mem::replace(&mut self.parts[part], post) });
                }
                Slot::Blocking { event, part } => {
                    let number = self.fresh_request();
                    let own = std::mem::replace(&mut self.parts[part], Part::complete(number));
                    if self.parts_of(event).len() == 1 {
                        self.held[event].op = Op::Wait;
                    }
                    carried = Some(Part { request: Some(number), ..own });
                    moved.push((time.min(self.held[event].end - Nanos(1)), post));
                }
                Slot::Probe => moved.push((time, post)),
            }
        }
        let region = self.held.last().map_or(RegionKey::NONE, |held| held.region);
        for (time, post) in moved.into_iter().rev() {
            let first = self.overlaps.early.partition_point(|early| early.0 < time);
            self.overlaps.early.insert(first, (time, Early::Posts(region, vec![post])));
            // It needs an event to go before, ahead of the one that completes it.
            if time >= self.now {
                self.hold(Op::Compute, region, time + Nanos(1), self.held_parts_end());
            }
        }
        (carried, own_time)
    }

    /// The time from which a post is behind all receives that have ended with such a message, or `start`.
    pub fn last_received(&self, message: Pattern, start: Nanos) -> Nanos {
        let held = self.rivals(PartKind::Recv, message, start).last().map(|&(time, _)| time);
        let written = self.latest_received(message).map(|time| time.min(self.written_until()));
        held.or(written.map(|time| time + Nanos(1))).map_or(start, |time| time.max(start))
    }

    fn parts_of(&self, event: usize) -> Range<usize> {
        let first = event.checked_sub(1).map_or(self.first_part, |last| self.held[last].parts_end);
        (first - self.first_part) as usize..(self.held[event].parts_end - self.first_part) as usize
    }

    /// The posts after `start` that compete with one of this kind and have ended, in order.
    fn rivals(&self, kind: PartKind, pattern: Pattern, start: Nanos) -> Vec<(Nanos, Slot)> {
        let (mut rivals, mut completions) = (Vec::new(), FxHashMap::default());
        let first = self.held.partition_point(|held| held.end <= start);
        for (event, held) in self.held.iter().enumerate().skip(first).rev() {
            for part in self.parts_of(event).rev() {
                let own = &self.parts[part];
                let is_rival = own.kind == kind && held.start > start && pattern.covers(own);
                match (own.kind, own.request) {
                    (PartKind::Complete, Some(number)) => _ = completions.insert(number, part),
                    (PartKind::MatchedProbe, _)
                        if kind == PartKind::Recv && pattern.covers(own) =>
                    {
                        rivals.push((held.end, Slot::Probe));
                    }
                    (_, Some(number)) => {
                        let completion = completions.remove(&number).filter(|_| is_rival);
                        let slot =
                            completion.map(|completion| Slot::Immediate { part, completion });
                        rivals.extend(slot.map(|slot| (held.start, slot)));
                    }
                    (_, None) if is_rival => {
                        rivals.push((held.start, Slot::Blocking { event, part }))
                    }
                    _ => {}
                }
            }
        }
        rivals.reverse();
        let first = self.overlaps.early.partition_point(|&(time, _)| time <= start);
        for (entry, (time, early)) in self.overlaps.early.iter().enumerate().skip(first) {
            let Early::Posts(_, posts) = early else { continue };
            for (part, post) in posts.iter().enumerate() {
                let has_ended = post.request.is_some_and(|it| completions.contains_key(&it));
                if post.kind == kind && pattern.covers(post) && has_ended {
                    rivals.push((*time, Slot::Early { entry, part }));
                }
            }
        }
        rivals.sort_by_key(|&(time, _)| time);
        rivals
    }
}

//! The queue of receives: orders the posts of threads that race for one source and tag.
//!
//! A call's start does not show when it posted, since its thread may have been held up. If a post
//! lay ahead of a receive that ended before it, that one could wait for a reply to itself. So when
//! a receive ends, it moves behind all that have ended with such a message, except those that were
//! surely posted after it. Every receive ahead of it had then been matched by its end, so it waits
//! for no more than had happened.

use ripplecast_trace::{CommId, Nanos, Op, Part, PartKind, RankId};
use rustc_hash::FxHashMap;

use crate::layout::{Early, Posts};
use crate::requests::{Entry, Open};
use crate::{Held, Moment, Output, Stage, Thread, Timeline};

/// Past these limits receives are lumped together. That only brings more of them into the order of
/// their ends, which is always safe.
const MAX_CHANNELS: usize = 1 << 16;
const MAX_ENDED_ON_CHANNEL: usize = 16;

/// A receive or a probe that has ended, or several.
#[derive(Clone, Copy, Debug)]
struct Ended {
    /// `None` for those of several threads.
    thread: Option<Thread>,
    /// The earliest start of their calls, and their first slot.
    start: Nanos,
    slot: u64,
    /// Their latest place.
    at: Moment,
    was_moved: bool,
}

impl Ended {
    fn and(self, other: Self) -> Self {
        Self {
            thread: self.thread.filter(|_| self.thread == other.thread),
            start: self.start.min(other.start),
            slot: self.slot.min(other.slot),
            at: self.at.max(other.at),
            was_moved: self.was_moved || other.was_moved,
        }
    }

    /// Whether it has to be ahead of a receive that ends after it.
    fn precedes(&self, receive: &Open) -> bool {
        match self.thread == Some(receive.thread) {
            true => self.was_moved && self.slot < receive.slot,
            false => self.start <= receive.returned,
        }
    }
}

#[derive(Default)]
pub(crate) struct Receives {
    /// By their places.
    ended: FxHashMap<(CommId, RankId, i32), Vec<Ended>>,
    /// Those of any channel that are not listed. `None` while threads cannot race.
    unlisted: Option<Ended>,
}

impl Receives {
    #[inline]
    pub fn is_tracking(&self) -> bool {
        self.unlisted.is_some()
    }

    /// The place that a receive which ends now has to be behind.
    fn floor(&self, message: &Part, receive: &Open) -> Moment {
        let listed = self.ended.get(&(message.comm, message.peer, message.tag));
        let all = listed.into_iter().flatten().chain(&self.unlisted);
        all.filter(|it| it.precedes(receive)).map(|it| it.at).max().unwrap_or(Moment::NEVER)
    }

    fn note(&mut self, message: &Part, ended: Ended) {
        if self.ended.len() >= MAX_CHANNELS {
            let all = self.ended.drain().flat_map(|(_, all)| all);
            self.unlisted = all.chain(self.unlisted).reduce(Ended::and);
        }
        let all = self.ended.entry((message.comm, message.peer, message.tag)).or_default();
        all.insert(all.partition_point(|other| other.at <= ended.at), ended);
        if all.len() > MAX_ENDED_ON_CHANNEL {
            all[0] = all.remove(0).and(all[0]);
        }
    }
}

impl<O: Output> Timeline<O> {
    /// From now on threads may race.
    pub(crate) fn track_races(&mut self) {
        let at = Moment::new(self.last_end, self.next_call, Stage::Post);
        let thread = Some(self.threads.main);
        let earlier = Ended { thread, start: self.last_end, slot: 0, at, was_moved: false };
        self.receives.unlisted.get_or_insert(earlier);
    }

    /// Gives the receives of the call at hand their places. Its posts are at `posted`, unless that is
    /// ahead of `written`. Returns whether any moved.
    pub(crate) fn order_receives(
        &mut self,
        held: &mut Held,
        posted: Moment,
        written: Moment,
    ) -> bool {
        let (thread, start) = (Some(held.call.thread), held.call.start);
        let mut has_moved = false;
        for slot in held.slots() {
            match self.requests.get(slot) {
                Entry::Blocking(probe @ Part { kind: PartKind::Probe, .. })
                | Entry::Reserve(_, probe) => {
                    let ended = Ended { thread, start, slot, at: held.ended(), was_moved: false };
                    self.receives.note(&probe, ended);
                }
                Entry::Blocking(message @ Part { kind: PartKind::Recv, .. }) => {
                    let mut receive = Open::of(message, slot, held, posted);
                    let floor = self.floor(&message, &receive).max(written);
                    if floor > posted {
                        let index = self.requests.add(receive);
                        self.requests.set(slot, Entry::End(index, PartKind::Complete));
                        held.call.op = if held.slots == 1 { Op::Wait } else { held.call.op };
                        (receive.at, has_moved) = (self.move_behind(index, floor, held), true);
                    }
                    self.note_end(&message, &receive);
                }
                Entry::Post(index) if posted < written && self.message_of(index).is_some() => {
                    self.requests.set(slot, Entry::Empty);
                    self.move_behind(index, written, held);
                    has_moved = true;
                }
                Entry::End(index, PartKind::Complete | PartKind::Matched) => {
                    has_moved |= self.end_receive(index, slot, held);
                }
                _ => {}
            }
        }
        has_moved
    }

    fn message_of(&self, request: usize) -> Option<Part> {
        self.requests.open[request].part.filter(|part| part.kind == PartKind::Recv)
    }

    fn floor(&self, message: &Part, receive: &Open) -> Moment {
        if self.has_helpers() { self.receives.floor(message, receive) } else { Moment::NEVER }
    }

    fn note_end(&mut self, message: &Part, &Open { thread, start, slot, at, .. }: &Open) {
        let was_moved = at.stage == Stage::Moved || at.time > start;
        self.receives.note(message, Ended { thread: Some(thread), start, slot, at, was_moved });
    }

    /// Returns whether the request, which ends in `slot`, is a receive that had to move.
    fn end_receive(&mut self, mut index: usize, slot: u64, held: &mut Held) -> bool {
        let Some(message) = self.message_of(index).filter(|it| it.peer != RankId::NONE) else {
            return false;
        };
        let mut receive = self.requests.open[index];
        let floor = self.floor(&message, &receive);
        let moves = floor > receive.at;
        if moves {
            if receive.is_written {
                self.requests.set(slot, Entry::End(index, PartKind::Cancelled));
                index = self.requests.add(receive.again());
                self.requests.push(Entry::End(index, PartKind::Complete));
                held.slots += 1;
            } else if receive.at.stage == Stage::Moved {
                self.early.retain(|early| early.posts != Posts::Moved(index));
            } else {
                self.requests.set(receive.slot, Entry::Empty);
            }
            receive.at = self.move_behind(index, floor, held);
        }
        self.note_end(&message, &receive);
        moves
    }

    /// Gives a post that is in no slot the place just after `floor`, or after what is written.
    fn move_behind(&mut self, index: usize, floor: Moment, by: &Held) -> Moment {
        let at = Moment::new(
            floor.max(self.receives_written).time.min(by.call.end),
            by.number,
            Stage::Moved,
        );
        self.requests.open[index].at = at;
        self.insert_early(Early { at, posts: Posts::Moved(index) });
        at
    }
}

//! The queue of receives: orders the posts of threads that race for one source and tag.
//!
//! A call's start does not show when it posted, since its thread may have been held up. If a post
//! lay ahead of a receive that ended before it, that one could wait for a reply to itself. So when
//! a receive ends, it moves behind all that have ended with such a message, except those that were
//! surely posted after it. Every receive ahead of it had then been matched by its end, so it waits
//! for no more than had happened.
//!
//! Those that it passes each move up one place, as far as they are still held. The posts then keep
//! their times, which their partners may have waited for. Synchronous sends queue in the same way,
//! but only by such exchanges, since a send must never be late.

use ripplecast_trace::{CommId, Nanos, Part, PartKind, RankId};
use rustc_hash::FxHashMap;

use crate::layout::{Early, Posts};
use crate::requests::{Entry, Open, Requests};
use crate::{Held, Moment, Output, Place, Stage, Thread, Timeline, partition_point};

/// Posts that have been written are lumped together, but for a channel's last few, and so are all
/// past a limit. That only brings more of them into the order of their ends, which is always safe.
const FEWEST_LISTED: usize = 16;
const MAX_LISTED: usize = 1 << 17;

/// A communicator, peer and tag, and whether it is for sending.
type Channel = (CommId, RankId, i32, bool);

fn channel(message: &Part) -> Channel {
    (message.comm, message.peer, message.tag, message.kind.sends())
}

fn queues(part: &Part) -> bool {
    matches!(part.kind, PartKind::Recv | PartKind::SyncSend)
}

/// A post or a probe that has ended, or several.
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
    /// Whether it is one post, which could take another place.
    is_post: bool,
}

impl Ended {
    fn of(&Open { thread, start, slot, place, .. }: &Open) -> Self {
        let at = place.at_most;
        let was_moved = at.stage == Stage::Moved || at.time != start;
        Self { thread: Some(thread), start, slot, at, was_moved, is_post: true }
    }

    fn and(self, other: Self) -> Self {
        Self {
            thread: self.thread.filter(|_| self.thread == other.thread),
            start: self.start.min(other.start),
            slot: self.slot.min(other.slot),
            at: self.at.max(other.at),
            was_moved: self.was_moved || other.was_moved,
            is_post: false,
        }
    }

    /// Whether it has to be ahead of a post that ends after it.
    fn precedes(&self, post: &Open) -> bool {
        match self.thread == Some(post.thread) {
            true => self.was_moved && self.slot < post.slot,
            false => self.start <= post.returned,
        }
    }
}

#[derive(Default)]
pub(crate) struct Receives {
    /// By their places.
    ended: FxHashMap<Channel, Vec<Ended>>,
    listed: usize,
    /// Those of any channel that are not listed. `None` while threads cannot race.
    unlisted: Option<Ended>,
}

impl Receives {
    #[inline]
    pub fn is_tracking(&self) -> bool {
        self.unlisted.is_some()
    }

    /// The place that a post which ends now has to be behind.
    #[inline(always)]
    fn floor(&self, message: &Part, post: &Open) -> Moment {
        let listed = self.ended.get(&channel(message)).into_iter().flatten().rev();
        let last = listed.take_while(|it| it.at > post.place.at).find(|it| it.precedes(post));
        let unlisted = self.unlisted.as_ref().filter(|it| it.precedes(post));
        last.into_iter().chain(unlisted).map(|it| it.at).max().unwrap_or(Moment::NEVER)
    }

    #[inline(always)]
    fn note(&mut self, message: &Part, ended: Ended, requests: &Requests) {
        if self.listed >= MAX_LISTED {
            let all = self.ended.drain().flat_map(|(_, all)| all);
            (self.unlisted, self.listed) = (all.chain(self.unlisted).reduce(Ended::and), 0);
        }
        let all = self.ended.entry(channel(message)).or_default();
        all.insert(partition_point(all.len(), |index| all[index].at <= ended.at), ended);
        self.listed += 1;
        let half = all.len() / 2;
        if half > FEWEST_LISTED && requests.held(all[half].slot).is_none() {
            let lump = all.drain(1..half).reduce(Ended::and).expect("there are several");
            (all[0], self.listed) = (all[0].and(lump), self.listed - (half - 1));
        }
    }
}

impl<O: Output> Timeline<O> {
    /// From now on threads may race.
    pub(crate) fn track_races(&mut self) {
        let (start, thread) = (self.last_end, Some(self.threads.main));
        let at = Moment::new(start, self.next_call, Stage::Post);
        let earlier = Ended { thread, start, slot: 0, at, was_moved: false, is_post: false };
        self.receives.unlisted.get_or_insert(earlier);
    }

    /// Gives the posts that end in the call at hand their places, and returns whether any moved.
    /// The call's own posts are at its start, or in the place that was `reserved`.
    #[inline(always)]
    pub(crate) fn order_posts(&mut self, held: &mut Held, reserved: Option<Place>) -> bool {
        let posted = reserved.unwrap_or(held.posted().into());
        let is_late = reserved.is_none() && posted.at < self.receives_written;
        let mut has_moved = false;
        self.requests.note_posts(held, posted);
        for slot in held.slots() {
            match self.requests.get(slot) {
                Entry::Blocking(probe @ Part { kind: PartKind::Probe, .. })
                | Entry::Reserve(_, probe) => {
                    let ended = Ended::of(&Open::of(probe, slot, held, held.ended().into()));
                    let ended = Ended { was_moved: false, is_post: false, ..ended };
                    self.receives.note(&probe, ended, &self.requests);
                }
                Entry::Blocking(message) if queues(&message) => {
                    let mut post = Open::of(message, slot, held, posted);
                    let (floor, is_free) = (self.floor(&message, &post), reserved.is_none());
                    let moves = match message.kind {
                        PartKind::Recv => floor > posted.at || is_late,
                        _ => floor > posted.at && is_free,
                    };
                    if moves {
                        let index = self.requests.add(post);
                        self.requests.set(slot, Entry::End(index, PartKind::Complete));
                        post.place = self.requeue(index, floor, is_free && !is_late, held);
                        (held.is_split, has_moved) = (true, true);
                    }
                    self.receives.note(&message, Ended::of(&post), &self.requests);
                }
                Entry::Post(index) if is_late && self.is_receive(index) => {
                    self.requests.set(slot, Entry::Empty);
                    self.requeue(index, Moment::NEVER, false, held);
                    (held.is_split, has_moved) = (true, true);
                }
                Entry::End(index, PartKind::Complete | PartKind::Matched) => {
                    has_moved |= self.end_request(index, slot, held);
                }
                _ => {}
            }
        }
        has_moved
    }

    fn is_receive(&self, request: usize) -> bool {
        self.requests.open[request].part.is_some_and(|part| part.kind == PartKind::Recv)
    }

    fn floor(&self, message: &Part, post: &Open) -> Moment {
        if self.has_helpers() { self.receives.floor(message, post) } else { Moment::NEVER }
    }

    /// Returns whether the request, which ends in `slot`, had to move.
    fn end_request(&mut self, mut index: usize, slot: u64, held: &mut Held) -> bool {
        let mut post = self.requests.open[index];
        let Some(message) = post.part.filter(|it| queues(it) && it.peer != RankId::NONE) else {
            return false;
        };
        let floor = self.floor(&message, &post);
        let moves = floor > post.place.at && (self.is_receive(index) || !post.is_written);
        if moves {
            if post.is_written {
                self.requests.set(slot, Entry::End(index, PartKind::Cancelled));
                index = self.requests.add(post.again());
                self.requests.push(Entry::End(index, PartKind::Complete));
                held.slots += 1;
            } else {
                self.take_out(&Ended::of(&post)).expect("a post that is not written is held");
            }
            post.place = self.requeue(index, floor, !post.is_written, held);
        }
        self.receives.note(&message, Ended::of(&post), &self.requests);
        moves
    }

    /// Takes a post out of its place, if it is still held, and gives its request.
    fn take_out(&mut self, post: &Ended) -> Option<usize> {
        let is_own = |early: &Early| matches!(early.posts, Posts::Moved(index) if self.requests.open[index].slot == post.slot);
        let first = self.early.partition_point(|early| early.at < post.at);
        let mut same = self.early.range(first..).take_while(|early| early.at == post.at);
        if let Some(place) = same.position(is_own)
            && let Some(Early { posts: Posts::Moved(index), .. }) = self.early.remove(first + place)
        {
            return Some(index);
        }
        let (index, rest) = match self.requests.held(post.slot)? {
            Entry::Post(index) => (index, Entry::Empty),
            Entry::Blocking(part) => {
                let held = self.held[self.index_of(post.at.call)];
                let index = self.requests.add(Open::of(part, post.slot, &held, post.at.into()));
                (index, Entry::End(index, PartKind::Complete))
            }
            _ => return None,
        };
        self.requests.set(post.slot, rest);
        let call = self.index_of(post.at.call);
        self.held.get_mut(call).into_iter().for_each(|held| held.is_split = true);
        Some(index)
    }

    /// Puts a post that is in no place behind `floor`, and gives its place. If its old one
    /// `is_free`, those that it passes move up.
    fn requeue(&mut self, index: usize, floor: Moment, is_free: bool, by: &Held) -> Place {
        let Open { part, place: Place { at: mut free, .. }, .. } = self.requests.open[index];
        let is_free = is_free && self.receives.unlisted.is_none_or(|unlisted| unlisted.at <= free);
        let channel = channel(&part.expect("it queues by its message"));
        let mut all = self.receives.ended.remove(&channel).unwrap_or_default();
        let first = all.partition_point(|ended| ended.at <= free);
        let mut passed = all[first..].iter_mut().take_while(|ended| ended.at <= floor).peekable();
        while let Some(ended) = passed.peek_mut().filter(|ended| is_free && ended.is_post)
            && let Some(other) = self.take_out(ended)
        {
            self.place(other, free, free.time);
            (free, ended.at, ended.was_moved) = (ended.at, free, true);
            passed.next();
        }
        let is_behind = is_free && passed.peek().is_none() && free >= floor;
        self.receives.ended.insert(channel, all);
        if is_behind || !self.is_receive(index) {
            return self.place(index, free, free.time);
        }
        let time = floor.max(self.receives_written).time.min(by.call.end);
        let start = self.requests.open[index].start.min(time);
        self.place(index, Moment::new(time, by.number, Stage::Moved), start)
    }

    /// The post shows no earlier than `time`.
    fn place(&mut self, index: usize, at: Moment, time: Nanos) -> Place {
        let open = &mut self.requests.open[index];
        (open.place, open.start) = (at.into(), time);
        self.insert_early(Early { at, posts: Posts::Moved(index) });
        at.into()
    }
}

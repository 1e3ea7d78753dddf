//! Writes the oldest call that is held, after the posts that lie before its end.
//!
//! A call is known only at its end. Left there, its send could come after a reply to it, and the
//! graph would have a cycle. So its posts go to the time when it began, even within another
//! thread's wait. If the events there have to be written first, a place is reserved among them.

use ripplecast_trace::{Event, Nanos, Op, Part, PartKind, RegionKey, Step, Unmodelled, WriteError};

use crate::ops::{compete, is_post, op_of_parts, receives};
use crate::requests::Entry;
use crate::{Held, Moment, Output, Place, Site, Timeline, counter};

/// So many held calls are searched for the main thread's next one.
const MOST_CALLS_AHEAD: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Posts {
    /// Of a call that has not ended.
    Unknown,
    /// Of the held call with this number.
    OfCall(u64),
    /// Of a post that was moved, by its request.
    Moved(usize),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Early {
    pub at: Moment,
    pub posts: Posts,
}

impl Early {
    pub fn of(held: &Held) -> Self {
        Self { at: held.posted(), posts: Posts::OfCall(held.number) }
    }
}

fn or(region: RegionKey, otherwise: RegionKey) -> RegionKey {
    if region == RegionKey::NONE { otherwise } else { region }
}

impl<O: Output> Timeline<O> {
    #[inline(always)]
    pub(crate) fn insert_early(&mut self, early: Early) {
        if self.early.back().is_none_or(|last| last.at <= early.at) {
            return self.early.push_back(early);
        }
        self.early.insert(self.early.partition_point(|other| other.at <= early.at), early);
    }

    pub(crate) fn index_of(&self, call: u64) -> usize {
        (call - self.held[0].number) as usize
    }

    #[inline(always)]
    fn is_in_background(&self, held: &Held) -> bool {
        !held.serves_main && self.threads.is_in_background(held.call.thread)
    }

    /// `None` if that is not known.
    fn is_of_background(&self, early: &Early) -> Option<bool> {
        Some(match early.posts {
            Posts::Unknown => return None,
            Posts::OfCall(call) => self.is_in_background(&self.held[self.index_of(call)]),
            Posts::Moved(index) => self.threads.is_in_background(self.requests.open[index].thread),
        })
    }

    fn beginnings(&self, posts: Posts) -> impl Iterator<Item = Part> {
        let (slots, moved) = match posts {
            Posts::Unknown => (0..0, None),
            Posts::OfCall(call) => (self.held[self.index_of(call)].slots(), None),
            Posts::Moved(index) => (0..0, self.requests.open[index].part),
        };
        self.requests.beginnings(slots).chain(moved)
    }

    fn compete(&self, one: Posts, other: Posts) -> bool {
        self.beginnings(one).any(|own| self.beginnings(other).any(|it| compete(&own, &it)))
    }

    /// Whether all is known that would be written with the oldest call.
    #[inline(always)]
    pub(crate) fn is_front_settled(&self) -> bool {
        let is_pending = |early: &Early| match early.posts {
            Posts::OfCall(call) => self.requests.is_pending(self.held[self.index_of(call)].slots()),
            _ => false,
        };
        let front = &self.held[0];
        !self.requests.is_pending(front.slots())
            && !self.early.iter().take_while(|early| early.at < front.ended()).any(is_pending)
    }

    #[inline(always)]
    pub(crate) fn write_front(&mut self) -> Result<(), WriteError> {
        match self.receives.is_tracking() {
            true => self.write_front_beside_threads()?,
            false => self.write_whole(&self.held[0].clone())?,
        }
        let front = self.held.pop_front().expect("a call is held");
        self.requests.release(front.slots);
        Ok(())
    }

    #[inline(never)]
    fn write_front_beside_threads(&mut self) -> Result<(), WriteError> {
        let mut front = self.held[0];
        let (thread, is_main) = (front.call.thread, front.call.thread == self.threads.main);
        if front.is_empty_poll() && self.has_helpers() && !(is_main && self.polls.is_full(thread)) {
            self.polls.push(front);
            return Ok(());
        }
        if front.call.op != Op::Compute && self.is_in_background(&front) {
            self.output.count(counter::BACKGROUND_CALLS, 1);
            return self.write_background_call();
        }
        let is_overlapped = self.early.front().is_some_and(|early| early.at < front.ended());
        let mut may_be_awaited = false;
        if is_overlapped || front.call.start > front.call.end || self.threads.listens(thread) {
            (front, may_be_awaited) = self.write_within_front()?;
        }
        if !is_main && front.call.op != Op::Compute {
            self.output.count(counter::HELPER_CALLS, 1);
            if front.awaits {
                self.output.count(counter::HELPER_WAITS, 1);
            }
        }
        let is_spent = front.is_split && !front.awaits && !front.call.op.is_file_call();
        if is_spent && front.slots().all(|slot| matches!(self.requests.get(slot), Entry::Empty)) {
            return Ok(());
        }
        self.end_polls((is_main || front.awaits).then_some(thread), front.call.start)?;
        self.end_polls(None, front.call.end)?;
        if self.requests.beginnings(front.slots()).any(|part| receives(&part)) {
            self.receives_written = self.receives_written.max(front.posted());
        }
        if may_be_awaited && self.written < front.call.start {
            self.write_listening(&mut front)?;
        }
        self.write_whole(&front)?;
        match front.call.op {
            Op::Compute => {}
            Op::Collective(_) => *self.unanswered(front.step) = 0,
            _ => *self.unanswered(front.step) += self.sends() - i64::from(front.receives),
        }
        Ok(())
    }

    /// Writes the posts that lie before the oldest call's end, and gives what is left of that call.
    /// Also says whether the compute before that may have been a wait for it.
    #[inline(never)]
    fn write_within_front(&mut self) -> Result<(Held, bool), WriteError> {
        let front = self.held[0];
        self.write_early_until(front.posted())?;
        if front.has_posts {
            self.decide_whether_to_split(&front);
        }
        self.write_early_until(front.ended())?;
        let mut front = self.held[0];
        let (threads, thread) = (&self.threads, front.call.thread);
        if front.is_need_in_doubt
            && !(threads.hears_first(thread) && threads.has_always_heard_first(thread))
        {
            front.needed_since = None;
        }
        let is_unawaited = self.is_unawaited(&front);
        if is_unawaited {
            (front.call.start, front.awaits) = (front.call.end, false);
        } else if let Some(since) = front.needed_since.filter(|_| self.is_unasked(&front)) {
            front.call.start = front.call.start.max(since);
        }
        Ok((front, is_unawaited && (front.receives > 0 || front.call.op == Op::Probe)))
    }

    /// Writes the time before a listener's message. A main thread that spins for it looks like one that
    /// works, so that is marked: as compute, and where it was more likely a wait, as a failed test.
    fn write_listening(&mut self, held: &mut Held) -> Result<(), WriteError> {
        let Held { call, region, step, .. } = *held;
        let (start, end) = (std::mem::replace(&mut self.written, call.start), call.start);
        let usual = self.threads.usual_part_of(call.thread, end - start);
        let until = usual.map_or(end, |usual| start + usual);
        let event = |op, otherwise, start, end| Event {
            op,
            region: or(region, otherwise),
            parts: &[Part::LISTENING],
            step,
            start,
            end,
        };
        // It is the main thread's time. Its name must not depend on whether the message came before it ended.
        let mut later = self.held.iter().take(MOST_CALLS_AHEAD).map(|held| held.call);
        let next = later.find(|call| call.thread == self.threads.main).unwrap_or(call).site;
        self.output.locate(next.stack);
        self.output.write(event(Op::Compute, next.before, start, until))?;
        if until < end {
            self.output.locate(call.site.stack);
            self.output.write(event(Op::Test, call.site.region, until, end))?;
            // Only a poll ends a run of polls.
            (held.call.op, held.is_split) =
                (if call.op == Op::Probe { call.op } else { Op::Test }, false);
        }
        Ok(())
    }

    fn write_early_until(&mut self, end: Moment) -> Result<(), WriteError> {
        while self.early.front().is_some_and(|early| early.at < end) {
            self.write_early(0)?;
        }
        Ok(())
    }

    /// A thread that always listens gets messages while the rank still computes. The rank is taken
    /// to wait for one only once it has sent its own, or its main thread sleeps.
    fn is_unawaited(&mut self, held: &Held) -> bool {
        self.is_unasked(held) && held.needed_since.is_none_or(|since| since >= held.call.end)
    }

    fn is_unasked(&mut self, held: &Held) -> bool {
        let listens = held.awaits && !held.serves_main && self.threads.listens(held.call.thread);
        listens && *self.unanswered(held.step) <= 0
    }

    fn unanswered(&mut self, step: Step) -> &mut i64 {
        if self.unanswered.0 != step {
            self.unanswered = (step, 0);
        }
        &mut self.unanswered.1
    }

    /// Those of the event at hand.
    fn sends(&self) -> i64 {
        self.parts.iter().filter(|part| part.kind.sends() && !part.is_file_request()).count() as i64
    }

    /// A call stays whole unless a post lies within it that has to come after its own.
    fn decide_whether_to_split(&mut self, front: &Held) {
        let own = Early::of(front);
        let mut first = self.early.iter().take_while(|early| early.at <= own.at);
        if let Some(index) = first.position(|early| early.posts == own.posts) {
            self.early.remove(index);
        }
        if self.is_unasked(front) {
            return self.insert_early(own);
        }
        let intrudes = |early: &Early| match self.is_of_background(early) {
            None => self.beginnings(own.posts).any(|part| compete(&part, &part)),
            Some(is_background) => !is_background || self.compete(own.posts, early.posts),
        };
        let within = self.early.iter().take_while(|early| early.at < front.ended());
        if within.filter(|early| early.at >= own.at).any(intrudes) {
            self.insert_early(own);
        }
    }

    /// Notes that any receives among `posts` are being written.
    fn note_receives(&mut self, posts: Posts, at: Moment) {
        if self.beginnings(posts).any(|part| receives(&part)) {
            self.receives_written = self.receives_written.max(at);
        }
    }

    /// Writes the posts at `index` among the early ones. They have the oldest call's region and step.
    fn write_early(&mut self, index: usize) -> Result<(), WriteError> {
        let (early, Held { region, step, .. }) = (self.early[index], self.held[0]);
        let is_background = self.is_of_background(&early) == Some(true);
        self.early.remove(index);
        let (thread, start, site) = match early.posts {
            Posts::Unknown => {
                let place = self.output.reserve(step, self.written)?;
                self.receives_written = self.receives_written.next().max(early.at);
                self.reserved.push((Place { at: early.at, at_most: self.receives_written }, place));
                return Ok(());
            }
            Posts::OfCall(call) => {
                let call = self.held[self.index_of(call)].call;
                (call.thread, call.start, call.site)
            }
            Posts::Moved(index) => {
                let open = &self.requests.open[index];
                (open.thread, open.start, Site::NONE)
            }
        };
        self.note_receives(early.posts, early.at);
        if !is_background {
            self.end_polls(Some(thread).filter(|&it| it == self.threads.main), start)?;
            self.output.locate(site.stack);
            self.compute_until(start, or(region, site.before), step)?;
        }
        let mut op = None;
        if let Posts::OfCall(call) = early.posts {
            let index = self.index_of(call);
            let mut held = self.held[index];
            self.split_posts(&mut held, false);
            (self.held[index], op) = (held, Some(held.call.op).filter(|op| op.is_file_call()));
        } else if let Posts::Moved(index) = early.posts {
            self.parts.clear();
            self.parts.extend(self.requests.write_post(index, false));
        }
        if !is_background {
            *self.unanswered(step) += self.sends();
        }
        self.write_instant(op.unwrap_or(op_of_parts(&self.parts)), or(region, site.region), step)
    }

    /// Takes a call's posts into `parts`, each with a request, and leaves their completions in it.
    pub(crate) fn split_posts(&mut self, held: &mut Held, is_past: bool) {
        self.parts.clear();
        for slot in held.slots() {
            let (post, rest) = match self.requests.get(slot) {
                Entry::Post(index) => (self.requests.write_post(index, is_past), Entry::Empty),
                Entry::Blocking(part) if matches!(part.kind, PartKind::From | PartKind::To) => {
                    (Some(part), Entry::Empty)
                }
                Entry::Blocking(part) if is_post(part.kind) => {
                    let index = self.requests.add_post(part);
                    let post = self.requests.write_post(index, is_past);
                    (post, Entry::End(index, PartKind::Complete))
                }
                rest => (None, rest),
            };
            self.parts.extend(post);
            self.requests.set(slot, rest);
        }
        (held.has_posts, held.is_split) = (false, held.is_split || !self.parts.is_empty());
    }

    /// Its messages go where the line has got to. They take no time, and nothing waits for them.
    fn write_background_call(&mut self) -> Result<(), WriteError> {
        let front = self.held[0];
        let own = Early::of(&front);
        if front.has_posts && !self.early.iter().any(|early| early.posts == own.posts) {
            self.insert_early(own);
        }
        // Other threads' posts stay for as long as they can, since their calls may yet be whole.
        let is_due = |line: &Self, early: &Early| line.is_of_background(early) == Some(true);
        while let Some(index) = (self.early.iter())
            .take_while(|early| early.at < front.ended())
            .position(|early| is_due(self, early))
        {
            let index = self.write_rivals(self.early[index].posts, index)?;
            self.write_early(index)?;
        }
        self.write_rivals(own.posts, self.early.partition_point(|it| it.at < front.ended()))?;
        self.note_receives(own.posts, front.ended());
        self.parts.clear();
        for slot in front.slots() {
            let entry = self.requests.get(slot);
            let Some(part) = self.requests.write(slot, false) else { continue };
            let end = |kind| Part { request: part.request, ..Part::new(kind) };
            // A match and a matched probe wait for their message, so a plain receive takes their place.
            let receive = [Part { kind: PartKind::Recv, ..part }, end(PartKind::Freed)];
            match (part.kind, entry) {
                (PartKind::Matched, _) => {
                    self.parts.push(end(PartKind::Cancelled));
                    self.parts.extend(receive);
                }
                (_, Entry::Reserve(index, _)) => {
                    self.parts.extend(receive);
                    self.requests.void(index);
                }
                (PartKind::Probe, _) => {}
                (PartKind::Complete, _) => self.parts.push(end(PartKind::Freed)),
                _ => self.parts.push(part),
            }
        }
        let op = if self.parts.len() == 1 { Op::Other } else { Op::Start };
        self.write_instant(op, or(front.region, front.call.site.region), front.step)
    }

    /// Writes the first `count` early posts, as far as the last that has to be ahead of `posts`.
    /// Returns how many of them are left.
    fn write_rivals(&mut self, posts: Posts, count: usize) -> Result<usize, WriteError> {
        let last = (0..count).rfind(|&index| self.compete(self.early[index].posts, posts));
        let rivals = last.map_or(0, |index| index + 1);
        (0..rivals).try_for_each(|_| self.write_early(0))?;
        Ok(count - rivals)
    }

    /// Writes all that is left of a call or a mark.
    #[inline(always)]
    fn write_whole(&mut self, held: &Held) -> Result<(), WriteError> {
        if held.call.op == Op::Compute {
            self.output.locate(held.call.site.stack);
            return self.compute_until(held.call.start, held.region, held.step);
        }
        self.parts.clear();
        for slot in held.slots() {
            if let Some(part) = self.requests.write(slot, false) {
                self.parts.push(part);
            }
        }
        let keeps_name = !held.is_split || held.call.op.is_file_call();
        let op = if keeps_name { held.call.op } else { op_of_parts(&self.parts) };
        self.write_call(held, op, held.call.end)
    }

    /// Writes the compute before a call, and the call with `parts`.
    #[inline(always)]
    pub(crate) fn write_call(&mut self, held: &Held, op: Op, end: Nanos) -> Result<(), WriteError> {
        let Held { call, region, step, .. } = *held;
        let op = if held.polls_files { Op::Unmodelled(Unmodelled::FileIo) } else { op };
        self.output.locate(call.site.stack);
        let (since, start) = (self.written, self.written.max(call.start));
        let (before, region) = (or(region, call.site.before), or(region, call.site.region));
        self.written = start.max(end);
        let event = Event { op, region, parts: &self.parts, step, start, end: self.written };
        if since == start {
            return self.output.write(event);
        }
        let compute =
            Event { op: Op::Compute, region: before, parts: &[], step, start: since, end: start };
        self.output.write_pair(compute, event)
    }

    /// Writes `parts`, if there are any, in an event of no length.
    fn write_instant(&mut self, op: Op, region: RegionKey, step: Step) -> Result<(), WriteError> {
        let (parts, start) = (&self.parts[..], self.written);
        match parts {
            [] => Ok(()),
            _ => self.output.write(Event { op, region, parts, step, start, end: start }),
        }
    }

    #[inline(always)]
    fn compute_until(
        &mut self,
        end: Nanos,
        region: RegionKey,
        step: Step,
    ) -> Result<(), WriteError> {
        if end <= self.written {
            return Ok(());
        }
        let start = std::mem::replace(&mut self.written, end);
        self.output.write(Event { op: Op::Compute, region, parts: &[], step, start, end })
    }
}

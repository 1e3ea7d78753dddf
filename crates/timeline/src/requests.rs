//! The parts of the calls that are held back, and the requests that tie their posts to their ends.
//!
//! A request gets its number when its post is written: the lowest that is free, so that a loop's
//! events have the same shapes every time round.

use std::ops::Range;

use ripplecast_trace::file_waits::{OtherRequests, UNSURE_NS};
use ripplecast_trace::{Nanos, Op, Part, PartKind, RankId, RequestNumbers};

use crate::slots::Slots;
use crate::{Call, Held, Moment, Output, Place, Thread, Timeline};

/// Numbers from here up are used once each, so they were free at any time in the past.
const FRESH_NUMBERS: u64 = 1 << 32;

/// An open request. Ending or forgetting it uses it up.
#[derive(Debug)]
pub struct Request(usize);

/// The place of a part that is not known yet.
#[derive(Debug)]
pub struct Slot(u64);

#[derive(Clone, Copy, Debug)]
pub enum Ending {
    Complete,
    /// It is complete, and only now is it known that it did this.
    Did(Part),
    Cancelled,
    /// The program does not wait for it. Its message still moves.
    Freed,
    /// It has turned out to involve no other rank.
    Void,
}

/// What a slot holds. Requests are given by their index.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Entry {
    Empty,
    /// A later call will show its part.
    Unknown,
    Blocking(Part),
    /// A matched probe, which opens a request and waits.
    Reserve(usize, Part),
    /// Its part is its request's.
    Post(usize),
    End(usize, PartKind),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Open {
    /// Its post, as far as that is known.
    pub part: Option<Part>,
    pub slot: u64,
    /// The thread that made the post, and when that call began and returned.
    pub thread: Thread,
    pub start: Nanos,
    pub returned: Nanos,
    pub place: Place,
    /// Whether the post is worth holding back, since more may be learnt of it.
    is_pending: bool,
    pub is_written: bool,
    number: Option<u64>,
    /// Whether the trace has ended it before the program, so that its later parts are left out.
    is_void: bool,
    is_forgotten: bool,
    /// Whether a file call made it.
    is_of_file: bool,
}

impl Open {
    const BLANK: Self = Self {
        part: None,
        slot: 0,
        thread: 0,
        start: Nanos::ZERO,
        returned: Nanos::ZERO,
        place: Place { at: Moment::NEVER, at_most: Moment::NEVER },
        is_pending: false,
        is_written: false,
        number: None,
        is_void: false,
        is_forgotten: false,
        is_of_file: false,
    };

    fn new(part: Option<Part>, slot: u64) -> Self {
        Self { part, slot, ..Self::BLANK }
    }

    /// That of a blocking part.
    pub fn of(part: Part, slot: u64, Held { call, .. }: &Held, place: Place) -> Self {
        let (thread, start, returned) = (call.thread, call.start, call.end);
        Self { thread, start, returned, place, ..Self::new(Some(part), slot) }
    }

    /// A new request for the same post.
    pub fn again(self) -> Self {
        Self { is_written: false, number: None, ..self }
    }
}

#[derive(Default)]
pub(crate) struct Requests {
    slots: Slots,
    /// The first slot of the call that is being put together.
    next_slot: u64,
    /// Whether that call ends a file request.
    pub ends_file: bool,
    pub open: Vec<Open>,
    unused: Vec<usize>,
    pub numbers: RequestNumbers,
    fresh_numbers: u64,
}

impl<O: Output> Timeline<O> {
    /// Adds a part that needs no request to the next call.
    #[inline]
    pub fn part(&mut self, part: Part) {
        self.requests.push(Entry::Blocking(Part { request: None, ..part }));
    }

    /// Adds a part that opens a request.
    #[inline(always)]
    pub fn post(&mut self, part: Part) -> Request {
        self.requests.post(Some(part), false)
    }

    /// The same, if only [`Ending::Did`] will say what it does. `asked` is written if that is too late.
    #[inline(always)]
    pub fn post_unknown(&mut self, asked: Option<Part>) -> Request {
        self.requests.post(asked, true)
    }

    /// Adds a matched probe. Its request stands for the message until [`Self::claim`].
    pub fn reserve(&mut self, message: Part) -> Request {
        let index = self.requests.add(Open::new(None, self.requests.slots_end()));
        self.requests.push(Entry::Reserve(index, Part { kind: PartKind::MatchedProbe, ..message }));
        Request(index)
    }

    /// Starts to receive the message of a matched probe. If it `is_unknown`, its end will tell more.
    pub fn claim(&mut self, Request(index): Request, message: Part, is_unknown: bool) -> Request {
        let slot = self.requests.push(Entry::Post(index));
        let open = &mut self.requests.open[index];
        (open.part, open.slot) = (Some(Part { kind: PartKind::MatchedRecv, ..message }), slot);
        (open.is_pending, open.is_written) = (is_unknown, false);
        Request(index)
    }

    /// Keeps the place of a part that a later call will show.
    pub fn slot(&mut self) -> Slot {
        Slot(self.requests.push(Entry::Unknown))
    }

    pub fn fill_slot(&mut self, Slot(slot): Slot, part: Option<Part>) {
        if self.requests.held(slot).is_some() {
            self.requests.set(slot, part.map_or(Entry::Empty, Entry::Blocking));
        }
    }

    /// Ends a request in the next call. Returns false if it is lost, since its post had to be
    /// written before anything was known of it.
    #[inline(always)]
    pub fn end(&mut self, Request(index): Request, ending: Ending) -> bool {
        let open = &mut self.requests.open[index];
        let is_lost = open.is_written && open.part.is_none();
        let lacks_peer = open.is_written && open.part.is_some_and(|it| it.peer == RankId::NONE);
        let kind = match ending {
            Ending::Did(_) if lacks_peer => PartKind::Matched,
            Ending::Complete | Ending::Did(_) => PartKind::Complete,
            Ending::Cancelled | Ending::Void => PartKind::Cancelled,
            Ending::Freed => PartKind::Freed,
        };
        match ending {
            Ending::Did(part) => open.part = Some(part),
            Ending::Void => open.part = None,
            _ => {}
        }
        open.is_pending = false;
        self.requests.ends_file |= open.is_of_file;
        self.requests.push(Entry::End(index, kind));
        !is_lost
    }

    /// Says that the next call ends a file request that has no part.
    pub fn end_file_request(&mut self) {
        self.requests.ends_file = true;
    }

    /// Whether the next call does anything but end a rank's own file requests.
    #[cold]
    pub(crate) fn has_parts_beside_files(&self) -> bool {
        let requests = &self.requests;
        (requests.next_slot..requests.slots_end()).any(|slot| match requests.get(slot) {
            Entry::End(index, _) => {
                !requests.open[index].part.is_some_and(|it| it.is_file_request())
            }
            _ => true,
        })
    }

    /// The op of the next call, which ends a file request.
    #[cold]
    pub(crate) fn op_with_file(&mut self, call: Call) -> Op {
        let Call { op: named, start, end, .. } = call;
        self.requests.ends_file = false;
        let requests = &self.requests;
        let ended = (requests.next_slot..requests.slots_end()).filter_map(|slot| {
            match requests.get(slot) {
                Entry::End(index, PartKind::Complete | PartKind::Matched) => {
                    Some(&requests.open[index])
                }
                _ => None,
            }
        });
        let others = ended.filter(|open| !open.is_of_file).filter_map(|open| open.part.as_ref());
        match OtherRequests::beside_file(named, others.map(OtherRequests::of)) {
            Some((op, counter)) if matches!(named, Op::Wait | Op::Test) => {
                // A loop of tests began after the last other call.
                let since = if named == Op::Test { start.min(self.last_call_end) } else { start };
                self.output.count(counter, 1);
                self.output.count(UNSURE_NS, (end - since).0.max(0) as u64);
                op
            }
            _ => named,
        }
    }

    /// Stops holding a post back, since nothing more will be learnt of it.
    pub fn settle(&mut self, &Request(index): &Request) {
        self.requests.open[index].is_pending = false;
    }

    /// Lets go of a request whose end will not come. Its post stands if it `is_kept`, or was written.
    pub fn forget(&mut self, Request(index): Request, is_kept: bool) {
        let open = &mut self.requests.open[index];
        (open.part, open.is_pending, open.is_forgotten) =
            (open.part.filter(|_| is_kept), false, true);
        if open.is_written {
            self.requests.unused.push(index);
        }
    }
}

impl Requests {
    #[inline(always)]
    pub fn push(&mut self, entry: Entry) -> u64 {
        self.slots.push(entry)
    }

    #[inline]
    fn slots_end(&self) -> u64 {
        self.slots.held.end
    }

    #[inline]
    pub fn held_slots(&self) -> usize {
        self.slots.count()
    }

    /// The first slot of the call that is being put together, and how many it has.
    #[inline]
    pub fn next_slots(&self) -> (u64, u32) {
        (self.next_slot, (self.slots_end() - self.next_slot) as u32)
    }

    #[inline]
    pub fn get(&self, slot: u64) -> Entry {
        self.slots[slot]
    }

    /// `None` if the slot has been written.
    pub fn held(&self, slot: u64) -> Option<Entry> {
        (slot >= self.slots.held.start).then(|| self.get(slot))
    }

    pub fn set(&mut self, slot: u64, entry: Entry) {
        self.slots[slot] = entry;
    }

    /// What some slots begin or probe for, as far as that is known.
    #[inline(always)]
    pub fn beginnings(&self, slots: Range<u64>) -> impl Iterator<Item = Part> {
        slots.filter_map(|slot| match self.get(slot) {
            Entry::Blocking(part) | Entry::Reserve(_, part) => Some(part),
            Entry::Post(index) => self.open[index].part,
            _ => None,
        })
    }

    #[inline]
    pub fn is_pending(&self, mut slots: Range<u64>) -> bool {
        slots.any(|slot| match self.slots[slot] {
            Entry::Post(index) => self.open[index].is_pending,
            entry => matches!(entry, Entry::Unknown),
        })
    }

    #[inline(always)]
    pub fn add(&mut self, open: Open) -> usize {
        let index = self.unused.pop().unwrap_or(self.open.len());
        if index == self.open.len() {
            self.grow();
        }
        self.open[index] = open;
        index
    }

    /// Apart, so that a request goes straight from registers to its place.
    #[cold]
    fn grow(&mut self) {
        self.open.push(Open::BLANK);
    }

    /// A request for a part that had none.
    pub fn add_post(&mut self, part: Part) -> usize {
        self.add(Open::new(Some(part), 0))
    }

    #[inline(always)]
    fn post(&mut self, part: Option<Part>, is_pending: bool) -> Request {
        let (index, slot) = (self.add(Open::BLANK), self.slots_end());
        let open = &mut self.open[index];
        (open.part, open.slot, open.is_pending) = (part, slot, is_pending);
        self.push(Entry::Post(index));
        Request(index)
    }

    /// Notes who made the posts of the call that is being put together, and their place.
    #[inline(always)]
    pub fn note_posts(&mut self, held: &Held, posted: Place) {
        for slot in held.slots() {
            let (index, place) = match self.get(slot) {
                Entry::Post(index) => (index, posted),
                Entry::Reserve(index, _) => (index, held.ended().into()),
                _ => continue,
            };
            let open = &mut self.open[index];
            (open.thread, open.start, open.returned, open.place) =
                (held.call.thread, held.call.start, held.call.end, place);
            open.is_of_file = held.call.op.is_file_call();
        }
    }

    /// The next slot is another call's.
    #[inline]
    pub fn finish_call(&mut self) {
        self.next_slot = self.slots_end();
    }

    /// The part that a slot has in the trace. Slots come in the order in which they are written,
    /// but for a post that `is_past`.
    #[inline(always)]
    pub fn write(&mut self, slot: u64, is_past: bool) -> Option<Part> {
        match self.slots[slot] {
            Entry::Empty | Entry::Unknown => None,
            Entry::Blocking(part) => Some(part),
            Entry::Reserve(index, part) => {
                let part = self.numbered(index, Some(part), is_past);
                if self.open[index].slot == slot {
                    self.note_written(index);
                }
                part
            }
            Entry::Post(index) => self.write_post(index, is_past),
            Entry::End(index, kind) => {
                let Open { number, part, .. } = self.open[index];
                self.unused.push(index);
                self.numbers.free(number?);
                let end = part.filter(|_| kind == PartKind::Matched).unwrap_or(Part::new(kind));
                Some(Part { kind, request: number, ..end })
            }
        }
    }

    #[inline(always)]
    pub fn write_post(&mut self, index: usize, is_past: bool) -> Option<Part> {
        self.note_written(index);
        self.numbered(index, self.open[index].part, is_past)
    }

    #[inline]
    fn note_written(&mut self, index: usize) {
        let open = &mut self.open[index];
        (open.is_written, open.is_pending) = (true, false);
        if open.is_forgotten {
            self.unused.push(index);
        }
    }

    #[inline(always)]
    fn numbered(&mut self, index: usize, part: Option<Part>, is_past: bool) -> Option<Part> {
        let open = &mut self.open[index];
        let part = part.filter(|_| !open.is_void)?;
        if open.number.is_none() {
            self.fresh_numbers += u64::from(is_past);
            let fresh = is_past.then_some(FRESH_NUMBERS + self.fresh_numbers);
            open.number = Some(fresh.unwrap_or_else(|| self.numbers.take()));
        }
        Some(Part { request: open.number, ..part })
    }

    /// Frees the number of a request that the trace ends before the program does.
    pub fn void(&mut self, index: usize) {
        self.open[index].is_void = true;
        if let Some(number) = self.open[index].number.take() {
            self.numbers.free(number);
        }
    }

    /// Drops the slots of a call that has been written.
    #[inline]
    pub fn release(&mut self, slots: u32) {
        self.slots.held.start += u64::from(slots);
    }
}

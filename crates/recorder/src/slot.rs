//! Shows the agent which call a thread is in, so that a call which never ends is known too.
//!
//! It is a few stores to memory that only this thread writes. The call has not been checked yet, so
//! only arguments that are passed by value are read, and MPI is asked at most for a datatype's size.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, Release};

use crate::call::Call;
use crate::collectives::{Block, Layout};
use crate::communicators::{Object, Origin};
use crate::mpi::Handle;
use crate::point::Which;
use crate::table::Family;
use crate::wire::{ANY, Slot, mode, part, slot};
use crate::{link, sys};

impl Slot {
    #[inline]
    pub fn is_polling(&self) -> bool {
        self.state.load(Relaxed) & slot::POLLING != 0
    }

    /// The call has returned. An `idle` one is a poll that found nothing, so its run goes on.
    #[inline]
    pub fn leave(&self, idle: bool) {
        let state = if idle { self.state.load(Relaxed) & !slot::IN_CALL } else { 0 };
        self.state.store(state, Release);
    }

    pub fn save(&'static self) -> Shown {
        let words = self.words().map(|word| word.load(Relaxed)).collect();
        Shown { slot: self, state: self.state.load(Relaxed), site: self.site.load(Relaxed), words }
    }

    fn words(&self) -> impl Iterator<Item = &AtomicU64> {
        let head = [&self.since_ns, &self.polls, &self.count, &self.thread, &self.bytes];
        head.into_iter().chain(self.parts.as_flattened())
    }
}

/// What a slot showed before a callback's call took it.
pub struct Shown {
    slot: &'static Slot,
    state: u32,
    site: u32,
    words: Vec<u64>,
}

impl Shown {
    pub fn restore(&self, now_ns: u64) {
        let slot = self.slot;
        slot.words().zip(&self.words).for_each(|(place, &word)| place.store(word, Relaxed));
        slot.site.store(self.site, Relaxed);
        slot.last_ns.store(now_ns, Relaxed);
        slot.state.store(self.state, Release);
    }
}

/// A slot that is being filled.
struct Filling {
    slot: &'static Slot,
    state: u32,
    count: usize,
    /// How many of the parts are those of earlier polls.
    polled: usize,
}

impl Filling {
    #[inline(always)]
    fn add(&mut self, kind: u8, handle: Handle, peer: i32, tag: i32) {
        let words = [kind.into(), u64::from(tag as u32) << 32 | u64::from(peer as u32), handle];
        let mut earlier = self.slot.parts.iter().take(self.polled);
        if earlier.any(|old| old[2].load(Relaxed) == handle && old[1].load(Relaxed) == words[1]) {
            return;
        }
        match self.slot.parts.get(self.count) {
            Some(place) => {
                link::store(place, words);
                self.count += 1;
            }
            None => self.state |= slot::OVERFLOW,
        }
    }

    #[inline(always)]
    fn add_requests(&mut self, requests: &[Handle], none: Handle) {
        if self.state & slot::OVERFLOW != 0 {
            return;
        }
        for (at, &request) in requests.iter().enumerate().filter(|it| *it.1 != none) {
            self.add(part::DONE, request, ANY, ANY);
            if self.state & slot::OVERFLOW != 0 {
                return self.spread(&requests[at..], none);
            }
        }
    }

    /// Gives half of a full slot to requests from all over the `rest`, so that more partners show.
    #[cold]
    fn spread(&mut self, rest: &[Handle], none: Handle) {
        let places = self.slot.parts.len() / 2;
        let chosen = rest.iter().step_by(rest.len().div_ceil(places) | 1).filter(|it| **it != none);
        self.count -= chosen.clone().count();
        self.polled = self.polled.min(self.count);
        chosen.for_each(|&request| self.add(part::DONE, request, ANY, ANY));
    }
}

impl Family {
    /// Whether it returns at once, and says whether it has found something.
    #[inline(always)]
    pub fn polls(self) -> bool {
        matches!(self, Self::Complete(_, true) | Self::Probe { flag: true, .. })
    }
}

impl Call<'_> {
    #[inline(always)]
    pub fn announce(&self, start_ns: u64) {
        let Some(slot) = self.scratch.slot else { return };
        if self.joins_polls {
            slot.polls.store(slot.polls.load(Relaxed).wrapping_add(1), Relaxed);
            slot.last_ns.store(start_ns, Relaxed);
            return slot.state.store(slot.state.load(Relaxed) | slot::IN_CALL, Release);
        }
        let family = self.family;
        let polls = family.polls();
        let state = if polls { slot::POLLING | slot::ANY } else { 0 };
        let mut filling = Filling { slot, state, count: 0, polled: 0 };
        if polls && slot.is_polling() {
            filling.count = slot.count.load(Relaxed) as usize;
            (filling.state, filling.polled) = (slot.state.load(Relaxed), filling.count);
            slot.polls.store(slot.polls.load(Relaxed).wrapping_add(1), Relaxed);
        } else {
            slot.since_ns.store(start_ns, Relaxed);
            slot.polls.store(1, Relaxed);
        }
        if self.entry.mode == mode::BLOCKING {
            self.add_parts(&mut filling);
            if self.mpi.is_concurrent && family.posts() {
                slot.thread.store(self.scratch.thread.into(), Release);
                slot.bytes.store(self.first_bytes().unwrap_or(slot::UNKNOWN_BYTES), Release);
            }
        }
        slot.site.store(self.site, Relaxed);
        slot.last_ns.store(start_ns, Relaxed);
        slot.count.store(filling.count as u64, Relaxed);
        slot.state.store(filling.state | slot::IN_CALL, Release);
    }

    /// The size of the send or the collective, if arguments that count on every rank give it.
    #[inline(always)]
    fn first_bytes(&self) -> Option<u64> {
        let block = match self.family {
            Family::Send(_) | Family::Sendrecv { .. } => Block::Same(1, 2),
            Family::Collective(layout) if layout.is_rooted() && self.int(layout.comm - 1) < 0 => {
                return None;
            }
            Family::Collective(&Layout { in_place: Some((buffer, block)), .. })
                if self.arguments[buffer] == self.mpi.in_place =>
            {
                block
            }
            Family::Collective(layout) => layout.block,
            Family::Sync { .. }
            | Family::Close(_)
            | Family::NewComm(Origin::Copy | Origin::Parent, _) => Block::Empty,
            _ => return None,
        };
        match block {
            Block::Empty => Some(0),
            Block::Same(count, datatype) => {
                let may_ask = self.mpi.may_be_valid(self.handle(datatype), self.mpi.no_datatype);
                // SAFETY: the positions are those of the function's signature.
                may_ask.then(|| unsafe { self.bytes(count, datatype) })
            }
            Block::Each(..) | Block::EachTyped(..) => None,
        }
    }

    /// The tag is the argument after the peer.
    #[inline(always)]
    fn add_message(&self, filling: &mut Filling, kind: u8, peer: usize, comm: usize) {
        let (peer, tag) = (self.int(peer), self.int(peer + 1));
        if peer != self.mpi.proc_null {
            filling.add(kind, self.handle(comm), peer.max(ANY), tag);
        }
    }

    #[inline(always)]
    fn add_parts(&self, filling: &mut Filling) {
        let (kind, handle, root) = match self.family {
            Family::Send(kind) => return self.add_message(filling, kind, 3, 5),
            Family::Recv => return self.add_message(filling, part::RECV, 3, 5),
            Family::Probe { .. } => return self.add_message(filling, part::PROBE, 0, 2),
            Family::Sendrecv { replace } => {
                let [source, comm] = if replace { [5, 7] } else { [8, 10] };
                self.add_message(filling, part::SEND, 3, comm);
                return self.add_message(filling, part::RECV, source, comm);
            }
            Family::Complete(which, _) => {
                filling.state |= if let Which::Any | Which::Some = which { slot::ANY } else { 0 };
                return filling.add_requests(&self.scratch.requests, self.mpi.no_request);
            }
            Family::Collective(layout) => {
                let root = if layout.is_rooted() { self.int(layout.comm - 1) } else { ANY };
                (layout.kind, self.handle(layout.comm), root)
            }
            Family::Neighbours(layout) => (part::NEIGHBOUR_RECV, self.handle(layout.comm), ANY),
            Family::NewComm(Origin::Copy | Origin::Parent, _) => (part::SYNC, self.handle(0), ANY),
            Family::NewComm(Origin::Members, _) => {
                filling.add(part::SYNC, self.handle(0), ANY, 0);
                (part::MEETING, sys::thread_pointer() as Handle, ANY)
            }
            Family::NewComm(..) | Family::Epoch(_) => {
                (part::MEETING, sys::thread_pointer() as Handle, ANY)
            }
            Family::Open { comm, .. } => (part::SYNC, self.handle(comm), ANY),
            Family::Sync { object: Object::File, .. } | Family::Begin => {
                (part::SYNC, self.arguments[0] as Handle, ANY)
            }
            Family::Sync { handle, .. } => (part::SYNC, self.handle(handle), ANY),
            Family::End => (part::DONE, self.arguments[0] as Handle, ANY),
            Family::Close(_) => (part::SYNC, sys::thread_pointer() as Handle, ANY),
            _ => return,
        };
        filling.add(kind, handle, root, 0);
    }
}

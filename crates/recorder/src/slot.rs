//! Shows the agent which call a thread is in, so that a call which never ends is known too.
//!
//! It is a few stores to memory that only this thread writes. The call has not been checked yet, so
//! only arguments that are passed by value are read, and MPI is asked nothing.

use std::sync::atomic::Ordering::{Relaxed, Release};

use crate::call::Call;
use crate::communicators::{Object, Origin};
use crate::mpi::Handle;
use crate::point::Which;
use crate::table::Family;
use crate::wire::{ANY, Slot, mode, part, slot};
use crate::{link, sys};

impl Slot {
    /// The call has returned. An `idle` one is a poll that found nothing, so its run goes on.
    #[inline]
    pub fn leave(&self, idle: bool) {
        let state = if idle { self.state.load(Relaxed) & !slot::IN_CALL } else { 0 };
        self.state.store(state, Release);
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
}

impl Call<'_> {
    #[inline(always)]
    pub fn announce(&self, start_ns: u64) {
        let Some(slot) = self.scratch.slot else { return };
        let family = self.family;
        let polls = matches!(family, Family::Complete(_, true) | Family::Probe { flag: true, .. });
        let state = if polls { slot::POLLING | slot::ANY } else { 0 };
        let mut filling = Filling { slot, state, count: 0, polled: 0 };
        if polls && slot.state.load(Relaxed) & slot::POLLING != 0 {
            filling.count = slot.count.load(Relaxed) as usize;
            (filling.state, filling.polled) = (slot.state.load(Relaxed), filling.count);
            slot.polls.store(slot.polls.load(Relaxed).wrapping_add(1), Relaxed);
        } else {
            slot.since_ns.store(start_ns, Relaxed);
            slot.polls.store(1, Relaxed);
        }
        if self.entry.mode == mode::BLOCKING {
            self.add_parts(&mut filling);
        }
        slot.site.store(self.site, Relaxed);
        slot.last_ns.store(start_ns, Relaxed);
        slot.count.store(filling.count as u64, Relaxed);
        slot.state.store(filling.state | slot::IN_CALL, Release);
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
                for &request in &self.scratch.requests {
                    if filling.state & slot::OVERFLOW != 0 {
                        break;
                    } else if request != self.mpi.no_request {
                        filling.add(part::DONE, request, ANY, ANY);
                    }
                }
                return;
            }
            Family::Collective(layout) => {
                let root = if layout.is_rooted() { self.int(layout.comm - 1) } else { ANY };
                (layout.kind, self.handle(layout.comm), root)
            }
            Family::Neighbours(layout) => (part::NEIGHBOUR_RECV, self.handle(layout.comm), ANY),
            Family::NewComm(Origin::Copy | Origin::Parent, _) => (part::SYNC, self.handle(0), ANY),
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

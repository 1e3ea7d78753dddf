//! Makes the vain calls of a tight loop part of its run of polls, so that the loop does not flood the ring.
//!
//! The loop's first turns are recorded, and show what it does. After those, a repeated find is one more
//! poll. So is the post of a receive, whose record is put off: it is dropped if the receive is cancelled
//! within the run, and otherwise follows the run.

use std::sync::atomic::Ordering::Release;

use crate::link;
use crate::mpi::Handle;
use crate::session::{POLL_GAP_NS, header};
use crate::wire::{MOST_PUT_OFF, PutOff, part, record};

/// So many vain calls in a row are recorded.
const RECORDED_CALLS: u32 = 16;
/// A shorter gap may be a few misses of the cache. It ends the run, and only the next vain call is recorded.
const PAUSE_NS: u64 = 4 * POLL_GAP_NS;

/// A receive's post: its site, the first word of its call, its request, and its part.
type Post = (u32, u64, Handle, [u64; 3]);

#[derive(Default)]
pub struct Spin {
    /// The thread and the end of the last poll or vain call, and how many vain ones have followed closely.
    last: (u64, u64),
    calls: u32,
    put_off: Vec<Post>,
    /// How many of those the agent can see as they are.
    shown: usize,
    /// The receives whose posts were dropped, and which have yet to be completed or freed.
    dropped: Vec<Post>,
}

fn request_of(&(_, _, handle, [first, _, own]): &Post) -> Handle {
    if first as u8 == part::START { own } else { handle }
}

fn record_of((site, how, handle, [first, address, own]): Post, at_ns: u64) -> [u64; 8] {
    [header(record::CALL, 7, site), how, at_ns, at_ns, handle, first, address, own]
}

impl Spin {
    /// Takes a poll or a vain call.
    #[inline]
    pub fn pass(&mut self, [how, start, end, _]: [u64; 4]) {
        let (thread, last_end) = std::mem::replace(&mut self.last, (how >> 32, end));
        match start.wrapping_sub(last_end) {
            _ if thread != how >> 32 => self.calls = 0,
            ..POLL_GAP_NS => {}
            POLL_GAP_NS..PAUSE_NS => self.calls = self.calls.min(RECORDED_CALLS - 1),
            PAUSE_NS.. => self.calls = 0,
        }
    }

    /// Returns whether a vain call, which has been passed, is to be a poll instead of a record.
    pub fn absorbs(&mut self, site: u32, [how, .., handle]: [u64; 4], parts: &[[u64; 3]]) -> bool {
        self.calls = self.calls.saturating_add(1);
        let take = |posts: &mut Vec<Post>, request: Handle| {
            posts.iter().position(|post| request_of(post) == request).map(|at| posts.remove(at))
        };
        let is_dropped = |&[first, _, request]: &[u64; 3]| {
            // The agent has to hear when a persistent request goes.
            let may_end = |post: &Post| first as u8 != part::FREE || post.3[0] as u8 != part::START;
            self.dropped.iter().any(|post| request_of(post) == request && may_end(post))
        };
        match (parts.first().map(|first| first[0] as u8), parts) {
            _ if self.calls <= RECORDED_CALLS => false,
            (Some(part::PROBE), _) => true,
            (Some(part::RECV | part::START), &[only]) if self.put_off.len() < MOST_PUT_OFF => {
                self.put_off.push((site, how, handle, only));
                true
            }
            (Some(part::CANCEL), &[[.., request], _]) if self.dropped.len() < MOST_PUT_OFF => {
                self.shown = 0;
                take(&mut self.put_off, request).map(|post| self.dropped.push(post)).is_some()
            }
            (Some(part::DONE_CANCELLED | part::FREE), _) if parts.iter().all(is_dropped) => {
                parts.iter().for_each(|&[.., request]| _ = take(&mut self.dropped, request));
                true
            }
            _ => false,
        }
    }

    /// Brings the agent's copy of the put-off posts up to date, in a ring that has had `written` words.
    pub fn show(&mut self, copy: &PutOff, written: u64, now_ns: u64) {
        copy.count.store(self.shown as u64, Release);
        copy.after.store(written, Release);
        for (place, &post) in copy.records.iter().zip(&self.put_off).skip(self.shown) {
            link::store(place, record_of(post, now_ns));
        }
        self.shown = self.put_off.len();
        copy.count.store(self.shown as u64, Release);
    }

    pub fn has_put_off(&self) -> bool {
        !self.put_off.is_empty()
    }

    /// The records of the receives that are still posted when the run ends at `end_ns`.
    pub fn end_run(&mut self, end_ns: u64) -> impl Iterator<Item = [u64; 8]> {
        self.dropped.clear();
        self.shown = 0;
        self.put_off.drain(..).map(move |post| record_of(post, end_ns))
    }
}

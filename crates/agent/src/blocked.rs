//! Closes the gap that a blocked thread leaves in its rank's chunks, while another thread goes on.
//!
//! A place is kept for the posts of a call until it ends, and nothing after that place can be read.
//! So a call that lasts is written as if it had made a request at its start, and waited for it since.

use std::sync::atomic::Ordering::Acquire;

use ripplecast_trace::{Nanos, RankReport};

use crate::rank::{Call, Error, Rank, RawPart, time};
use crate::wire::{ANY, Slot, mode, part, slot, verb};

/// No request of MPI's has the top bit.
fn request_of(start: Nanos) -> u64 {
    1 << 63 | start.0 as u64
}

fn words(raw: RawPart) -> [u64; 3] {
    let address = u64::from(raw.tag as u32) << 32 | u64::from(raw.peer as u32);
    [raw.bytes << 8 | u64::from(raw.kind), address, raw.handle]
}

impl Rank<'_> {
    pub fn close_gaps(&mut self, slots: &[Slot], now: Nanos) -> Result<(), Error> {
        for slot in slots {
            let Some((start, site, parts)) = slot.blocking_call() else { continue };
            let (thread, bytes) = (slot.thread.load(Acquire) as u32, slot.bytes.load(Acquire));
            let is_same = time(slot.since_ns.load(Acquire)) == start;
            let line = &mut self.timeline.line;
            if !is_same || now - start <= RankReport::EVERY || !line.keeps_place(start) {
                continue;
            }
            let Some(&first) = parts.first() else { continue };
            let comm = self.calls.communicators.get(first.handle);
            let verb = match first.kind {
                part::RECV | part::PROBE => {
                    line.release_receive(start)?;
                    continue;
                }
                _ if bytes == slot::UNKNOWN_BYTES => continue,
                part::SEND | part::SYNC_SEND => verb::SEND,
                _ if comm.is_some_and(|comm| !comm.members.inter) => verb::COLLECTIVE,
                _ => continue,
            };
            let (parts, end) = (&[words(RawPart { bytes, ..first })], line.now());
            let post =
                Call { verb, mode: mode::IMMEDIATE, start, end, handle: request_of(start), parts };
            self.write_call(thread, (site, 0), &post)?;
            self.posted_early.push((thread, start));
        }
        Ok(())
    }

    /// Writes a call, but for its first part if that has been posted.
    #[cold]
    pub fn write_rest(&mut self, thread: u32, site: (u32, u16), call: &Call) -> Result<(), Error> {
        let Some(at) = self.posted_early.iter().position(|&it| it == (thread, call.start)) else {
            return self.write_call(thread, site, call);
        };
        self.posted_early.swap_remove(at);
        let handle = request_of(call.start);
        let done = RawPart { kind: part::DONE, bytes: 0, peer: ANY, tag: ANY, handle };
        let receives = call.parts.iter().copied().filter(|raw| raw[0] as u8 == part::RECV);
        let parts = &Vec::from_iter(receives.chain([words(done)]));
        let verb = if parts.len() > 1 { call.verb } else { verb::WAIT };
        self.write_call(thread, site, &Call { verb, parts, ..*call })
    }
}

//! Closes the gap that a blocked thread leaves in its rank's chunks, while another thread goes on.
//!
//! A place is kept for the posts of a call until it ends, and nothing after that place can be read.
//! So a call that lasts is written as if it had made a request at its start, and waited for it since.

use std::sync::atomic::Ordering::Acquire;

use ripplecast_trace::{Nanos, RankReport};

use crate::rank::{Call, Error, Rank, RawPart, time};
use crate::wire::{ANY, Slot, mode, part, role, slot, verb};

/// What the library has said that a call will post.
#[derive(Default)]
pub struct Ahead {
    pub verb: u8,
    pub start: Nanos,
    /// The call's own, or 0.
    pub request: u64,
    pub parts: Vec<[u64; 3]>,
    /// The communicator that it makes, as the record has it.
    pub comm: Vec<u64>,
}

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
            if parts.first().is_some_and(|it| matches!(it.kind, part::RECV | part::PROBE)) {
                line.release_receive(start)?;
                continue;
            }
            let told = self.ahead.remove(&thread).filter(|ahead| ahead.start == start);
            let Some(ahead) = told.or_else(|| self.shown(*parts.first()?, bytes)) else { continue };
            if let &[local, parent, tag, ref ranks @ ..] = &ahead.comm[..] {
                let (local, remote) =
                    ranks.split_at_checked(local as usize).ok_or(Error::Damaged)?;
                self.calls.communicators.foresee(parent, tag, local, remote);
            }
            let handle = if ahead.request == 0 { request_of(start) } else { ahead.request };
            let (verb, parts, end) = (ahead.verb, &ahead.parts, self.timeline.line.now());
            let post =
                Call { verb, mode: mode::IMMEDIATE, role: role::PLAIN, start, end, handle, parts };
            self.write_call(thread, (site, 0), &post)?;
            self.posted_early.push((thread, start, handle));
        }
        let lasts = |start| slots.iter().any(|slot| time(slot.since_ns.load(Acquire)) == start);
        self.ahead.retain(|_, ahead| now - ahead.start <= RankReport::EVERY || lasts(ahead.start));
        Ok(())
    }

    /// What a call posts, if the first part and the size in its slot tell that.
    fn shown(&self, first: RawPart, bytes: u64) -> Option<Ahead> {
        let is_inter = self.calls.communicators.get(first.handle).is_none_or(|it| it.members.inter);
        let verb = match first.kind {
            _ if bytes == slot::UNKNOWN_BYTES => return None,
            part::SEND | part::SYNC_SEND => verb::SEND,
            kind if kind == part::SYNC || !is_inter => verb::COLLECTIVE,
            _ => return None,
        };
        Some(Ahead { verb, parts: vec![words(RawPart { bytes, ..first })], ..Ahead::default() })
    }

    /// Writes a call, but for what has been posted of it.
    #[cold]
    pub fn write_rest(&mut self, thread: u32, site: (u32, u16), call: &Call) -> Result<(), Error> {
        let Some(at) = self.posted_early.iter().position(|it| (it.0, it.1) == (thread, call.start))
        else {
            return self.write_call(thread, site, call);
        };
        let (.., handle) = self.posted_early.swap_remove(at);
        let end = |kind| words(RawPart { kind, bytes: 0, peer: ANY, tag: ANY, handle });
        if call.verb == verb::FAILED {
            let parts = &[part::CANCEL, part::DONE_CANCELLED].map(end);
            return self.write_call(thread, site, &Call { parts, ..*call });
        } else if call.mode == mode::IMMEDIATE {
            let rest = Call { verb: verb::LOCAL, mode: mode::BLOCKING, parts: &[], ..*call };
            return self.write_call(thread, site, &rest);
        }
        let receives = call.parts.iter().copied().filter(|raw| raw[0] as u8 == part::RECV);
        let parts = &Vec::from_iter(receives.chain([end(part::DONE)]));
        let verb = if parts.len() > 1 { call.verb } else { verb::WAIT };
        self.write_call(thread, site, &Call { verb, parts, ..*call })
    }
}

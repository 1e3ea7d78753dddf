//! Puts a call and the calls of its callbacks on the line, one after the other.
//!
//! The library cuts the outer call at the first of them. Its wait then lies in the piece before, though
//! only its end says what it waited for. Where that is not certain, the piece ends no request, since one
//! that was ended too soon could close a cycle. It is marked instead, and the build finds its cause by the times.

use ripplecast_trace::Part;

use crate::rank::{Call, Error, Rank, RawPart};
use crate::wire::{role, verb};

/// A request that was ended before a callback, with the thread and the site of the call that will name it again.
pub type EndedEarly = (u32, u32, u64);

impl Rank<'_> {
    #[cold]
    #[inline(never)]
    pub fn take_beside_callback(
        &mut self,
        thread: u32,
        site: (u32, u16),
        call: &Call,
    ) -> Result<(), Error> {
        let completes = matches!(call.verb, verb::WAIT | verb::TEST);
        let request = |raw: &[u64; 3]| (thread, site.0, RawPart::from(raw).handle);
        let parts = match call.role {
            role::BEFORE_CALLBACK if completes => {
                let ended = self.calls.ends_before_callback(call.parts);
                self.ended_early.extend(ended.iter().map(request));
                ended
            }
            role::AFTER_CALLBACK if completes => {
                let is_news = |raw: &&[u64; 3]| !self.ended_early.contains(&request(raw));
                call.parts.iter().filter(is_news).copied().collect()
            }
            _ => call.parts.to_vec(),
        };
        if call.role == role::AFTER_CALLBACK {
            self.ended_early.retain(|&(own, at, _)| (own, at) != (thread, site.0));
        }
        let verb = match call.role {
            role::BEFORE_CALLBACK if parts.is_empty() => {
                self.timeline.line.part(Part::BEFORE_CALLBACK);
                if completes { call.verb } else { verb::WAIT }
            }
            role::AFTER_CALLBACK if parts.is_empty() && completes => verb::LOCAL,
            _ => call.verb,
        };
        let call = Call { verb, parts: &parts, ..*call };
        self.whereabouts.call(thread, site.0, &call, &self.calls.communicators);
        // A callback that deletes an attribute may still use its communicator.
        let handles = parts.iter().map(|raw| RawPart::from(raw).handle);
        let lent =
            self.calls.communicators.lend_freed(handles.filter(|_| call.role == role::IN_CALLBACK));
        let written = self.write_rest(thread, site, &call);
        self.calls.communicators.take_back(&lent);
        written
    }
}

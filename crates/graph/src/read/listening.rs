//! Reads the time before a message that the rank's listening thread receives, which is work or waiting.
//!
//! Its compute counts as work, and the low end of a range takes it for the receive's wait. A failed test
//! after that counts as the wait, and the high end takes it for work. A main thread that works need not
//! wait for the message at all, so the high end has no edge for it.

use ripplecast_tile::Listened;
use ripplecast_trace::Op;
use serde::{Deserialize, Serialize};

use super::{Batch, Doubt, Kind};

impl Doubt {
    /// That of an event which the trace marks as such time.
    pub(super) fn of_listening(op: Op) -> Self {
        let idle_ns = (op == Op::Compute).then_some(0);
        Self { idle_ns, may_be_work: op == Op::Test, ..Self::default() }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Listening {
    /// The start of the last call, if that is such compute.
    since_ns: Option<i64>,
    pub total: Listened,
}

impl Listening {
    pub fn is_open(&self) -> bool {
        self.since_ns.is_some()
    }

    /// Gives the call after such compute that compute's length.
    pub fn mark(&mut self, batch: &mut Batch) {
        for index in 0..batch.kind.len() {
            let call = batch.call(index);
            let Kind { doubt, closes, .. } = call.kind;
            self.total.waiting_ns += (call.end_ns - call.start_ns) * i64::from(doubt.may_be_work);
            let (at, idle_ns) = match self.since_ns.take() {
                None => {
                    self.since_ns = doubt.idle_ns.map(|_| call.start_ns);
                    continue;
                }
                // A probe that finds a message again waits for nothing.
                Some(_) if closes == 0 && !doubt.may_be_work && index > 0 => (index - 1, None),
                Some(since_ns) => (index, Some(call.start_ns - since_ns)),
            };
            self.total.compute_ns += idle_ns.unwrap_or(0);
            let kind = batch.call(at).kind;
            let doubt = Doubt { idle_ns, is_heard: idle_ns.is_some(), ..kind.doubt };
            batch.kind[at] = batch.kinds.number(Kind { doubt, ..kind });
        }
    }
}

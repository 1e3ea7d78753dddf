//! Which buffered sends a rank waits for when it detaches their buffer.
//!
//! A detach waits for the buffered sends among the last events before it. Any other completes in
//! its own call, so that one detach at the end of a job does not hold every message open.

use std::collections::VecDeque;

use ripplecast_trace::{ChunkBody, Op};
use serde::{Deserialize, Serialize};

use super::Source;
use crate::BuildError;

const AWAITED_EVENTS: u64 = 8192;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Buffered {
    /// The numbers of the rank's detaches, once it has made a buffered send.
    detaches: Option<VecDeque<u64>>,
    /// The ordinals of the sends that the next detach waits for.
    pub awaited: Vec<u32>,
}

impl Buffered {
    /// Reads the whole rank, the first time that it is called.
    pub fn find_detaches(&mut self, source: &Source) -> Result<(), BuildError> {
        if self.detaches.is_some() {
            return Ok(());
        }
        let (mut source, mut body, mut first) = (source.rewound(), ChunkBody::default(), 0);
        let detaches = self.detaches.insert(VecDeque::new());
        while source.next(&mut body)? {
            let found = (first..).zip(body.events()).filter(|(_, e)| e.op == Op::BufferDetach);
            detaches.extend(found.map(|(number, _)| number));
            first += body.len() as u64;
        }
        Ok(())
    }

    pub fn is_in_use(&self) -> bool {
        self.detaches.is_some()
    }

    /// Whether a detach waits for a buffered send of this event. Events come in order.
    pub fn is_awaited(&mut self, event: u64) -> bool {
        let Some(detaches) = &mut self.detaches else { return false };
        while detaches.pop_front_if(|detach| *detach <= event).is_some() {}
        detaches.front().is_some_and(|detach| detach - event <= AWAITED_EVENTS)
    }
}

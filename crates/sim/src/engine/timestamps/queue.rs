//! The event queue of `--protocol ordered`, which lets waits end in timestamp order.
//!
//! A rank works for a while between a wait and its next send or wait. So the legs of the waits that
//! have ended need not run until the queue's time is about to pass the first such moment. They then
//! run tile by tile, which keeps to the processor's cache.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use crate::noise::NEVER_NS;

/// The end of a wait.
#[derive(Clone, Copy, Debug)]
pub(super) struct Event {
    pub time_ns: i64,
    /// Nothing follows from it before this time.
    pub effect_ns: i64,
    /// With its place.
    pub track: (u32, u32),
}

/// The earliest is the greatest.
impl Ord for Event {
    fn cmp(&self, other: &Self) -> Ordering {
        other.time_ns.cmp(&self.time_ns)
    }
}

impl PartialOrd for Event {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Event {
    fn eq(&self, other: &Self) -> bool {
        self.time_ns == other.time_ns
    }
}

impl Eq for Event {}

#[derive(Debug, Default)]
pub(super) struct Queue {
    events: BinaryHeap<Event>,
    /// When the last wait ended.
    pub now_ns: i64,
    /// The tracks whose waits have ended and whose legs are yet to run, last first.
    ended: Vec<(u32, u32)>,
}

impl Queue {
    pub fn push(&mut self, event: Event) {
        self.events.push(event);
    }

    pub fn next_ns(&self) -> i64 {
        self.events.peek().map_or(NEVER_NS, |event| event.time_ns)
    }

    pub fn has_legs_to_run(&self) -> bool {
        !self.ended.is_empty()
    }

    /// A track whose wait has ended. All that follows from the one before must have been done.
    #[inline(always)]
    pub fn pop(&mut self, mut is_safe: impl FnMut(i64) -> bool) -> Option<(u32, u32)> {
        if self.ended.is_empty() {
            let mut effect_ns = i64::MAX;
            while let Some(&event) = self.events.peek()
                && event.time_ns <= effect_ns
                && is_safe(event.time_ns)
            {
                self.events.pop();
                (self.now_ns, effect_ns) = (event.time_ns, effect_ns.min(event.effect_ns));
                self.ended.push(event.track);
            }
            self.ended.sort_unstable_by_key(|&(place, track)| {
                !(u64::from(place) << 32 | u64::from(track))
            });
        }
        self.ended.pop()
    }
}

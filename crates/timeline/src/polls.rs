//! Empty polls in a rank with threads, until it is known whose wait the time was.
//!
//! Between two other events the rank's line has the polls of one thread at most: the one that ends
//! the stretch. A helper's count only if they lead to something that it waited for. So a thread
//! that listens in vain takes no time, and one that polls for the halo is the rank's wait.

use ripplecast_trace::{Nanos, WriteError};

use crate::{Held, Output, Thread, Timeline, counter};

/// The graph takes polls that are this close for one wait in any case.
const TIGHT: Nanos = Nanos(10_000);
/// Past this, the main thread's are written, and a helper's become one.
const MAX_POLLS: usize = 1 << 15;
/// So many threads can spin side by side without filling the calls that are held.
const MAX_SPINNING: usize = 64;

/// Each thread's polls since the last event that was written.
#[derive(Default)]
pub(crate) struct Polls(Vec<Vec<Held>>);

fn follows_tightly(poll: &Held, earlier: &Held) -> bool {
    poll.call.start <= earlier.call.end + TIGHT
}

fn extend(earlier: &mut Held, poll: &Held) {
    earlier.call.end = earlier.call.end.max(poll.call.end);
    earlier.polls_files &= poll.polls_files;
}

impl Polls {
    fn of(&self, thread: Thread) -> Option<usize> {
        self.0.iter().position(|polls| polls[0].call.thread == thread)
    }

    pub fn is_full(&self, thread: Thread) -> bool {
        self.of(thread).is_some_and(|index| self.0[index].len() >= MAX_POLLS)
    }

    #[inline]
    pub fn end(&self) -> Option<Nanos> {
        self.0.iter().filter_map(|polls| Some(polls.last()?.call.end)).max()
    }

    pub fn push(&mut self, poll: Held) {
        let Some(index) = self.of(poll.call.thread) else { return self.0.push(vec![poll]) };
        let is_full = self.0[index].len() >= MAX_POLLS;
        match self.0[index].last_mut() {
            Some(last) if is_full || follows_tightly(&poll, last) => extend(last, &poll),
            _ => self.0[index].push(poll),
        }
    }
}

impl<O: Output> Timeline<O> {
    /// Makes an empty poll part of its thread's last, if it follows closely. Returns whether it did.
    pub(crate) fn extend_held_poll(&mut self, poll: &Held) -> bool {
        let latest = self.held.iter_mut().rev().take(MAX_SPINNING);
        let mut polls = latest.take_while(|held| held.is_empty_poll());
        let last = polls.find(|held| held.call.thread == poll.call.thread);
        let last = last.filter(|last| self.threads.has_helpers() && follows_tightly(poll, last));
        last.map(|last| extend(last, poll)).is_some()
    }

    /// Writes the polls that `keeper` made before `until`, and drops those of other threads.
    #[inline]
    pub(crate) fn end_polls(
        &mut self,
        keeper: Option<Thread>,
        until: Nanos,
    ) -> Result<(), WriteError> {
        if self.polls.0.is_empty() { Ok(()) } else { self.end_some_polls(keeper, until) }
    }

    fn end_some_polls(&mut self, keeper: Option<Thread>, until: Nanos) -> Result<(), WriteError> {
        let mut all = std::mem::take(&mut self.polls.0);
        for polls in &mut all {
            if Some(polls[0].call.thread) == keeper {
                for poll in polls.iter().take_while(|poll| poll.call.start < until) {
                    self.parts.clear();
                    self.write_call(poll, poll.call.op, poll.call.end.min(until))?;
                }
            }
            let ended = polls.partition_point(|poll| poll.call.end <= until);
            if ended > 0 && Some(polls[0].call.thread) != keeper {
                self.output.count(counter::DROPPED_POLLS, ended as u64);
            }
            polls.drain(..ended);
        }
        all.retain(|polls| !polls.is_empty());
        self.polls.0 = all;
        Ok(())
    }
}

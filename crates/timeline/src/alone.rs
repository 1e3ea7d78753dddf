//! A short way for a source that knows what its calls come to, while only the main thread makes any.

use std::ops::Range;

use ripplecast_trace::{Nanos, Op, Part, WriteError};

use crate::{Call, Output, Site, Timeline};

impl<O: Output> Timeline<O> {
    /// Whether threads may race, so that there is no short way any more.
    pub fn has_races(&self) -> bool {
        self.receives.is_tracking()
    }

    /// Unless threads may race, writes the calls of which nothing more will be learnt. If those are all,
    /// gives a bit for each request number that is taken, and the other methods here may be used.
    #[inline(always)]
    pub fn write_settled(&mut self) -> Result<Option<u64>, WriteError> {
        if self.receives.is_tracking() {
            return Ok(None);
        }
        if !self.held.is_empty() {
            self.write_while_settled()?;
        }
        Ok(self.taken_if_written())
    }

    /// The same, but it writes nothing.
    #[inline(always)]
    pub fn taken_if_written(&self) -> Option<u64> {
        let is_written = self.held.is_empty() && !self.receives.is_tracking();
        self.requests.numbers.taken().filter(|_| is_written && self.written >= self.last_end)
    }

    #[inline(never)]
    fn write_while_settled(&mut self) -> Result<(), WriteError> {
        while !self.held.is_empty() && self.is_front_settled() {
            self.write_front()?;
        }
        Ok(())
    }

    /// The end of the last event that has been written.
    #[inline]
    pub fn written(&self) -> Nanos {
        self.written
    }

    /// Writes a call with its final `parts`, and the compute before it. It is no empty poll.
    #[inline]
    pub fn write_alone(
        &mut self,
        op: Op,
        site: Site,
        parts: &[Part],
        Range { start, end }: Range<Nanos>,
    ) -> Result<(), WriteError> {
        assert!(self.held.is_empty() && start >= self.written, "nothing is to come before it");
        parts.clone_into(&mut self.parts);
        let held = self.describe(Call { thread: self.threads.main, op, site, start, end });
        self.write_call(&held, op, end)?;
        self.note_written(op, start..end);
        Ok(())
    }

    /// Says that the source has itself given `output` all up to such a call. Collectives may not be left out.
    #[inline]
    pub fn note_written(&mut self, op: Op, times: Range<Nanos>) {
        self.threads.note_main_call(op, times.start);
        (self.written, self.last_end, self.last_call_end) = (times.end, times.end, times.end);
    }
}

//! Time that the agent has seen go to some cause, until a reading of the rank's own claims it.

use std::collections::VecDeque;
use std::ops::Range;

use ripplecast_trace::Nanos;

/// Past this many, the oldest are joined.
const MAX_SPANS: usize = 1024;

/// Amounts of time, each within a span, that the rank's events have yet to claim.
#[derive(Default)]
pub struct Spans(VecDeque<(Range<Nanos>, u64)>);

impl Spans {
    pub fn add(&mut self, span: Range<Nanos>, ns: u64) {
        let is_full = |(span, ns): &(Range<Nanos>, u64)| *ns == (span.end - span.start).0 as u64;
        match self.0.back_mut() {
            Some(last)
                if last.0.end == span.start && is_full(last) && is_full(&(span.clone(), ns)) =>
            {
                (last.0.end, last.1) = (span.end, last.1 + ns);
            }
            _ => self.0.push_back((span, ns)),
        }
        if self.0.len() > MAX_SPANS
            && let Some((oldest, next)) = self.0.pop_front().zip(self.0.front_mut())
        {
            (next.0.start, next.1) = (oldest.0.start, next.1 + oldest.1);
        }
    }

    /// Whether the last span has lasted for most of the second before `now`.
    pub fn covers_latest(&self, now: Nanos) -> bool {
        let last =
            self.0.back().map(|(span, _)| span.end - span.start.max(now - Nanos(1_000_000_000)));
        last > Some(Nanos(500_000_000))
    }

    /// Takes up to `most_ns` of what can lie within `stretch`. Earlier spans are dropped.
    pub fn take(&mut self, stretch: &Range<Nanos>, most_ns: u64) -> u64 {
        while self.0.pop_front_if(|(span, _)| span.end <= stretch.start).is_some() {}
        let mut taken_ns = 0;
        for (span, left_ns) in self.0.iter_mut().take_while(|(span, _)| span.start < stretch.end) {
            let shared = span.end.min(stretch.end) - span.start.max(stretch.start);
            let ns = (shared.0.max(0) as u64).min(*left_ns).min(most_ns - taken_ns);
            (*left_ns, taken_ns) = (*left_ns - ns, taken_ns + ns);
        }
        taken_ns
    }
}

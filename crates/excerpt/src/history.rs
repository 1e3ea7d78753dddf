//! When the job left its steps, as far as looks and tallies have shown. Between two known ends only the mean is known.

use std::collections::BTreeMap;
use std::ops::Range;

use ripplecast_trace::{Nanos, Step};
use serde::{Deserialize, Serialize};

use crate::pace::Mark;
use crate::{Examination, Pace, Tally};

const MOST_SPANS: u32 = 120;
/// Of more ends it keeps the latest quarter, and a quarter that are evenly spaced.
const MOST_ENDS: usize = 8192;

/// Consecutive steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub first: Step,
    pub last: Step,
    pub mean: Nanos,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    /// The first step, and its start.
    first: Option<(Step, Nanos)>,
    /// On the job's clock.
    ends: BTreeMap<Step, Nanos>,
    /// The least by which the numbers of two steps differ.
    stride: Option<u32>,
    /// A tally is of all ranks, so its ends are the job's only if those are one step group.
    is_tallied: bool,
    /// The ends that were tallied before a look showed that.
    unproven: BTreeMap<Step, Nanos>,
}

impl History {
    /// `has_clocks` is as in the job's [`Tallied`](crate::Tallied).
    pub fn add_look(&mut self, found: &Examination, has_clocks: bool) {
        let Examination { steps, plan, is_compared, .. } = found;
        self.first = steps.first().map(|it| (it.step, it.start_ns)).or(self.first);
        let strides = steps.array_windows().map(|[own, next]| next.step.0 - own.step.0);
        self.stride = strides.chain(self.stride).min();
        self.is_tallied = plan.rank_group.iter().all(|&it| it == 0) && (has_clocks || !is_compared);
        self.add(steps.iter().map(|it| (it.step, it.start_ns + it.duration_ns)));
    }

    pub fn add_tally(&mut self, tally: &Tally) {
        self.unproven.extend(tally.times().map(|(step, time)| (step, time.end)));
        if self.first.is_some() || self.unproven.len() > MOST_ENDS {
            self.add([]);
        }
    }

    fn add(&mut self, ends: impl IntoIterator<Item = (Step, Nanos)>) {
        let tallied = std::mem::take(&mut self.unproven);
        self.ends.extend(tallied.into_iter().filter(|_| self.is_tallied).chain(ends));
        if self.ends.len() > MOST_ENDS {
            let latest = *self.ends.keys().nth_back(MOST_ENDS / 4).expect("it has so many");
            let first = self.ends.keys().next().map_or(0, |step| step.0);
            let (apart, mut last) = ((latest.0 - first).div_ceil(MOST_ENDS as u32 / 4), None);
            let part = |step: Step| (step.0 - first) / apart;
            self.ends
                .retain(|&step, _| step >= latest || last.replace(part(step)) != Some(part(step)));
        }
    }

    /// The last step whose end is known.
    pub fn last(&self) -> Option<Step> {
        self.ends.keys().next_back().copied()
    }

    /// The step that follows another.
    pub fn after(&self, step: Step) -> Step {
        Step(step.0.saturating_add(self.stride()))
    }

    fn stride(&self) -> u32 {
        self.stride.unwrap_or(1)
    }

    fn span(&self, (first, start): (Step, Nanos), (last, end): (Step, Nanos)) -> Span {
        let steps = last.0.saturating_sub(first.0) / self.stride() + 1;
        Span { first, last, mean: Nanos((end - start).0 / i64::from(steps)) }
    }

    /// All steps before `step`.
    pub fn before(&self, step: Step) -> Option<Span> {
        let (&last, &end) = self.ends.range(..step).next_back()?;
        Some(self.span(self.first?, (last, end)))
    }

    /// Of the latest steps that a look or a tally has had.
    pub fn pace(&self) -> Option<Pace> {
        let (first, start) = self.first?;
        let mark = |(&step, &end): (&Step, &Nanos)| Mark {
            step,
            next: self.after(step),
            steps: (step.0 - first.0) / self.stride() + 1,
            took: end - start,
        };
        Pace::of_marks(first, self.ends.range(first..).map(mark))
    }

    /// So many numbers of steps make a span, where their ends are known.
    fn width(&self, last: Step) -> Option<u32> {
        let steps = last.0.checked_sub(self.first?.0.0)? / self.stride() + 1;
        Some(steps.div_ceil(MOST_SPANS).saturating_mul(self.stride()))
    }

    /// The steps up to `last`, in up to 120 spans.
    pub fn spans(&self, last: Step) -> Vec<Span> {
        let Some((mut next, width)) = self.first.zip(self.width(last)) else { return Vec::new() };
        let (first, ends) = (next.0, Vec::from_iter(self.ends.range(next.0..=last)));
        let parts = ends.chunk_by(|a, b| (a.0.0 - first.0) / width == (b.0.0 - first.0) / width);
        let span = |part: &[(&Step, &Nanos)]| {
            let (&last, &end) = part[part.len() - 1];
            self.span(std::mem::replace(&mut next, (self.after(last), end)), (last, end))
        };
        parts.map(span).collect()
    }

    /// The step in the middle of the widest gap, if that is over twice as wide as a span.
    pub fn wanted(&self) -> Option<Range<Step>> {
        let (width, stride) = (self.width(self.last()?)?, self.stride());
        let gaps = self.ends.keys().zip(self.ends.keys().skip(1));
        let (from, to) = gaps.max_by_key(|(from, to)| to.0 - from.0)?;
        let middle = from.0 + (to.0 - from.0) / stride / 2 * stride;
        let is_wide = to.0 - from.0 > width.saturating_mul(2);
        (self.is_tallied && is_wide).then(|| Step(middle)..Step(middle + stride))
    }
}

//! What `why` is asked about: a step, or one rank's longest wait in it.

use std::cmp::Reverse;
use std::ops::Range;

use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::RankId;

use crate::path::{Anchor, Leg};
use crate::view::{Place, track_rows};
use crate::{Result, Run};

#[derive(Clone, Debug)]
pub(super) struct Target {
    pub phase: Phase,
    /// The phase's index among the steps of the summary's group.
    pub step: usize,
    /// The call that waited, if a wait is asked about.
    pub wait: Option<Place>,
    pub span_ns: Range<i64>,
    /// In order. Together they cover the span.
    pub legs: Vec<Leg>,
    /// The usual length of the step. Of a wait it is not known, and counts as zero.
    pub usual_ns: i64,
}

impl Target {
    pub fn step(run: &Run, phase: Phase) -> Self {
        let (summary, phases) = (&*run.summary, phase..=phase);
        Self {
            phase,
            step: summary.step_index(phase),
            wait: None,
            span_ns: summary.span_ns(&phases),
            legs: Leg::of_phases(summary, &phases),
            usual_ns: summary.lengths.usual_ns,
        }
    }

    /// `None` if the rank did not wait in the phase.
    pub fn longest_wait(run: &Run, phase: Phase, rank: RankId) -> Result<Option<Self>> {
        let (summary, step) = (&*run.summary, run.summary.step_index(phase));
        let known = summary.outline.phases[phase.index()].longest;
        let windows = match known.rank == rank && known.length.0 > 0 {
            true => known.window.0..known.window.0 + 1,
            false => summary.windows_of(&(phase..=phase)),
        };
        // No wait began before the last cut, or is longer than the phase's longest.
        let left_ns = summary.outline.phases[phase.index()].end.0;
        let bound_ns = |window: u32| {
            let end_ns = summary.window_end_ns(window).min(left_ns);
            (end_ns - summary.cut_before_ns(window)).min(known.length.0)
        };
        let mut windows: Vec<_> = windows.map(|window| (bound_ns(window), window)).collect();
        windows.sort_by_key(|&(bound_ns, _)| Reverse(bound_ns));

        let (shard, track) = summary.place_of(rank);
        let mut longest: Option<(Place, Range<i64>)> = None;
        for (bound_ns, window) in windows {
            let mut best_ns = longest.as_ref().map_or(0, |(_, span)| span.end - span.start);
            let sheet = || run.sheet(WindowId(window), shard);
            if bound_ns <= best_ns
                || track_rows(&sheet()?.tile, track).all(|row| row.phase != phase)
            {
                continue;
            }
            for call in run.view(WindowId(window))?.calls(rank)?.filter(|call| call.phase == phase)
            {
                if call.waited_ns() > best_ns {
                    best_ns = call.waited_ns();
                    longest = Some((call.place, call.start_ns..call.start_ns + best_ns));
                }
            }
        }
        Ok(longest.map(|(place, span_ns)| {
            let legs =
                vec![Leg { anchor: Anchor::Wait(place), span_ns: span_ns.clone(), events: 0 }];
            Self { phase, step, wait: Some(place), span_ns, legs, usual_ns: 0 }
        }))
    }

    pub fn duration_ns(&self) -> i64 {
        self.span_ns.end - self.span_ns.start
    }

    /// How much longer than usual it is.
    pub fn excess_ns(&self) -> i64 {
        (self.duration_ns() - self.usual_ns).max(0)
    }
}

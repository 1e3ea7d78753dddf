//! What `why` is asked about: a step, or one rank's wait in it.

use std::cmp::Reverse;
use std::ops::Range;

use ripplecast_sim::loss::{LossTable, TimeKind};
use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::RankId;

use crate::incident::Entry;
use crate::path::{Anchor, Leg, Piece};
use crate::view::{Place, track_rows};
use crate::{Result, Run};

#[derive(Clone, Debug)]
pub(super) struct Target {
    pub phase: Phase,
    /// The phase's index among the steps of the summary's group.
    pub step: usize,
    /// The call that waited, if a wait is asked about.
    pub wait: Option<Place>,
    /// Whether the wait is all of that call, since no edge shows what it waited for.
    pub is_whole_call: bool,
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
            is_whole_call: false,
            span_ns: summary.span_ns(&phases),
            legs: Leg::of_phases(summary, &phases),
            usual_ns: summary.lengths.usual_ns,
        }
    }

    /// `None` if the rank did not wait in the phase. Time that a call lost may be a wait that no edge shows.
    pub fn longest_wait(
        run: &Run,
        table: &LossTable,
        (rank, phase): (RankId, Phase),
    ) -> Result<Option<Self>> {
        let linked = Self::longest_linked_wait(run, phase, rank)?;
        let linked_ns = linked.as_ref().map_or(0, Self::duration_ns);
        let in_calls = table.delays_of(rank).iter().filter(|delay| {
            delay.column.kind == TimeKind::Calls
                && delay.phases.contains(&phase)
                && delay.step_ns() > linked_ns
        });
        if let Some(delay) = in_calls.max_by_key(|delay| delay.step_ns())
            && let Some(located) = run.locate(table, (rank, phase), Entry::Delay(delay))?
            && located.removal().is_some()
        {
            let Piece { place, entered_ns, end_ns, .. } = located.piece(run)?;
            return Ok(Some(Self::of_call(run, phase, (place, entered_ns..end_ns), true)));
        }
        Ok(linked)
    }

    fn of_call(
        run: &Run,
        phase: Phase,
        (place, span_ns): (Place, Range<i64>),
        is_whole_call: bool,
    ) -> Self {
        let anchor = if is_whole_call { Anchor::End(place) } else { Anchor::Wait(place) };
        let legs = vec![Leg { anchor, span_ns: span_ns.clone() }];
        let step = run.summary.step_index(phase);
        Self { phase, step, wait: Some(place), is_whole_call, span_ns, legs, usual_ns: 0 }
    }

    fn longest_linked_wait(run: &Run, phase: Phase, rank: RankId) -> Result<Option<Self>> {
        let summary = &*run.summary;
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
        Ok(longest.map(|wait| Self::of_call(run, phase, wait, false)))
    }

    /// The wait that is under way at a time, or else nearest to it. `None` as above.
    pub fn wait_near(run: &Run, phase: Phase, rank: RankId, at_ns: i64) -> Result<Option<Self>> {
        let mut nearest: Option<(i64, Place, Range<i64>)> = None;
        'windows: for window in run.summary.windows_of(&(phase..=phase)) {
            let view = run.view(WindowId(window))?;
            for call in view.calls(rank)?.filter(|it| it.phase == phase && it.waited_ns() > 0) {
                let span_ns = call.start_ns..call.start_ns + call.waited_ns();
                let distance_ns = at_ns
                    .clamp(span_ns.start, span_ns.end - 1)
                    .saturating_sub(at_ns)
                    .saturating_abs();
                // A rank's waits come in order of time.
                if nearest.as_ref().is_some_and(|known| known.0 <= distance_ns) {
                    break 'windows;
                }
                nearest = Some((distance_ns, call.place, span_ns));
            }
        }
        Ok(nearest.map(|(_, place, span_ns)| Self::of_call(run, phase, (place, span_ns), false)))
    }

    pub fn duration_ns(&self) -> i64 {
        self.span_ns.end - self.span_ns.start
    }

    /// How much longer than usual it is.
    pub fn excess_ns(&self) -> i64 {
        (self.duration_ns() - self.usual_ns).max(0)
    }
}

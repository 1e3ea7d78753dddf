//! Tells from a trace's fixed cuts whether its steps are even. Even in a crowd, the rank that leads
//! such steps can lock on to the period of repeating noise.
//!
//! A step with several collectives may be cut at any of them, so the time between two cuts need not
//! be that of whole steps.

use std::collections::BTreeSet;

use ripplecast_tile::GraphPlan;

/// The first so many cuts tell how many events a step has.
const TELLING_CUTS: usize = 32;

/// A fixed cut, and the time, phases and events before it.
#[derive(Clone, Copy)]
struct Cut {
    ns: i64,
    phase: i64,
    events: i64,
}

impl Cut {
    /// Equal for cuts at the same place in their steps, if each of those has so many events.
    fn place(self, step_events: i64) -> i64 {
        self.events.wrapping_sub(self.phase.wrapping_mul(step_events))
    }
}

/// Whether the recorded steps mostly differ by less than a third of a detour, going by their means
/// between fixed cuts. Any of three ways to count the steps between them may show that.
pub(super) fn has_even_steps(plan: &GraphPlan, detour_ns: i64) -> bool {
    let (mut cuts, steps) = (fixed_cuts(plan), plan.main_group().steps.len());
    let by_phases = |from: Cut, to: Cut| (to.phase - from.phase).max(1) as f64;
    if steps <= 1 {
        return are_even([&cuts[..]], by_phases, detour_ns);
    }
    let mean_events = plan.events() as f64 / steps as f64;
    let by_events = |from: Cut, to: Cut| (to.events - from.events) as f64 / mean_events;
    let at_like_places = step_events(&cuts).is_some_and(|events| {
        let mut cuts = cuts.clone();
        cuts.sort_by_key(|cut| cut.place(events));
        are_even(cuts.chunk_by(|a, b| a.place(events) == b.place(events)), by_phases, detour_ns)
    });
    at_like_places || are_even([&cuts[..]], by_events, detour_ns) || {
        cuts.dedup_by_key(|cut| cut.phase);
        are_even([&cuts[..]], by_phases, detour_ns)
    }
}

fn fixed_cuts(plan: &GraphPlan) -> Vec<Cut> {
    let mut events = 0;
    let cuts = plan.windows.iter().filter_map(|window| {
        events += window.events as i64;
        let phase = window.phases.first().map_or(0, |phases| phases.end().0).into();
        (window.cut && window.fixed).then_some(Cut { ns: window.end.0, phase, events })
    });
    cuts.collect()
}

/// The number of events in a step that puts the cuts at the fewest places.
fn step_events(cuts: &[Cut]) -> Option<i64> {
    let cuts = &cuts[..cuts.len().min(TELLING_CUTS)];
    let pairs = cuts.iter().flat_map(|from| cuts.iter().map(move |to| (from, to)));
    let guesses = pairs.filter_map(|(from, to)| {
        let (events, steps) = (to.events - from.events, to.phase - from.phase);
        (steps > 0 && events % steps == 0).then(|| events / steps)
    });
    let places = |&events: &i64| BTreeSet::from_iter(cuts.iter().map(|it| it.place(events))).len();
    BTreeSet::from_iter(guesses).into_iter().min_by_key(places)
}

/// Whether, in some rows of cuts, most spans have about the mean step of the next.
fn are_even<'a>(
    rows: impl IntoIterator<Item = &'a [Cut]>,
    steps: impl Fn(Cut, Cut) -> f64,
    detour_ns: i64,
) -> bool {
    let mean_ns = |from: Cut, to: Cut| (to.ns - from.ns) as f64 / steps(from, to);
    let vote = |&[first, second, third]: &[Cut; 3]| {
        let apart_ns = (mean_ns(second, third) - mean_ns(first, second)).abs();
        if apart_ns * steps(first, second).sqrt() < detour_ns as f64 / 3. { 1 } else { -1 }
    };
    rows.into_iter().flat_map(<[Cut]>::array_windows).map(vote).sum::<i64>() > 0
}

//! What `why` is asked about: a step, or one rank's longest wait in it.

use std::cmp::Reverse;
use std::ops::Range;

use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::RankId;

use crate::answer::Origin;
use crate::norm::Norm;
use crate::path::{Anchor, Leg};
use crate::rhythm::notable_ns;
use crate::view::{Place, track_rows};
use crate::{Result, Run};

/// About as many events as the largest windows have.
pub(super) const LARGE_EVENTS: u64 = 4_000_000;
/// How many steps of a kind stand for it.
const KIN_STEPS: usize = 64;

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
    /// Whether the summary alone shows that time was lost.
    pub unusual: bool,
    /// Whether it does so, or else hints at a stall, or has no other step to go by.
    pub shows: bool,
    /// Whether it is the only step, or a short one that makes up for the step before.
    pub alone: bool,
    pub catching_up: bool,
    /// Whether gains are to the whole run, since what is weighed lies outside the group's steps.
    pub whole_run: bool,
    /// The most that an origin can be expected to give back.
    pub sought_ns: i64,
    /// The part of the lost time that steps of its kind do not lose, and an origin must explain.
    pub own_lost_ns: i64,
    pub notable_ns: i64,
    /// The rank and event of a stall that is known already, and that counts as usual.
    pub known: Option<(RankId, u64)>,
}

impl Target {
    pub fn step(run: &Run, phase: Phase) -> Self {
        let (summary, step) = (&*run.summary, run.summary.step_index(phase));
        let (lengths, waits) = (&summary.lengths, &summary.longest_waits);
        let (usual_ns, unusual) = lengths.judge(step);
        let (duration_ns, alone) = (lengths.value_ns(step), summary.group().steps.len() == 1);
        let longer_wait_ns = if waits.is_long(step) { waits.excess_ns(step) } else { 0 };
        // In a kind of step that varies, only its longest wait tells a stall from the rest.
        let kin_wait_ns = lengths.kind(step).map(|kind| {
            let kin = kind.steps.iter().step_by(kind.steps.len().div_ceil(KIN_STEPS));
            Norm::of(&kin.map(|&other| waits.value_ns(other)).collect::<Vec<_>>())
                .unwrap_or_default()
        });
        let own_wait_ns = kin_wait_ns.and_then(|Norm { usual_ns, scatter_ns }| {
            let least_ns = usual_ns.max(scatter_ns).max(lengths.notable_ns(step));
            Some(waits.value_ns(step) - usual_ns).filter(|&ns| ns >= least_ns)
        });
        Self {
            phase,
            step,
            wait: None,
            span_ns: summary.span_ns(&(phase..=phase)),
            legs: Leg::of_phases(summary, &(phase..=phase)),
            usual_ns,
            unusual,
            shows: unusual || alone || waits.is_long(step),
            alone,
            whole_run: false,
            catching_up: lengths.is_catching_up(step),
            sought_ns: if alone {
                duration_ns
            } else {
                lengths.excess_ns(step).max(longer_wait_ns)
            },
            own_lost_ns: (duration_ns - lengths.base_ns(step)).min(own_wait_ns.unwrap_or(i64::MAX)),
            notable_ns: lengths.notable_ns(step),
            known: None,
        }
    }

    /// What is left to explain besides an origin, if that is still notable.
    pub fn besides(mut self, origin: &Origin) -> Option<Self> {
        let gain_ns = origin.gain_ns.0;
        self.usual_ns += gain_ns;
        self.sought_ns = self.lost_ns();
        self.own_lost_ns = self.lost_ns();
        self.known = Some((origin.rank, origin.event));
        (origin.pieces == 1 && self.lost_ns() >= self.notable_ns).then_some(self)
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
            for call in run.view(WindowId(window))?.calls(rank).filter(|call| call.phase == phase) {
                if call.waited_ns() > best_ns {
                    best_ns = call.waited_ns();
                    longest = Some((call.place, call.start_ns..call.start_ns + best_ns));
                }
            }
        }
        Ok(longest.map(|(place, span_ns)| {
            let (waited_ns, notable_ns) =
                (span_ns.end - span_ns.start, notable_ns(summary.lengths.usual_ns(step)));
            // A wave can last so many steps that its waits look usual, so a long one always counts.
            let long_ns = (2 * summary.longest_waits.usual_ns(step))
                .min(summary.lengths.usual_ns(step))
                .max(notable_ns);
            let leg = Leg { anchor: Anchor::Wait(place), span_ns: span_ns.clone(), events: 0 };
            let unusual = waited_ns >= long_ns;
            let (wait, legs) = (Some(place), vec![leg]);
            Self {
                phase,
                step,
                wait,
                span_ns,
                legs,
                usual_ns: 0,
                unusual,
                shows: unusual,
                alone: false,
                whole_run: false,
                catching_up: false,
                sought_ns: waited_ns,
                own_lost_ns: waited_ns,
                notable_ns,
                known: None,
            }
        }))
    }

    /// Whether it is a step that takes several large windows.
    pub fn is_large(&self) -> bool {
        self.legs.iter().map(|leg| leg.events).sum::<u64>() > 3 * LARGE_EVENTS
    }

    pub fn duration_ns(&self) -> i64 {
        self.span_ns.end - self.span_ns.start
    }

    /// The time to account for.
    pub fn lost_ns(&self) -> i64 {
        (self.duration_ns() - self.usual_ns).max(0)
    }
}

//! Tells the time that calls lose in the wake of a late rank from a slower network.
//!
//! A loop that pauses ends at its next poll, some time after its message came. A loop that backs off
//! does so the later the longer it waited, and then keeps its own neighbours waiting. That time is an
//! effect of whatever they waited for, so it is in that finding's range, and is no finding itself.

use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::{PAUSE_NS, USUAL_PARTS};
use ripplecast_sim::loss::{Column, TimeKind};
use ripplecast_tile::Phase;

use super::case::Case;
use super::lines::{Line, Span, lost_in};
use super::suspects::{Entries, Suspect};
use super::thresholds::{ALIKE, DENSE_SHARE, FEWEST};

/// Pollers wait for a loss within so many steps.
const NEAR_STEPS: u32 = 2;

/// What all ranks lost in calls, in some phases.
#[derive(Default)]
struct InCalls {
    all_ns: i64,
    in_polls_ns: i64,
    /// The part that the median rank shares.
    common_ns: i64,
    /// The largest delay of each phase, apart from polls.
    worst_ns: i64,
}

impl InCalls {
    fn is_of_few(&self) -> bool {
        2 * self.common_ns < self.all_ns
    }
}

impl Case<'_> {
    /// Whether calls of up to some length may be the last pauses of polling loops.
    pub fn may_oversleep(&self, column: Column, piece_ns: i64) -> bool {
        column.kind == TimeKind::Calls
            && piece_ns <= PAUSE_NS
            && self.table.polled.contains(&column.region)
    }

    fn in_calls(&self, spans: &[Span]) -> InCalls {
        let mut sums = InCalls::default();
        for phase in spans.iter().flat_map(|span| span.phases.clone()).map(Phase) {
            let mut worst_ns = 0;
            for delay in self.table.delays_in(phase).filter(|it| it.column.kind.is_call()) {
                let is_poll = self.may_oversleep(delay.column, delay.longest_ns);
                sums.all_ns += delay.step_ns();
                sums.in_polls_ns += if is_poll { delay.step_ns() } else { 0 };
                worst_ns = worst_ns.max(if is_poll { 0 } else { delay.step_ns() });
            }
            sums.worst_ns += worst_ns;
            for slowdown in self.table.slowdowns_in(phase).filter(|it| it.column.kind.is_call()) {
                let is_poll =
                    self.may_oversleep(slowdown.column, slowdown.median.piece_ns() as i64);
                let lost_ns = slowdown.excess_ns * i64::from(slowdown.ranks);
                sums.all_ns += lost_ns;
                sums.common_ns += lost_ns;
                sums.in_polls_ns += if is_poll { lost_ns } else { 0 };
            }
        }
        sums
    }

    /// Whether most ranks share a loss in calls.
    fn is_common(&self, span: &Span) -> bool {
        !self.in_calls(std::slice::from_ref(span)).is_of_few()
    }

    /// What the worst call of each of a line's steps lost, which may have been a wait for its ranks.
    pub fn worst_in_calls_ns(&self, line: &Line) -> i64 {
        self.in_calls(&line.spans).worst_ns
    }

    /// Whether most of what was lost in calls then may have been overslept.
    pub fn is_in_polls(&self, spans: &[Span]) -> bool {
        !self.table.polled.is_empty() && {
            let sums = self.in_calls(spans);
            2 * sums.in_polls_ns > sums.all_ns
        }
    }

    /// The same for the whole run.
    pub fn loses_in_polls(&self) -> bool {
        self.is_in_polls(&[Span { phases: 0..=self.plan.phases() as u32 - 1, step_ns: 0 }])
    }

    /// What is left of a loss in calls without ordinary transfers and oversleeping. Among those, a slower network
    /// still shows as a stretch in which most ranks lose.
    pub fn unusual_part(&self, line: Line, suspects: &[Suspect]) -> Option<Line> {
        let is_unusual = |it: &Line| !self.is_ordinary(it) && !self.is_overslept(it, suspects);
        let common = Vec::from_iter(line.spans.iter().filter(|it| self.is_common(it)).cloned());
        let stretches =
            common.chunk_by(|one, next| one.phases.end() + NEAR_STEPS >= *next.phases.start());
        let longest = stretches.max_by_key(|it| it.len());
        let longest = longest.filter(|it| it.len() > FEWEST && 2 * it.len() > common.len());
        let part = longest.and_then(|spans| {
            let extent = Line::new(spans.to_vec()).extent();
            let (within, rest): (Vec<_>, Vec<_>) =
                line.spans.iter().cloned().partition(|it| extent.contains(it.phases.start()));
            let is_apart = !is_unusual(&line)
                || rest.len() >= USUAL_PARTS.max(within.len())
                    && self.is_overslept(&Line::new(rest), suspects);
            Some(Line::new(within)).filter(|it| is_apart && is_unusual(it))
        });
        part.or_else(|| Some(line).filter(is_unusual))
    }

    /// Whether some rank has a good part of a line's loss in most of its steps, as one behind a slow link has.
    fn stays_with_a_rank(&self, line: &Line) -> bool {
        let losers = line.spans.iter().flat_map(|span| span.phases.clone()).flat_map(|at| {
            let delays = self.table.delays_in(Phase(at)).filter(|it| it.column.kind.is_call());
            delays.filter(|it| 4 * it.step_ns() >= line.step_ns()).map(|it| it.rank).unique()
        });
        losers
            .counts()
            .into_values()
            .any(|steps| steps as f64 >= DENSE_SHARE * f64::from(line.steps))
    }

    /// Whether it begins at about its full size, after steps in which no call lost a good part of that. The
    /// step just before it may be its first, with another size.
    fn begins_sharply(&self, line: &Line) -> bool {
        let (first, ns) = (*line.extent().start(), line.step_ns());
        let start_up = self.plan.groups[self.plan.group_at(Phase(first))].start_up;
        let mut earlier =
            (start_up.0 + 1..first - 1).flat_map(|at| self.table.delays_in(Phase(at)));
        ALIKE * line.spans[0].step_ns as f64 >= ns as f64
            && !earlier.any(|it| it.column.kind.is_call() && 4 * it.step_ns() >= ns)
    }

    /// A slower network holds up most ranks. Or else it fills a stretch of steps of its own, which begins
    /// sharply or keeps to the same ranks. Oversleeping comes
    /// and goes with the suspects that pollers wait for, or is there all along.
    fn is_overslept(&self, line: &Line, suspects: &[Suspect]) -> bool {
        if !self.is_in_polls(&line.spans) {
            return false;
        }
        let near = |it: &RangeInclusive<u32>| it.start().saturating_sub(NEAR_STEPS)..=*it.end();
        let follows = |span: &Span, awaited: &[&Line]| {
            near(&span.phases).any(|at| awaited.iter().any(|it| it.has(at)))
        };
        let late = suspects.iter().filter(|it| !matches!(it.entries, Entries::Slowdowns { .. }));
        let mut awaited = Vec::from_iter(late.map(|it| &it.line));
        awaited.retain(|it| 2 * it.step_ns() >= line.step_ns());
        let (sums, length) = (self.in_calls(&line.spans), line.extent().count() as f64);
        let steps = self.plan.groups[self.plan.group_at(Phase(*line.extent().start()))].steps.len();
        let is_stretch = f64::from(line.steps) >= DENSE_SHARE * length
            && length < DENSE_SHARE * steps as f64
            && (line.steps as usize >= FEWEST && self.stays_with_a_rank(line)
                || self.begins_sharply(line));
        let first = *line.extent().start();
        let is_set_off = awaited.iter().any(|it| {
            it.phases()[0].clone().count() < FEWEST
                && it.extent().start().abs_diff(first) <= NEAR_STEPS
        });
        if sums.is_of_few() && (is_set_off || !is_stretch && steps >= FEWEST) {
            return true;
        }
        let extent = Line::new(vec![Span { phases: near(&line.extent()), step_ns: 1 }]);
        let share = if sums.is_of_few() { 0.5 } else { DENSE_SHARE };
        awaited.retain(|it| f64::from(it.shared_steps(&extent)) > share * f64::from(it.steps));
        let (following, mut alone): (Vec<_>, Vec<_>) =
            line.spans.iter().partition(|span| follows(span, &awaited));
        alone.retain(|span| {
            ALIKE * span.step_ns as f64 >= line.step_ns() as f64 && self.is_common(span)
        });
        following.iter().map(|span| span.step_ns).sum::<i64>() as f64
            >= DENSE_SHARE * line.lost_ns as f64
            && alone.len() < FEWEST
    }

    /// Whether a few ranks lose time in calls in nearly every step, from the first to the last. Whichever
    /// rank comes last waits for transfers that the others overlap, so that is ordinary communication.
    /// So are polls that end late now and then, all through the run.
    fn is_ordinary(&self, line: &Line) -> bool {
        let steps = self.plan.groups[self.plan.group_at(Phase(*line.extent().start()))].steps.len();
        let is_dense = f64::from(line.steps) >= DENSE_SHARE * steps as f64;
        // Eight steps without it show that it is no part of the job, however long it then lasts.
        let spared =
            if is_dense { (steps / USUAL_PARTS).min(USUAL_PARTS) } else { steps / USUAL_PARTS };
        let is_all_along = line.extent().count() > steps - spared;
        steps >= USUAL_PARTS
            && (is_all_along && !is_dense && self.is_in_polls(&line.spans)
                || (is_all_along && is_dense || self.is_only_ever_hidden(line))
                    && self.in_calls(&line.spans).is_of_few())
    }

    /// Whether most ranks compute longer in every step after the first that lacks a loss in calls. The
    /// transfers may then be as long as ever, and lie behind that work.
    fn is_only_ever_hidden(&self, line: &Line) -> bool {
        let group = &self.plan.groups[self.plan.group_at(Phase(*line.extent().start()))];
        let least_ns = *line.sizes_ns().start();
        let hides = |at: u32| {
            let all = self.table.slowdowns_in(Phase(at)).filter(|it| it.column.kind.is_compute());
            all.map(|it| it.excess_ns).sum::<i64>() >= least_ns
        };
        (group.start_up.0 + 2..group.shut_down().0).all(|at| line.has(at) || hides(at))
    }

    /// How much of such a loss lies behind the work of a slowdown.
    pub fn hidden_ns(&self, calls: &Line, slowdown: &Line) -> i64 {
        let group = |it: &Line| self.plan.group_at(Phase(*it.extent().start()));
        if group(calls) != group(slowdown) || !self.is_only_ever_hidden(calls) {
            return 0;
        }
        let most_ns = *calls.sizes_ns().end();
        let each = slowdown.spans.iter().flat_map(|span| {
            span.phases.clone().map(|at| span.step_ns.min(most_ns - lost_in(&calls.spans, at)))
        });
        each.sum()
    }

    /// Whether a few ranks' calls lost less than a suspect did, and only then.
    pub fn is_wake_of(&self, calls: &Suspect, Suspect { line, ranks, .. }: &Suspect) -> bool {
        let is_then = match calls.ranks.binary_search(&ranks[0]) {
            Ok(_) => {
                let is_within = calls.line.shared_steps(line) == calls.line.steps;
                let extent = Line::new(vec![Span { phases: calls.line.extent(), step_ns: 1 }]);
                calls.line.has_steps_of(line) || is_within && extent.has_steps_of(line)
            }
            Err(_) => {
                calls.line.steps == 1 && line.steps == 1 && self.lost_during(line, &calls.line) > 0
            }
        };
        is_then
            && calls.elsewhere.is_empty()
            && calls.line.lost_ns <= line.lost_ns
            && self.in_calls(&calls.line.spans).is_of_few()
    }

    /// The step up to which some pollers keep oversleeping, after a phase.
    pub fn oversleeps_until(&self, phase: u32) -> u32 {
        let end = self.plan.groups[self.plan.group_at(Phase(phase))].shut_down().0;
        let oversleeps = |&at: &u32| {
            self.table.delays_in(Phase(at)).any(|it| self.may_oversleep(it.column, it.longest_ns))
        };
        let next = |&last: &u32| (last + 1..end.min(last + 1 + NEAR_STEPS)).find(oversleeps);
        std::iter::successors(Some(phase), next).last().unwrap_or(phase)
    }
}

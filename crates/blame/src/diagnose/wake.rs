//! What a loss outside calls does to the time in calls, which gives its gain a range.
//!
//! A loop that pauses ends at its next poll, some time after its message came, and the later the longer it waited. And a
//! late rank waits for transfers that the others' work hides. Neither is a [slower network](super::network).

use ripplecast_sim::loss::thresholds::PAUSE_NS;
use ripplecast_sim::loss::{Column, TimeKind};
use ripplecast_tile::Phase;

use super::case::Case;
use super::lines::{Line, Span, lost_in};
use super::suspects::Suspect;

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
            && !calls.line.spans.iter().all(|span| self.are_slower(span))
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

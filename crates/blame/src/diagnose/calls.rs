//! Says whose a loss in calls is.
//!
//! Time in a call may be a wait that no edge shows. So it is a rank's own only if no other rank lost
//! about as much then. Otherwise it is the echo of a loss outside calls, or else nobody's, as on a
//! slower network.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use ripplecast_sim::loss::{Delay, Stage, TimeKind};
use ripplecast_tile::Phase;
use ripplecast_trace::RankId;

use super::case::Case;
use super::lines::{Line, Span, divide, lost_in};
use super::thresholds::{DENSE_SHARE, FEWEST, WIDEST_LINE};
use crate::ranges::{joined, runs};

/// A wait is passed on within so many steps.
const ECHO_STEPS: u32 = 2;

/// The largest losses in one phase.
#[derive(Clone, Copy, Default)]
struct Worst {
    outside_ns: i64,
    /// The part of that in which a rank was stopped inside a call, and so may have held back a message.
    stopped_ns: i64,
    /// Those of two different ranks.
    calls: [(i64, RankId); 2],
    /// Of the median rank's calls.
    slowdown_ns: i64,
    /// Of any rank's transfers, and of the median rank's.
    transfers_ns: [i64; 2],
}

pub(super) struct Calls {
    /// By phase.
    worst: Vec<Worst>,
    /// By phase: the most that a rank lost in calls, where that is not its own.
    shared_ns: BTreeMap<u32, i64>,
    /// The ranks whose losses in calls come and go apart from their others.
    apart: BTreeSet<RankId>,
}

/// Other ranks' calls took so long in some phases, after a loss in another.
pub(super) struct Echo {
    pub source: u32,
    pub span: Span,
}

fn each(spans: &[Span]) -> impl Iterator<Item = (usize, i64)> {
    spans.iter().flat_map(|span| span.phases.clone().map(|at| (at as usize, span.step_ns)))
}

impl Case<'_> {
    /// A rank without steps has no step in which to compare, and many long calls are no one stall.
    fn has_many_long_calls(&self, rank: RankId) -> bool {
        !self.table.peers_of(rank).has_steps
            && self
                .table
                .delays_of(rank)
                .iter()
                .any(|it| it.column.kind.is_call() && it.spent.pieces > 2)
    }
}

impl Calls {
    pub fn new(case: &Case) -> Self {
        let mut all = vec![Worst::default(); case.plan.phases()];
        for delays in case.by_rank() {
            let of = |is_its: fn(TimeKind) -> bool| {
                case.spans(delays.iter().filter(|it| is_its(it.column.kind)))
            };
            for (at, ns) in each(&of(|kind| !kind.is_call())) {
                all[at].outside_ns = ns.max(all[at].outside_ns);
            }
            for (at, ns) in each(&of(TimeKind::is_away)) {
                all[at].stopped_ns = ns.max(all[at].stopped_ns);
            }
            for (at, ns) in each(&of(|kind| kind == TimeKind::Calls)) {
                let (own, [first, second]) = ((ns, delays[0].rank), all[at].calls);
                all[at].calls = [own.max(first), own.min(first).max(second)];
            }
            for (at, ns) in each(&of(|kind| kind == TimeKind::Transfers)) {
                all[at].transfers_ns[0] = ns.max(all[at].transfers_ns[0]);
            }
        }
        for slowdown in case.table.slowdowns.iter().filter(|it| case.judges(it.phase.0)) {
            let worst = &mut all[slowdown.phase.index()];
            match slowdown.column.kind {
                TimeKind::Calls => worst.slowdown_ns += slowdown.excess_ns,
                TimeKind::Transfers => worst.transfers_ns[1] += slowdown.excess_ns,
                _ => {}
            }
        }
        Self { worst: all, shared_ns: BTreeMap::new(), apart: BTreeSet::new() }
    }

    fn near(&self, phase: u32) -> RangeInclusive<u32> {
        phase.saturating_sub(ECHO_STEPS)..=(phase + ECHO_STEPS).min(self.worst.len() as u32 - 1)
    }

    fn share(&mut self, phase: u32, ns: i64) {
        let shared_ns = self.shared_ns.entry(phase).or_default();
        *shared_ns = ns.max(*shared_ns);
    }

    /// The most that other ranks lost in calls near a phase.
    fn others_ns(&self, rank: RankId, phase: u32) -> i64 {
        let each = self.near(phase).map(|at| &self.worst[at as usize]).flat_map(|worst| {
            let others = worst.calls.iter().filter(move |it| it.1 != rank).map(|it| it.0);
            others.chain([worst.slowdown_ns, worst.transfers_ns[0]])
        });
        each.max().unwrap_or(0)
    }

    /// Whether a rank that loses time both in calls and outside them has two troubles: other ranks' calls lose as
    /// much for some steps in a row, and most steps that have either loss lack the other.
    fn are_apart(&self, rank: RankId, calls: &[Span], outside: &[Span]) -> bool {
        let both = each(calls).map(|(at, ns)| (ns, lost_in(outside, at as u32), at as u32));
        let Some((calls_ns, outside_ns, at)) = both.max_by_key(|it| it.0.min(it.1)) else {
            return false;
        };
        let [in_calls, elsewhere] = [(calls, calls_ns), (outside, outside_ns)].map(|(all, ns)| {
            BTreeSet::from_iter(each(all).filter(|it| 2 * it.1 >= ns).map(|it| it.0 as u32))
        });
        let lasts = |it: &RangeInclusive<u32>| it.contains(&at) && it.clone().count() >= FEWEST;
        calls_ns.max(outside_ns) as f64 <= WIDEST_LINE * calls_ns.min(outside_ns) as f64
            && 2 * self.others_ns(rank, at) >= calls_ns
            && runs(in_calls.iter().copied()).iter().any(lasts)
            && 2 * in_calls.intersection(&elsewhere).count() < in_calls.union(&elsewhere).count()
    }

    /// Whether its [own spans](Self::own_spans) have any time in calls.
    pub fn are_own(&self, rank: RankId) -> bool {
        !self.apart.contains(&rank)
    }

    /// What one rank lost, without the steps in which that is mostly time in calls that is not its own.
    pub fn own_spans(&mut self, case: &Case, delays: &[Delay]) -> Vec<Span> {
        let own = delays
            .iter()
            .filter(|it| !matches!(it.column.kind, TimeKind::Tracer | TimeKind::Transfers));
        let calls = case.spans(own.clone().filter(|it| it.column.kind == TimeKind::Calls));
        // A rank that is slower for long is so in its compute too, where its links are not.
        let mut stretches = joined(calls.iter().map(|it| it.phases.clone()));
        stretches.retain(|it| it.clone().count() >= FEWEST && case.plan.nodes.len() > 1);
        let rank = delays[0].rank;
        let outside = case.spans(own.clone().filter(|it| it.column.kind != TimeKind::Calls));
        // A call in which it alone froze is its own in any case.
        let froze = |(at, ns): (usize, i64)| {
            2 * ns >= case.table.peers_of(rank).step_ns && 2 * self.others_ns(rank, at as u32) < ns
        };
        if case.has_many_long_calls(rank)
            || self.are_apart(rank, &calls, &outside) && !each(&calls).any(froze)
        {
            for (at, ns) in each(&calls) {
                self.share(at as u32, ns);
            }
            self.apart.insert(rank);
            return outside;
        }
        let mut spans = case.spans(own);
        spans.retain(|span| {
            let (first, ns) = (*span.phases.start(), span.step_ns);
            let calls_ns = lost_in(&calls, first);
            let is_like = |at: u32| 2 * lost_in(&calls, at) >= ns;
            let is_of_links = stretches.iter().any(|it| it.contains(&first))
                && (is_like(first.saturating_sub(1)) || is_like(first + 1));
            let is_usual = !case.may_be_slower(&Span { step_ns: calls_ns, ..span.clone() });
            let near_ns = self.near(first).map(|at| self.worst[at as usize].outside_ns);
            let is_shared = 2 * near_ns.fold(self.others_ns(rank, first), i64::max) >= ns;
            let is_own = 3 * calls_ns <= 2 * ns || !(is_shared || is_of_links || is_usual);
            for at in span.phases.clone().filter(|_| !is_own) {
                self.share(at, calls_ns);
            }
            is_own
        });
        spans
    }

    /// The phase of a loss outside calls that a span's calls may have waited for.
    /// In a long stretch, the two must be about as long in the very same step.
    fn source(&self, span: &Span, last: Option<&Echo>, is_brief: bool) -> Option<u32> {
        let (at, ns) = (*span.phases.start(), span.step_ns);
        let like_ns = if is_brief { ns / 2..=3 * ns } else { ns - ns / 5..=ns + ns / 2 };
        let steps = [at].into_iter().chain(self.near(at).filter(|_| is_brief));
        let near =
            steps.into_iter().find(|&it| like_ns.contains(&self.worst[it as usize].outside_ns));
        // A wave holds up a few ranks at a time, where a slower network holds up most in every step.
        let passed_on = last.filter(|echo| {
            let end = *echo.span.phases.end();
            at <= end + ECHO_STEPS
                && like_ns.contains(&echo.span.step_ns)
                && (is_brief || 2 * self.worst[end as usize].slowdown_ns < ns)
        });
        let transfers_ns = self.worst[at as usize].transfers_ns.iter().sum::<i64>();
        near.or(passed_on.map(|echo| echo.source)).filter(|_| 3 * transfers_ns < ns)
    }

    fn unowned_ns(&self, phase: u32) -> i64 {
        let worst = &self.worst[phase as usize];
        self.shared_ns.get(&phase).unwrap_or(&0)
            + worst.slowdown_ns
            + worst.transfers_ns.iter().sum::<i64>()
    }

    /// Once every rank has had its own: the echoes, and by step group the lines that are nobody's.
    pub fn rest(&self, case: &Case) -> (Vec<Echo>, Vec<(usize, Line)>) {
        // Only calls that the graph does not link pass a wait on.
        let is_unlinked = !case.plan.unmodelled.is_empty();
        let (mut echoes, mut unowned) = (Vec::new(), Vec::new());
        for (index, group) in case.plan.groups.iter().enumerate() {
            let span = |at: u32| {
                let step_ns = self.unowned_ns(at);
                (step_ns > 0).then_some(Span { phases: at..=at, step_ns })
            };
            let spans = (group.start_up.0..=group.shut_down().0).filter_map(span).collect();
            // Their phase is the whole run, so it does not show that they met another loss.
            let are_sums = group.steps.is_empty()
                && case.plan.group_ranks(index).any(|rank| case.has_many_long_calls(rank));
            for line in divide(spans, group.steps.len() as u32) {
                let longest = ECHO_STEPS as usize + usize::from(is_unlinked);
                let is_brief = line.phases().into_iter().all(|it| it.count() <= longest);
                let (mut own, mut left) = (Vec::<Echo>::new(), Vec::new());
                for span in line.spans.iter().cloned() {
                    let source = self.source(&span, own.last().filter(|_| is_unlinked), is_brief);
                    let has_held = |at: u32| 2 * self.worst[at as usize].stopped_ns >= span.step_ns;
                    match source.filter(|&at| has_held(at) || !case.are_slower(&span)) {
                        Some(source) => own.push(Echo { source, span }),
                        None => left.push(span),
                    }
                }
                // A slower network may well meet another fault in some of its steps.
                let echo_ns = own.iter().map(|echo| echo.span.step_ns).sum::<i64>();
                let may_echo = echo_ns as f64 >= DENSE_SHARE * line.lost_ns as f64
                    && (is_unlinked || is_brief)
                    || is_brief && line.steps < 2 * ECHO_STEPS;
                match may_echo && !are_sums {
                    true => echoes.extend(own),
                    false => left = line.spans,
                }
                // In start-up, ranks wait for each other in calls that no edge links.
                left.retain(|span| {
                    group.steps.is_empty()
                        || Stage::of(case.plan, Phase(*span.phases.start())) == Stage::Steps
                });
                unowned.extend((!left.is_empty()).then(|| (index, Line::new(left))));
            }
        }
        echoes.sort_by_key(|echo| *echo.span.phases.start());
        (echoes, unowned)
    }
}

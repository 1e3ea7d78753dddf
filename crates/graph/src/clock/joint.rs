//! Fits all clocks at once, where placing them one by one has left calls that end before their causes.
//!
//! Around a ring of messages, or between two tight groups, no single clock can move to make room.
//! But every bound is linear in the offsets and drifts, so together they are a convex problem. Among
//! the clocks that keep the bounds, it prefers those that drift little, and by which awaited messages
//! arrive at once and the members of a collective leave together.
//! That preference fades, round by round, until no bound is broken.
//!
//! A clock's offset is straight between *knots*, which are the same moments for all clocks. Two knots
//! give a steady drift. More are added where bounds stay broken, for a clock whose rate changes.

use std::iter::repeat_n;

use ripplecast_trace::{ClockSample, Nanos};

use super::evidence::{BLOCKED_NS, EarlyEnd, Evidence, IMPLAUSIBLE_NS, Message, connect};
use super::least_squares::{Term, minimise};
use super::{Clock, MAX_DRIFT, MAX_SAMPLES};

/// For each round, the room that a bound asks for in ns, and the weight of a preference beside it.
const ROUNDS: [(f64, f64); 8] = [
    (1000.0, 1e-1),
    (1000.0, 1e-2),
    (500.0, 1e-3),
    (250.0, 1e-4),
    (100.0, 1e-5),
    (30.0, 1e-6),
    (10.0, 1e-7),
    (3.0, 1e-8),
];
/// A small message is in flight for about so long, and a large one for 1 ns more for so many bytes.
const LATENCY_NS: f64 = 2000.0;
const BYTES_PER_NS: f64 = 10.0;
/// How many equal spans the first curved fit has.
const FIRST_SPANS: i64 = 8;
/// Oscillators differ by about this share.
const USUAL_DRIFT: f64 = 100e-6;
/// No clock's rate is taken to change for a call that is less early than this.
const TIMER_NOISE_NS: i64 = 1000;
/// How often a fit may look at a term, which comes to some seconds.
const BUDGET: usize = 1 << 30;

/// Clocks near `start` that break no bound, or else at least half less, or else `start` itself.
pub(super) fn fit(evidence: &Evidence, start: Vec<Clock>) -> Vec<Clock> {
    let mut best = Fit::of(evidence, start);
    // A clock whose bounds are close together in time may have been given any drift.
    let is_steep = Vec::from_iter(best.clocks.iter().map(is_steep));
    let steep = (0..).zip(&is_steep).filter_map(|(clock, &is_steep)| is_steep.then_some(clock));
    let doubted = Vec::from_iter(best.broken.iter().map(|end| end.rank).chain(steep));
    if doubted.is_empty() {
        return best.clocks;
    }
    let group = connect(evidence.met().chain(evidence.messages.iter().map(|it| (it.from, it.to))));
    // A group with no doubted clock stays as it is, and another keeps the time of its first clock.
    let [mut is_sound, mut is_first] = [(); 2].map(|()| vec![true; best.clocks.len()]);
    doubted.iter().for_each(|&clock| is_sound[group(clock) as usize] = false);
    let must_stay = Vec::from_iter((0..best.clocks.len() as u32).map(|clock| {
        let group = group(clock) as usize;
        is_sound[group] || !is_steep[clock as usize] && std::mem::take(&mut is_first[group])
    }));
    // So does each clock that has not been moved yet, unless it is in the way.
    let may_stay = must_stay.iter().zip(&best.clocks).map(|(&stays, own)| stays || own.is_exact());
    let mut attempts = vec![may_stay.collect(), must_stay];
    attempts.dedup();

    let receives = evidence.messages.iter().map(|message| (message.to, message.received_ns));
    let exits = evidence.meetings.iter().map(|members| (members[0].rank, members[0].end_ns));
    let ends = receives.chain(exits).map(|(clock, ns)| best.clocks[clock as usize].converted(ns));
    let mut knots =
        vec![ends.clone().min().unwrap_or(0), ends.max().unwrap_or(0).saturating_add(1)];
    let mut budget = BUDGET;
    loop {
        let before_ns = best.broken_ns();
        for fixed in &attempts {
            let problem = Problem { evidence, knots: &knots, fixed };
            best = problem.solve(&best, &mut budget).unwrap_or(best);
        }
        let is_worth_more = best.worst_ns() > TIMER_NOISE_NS;
        let goes_on = if knots.len() == 2 { is_worth_more } else { best.broken_ns() < before_ns };
        if !goes_on || !add_knots(&mut knots, &best.broken) {
            return best.clocks;
        }
    }
}

fn is_steep(clock: &Clock) -> bool {
    clock.trend().drift_ppm().abs() > 3e6 * USUAL_DRIFT
}

/// Whether its rate changes by more than an oscillator's does.
pub(super) fn bends(clock: &Clock) -> bool {
    (clock.steepest().drift_ppm() - clock.trend().drift_ppm()).abs() > 3e6 * USUAL_DRIFT
}

/// Divides the spans in which bounds are broken most, and says whether there was room for that.
fn add_knots(knots: &mut Vec<i64>, broken: &[EarlyEnd]) -> bool {
    let count = knots.len();
    if let [first_ns, last_ns] = knots[..] {
        let span_ns = last_ns.saturating_sub(first_ns) / FIRST_SPANS;
        knots.extend((1..FIRST_SPANS).map(|knot| first_ns + knot * span_ns));
    } else {
        let mut spans = Vec::from_iter(knots.windows(2).map(|two| (0, two[0].midpoint(two[1]))));
        for end in broken {
            let (worst_ns, _) = &mut spans[span_at(knots, end.end_ns)];
            *worst_ns = end.early_ns.max(*worst_ns);
        }
        spans.retain(|&(worst_ns, _)| worst_ns > 0);
        spans.sort_unstable();
        knots.extend(spans.iter().rev().take(MAX_SAMPLES - count).map(|&(_, middle_ns)| middle_ns));
    }
    knots.sort_unstable();
    knots.dedup();
    knots.len() > count
}

fn span_at(knots: &[i64], job_ns: i64) -> usize {
    knots[1..knots.len() - 1].partition_point(|&knot_ns| knot_ns <= job_ns)
}

struct Fit {
    clocks: Vec<Clock>,
    broken: Vec<EarlyEnd>,
}

impl Fit {
    fn of(evidence: &Evidence, clocks: Vec<Clock>) -> Self {
        let broken =
            evidence.early_ends(|clock, ns| clocks[clock as usize].converted(ns)).collect();
        Self { clocks, broken }
    }

    fn steep_clocks(&self) -> usize {
        self.clocks.iter().filter(|clock| is_steep(clock)).count()
    }

    fn worst_ns(&self) -> i64 {
        self.broken.iter().map(|end| end.early_ns).max().unwrap_or(0)
    }

    fn broken_ns(&self) -> i128 {
        self.broken.iter().map(|end| i128::from(end.early_ns)).sum()
    }
}

struct Problem<'a> {
    evidence: &'a Evidence<'a>,
    /// On the job's clock, ascending.
    knots: &'a [i64],
    /// By clock.
    fixed: &'a [bool],
}

impl Problem<'_> {
    /// A fit that is at most half as broken as `start`, or no more broken and with fewer steep clocks.
    fn solve(&self, start: &Fit, budget: &mut usize) -> Option<Fit> {
        let (mut best, mut least_ns, mut steep) = (None, start.broken_ns(), start.steep_clocks());
        let (mut clocks, mut last_ns) = (start.clocks.clone(), i128::MAX);
        for round in ROUNDS {
            if (least_ns, steep) == (0, 0) || *budget == 0 {
                break;
            }
            self.improve(&mut clocks, round, budget);
            if clocks.iter().any(|clock| clock.steepest().drift.saturating_abs() > MAX_DRIFT) {
                continue;
            }
            let fit = Fit::of(self.evidence, clocks.clone());
            let broken_ns = fit.broken_ns();
            // What neither the preference nor the room breaks, no later round mends.
            let is_stuck = broken_ns > last_ns / 5 * 4 && fit.worst_ns() as f64 > 4.0 * round.0;
            last_ns = broken_ns;
            // A later round is a less likely one, so it must be clearly better.
            let is_likelier = broken_ns <= least_ns && fit.steep_clocks() < steep;
            if 2 * broken_ns < least_ns || is_likelier {
                (least_ns, steep, best) = (broken_ns, fit.steep_clocks(), Some(fit));
            }
            if broken_ns == 0 || is_stuck {
                break;
            }
        }
        best
    }

    fn improve(&self, clocks: &mut [Clock], round: (f64, f64), budget: &mut usize) {
        let knots = self.knots.len();
        let of_clocks = self.fixed.iter().flat_map(|&is_fixed| repeat_n(is_fixed, knots));
        // The last is a spare, since a term always reads two in a row.
        let of_meetings = repeat_n(false, 2 * self.evidence.meetings.len() + 1);
        let fixed = Vec::from_iter(of_clocks.chain(of_meetings));
        let corrections = minimise(self.terms(clocks, round), &fixed, budget);
        let all = clocks.iter_mut().zip(corrections.chunks(knots)).zip(self.fixed);
        for ((clock, corrections), _) in all.filter(|&(_, &is_fixed)| !is_fixed) {
            let sample = |(&knot_ns, change_ns): (&i64, &f64)| {
                let local_ns = clock.local_at(knot_ns);
                let job_ns = clock.converted(local_ns).saturating_add(change_ns.round() as i64);
                ClockSample {
                    local: Nanos(local_ns),
                    offset: Nanos(job_ns.saturating_sub(local_ns)),
                }
            };
            *clock = Clock::through(self.knots.iter().zip(corrections).map(sample).collect());
        }
    }

    /// A meeting counts as one more clock, which shows a moment between its last entry and its first exit.
    fn terms(&self, clocks: &[Clock], (room_ns, preference): (f64, f64)) -> Vec<Term> {
        let (knots, mut terms) = (self.knots.len() as u32, Vec::new());
        let count = clocks.len() as u32;
        // A gap that is expected to be short has a `scale_ns`, by which it may well be longer.
        let mut add = |ends: [u32; 2], at_ns: i64, gap_ns: i64, scale_ns: Option<f64>| {
            let (span, gap_ns) = (span_at(self.knots, at_ns), gap_ns as f64);
            let [from, to] = ends.map(|clock| match clock.checked_sub(count) {
                None => clock * knots + span as u32,
                Some(meeting) => count * knots + 2 * meeting,
            });
            let since = |job_ns: i64| job_ns.saturating_sub(self.knots[span]) as f64;
            let fraction = (since(at_ns) / since(self.knots[span + 1]).max(1.0)).clamp(0.0, 1.0);
            let excess_ns = gap_ns - room_ns;
            let bound = Term { from, to, fraction, excess_ns, weight: 1.0, is_bound: true };
            terms.push(bound);
            terms.extend(scale_ns.map(|scale_ns| {
                // An outlier pulls no harder than a gap of its scale.
                let doubt = scale_ns * scale_ns.max(gap_ns) / (LATENCY_NS * LATENCY_NS);
                let (excess_ns, weight) = (gap_ns - LATENCY_NS, preference / doubt);
                Term { excess_ns, weight, is_bound: false, ..bound }
            }));
        };
        let on_job = |clock: u32, local_ns| clocks[clock as usize].converted(local_ns);
        let span = |message: &Message| span_at(self.knots, on_job(message.to, message.received_ns));
        let runs = self.evidence.pairs().flat_map(|pair| pair.chunk_by(|a, b| span(a) == span(b)));
        for message in runs.flat_map(lower_hull) {
            let (from, to) = (message.from, message.to);
            let transfer_ns = LATENCY_NS + message.bytes as f64 / BYTES_PER_NS;
            let scale_ns = message.awaited.then_some(transfer_ns * f64::from(message.transfers));
            let end_ns = on_job(to, message.received_ns);
            add([from, to], end_ns, end_ns.saturating_sub(on_job(from, message.sent_ns)), scale_ns);
        }
        for (meeting, members) in (count..).zip(&self.evidence.meetings) {
            let exits = members.iter().map(|member| on_job(member.rank, member.end_ns));
            let at_ns = exits.clone().min().unwrap_or(0);
            for (member, exit_ns) in members.iter().zip(exits) {
                let entry_ns = on_job(member.rank, member.posted_ns);
                add([member.rank, meeting], at_ns, at_ns.saturating_sub(entry_ns), None);
                // A request may have been complete long before it was closed.
                let has_waited =
                    !member.has_request || member.end_ns - member.start_ns > BLOCKED_NS;
                let scale_ns = if has_waited { LATENCY_NS } else { IMPLAUSIBLE_NS as f64 };
                add([meeting, member.rank], at_ns, exit_ns.saturating_sub(at_ns), Some(scale_ns));
            }
        }
        for (first, clock) in (0..).step_by(knots as usize).zip(clocks) {
            for (from, two) in (first..).zip(self.knots.windows(2)) {
                let span_ns = two[1].saturating_sub(two[0]) as f64;
                let local_ns = clock.local_at(two[1]).saturating_sub(clock.local_at(two[0])) as f64;
                let certainty = (LATENCY_NS / (USUAL_DRIFT * span_ns)).min(1.0);
                let (excess_ns, weight) = (span_ns - local_ns, preference * certainty * certainty);
                let to = from + 1;
                terms.push(Term { from, to, fraction: 0.0, excess_ns, weight, is_bound: false });
            }
        }
        terms
    }
}

/// Of one pair's messages, in the order of their sends, those that are the quickest under some drift.
fn lower_hull(pair: &[Message]) -> Vec<&Message> {
    let mut hull: Vec<&Message> = Vec::new();
    for next in pair {
        while let &[.., first, middle] = hull.as_slice() {
            let run = |to: &Message| i128::from(to.sent_ns.saturating_sub(first.sent_ns));
            let rise = |to: &Message| i128::from(to.received_ns.saturating_sub(first.received_ns));
            // Of two that were sent in one instant, the slower goes when a later one comes.
            if rise(middle) * run(next) < rise(next) * run(middle)
                || run(next) == 0 && rise(middle) < rise(next)
            {
                break;
            }
            hull.pop();
        }
        hull.push(next);
    }
    hull
}

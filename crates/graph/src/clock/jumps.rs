//! Finds the moments at which clocks were set forward or back, which no drift can follow.
//!
//! [Causality](super::least_change) says which clocks jumped, and [ties](super::ties) by just how much. Each
//! jump is then taken out of the events that are longer by as much than their like. Without ties, those events give
//! its size. If that was too much, as where they also held a stall that others waited for, the next round gives it back.

use ripplecast_trace::{ClockSample, Nanos};

use super::dial::Dial;
use super::least_change::{self, Change, LEAST_JUMP_NS};
use super::nodes::Joined;
use super::ties::{RATE_PARTS, Step, Ties};
use super::{Clock, Evidence, Line, Listed, MAX_DRIFT};
use crate::survey::Sample;

/// What one round has measured or placed badly, the next amends.
const ROUNDS: usize = 4;
/// The first round leaves out jumps of under one part in so many of its largest.
const LESSER_PARTS: i64 = 8;
/// What a jump forward and one back cost. If the wrong side is taken to have gone back, a stall is made up.
const PRICES: [u32; 2] = [2, 3];

#[derive(Clone, Copy, Debug)]
pub(crate) struct Jump {
    pub rank: u32,
    /// What the clock gained.
    pub by_ns: i64,
    /// Whether some call would end before its cause without any jump.
    pub is_proven: bool,
    /// It is taken out between these readings of the clock.
    pub(super) within: [i64; 2],
    /// It may have been anywhere between these.
    pub(super) range: [i64; 2],
}

impl Jump {
    /// Whether no drift that is believed could make it up, even of two clocks against each other.
    pub(super) fn is_abrupt(&self) -> bool {
        let most = Line { pivot_ns: self.range[0], offset_ns: 0, drift: 2 * MAX_DRIFT };
        self.by_ns.abs() > most.offset_at(self.range[1])
    }

    /// What takes it out of a rank that starts and ends at these times.
    pub(super) fn clock(&self, [start_ns, end_ns]: [i64; 2]) -> Clock {
        let sample = |ns, by_ns: i64| ClockSample { local: Nanos(ns), offset: Nanos(-by_ns) };
        let before = [start_ns, self.within[0]].map(|ns| sample(ns.min(self.within[0]), 0));
        let after = [self.within[1], end_ns].map(|ns| sample(ns.max(self.within[1]), self.by_ns));
        Clock::through([before, after].concat())
    }
}

/// Gives the jumps that it has taken out of the samples, in that order. `spans` are the ranks' starts and ends.
pub(super) fn take_out(
    (samples, listed): (&mut [Sample], &mut [Listed]),
    hosts: &[Option<String>],
    spans: &[[i64; 2]],
) -> Vec<Jump> {
    let clock_of = Joined::clocks(&Evidence::for_repair(samples), hosts);
    // The same jumps, by the clocks' readings without them.
    let (mut all, mut taken, mut spans) = (Vec::<Jump>::new(), Vec::<Jump>::new(), spans.to_vec());
    for _ in 0..ROUNDS {
        let mut jumps = find((samples, listed), (&clock_of, &spans), &taken);
        if jumps.is_empty() {
            break;
        }
        // Latest first, since a jump moves only what follows it.
        jumps.sort_by_key(|jump| (jump.rank, std::cmp::Reverse(jump.within)));
        jumps.dedup_by(|earlier, later| {
            earlier.rank == later.rank && earlier.within[1] > later.within[0]
        });
        let mut clocks = vec![Vec::new(); spans.len()];
        for jump in &jumps {
            let span = &mut spans[jump.rank as usize];
            let clock = jump.clock(*span);
            *span = span.map(|ns| clock.converted(ns));
            clocks[jump.rank as usize].push(clock);
        }
        let convert = |rank: u32, times: &mut [&mut i64]| {
            for clock in &clocks[rank as usize] {
                times.iter_mut().for_each(|ns| **ns = clock.converted(**ns));
            }
        };
        for it in samples.iter_mut() {
            convert(it.rank, &mut [&mut it.posted_ns, &mut it.start_ns, &mut it.end_ns]);
        }
        listed.iter_mut().for_each(|it| convert(it.rank, &mut [&mut it.start_ns, &mut it.end_ns]));
        for jump in jumps {
            // A rank's later jumps go by readings that the earlier ones gave.
            match taken.iter().rposition(|it| it.rank == jump.rank) {
                Some(last) if taken[last].within == jump.within => all[last].by_ns += jump.by_ns,
                _ => [&mut all, &mut taken].into_iter().for_each(|list| list.push(jump)),
            }
        }
        taken.iter_mut().for_each(|it| convert(it.rank, &mut it.within.each_mut()));
    }
    all
}

/// The jumps that make up a change by amending those that were `taken` out of its clock at that time, if any were.
fn amendments(change: Change, clock_of: &[u32], taken: &[Jump]) -> Option<(i128, Vec<Jump>)> {
    let Change { clock, by_ns, within: range, is_measured } = change;
    let own = taken.iter().filter(|it| clock_of[it.rank as usize] == clock);
    let meets = |it: &&Jump| it.within[0] <= range[1] && range[0] <= it.within[1];
    let largest = own.clone().filter(meets).max_by_key(|it| it.by_ns.abs())?;
    // The search let the clock drift for a part of it.
    let drift_ns = if is_measured { 0 } else { (range[1] - range[0]) / RATE_PARTS };
    let by_ns = by_ns + by_ns.signum() * drift_ns.min(by_ns.abs());
    let [from_ns, to_ns] = largest.within;
    (from_ns < to_ns && by_ns < to_ns - from_ns).then_some(())?;
    let same = own.filter(|it| it.within == largest.within);
    Some((0, same.map(|&it| Jump { by_ns, ..it }).collect()))
}

fn find(
    (samples, listed): (&[Sample], &[Listed]),
    (clock_of, spans): (&[u32], &[[i64; 2]]),
    taken: &[Jump],
) -> Vec<Jump> {
    let joined = Joined::of(&Evidence::for_repair(samples), clock_of);
    let evidence = joined.evidence();
    let ties = Ties::of(&evidence);
    let orders = Vec::from_iter(ties.of_clocks().flat_map(Step::orders));
    let dials = Dial::all((samples, listed), clock_of, spans);
    let silence_ns = |clock: u32, within| dials[clock as usize].silence_ns(within);
    // Of two clocks, neither is the job's by majority. The lengths of their events decide.
    let choices =
        [PRICES, [PRICES[1], PRICES[0]]].into_iter().take(if dials.len() == 2 { 2 } else { 1 });
    let found = choices.map(|prices| {
        let changes = least_change::find((&evidence, &orders), silence_ns, prices);
        let is_proven = orders.is_empty()
            || !changes.is_empty()
                && !least_change::find((&evidence, &[]), silence_ns, prices).is_empty();
        let place = |change: Change| {
            let dial = &dials[change.clock as usize];
            let measured = ties.measure(change);
            amendments(measured, clock_of, taken)
                .or_else(|| dial.place(measured, is_proven))
                .or_else(|| dial.place(change, is_proven))
        };
        let placed = Vec::from_iter(changes.iter().filter_map(|&change| place(change)));
        let misfit_ns: i128 = placed.iter().map(|(misfit_ns, _)| misfit_ns).sum();
        // A jump back that no event is so much shorter for would make up a stall.
        let makes_up_stall = placed.iter().any(|(misfit_ns, jumps)| {
            jumps.iter().any(|jump| jump.by_ns < 0 && *misfit_ns > i128::from(-jump.by_ns / 2))
        });
        ((changes.len() - placed.len(), makes_up_stall, misfit_ns), placed)
    });
    let best = found.min_by_key(|(misfit, _)| *misfit).into_iter().flat_map(|(_, placed)| placed);
    let mut all = Vec::from_iter(best.flat_map(|(_, jumps)| jumps));
    // The search may have given a part of a large jump to another clock. A true one is found again.
    let largest_ns = all.iter().map(|jump| jump.by_ns.abs()).max().filter(|_| taken.is_empty());
    let least_ns = LEAST_JUMP_NS.max(largest_ns.unwrap_or(0) / LESSER_PARTS);
    all.retain(|jump| jump.by_ns.abs() >= least_ns);
    all
}

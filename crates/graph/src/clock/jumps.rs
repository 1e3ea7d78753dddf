//! Finds the moments at which clocks were set forward or back, which no drift can follow.
//!
//! [Causality](super::least_change) says which clocks jumped, and [ties](super::ties) by just how much. Each
//! jump is then taken out of the events that are longer by as much than their like.

use ripplecast_trace::{ClockSample, Nanos};

use super::dial::Dial;
use super::least_change::{self, Change, LEAST_JUMP_NS};
use super::nodes::Joined;
use super::ties::{Step, Ties};
use super::{Clock, Evidence, Line, MAX_DRIFT};
use crate::survey::Sample;

/// What one round has measured or placed badly, the next finds as further jumps.
const ROUNDS: usize = 4;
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
    samples: &mut [Sample],
    hosts: &[Option<String>],
    spans: &[[i64; 2]],
) -> Vec<Jump> {
    let clock_of = Joined::clocks(&Evidence::for_repair(samples), hosts);
    let (mut all, mut spans) = (Vec::new(), spans.to_vec());
    for _ in 0..ROUNDS {
        let mut jumps = find(samples, &clock_of, &spans);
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
        for sample in samples.iter_mut() {
            for ns in [&mut sample.posted_ns, &mut sample.start_ns, &mut sample.end_ns] {
                *ns =
                    clocks[sample.rank as usize].iter().fold(*ns, |ns, clock| clock.converted(ns));
            }
        }
        all.extend(jumps);
    }
    all
}

fn find(samples: &[Sample], clock_of: &[u32], spans: &[[i64; 2]]) -> Vec<Jump> {
    let joined = Joined::of(&Evidence::for_repair(samples), clock_of);
    let evidence = joined.evidence();
    let ties = Ties::of(&evidence);
    let orders = Vec::from_iter(ties.of_clocks().flat_map(Step::orders));
    let dials = Dial::all(samples, clock_of, spans);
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
            dial.place(ties.measure(change), is_proven).or_else(|| dial.place(change, is_proven))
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
    best.flat_map(|(_, jumps)| jumps).filter(|jump| jump.by_ns.abs() >= LEAST_JUMP_NS).collect()
}

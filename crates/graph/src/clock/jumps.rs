//! Finds the moments at which clocks were set forward or back, which no drift can follow.
//!
//! A jump moves all of a rank's times against its partners', at once and for good. A slower network or
//! call moves only some: it lengthens the calls, and makes no reply quicker.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use ripplecast_trace::{ClockSample, Nanos};

use super::ties::{CLEAR, Reading, Shift, Tie, level};
use super::{Clock, Evidence};
use crate::survey::Sample;

/// No more moments are sought, and no more steps tried for them.
const MOST_MOMENTS: usize = 32;
const MOST_TRIES: usize = 256;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Jump {
    pub rank: u32,
    /// What the clock gained.
    pub by_ns: i64,
    /// It lies between these readings of the clock.
    within: [i64; 2],
}

impl Jump {
    /// What takes it out of a rank that starts and ends at these times.
    pub(super) fn clock(&self, [start_ns, end_ns]: [i64; 2]) -> Clock {
        let sample = |ns, by_ns: i64| ClockSample { local: Nanos(ns), offset: Nanos(-by_ns) };
        let before = [start_ns, self.within[0]].map(|ns| sample(ns.min(self.within[0]), 0));
        let after = [self.within[1], end_ns].map(|ns| sample(ns.max(self.within[1]), self.by_ns));
        Clock::through([before, after].concat())
    }

    /// Narrows it to the span between two of its rank's `times` that differs by just that much from
    /// the same span a round before. `None` if no span can have held it.
    fn placed(self, times: &[i64]) -> Option<Self> {
        let nearest = |ns: i64| {
            let next = times.partition_point(|&own| own < ns).min(times.len() - 1);
            (next.saturating_sub(1)..=next).min_by_key(|&at| times[at].abs_diff(ns))
        };
        let (first, end) = (nearest(self.within[0])?, nearest(self.within[1])?);
        let length_ns = |at: usize| times[at + 1] - times[at];
        let merit = |&at: &usize| {
            let more_ns = length_ns(at) - length_ns(at.checked_sub(end - first).unwrap_or(at));
            (more_ns.saturating_mul(self.by_ns.signum()), length_ns(at))
        };
        let at =
            (first..end).filter(|&at| length_ns(at) >= self.by_ns / 8 * 7).max_by_key(merit)?;
        let by_ns = self.by_ns.min(length_ns(at));
        Some(Self { within: [times[at], times[at + 1]], by_ns, ..self })
    }
}

/// Gives the jumps that it has taken out of the samples, in that order.
pub(super) fn take_out(samples: &mut [Sample], hosts: &[Option<String>]) -> Vec<Jump> {
    let (mut all, mut tries) = (Vec::new(), 0..MOST_TRIES);
    for _ in 0..MOST_MOMENTS {
        let web = Web::of(samples, hosts);
        let steps = web.ties.iter().flat_map(|tie| tie.steps().map(move |step| (tie, step)));
        let mut steps = Vec::from_iter(steps.filter(|(tie, step)| web.is_of_a_clock(tie, step)));
        // The largest come first, and of those the clearest.
        steps.sort_by_key(|(_, step)| (Reverse(step.ns.unsigned_abs().ilog2()), step.scatter_ns));
        let mut tried = steps.iter().zip(&mut tries);
        let Some(jumps) = tried.find_map(|((tie, step), _)| web.jumps_at(tie, step)) else { break };
        let clocks = BTreeMap::from_iter(jumps.iter().map(|jump| {
            let times = &web.times[jump.rank as usize];
            (jump.rank, jump.clock([times[0], times[times.len() - 1]]))
        }));
        for it in samples.iter_mut() {
            if let Some(clock) = clocks.get(&it.rank) {
                for ns in [&mut it.posted_ns, &mut it.start_ns, &mut it.end_ns] {
                    *ns = clock.converted(*ns);
                }
            }
        }
        all.extend(jumps);
    }
    all
}

struct Web<'a> {
    hosts: &'a [Option<String>],
    ties: Vec<Tie>,
    /// By rank: its ties with its side in each, and its sampled times, ascending.
    sides: Vec<Vec<(usize, usize)>>,
    times: Vec<Vec<i64>>,
}

impl<'a> Web<'a> {
    fn of(samples: &[Sample], hosts: &'a [Option<String>]) -> Self {
        let ties = Tie::all(&Evidence::for_repair(samples));
        let (mut sides, mut times) = (vec![vec![]; hosts.len()], vec![vec![]; hosts.len()]);
        for (at, tie) in ties.iter().enumerate() {
            (0..2).for_each(|side| sides[tie.ranks[side] as usize].push((at, side)));
        }
        for it in samples {
            times[it.rank as usize].extend([it.posted_ns, it.start_ns, it.end_ns]);
        }
        for own in &mut times {
            own.sort_unstable();
            own.dedup();
        }
        Self { hosts, ties, sides, times }
    }

    fn is_of_a_clock(&self, tie: &Tie, step: &Shift) -> bool {
        let is_small = |ns: i64| ns.unsigned_abs() < step.ns.unsigned_abs() / 4;
        if tie.is_of_meetings {
            let [before_ns, after_ns] = step.sides.map(|side| level(side, |it| it.call_ns).0);
            return is_small(after_ns - before_ns);
        }
        let has_waited = step.slowest_ns().is_some();
        if step.slowest_ns().is_some_and(|ns| ns < step.ns.saturating_abs() / CLEAR)
            || has_waited && self.is_undone(tie, step)
        {
            return true;
        }
        let [from, to] = tie.ranks;
        let mut others = self.sides[from as usize].iter().map(|&(at, _)| &self.ties[at]);
        let back = others.find(|it| it.ranks == [to, from] && !it.is_of_meetings);
        let Some(back) = back.and_then(|it| it.shift(it.between(1, around(step, 0)))) else {
            return false;
        };
        // With one difference of the clocks, a message and a reply would take less than no time.
        let flight_ns = |side: &[Reading]| level(side, |it| it.local_ns[1] - it.local_ns[0]).0;
        let is_impossible = [0, 1].into_iter().any(|at| {
            let trip_ns = flight_ns(step.sides[at]).saturating_add(flight_ns(back.sides[1 - at]));
            trip_ns < 0 && !is_small(trip_ns)
        });
        is_small(step.ns.saturating_add(back.ns)) && (has_waited || is_impossible)
    }

    /// Whether, where messages go one way, the awaited ones on the other side of a host step back by as much.
    fn is_undone(&self, tie: &Tie, step: &Shift) -> bool {
        (0..2).any(|side| {
            let (own, within) = (tie.ranks[side] as usize, around(step, side));
            let is_mate = |&rank: &usize| {
                rank == own || self.hosts[own].is_some() && self.hosts[rank] == self.hosts[own]
            };
            let ties = (0..self.hosts.len()).filter(is_mate).flat_map(|rank| &self.sides[rank]);
            ties.filter(|it| it.1 != side).any(|&(at, side)| {
                let other = self.ties[at].shift(self.ties[at].between(side, within));
                other.filter(|it| it.slowest_ns().is_some()).is_some_and(|it| {
                    it.ns.saturating_add(step.ns).saturating_abs()
                        < step.ns.saturating_abs() / CLEAR
                })
            })
        })
    }

    /// What each clock that is tied to those two gained on the first, at the moment of their step.
    /// `None` if the ties disagree.
    fn gains(&self, tie: &Tie, step: &Shift) -> Option<BTreeMap<u32, Jump>> {
        let size_ns = step.ns.saturating_abs();
        let are_alike = |a_ns: i64, b_ns: i64| a_ns.abs_diff(b_ns) < size_ns as u64 / 4;
        let (mut gains, mut levels) = (BTreeMap::<u32, Jump>::new(), vec![0, step.ns]);
        let first =
            |side: usize| Reverse((-1, tie.ranks[side], levels[side], around(step, side), false));
        let mut queue = BinaryHeap::from([0, 1].map(first));
        let mut votes = [0; 2];
        while let Some(Reverse((scatter_ns, rank, by_ns, within, is_of_meetings))) = queue.pop() {
            if let Some(known) = gains.get(&rank) {
                let is_clear = scatter_ns <= size_ns / CLEAR;
                let agrees = are_alike(known.by_ns, by_ns);
                (agrees || !is_clear || !is_of_meetings).then_some(())?;
                votes[usize::from(agrees)] += i64::from(is_clear);
                continue;
            }
            let known_ns = levels.iter().copied().find(|&ns| are_alike(ns, by_ns));
            if known_ns.is_none() && scatter_ns > size_ns / CLEAR {
                continue;
            }
            levels.extend(known_ns.is_none().then_some(by_ns));
            let by_ns = known_ns.unwrap_or(by_ns);
            gains.insert(rank, Jump { rank, by_ns, within });
            for &(at, side) in &self.sides[rank as usize] {
                let tie = &self.ties[at];
                let shift = tie.shift(tie.between(side, within));
                if let Some(shift) = shift.filter(|it| it.scatter_ns < size_ns / 2) {
                    let by_ns = by_ns.saturating_add(shift.ns.saturating_mul([1, -1][side]));
                    let other = 1 - side;
                    let within = around(&shift, other);
                    queue.push(Reverse((
                        shift.scatter_ns,
                        tie.ranks[other],
                        by_ns,
                        within,
                        tie.is_of_meetings,
                    )));
                }
            }
        }
        // Work that changes at the same moment moves the ties of ranks that do not wait.
        let [against, agreeing] = votes;
        (CLEAR * against <= agreeing).then_some(gains)
    }

    /// The clocks of most ranks are taken to have stayed. Where that leaves a choice, those stayed whose
    /// round was as long as the one before.
    fn jumps_at(&self, tie: &Tie, step: &Shift) -> Option<Vec<Jump>> {
        let mut gains = self.gains(tie, step)?;
        let host = |rank: u32| self.hosts[rank as usize].as_ref();
        let by_host =
            BTreeMap::from_iter(gains.values().filter_map(|it| host(it.rank).zip(Some(*it))));
        for rank in (0..self.hosts.len() as u32).filter(|&it| self.times[it as usize].len() > 1) {
            if let Some(&mate) = host(rank).and_then(|host| by_host.get(host)) {
                let times = &self.times[rank as usize];
                let first = times.partition_point(|&ns| ns <= mate.within[0]).saturating_sub(1);
                let last = times.partition_point(|&ns| ns < mate.within[1]).min(times.len() - 1);
                if first < last {
                    let within = [times[first], times[last]];
                    gains.entry(rank).or_insert(Jump { rank, within, ..mate });
                }
            }
        }
        let mut counts = BTreeMap::<i64, usize>::new();
        // A clock that no tie tells about counts with its nearest partner's.
        let mut queue = VecDeque::from_iter(gains.values().map(|it| (it.rank as usize, it.by_ns)));
        let mut is_counted = vec![false; self.hosts.len()];
        while let Some((rank, by_ns)) = queue.pop_front() {
            if !std::mem::replace(&mut is_counted[rank], true) {
                *counts.entry(by_ns).or_default() += 1;
                let partner = |&(at, side): &(usize, usize)| self.ties[at].ranks[1 - side] as usize;
                queue.extend(self.sides[rank].iter().map(|own| (partner(own), by_ns)));
            }
        }
        let ([.., earlier, _], [last_ns, next_ns]) = (step.sides[0], around(step, 0)) else {
            return None;
        };
        let longer_ns = (next_ns - last_ns) - (last_ns - earlier.local_ns[0]);
        let oddness_ns = |by_ns: i64| longer_ns.saturating_add(by_ns).unsigned_abs();
        let (stayed_ns, _) =
            counts.into_iter().max_by_key(|&(by_ns, count)| (count, Reverse(oddness_ns(by_ns))))?;
        let jumped = gains.into_values().filter(|it| it.by_ns != stayed_ns);
        let place = |it: Jump| {
            let by_ns = it.by_ns.saturating_sub(stayed_ns);
            Jump { by_ns, ..it }.placed(&self.times[it.rank as usize])
        };
        jumped.map(place).collect()
    }
}

/// The last reading before a shift and the first after it, on the clock of one side.
fn around(shift: &Shift, side: usize) -> [i64; 2] {
    let [before, after] = shift.sides;
    [before[before.len() - 1].local_ns[side], after[0].local_ns[side]]
}

//! The readings of two clocks at moments that belong together, and where their difference steps.
//!
//! Causality gives only the least that a clock jumped, since a jump may first use up some slack. A message
//! that was waited for has none, and neither have the exits from a meeting.

use std::collections::BTreeMap;

use super::evidence::{Evidence, Message};
use super::least_change::{Change, Order};

/// A level is the median of so many readings. One that no causality confirms needs at least the second many.
const LEVEL_READINGS: (usize, usize) = (5, 3);
/// A smaller step may be one of a transfer's time.
pub(super) const LEAST_STEP_NS: i64 = 200_000;
/// A step is so many times the scatter on either side of it.
const CLEAR: i64 = 8;
/// A clock's rate is not off by more than one part in so many.
pub(super) const RATE_PARTS: i64 = 2_000;

#[derive(Clone, Copy)]
struct Reading {
    /// On each of the two clocks.
    local_ns: [i64; 2],
    /// The second less the first, without their steady drift.
    apart_ns: i64,
    /// Of a meeting, its shortest call. Of a message, the longest that any network takes for it.
    call_ns: i64,
}

/// The difference of two clocks goes from one level to another.
#[derive(Clone, Copy, Debug)]
pub(super) struct Step {
    /// For messages, the sender's and the receiver's.
    pub clocks: [u32; 2],
    is_of_meetings: bool,
    /// What the second gained on the first.
    pub ns: i64,
    scatter_ns: i64,
    /// On each clock, the last reading before it and the first after it.
    pub within: [[i64; 2]; 2],
    /// The levels of [`Reading::call_ns`], before and after.
    calls_ns: [i64; 2],
    is_lasting: bool,
    /// Whether its tie changes by as much only there. A slow spell has a start and an end.
    is_single: bool,
    /// Whether its link's first messages were waited for too, so that they cannot hide the start of a spell.
    is_seen_from_start: bool,
}

pub(super) struct Ties {
    steps: Vec<Step>,
    /// By clock, the steps that it has a side in, and which.
    sides: BTreeMap<u32, Vec<(usize, usize)>>,
    /// How many pairs of clocks have messages that were waited for.
    links: usize,
    /// By clock, the readings between which some tie keeps one level.
    steady: BTreeMap<u32, Vec<[i64; 2]>>,
}

impl Step {
    /// What the clock on one side gained, if the other stayed.
    fn gain_ns(&self, side: usize) -> i64 {
        [-self.ns, self.ns][side]
    }

    /// Whether none of its link's messages is quick on its slower side.
    fn keeps_slow(&self, readings: &[Reading]) -> bool {
        let (before, after) =
            readings.split_at(readings.partition_point(|it| it.local_ns[0] < self.within[0][1]));
        let [before_ns, after_ns] =
            [before, after].map(|side| side.iter().map(|it| it.apart_ns).min());
        before_ns.zip(after_ns).is_some_and(|(before_ns, after_ns)| {
            are_alike(self.ns, after_ns.saturating_sub(before_ns))
        })
    }

    /// Holds its readings together, on both sides of it, so that only a jump can explain it.
    pub fn orders(&self) -> impl Iterator<Item = Order> {
        [[1, 0], [0, 1]].into_iter().take(1 + usize::from(self.is_of_meetings)).map(|sides| {
            let readings = if self.gain_ns(sides[0]) > 0 { [0, 1] } else { [1, 0] };
            let moments = |at: usize| sides.map(|side| (self.clocks[side], self.within[side][at]));
            (readings.map(moments), self.ns.abs() / 4)
        })
    }
}

fn are_alike(a_ns: i64, b_ns: i64) -> bool {
    a_ns.abs_diff(b_ns) < a_ns.unsigned_abs() / 4
}

fn overlap(a: [i64; 2], b: [i64; 2]) -> Option<[i64; 2]> {
    Some([a[0].max(b[0]), a[1].min(b[1])]).filter(|[from_ns, to_ns]| from_ns < to_ns)
}

impl Ties {
    pub fn of(evidence: &Evidence) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        let mut add = |key, local_ns: [i64; 2], call_ns| {
            let apart_ns = local_ns[1] - local_ns[0];
            all.entry(key).or_default().push(Reading { local_ns, apart_ns, call_ns });
        };
        for it in evidence.messages.iter().filter(|message| message.has_waited()) {
            add(([it.from, it.to], false), [it.sent_ns, it.received_ns], it.slowest_ns());
        }
        // A request may have been complete long before it was closed.
        for members in evidence.meetings.iter().filter(|all| !all.iter().any(|it| it.has_request)) {
            let call_ns = members.iter().map(|it| it.end_ns - it.posted_ns).min().unwrap_or(0);
            let first = &members[0];
            for it in &members[1..] {
                add(([first.rank, it.rank], true), [first.end_ns, it.end_ns], call_ns);
            }
        }
        let is_link = |(key, readings): &(&(_, bool), &Vec<_>)| {
            !key.1 && readings.len() >= 2 * LEVEL_READINGS.1
        };
        let (links, mut steps) = (all.iter().filter(is_link).count(), Vec::new());
        let mut steady = BTreeMap::<_, Vec<_>>::new();
        for (key, mut readings) in all {
            readings.sort_by_key(|reading| reading.local_ns);
            take_out_drift(&mut readings);
            let (mut first, first_step) = (0, steps.len());
            for end in 1..=readings.len() {
                let step = step(key, readings.split_at(end));
                if step.is_some() || end == readings.len() {
                    for (side, clock) in key.0.into_iter().enumerate() {
                        let ends = [first, end - 1].map(|at| readings[at].local_ns[side]);
                        steady.entry(clock).or_default().push(ends);
                    }
                    first = end;
                }
                steps.extend(step);
            }
            let mut sizes_ns = Vec::from_iter(steps[first_step..].iter().map(|step| step.ns.abs()));
            sizes_ns.sort_unstable();
            let second_ns = sizes_ns.iter().rev().nth(1).copied().unwrap_or(0);
            let mut early = evidence.pair(key.0[0], key.0[1]).iter().take(LEVEL_READINGS.1);
            let is_seen_from_start = early.any(Message::has_waited);
            for step in &mut steps[first_step..] {
                step.is_single = step.ns.abs() / 2 > second_ns
                    && (step.is_of_meetings || step.keeps_slow(&readings));
                step.is_seen_from_start = is_seen_from_start;
            }
        }
        let mut sides = BTreeMap::<_, Vec<_>>::new();
        for (at, step) in steps.iter().enumerate() {
            (0..2).for_each(|side| sides.entry(step.clocks[side]).or_default().push((at, side)));
        }
        Self { steps, sides, links, steady }
    }

    /// Whether some tie shows that a clock kept its pace between two of its readings.
    pub fn hold(&self, clock: u32, within: [i64; 2]) -> bool {
        let mut steady = self.steady.get(&clock).into_iter().flatten();
        steady.any(|ends| ends[0] <= within[0] && within[1] <= ends[1])
    }

    fn of_clock(&self, clock: u32) -> impl Iterator<Item = (&Step, usize)> + Clone {
        self.sides.get(&clock).into_iter().flatten().map(|&(at, side)| (&self.steps[at], side))
    }

    /// The steps that a slower network or call does not explain. That lengthens the calls of a meeting, makes
    /// no other message quicker, and is seldom on one link alone. Nor is a link slow from the start.
    pub fn of_clocks(&self) -> impl Iterator<Item = &Step> {
        self.steps.iter().filter(|step| match step.is_of_meetings {
            _ if !step.is_lasting || !step.is_single => false,
            true => step.calls_ns[0].abs_diff(step.calls_ns[1]) < step.ns.unsigned_abs() / 4,
            false => {
                self.is_undone(step)
                    || (-step.ns).max(step.ns / CLEAR) > step.calls_ns[0] && self.is_lone(step)
            }
        })
    }

    /// The largest step of a link that is left, and that may be a clock's.
    pub fn largest_lone_step(&self) -> Option<&Step> {
        let lone =
            self.steps.iter().filter(|it| it.is_lasting && !it.is_of_meetings && self.is_lone(it));
        lone.max_by_key(|step| step.ns.abs())
    }

    /// Whether the messages on the other side of one of its clocks step back by as much, and no other link's do
    /// either. A network that turns slow and recovers has steps of both signs too.
    fn is_undone(&self, step: &Step) -> bool {
        (0..2).any(|side| {
            let (clock, gain_ns) = (step.clocks[side], step.gain_ns(side));
            let is_of_jump = |other: &Step, other_side: usize| {
                other.clocks[other_side] == clock
                    && are_alike(gain_ns, other.gain_ns(other_side))
                    && overlap(step.within[side], other.within[other_side]).is_some()
            };
            self.like(step).all(|other| is_of_jump(other, 0) || is_of_jump(other, 1))
                && self.like(step).any(|other| other.is_single && is_of_jump(other, 1 - side))
        })
    }

    /// The lasting steps of messages that are about as large, in either direction.
    fn like(&self, step: &Step) -> impl Iterator<Item = &Step> + Clone {
        let size_ns = step.ns.abs();
        let lasting = self.steps.iter().filter(|other| other.is_lasting && !other.is_of_meetings);
        lasting.filter(move |other| are_alike(size_ns, other.ns.abs()))
    }

    /// Whether all like steps are of one of its clocks, and either half of the links have none or it is the only link.
    fn is_lone(&self, step: &Step) -> bool {
        let like = self.like(step);
        step.is_single
            && (step.ns > 0 || step.is_seen_from_start)
            && (0..2).any(|side| like.clone().all(|it| it.clocks[side] == step.clocks[side]))
            && like.count() <= (self.links / 2).max(1)
    }

    /// With the size and the moment that the clearest step beside it gives, if any does.
    pub fn measure(&self, change: Change) -> Change {
        let fits = |&(step, side): &(&Step, usize)| {
            step.gain_ns(side).saturating_mul(change.by_ns.signum()) >= change.by_ns.abs() / 8 * 7
                && overlap(step.within[side], change.within).is_some()
        };
        let all = self.of_clock(change.clock).filter(fits);
        let clearest = all.clone().min_by_key(|(step, _)| (!step.is_lasting, step.scatter_ns));
        let Some((step, side)) = clearest else { return change };
        let by_ns = step.gain_ns(side);
        let like = all.filter(|(step, side)| are_alike(by_ns, step.gain_ns(*side)));
        let others = like.map(|(step, side)| step.within[side]).chain([change.within]);
        let within =
            others.fold(step.within[side], |own, other| overlap(own, other).unwrap_or(own));
        // A step of less than causality demands has had a late end on one side.
        Change { by_ns, within, is_measured: by_ns.abs() >= change.by_ns.abs(), ..change }
    }
}

/// Their median, and the width of their middle half.
fn level(readings: &[Reading], of: fn(&Reading) -> i64) -> (i64, i64) {
    let mut all = [i64::MAX; LEVEL_READINGS.0];
    all.iter_mut().zip(readings).for_each(|(ns, reading)| *ns = of(reading));
    all.sort_unstable();
    let count = readings.len();
    (all[count / 2], all[count - 1 - count / 4].saturating_sub(all[count / 4]))
}

/// The step between two runs of readings, if there is one.
fn step(
    (clocks, is_of_meetings): ([u32; 2], bool),
    (before, after): (&[Reading], &[Reading]),
) -> Option<Step> {
    let (last, next, (most, least)) = (before.last()?, after.first()?, LEVEL_READINGS);
    let since_ns = (0..2).map(|side| next.local_ns[side] - last.local_ns[side]).min()?;
    let least_ns = LEAST_STEP_NS.max(since_ns / RATE_PARTS);
    let here_ns = next.apart_ns.saturating_sub(last.apart_ns);
    (here_ns.saturating_abs() > least_ns / 2).then_some(())?;
    let sides = [&before[before.len().saturating_sub(most)..], &after[..most.min(after.len())]];
    let [from, to] = sides.map(|side| level(side, |reading| reading.apart_ns));
    let (ns, scatter_ns) = (to.0.saturating_sub(from.0).max(-i64::MAX), from.1.max(to.1));
    (ns.abs() > least_ns && ns.abs() / CLEAR > scatter_ns && are_alike(ns, here_ns)).then(|| Step {
        clocks,
        is_of_meetings,
        ns,
        scatter_ns,
        within: [0, 1].map(|side| [last.local_ns[side], next.local_ns[side]]),
        calls_ns: sides.map(|side| level(side, |reading| reading.call_ns).0),
        is_lasting: sides.iter().all(|side| side.len() >= least),
        is_single: true,
        is_seen_from_start: true,
    })
}

fn take_out_drift(readings: &mut [Reading]) {
    let lag = (readings.len() / 8).clamp(1, 16);
    let rate = |(from, to): (&Reading, &Reading)| {
        let run_ns = to.local_ns[0] - from.local_ns[0];
        to.apart_ns.saturating_sub(from.apart_ns) as f64 / run_ns.max(1) as f64
    };
    let mut rates = Vec::from_iter(readings.iter().zip(readings.iter().skip(lag)).map(rate));
    rates.sort_unstable_by(f64::total_cmp);
    let (most, first_ns) = (1. / RATE_PARTS as f64, readings[0].local_ns[0]);
    let rate = rates.get(rates.len() / 2).map_or(0., |rate| rate.clamp(-most, most));
    for it in readings {
        it.apart_ns -= ((it.local_ns[0] - first_ns) as f64 * rate) as i64;
    }
}

//! Estimates each rank's clock offset and drift from what causality demands.
//!
//! A message arrives after it was sent, and nobody leaves a barrier before everybody has entered.
//! Given the other clocks, each such fact bounds a rank's offset at one moment from one side, and
//! the rank gets the line furthest from all its bounds. Ranks are placed one by one, then revisited.
//! Where ranks meet in collectives, leaving them together says more than the bounds do, and so does
//! waiting for messages that go one way.
//! A clock that breaks no bound is left as it is. All of it is integer maths on a sorted sample.
//! If bounds are still broken then, all clocks are [fitted at once](super::joint).

use std::collections::{BTreeMap, BinaryHeap};

use ripplecast_trace::{ClockSample, Nanos};

use super::evidence::{Evidence, IMPLAUSIBLE_NS, Message};
use super::{Clock, Line, MAX_DRIFT, joint};
use crate::survey::Sample;

/// Fewer bounds than this on either side say nothing about drift.
const DRIFT_BOUNDS: usize = 8;
const SWEEPS: usize = 12;
/// Fewer broken bounds than this may be bad timestamps, unless moving one clock at a time helps.
const BAD_TIMESTAMPS: u64 = 8;
/// Ranks with one clock leave a meeting within about this of each other.
const EXIT_SPREAD_NS: i64 = 20_000;
/// A smaller change of offset over the whole trace may be noise.
const NOTICED_DRIFT_NS: i64 = 2000;

/// How to place a rank that messages tie to the others from one side only.
#[derive(Clone, Copy)]
struct Guess {
    /// The time in flight of the quickest message.
    flight_ns: i64,
    /// Whether that holds even if no receiver was seen to wait.
    always: bool,
}

/// From the likeliest to the one that leaves most room where a ring closes.
const GUESSES: [Guess; 5] = [
    Guess { flight_ns: 2000, always: false },
    Guess { flight_ns: 1000, always: false },
    Guess { flight_ns: 300, always: false },
    Guess { flight_ns: 0, always: false },
    Guess { flight_ns: 0, always: true },
];

/// One clock for each rank, or `None` if no offsets and drifts make things better.
pub(super) fn clocks(evidence: &Evidence, ranks: u32) -> Option<Vec<Clock>> {
    let before = evidence.violations(&[]);
    let mut best = (before, None);
    for guess in GUESSES {
        let mut solver = Solver::new(evidence, ranks as usize, guess);
        let order = solver.order();
        // What one guess leaves a little better than another is noise, and the likelier one stays.
        let to_beat = if best.1.is_some() { best.0.1 / 2 } else { before.1 };
        for sweep in 0..SWEEPS {
            let mut moved = false;
            order.iter().for_each(|&rank| moved |= solver.place(rank));
            let violations = evidence.violations(&solver.lines);
            // Moving whole clocks to excuse one bad timestamp would only spread the error.
            let helps = match before.0 {
                0 => !evidence.has_implausible_flights(&solver.lines),
                count => violations.0 < count,
            };
            if helps && violations.1 <= best.0.1.min(to_beat) {
                best = (violations, Some(solver.lines.clone()));
            }
            if !moved || (violations.0 == 0 && sweep >= 3) {
                break;
            }
            solver.refresh_meetings();
        }
        if best.0.0 == 0 || !solver.may_guess {
            break;
        }
    }
    let ((broken, _), placed) = best;
    let unmoved = || (broken >= BAD_TIMESTAMPS).then(|| vec![Line::default(); ranks as usize]);
    let placed = placed.or_else(unmoved)?;
    let fitted = joint::fit(evidence, placed.into_iter().map(Clock::along).collect());
    Some(fitted).filter(|clocks| !clocks.iter().all(Clock::is_exact))
}

/// The two most extreme values with their ranks, so that a rank can leave itself out.
#[derive(Clone, Copy)]
struct Top([(i64, u32); 2]);

impl Top {
    const NONE: Self = Self([(i64::MIN, u32::MAX); 2]);

    fn add(&mut self, value: i64, rank: u32) {
        let [first, second] = self.0;
        let other = if first.1 == rank { second } else { first };
        let third = if first.1 == rank || second.1 == rank { Self::NONE.0[0] } else { second };
        let mut all = [other, third, (value, rank)];
        all.sort_unstable();
        self.0 = [all[2], all[1]];
    }

    fn without(&self, rank: u32) -> Option<i64> {
        let (value, holder) = self.0[usize::from(self.0[0].1 == rank)];
        (holder != u32::MAX).then_some(value)
    }
}

struct Solver<'a> {
    evidence: &'a Evidence<'a>,
    messages_of: Vec<Vec<u32>>,
    meetings_of: Vec<Vec<(u32, &'a Sample)>>,
    /// For each meeting, the last entries and the negated first exits of the placed ranks.
    extremes: Vec<(Top, Top)>,
    lines: Vec<Line>,
    placed: Vec<bool>,
    guess: Guess,
    /// Whether another guess could have placed any rank elsewhere.
    may_guess: bool,
}

/// A local time, and a limit on the offset then.
type Bound = (i64, i64);

/// A rank's bounds from below, or from above.
#[derive(Default)]
struct Side {
    all: Vec<Bound>,
    awaited: Vec<Bound>,
}

impl<'a> Solver<'a> {
    fn new(evidence: &'a Evidence<'a>, ranks: usize, guess: Guess) -> Self {
        let (mut messages_of, mut meetings_of) = (vec![vec![]; ranks], vec![vec![]; ranks]);
        for (index, message) in (0..).zip(&evidence.messages) {
            messages_of[message.from as usize].push(index);
            messages_of[message.to as usize].push(index);
        }
        for (index, members) in (0..).zip(&evidence.meetings) {
            members
                .iter()
                .for_each(|member| meetings_of[member.rank as usize].push((index, member)));
        }
        let extremes = vec![(Top::NONE, Top::NONE); evidence.meetings.len()];
        let (lines, placed) = (vec![Line::default(); ranks], vec![false; ranks]);
        Self {
            evidence,
            messages_of,
            meetings_of,
            extremes,
            lines,
            placed,
            guess,
            may_guess: false,
        }
    }

    /// Next comes the rank that has the most messages with those before it, awaited ones above all.
    /// Failing any, it is one that meets them, since another would be placed with nothing to go by.
    fn order(&self) -> Vec<u32> {
        let ranks = self.lines.len();
        let (mut ties, mut taken) = (vec![(false, 0u32, false); ranks], vec![false; ranks]);
        let mut queue: BinaryHeap<_> = (0..ranks as u32).map(|rank| (ties[0], !rank)).collect();
        let mut order = Vec::with_capacity(ranks);
        let (group, mut unmet) = (self.evidence.groups(), BTreeMap::<_, Vec<_>>::new());
        (0..ranks as u32).for_each(|rank| unmet.entry(group(rank)).or_default().push(rank));
        while let Some((_, rank)) = queue.pop() {
            if std::mem::replace(&mut taken[!rank as usize], true) {
                continue;
            }
            order.push(!rank);
            for member in unmet.remove(&group(!rank)).into_iter().flatten() {
                ties[member as usize].2 = true;
                queue.push((ties[member as usize], !member));
            }
            let messages = self.messages_of[!rank as usize].iter();
            let messages = messages.map(|&index| self.evidence.messages[index as usize]);
            let mut peers: Vec<_> = messages.map(|m| (m.from ^ m.to ^ !rank, m.awaited)).collect();
            peers.sort_unstable();
            for same in peers.chunk_by(|a, b| a.0 == b.0) {
                let (peer, awaited) = same[same.len() - 1];
                let tie = &mut ties[peer as usize];
                *tie = (tie.0 || awaited, tie.1 + same.len() as u32, tie.2);
                queue.push((*tie, !peer));
            }
        }
        order
    }

    /// Fits one rank to the placed ones, and says whether its line changed.
    fn place(&mut self, rank: u32) -> bool {
        let [lower, upper] = self.bounds(rank);
        let (old, by_exits) = (self.lines[rank as usize], self.align_exits(rank));
        let aligned = by_exits.or_else(|| self.align_arrivals(old, &lower, &upper));
        let (lower, upper) = (lower.all, upper.all);
        let is_plausible = match aligned {
            Some(line) => self.placed[rank as usize] || line.offset_ns.abs() <= EXIT_SPREAD_NS,
            None => old.is_zero(),
        };
        let holds = is_plausible && excess_ns(&old, &lower, &upper) == 0;
        let new = if holds { old } else { fit(&lower, &upper, old, aligned) };
        self.lines[rank as usize] = new;
        self.placed[rank as usize] = true;
        self.enter_meetings(rank);
        new != old
    }

    /// The line on which a rank leaves meetings when the others do. Bounds alone cannot place a
    /// rank that always arrives early, since they leave it as much room as it waits.
    fn align_exits(&self, rank: u32) -> Option<Line> {
        let exit = |&(meeting, member): &(u32, &Sample)| {
            let first_exit_ns = -self.extremes[meeting as usize].1.without(rank)?;
            Some((member.end_ns, first_exit_ns - member.end_ns))
        };
        let mut exits: Vec<Bound> =
            self.meetings_of[rank as usize].iter().filter_map(exit).collect();
        exits.sort_unstable();
        // Exits are delayed far more often than they are early, hence the upper quartile.
        let typical = |exits: &[Bound], line: Line| {
            let mut exits = exits.to_vec();
            exits.sort_by_key(|&(at_ns, offset_ns)| offset_ns - line.offset_at(at_ns));
            let (at_ns, offset_ns) = exits[exits.len() * 3 / 4];
            ClockSample { local: Nanos(at_ns), offset: Nanos(offset_ns) }
        };
        let third = exits.len() / 3;
        let mut line = Line { pivot_ns: exits.first()?.0, ..Line::default() };
        for _ in 0..if third > 0 { 3 } else { 0 } {
            let (early, late) = (&exits[..third], &exits[exits.len() - third..]);
            line = Line::between(&typical(early, line), &typical(late, line));
        }
        let change_ns = line.offset_at(exits[exits.len() - 1].0) - line.offset_at(exits[0].0);
        let is_drift = change_ns.abs() > NOTICED_DRIFT_NS && line.drift.abs() <= MAX_DRIFT;
        line.drift = if is_drift { line.drift } else { 0 };
        let ClockSample { local, offset } = typical(&exits, line);
        Some(Line { pivot_ns: local.0, offset_ns: offset.0, ..line })
    }

    /// The line on which messages arrive just in time, if they hold it from one side only. Once some
    /// clocks are wrong, that is likelier than an `old` line on which all arrive far too early.
    fn align_arrivals(&mut self, old: Line, lower: &Side, upper: &Side) -> Option<Line> {
        let is_far =
            |&(at_ns, limit): &Bound| (limit - old.offset_at(at_ns)).abs() > IMPLAUSIBLE_NS;
        let holds = |side: &Side, other: &Side| {
            let is_alone = !side.all.is_empty() && other.all.is_empty();
            !side.awaited.is_empty() && other.awaited.is_empty()
                || is_alone && (self.guess.always || side.all.iter().all(is_far))
        };
        self.may_guess |= lower.all.is_empty() != upper.all.is_empty();
        let (side, sign) = [(lower, upper, 1), (upper, lower, -1)]
            .into_iter()
            .find_map(|(side, other, sign)| holds(side, other).then_some((side, sign)))?;
        self.may_guess = true;
        let pivot_ns = side.all[0].0;
        let level = |drift, &(at_ns, limit): &Bound| {
            sign * (limit - Line { pivot_ns, offset_ns: 0, drift }.offset_at(at_ns))
        };
        let top = |drift| side.all.iter().map(|bound| level(drift, bound)).max().unwrap_or(0);
        let gaps = |drift| -> i128 {
            let top_ns = top(drift);
            side.awaited.iter().map(|bound| i128::from(top_ns - level(drift, bound))).sum()
        };
        let drift = if side.awaited.len() < DRIFT_BOUNDS { 0 } else { best_drift(|it| -gaps(it)) };
        let drift = if gaps(drift) < gaps(0) / 2 { drift } else { 0 };
        Some(Line { pivot_ns, offset_ns: sign * (top(drift) + self.guess.flight_ns), drift })
    }

    fn enter_meetings(&mut self, rank: u32) {
        let line = self.lines[rank as usize];
        for &(meeting, member) in &self.meetings_of[rank as usize] {
            let (entries, exits) = &mut self.extremes[meeting as usize];
            entries.add(line.apply(member.posted_ns), rank);
            exits.add(-line.apply(member.end_ns), rank);
        }
    }

    fn refresh_meetings(&mut self) {
        self.extremes.fill((Top::NONE, Top::NONE));
        (0..self.lines.len() as u32).for_each(|rank| self.enter_meetings(rank));
    }

    fn bounds(&self, rank: u32) -> [Side; 2] {
        let [mut lower, mut upper] = [Side::default(), Side::default()];
        for &index in &self.messages_of[rank as usize] {
            let Message { from, to, sent_ns, received_ns, awaited, .. } =
                self.evidence.messages[index as usize];
            let (peer, peer_ns, own_ns, side) = if to == rank {
                (from, sent_ns, received_ns, &mut lower)
            } else {
                (to, received_ns, sent_ns, &mut upper)
            };
            if self.placed[peer as usize] {
                let bound = (own_ns, self.lines[peer as usize].apply(peer_ns) - own_ns);
                side.all.push(bound);
                side.awaited.extend(awaited.then_some(bound));
            }
        }
        for &(meeting, &Sample { posted_ns, end_ns, .. }) in &self.meetings_of[rank as usize] {
            let (entries, exits) = &self.extremes[meeting as usize];
            lower.all.extend(entries.without(rank).map(|entry_ns| (end_ns, entry_ns - end_ns)));
            upper.all.extend(exits.without(rank).map(|exit_ns| (posted_ns, -exit_ns - posted_ns)));
        }
        [lower, upper]
    }
}

/// By how much in all `line` breaks the bounds.
fn excess_ns(line: &Line, lower: &[Bound], upper: &[Bound]) -> i128 {
    let below = lower.iter().map(|&(at_ns, least)| least - line.offset_at(at_ns));
    let above = upper.iter().map(|&(at_ns, most)| line.offset_at(at_ns) - most);
    below.chain(above).map(|excess| i128::from(excess.max(0))).sum()
}

/// The line within the bounds that is nearest to `aligned`, or failing that their middle.
fn fit(lower: &[Bound], upper: &[Bound], old: Line, aligned: Option<Line>) -> Line {
    let Some(&(pivot_ns, _)) = lower.first().or(upper.first()) else { return old };
    let level = |bounds: &[Bound], drift| -> Vec<i64> {
        let line = Line { pivot_ns, offset_ns: 0, drift };
        bounds.iter().map(|&(at_ns, limit)| limit - line.offset_at(at_ns)).collect()
    };
    let room =
        |drift| (level(lower, drift).into_iter().max(), level(upper, drift).into_iter().min());
    let width = |drift| room(drift).1.zip(room(drift).0).map_or(0, |(most, least)| most - least);
    let centred = |drift| {
        let offset_ns = match room(drift) {
            (Some(least), Some(most)) if least <= most => aligned
                .map_or(least.midpoint(most), |line| line.offset_at(pivot_ns).clamp(least, most)),
            (Some(_), Some(_)) => {
                // This breaks as many bounds from above as from below, which is least in all.
                let mut limits = [level(lower, drift), level(upper, drift)].concat();
                limits.sort_unstable();
                limits[lower.len() - 1].midpoint(limits[lower.len()])
            }
            (least, most) => aligned
                .unwrap_or(old)
                .offset_at(pivot_ns)
                .max(least.unwrap_or(i64::MIN))
                .min(most.unwrap_or(i64::MAX)),
        };
        Line { pivot_ns, offset_ns, drift }
    };
    let likely_drift = aligned.unwrap_or(old).drift;
    let steady = centred(likely_drift);
    if width(likely_drift) >= 0 || lower.len().min(upper.len()) < DRIFT_BOUNDS {
        return steady;
    }
    let drifting = centred(best_drift(|drift| width(drift).into()));
    let better = excess_ns(&drifting, lower, upper) < excess_ns(&steady, lower, upper);
    if better { drifting } else { steady }
}

/// Where a concave `merit` is highest.
fn best_drift(merit: impl Fn(i64) -> i128) -> i64 {
    let (mut least, mut most) = (-MAX_DRIFT, MAX_DRIFT);
    while most - least > 1 << 10 {
        let (left, right) = (least + (most - least) * 3 / 7, least + (most - least) * 4 / 7);
        (least, most) = if merit(left) < merit(right) { (left, most) } else { (least, right) };
    }
    least
}

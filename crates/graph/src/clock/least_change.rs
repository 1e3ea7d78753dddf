//! The stepwise clocks of least total change that keep causality.
//!
//! Each clock has an offset at every moment at which a bound touches it. From one moment to the next that
//! may drift for free, and any further change costs its size. So if no jump is needed, none is found.

use std::ops::Range;

use super::evidence::Evidence;
use super::tension::{Bound, FIRM, Tension};
use super::ties::RATE_PARTS;

/// A smaller jump may be a bad timestamp, and the fit of drifts can follow it.
pub(super) const LEAST_JUMP_NS: i64 = 10_000;
/// How many arcs may be looked at for each bound, and in any case. That comes to some seconds.
const BUDGET: (u64, u64) = (1024, 1 << 30);

/// A clock, and what it showed.
pub(super) type Moment = (u32, i64);

/// On the job's clock, the second moment of each pair came at most so long before the first, or else as shortly
/// before as the first pair can be. By the readings, that is the closer pair.
pub(super) type Order = ([[Moment; 2]; 2], i64);

/// The least that a clock must have gained, between two of its readings.
#[derive(Clone, Copy, Debug)]
pub(super) struct Change {
    pub clock: u32,
    pub by_ns: i64,
    pub within: [i64; 2],
    /// Whether ties show that it gained just that.
    pub is_measured: bool,
}

struct Problem {
    /// Ascending. Each is a point, and so is each meeting after them.
    moments: Vec<Moment>,
    /// By point: the points that it must follow, and by how much its offset may be below theirs.
    causes: Vec<Vec<(u32, i64)>>,
}

/// `silence_ns` is the longest that a clock has no sampled time between two readings, and so the most that it
/// can have gained. `prices` are those of a jump forward and back. There is none if it would take too long.
pub(super) fn find(
    (evidence, orders): (&Evidence, &[Order]),
    silence_ns: impl Fn(u32, [i64; 2]) -> i64,
    prices: [u32; 2],
) -> Vec<Change> {
    let problem = Problem::of(evidence, orders);
    let (moments, points) = (&problem.moments, problem.causes.len());
    let (mut tension, mut links) = (Tension::new(points), vec![None; moments.len()]);
    let budget = BUDGET.1.max(BUDGET.0 * (points + evidence.messages.len()) as u64);
    let (mut is_placed, mut later) = (vec![false; points], Vec::new());
    for point in problem.causal_order() {
        let (at, before) = (point as usize, problem.before(point));
        let causes = problem.causes[at].iter().filter(|(cause, _)| is_placed[*cause as usize]);
        let least = causes
            .map(|&(cause, room_ns)| tension.offsets_ns[cause as usize].saturating_sub(room_ns));
        let kept_ns = before.map(|before| tension.offsets_ns[before as usize]);
        tension.offsets_ns[at] = least.chain(kept_ns).max().unwrap_or(0);
        is_placed[at] = true;
        for &(cause, room_ns) in &problem.causes[at] {
            match is_placed[cause as usize] {
                true => _ = tension.add([cause, point], room_ns, FIRM),
                false => later.push(([cause, point], room_ns)),
            }
        }
        if let Some(before) = before {
            let ((clock, from_ns), (_, to_ns)) = (moments[at - 1], moments[at]);
            let drift_ns = (to_ns - from_ns) / RATE_PARTS + 1;
            tension.add([before, point], drift_ns + silence_ns(clock, [from_ns, to_ns]), FIRM);
            let ways = [([before, point], prices[0]), ([point, before], prices[1])];
            links[at] = Some(ways.map(|(ends, price)| tension.add(ends, drift_ns, price)));
        }
        if tension.work > budget {
            return Vec::new();
        }
    }
    for &(ends, room_ns) in &later {
        tension.add(ends, room_ns, FIRM);
        if tension.work > budget {
            return Vec::new();
        }
    }
    for &(pairs, early_ns) in orders {
        let [closer, other] = pairs.map(|ends| {
            (ends.map(|end| problem.point(end)), (ends[1].1 - ends[0].1).saturating_add(early_ns))
        });
        // On a slow network, not all messages can be that quick.
        let lacking_ns = tension.approach(closer.0, closer.1);
        let more_ns = lacking_ns + lacking_ns.min(early_ns / 2);
        for (ends, room_ns) in [closer, other] {
            later.push((ends, room_ns.saturating_add(more_ns)));
            tension.add(ends, room_ns.saturating_add(more_ns), FIRM);
        }
        if tension.work > budget {
            return Vec::new();
        }
    }
    problem.changes(&tension, &links, &later)
}

impl Problem {
    fn of(evidence: &Evidence, orders: &[Order]) -> Self {
        let messages =
            evidence.messages.iter().map(|it| [(it.from, it.sent_ns), (it.to, it.received_ns)]);
        let members = evidence.meetings.iter().copied().flatten();
        let stays =
            members.map(|member| [(member.rank, member.posted_ns), (member.rank, member.end_ns)]);
        let ends = messages.clone().chain(stays).chain(orders.iter().flat_map(|order| order.0));
        let mut moments = Vec::from_iter(ends.flatten());
        moments.sort_unstable();
        moments.dedup();
        let first_meeting = moments.len() as u32;
        let mut problem = Self { causes: vec![Vec::new(); moments.len()], moments };
        for ends in messages {
            let [send, receive] = ends.map(|end| problem.point(end));
            problem.causes[receive as usize].push((send, ends[1].1 - ends[0].1));
        }
        // A meeting's offset is its time on the job's clock.
        for (meeting, members) in (first_meeting..).zip(&evidence.meetings) {
            let entries =
                members.iter().map(|it| (problem.point((it.rank, it.posted_ns)), -it.posted_ns));
            problem.causes.push(entries.collect());
            for member in *members {
                let exit = problem.point((member.rank, member.end_ns));
                problem.causes[exit as usize].push((meeting, member.end_ns));
            }
        }
        problem
    }

    fn point(&self, moment: Moment) -> u32 {
        self.moments.binary_search(&moment).expect("each moment is listed") as u32
    }

    /// The same clock's moment before it.
    fn before(&self, point: u32) -> Option<u32> {
        let (before, own) = (point.checked_sub(1)?, self.moments.get(point as usize)?);
        (self.moments[before as usize].0 == own.0).then_some(before)
    }

    /// Each point follows its clock's earlier ones, and its causes too, except around a cycle. A coarse timer
    /// makes those, and so do the ranks of a node whose clock went back.
    fn causal_order(&self) -> Vec<u32> {
        let points = self.causes.len();
        let (mut lacking, mut effects) = (vec![0u32; points], vec![Vec::new(); points]);
        for (point, causes) in (0..).zip(&self.causes) {
            for cause in causes.iter().map(|cause| cause.0).chain(self.before(point)) {
                lacking[point as usize] += 1;
                effects[cause as usize].push(point);
            }
        }
        let mut order = Vec::from_iter((0..points as u32).filter(|&it| lacking[it as usize] == 0));
        let firsts = (0..self.moments.len() as u32).filter(|&it| self.before(it).is_none());
        // Points whose clocks have come as far as them.
        let mut due = std::collections::VecDeque::from_iter(firsts);
        for done in 0..points {
            while done == order.len() {
                let point = due.pop_front().expect("a meeting is ready once its members are");
                if std::mem::take(&mut lacking[point as usize]) > 0 {
                    order.push(point);
                }
            }
            let point = order[done];
            due.extend((self.before(point + 1) == Some(point)).then_some(point + 1));
            for &effect in &effects[point as usize] {
                let lacks = &mut lacking[effect as usize];
                order.extend((*lacks == 1).then_some(effect));
                *lacks = lacks.saturating_sub(1);
            }
        }
        order
    }

    /// One for each run of a clock's links that have given way in one direction. `links` lead to each moment.
    fn changes(
        &self,
        tension: &Tension,
        links: &[Option<[Bound; 2]>],
        more: &[([u32; 2], i64)],
    ) -> Vec<Change> {
        let offsets_ns = &tension.offsets_ns;
        // How far each point's offset could go down and up, if no other moved.
        let mut play_ns = vec![[i64::MAX; 2]; self.causes.len()];
        let all = (0..).zip(&self.causes).flat_map(|(point, causes)| {
            causes.iter().map(move |&(cause, room_ns)| ([cause, point], room_ns))
        });
        for ([from, to], room_ns) in all.chain(more.iter().copied()) {
            let left_ns = room_ns
                .saturating_add(offsets_ns[to as usize].saturating_sub(offsets_ns[from as usize]));
            for (point, way) in [(to, 0), (from, 1)] {
                play_ns[point as usize][way] = left_ns.min(play_ns[point as usize][way]);
            }
        }
        let mut changes = Vec::new();
        for (way, sign) in [(0, 1), (1, -1)] {
            let given =
                Vec::from_iter(links.iter().map(|link| tension.given_way_ns((*link)?[way])));
            let mut end = 0;
            for run in given.chunk_by(|a, b| a.is_some() == b.is_some()) {
                end += run.len();
                let pieces_ns = Vec::from_iter(run.iter().flatten().copied());
                if pieces_ns.iter().sum::<i64>() >= LEAST_JUMP_NS {
                    let first = end - run.len() - 1;
                    let play_ns = play_ns[first..end].iter().map(|play| [play[way], play[1 - way]]);
                    let places = places_for_one(&pieces_ns, &Vec::from_iter(play_ns));
                    changes.push(Change {
                        clock: self.moments[first].0,
                        by_ns: sign * pieces_ns.iter().sum::<i64>(),
                        within: [places.start, places.end].map(|at| self.moments[first + at].1),
                        is_measured: false,
                    });
                }
            }
        }
        changes
    }
}

/// The links in which one jump could stand for all these pieces, with the least harm. `play_ns` says how much more
/// and less of it each moment around them could have taken.
fn places_for_one(pieces_ns: &[i64], play_ns: &[[i64; 2]]) -> Range<usize> {
    let (all_ns, mut taken_ns, mut harm_ns) = (pieces_ns.iter().sum::<i64>(), 0, 0);
    let mut harms_ns = Vec::new();
    for (piece_ns, &[more_ns, less_ns]) in pieces_ns.iter().zip(play_ns) {
        let beyond_ns = |ns: i64, play_ns: i64| i128::from((ns - play_ns.max(0)).max(0));
        harm_ns += beyond_ns(taken_ns, less_ns) - beyond_ns(all_ns - taken_ns, more_ns);
        harms_ns.push(harm_ns);
        taken_ns += piece_ns;
    }
    let least_ns = harms_ns.iter().min().expect("a run has a link");
    let is_least = |ns: &i128| *ns <= least_ns + i128::from(all_ns / 16);
    harms_ns.iter().position(is_least).unwrap_or(0)
        ..harms_ns.iter().rposition(is_least).unwrap_or(0) + 1
}

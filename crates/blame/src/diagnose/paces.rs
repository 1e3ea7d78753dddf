//! Compares a rank's delays with its own other steps. Among few or unlike peers a rank also has delays
//! where only their median fell, and those are no news about the rank.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_sim::loss::{Amount, Column, Delay, Stage, TimeKind};
use ripplecast_trace::RankId;

use super::case::Case;
use super::change_points::mean;
use super::lines::{Line, Span, sum};
use super::thresholds::{ALIKE, DENSE_SHARE, FEWEST};

/// The steps that have some time, each with the sum up to its end. Most regions are in few steps.
struct Sums(Vec<(usize, Amount)>);

impl Sums {
    /// Steps count from 1, and may come more than once.
    fn new(mut steps: Vec<(usize, Amount)>) -> Self {
        steps.sort_by_key(|step| step.0);
        let mut sum = Amount::default();
        for (_, amount) in &mut steps {
            sum += *amount;
            *amount = sum;
        }
        Self(steps)
    }

    fn before(&self, step: usize) -> Amount {
        let earlier = &self.0[..self.0.partition_point(|own| own.0 < step)];
        earlier.last().map_or(Amount::default(), |last| last.1)
    }

    fn over(&self, steps: RangeInclusive<usize>) -> Amount {
        self.before(steps.end() + 1) - self.before(*steps.start())
    }

    fn all(&self) -> Amount {
        self.before(usize::MAX)
    }
}

pub(super) struct Paces<'a> {
    case: &'a Case<'a>,
    /// By peers and column of compute: the usual time, which has the program's rhythm, and that with the
    /// slowdowns that are too large to be the median's own wavering.
    columns: BTreeMap<(u32, Column), [Sums; 2]>,
    /// By peers: the usual time in all those columns, and that of a step between the rhythm's.
    steps: Vec<(Sums, i64)>,
    /// By peers: whether their loads differ, so that their median may move though no rank's pace does.
    are_uneven: Vec<bool>,
}

impl<'a> Paces<'a> {
    pub fn new(case: &'a Case<'a>) -> Self {
        let Case { plan, table, .. } = *case;
        let mut columns = BTreeMap::new();
        let mut steps = vec![Vec::new(); table.peers.len()];
        for (key, usual) in table.usual_compute(plan) {
            let all = &mut steps[key.0 as usize];
            let group = &plan.groups[table.peers[key.0 as usize].group];
            all.resize(group.steps.len(), Amount::default());
            usual.iter().for_each(|&(step, own)| all[step - 1] += own);
            columns.insert(key, [usual.clone(), usual]);
        }
        for slowdown in table.slowdowns.iter().filter(|it| it.excess_ns >= it.usual.ns) {
            let step = plan.groups[plan.group_at(slowdown.phase)].step_index(slowdown.phase);
            if let Some(([_, slowed], step)) =
                columns.get_mut(&(slowdown.peers, slowdown.column)).zip(step)
            {
                slowed.push((step + 1, Amount { ns: slowdown.excess_ns, pieces: 0 }));
            }
        }
        let with_ordinary = |steps: Vec<Amount>| {
            let ordinary_ns =
                steps.iter().map(|step| step.ns).sorted_unstable().nth(steps.len() / 4);
            (Sums::new((1..).zip(steps).collect()), ordinary_ns.unwrap_or(0))
        };
        let columns = columns.into_iter().map(|(key, both)| (key, both.map(Sums::new)));
        Self {
            case,
            columns: columns.collect(),
            steps: steps.into_iter().map(with_ordinary).collect(),
            are_uneven: table.peers.iter().map(|it| case.are_many_above(&it.ranks)).collect(),
        }
    }

    fn steps_of(&self, rank: RankId, [first, last]: [u32; 2]) -> RangeInclusive<usize> {
        let start_up = self.case.plan.group_of(rank).start_up.0;
        (first - start_up) as usize..=(last - start_up) as usize
    }

    /// For some of one rank's delays in steps, how much longer each took than at the pace of the rank's other
    /// steps.
    fn rises_ns<'d>(&self, delays: impl Iterator<Item = &'d Delay>) -> Vec<(&'d Delay, i64)> {
        let (table, mut rises_ns) = (self.case.table, Vec::new());
        for (column, delays) in delays.into_group_map_by(|delay| delay.column) {
            let rank = delays[0].rank;
            let [_, all] = table.total_in(rank, column).expect("it has a delay there");
            // A larger stall at another time is no part of its pace.
            let most_ns = delays.iter().map(|delay| delay.step_ns()).fold(0, i64::max) as f64;
            let larger = table.delays_of(rank).iter().filter(|delay| {
                delay.column == column
                    && Stage::of(self.case.plan, delay.phase) == Stage::Steps
                    && delay.steps() == 1
                    && delay.step_ns() as f64 > ALIKE * most_ns
            });
            let apart = delays.iter().copied().chain(larger);
            let others = all - apart.clone().map(|delay| delay.spent).sum();
            let during = |sums: &Sums, delay: &Delay| {
                sums.over(self.steps_of(rank, [delay.phases.start().0, delay.phases.end().0]))
            };
            let usual = self.columns.get(&(table.peers_index(rank), column)).map(|both| {
                let sums = &both[1];
                (&both[0], sums.all() - apart.map(|delay| during(sums, delay)).sum())
            });
            rises_ns.extend(delays.into_iter().map(|delay| {
                let heavier = usual.map_or(1., |(sums, others)| {
                    during(sums, delay).piece_ns().max(1.) / others.piece_ns().max(1.)
                });
                let at_pace_ns = heavier * others.piece_ns() * delay.spent.pieces as f64;
                (delay, delay.spent.ns - at_pace_ns as i64)
            }));
        }
        rises_ns
    }

    /// Whether a rank's own time in a line's steps is as in its others, and only its peers' median has moved.
    pub fn is_kept(&self, rank: RankId, line: &Line) -> bool {
        // One that lies above its peers in nearly all steps is slow, and the median rose in the others.
        let steps = self.case.plan.group_of(rank).steps.len();
        if !(FEWEST.max(steps / 8)..(DENSE_SHARE * steps as f64) as usize)
            .contains(&(line.steps as usize))
        {
            return false;
        }
        let delays = self.case.table.delays_of(rank).iter();
        let delays = delays.filter(|delay| delay.is_even() && line.has(delay.phases.start().0));
        let excess_ns = delays.clone().map(|delay| delay.excess_ns).sum::<i64>();
        let rise_ns = self.rises_ns(delays).iter().map(|rise| rise.1).sum::<i64>();
        2 * excess_ns > line.lost_ns
            && 4 * rise_ns.abs() < excess_ns
            && (self.are_uneven[self.case.table.peers_index(rank) as usize]
                || 2 * self.fall_ns(rank, line) >= line.step_ns())
    }

    /// How much less the median of a rank's peers computes in each of a line's steps than in the others.
    fn fall_ns(&self, rank: RankId, line: &Line) -> i64 {
        let Case { plan, table, .. } = *self.case;
        let paces_ns = self.case.paces_ns(table.peers_index(rank), None);
        let group = &plan.groups[table.peers_of(rank).group];
        let [within_ns, other_ns] = [true, false].map(|is_within| {
            let own = paces_ns.iter().enumerate();
            let own = own.filter(|(step, _)| line.has(group.phase_at(*step).0) == is_within);
            mean(own.map(|(_, [ns, usual_ns])| ns - usual_ns))
        });
        (other_ns - within_ns) as i64
    }

    /// By how much more than their excess a rank's delays in a line's steps lie above its own other steps.
    pub fn below_peers_ns(&self, rank: RankId, line: &Line) -> i64 {
        let delays = self.case.table.delays_of(rank).iter().filter(|delay| {
            delay.column.kind == TimeKind::Compute && line.has(delay.phases.start().0)
        });
        // Work that it has at no other time has no such pace.
        let each = self.rises_ns(delays).into_iter().filter(|(delay, ns)| *ns < delay.spent.ns);
        each.map(|(delay, rise_ns)| rise_ns - delay.excess_ns).sum()
    }

    /// Gives what a rank lost in each step of a span, without the rhythm. It is 0 unless most of that is a
    /// rise in its own time.
    pub fn sizes(&self, rank: RankId) -> impl Fn(&Span) -> f64 {
        let Case { plan, table, .. } = *self.case;
        let delays = table.delays_of(rank).iter();
        let delays = delays.filter(|delay| Stage::of(plan, delay.phase) == Stage::Steps);
        let rises = sum(self.rises_ns(delays).into_iter().map(|(delay, rise_ns)| Span {
            phases: delay.phases.start().0..=delay.phases.end().0,
            step_ns: rise_ns.clamp(0, delay.excess_ns) / i64::from(delay.steps()),
        }));
        move |span| {
            let (first, last) = span.phases.clone().into_inner();
            let rise = rises.get(rises.partition_point(|rise| *rise.phases.end() < first));
            let rise_ns =
                rise.filter(|rise| rise.phases.contains(&first)).map_or(0, |it| it.step_ns);
            let size = rise_ns.min(span.step_ns) as f64 / self.weight(rank, [first, last]);
            if 2 * rise_ns < span.step_ns { 0. } else { size }
        }
    }

    /// Gives what a rank lost in a phase, without the rhythm. A span has only the mean of its steps.
    pub fn losses(&self, rank: RankId) -> impl Fn(u32) -> f64 {
        let lost_ns = LazyCell::new(move || {
            let delays = self.case.table.delays_of(rank).iter();
            let each = delays.flat_map(|delay| (delay.phases.start().0..).zip(delay.excesses_ns()));
            each.into_grouping_map().sum()
        });
        move |phase| lost_ns.get(&phase).map_or(0., |&ns| ns as f64 / self.weight(rank, [phase; 2]))
    }

    /// How many times as heavy as ordinary ones the rhythm makes some of a rank's phases.
    fn weight(&self, rank: RankId, [first, last]: [u32; 2]) -> f64 {
        let (usual, ordinary_ns) = &self.steps[self.case.table.peers_index(rank) as usize];
        match ordinary_ns * i64::from(last - first + 1) {
            0 => 1.,
            ns => (usual.over(self.steps_of(rank, [first, last])).ns as f64 / ns as f64).max(1.),
        }
    }
}

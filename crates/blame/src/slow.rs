//! Ranks that take longer than the others throughout, as causes of `why` and `stalls`.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::{FEWEST, LEAST_SHARE};
use ripplecast_sim::loss::{Level, LossTable, PeerGroup, Slowdown, TimeKind};
use ripplecast_tile::{Phase, RegionId};
use ripplecast_trace::{Nanos, RankId, Step};

use crate::answer::{Cause, CauseKind};
use crate::ranges::joined;
use crate::stats::median_ns;
use crate::{Summary, evidence};

/// The phases that lie in any of some stretches, as ascending ranges.
pub(crate) fn in_any(
    stretches: impl Iterator<Item = RangeInclusive<Phase>>,
) -> Vec<RangeInclusive<u32>> {
    let mut all = Vec::from_iter(stretches.map(|it| it.start().0..=it.end().0));
    all.sort_by_key(|it| *it.start());
    joined(all.into_iter())
}

impl Summary {
    pub(crate) fn cause(
        &self,
        kind: CauseKind,
        (rank, region): (RankId, RegionId),
        [spent_ns, excess_ns]: [i64; 2],
    ) -> Cause {
        Cause {
            kind,
            region: self.region_name(region).to_owned(),
            region_path: self.region_path(region).to_owned(),
            rank,
            node: self.plan.node_of(rank).id,
            ranks: 1,
            excess_ns: Nanos(excess_ns),
            spent_ns: Nanos(spent_ns),
            reference_ns: Nanos(spent_ns - excess_ns),
            evidence: Vec::new(),
            events: 0,
            usual_events: 0,
            slow_steps: None,
        }
    }

    /// The ranks that stand out in most of the run, and in a step if one is given. They come
    /// slowest first, each with its excess in one step.
    pub(crate) fn always_slow(&self, table: &LossTable, step: Option<Step>) -> Vec<Cause> {
        let slow = table.slow_ranks();
        let cause = |&rank: &RankId| {
            Some(Cause { ranks: slow.len() as u32, ..self.level(table, rank, step)? })
        };
        let mut all = Vec::from_iter(slow.iter().filter_map(cause));
        if slow.iter().all(|&rank| table.levels_of(rank).is_empty()) {
            all.extend(self.lone_bottleneck(table));
        }
        all.sort_by_key(|cause| Reverse(cause.excess_ns));
        all
    }

    /// The ranks that turned slow with one that has a level, but that have no sound peer to lie above. A slowdown is
    /// of the lower median, so only that of one or two ranks is surely of each.
    pub(crate) fn slowed_with(&self, table: &LossTable, slow: &Cause, step: usize) -> Vec<Cause> {
        let phase_of = |step: Step| self.group().phases_of(step, step).map(|it| *it.start());
        let Some([Some(first), Some(last)]) = slow.slow_steps.map(|it| it.map(phase_of)) else {
            return Vec::new();
        };
        let is_alike = |it: &&Slowdown| {
            it.column.kind == TimeKind::Compute && 2 * it.excess_ns >= slow.excess_ns.0
        };
        let is_of_few = |it: &&Slowdown| {
            let ranks = table.peers[it.peers as usize].ranks.len();
            ranks < FEWEST && it.ranks as usize == ranks && it.peers != table.peers_index(slow.rank)
        };
        let lasts = |own: &&Slowdown| {
            let has = |phase: u32| {
                table.slowdowns_in(Phase(phase)).filter(is_alike).any(|it| it.peers == own.peers)
            };
            [first.0, last.0].into_iter().all(has) && !has(first.0 - 1)
        };
        let all = table.slowdowns_in(self.group().phase_at(step)).filter(is_alike);
        let causes = all.filter(is_of_few).filter(lasts).unique_by(|it| it.peers).flat_map(|it| {
            table.peers[it.peers as usize].ranks.iter().map(move |&rank| Cause {
                slow_steps: slow.slow_steps,
                evidence: evidence::of_slowdowns((&self.plan, table), [it]),
                ..self.cause(slow.kind, (rank, it.column.region), [it.median.ns, it.excess_ns])
            })
        });
        causes.collect()
    }

    /// What a rank's levels add to one step. If that is given, only those count that hold in it.
    pub(crate) fn level(
        &self,
        table: &LossTable,
        rank: RankId,
        step: Option<Step>,
    ) -> Option<Cause> {
        // The first and the last step of some phases, unless they are all of the rank's.
        let ends = |phases: &[RangeInclusive<u32>]| {
            let count = phases.iter().map(|it| it.clone().count()).sum::<usize>();
            let ends = [*phases.first()?.start(), *phases.last()?.end()];
            let [first, last] = ends.map(|at| self.plan.step_of(Phase(at)));
            (count < self.plan.group_of(rank).steps.len()).then_some([first?, last?])
        };
        let holds = |phases: &RangeInclusive<Phase>| {
            let both = step.zip(ends(&[phases.start().0..=phases.end().0]));
            both.is_none_or(|(step, [first, last])| (first..=last).contains(&step))
        };
        let mut held = table.levelled_steps(&self.plan, rank);
        held.iter_mut().for_each(|it| it.1.retain(holds));
        let phase = step.and_then(|it| self.plan.group_of(rank).phases_of(it, it));
        let lull = |level: &Level| table.lull_in(level, *phase.as_ref()?.start());
        let largest = held.iter().filter(|it| !it.1.is_empty()).max_by_key(|it| it.0.excess_ns)?;
        // Slighter levels have no lulls of their own.
        let has_kept_up = lull(largest.0).is_some_and(|it| it.excess_ns == 0);
        held.retain(|(level, stretches)| {
            !stretches.is_empty()
                && lull(level).map_or_else(
                    || !has_kept_up || table.stands_alone(level),
                    |it| it.excess_ns > 0,
                )
        });
        let levels = Vec::from_iter(held.iter().map(|it| it.0));
        let most = *levels.iter().max_by_key(|level| level.excess_ns)?;
        held.retain(|it| step.is_none() || it.0.column == most.column);
        let slow_steps = ends(&in_any(held.into_iter().flat_map(|it| it.1)));
        let steps = |level: &Level| match table.peers_of(rank).has_steps {
            // Its sums leave out its delays and lulls, and its region may run in fewer steps than the largest's.
            true => {
                let summed = table.phases_of(&self.plan, level).into_iter();
                let summed = summed.map(|it| f64::from(it.end().0 - it.start().0 + 1)).sum::<f64>();
                let [all, own] = [most, level].map(|it| table.phases_beneath(&self.plan, it).len());
                summed * (all as f64 / own.max(1) as f64).max(1.)
            }
            // Its level is of the whole run, which is as long as so many mean steps.
            false => {
                let lengths_ns = Vec::from_iter(self.outline.step_durations(self.group()));
                let mean_ns = lengths_ns.iter().map(|ns| ns.0 as f64).sum::<f64>()
                    / lengths_ns.len().max(1) as f64;
                if mean_ns > 0. { self.outline.total().0 as f64 / mean_ns } else { 1. }
            }
        };
        let (mut a_step_ns, mut evidence) = ([0; 2], Vec::new());
        for level in levels {
            let (own, steps) = match lull(level) {
                Some(lull) => (evidence::of_delays((&self.plan, table), [&lull]).remove(0), 1.),
                None => (evidence::of_level((&self.plan, table), level), steps(level).max(1.)),
            };
            a_step_ns[0] += (own.spent_ns.0 as f64 / steps) as i64;
            a_step_ns[1] += (own.excess_ns.0 as f64 / steps) as i64;
            evidence.push(own);
        }
        Some(Cause {
            slow_steps,
            evidence,
            ..self.cause(CauseKind::AlwaysSlow, (rank, most.column.region), a_step_ns)
        })
    }

    /// A rank whose compute lies in other regions than anybody else's has no peers. If it makes only the
    /// calls of most ranks, and computes longer than they do, it is slow all the same.
    fn lone_bottleneck(&self, table: &LossTable) -> Option<Cause> {
        let mut roles =
            table.peers.iter().filter(|it| it.group == self.group_index && it.has_steps);
        let most = roles.clone().max_by_key(|it| it.ranks.len()).filter(|it| it.ranks.len() > 1)?;
        // Ranks that wait for it spend longer in their calls and between polls, so only compute counts.
        let compute_ns = |peers: &PeerGroup| {
            let of_rank = |rank: &RankId| {
                table.compute_of(*rank).map(|(.., in_steps)| in_steps.amount.ns).sum::<i64>()
            };
            median_ns(peers.ranks.iter().map(of_rank)) / self.group().steps.len() as i64
        };
        let lone =
            roles.clone().filter(|it| it.ranks.len() == 1).max_by_key(|it| compute_ns(it))?;
        let calls = |peers: &PeerGroup| {
            table.columns_of(peers.ranks[0]).filter(|column| column.kind == TimeKind::Calls)
        };
        let is_alike = calls(lone).all(|own| calls(most).any(|it| it == own));
        let (region, ..) = table.compute_of(lone.ranks[0]).max_by_key(|(_, all, _)| all.ns)?;
        let [lone_ns, most_ns] = [lone, most].map(compute_ns);
        let excess_ns = lone_ns - most_ns;
        let stands_out = excess_ns as f64 >= 2. * LEAST_SHARE * most_ns as f64
            && roles.all(|it| compute_ns(it) <= lone_ns);
        (is_alike && stands_out).then(|| {
            self.cause(CauseKind::Bottleneck, (lone.ranks[0], region), [lone_ns, excess_ns])
        })
    }
}

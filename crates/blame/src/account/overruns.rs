//! The loss table's entries, as an account needs them to say in which region a delay lies.

use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_sim::Wait;
use ripplecast_sim::loss::{Comparer, Duties, LossTable, TimeKind};
use ripplecast_tile::{GraphPlan, Phase, RegionId, WindowId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::RECENT_WAITS;
use crate::Summary;
use crate::incident::Entry;

/// One rank's entry of the loss table in a single step, or in each step of a stretch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Overrun {
    rank: RankId,
    pub phase: Phase,
    last_phase: Phase,
    pub region: RegionId,
    /// The first and the last window that may hold it.
    windows: [WindowId; 2],
    pub excess_ns: i64,
    longest_ns: i64,
}

impl Overrun {
    pub fn all(summary: &Summary, table: &LossTable) -> Vec<Self> {
        let delays = table
            .delays
            .iter()
            .filter(|delay| delay.steps() == 1 && delay.column.kind != TimeKind::Transfers)
            .map(|delay| Self {
                rank: delay.rank,
                phase: delay.phase,
                last_phase: delay.phase,
                region: delay.column.region,
                windows: [delay.window; 2],
                excess_ns: delay.excess_ns,
                longest_ns: delay.longest_ns,
            });
        let in_step = |(rank, phase, region, excess_ns): (RankId, Phase, RegionId, i64)| {
            let windows = summary.windows_of(&(phase..=phase));
            let windows = [windows.start, windows.end - 1].map(WindowId);
            Self {
                rank,
                phase,
                last_phase: phase,
                region,
                windows,
                excess_ns,
                longest_ns: excess_ns,
            }
        };
        let lone = table.slowdowns.iter().filter_map(|it| {
            let rank = Entry::of_slowdown(table, it).rank()?;
            Some(in_step((rank, it.phase, it.column.region, it.excess_ns)))
        });
        let lasting = |rank, phases: RangeInclusive<Phase>, region, excess_ns| Self {
            rank,
            phase: *phases.start(),
            last_phase: *phases.end(),
            region,
            windows: [WindowId(0); 2],
            excess_ns,
            longest_ns: 0,
        };
        let stretches =
            table.delays.iter().filter(|it| it.steps() > 1 && !it.column.kind.is_call());
        let stretches =
            stretches.map(|it| lasting(it.rank, it.phases.clone(), it.column.region, it.step_ns()));
        let ranks = table.levels.iter().map(|it| it.rank).dedup();
        let levels = ranks
            .flat_map(|rank| table.levelled_steps(&summary.plan, rank))
            .filter(|it| it.0.column.kind == TimeKind::Compute)
            .flat_map(|(it, stretches)| {
                let ns = table.level_in_a_step_ns(it);
                stretches
                    .into_iter()
                    .map(move |phases| lasting(it.rank, phases, it.column.region, ns))
            });
        delays.chain(lone).chain(stretches).chain(levels).collect()
    }

    pub fn phases(&self) -> RangeInclusive<Phase> {
        self.phase..=self.last_phase
    }
}

/// The overruns, which say where a delay lies.
pub(crate) struct Delays {
    pub single: ByRank,
    lasting: ByRank,
    duties: Duties,
}

impl Delays {
    pub fn new(all: Vec<Overrun>, duties: Duties) -> Self {
        let (single, lasting) = all.into_iter().partition(|it| it.phase == it.last_phase);
        Self { single: ByRank::new(single), lasting: ByRank::new(lasting), duties }
    }

    /// Divides what a wait's cause added to it among the regions in which that rank is steadily slow, and then
    /// among those in which it has more to do than the waiter within `free_ns`. The region that it came from
    /// has what it is slow by first, and whatever the others cannot hold.
    #[inline(always)]
    pub fn divide(
        &self,
        (plan, comparer): (&GraphPlan, &mut Comparer),
        (wait, free_ns): (&Wait, i64),
        mut left_ns: i64,
        mut take: impl FnMut(RegionId, i64),
    ) {
        let slow =
            self.lasting.of(wait.cause).iter().filter(|it| it.phases().contains(&wait.phase));
        let slow = slow.map(|it| (it.region, it.excess_ns));
        let own_ns =
            slow.clone().filter(|it| it.0 == wait.cause_region).map(|it| it.1).sum::<i64>();
        let slow = Vec::from_iter(slow.filter(|it| it.0 != wait.cause_region));
        let duties = comparer.beyond((plan, &self.duties), wait, [left_ns, free_ns]);
        // A step's excess scatters around the mean.
        for (others, most) in [(&slow, if duties.is_empty() { 1.5 } else { 1. }), (&duties, 1.5)] {
            let others_ns = others.iter().map(|it| it.1).sum::<i64>().max(1);
            let share = ((left_ns - own_ns) as f64 / others_ns as f64).clamp(0., most);
            for &(region, excess_ns) in others {
                let ns = ((excess_ns as f64 * share) as i64).min(left_ns);
                take(region, ns);
                left_ns -= ns;
            }
        }
        take(wait.cause_region, left_ns);
    }
}

pub(crate) struct ByRank {
    /// Ascending by rank and window.
    all: Vec<Overrun>,
    /// Where each rank's begin, and the last one's end.
    firsts: Vec<u32>,
}

impl ByRank {
    fn new(mut all: Vec<Overrun>) -> Self {
        all.sort_by_key(|own| (own.rank, own.windows));
        let mut firsts = Vec::new();
        (0..).zip(&all).for_each(|(at, own)| firsts.resize(own.rank.index() + 1, at));
        firsts.push(all.len() as u32);
        Self { all, firsts }
    }

    #[inline(always)]
    pub fn of(&self, rank: RankId) -> &[Overrun] {
        match self.firsts.get(rank.index()..rank.index() + 2) {
            Some(&[first, end]) => &self.all[first as usize..end as usize],
            _ => &[],
        }
    }
}

/// A cause's overruns that can lie in the `free_ns` between a window and phase and the end of a wait
/// for it.
#[inline(always)]
pub(super) fn overruns_since<'a>(
    all: &'a [Overrun],
    plan: &'a GraphPlan,
    ((window, phase), free_ns): ((WindowId, Phase), i64),
    wait: &'a Wait,
) -> impl Iterator<Item = &'a Overrun> + Clone {
    let is_later = move |own: &Overrun| {
        own.phase > wait.phase && plan.group_at(own.phase) == plan.group_at(wait.phase)
    };
    let before = all[..all.partition_point(|own| own.windows[0] <= wait.window)].iter().rev();

    let fits = move |own: &&Overrun| own.longest_ns.max(own.excess_ns) <= free_ns;
    let since = before.take_while(move |own| own.windows[1] >= window);
    since.filter(move |own| own.phase >= phase && !is_later(own)).take(RECENT_WAITS).filter(fits)
}

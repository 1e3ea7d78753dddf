//! Where the time of some windows went, by rank, region and node. Totals add up in any order.

use std::collections::BTreeMap;
use std::convert::identity;
use std::ops::{AddAssign, Range};

use ripplecast_tile::Phase;
use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};

use crate::Waits;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankTotals {
    pub waits: Waits,
    /// Time in compute blocks and gaps.
    pub busy: Nanos,
    /// The waiting of calls whose latest cause was this rank.
    pub caused: Nanos,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionTotals {
    pub waits: Waits,
    /// The waiting of calls whose latest cause came straight from work in this region.
    pub caused: Nanos,
}

impl AddAssign for RankTotals {
    fn add_assign(&mut self, other: Self) {
        self.waits += other.waits;
        self.busy += other.busy;
        self.caused += other.caused;
    }
}

impl AddAssign for RegionTotals {
    fn add_assign(&mut self, other: Self) {
        self.waits += other.waits;
        self.caused += other.caused;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Ascending. A rank whose totals are all zero is left out.
    pub ranks: Vec<(RankId, RankTotals)>,
    /// Indexed by region.
    pub regions: Vec<RegionTotals>,
    /// For each phase, the waiting on each node that had any, ascending by its index in the plan.
    pub heat: BTreeMap<Phase, Vec<(u32, Nanos)>>,
}

/// How the totals of some windows come from those that are stored, with the least simulation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TotalsPlan {
    /// Indices of stored totals.
    pub stored: Vec<usize>,
    /// Windows to simulate again, and whether their totals are to be taken off.
    pub replayed: Vec<(Range<u32>, bool)>,
}

impl TotalsPlan {
    /// `stored` has the windows of each stored total, ascending. There may be gaps.
    pub fn new(wanted: Range<u32>, stored: impl IntoIterator<Item = Range<u32>>) -> Self {
        let (mut plan, mut next) = (Self::default(), wanted.start);
        for (index, own) in stored.into_iter().enumerate() {
            let shared = own.start.max(wanted.start)..own.end.min(wanted.end);
            if shared.len() * 2 > own.len() {
                plan.stored.push(index);
                plan.replayed.push((next..shared.start, false));
                plan.replayed.push((own.start..shared.start, true));
                plan.replayed.push((shared.end..own.end, true));
                next = shared.end;
            }
        }
        plan.replayed.push((next..wanted.end, false));
        plan.replayed.retain(|(windows, _)| !windows.is_empty());
        plan
    }
}

impl Totals {
    /// Adds up any number of totals in one sweep.
    pub fn sum(parts: impl IntoIterator<Item = Self>) -> Self {
        let (mut sum, mut ranks, mut heat) = (Self::default(), Vec::new(), BTreeMap::new());
        for part in parts {
            ranks.push(part.ranks);
            sum.regions.resize(sum.regions.len().max(part.regions.len()), RegionTotals::default());
            sum.regions.iter_mut().zip(part.regions).for_each(|(own, other)| *own += other);
            for (phase, nodes) in part.heat {
                heat.entry(phase).or_insert_with(Vec::new).push(nodes);
            }
        }
        sum.ranks = add_up(ranks, (|rank| rank.0, RankId));
        let heat = heat.into_iter().map(|(phase, lists)| (phase, Self::by_node(lists)));
        sum.heat = heat.filter(|(_, nodes)| !nodes.is_empty()).collect();
        sum
    }

    pub(crate) fn by_node(lists: Vec<Vec<(u32, Nanos)>>) -> Vec<(u32, Nanos)> {
        add_up(lists, (identity, identity))
    }

    #[must_use]
    pub fn negated(mut self) -> Self {
        let less = |ns: &mut Nanos| *ns = Nanos::ZERO - *ns;
        for (_, RankTotals { waits, busy, caused }) in &mut self.ranks {
            waits.0.iter_mut().chain([busy, caused]).for_each(less);
        }
        for RegionTotals { waits, caused } in &mut self.regions {
            waits.0.iter_mut().chain([caused]).for_each(less);
        }
        self.heat.values_mut().flatten().for_each(|(_, ns)| less(ns));
        self
    }
}

/// One list, ascending, with the sum of each key's values and without the zeros. The two functions
/// go from a key to its number and back.
fn add_up<K: Copy, V: AddAssign + Copy + Default + PartialEq>(
    lists: Vec<Vec<(K, V)>>,
    (number, key): (impl Fn(K) -> u32, impl Fn(u32) -> K),
) -> Vec<(K, V)> {
    let count: usize = lists.iter().map(Vec::len).sum();
    let last = lists.iter().flatten().map(|&(own, _)| number(own)).max().unwrap_or(0);
    let mut sums: Vec<_>;
    if (last as usize) < 4 * count {
        sums = (0..=last).map(|at| (key(at), V::default())).collect();
        lists.iter().flatten().for_each(|&(own, value)| sums[number(own) as usize].1 += value);
    } else {
        sums = lists.concat();
        sums.sort_unstable_by_key(|&(own, _)| number(own));
        sums.dedup_by(|later, kept| {
            let is_same = number(later.0) == number(kept.0);
            if is_same {
                kept.1 += later.1;
            }
            is_same
        });
    }
    sums.retain(|(_, value)| *value != V::default());
    sums.shrink_to_fit();
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plan_counts_each_wanted_window_once_and_replays_at_most_half_of_a_stored_range() {
        let stored = [0..5, 5..6, 8..14, 14..16];
        for wanted in (0..18).flat_map(|start| (start..18).map(move |end| start..end)) {
            let (plan, mut counts) = (TotalsPlan::new(wanted.clone(), stored.clone()), [0; 18]);
            let read = plan.stored.iter().map(|&at| (stored[at].clone(), false));
            for (windows, is_negated) in read.chain(plan.replayed.clone()) {
                windows.for_each(|at| counts[at as usize] += if is_negated { -1 } else { 1 });
            }
            assert!((0..).zip(counts).all(|(at, count)| count == i32::from(wanted.contains(&at))));
            let replayed = || plan.replayed.iter().flat_map(|(windows, _)| windows.clone());
            for own in &stored {
                assert!(replayed().filter(|at| own.contains(at)).count() * 2 <= own.len());
            }
        }
    }
}

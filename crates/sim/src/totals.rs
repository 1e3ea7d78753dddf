//! Where the time of some windows went, by rank, region and node. Totals add up in any order.

use std::collections::BTreeMap;
use std::ops::AddAssign;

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

impl Totals {
    /// Adds up any number of totals in one sweep.
    pub fn sum(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut sum = Self::default();
        for part in parts {
            sum.ranks.extend(part.ranks);
            sum.regions.resize(sum.regions.len().max(part.regions.len()), RegionTotals::default());
            sum.regions.iter_mut().zip(part.regions).for_each(|(own, other)| *own += other);
            for (phase, nodes) in part.heat {
                sum.heat.entry(phase).or_default().extend(nodes);
            }
        }
        Self::fold(&mut sum.ranks);
        sum.heat.values_mut().for_each(Self::fold);
        sum.heat.retain(|_, nodes| !nodes.is_empty());
        sum
    }

    pub(crate) fn negated(mut self) -> Self {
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

    /// Sorts by key, adds up the values of each, and leaves out the zeros.
    pub(crate) fn fold<K: Ord + Copy, V: AddAssign + Copy + Default + PartialEq>(
        pairs: &mut Vec<(K, V)>,
    ) {
        pairs.sort_by_key(|&(key, _)| key);
        pairs.dedup_by(|later, kept| {
            let same = later.0 == kept.0;
            if same {
                kept.1 += later.1;
            }
            same
        });
        pairs.retain(|(_, value)| *value != V::default());
    }
}

//! What some windows add to a heat map. It is far smaller than their totals, so it is what travels.
//!
//! Sums are exact, so they do not depend on how the windows were divided.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use ripplecast_tile::Phase;
use serde::{Deserialize, Serialize};

use crate::{Result, Stored, Summary};

/// A step's share of a column counts in parts of this.
pub(super) const WHOLE: i64 = 1 << 30;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct HeatSums {
    /// By column and then by node: the waiting, times [`WHOLE`].
    columns: BTreeMap<usize, Vec<i128>>,
    /// From totals, the waiting by rank. In an exact map, by cell.
    pub(super) waits_ns: Vec<i64>,
}

fn add<T: Copy + Default + std::ops::AddAssign>(sums: &mut Vec<T>, more: &[T]) {
    sums.resize(sums.len().max(more.len()), T::default());
    sums.iter_mut().zip(more).for_each(|(sum, &own)| *sum += own);
}

impl HeatSums {
    pub fn merge(&mut self, other: Self) {
        add(&mut self.waits_ns, &other.waits_ns);
        for (column, nodes) in other.columns {
            add(self.columns.entry(column).or_default(), &nodes);
        }
    }

    pub(super) fn of_cells(waits_ns: Vec<i64>) -> Self {
        Self { waits_ns, ..Self::default() }
    }

    /// Each column that has any waiting, with that of every node.
    pub(super) fn columns(&self) -> impl Iterator<Item = (usize, Vec<i64>)> {
        let in_ns = |own: &i128| (own / i128::from(WHOLE)) as i64;
        self.columns.iter().map(move |(&at, nodes)| (at, nodes.iter().map(in_ns).collect()))
    }
}

/// The stretches that have any of these windows.
pub(super) fn stretches_around(stored: &dyn Stored, windows: Range<u32>) -> Vec<Range<u32>> {
    let overlaps = |own: &Range<u32>| own.start < windows.end && windows.start < own.end;
    stored.stretches().into_iter().filter(overlaps).collect()
}

impl Summary {
    /// The sums of some stretches. `shares` gives the columns that a phase counts in, and by how much.
    pub(super) fn heat_sums(
        &self,
        (stored, stretches): (&dyn Stored, &[Range<u32>]),
        by_rank: bool,
        shares: impl Fn(Phase) -> Vec<(usize, i64)> + Sync,
    ) -> Result<HeatSums> {
        let (plan, all) = (&*self.plan, stored.stretches());
        let index = |own: &Range<u32>| all.partition_point(|it| it.start < own.start);
        let ranks = if by_rank { plan.rank_node.len() } else { 0 };
        let sums = Mutex::new(HeatSums::of_cells(vec![0; ranks]));
        stored.totals(&Vec::from_iter(stretches.iter().map(index)), true, &|totals| {
            let HeatSums { columns, waits_ns } = &mut *sums.lock();
            for (rank, own) in totals.ranks.iter().filter(|_| by_rank) {
                waits_ns[rank.index()] += own.waits.total().0;
            }
            for (&phase, nodes) in &totals.heat {
                for (column, share) in shares(phase) {
                    let sums = columns.entry(column).or_insert_with(|| vec![0; plan.nodes.len()]);
                    for &(node, ns) in nodes {
                        sums[node as usize] += i128::from(ns.0) * i128::from(share);
                    }
                }
            }
        })?;
        Ok(sums.into_inner())
    }
}

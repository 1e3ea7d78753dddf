//! What some windows add to a heat map. It is far smaller than their totals, so it is what travels.
//!
//! Sums are exact, so they do not depend on how the windows were divided.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use ripplecast_tile::Phase;
use serde::{Deserialize, Serialize};

use crate::{Result, Stored, Summary};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct HeatSums {
    /// By column and then by node: the waiting.
    columns: BTreeMap<usize, Vec<i64>>,
    /// In a map of ranks, by cell.
    pub(super) waits_ns: Vec<i64>,
}

fn add(sums: &mut Vec<i64>, more: &[i64]) {
    sums.resize(sums.len().max(more.len()), 0);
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
    pub(super) fn columns(&self) -> impl Iterator<Item = (usize, &[i64])> {
        self.columns.iter().map(|(&at, nodes)| (at, &nodes[..]))
    }
}

/// The stretches that have any of these windows.
pub(super) fn stretches_around(stored: &dyn Stored, windows: Range<u32>) -> Vec<Range<u32>> {
    let overlaps = |own: &Range<u32>| own.start < windows.end && windows.start < own.end;
    stored.stretches().into_iter().filter(overlaps).collect()
}

impl Summary {
    /// The sums of some stretches. `column_of` gives the column that a phase counts in.
    pub(super) fn heat_sums(
        &self,
        (stored, stretches): (&dyn Stored, &[Range<u32>]),
        column_of: impl Fn(Phase) -> Option<usize> + Sync,
    ) -> Result<HeatSums> {
        let (plan, all) = (&*self.plan, stored.stretches());
        let index = |own: &Range<u32>| all.partition_point(|it| it.start < own.start);
        let sums = Mutex::new(HeatSums::default());
        stored.totals(&Vec::from_iter(stretches.iter().map(index)), true, &|totals| {
            let columns = &mut sums.lock().columns;
            for (&phase, nodes) in &totals.heat {
                if let Some(column) = column_of(phase) {
                    let sums = columns.entry(column).or_insert_with(|| vec![0; plan.nodes.len()]);
                    nodes.iter().for_each(|&(node, ns)| sums[node as usize] += ns.0);
                }
            }
        })?;
        Ok(sums.into_inner())
    }
}

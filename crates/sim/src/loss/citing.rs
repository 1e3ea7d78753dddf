//! Reads exactly those sums of a [sketch](super::sketch) that an answer cites.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use itertools::Itertools;
use ripplecast_tile::{GraphPlan, Phase};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::cells::Bundle;
use super::column::{Amount, Column};
use super::deriving::Changes;
use super::layout::Layout;
use super::making::Maker;
use super::passes::{Pass, Reading};
use super::references::{Medians, median_in};
use super::sketch::scaled;
use super::table::LossTable;

/// The time of a rank in one column and some phases, and that of its median peer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cited {
    pub rank: RankId,
    pub column: Column,
    /// Ascending, in the rank's step group.
    pub phases: Vec<RangeInclusive<Phase>>,
}

/// A cell, with its row and the place of what cites it.
pub(super) type Picked = (usize, u32, Amount);

fn each_phase(phases: &[RangeInclusive<Phase>]) -> impl Iterator<Item = u32> {
    phases.iter().flat_map(|own| own.start().0..=own.end().0)
}

impl Cited {
    fn rows(&self, plan: &GraphPlan) -> impl Iterator<Item = Range<u32>> {
        let start_up = plan.group_of(self.rank).start_up.0;
        self.phases.iter().map(move |own| own.start().0 - start_up..own.end().0 + 1 - start_up)
    }

    fn is(&self, rank: RankId, column: Column, phases: &[RangeInclusive<Phase>]) -> bool {
        (self.rank, self.column) == (rank, column)
            && each_phase(&self.phases).eq(each_phase(phases))
    }
}

impl Pass {
    pub(super) fn pick(&self, plan: &GraphPlan, bundles: &[Bundle]) -> Vec<Picked> {
        let mut picked = Vec::new();
        for (place, cited) in self.cited.iter().enumerate() {
            let cells = bundles.iter().find_map(|bundle| {
                let lane = bundle.ranks.iter().position(|&rank| rank == cited.rank)?;
                Some(bundle.blocks.iter().find(|it| it.0 == cited.column)?.1.cells(lane))
            });
            let own = cells.into_iter().flatten();
            let own = own.filter(|cell| cited.rows(plan).any(|rows| rows.contains(&cell.row)));
            picked.extend(own.map(|cell| (place, cell.row, cell.amount)));
        }
        picked
    }

    /// For each that is cited, the sums of some cells and of their medians.
    pub(super) fn sum_picked(&self, picked: Vec<Picked>, medians: &Medians) -> Vec<[Amount; 2]> {
        let mut sums = vec![[Amount::default(); 2]; self.cited.len()];
        for (place, row, amount) in picked {
            let Cited { rank, column, .. } = self.cited[place];
            let series = medians.get(&(self.rank_peers[rank.index()], column));
            let median = series.and_then(|series| median_in(series, row));
            sums[place][0] += amount;
            sums[place][1] += median.map_or(Amount::default(), |median| median.amount);
        }
        sums
    }
}

/// Gives an entry its true sums. What it should have taken moves with its reference, unless it has none.
fn correct([spent, reference]: [&mut Amount; 2], excess_ns: &mut i64, exact: [Amount; 2]) {
    let mut expected_ns = spent.ns - *excess_ns;
    if reference.ns > 0 {
        expected_ns = scaled(expected_ns, exact[1].ns as f64 / reference.ns as f64);
        *reference = exact[1];
    }
    *spent = exact[0];
    *excess_ns = if *excess_ns > 0 { (spent.ns - expected_ns).max(0) } else { 0 };
}

impl LossTable {
    fn take_medians(&mut self, plan: &GraphPlan, exact: &Medians) {
        for (key, series) in exact {
            let Some(known) = self.medians.get_mut(key) else { continue };
            for median in series {
                // The median of work that few peers ever have stays none.
                let at = known.binary_search_by_key(&median.row, |it| it.row).ok();
                if let Some(at) = at.filter(|&at| known[at].amount.pieces > 0) {
                    known[at] = *median;
                }
            }
        }
        for slowdown in &mut self.slowdowns {
            let start_up = plan.groups[self.peers[slowdown.peers as usize].group].start_up;
            let series = exact.get(&(slowdown.peers, slowdown.column));
            let amount = |phase: Phase| Some(median_in(series?, phase.0 - start_up.0)?.amount);
            let usual =
                amount(slowdown.usual_phase).or(Some(slowdown.usual).filter(|it| it.ns == 0));
            if let Some(both) = amount(slowdown.phase).zip(usual) {
                let sums = [&mut slowdown.median, &mut slowdown.usual];
                correct(sums, &mut slowdown.excess_ns, both.into());
            }
        }
    }

    fn take_sums(&mut self, plan: &GraphPlan, cited: &Cited, exact: [Amount; 2]) {
        let (rank, column) = (cited.rank, cited.column);
        let is_cited = |level| cited.is(rank, column, &self.phases_of(plan, level));
        let is_level = self.level_of(rank, column).is_some_and(is_cited);
        let mut lulls = &mut [][..];
        if let Some(level) =
            self.levels.iter_mut().find(|it| (it.rank, it.column) == (rank, column))
        {
            if is_level {
                correct([&mut level.spent, &mut level.reference], &mut level.excess_ns, exact);
            }
            lulls = &mut level.lulls;
        }
        let first = self.delays.partition_point(|delay| delay.rank < rank);
        let delays = self.delays[first..].iter_mut().take_while(|delay| delay.rank == rank);
        let only_phase = each_phase(&cited.phases).exactly_one().ok();
        for delay in delays.chain(lulls).filter(|delay| delay.column == column) {
            let place = only_phase.and_then(|phase| phase.checked_sub(delay.phases.start().0));
            if cited.is(rank, column, std::slice::from_ref(&delay.phases)) {
                correct([&mut delay.spent, &mut delay.reference], &mut delay.excess_ns, exact);
            } else if let Some(cell) = place.and_then(|at| delay.cells.get_mut(at as usize)) {
                cell.excess_ns = scaled(cell.excess_ns, exact[0].ns as f64 / cell.spent.ns as f64);
                cell.spent = exact[0];
            }
        }
    }
}

impl<E> Maker<'_, E> {
    /// The sketch with the true sums of the entries that are cited, and the true medians of their steps.
    pub fn read_cited(
        &self,
        sketch: &LossTable,
        changes: &Changes,
        cited: &[Cited],
    ) -> Result<LossTable, E> {
        let plan = self.plan;
        let peers = BTreeSet::from_iter(cited.iter().map(|it| sketch.peers_index(it.rank)));
        // Peers that only make calls in a region count towards the median of its compute.
        let is_read = |column: &Column| cited.iter().any(|it| it.column.region == column.region);
        let columns = sketch.most_over_ns.keys().copied().filter(is_read).collect();
        let is_peer = |rank| peers.contains(&sketch.peers_index(rank));
        let mut pass = changes.pass_of_few(sketch, columns, is_peer);
        (pass.cited, pass.is_last) = (cited.into(), true);
        let rows = cited.iter().flat_map(|it| it.rows(plan)).sorted_by_key(|rows| rows.start);
        let rows = Vec::from_iter(rows.coalesce(|last, next| match next.start <= last.end {
            true => Ok(last.start..last.end.max(next.end)),
            false => Err((last, next)),
        }));
        let Reading { medians, cited: sums, .. } =
            self.read_bands(&mut pass, &Layout::new(plan), Some(&rows))?;
        let mut table = sketch.clone();
        table.take_medians(plan, &medians);
        cited.iter().zip(sums).for_each(|(cited, exact)| table.take_sums(plan, cited, exact));
        Ok(table)
    }
}

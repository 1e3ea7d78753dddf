//! Reads ranks' cells of compute again, where the table has no entry for them.

use std::ops::{Range, RangeInclusive};

use itertools::Itertools;
use rayon::prelude::*;
use ripplecast_tile::Phase;
use ripplecast_trace::RankId;

use super::cells;
use super::column::{Amount, Column, TimeKind};
use super::layout::Layout;
use super::references::median_in;
use super::table::LossTable;
use crate::{SimError, WorkSource};

/// One rank's compute in one region and step, beside that of its median peer.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub column: Column,
    pub phase: Phase,
    pub spent: Amount,
    pub median: Amount,
    /// How many of its peers were in the region.
    pub ranks: u32,
}

impl LossTable {
    /// What `take` makes of the loads of each of some ascending ranks, which are of one step group. It gets them epoch
    /// by epoch. The windows hold the phases.
    pub fn read_loads<T: Send>(
        &self,
        source: &WorkSource<'_>,
        ranks: &[RankId],
        (phases, windows): (RangeInclusive<Phase>, Range<u32>),
        take: impl Fn(&[Load]) -> T + Sync,
    ) -> Result<Vec<(RankId, T)>, SimError> {
        let (plan, places) = (source.plan(), source.plan().rank_places());
        let group = plan.group_at(*phases.start());
        let start_up = plan.groups[group].start_up.0;
        let common = |one: &Range<u32>, other: Range<u32>| {
            one.start.max(other.start)..one.end.min(other.end)
        };
        let rows = phases.start().0 - start_up..phases.end().0 + 1 - start_up;
        let layout = Layout::new(plan);
        let epochs = layout.epochs(group).map(|it| (common(&rows, it.0), common(&windows, it.1)));
        let epochs = epochs.filter(|epoch| !epoch.0.is_empty()).collect_vec();
        let shards = ranks.iter().map(|rank| places[rank.index()].0).sorted().dedup();
        let parts = shards.cartesian_product(epochs).collect_vec();
        let is_wanted = |rank: RankId| ranks.binary_search(&rank).is_ok();
        let read = parts.into_par_iter().map(|(shard, (rows, windows))| {
            let peers_of = &|rank| is_wanted(rank).then_some(0);
            let cells = cells::read(source, (shard, windows), (&rows, None), peers_of)?;
            let mut taken = Vec::new();
            for bundle in &cells.bundles {
                for (lane, &rank) in bundle.ranks.iter().enumerate().filter(|it| is_wanted(*it.1)) {
                    let blocks = bundle.blocks.iter().filter(|it| it.0.kind == TimeKind::Compute);
                    let loads = blocks.flat_map(|&(column, ref block)| {
                        let medians = self.medians_of(rank, column);
                        block.cells(lane).into_iter().filter_map(move |cell| {
                            let (phase, median) =
                                (Phase(start_up + cell.row), median_in(medians, cell.row)?);
                            let (spent, ranks) = (cell.amount, median.ranks);
                            Some(Load { column, phase, spent, median: median.amount, ranks })
                        })
                    });
                    taken.push((rank, take(&loads.collect_vec())));
                }
            }
            Ok(taken)
        });
        Ok(read.collect::<Result<Vec<_>, SimError>>()?.into_iter().flatten().collect())
    }
}

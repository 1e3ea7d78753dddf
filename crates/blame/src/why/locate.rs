//! Finds the event that holds an entry of the loss table, which knows only a region's sum in a step.
//!
//! Taken evenly off all the region's events, most of such an excess would come off work that had
//! slack. So a rank's events are compared, in their order, with those of its nearest clean step.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use ripplecast_sim::loss::{Column, Delay, LossTable, TimeKind};
use ripplecast_tile::{Phase, RegionId, WorkKind};
use ripplecast_trace::{Nanos, Op, RankId};

use super::ledger::on_path;
use crate::incident::Entry;
use crate::path::Piece;
use crate::view::{Place, track_rows};
use crate::{Removal, Result, Run};

/// A clean step with as many events is looked for among so many.
const NEAR_STEPS: usize = 4;
/// One event holds an excess if it grew by this share of it.
const ONE_EVENT: f64 = 0.8;
const TRIFLE_PARTS: i64 = 8;

/// An event, or the gap before it.
#[derive(Clone, Copy, Debug)]
struct Block {
    place: Place,
    event: u64,
    op: Op,
    gap: bool,
    ns: i64,
}

/// The event that grew most.
#[derive(Clone, Copy, Debug)]
pub(super) struct Located {
    block: Block,
    /// The entry's excess, if it grew by nearly all of that.
    grown_ns: Option<i64>,
}

impl Located {
    pub fn window(&self) -> u32 {
        self.block.place.window.0
    }

    pub fn removal(&self) -> Option<Removal> {
        let Block { place, event, gap, .. } = self.block;
        self.grown_ns.map(|ns| Removal::Event { rank: place.rank, event, gap, by: Nanos(ns) })
    }

    /// It simulates its window.
    pub fn piece(&self, run: &Run) -> Result<Piece> {
        let view = run.view(self.block.place.window)?;
        let call = view.call(self.block.place)?;
        Ok(if self.block.gap { Piece::gap_before(&call) } else { view.own_part(&call).0 })
    }
}

impl Run {
    /// A rank's events in one column and phase, in their order. It reads tiles and simulates nothing.
    fn blocks(
        &self,
        (rank, column, phase): (RankId, Column, Phase),
        windows: Range<u32>,
    ) -> Result<Vec<Block>> {
        self.blocks_in((rank, column.kind, phase), |region| region == column.region, windows)
    }

    /// The same for one kind of time in several regions.
    fn blocks_in(
        &self,
        (rank, wanted, phase): (RankId, TimeKind, Phase),
        has: impl Fn(RegionId) -> bool,
        windows: Range<u32>,
    ) -> Result<Vec<Block>> {
        let ((shard, track), mut all) = (self.summary.place_of(rank), Vec::new());
        self.each_sheet((windows, shard), &has, |window, sheet| {
            for row in track_rows(&sheet.tile, track) {
                if row.phase == phase && has(row.action.region) {
                    let place = Place { window, rank, entry: row.entry };
                    let event = row.action.own_event(row.event);
                    let parts = [
                        (TimeKind::Compute, true, sheet.priced.gap_ns[row.entry]),
                        (
                            TimeKind::of(WorkKind::of(row.action.op)),
                            false,
                            sheet.priced.body_ns[row.entry],
                        ),
                    ];
                    let parts = parts.into_iter().filter(|&(kind, _, ns)| kind == wanted && ns > 0);
                    all.extend(parts.map(|(_, gap, ns)| Block {
                        place,
                        event,
                        op: row.action.op,
                        gap,
                        ns,
                    }));
                }
            }
        })?;
        Ok(all)
    }

    /// A rank's compute in some regions and one step.
    pub(super) fn compute_ns(
        &self,
        (rank, phase): (RankId, Phase),
        regions: &BTreeSet<RegionId>,
    ) -> Result<i64> {
        let windows = self.summary.windows_of(&(phase..=phase));
        let blocks =
            self.blocks_in((rank, TimeKind::Compute, phase), |it| regions.contains(&it), windows)?;
        Ok(blocks.iter().map(|block| block.ns).sum())
    }

    /// A rank's time in one column and step.
    pub(super) fn cell_ns(&self, cell: (RankId, Column, Phase)) -> Result<i64> {
        let blocks = self.blocks(cell, self.summary.windows_of(&(cell.2..=cell.2)))?;
        Ok(blocks.iter().map(|block| block.ns).sum())
    }

    /// Its pieces there, each with its length and, unless it is a gap, its event.
    pub(crate) fn pieces_of(
        &self,
        cell: (RankId, Column, Phase),
        windows: Range<u32>,
    ) -> Result<Vec<(i64, Option<u64>)>> {
        Ok(self
            .blocks(cell, windows)?
            .iter()
            .map(|it| (it.ns, (!it.gap).then_some(it.event)))
            .collect())
    }

    /// Pairs some events with the same ones in a nearby step in which the table has nothing on them.
    /// Polling varies the number of short events, so those under `trifle_ns` may be left out.
    fn with_usual(
        &self,
        table: &LossTable,
        (rank, column, phase): (RankId, Column, Phase),
        (blocks, trifle_ns): (&[Block], i64),
    ) -> Result<Option<Vec<(Block, i64)>>> {
        let group = self.summary.plan.group_of(rank);
        let is_clean = |other: &Phase| {
            let is_it =
                |entry: Entry| entry.rank() == Some(rank) && on_path(entry.column()) == column;
            group.step_index(*other).is_some() && !Entry::all_in(table, *other).any(is_it)
        };
        let near =
            (1..group.steps.len() as u32).flat_map(|by| [phase.0.wrapping_sub(by), phase.0 + by]);
        for other in near.map(Phase).filter(is_clean).take(NEAR_STEPS) {
            let usual =
                self.blocks((rank, column, other), self.summary.windows_of(&(other..=other)))?;
            for least_ns in [0, trifle_ns] {
                let [now, then] = [blocks, &usual]
                    .map(|all| Vec::from_iter(all.iter().filter(|it| it.ns >= least_ns)));
                if now.len() == then.len() && !now.is_empty() {
                    return Ok(Some(
                        now.into_iter()
                            .zip(then)
                            .map(|(now, then)| (*now, now.ns - then.ns))
                            .collect(),
                    ));
                }
            }
        }
        Ok(None)
    }

    /// The call or block that holds most of an entry.
    pub(crate) fn op_of(
        &self,
        table: &LossTable,
        place: (RankId, Phase),
        entry: Entry,
    ) -> Result<Option<Op>> {
        Ok(self.locate(table, place, entry)?.map(|it| it.block.op))
    }

    /// When the longest piece of a delay ended.
    pub(crate) fn end_of(&self, table: &LossTable, delay: &Delay) -> Result<Option<i64>> {
        let located = self.locate(table, (delay.rank, delay.phase), Entry::Delay(delay))?;
        located.map(|located| Ok(located.piece(self)?.end_ns)).transpose()
    }

    /// `None` if the rank has no such event.
    pub(super) fn locate(
        &self,
        table: &LossTable,
        (rank, phase): (RankId, Phase),
        entry: Entry,
    ) -> Result<Option<Located>> {
        let phase = self.summary.plan.phase_on(rank, phase);
        let (cell, has_steps) =
            ((rank, on_path(entry.column()), phase), table.peers_of(rank).has_steps);
        let (windows, ordinary) = match entry {
            Entry::Delay(delay) if !has_steps => {
                (delay.window.0..delay.window.0 + 1, delay.reference)
            }
            Entry::Delay(delay) => (self.summary.windows_of(&(phase..=phase)), delay.reference),
            Entry::Slowdown(slowdown, _) => {
                (self.summary.windows_of(&(phase..=phase)), slowdown.usual)
            }
        };
        let (blocks, excess_ns) = (self.blocks(cell, windows)?, entry.excess_ns());
        let paired = match has_steps && blocks.len() > 1 {
            true => self.with_usual(table, cell, (&blocks, excess_ns / TRIFLE_PARTS))?,
            false => None,
        };
        let growth_ns = |block: &Block| match has_steps && blocks.len() == 1 {
            true => block.ns,
            false => block.ns - ordinary.piece_ns() as i64,
        };
        let grown = paired
            .unwrap_or_else(|| blocks.iter().map(|block| (*block, growth_ns(block))).collect());
        Ok(grown.into_iter().min_by_key(|&(_, ns)| Reverse(ns)).map(|(block, ns)| {
            // The blocks do not say which of them are pauses between polls.
            let holds_it = entry.column().kind != TimeKind::Polling
                && ns as f64 >= ONE_EVENT * excess_ns as f64
                && block.ns >= excess_ns;
            Located { block, grown_ns: holds_it.then_some(excess_ns) }
        }))
    }
}

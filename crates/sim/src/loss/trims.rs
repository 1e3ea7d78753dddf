//! Reads the tiles again for the pieces of the delays that lie in only some of theirs.

use std::ops::Range;

use itertools::Itertools;
use rayon::prelude::*;
use ripplecast_tile::program::{LANES, Mask};
use ripplecast_tile::{Phase, ShardId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::column::{Amount, Column, TimeKind};
use super::entries::Trim;
use super::sinks::{Sink, read_into, widened};
use super::thresholds::LONG_PIECE;
use crate::SimError;
use crate::work::{Piece, Pieces, Work, WorkSource};

/// Such a delay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Uneven {
    /// Among all delays.
    pub place: usize,
    pub shard: ShardId,
    /// Its rank's place in that, its column and its phase.
    pub cell: (usize, Column, Phase),
    pub excess_ns: i64,
    /// The longest piece that it should have.
    pub piece_ns: f64,
}

/// Lists the pieces of some of a shard's cells.
struct Listing {
    /// By bundle.
    lanes: Vec<Mask>,
    phases: FxHashSet<(usize, Phase)>,
    lengths: FxHashMap<(usize, Column, Phase), Vec<i64>>,
    divided: Vec<Range<u32>>,
}

impl Sink for Listing {
    const IS_OPEN: bool = true;

    #[inline(always)]
    fn add(&mut self, kind: TimeKind, work: Work<'_>) {
        let column = Column { region: work.class.region, kind };
        let own = Work { mask: work.mask & self.lanes[work.bundle], ..work };
        for Piece { track, phase, ns, .. } in own.each() {
            self.lengths.entry((track, column, phase)).and_modify(|known| known.push(ns));
        }
    }

    fn add_divided(&mut self, pause: Piece, windows: Range<u32>) {
        self.divided.extend(self.phases.contains(&(pause.track, pause.phase)).then_some(windows));
    }
}

fn in_shard(
    source: &WorkSource<'_>,
    (shard, mut windows): (ShardId, Range<u32>),
    delays: &[&Uneven],
) -> Result<Vec<(usize, Trim)>, SimError> {
    let mut lanes = vec![0; source.plan().shards[shard.index()].ranks.len().div_ceil(LANES)];
    delays.iter().for_each(|it| lanes[it.cell.0 / LANES] |= 1 << (it.cell.0 % LANES));
    loop {
        let sink = Listing {
            lanes: lanes.clone(),
            phases: delays.iter().map(|it| (it.cell.0, it.cell.2)).collect(),
            lengths: delays.iter().map(|it| (it.cell, Vec::new())).collect(),
            divided: Vec::new(),
        };
        let Listing { mut lengths, divided, .. } =
            read_into(source, (shard, windows.clone()), Pieces::AsReplayed, sink)?;
        if let Some(wider) = widened(source.plan(), &windows, divided.iter()) {
            windows = wider;
            continue;
        }
        let trim = |delay: &&Uneven| {
            Some((
                delay.place,
                trim(lengths.remove(&delay.cell)?, delay.excess_ns, delay.piece_ns)?,
            ))
        };
        return Ok(delays.iter().filter_map(trim).collect());
    }
}

/// The windows must hold all work in the delays' phases.
pub(super) fn find(
    source: &WorkSource<'_>,
    windows: Range<u32>,
    delays: &[Uneven],
) -> Result<Vec<(usize, Trim)>, SimError> {
    let by_shard = delays.iter().into_group_map_by(|delay| delay.shard).into_par_iter();
    let each = by_shard.map(|(shard, own)| in_shard(source, (shard, windows.clone()), &own));
    Ok(each.collect::<Result<Vec<_>, _>>()?.concat())
}

/// Cuts the pieces that are far longer than they should be, or else the longest, by up to the excess.
fn trim(mut lengths: Vec<i64>, excess_ns: i64, piece_ns: f64) -> Option<Trim> {
    lengths.sort_unstable_by(|left, right| right.cmp(left));
    let mut count = lengths.partition_point(|&ns| ns as f64 > LONG_PIECE * piece_ns).max(1);
    // No piece may grow.
    let to_ns = loop {
        let long = lengths.get(..count)?;
        let to_ns = (long.iter().sum::<i64>() - excess_ns).max(0) / count as i64;
        if to_ns < long[count - 1] || count == 1 {
            break to_ns;
        }
        count -= 1;
    };
    let next_ns = lengths.get(count).map_or(to_ns, |&ns| ns.max(to_ns));
    let over_ns = next_ns.midpoint(lengths[count - 1]);
    let long = &lengths[..lengths.partition_point(|&ns| ns > over_ns)];
    Some(Trim { over_ns, to_ns, long: Amount { ns: long.iter().sum(), pieces: long.len() as u64 } })
}

//! Sums all of each rank's cells against their references, a bundle at a time.
//!
//! Every server has such sums for every rank, so they are kept by shard, and a figure that all of a shard's
//! ranks share is kept once. The few cells that turn out to be delays are taken out afterwards.

use std::collections::BTreeMap;

use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_tile::{GraphPlan, ShardId};
use ripplecast_trace::RankId;
use serde::{Deserialize, Serialize};

use super::cells::{Block, Cells};
use super::column::{Amount, Column, TimeKind};
use super::delays::Sums;
use super::references::{Median, Medians, median_in};
use crate::vector::in_lanes;
use crate::work::lanes_where;

/// A figure for each of a shard's ranks, or one for all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum ByTrack<T> {
    Same(T),
    Each(Vec<T>),
}

impl<T: Copy + PartialEq> ByTrack<T> {
    pub fn new(each: &[T]) -> Self {
        match each.iter().all(|value| *value == each[0]) {
            true => Self::Same(each[0]),
            false => Self::Each(each.to_vec()),
        }
    }

    pub fn get(&self, track: usize) -> T {
        match self {
            Self::Same(value) => *value,
            Self::Each(each) => each[track],
        }
    }
}

impl ByTrack<i64> {
    fn add(&mut self, other: Self) {
        match (&mut *self, other) {
            (Self::Same(sum), Self::Same(more)) => *sum += more,
            (Self::Each(sums), Self::Same(more)) => sums.iter_mut().for_each(|sum| *sum += more),
            (Self::Each(sums), Self::Each(more)) => {
                sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more)
            }
            (Self::Same(_), each) => {
                let same = std::mem::replace(self, each);
                self.add(same);
            }
        }
    }
}

/// The places of the figures. An amount takes two: its time and its pieces.
const ALL: usize = 0;
const OUTSIDE: usize = 2;
/// In steps that have no peers.
const ALONE: usize = 4;
const REFERENCE: usize = 6;
/// What is expected beyond that.
const MORE_WORK: usize = 8;
const CELLS: usize = 9;
/// The low 32 bits of each square, and then the others.
const SQUARES: usize = 10;
const FIGURES: usize = 12;

type Figures = Box<[ByTrack<i64>; FIGURES]>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Totals {
    shards: BTreeMap<ShardId, BTreeMap<Column, Figures>>,
    /// For each column: the most by which a cell passes what is expected.
    pub most_over_ns: BTreeMap<Column, i64>,
}

/// Adds up some lanes of a block, and gives their most over what is expected.
#[inline(always)]
fn add_block(
    sums: &mut [[i64; LANES]; FIGURES],
    (kind, block, lanes): (TimeKind, &Block, Mask),
    (medians, steps): (&[Median], u32),
) -> i64 {
    let mut most_ns = [0; LANES];
    for (row, cells) in block.rows() {
        let (mask, is_step) = (cells.mask() & lanes, (1..=steps).contains(&row));
        let mut keep = [0; LANES];
        for (lane, keep) in keep.iter_mut().enumerate() {
            *keep = -i64::from(mask & 1 << lane != 0);
        }
        let median = median_in(medians, row).filter(|median| median.ranks > 1);
        let apart = if is_step { median.is_none().then_some(ALONE) } else { Some(OUTSIDE) };
        for place in [Some(ALL), apart] {
            let Some(place) = place else { continue };
            add(&mut sums[place], |lane| cells.ns[lane] & keep[lane]);
            add(&mut sums[place + 1], |lane| i64::from(cells.pieces[lane]) & keep[lane]);
        }
        let Some(median) = median else { continue };
        let (expected_ns, mut over_ns) = (median.expected_in(kind, cells, mask), [0; LANES]);
        let mut more_ns = [0; LANES];
        for lane in
            lanes_of(mask & lanes_where(|lane| expected_ns[lane] != median.amount.ns as f64))
        {
            more_ns[lane] = expected_ns[lane] as i64 - median.amount.ns;
        }
        for lane in 0..LANES {
            over_ns[lane] = (cells.ns[lane] - median.amount.ns - more_ns[lane]) & keep[lane];
            most_ns[lane] = most_ns[lane].max(over_ns[lane]);
        }
        if !is_step {
            continue;
        }
        add(&mut sums[REFERENCE], |lane| median.amount.ns & keep[lane]);
        add(&mut sums[REFERENCE + 1], |lane| median.amount.pieces as i64 & keep[lane]);
        add(&mut sums[MORE_WORK], |lane| more_ns[lane]);
        add(&mut sums[CELLS], |lane| -keep[lane]);
        for lane in lanes_of(lanes_where(|lane| over_ns[lane].unsigned_abs() >> 31 != 0)) {
            let square = u128::from(std::mem::take(&mut over_ns[lane]).unsigned_abs()).pow(2);
            sums[SQUARES][lane] += i64::from(square as u32);
            sums[SQUARES + 1][lane] += (square >> 32) as i64;
        }
        add(&mut sums[SQUARES], |lane| (over_ns[lane] * over_ns[lane]) & i64::from(u32::MAX));
        add(&mut sums[SQUARES + 1], |lane| (over_ns[lane] * over_ns[lane]) >> 32);
    }
    most_ns.into_iter().fold(0, i64::max)
}

#[inline(always)]
fn add(sums: &mut [i64; LANES], of_lane: impl Fn(usize) -> i64) {
    let mut new = *sums;
    for (lane, sum) in new.iter_mut().enumerate() {
        *sum += of_lane(lane);
    }
    *sums = new;
}

impl Totals {
    pub fn of(plan: &GraphPlan, cells: &Cells, medians: &Medians) -> Self {
        let (tracks, mut totals) = (plan.shards[cells.shard.index()].ranks.len(), Self::default());
        let (width, mut columns) =
            (tracks.next_multiple_of(LANES), BTreeMap::<Column, Vec<i64>>::new());
        for bundle in &cells.bundles {
            for (column, block) in &bundle.blocks {
                let (mut sums, most_ns) =
                    ([[0; LANES]; FIGURES], totals.most_over_ns.entry(*column).or_default());
                for &(peers, lanes) in &bundle.peers {
                    let medians = medians.get(&(peers, *column)).map_or(&[][..], Vec::as_slice);
                    let steps =
                        plan.group_of(bundle.ranks[lanes.trailing_zeros() as usize]).steps.len()
                            as u32;
                    let over_ns = in_lanes(
                        #[inline(always)]
                        || add_block(&mut sums, (column.kind, block, lanes), (medians, steps)),
                    );
                    *most_ns = over_ns.max(*most_ns);
                }
                let figures = columns.entry(*column).or_insert_with(|| vec![0; FIGURES * width]);
                for (all, sums) in figures.chunks_mut(width).zip(&sums) {
                    all[bundle.first..][..LANES].copy_from_slice(sums);
                }
            }
        }
        let by_track = |(column, figures): (Column, Vec<i64>)| {
            (
                column,
                Box::new(std::array::from_fn(|at| ByTrack::new(&figures[at * width..][..tracks]))),
            )
        };
        totals.shards.insert(cells.shard, columns.into_iter().map(by_track).collect());
        totals
    }

    pub fn merge(&mut self, other: Self) {
        for (shard, columns) in other.shards {
            let known = self.shards.entry(shard).or_default();
            for (column, figures) in columns {
                match known.get_mut(&column) {
                    Some(sums) => {
                        sums.iter_mut().zip(*figures).for_each(|(sum, more)| sum.add(more))
                    }
                    None => _ = known.insert(column, figures),
                }
            }
        }
        for (column, ns) in other.most_over_ns {
            self.most_over_ns.entry(column).and_modify(|most| *most = ns.max(*most)).or_insert(ns);
        }
    }

    /// Takes ascending columns.
    pub fn forget(&mut self, columns: &[Column]) {
        let stays = |column: &Column| columns.binary_search(column).is_err();
        self.shards.values_mut().for_each(|known| known.retain(|column, _| stays(column)));
    }

    /// By rank and column.
    pub fn by_rank(&self, plan: &GraphPlan) -> impl Iterator<Item = ((RankId, Column), Sums)> {
        (0..).map(RankId).zip(plan.rank_places()).flat_map(|(rank, (shard, track))| {
            self.of_rank(shard, track as usize).map(move |(column, sums)| ((rank, column), sums))
        })
    }

    fn of_rank(&self, shard: ShardId, track: usize) -> impl Iterator<Item = (Column, Sums)> {
        self.shards.get(&shard).into_iter().flatten().filter_map(move |(&column, figures)| {
            let get = |at: usize| figures[at].get(track);
            let [all, outside, alone, reference] = [ALL, OUTSIDE, ALONE, REFERENCE]
                .map(|at| Amount { ns: get(at), pieces: get(at + 1) as u64 });
            let sums = Sums {
                all,
                outside,
                spent: all - outside - alone,
                reference,
                expected_ns: reference.ns + get(MORE_WORK),
                cells: get(CELLS) as u64,
                squares: get(SQUARES) as u128 + ((get(SQUARES + 1) as u128) << 32),
                ..Sums::default()
            };
            (all.pieces > 0).then_some((column, sums))
        })
    }
}

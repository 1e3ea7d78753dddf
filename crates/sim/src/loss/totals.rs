//! Sums all of each rank's cells against their references, a bundle at a time.
//!
//! The few cells that turn out to be delays are taken out afterwards.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::Itertools;
use ripplecast_tile::GraphPlan;
use ripplecast_tile::packed::{PADDING, Pack, push};
use ripplecast_tile::program::{LANES, Mask, lanes_of};
use serde::{Deserialize, Serialize};

use super::cells::{Block, Bundle};
use super::column::{Amount, Column, TimeKind};
use super::delays::Sums;
use super::packing::{push_sized, sized};
use super::references::{Median, Medians, median_in};
use crate::vector::in_lanes;
use crate::work::lanes_where;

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
/// The time of those outside the steps that lies before them.
const START_UP: usize = 12;
const FIGURES: usize = 13;

type Figures = [[i64; LANES]; FIGURES];

#[derive(Clone, Default)]
pub(super) struct BundleTotals(BTreeMap<Column, Box<Figures>>);

/// Those of some consecutive bundles. Each has its columns in order, and then padding. A column is its size,
/// a pack of its number and of each figure's least value, and a pack for each figure of what the lanes have more.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Totals(Vec<Bytes>);

/// Adds up some lanes of a block, and gives their most over what is expected.
#[inline(always)]
fn add_block(
    sums: &mut Figures,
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
        if row == 0 {
            add(&mut sums[START_UP], |lane| cells.ns[lane] & keep[lane]);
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

impl BundleTotals {
    pub fn add(
        &mut self,
        (plan, medians): (&GraphPlan, &Medians),
        bundle: &Bundle,
        most_over_ns: &mut BTreeMap<Column, i64>,
    ) {
        for (column, block) in &bundle.blocks {
            let sums = self.0.entry(*column).or_default();
            for &(peers, lanes) in &bundle.peers {
                let medians = medians.get(&(peers, *column)).map_or(&[][..], Vec::as_slice);
                let group = plan.group_of(bundle.ranks[lanes.trailing_zeros() as usize]);
                let steps = group.steps.len() as u32;
                let over_ns = in_lanes(
                    #[inline(always)]
                    || add_block(sums, (column.kind, block, lanes), (medians, steps)),
                );
                let most_ns = most_over_ns.entry(*column).or_default();
                *most_ns = over_ns.max(*most_ns);
            }
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (column, more) in other.0 {
            let sums = self.0.entry(column).or_default().iter_mut();
            sums.zip(*more).for_each(|(sums, more)| add(sums, |lane| more[lane]));
        }
    }

    /// By column.
    pub fn of_lane(&self, lane: usize) -> impl Iterator<Item = (Column, Sums)> {
        self.0.iter().filter_map(move |(&column, figures)| {
            let get = |at: usize| figures[at][lane];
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

    /// By lane, all compute in start-up and in shut-down.
    pub fn compute_outside_ns(&self) -> [[i64; 2]; LANES] {
        let compute = || self.0.iter().filter(|(column, _)| column.kind == TimeKind::Compute);
        std::array::from_fn(|lane| {
            let [start_up_ns, outside_ns] = [START_UP, OUTSIDE]
                .map(|at| compute().map(|(_, figures)| figures[at][lane]).sum::<i64>());
            [start_up_ns, outside_ns - start_up_ns]
        })
    }

    pub fn bytes(&self) -> usize {
        self.0.len() * size_of::<Figures>()
    }

    fn packed(&self) -> Bytes {
        let mut out = Vec::new();
        for (column, figures) in &self.0 {
            let mut figures = **figures;
            let low = figures[SQUARES];
            add(&mut figures[SQUARES + 1], |lane| low[lane] >> 32);
            figures[SQUARES] = low.map(|sum| sum & i64::from(u32::MAX));
            let least = figures.map(|lanes| lanes.into_iter().fold(i64::MAX, i64::min));
            // Only what is expected beyond the reference may be negative.
            let mut head = [column.number(); FIGURES + 2];
            head[2..].copy_from_slice(&least.map(i64::abs));
            head[1] = (least[MORE_WORK] < 0).into();
            push_sized(&mut out, |out| {
                push(&head, out);
                for (lanes, least) in figures.iter().zip(least) {
                    push(&lanes.map(|value| value - least), out);
                }
            });
        }
        [&out[..], &PADDING].concat().into()
    }
}

/// Each with its bytes.
fn columns(bundle: &[u8]) -> impl Iterator<Item = (i64, &[u8])> {
    sized(bundle).map(|own| (Pack::take(&mut &bundle[own.start + 4..], 1).get(0), &bundle[own]))
}

impl Totals {
    pub fn of(bundles: &[BundleTotals]) -> Self {
        Self(bundles.iter().map(BundleTotals::packed).collect())
    }

    pub fn merge(&mut self, later: Self) {
        self.0.extend(later.0);
    }

    /// With some of the columns that only the same bundles' other totals have.
    pub fn with(self, others: &Self, is_wanted: impl Fn(Column) -> bool) -> Self {
        let join = |(own, other): (&Bytes, &Bytes)| {
            let others = columns(other).filter(|it| is_wanted(Column::of_number(it.0)));
            let both = columns(own).merge_join_by(others, |left, right| left.0.cmp(&right.0));
            both.map(|pair| pair.into_left().1).chain([&PADDING[..]]).collect_vec().concat().into()
        };
        Self(self.0.iter().zip_eq(&others.0).map(join).collect())
    }

    /// With others for the bundles at some places, which keep some of their columns.
    pub fn replaced(&self, places: &[usize], new: Self, is_kept: impl Fn(Column) -> bool) -> Self {
        let old = Self(places.iter().map(|&at| self.0[at].clone()).collect());
        let mut all = self.clone();
        places.iter().zip(new.with(&old, is_kept).0).for_each(|(&at, bundle)| all.0[at] = bundle);
        all
    }

    /// It has none if no rank has steps.
    pub fn of_bundle(&self, at: usize) -> BundleTotals {
        let Some(bytes) = self.0.get(at) else { return BundleTotals::default() };
        let column = |own: std::ops::Range<usize>| {
            let packs = &mut &bytes[own.start + 4..];
            let (head, mut figures) =
                (Pack::take(packs, FIGURES as u32 + 2), Box::<Figures>::default());
            for (at, lanes) in figures.iter_mut().enumerate() {
                let sign = if at == MORE_WORK && head.get(1) == 1 { -1 } else { 1 };
                let (least, more) =
                    (sign * head.get(at as u32 + 2), Pack::take(packs, LANES as u32));
                *lanes = match more.width {
                    0 => [least; LANES],
                    _ => std::array::from_fn(|lane| least + more.get(lane as u32)),
                };
            }
            (Column::of_number(head.get(0)), figures)
        };
        BundleTotals(sized(bytes).map(column).collect())
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|bundle| bundle.len() + size_of::<Bytes>()).sum()
    }
}

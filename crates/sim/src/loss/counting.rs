//! Counts the cells of a band as they are read, for the medians in its rows.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::Range;

use ripplecast_tile::RegionId;
use ripplecast_tile::program::{LANES, Mask, lanes_of};
use rustc_hash::FxHashMap;

use super::cells::{Bundle, Row};
use super::column::{Amount, Column, TimeKind};
use super::references::{Median, Medians};
use super::runners::Runners;
use super::stats::{Histogram, bucket};
use super::thresholds::LEAST_SHARE;
use crate::vector::in_lanes;
use crate::work::lanes_where;

/// Once it has so many values, a counter keeps a count for each of so many buckets around their median.
const MOST_LISTED: usize = 256;
const NEAR_BUCKETS: u32 = 4_096;

#[derive(Clone, Default)]
struct Counter {
    first: u32,
    near: Vec<u32>,
    /// The buckets of the other values.
    listed: Vec<u32>,
    merged: Histogram,
}

impl Counter {
    #[inline(always)]
    fn add(&mut self, buckets: &[u32; LANES], mask: Mask) {
        let (mut places, reach) = (*buckets, self.near.len() as u32);
        for place in &mut places {
            *place = place.wrapping_sub(self.first);
        }
        // The lanes stay one vector only while the compiler cannot tell that single ones are read.
        let stored = places;
        let singly = std::hint::black_box(&stored);
        let any = singly[0];
        let near = mask & lanes_where(|lane| places[lane] < reach);
        if near != Mask::MAX {
            lanes_of(near).for_each(|lane| self.near[singly[lane] as usize] += 1);
            self.list(buckets, mask & !near);
        } else if lanes_where(|lane| places[lane] == any) == Mask::MAX {
            self.near[any as usize] += LANES as u32;
        } else {
            let counts = &mut self.near[..];
            for &place in singly {
                counts[place as usize] += 1;
            }
        }
    }

    #[inline(never)]
    fn list(&mut self, buckets: &[u32; LANES], mask: Mask) {
        self.listed.reserve(mask.count_ones() as usize);
        self.listed.extend(lanes_of(mask).map(|lane| buckets[lane]));
        if self.near.is_empty() && self.listed.len() >= MOST_LISTED {
            let middle = *self.listed.select_nth_unstable(MOST_LISTED / 2).1;
            self.first = middle.saturating_sub(NEAR_BUCKETS / 2);
            self.near = vec![0; NEAR_BUCKETS as usize];
        }
    }

    fn histogram(self) -> Histogram {
        let mut all = Histogram::of(self.listed);
        all.merge(&Histogram::of_counts((self.first..).zip(self.near)));
        all.merge(&self.merged);
        all
    }
}

/// Some peers' cells in one column and row.
#[derive(Clone, Default)]
struct Counts {
    /// Of their time, their pieces and their telling piece.
    counters: [Counter; 3],
    /// The time of rows in which each has one piece, in place of all those.
    singles: Counter,
    most_ns: i64,
}

impl Counts {
    #[inline(always)]
    fn add(&mut self, kind: TimeKind, cells: &Row, mask: Mask) {
        for lane in lanes_of(mask & lanes_where(|lane| cells.ns[lane] > self.most_ns)) {
            self.most_ns = self.most_ns.max(cells.ns[lane]);
        }
        let mut buckets = [[0; LANES]; 3];
        let [ns, pieces, telling] = &mut buckets;
        for (lane, ns) in ns.iter_mut().enumerate() {
            *ns = bucket(cells.ns[lane]);
        }
        if lanes_where(|lane| cells.pieces[lane] > 1) == 0 {
            return self.singles.add(ns, mask);
        }
        for lane in 0..LANES {
            pieces[lane] = bucket(cells.pieces[lane].into());
            telling[lane] = bucket(cells.longest_ns[lane]);
        }
        for lane in lanes_of(if kind == TimeKind::Polling { mask } else { 0 }) {
            telling[lane] = bucket(cells.cell(0, lane).amount.piece_ns() as i64);
        }
        for (counter, buckets) in self.counters.iter_mut().zip(&buckets) {
            counter.add(buckets, mask);
        }
    }

    fn merge(&mut self, other: Self) {
        let pairs = self.counters.iter_mut().zip(other.counters);
        for (own, other) in pairs.chain([(&mut self.singles, other.singles)]) {
            match other.near.is_empty() && other.merged.count() == 0 {
                true => own.listed.extend(other.listed),
                false => own.merged.merge(&other.histogram()),
            }
        }
        self.most_ns = self.most_ns.max(other.most_ns);
    }

    fn median(self, kind: TimeKind, row: u32, visits: Visits) -> Option<Median> {
        let (mut histograms, singles) =
            (self.counters.map(Counter::histogram), self.singles.histogram());
        let ones = Histogram::of_counts([(bucket(1), singles.count())].into_iter());
        histograms
            .iter_mut()
            .zip([&singles, &ones, &singles])
            .for_each(|(all, more)| all.merge(more));
        let count = Some(histograms[0].count()).filter(|&count| count > 0 && !kind.is_away())?;
        // A peer that was in the region without computing has a cell of zero.
        let Visits { ranks, runners } = match kind {
            TimeKind::Compute => visits,
            _ => Visits { ranks: count, runners: Runners::default() },
        };
        let low_ns = histograms[0].quantile(4, ranks - count) as i64;
        let spare = histograms[0].spare_around_median(LEAST_SHARE / 2., ranks - count);
        let mean_ns = (histograms[0].sum() / u128::from(ranks)) as i64;
        let [ns, pieces, piece_ns] = histograms.map(|values| values.median(ranks - count));
        let (amount, piece_ns) = (Amount { ns: ns as i64, pieces }, piece_ns as i64);
        Some(Median {
            row,
            ranks,
            amount,
            piece_ns,
            mean_ns,
            low_ns,
            firmness: (spare + 1).ilog2() as u8,
            runners,
            has_cut_pieces: false,
        })
    }
}

/// The peers that were in a region in one row.
#[derive(Clone, Copy, Default)]
struct Visits {
    ranks: u32,
    runners: Runners,
}

impl Visits {
    #[inline(always)]
    fn add(&mut self, more: Self) {
        (self.ranks, self.runners) = (self.ranks + more.ranks, self.runners.and(more.runners));
    }
}

/// Some peers' cells in one region. Each list goes by row, or is empty.
#[derive(Default)]
struct InRegion {
    visits: Vec<Visits>,
    kinds: [Vec<Option<Box<Counts>>>; TimeKind::ALL.len()],
}

pub(super) struct Counting {
    rows: Range<u32>,
    regions: FxHashMap<(u32, RegionId), InRegion>,
}

impl Counting {
    pub fn new(rows: Range<u32>) -> Self {
        Self { rows, regions: FxHashMap::default() }
    }

    pub fn add(&mut self, bundle: &Bundle) {
        in_lanes(
            #[inline(always)]
            || self.add_in_lanes(bundle),
        );
    }

    #[inline(always)]
    fn add_in_lanes(&mut self, bundle: &Bundle) {
        let mut visited: Vec<Mask> = vec![0; self.rows.len()];
        // Most rows have the same lanes as the one before.
        let mut last = (0, Visits::default());
        for blocks in bundle.blocks.chunk_by(|left, right| left.0.region == right.0.region) {
            for &(peers, lanes) in &bundle.peers {
                let region = self.regions.entry((peers, blocks[0].0.region)).or_default();
                for (Column { kind, .. }, block) in blocks {
                    let by_row = &mut region.kinds[*kind as usize];
                    by_row.resize(visited.len(), None);
                    for (row, cells) in block.rows() {
                        let (at, mask) = ((row - self.rows.start) as usize, cells.mask() & lanes);
                        if mask != 0 {
                            visited[at] |= mask;
                            by_row[at].get_or_insert_default().add(*kind, cells, mask);
                        }
                    }
                }
                region.visits.resize(visited.len(), Visits::default());
                for (visits, lanes) in region.visits.iter_mut().zip(&mut visited) {
                    let lanes = std::mem::take(lanes);
                    if lanes != last.0 && lanes != 0 {
                        let runners = Runners::of(lanes_of(lanes).map(|lane| bundle.ranks[lane]));
                        last = (lanes, Visits { ranks: lanes.count_ones(), runners });
                    }
                    if lanes != 0 {
                        visits.add(last.1);
                    }
                }
            }
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (key, more) in other.regions {
            let Entry::Occupied(known) = self.regions.entry(key) else {
                self.regions.insert(key, more);
                continue;
            };
            let InRegion { visits, kinds } = known.into_mut();
            visits.iter_mut().zip(more.visits).for_each(|(visits, more)| visits.add(more));
            for (by_row, more) in kinds.iter_mut().zip(more.kinds) {
                by_row.resize(by_row.len().max(more.len()), None);
                for (own, more) in by_row.iter_mut().zip(more) {
                    match (own.as_mut(), more) {
                        (Some(own), Some(more)) => own.merge(*more),
                        (None, more) => *own = more,
                        (Some(_), None) => {}
                    }
                }
            }
        }
    }

    /// The medians, and for each column the most by which a cell passes its median.
    pub fn finish(self) -> (Medians, BTreeMap<Column, i64>) {
        let (mut medians, mut most_over_ns) = (Medians::new(), BTreeMap::<_, i64>::new());
        for ((peers, region), InRegion { visits, kinds }) in self.regions {
            for (kind, by_row) in TimeKind::ALL.into_iter().zip(kinds) {
                let column = Column { region, kind };
                let each = itertools::izip!(by_row, self.rows.clone(), &visits);
                for (counts, row, &visits) in each.filter_map(|it| Some((it.0?, it.1, it.2))) {
                    let (over_ns, most_ns) =
                        (most_over_ns.entry(column).or_default(), counts.most_ns);
                    let Some(median) = counts.median(kind, row, visits) else { continue };
                    if median.ranks > 1 {
                        *over_ns = (most_ns - median.amount.ns).max(*over_ns);
                    }
                    medians.entry((peers, column)).or_default().push(median);
                }
            }
        }
        (medians, most_over_ns)
    }
}

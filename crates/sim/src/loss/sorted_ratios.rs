//! A bundle's ratios to their medians in one column and epoch, sorted in all lanes at once.
//!
//! It gives the same figures as [`super::stats`] does for one rank, in the lanes in which it is sure to.

use std::hint::select_unpredictable;

use ripplecast_tile::program::{LANES, Mask};

use super::cells::Block;
use super::column::TimeKind;
use super::references::{Median, median_in};
use super::stats::{MEDIAN_CHANGE, QUARTILE_CHANGE, kept_level_of};
use super::thresholds::{FEWEST, SPIKE};
use crate::InstructionSet;
use crate::vector::{Lanes, Vector, Vectorised};
use crate::work::lanes_where;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Values([f64; LANES]);

/// It sorts last.
const NONE: f64 = f64::INFINITY;

pub(super) struct SortedRatios {
    sorted: Vec<Values>,
    pub steps: [i64; LANES],
    /// The steps in which a lane is not the median itself.
    pub telling: [i64; LANES],
    pub scatters: [f64; LANES],
    /// The lanes whose quiet scatter is too wide to cap that.
    pub steady: Mask,
    /// Those that have more than one peer in some step.
    pub among_many: Mask,
}

/// Values that are not negative have the order of their bits.
#[inline(always)]
fn bits<V: Vector<Word = i64>>(values: &Values) -> V {
    V::load(
        &Lanes::of(
            #[inline(always)]
            |lane| values.0[lane].to_bits() as i64,
        ),
        Mask::MAX,
    )
}

#[inline(always)]
fn of_bits<V: Vector<Word = i64>>(bits: V) -> Values {
    let (bits, mut values) = (bits.lanes().0, [0.; LANES]);
    for lane in 0..LANES {
        values[lane] = f64::from_bits(bits[lane] as u64);
    }
    Values(values)
}

struct Sorting<'a>(&'a mut [Values]);

impl Vectorised for Sorting<'_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) {
        merge_exchange::<V>(self.0);
    }
}

/// Sorts each lane.
fn sort(all: &mut [Values]) {
    InstructionSet::default().run(Sorting(all));
}

/// Batcher's network.
#[inline(always)]
fn merge_exchange<V: Vector<Word = i64>>(all: &mut [Values]) {
    let Some(highest) = all.len().checked_sub(1).and_then(usize::checked_ilog2) else { return };
    for bit in (0..=highest).rev() {
        let (half, mut reach) = (1 << bit, 1 << highest);
        let (mut apart, mut first) = (half, 0);
        loop {
            let mut at = first;
            while at + apart < all.len() {
                let (one, other) = (bits::<V>(&all[at]), bits::<V>(&all[at + apart]));
                (all[at], all[at + apart]) = (of_bits(one.min(other)), of_bits(one.max(other)));
                at += 1;
                at += (at ^ first) & half;
            }
            if reach == half {
                break;
            }
            (apart, reach, first) = (reach - half, reach / 2, half);
        }
    }
}

impl SortedRatios {
    /// Takes the medians of the steps.
    #[inline(always)]
    pub fn new(
        (kind, block, lanes): (TimeKind, &Block, Mask),
        medians: &[Median],
        least_ns: i64,
    ) -> Self {
        let [mut sorted, mut sizes, mut told] =
            [(); 3].map(|()| Vec::with_capacity(block.rows.len()));
        let ([mut steps, mut telling, mut rises, mut falls], mut among_many) =
            ([[0i64; LANES]; 4], 0);
        let mut last = [NONE; LANES];
        for (row, cells) in block.rows() {
            let Some(median) = median_in(medians, row).filter(|median| median.ranks > 1) else {
                continue;
            };
            let mask = cells.mask() & lanes;
            let expected_ns = median.expected_in(kind, cells, mask);
            among_many |= if median.ranks as usize >= FEWEST { mask } else { 0 };
            let [mut ratios, mut changes, mut telling_ratios] = [[0.; LANES]; 3];
            for lane in 0..LANES {
                let (ns, has) = (cells.ns[lane], cells.pieces[lane] > 0);
                let ratio = (ns + least_ns) as f64 / (expected_ns[lane] + least_ns as f64);
                let tells = has & ((ns - median.amount.ns) as u64 > (ns >> 11) as u64);
                let (before, follows) = (last[lane], tells & (last[lane] < NONE));
                let change = (ratio - before) / if before < ratio { before } else { ratio };
                ratios[lane] = select_unpredictable(has, ratio, NONE);
                changes[lane] = select_unpredictable(follows, change.abs(), NONE);
                telling_ratios[lane] = select_unpredictable(tells, ratio, NONE);
                last[lane] = select_unpredictable(tells, ratio, before);
                steps[lane] += i64::from(has);
                telling[lane] += i64::from(tells);
                rises[lane] += i64::from(follows & (change >= 0.));
                falls[lane] += i64::from(follows & (change <= 0.));
            }
            sorted.push(Values(ratios));
            sizes.push(Values(changes));
            told.push(Values(telling_ratios));
        }
        sort(&mut sorted);
        sort(&mut sizes);
        let mut scatters = [0.; LANES];
        for lane in (0..LANES).filter(|&lane| telling[lane] > 1) {
            scatters[lane] = sizes[(telling[lane] as usize - 2) / 2].0[lane] / MEDIAN_CHANGE;
        }
        let small = small_changes(&told, &scatters);
        let steady = lanes_where(|lane| {
            let (count, changes) = (telling[lane], FEWEST as i64 * (telling[lane] - 2));
            let has_no_trend = 4 * rises[lane].min(falls[lane]) >= count;
            (count > FEWEST as i64) & has_no_trend & (4 * small[lane] < changes)
        });
        Self { sorted, steps, telling, scatters, steady, among_many }
    }

    /// As [`super::stats::kept_level`].
    pub fn kept_level(&self, lane: usize, reach: f64) -> f64 {
        let all = &self.sorted[..self.steps[lane] as usize];
        let up_to = |most: f64| all.partition_point(|ratios| ratios.0[lane] <= most);
        kept_level_of(all.len(), |place| all[place].0[lane], up_to, reach)
    }
}

/// Counts the changes between nearby values that would make a quiet scatter which caps each lane's, or nearly.
#[inline(always)]
fn small_changes(all: &[Values], scatters: &[f64; LANES]) -> [i64; LANES] {
    let (mut lasts, mut counts) = ([[NONE; LANES]; FEWEST], [0; LANES]);
    for Values(values) in all {
        let mut newer = *values;
        for last in &mut lasts {
            let mut own = *last;
            for lane in 0..LANES {
                let (value, before) = (values[lane], own[lane]);
                let most = scatters[lane] * (1.001 * QUARTILE_CHANGE / SPIKE);
                let lower = if before < value { before } else { value };
                counts[lane] += i64::from((value - before).abs() <= most * lower);
                own[lane] = select_unpredictable(value < NONE, newer[lane], before);
                newer[lane] = before;
            }
            *last = own;
        }
    }
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_lane_is_sorted_at_any_length() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in (0..70).chain([255, 2_048]) {
            let mut all =
                Vec::from_iter((0..count).map(|_| Values([(); LANES].map(|()| rng.f64()))));
            let mut expected = Vec::from_iter(all.iter().map(|values| values.0[3]));
            expected.sort_by(f64::total_cmp);
            sort(&mut all);
            assert!(all.iter().map(|values| values.0[3]).eq(expected), "{count}");
            assert!(
                (0..LANES).all(|lane| all.is_sorted_by_key(|values| values.0[lane])),
                "{count}"
            );
        }
    }
}

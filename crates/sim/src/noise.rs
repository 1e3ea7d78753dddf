//! Noise: detours on the predicted clock, during which a rank does nothing.
//!
//! A source's detours are a function of its key and the time alone. [`Detours`] is only a cache of
//! where some ranks are in them, so no checkpoint holds it. Draws use integers, and floats that are
//! only added and multiplied, which gives the same bits on every processor.

use std::hint::cold_path;
use std::ops::Range;
use std::sync::Arc;

use ripplecast_tile::program::{Mask, lanes_of};

use crate::digest::{draw, mix};
use crate::scenario::{ScenarioError, refuse};
use crate::span::{EDGE_NS, LATEST_NS, WORK_NS, latest_ns};
use crate::vector::{Lanes, Narrow, Single, Vector, Word};

/// Later than any time, with room to add to it.
pub(crate) const NEVER_NS: i64 = i64::MAX / 2;
/// Restarting random noise more often than this many detour lengths would change its effect.
const SEGMENT_DETOURS: i64 = 50;
/// About how many detours a cell holds. Finding a time costs half as many draws.
const CELL_DETOURS: i64 = 64;
/// From one draw's counter to the next.
const STRIDE: i64 = 0x9e37_79b1;

const EXPONENTIAL_UNIT: f32 = std::f32::consts::LN_2 / (1 << 23) as f32;

/// An exponential variate with a mean of 1 / [`EXPONENTIAL_UNIT`], from a counter.
#[inline(always)]
fn exponential(counter: u32) -> f32 {
    const WHOLE: f32 = (1 << 23) as f32;
    /// (log2(1 + x) - x) / (x (1 - x)) between 0 and 1, lowest power first. Each is for x times 2^23.
    const BEND: [f32; 3] =
        [0.438_07 / WHOLE, -0.236_69 / WHOLE / WHOLE, 0.080_31 / WHOLE / WHOLE / WHOLE];
    let word = (counter ^ (counter >> 16)).wrapping_mul(0x21f0_aaad);
    let word = (word ^ (word >> 15)).wrapping_mul(0x735a_2d97);
    // A uniform variate, times 2^31. Its bits are nearly its logarithm.
    let bits = ((word >> 1) as i32 as f32).to_bits() as i32;
    let x = (bits & 0x007f_ffff) as f32;
    (((127 + 31) << 23) - bits) as f32 - x * (WHOLE - x) * ((BEND[2] * x + BEND[1]) * x + BEND[0])
}

/// Who has the same detours at the same times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sharing {
    Rank,
    Node,
    All,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Pattern {
    /// Starts are a Poisson process, and detours that overlap merge. It has no memory, so each
    /// cell of `1 << cell_bits` nanoseconds is drawn by itself.
    Random { detour_ns: i64, mean_gap_ns: i64, cell_bits: u32 },
    /// Detours that repeat, from an offset that the key picks.
    Cycle(Arc<Cycle>),
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Cycle {
    /// For each detour: when in the period it ends, its length, and from its start to the next one's.
    ends_ns: Vec<i64>,
    pub lengths_ns: Vec<i64>,
    strides_ns: Vec<i64>,
    pub period_ns: i64,
    is_narrow: bool,
}

impl Pattern {
    pub fn random(share: f64, detour_ns: i64) -> Self {
        let mean_gap_ns = (detour_ns as f64 / libm::log(1. / (1. - share))).min(1e16) as i64;
        let cell_bits = (mean_gap_ns * CELL_DETOURS).min(WORK_NS).ilog2();
        Self::Random { detour_ns, mean_gap_ns, cell_bits }
    }

    pub fn cycle(detours: Vec<(i64, i64)>, period_ns: i64) -> Result<Self, ScenarioError> {
        let end_ns = detours.last().map_or(0, |(at, ns)| at + ns);
        if end_ns > period_ns || !(1_000..1 << 56).contains(&period_ns) {
            return refuse("the period must hold the detours, and be at least 1us");
        }
        if detours.iter().map(|(_, ns)| ns).sum::<i64>() * 10 > period_ns * 9 {
            return refuse("the detours take over 90% of the time");
        }
        let next_ns = detours.iter().skip(1).map(|&(at, _)| at).chain([detours[0].0 + period_ns]);
        let strides_ns = Vec::from_iter(next_ns.zip(&detours).map(|(next, (at, _))| next - at));
        Ok(Self::Cycle(Arc::new(Cycle {
            is_narrow: detours.iter().all(|&(_, ns)| ns < EDGE_NS)
                && strides_ns.iter().all(|&ns| ns < WORK_NS),
            ends_ns: detours.iter().map(|(at, ns)| at + ns).collect(),
            lengths_ns: detours.iter().map(|&(_, ns)| ns).collect(),
            strides_ns,
            period_ns,
        })))
    }

    /// Whether lanes of 32 bits can follow it.
    pub fn is_narrow(&self) -> bool {
        match self {
            &Self::Random { detour_ns, .. } => detour_ns < EDGE_NS,
            Self::Cycle(cycle) => cycle.is_narrow,
        }
    }

    /// The shortest segment, in recorded time. `None` if the noise needs one unbroken clock.
    pub fn least_segment_ns(&self) -> Option<i64> {
        match self {
            Self::Random { detour_ns, .. } => Some(detour_ns * SEGMENT_DETOURS),
            Self::Cycle(_) => None,
        }
    }
}

/// For the ranks of a bundle, the first detour of one source that each has not yet left behind.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Detours<W = i64> {
    /// Random noise also stops at the start of each cell, where no detour ever starts.
    start_ns: Lanes<W>,
    /// For random noise, the counter of the last draw. For a cycle, the index of the detour.
    place: Lanes<i32>,
    key: Lanes<i32>,
}

impl<W: Word> Detours<W> {
    /// The start of a rank that has no detours, and that of one whose place has yet to be found.
    const NEVER: i64 = W::MAX - 1;
    const LOST: i64 = W::MIN + 1;

    /// The ranks outside `noisy` have none.
    #[inline(always)]
    pub fn new(key: Lanes<i32>, noisy: Mask) -> Self {
        let start_ns =
            Lanes::of(|lane| if noisy >> lane & 1 == 1 { Self::LOST } else { Self::NEVER });
        Self { start_ns, place: Lanes::splat(0), key }
    }

    /// Takes those that start before `until_ns` out of some work.
    #[inline(always)]
    fn take<V: Vector<Word = W>>(
        &mut self,
        (pattern, zero_ns): (&Pattern, i64),
        work: &mut [V; 2],
        until_ns: V,
        mask: Mask,
    ) {
        let (start_ns, place) = (V::load(&self.start_ns, mask), V::Narrow::load(&self.place, mask));
        let mut cursor = Cursor { key: &self.key, start_ns, place, zero_ns };
        cursor.take(pattern, work, until_ns, mask);
        cursor.start_ns.store_all(&mut self.start_ns, mask);
        cursor.place.store_all(&mut self.place, mask);
    }

    pub fn forget_places(&mut self) {
        self.start_ns = self.start_ns.map(|ns| if ns == Self::NEVER { ns } else { Self::LOST });
    }

    /// On a clock that is ahead by so much, in other lanes.
    #[inline(always)]
    pub fn moved<T: Word>(&self, by_ns: i64) -> Detours<T> {
        let start_ns = self.start_ns.map(|ns| match ns.wrapping_add(by_ns) {
            _ if ns == Self::NEVER => Detours::<T>::NEVER,
            moved if ns != Self::LOST && (T::MIN + EDGE_NS..T::MAX - EDGE_NS).contains(&moved) => {
                moved
            }
            _ => Detours::<T>::LOST,
        });
        Detours { start_ns, place: self.place, key: self.key }
    }
}

/// [`Detours`] in registers.
struct Cursor<'a, V: Vector> {
    key: &'a Lanes<i32>,
    start_ns: V,
    place: V::Narrow,
    /// Where the lanes' zero lies on the segment's clock.
    zero_ns: i64,
}

/// Random noise, for lanes with a zero of their own.
#[derive(Clone, Copy)]
struct Cells {
    unit_ns: f32,
    bits: u32,
    /// A cell that starts before any time in the lanes, and how far before their zero that is.
    first: i64,
    before_ns: i64,
}

impl Cells {
    #[inline(always)]
    fn new(mean_gap_ns: i64, bits: u32, zero_ns: i64) -> Self {
        let first = (zero_ns - LATEST_NS) >> bits;
        Self {
            unit_ns: mean_gap_ns as f32 * EXPONENTIAL_UNIT,
            bits,
            first,
            before_ns: zero_ns - (first << bits),
        }
    }

    #[inline(always)]
    fn start_ns<V: Vector>(self, time_ns: V) -> V {
        let before_ns = V::splat(self.before_ns);
        ((time_ns + before_ns) & V::splat(-1 << self.bits)) - before_ns
    }

    /// It is at least 1, and no longer than any cell need be.
    #[inline(always)]
    fn gap_ns<V: Vector>(self, counter: V::Narrow) -> V {
        V::of_narrow(counter.map_words(
            #[inline(always)]
            |counter| {
                let gap_ns = exponential(counter) * self.unit_ns;
                let gap_ns = if gap_ns > 1. { gap_ns } else { 1. };
                if gap_ns < WORK_NS as f32 { gap_ns } else { WORK_NS as f32 }
            },
        ))
    }
}

/// Takes a detour out of work that has come as far as `now_ns` and would end at `end_ns`, in the
/// lanes in which it starts before `until_ns`.
#[inline(always)]
fn interrupt<V: Vector>([now_ns, end_ns]: &mut [V; 2], [start_ns, length_ns]: [V; 2], until_ns: V) {
    let over_ns = now_ns.max(start_ns + length_ns);
    *end_ns = end_ns.with_where_less(*end_ns + over_ns - now_ns.max(start_ns), start_ns, until_ns);
    *now_ns = now_ns.with_where_less(over_ns, start_ns, until_ns);
}

impl<V: Vector> Cursor<'_, V> {
    #[inline(always)]
    fn take(&mut self, pattern: &Pattern, work: &mut [V; 2], until_ns: V, mask: Mask) {
        let until_ns = V::splat(V::Word::MIN).with(until_ns, mask);
        match pattern {
            &Pattern::Random { detour_ns, mean_gap_ns, cell_bits } => {
                let cells = Cells::new(mean_gap_ns, cell_bits, self.zero_ns);
                let size_ns = V::splat(1 << cell_bits);
                let mut end_ns = cells.start_ns(self.start_ns - V::splat(1)) + size_ns;
                if self.start_ns.is_ever_less((work[0] - size_ns).min(until_ns)) {
                    cold_path();
                    let begin_ns = V::splat((-self.zero_ns).max(V::Word::MIN));
                    let first_ns = cells.start_ns((work[0] - V::splat(detour_ns)).max(begin_ns));
                    self.start_ns = self.start_ns.with(self.start_ns.max(first_ns), mask);
                    end_ns = self.enter_cell(cells, self.start_ns.less(until_ns, mask));
                }
                loop {
                    self.take_random((cells, detour_ns), work, [until_ns.min(end_ns), end_ns]);
                    if !self.start_ns.is_ever_less(work[1].min(until_ns)) {
                        break;
                    }
                    end_ns =
                        self.enter_cell(cells, self.start_ns.less(work[1].min(until_ns), mask));
                }
            }
            Pattern::Cycle(cycle) => {
                self.seek(cycle, work[0], mask);
                while let due @ 1.. = self.start_ns.less(work[1].min(until_ns), mask) {
                    let detour = [self.start_ns, self.of_detour(&cycle.lengths_ns, mask)];
                    interrupt(work, detour, work[1].min(until_ns));
                    self.next_of(cycle, due);
                }
            }
        }
    }

    /// Draws the first detour for those of some lanes that stand at a cell's start, and gives where
    /// each lane has to stop next.
    #[inline(always)]
    fn enter_cell(&mut self, cells: Cells, mask: Mask) -> V {
        let size_ns = V::splat(1 << cells.bits);
        let entering = self.start_ns.equal(cells.start_ns(self.start_ns), mask);
        if entering != 0 {
            let cell = ((self.start_ns + V::splat(cells.before_ns)) >> cells.bits).to_narrow();
            let cell = (cell + V::Narrow::splat(cells.first)) * V::Narrow::splat(0x85eb_ca6b);
            let counter = mix(V::Narrow::load(self.key, mask) + cell);
            let first_ns = self.start_ns + cells.gap_ns::<V>(counter).min(size_ns);
            self.place = self.place.with(counter, entering);
            self.start_ns = self.start_ns.with(first_ns, entering);
        }
        cells.start_ns(self.start_ns - V::splat(1)) + size_ns
    }

    /// Within one cell, which ends at `end_ns`.
    #[inline(always)]
    fn take_random(
        &mut self,
        (cells, detour_ns): (Cells, i64),
        work: &mut [V; 2],
        [until_ns, end_ns]: [V; 2],
    ) {
        // A lane that has stopped never goes on, so draws need not wait to learn which have.
        let mut counter = self.place;
        while self.start_ns.is_ever_less(work[1].min(until_ns)) {
            counter = counter + V::Narrow::splat(STRIDE);
            let (start_ns, until_ns) = (self.start_ns, work[1].min(until_ns));
            interrupt(work, [start_ns, V::splat(detour_ns)], until_ns);
            let next_ns = (start_ns + cells.gap_ns::<V>(counter)).min(end_ns);
            self.start_ns = start_ns.with_where_less(next_ns, start_ns, until_ns);
            self.place = start_ns.choose_where_less(until_ns, [self.place, counter]);
        }
    }

    /// Skips, in lanes that are far behind, to the first detour that ends after `now_ns`.
    #[inline(always)]
    fn seek(&mut self, cycle: &Cycle, now_ns: V, mask: Mask) {
        let far_ns = V::splat(cycle.strides_ns[0].saturating_mul(64).min(LATEST_NS));
        for lane in lanes_of(self.start_ns.less(now_ns - far_ns, mask)) {
            let (now_ns, period_ns) = ((self.zero_ns + now_ns.get(lane)).max(0), cycle.period_ns);
            let offset_ns = (draw(self.key.get(lane), 0) as u64 % period_ns as u64) as i64;
            let into_ns = (now_ns + offset_ns) % period_ns;
            let after = cycle.ends_ns.partition_point(|&end_ns| end_ns <= into_ns);
            let (laps, place) = (after / cycle.ends_ns.len(), after % cycle.ends_ns.len());
            let at_ns = laps as i64 * period_ns + cycle.ends_ns[place] - cycle.lengths_ns[place];
            let start_ns = V::splat(now_ns - into_ns + at_ns - self.zero_ns);
            self.start_ns = self.start_ns.with(start_ns, 1 << lane);
            self.place = self.place.with(V::Narrow::splat(place as i64), 1 << lane);
        }
    }

    #[inline(always)]
    fn next_of(&mut self, cycle: &Cycle, mask: Mask) {
        let stride_ns = self.of_detour(&cycle.strides_ns, mask);
        self.start_ns = self.start_ns.with(self.start_ns + stride_ns, mask);
        let next = self.place + V::Narrow::splat(1);
        let wraps = next.equal(V::Narrow::splat(cycle.strides_ns.len() as i64), mask);
        self.place = self.place.with(next, mask).with(V::Narrow::splat(0), wraps);
    }

    #[inline(always)]
    fn of_detour(&self, table: &[i64], mask: Mask) -> V {
        match table {
            &[only] => V::splat(only),
            _ => V::load(&self.place.lanes().map(|place| table[place as usize]), mask),
        }
    }
}

/// No detour of any source starts before this, and the lanes can hold it.
#[inline(always)]
pub(crate) fn quiet_ns<V: Vector>(sources: &[Detours<V::Word>], mask: Mask) -> V {
    let mut quiet_ns = V::splat(latest_ns::<V::Word>());
    for detours in sources {
        quiet_ns = quiet_ns.min(V::load(&detours.start_ns, mask));
    }
    quiet_ns
}

/// When work that begins at `now_ns`, and without noise would end at `end_ns`, is done. Only the
/// sources whose bits are set in `active` count. It cannot end inside a detour, even if it is empty.
///
/// A time that is later than the lanes hold may lack some detours.
#[inline(always)]
pub(crate) fn finish<V: Vector>(
    (patterns, sources, zero_ns): (&[Pattern], &mut [Detours<V::Word>], i64),
    active: u32,
    mut work: [V; 2],
    mask: Mask,
) -> V {
    if let ([pattern], [only], 1) = (patterns, &mut *sources, active & 1) {
        only.take((pattern, zero_ns), &mut work, V::splat(latest_ns::<V::Word>()), mask);
        return work[1];
    }
    V::apart(
        #[inline(always)]
        move || finish_in_turns((patterns, sources, zero_ns), active, work, mask),
    )
}

/// The same for any number of sources.
#[inline(always)]
fn finish_in_turns<V: Vector>(
    (patterns, sources, zero_ns): (&[Pattern], &mut [Detours<V::Word>], i64),
    active: u32,
    mut work: [V; 2],
    mask: Mask,
) -> V {
    let (count, mut source) = (sources.len(), 0);
    // Each source in turn takes its detours that no other's comes before, until none has any.
    let mut idle_turns = 0;
    while idle_turns < count {
        idle_turns += 1;
        if active >> source & 1 == 1 {
            let mut until_ns = V::splat(latest_ns::<V::Word>());
            for (other, detours) in sources.iter().enumerate() {
                if other != source && active >> other & 1 == 1 {
                    until_ns = until_ns.min(V::load(&detours.start_ns, mask) + V::splat(1));
                }
            }
            let own = &mut sources[source];
            let before_ns = V::load(&own.start_ns, mask);
            own.take((&patterns[source], zero_ns), &mut work, until_ns, mask);
            if V::load(&own.start_ns, mask).equal(before_ns, mask) != mask {
                idle_turns = 1;
            }
        }
        source = if source + 1 < count { source + 1 } else { 0 };
    }
    work[1]
}

/// The detours of the rank with a key, from time zero on.
pub(crate) fn each_detour(pattern: &Pattern, key: Lanes<i32>) -> impl Iterator<Item = Range<i64>> {
    let (mut start_ns, mut place) = (Single(Detours::<i64>::LOST), Single(0));
    std::iter::from_fn(move || {
        let mut cursor = Cursor { key: &key, start_ns, place, zero_ns: 0 };
        // Work up to just after the next start meets that detour alone, or else the start of a cell.
        let detour = loop {
            let (first_ns, mut work) = (cursor.start_ns.0, [Single(0), Single(NEVER_NS)]);
            cursor.take(pattern, &mut work, Single(first_ns + 1), 1);
            if work[0].0 > 0 {
                break first_ns..work[0].0;
            }
        };
        (start_ns, place) = (cursor.start_ns, cursor.place);
        Some(detour)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn end_ns(pattern: &Pattern, detours: &mut Detours, now_ns: i64, work_ns: i64) -> i64 {
        let sources = (std::slice::from_ref(pattern), std::slice::from_mut(detours), 0);
        finish(sources, 1, [Single(now_ns), Single(now_ns + work_ns)], 1).0
    }

    #[test]
    fn draws_are_exponential() {
        let mut draws: Vec<f32> =
            (0..1_000_000).map(|at| exponential((at * STRIDE) as u32) * EXPONENTIAL_UNIT).collect();
        let pairs = draws.windows(2).map(|pair| f64::from((pair[0] - 1.) * (pair[1] - 1.)));
        assert!(pairs.sum::<f64>().abs() < 4e3, "neighbours are correlated");
        draws.sort_unstable_by(f32::total_cmp);
        for share in [0.001f64, 0.1, 0.5, 0.9, 0.999] {
            let seen = f64::from(draws[(share * 1e6) as usize]);
            let error = (share * (1. - share) / 1e6).sqrt();
            assert!((1. - (-seen).exp() - share).abs() < 4. * error, "{share}: {seen}");
        }
    }

    #[test]
    fn detours_take_their_share_of_the_time() {
        let periodic = Pattern::cycle(vec![(0, 1_000)], 50_000).unwrap();
        let cases = [
            (Pattern::random(0.02, 1_000), 0.02),
            (Pattern::random(0.5, 1_000), 0.5),
            (periodic, 0.02),
        ];
        for (pattern, share) in cases {
            let work_ns = 10_000_000_000;
            let took_ns = end_ns(&pattern, &mut Detours::new(Lanes::splat(7), 1), 0, work_ns);
            let seen = 1. - work_ns as f64 / took_ns as f64;
            assert!((seen / share - 1.).abs() < 0.01, "{pattern:?} took {seen}");
        }
    }

    #[test]
    fn a_fresh_cursor_sees_the_detours_that_an_old_one_does() {
        let measured = Pattern::cycle(vec![(0, 700), (2_000, 50), (9_000, 1_000)], 10_000).unwrap();
        let new = || Detours::new(Lanes::splat(3), 1);
        let drawn = |key, turn| draw(key, turn) & i64::MAX;
        for pattern in [Pattern::random(0.3, 1_000), measured] {
            let (mut detours, mut now_ns) = (new(), 0);
            for turn in 0..20_000 {
                let work_ns = drawn(1, turn) % 3_000;
                let fresh = end_ns(&pattern, &mut new(), now_ns, work_ns);
                assert_eq!(end_ns(&pattern, &mut detours, now_ns, work_ns), fresh);
                now_ns = fresh + (drawn(2, turn) % 5).pow(9);
            }
        }
    }
}

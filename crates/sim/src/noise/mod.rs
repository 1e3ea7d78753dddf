//! Noise: detours on the predicted clock, during which a rank does nothing.
//!
//! Most random noise is [drawn from each wait's end](redraw). Any other source lies on the clock: its
//! detours are a function of its key and the time alone, and [`Detours`] is only a cache of where some
//! ranks are in them. Draws use integers and the four basic operations on floats, which gives the same
//! bits on every processor.

mod cycle;
mod leap;
mod mix;
mod redraw;
pub(crate) mod restart;
mod stack;
#[cfg(test)]
mod tests;

use std::hint::cold_path;
use std::ops::Range;
use std::sync::Arc;

use ripplecast_tile::program::{Mask, lanes_of};
use serde::Serialize;

pub(crate) use self::cycle::{Charges, Cycle, Ramp};
use self::leap::{Lane, OWN_BITS, Reel};
use self::redraw::Marks;
pub(crate) use self::redraw::{Draw, Origin, Source};
pub(crate) use self::stack::stack;
use crate::digest::mix;
use crate::scenario::ScenarioError;
use crate::span::{EDGE_NS, LATEST_NS, WORK_NS, latest_ns};
use crate::stop;
use crate::vector::{Lanes, Narrow, Single, Vector, Word};

/// Later than any time, with room to add to it.
pub(crate) const NEVER_NS: i64 = i64::MAX / 2;
/// About how many detours a cell holds. Finding a time costs half as many draws.
const CELL_DETOURS: i64 = 64;
/// From one draw's counter to the next.
const STRIDE: i64 = 0x9e37_79b1;
const CELL_STRIDE: i64 = 0x85eb_ca6b;
/// A leap takes one rank at a time, so it pays only for more cells or repeating detours than this.
const LEAP_CELLS: i64 = 8;
const LEAP_DETOURS: i64 = 128;
/// How many turns several sources take between looks at whether to stop.
const STOP_TURNS: u32 = 64;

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum Sharing {
    Rank,
    Node,
    All,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum Pattern {
    /// Starts are a Poisson process, and detours that overlap merge. It has no memory, so each
    /// cell of `1 << cell_bits` nanoseconds is drawn by itself. Only fine noise has a reel.
    /// It begins `lead_ns` before each segment.
    Random {
        detour_ns: i64,
        mean_gap_ns: i64,
        cell_bits: u32,
        lead_ns: i64,
        /// A cache, which follows from the rest.
        #[serde(skip)]
        reel: Option<Arc<Reel>>,
        stacks: bool,
        /// If so, it has no cells.
        from_waits: bool,
    },
    /// Detours that repeat. The key is how far into the period a segment starts, in 2^32 parts.
    Cycle(Arc<Cycle>),
}

impl Pattern {
    pub fn random(share: f64, detour_ns: i64) -> Self {
        let mean_gap_ns = (detour_ns as f64 / libm::log(1. / (1. - share))).min(1e16) as i64;
        let cell_bits = (mean_gap_ns * CELL_DETOURS).min(WORK_NS).ilog2();
        let is_fine = mean_gap_ns * CELL_DETOURS <= WORK_NS;
        let reel = is_fine.then(|| Reel::shared((detour_ns, mean_gap_ns, cell_bits)));
        let (lead_ns, stacks, from_waits) = Default::default();
        Self::Random { detour_ns, mean_gap_ns, cell_bits, lead_ns, reel, stacks, from_waits }
    }

    pub fn cycle(detours: Vec<(i64, i64)>, period_ns: i64) -> Result<Self, ScenarioError> {
        Ok(Self::Cycle(Arc::new(Cycle::new(&detours, period_ns)?)))
    }

    /// The detours of a scenario's one source, if they repeat.
    pub fn only_cycle(all: &[Self]) -> Option<&Cycle> {
        if let [Self::Cycle(cycle)] = all { Some(cycle) } else { None }
    }

    /// With its reel filled.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Random { reel, .. } => reel.as_ref().map_or(0, |_| Reel::SIZE_BYTES),
            Self::Cycle(cycle) => cycle.size_bytes(),
        }
    }

    /// Whether lanes of 32 bits can follow it.
    pub fn is_narrow(&self) -> bool {
        match self {
            _ if self.stacks() => false,
            &Self::Random { detour_ns, .. } => detour_ns < EDGE_NS,
            Self::Cycle(cycle) => cycle.is_narrow,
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
    marks: Marks,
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
        Self { start_ns, place: Lanes::splat(0), key, marks: Marks::default() }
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
        if let Some(source) = pattern.of_waits() {
            return self.take_drawn(source, work, until_ns, mask);
        }
        let (start_ns, place) = (V::load(&self.start_ns, mask), V::Narrow::load(&self.place, mask));
        let mut cursor = Cursor { key: &self.key, start_ns, place, zero_ns };
        cursor.take(pattern, work, until_ns, mask);
        cursor.start_ns.store_all(&mut self.start_ns, mask);
        cursor.place.store_all(&mut self.place, mask);
    }

    /// The lanes that have any.
    pub fn noisy(&self) -> Mask {
        self.start_ns.0.iter().rfold(0, |all, &ns| all << 1 | Mask::from(ns.into() != Self::NEVER))
    }

    /// That of a lane, under a cycle.
    pub fn phase(&self, lane: usize) -> u32 {
        self.key.get(lane) as u32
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
        Detours { start_ns, place: self.place, key: self.key, marks: self.marks }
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
    has_reel: bool,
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
            has_reel: false,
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
            &Pattern::Random { detour_ns, mean_gap_ns, cell_bits, lead_ns, ref reel, .. } => {
                let zero_ns = self.zero_ns + lead_ns;
                let cells = Cells::new(mean_gap_ns, cell_bits, zero_ns);
                let cells = Cells { has_reel: reel.is_some(), ..cells };
                let size_ns = V::splat(1 << cell_bits);
                let mut end_ns = cells.start_ns(self.start_ns - V::splat(1)) + size_ns;
                if self.start_ns.is_ever_less((work[0] - size_ns).min(until_ns)) {
                    cold_path();
                    let begin_ns = V::splat((-zero_ns).max(V::Word::MIN));
                    let first_ns = cells.start_ns((work[0] - V::splat(detour_ns)).max(begin_ns));
                    self.start_ns = self.start_ns.with(self.start_ns.max(first_ns), mask);
                    end_ns = self.enter_cell(cells, self.start_ns.less(until_ns, mask));
                }
                loop {
                    self.take_random((cells, detour_ns), work, [until_ns.min(end_ns), end_ns]);
                    if !self.start_ns.is_ever_less(work[1].min(until_ns)) {
                        break;
                    }
                    let due = self.start_ns.less(work[1].min(until_ns), mask);
                    let far_ns = V::splat((LEAP_CELLS << cell_bits).min(WORK_NS));
                    if let far @ 1.. = self.start_ns.less(work[1].min(until_ns) - far_ns, due) {
                        cold_path();
                        self.apart(
                            work,
                            #[inline(always)]
                            move |own, work| {
                                own.leap_cells((cells, reel.as_deref()), work, until_ns, far)
                            },
                        );
                    }
                    end_ns = self.enter_cell(cells, due);
                }
            }
            Pattern::Cycle(cycle) => {
                let far_ns = cycle.strides_ns[0].saturating_mul(64).min(LATEST_NS);
                self.seek(cycle, work[0], self.start_ns.less(work[0] - V::splat(far_ns), mask));
                let far_ns = V::splat(cycle.leap_ns);
                let mut far = self.start_ns.less(work[1].min(until_ns) - far_ns, mask);
                loop {
                    if far != 0 {
                        cold_path();
                        self.apart(
                            work,
                            #[inline(always)]
                            move |own, work| own.leap_detours(cycle, work, until_ns, far),
                        );
                    }
                    // A burst of measured detours may be short, and yet take many steps.
                    for _ in 0..LEAP_DETOURS {
                        far = self.start_ns.less(work[1].min(until_ns), mask);
                        if far == 0 {
                            return;
                        }
                        let detour = [self.start_ns, self.of_detour(&cycle.lengths_ns, mask)];
                        interrupt(work, detour, work[1].min(until_ns));
                        self.next_of(cycle, far);
                    }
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
            let (cell, key) =
                (cell + V::Narrow::splat(cells.first), V::Narrow::load(self.key, mask));
            let mut counter = mix(key + cell * V::Narrow::splat(CELL_STRIDE));
            if cells.has_reel {
                let own = (cell >> OWN_BITS).equal(V::Narrow::splat(0), entering);
                counter = leap::counter(leap::place(key, cell)).with(counter, own);
            }
            let first_ns = self.start_ns + cells.gap_ns::<V>(counter).min(size_ns);
            self.place = self.place.with(counter, entering);
            self.start_ns = self.start_ns.with(first_ns, entering);
        }
        cells.start_ns(self.start_ns - V::splat(1)) + size_ns
    }

    /// Does something rare on copies, so that the cursor and the work stay in registers otherwise.
    #[inline(always)]
    fn apart(&mut self, work: &mut [V; 2], rare: impl FnOnce(&mut Self, &mut [V; 2])) {
        let (mut own, mut own_work) = (Self { ..*self }, *work);
        (self.start_ns, self.place, *work) = V::apart(
            #[inline(always)]
            move || {
                rare(&mut own, &mut own_work);
                (own.start_ns, own.place, own_work)
            },
        );
    }

    /// Has `leap` move each of some lanes, in which a detour is due.
    #[inline(always)]
    fn leap(
        &mut self,
        (work, until_ns, mask): (&mut [V; 2], V, Mask),
        mut leap: impl FnMut(usize, &mut Lane),
    ) {
        stop::check();
        let (mut all, until_ns) =
            ([self.start_ns.lanes(), work[0].lanes(), work[1].lanes()], until_ns.lanes());
        for at in lanes_of(mask) {
            let [start_ns, now_ns, end_ns] = [all[0].get(at), all[1].get(at), all[2].get(at)];
            let mut lane = Lane { start_ns, now_ns, end_ns, until_ns: until_ns.get(at) };
            leap(at, &mut lane);
            for (lanes, ns) in all.iter_mut().zip([lane.start_ns, lane.now_ns, lane.end_ns]) {
                lanes.0[at] = V::Word::cut(ns);
            }
        }
        self.start_ns = self.start_ns.with(V::load(&all[0], mask), mask);
        work[0] = work[0].with(V::load(&all[1], mask), mask);
        work[1] = work[1].with(V::load(&all[2], mask), mask);
    }

    /// For lanes that stand at a cell's start. They do so afterwards too, with work left.
    #[inline(always)]
    fn leap_cells(
        &mut self,
        (cells, reel): (Cells, Option<&Reel>),
        work: &mut [V; 2],
        until_ns: V,
        mask: Mask,
    ) {
        let Some(reel) = reel else { return stop::check() };
        let (key, zero_ns) = (self.key, (cells.first << cells.bits) + cells.before_ns);
        let mask = self.start_ns.equal(cells.start_ns(self.start_ns), mask);
        self.leap((work, until_ns, mask), |at, lane| {
            reel.leap(lane, key.get(at) as i32, ((zero_ns + lane.start_ns) >> cells.bits) as u32)
        });
    }

    #[inline(always)]
    fn leap_detours(&mut self, cycle: &Cycle, work: &mut [V; 2], until_ns: V, mask: Mask) {
        self.seek(cycle, work[0], self.start_ns.less(work[0].min(until_ns), mask));
        let (due, mut places) =
            (self.start_ns.less(work[1].min(until_ns), mask), self.place.lanes());
        self.leap((work, until_ns, due), |at, lane| {
            places.0[at] = cycle.leap(lane, places.0[at] as usize) as i32
        });
        self.place = self.place.with(V::Narrow::load(&places, due), due);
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

    /// Skips, in some lanes that are behind, to the first detour that ends after `now_ns`.
    #[inline(always)]
    fn seek(&mut self, cycle: &Cycle, now_ns: V, mask: Mask) {
        for lane in lanes_of(mask) {
            let (now_ns, period_ns) = ((self.zero_ns + now_ns.get(lane)).max(0), cycle.period_ns);
            let offset_ns = cycle.offset_ns(self.key.get(lane) as u32);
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
    if patterns.first().is_some_and(Pattern::stacks) {
        return V::apart(
            #[inline(always)]
            move || stack::finish((patterns, sources, zero_ns), active, work, mask),
        );
    }
    V::apart(
        #[inline(always)]
        move || finish_in_turns((patterns, sources, zero_ns), active, work, mask),
    )
}

/// The same for any number of sources whose detours merge.
#[inline(always)]
fn finish_in_turns<V: Vector>(
    (patterns, sources, zero_ns): (&[Pattern], &mut [Detours<V::Word>], i64),
    active: u32,
    mut work: [V; 2],
    mask: Mask,
) -> V {
    let (count, mut source) = (sources.len(), 0);
    // Each source in turn takes its detours that no other's comes before, until none has any.
    let (mut idle_turns, mut turns) = (0, 0u32);
    while idle_turns < count {
        (idle_turns, turns) = (idle_turns + 1, turns.wrapping_add(1));
        if turns.is_multiple_of(STOP_TURNS) {
            cold_path();
            stop::check();
        }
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

//! Random noise that is drawn afresh at the end of each wait, so that it does not depend on the clock.
//!
//! When a wait ends does not depend on the detours that its rank meets after entering it, and a Poisson
//! process has no memory. So those may be drawn again, from one detour's length before the wait's end.
//! Detours that would start before the rank entered the wait are left out, since that time is decided.
//! Each timeline is then as likely as on one clock, and a start that is later for all ranks alike gives
//! an end that is as much later.
//!
//! Here [`Detours`] is no cache: between two windows, a state holds it as [`Draw`]s.

use std::hint::cold_path;
use std::ops::RangeInclusive;

use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_trace::Nanos;

use super::{CELL_STRIDE, Detours, Pattern, STRIDE, interrupt};
use crate::digest::mix;
use crate::span::EDGE_NS;
use crate::stop;
use crate::vector::{Lanes, Narrow, Portable, Single, Vector, Word};

/// Finer noise needs the leaps that only a clock allows. A draw of 31 bits is too coarse for rarer noise.
const MEAN_GAPS_NS: RangeInclusive<i64> = 500_000..=1 << 40;
/// Each wait may take a draw for every [`LONGEST_GAP_NS`] of a detour.
const LONGEST_DETOUR_NS: i64 = 4 * LONGEST_GAP_NS;
/// A gap that would be longer ends here, at a *blank* stop that is no detour.
const LONGEST_GAP_NS: i64 = EDGE_NS;
/// How many detours some work takes between looks at whether to stop.
const STOP_DETOURS: u32 = 1024;
/// Keeps the draws at a phase's start apart from those at the ends of waits.
const PHASE_SALT: i64 = 0x68e3_1da4;

/// An exponential variate with a mean of 1, to a float's precision however small it is. Each wait asks
/// whether a gap is shorter than a detour, so the short ones must be right.
#[inline(always)]
pub(super) fn exponential(counter: u32) -> f32 {
    const WHOLE: f32 = (1u32 << 31) as f32;
    let word = (counter ^ (counter >> 16)).wrapping_mul(0x21f0_aaad);
    let word = (word ^ (word >> 15)).wrapping_mul(0x735a_2d97);
    // A uniform variate and what it lacks of 1, both times 2^31.
    let lacking = (word >> 1 | 1) as i32;
    let bits = ((i32::MAX - lacking + 1) as f32).to_bits() as i32;
    let power = (bits - std::f32::consts::FRAC_1_SQRT_2.to_bits() as i32) >> 23;
    let over_one = f32::from_bits((bits - (power << 23)) as u32) - 1.;
    let over_one = if power == 31 { lacking as f32 * (-1. / WHOLE) } else { over_one };
    let z = over_one / (over_one + 2.);
    let log = z * (2. + z * z * (2. / 3. + z * z * (2. / 5. + z * z * (2. / 7.))));
    (31 - power) as f32 * std::f32::consts::LN_2 - log
}

/// One source that is drawn from waits.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Source {
    detour_ns: i64,
    mean_gap_ns: f32,
    lead_ns: i64,
}

impl Pattern {
    /// Whether it can be drawn from waits, if each rank has its own.
    pub fn suits_waits(&self) -> bool {
        matches!(self, Self::Random { detour_ns: ..=LONGEST_DETOUR_NS, mean_gap_ns, .. }
            if MEAN_GAPS_NS.contains(mean_gap_ns))
    }

    pub fn draw_from_waits(&mut self) {
        if let Self::Random { from_waits, reel, .. } = self {
            (*from_waits, *reel) = (true, None);
        }
    }

    /// `None` if it lies on the clock.
    #[inline(always)]
    pub fn of_waits(&self) -> Option<Source> {
        match *self {
            Self::Random { from_waits: true, detour_ns, mean_gap_ns, lead_ns, .. } => {
                Some(Source { detour_ns, mean_gap_ns: mean_gap_ns as f32, lead_ns })
            }
            _ => None,
        }
    }
}

impl Source {
    /// From one stop to the next, and the lanes of `mask` in which that is blank.
    #[inline(always)]
    fn gap_ns<V: Vector>(self, counter: V::Narrow, mask: Mask) -> (V, Mask) {
        let gap_ns = counter.map_words(
            #[inline(always)]
            |counter| {
                let gap_ns = exponential(counter) * self.mean_gap_ns;
                let gap_ns = if gap_ns > 1. { gap_ns } else { 1. };
                if gap_ns < LONGEST_GAP_NS as f32 { gap_ns } else { LONGEST_GAP_NS as f32 }
            },
        );
        (V::of_narrow(gap_ns), gap_ns.equal(V::Narrow::splat(LONGEST_GAP_NS), mask))
    }

    /// The starts of a rank's detours, counted from the end of a wait or from a phase's start, before any is left out.
    pub fn starts_ns(
        self,
        key: Lanes<i32>,
        origin: Origin<Single<i32>>,
    ) -> impl Iterator<Item = i64> {
        let (mut counter, mut start_ns) = (origin.counter(Single(key.0[0])), -self.detour_ns);
        let stops = std::iter::repeat_with(move || {
            let (gap_ns, blank) = self.gap_ns::<Single>(counter, 1);
            (counter, start_ns) = (counter + Single::splat(STRIDE), start_ns + gap_ns.0);
            (blank == 0).then_some(start_ns)
        });
        stops.flatten()
    }
}

/// What some draws begin from.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Origin<N> {
    /// The number of the event that waited, plus its rank's salt.
    Wait(N),
    Phase(N),
}

impl<N: Narrow> Origin<N> {
    #[inline(always)]
    fn counter(self, key: N) -> N {
        match self {
            Self::Wait(event) => mix(key + event * N::splat(CELL_STRIDE)),
            Self::Phase(phase) => mix(mix(key ^ N::splat(PHASE_SALT)) + phase),
        }
    }
}

/// How the lanes of [`Detours`] stand, under noise that is drawn from waits.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Marks {
    /// Their next stop is no detour.
    blank: Mask,
    /// They have not entered a selected phase, or have left the last, and so have no draws.
    idle: Mask,
    /// They wait at a cut, which is the first part of a wait. In place of a stop they have the time at which they entered it.
    at_cut: Mask,
    /// They wait at a cut too, but entered it within a detour, and keep their draws.
    held: Mask,
}

/// One lane of one source between two windows. A state leaves out the lanes that are idle, and after a cut
/// those from whose next draws none will be left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Draw {
    /// By bundle, then by source, then by lane.
    pub place: u32,
    /// Counted from the rank's clock.
    pub start_ns: i64,
    pub counter: i32,
    /// A bit each for whether it is blank, at a cut, and held.
    pub marks: u8,
}

/// Each lane's next stop, in registers.
#[derive(Clone, Copy)]
struct Stops<V: Vector> {
    start_ns: V,
    counter: V::Narrow,
    blank: Mask,
}

impl<V: Vector> Stops<V> {
    /// Moves some lanes on by the gap that `counter` draws.
    #[inline(always)]
    fn draw(&mut self, source: Source, counter: V::Narrow, mask: Mask) {
        let (gap_ns, blank) = source.gap_ns::<V>(counter, mask);
        self.start_ns = self.start_ns.with(self.start_ns + gap_ns, mask);
        (self.counter, self.blank) = (self.counter.with(counter, mask), self.blank & !mask | blank);
    }

    #[inline(always)]
    fn next(&mut self, source: Source, mask: Mask) {
        self.draw(source, self.counter + V::Narrow::splat(STRIDE), mask);
    }

    /// Leaves behind the detours that were over by `now_ns`, which only work that the source does not
    /// select passes by. Gives the lanes in which one is under way.
    #[inline(always)]
    fn catch_up(&mut self, source: Source, now_ns: V, mask: Mask) -> Mask {
        let mut turns = 0u32;
        while let behind @ 1.. = self.start_ns.less(now_ns, mask) {
            cold_path();
            let end_ns = self.start_ns + V::splat(source.detour_ns);
            let under_way = now_ns.less(end_ns, behind & !self.blank);
            if under_way == behind {
                return under_way;
            }
            self.next(source, behind & !under_way);
            look_up_at_times(&mut turns);
        }
        0
    }
}

#[inline(always)]
fn look_up_at_times(turns: &mut u32) {
    *turns = turns.wrapping_add(1);
    if turns.is_multiple_of(STOP_DETOURS) {
        cold_path();
        stop::check();
    }
}

impl<W: Word> Detours<W> {
    /// As the lanes of a window begin that a state has no [`Draw`] for.
    #[inline(always)]
    pub fn undrawn(key: Lanes<i32>, noisy: Mask, follows_cut: bool) -> Self {
        let [idle, at_cut] = if follows_cut { [0, noisy] } else { [noisy, 0] };
        Self { marks: Marks { idle, at_cut, ..Marks::default() }, ..Self::new(key, at_cut) }
    }

    #[inline(always)]
    fn stops<V: Vector<Word = W>>(&self, mask: Mask) -> Stops<V> {
        let (start_ns, counter) =
            (V::load(&self.start_ns, mask), V::Narrow::load(&self.place, mask));
        Stops { start_ns, counter, blank: self.marks.blank }
    }

    #[inline(always)]
    fn keep<V: Vector<Word = W>>(&mut self, stops: Stops<V>, mask: Mask) {
        stops.start_ns.store_all(&mut self.start_ns, mask);
        stops.counter.store_all(&mut self.place, mask);
        self.marks.blank = stops.blank;
    }

    /// Takes those that start before `until_ns` out of some work.
    #[inline(always)]
    pub(super) fn take_drawn<V: Vector<Word = W>>(
        &mut self,
        source: Source,
        work: &mut [V; 2],
        until_ns: V,
        mask: Mask,
    ) {
        let (mut stops, mut turns) = (self.stops::<V>(mask), 0);
        // A lane that has stopped never goes on, so draws need not wait to learn which have.
        let mut counter = stops.counter;
        while let due @ 1.. = stops.start_ns.less(work[1].min(until_ns), mask) {
            let until_ns = V::splat(W::MIN).with(V::splat(W::MAX), due & !stops.blank);
            interrupt(work, [stops.start_ns, V::splat(source.detour_ns)], until_ns);
            counter = counter + V::Narrow::splat(STRIDE);
            stops.draw(source, counter, due);
            look_up_at_times(&mut turns);
        }
        self.keep(stops, mask);
    }

    /// Draws from one detour before `now_ns`, and leaves out what starts before `since_ns`.
    #[inline(always)]
    fn draw<V: Vector<Word = W>>(
        &self,
        stops: &mut Stops<V>,
        (source, origin): (Source, Origin<V::Narrow>),
        [since_ns, now_ns]: [V; 2],
        mask: Mask,
    ) {
        stops.start_ns = stops.start_ns.with(now_ns - V::splat(source.detour_ns), mask);
        stops.draw(source, origin.counter(V::Narrow::load(&self.key, mask)), mask);
        while let early @ 1.. = stops.start_ns.less(since_ns, mask) {
            stops.next(source, early);
        }
    }

    /// Some lanes have waited from `start` until `ready`. One that began within a detour keeps its draws.
    #[inline(always)]
    pub fn end_wait<V: Vector<Word = W>>(
        &mut self,
        source: Source,
        event: V::Narrow,
        [start, ready]: [V; 2],
        mask: Mask,
    ) {
        let (mut stops, Marks { at_cut, held, .. }) = (self.stops::<V>(mask), self.marks);
        let drawn = mask & !stops.start_ns.equal(V::splat(Self::NEVER), mask) & !held;
        (self.marks.at_cut, self.marks.held) = (at_cut & !mask, held & !mask);
        if drawn == 0 {
            return;
        }
        let kept = stops.catch_up(source, start, drawn & !at_cut);
        let since_ns = start.with(stops.start_ns, at_cut & mask);
        self.draw(&mut stops, (source, Origin::Wait(event)), [since_ns, ready], drawn & !kept);
        self.keep(stops, mask);
    }

    /// Some lanes have entered a cut at `start`. Their wait ends only with their own edge from it, so that
    /// it does not matter which collectives are cuts.
    #[inline(always)]
    pub fn enter_cut<V: Vector<Word = W>>(&mut self, source: Source, start: V, mask: Mask) {
        let mut stops = self.stops::<V>(mask);
        let drawn = mask & !stops.start_ns.equal(V::splat(Self::NEVER), mask);
        let held = stops.catch_up(source, start, drawn);
        stops.start_ns = stops.start_ns.with(start, drawn & !held);
        self.marks.at_cut |= drawn & !held;
        self.marks.held |= held;
        self.keep(stops, mask);
    }

    /// Some lanes are in phases that the source selects. Idle ones begin to draw, as at any moment of a
    /// process that began with the segment, whose clock has the lanes' zero at `zero_ns`.
    #[inline(always)]
    pub fn enter_phases<V: Vector<Word = W>>(
        &mut self,
        (source, zero_ns): (Source, i64),
        phases: V::Narrow,
        now_ns: V,
        mask: Mask,
    ) {
        if let idle @ 1.. = self.marks.idle & mask {
            let mut stops = self.stops::<V>(mask);
            let since_ns =
                V::splat((-source.lead_ns).saturating_sub(zero_ns).clamp(W::MIN, W::MAX));
            self.draw(&mut stops, (source, Origin::Phase(phases)), [since_ns, now_ns], idle);
            self.keep(stops, mask);
            self.marks.idle &= !idle;
        }
    }

    /// Some lanes are in phases that the source does not select.
    pub fn leave_phases(&mut self, mask: Mask) {
        let left = mask & self.noisy();
        lanes_of(left).for_each(|lane| self.start_ns.0[lane] = W::cut(Self::NEVER));
        let Marks { idle, at_cut, held, .. } = &mut self.marks;
        (*idle, *at_cut, *held) = (*idle | left, *at_cut & !left, *held & !left);
    }

    /// Adds what the next window must know, given the lanes' clocks and the events that waited last.
    /// These are the `index`th of their tile.
    pub fn save(
        &self,
        (source, index): (Source, usize),
        (clocks, events): (&Lanes<W>, &Lanes<i32>),
        all: &mut Vec<Draw>,
    ) {
        let (mut stops, Marks { at_cut, held, .. }) = (self.stops::<Portable<W>>(0), self.marks);
        let (now_ns, mut saved) = (Portable::load(clocks, 0), self.noisy());
        stops.catch_up(source, now_ns, saved & !at_cut);
        // A wait ends no earlier than its cut, so its first stop lies no earlier than it would from there.
        let first_ns = now_ns - Portable::splat(source.detour_ns);
        let mut may_lose = first_ns.less(stops.start_ns, at_cut);
        if may_lose != 0 {
            let counter =
                Origin::Wait(Portable::load(events, 0)).counter(Portable::load(&self.key, 0));
            let gap_ns = source.gap_ns::<Portable<W>>(counter, 0).0;
            may_lose = (first_ns + gap_ns).less(stops.start_ns, may_lose);
        }
        saved &= !at_cut | may_lose;
        let (starts_ns, counters) = (stops.start_ns.lanes(), stops.counter.only(!at_cut).lanes());
        let marks = [stops.blank & !at_cut, at_cut, held];
        all.extend(lanes_of(saved).map(|lane| Draw {
            place: (index * LANES + lane) as u32,
            start_ns: starts_ns.get(lane) - clocks.get(lane),
            counter: counters.0[lane],
            marks: marks.iter().rfold(0, |all, mask| all << 1 | (mask >> lane & 1) as u8),
        }));
    }

    /// Takes up what [`Self::save`] gave for a shard with these clocks, in lanes that count from `zero_ns`.
    #[inline(always)]
    pub fn restore_all(
        all: &mut [Self],
        sources: usize,
        (draws, clocks, zero_ns): (&[Draw], &[Nanos], i64),
    ) {
        for draw in draws {
            let (index, lane) = (draw.place as usize / LANES, draw.place as usize % LANES);
            let bundle = if sources == 1 { index } else { index / sources };
            if let (Some(own), Some(clock)) =
                (all.get_mut(index), clocks.get(bundle * LANES + lane))
            {
                own.restore(draw, clock.0.wrapping_sub(zero_ns));
            }
        }
    }

    #[inline(always)]
    fn restore(&mut self, draw: &Draw, now_ns: i64) {
        let lane = draw.place as usize % LANES;
        self.start_ns.0[lane] = W::cut(now_ns.wrapping_add(draw.start_ns));
        self.place.0[lane] = draw.counter;
        let Marks { blank, idle, at_cut, held } = &mut self.marks;
        for (bit, mask) in [blank, at_cut, held, idle].into_iter().enumerate() {
            *mask = *mask & !(1 << lane) | Mask::from(draw.marks >> bit & 1) << lane;
        }
    }
}

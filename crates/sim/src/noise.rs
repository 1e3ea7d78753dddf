//! Noise: detours on the predicted clock, during which a rank does nothing.
//!
//! A source's detours are a function of its key and the time alone. [`Detours`] is only a cache of
//! where some ranks are in them, so no checkpoint holds it. Draws use integers, and floats that are
//! only added and multiplied, which gives the same bits on every processor.

use std::sync::Arc;

use ripplecast_tile::program::{Mask, lanes_of};

use crate::digest::draw;
use crate::scenario::{ScenarioError, refuse};
use crate::vector::{Lanes, Vector};

/// Later than any time, with room to add to it.
pub(crate) const NEVER_NS: i64 = i64::MAX / 2;
/// Restarting random noise more often than this many detour lengths would change its effect.
const SEGMENT_DETOURS: i64 = 50;
/// About how many detours a cell holds. Finding a time costs half as many draws.
const CELL_DETOURS: i64 = 64;

/// An exponential variate with a mean of 1, from a counter.
#[inline(always)]
fn exponential(counter: u32) -> f32 {
    /// ln(1 + x) / x between 0 and 1, highest power first.
    const LOG: [f32; 6] = [-0.023_690, 0.100_288, -0.208_671, 0.324_413, -0.499_188, 0.999_982];
    let word = counter.wrapping_mul(0x9e37_79b1);
    let word = (word ^ (word >> 16)).wrapping_mul(0x21f0_aaad);
    let word = (word ^ (word >> 15)).wrapping_mul(0x735a_2d97);
    // A uniform variate, times 2^31.
    let bits = ((word >> 1 | 1) as i32 as f32).to_bits();
    let x = f32::from_bits(bits & 0x007f_ffff | 0x3f80_0000) - 1.;
    let square = x * x;
    let [a, b, c] = [LOG[0] * x + LOG[1], LOG[2] * x + LOG[3], LOG[4] * x + LOG[5]];
    let log = (a * square + b) * (square * x) + c * x;
    (((127 + 31) - (bits >> 23) as i32) as f32 * std::f32::consts::LN_2 - log).abs()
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
}

impl Pattern {
    pub fn random(share: f64, detour_ns: i64) -> Self {
        let mean_gap_ns = (detour_ns as f64 / libm::log(1. / (1. - share))).min(1e16) as i64;
        let cell_bits = (mean_gap_ns * CELL_DETOURS).ilog2();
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
        Ok(Self::Cycle(Arc::new(Cycle {
            ends_ns: detours.iter().map(|(at, ns)| at + ns).collect(),
            lengths_ns: detours.iter().map(|&(_, ns)| ns).collect(),
            strides_ns: next_ns.zip(&detours).map(|(next, (at, _))| next - at).collect(),
            period_ns,
        })))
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
pub(crate) struct Detours {
    start_ns: Lanes,
    /// For random noise, the counter of the last draw. For a cycle, the index of the detour.
    place: Lanes,
    key: Lanes,
}

impl Detours {
    /// The ranks outside `noisy` have none.
    #[inline(always)]
    pub fn new<V: Vector>(key: V, noisy: Mask) -> Self {
        let (place, start_ns) = (Lanes::default(), Lanes::splat(NEVER_NS));
        let mut detours = Self { start_ns, place, key: place };
        V::splat(-NEVER_NS).store(&mut detours.start_ns, noisy);
        key.store(&mut detours.key, noisy);
        detours
    }
}

/// [`Detours`] in registers.
struct Cursor<'a, V> {
    pattern: &'a Pattern,
    key: &'a Lanes,
    start_ns: V,
    place: V,
}

impl<'a, V: Vector> Cursor<'a, V> {
    #[inline(always)]
    fn new(pattern: &'a Pattern, detours: &'a Detours, mask: Mask) -> Self {
        let (start_ns, place) = (V::load(&detours.start_ns, mask), V::load(&detours.place, mask));
        Self { pattern, key: &detours.key, start_ns, place }
    }

    /// Skips, in lanes that are far behind, to a detour that is at most a little before `now_ns`.
    #[inline(always)]
    fn seek(&mut self, now_ns: V, mask: Mask) {
        match self.pattern {
            &Pattern::Random { detour_ns, cell_bits, .. } => {
                let cell = (now_ns - V::splat(detour_ns)).max(V::splat(0)) >> cell_bits;
                let behind = self.start_ns.less(cell << cell_bits, mask);
                if behind != 0 {
                    self.enter(cell, cell_bits, behind);
                    self.next(behind);
                }
            }
            Pattern::Cycle(cycle) => {
                let far_ns = V::splat(cycle.strides_ns[0].saturating_mul(64).min(NEVER_NS / 2));
                for lane in lanes_of((self.start_ns + far_ns).less(now_ns, mask)) {
                    let (now_ns, period_ns) = (now_ns.get(lane).max(0), cycle.period_ns);
                    let offset_ns = (self.key.0[lane] as u64 % period_ns as u64) as i64;
                    let into_ns = (now_ns + offset_ns) % period_ns;
                    let after = cycle.ends_ns.partition_point(|&end_ns| end_ns <= into_ns);
                    let (laps, place) = (after / cycle.ends_ns.len(), after % cycle.ends_ns.len());
                    let at_ns =
                        laps as i64 * period_ns + cycle.ends_ns[place] - cycle.lengths_ns[place];
                    self.start_ns =
                        self.start_ns.with(V::splat(now_ns - into_ns + at_ns), 1 << lane);
                    self.place = self.place.with(V::splat(place as i64), 1 << lane);
                }
            }
        }
    }

    #[inline(always)]
    fn enter(&mut self, cell: V, cell_bits: u32, mask: Mask) {
        self.start_ns = self.start_ns.with(cell << cell_bits, mask);
        self.place = self.place.with(draw(V::load(self.key, mask), cell), mask);
    }

    #[inline(always)]
    fn next(&mut self, mut mask: Mask) {
        let one = V::splat(1);
        match self.pattern {
            &Pattern::Random { mean_gap_ns, cell_bits, .. } => loop {
                let (mean_ns, next_cell) = (mean_gap_ns as f32, (self.start_ns >> cell_bits) + one);
                self.place = self.place.with(self.place + one, mask);
                let gap_ns = self.place.map_words(
                    #[inline(always)]
                    |counter| exponential(counter) * mean_ns,
                );
                self.start_ns = self.start_ns.with(self.start_ns + gap_ns, mask);
                mask &= !self.start_ns.less(next_cell << cell_bits, mask);
                if mask == 0 {
                    break;
                }
                self.enter(next_cell, cell_bits, mask);
            },
            Pattern::Cycle(cycle) => {
                let stride_ns = self.of_detour(&cycle.strides_ns, mask);
                self.start_ns = self.start_ns.with(self.start_ns + stride_ns, mask);
                let wraps = (self.place + one).equal(V::splat(cycle.strides_ns.len() as i64), mask);
                self.place = self.place.with(self.place + one, mask).with(V::splat(0), wraps);
            }
        }
    }

    #[inline(always)]
    fn of_detour(&self, table: &[i64], mask: Mask) -> V {
        if let &[only] = table { V::splat(only) } else { self.place.look_up(table, mask) }
    }

    #[inline(always)]
    fn end_ns(&self, mask: Mask) -> V {
        self.start_ns
            + match self.pattern {
                &Pattern::Random { detour_ns, .. } => V::splat(detour_ns),
                Pattern::Cycle(cycle) => self.of_detour(&cycle.lengths_ns, mask),
            }
    }

    /// Takes the detour out of work that has come as far as `now_ns` and would end at `end_ns`.
    #[inline(always)]
    fn interrupt(&mut self, [now_ns, end_ns]: &mut [V; 2], mask: Mask) {
        let over_ns = now_ns.with(now_ns.max(self.end_ns(mask)), mask);
        *end_ns = end_ns.with(*end_ns + over_ns - now_ns.max(self.start_ns), mask);
        *now_ns = over_ns;
        self.next(mask);
    }
}

/// No detour of any source starts before this.
#[inline(always)]
pub(crate) fn quiet_ns<V: Vector>(sources: &[Detours], mask: Mask) -> V {
    let mut quiet_ns = V::splat(NEVER_NS);
    for detours in sources {
        quiet_ns = quiet_ns.min(V::load(&detours.start_ns, mask));
    }
    quiet_ns
}

/// When work that begins at `now_ns`, and without noise would end at `end_ns`, is done. Only the
/// sources whose bits are set in `active` count. It cannot end inside a detour, even if it is empty.
#[inline(always)]
pub(crate) fn finish<V: Vector>(
    (patterns, sources): (&[Pattern], &mut [Detours]),
    active: u32,
    mut work: [V; 2],
    mask: Mask,
) -> V {
    let mut others_ns = V::splat(NEVER_NS);
    let mut source = 0;
    // Each source in turn takes its detours that no other's comes before, until none has any.
    let mut idle_turns = 0;
    while idle_turns < sources.len() {
        idle_turns += 1;
        if active >> source & 1 == 1 {
            if sources.len() > 1 {
                others_ns = V::splat(NEVER_NS);
                for (other, detours) in sources.iter().enumerate() {
                    if other != source && active >> other & 1 == 1 {
                        others_ns = others_ns.min(V::load(&detours.start_ns, mask) + V::splat(1));
                    }
                }
            }
            let mut cursor = Cursor::new(&patterns[source], &sources[source], mask);
            let before_ns = cursor.start_ns;
            cursor.seek(work[0], mask);
            loop {
                let hit = cursor.start_ns.less(work[1].min(others_ns), mask);
                if hit == 0 {
                    break;
                }
                cursor.interrupt(&mut work, hit);
            }
            let (start_ns, place) = (cursor.start_ns, cursor.place);
            start_ns.store(&mut sources[source].start_ns, mask);
            place.store(&mut sources[source].place, mask);
            if sources.len() > 1 && start_ns.equal(before_ns, mask) != mask {
                idle_turns = 1;
            }
        }
        source = if source + 1 < sources.len() { source + 1 } else { 0 };
    }
    work[1]
}

/// The detours of one rank, which has the first lane, from time zero on.
pub(crate) fn each_detour(
    pattern: &Pattern,
    mut detours: Detours,
) -> impl Iterator<Item = std::ops::Range<i64>> {
    use crate::vector::Single;
    std::iter::from_fn(move || {
        let mut cursor = Cursor::<Single>::new(pattern, &detours, 1);
        cursor.seek(Single(0), 1);
        let detour =
            (cursor.start_ns.0 < NEVER_NS).then(|| cursor.start_ns.0..cursor.end_ns(1).0)?;
        cursor.next(1);
        (detours.start_ns.0[0], detours.place.0[0]) = (cursor.start_ns.0, cursor.place.0);
        Some(detour)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::vector::Single;

    fn end_ns(pattern: &Pattern, detours: &mut Detours, now_ns: i64, work_ns: i64) -> i64 {
        let sources = (std::slice::from_ref(pattern), std::slice::from_mut(detours));
        finish(sources, 1, [Single(now_ns), Single(now_ns + work_ns)], 1).0
    }

    #[test]
    fn draws_are_exponential() {
        let mut draws: Vec<f32> = (0..1_000_000).map(exponential).collect();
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
            let took_ns = end_ns(&pattern, &mut Detours::new(Single(7), 1), 0, work_ns);
            let seen = 1. - work_ns as f64 / took_ns as f64;
            assert!((seen / share - 1.).abs() < 0.01, "{pattern:?} took {seen}");
        }
    }

    #[test]
    fn a_fresh_cursor_sees_the_detours_that_an_old_one_does() {
        let measured = Pattern::cycle(vec![(0, 700), (2_000, 50), (9_000, 1_000)], 10_000).unwrap();
        let new = || Detours::new(Single(3), 1);
        let drawn = |key, turn| (draw(Single(key), Single(turn)) >> 1).0;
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

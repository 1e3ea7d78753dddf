//! Vectors in plain Rust: one for rows with a single rank, and one for any processor.

use std::array::from_fn;

use ripplecast_tile::packed::Pack;
use ripplecast_tile::program::{LANES, Mask, lanes_of};

use super::{Lanes, Vector, operators};

/// The only lane of every mask that it meets.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Single(pub i64);

#[inline(always)]
fn only(mask: Mask) -> usize {
    mask.trailing_zeros() as usize % LANES
}

operators!(Single:
    Add add(a, b: Self) { Self(a.0.wrapping_add(b.0)) }
    Sub sub(a, b: Self) { Self(a.0.wrapping_sub(b.0)) }
    Mul mul(a, b: Self) { Self(a.0.wrapping_mul(b.0)) }
    BitAnd bitand(a, b: Self) { Self(a.0 & b.0) }
    BitXor bitxor(a, b: Self) { Self(a.0 ^ b.0) }
    Shl shl(a, bits: u32) { Self(a.0 << bits) }
    Shr shr(a, bits: u32) { Self((a.0 as u64 >> bits) as i64) }
);

impl Vector for Single {
    #[inline(always)]
    fn splat(value: i64) -> Self {
        Self(value)
    }

    #[inline(always)]
    fn load(from: &Lanes, mask: Mask) -> Self {
        Self(from.0[only(mask)])
    }

    #[inline(always)]
    fn store(self, to: &mut Lanes, mask: Mask) {
        if mask != 0 {
            to.0[only(mask)] = self.0;
        }
    }

    #[inline(always)]
    fn apart<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    #[inline(always)]
    fn get(self, _: usize) -> i64 {
        self.0
    }

    #[inline(always)]
    fn mul_words(self, other: Self) -> Self {
        Self((u64::from(self.0 as u32) * u64::from(other.0 as u32)) as i64)
    }

    #[inline(always)]
    fn max(self, other: Self) -> Self {
        Self(self.0.max(other.0))
    }

    #[inline(always)]
    fn min(self, other: Self) -> Self {
        Self(self.0.min(other.0))
    }

    #[inline(always)]
    fn less(self, other: Self, mask: Mask) -> Mask {
        if self.0 < other.0 { mask } else { 0 }
    }

    #[inline(always)]
    fn equal(self, other: Self, mask: Mask) -> Mask {
        if self.0 == other.0 { mask } else { 0 }
    }

    #[inline(always)]
    fn with(self, other: Self, mask: Mask) -> Self {
        std::hint::select_unpredictable(mask != 0, other, self)
    }

    #[inline(always)]
    fn sum(self, mask: Mask) -> i64 {
        Self(0).with(self, mask).0
    }

    #[inline(always)]
    fn greatest(self, mask: Mask) -> i64 {
        Self(i64::MIN).with(self, mask).0
    }

    #[inline(always)]
    fn map_words(self, map: impl Fn(u32) -> f32) -> Self {
        Self(map(self.0 as u32) as i64)
    }

    #[inline(always)]
    fn unpack(pack: Pack<'_>, _: Mask) -> Self {
        Self(pack.get(0))
    }

    #[inline(always)]
    fn expand(values: &[u32], _: Mask) -> Self {
        Self(values[0].into())
    }

    #[inline(always)]
    fn compress(self, to: &mut [i64], _: Mask) {
        to[0] = self.0;
    }

    #[inline(always)]
    fn look_up(self, table: &[i64], _: Mask) -> Self {
        Self(table[(self.0 as usize).min(table.len() - 1)])
    }
}

/// Loops of a fixed length, for processors that have no vector of their own here.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Portable(pub(super) [i64; LANES]);

impl Portable {
    #[inline(always)]
    fn each(mut of_lane: impl FnMut(usize) -> i64) -> Self {
        let mut all = [0; LANES];
        for (lane, value) in all.iter_mut().enumerate() {
            *value = of_lane(lane);
        }
        Self(all)
    }

    #[inline(always)]
    fn zip(self, other: Self, map: impl Fn(Single, Single) -> Single) -> Self {
        Self::each(|lane| map(Single(self.0[lane]), Single(other.0[lane])).0)
    }

    #[inline(always)]
    fn test(self, other: Self, holds: impl Fn(i64, i64) -> bool) -> Mask {
        let bits = Self::each(|lane| i64::from(holds(self.0[lane], other.0[lane])) << lane);
        bits.0.iter().fold(0, |mask, bit| mask | bit) as Mask
    }

    /// The `index`th value in the `index`th lane of the mask.
    #[inline(always)]
    fn spread(mask: Mask, value: impl Fn(usize) -> i64) -> Self {
        if mask == Mask::MAX {
            return Self::each(value);
        }
        let mut all = [0; LANES];
        lanes_of(mask).enumerate().for_each(|(index, lane)| all[lane] = value(index));
        Self(all)
    }
}

operators!(Portable:
    Add add(a, b: Self) { a.zip(b, |a, b| a + b) }
    Sub sub(a, b: Self) { a.zip(b, |a, b| a - b) }
    Mul mul(a, b: Self) { a.zip(b, |a, b| a * b) }
    BitAnd bitand(a, b: Self) { a.zip(b, |a, b| a & b) }
    BitXor bitxor(a, b: Self) { a.zip(b, |a, b| a ^ b) }
    Shl shl(a, bits: u32) { a.zip(a, |a, _| a << bits) }
    Shr shr(a, bits: u32) { a.zip(a, |a, _| a >> bits) }
);

impl Vector for Portable {
    #[inline(always)]
    fn splat(value: i64) -> Self {
        Self([value; LANES])
    }

    #[inline(always)]
    fn load(from: &Lanes, _: Mask) -> Self {
        Self(from.0)
    }

    #[inline(always)]
    fn store(self, to: &mut Lanes, mask: Mask) {
        to.0 = Self(to.0).with(self, mask).0;
    }

    #[inline(always)]
    fn store_all(self, to: &mut Lanes, _: Mask) {
        to.0 = self.0;
    }

    #[inline(always)]
    fn apart<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    #[inline(always)]
    fn get(self, lane: usize) -> i64 {
        self.0[lane % LANES]
    }

    #[inline(always)]
    fn mul_words(self, other: Self) -> Self {
        self.zip(other, Single::mul_words)
    }

    #[inline(always)]
    fn max(self, other: Self) -> Self {
        self.zip(other, Single::max)
    }

    #[inline(always)]
    fn min(self, other: Self) -> Self {
        self.zip(other, Single::min)
    }

    #[inline(always)]
    fn less(self, other: Self, mask: Mask) -> Mask {
        self.test(other, |a, b| a < b) & mask
    }

    #[inline(always)]
    fn equal(self, other: Self, mask: Mask) -> Mask {
        self.test(other, |a, b| a == b) & mask
    }

    #[inline(always)]
    fn with(self, other: Self, mask: Mask) -> Self {
        let taken = Self::each(|lane| -i64::from(i64::from(mask) & (1 << lane) != 0));
        self ^ ((self ^ other) & taken)
    }

    #[inline(always)]
    fn sum(self, mask: Mask) -> i64 {
        Self::splat(0).with(self, mask).0.into_iter().fold(0, i64::wrapping_add)
    }

    #[inline(always)]
    fn greatest(self, mask: Mask) -> i64 {
        Self::splat(i64::MIN).with(self, mask).0.into_iter().fold(i64::MIN, Ord::max)
    }

    #[inline(always)]
    fn map_words(self, map: impl Fn(u32) -> f32) -> Self {
        let mapped: [f32; LANES] = from_fn(|lane| map(self.0[lane] as u32));
        Self::each(|lane| mapped[lane] as i64)
    }

    #[inline(always)]
    fn unpack(pack: Pack<'_>, mask: Mask) -> Self {
        match pack.width {
            0 => Self::splat(0).with(Self::splat(pack.base), mask),
            _ => Self::spread(mask, |index| pack.get(index as u32)),
        }
    }

    #[inline(always)]
    fn expand(values: &[u32], mask: Mask) -> Self {
        let values = &values[..mask.count_ones() as usize];
        Self::spread(mask, |index| values[index].into())
    }

    #[inline(always)]
    fn compress(self, to: &mut [i64], mask: Mask) {
        if mask == Mask::MAX {
            return to[..LANES].copy_from_slice(&self.0);
        }
        to.iter_mut().zip(lanes_of(mask)).for_each(|(to, lane)| *to = self.0[lane]);
    }

    #[inline(always)]
    fn look_up(self, table: &[i64], mask: Mask) -> Self {
        Self::each(|lane| Single(self.0[lane]).look_up(table, mask).0)
    }
}

/// A value of up to this many bits lies within four bytes, wherever it begins.
#[cfg(target_arch = "x86_64")]
pub(super) const NARROW_BITS: u32 = 25;

/// For the packs that a processor's own vector cannot take.
#[cfg(target_arch = "x86_64")]
#[inline(never)]
#[cold]
pub(super) fn unpack_slowly(base: i64, width: u32, bits: &[u8], mask: Mask) -> Lanes {
    Lanes(Portable::unpack(Pack { base, width, bits }, mask).0)
}

//! Vectors in plain Rust: one for rows with a single rank, and one for any processor.

use std::ops::{Add, BitAnd, BitXor, Mul, Shl, Shr, Sub};

use ripplecast_tile::packed::Short;
use ripplecast_tile::program::{LANES, Mask, lanes_of};

use super::{Lanes, Narrow, Vector, Word};

/// The only lane of every mask that it meets.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Single<W = i64>(pub W);

/// Loops of a fixed length, for processors that have no vector of their own here. Forcing them
/// inline would have each copy optimised by itself, which takes minutes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Portable<W>(Lanes<W>);

/// Implements an operator for both, from what it does to one lane.
macro_rules! lanewise {
    ($($trait:ident $name:ident($a:ident, $b:ident: $other:ty) $of:tt $body:block)*) => {$(
        impl<W: Word> $trait<$other> for Single<W> {
            type Output = Self;
            #[inline(always)]
            fn $name(self, other: $other) -> Self {
                let ($a, $b): (i64, _) = (self.0.into(), other.$of(0));
                Self(W::cut($body))
            }
        }

        impl<W: Word> $trait<$other> for Portable<W> {
            type Output = Self;
            #[inline]
            fn $name(self, other: $other) -> Self {
                Self(Lanes::of(|lane| {
                    let ($a, $b) = (self.get(lane), other.$of(lane));
                    $body
                }))
            }
        }
    )*};
}

/// A number of bits is the same in every lane.
trait Bits: Sized {
    #[inline(always)]
    fn bits(self, _: usize) -> Self {
        self
    }
}

impl Bits for u32 {}

lanewise!(
    Add add(a, b: Self) get { a.wrapping_add(b) }
    Sub sub(a, b: Self) get { a.wrapping_sub(b) }
    Mul mul(a, b: Self) get { a.wrapping_mul(b) }
    BitAnd bitand(a, b: Self) get { a & b }
    BitXor bitxor(a, b: Self) get { a ^ b }
    Shl shl(a, bits: u32) bits { a << bits }
    Shr shr(a, bits: u32) bits { ((a as u64 & u64::MAX >> (64 - W::BITS)) >> bits) as i64 }
);

#[inline(never)]
fn call<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[inline(always)]
fn only(mask: Mask) -> usize {
    mask.trailing_zeros() as usize % LANES
}

impl<W: Word> Vector for Single<W> {
    type Word = W;
    type Narrow = Single<i32>;

    #[inline(always)]
    fn splat(value: i64) -> Self {
        Self(W::cut(value))
    }

    #[inline(always)]
    fn load(from: &Lanes<W>, mask: Mask) -> Self {
        Self(from.0[only(mask)])
    }

    #[inline(always)]
    fn lanes(self) -> Lanes<W> {
        Lanes([self.0; LANES])
    }

    #[inline(always)]
    fn apart<T>(work: impl FnOnce() -> T) -> T {
        call(work)
    }

    #[inline(always)]
    fn of_narrow(narrow: Single<i32>) -> Self {
        Self::splat((narrow.0 as u32).into())
    }

    #[inline(always)]
    fn to_narrow(self) -> Single<i32> {
        Single::splat(self.0.into())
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
    fn mul_fixed(self, factor: i64, fraction: Single<i32>) -> (Self, Single<i32>) {
        let (ns, part) = (self.0.into(), u64::from(factor as u32));
        let low = u64::from(ns as u32) * part + u64::from(fraction.0 as u32);
        let rest = ((ns as u64 >> 32) * part + (low >> 32)) as i64;
        (Self::splat(ns.wrapping_mul(factor >> 32).wrapping_add(rest)), Single(low as i32))
    }

    #[inline(always)]
    fn add_weighted(self, weight: Single<i32>, sums: &mut Lanes) {
        sums.0[0] = sums.0[0].wrapping_add(self.get(0).wrapping_mul((weight.0 as u32).into()));
    }

    #[inline(always)]
    fn store(self, to: &mut Lanes<W>, mask: Mask) {
        if mask != 0 {
            to.0[only(mask)] = self.0;
        }
    }

    #[inline(always)]
    fn store_all(self, to: &mut Lanes<W>, mask: Mask) {
        self.store(to, mask);
    }

    #[inline(always)]
    fn get(self, _: usize) -> i64 {
        self.0.into()
    }

    #[inline(always)]
    fn sum(self) -> i64 {
        self.0.into()
    }

    #[inline(always)]
    fn greatest(self, mask: Mask) -> i64 {
        Self::splat(W::MIN).with(self, mask).0.into()
    }

    #[inline(always)]
    fn add_into(self, sums: &mut [i64; LANES], mask: Mask) {
        sums[only(mask)] = sums[only(mask)].wrapping_add(self.0.into());
    }

    #[inline(always)]
    fn add_at(self, table: &mut [i64], index: Single<i32>, _: Mask) {
        let at = (index.0 as u32 as usize).min(table.len() - 1);
        table[at] = table[at].wrapping_add(self.0.into());
    }

    #[inline(always)]
    fn unpack(pack: Short<'_>, _: Mask) -> Self {
        Self::splat(i64::from(pack.base) + i64::from(pack.offset(0)))
    }

    #[inline(always)]
    fn compress(self, to: &mut [W], _: Mask) {
        to.iter_mut().take(1).for_each(|first| *first = self.0);
    }

    #[inline(always)]
    fn look_up(table: &[W], index: Single<i32>, _: Mask) -> Self {
        Self(table.get(index.0 as u32 as usize).copied().unwrap_or_default())
    }
}

impl Narrow for Single<i32> {
    #[inline(always)]
    fn map_words(self, map: impl Fn(u32) -> f32) -> Self {
        Self(map(self.0 as u32) as i32)
    }
}

impl<W: Word> Portable<W> {
    #[inline]
    fn test(self, other: Self, holds: impl Fn(W, W) -> bool) -> Mask {
        let bit = |lane: usize| i64::from(holds(self.0.0[lane], other.0.0[lane])) << lane;
        Lanes::<W>::of(bit).0.iter().fold(0, |mask, &bit| mask | bit.into() as Mask)
    }
}

impl<W: Word> Vector for Portable<W> {
    type Word = W;
    type Narrow = Portable<i32>;

    #[inline]
    fn splat(value: i64) -> Self {
        Self(Lanes::splat(value))
    }

    #[inline]
    fn load(from: &Lanes<W>, _: Mask) -> Self {
        Self(*from)
    }

    #[inline]
    fn lanes(self) -> Lanes<W> {
        self.0
    }

    #[inline]
    fn apart<T>(work: impl FnOnce() -> T) -> T {
        call(work)
    }

    #[inline]
    fn of_narrow(narrow: Portable<i32>) -> Self {
        Self(narrow.0.map(|word| (word as u32).into()))
    }

    #[inline]
    fn to_narrow(self) -> Portable<i32> {
        Portable(self.0.map(|word| word))
    }

    #[inline]
    fn max(self, other: Self) -> Self {
        Self(Lanes::of(|lane| self.0.0[lane].max(other.0.0[lane]).into()))
    }

    #[inline]
    fn min(self, other: Self) -> Self {
        Self(Lanes::of(|lane| self.0.0[lane].min(other.0.0[lane]).into()))
    }

    #[inline]
    fn less(self, other: Self, mask: Mask) -> Mask {
        self.test(other, |a, b| a < b) & mask
    }

    #[inline]
    fn equal(self, other: Self, mask: Mask) -> Mask {
        self.test(other, |a, b| a == b) & mask
    }

    #[inline]
    fn with(self, other: Self, mask: Mask) -> Self {
        let taken = Self(Lanes::of(|lane| -i64::from(i32::from(mask) & (1 << lane) != 0)));
        self ^ ((self ^ other) & taken)
    }

    #[inline]
    fn unpack(pack: Short<'_>, mask: Mask) -> Self {
        let base = i64::from(pack.base);
        match pack.width {
            0 => Self::splat(base).only(mask),
            _ => Self(spread(mask, |index| base + i64::from(pack.offset(index)))),
        }
    }
}

impl Narrow for Portable<i32> {
    #[inline]
    fn map_words(self, map: impl Fn(u32) -> f32) -> Self {
        Self(self.0.map(|word| (map(word as u32) as i32).into()))
    }
}

/// The `index`th value in the `index`th lane of the mask, and zero in the others.
#[inline(always)]
pub(super) fn spread<W: Word>(mask: Mask, value: impl Fn(u32) -> i64) -> Lanes<W> {
    if mask == Mask::MAX {
        return Lanes::of(|lane| value(lane as u32));
    }
    let mut all = Lanes::splat(0);
    lanes_of(mask).zip(0..).for_each(|(lane, index)| all.0[lane] = W::cut(value(index)));
    all
}

/// As [`Vector::compress`], a lane at a time.
#[inline(always)]
pub(super) fn compress_last<W: Word>(lanes: Lanes<W>, to: &mut [W], mask: Mask) {
    std::hint::cold_path();
    let lanes = std::hint::black_box(lanes);
    to.iter_mut().zip(lanes_of(mask)).for_each(|(to, lane)| *to = lanes.0[lane]);
}

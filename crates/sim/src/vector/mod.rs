//! One integer for each rank of a bundle, and arithmetic on all of them at once.
//!
//! The engine is written once against [`Vector`], whose lanes have 32 or 64 bits. Every implementation
//! gives the same bits in the lanes of a mask, and may leave anything in the others. Arithmetic wraps.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod instructions;
mod plain;

use std::fmt::Debug;
use std::ops::{Add, BitAnd, BitXor, Mul, Shl, Shr, Sub};

use ripplecast_tile::packed::{Pack, Short};
use ripplecast_tile::program::{LANES, Mask};

pub use instructions::InstructionSet;
pub(crate) use instructions::{Vectorised, in_lanes};
pub(crate) use plain::{Portable, Single};

/// What a lane holds.
pub(crate) trait Word: Copy + Debug + Default + Ord + Into<i64> + Send + 'static {
    const BITS: u32;
    const MIN: i64 = i64::MIN >> (64 - Self::BITS);
    const MAX: i64 = i64::MAX >> (64 - Self::BITS);
    /// Keeps the low bits.
    fn cut(value: i64) -> Self;
}

impl Word for i32 {
    const BITS: u32 = 32;

    #[inline(always)]
    fn cut(value: i64) -> Self {
        value as i32
    }
}

impl Word for i64 {
    const BITS: u32 = 64;

    #[inline(always)]
    fn cut(value: i64) -> Self {
        value
    }
}

/// A vector in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(align(64))]
pub(crate) struct Lanes<W = i64>(pub [W; LANES]);

impl<W: Word> Lanes<W> {
    #[inline(always)]
    pub fn splat(value: i64) -> Self {
        Self([W::cut(value); LANES])
    }

    #[inline(always)]
    pub fn of(mut of_lane: impl FnMut(usize) -> i64) -> Self {
        let mut all = Self::splat(0);
        for (lane, value) in all.0.iter_mut().enumerate() {
            *value = W::cut(of_lane(lane));
        }
        all
    }

    /// Lanes that there are no values for repeat the last.
    #[inline(always)]
    pub fn of_first<T>(values: &[T], of: impl Fn(&T) -> i64) -> Self {
        match values.first_chunk::<LANES>() {
            Some(all) => Self::of(|lane| of(&all[lane])),
            None => Self::of(|lane| of(&values[lane.min(values.len() - 1)])),
        }
    }

    #[inline(always)]
    pub fn get(&self, lane: usize) -> i64 {
        self.0[lane % LANES].into()
    }

    #[inline(always)]
    pub fn map<T: Word>(&self, map: impl Fn(i64) -> i64) -> Lanes<T> {
        Lanes::of(
            #[inline(always)]
            |lane| map(self.get(lane)),
        )
    }

    /// `more` must be zero outside the mask.
    #[inline(always)]
    pub fn add<V: Vector<Word = W>>(&mut self, more: V, mask: Mask) {
        (V::load(self, mask) + more).store_all(self, mask);
    }
}

/// Comparisons are signed, and shifts are logical.
pub(crate) trait Vector:
    Copy
    + Add<Output = Self>
    + Sub<Output = Self>
    + BitAnd<Output = Self>
    + Shl<u32, Output = Self>
    + Shr<u32, Output = Self>
{
    type Word: Word;
    /// The same lanes with 32 bits each.
    type Narrow: Narrow;

    fn splat(value: i64) -> Self;
    fn load(from: &Lanes<Self::Word>, mask: Mask) -> Self;
    fn lanes(self) -> Lanes<Self::Word>;
    /// Does some work in a function of its own, which leaves the registers to the code around it.
    /// The closure must be `#[inline(always)]`.
    fn apart<T>(work: impl FnOnce() -> T) -> T;
    /// It takes the lanes as unsigned.
    fn of_narrow(narrow: Self::Narrow) -> Self;
    fn to_narrow(self) -> Self::Narrow;

    fn max(self, other: Self) -> Self;
    fn min(self, other: Self) -> Self;
    /// The lanes of `mask` in which it is less.
    fn less(self, other: Self, mask: Mask) -> Mask;
    /// Whether it is less in any lane at all.
    #[inline(always)]
    fn is_ever_less(self, other: Self) -> bool {
        self.less(other, Mask::MAX) != 0
    }
    fn equal(self, other: Self, mask: Mask) -> Mask;
    /// With the lanes of `mask` taken from `other`.
    fn with(self, other: Self, mask: Mask) -> Self;
    /// With the lanes in which `a` is less than `b` taken from `other`.
    #[inline(always)]
    fn with_where_less(self, other: Self, a: Self, b: Self) -> Self {
        self.with(other, a.less(b, Mask::MAX))
    }

    /// The second of two in the lanes in which it is less than `other`, and else the first.
    #[inline(always)]
    fn choose_where_less(self, other: Self, [first, second]: [Self::Narrow; 2]) -> Self::Narrow {
        match Self::Word::BITS {
            32 => first.with_where_less(second, self.to_narrow(), other.to_narrow()),
            _ => first.with(second, self.less(other, Mask::MAX)),
        }
    }

    /// A length times a factor with 32 bits after the point, plus a fraction: the whole part, and
    /// the new fraction.
    #[inline(always)]
    fn mul_fixed(self, factor: i64, fraction: Self::Narrow) -> (Self, Self::Narrow) {
        let (mut whole, mut rest) = (self.lanes(), fraction.lanes());
        for (whole, rest) in whole.0.iter_mut().zip(&mut rest.0) {
            let own = Single::<i64>((*whole).into()).mul_fixed(factor, Single(*rest));
            (*whole, *rest) = (Word::cut(own.0.0), own.1.0);
        }
        (Self::load(&whole, Mask::MAX), Self::Narrow::load(&rest, Mask::MAX))
    }

    /// Adds each length times its unsigned weight to any of the `sums`.
    #[inline(always)]
    fn add_weighted(self, weights: Self::Narrow, sums: &mut Lanes) {
        let (own, weights) = (self.lanes(), weights.lanes());
        for (lane, sum) in sums.0.iter_mut().enumerate() {
            let ns = own.get(lane) & (u64::MAX >> (64 - Self::Word::BITS)) as i64;
            *sum = sum.wrapping_add(ns.wrapping_mul((weights.0[lane] as u32).into()));
        }
    }

    #[inline(always)]
    fn store(self, to: &mut Lanes<Self::Word>, mask: Mask) {
        *to = Self::load(to, mask).with(self, mask).lanes();
    }

    /// The same, and cheaper, if its other lanes are still as it loaded them from there.
    #[inline(always)]
    fn store_all(self, to: &mut Lanes<Self::Word>, _: Mask) {
        *to = self.lanes();
    }

    #[inline(always)]
    fn get(self, lane: usize) -> i64 {
        self.lanes().get(lane)
    }

    /// Zero outside the mask.
    #[inline(always)]
    fn only(self, mask: Mask) -> Self {
        Self::splat(0).with(self, mask)
    }

    #[inline(always)]
    fn sum(self) -> i64 {
        self.lanes().0.into_iter().fold(0, |sum: i64, own| sum.wrapping_add(own.into()))
    }

    #[inline(always)]
    fn greatest(self, mask: Mask) -> i64 {
        let all = Self::splat(Self::Word::MIN).with(self, mask).lanes().0;
        all.into_iter().fold(all[0], Ord::max).into()
    }

    /// Adds each lane to its own of the `sums`. It must be zero outside the mask.
    #[inline(always)]
    fn add_into(self, sums: &mut [i64; LANES], _: Mask) {
        let own = self.lanes();
        for (lane, sum) in sums.iter_mut().enumerate() {
            *sum = sum.wrapping_add(own.get(lane));
        }
    }

    /// Adds each lane to that entry of a table, or to its last. It must be zero outside the mask.
    #[inline(always)]
    fn add_at(self, table: &mut [i64], indices: Self::Narrow, _: Mask) {
        let Some(last) = table.len().checked_sub(1) else { return };
        let indices = indices.lanes().map::<i32>(|at| (at as u32).min(last as u32).into());
        let own = self.lanes().map::<i64>(|own| own);
        // All lanes cost less than a loop whose length cannot be foreseen.
        let (own, indices) = std::hint::black_box((&own, &indices));
        for (lane, &index) in indices.0.iter().enumerate() {
            #[allow(unsafe_code)]
            // SAFETY: no index is past the last.
            let entry = unsafe { table.get_unchecked_mut(index as u32 as usize) };
            *entry = entry.wrapping_add(own.get(lane));
        }
    }

    /// A pack's values, one for each lane of `mask`, and zero in the others.
    #[inline(always)]
    fn unpack(pack: Short<'_>, mask: Mask) -> Self {
        let offsets = Self::Narrow::unpack(Short { base: 0, ..pack }, mask);
        Self::of_narrow(offsets) + Self::splat(pack.base.into()).only(mask)
    }

    /// Writes the lanes of `mask` to the first places of `to`, and anything to the others.
    #[inline(always)]
    fn compress(self, to: &mut [Self::Word], mask: Mask) {
        match to.first_chunk_mut() {
            Some(all) if mask == Mask::MAX => *all = self.lanes().0,
            _ => plain::compress_last(self.lanes(), to, mask),
        }
    }

    /// Each lane's entry of a table that is not empty. An index past its end reads any.
    ///
    /// A load for each lane is faster than the processor's gather.
    #[inline(always)]
    fn look_up(table: &[Self::Word], indices: Self::Narrow, mask: Mask) -> Self {
        let last = table.len().checked_sub(1).expect("a table is not empty").min(i32::MAX as usize);
        let indices = (indices & Self::Narrow::splat(i32::MAX.into()))
            .min(Self::Narrow::splat(last as i64))
            .lanes();
        let indices = std::hint::black_box(&indices);
        let mut all = Lanes::splat(0);
        for (entry, &index) in all.0.iter_mut().zip(&indices.0) {
            // SAFETY: no index is past the last. Plain reads would be made into a gather.
            #[allow(unsafe_code)]
            unsafe {
                *entry = table.as_ptr().add(index as u32 as usize).read_volatile()
            };
        }
        Self::load(&all, mask)
    }

    /// The same, for a mask that often has few lanes.
    #[inline(always)]
    fn look_up_few(table: &[Self::Word], indices: Self::Narrow, mut mask: Mask) -> Self {
        if mask.count_ones() > 4 {
            return Self::look_up(table, indices, mask);
        }
        let (indices, last, mut all) = (indices.lanes(), table.len() - 1, Self::splat(0));
        for _ in 0..4 {
            let index = indices.get(mask.trailing_zeros() as usize) as usize;
            let (entry, lane) = (table[index.min(last)].into(), mask & mask.wrapping_neg());
            (all, mask) = (all.with(Self::splat(entry), lane), mask ^ lane);
        }
        all
    }

    /// The same for the values of a pack. If those are close together, that can be far cheaper.
    #[inline(always)]
    fn look_up_near(table: &[Self::Word], (_, indices): (Short, Self::Narrow), mask: Mask) -> Self {
        Self::look_up_few(table, indices, mask)
    }
}

/// What only vectors of 32 bits need.
pub(crate) trait Narrow:
    Vector<Word = i32, Narrow = Self> + Mul<Output = Self> + BitXor<Output = Self>
{
    /// Maps each lane to a number from 0 to 2^30, and drops its fraction.
    fn map_words(self, map: impl Fn(u32) -> f32) -> Self;
}

/// Takes the next pack off a stream, with a value for each lane of `mask`.
#[inline(always)]
pub(crate) fn unpack<V: Vector>(stream: &mut &[u8], mask: Mask) -> V {
    if let Some(pack) = Short::take(stream, mask) {
        return V::unpack(pack, mask);
    }
    std::hint::cold_path();
    let pack = Pack::take(stream, mask.count_ones());
    V::load(&plain::spread(mask, |index| pack.get(index)), mask)
}

/// The lanes that are negative.
#[inline(always)]
pub(crate) fn signs(lanes: [i8; LANES]) -> Mask {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    // SAFETY: every x86-64 processor has SSE2, and the array has the 16 bytes that are loaded.
    unsafe {
        use std::arch::x86_64::{_mm_loadu_si128, _mm_movemask_epi8};
        _mm_movemask_epi8(_mm_loadu_si128(lanes.as_ptr().cast())) as Mask
    }
    #[cfg(not(target_arch = "x86_64"))]
    (0..LANES).fold(0, |mask, lane| mask | Mask::from(lanes[lane] < 0) << lane)
}

/// Asks for the cache lines of so many bytes from `items[at]` on. That place need not exist.
///
/// A tile has often left the cache by the time that its next stage can run, and then reads a little
/// of each of a dozen lists, which is no pattern that the processor can foresee.
#[inline(always)]
pub(crate) fn prefetch<T>(items: &[T], at: usize, bytes: usize) {
    let first = items.as_ptr().wrapping_add(at).cast::<i8>();
    for address in (0..bytes).step_by(64).map(|offset| first.wrapping_add(offset)) {
        #[cfg(target_arch = "x86_64")]
        #[allow(unsafe_code)]
        // SAFETY: every x86-64 processor has SSE, and a prefetch of any address has no effect
        // that a program can see.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address);
        }
        let _ = address;
    }
}

/// Implements the operators of a [`Vector`] from an expression for each.
macro_rules! operators {
    ($vector:ty: $($trait:ident $name:ident($a:ident, $b:ident: $other:ty) $body:block)*) => {$(
        impl std::ops::$trait<$other> for $vector {
            type Output = Self;
            #[inline(always)]
            fn $name(self, $b: $other) -> Self {
                let $a = self;
                $body
            }
        }
    )*};
}
use operators;

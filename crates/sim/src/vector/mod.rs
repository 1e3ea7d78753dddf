//! One integer for each rank of a bundle, and arithmetic on all of them at once.
//!
//! The engine is written once against [`Vector`]. Every implementation gives the same bits in the
//! lanes of a mask, and may leave anything in the others. Arithmetic wraps.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod plain;

use std::ops::{Add, BitAnd, BitXor, Mul, Shl, Shr, Sub};
use std::sync::LazyLock;

use ripplecast_tile::packed::Pack;
use ripplecast_tile::program::{LANES, Mask, lanes_of};

pub(crate) use plain::{Portable, Single};

/// A vector in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(align(64))]
pub(crate) struct Lanes(pub [i64; LANES]);

impl Lanes {
    pub const fn splat(value: i64) -> Self {
        Self([value; LANES])
    }

    #[inline(always)]
    pub fn add<V: Vector>(&mut self, more: V, mask: Mask) {
        (V::load(self, mask) + V::splat(0).with(more, mask)).store_all(self, mask);
    }
}

/// Shifts are logical.
pub(crate) trait Vector:
    Copy
    + Add<Output = Self>
    + Sub<Output = Self>
    + Mul<Output = Self>
    + BitAnd<Output = Self>
    + BitXor<Output = Self>
    + Shl<u32, Output = Self>
    + Shr<u32, Output = Self>
{
    fn splat(value: i64) -> Self;
    fn load(from: &Lanes, mask: Mask) -> Self;
    fn store(self, to: &mut Lanes, mask: Mask);
    /// The same, and cheaper, if its other lanes are still as it loaded them from there.
    #[inline(always)]
    fn store_all(self, to: &mut Lanes, mask: Mask) {
        self.store(to, mask);
    }
    fn get(self, lane: usize) -> i64;
    /// Does some work in a function of its own, which leaves the registers to the code around it.
    /// The closure must be `#[inline(always)]`.
    fn apart<T>(work: impl FnOnce() -> T) -> T;

    /// The product of the low 32 bits of each.
    fn mul_words(self, other: Self) -> Self;
    /// The product with the low 32 bits of `word`.
    #[inline(always)]
    fn mul_by_word(self, word: Self) -> Self {
        self.mul_words(word) + ((self >> 32).mul_words(word) << 32)
    }
    fn max(self, other: Self) -> Self;
    fn min(self, other: Self) -> Self;
    /// The lanes of `mask` in which it is less.
    fn less(self, other: Self, mask: Mask) -> Mask;
    fn equal(self, other: Self, mask: Mask) -> Mask;
    /// With the lanes of `mask` taken from `other`.
    fn with(self, other: Self, mask: Mask) -> Self;
    /// With the lanes in which `a` is less than `b` taken from `other`.
    #[inline(always)]
    fn with_where_less(self, other: Self, a: Self, b: Self) -> Self {
        self.with(other, a.less(b, Mask::MAX))
    }
    fn sum(self, mask: Mask) -> i64;
    fn greatest(self, mask: Mask) -> i64;
    /// Maps each lane's low 32 bits to a number that is not negative, and drops its fraction.
    fn map_words(self, map: impl Fn(u32) -> f32) -> Self;

    /// A pack's values, one for each lane of `mask`, and zero in the others.
    fn unpack(pack: Pack<'_>, mask: Mask) -> Self;
    /// The first of `values`, one for each lane of `mask`.
    fn expand(values: &[u32], mask: Mask) -> Self;
    /// Writes the lanes of `mask` to the first places of `to`, and nothing else.
    fn compress(self, to: &mut [i64], mask: Mask);
    /// Each lane's entry of a table that is not empty. An index past its end reads any.
    fn look_up(self, table: &[i64], mask: Mask) -> Self;
    /// The entries at the first of `indices`, one for each lane of `mask`. Neighbouring ranks often
    /// read neighbouring entries, or all the same one, and that is far cheaper.
    #[inline(always)]
    fn gather(table: &[i64], indices: &[u32], mask: Mask) -> Self {
        Self::expand(indices, mask).look_up(table, mask)
    }
    /// Adds each lane of `values` to that entry. They must be zero outside `mask`.
    #[inline(always)]
    fn add_to(self, table: &mut [i64], values: Self, mask: Mask) {
        for lane in lanes_of(mask) {
            let entry = &mut table[(self.get(lane) as usize).min(table.len() - 1)];
            *entry = entry.wrapping_add(values.get(lane));
        }
    }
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

/// The same for the start of a list.
#[inline(always)]
pub(crate) fn prefetch_list<T>(items: &[T]) {
    prefetch(items, 0, size_of_val(items).min(4096));
}

/// Work that is compiled once for each set of vector instructions.
pub(crate) trait Vectorised {
    type Output;
    /// Implementations must be `#[inline(always)]`, and so must all that they call with a `V`.
    fn run<V: Vector>(self) -> Self::Output;
}

/// A set of vector instructions that this processor has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InstructionSet(Kind);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Baseline,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

impl InstructionSet {
    /// Slowest first.
    pub fn all() -> Vec<Self> {
        let mut all = vec![Self(Kind::Baseline)];
        #[cfg(target_arch = "x86_64")]
        {
            macro_rules! has {
                ($($feature:tt),*) => { $(std::is_x86_feature_detected!($feature))&&* };
            }
            if has!("avx2", "bmi1", "bmi2", "lzcnt", "popcnt") {
                all.push(Self(Kind::Avx2));
                if has!("avx512f", "avx512dq", "avx512bw", "avx512vl", "avx512vbmi") {
                    all.push(Self(Kind::Avx512));
                }
            }
        }
        all
    }

    #[inline]
    #[allow(unsafe_code)]
    pub(crate) fn run<W: Vectorised>(self, work: W) -> W::Output {
        match self.0 {
            Kind::Baseline => with_baseline(work),
            // SAFETY: only `all` makes a set, after it has found every feature that these enable.
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2 => unsafe { avx2::run(work) },
            #[cfg(target_arch = "x86_64")]
            Kind::Avx512 => unsafe { avx512::run(work) },
        }
    }
}

/// The fastest.
impl Default for InstructionSet {
    fn default() -> Self {
        static FASTEST: LazyLock<InstructionSet> =
            LazyLock::new(|| InstructionSet::all().pop().expect("there is a baseline"));
        *FASTEST
    }
}

#[inline(never)]
fn with_baseline<W: Vectorised>(work: W) -> W::Output {
    work.run::<Portable>()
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

//! Lanes of 64 bits, in four registers.

use std::arch::x86_64::*;
use std::mem::transmute;

use ripplecast_tile::program::{LANES, Mask};

use super::Table;
use super::narrow::Narrow;
use crate::vector::{Lanes, Vector, operators, plain};

#[derive(Clone, Copy)]
pub(super) struct Wide([__m256i; 4]);

/// The same expression for each quarter, with each name standing for its quarter.
macro_rules! quarters {
    ($($name:ident),* => $quarter:expr) => {
        unsafe {
            [
                { $(let $name = $name.0[0];)* $quarter },
                { $(let $name = $name.0[1];)* $quarter },
                { $(let $name = $name.0[2];)* $quarter },
                { $(let $name = $name.0[3];)* $quarter },
            ]
        }
    };
}

macro_rules! each {
    ($($all:tt)*) => { Wide(quarters!($($all)*)) };
}

/// For each four bits: all ones in the lanes that they have, and the halves of those lanes in a row.
const QUARTERS: &Table<[[[i64; 4]; 2]; 16]> = &{
    let (mut all, mut at) = ([[[0; 4]; 2]; 16], 0usize);
    while at < 64 {
        let (bits, lane) = (at / 4, at % 4);
        if bits >> lane & 1 == 1 {
            let below = (bits & ((1 << lane) - 1)).count_ones() as usize;
            (all[bits][0][lane], all[bits][1][below]) =
                (-1, lane as i64 * 0x2_0000_0002 + (1 << 32));
        }
        at += 1;
    }
    Table(all)
};

#[inline(always)]
fn in_quarters(narrow: Narrow) -> Table<[__m128i; 4]> {
    Table(unsafe { transmute::<[__m256i; 2], [__m128i; 4]>(narrow.0) })
}

impl Wide {
    #[inline(always)]
    fn of_mask(mask: Mask, which: usize) -> Self {
        let quarter = |shift: u32| QUARTERS.0[usize::from(mask >> shift) & 15][which];
        unsafe { transmute([quarter(0), quarter(4), quarter(8), quarter(12)]) }
    }

    #[inline(always)]
    fn to_mask(self) -> Mask {
        let a = self;
        let [a, b, c, d] = quarters!(a => _mm256_movemask_pd(_mm256_castsi256_pd(a)));
        (a | b << 4 | c << 8 | d << 12) as Mask
    }

    #[inline(always)]
    fn greater(self, b: Self) -> Self {
        let a = self;
        each!(a, b => _mm256_cmpgt_epi64(a, b))
    }

    #[inline(always)]
    fn blend(self, b: Self, taken: Self) -> Self {
        let a = self;
        each!(a, b, taken => _mm256_blendv_epi8(a, b, taken))
    }
}

operators!(Wide:
    Add add(a, b: Self) { each!(a, b => _mm256_add_epi64(a, b)) }
    Sub sub(a, b: Self) { each!(a, b => _mm256_sub_epi64(a, b)) }
    BitAnd bitand(a, b: Self) { each!(a, b => _mm256_and_si256(a, b)) }
    Shl shl(a, bits: u32) { each!(a => _mm256_sllv_epi64(a, _mm256_set1_epi64x(bits.into()))) }
    Shr shr(a, bits: u32) { each!(a => _mm256_srlv_epi64(a, _mm256_set1_epi64x(bits.into()))) }
);

impl Vector for Wide {
    type Word = i64;
    type Narrow = Narrow;

    #[inline(always)]
    fn splat(value: i64) -> Self {
        each!(=> _mm256_set1_epi64x(value))
    }

    #[inline(always)]
    fn load(from: &Lanes, _: Mask) -> Self {
        unsafe { transmute(from.0) }
    }

    #[inline(always)]
    fn lanes(self) -> Lanes {
        unsafe { transmute(self.0) }
    }

    #[inline(always)]
    fn apart<T>(work: impl FnOnce() -> T) -> T {
        super::apart(work)
    }

    #[inline(always)]
    fn of_narrow(narrow: Narrow) -> Self {
        let words = in_quarters(narrow);
        each!(words => _mm256_cvtepu32_epi64(words))
    }

    #[inline(always)]
    fn to_narrow(self) -> Narrow {
        Narrow::load(&self.lanes().map(|word| word), Mask::MAX)
    }

    #[inline(always)]
    fn max(self, other: Self) -> Self {
        self.blend(other, other.greater(self))
    }

    #[inline(always)]
    fn min(self, other: Self) -> Self {
        self.blend(other, self.greater(other))
    }

    #[inline(always)]
    fn less(self, other: Self, mask: Mask) -> Mask {
        other.greater(self).to_mask() & mask
    }

    #[inline(always)]
    fn is_ever_less(self, other: Self) -> bool {
        let [a, b, c, d] = other.greater(self).0;
        unsafe {
            let any = _mm256_or_si256(_mm256_or_si256(a, b), _mm256_or_si256(c, d));
            _mm256_movemask_epi8(any) != 0
        }
    }

    #[inline(always)]
    fn equal(self, b: Self, mask: Mask) -> Mask {
        let a = self;
        each!(a, b => _mm256_cmpeq_epi64(a, b)).to_mask() & mask
    }

    #[inline(always)]
    fn with(self, other: Self, mask: Mask) -> Self {
        self.blend(other, Self::of_mask(mask, 0))
    }

    #[inline(always)]
    fn with_where_less(self, other: Self, a: Self, b: Self) -> Self {
        self.blend(other, b.greater(a))
    }

    #[inline(always)]
    fn compress(self, to: &mut [i64], mask: Mask) {
        let Some(to) = to.first_chunk_mut::<LANES>() else {
            return plain::compress_last(self.lanes(), to, mask);
        };
        let (a, order) = (self, Self::of_mask(mask, 1));
        let packed = each!(a, order => _mm256_permutevar8x32_epi32(a, order)).lanes().0;
        for first in [0, 4, 8, 12] {
            let before = (mask & ((1 << first) - 1)).count_ones() as usize;
            to[before..][..4].copy_from_slice(&packed[first..][..4]);
        }
    }
}

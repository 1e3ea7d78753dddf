//! Lanes of 64 bits, in two registers.

use std::arch::x86_64::*;
use std::mem::transmute;

use ripplecast_tile::packed::Short;
use ripplecast_tile::program::{LANES, Mask};

use super::narrow::Narrow;
use crate::vector::{Lanes, Vector, operators, plain};

/// A pack no wider is looked up in two registers.
const NEAR_BITS: u32 = 5;

#[derive(Clone, Copy)]
pub(super) struct Wide(__m512i, __m512i);

/// The same expression for both halves, with each name standing for its half.
macro_rules! halves {
    ($($name:ident),* => $half:expr) => {
        unsafe { ({ $(let $name = $name.0;)* $half }, { $(let $name = $name.1;)* $half }) }
    };
}

macro_rules! each {
    ($($name:ident),* => $half:expr) => {{
        let (low, high) = halves!($($name),* => $half);
        Wide(low, high)
    }};
}

#[inline(always)]
fn split(mask: Mask) -> (u8, u8) {
    (mask as u8, (mask >> 8) as u8)
}

#[inline(always)]
fn in_halves(narrow: Narrow) -> (__m256i, __m256i) {
    unsafe { (_mm512_castsi512_si256(narrow.0), _mm512_extracti64x4_epi64::<1>(narrow.0)) }
}

operators!(Wide:
    Add add(a, b: Self) { each!(a, b => _mm512_add_epi64(a, b)) }
    Sub sub(a, b: Self) { each!(a, b => _mm512_sub_epi64(a, b)) }
    BitAnd bitand(a, b: Self) { each!(a, b => _mm512_and_si512(a, b)) }
    Shl shl(a, bits: u32) { each!(a => _mm512_sllv_epi64(a, _mm512_set1_epi64(bits.into()))) }
    Shr shr(a, bits: u32) { each!(a => _mm512_srlv_epi64(a, _mm512_set1_epi64(bits.into()))) }
);

impl Vector for Wide {
    type Word = i64;
    type Narrow = Narrow;

    #[inline(always)]
    fn splat(value: i64) -> Self {
        each!(=> _mm512_set1_epi64(value))
    }

    #[inline(always)]
    fn load(from: &Lanes, _: Mask) -> Self {
        let [low, high] = unsafe { transmute::<[i64; LANES], [__m512i; 2]>(from.0) };
        Self(low, high)
    }

    #[inline(always)]
    fn lanes(self) -> Lanes {
        unsafe { transmute([self.0, self.1]) }
    }

    #[inline(always)]
    fn apart<T>(work: impl FnOnce() -> T) -> T {
        super::apart(work)
    }

    #[inline(always)]
    fn of_narrow(narrow: Narrow) -> Self {
        let words = in_halves(narrow);
        each!(words => _mm512_cvtepu32_epi64(words))
    }

    #[inline(always)]
    fn to_narrow(self) -> Narrow {
        Narrow::load(&self.lanes().map(|word| word), Mask::MAX)
    }

    #[inline(always)]
    fn max(self, b: Self) -> Self {
        let a = self;
        each!(a, b => _mm512_max_epi64(a, b))
    }

    #[inline(always)]
    fn min(self, b: Self) -> Self {
        let a = self;
        each!(a, b => _mm512_min_epi64(a, b))
    }

    #[inline(always)]
    fn less(self, b: Self, mask: Mask) -> Mask {
        let a = self;
        let (low, high) = halves!(a, b => _mm512_cmplt_epi64_mask(a, b));
        mask & unsafe { _mm512_kunpackb(high.into(), low.into()) }
    }

    #[inline(always)]
    fn equal(self, b: Self, mask: Mask) -> Mask {
        let a = self;
        let (low, high) = halves!(a, b => _mm512_cmpeq_epi64_mask(a, b));
        mask & unsafe { _mm512_kunpackb(high.into(), low.into()) }
    }

    #[inline(always)]
    fn with(self, b: Self, mask: Mask) -> Self {
        let (a, mask) = (self, split(mask));
        each!(a, b, mask => _mm512_mask_blend_epi64(mask, a, b))
    }

    #[inline(always)]
    fn sum(self) -> i64 {
        unsafe { _mm512_reduce_add_epi64(_mm512_add_epi64(self.0, self.1)) }
    }

    #[inline(always)]
    fn compress(self, to: &mut [i64], mask: Mask) {
        let Some(to) = to.first_chunk_mut::<LANES>() else {
            return plain::compress_last(self.lanes(), to, mask);
        };
        let (a, mask) = (self, split(mask));
        let packed = each!(a, mask => _mm512_maskz_compress_epi64(mask, a)).lanes().0;
        to[..8].copy_from_slice(&packed[..8]);
        to[mask.0.count_ones() as usize..][..8].copy_from_slice(&packed[8..]);
    }

    #[inline(always)]
    fn look_up_near(table: &[i64], (pack, index): (Short<'_>, Narrow), mask: Mask) -> Self {
        let near = table.get(pack.base as usize..).unwrap_or_default().as_chunks().0.first_chunk();
        let Some(&[low, high]) = near.filter(|_| pack.width <= NEAR_BITS) else {
            return Self::look_up_few(table, index, mask);
        };
        let [low, high] = [Self::load(&Lanes(low), mask), Self::load(&Lanes(high), mask)];
        let at = Self::of_narrow(index - Narrow::splat(pack.base.into()));
        let of_low = each!(at => _mm512_permutex2var_epi64(low.0, at, low.1));
        let of_high = each!(at => _mm512_permutex2var_epi64(high.0, at, high.1));
        of_high.with_where_less(of_low, at, Self::splat(LANES as i64))
    }
}

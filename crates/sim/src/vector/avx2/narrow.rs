//! Lanes of 32 bits, in two registers.

use std::arch::x86_64::*;
use std::mem::transmute;

use ripplecast_tile::packed::{SHORT_BITS, Short};
use ripplecast_tile::program::{LANES, Mask};

use super::Table;
use crate::vector::{self, Lanes, Vector, operators, plain};

/// A pack no wider is looked up in two registers.
const NEAR_BITS: u32 = 4;

#[derive(Clone, Copy)]
pub(super) struct Narrow(pub [__m256i; 2]);

/// The same expression for both halves, with each name standing for its half.
macro_rules! halves {
    ($($name:ident),* => $half:expr) => {
        unsafe { [{ $(let $name = $name.0[0];)* $half }, { $(let $name = $name.0[1];)* $half }] }
    };
}

macro_rules! each {
    ($($all:tt)*) => { Narrow(halves!($($all)*)) };
}

/// For each width, and for eight values of which the second four are loaded from their own first
/// byte on: the four bytes that hold each, how far into them it begins, and its bits.
const PLACES: &Table<[[[u32; 8]; 4]; SHORT_BITS as usize + 1]> = &{
    let (mut all, mut at) = ([[[0; 8]; 4]; SHORT_BITS as usize + 1], 0);
    while at < all.len() * 8 {
        let (width, lane) = (at / 8, at % 8);
        let bit = (width * lane - lane / 4 * (width / 2) * 8) as u32;
        all[width][0][lane] = bit / 8 * 0x0101_0101 + 0x0302_0100;
        all[width][1][lane] = bit % 8;
        all[width][2][lane] = ((1u64 << width) - 1) as u32;
        at += 1;
    }
    Table(all)
};

/// For each eight bits: how many of them lie below each, and where each of those that are set lies.
const ORDERS: &[[[u8; 8]; 2]; 256] = &{
    let (mut all, mut at) = ([[[0; 8]; 2]; 256], 0usize);
    while at < 256 * 8 {
        let below = ((at / 8) & ((1 << (at % 8)) - 1)).count_ones() as usize;
        all[at / 8][0][at % 8] = below as u8;
        if (at / 8) >> (at % 8) & 1 == 1 {
            all[at / 8][1][below] = (at % 8) as u8;
        }
        at += 1;
    }
    all
};

#[inline(always)]
fn order(bits: u8, which: usize) -> __m256i {
    let bytes = i64::from_le_bytes(ORDERS[usize::from(bits)][which]);
    unsafe { _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(bytes)) }
}

impl Narrow {
    #[inline(always)]
    fn of_mask(mask: Mask) -> Self {
        let bits = Self::load(&Lanes::of(|lane| 1 << lane), mask);
        let own = Self::splat(mask.into()) & bits;
        each!(own, bits => _mm256_cmpeq_epi32(own, bits))
    }

    #[inline(always)]
    fn to_mask(self) -> Mask {
        let a = self;
        let [low, high] = halves!(a => _mm256_movemask_ps(_mm256_castsi256_ps(a)));
        (low | high << 8) as Mask
    }

    #[inline(always)]
    fn greater(self, b: Self) -> Self {
        let a = self;
        each!(a, b => _mm256_cmpgt_epi32(a, b))
    }

    #[inline(always)]
    fn blend(self, b: Self, taken: Self) -> Self {
        let a = self;
        each!(a, b, taken => _mm256_blendv_epi8(a, b, taken))
    }

    /// The lanes of `from` that it names.
    #[inline(always)]
    fn pick(self, Self([low, high]): Self) -> Self {
        let index = self;
        let first = each!(index => _mm256_permutevar8x32_epi32(low, index));
        let second = each!(index => _mm256_permutevar8x32_epi32(high, index));
        first.blend(second, index.greater(Self::splat(7)))
    }

    /// Its first lanes, one for each of `mask`, and zero in the others.
    #[inline(always)]
    fn spread(self, mask: Mask) -> Self {
        if mask == Mask::MAX {
            return self;
        }
        let before = Self::splat((mask as u8).count_ones().into());
        let later = (Self([order((mask >> 8) as u8, 0); 2]) + before).pick(self).0[0];
        let first = unsafe { _mm256_permutevar8x32_epi32(self.0[0], order(mask as u8, 0)) };
        Self([first, later]) & Self::of_mask(mask)
    }

    /// The 64-bit products of the even lanes, and of the odd ones.
    #[inline(always)]
    fn products(self, b: Self) -> [Self; 2] {
        let a = self;
        [
            each!(a, b => _mm256_mul_epu32(a, b)),
            each!(a, b => _mm256_mul_epu32(_mm256_srli_epi64::<32>(a), _mm256_srli_epi64::<32>(b))),
        ]
    }
}

operators!(Narrow:
    Add add(a, b: Self) { each!(a, b => _mm256_add_epi32(a, b)) }
    Sub sub(a, b: Self) { each!(a, b => _mm256_sub_epi32(a, b)) }
    Mul mul(a, b: Self) { each!(a, b => _mm256_mullo_epi32(a, b)) }
    BitAnd bitand(a, b: Self) { each!(a, b => _mm256_and_si256(a, b)) }
    BitXor bitxor(a, b: Self) { each!(a, b => _mm256_xor_si256(a, b)) }
    Shl shl(a, bits: u32) { each!(a => _mm256_sllv_epi32(a, _mm256_set1_epi32(bits as i32))) }
    Shr shr(a, bits: u32) { each!(a => _mm256_srlv_epi32(a, _mm256_set1_epi32(bits as i32))) }
);

impl Vector for Narrow {
    type Word = i32;
    type Narrow = Self;

    #[inline(always)]
    fn splat(value: i64) -> Self {
        each!(=> _mm256_set1_epi32(value as i32))
    }

    #[inline(always)]
    fn load(from: &Lanes<i32>, _: Mask) -> Self {
        unsafe { transmute(from.0) }
    }

    #[inline(always)]
    fn lanes(self) -> Lanes<i32> {
        unsafe { transmute(self.0) }
    }

    #[inline(always)]
    fn apart<T>(work: impl FnOnce() -> T) -> T {
        super::apart(work)
    }

    #[inline(always)]
    fn of_narrow(narrow: Self) -> Self {
        narrow
    }

    #[inline(always)]
    fn to_narrow(self) -> Self {
        self
    }

    #[inline(always)]
    fn max(self, b: Self) -> Self {
        let a = self;
        each!(a, b => _mm256_max_epi32(a, b))
    }

    #[inline(always)]
    fn min(self, b: Self) -> Self {
        let a = self;
        each!(a, b => _mm256_min_epi32(a, b))
    }

    #[inline(always)]
    fn less(self, other: Self, mask: Mask) -> Mask {
        other.greater(self).to_mask() & mask
    }

    #[inline(always)]
    fn is_ever_less(self, other: Self) -> bool {
        let [low, high] = other.greater(self).0;
        unsafe { _mm256_movemask_epi8(_mm256_or_si256(low, high)) != 0 }
    }

    #[inline(always)]
    fn equal(self, b: Self, mask: Mask) -> Mask {
        let a = self;
        each!(a, b => _mm256_cmpeq_epi32(a, b)).to_mask() & mask
    }

    #[inline(always)]
    fn with(self, other: Self, mask: Mask) -> Self {
        self.blend(other, Self::of_mask(mask))
    }

    #[inline(always)]
    fn with_where_less(self, other: Self, a: Self, b: Self) -> Self {
        self.blend(other, b.greater(a))
    }

    #[inline(always)]
    fn mul_fixed(self, factor: i64, fraction: Self) -> (Self, Self) {
        let [even, odd] = self.products(Self::splat(factor));
        let zero = Self::splat(0);
        let even = each!(even, fraction, zero => {
            _mm256_add_epi64(even, _mm256_blend_epi32::<0xaa>(fraction, zero))
        });
        let odd = each!(odd, fraction => _mm256_add_epi64(odd, _mm256_srli_epi64::<32>(fraction)));
        (
            self * Self::splat(factor >> 32)
                + each!(even, odd => _mm256_blend_epi32::<0xaa>(_mm256_srli_epi64::<32>(even), odd)),
            each!(even, odd => _mm256_blend_epi32::<0xaa>(even, _mm256_slli_epi64::<32>(odd))),
        )
    }

    #[inline(always)]
    fn add_weighted(self, weights: Self, sums: &mut Lanes) {
        let [even, odd] = self.products(weights);
        let [low, high] = halves!(even, odd => _mm256_add_epi64(even, odd));
        let more: [i64; 4] = unsafe { transmute(_mm256_add_epi64(low, high)) };
        (0..4).for_each(|at| sums.0[at] = sums.0[at].wrapping_add(more[at]));
    }

    #[inline(always)]
    fn sum(self) -> i64 {
        let a = self;
        let [low, high] = halves!(a => _mm256_add_epi64(
            _mm256_cvtepi32_epi64(_mm256_castsi256_si128(a)),
            _mm256_cvtepi32_epi64(_mm256_extracti128_si256::<1>(a)),
        ));
        unsafe { transmute::<__m256i, [i64; 4]>(_mm256_add_epi64(low, high)) }.into_iter().sum()
    }

    #[inline(always)]
    fn unpack(Short { base, width, bits }: Short<'_>, mask: Mask) -> Self {
        let width = width as usize;
        let [bytes, shifts, ones, _]: [__m256i; 4] = unsafe { transmute(PLACES.0[width]) };
        let firsts = Table([0, width]);
        // SAFETY: the last of the loads ends within 16 bytes and one and a half widths.
        let offsets = each!(firsts => {
            let first = bits.as_ptr().add(firsts);
            let both = _mm256_loadu2_m128i(first.add(width / 2).cast(), first.cast());
            _mm256_and_si256(_mm256_srlv_epi32(_mm256_shuffle_epi8(both, bytes), shifts), ones)
        });
        (offsets + Self::splat(base.into())).spread(mask)
    }

    #[inline(always)]
    fn compress(self, to: &mut [i32], mask: Mask) {
        let Some(to) = to.first_chunk_mut::<LANES>() else {
            return plain::compress_last(self.lanes(), to, mask);
        };
        if mask == Mask::MAX {
            *to = self.lanes().0;
            return;
        }
        let (a, order) = (self, Self([order(mask as u8, 1), order((mask >> 8) as u8, 1)]));
        let packed = each!(a, order => _mm256_permutevar8x32_epi32(a, order)).lanes().0;
        to[..8].copy_from_slice(&packed[..8]);
        to[(mask as u8).count_ones() as usize..][..8].copy_from_slice(&packed[8..]);
    }

    #[inline(always)]
    fn look_up_near(table: &[i32], (pack, index): (Short<'_>, Self), mask: Mask) -> Self {
        match table.get(pack.base as usize..).and_then(<[i32]>::first_chunk) {
            Some(&near) if pack.width <= NEAR_BITS => {
                (index - Self::splat(pack.base.into())).pick(Self::load(&Lanes(near), mask))
            }
            _ => Self::look_up_few(table, index, mask),
        }
    }
}

impl vector::Narrow for Narrow {
    #[inline(always)]
    fn map_words(self, map: impl Fn(u32) -> f32) -> Self {
        let mut words = self.lanes();
        for word in &mut words.0 {
            *word = map(*word as u32).to_bits() as i32;
        }
        let floats = Self::load(&words, Mask::MAX);
        each!(floats => _mm256_cvttps_epi32(_mm256_castsi256_ps(floats)))
    }
}

//! A vector in four AVX2 registers.
//!
//! The type is private to this file and named only in [`run`], so every method is reached from
//! there, where the instructions are known to exist. That is the reason for each `unsafe` block that
//! gives no other. Those that touch memory say why they stay in bounds.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;

use ripplecast_tile::packed::Pack;
use ripplecast_tile::program::{LANES, Mask};

use super::plain::{NARROW_BITS, unpack_slowly};
use super::{Lanes, Portable, Vector, Vectorised, operators};

#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
#[inline(never)]
fn call<T>(work: impl FnOnce() -> T) -> T {
    work()
}

/// # Safety
/// The processor must have the features that [`call`] enables.
pub(super) unsafe fn run<W: Vectorised>(work: W) -> W::Output {
    Avx2::apart(
        #[inline(always)]
        || work.run::<Avx2>(),
    )
}

#[derive(Clone, Copy)]
struct Avx2([__m256i; 4]);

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
    ($($all:tt)*) => { Avx2(quarters!($($all)*)) };
}

#[repr(align(32))]
struct Table<T>(T);

/// For each four bits, all ones in the lanes that they have.
const QUARTERS: &Table<[[i64; 4]; 16]> = &{
    let (mut all, mut at) = ([[0; 4]; 16], 0);
    while at < 64 {
        (all[at / 4][at % 4], at) = (-(((at / 4) >> (at % 4)) as i64 & 1), at + 1);
    }
    Table(all)
};

/// For each width, and for eight values of which the second four are loaded from their own first
/// byte on: the four bytes that hold each, how far into them it begins, and its bits.
const PLACES: &Table<[[[u32; 8]; 4]; NARROW_BITS as usize + 1]> = &{
    let (mut all, mut at) = ([[[0; 8]; 4]; NARROW_BITS as usize + 1], 0);
    while at < all.len() * 8 {
        let (width, lane) = (at / 8, at % 8);
        let bit = (width * lane - lane / 4 * (width / 2) * 8) as u32;
        all[width][0][lane] = bit / 8 * 0x0101_0101 + 0x0302_0100;
        all[width][1][lane] = bit % 8;
        all[width][2][lane] = (1 << width) - 1;
        at += 1;
    }
    Table(all)
};

/// For each eight bits, how many of them lie below each.
const RANKS: &[[u8; 8]; 256] = &{
    let (mut all, mut at) = ([[0; 8]; 256], 0usize);
    while at < 256 * 8 {
        (all[at / 8][at % 8], at) = (((at / 8) & ((1 << (at % 8)) - 1)).count_ones() as u8, at + 1);
    }
    all
};

impl Avx2 {
    #[inline(always)]
    fn of_mask(mask: Mask) -> Self {
        let quarter = |shift: u32| QUARTERS.0[usize::from(mask >> shift) & 15];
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

    /// The first words, one for each lane of `mask`, and zero in the others.
    #[inline(always)]
    fn spread([low, high]: [__m256i; 2], mask: Mask) -> Self {
        if mask == Mask::MAX {
            return Self::widen([low, high]);
        }
        #[inline(always)]
        fn ranks(bits: u8) -> __m256i {
            unsafe {
                _mm256_cvtepu8_epi32(_mm_set1_epi64x(i64::from_le_bytes(RANKS[usize::from(bits)])))
            }
        }
        let words = unsafe {
            let before = _mm256_set1_epi32((mask as u8).count_ones() as i32);
            let later = _mm256_add_epi32(ranks((mask >> 8) as u8), before);
            let either =
                [_mm256_permutevar8x32_epi32(low, later), _mm256_permutevar8x32_epi32(high, later)];
            let is_high = _mm256_cmpgt_epi32(later, _mm256_set1_epi32(7));
            [
                _mm256_permutevar8x32_epi32(low, ranks(mask as u8)),
                _mm256_blendv_epi8(either[0], either[1], is_high),
            ]
        };
        Self::widen(words) & Self::of_mask(mask)
    }

    #[inline(always)]
    fn widen(words: [__m256i; 2]) -> Self {
        let words = Table(unsafe { transmute::<[__m256i; 2], [__m128i; 4]>(words) });
        each!(words => _mm256_cvtepu32_epi64(words))
    }

    #[inline(always)]
    fn lanes(self) -> [i64; LANES] {
        unsafe { transmute(self.0) }
    }
}

operators!(Avx2:
    Add add(a, b: Self) { each!(a, b => _mm256_add_epi64(a, b)) }
    Sub sub(a, b: Self) { each!(a, b => _mm256_sub_epi64(a, b)) }
    Mul mul(a, b: Self) { a.mul_words(b) + ((a.mul_words(b >> 32) + b.mul_words(a >> 32)) << 32) }
    BitAnd bitand(a, b: Self) { each!(a, b => _mm256_and_si256(a, b)) }
    BitXor bitxor(a, b: Self) { each!(a, b => _mm256_xor_si256(a, b)) }
    Shl shl(a, bits: u32) { each!(a => _mm256_sllv_epi64(a, _mm256_set1_epi64x(bits.into()))) }
    Shr shr(a, bits: u32) { each!(a => _mm256_srlv_epi64(a, _mm256_set1_epi64x(bits.into()))) }
);

impl Vector for Avx2 {
    #[inline(always)]
    fn splat(value: i64) -> Self {
        each!(=> _mm256_set1_epi64x(value))
    }

    #[inline(always)]
    fn load(from: &Lanes, _: Mask) -> Self {
        unsafe { transmute(from.0) }
    }

    #[inline(always)]
    fn store(self, to: &mut Lanes, mask: Mask) {
        to.0 = Self::load(to, mask).with(self, mask).lanes();
    }

    #[inline(always)]
    fn store_all(self, to: &mut Lanes, _: Mask) {
        to.0 = self.lanes();
    }

    #[inline(always)]
    fn apart<T>(work: impl FnOnce() -> T) -> T {
        // A pointer that the compiler cannot follow keeps it from merging the two after all.
        let call: unsafe fn(_) -> T = call;
        unsafe { std::hint::black_box(call)(work) }
    }

    #[inline(always)]
    fn get(self, lane: usize) -> i64 {
        self.lanes()[lane % LANES]
    }

    #[inline(always)]
    fn mul_words(self, b: Self) -> Self {
        let a = self;
        each!(a, b => _mm256_mul_epu32(a, b))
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
    fn equal(self, b: Self, mask: Mask) -> Mask {
        let a = self;
        each!(a, b => _mm256_cmpeq_epi64(a, b)).to_mask() & mask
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
    fn sum(self, mask: Mask) -> i64 {
        (self & Self::of_mask(mask)).lanes().into_iter().fold(0, i64::wrapping_add)
    }

    #[inline(always)]
    fn greatest(self, mask: Mask) -> i64 {
        Self::splat(i64::MIN).with(self, mask).lanes().into_iter().fold(i64::MIN, Ord::max)
    }

    #[inline(always)]
    fn map_words(self, map: impl Fn(u32) -> f32) -> Self {
        // Each word goes into the high or the low half of a lane, and comes back from there.
        let [a, b, c, d] = self.0;
        #[inline(always)]
        fn pair(low: __m256i, high: __m256i) -> __m256i {
            unsafe { _mm256_blend_epi32::<0xaa>(low, _mm256_slli_epi64::<32>(high)) }
        }
        let mut words: [u32; LANES] = unsafe { transmute([pair(a, b), pair(c, d)]) };
        for word in &mut words {
            *word = map(*word).to_bits();
        }
        let [low, high]: [__m256i; 2] = unsafe { transmute(words) };
        let bits = unsafe {
            Self([_mm256_slli_epi64::<32>(low), low, _mm256_slli_epi64::<32>(high), high])
        };
        // The mantissa with its leading one at the top, shifted down as the exponent says.
        let mantissa = ((bits >> 32 << 41) >> 1) ^ Self::splat(i64::MIN);
        let shift = Self::splat(127 + 63) - (bits >> 55);
        each!(mantissa, shift => _mm256_srlv_epi64(mantissa, shift))
    }

    #[inline(always)]
    fn unpack(Pack { base, width, bits }: Pack<'_>, mask: Mask) -> Self {
        if width == 0 {
            return Self::splat(base) & Self::of_mask(mask);
        }
        let Some(&places) =
            PLACES.0.get(width as usize).filter(|_| base < 1 << 31 && bits.len() >= 64)
        else {
            return Self::load(&unpack_slowly(base, width, bits, mask), mask);
        };
        let [bytes, shifts, ones, _] = unsafe { transmute::<[[u32; 8]; 4], [__m256i; 4]>(places) };
        let mut all = [bytes; 2];
        for (eight, first) in all.iter_mut().zip([0, width]) {
            // SAFETY: the last of the loads ends within 16 bytes and one and a half widths.
            *eight = unsafe {
                let first = bits.as_ptr().add(first as usize);
                let both = _mm256_loadu2_m128i(first.add(width as usize / 2).cast(), first.cast());
                let words = _mm256_and_si256(
                    _mm256_srlv_epi32(_mm256_shuffle_epi8(both, bytes), shifts),
                    ones,
                );
                _mm256_add_epi32(words, _mm256_set1_epi32(base as i32))
            };
        }
        Self::spread(all, mask)
    }

    #[inline(always)]
    fn expand(values: &[u32], mask: Mask) -> Self {
        let words = values.first_chunk().copied().unwrap_or_else(|| {
            let mut words = [0; LANES];
            words[..values.len()].copy_from_slice(values);
            words
        });
        Self::spread(unsafe { transmute::<[u32; LANES], [__m256i; 2]>(words) }, mask)
    }

    #[inline(always)]
    fn compress(self, to: &mut [i64], mask: Mask) {
        Portable(self.lanes()).compress(to, mask);
    }

    #[inline(always)]
    fn gather(table: &[i64], indices: &[u32], mask: Mask) -> Self {
        /// A bit for each index that is so many steps past the first.
        #[inline(always)]
        fn are_at(indices: [u32; LANES], steps: [u32; LANES]) -> u32 {
            unsafe {
                let first = _mm256_set1_epi32(indices[0] as i32);
                let [indices, steps]: [[__m256i; 2]; 2] = transmute([indices, steps]);
                let low = _mm256_cmpeq_epi32(indices[0], _mm256_add_epi32(steps[0], first));
                let high = _mm256_cmpeq_epi32(indices[1], _mm256_add_epi32(steps[1], first));
                let low = _mm256_movemask_ps(_mm256_castsi256_ps(low));
                (_mm256_movemask_ps(_mm256_castsi256_ps(high)) << 8 | low) as u32
            }
        }
        if let Some(&all) = indices.first_chunk() {
            let first = all[0] as usize;
            if are_at(all, [0; LANES]).trailing_ones() >= mask.count_ones() {
                return Self::splat(table[first.min(table.len() - 1)]);
            }
            let in_a_row = are_at(all, [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15]);
            if in_a_row as Mask & mask == Mask::MAX
                && let Some(&near) = table.get(first..).and_then(<[i64]>::first_chunk)
            {
                return Self::load(&Lanes(near), mask);
            }
        }
        Self::expand(indices, mask).look_up(table, mask)
    }

    #[inline(always)]
    fn look_up(self, table: &[i64], _: Mask) -> Self {
        let last = table.len().checked_sub(1).expect("a table is not empty");
        let (index, last) = (self, Self::splat(i64::from(last as u32)));
        // SAFETY: no index is past the last.
        each!(index, last => _mm256_i64gather_epi64::<8>(table.as_ptr(), _mm256_min_epu32(index, last)))
    }
}

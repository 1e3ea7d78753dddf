//! A vector in two AVX-512 registers.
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
use super::{Lanes, Vector, Vectorised, operators};

#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
#[target_feature(enable = "avx512f,avx512dq,avx512bw,avx512vl,avx512vbmi")]
#[inline(never)]
fn call<T>(work: impl FnOnce() -> T) -> T {
    work()
}

/// # Safety
/// The processor must have the features that [`call`] enables.
pub(super) unsafe fn run<W: Vectorised>(work: W) -> W::Output {
    Avx512::apart(
        #[inline(always)]
        || work.run::<Avx512>(),
    )
}

#[derive(Clone, Copy)]
struct Avx512(__m512i, __m512i);

/// The same expression for both halves, with each name standing for its half.
macro_rules! halves {
    ($($name:ident),* => $half:expr) => {
        unsafe { ({ $(let $name = $name.0;)* $half }, { $(let $name = $name.1;)* $half }) }
    };
}

macro_rules! each {
    ($($name:ident),* => $half:expr) => {{
        let (low, high) = halves!($($name),* => $half);
        Avx512(low, high)
    }};
}

#[inline(always)]
fn split(mask: Mask) -> (u8, u8) {
    (mask as u8, (mask >> 8) as u8)
}

/// A bit for each of the first `count` places, up to 64.
#[inline(always)]
fn first(count: usize) -> u64 {
    unsafe { _bzhi_u64(u64::MAX, count.min(64) as u32) }
}

/// For each width: the four bytes that hold each value, how far into them it begins, and its bits.
#[repr(align(64))]
struct Places([[[u32; LANES]; 4]; NARROW_BITS as usize + 1]);

const PLACES: &Places = &{
    let (mut places, mut at) = ([[[0; LANES]; 4]; NARROW_BITS as usize + 1], 0);
    while at < places.len() * LANES {
        let (width, lane) = (at / LANES, at % LANES);
        let bit = (width * lane) as u32;
        places[width][0][lane] = bit / 8 * 0x0101_0101 + 0x0302_0100;
        places[width][1][lane] = bit % 8;
        places[width][2][lane] = (1 << width) - 1;
        at += 1;
    }
    Places(places)
};

/// The first 64 bytes of some integers, with zeros past their end.
#[inline(always)]
fn head<T: Into<u32>>(values: &[T]) -> __m512i {
    // SAFETY: both read only bytes that the slice has.
    if size_of_val(values) >= 64 {
        return unsafe { _mm512_loadu_si512(values.as_ptr().cast()) };
    }
    std::hint::cold_path();
    unsafe { _mm512_maskz_loadu_epi8(first(size_of_val(values)), values.as_ptr().cast()) }
}

impl Avx512 {
    #[inline(always)]
    fn widen(words: __m512i) -> Self {
        let words =
            unsafe { (_mm512_castsi512_si256(words), _mm512_extracti64x4_epi64::<1>(words)) };
        each!(words => _mm512_cvtepu32_epi64(words))
    }

    #[inline(always)]
    fn lanes(self) -> [i64; LANES] {
        unsafe { transmute::<[__m512i; 2], _>([self.0, self.1]) }
    }
}

operators!(Avx512:
    Add add(a, b: Self) { each!(a, b => _mm512_add_epi64(a, b)) }
    Sub sub(a, b: Self) { each!(a, b => _mm512_sub_epi64(a, b)) }
    Mul mul(a, b: Self) { each!(a, b => _mm512_mullo_epi64(a, b)) }
    BitAnd bitand(a, b: Self) { each!(a, b => _mm512_and_si512(a, b)) }
    BitXor bitxor(a, b: Self) { each!(a, b => _mm512_xor_si512(a, b)) }
    Shl shl(a, bits: u32) { each!(a => _mm512_sllv_epi64(a, _mm512_set1_epi64(bits.into()))) }
    Shr shr(a, bits: u32) { each!(a => _mm512_srlv_epi64(a, _mm512_set1_epi64(bits.into()))) }
);

impl Vector for Avx512 {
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
        each!(a, b => _mm512_mul_epu32(a, b))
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
    fn sum(self, mask: Mask) -> i64 {
        let own = Self::splat(0).with(self, mask);
        unsafe { _mm512_reduce_add_epi64(_mm512_add_epi64(own.0, own.1)) }
    }

    #[inline(always)]
    fn greatest(self, mask: Mask) -> i64 {
        let own = Self::splat(i64::MIN).with(self, mask);
        unsafe { _mm512_reduce_max_epi64(_mm512_max_epi64(own.0, own.1)) }
    }

    #[inline(always)]
    fn map_words(self, map: impl Fn(u32) -> f32) -> Self {
        let words: [u32; LANES] = unsafe {
            let even = _mm512_set_epi32(30, 28, 26, 24, 22, 20, 18, 16, 14, 12, 10, 8, 6, 4, 2, 0);
            transmute(_mm512_permutex2var_epi32(self.0, even, self.1))
        };
        let mut mapped = [0.; LANES];
        for (mapped, word) in mapped.iter_mut().zip(words) {
            *mapped = map(word);
        }
        let [low, high] = unsafe { transmute::<[f32; LANES], [__m256; 2]>(mapped) };
        let mapped = (low, high);
        each!(mapped => _mm512_cvttps_epi64(mapped))
    }

    #[inline(always)]
    fn unpack(pack: Pack<'_>, mask: Mask) -> Self {
        let Pack { base, width, bits } = pack;
        let Some(&places) = PLACES.0.get(width as usize).filter(|_| base < 1 << 31) else {
            return Self::load(&unpack_slowly(base, width, bits, mask), mask);
        };
        Self::widen(unsafe {
            let [bytes, shifts, ones, _] = transmute::<[[u32; LANES]; 4], [__m512i; 4]>(places);
            let words = _mm512_srlv_epi32(_mm512_permutexvar_epi8(bytes, head(bits)), shifts);
            let words =
                _mm512_add_epi32(_mm512_and_si512(words, ones), _mm512_set1_epi32(base as i32));
            _mm512_maskz_expand_epi32(mask, words)
        })
    }

    #[inline(always)]
    fn expand(values: &[u32], mask: Mask) -> Self {
        Self::widen(unsafe { _mm512_maskz_expand_epi32(mask, head(values)) })
    }

    #[inline(always)]
    fn compress(self, to: &mut [i64], mask: Mask) {
        if mask == Mask::MAX {
            return to[..LANES].copy_from_slice(&self.lanes());
        }
        let (a, mask) = (self, split(mask));
        let (low, rest) = to.split_at_mut(mask.0.count_ones() as usize);
        let to = (low, &mut rest[..mask.1.count_ones() as usize]);
        // SAFETY: it writes as many values as each slice holds.
        halves!(a, mask, to => {
            let packed = _mm512_maskz_compress_epi64(mask, a);
            _mm512_mask_storeu_epi64(to.as_mut_ptr(), first(to.len()) as u8, packed);
        });
    }

    #[inline(always)]
    fn add_to(self, table: &mut [i64], values: Self, _: Mask) {
        let last = Self::splat(table.len().checked_sub(1).expect("a table is not empty") as i64);
        let index = self;
        let index = each!(index, last => _mm512_min_epu64(index, last));
        // All lanes cost less than a loop whose length cannot be foreseen.
        let [indices, values] = std::hint::black_box([index.lanes(), values.lanes()]);
        for (index, value) in indices.into_iter().zip(values) {
            // SAFETY: no index is past the last.
            let entry = unsafe { table.get_unchecked_mut(index as usize) };
            *entry = entry.wrapping_add(value);
        }
    }

    #[inline(always)]
    fn gather(table: &[i64], indices: &[u32], mask: Mask) -> Self {
        let (index, first) = (Self::expand(indices, mask), indices[0] as usize);
        let first = if table.len() == LANES { 0 } else { first };
        let offset = index - Self::splat(first as i64);
        let limit = Self::splat(LANES as i64);
        let (low, high) = halves!(offset, limit => _mm512_cmpge_epu64_mask(offset, limit));
        match table.get(first..).and_then(<[i64]>::first_chunk) {
            Some(&near) if mask & unsafe { _mm512_kunpackb(high.into(), low.into()) } == 0 => {
                let Self(low, high) = Self::load(&Lanes(near), 0);
                each!(offset => _mm512_permutex2var_epi64(low, offset, high))
            }
            _ => index.look_up(table, mask),
        }
    }

    #[inline(always)]
    fn look_up(self, table: &[i64], mask: Mask) -> Self {
        let last = Self::splat(table.len().checked_sub(1).expect("a table is not empty") as i64);
        let (index, mask) = (self, split(mask));
        let index = each!(index, last => _mm512_min_epu64(index, last));
        // SAFETY: no index is past the last.
        each!(index, mask => {
            _mm512_mask_i64gather_epi64::<8>(_mm512_setzero_si512(), mask, index, table.as_ptr())
        })
    }
}

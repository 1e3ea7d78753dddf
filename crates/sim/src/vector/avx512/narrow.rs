//! Lanes of 32 bits, in one register.

use std::arch::x86_64::*;
use std::mem::transmute;

use ripplecast_tile::packed::{SHORT_BITS, Short};
use ripplecast_tile::program::{LANES, Mask};

use crate::vector::{self, Lanes, Vector, operators, plain};

/// A pack no wider is looked up in two registers.
const NEAR_BITS: u32 = 5;

#[derive(Clone, Copy)]
pub(super) struct Narrow(pub __m512i);

/// For each width: the four bytes that hold each value, how far into them it begins, and its bits.
const PLACES: &[[Lanes<i32>; 3]; SHORT_BITS as usize + 1] = &{
    let (mut places, mut at) = ([[Lanes([0; LANES]); 3]; SHORT_BITS as usize + 1], 0);
    while at < places.len() * LANES {
        let (width, lane) = (at / LANES, at % LANES);
        let bit = (width * lane) as i32;
        places[width][0].0[lane] = bit / 8 * 0x0101_0101 + 0x0302_0100;
        places[width][1].0[lane] = bit % 8;
        places[width][2].0[lane] = ((1i64 << width) - 1) as i32;
        at += 1;
    }
    places
};

impl Narrow {
    /// The 64-bit products of the even lanes, and of the odd ones.
    #[inline(always)]
    fn products(self, other: Self) -> [__m512i; 2] {
        unsafe {
            let odd = [_mm512_srli_epi64::<32>(self.0), _mm512_srli_epi64::<32>(other.0)];
            [_mm512_mul_epu32(self.0, other.0), _mm512_mul_epu32(odd[0], odd[1])]
        }
    }

    /// The one of two vectors' lanes that the low five bits of each name.
    #[inline(always)]
    fn pick(self, from: &[[i32; LANES]]) -> Self {
        let [low, high] = [Self::load(&Lanes(from[0]), 0), Self::load(&Lanes(from[1]), 0)];
        Self(unsafe { _mm512_permutex2var_epi32(low.0, self.0, high.0) })
    }

    #[inline(always)]
    fn has(self, bit: i64) -> Mask {
        unsafe { _mm512_test_epi32_mask(self.0, Self::splat(bit).0) }
    }
}

operators!(Narrow:
    Add add(a, b: Self) { Self(unsafe { _mm512_add_epi32(a.0, b.0) }) }
    Sub sub(a, b: Self) { Self(unsafe { _mm512_sub_epi32(a.0, b.0) }) }
    Mul mul(a, b: Self) { Self(unsafe { _mm512_mullo_epi32(a.0, b.0) }) }
    BitAnd bitand(a, b: Self) { Self(unsafe { _mm512_and_si512(a.0, b.0) }) }
    BitXor bitxor(a, b: Self) { Self(unsafe { _mm512_xor_si512(a.0, b.0) }) }
    Shl shl(a, bits: u32) { Self(unsafe { _mm512_sllv_epi32(a.0, Self::splat(bits.into()).0) }) }
    Shr shr(a, bits: u32) { Self(unsafe { _mm512_srlv_epi32(a.0, Self::splat(bits.into()).0) }) }
);

impl Vector for Narrow {
    type Word = i32;
    type Narrow = Self;

    #[inline(always)]
    fn splat(value: i64) -> Self {
        Self(unsafe { _mm512_set1_epi32(value as i32) })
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
    fn max(self, other: Self) -> Self {
        Self(unsafe { _mm512_max_epi32(self.0, other.0) })
    }

    #[inline(always)]
    fn min(self, other: Self) -> Self {
        Self(unsafe { _mm512_min_epi32(self.0, other.0) })
    }

    #[inline(always)]
    fn less(self, other: Self, mask: Mask) -> Mask {
        unsafe { _mm512_mask_cmplt_epi32_mask(mask, self.0, other.0) }
    }

    #[inline(always)]
    fn equal(self, other: Self, mask: Mask) -> Mask {
        unsafe { _mm512_mask_cmpeq_epi32_mask(mask, self.0, other.0) }
    }

    #[inline(always)]
    fn with(self, other: Self, mask: Mask) -> Self {
        Self(unsafe { _mm512_mask_blend_epi32(mask, self.0, other.0) })
    }

    #[inline(always)]
    fn mul_fixed(self, factor: i64, fraction: Self) -> (Self, Self) {
        let [even, odd] = self.products(Self::splat(factor));
        unsafe {
            let even = _mm512_add_epi64(even, fraction.only(0x5555).0);
            let odd = _mm512_add_epi64(odd, _mm512_srli_epi64::<32>(fraction.0));
            (
                self * Self::splat(factor >> 32)
                    + Self(_mm512_srli_epi64::<32>(even)).with(Self(odd), 0xaaaa),
                Self(even).with(Self(_mm512_slli_epi64::<32>(odd)), 0xaaaa),
            )
        }
    }

    #[inline(always)]
    fn add_weighted(self, weights: Self, sums: &mut Lanes) {
        let [even, odd] = self.products(weights);
        let more: [i64; 8] = unsafe { transmute(_mm512_add_epi64(even, odd)) };
        (0..8).for_each(|at| sums.0[at] = sums.0[at].wrapping_add(more[at]));
    }

    #[inline(always)]
    fn sum(self) -> i64 {
        unsafe {
            let even = _mm512_srai_epi64::<32>(_mm512_slli_epi64::<32>(self.0));
            _mm512_reduce_add_epi64(_mm512_add_epi64(even, _mm512_srai_epi64::<32>(self.0)))
        }
    }

    #[inline(always)]
    fn greatest(self, mask: Mask) -> i64 {
        unsafe { _mm512_mask_reduce_max_epi32(mask, self.0) }.into()
    }

    #[inline(always)]
    fn unpack(Short { base, width, bits }: Short<'_>, mask: Mask) -> Self {
        let [bytes, shifts, ones] = &PLACES[width as usize];
        let [bytes, shifts] = [Self::load(bytes, mask).0, Self::load(shifts, mask).0];
        unsafe {
            // SAFETY: a short pack has over 64 bytes.
            let words = _mm512_permutexvar_epi8(bytes, _mm512_loadu_si512(bits.as_ptr().cast()));
            let offsets = Self(_mm512_srlv_epi32(words, shifts)) & Self::load(ones, mask);
            Self(_mm512_maskz_expand_epi32(mask, (offsets + Self::splat(base.into())).0))
        }
    }

    #[inline(always)]
    fn compress(self, to: &mut [i32], mask: Mask) {
        match to.first_chunk_mut() {
            Some(to) => *to = Self(unsafe { _mm512_maskz_compress_epi32(mask, self.0) }).lanes().0,
            None => plain::compress_last(self.lanes(), to, mask),
        }
    }

    #[inline(always)]
    fn look_up_near(table: &[i32], (pack, index): (Short<'_>, Self), mask: Mask) -> Self {
        let near = table.get(pack.base as usize..).unwrap_or_default().as_chunks().0;
        let offset = index - Self::splat(pack.base.into());
        match near.first_chunk::<8>() {
            _ if pack.width <= NEAR_BITS && near.len() >= 2 => offset.pick(near),
            Some(near) if pack.width <= 7 => {
                let low = offset.pick(near).with(offset.pick(&near[2..]), offset.has(32));
                let high = offset.pick(&near[4..]).with(offset.pick(&near[6..]), offset.has(32));
                low.with(high, offset.has(64))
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
        Self(unsafe { _mm512_cvttps_epi32(_mm512_castsi512_ps(Self::load(&words, 0).0)) })
    }
}

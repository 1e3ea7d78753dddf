//! Writes [packs](crate::packed) of values that have 32 bits, as nearly all do, many at a time.
//!
//! The vector kernel gives the same bytes as [`packed::push`], in a third of the instructions.

use crate::packed;
use crate::program::LANES;

/// At most so many packs are written at a time.
pub(crate) const BATCH: usize = 64;
/// The values of some packs one after the other, with room to read whole lanes at any of them.
pub(crate) type Batch = [u32; (BATCH + 1) * LANES];

/// Appends a pack for each of `counts`, which are from 1 to [`LANES`].
#[allow(unsafe_code)]
pub(crate) fn push_batch(values: &Batch, counts: &[u8], out: &mut Vec<u8>) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::is_x86_feature_detected as has;
        if has!("avx2") && has!("bmi2") && has!("lzcnt") {
            // SAFETY: the processor has every feature that the function enables.
            return unsafe { avx2::push_batch(values, counts, out) };
        }
    }
    push_singly(values, counts, out);
}

fn push_singly(values: &Batch, counts: &[u8], out: &mut Vec<u8>) {
    let mut values = values.iter().copied().map(i64::from);
    for &count in counts {
        let mut own = [0; LANES];
        own[..count.into()].iter_mut().zip(&mut values).for_each(|(own, value)| *own = value);
        packed::push(&own[..count.into()], out);
    }
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use super::{Batch, LANES, packed};

    /// The most that writing a pack touches.
    const REACH: usize = 16 + 4 * LANES;

    #[target_feature(enable = "avx2,bmi2,lzcnt")]
    pub fn push_batch(values: &Batch, counts: &[u8], out: &mut Vec<u8>) {
        let (mut end, mut at) = (out.len(), 0);
        let all: usize = counts.iter().map(|&count| usize::from(count)).sum();
        out.resize(end + 5 * counts.len() + 4 * all + REACH, 0);
        let bytes = out.as_mut_slice();
        for &count in counts {
            let lanes = values[at..].first_chunk().expect("a batch has room");
            let bytes = bytes[end..].first_chunk_mut().expect("there is room for all");
            end += if count == 1 { put_one(lanes[0], bytes) } else { put(lanes, count, bytes) };
            at += usize::from(count);
        }
        out.truncate(end);
    }

    #[inline(always)]
    fn put_one(value: u32, bytes: &mut [u8; REACH]) -> usize {
        // With a base or without, the value follows the first byte.
        let ((head, head_bytes), _, width) = packed::head_of(value.into(), value.into(), 1);
        bytes[..8].copy_from_slice(&(head | u64::from(value) << 8).to_le_bytes());
        head_bytes + width.div_ceil(8) as usize
    }

    /// Gives the pack's size.
    #[inline]
    #[target_feature(enable = "avx2,bmi2,lzcnt")]
    fn put(lanes: &[u32; LANES], count: u8, bytes: &mut [u8; REACH]) -> usize {
        let load = |at: usize| {
            let lane = |by: usize| lanes[at + by] as i32;
            _mm256_setr_epi32(
                lane(0),
                lane(1),
                lane(2),
                lane(3),
                lane(4),
                lane(5),
                lane(6),
                lane(7),
            )
        };
        let (all, first) = (_mm256_set1_epi32(count.into()), _mm256_set1_epi32(lanes[0] as i32));
        let used_low = _mm256_cmpgt_epi32(all, _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
        let used_high = _mm256_cmpgt_epi32(all, _mm256_setr_epi32(8, 9, 10, 11, 12, 13, 14, 15));
        let low = _mm256_blendv_epi8(first, load(0), used_low);
        let high = _mm256_blendv_epi8(first, load(8), used_high);
        // Most packs of waits and of edges have one value in all lanes.
        let unlike = _mm256_or_si256(_mm256_xor_si256(low, first), _mm256_xor_si256(high, first));
        if _mm256_testz_si256(unlike, unlike) == 1 && lanes[0] < 256 {
            let has_base = u8::from(lanes[0] > 0);
            bytes[..2].copy_from_slice(&[has_base, lanes[0] as u8]);
            return 1 + usize::from(has_base);
        }

        // The least is found in one half of a vector, and the complement of the greatest in the other.
        let least = _mm256_min_epu32(low, high);
        let most = _mm256_xor_si256(_mm256_max_epu32(low, high), _mm256_set1_epi32(-1));
        let both = _mm256_min_epu32(
            _mm256_blend_epi32::<0xf0>(least, most),
            _mm256_permute2x128_si256::<0x21>(least, most),
        );
        let both = _mm256_min_epu32(both, _mm256_shuffle_epi32::<0x4e>(both));
        let both = _mm256_min_epu32(both, _mm256_shuffle_epi32::<0xb1>(both));
        let (least, most) =
            (_mm256_cvtsi256_si32(both) as u32, !_mm256_extract_epi32::<4>(both) as u32);
        let ((head, head_bytes), base, width) =
            packed::head_of(least.into(), most.into(), count.into());
        bytes[..8].copy_from_slice(&head.to_le_bytes());

        let width = width.min(packed::SHORT_BITS) as usize;
        let (base, shift) = (_mm256_set1_epi32(base as i32), _mm_cvtsi32_si128(width as i32));
        let mut put_eight = |at: usize, values, used| {
            let above = _mm256_and_si256(_mm256_sub_epi32(values, base), used);
            let even = _mm256_blend_epi32::<0xaa>(above, _mm256_setzero_si256());
            let pairs =
                _mm256_or_si256(even, _mm256_sll_epi64(_mm256_srli_epi64::<32>(above), shift));
            let pairs = [
                _mm256_extract_epi64::<0>(pairs) as u64,
                _mm256_extract_epi64::<1>(pairs) as u64,
                _mm256_extract_epi64::<2>(pairs) as u64,
                _mm256_extract_epi64::<3>(pairs) as u64,
            ];
            let bytes = bytes[head_bytes % 8 + at..].first_chunk_mut().expect("it is within reach");
            put_pairs(pairs, width, bytes);
        };
        put_eight(0, low, used_low);
        if count > 8 {
            put_eight(width, high, used_high);
        }
        head_bytes + (usize::from(count) * width).div_ceil(8)
    }

    /// Eight values fill whole bytes. Two have at most 56 bits, or else fill whole bytes too.
    #[inline(always)]
    fn put_pairs(pairs: [u64; 4], width: usize, bytes: &mut [u8; 40]) {
        let mut put =
            |at: usize, word: u64| bytes[at % 32..][..8].copy_from_slice(&word.to_le_bytes());
        if width <= 14 {
            let (low, high) =
                (pairs[0] | pairs[1] << (2 * width), pairs[2] | pairs[3] << (2 * width));
            put(0, low);
            return put(width / 2, high << (4 * (width % 2)) | low >> (8 * (width / 2)));
        }
        let (mut word, mut before) = (0, 0);
        for (index, pair) in pairs.into_iter().enumerate() {
            let at = index * width / 4;
            word = word >> 1 >> ((8 * (at - before)).wrapping_sub(1) % 64)
                | pair << (index * width * 2 % 8);
            put(at, word);
            before = at;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_writes_what_single_packs_do() {
        let counts = Vec::from_iter((1..=LANES as u8).cycle().take(BATCH));
        for (bits, base) in
            (0..=32).flat_map(|bits| [0, 200, 70_000, 1 << 31].map(|base| (bits, base)))
        {
            let spread = |at: usize| {
                (at as u64 + 1).wrapping_mul(0x5851_f42d_4c95_7f2d) >> 32 >> (32 - bits)
            };
            let values = std::array::from_fn(|at| (spread(at) as u32).saturating_add(base));
            let (mut together, mut singly) = (vec![7], vec![7]);
            push_batch(&values, &counts, &mut together);
            push_singly(&values, &counts, &mut singly);
            assert_eq!(together, singly, "{bits} bits above {base}");
        }
    }
}

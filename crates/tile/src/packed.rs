//! Up to [`LANES`] integers that are not negative, packed so that one vector unpacks them.
//!
//! A pack is a byte with its width and the size of its base, the base, and then each value less the
//! base in that many bits. A stream of packs ends with [`PADDING`], so any pack can be read in vectors.

use std::hint::cold_path;

use crate::packer::{BATCH, push_batch};
use crate::program::{LANES, Mask};

pub const PADDING: [u8; SHORT_REACH] = [0; SHORT_REACH];
/// A value of up to this many bits lies within one unaligned word. Wider ones take a word each.
const MAX_PACKED_BITS: u32 = 56;
pub const SHORT_BITS: u32 = 32;
/// The bytes that a [`Short`] pack needs to have before the stream's end.
const SHORT_REACH: usize = 5 + 72;
const MAX_PACK_BYTES: usize = 16 + 8 * LANES;

/// Appends one pack.
#[inline]
pub fn push(values: &[i64], out: &mut Vec<u8>) {
    let bounds = |(least, most): (i64, i64), &value: &i64| (least.min(value), most.max(value));
    let (least, most) = values.iter().fold((i64::MAX, 0), bounds);
    assert!(least >= 0 && values.len() <= LANES, "a pack cannot hold {values:?}");
    let ((head, head_bytes), base, width) = head_of(least.min(most), most, values.len());
    write((head, head_bytes), values.iter().map(|value| (value - base) as u64), width, out);
}

#[inline(always)]
pub(crate) fn are_short(values: &[i64]) -> bool {
    values.iter().fold(0, |any, value| any | value) >> SHORT_BITS == 0
}

/// A pack's head with its size, its base and its width.
#[inline(always)]
pub(crate) fn head_of(least: i64, most: i64, count: usize) -> ((u64, usize), i64, u32) {
    // By the bytes that the least needs, four bits each: the code of the base's size, and that size.
    let nibble = |all: u64| (all >> (4 * bits(least).div_ceil(8)) & 15) as usize;
    let (size, base_bytes) = (nibble(0x3_3210), nibble(0x4_4210));
    let saved_bits = (bits(most) - bits(most - least)) as usize * count;
    let pays = (size > 0) & (saved_bits + 8 > 8 * base_bytes);
    let keep = usize::from(pays).wrapping_neg();
    let (size, base_bytes, base) = (size & keep, base_bytes & keep, least & keep as i64);
    let width = width_for(most - base);
    let head = u64::from(width.min(MAX_PACKED_BITS + 1)) << 2 | size as u64 | (base as u64) << 8;
    ((head, 1 + base_bytes), base, width)
}

#[inline(always)]
fn bits(value: i64) -> u32 {
    i64::BITS - value.leading_zeros()
}

/// The width of values up to this one.
#[inline(always)]
pub(crate) fn width_for(most: i64) -> u32 {
    match bits(most) {
        // Each value of a short pack must lie within four bytes.
        bits @ 27..=SHORT_BITS => bits.next_multiple_of(4),
        bits => width_of(bits),
    }
}

/// Appends the first bytes of a head, and then up to [`LANES`] values in so many bits each.
#[inline(always)]
pub(crate) fn write(
    (head, head_bytes): (u64, usize),
    values: impl Iterator<Item = u64>,
    width: u32,
    out: &mut Vec<u8>,
) {
    let first = out.len();
    out.extend_from_slice(&[0; MAX_PACK_BYTES]);
    let bytes: &mut [u8; MAX_PACK_BYTES] = out.last_chunk_mut().expect("they were just added");
    bytes[..8].copy_from_slice(&head.to_le_bytes());
    let (mut at, mut word, mut filled) = (head_bytes, 0, 0);
    for value in values.take(if width == 0 { 0 } else { LANES }) {
        (word, filled) = (word | value << filled, filled + width as usize);
        bytes[at..at + 8].copy_from_slice(&word.to_le_bytes());
        (at, word, filled) = (at + filled / 8, word.unbounded_shr(filled as u32 & !7), filled % 8);
    }
    out.truncate(first + at + usize::from(filled > 0));
}

/// Any number of values, in as many packs as they need.
pub fn push_all(values: &[i64], out: &mut Vec<u8>) {
    for values in values.chunks(BATCH * LANES) {
        if values.len() <= LANES || !are_short(values) {
            values.chunks(LANES).for_each(|values| push(values, out));
            continue;
        }
        let (mut short, mut counts) = ([0; _], [LANES as u8; BATCH]);
        short.iter_mut().zip(values).for_each(|(short, &value)| *short = value as u32);
        let packs = values.len().div_ceil(LANES);
        counts[packs - 1] = (values.len() - (packs - 1) * LANES) as u8;
        push_batch(&short, &counts[..packs], out);
    }
}

#[inline(always)]
fn width_of(code: u32) -> u32 {
    if code > MAX_PACKED_BITS { 64 } else { code }
}

#[derive(Clone, Copy, Debug)]
pub struct Pack<'a> {
    pub base: i64,
    pub width: u32,
    /// From the first value's bits to the end of the stream.
    pub bits: &'a [u8],
}

impl<'a> Pack<'a> {
    /// Takes the next pack off a stream. Past the stream's end it gives zeros and leaves it empty,
    /// so a reader need only check that it ends at the padding.
    #[inline(always)]
    pub fn take(stream: &mut &'a [u8], count: u32) -> Self {
        // Each pack's place follows from the one before, so all that is rare stays off that path.
        let Some(&head) = stream.first_chunk() else {
            cold_path();
            *stream = &[];
            return Self { base: 0, width: 0, bits: &[] };
        };
        let head = u64::from_le_bytes(head);
        let (base_bytes, mut width) = ((1 << (head & 3)) >> 1, u32::from(head as u8 >> 2));
        if width > MAX_PACKED_BITS {
            cold_path();
            width = width_of(std::hint::black_box(width));
        }
        let bits = &stream[1 + base_bytes..];
        match bits.get((count * width + 7) as usize / 8..) {
            Some(rest) => *stream = rest,
            None => {
                cold_path();
                *stream = std::hint::black_box(&[]);
            }
        }
        Self { base: ((head >> 8) & ((1 << (8 * base_bytes)) - 1)) as i64, width, bits }
    }

    #[inline(always)]
    pub fn get(&self, index: u32) -> i64 {
        let bit = index * self.width;
        let word = self.bits.get(bit as usize / 8..).and_then(<[u8]>::first_chunk);
        let word = word.map_or(0, |&word| u64::from_le_bytes(word)) >> (bit % 8);
        let mask = u64::MAX.checked_shr(64 - self.width).unwrap_or(0) & i64::MAX as u64;
        self.base.wrapping_add((word & mask) as i64)
    }
}

/// A pack of up to [`SHORT_BITS`] a value, which can be read with no further check. Nearly all are.
#[derive(Clone, Copy, Debug)]
pub struct Short<'a> {
    pub base: u32,
    pub width: u32,
    pub bits: &'a [u8; 72],
}

impl<'a> Short<'a> {
    pub const ZEROS: Self = Self { base: 0, width: 0, bits: &[0; 72] };

    /// Leaves the stream alone if its next pack is not short, or it has no more.
    #[inline(always)]
    pub fn take(stream: &mut &'a [u8], mask: Mask) -> Option<Self> {
        let all: &[u8; SHORT_REACH] = stream.first_chunk()?;
        let head = u64::from_le_bytes(*all.first_chunk()?);
        let (base_bytes, width) = ((1 << (head & 3)) >> 1, u32::from(head as u8 >> 2));
        if width > SHORT_BITS {
            cold_path();
            return None;
        }
        let bits = all[1 + base_bytes..].first_chunk()?;
        *stream = &stream[1 + base_bytes + (mask.count_ones() * width + 7) as usize / 8..];
        Some(Self { base: ((head >> 8) & ((1 << (8 * base_bytes)) - 1)) as u32, width, bits })
    }

    /// The value for one of the lanes of its mask, modulo 2^32.
    #[inline(always)]
    pub fn of_lane(&self, mask: Mask, lane: u32) -> u32 {
        self.base.wrapping_add(self.offset((mask & !(Mask::MAX << lane)).count_ones()))
    }

    /// Without the base.
    #[inline(always)]
    pub fn offset(&self, index: u32) -> u32 {
        let bit = index % LANES as u32 * self.width.min(SHORT_BITS);
        let word = self.bits[bit as usize / 8..].first_chunk().copied().unwrap_or_default();
        (u64::from_le_bytes(word) >> (bit % 8) & ((1 << self.width) - 1)) as u32
    }
}

/// Takes what [`push_all`] wrote.
pub fn take_all(stream: &mut &[u8], count: usize) -> Vec<i64> {
    let mut values = Vec::with_capacity(count.min(stream.len() * LANES));
    while values.len() < count && !stream.is_empty() {
        let own = (count - values.len()).min(LANES) as u32;
        let pack = Pack::take(stream, own);
        values.extend((0..own).map(|index| pack.get(index)));
    }
    values
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_of_every_width_come_back() {
        for bits in 0..63 {
            for (base, count) in [(0, 1), (3, 5), (300, 16), (1 << 31, 17), (1 << 40, 40)] {
                let spread = |index: i64| index.wrapping_mul(0x5851_f42d_4c95_7f2d) as u64 >> 1;
                let values: Vec<_> =
                    (1..=count).map(|index| base + (spread(index) >> (63 - bits)) as i64).collect();
                let mut bytes = Vec::new();
                push_all(&values, &mut bytes);
                bytes.extend(PADDING);
                let stream = &mut bytes.as_slice();
                assert_eq!(take_all(stream, values.len()), values);
                assert_eq!(*stream, PADDING);
            }
        }
    }
}

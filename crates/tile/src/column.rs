//! Columns of integers, and their bytes.
//!
//! Times are noise, so they are only bit-packed. Structure repeats, so it is narrowed to whole
//! bytes, where a general compressor finds the repeats.

use bitpacking::{BitPacker, BitPacker4x};
use ripplecast_trace::{Nanos, with_newer_instructions};

use crate::TileError;

const BLOCK: usize = BitPacker4x::BLOCK_LEN;

/// Durations that are not negative. Those under four seconds, which is nearly all, take four bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Durations {
    /// `u32::MAX` stands for a value in `long`.
    short: Vec<u32>,
    /// Ascending by index.
    long: Vec<(u32, i64)>,
}

impl Durations {
    pub fn with_capacity(count: usize) -> Self {
        Self { short: Vec::with_capacity(count), long: Vec::new() }
    }

    /// # Panics
    /// If the duration is negative.
    #[inline]
    pub fn push(&mut self, duration: Nanos) {
        assert!(duration.0 >= 0, "a duration of {duration} ns");
        let short = u32::try_from(duration.0).unwrap_or(u32::MAX);
        if short == u32::MAX {
            self.long.push((self.short.len() as u32, duration.0));
        }
        self.short.push(short);
    }

    /// As [`Self::push`], for many.
    #[inline(always)]
    pub fn extend_ns(&mut self, all: &[i64]) {
        if all.iter().fold(0, |any, ns| any | ns) >> 31 == 0 {
            self.short.extend(all.iter().map(|&ns| ns as u32));
        } else {
            all.iter().for_each(|&ns| self.push(Nanos(ns)));
        }
    }

    #[inline]
    pub fn get_ns(&self, index: usize) -> i64 {
        match self.short[index] {
            u32::MAX => self.long_ns(index),
            short => i64::from(short),
        }
    }

    /// # Panics
    /// If the duration is negative.
    #[inline]
    pub fn set_ns(&mut self, index: usize, ns: i64) {
        assert!(ns >= 0, "a duration of {ns} ns");
        let short = u32::try_from(ns).unwrap_or(u32::MAX);
        let was_long = std::mem::replace(&mut self.short[index], short) == u32::MAX;
        if was_long || short == u32::MAX {
            let at = self.long.partition_point(|&(at, _)| (at as usize) < index);
            let long = (short == u32::MAX).then_some((index as u32, ns));
            self.long.splice(at..at + usize::from(was_long), long);
        }
    }

    pub fn truncate(&mut self, count: usize) {
        self.short.truncate(count);
        while self.long.pop_if(|(at, _)| *at as usize >= count).is_some() {}
    }

    /// Each duration, or `u32::MAX` where only [`Durations::get_ns`] can give it.
    #[inline]
    pub(crate) fn short_ns(&self) -> &[u32] {
        &self.short
    }

    /// Whether [`Self::short_ns`] gives them all.
    pub(crate) fn is_short(&self) -> bool {
        self.long.is_empty()
    }

    pub(crate) fn to_ns(&self) -> Vec<i64> {
        let mut all: Vec<i64> = self.short.iter().map(|&ns| ns.into()).collect();
        self.long.iter().for_each(|&(at, ns)| all[at as usize] = ns);
        all
    }

    /// `None` if any is negative or over the limit.
    pub(crate) fn from_ns(all: &[i64], limit_ns: i64) -> Option<Self> {
        if all.iter().fold(0, |any, ns| any | ns) >> 31 == 0 {
            return Some(Self {
                short: all.iter().map(|&ns| ns as u32).collect(),
                long: Vec::new(),
            });
        }
        all.iter()
            .all(|ns| (0..=limit_ns).contains(ns))
            .then(|| all.iter().copied().map(Nanos).collect())
    }

    #[cold]
    fn long_ns(&self, index: usize) -> i64 {
        self.long[self.long.partition_point(|&(at, _)| (at as usize) < index)].1
    }

    pub fn len(&self) -> usize {
        self.short.len()
    }

    pub fn is_empty(&self) -> bool {
        self.short.is_empty()
    }
}

impl FromIterator<Nanos> for Durations {
    fn from_iter<I: IntoIterator<Item = Nanos>>(iter: I) -> Self {
        let mut durations = Self::default();
        iter.into_iter().for_each(|duration| durations.push(duration));
        durations
    }
}

pub fn take<'a>(bytes: &mut &'a [u8], count: usize) -> Result<&'a [u8], TileError> {
    bytes.split_off(..count).ok_or(TileError::Damaged("a column is cut short"))
}

/// Blocks of low bits, each followed by the high bits of the few values that have any.
pub fn pack(values: &[u32], out: &mut Vec<u8>) {
    let (whole, rest) = values.as_chunks::<BLOCK>();
    let mut last = [0; BLOCK];
    last[..rest.len()].copy_from_slice(rest);
    with_newer_instructions(
        #[inline(always)]
        || {
            for block in whole.iter().chain((!rest.is_empty()).then_some(&last)) {
                pack_block(block, out);
            }
        },
    );
}

#[inline(always)]
fn pack_block(block: &[u32; BLOCK], out: &mut Vec<u8>) {
    let any = block.iter().fold(0, |any, value| any | value);
    let mut width = u32::BITS - any.leading_zeros();
    let (mut least, mut wide) = (width as usize * BLOCK / 8, 0);
    // No value can have a width whose highest bit is in none of them.
    for bits in (0..width).rev().filter(|&bits| bits == 0 || any >> (bits - 1) & 1 == 1) {
        let wider = block.iter().map(|value| u32::from(value >> bits != 0)).sum::<u32>() as usize;
        if wider * 5 > least {
            break;
        }
        if bits as usize * BLOCK / 8 + wider * 5 <= least {
            (width, least, wide) = (bits, bits as usize * BLOCK / 8 + wider * 5, wider);
        }
    }
    out.extend([width as u8, wide as u8]);
    let (mask, at) = (((1u64 << width) - 1) as u32, out.len());
    out.resize(at + width as usize * BLOCK / 8, 0);
    BitPacker4x::new().compress(&block.map(|value| value & mask), &mut out[at..], width as u8);
    for (run, values) in block.as_chunks::<16>().0.iter().enumerate().take_while(|_| wide > 0) {
        let mut wider = (0..16).fold(0u32, |bits, at| bits | u32::from(values[at] > mask) << at);
        while wider != 0 {
            let at = wider.trailing_zeros() as usize % 16;
            let [a, b, c, d] = values[at].to_le_bytes();
            out.extend_from_slice(&[(16 * run + at) as u8, a, b, c, d]);
            wider &= wider - 1;
        }
    }
}

pub fn unpack(bytes: &mut &[u8], count: usize) -> Result<Vec<u32>, TileError> {
    if count.div_ceil(BLOCK) * 2 > bytes.len() {
        return Err(TileError::Damaged("a column is cut short"));
    }
    let packer = BitPacker4x::new();
    let mut values = vec![0; count.next_multiple_of(BLOCK)];
    for block in values.as_chunks_mut::<BLOCK>().0 {
        let head = take(bytes, 2)?;
        let (width, wide) = (head[0], usize::from(head[1]));
        if width > 32 {
            return Err(TileError::Damaged("a column is too wide"));
        }
        packer.decompress(take(bytes, usize::from(width) * BLOCK / 8)?, block, width);
        for &[index, a, b, c, d] in take(bytes, wide * 5)?.as_chunks().0 {
            block[usize::from(index) % BLOCK] = u32::from_le_bytes([a, b, c, d]);
        }
    }
    values.truncate(count);
    Ok(values)
}

/// A count, then each value in the fewest of 1, 2 or 4 bytes that holds them all.
pub fn narrow(values: &[u32], out: &mut Vec<u8>) {
    let width = match values.iter().fold(0, |any, value| any | value) {
        0..=0xff => 1,
        0x100..=0xffff => 2,
        _ => 4,
    };
    out.extend((values.len() as u32).to_le_bytes());
    out.push(width);
    match width {
        1 => out.extend(values.iter().map(|&value| value as u8)),
        2 => out.extend(values.iter().flat_map(|&value| (value as u16).to_le_bytes())),
        _ => out.extend(values.iter().flat_map(|value| value.to_le_bytes())),
    }
}

pub fn widen(bytes: &mut &[u8]) -> Result<Vec<u32>, TileError> {
    let head = take(bytes, 5)?;
    let count = u32::from_le_bytes([head[0], head[1], head[2], head[3]]) as usize;
    let body = take(bytes, count * usize::from(head[4]))?;
    Ok(match head[4] {
        1 => body.iter().map(|&byte| u32::from(byte)).collect(),
        2 => body.as_chunks().0.iter().map(|&pair| u32::from(u16::from_le_bytes(pair))).collect(),
        4 => body.as_chunks().0.iter().map(|&quad| u32::from_le_bytes(quad)).collect(),
        _ => return Err(TileError::Damaged("a column has no such width")),
    })
}

/// Differences, folded so that small ones of either sign are small numbers.
pub fn to_deltas(values: &[u32]) -> Vec<u32> {
    let fold = |value: u32, before: u32| {
        let delta = value.wrapping_sub(before) as i32;
        ((delta << 1) ^ (delta >> 31)) as u32
    };
    let mut deltas = Vec::with_capacity(values.len());
    deltas.extend(values.first().map(|&first| fold(first, 0)));
    deltas.extend(
        values[values.len().min(1)..]
            .iter()
            .zip(values)
            .map(|(&value, &before)| fold(value, before)),
    );
    deltas
}

pub fn from_deltas(mut values: Vec<u32>) -> Vec<u32> {
    let mut sum = 0u32;
    for value in &mut values {
        sum = sum.wrapping_add((*value >> 1) ^ (*value & 1).wrapping_neg());
        *value = sum;
    }
    values
}

//! The lengths of a slice's calls and of the gaps before them, and their bytes.
//!
//! They are stored kind by kind, so that neighbours are alike, in blocks that each have a base and a
//! width in bits. That order follows from the pattern, so a loop works it out once.

use bitpacking::{BitPacker, BitPacker1x};
use ripplecast_trace::{Op, with_newer_instructions};

use super::pattern::Kind;

const BLOCK: usize = BitPacker1x::BLOCK_LEN;
/// A block's first byte has its width, and above that how many bytes its base has, less one.
const WIDTH_BITS: u32 = 6;

/// For each call of a slice. No length is negative.
#[derive(Debug, Default)]
pub(crate) struct Lengths {
    pub took_ns: Vec<i64>,
    pub gap_ns: Vec<i64>,
}

/// The order in which a pattern's lengths are stored.
#[derive(Debug, Default)]
pub(crate) struct Order {
    took: Vec<u32>,
    /// Only the calls that have a gap.
    gap: Vec<u32>,
}

impl Order {
    /// `kind` has each call's index into `kinds`.
    pub fn of(kinds: &[Kind], kind: &[u32]) -> Self {
        let mut next = vec![0u32; kinds.len()];
        kind.iter().for_each(|&kind| next[kind as usize] += 1);
        // Compute lasts much longer than most calls, so it comes after them all.
        let (mut first, mut with_gaps) = (0, Vec::new());
        for is_compute in [false, true] {
            for (kind, next) in kinds.iter().zip(&mut next) {
                if matches!(kind.op, Op::Compute) == is_compute {
                    let own = first as usize..(first + *next) as usize;
                    (*next, first) = (first, own.end as u32);
                    with_gaps.extend(kind.has_gap.then_some(own));
                }
            }
        }
        let mut took = vec![0; kind.len()];
        for (call, &kind) in (0..).zip(kind) {
            let next = &mut next[kind as usize];
            took[*next as usize] = call;
            *next += 1;
        }
        let mut gap = Vec::new();
        with_gaps.into_iter().for_each(|own| gap.extend_from_slice(&took[own]));
        Self { took, gap }
    }

    pub fn calls(&self) -> usize {
        self.took.len()
    }

    pub fn bytes(&self) -> usize {
        4 * (self.took.len() + self.gap.len())
    }
}

impl Lengths {
    pub fn encode(&self, order: &Order, out: &mut Vec<u8>) {
        with_newer_instructions(
            #[inline(always)]
            || {
                pack(&self.took_ns, &order.took, out);
                pack(&self.gap_ns, &order.gap, out);
            },
        );
    }

    /// Becomes what `bytes` hold, unless they are damaged.
    pub fn decode_from(&mut self, order: &Order, mut bytes: &[u8]) -> Option<()> {
        self.took_ns.resize(order.calls(), 0);
        self.gap_ns.clear();
        self.gap_ns.resize(order.calls(), 0);
        unpack(&mut bytes, &order.took, &mut self.took_ns)?;
        unpack(&mut bytes, &order.gap, &mut self.gap_ns)?;
        bytes.is_empty().then_some(())
    }
}

/// Writes whether any value has high halves, the low halves, and then the high ones.
#[inline(always)]
fn pack(values: &[i64], order: &[u32], out: &mut Vec<u8>) {
    let is_long = !order.is_empty() && values.iter().fold(0, |any, value| any | value) >> 32 != 0;
    out.push(is_long.into());
    pack_halves(values, order, out, |value| value as u32);
    if is_long {
        pack_halves(values, order, out, |value| (value >> 32) as u32);
    }
}

#[inline(always)]
fn pack_halves(values: &[i64], order: &[u32], out: &mut Vec<u8>, half: impl Fn(i64) -> u32) {
    let (whole, rest) = order.as_chunks::<BLOCK>();
    let last = rest.first().map(|&first| std::array::from_fn(|at| *rest.get(at).unwrap_or(&first)));
    for (index, calls) in whole.iter().chain(&last).enumerate() {
        let mut block = [0; BLOCK];
        for at in 0..BLOCK {
            block[at] = half(values[calls[at] as usize]);
        }
        let base = block.iter().copied().fold(u32::MAX, u32::min);
        block.iter_mut().for_each(|value| *value -= base);
        let width = u32::BITS - block.iter().fold(0, |any, value| any | value).leading_zeros();
        let base_bytes = (base | 1).ilog2() as usize / 8 + 1;
        let count = if index < whole.len() { BLOCK } else { rest.len() };

        let first = out.len();
        out.extend_from_slice(&[0; 5 + 4 * BLOCK]);
        let bytes = &mut out[first..];
        bytes[0] = width as u8 | (base_bytes as u8 - 1) << WIDTH_BITS;
        bytes[1..5].copy_from_slice(&base.to_le_bytes());
        BitPacker1x::new().compress(&block, &mut bytes[1 + base_bytes..], width as u8);
        out.truncate(first + 1 + base_bytes + (count * width as usize).div_ceil(8));
    }
}

fn unpack(bytes: &mut &[u8], order: &[u32], values: &mut [i64]) -> Option<()> {
    let is_long = *bytes.split_off_first()? != 0;
    unpack_halves(bytes, order, values, |value, low| *value = low.into())?;
    if is_long {
        unpack_halves(bytes, order, values, |value, high| *value |= i64::from(high) << 32)?;
    }
    Some(())
}

#[inline(always)]
fn unpack_halves(
    bytes: &mut &[u8],
    order: &[u32],
    values: &mut [i64],
    put: impl Fn(&mut i64, u32),
) -> Option<()> {
    let mut block = [0; BLOCK];
    let mut next = |count: usize, block: &mut [u32; BLOCK]| {
        let head = *bytes.split_off_first()?;
        let width = Some(head % (1 << WIDTH_BITS)).filter(|&width| width <= 32)?;
        let base = bytes.split_off(..usize::from(head >> WIDTH_BITS) + 1)?;
        let base = base.iter().rfold(0, |base, &byte| base << 8 | u32::from(byte));
        let bits = bytes.split_off(..(count * usize::from(width)).div_ceil(8))?;
        if count == BLOCK {
            BitPacker1x::new().decompress(bits, block, width);
        } else {
            let mut padded = [0; 4 * BLOCK];
            padded[..bits.len()].copy_from_slice(bits);
            BitPacker1x::new().decompress(&padded, block, width);
        }
        block.iter_mut().for_each(|value| *value = value.wrapping_add(base));
        Some(())
    };
    let (whole, rest) = order.as_chunks::<BLOCK>();
    for calls in whole {
        next(BLOCK, &mut block)?;
        for at in 0..BLOCK {
            put(&mut values[calls[at] as usize], block[at]);
        }
    }
    if !rest.is_empty() {
        next(rest.len(), &mut block)?;
        rest.iter().zip(block).for_each(|(&call, half)| put(&mut values[call as usize], half));
    }
    Some(())
}

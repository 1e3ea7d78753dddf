//! A column of durations below 2^63, each in the exponential Golomb code of its event's shape.
//!
//! A code costs about a bit more than the entropy of a shape's usual times, and an outlier costs
//! only its own bits, where a fixed width would charge them to every value.

use serde::{Deserialize, Serialize};

use crate::DecodeError;

/// A load of 8 bytes at any bit holds at least this many bits.
const WORD_BITS: u32 = 56;
/// Zeros after the last code, so that it too is read by one load.
const PADDING_BYTES: usize = 7;
const MAX_CODE_BYTES: usize = 16;
const MAX_ORDER: u8 = 62;

/// Writes `value - least_ns + 2^order`, a number of `order + z + 1` bits, as `z` zeros, a one, and
/// the bits below its highest. Bits fill bytes from the low end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Code {
    pub least_ns: u64,
    pub order: u8,
}

/// A code for each shape, or none if there are no values.
#[inline(always)]
pub fn fit(values_ns: &[u64], shape: &[u16], shapes: usize) -> Vec<Code> {
    if values_ns.is_empty() {
        return Vec::new();
    }
    let mut least_ns = vec![u64::MAX; shapes];
    for (&value_ns, &shape) in values_ns.iter().zip(shape) {
        let least_ns = &mut least_ns[usize::from(shape)];
        // A store every time would make each value wait for the last of its shape.
        if value_ns < *least_ns {
            *least_ns = value_ns;
        }
    }
    // The count and the sum of the logarithms share a word, to save a store for each value.
    let mut sums = vec![0u64; shapes];
    for (&value_ns, &shape) in values_ns.iter().zip(shape) {
        let above_ns = value_ns - least_ns[usize::from(shape)];
        sums[usize::from(shape)] += 1 << 32 | u64::from((above_ns | 1).ilog2());
    }
    let code = |(least_ns, sum): (u64, u64)| match sum >> 32 {
        0 => Code { least_ns: 0, order: 0 },
        count => Code { least_ns, order: (u64::from(sum as u32).div_ceil(count)) as u8 },
    };
    least_ns.into_iter().zip(sums).map(code).collect()
}

#[inline(always)]
pub fn write(values_ns: &[u64], shape: &[u16], codes: &[Code]) -> Vec<u8> {
    if codes.is_empty() {
        return Vec::new();
    }
    let biased =
        |&Code { least_ns, order }: &Code| ((1u64 << order).wrapping_sub(least_ns), order.into());
    let codes = &Vec::from_iter(codes.iter().map(biased));
    let (mut bytes, mut at) = (Vec::new(), (0, 0, 0));
    // Room for the longest codes is made a piece at a time, since most take a byte or two.
    for (values_ns, shape) in values_ns.chunks(256).zip(shape.chunks(256)) {
        let (length, word, bits) = at;
        bytes.resize(length + (values_ns.len() + 1) * MAX_CODE_BYTES, 0);
        let mut out = BitWriter { bytes: &mut bytes, length, word, bits };
        write_codes(values_ns, shape, codes, &mut out);
        at = (out.length, out.word, out.bits);
    }
    bytes.truncate(at.0 + usize::from(at.2 > 0) + PADDING_BYTES);
    bytes
}

/// Each of `codes` is what to add to a value, and the order.
#[inline(always)]
fn write_codes(values_ns: &[u64], shape: &[u16], codes: &[(u64, u32)], out: &mut BitWriter) {
    // The zeros, the bits below the highest, and how many those are.
    let split = |value_ns: u64, shape: u16| {
        let (bias_ns, order) = codes[usize::from(shape)];
        let number = value_ns.wrapping_add(bias_ns);
        let low_bits = 63 ^ number.leading_zeros();
        (low_bits - order, number ^ 1 << low_bits, low_bits)
    };
    let mut done = 0;
    for (values_ns, shapes) in values_ns.as_chunks::<2>().0.iter().zip(shape.as_chunks::<2>().0) {
        let code = |(zeros, low, low_bits): (u32, u64, u32)| {
            ((low << 1 | 1) << zeros, zeros + 1 + low_bits)
        };
        let (first, first_bits) = code(split(values_ns[0], shapes[0]));
        let (second, second_bits) = code(split(values_ns[1], shapes[1]));
        if first_bits + second_bits > WORD_BITS {
            break;
        }
        out.put(second << first_bits | first, first_bits + second_bits);
        done += 2;
    }
    for (&value_ns, &shape) in values_ns[done..].iter().zip(&shape[done..]) {
        let (zeros, low, low_bits) = split(value_ns, shape);
        if zeros + low_bits < WORD_BITS {
            out.put((low << 1 | 1) << zeros, zeros + 1 + low_bits);
        } else {
            for (word, bits) in [(1 << zeros, zeros + 1), (low, low_bits)] {
                out.put(word & 0xffff_ffff, bits.min(32));
                out.put(word >> 32, bits.saturating_sub(32));
            }
        }
    }
}

struct BitWriter<'a> {
    bytes: &'a mut [u8],
    /// How many bytes are full.
    length: usize,
    /// Fewer than 8 bits that do not yet fill a byte.
    word: u64,
    bits: u32,
}

impl BitWriter<'_> {
    /// Appends at most [`WORD_BITS`] bits, with no branch on how many.
    #[inline(always)]
    fn put(&mut self, word: u64, bits: u32) {
        self.word |= word << self.bits;
        self.bits += bits;
        self.bytes[self.length..self.length + 8].copy_from_slice(&self.word.to_le_bytes());
        self.length += self.bits as usize / 8;
        self.word >>= self.bits & !7;
        self.bits &= 7;
    }
}

/// Replaces `values` with one for each of `shape`, each put through `wrap`. A value of 2^63 or more comes out negative.
#[inline(always)]
pub fn read<T: Copy>(
    bytes: &[u8],
    shape: &[impl Copy + Into<u32>],
    codes: &[Code],
    (values, wrap): (&mut Vec<T>, impl Copy + Fn(i64) -> T),
) -> Result<(), DecodeError> {
    if codes.is_empty() {
        values.clear();
    }
    values.resize(shape.len(), wrap(0));
    let is_sound = match codes {
        [] => bytes.is_empty(),
        _ if codes.iter().any(|code| code.order > MAX_ORDER || code.least_ns >> 63 != 0) => false,
        _ => read_codes(bytes, shape, codes, (values, wrap))
            .is_some_and(|bits| bits.div_ceil(8) + PADDING_BYTES == bytes.len()),
    };
    is_sound.then_some(()).ok_or(DecodeError::Damaged("its times do not parse"))
}

/// Returns how many bits were read.
#[inline(always)]
fn read_codes<T>(
    bytes: &[u8],
    shape: &[impl Copy + Into<u32>],
    codes: &[Code],
    (values, wrap): (&mut [T], impl Copy + Fn(i64) -> T),
) -> Option<usize> {
    let (mut position, mut done) = (0, 0);
    let short =
        |&Code { least_ns, order }: &Code| (least_ns.wrapping_sub(1 << order), order.into());
    let short: Vec<_> = codes.iter().map(short).collect();
    loop {
        done += read_short_codes(
            bytes,
            &mut position,
            &shape[done..],
            &short,
            (&mut values[done..], wrap),
        );
        let Some(value) = values.get_mut(done) else { return Some(position) };
        let Code { least_ns, order } = *codes.get(shape[done].into() as usize)?;
        let above_ns;
        (above_ns, position) = read_any_code(bytes, position, order)?;
        (*value, done) = (wrap((least_ns + above_ns) as i64), done + 1);
    }
}

/// Reads as far as a code is too long for a word, or too near the end. Returns how many it read.
/// Each of `codes` is what to add to a number, and the order.
#[inline(always)]
fn read_short_codes<T>(
    bytes: &[u8],
    position: &mut usize,
    shape: &[impl Copy + Into<u32>],
    codes: &[(u64, u32)],
    (values, wrap): (&mut [T], impl Fn(i64) -> T),
) -> usize {
    let Some(first) = load(bytes, *position) else { return 0 };
    // `word` holds at least `bits` of those before the byte `next`. Where the next load is from
    // does not depend on the code being read, so the two overlap.
    let (mut word, mut bits, mut next) =
        (first, WORD_BITS - *position as u32 % 8, *position / 8 + 7);
    let mut count = 0;
    for (value, &shape) in values.iter_mut().zip(shape) {
        let (Some(&(bias_ns, order)), Some(more)) =
            (codes.get(shape.into() as usize), bytes.get(next..next + 8))
        else {
            break;
        };
        word |= u64::from_le_bytes(more.as_chunks().0[0]) << bits;
        (next, bits) = (next + (63 - bits as usize) / 8, bits | WORD_BITS);
        let zeros = word.trailing_zeros();
        let low_bits = zeros + order;
        let length = zeros + 1 + low_bits;
        if length > WORD_BITS {
            break;
        }
        let highest = 1 << low_bits;
        *value = wrap(bias_ns.wrapping_add(word >> (zeros + 1) & (highest - 1) | highest) as i64);
        (word, bits, count) = (word >> length, bits - length, count + 1);
    }
    *position = 8 * next - bits as usize;
    count
}

#[inline(always)]
fn load(bytes: &[u8], position: usize) -> Option<u64> {
    let word = bytes.get(position / 8..position / 8 + 8)?.try_into().ok()?;
    Some(u64::from_le_bytes(word) >> (position % 8))
}

/// Returns a code's value and the position after it.
#[cold]
fn read_any_code(bytes: &[u8], mut position: usize, order: u8) -> Option<(u64, usize)> {
    let mut bit = || {
        position += 1;
        load(bytes, position - 1).map(|word| word & 1)
    };
    let mut low_bits = u32::from(order);
    while bit()? == 0 {
        low_bits = Some(low_bits + 1).filter(|&bits| bits < 64)?;
    }
    let mut number = 1 << low_bits;
    for place in 0..low_bits {
        number |= bit()? << place;
    }
    Some((number - (1 << order), position)).filter(|(above_ns, _)| above_ns >> 63 == 0)
}

//! Reads a chunk's shapes, as postcard wrote them.
//!
//! This takes a third of the time of the
//! derived code, and keeps the memory of the shapes before.

use std::sync::LazyLock;

use serde::de::DeserializeOwned;
use smallvec::SmallVec;

use crate::{CommId, Op, Part, PartKind, RankId, RegionKey, Shape};

/// A list of parts keeps room for this many beyond its own.
const SPARE_PARTS: usize = 16;
const BLANK: Part = Part::new(PartKind::Send);

/// By byte, the variant that it stands for by itself.
struct Variants {
    ops: [Option<Op>; 256],
    kinds: [Option<PartKind>; 256],
}

static VARIANTS: LazyLock<Variants> = LazyLock::new(|| Variants {
    ops: std::array::from_fn(|byte| postcard::from_bytes(&[byte as u8]).ok()),
    kinds: std::array::from_fn(|byte| postcard::from_bytes(&[byte as u8]).ok()),
});

pub(super) fn read(bytes: &mut &[u8], shapes: &mut Vec<Shape>) -> Option<()> {
    let (mut rest, Variants { ops, kinds }) = (*bytes, &*VARIANTS);
    resize(shapes, length(&mut rest)?);
    for shape in shapes {
        (shape.op, shape.region.0) = (listed(&mut rest, ops)?, number(&mut rest)?);
        for part in resize_parts(shape, length(&mut rest)?) {
            read_part(&mut rest, kinds, part)?;
        }
    }
    *bytes = rest;
    Some(())
}

/// Leaves so many shapes, whose contents mean nothing.
pub(super) fn resize(shapes: &mut Vec<Shape>, count: usize) {
    let blank = || Shape { op: Op::Compute, region: RegionKey::NONE, parts: [BLANK].into() };
    shapes.resize_with(count, blank);
}

/// The same for a shape's parts.
#[inline(always)]
pub(super) fn resize_parts(Shape { parts, .. }: &mut Shape, count: usize) -> &mut [Part] {
    if parts.len() != count {
        if !(count..=count + SPARE_PARTS).contains(&parts.capacity()) {
            *parts = SmallVec::with_capacity(count);
        }
        parts.truncate(count);
        (parts.len()..count).for_each(|_| parts.push(BLANK));
    }
    parts
}

#[inline(always)]
fn read_part(bytes: &mut &[u8], kinds: &[Option<PartKind>; 256], part: &mut Part) -> Option<()> {
    (part.kind, part.peer) = (listed(bytes, kinds)?, RankId(number(bytes)?.try_into().ok()?));
    let folded = u32::try_from(number(bytes)?).ok()?;
    (part.tag, part.comm) = ((folded >> 1) as i32 ^ -((folded & 1) as i32), CommId(number(bytes)?));
    part.bytes = number(bytes)?;
    part.request = match bytes.split_off_first()? {
        0 => None,
        1 => Some(number(bytes)?),
        _ => return None,
    };
    Some(())
}

#[inline(always)]
fn listed<T: DeserializeOwned + Copy>(bytes: &mut &[u8], all: &[Option<T>; 256]) -> Option<T> {
    let (&first, rest) = bytes.split_first()?;
    let Some(value) = all[usize::from(first)] else { return variant(bytes) };
    *bytes = rest;
    Some(value)
}

#[inline(always)]
fn variant<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    #[inline(never)]
    fn take<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, usize)> {
        let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
        Some((value, bytes.len() - rest.len()))
    }
    let (value, size) = take(bytes)?;
    *bytes = &bytes[size..];
    Some(value)
}

/// Of a list whose items each take at least three bytes.
#[inline(always)]
fn length(bytes: &mut &[u8]) -> Option<usize> {
    usize::try_from(number(bytes)?).ok().filter(|&count| count <= bytes.len() / 3)
}

/// Seven bits to a byte, lowest first. The top bit of a byte says that another follows.
#[inline(always)]
fn number(bytes: &mut &[u8]) -> Option<u64> {
    let first = *bytes.first()?;
    if first < 0x80 {
        *bytes = &bytes[1..];
        return Some(first.into());
    }
    let Some(all @ &[.., ninth, tenth]) = bytes.first_chunk::<10>() else { return variant(bytes) };
    let word = u64::from_le_bytes(*all.first_chunk()?);
    let ends = !word & 0x8080_8080_8080_8080;
    let mut low = word & (ends ^ ends.wrapping_sub(1)) & 0x7f7f_7f7f_7f7f_7f7f;
    low = (low & 0x7f00_7f00_7f00_7f00) >> 1 | low & 0x007f_007f_007f_007f;
    low = (low & 0x3fff_0000_3fff_0000) >> 2 | low & 0x0000_3fff_0000_3fff;
    low = (low & 0x0fff_ffff_0000_0000) >> 4 | low & 0x0fff_ffff;
    let (high, size) = match (ends, ninth, tenth) {
        (1.., ..) => (0, ends.trailing_zeros() as usize / 8 + 1),
        (_, ..0x80, _) => (ninth, 9),
        (_, _, ..2) => (ninth & 0x7f | tenth << 7, 10),
        _ => return None,
    };
    *bytes = &bytes[size..];
    Some(low | u64::from(high) << 56)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Collective, PartKind};

    #[test]
    fn it_reads_what_the_derived_code_does_from_whole_and_damaged_bytes() {
        let shape = |bits: u32| {
            let number = u64::MAX >> bits;
            let (peer, tag, request) = (RankId(number as u32), -(number as i32), Some(number));
            let kind = PartKind::Collective(Collective::Scan);
            let part =
                Part { kind, peer, tag, comm: CommId(number / 3), bytes: number / 5, request };
            let parts = vec![part, Part::new(PartKind::Send)].into();
            Shape { op: Op::Collective(Collective::Scan), region: RegionKey(number), parts }
        };
        let mut shapes = Vec::new();
        for bits in 0..64 {
            let good = postcard::to_stdvec(&vec![shape(bits), shape(63 - bits)]).unwrap();
            for (at, flip) in (0..good.len()).flat_map(|at| [0, 1, 2, 0x80].map(|it| (at, it))) {
                let mut bytes = good.clone();
                bytes[at] ^= flip;
                // Only the derived code minds a 32-bit number that is padded with zeros.
                if let Ok(expected) = postcard::take_from_bytes::<Vec<Shape>>(&bytes) {
                    let mut rest = bytes.as_slice();
                    assert_eq!(read(&mut rest, &mut shapes), Some(()));
                    assert_eq!((shapes.clone(), rest), expected);
                }
                assert_eq!(read(&mut &good[..at], &mut shapes), None);
            }
        }
    }
}

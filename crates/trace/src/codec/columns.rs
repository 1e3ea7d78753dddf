//! The outline of a chunk that has many shapes, as columns.
//!
//! An irregular job has nearly as many shapes as events, and they differ in few fields. Columns of
//! those are smaller than a list of shapes, and are read without a branch for each number.

use std::hash::Hash;

use rustc_hash::FxHashMap;

use super::times::Code;
use super::{MAX_CHUNK_EVENTS, ShapeRef, shapes};
use crate::{CommId, Op, Part, PartKind, RankId, RegionKey, Shape};

/// The most parts that the shapes may have between them.
pub(super) const MAX_PARTS: usize = 1 << 16;

/// What shapes have in common, with their number of parts.
type Call = (Op, RegionKey, usize);
/// What parts have in common, with whether they have a request.
type Label = (PartKind, CommId, bool);

fn fold(value: i64) -> u64 {
    (value << 1 ^ value >> 63) as u64
}

#[inline(always)]
fn unfold(value: u64) -> u64 {
    value >> 1 ^ (value & 1).wrapping_neg()
}

/// The distinct values in order of first use, and each value's index there.
fn number<T: Copy + Eq + Hash>(values: impl Iterator<Item = T>) -> (Vec<T>, Vec<u64>) {
    let (mut distinct, mut known) = (Vec::new(), FxHashMap::default());
    let index = |value| {
        *known.entry(value).or_insert_with(|| {
            distinct.push(value);
            distinct.len() as u64 - 1
        })
    };
    let indices = values.map(index).collect();
    (distinct, indices)
}

/// Writes how many bytes the greatest value needs, the lowest byte of each value, and so on.
fn put(values: impl IntoIterator<Item = u64>, out: &mut Vec<u8>) {
    let values = Vec::from_iter(values);
    let width = 8 - values.iter().fold(0, |any, value| any | value).leading_zeros() / 8;
    out.push(width as u8);
    (0..width).for_each(|byte| out.extend(values.iter().map(|value| (value >> (8 * byte)) as u8)));
}

#[inline(always)]
fn take(bytes: &mut &[u8], count: usize) -> Option<Vec<u64>> {
    let (width, mut values) = (*bytes.split_off_first()?, vec![0; count]);
    for byte in 0..Some(width).filter(|&width| width <= 8)? {
        for (value, &own) in values.iter_mut().zip(bytes.split_off(..count)?) {
            *value |= u64::from(own) << (8 * byte);
        }
    }
    Some(values)
}

pub(super) fn write_shapes(shapes: &[ShapeRef], out: &mut Vec<u8>) {
    let parts = || shapes.iter().flat_map(|shape| shape.parts);
    let (calls, call) = number::<Call>(shapes.iter().map(|it| (it.op, it.region, it.parts.len())));
    let (labels, label) =
        number::<Label>(parts().map(|it| (it.kind, it.comm, it.request.is_some())));
    out.extend(postcard::to_stdvec(&(calls, labels, shapes.len())).expect("lists serialise"));
    put(call, out);
    put(label, out);
    put(parts().map(|part| part.peer.0.wrapping_add(1).into()), out);
    put(parts().map(|part| fold(part.tag.into())), out);
    put(parts().map(|part| part.bytes), out);
    let mut before = 0;
    let mut change = |own: u64| fold(own.wrapping_sub(std::mem::replace(&mut before, own)) as i64);
    put(parts().map(|part| part.request.map_or(0, &mut change)), out);
}

#[inline(always)]
pub(super) fn read_shapes(bytes: &mut &[u8], shapes: &mut Vec<Shape>) -> Option<()> {
    let (calls, labels, count): (Vec<Call>, Vec<Label>, usize);
    ((calls, labels, count), *bytes) = postcard::take_from_bytes(bytes).ok()?;
    let call = take(bytes, Some(count).filter(|&count| count <= MAX_CHUNK_EVENTS)?)?;
    let mut total = 0usize;
    for &call in &call {
        total = total.saturating_add(calls.get(call as usize)?.2);
    }
    (total <= MAX_PARTS).then_some(())?;
    let [label, peer, tag] = [take(bytes, total)?, take(bytes, total)?, take(bytes, total)?];
    let [size, change] = [take(bytes, total)?, take(bytes, total)?];
    let mut fields = label.iter().zip(&peer).zip(&tag).zip(&size).zip(&change);
    let mut request = 0u64;
    shapes::resize(shapes, count);
    for (shape, call) in shapes.iter_mut().zip(call) {
        let count;
        (shape.op, shape.region, count) = calls[call as usize];
        for part in shapes::resize_parts(shape, count) {
            let ((((&label, &peer), &tag), &bytes), &change) = fields.next()?;
            let &(kind, comm, has_request) = labels.get(label as usize)?;
            let (peer, tag) = (RankId((peer as u32).wrapping_sub(1)), unfold(tag) as i32);
            request = request.wrapping_add(unfold(change));
            *part = Part { kind, peer, tag, comm, bytes, request: has_request.then_some(request) };
        }
    }
    Some(())
}

/// Each event's shape plus one, or 0 where a shape is first used. That is always the next one.
pub(super) fn write_sequence(shape: &[u16], out: &mut Vec<u8>) {
    let mut next = 0;
    let code = |&shape: &u16| {
        let is_new = u64::from(shape) == next;
        next += u64::from(is_new);
        if is_new { 0 } else { u64::from(shape) + 1 }
    };
    put(shape.iter().map(code), out);
}

/// Appends to `shape`. Its indices may be out of range.
#[inline(always)]
pub(super) fn read_sequence(mut bytes: &[u8], events: usize, shape: &mut Vec<u32>) -> Option<()> {
    let mut used = 0;
    let index = |code: u64| {
        used += u32::from(code == 0);
        (if code == 0 { used } else { code as u32 }).wrapping_sub(1)
    };
    shape.extend(take(&mut bytes, events)?.into_iter().map(index));
    bytes.is_empty().then_some(())
}

/// There is one for each shape, or none.
pub(super) fn write_codes(codes: &[Code], out: &mut Vec<u8>) {
    out.push((!codes.is_empty()).into());
    put(codes.iter().map(|code| code.least_ns), out);
    put(codes.iter().map(|code| code.order.into()), out);
}

#[inline(always)]
pub(super) fn read_codes(bytes: &mut &[u8], shapes: usize) -> Option<Vec<Code>> {
    let count = if *bytes.split_off_first()? == 0 { 0 } else { shapes };
    let (least_ns, order) = (take(bytes, count)?, take(bytes, count)?);
    let code = |(least_ns, order): (u64, u64)| Code { least_ns, order: order.min(255) as u8 };
    Some(least_ns.into_iter().zip(order).map(code).collect())
}

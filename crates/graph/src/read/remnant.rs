//! Keeps a rank's [remnant](crate::remnant): its events beyond its trim, up to a time.

use ripplecast_trace::{ChunkBody, Op, PartKind, Step};

use super::is_mpi;

/// Turns a chunk's events from `first` on into shut-down. A call that is under way at `until_ns` is
/// kept for its start alone. Unless all end by then, gives how many are whole, and how many are kept.
pub(super) fn keep_until(
    until_ns: i64,
    body: &mut ChunkBody,
    first: usize,
) -> Option<(usize, usize)> {
    body.step[first..].fill(Step::NONE);
    let next = first + body.end[first..].partition_point(|end| end.0 <= until_ns);
    let is_under_way = body.start.get(next)?.0 < until_ns && is_mpi(body.event(next).op);
    if is_under_way {
        leave_unfinished(body, next);
    }
    Some((next, next + usize::from(is_under_way)))
}

/// The call posts all that it did, under requests that never end, and waits for nothing.
fn leave_unfinished(body: &mut ChunkBody, index: usize) {
    use PartKind::{Cancelled, Complete, Freed, Matched, MatchedProbe, OffCpu, Probe};
    let mut shape = body.shapes[body.shape[index] as usize].clone();
    shape.parts.retain(|part| {
        !matches!(
            part.kind,
            Complete | Matched | Cancelled | Freed | Probe | MatchedProbe | OffCpu(_)
        )
    });
    for (part, number) in shape.parts.iter_mut().zip(0..) {
        part.request.get_or_insert(u64::MAX - number);
    }
    if matches!(shape.op, Op::BufferDetach | Op::Named(_)) {
        shape.op = Op::Wait;
    }
    (body.shape[index], body.end[index]) = (body.shapes.len() as u32, body.start[index]);
    body.shapes.push(shape);
}

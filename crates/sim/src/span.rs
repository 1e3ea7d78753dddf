//! What lanes of 32 bits can hold. They count from a zero of their tile's own, so any stretch of
//! about 1.6 s fits in them, and a tile that outgrows that goes on in 64 bits.
//!
//! While times lie in [`EARLIEST_NS`]`..=`[`LATEST_NS`] and lengths are within the bounds here, no sum
//! or difference that the engine takes can wrap: none is over eight times [`EDGE_NS`].

use crate::vector::Word;

/// Every edge costs less, and every detour is shorter.
pub(crate) const EDGE_NS: i64 = 1 << 28;
/// Every piece of work is shorter, and a cursor is never further ahead of its rank.
pub(crate) const WORK_NS: i64 = 2 * EDGE_NS;
pub(crate) const EARLIEST_NS: i64 = -3 * EDGE_NS;
/// Where a tile's earliest time is put. That leaves room for messages from ranks that are behind.
pub(crate) const FIRST_NS: i64 = -2 * EDGE_NS;
pub(crate) const LATEST_NS: i64 = 4 * EDGE_NS;

#[inline(always)]
pub(crate) fn holds<W: Word>(time_ns: i64) -> bool {
    W::BITS == 64 || (EARLIEST_NS..=LATEST_NS).contains(&time_ns)
}

#[inline(always)]
pub(crate) fn latest_ns<W: Word>() -> i64 {
    if W::BITS == 64 { W::MAX - 1 } else { LATEST_NS }
}

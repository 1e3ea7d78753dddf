//! The last nanosecond of slowed work in a leg that began before the slab.
//!
//! Such a leg brings a fraction of a nanosecond along, which is not known while the slab is unpacked.
//! It is priced as if that were a half, and each length is put right once the start has come.

use ripplecast_tile::program::{LANES, Mask, lanes_of};

use super::unpack::Window;
use crate::effects::HALF;
use crate::vector::Lanes;

/// A piece of work in such a leg.
#[derive(Debug)]
pub(super) struct Unrounded {
    pub window: usize,
    /// The place of its exact lengths in that window.
    pub place: usize,
    pub bundle: usize,
    pub lanes: Mask,
    /// The fractions after it.
    pub left: Lanes<i32>,
}

/// Puts one shard's pieces right, given its first bundle and the fractions that it truly began with.
/// A `sign` of -1 undoes that.
pub(super) fn correct(
    pieces: &[Unrounded],
    windows: &mut [Window],
    (first, began): (usize, &[i64]),
    sign: i64,
) {
    // How much longer each leg has been so far.
    let mut more_ns = vec![0i8; began.len()];
    for &Unrounded { window, place, bundle, lanes, ref left } in pieces {
        for lane in lanes_of(lanes) {
            let track = (bundle - first) * LANES + lane;
            let Some(more_ns) = more_ns.get_mut(track) else { continue };
            let now_ns = (i64::from(left.0[lane] as u32) + began[track] - HALF) >> 32;
            windows[window].lengths.add(place, lane, sign * (now_ns - i64::from(*more_ns)));
            *more_ns = now_ns as i8;
        }
    }
}

/// The fraction that a leg leaves the slab with, if it began before it.
pub(super) fn fraction(assumed: i64, began: i64) -> i64 {
    ((assumed + began - HALF) as u32).into()
}

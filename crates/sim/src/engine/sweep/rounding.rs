//! The last nanosecond of slowed work in a leg that began before the slab.
//!
//! Such a leg brings a fraction of a nanosecond along, which is not known while the slab is unpacked.
//! It is priced as if that were a half, and each length is put right once the start has come.

use ripplecast_tile::program::{LANES, Mask, lanes_of};

use super::ops::Window;
use crate::effects::HALF;
use crate::vector::Lanes;

/// A piece of work in such a leg.
#[derive(Debug)]
pub(super) struct Piece {
    pub window: usize,
    /// Its place among that window's exact lengths.
    pub exact: usize,
    pub bundle: usize,
    pub lanes: Mask,
    /// The fractions after it.
    pub left: Lanes<i32>,
}

/// Puts the pieces right, given the fraction that each lane of each bundle truly began with.
pub(super) fn correct(pieces: &[Piece], windows: &mut [Window], began: &[[i64; LANES]]) {
    // How much longer each leg has been so far.
    let mut more_ns = vec![[0i8; LANES]; began.len()];
    for &Piece { window, exact, bundle, lanes, ref left } in pieces {
        let lengths = &mut windows[window].exact[exact].0;
        for lane in lanes_of(lanes) {
            let now_ns = (i64::from(left.0[lane] as u32) + began[bundle][lane] - HALF) >> 32;
            lengths[lane] += now_ns - i64::from(more_ns[bundle][lane]);
            more_ns[bundle][lane] = now_ns as i8;
        }
    }
}

/// The fraction that a leg leaves the slab with, if it began before it.
pub(super) fn fraction(assumed: i64, began: i64) -> i64 {
    ((assumed + began - HALF) as u32).into()
}

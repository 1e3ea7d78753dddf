//! A window's tiles for the two [`End`]s of a prediction's range, stored after its likeliest ones.
//!
//! Where a trace leaves edges open, its window has up to two more readings: without the edges that
//! are only likely, and with all that are possible. Each reading gives back the recording, and
//! carries the same slots, so a run can take an end's tile in one window and the likeliest in the next.
//!
//! They are a tile's last [`Part`]: the size of the low end's tile, that tile, and the high end's.
//! The parts before it are the same whether or not it has been made.

use bytes::Bytes;

use crate::codec::CUT_SHORT;
use crate::{End, Part, TileError};

/// A tile's [`Part::Ends`], from the tiles of the ends that have their own. It is empty if neither has.
pub fn ends_part(ends: [Option<&[u8]>; 2]) -> Vec<u8> {
    match ends.map(Option::unwrap_or_default) {
        [[], []] => Vec::new(),
        [low, high] => [&(low.len() as u32).to_le_bytes(), low, high].concat(),
    }
}

impl End {
    /// Its own tile within a stored one, which must have been read as far as [`Part::Ends`].
    pub fn tile(self, stored: &Bytes) -> Result<Bytes, TileError> {
        let lacking = TileError::Damaged("it lacks an end of its range");
        let (size, both) = Part::Ends.own(stored)?.split_first_chunk().ok_or(lacking.clone())?;
        let both = both.split_at_checked(u32::from_le_bytes(*size) as usize).ok_or(CUT_SHORT)?;
        match <[_; 2]>::from(both)[self as usize] {
            [] => Err(lacking),
            own => Ok(stored.slice_ref(own)),
        }
    }
}

//! A window's tiles for the two [`End`]s of a prediction's range, stored within its likeliest ones.
//!
//! Where a trace leaves edges open, its window has up to two more readings: without the edges that
//! are only likely, and with all that are possible. Each reading gives back the recording, and
//! carries the same slots, so a run can take an end's tile in one window and the likeliest in the next.
//!
//! An end's program and inputs follow the likeliest [`Part::Inputs`], behind four sizes, and its
//! detail follows the likeliest detail. So a run that reads only programs never meets them.

use bytes::Bytes;

use crate::codec::{CUT_SHORT, ENDS_AT, HEAD_BYTES};
use crate::column::take;
use crate::{End, Part, TileError};

const SIZES_BYTES: usize = 16;

/// Adds to a tile those of the ends that have their own.
pub fn with_ends(likeliest: &[u8], ends: [Option<&[u8]>; 2]) -> Result<Bytes, TileError> {
    fn split(tile: Option<&[u8]>) -> Result<(&[u8], &[u8]), TileError> {
        tile.map_or(Ok((&[], &[])), |tile| Ok(tile.split_at(Part::Inputs.end(tile)?)))
    }
    let (own, low, high) = (split(Some(likeliest))?, split(ends[0])?, split(ends[1])?);
    let sizes = [low.0, high.0, low.1, high.1].map(|part| (part.len() as u32).to_le_bytes());
    let mut bytes = [own.0, sizes.as_flattened(), low.0, high.0, own.1, low.1, high.1].concat();
    let inputs_end = own.0.len() + SIZES_BYTES + low.0.len() + high.0.len();
    Part::Inputs.close(&mut bytes[..inputs_end]);
    bytes[ENDS_AT..HEAD_BYTES].copy_from_slice(&(own.0.len() as u32).to_le_bytes());
    Ok(bytes.into())
}

/// The parts of a stored tile that follow its program. Details are empty if they were not read.
#[derive(Default)]
pub(crate) struct Contents<'a> {
    pub inputs: &'a [u8],
    pub detail: &'a [u8],
    /// By end: its tile as far as its inputs, and its detail. Both are empty if it has none.
    ends: [[&'a [u8]; 2]; 2],
}

impl<'a> Contents<'a> {
    pub fn of(tile: &'a [u8]) -> Result<Self, TileError> {
        let (mut inputs, mut details) = (Part::Inputs.own(tile)?, Part::Detail.own(tile)?);
        let size = |bytes: [u8; 4]| u32::from_le_bytes(bytes) as usize;
        let ends_at = size(tile[ENDS_AT..HEAD_BYTES].as_chunks().0[0]);
        if ends_at == 0 {
            return Ok(Self { inputs, detail: details, ..Self::default() });
        }
        let own_bytes = ends_at.checked_sub(Part::Program.end(tile)?).ok_or(CUT_SHORT)?;
        let mut all = Self { inputs: take(&mut inputs, own_bytes)?, ..Self::default() };
        let sizes = take(&mut inputs, SIZES_BYTES)?.as_chunks().0;
        for (end, &bytes) in all.ends.iter_mut().zip(sizes) {
            end[0] = take(&mut inputs, size(bytes))?;
        }
        if !details.is_empty() {
            let (low_bytes, high_bytes) = (size(sizes[2]), size(sizes[3]));
            let own_bytes = details.len().checked_sub(low_bytes + high_bytes).ok_or(CUT_SHORT)?;
            all.detail = take(&mut details, own_bytes)?;
            (all.ends[0][1], all.ends[1][1]) = details.split_at(low_bytes);
        }
        Ok(all)
    }
}

impl End {
    /// Its own tile within a stored one, which must have been read as far as its inputs.
    pub fn tile(self, stored: &Bytes) -> Result<Bytes, TileError> {
        match Contents::of(stored)?.ends[self as usize] {
            [[], _] => Err(TileError::Damaged("it lacks an end of its range")),
            [front, []] => Ok(stored.slice_ref(front)),
            both => Ok(both.concat().into()),
        }
    }
}

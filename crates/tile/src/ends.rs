//! A window's tiles for the two [`End`]s of a prediction's range, stored after its likeliest ones.
//!
//! Where a trace leaves edges open, its window has up to two more readings: without the edges that
//! are only likely, and with all that are possible. Each reading gives back the recording, and
//! carries the same slots, so a run can take an end's tile in one window and the likeliest in the next.
//!
//! They are a tile's last [`Part`]: the size of the low end's tile, that tile, and the high end's.
//! The parts before it are the same whether or not it has been made.

use bytes::Bytes;

use crate::codec::{CUT_SHORT, head};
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
        self.within(Part::Ends.own(stored)?).map(|own| stored.slice_ref(own))
    }

    /// Of a tile's [`Part::Ends`], a stored tile that has nothing but this end's own as far as `last`.
    pub fn alone(self, ends: &[u8], last: Part) -> Result<Bytes, TileError> {
        let own = self.within(ends)?;
        let (own, mut stored) = (&own[..last.end(own)?], head());
        Part::ALL[..Part::Ends as usize].iter().for_each(|part| part.close(&mut stored));
        stored.extend(ends_part(Self::ALL.map(|end| (end == self).then_some(own))));
        Ok(stored.into())
    }

    fn within(self, ends: &[u8]) -> Result<&[u8], TileError> {
        let lacking = TileError::Damaged("it lacks an end of its range");
        let (size, both) = ends.split_first_chunk().ok_or(lacking.clone())?;
        let both = both.split_at_checked(u32::from_le_bytes(*size) as usize).ok_or(CUT_SHORT)?;
        Some(<[_; 2]>::from(both)[self as usize]).filter(|own| !own.is_empty()).ok_or(lacking)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A tile whose three parts each hold one byte, counted from `first`.
    fn tile(first: u8) -> Vec<u8> {
        let mut bytes = head();
        for (byte, part) in (first..).zip([Part::Program, Part::Inputs, Part::Detail]) {
            bytes.push(byte);
            part.close(&mut bytes);
        }
        bytes
    }

    #[test]
    fn an_end_alone_has_its_first_parts_and_passes_for_no_other_tile() {
        let ends = ends_part([Some(&tile(10)), Some(&tile(20))]);
        for (end, other, first) in [(End::Low, End::High, 10), (End::High, End::Low, 20)] {
            let stored = end.alone(&ends, Part::Inputs).unwrap();
            let own = end.tile(&stored).unwrap();
            assert_eq!(Part::Program.own(&own).unwrap().last(), Some(&first));
            assert_eq!(Part::Inputs.own(&own).unwrap(), [first + 1]);
            assert!(Part::Detail.own(&own).is_err() && other.tile(&stored).is_err());
            assert!(crate::Decoder::default().program(crate::ShardId(0), &stored).is_err());
        }
        assert!(End::Low.alone(&ends_part([None, Some(&tile(20))]), Part::Inputs).is_err());
    }
}

//! The places of a slice's halves on their channels, and their bytes.
//!
//! A half nearly always takes the place after its rank's last on that channel. So only each rank's
//! first on a channel takes room, and the others are zeros unless they break that rule.

use ripplecast_tile::column::{from_deltas, pack, to_deltas, unpack};

use super::pattern::Pattern;
use crate::table::Table;

/// For each of a pattern's halves, the one before it on its rank's channel, if there is one.
#[derive(Debug, Default)]
pub(super) struct Turns {
    /// The halves that are first.
    firsts: Vec<u32>,
    /// The others, each with the one before it.
    later: Vec<[u32; 2]>,
}

impl Turns {
    pub fn of(pattern: &Pattern) -> Self {
        let mut known = Table::<u64>::default();
        let channels =
            Vec::from_iter(pattern.sides.iter().map(|side| known.number(side.channel_key())));
        // One more than the last half on each channel.
        let (mut ends, mut all, mut first) = (vec![0; known.items.len()], Self::default(), 0);
        for part in &pattern.parts {
            for half in first..first + part.halves {
                let channel = channels[pattern.side[half as usize] as usize];
                match std::mem::replace(&mut ends[channel as usize], half + 1) {
                    end if end > first => all.later.push([half, end - 1]),
                    _ => all.firsts.push(half),
                }
            }
            first += part.halves;
        }
        all
    }

    pub fn encode(&self, numbers: &[u32], out: &mut Vec<u8>) {
        let number = |half: u32| numbers[half as usize];
        pack(&to_deltas(&Vec::from_iter(self.firsts.iter().copied().map(number))), out);
        let skipped = |&[half, before]: &[u32; 2]| number(half).wrapping_sub(number(before)) ^ 1;
        pack(&Vec::from_iter(self.later.iter().map(skipped)), out);
    }

    pub fn decode(&self, bytes: &mut &[u8]) -> Option<Vec<u32>> {
        let mut numbers = vec![0; self.firsts.len() + self.later.len()];
        let firsts = from_deltas(unpack(bytes, self.firsts.len()).ok()?);
        self.firsts.iter().zip(firsts).for_each(|(&half, number)| numbers[half as usize] = number);
        for (&[half, before], skipped) in
            self.later.iter().zip(unpack(bytes, self.later.len()).ok()?)
        {
            numbers[half as usize] = numbers[before as usize].wrapping_add(skipped ^ 1);
        }
        Some(numbers)
    }
}

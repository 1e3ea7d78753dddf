//! A set that never forgets and never grows: a Bloom filter of 128 KiB.
//!
//! It may claim what it was never given: one in 200 million after 10,000 additions, and one in 150
//! after 100,000. Its users must lose no more by that than one repeated call.

use std::sync::Arc;

use ripplecast_trace::ChunkHash;
use serde::{Deserialize, Serialize};

const BITS: u64 = 1 << 20;
const PROBES: u64 = 7;

/// Empty until the first addition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tombstones(Arc<Vec<u64>>);

/// Each as its word and its mask.
fn bits(item: &[u8]) -> impl Iterator<Item = (usize, u64)> {
    let hash = u128::from_le_bytes(ChunkHash::of(item).0);
    let (first, step) = (hash as u64, (hash >> 64) as u64 | 1);
    let positions = (0..PROBES).map(move |it| first.wrapping_add(it.wrapping_mul(step)) % BITS);
    positions.map(|position| ((position / 64) as usize, 1 << (position % 64)))
}

impl Tombstones {
    pub fn insert(&mut self, item: &[u8]) {
        let words = Arc::make_mut(&mut self.0);
        words.resize((BITS / 64) as usize, 0);
        bits(item).for_each(|(word, mask)| words[word] |= mask);
    }

    pub fn may_contain(&self, item: &[u8]) -> bool {
        bits(item).all(|(word, mask)| self.0.get(word).is_some_and(|word| word & mask != 0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_all_that_was_added_and_hardly_anything_else() {
        let mut set = Tombstones::default();
        let claimed = |set: &Tombstones, numbers: std::ops::Range<u32>| {
            numbers.filter(|number| set.may_contain(&number.to_le_bytes())).count()
        };
        (0..10_000u32).for_each(|number| set.insert(&number.to_le_bytes()));
        assert_eq!((claimed(&set, 0..10_000), claimed(&set, 10_000..200_000)), (10_000, 0));
        (0..100_000u32).for_each(|number| set.insert(&number.to_le_bytes()));
        assert!(claimed(&set, 100_000..200_000) < 1000);
    }
}

//! Selects among a few values without moving them, which is several times as fast as partitioning.
//!
//! Each rank has half a dozen such selections for each column and epoch.

use ripplecast_tile::program::{LANES, Mask};

use crate::InstructionSet;
use crate::vector::{Lanes, Vector, Vectorised};

/// The values that are left have a bit each, in words of so many.
const WORD: usize = u64::BITS as usize;

struct Selection<'a, const WORDS: usize> {
    values: &'a [f64],
    place: u32,
}

impl<const WORDS: usize> Vectorised for Selection<'_, WORDS> {
    type Output = f64;

    #[inline(always)]
    fn run<V: Vector<Word = i64>>(self) -> f64 {
        let mut keys = [[[i64::MAX; LANES]; WORD / LANES]; WORDS];
        for (key, value) in keys.as_flattened_mut().as_flattened_mut().iter_mut().zip(self.values) {
            // As in `f64::total_cmp`.
            let bits = value.to_bits() as i64;
            *key = bits ^ ((bits >> 63) as u64 >> 1) as i64;
        }
        let mut left = [0u64; WORDS];
        for (word, left) in left.iter_mut().enumerate() {
            *left = !u64::MAX.unbounded_shl(self.values.len().saturating_sub(word * WORD) as u32);
        }
        let mut turn = self.place;
        loop {
            // Any order of pivots gives the same value. This one is quick for values that ascend too.
            let word = (0..WORDS).max_by_key(|&word| left[word].count_ones()).unwrap_or(0);
            let bit = (left[word].rotate_right(turn).trailing_zeros() + turn) as usize % WORD;
            let pivot = V::splat(keys[word].as_flattened()[bit]);
            let (mut lower, mut higher, mut counts) = ([0u64; WORDS], [0u64; WORDS], [0; 2]);
            for word in 0..WORDS {
                for (at, &keys) in keys[word].iter().enumerate() {
                    let keys = V::load(&Lanes(keys), Mask::MAX);
                    lower[word] |= u64::from(keys.less(pivot, Mask::MAX)) << (at * LANES);
                    higher[word] |= u64::from(pivot.less(keys, Mask::MAX)) << (at * LANES);
                }
                counts =
                    [counts[0] + lower[word].count_ones(), counts[1] + higher[word].count_zeros()];
            }
            if self.place.wrapping_sub(counts[0]) < counts[1] - counts[0] {
                return self.values[word * WORD + bit];
            }
            for word in 0..WORDS {
                left[word] &= std::hint::select_unpredictable(
                    self.place < counts[0],
                    lower[word],
                    higher[word],
                );
            }
            turn += 39;
        }
    }
}

/// The value at a place in their ascending order.
pub(super) fn nth(values: &[f64], place: usize) -> f64 {
    assert!(place < values.len(), "there is such a value");
    match values.len().div_ceil(WORD) {
        1 => InstructionSet::default().run(Selection::<1> { values, place: place as u32 }),
        2..=3 => InstructionSet::default().run(Selection::<3> { values, place: place as u32 }),
        _ => *values.to_vec().select_nth_unstable_by(place, f64::total_cmp).1,
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn it_selects_what_sorting_does() {
        let mut rng = fastrand::Rng::with_seed(1);
        for count in [1, 2, 63, 64, 65, 150, 192, 193] {
            let values = Vec::from_iter((0..count).map(|_| f64::from(rng.i32(-20..60)) / 4.));
            let mut sorted = values.clone();
            sorted.sort_by(f64::total_cmp);
            assert_eq!(Vec::from_iter((0..count).map(|place| super::nth(&values, place))), sorted);
        }
    }
}

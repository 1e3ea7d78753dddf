//! Expected failures: seeds that show an open bug, each with its own symptom and no other.

use crate::range::score;

/// Seeds of `network-range-misses`, and the ends of their ranges as shares of the true change.
const MISSED: [(u64, [f64; 2]); 10] = [
    (750040, [0.054, 0.937]),
    (750105, [0.608, 0.909]),
    (750117, [0.767, 0.831]),
    (750293, [1.180, 1.795]),
    (750303, [0.416, 0.932]),
    (750324, [0.681, 0.811]),
    (750427, [0.745, 0.910]),
    (750518, [0.774, 0.985]),
    (750530, [0.919, 0.996]),
    (750592, [1.234, 1.750]),
];

#[test]
fn network_range_misses() {
    for (seed, known) in MISSED {
        let [low, high] = score(seed).unwrap().range;
        assert!(
            !(low..=high).contains(&1.),
            "seed {seed} is fixed: remove it from the known issues"
        );
        let is_known = (low - known[0]).abs() < 0.01 && (high - known[1]).abs() < 0.01;
        assert!(is_known, "seed {seed} misses in another way: {low:.3} to {high:.3}");
    }
}

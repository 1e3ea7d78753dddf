//! Random programs with planted faults get right answers. docs/accuracy.md has the large counts.

use std::path::Path;

use ripplecast_judge::{Product, trial};

#[test]
fn planted_faults_are_named_plainly_and_in_each_disguise() {
    let product = Product::start(Path::new(env!("CARGO_BIN_EXE_ripplecast"))).unwrap();
    for seed in 0..8 {
        let trial = trial::simulated(&product, seed);
        assert!(trial.is_flawless(), "{trial}");
    }
}

//! Random programs with planted faults get right answers. docs/accuracy.md has the large counts.

use std::path::Path;

use ripplecast_judge::{Product, trial};

use crate::support::Site;

#[test]
fn planted_faults_are_named_plainly_and_in_each_disguise() {
    let product = Product::start(Path::new(env!("CARGO_BIN_EXE_ripplecast"))).unwrap();
    for seed in 0..8 {
        let trial = trial::simulated(&product, seed);
        assert!(trial.is_flawless(), "{trial}");
    }
}

#[test]
fn stalls_names_a_rank_that_turned_slow_early() {
    let site = Site::embedded();
    site.text("generate ring --name t --ranks 8 --steps 200");
    let run = site.json("run t --slow-compute rank=5,step=11..,by=50%")["run"].clone();
    let text = site.text(&format!("stalls {}", run.as_str().unwrap()));
    assert!(text.contains("slow rank 5") && !text.contains("no single one"), "{text}");
}

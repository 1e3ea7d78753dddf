//! Expected failures: seeds that show an open bug, each with its own symptom and no other.
//!
//! Each test is named for its bug, as in the README and the journal.

use ripplecast_judge::Mark::{self, Mispriced, Missed};
use ripplecast_judge::Mixed;

use crate::judged::diagnosed;

const FIXED: &str = "fixed: remove it from the known issues";

/// Each seed has the words of every fault that gets this mark.
fn assert_misdiagnosed(mark: Mark, seeds: &[(u64, &[&str])]) {
    for &(seed, faults) in seeds {
        let (_, mut misses, _) = diagnosed(&Mixed::draw(seed));
        misses.retain(|it| it.mark == mark);
        assert!(!misses.is_empty(), "seed {seed} is {FIXED}");
        let is_known = misses.len() == faults.len()
            && misses.iter().zip(faults).all(|(it, &own)| it.about.contains(own));
        assert!(is_known, "seed {seed} misses in another way: {misses:#?}");
    }
}

#[test]
fn diagnose_misses() {
    assert_misdiagnosed(
        Missed,
        &[(40468, &["--delay rank=61,step=0,"]), (40519, &["--slow-compute rank=1,2,by=10%"])],
    );
}

#[test]
fn diagnose_prices() {
    assert_misdiagnosed(
        Mispriced,
        &[(40507, &["ranks 2, 6 computed"]), (40091, &["--delay rank=3,step=23,"])],
    );
}

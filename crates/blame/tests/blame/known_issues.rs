//! Expected failures: seeds that show an open bug. Each test is named as its bug is in the README and the journal.

use ripplecast_judge::{Case, Outcome};

use crate::judged::{for_each_seed, reports};

const FIXED: &str = "fixed: remove it from the known issues";

#[test]
fn why_misses_slight_or_late() {
    for_each_seed("41004565,50000111,50000877,50001773", |seed| {
        let outcomes = reports(seed, &Case::simulated(seed)).map(|report| report.outcome);
        let is_miss = |outcome| [Outcome::FalseHealthy, Outcome::WrongRank].contains(outcome);
        assert!(outcomes.iter().any(is_miss), "seed {seed} is {FIXED}");
    });
}

//! Expected failures: seeds that show an open bug. Each test is named as its bug is in the README and the journal.

use ripplecast_judge::{Case, Mark, Mixed, Outcome};

use crate::judged::{diagnosed, for_each_seed, reports};

const FIXED: &str = "fixed: remove it from the known issues";

#[test]
fn overlapping_faults() {
    for_each_seed("50001419,50002295,50002466", |seed| {
        let (_, marks, _) = diagnosed(&Mixed::draw(seed));
        let is_known = |mark| [Mark::Missed, Mark::Mispriced].contains(&mark);
        assert!(marks.iter().any(|it| is_known(it.mark)), "seed {seed} is {FIXED}");
    });
}

#[test]
fn why_misses_slight_or_late() {
    for_each_seed("41004565,50000111,50000877,50001773", |seed| {
        let outcomes = reports(seed, &Case::simulated(seed)).map(|report| report.outcome);
        let is_miss = |outcome| [Outcome::FalseHealthy, Outcome::WrongRank].contains(outcome);
        assert!(outcomes.iter().any(is_miss), "seed {seed} is {FIXED}");
    });
}

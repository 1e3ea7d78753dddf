//! Changes whose cost something else hides.

use crate::judged;

#[test]
fn a_rank_that_was_slow_before_does_not_hide_that_all_are_slower_now() {
    // The rank's own time is the same in both runs. In the last pair, so is the step.
    for score in [9_100_279, 9_100_055, 9_100_093].map(judged) {
        let has = |wanted: &str| score.causes.iter().any(|cause| cause == wanted);
        assert!(score.holds_apart() && has("compute") && has("nodes"));
    }
}

#[test]
fn the_pauses_of_ranks_that_poll_go_with_what_they_waited_for() {
    // A slow node, and more iterations.
    assert!([9_100_312, 7_000_640].into_iter().all(|seed| judged(seed).holds()));
}

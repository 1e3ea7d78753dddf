//! One node's links, and what only looks like them.

use crate::judged;

#[test]
fn a_nodes_links_get_their_messages_and_collectives() {
    // A tree, a ring beside a sparse all-to-all, and a node whose neighbour has no other partner.
    for score in [8_000_272, 8_000_007, 8_000_068].map(judged) {
        assert!(score.holds() && score.names_links == Some(true));
    }
}

#[test]
fn a_slower_network_is_no_nodes_fault() {
    // In these trees, most transfers have slack.
    assert!([7_000_248, 7_000_269].into_iter().all(|seed| judged(seed).holds()));
}

#[test]
fn no_node_is_named_on_doubtful_evidence() {
    // A single link between two nodes, and a slow rank whose messages are noticed late.
    for score in [7_000_126, 7_000_710].map(judged) {
        assert!(!score.causes.is_empty() && !score.causes.iter().any(|cause| cause == "links"));
    }
}

#[test]
fn links_that_are_slow_in_both_runs_are_not_named_when_another_change_uncovers_them() {
    for score in [9_100_019, 9_100_300, 9_100_333, 9_200_167, 9_300_311].map(judged) {
        assert!(!score.causes.is_empty() && !score.causes.iter().any(|cause| cause == "links"));
    }
}

#[test]
fn no_other_node_is_named_for_one_whose_links_changed() {
    // A member of its broadcast, and a node that is late.
    for score in [9_200_241, 9_300_591].map(judged) {
        let names_any = score.causes.iter().any(|cause| cause == "links");
        assert!(!score.causes.is_empty() && score.names_links == Some(names_any));
    }
}

#[test]
fn a_node_at_one_end_of_all_slower_flights_is_named() {
    // The node is also the last to enter each sum, so no other waits longer there.
    let score = judged(63_000_283);
    assert!(score.holds() && score.names_links == Some(true));
}

#[test]
fn calls_that_only_waited_for_another_change_are_no_cause() {
    // Behind slow links in a sum and in a tree, and two jobs whose polls oversleep.
    for score in [63_000_145, 63_000_053, 63_000_154, 63_000_297].map(judged) {
        let is_of_calls = |cause: &String| ["transfers", "links", "overlap"].contains(&&**cause);
        assert!(!score.causes.is_empty() && !score.causes.iter().any(is_of_calls));
    }
}

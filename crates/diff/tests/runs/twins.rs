//! Two truths that give the same rows. The one reply must be true of both.

use ripplecast_trace::RankId;
use ripplecast_wire::DiffCause;

use crate::diff;
use crate::jobs::{Op, RANKS, all, job, table};

/// Each rank has some work beside its halo, and some after it.
fn step(flights_ms: [f64; RANKS], beside_ms: [f64; RANKS], after_ms: [f64; RANKS]) -> Vec<Op> {
    vec![
        Op::PostHalo("halo", 1_000_000, flights_ms),
        Op::Compute("interior", beside_ms),
        Op::WaitAll("halo"),
        Op::Compute("boundary", after_ms),
    ]
}

#[test]
fn one_nodes_links_and_a_slower_network_with_slack_get_both_readings() {
    // Only rank 3 has too little work to hide its halo.
    let mut beside_ms = all(10.);
    beside_ms[3] = 0.5;
    let step = |flights_ms| step(flights_ms, beside_ms, beside_ms.map(|ms| 12. - ms));
    let mut of_node = all(2.);
    of_node[3..=4].fill(6.);
    assert_eq!(table(40, 2, |_| step(of_node)), table(40, 2, |_| step(all(6.))));

    let diff = diff([&job(40, 1, |_| step(all(2.))), &job(40, 2, |_| step(of_node))], [true; 2]);
    let [finding] = &diff.findings[..] else { panic!("{diff:#?}") };
    assert_eq!((finding.cause, &finding.ranks[..]), (DiffCause::Transfers, &[RankId(3)][..]));
    assert!((finding.step_ns.0 - 4_000_000).abs() < 200_000, "{finding:?}");
    let has_both = |note: &String| note.contains("its links") && note.contains("whole network");
    assert!(diff.notes.iter().any(has_both), "{diff:#?}");
}

#[test]
fn a_transfer_that_shorter_work_uncovers_may_also_have_changed() {
    let step = |flight_ms, beside_ms| step(all(flight_ms), all(beside_ms), all(5.));
    assert_eq!(table(40, 1, |_| step(6., 10.)), table(40, 1, |_| step(0.1, 10.)));

    let diff = diff([&job(40, 1, |_| step(6., 10.)), &job(40, 2, |_| step(6., 3.))], [true; 2]);
    let [finding] = &diff.findings[..] else { panic!("{diff:#?}") };
    assert_eq!((finding.cause, finding.region.as_deref()), (DiffCause::Compute, Some("interior")));
    assert!((finding.step_ns.0 + 4_000_000).abs() < 200_000, "{finding:?}");
    let has_other = |note: &String| note.contains(" in halo") && note.contains("the network's");
    assert!(diff.notes.iter().any(has_other), "{diff:#?}");
}

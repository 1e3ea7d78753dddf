//! Clocks that are set forward or back while a job runs.

use ripplecast_formats::Clocks;
use ripplecast_graph::{MemoryGraph, build_in_memory};
use ripplecast_judge::{Case, Disguise};
use ripplecast_trace::{MemoryTrace, TraceBuilder};

use crate::replay::{as_recorded, build, recorded, rewritten_by_rank};

const MS: i64 = 1_000_000;

fn has_jumps(graph: &MemoryGraph) -> bool {
    graph.report.findings.iter().any(|it| it.name == "clock_repaired" && it.text.contains("jump"))
}

/// The most events of any rank that are not as long as in the truth, with the gaps before them.
fn most_wrong_lengths(graph: &MemoryGraph, truth: &MemoryTrace, by_ns: i64) -> usize {
    let wrong = as_recorded(graph).into_iter().zip(recorded(truth)).map(|(entries, truth)| {
        let errors_ns = Vec::from_iter(
            entries.iter().map(|it| it.end - truth[it.event as usize + it.events as usize - 1].1),
        );
        errors_ns.windows(2).filter(|two| (two[1] - two[0]).abs() > by_ns).count()
    });
    wrong.max().unwrap()
}

/// Rank 1 computes for 10 ms a step, and waits 5 ms for rank 0. From step 20 on, both receives take `slower_ns` longer.
fn exchange(slower_ns: i64) -> MemoryTrace {
    let mut job = TraceBuilder::new(2).ranks_per_node(1);
    for (step, rank) in (0..40u32).flat_map(|step| [(step, 0), (step, 1)]) {
        let slow_steps = i64::from((step + 1).saturating_sub(20));
        let end_ns = i64::from(step + 1) * 15 * MS + slow_steps * slower_ns;
        let own = job.rank(rank).step(step);
        let sent_ns = own.compute([15 * MS - 3_000, 10 * MS][rank as usize]).now_ns();
        own.send(1 - rank, sent_ns + 500).recv(1 - rank, end_ns);
    }
    job.finish()
}

#[test]
fn a_jump_is_taken_out_of_the_event_that_held_it() {
    let truth = exchange(0);
    for (jumper, at_ms, by_ms) in
        [(1, 312, -4), (1, 305, -8), (0, 305, -12), (0, 305, 300), (1, 312, 9), (1, 305, 60_000)]
    {
        let misread = |rank, ns| ns + by_ms * MS * i64::from(rank == jumper && ns > at_ms * MS);
        let graph = build(&rewritten_by_rank(&truth, misread), None);
        assert!(has_jumps(&graph), "{jumper} at {at_ms} by {by_ms}");
        assert_eq!(most_wrong_lengths(&graph, &truth, 5_000), 0, "{jumper} at {at_ms} by {by_ms}");
    }
}

#[test]
fn slower_calls_are_no_jump_under_wrong_clocks() {
    let misread = rewritten_by_rank(&exchange(3 * MS), |rank, ns| ns + i64::from(rank) * 900 * MS);
    assert!(!has_jumps(&build(&misread, None)));
}

#[test]
fn no_planted_fault_is_a_jump_under_drifting_clocks() {
    for seed in (30..60).chain([1273]) {
        let case = Case::simulated(seed);
        let mut table = case.disturbed.table.clone();
        Disguise::ClockDrift.apply(seed, &mut table, &mut case.truth(true));
        let graph = build_in_memory(&table.import_with(Some(Clocks::Differ)).unwrap()).unwrap();
        assert!(!has_jumps(&graph), "seed {seed}");
    }
}

/// Each jump may be taken out of another event than held it, which makes two lengths wrong.
#[test]
fn two_jumps_of_drifting_nodes_leave_the_rest_of_a_random_program_as_it_was() {
    for seed in [6, 11, 17, 20, 23, 24, 26, 39] {
        let case = Case::simulated(seed);
        let truth = case.disturbed.table.import_with(Some(Clocks::Differ)).unwrap();
        let events = recorded(&truth).swap_remove(0);
        let misread = |rank: u32, ns: i64| {
            let node = (rank / case.machine.ranks_per_node) as usize;
            let has_jumped = node < 2 && ns > events[events.len() * (node + 1) / 3].1;
            let jump_ns = if has_jumped { [300, 20][node] * MS } else { 0 };
            ns + jump_ns + node as i64 % 3 * (700 * MS + ns / 100_000)
        };
        let graph = build_in_memory(&rewritten_by_rank(&truth, misread)).unwrap();
        let wrong = most_wrong_lengths(&graph, &truth, 200_000);
        assert!(has_jumps(&graph) && wrong <= 2, "seed {seed}: {wrong} lengths are wrong");
    }
}

#[test]
fn a_jump_that_is_not_found_is_within_the_slack_and_is_told() {
    let misread = |rank, ns| ns + 300 * MS * i64::from(rank == 1 && ns > 35 * MS);
    let graph = build(&rewritten_by_rank(&exchange(0), misread), None);
    let error_ns = (graph.plan.windows.last().unwrap().end.0 - 600 * MS).abs();
    assert!(error_ns < 2 * graph.plan.clock_slack_ns, "{error_ns} ns");
    assert!(graph.report.findings.iter().any(|it| it.text.contains("No clocks were found")));
}

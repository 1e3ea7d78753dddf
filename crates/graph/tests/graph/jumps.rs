//! Clocks that are set forward or back while a job runs.

use ripplecast_formats::Clocks;
use ripplecast_graph::{MemoryGraph, build_in_memory};
use ripplecast_judge::{Case, Disguise, Mixed};
use ripplecast_synth::{Pattern, Spec};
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

/// In the first only the spell's end is seen, and in the second one link seems to recover as another turns slow.
/// In the third the members of a collective leave it further apart.
#[test]
fn a_network_that_is_slow_for_a_while_is_no_jump() {
    for seed in [132000118, 136000771, 136001306] {
        let mut table = Mixed::draw(seed).execution.table;
        Disguise::ClockDrift.apply(seed, &mut table, &mut Case::simulated(1).truth(true));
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
fn a_jump_within_the_first_or_last_exchanges_is_taken_out() {
    let truth = exchange(0);
    for at_ms in [20, 35, 575] {
        let graph = build(
            &rewritten_by_rank(&truth, |rank, ns| {
                ns + 300 * MS * i64::from(rank == 1 && ns > at_ms * MS)
            }),
            None,
        );
        assert_eq!(most_wrong_lengths(&graph, &truth, 5_000), 0, "at {at_ms}");
    }
}

/// Its ranks take turns at waiting, so no link keeps one level.
#[test]
fn a_jump_in_a_ring_takes_no_time_from_later_compute() {
    let (mut job, mut rng) = (TraceBuilder::new(8).ranks_per_node(2), fastrand::Rng::with_seed(1));
    for step in 0..80 {
        let sent_ns = Vec::from_iter((0..8).map(|rank| {
            let own = job.rank(rank).step(step);
            let sent_ns = own.compute(10 * MS + rng.i64(-150_000..150_000)).now_ns() + 1_000;
            own.send((rank + 1) % 8, sent_ns);
            sent_ns
        }));
        for (rank, left) in (0..8).map(|rank| (rank, (rank + 7) % 8)) {
            let end_ns = (sent_ns[rank] + 1_000).max(sent_ns[left] + 3_000);
            job.rank(rank as u32).recv(left as u32, end_ns);
        }
    }
    let truth = job.finish();
    let misread = |rank: u32, ns| {
        ns + i64::from(rank / 2) * 50 * MS + 5 * MS * i64::from(rank / 2 == 1 && ns > 218 * MS)
    };
    let graph = build(&rewritten_by_rank(&truth, misread), None);
    assert!(has_jumps(&graph) && most_wrong_lengths(&graph, &truth, 100_000) <= 1);
}

/// One that is not found makes one length wrong, and one that is taken out of another event makes two.
#[test]
fn a_jump_changes_no_length_by_more_than_its_size_and_only_once() {
    assert_jumps_are_taken_out_once(139_000_000..139_000_040);
}

/// Two have a slow network, on which no flight is short beside the jump.
#[test]
fn nor_does_one_in_the_programs_that_once_missed() {
    assert_jumps_are_taken_out_once([138_000_306, 138_000_159, 135_000_045, 135_000_056]);
}

fn assert_jumps_are_taken_out_once(seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        let (case, mut rng) = (Case::simulated(seed), fastrand::Rng::with_seed(seed));
        let nodes = case.program.ranks().div_ceil(case.machine.ranks_per_node);
        if nodes < 2 || case.program.ranks() > 40 {
            continue;
        }
        let truth = case.disturbed.table.import_with(Some(Clocks::Differ)).unwrap();
        let clocks =
            Vec::from_iter((0..nodes).map(|_| (rng.i64(0..1_000 * MS), rng.i64(-20..=20))));
        let (jumper, at_ns) = (rng.u32(..nodes), rng.i64(0..case.disturbed.total_ns()));
        let by_ns = [2, 20, 300][seed as usize % 3] * MS;
        let misread = |rank: u32, ns: i64| {
            let node = rank / case.machine.ranks_per_node;
            let (offset_ns, ppm) = clocks[node as usize];
            ns + offset_ns + ns * ppm / 1_000_000 + by_ns * i64::from(node == jumper && ns > at_ns)
        };
        let graph = build_in_memory(&rewritten_by_rank(&truth, misread)).unwrap();
        assert!(
            most_wrong_lengths(&graph, &truth, by_ns / 10) <= 2,
            "a jump makes lengths wrong: {seed}"
        );
        assert_eq!(
            most_wrong_lengths(&graph, &truth, by_ns + by_ns / 10),
            0,
            "a jump makes lengths wrong: {seed}"
        );
    }
}

/// The first sample holds a fifth of its events, and few of those of the node that jumps.
#[test]
fn a_jump_in_a_long_trace_is_measured_from_a_second_sample() {
    let truth = Spec { ranks_per_node: 2, ..Spec::new(Pattern::Ocean, 1024, 40, 5) }.in_memory();
    let total_ns = |graph: &MemoryGraph| graph.plan.windows.last().unwrap().end.0;
    let true_ns = total_ns(&build_in_memory(&truth).unwrap());
    let misread = |rank: u32, ns| ns + 20 * MS * i64::from(rank / 2 == 1 && ns > true_ns / 2);
    let graph = build_in_memory(&rewritten_by_rank(&truth, misread)).unwrap();
    assert!(
        has_jumps(&graph) && (total_ns(&graph) - true_ns).abs() < MS / 10,
        "{:?}",
        graph.report
    );
    assert!(
        !graph.report.findings.iter().any(|it| it.name == "calls_shifted" && it.affects_answers),
        "{:?}",
        graph.report
    );
}

/// No event is longer than its like by just the jump then, and the other clock did not go back.
#[test]
fn a_jump_during_a_wait_for_a_stall_is_taken_out_of_that_wait() {
    for (nodes, offset_ms) in [(2, 0), (2, 39), (4, 0)] {
        let (mut job, mut end_ns) = (TraceBuilder::new(nodes).ranks_per_node(1), 0);
        for step in 0..40 {
            let stall_ns = 300 * MS * i64::from(step == 15);
            end_ns += 30 * MS + stall_ns + 20_000;
            for rank in 0..nodes {
                let own = job.rank(rank).step(step);
                own.compute(30 * MS + stall_ns * i64::from(rank == 1)).allreduce(end_ns);
            }
        }
        let truth = job.finish();
        let misread =
            |rank, ns| ns + i64::from(rank == 0) * (offset_ms + 20 * i64::from(ns > 600 * MS)) * MS;
        let graph = build(&rewritten_by_rank(&truth, misread), None);
        assert!(has_jumps(&graph), "{nodes} nodes");
        assert_eq!(most_wrong_lengths(&graph, &truth, 100_000), 0, "{nodes} nodes");
    }
}

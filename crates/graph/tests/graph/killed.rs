//! What is kept of a job that was cut off, when its ranks do not step together.

use ripplecast_graph::{MemoryGraph, Tuning, build_snapshot, build_with_steps};
use ripplecast_trace::{
    ChunkSink, MemoryTrace, Nanos, Step, StepChoice, TraceBuilder, TraceHeader,
};

use crate::replay::{as_recorded, build, rewritten_by_rank};
use crate::snapshots::arrived;

const MS: i64 = 1_000_000;
const HOP_NS: i64 = 5000;

fn killed(whole: &MemoryTrace, percent: usize) -> MemoryTrace {
    let part = arrived(&whole.saved_every(Nanos(5 * MS)), |_| percent);
    part.begin(&TraceHeader { partial: true, ..part.header() }).unwrap();
    part
}

/// Ranks 0 and 1 make ten steps of 10 ms for each one of ranks 2 and 3, which wait for them.
fn coupled(has_marks: bool) -> MemoryTrace {
    let mut job = TraceBuilder::new(4);
    for (day, rank) in (0..20).flat_map(|day| (0..4).map(move |rank| (day, rank))) {
        let (steps, length_ns) = if rank < 2 { (10, 10 * MS) } else { (1, 40 * MS) };
        let own = job.rank(rank);
        for step in steps * day..steps * (day + 1) {
            let end_ns = own.now_ns() + length_ns;
            own.step(if has_marks { step } else { Step::NONE.0 }).compute_until(end_ns - HOP_NS);
            own.comm(1 + u64::from(rank / 2)).allreduce(end_ns);
        }
        own.comm(0).allreduce(i64::from(day + 1) * (100 * MS + HOP_NS));
    }
    job.finish()
}

#[test]
fn the_models_of_a_killed_job_end_at_one_time_and_keep_the_causes_of_their_waits() {
    for (has_marks, percent) in [(true, 52), (true, 64), (true, 90), (false, 52), (false, 78)] {
        let entries = as_recorded(&build(&killed(&coupled(has_marks), percent), None));
        for own in &entries {
            let end_ns = own[own.len() - 1].end;
            assert!(
                end_ns > (20 * percent as i64 - 250) * MS,
                "{has_marks} at {percent}%: {end_ns}"
            );
            let unexplained = own.iter().find(|it| it.unlinked && it.residual > MS);
            assert!(unexplained.is_none(), "{has_marks} at {percent}%: {unexplained:?}");
        }
    }
}

#[test]
fn a_killed_job_keeps_the_same_events_whatever_its_clocks_read() {
    let events = |graph: &MemoryGraph| Vec::from_iter(as_recorded(graph).iter().map(Vec::len));
    for (has_marks, percent) in [(true, 52), (true, 90), (false, 78)] {
        let part = killed(&coupled(has_marks), percent);
        let right = events(&build(&part, None));
        for ahead_ms in [[0, 0, 70, 70], [900, 900, 0, 0], [0, 40, 5_000, 86_400_000]] {
            let misread = rewritten_by_rank(&part, |rank, ns| ns + ahead_ms[rank as usize] * MS);
            let graph = build(&misread, None);
            assert_eq!(events(&graph), right, "{has_marks} at {percent}%, {ahead_ms:?}");
            assert!(graph.report.count("clock_repaired") > 0);
            assert_eq!(graph.report.count("calls_shifted"), 0);
        }
    }
}

/// Rank 0 has no steps. It takes a message in step 9, and then polls for a second in vain.
/// The others make 30 steps of 10 ms.
fn polling_server() -> MemoryTrace {
    let mut job = TraceBuilder::new(3);
    for (step, rank) in (0..30).flat_map(|step| [(step, 1), (step, 2)]) {
        let (own, end_ns) = (job.rank(rank), i64::from(step + 1) * 10 * MS);
        own.step(step).compute_until(end_ns - 2 * HOP_NS);
        if (step, rank) == (9, 1) {
            own.comm(0).send(0, end_ns - HOP_NS);
        }
        own.comm(1).allreduce(end_ns);
    }
    job.rank(0).step(Step::NONE.0).recv(1, 100 * MS);
    for ms in 101..1000 {
        job.rank(0).compute_until(ms * MS - HOP_NS).test(&[], ms * MS);
    }
    job.finish()
}

#[test]
fn polls_that_have_found_nothing_are_neither_in_a_killed_job_nor_in_a_snapshot() {
    let ends_ms = |graph: MemoryGraph| {
        Vec::from_iter(as_recorded(&graph).iter().map(|own| own[own.len() - 1].end / MS))
    };
    let part = killed(&polling_server(), 95);
    assert_eq!(ends_ms(build(&part, None)), [100, 290, 290]);
    assert_eq!(ends_ms(build_snapshot(&part, Tuning::default()).unwrap()), [100, 290, 290]);
}

#[test]
fn a_killed_job_keeps_the_steps_that_it_made_of_those_that_it_was_to_make() {
    let mut job = TraceBuilder::new(2);
    for (round, rank) in (1..=80).flat_map(|round| [(round, 0), (round, 1)]) {
        job.rank(rank).step(Step::NONE.0).compute(9 * MS).allreduce(round * 10 * MS);
    }
    let graph = build_with_steps(&killed(&job.finish(), 50), StepChoice::Count(80)).unwrap();
    assert!(graph.plan.main_group().steps.len().abs_diff(40) <= 1);
}

#[test]
fn a_short_last_step_is_told_though_a_server_has_made_all_its_calls_in_it() {
    let mut job = TraceBuilder::new(3);
    for (step, rank) in (0..8).flat_map(|step| (0..3).map(move |rank| (step, rank))) {
        for part in 0..if step == 7 || rank == 2 { 1 } else { 5 } {
            let end_ns = (5 * i64::from(step) + part + 1) * MS;
            job.rank(rank).step(step).region(&format!("part {part}")).compute_until(end_ns);
        }
    }
    let findings = build(&job.finish(), None).report.findings;
    assert!(findings.iter().any(|it| it.name == "last_step_is_short" && it.affects_answers));
}

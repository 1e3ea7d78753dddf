//! What is kept of a job that was cut off, when its ranks do not step together.

use ripplecast_graph::{MemoryGraph, Tuning, build_snapshot, build_with_steps};
use ripplecast_trace::{
    ChunkBody, ChunkSink, MemoryTrace, Nanos, RankId, Step, StepChoice, TraceBuilder, TraceHeader,
};

use crate::replay::{as_recorded, build, recorded, rewritten_by_rank};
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

/// How ranks deal with each other in a step.
#[derive(Clone, Copy, Debug)]
enum Dealings {
    /// Each sends to its neighbours in a row, and then receives from them.
    Halos,
    /// Each receives from the rank before, and then sends to the next.
    Pipeline,
    /// So many ranks in a row have a sum, in one of so many steps.
    Sums { ranks: u32, every: u32 },
}

/// Six ranks make 120 steps, in which they work for as long as `work_ms` says of a rank and a step.
fn stepping(dealings: Dealings, work_ms: impl Fn(u32, u32) -> i64) -> MemoryTrace {
    marked_by(|step| step, dealings, work_ms)
}

fn marked_by(
    mark: fn(u32) -> u32,
    dealings: Dealings,
    work_ms: impl Fn(u32, u32) -> i64,
) -> MemoryTrace {
    let mut job = TraceBuilder::new(6);
    for (turn, rank) in (1..=3).flat_map(|turn| (0..6).map(move |rank| (turn, rank))) {
        job.rank(rank)
            .step(Step::NONE.0)
            .region("work")
            .compute(500)
            .region("calls")
            .allreduce(turn * HOP_NS);
    }
    for step in 1..=120 {
        for rank in 0..6 {
            job.rank(rank)
                .step(mark(step))
                .bytes(8)
                .region("work")
                .compute(work_ms(rank, step) * MS)
                .region("calls");
        }
        let send = |job: &mut TraceBuilder, from, to| {
            let end_ns = job.rank(from).now_ns() + 500;
            job.rank(from).send(to, end_ns);
            (from, to, end_ns)
        };
        let receive = |job: &mut TraceBuilder, (from, to, sent_ns): (u32, u32, i64)| {
            let end_ns = job.rank(to).now_ns().max(sent_ns) + HOP_NS;
            job.rank(to).recv(from, end_ns);
        };
        match dealings {
            Dealings::Halos => {
                let pairs = (0..5).flat_map(|rank| [(rank, rank + 1), (rank + 1, rank)]);
                let sent = Vec::from_iter(pairs.map(|(from, to)| send(&mut job, from, to)));
                (0..6).for_each(|rank| {
                    _ = job.rank(rank).region("work").compute(500).region("calls")
                });
                sent.into_iter().for_each(|message| receive(&mut job, message));
            }
            Dealings::Pipeline => (0..5).for_each(|rank| {
                let message = send(&mut job, rank, rank + 1);
                receive(&mut job, message);
            }),
            Dealings::Sums { ranks, every } => {
                for first in (0..6).step_by(ranks as usize).filter(|_| step % every == 0) {
                    let members = first..first + ranks;
                    let last_ns =
                        members.clone().map(|rank| job.rank(rank).now_ns()).max().unwrap();
                    for rank in members {
                        job.rank(rank).comm(1 + u64::from(first)).allreduce(last_ns + HOP_NS);
                    }
                }
            }
        }
    }
    job.finish()
}

/// The job as it is killed at that time, and a snapshot then.
fn cut_at(whole: &MemoryTrace, time_ms: i64) -> [MemoryGraph; 2] {
    let (whole, part) = (whole.saved_every(Nanos(MS)), MemoryTrace::default());
    part.begin(&TraceHeader { partial: true, ..whole.header() }).unwrap();
    for chunk in (0..whole.header().ranks).flat_map(|rank| whole.chunks(RankId(rank))) {
        if ChunkBody::decode(&chunk.bytes)
            .unwrap()
            .end
            .last()
            .is_some_and(|it| it.0 <= time_ms * MS)
        {
            part.chunk(chunk).unwrap();
        }
    }
    [build(&part, None), build_snapshot(&part, Tuning::default()).unwrap()]
}

fn last_steps(graph: MemoryGraph) -> Vec<u32> {
    let last = |&group: &u8| graph.plan.groups[usize::from(group)].steps.last().unwrap().0;
    graph.plan.rank_group.iter().map(last).collect()
}

#[test]
fn a_stall_whose_wave_has_not_reached_all_ranks_is_kept() {
    let job =
        stepping(Dealings::Halos, |rank, step| if (rank, step) == (0, 50) { 1010 } else { 10 });
    for (time_ms, step) in [(1515, 50), (1525, 51), (1535, 52)] {
        assert_eq!(cut_at(&job, time_ms).map(last_steps), [[step; 6]; 2]);
    }
}

#[test]
fn a_rank_or_an_ensembles_member_that_lags_ends_with_the_same_step_as_the_others() {
    let sums =
        [(6, 40), (2, 1), (1, 1), (6, 999)].map(|(ranks, every)| Dealings::Sums { ranks, every });
    for dealings in sums.into_iter().chain([Dealings::Pipeline]) {
        let slow = stepping(dealings, |rank, _| if rank == 5 { 20 } else { 10 });
        assert_eq!(cut_at(&slow, 1105).map(last_steps), [[54; 6]; 2], "{dealings:?}");
        let stalled =
            stepping(dealings, |rank, step| if (rank, step) == (5, 45) { 510 } else { 10 });
        assert_eq!(cut_at(&stalled, 1105).map(last_steps), [[59; 6]; 2], "{dealings:?}");
    }
}

#[test]
fn two_members_that_have_not_met_keep_their_own_steps_and_get_both_readings() {
    for (ranks, fast_ranks) in [(3, 3), (2, 2)] {
        let work_ms = |rank, _| if rank < fast_ranks { 10 } else { 40 };
        for graph in cut_at(&stepping(Dealings::Sums { ranks, every: 1 }, work_ms), 1005) {
            let label = graph.report.partial.as_ref().unwrap();
            assert!(label.contains("Either the first are slow"), "{label}");
            assert!(label.contains(&format!("ms on ranks {fast_ranks}..5 and 10.0")), "{label}");
            let steps = last_steps(graph);
            assert_eq!([steps[0], steps[5]], [95, 24]);
        }
    }
}

#[test]
fn a_rank_that_stalls_or_lags_gets_the_steps_of_the_others_without_marks_too() {
    let steps = |job: &MemoryTrace, time_ms| {
        let [killed, _] = cut_at(job, time_ms).map(last_steps);
        killed
    };
    let unmarked = |_| Step::NONE.0;
    let lags = marked_by(unmarked, Dealings::Pipeline, |rank, _| if rank == 5 { 20 } else { 10 });
    assert_eq!(steps(&lags, 1235), [60; 6]);
    let stalls = |rank, step| if (rank, step) == (0, 50) { 510 } else { 10 };
    let stalls = marked_by(unmarked, Dealings::Halos, stalls);
    assert_eq!(
        [1015, 1025, 1035].map(|time_ms| steps(&stalls, time_ms)),
        [[50; 6], [51; 6], [52; 6]]
    );
}

/// Pairs of ranks that never meet, each with these steps of 10 ms.
fn pairs(steps: &[std::ops::Range<u32>]) -> MemoryTrace {
    let mut job = TraceBuilder::new(2 * steps.len() as u32);
    for rank in 0..2 * steps.len() {
        for (turn, step) in (1..).zip(steps[rank / 2].clone()) {
            let own = job.rank(rank as u32).step(step).comm(1 + rank as u64 / 2);
            own.compute(9 * MS).allreduce(turn * 10 * MS);
        }
    }
    job.finish()
}

#[test]
fn members_that_count_from_other_steps_keep_theirs() {
    let found = cut_at(&pairs(&[1..200, 1001..1200]), 1005).map(last_steps);
    assert_eq!(found, [[99, 99, 1099, 1099]; 2]);
}

#[test]
fn a_server_that_lags_far_is_not_taken_for_a_rank_of_the_model() {
    let mut job = TraceBuilder::new(2);
    for step in 0..300 {
        let own = job.rank(0).step(step).bytes(8).compute(10 * MS);
        if step % 3 == 0 {
            let sent_ns = own.now_ns() + 500;
            own.send(1, sent_ns);
            let end_ns = job.rank(1).now_ns().max(sent_ns) + HOP_NS;
            job.rank(1).step(step / 3).bytes(8).recv(0, end_ns).compute(150 * MS);
        }
    }
    assert!(cut_at(&job.finish(), 2005).map(last_steps).iter().all(|steps| steps[0] > 175));
}

/// The slow member's table is the same if it was cut off, and if it had only 50 steps to make.
#[test]
fn an_unmarked_ensemble_that_ends_between_steps_is_no_farm_and_gets_both_readings() {
    for may_be_cut_off in [true, false] {
        let mut job = TraceBuilder::new(6);
        for rank in 0..6 {
            let (steps, length_ns) = if rank < 4 { (100, 10 * MS) } else { (50, 20 * MS) };
            for end_ns in (1..=steps).map(|step| step * length_ns) {
                let own = job.rank(rank).step(Step::NONE.0).compute_until(end_ns - 2 * HOP_NS);
                own.send(rank ^ 1, end_ns - HOP_NS).recv(rank ^ 1, end_ns);
            }
        }
        let job = job.finish();
        job.begin(&TraceHeader { partial: may_be_cut_off, ..job.header() }).unwrap();
        let graph = build(&job, None);
        let has_both = |label: &String| label.contains("Either the first are slow");
        assert_eq!(graph.report.partial.as_ref().map(has_both), may_be_cut_off.then_some(true));
        assert_eq!(last_steps(graph), [100, 100, 100, 100, 50, 50]);
    }
}

/// Two of three pairs take 40 ms a step. They are slow if they are to make 120 steps, and another model if 30.
#[test]
fn a_slow_majority_and_another_model_are_cut_alike_and_get_both_readings() {
    let job = |longer_steps: u32| {
        let mut job = TraceBuilder::new(6);
        for rank in 0..6 {
            let (steps, length_ns) =
                if rank < 2 { (120, 10 * MS) } else { (longer_steps, 40 * MS) };
            for step in 1..=steps {
                let own = job.rank(rank).step(step).comm(1 + u64::from(rank / 2));
                own.compute(length_ns - HOP_NS).allreduce(i64::from(step) * length_ns);
            }
        }
        job.finish()
    };
    let [slow, other] = [120, 30].map(job);
    assert_ne!(recorded(&slow), recorded(&other));
    for (slow, other) in cut_at(&slow, 1005).into_iter().zip(cut_at(&other, 1005)) {
        assert_eq!((&slow.plan, &slow.report.partial), (&other.plan, &other.report.partial));
        let label = slow.report.partial.unwrap();
        assert!(label.contains("on ranks 2..5 and 10.00 ms on ranks 0..1"), "{label}");
        assert!(label.contains("Either the first are slow, or they are another model"), "{label}");
    }
}

/// Ranks 0 and 1 make three steps of 10 ms for each one of ranks 2 and 3, and then send to those. The job is
/// killed when only rank 0 has left the sum of step 29, so the table does not show that ranks 2 and 3 are cut off.
#[test]
fn a_table_that_ends_in_a_coupling_keeps_the_send_of_each_receive() {
    let mut job = TraceBuilder::new(4);
    for (step, rank) in (0..30).flat_map(|step| [(step, 0), (step, 1)]) {
        let (end_ns, is_cut) = (i64::from(step + 1) * 10 * MS, (step, rank) == (29, 1));
        let own = job.rank(rank).step(step).bytes(8).compute_until(end_ns - HOP_NS);
        if !is_cut {
            own.comm(1).allreduce(end_ns);
        }
        if step % 3 == 2 {
            let other = job.rank(rank + 2).step(step / 3).bytes(8).compute_until(end_ns - 10 * MS);
            other.comm(2).allreduce(end_ns - 10 * MS + HOP_NS);
            if !is_cut {
                other.comm(0).recv(rank, end_ns + HOP_NS);
                job.rank(rank).comm(0).send(rank + 2, end_ns + 500);
            }
        }
    }
    let job = job.finish();
    job.begin(&TraceHeader { partial: true, ..job.header() }).unwrap();
    let graph = build(&job, None);
    let mut entries = as_recorded(&graph).into_iter().flatten();
    let unexplained = entries.find(|it| it.unlinked && it.residual > MS);
    assert!(unexplained.is_none(), "{unexplained:?}");
    assert_eq!(last_steps(graph), [26, 26, 8, 8]);
}

//! Finding steps in traces whose marks are hidden.

use ripplecast_synth::{Pattern, Spec, Stall};
use ripplecast_trace::{ChunkBody, MemoryTrace, Nanos, RankId, Step, TraceBuilder};

use super::{Finder, Rule};

/// The rule, and for each rank its events' marked and found steps.
fn find(trace: &MemoryTrace, first: Option<u32>) -> (Rule, Vec<Vec<(Step, Step)>>) {
    let ranks = (0..trace.header().ranks).map(RankId);
    let decode =
        |rank| trace.chunks(rank).into_iter().map(|c| ChunkBody::decode(&c.bytes).unwrap());
    let pattern = |rank| {
        let mut finder = Finder::default();
        decode(rank).for_each(|body| body.events().for_each(|event| finder.push(&event)));
        finder.finish()
    };
    let rule = Rule::choose(&ranks.clone().map(pattern).collect::<Vec<_>>(), first, false);
    let label = |rank| {
        let (mut labeller, mut steps) = (rule.labeller(rank), Vec::new());
        decode(rank)
            .for_each(|body| steps.extend(body.events().map(|e| (e.step, labeller.label(&e)))));
        steps
    };
    let steps = ranks.map(label).collect();
    (rule, steps)
}

#[test]
fn every_pattern_gives_its_number_of_steps_despite_a_stall() {
    for (name, pattern) in Pattern::NAMES {
        let stall = Stall { rank: RankId(5), step: Step(9), length: Nanos(300_000_000) };
        let spec = Spec { stalls: vec![stall], ..Spec::new(pattern, 32, 33, 11) };
        let (rule, ranks) = find(&spec.in_memory(), Some(100));
        assert_eq!(rule.steps(), 33, "{name}: {}", rule.describe());
        let mut with_steps = 0;
        for events in ranks {
            let mut found: Vec<u32> = events.iter().map(|steps| steps.1.0).collect();
            found.dedup();
            found.retain(|&step| step != Step::NONE.0);
            assert!(found.is_empty() || found.iter().copied().eq(100..133), "{name}: {found:?}");
            with_steps += usize::from(!found.is_empty());
        }
        assert!(with_steps >= 28, "{name}");
    }
}

#[test]
fn steps_end_at_their_collective_and_leave_out_start_up() {
    let mut trace = TraceBuilder::new(3);
    for rank in 0..3 {
        let (to, from, line) = ((rank + 1) % 3, (rank + 2) % 3, trace.rank(rank));
        line.step(Step::NONE.0).call(ripplecast_trace::Op::Other, &[], 200_000_000);
        for step in 1..=20 {
            // Four even halo exchanges are pieces of a step, not steps.
            for _ in 0..4 {
                let now = line.step(step).compute(1_000_000).now_ns();
                line.isend(to, 0, now + 10).recv(from, now + 20).wait(&[0], now + 30);
            }
            line.allreduce(line.now_ns() + 50);
        }
        line.step(Step::NONE.0).compute(5_000_000);
    }
    let (rule, ranks) = find(&trace.finish(), None);
    assert!(ranks.iter().flatten().all(|(marked, found)| marked == found));
    assert!(rule.describe().contains("20 times") && rule.describe().contains("allreduce"));
}

#[test]
fn a_trace_that_does_not_repeat_is_one_step() {
    let mut trace = TraceBuilder::new(2);
    trace.rank(0).compute(900).send(1, 1000);
    trace.rank(1).recv(0, 1100).compute(50);
    let (rule, ranks) = find(&trace.finish(), None);
    assert!(ranks.iter().flatten().all(|steps| steps.1 == Step(1)));
    assert!(rule.describe().contains("one step"));
}

#[test]
fn a_long_start_up_of_unlike_calls_does_not_crowd_out_the_loop() {
    let mut trace = TraceBuilder::new(1);
    let line = trace.rank(0);
    for call in 0..30_000 {
        line.tag(call).bytes(call as u64).send(0, i64::from(call) + 1);
    }
    for _ in 0..50 {
        let now = line.compute(1_000_000).now_ns();
        line.allreduce(now + 50);
    }
    assert_eq!(find(&trace.finish(), None).0.steps(), 50);
}

#[test]
fn two_sums_that_take_turns_are_one_step() {
    let mut trace = TraceBuilder::new(2);
    for (rank, sum) in (0..2).flat_map(|rank| (0..60).map(move |sum| (rank, sum))) {
        let now = trace.rank(rank).bytes(8 << (sum % 2)).compute(1_000_000).now_ns();
        trace.rank(rank).allreduce(now + 50);
    }
    assert_eq!(find(&trace.finish(), None).0.steps(), 30);
}

#[test]
fn a_plain_loop_of_any_length_and_speed_gives_its_count() {
    for (steps, work_ns) in (3..120).flat_map(|steps| [(steps, 1000), (steps, 1_000_000)]) {
        let mut trace = TraceBuilder::new(2);
        for (rank, _) in (0..2).flat_map(|rank| (0..steps).map(move |step| (rank, step))) {
            let now = trace.rank(rank).compute(work_ns).now_ns();
            trace.rank(rank).send(1 - rank, now + 10).recv(1 - rank, now + 20);
        }
        assert_eq!(find(&trace.finish(), None).0.steps(), steps);
    }
}

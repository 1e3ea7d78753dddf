//! A stall that no other node waits for, and its twin, in which a clock is set forward.

use ripplecast_graph::Tuning;
use ripplecast_trace::{MemoryTrace, TraceBuilder};

use crate::support::{Built, MS, assert_near};

/// Ranks 0 to 2 each send a message a step to the slower rank 3, whose clock is `behind_ns` behind theirs. In step 20, one
/// rank's work takes `stall_ns` longer, and its clock gains `jump_ns`.
fn gather(hit: u32, stall_ns: i64, jump_ns: i64, behind_ns: i64) -> MemoryTrace {
    let mut job = TraceBuilder::new(4).ranks_per_node(1);
    (0..4).for_each(|rank| _ = job.rank(rank).compute(MS + behind_ns * i64::from(rank < 3)));
    for step in 0..40 {
        let longer_ns = |rank| (stall_ns + jump_ns) * i64::from((rank, step) == (hit, 20));
        let ahead_ns = |rank| jump_ns * i64::from(rank == hit && step >= 20);
        job.rank(3).step(step).compute(12 * MS + longer_ns(3));
        for rank in 0..3 {
            let sent_ns = job.rank(rank).step(step).compute(10 * MS + longer_ns(rank)).now_ns();
            job.rank(rank).send(3, sent_ns + 500);
            let arrived_ns = sent_ns + 2_000 - behind_ns - ahead_ns(rank) + ahead_ns(3);
            let end_ns = arrived_ns.max(job.rank(3).now_ns() + 500);
            job.rank(3).recv(rank, end_ns);
        }
    }
    job.finish()
}

#[test]
fn a_stall_gets_both_readings_unless_another_node_waited_for_it() {
    let twins = [(3, 400, 0, true), (3, 0, 400, true), (1, 400, 0, false)];
    for ((hit, stall_ms, jump_ms, is_in_doubt), behind_ms) in
        itertools::iproduct!(twins, [2_000, 0])
    {
        let built = Built::new(&gather(hit, stall_ms * MS, jump_ms * MS, behind_ms * MS));
        let (why, diagnosis) = (built.why(20), built.run.diagnose().unwrap());
        let origin = why.origin.as_ref().unwrap();
        assert_eq!(origin.rank.0, hit);
        assert!(
            diagnosis.findings.iter().any(|it| it.ranks == [origin.rank] && it.steps == [[20, 20]])
        );
        assert_near(origin.excess_ns.0, 400 * MS, 3 * MS);
        let mut jumps = built.run.summary.plan.possible_jumps.iter();
        assert_eq!(jumps.any(|jump| jump.0 == origin.rank), is_in_doubt && behind_ms > 0);
        for answer in [&why.answer, &diagnosis.answer, &built.stalls().stalls[0].answer] {
            assert_eq!(answer.contains("the clock of node"), is_in_doubt, "{answer}");
        }
    }
}

/// Ranks 0 and 1 send to ranks 2 and 3 on the other node, which work for `work_ms` of each 10 ms. In step 10, the
/// `stalled` take 100 ms longer.
fn pairs(stalled: &[u32], work_ms: i64) -> MemoryTrace {
    let mut job = TraceBuilder::new(4).ranks_per_node(2);
    for (step, sender) in itertools::iproduct!(0..60, 0..2) {
        let sent_ns = job.rank(sender).step(step).compute(10 * MS).now_ns();
        job.rank(sender).send(sender + 2, sent_ns + 500);
        let stall_ns = 100 * MS * i64::from(step == 10 && stalled.contains(&(sender + 2)));
        let own = job.rank(sender + 2).step(step).compute(work_ms * MS + stall_ns);
        own.recv(sender, own.now_ns().max(sent_ns) + 3_000);
    }
    job.finish()
}

#[test]
fn among_true_clocks_only_a_whole_node_that_never_catches_up_may_have_jumped() {
    for (stalled, work_ms, is_in_doubt) in
        [(&[2, 3][..], 10, true), (&[2], 10, false), (&[2, 3], 7, false)]
    {
        for lead_in_ns in [None, Some(20 * MS)] {
            let tuning = Tuning { lead_in_ns, window_events: Some(40), ..Tuning::default() };
            let built = Built::tuned(&pairs(stalled, work_ms), tuning);
            let stalls = built.stalls().stalls;
            for answer in
                [&built.why(10).answer, &built.run.diagnose().unwrap().answer, &stalls[0].answer]
            {
                assert_eq!(answer.contains("the clock of node 1"), is_in_doubt, "{answer}");
            }
        }
    }
}

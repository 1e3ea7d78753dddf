//! What `why` and `stalls` state where no one rank stalled, or where several things come together.

use ripplecast_blame::answer::{CauseKind, GainTo, Reference, StallKind, Verdict};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{Collective, MemoryTrace, Op, Step};

use crate::frequent::scatter;
use crate::job::{CALL, FLIGHT, Job};
use crate::support::{Built, MS, US, assert_near, place};

/// Eight ranks compute in some pieces, each up to 1% longer, and meet after each.
fn lockstep(
    steps: u32,
    pieces: impl Fn(u32) -> u32,
    piece_ns: impl Fn(u32, u32) -> i64,
) -> MemoryTrace {
    Job::run(8, steps, |job| {
        for piece in 0..pieces(job.step) {
            for rank in 0..8 {
                let ns = piece_ns(rank, job.step);
                let more_ns = ns * scatter(rank + 8 * piece, job.step) / 100_000;
                job.rank(rank).region("dynamics").compute(ns + more_ns).region("sum");
            }
            job.allreduce();
        }
    })
}

fn listed(built: &Built) -> Vec<u32> {
    built.stalls().stalls.iter().map(|stall| stall.step.0).collect()
}

#[test]
fn a_stall_of_all_ranks_comes_before_a_small_one_of_one_rank() {
    let trace = lockstep(
        200,
        |_| 1,
        |rank, step| {
            10 * MS
                + 1_000 * MS * i64::from(step == 100)
                + 600 * US * i64::from((rank, step) == (3, 174))
        },
    );
    for built in Built::variants(&trace) {
        let stalls = built.stalls();
        assert_eq!((listed(&built), stalls.found), (vec![100, 174], 2));
        assert_near(stalls.stalls[0].excess_ns.0, 1_000 * MS, 15 * MS);
    }
}

#[test]
fn ranks_that_all_stall_turn_slow_or_drift_are_measured_against_the_usual_step() {
    type More = fn(u32) -> i64;
    let faults: [(More, i64); 3] = [
        (|step| 300 * MS * i64::from(step == 150), 300 * MS),
        (|step| 5 * MS * i64::from(step > 100), 5 * MS),
        (|step| 50 * US * i64::from(step), 7 * MS),
    ];
    for (more_ns, lost_ns) in faults {
        let built = Built::new(&lockstep(200, |_| 1, |_, step| 10 * MS + more_ns(step)));
        let why = built.why(150);
        let cause = &why.causes[0];
        assert_eq!(
            (why.verdict, cause.kind, cause.ranks),
            (Verdict::NoSingleOrigin, CauseKind::AllRanks, 8)
        );
        assert_eq!((&*cause.region, cause.evidence[0].reference), ("dynamics", Reference::Usual));
        assert_near(cause.excess_ns.0, lost_ns, lost_ns / 8);
        assert!((1..=3).contains(&built.stalls().found), "{:?}", built.stalls());
        assert_eq!(built.why(3).verdict, Verdict::Healthy);
    }
}

#[test]
fn more_work_is_stated_beside_a_slow_rank_and_beside_a_stall() {
    let pieces = |step| if step % 30 == 0 && step > 0 { 20 } else { 10 };
    let built = Built::new(&lockstep(80, pieces, |rank, step| match (rank, step) {
        (3, _) => 2_100 * US,
        (5, 60) => 2_400 * US,
        _ => 2 * MS,
    }));
    let (more, both) = (built.why(30), built.why(60));
    let kinds = Vec::from_iter(more.causes.iter().map(|cause| cause.kind));
    assert_eq!((kinds, more.origin), (vec![CauseKind::MoreWork, CauseKind::AlwaysSlow], None));
    assert_near(more.causes[0].excess_ns.0, 21 * MS, MS);
    assert_eq!((place(&both), both.causes[0].kind), (Some((5, 60)), CauseKind::MoreWork));
    assert_eq!(listed(&built), [60]);
}

#[test]
fn clean_jobs_with_large_steps_or_with_diagnostics_have_no_stalls() {
    for (pattern, ranks, steps) in [(Pattern::Solver, 2_048, 12), (Pattern::Split, 1_024, 30)] {
        let built = Built::new(&Spec::new(pattern, ranks, steps, 1).in_memory());
        assert_eq!(built.stalls().stalls, [], "{pattern}");
        assert!(built.run.steps(None).unwrap().steps.iter().all(|step| !step.unusual));
    }
}

#[test]
fn each_of_two_models_that_never_meet_has_its_stall_listed() {
    let trace = Job::run(12, 60, |job| {
        let step = job.step;
        for rank in 0..8 {
            job.rank(rank)
                .region("ocean")
                .compute(10 * MS + 60 * MS * i64::from((rank, step) == (3, 20)));
        }
        job.allreduce_of(1, &Vec::from_iter(0..8));
        (8..12).for_each(|rank| _ = job.rank(rank).step(step / 4));
        if step % 4 == 0 {
            for rank in 8..12 {
                job.rank(rank)
                    .region("ice")
                    .compute(40 * MS + 90 * MS * i64::from((rank, step) == (9, 24)));
            }
            job.allreduce_of(2, &[8, 9, 10, 11]);
        }
    });
    for built in Built::variants(&trace) {
        let stalls = built.stalls();
        let each = stalls.stalls.iter().map(|stall| (stall.kind, stall.origin.as_ref().unwrap()));
        let each = each.map(|(kind, origin)| (kind, origin.rank.0, origin.step, origin.gain_to));
        let expected = [
            (StallKind::Work, 9, Some(Step(6)), GainTo::Run),
            (StallKind::Step, 3, Some(Step(20)), GainTo::Step),
        ];
        assert_eq!((Vec::from_iter(each), stalls.found), (expected.to_vec(), 2));
    }
}

#[test]
fn ranks_that_write_in_turn_have_more_work_and_no_stalls() {
    let built = Built::new(&Job::run(4, 20, |job| {
        job.work("dynamics", &[]);
        job.allreduce();
        for writer in (0..4).filter(|_| job.step % 5 == 4).collect::<Vec<_>>() {
            let end_ns = (0..4).map(|rank| job.now(rank)).max().unwrap() + FLIGHT;
            (0..4).for_each(|rank| {
                _ = job.rank(rank).collective(Collective::Gather, Some(writer), end_ns)
            });
            let ns = 25 * MS + scatter(writer, job.step) * 200;
            job.rank(writer).region("write").compute(ns).region("talk");
        }
    }));
    assert_eq!(built.stalls().stalls, []);
    let cause = &built.why(9).causes[0];
    assert_eq!((cause.kind, &*cause.region), (CauseKind::MoreWork, "write"));
    assert_near(cause.excess_ns.0, 100 * MS, 2 * MS);
}

#[test]
fn work_between_polls_that_find_nothing_can_be_an_origin() {
    let built = Built::new(&Job::run(4, 20, |job| {
        for rank in 0..4 {
            let ns = if (rank, job.step) == (2, 10) { 500 * US } else { 200 * US };
            for _ in 0..100 {
                let end_ns = job.rank(rank).region("work").compute(ns).now_ns() + CALL;
                job.rank(rank).region("main").call(Op::Probe, &[], end_ns);
            }
        }
        job.allreduce();
    }));
    let why = built.why(10);
    assert_eq!((place(&why), listed(&built)), (Some((2, 10)), vec![10]));
    assert_near(why.origin.unwrap().gain_ns.0, 30 * MS, MS);
}

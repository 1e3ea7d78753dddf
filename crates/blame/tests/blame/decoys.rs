//! What must not be blamed, and what is said when no one piece is to blame.

use std::collections::BTreeSet;

use ripplecast_blame::answer::{CauseKind, FindingKind, OriginKind, StallsQuery, Verdict};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::{MemoryTrace, TraceBuilder};

use crate::books::scatter_ns;
use crate::job::Job;
use crate::support::{Built, MS, US, assert_near, chain, place};

/// Four ranks that work and then meet.
fn meeting(steps: u32, extras: &[(u32, u32, i64)]) -> MemoryTrace {
    Job::run(4, steps, |job| {
        job.work("work", extras);
        job.allreduce();
    })
}

#[test]
fn start_up_and_an_earlier_larger_stall_are_not_blamed() {
    let extras = [(0, 0, 5_000 * MS), (1, 3, 900 * MS), (2, 6, 300 * MS)];
    let ring = Job::run(4, 14, |job| {
        job.work("work", &[extras[0], (1, 5, 900 * MS), (2, 10, 300 * MS)]);
        job.shift();
    });
    for built in Built::variants(&meeting(10, &extras)) {
        assert_eq!(place(&built.why(6)), Some((2, 6)));
        assert_eq!(place(&built.why_rank(6, 1)), Some((2, 6)));
        let stalls = built.run.stalls(&StallsQuery::default()).unwrap().stalls;
        let origins: Vec<_> =
            stalls.iter().map(|s| (s.step.0, s.origin.as_ref().unwrap().rank.0)).collect();
        assert_eq!(origins, [(0, 0), (3, 1), (6, 2)]);
    }
    for built in Built::variants(&ring) {
        assert_eq!(place(&built.why(10)), Some((2, 10)));
        assert_eq!(place(&built.why_rank(11, 0)), Some((2, 10)));
    }
}

#[test]
fn a_larger_delay_that_slack_absorbed_is_not_blamed() {
    // Rank 0 works 449 ms longer than rank 1 in every step, so the path crosses rank 1's delay.
    let program = |later: i64| {
        Job::run(4, 9, |job| {
            job.work("first", &[(0, job.step, 449 * MS), (1, 5, 450 * MS)]);
            job.allreduce();
            job.work("second", &[(3, 5, later)]);
            job.allreduce();
        })
    };
    for built in Built::variants(&program(300 * MS)) {
        let why = built.why(5);
        assert_eq!(place(&why), Some((3, 5)));
        assert_near(why.origin.unwrap().gain_ns.0, 300 * MS, US);
    }
    for built in Built::variants(&program(0)) {
        assert_eq!(built.why(5).origin, None);
    }
}

#[test]
fn two_delays_that_merge_are_one_origin_and_a_later_one_is_the_runner_up() {
    // The 350 ms delay overlaps one of 320 ms, and a third adds 100 ms after both.
    let trace = Job::run(4, 9, |job| {
        job.work("first", &[(0, 5, 350 * MS), (1, 5, 320 * MS)]);
        job.message(0, 2);
        job.message(1, 2);
        job.work("second", &[(2, 5, 100 * MS)]);
        job.allreduce();
    });
    for built in Built::variants(&trace) {
        let why = built.why(5);
        assert_eq!(place(&why), Some((0, 5)), "{why:#?}");
        let origin = why.origin.unwrap();
        assert_eq!((origin.companions, why.runners_up[0].rank.0), (1, 2));
        assert_near(origin.gain_ns.0, 350 * MS, 10 * US);
        assert_near(why.runners_up[0].gain_ns.0, 100 * MS, 10 * US);
    }
}

#[test]
fn ranks_that_stall_side_by_side_are_one_origin_unless_all_do() {
    for built in Built::variants(&meeting(9, &[(1, 5, 300 * MS), (2, 5, 300 * MS + US)])) {
        let origin = built.why(5).origin.unwrap();
        assert_eq!((origin.rank.0, origin.companions, built.why(5).removal.len()), (2, 1, 2));
        assert_near(origin.gain_ns.0, 300 * MS, 10 * US);
    }
    for built in Built::variants(&meeting(9, &[0, 1, 2, 3].map(|rank| (rank, 5, 300 * MS)))) {
        let why = built.why(5);
        assert_eq!((why.verdict, &why.origin), (Verdict::NoSingleOrigin, &None));
        assert_eq!((why.causes[0].kind, why.causes[0].ranks), (CauseKind::AllRanks, 4));
    }
}

#[test]
fn a_single_step_is_judged_by_its_peers() {
    let why = Built::new(&meeting(1, &[(2, 0, 300 * MS)])).why(0);
    assert_eq!((place(&why), chain(&why).len()), (Some((2, 0)), 2));
    assert_near(why.excess_ns.0, 300 * MS, US);
}

#[test]
fn healthy_steps_have_no_origin() {
    for pattern in Pattern::APPLICATIONS {
        let built = Built::new(&Spec::new(pattern, 64, 17, 3).in_memory());
        for step in 0..17 {
            let why = built.why(step);
            assert_eq!(why.origin, None, "{pattern}: {}", why.answer);
            assert!(why.chain.is_empty());
        }
        let stalls = built.run.stalls(&StallsQuery::default()).unwrap();
        assert_eq!(stalls.stalls, [], "{pattern}");
    }
}

#[test]
fn a_rank_that_is_always_slow_is_named_as_that() {
    let extras: Vec<_> = (0..9).map(|step| (2, step, 5 * MS)).collect();
    let by_scenario = Built::new(&meeting(9, &[])).under(&[("slow-compute", "rank=2,by=50%")]);
    for built in Built::variants(&meeting(9, &extras)).into_iter().chain([by_scenario]) {
        for why in [built.why(4), built.why_rank(4, 0)] {
            assert_eq!((why.verdict, &why.origin), (Verdict::AlwaysSlow, &None));
            assert_eq!((why.causes[0].rank.0, &*why.causes[0].region), (2, "work"));
            assert_near(why.causes[0].excess_ns.0, 5 * MS, 5 * US);
            assert!(why.answer.contains("rank 2 on node 2 is always slow"), "{}", why.answer);
        }
        assert_eq!(chain(&built.why_rank(4, 0)), [0, 2]);
    }
}

#[test]
fn heavy_work_that_moves_between_ranks_is_no_stall() {
    let extras: Vec<_> = (0..12).map(|step| (step % 4, step, 30 * MS)).collect();
    let built = Built::new(&meeting(12, &extras));
    let why = built.why(6);
    assert_eq!((why.verdict, why.origin, why.causes[0].rank.0), (Verdict::Imbalance, None, 2));
    assert_eq!(built.stalls().found, 0);
}

#[test]
fn more_iterations_and_small_delays_all_over_have_no_single_origin() {
    let trace = Job::run(4, 9, |job| {
        job.work("physics", &[]);
        for round in 0..if job.step == 3 { 90 } else { 30 } {
            for rank in 0..4 {
                let extra = if (job.step, rank) == (6, round % 4) { 500 * US } else { 0 };
                job.rank(rank).region("solver").compute(400 * US + extra);
            }
            job.allreduce();
        }
    });
    for built in Built::variants(&trace) {
        let (more, small) = (built.why(3), built.why(6));
        for why in [&more, &small] {
            assert_eq!((why.verdict, &why.origin), (Verdict::NoSingleOrigin, &None));
            assert_eq!(why.causes[0].region, "solver");
            assert_near(why.causes[0].excess_ns.0, why.excess_ns.0, why.excess_ns.0 / 20);
        }
        assert_eq!(more.causes[0].kind, CauseKind::MoreWork);
        assert_eq!((small.causes[0].kind, small.causes[0].ranks), (CauseKind::ManySmallDelays, 4));
    }
}

#[test]
fn what_a_scenario_adds_is_blamed_in_its_run() {
    let built = Built::new(&meeting(40, &[]));
    let delayed = built.under(&[("delay", "rank=3,step=7,for=300ms")]).why(7);
    assert_eq!(place(&delayed), Some((3, 7)));
    assert_near(delayed.origin.unwrap().gain_ns.0, 300 * MS, US);

    // The job is so short that some seeds give it no detour.
    let seeds = ["0", "1", "2", "3", "4", "5"];
    let runs = seeds
        .map(|seed| built.under(&[("jitter", "rank=1,share=20%,detour=50ms"), ("seed", seed)]));
    let total = |built: &Built| built.run.summary.outline.total();
    let slowed: Vec<_> = runs.iter().filter(|noisy| total(noisy) > total(&built)).collect();
    assert!(slowed.len() >= 3, "{} runs met a detour", slowed.len());
    for noisy in slowed {
        let worst = &noisy.run.stalls(&StallsQuery::default()).unwrap().stalls[0];
        let origin = worst.origin.as_ref().unwrap();
        assert_eq!((origin.rank.0, origin.kind), (1, OriginKind::Noise));
        assert_eq!(chain(&noisy.why(worst.step.0)).last(), Some(&1));
    }
}

#[test]
fn a_small_delay_does_not_take_the_name_of_a_far_larger_one_in_its_step() {
    // Both lie on the path, in the same region, one after the other.
    let trace = Job::run(4, 9, |job| {
        job.work("work", &[(0, 5, 16 * MS)]);
        job.allreduce();
        job.work("work", &[(1, 5, 300 * MS)]);
        job.allreduce();
    });
    for built in Built::variants(&trace) {
        let why = built.why(5);
        assert_eq!(place(&why), Some((1, 5)), "{why:#?}");
        let origin = why.origin.unwrap();
        assert_eq!((origin.companions, why.runners_up[0].rank.0), (0, 0));
        assert_near(origin.gain_ns.0, 300 * MS, 10 * US);
    }
}

#[test]
fn whole_nodes_that_are_slow_in_turn_are_faults_and_a_load_that_drifts_over_them_is_not() {
    let slow_nodes = |per_node: u32, is_slow: &dyn Fn(u32, u32) -> bool| {
        let mut trace = TraceBuilder::new(32 * per_node).ranks_per_node(per_node);
        for step in 0..120 {
            let enter = |rank| {
                let ns = 10 * MS * (1 + i64::from(is_slow(rank, step)));
                let ns = ns + scatter_ns([3, rank, step], 100 * US);
                trace.rank(rank).step(step).region("physics").compute(ns).now_ns()
            };
            let last_ns = (0..32 * per_node).map(enter).max().unwrap();
            (0..32 * per_node).for_each(|rank| _ = trace.rank(rank).allreduce(last_ns + 5 * US));
        }
        let found = Built::new(&trace.finish()).run.diagnose().unwrap().findings;
        let slow = found.iter().filter(|own| own.kind == FindingKind::Slow);
        BTreeSet::from_iter(slow.flat_map(|own| &own.ranks).map(|rank| rank.0 / per_node))
    };
    for per_node in [2, 4, 16] {
        for nodes in [&[5, 22][..], &[5, 22, 30], &[1, 2, 3, 4], &[2, 9, 11, 17, 20, 28]] {
            let in_turn = |rank, step| rank / per_node == nodes[step as usize * nodes.len() / 120];
            assert_eq!(Vec::from_iter(slow_nodes(per_node, &in_turn)), nodes, "{per_node} a node");
        }
    }
    let sockets = |rank, step: u32| rank / 4 == [4, 14, 22][step as usize / 40];
    assert_eq!(Vec::from_iter(slow_nodes(8, &sockets)), [2, 7, 11]);
    let drifting = |rank: u32, step: u32| (step / 12..step / 12 + 4).contains(&rank);
    assert_eq!(slow_nodes(4, &drifting), BTreeSet::new());
    let everywhere = |rank: u32, step: u32| rank / 16 == step / 15;
    assert_eq!(slow_nodes(4, &everywhere), BTreeSet::new());
}

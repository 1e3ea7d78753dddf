//! Work outside the steps. That before the first is named after whichever call a rank makes next.

use ripplecast_blame::answer::DoubtKind;
use ripplecast_trace::{RankId, Step};

use crate::books::scatter_ns;
use crate::diagnosed::diagnosis;
use crate::job::Job;
use crate::support::{Built, MS, US, assert_near};

/// Each rank sets up for as long as `set_up_ms` says. Then pairs swap a message, and the odd rank sends first.
fn swapping(set_up_ms: impl Fn(u32) -> i64) -> Built {
    Built::new(&Job::run(8, 20, |job| {
        if job.step == 0 {
            for (odd, even) in (0..8).step_by(2).map(|even| (even + 1, even)) {
                job.rank(odd).step(Step::NONE.0).region("give").compute(set_up_ms(odd) * MS);
                job.rank(even).step(Step::NONE.0).region("take").compute(set_up_ms(even) * MS);
                job.message(odd, even);
                job.rank(odd).region("take").compute(US);
                job.rank(even).region("give").compute(US);
                job.message(even, odd);
            }
            job.allreduce();
            (0..8).for_each(|rank| _ = job.rank(rank).step(0));
        }
        job.work("work", &[]);
        job.allreduce();
    }))
}

#[test]
fn an_equal_set_up_in_unlike_regions_is_no_stall() {
    let found = diagnosis(&swapping(|_| 1000));
    assert!(found.findings.is_empty() && found.lost_ns.0 == 0, "{found:?}");
}

#[test]
fn a_longer_set_up_among_those_is_named_alone_and_priced() {
    let found = diagnosis(&swapping(|rank| if rank == 2 { 1700 } else { 1000 }));
    let [stall] = &found.findings[..] else { panic!("{found:?}") };
    assert_eq!(stall.ranks, [RankId(2)]);
    assert_near(stall.gain_ns.0, 700 * MS, 5 * MS);
    assert_near(stall.evidence[0].excess_ns.0, 700 * MS, 5 * MS);
}

/// Eight ranks have 50 steps, and then a loop of 40 rounds in which they go at some pace.
fn with_second_loop(pace: impl Fn(u32, u32) -> f64) -> Built {
    Built::new(&Job::run(8, 50, |job| {
        job.work("relax", &[]);
        job.allreduce();
        for round in if job.step == 49 { 0..40 } else { 0..0 } {
            for rank in 0..8 {
                let ns = 10 * MS + scatter_ns([3, rank, round], 200 * US);
                let ns = (pace(rank, round) * ns as f64) as i64;
                job.rank(rank).step(Step::NONE.0).region("advance").compute(ns);
            }
            job.allreduce();
        }
    }))
}

#[test]
fn a_loss_in_a_loop_after_the_steps_is_not_denied() {
    assert!(diagnosis(&with_second_loop(|_, _| 1.)).answer.contains("No fault"));
    for (ranks, rounds, pace, kind) in [
        (2..8, 0..40, 1.5, DoubtKind::Majority),
        (3..4, 0..40, 1.15, DoubtKind::Rank),
        (0..8, 20..40, 1.5, DoubtKind::Work),
    ] {
        let is_slow = |rank, round| ranks.contains(&rank) && rounds.contains(&round);
        let built = with_second_loop(|rank, round| if is_slow(rank, round) { pace } else { 1. });
        let doubt = diagnosis(&built).doubt.unwrap();
        assert_eq!((doubt.kind, &doubt.ranks[..]), (kind, &[[ranks.start, ranks.end - 1]][..]));
        assert_eq!(doubt.region_path.as_deref(), Some("advance"));
        let lost_ns = ((pace - 1.) * (rounds.len() as i64 * 10 * MS) as f64) as i64;
        assert_near(doubt.excess_ns.0, lost_ns, lost_ns / 10);
    }
}

#[test]
fn a_loss_of_most_ranks_in_one_long_piece_is_not_denied() {
    let found = diagnosis(&swapping(|rank| if rank < 2 { 1000 } else { 1700 }));
    let doubt = found.doubt.unwrap();
    assert_eq!((doubt.kind, &doubt.ranks[..]), (DoubtKind::Majority, &[[2, 7]][..]));
    assert_near(doubt.excess_ns.0, 700 * MS, 5 * MS);
    assert_eq!(diagnosis(&swapping(|rank| 1000 + 20 * i64::from(rank))).doubt, None);
}

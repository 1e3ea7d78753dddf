//! Time that is lost often, for a while, or throughout.

use ripplecast_blame::answer::{CauseKind, FindingKind, StallsQuery, Verdict};
use ripplecast_trace::MemoryTrace;

use crate::job::Job;
use crate::support::{Built, MS, US, assert_near, place};

/// A number from 0 to 999 that looks random.
pub fn scatter(rank: u32, step: u32) -> i64 {
    let mixed = (u64::from(rank) << 32 | u64::from(step)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 40) as i64 % 1_000
}

/// In each step, ranks compute `work_ns` and up to 1% more, and then meet.
fn job(ranks: u32, steps: u32, work_ns: impl Fn(u32, u32) -> i64) -> MemoryTrace {
    Job::run(ranks, steps, |job| {
        for (rank, step) in (0..ranks).zip(std::iter::repeat(job.step)) {
            let length_ns = work_ns(rank, step);
            job.rank(rank)
                .region("work")
                .compute(length_ns + length_ns * scatter(rank, step) / 100_000);
        }
        job.allreduce();
    })
}

/// Rank 2 of 4 loses `lost_ns` in some of 300 steps of 2 ms.
#[track_caller]
fn is_found(hit: impl Fn(u32) -> bool, lost_ns: i64, period: Option<u32>) {
    let built =
        Built::new(&job(4, 300, |rank, step| 2 * MS + lost_ns * i64::from(rank == 2 && hit(step))));
    let (steps, stalls): (Vec<_>, _) =
        ((0..300).filter(|&step| hit(step)).collect(), built.stalls());
    let all = StallsQuery { limit: Some(100), ..StallsQuery::default() };
    let pages = (0..stalls.found).step_by(100).map(|at| StallsQuery { offset: Some(at), ..all });
    let listed = pages.flat_map(|page| built.run.stalls(&page).unwrap().stalls);
    assert_eq!(
        listed.map(|it| it.alike.map_or(1, |alike| alike.steps)).sum::<u32>() as usize,
        steps.len()
    );
    assert!(stalls.stalls.iter().all(|stall| stall.origin.as_ref().unwrap().rank.0 == 2));
    for step in [steps[0], steps[steps.len() / 2], steps[steps.len() - 1]] {
        let why = built.why(step);
        assert_eq!(place(&why), Some((2, step)), "{}", why.answer);
        let origin = why.origin.as_ref().unwrap();
        assert_near(origin.gain_ns.0, lost_ns, lost_ns / 10);
        assert_eq!(built.gain_of(&why), origin.gain_ns.0);
        let again = origin.recurrence.unwrap();
        assert_eq!((again.steps as usize, again.period), (steps.len(), period));
        assert_eq!([again.first_step.0, again.last_step.0], [steps[0], steps[steps.len() - 1]]);
    }
}

#[test]
fn a_stall_that_recurs_is_one_and_has_its_period() {
    is_found(|step| step % 10 == 5, 30 * MS, Some(10));
    is_found(|step| step % 2 == 1, 3 * MS, Some(2));
}

#[test]
fn a_stall_in_many_or_most_steps_is_one_and_has_no_period() {
    for share in [400, 700] {
        is_found(|step| scatter(9, step) < share, 4 * MS, None);
    }
}

#[test]
fn a_slowdown_that_lasts_is_a_stall_even_if_it_is_slight() {
    is_found(|step| (200..260).contains(&step), 4 * MS, None);
    is_found(|step| step >= 100, 400 * US, None);
}

#[test]
fn a_rank_that_is_slow_all_through_a_step_is_its_origin() {
    let program = |slow: &'static [u32]| {
        Job::run(8, 20, move |job| {
            for (region, rounds) in [("physics", 1), ("solver", 30)] {
                for _ in 0..rounds {
                    for rank in 0..8 {
                        let slowed = region == "solver" && job.step >= 12 && slow.contains(&rank);
                        job.rank(rank)
                            .region(region)
                            .compute(400 * US + 500 * US * i64::from(slowed));
                    }
                    job.allreduce();
                }
            }
        })
    };
    for slow in [&[5][..], &[4, 5]] {
        for built in Built::variants(&program(slow)) {
            let why = built.why(15);
            let origin = why.origin.as_ref().unwrap();
            assert!(slow.contains(&origin.rank.0));
            assert_eq!((&*origin.region, origin.companions as usize + 1), ("solver", slow.len()));
            assert_near(origin.gain_ns.0, 15 * MS, 10 * US);
            assert_eq!(built.gain_of(&why), origin.gain_ns.0);
            assert_eq!(origin.recurrence.unwrap().steps, 8);
        }
    }
}

#[test]
fn a_loss_that_all_ranks_share_is_not_healthy_and_buries_no_stall() {
    let built = Built::new(&job(4, 300, |rank, step| {
        2 * MS + 20 * MS * i64::from(step >= 200) + 5 * MS * i64::from((rank, step) == (1, 50))
    }));
    let (why, stalls) = (built.why(250), built.stalls());
    assert_eq!((why.verdict, why.causes[0].kind), (Verdict::NoSingleOrigin, CauseKind::AllRanks));
    assert_eq!((stalls.found, stalls.stalls[1].step.0), (2, 50));
    let alike = stalls.stalls[0].alike.unwrap();
    assert_eq!((alike.steps, alike.first_step.0, alike.last_step.0), (100, 200, 299));
    assert_near(alike.excess_ns.0, 2_000 * MS, 30 * MS);
}

#[test]
fn work_that_all_ranks_do_in_some_steps_is_no_stall_and_hides_none() {
    let built = Built::new(&Job::run(4, 60, |job| {
        job.work("work", &[(3, 29, 20 * MS)]);
        job.allreduce();
        if job.step % 10 == 9 {
            job.work("radiation", &[0, 1, 2, 3].map(|rank| (rank, job.step, 300 * MS)));
            job.allreduce();
        }
    }));
    assert_eq!(built.why(19).causes[0].kind, CauseKind::MoreWork);
    assert_eq!((place(&built.why(29)), built.stalls().found), (Some((3, 29)), 1));
}

#[track_caller]
fn always_slow(trace: &MemoryTrace, slow: &[u32]) {
    let built = Built::new(trace);
    let sorted = |causes: &[ripplecast_blame::answer::Cause]| {
        let named = causes.iter().filter(|cause| cause.kind == CauseKind::AlwaysSlow);
        let mut ranks: Vec<_> = named.map(|cause| cause.rank.0).collect();
        ranks.sort_unstable();
        ranks
    };
    assert_eq!(sorted(&built.stalls().slow_ranks), slow);
    for why in (3..100).step_by(11).map(|step| built.why(step)) {
        assert_eq!(
            (why.verdict == Verdict::AlwaysSlow, sorted(&why.causes)),
            (!slow.is_empty(), slow.to_vec())
        );
    }
}

#[test]
fn all_ranks_that_are_a_tenth_slower_are_named_in_every_step() {
    for (ranks, slow) in [(2, &[1][..]), (16, &[11]), (16, &[3, 4, 12])] {
        let work_ns = |rank, step| {
            (2 * MS + scatter(step, rank) * 200) * if slow.contains(&rank) { 11 } else { 10 } / 10
        };
        always_slow(&job(ranks, 100, work_ns), slow);
    }
}

#[test]
fn nobody_is_always_slow_where_all_take_turns() {
    for ranks in [2, 4, 64] {
        let heavy = |rank, step| step / 5 % ranks == rank;
        always_slow(
            &job(ranks, 100, |rank, step| 2 * MS + 800 * US * i64::from(heavy(rank, step))),
            &[],
        );
        always_slow(&job(ranks, 100, |rank, step| 2 * MS + scatter(step, rank) * US), &[]);
    }
}

#[test]
fn each_part_of_a_coupled_job_is_compared_with_itself() {
    // No region has a name. Ranks 6 to 9 compute longer, and take `ratio` steps for each of the rest.
    let coupled = |ratio: u32, slow: u32| {
        Job::run(10, 100, move |job| {
            let step = job.step;
            for rank in 0..6 {
                job.rank(rank).compute(if rank == slow { 5 * MS } else { 4 * MS });
            }
            job.allreduce_of(1, &[0, 1, 2, 3, 4, 5]);
            for part in 0..ratio {
                for rank in 6..10 {
                    let length_ns = if rank == slow { 7 * MS } else { 6 * MS } / i64::from(ratio);
                    job.rank(rank).step(step * ratio + part).compute(length_ns);
                }
                (0..2).for_each(|_| job.allreduce_of(2, &[6, 7, 8, 9]));
            }
            job.allreduce();
        })
    };
    for ratio in [1, 3] {
        always_slow(&coupled(ratio, 2), &[2]);
        always_slow(&coupled(ratio, 8), &[8]);
        always_slow(&coupled(ratio, 10), &[]);
    }
}

#[test]
fn a_slower_network_is_lost_time_in_however_many_steps() {
    for slow in [40..50, 20..120] {
        let built = Built::new(&Job::run(8, 120, |job| {
            job.work("work", &[]);
            let (step, last_ns) = (job.step, job.now(0));
            let flight_ns = if slow.contains(&step) { 3 * MS } else { MS };
            for rank in 0..8 {
                job.rank(rank).allreduce(last_ns + flight_ns + scatter(rank, step) * 20);
            }
        }));
        let lost_ns = 2 * MS * slow.len() as i64;
        assert_near(built.run.diagnose().unwrap().lost_ns.0, lost_ns, lost_ns / 10);
    }
}

#[test]
fn so_is_one_that_only_a_server_without_steps_waits_for() {
    let case = ripplecast_judge::Mixed::draw(30362);
    let found = Built::new(&case.execution.table.import().unwrap()).run.diagnose().unwrap();
    assert_eq!(found.findings[0].kind, FindingKind::Communication);
    assert_near(found.findings[0].gain_ns.0, 143 * MS, 14 * MS);
}

#[test]
fn a_rank_that_always_shares_its_core_loses_its_time_in_calls_too() {
    let built = Built::new(&Job::run(8, 60, |job| {
        let step = job.step;
        job.work("work", &[(3, step, 4 * MS)]);
        let done_ns = job.now(3) + 2 * MS;
        job.rank(3).collective(ripplecast_trace::Collective::Reduce, Some(0), done_ns);
        for rank in (0..8).filter(|&rank| rank != 3) {
            let end_ns = if rank == 0 { done_ns - 2 * MS } else { job.now(rank) } + 5 * US;
            job.rank(rank).collective(ripplecast_trace::Collective::Reduce, Some(0), end_ns);
        }
        job.allreduce();
    }));
    assert_near(built.run.diagnose().unwrap().lost_ns.0, 60 * 6 * MS, 10 * MS);
}

#[test]
fn a_rank_far_above_others_that_are_slow_has_a_finding_of_its_own() {
    let work_us = |rank| [2_000, 1_600, 1_500, 1_400].get(rank as usize).unwrap_or(&1_000);
    let found = Built::new(&job(12, 40, |rank, _| work_us(rank) * US)).run.diagnose().unwrap();
    assert!(found.findings.iter().any(|own| own.ranks.len() == 1 && own.ranks[0].0 == 0));
}

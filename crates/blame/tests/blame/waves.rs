//! Delays that travel for many steps: their chains and their reach.

use ripplecast_blame::answer::StallsQuery;
use ripplecast_trace::Step;

use crate::books::scatter_ns;
use crate::job::{FLIGHT, Job};
use crate::support::{Built, MS, US, assert_near, chain, place};

#[test]
fn a_wave_is_followed_back_through_every_step_that_it_travelled() {
    let trace = Job::run(40, 36, |job| {
        job.work("work", &[(3, 2, 300 * MS)]);
        job.shift();
    });
    for built in Built::variants(&trace) {
        let why = built.why_rank(31, 33);
        assert_eq!(place(&why), Some((3, 2)));
        assert_eq!(chain(&why), (3..=33).rev().collect::<Vec<_>>());
        for pair in why.chain.windows(2) {
            assert_near(pair[0].waited_ns.0, 300 * MS, 100 * US);
            assert_eq!(pair[1].released_ns, Some(pair[0].start_ns + pair[0].waited_ns));
        }
        let reach = why.reach.as_ref().unwrap();
        assert_eq!((reach.ranks_hit, reach.hops, reach.died_in_step), (34, 34, None));
        assert_near(reach.hops_per_second.unwrap() as i64, 100, 1);

        let page = why.clone().page(Some(10), Some(5));
        assert_eq!((chain(&page), page.chain_length), (vec![23, 22, 21, 20, 19], 31));
        assert_eq!(built.run.stalls(&StallsQuery::default()).unwrap().found, 1);
    }
}

#[test]
fn a_delay_that_slack_absorbs_is_an_unusual_wait_and_dies() {
    // Ranks 0 and 1 have 90 ms of slack before they meet the slow rank 2.
    let trace = Job::run(4, 12, |job| {
        job.work("first", &[(0, 6, 80 * MS)]);
        job.message(0, 1);
        job.work("second", &[(2, job.step, 90 * MS)]);
        job.allreduce();
    });
    for built in Built::variants(&trace) {
        assert_eq!(built.why(6).origin, None);
        let why = built.why_rank(6, 1);
        assert_eq!((place(&why), chain(&why)), (Some((0, 6)), vec![1, 0]));
        let reach = why.reach.unwrap();
        assert_eq!((reach.ranks_hit, reach.died_in_step), (1, Some(Step(6))));
        assert_near(reach.time_lost_ns.0, 80 * MS, 10 * US);
    }
}

#[test]
fn a_step_can_be_long_because_of_a_stall_in_an_earlier_one() {
    // Rank 0 runs ahead, and has left step 2 before rank 2, which sets the pace. Every fifth step
    // its message sets off 190 ms of work on rank 1, for which there is usually time enough.
    let trace = Job::run(3, 20, |job| {
        let (arrival, extra) = (job.now(0) + FLIGHT, if job.step == 2 { 260 * MS } else { 0 });
        job.rank(2).region("pace").compute(100 * MS);
        job.rank(1).region("idle").compute(MS);
        if job.step % 5 == 3 {
            job.send(0, 1);
            job.recv(1, 0, arrival);
            job.rank(1).region("consume").compute(190 * MS);
        }
        job.rank(0).region("produce").compute(10 * MS + extra);
        // Only a rank that deals with the others shares their steps.
        if job.step == 15 {
            job.message(0, 2);
        }
    });
    for built in Built::variants(&trace) {
        assert_eq!(built.why(2).origin, None);
        let why = built.why(3);
        assert_eq!((place(&why), chain(&why)), (Some((0, 2)), vec![1, 0]), "{why:#?}");
        assert_near(why.origin.unwrap().gain_ns.0, 80 * MS, 10 * US);
    }
}

#[test]
fn the_steps_that_a_stall_only_times_by_other_ranks_are_not_listed() {
    for seed in 0..8 {
        // Three rings of four, which never meet.
        let trace = Job::run(12, 30, |job| {
            let extra = |rank| scatter_ns([seed, rank, job.step], 400 * US);
            let mut extras = Vec::from_iter((0..12).map(|rank| (rank, job.step, extra(rank))));
            extras.push((6, 6, 250 * MS));
            job.work("work", &extras);
            for hop in [3, 9] {
                let arrivals =
                    Vec::from_iter((0..12).map(|from| job.send(from, (from + hop) % 12)));
                (0..12).for_each(|from| job.recv((from + hop) % 12, from, arrivals[from as usize]));
            }
        });
        let found = Built::new(&trace).stalls();
        assert_eq!(found.stalls[0].step, Step(6));
        for own in &found.stalls {
            assert_eq!(own.origin.as_ref().map(|it| it.rank.0), Some(6), "{}", own.answer);
        }
    }
}

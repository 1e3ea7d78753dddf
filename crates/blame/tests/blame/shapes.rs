//! Programs whose steps do not show a stall in the plain way.

use ripplecast_blame::answer::{CauseKind, StallKind};
use ripplecast_trace::{Step, TraceBuilder};

use crate::diagnosed::diagnosis;
use crate::frequent::scatter;
use crate::job::Job;
use crate::support::{Built, MS, US, assert_near, place, real};

/// The rank of each listed origin, worst first.
fn origins(built: &Built) -> Vec<u32> {
    built
        .stalls()
        .stalls
        .iter()
        .map(|stall| stall.origin.as_ref().expect(&stall.answer).rank.0)
        .collect()
}

#[test]
fn the_stalls_in_a_trace_of_one_step_are_listed() {
    let program = |stalls: &'static [(u32, u32, i64)]| {
        Job::run(8, 1, move |job| {
            for round in 0..40 {
                let now = stalls.iter().filter(|stall| stall.1 == round);
                job.work("work", &now.map(|&(rank, _, ns)| (rank, 0, ns)).collect::<Vec<_>>());
                job.shift();
                job.allreduce();
            }
        })
    };
    for built in Built::variants(&program(&[(6, 9, 30 * MS), (3, 25, 50 * MS)])) {
        let worst = &built.stalls().stalls[0];
        assert_eq!((origins(&built), worst.kind), (vec![3, 6], StallKind::Work));
        assert_near(worst.origin.as_ref().unwrap().gain_ns.0, 50 * MS, 10 * US);
    }
    assert_eq!(Built::new(&program(&[])).stalls().found, 0);
}

/// Rank 0 deals out tasks of 2 to 8 ms. `change` gets the worker, its time and the task's length.
fn farm(change: impl Fn(u32, i64, i64) -> i64) -> Built {
    Built::new(&Job::run(6, 1, |job| {
        let mut results = [0; 6];
        for task in 0..400 {
            let worker = (1..6).min_by_key(|&worker| results[worker as usize]).unwrap();
            if results[worker as usize] > 0 {
                job.recv(0, worker, results[worker as usize]);
            }
            job.message(0, worker);
            let length_ns = change(worker, job.now(worker), 2 * MS + scatter(0, task) * 6 * US);
            job.rank(worker).region("task").compute(length_ns).region("talk");
            results[worker as usize] = job.send(worker, 0);
        }
        (1..6).for_each(|worker| job.recv(0, worker, results[worker as usize]));
    }))
}

#[test]
fn a_worker_that_stalls_or_is_slow_is_named_though_the_others_make_up_for_it() {
    let is_hit = |worker, now_ns| worker == 4 && (60 * MS..100 * MS).contains(&now_ns);
    let stalled = farm(|worker, now_ns, ns| ns + 80 * MS * i64::from(is_hit(worker, now_ns)));
    assert_eq!((origins(&stalled), place(&stalled.why(0))), (vec![4], Some((4, 0))));

    let slow = farm(|worker, _, ns| if worker == 2 { 2 * ns } else { ns }).stalls().slow_ranks;
    assert_eq!(slow.iter().map(|cause| cause.rank.0).collect::<Vec<_>>(), [2]);
    let clean = farm(|_, _, ns| ns).stalls();
    assert_eq!((clean.found, clean.slow_ranks.len()), (0, 0));
}

#[test]
fn ranks_that_meet_at_rank_0_in_every_step_are_no_farm() {
    for (ranks, more_from) in [(4, 39), (16, 39), (8, 0)] {
        let built = Built::new(&Job::run(ranks, 40, |job| {
            job.work("work", &[(2, 10, 200 * MS)]);
            (1..ranks).for_each(|rank| job.message(rank, 0));
            (1..ranks).for_each(|rank| job.message(0, rank));
            if job.step >= more_from {
                job.message(3, 0);
            }
        }));
        let found = diagnosis(&built);
        assert_near(found.lost_ns.0, 200 * MS, MS);
        assert_near(found.findings[0].gain_ns.0, 200 * MS, MS);
    }
}

#[test]
fn a_farm_that_works_in_rounds_has_its_slow_worker_priced() {
    let rounds = |pace: i64| {
        Built::new(&Job::run(5, 10, |job| {
            (0..5).for_each(|rank| _ = job.rank(rank).step(Step::NONE.0));
            for task in 0..200 {
                let worker = (1..5).min_by_key(|&worker| job.now(worker)).unwrap();
                job.message(worker, 0);
                job.message(0, worker);
                let ns =
                    (10 * MS + scatter(job.step, task) * US) * if worker == 2 { pace } else { 1 };
                job.rank(worker).region("task").compute(ns).region("talk");
            }
            job.allreduce();
        }))
    };
    let (slow, clean) = (rounds(4), rounds(1));
    assert_eq!(slow.run.summary.plan.groups[0].steps.len(), 10);
    let (first, cost_ns) = (&diagnosis(&slow).findings[0], slow.total_ns() - clean.total_ns());
    assert_eq!(Vec::from_iter(first.ranks.iter().map(|it| it.0)), [2], "{}", first.text);
    assert_near(first.farm_gain_ns.unwrap().0, cost_ns, cost_ns / 4);
}

#[test]
fn a_farm_stays_one_if_its_slow_worker_ends_each_round_or_its_master_stalls() {
    let tasks = 48;
    for master_ns in [0, 600 * MS] {
        let built = Built::new(&Job::run(9, 20, |job| {
            let mut workers = Vec::from_iter(1..9);
            for task in 0..tasks + 8 {
                let worker = workers.iter().copied().min_by_key(|&it| job.now(it)).unwrap();
                job.message(worker, 0);
                let deal_ns = 2 * US + master_ns * i64::from((job.step, task) == (3, tasks / 2));
                job.rank(0).compute(deal_ns);
                job.message(0, worker);
                let ns = 10 * MS + scatter(job.step, task) * US / 2;
                if task < tasks {
                    let pace = if worker == 2 { 4 } else { 1 };
                    job.rank(worker).region("task").compute(pace * ns).region("talk");
                } else {
                    workers.retain(|&it| it != worker);
                }
            }
            job.allreduce();
        }));
        let found = diagnosis(&built).findings;
        let mut own = found.iter().filter(|it| it.farm_gain_ns.is_some());
        assert_eq!(own.next().map(|it| it.ranks[0].0), Some(2), "{master_ns}: {found:?}");
    }
}

#[test]
fn the_fill_of_a_pipeline_is_no_stall() {
    let pipeline = |stalls: &'static [(u32, u32, i64)]| {
        Job::run(24, 20, move |job| {
            let mut arrival = 0;
            for rank in 0..24 {
                if rank > 0 {
                    job.recv(rank, rank - 1, arrival);
                }
                let own = stalls.iter().filter(|stall| (stall.0, stall.1) == (rank, job.step));
                let length_ns = 10 * MS + own.map(|stall| stall.2).sum::<i64>();
                job.rank(rank).region("work").compute(length_ns).region("talk");
                if rank < 23 {
                    arrival = job.send(rank, rank + 1);
                }
            }
        })
    };
    for built in Built::variants(&pipeline(&[(7, 12, 30 * MS)])) {
        assert_eq!(origins(&built), [7]);
        assert_eq!(built.why(0).causes[0].kind, CauseKind::OneAfterAnother);
    }
    let built = Built::new(&pipeline(&[(7, 12, 50 * MS), (15, 0, 20 * MS)]));
    assert_eq!((origins(&built), place(&built.why(0))), (vec![7, 15], Some((15, 0))));
}

#[test]
fn a_slow_ranks_excess_is_that_of_a_step_however_few_the_steps_are() {
    for (steps, regions, start_up) in [(1, 1, 0), (2, 1, 0), (8, 1, 0), (2, 3, 0), (1, 1, 200)] {
        let mut trace = TraceBuilder::new(8);
        let in_steps = (0..40 * steps).map(|round| round / 40);
        for (round, step) in (1..).zip(std::iter::repeat_n(Step::NONE.0, start_up).chain(in_steps))
        {
            for rank in 0..8 {
                let own = trace.rank(rank).step(step);
                for region in &["a", "b", "c"][..regions] {
                    own.region(region)
                        .compute(if rank == 2 { 18 * MS } else { 9 * MS } / regions as i64);
                }
                own.region("sum").allreduce(round * (18 * MS + 5 * US));
            }
        }
        let slow = Built::new(&trace.finish()).stalls().slow_ranks;
        assert_eq!(Vec::from_iter(slow.iter().map(|own| own.rank.0)), [2]);
        assert_near(slow[0].excess_ns.0, 360 * MS, MS);
    }
}

#[test]
fn a_rank_with_far_less_work_is_not_slow_for_the_middle_one_of_its_few_pieces() {
    // A set-up, a call's overhead, and a report that only rank 0 prints.
    let mut trace = TraceBuilder::new(16);
    for rank in 0..16 {
        let pieces = if rank == 0 { [100 * US, 200, 10 * US] } else { [500 * US, 200, 700] };
        for (round, ns) in (1..).zip(pieces) {
            trace.rank(rank).compute(ns).allreduce(500 * US + round * 20 * US);
        }
    }
    assert_eq!(Built::new(&trace.finish()).stalls().slow_ranks, []);
    let Some(built) = real("tracer-stencil4d-32", None) else { return };
    assert_eq!(built.stalls().slow_ranks, []);
}

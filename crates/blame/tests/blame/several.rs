//! Each of several losses, or of a lasting one's regions, gets its own part of the blame.

use ripplecast_blame::answer::{CauseKind, Interval, Waits, WaitsQuery};
use ripplecast_trace::{Op, Step, Unmodelled};

use crate::books::scatter_ns;
use crate::diagnosed::diagnosis;
use crate::job::Job;
use crate::statements::lockstep;
use crate::support::{Built, MS, US, assert_near};

fn waits(built: &Built, steps: Option<Interval>) -> Waits {
    let (summary, query) = (&*built.run.summary, WaitsQuery { steps, ..WaitsQuery::default() });
    summary.waits(&query, &(summary, &built.local.totals), Some(&built.run)).unwrap()
}

/// A ring with a global sum in every tenth step. Rank 3 stalls in step 22, and rank 19 in step 24.
fn two_waves(draw: u32) -> Built {
    Built::new(&Job::run(32, 60, |job| {
        let step = job.step;
        let scatter = (0..32).map(|rank| (rank, step, scatter_ns([draw, rank, step], 30 * US)));
        job.work("work", &Vec::from_iter(scatter.chain([(3, 22, 200 * MS), (19, 24, 200 * MS)])));
        job.shift();
        if step % 10 == 9 {
            job.allreduce();
        }
    }))
}

#[test]
fn two_stalls_whose_waves_merge_are_both_listed_and_priced() {
    for built in (0..6).map(two_waves) {
        let mut ranks = Vec::from_iter(
            built.stalls().stalls.iter().map(|it| it.origin.as_ref().unwrap().rank.0),
        );
        ranks.sort_unstable();
        assert_eq!(ranks, [3, 19]);
        assert_near(diagnosis(&built).findings.iter().map(|it| it.gain_ns.0).sum(), 200 * MS, MS);
    }
}

#[test]
fn the_efficiency_of_steps_that_a_wave_crosses_has_their_waiting() {
    let found = waits(&two_waves(0), Some(Interval { first: 26, last: 28 }));
    let [compute, waiting] = [found.compute_ns, found.total.waiting_ns].map(|ns| ns.0 as f64);
    assert!(
        waiting > compute
            && found.efficiency.unwrap().parallel < 1.001 * compute / (compute + waiting)
    );
}

#[test]
fn stalls_and_why_name_both_stalls_of_one_step() {
    let built = Built::new(&Job::run(8, 30, |job| {
        for (region, stall) in [("dyn", (3, 20, 200 * MS)), ("phys", (7, 20, 150 * MS))] {
            job.work(region, &[stall]);
            job.allreduce();
        }
    }));
    assert!(
        built.why(20).answer.contains("rank 7 ") && built.stalls().notes[0].contains("rank 7 ")
    );
}

#[test]
fn each_delay_along_a_pipeline_is_charged_its_own_waiting() {
    let late = [(2, 20, 20 * MS), (4, 20, 18 * MS), (6, 20, 35 * MS), (8, 20, 60 * MS)];
    let trace = Job::run(64, 30, |job| {
        job.work("prepare", &[]);
        for rank in 0..63 {
            let delay = late.iter().find(|it| (it.0, it.1) == (rank, job.step));
            job.rank(rank).region("solve").compute(US + delay.map_or(0, |it| it.2));
            job.message(rank, rank + 1);
        }
        job.allreduce();
    });
    for built in Built::variants(&trace) {
        let ranks = waits(&built, None).ranks;
        late.iter().for_each(|it| {
            assert_near(ranks[it.0 as usize].waiting.caused_ns.0, 63 * it.2, 6 * it.2)
        });
    }
}

#[test]
fn waiting_for_a_slow_rank_is_charged_to_the_regions_in_which_it_is_slow() {
    for first in [0, 20] {
        let built = lockstep([8, 40], |rank, step| {
            let [dynamics, physics] =
                if rank == 5 && step >= first { [40., 55.] } else { [20., 50.] };
            vec![("dyn", dynamics), ("phys", physics)]
        });
        let regions = waits(&built, None).regions;
        for (name, ms) in [("dyn", 20), ("phys", 5)] {
            let (own, ns) = (
                regions.iter().find(|it| it.region == name).unwrap(),
                7 * i64::from(40 - first) * ms * MS,
            );
            assert_near(own.caused_ns.0, ns, ns / 20);
        }
    }
}

#[test]
fn the_first_judged_step_is_not_given_as_the_onset() {
    let built = lockstep([4, 100], |rank, step| {
        vec![("work", if rank == 1 && step >= 40 { 20. } else { 10. })]
    });
    let text = |first| {
        built
            .run
            .diagnose_steps(Some(Interval { first, last: 99 }))
            .unwrap()
            .findings
            .remove(0)
            .text
    };
    assert!(text(30).ends_with("from step 40 on") && text(70).ends_with("in steps 70..99"));
}

#[test]
fn time_in_unmodelled_calls_is_no_slower_network() {
    let built = Built::new(&Job::run(4, 40, |job| {
        job.work("work", &[]);
        let end_ns = job.now(0) + if job.step >= 30 { 20 * MS } else { 10 * US };
        (0..4).for_each(|rank| {
            _ = job
                .rank(rank)
                .region("dark")
                .call(Op::Unmodelled(Unmodelled::OneSided), &[], end_ns)
                .region("talk")
        });
        job.allreduce();
    }));
    let finding =
        diagnosis(&built).findings.into_iter().find(|it| it.first_step == Some(Step(30))).unwrap();
    assert!(
        finding.text.contains("not modelled") && !finding.text.contains("network"),
        "{}",
        finding.text
    );
    assert_eq!(built.why(35).causes[0].kind, CauseKind::UnmodelledCalls);
}

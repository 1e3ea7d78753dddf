//! Bottlenecks among the stages of a pipeline, each of which has a region of its own.

use itertools::{Itertools, iproduct};
use ripplecast_blame::answer::{Diagnosis, FindingKind};

use crate::job::Job;
use crate::support::{Built, MS, US, assert_near};

/// `meets` ends the job with a collective, in which ranks wait while the pipeline drains.
fn pipeline(stages_ms: &[i64], steps: u32, meets: bool) -> Diagnosis {
    let trace = Job::run(stages_ms.len() as u32, steps, |job| {
        for (rank, ms) in (0..).zip(stages_ms) {
            // With scatter, the sound stages wait for each other now and then.
            let ns = ms * MS + i64::from((job.step + 3) * (job.step + 7 * rank) % 41) * US;
            job.rank(rank).region(&format!("stage{rank}")).compute(ns).region("talk");
            if rank + 1 < job.ranks {
                job.message(rank, rank + 1);
            }
        }
        if meets && job.step + 1 == steps {
            job.allreduce();
        }
    });
    Built::new(&trace).run.diagnose().unwrap()
}

/// What even stages gain. The first step passes through all stages, and so takes as long as before.
fn shared_ns(stages_ms: &[i64], steps: u32) -> i64 {
    let mean_ns = stages_ms.iter().sum::<i64>() * MS / stages_ms.len() as i64;
    i64::from(steps - 1) * (stages_ms.iter().max().unwrap() * MS - mean_ns)
}

fn named(found: &Diagnosis) -> Vec<usize> {
    assert!(found.findings.iter().all(|it| it.kind == FindingKind::Bottleneck), "{found:?}");
    found.findings.iter().flat_map(|it| &it.ranks).map(|it| it.index()).sorted().collect()
}

#[test]
fn the_slow_stage_alone_is_named_wherever_it_lies() {
    for (slow, ms, steps, meets) in iproduct!(0..4, [15, 100], [12, 200], [false, true]) {
        let mut stages_ms = [10; 4];
        stages_ms[slow] = ms;
        let found = pipeline(&stages_ms, steps, meets);
        assert_eq!(named(&found), [slow], "{stages_ms:?} {steps} {meets}");
        assert_near(found.findings[0].gain_ns.0, shared_ns(&stages_ms, steps), 11 * MS);
    }
}

#[test]
fn a_short_pipelines_gain_is_that_of_even_stages() {
    let all: [&[i64]; 5] = [
        &[10, 40, 10],
        &[40, 10, 10],
        &[10, 10, 10, 30],
        &[8, 12, 30, 10],
        &[10, 10, 10, 10, 10, 26, 10, 10],
    ];
    for (stages_ms, steps, meets) in iproduct!(all, [4, 5, 8], [false, true]) {
        let even_ms = vec![stages_ms.iter().sum::<i64>() / stages_ms.len() as i64; stages_ms.len()];
        let [found, even] = [stages_ms, &even_ms].map(|it| pipeline(it, steps, meets));
        let first = found.findings[0].ranks.iter().map(|it| it.index()).collect_vec();
        assert_eq!(first, [stages_ms.iter().position_max().unwrap()], "{found:?}");
        assert_eq!(named(&found), first, "{found:?}");
        let (gain_ns, shared_ns) =
            (found.findings[0].gain_ns.0, (found.total_ns - even.total_ns).0);
        let error_ns = (gain_ns - shared_ns).abs();
        assert!(20 * error_ns <= shared_ns, "{stages_ms:?} {steps} {meets}: {gain_ns} {shared_ns}");
    }
}

#[test]
fn a_pipeline_of_three_or_four_steps_has_only_its_slow_stage_named() {
    for (slow, steps, meets) in iproduct!(0..4, [3, 4], [false, true]) {
        let mut stages_ms = [10; 4];
        stages_ms[slow] = 30;
        assert_eq!(named(&pipeline(&stages_ms, steps, meets)), [slow], "{steps} {meets}");
    }
}

#[test]
fn two_equally_slow_stages_are_both_named() {
    for steps in [12, 200] {
        let found = pipeline(&[10, 10, 15, 15], steps, false);
        assert_eq!(named(&found), [2, 3]);
        assert_near(found.gain_ns.0, shared_ns(&[10, 10, 15, 15], steps), 20 * MS);
    }
}

#[test]
fn many_equally_slow_stages_are_one_bottleneck() {
    let stages_ms = [10, 15, 10, 15, 10, 10, 15, 10, 15];
    let found = pipeline(&stages_ms, 80, false);
    assert_eq!(named(&found), [1, 3, 6, 8]);
    assert_near(found.gain_ns.0, shared_ns(&stages_ms, 80), 20 * MS);
}

/// The gain is held to the same pipeline with its work shared evenly.
#[test]
fn equally_slow_stages_that_are_most_ranks_are_named() {
    let all: [&[i64]; 4] = [&[10, 18, 18, 18], &[18, 18, 18, 10], &[16, 10, 16], &[10, 90, 90, 90]];
    for (stages_ms, meets) in iproduct!(all, [false, true]) {
        let found = pipeline(stages_ms, 80, meets);
        let slow = stages_ms.iter().positions(|&ms| ms > 10).collect_vec();
        let first = &found.findings[0];
        assert_eq!(first.ranks.iter().map(|it| it.index()).collect_vec(), slow, "{found:?}");
        assert!(found.answer.contains("shared unevenly") && !found.answer.contains("No fault"));
        let mean_ms = stages_ms.iter().sum::<i64>() / stages_ms.len() as i64;
        let even = pipeline(&vec![mean_ms; stages_ms.len()], 80, meets);
        assert_near(first.gain_ns.0, (found.total_ns - even.total_ns).0, first.gain_ns.0 / 20);
    }
}

#[test]
fn sharing_work_evenly_does_not_multiply_a_light_ranks_hiccup() {
    let trace = Job::run(8, 100, |job| {
        let own_ns = 500 * US + 5 * MS * i64::from(job.step == 40);
        job.rank(0).region("deal").compute(own_ns).region("talk");
        (1..8).for_each(|rank| _ = job.rank(rank).region("work").compute(10 * MS).region("talk"));
        job.allreduce();
    });
    let found = Built::new(&trace).run.diagnose().unwrap();
    assert_near(found.findings[0].gain_ns.0, 100 * (10 * MS - 70_500 * US / 8), 6 * MS);
}

#[test]
fn sharing_work_evenly_allows_for_a_light_ranks_duty() {
    for (duty_ms, period) in iproduct!([2, 9], [2, 4, 10]) {
        let trace = Job::run(8, 100, |job| {
            if job.step % period == 0 {
                job.rank(0).region("deal").compute(duty_ms * MS).region("talk");
            }
            (1..8)
                .for_each(|rank| _ = job.rank(rank).region("work").compute(10 * MS).region("talk"));
            job.allreduce();
        });
        let found = &Built::new(&trace).run.diagnose().unwrap().findings[0];
        assert!(found.text.contains("shared unevenly"), "{found:?}");
        let shared_ns = 100 * (10 * MS - (70 * MS + duty_ms * MS / i64::from(period)) / 8);
        assert_near(found.gain_ns.0, shared_ns, shared_ns / 20);
    }
}

#[test]
fn a_balanced_pipeline_has_no_bottleneck() {
    for (ranks, steps, meets) in iproduct!([2, 4, 8], [3, 4, 6, 12, 40], [false, true]) {
        let found = pipeline(&vec![10; ranks], steps, meets);
        assert!(named(&found).is_empty(), "{ranks} {steps} {meets}: {}", found.answer);
    }
}

#[test]
fn slightly_more_work_that_all_wait_for_in_every_step_is_no_filling() {
    for steps in [3, 4, 20] {
        let trace = Job::run(4, steps, |job| {
            job.rank(0).region("own").compute(10_300 * US).region("talk");
            (1..4)
                .for_each(|rank| _ = job.rank(rank).region("work").compute(10 * MS).region("talk"));
            job.allreduce();
        });
        assert_eq!(named(&Built::new(&trace).run.diagnose().unwrap()), [0]);
    }
}

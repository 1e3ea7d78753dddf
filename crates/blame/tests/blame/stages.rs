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
        assert_near(found.findings[0].gain_ns.0, i64::from(steps) * (ms - 10) * MS, 11 * MS);
    }
}

#[test]
fn two_equally_slow_stages_are_both_named() {
    for steps in [12, 200] {
        let found = pipeline(&[10, 10, 15, 15], steps, false);
        assert_eq!(named(&found), [2, 3]);
        assert_near(found.gain_ns.0, i64::from(steps) * 5 * MS, 20 * MS);
    }
}

#[test]
fn a_balanced_pipeline_has_no_bottleneck() {
    for (ranks, steps, meets) in iproduct!([2, 4, 8], [6, 12, 40], [false, true]) {
        let found = pipeline(&vec![10; ranks], steps, meets);
        assert!(named(&found).is_empty(), "{ranks} {steps} {meets}: {}", found.answer);
    }
}

#[test]
fn slightly_more_work_that_all_wait_for_in_every_step_is_no_filling() {
    let trace = Job::run(4, 20, |job| {
        job.rank(0).region("own").compute(10_300 * US).region("talk");
        (1..4).for_each(|rank| _ = job.rank(rank).region("work").compute(10 * MS).region("talk"));
        job.allreduce();
    });
    assert_eq!(named(&Built::new(&trace).run.diagnose().unwrap()), [0]);
}

//! `diagnose` on jobs whose faults are plain.

use std::iter::successors;

use ripplecast_blame::answer::{Diagnosis, FindingKind};
use ripplecast_formats::{ImportOptions, import};
use ripplecast_trace::{Nanos, OffCpu, Op, Part, PartKind, Step};

use crate::job::Job;
use crate::support::{Built, MS, assert_near, real};

/// A diagnosis, all of whose gains are what its scenarios give back.
pub fn diagnosis(built: &Built) -> Diagnosis {
    let (diagnosis, recorded) = (built.run.diagnose().unwrap(), built.total_ns());
    let each = diagnosis.findings.iter().map(|own| {
        let mended =
            successors(Some(own), |it| it.behind.map(|at| &diagnosis.findings[at as usize]));
        (&own.scenario, Nanos(mended.map(|it| it.gain_ns.0).sum()))
    });
    for (words, gain) in each.chain([(&diagnosis.scenario, diagnosis.gain_ns)]) {
        let flags = Vec::from_iter(words.chunks(2).map(|pair| (&pair[0][2..], &*pair[1])));
        assert_eq!(recorded - built.under(&flags).total_ns(), gain.0, "{words:?}");
    }
    diagnosis
}

/// A finding's kind, ranks, first step and period.
type Line = (FindingKind, Vec<u32>, Option<u32>, Option<u32>);

fn outline(diagnosis: &Diagnosis) -> Vec<Line> {
    let each = diagnosis.findings.iter().map(|own| {
        let ranks = own.ranks.iter().map(|rank| rank.0).collect();
        (own.kind, ranks, own.first_step.map(|step| step.0), own.period)
    });
    each.collect()
}

fn job(steps: u32, extra_ns: impl Fn(u32, u32) -> i64) -> ripplecast_trace::MemoryTrace {
    Job::run(12, steps, |job| {
        let extras = Vec::from_iter((0..12).map(|rank| (rank, job.step, extra_ns(rank, job.step))));
        job.work("physics", &extras);
        job.shift();
        job.allreduce();
    })
}

#[test]
fn three_faults_are_told_apart_under_any_windows_and_across_epochs() {
    let trace = job(1_100, |rank, step| match rank {
        3 | 8 if step >= 200 => 2 * MS,
        0 if step % 10 == 3 => 74 * MS,
        5 if step == 100 => 300 * MS,
        _ => 0,
    });
    for built in [Built::new(&trace), Built::windowed(&trace, Some(500))] {
        let found = diagnosis(&built);
        let expected = [
            (FindingKind::Recurring, vec![0], Some(3), Some(10)),
            (FindingKind::Slow, vec![3, 8], Some(200), None),
            (FindingKind::Stall, vec![5], Some(100), None),
        ];
        assert_eq!(outline(&found), expected);
        // In 90 of their 900 steps, the slow ranks are hidden behind the writer.
        assert_near(found.gain_ns.0, (110 * 74 + 810 * 2 + 300) * MS, MS);
    }
}

#[test]
fn a_stall_behind_a_longer_one_in_the_same_step_is_one_finding_with_it() {
    let trace = job(20, |rank, step| match (rank, step) {
        (1, 9) => 90 * MS,
        (3, 9) => 80 * MS,
        _ => 0,
    });
    let found = diagnosis(&Built::new(&trace));
    assert_eq!(outline(&found), [(FindingKind::Stall, vec![1, 3], Some(9), None)]);
    assert_near(found.gain_ns.0, 90 * MS, MS);
}

#[test]
fn ranks_that_are_slow_at_once_by_unlike_shares_are_priced_one_behind_the_other() {
    let found = diagnosis(&Built::new(&job(40, |rank, step| match (rank, step) {
        (1, 10..30) => 8 * MS,
        (4, 10..30) => 4 * MS,
        _ => 0,
    })));
    let each = found.findings.iter().map(|own| (own.ranks[0].0, own.ranks.len(), own.behind));
    let mut each = Vec::from_iter(each);
    each.sort_unstable();
    let first = found.findings.iter().position(|own| own.behind.is_none()).unwrap() as u32;
    assert_eq!(each, [(1, 1, None), (4, 1, Some(first))]);
    found.findings.iter().for_each(|own| assert_near(own.gain_ns.0, 80 * MS, MS));
}

#[test]
fn ranks_that_stall_together_are_one_finding_among_their_other_stalls() {
    let found = diagnosis(&Built::new(&job(400, |rank, step| match (rank, step % 20) {
        (2 | 7, 3) => 16 * MS,
        (2, 8) | (7, 12) => 9 * MS,
        _ => 0,
    })));
    let mut lines = outline(&found);
    lines[1..].sort_by_key(|own| own.2);
    let line =
        |ranks: &[u32], first| (FindingKind::Recurring, ranks.to_vec(), Some(first), Some(20));
    assert_eq!(lines, [line(&[2, 7], 3), line(&[2], 8), line(&[7], 12)]);
    assert_near(found.findings[0].gain_ns.0, 20 * 16 * MS, MS);
}

#[test]
fn however_many_stalls_there_are_none_is_left_out_for_a_smaller_one() {
    for count in [10, 24] {
        let stall_ns = |at: u32| i64::from(40 + 2 * at) * MS;
        let found = diagnosis(&Built::new(&job(100, |rank, step| {
            let at = step / 4;
            stall_ns(at) * i64::from(step % 4 == 2 && at < count && rank == at % 12)
        })));
        assert!(found.findings.len() >= 10, "{found:?}");
        let gains_ns = found.findings.iter().map(|own| own.gain_ns.0).sum();
        assert_near(gains_ns, (0..count).map(stall_ns).sum(), MS);
        assert_near(found.unexplained_ns.0, 0, MS);
    }
}

#[test]
fn ranks_that_take_turns_are_not_all_bottlenecks() {
    let found = diagnosis(&Built::new(&Job::run(6, 30, |job| {
        for (pair, region) in (0..).zip(["ice", "land", "sea"]) {
            for rank in [2 * pair, 2 * pair + 1] {
                job.rank(rank).region(region).compute(i64::from(5 - pair) * MS).region("talk");
            }
            job.allreduce();
        }
    })));
    assert_eq!(outline(&found), [(FindingKind::Bottleneck, vec![0, 1], None, None)]);
}

#[test]
fn heavy_work_that_moves_between_ranks_is_imbalance_and_no_fault() {
    let found =
        diagnosis(&Built::new(&job(48, |rank, step| 6 * MS * i64::from(step % 12 == rank))));
    assert_eq!(outline(&found), [(FindingKind::Imbalance, (0..12).collect(), None, None)]);
    assert_near(found.findings[0].gain_ns.0, 48 * 6 * MS, MS);
}

#[test]
fn so_is_heavy_work_that_stays_for_some_steps_each_time() {
    let found = diagnosis(&Built::new(&job(40, |rank, step| 6 * MS * i64::from(step / 8 == rank))));
    assert_eq!(outline(&found), [(FindingKind::Imbalance, (0..5).collect(), None, None)]);
}

#[test]
fn a_what_if_run_is_diagnosed_with_its_changes() {
    let built = Built::new(&job(20, |_, _| 0)).under(&[("delay", "rank=4,step=6,for=50ms")]);
    let found = diagnosis(&built);
    assert_eq!(outline(&found), [(FindingKind::Stall, vec![4], Some(6), None)]);
    assert_near(found.gain_ns.0, 50 * MS, MS);
}

#[test]
fn real_traces_show_their_stall_and_their_tracer() {
    let Some(stalled) = real("mitgcm-12-stall", Some("forward_step_")) else { return };
    let found = diagnosis(&stalled);
    assert_eq!(outline(&found)[0], (FindingKind::Stall, vec![7], Some(8), None));
    assert_near(found.findings[0].gain_ns.0, 300 * MS, 5 * MS);
    let found = diagnosis(&real("lammps-melt-4-flush", None).unwrap());
    assert!(found.findings.iter().any(|own| own.kind == FindingKind::Tracer), "{found:?}");
}

#[test]
fn ranks_that_partly_hide_each_other_gain_together_what_they_cost() {
    // Each is last in every other step, so mending one alone gives back only half of the lead.
    let found = diagnosis(&Built::new(&job(200, |rank, step| match (rank, step % 10) {
        (1, 2) | (4, 7) => 30 * MS,
        (1, 7) | (4, 2) => 22 * MS,
        _ => 0,
    })));
    assert_near(found.findings.iter().map(|own| own.gain_ns.0).sum(), 40 * 30 * MS, 10 * MS);
}

#[test]
fn a_stall_on_both_ranks_that_meet_apart_is_no_heavy_step() {
    let found = diagnosis(&Built::new(&Job::run(6, 40, |job| {
        job.work("fft", &[(4, 20, 90 * MS), (5, 20, 90 * MS)]);
        job.shift();
        job.work("solve", &[]);
        (0..4).for_each(|_| job.allreduce_of(1, &[4, 5]));
        job.allreduce();
    })));
    assert_eq!(outline(&found), [(FindingKind::Stall, vec![4, 5], Some(20), None)]);
    assert_near(found.lost_ns.0, 90 * MS, MS);
}

#[test]
fn a_stall_outside_the_steps_is_priced_without_its_ranks_longer_one() {
    let away = |job: &mut Job, cause, ns: i64| {
        let lost = Part { bytes: ns as u64, ..Part::new(PartKind::OffCpu(cause)) };
        let end = job.now(2) + ns;
        job.rank(2).call(Op::Other, &[], end).call(Op::OffCpu(cause), &[lost], end);
        job.rank(2).call(Op::Resume, &[], end);
    };
    let built = Built::new(&Job::run(4, 40, |job| {
        if job.step == 0 {
            (0..4).for_each(|rank| _ = job.rank(rank).step(Step::NONE.0));
            job.work("work", &[]);
            away(job, OffCpu::Stopped, 60 * MS);
            job.allreduce();
            (0..4).for_each(|rank| _ = job.rank(rank).step(0));
        }
        job.work("work", &[]);
        if job.step == 20 {
            away(job, OffCpu::Stopped, 500 * MS);
        }
        job.allreduce();
    }));
    let found = diagnosis(&built).findings;
    assert_near(found[0].gain_ns.0, 500 * MS, MS);
    assert_near(found[1].gain_ns.0, 60 * MS, MS);
}

#[test]
fn equally_long_stalls_outside_the_steps_are_all_mended() {
    let built = Built::new(&Job::run(8, 1, |job| {
        for round in 0..60 {
            let step = if round < 59 { Step::NONE.0 } else { 0 };
            (0..8).for_each(|rank| _ = job.rank(rank).step(step));
            job.work("work", &[(2, 0, 100 * MS * i64::from([5, 13, 22, 37, 51].contains(&round)))]);
            job.allreduce();
        }
    }));
    assert_near(diagnosis(&built).gain_ns.0, 500 * MS, MS);
}

#[test]
fn two_stalls_in_start_up_are_priced_without_a_later_one() {
    let built = Built::new(&Job::run(8, 40, |job| {
        if job.step < 4 {
            (0..8).for_each(|rank| _ = job.rank(rank).step(Step::NONE.0));
        }
        job.work("work", &[(2, 0, 100 * MS), (2, 1, 100 * MS), (2, 20, 600 * MS)]);
        job.allreduce();
    }));
    let found = diagnosis(&built).findings;
    assert_near(found[0].gain_ns.0, 600 * MS, MS);
    assert_near(found[1].gain_ns.0, 200 * MS, MS);
}

/// Rank 1's kernel takes 59 ms in step 10, where 9 are usual, and rank 0 needs 10.
#[test]
fn a_stall_of_a_gpu_is_its_ranks() {
    let archive =
        std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../formats/tests/data/gpu");
    let options = ImportOptions { step_region: Some("step".into()), ..ImportOptions::default() };
    let trace = ripplecast_trace::MemoryTrace::default();
    import(&archive, &options, &trace, &|_| {}).unwrap();
    let found = diagnosis(&Built::new(&trace));
    assert_eq!(outline(&found)[0], (FindingKind::Stall, vec![1], Some(10), None));
    assert_near(found.findings[0].gain_ns.0, 49 * MS, 2 * MS);
}

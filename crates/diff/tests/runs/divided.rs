//! Recordings in which a call that only one has divides the same work otherwise.

use ripplecast_wire::DiffCause;

use crate::jobs::{Op, all, first, job};
use crate::{Recorded, diff, step_ns};

/// 20 ms of forces times `pace` and 5 of other work, with a barrier after a share of the forces.
fn recorded(noise: u64, pace: f64, barrier: Option<(&'static str, f64)>) -> Recorded {
    job(40, noise, |_| {
        let (before, share) = barrier.unwrap_or(("", 0.));
        let mut ops = vec![
            Op::Compute(before, all(20. * pace * share)),
            Op::Collective("barrier", before.trim_start_matches("before "), 0.01),
            Op::Compute("before exchange", all(20. * pace * (1. - share) + 0.001)),
            Op::Collective("alltoall", "exchange", 0.1),
            Op::Compute("before fence", all(0.1)),
            Op::Collective("barrier", "fence", 0.01),
            Op::Compute("before sum", all(5.)),
        ];
        ops.drain(..if barrier.is_some() { 0 } else { 2 });
        ops
    })
}

#[test]
fn an_added_call_makes_no_old_work_new_and_hides_no_real_change() {
    let old = recorded(1, 1., None);
    for barrier in [("before sync", 1.), ("before sync", 0.4), ("before fence", 0.7)] {
        for pace in [1., 1.2, 0.5] {
            let new = recorded(2, pace, Some(barrier));
            for (sign, runs) in [(1., [&old, &new]), (-1., [&new, &old])] {
                for has_events in [[true, true], [false, true]] {
                    let (diff, true_ns) = (diff(runs, has_events), sign * 2e7 * (pace - 1.));
                    let sizes_ns = diff.findings.iter().map(|it| it.step_ns.0.abs() as f64);
                    assert!(sizes_ns.sum::<f64>() < true_ns.abs() + 4e5, "{diff:#?}");
                    let compute_ns = step_ns(&diff, DiffCause::Compute) as f64;
                    assert!((compute_ns - true_ns).abs() < 4e5, "{diff:#?}");
                }
            }
        }
    }
}

#[test]
fn more_iterations_beside_quicker_work_stay_two_causes() {
    let [old, new] = [(1, 20., 2), (2, 12., 6)].map(|(noise, ms, iterations)| {
        job(40, noise, |_| {
            let iteration =
                [Op::Compute("before dot", all(3.)), Op::Collective("allreduce", "dot", 0.01)];
            let first = [
                Op::Compute("before exchange", all(ms)),
                Op::Collective("alltoall", "exchange", 0.1),
            ];
            [&first[..], &iteration.repeat(iterations)].concat()
        })
    });
    let diff = diff([&old, &new], [true; 2]);
    assert!((step_ns(&diff, DiffCause::Compute) + 8_000_000).abs() < 400_000, "{diff:#?}");
    assert!((step_ns(&diff, DiffCause::Iterations) - 12_000_000).abs() < 400_000, "{diff:#?}");
}

fn exchange_and_output(forces_ms: [f64; 8], output_ms: Option<f64>) -> Vec<Op> {
    let output = output_ms.map(|ms| {
        [Op::Compute("before output", all(ms)), Op::Collective("allgather", "output", 0.01)]
    });
    [Op::Compute("before exchange", forces_ms), Op::Collective("alltoall", "exchange", 0.1)]
        .into_iter()
        .chain(output.into_iter().flatten())
        .collect()
}

#[test]
fn work_that_no_region_of_its_rank_can_have_given_is_new() {
    let one_slow = first(1, 48.).map(|ms| ms + 20.);
    for (old_ms, new_ms) in [(all(20.), all(19.)), (one_slow, all(20.))] {
        let old = job(40, 1, |_| exchange_and_output(old_ms, None));
        let new = job(40, 2, |_| exchange_and_output(new_ms, Some(6.)));
        let diff = diff([&old, &new], [true; 2]);
        let mut slower = diff.findings.iter().filter(|it| it.step_ns.0 > 4_000_000).peekable();
        assert!(slower.peek().is_some(), "{diff:#?}");
        assert!(slower.all(|it| it.text.contains("output")), "{diff:#?}");
    }
}

#[test]
fn more_iterations_stay_so_beside_a_call_that_only_one_run_makes() {
    let [old, new] = [(100, 5, 10.), (40, 8, 9.6)].map(|(steps, iterations, forces_ms)| {
        job(steps, steps.into(), |step| {
            let iteration =
                [Op::Compute("before dot", all(1.)), Op::Collective("allreduce", "dot", 0.01)];
            let rest = exchange_and_output(all(forces_ms), (step % 50 == 0).then_some(40.));
            [iteration.repeat(iterations), rest].concat()
        })
    });
    let diff = diff([&old, &new], [true; 2]);
    assert!((step_ns(&diff, DiffCause::Iterations) - 3_000_000).abs() < 300_000, "{diff:#?}");
    assert!(!diff.notes.iter().any(|note| note.contains("one region")), "{diff:#?}");
}

#[test]
fn a_call_that_is_added_only_in_long_steps_makes_no_work_new() {
    let [old, new] = [false, true].map(|has_check| {
        job(40, has_check.into(), |step| match step % 5 {
            0 if has_check => vec![
                Op::Compute("before check", all(40.)),
                Op::Collective("allreduce", "check", 0.005),
                Op::Compute("before sum", all(2.)),
            ],
            at => vec![Op::Compute("before sum", all(if at == 0 { 42. } else { 2. }))],
        })
    });
    for runs in [[&old, &new], [&new, &old]] {
        let diff = diff(runs, [true; 2]);
        assert!(diff.findings.is_empty(), "{diff:#?}");
    }
}

#[test]
fn new_work_is_not_joined_with_what_other_steps_save() {
    let load = |step| if step % 5 == 0 { 42. } else { 2. };
    let old = job(40, 1, |step| vec![Op::Compute("before sum", all(load(step)))]);
    for (output_step, pace) in [(7, 0.8), (5, 0.8), (5, 0.6)] {
        let new = job(40, 2, |step| {
            let mut ops = vec![
                Op::Compute("before output", all(30.)),
                Op::Collective("allreduce", "output", 0.005),
                Op::Compute("before sum", all(pace * load(step))),
            ];
            ops.drain(..if step % 10 == output_step { 0 } else { 2 });
            ops
        });
        for runs in [[&old, &new], [&new, &old]] {
            let diff = diff(runs, [true; 2]);
            assert!(!diff.notes.iter().any(|note| note.contains("one region")), "{diff:#?}");
        }
    }
}

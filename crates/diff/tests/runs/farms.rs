//! Task farms, whose workers take over each other's tasks.

use ripplecast_judge::{Fault, Machine, Scale, Shape, execute, generate};
use ripplecast_wire::DiffCause;

use crate::{diff, judged, open, step_ns};

#[test]
fn a_worker_whose_change_cancels_the_regions_hides_neither() {
    assert!([5, 7_000_174, 8_000_352].into_iter().all(|seed| judged(seed).holds()));
}

#[test]
fn steps_may_be_found_in_only_one_run() {
    assert!(judged(8_000_018).holds());
}

#[test]
fn who_gets_the_last_task_is_no_finding() {
    for score in [8_000_125, 8_001_390].map(judged) {
        assert!(score.kinds.is_empty() && score.findings.is_empty());
    }
}

#[test]
fn tasks_of_unlike_lengths_hide_no_fault_and_make_none() {
    let scale = Scale { ranks: 9..=9, steps: 200..=200, ..Scale::SIMULATED };
    let mut programs = (0..).map(|seed| generate(seed, scale.clone()));
    let mut program = programs.find(|it| it.shape == Shape::Farm).unwrap();
    program.scatter = 1.;
    let record = |seed, faults: &[Fault]| {
        open(&execute(&program, &Machine { seed, ..Machine::draw(1) }, faults))
    };
    let old = record(0, &[]);
    let extra_ns = old.run.summary.outline.total().0 / 2;
    let faults = [
        (Fault::Slow { ranks: (1..9).collect(), percent: 10 }, DiffCause::Compute),
        (Fault::Slow { ranks: vec![3], percent: 100 }, DiffCause::Nodes),
        (
            Fault::Stall { ranks: vec![3], region: "work", visits: vec![9], extra_ns },
            DiffCause::Nodes,
        ),
    ];
    for (seed, (fault, cause)) in (1..).zip(faults) {
        let (same, new) = (record(seed, &[]), record(seed, &[fault]));
        assert_eq!(diff([&old, &same], [true; 2]).findings, []);
        let true_ns = (new.run.summary.outline.total() - same.run.summary.outline.total()).0;
        let diff = diff([&old, &new], [true; 2]);
        let share = step_ns(&diff, cause) as f64 / true_ns as f64;
        assert!((0.85..1.15).contains(&share), "{diff:?}");
    }
}

#[test]
fn the_times_of_whole_runs_are_not_told_as_those_of_a_step() {
    let score = crate::judged(64_000_191);
    assert!(
        !score.findings.is_empty()
            && score.findings.iter().all(|text| text.contains(" in the run"))
    );
}

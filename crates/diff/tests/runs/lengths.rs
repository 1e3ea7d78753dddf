//! Runs of other lengths are compared over the steps that both have.

use std::fmt::Write;
use std::ops::Range;

use fastrand::Rng;
use ripplecast_trace::RankId;
use ripplecast_wire::{Diff, DiffCause, FindingKind};

use crate::jobs::{Op, RANKS, all, first, imported, job};
use crate::{Recorded, diff, gated, judged, step_ns};

/// What a program does beside its work, from some step on and every so many.
#[derive(Clone, Copy, Debug)]
struct Output {
    region: &'static str,
    is_file: bool,
    writers: usize,
    ms: f64,
    first: u32,
    period: u32,
}

#[derive(Debug)]
struct Program {
    outputs: Vec<Output>,
    /// The share by which its work grows in each step.
    trend: f64,
}

impl Program {
    /// All its outputs have begun by step `reached`.
    fn draw(rng: &mut Rng, reached: u32) -> Self {
        let output = |rng: &mut Rng| {
            let period = rng.choice([2, 3, 5, 7, 10, 12, 20, 1_000]).unwrap();
            Output {
                region: rng.choice(["io", "io", "history", "work"]).unwrap(),
                is_file: rng.bool(),
                writers: rng.choice([1, 2, RANKS, RANKS]).unwrap(),
                ms: rng.choice([20., 40., 140., 400.]).unwrap(),
                first: rng.u32(1..=period.min(reached)),
                period,
            }
        };
        let outputs = (0..rng.usize(1..=3)).map(|_| output(rng)).collect();
        Self { outputs, trend: rng.choice([0., 0., 0., 0.002]).unwrap() }
    }

    fn run(&self, steps: u32, noise: u64, pace: f64) -> Recorded {
        self.continued(0, steps, noise, pace)
    }

    /// After so many steps are `done`.
    fn continued(&self, done: u32, steps: u32, noise: u64, pace: f64) -> Recorded {
        job(steps, noise, |step| {
            let step = done + step;
            let is_due =
                |own: &&Output| step >= own.first && (step - own.first).is_multiple_of(own.period);
            let outputs = self.outputs.iter().filter(is_due).map(|output| {
                let op = if output.is_file { Op::Write } else { Op::Compute };
                op(output.region, first(output.writers, output.ms))
            });
            let ms = 25. * (1. + self.trend * f64::from(step));
            let work = [Op::Compute("solve", all(ms * pace)), Op::Compute("work", all(ms))];
            work.into_iter().chain(outputs).collect()
        })
    }
}

const SEEDS: Range<u64> = 0..150;

fn told(diff: &Diff) -> String {
    let findings = diff.findings.iter().map(|it| format!("\n  {} {}", it.step_ns.0, it.text));
    diff.answer.clone() + &String::from_iter(findings)
}

#[test]
fn a_run_equals_each_of_its_prefixes() {
    let misses = SEEDS.filter_map(|seed| {
        let rng = &mut Rng::with_seed(seed);
        let (program, short) = (Program::draw(rng, 60), rng.u32(4..60));
        let steps = [short, rng.u32(short + 1..200)];
        // Every other pair is the same recording, and the rest have noise of their own.
        let mut runs = [0, 1].map(|at| program.run(steps[at], seed + at as u64 * (seed % 2), 1.));
        runs.rotate_left(rng.usize(..2));
        let diff = diff(runs.each_ref(), [true; 2]);
        let most_percent = if seed % 2 == 0 { 1e-6 } else { 0.3 };
        let holds = diff.change_percent.unwrap().abs() < most_percent && diff.findings.is_empty();
        (!holds).then(|| format!("{seed}: {steps:?} {program:?}\n{}", told(&diff)))
    });
    let misses = Vec::from_iter(misses);
    assert!(misses.is_empty(), "{} misses\n{}", misses.len(), misses.join("\n"));
}

#[test]
fn slower_work_has_its_price_beside_any_outputs() {
    let misses = SEEDS.filter_map(|seed| {
        let rng = &mut Rng::with_seed(!seed);
        let (program, short) = (Program { trend: 0., ..Program::draw(rng, 20) }, rng.u32(24..60));
        let mut steps = [short, rng.u32(short + 1..200)];
        steps.rotate_left(rng.usize(..2));
        let runs = [program.run(steps[0], seed, 1.), program.run(steps[1], seed + 1, 1.4)];
        let diff = diff(runs.each_ref(), [true; 2]);
        let is_near = |ns: i64| (ns - 10_000_000).abs() < 500_000;
        let holds = is_near(diff.mean_step_change_ns.0)
            && matches!(&diff.findings[..], [only] if is_near(only.step_ns.0) && only.region.as_deref() == Some("solve"));
        (!holds).then(|| format!("{seed}: {steps:?} {program:?}\n{}", told(&diff)))
    });
    let misses = Vec::from_iter(misses);
    assert!(misses.is_empty(), "{} misses\n{}", misses.len(), misses.join("\n"));
}

#[test]
fn output_in_most_steps_weighs_alike() {
    let output =
        |ms, period| Output { region: "io", is_file: true, writers: RANKS, ms, first: 1, period };
    let program = Program { outputs: vec![output(40., 2), output(140., 7)], trend: 0. };
    let diff = gated([&program.run(23, 1, 1.), &program.run(153, 2, 1.)], [true; 2], Some(1.));
    assert!(diff.change_percent.unwrap().abs() < 0.1 && diff.findings.is_empty(), "{diff:?}");
    assert_eq!((diff.over_limit, diff.rest.unwrap().text), (Some(false), None));
}

/// A stall, and output that the shorter run never reached, have the same rows.
#[test]
fn what_only_the_further_steps_have_is_told_apart_and_opens_no_gate() {
    let run = |steps, noise| {
        job(steps, noise, |step| {
            let mut ms = all(50.);
            ms[5] += if step == 60 { 800. } else { 0. };
            vec![Op::Compute("work", ms)]
        })
    };
    let (short, long) = (run(40, 1), run(80, 2));
    for (runs, over_limit) in [([&short, &long], None), ([&long, &short], Some(false))] {
        let diff = gated(runs, [true; 2], Some(3.));
        assert_eq!((diff.findings.len(), diff.over_limit), (0, over_limit));
        let rest = diff.rest.unwrap();
        assert_eq!((rest.first_step.unwrap().0, rest.steps), (41, 40));
        assert_eq!(
            (&rest.ranks[..], rest.region_path.as_deref()),
            (&[RankId(5)][..], Some("work"))
        );
        assert!((rest.extra_ns.0 - 800_000_000).abs() < 8_000_000, "{rest:?}");
        assert!(diff.answer.ends_with(&rest.text.unwrap()));
    }
}

#[test]
fn output_that_comes_more_often_in_the_further_steps_opens_no_gate() {
    for (early, late, more) in [(20, 4, 16), (10, 5, 8)] {
        let run = |steps, noise| {
            job(steps, noise, |step| {
                let is_due = step.is_multiple_of(if step > 40 { late } else { early });
                let output = is_due.then_some(Op::Write("io", all(50.)));
                [Op::Compute("work", all(10.))].into_iter().chain(output).collect()
            })
        };
        let diff = gated([&run(40, 1), &run(120, 2)], [true; 2], Some(3.));
        assert_eq!((diff.findings.len(), diff.over_limit), (0, None), "{}", told(&diff));
        let rest = diff.rest.unwrap();
        assert_eq!(rest.region_path.as_deref(), Some("io"));
        assert!((rest.extra_ns.0 - more * 50_000_000).abs() < 10_000_000, "{rest:?}");
    }
}

/// A program that now tunes itself at first has the rows of one that is slower, and always had a quicker phase.
#[test]
fn a_slow_start_that_the_further_steps_make_up_for_gets_no_verdict() {
    let old = job(20, 1, |_| vec![Op::Compute("work", all(10.))]);
    let new = job(200, 2, |step| vec![Op::Compute("work", all(if step > 25 { 9.8 } else { 11. }))]);
    let over_limit = |most| gated([&old, &new], [true; 2], Some(most)).over_limit;
    assert_eq!([3., 12.].map(over_limit), [None, Some(false)]);
}

#[test]
fn one_ordinary_step_after_a_slow_start_stands_in_for_all_others() {
    let run = |steps, noise, ms| {
        job(steps, noise, |step| vec![Op::Compute("work", all(if step < 3 { 60. } else { ms }))])
    };
    let change_ns = diff([&run(3, 1, 10.), &run(100, 2, 12.)], [true; 2]).mean_step_change_ns.0;
    assert!((change_ns - 1_960_000).abs() < 50_000, "{change_ns}");
}

/// Ranks 0..3 make four steps in each round. The others make one, and every tenth begins with output.
fn coupled(rounds: u32, noise: u64) -> Recorded {
    let mut rng = Rng::with_seed(noise);
    let (mut rows, mut start_ns) = (<[String; RANKS]>::default(), 0);
    for round in 1..=rounds {
        let output_ns = if round % 10 == 0 { 60_000_000 } else { 0 };
        let end_ns = start_ns + (18_400_000 + output_ns).max(20_400_000);
        for (rank, rows) in rows.iter_mut().enumerate() {
            let mut pieces = match rank {
                ..4 => Vec::from_iter((0..4).map(|at| (4 * round + at, "air", 5_000_000))),
                _ => vec![(round, "output", output_ns), (round, "sea", 18_000_000)],
            };
            pieces.retain(|piece| piece.2 > 0);
            let mut now_ns = start_ns;
            for &(step, region, ns) in &pieces {
                let from_ns = now_ns;
                now_ns += ns + rng.i64(0..ns.min(18_000_000) / 50);
                now_ns = now_ns.min(end_ns - 1_000);
                writeln!(rows, "{rank},{rank},{step},compute,{region},{from_ns},{now_ns}").unwrap();
            }
            let step = pieces[pieces.len() - 1].0;
            writeln!(rows, "{rank},{rank},{step},allreduce,couple,{now_ns},{end_ns}").unwrap();
        }
        start_ns = end_ns;
    }
    imported(&format!("rank,node,step,op,region,start_ns,end_ns\n{}", rows.concat()))
}

#[test]
fn steps_that_wait_for_another_models_output_are_alike() {
    let short = coupled(23, 0);
    for noise in 1..=20 {
        let diff = gated([&short, &coupled(77, noise)], [true; 2], Some(3.));
        assert_eq!((diff.over_limit, diff.rest.unwrap().text), (Some(false), None), "{noise}");
    }
}

/// It writes for 200 ms in the steps that `is_due`.
fn writing(steps: u32, noise: u64, ms: f64, is_due: impl Fn(u32) -> bool) -> Recorded {
    job(steps, noise, |step| {
        let output = is_due(step).then_some(Op::Write("io", all(200.)));
        [Op::Compute("work", all(ms))].into_iter().chain(output).collect()
    })
}

#[test]
fn a_continued_run_whose_output_falls_on_other_steps_is_no_slower() {
    for [old, new] in [[60, 200], [200, 60], [60, 60], [70, 70]] {
        let continued = |ms| writing(new, 2, ms, |step| (old + 8 + step) % 25 == 0);
        let old = writing(old, 1, 10., |step| step % 25 == 0);
        let same = gated([&old, &continued(10.)], [true; 2], Some(1.));
        assert_eq!((same.over_limit, same.findings.len()), (Some(false), 0), "{}", told(&same));
        let slower = gated([&old, &continued(11.)], [true; 2], Some(3.));
        assert_eq!((slower.over_limit, slower.findings.len()), (Some(true), 1));
        assert!((step_ns(&slower, DiffCause::Compute) - 1_000_000).abs() < 50_000);
    }
}

/// The old run has one write, or none. One twin then has the new run's period, and the other a longer one.
#[test]
fn a_run_that_shows_no_period_gets_both_readings_and_opens_no_gate() {
    for steps in [45, 20] {
        let new = writing(200, 2, 10., |step| (steps + step) % 25 == 0);
        let [same, rarer] = [25, 100].map(|period| {
            let old = writing(steps, 1, 10., |step| step % period == 25 % period);
            gated([&old, &new], [true; 2], Some(3.))
        });
        assert_eq!((&same.answer, same.over_limit), (&rarer.answer, None));
        assert!(same.answer.starts_with("The runs fit two readings"), "{}", same.answer);
        // With no write of its own, the old run cannot say how long one would have taken.
        assert_eq!(same.findings.len(), usize::from(steps < 25), "{}", told(&same));
    }
}

#[test]
fn no_continuation_of_a_run_fails_a_gate_and_slower_work_keeps_its_price() {
    let misses = SEEDS.filter_map(|seed| {
        let rng = &mut Rng::with_seed(seed + 1_000);
        let mut program = Program { trend: 0., ..Program::draw(rng, 20) };
        // What comes once is no output of a period.
        program.outputs.retain(|output| output.period < 1_000);
        let (mut steps, pace) = ([rng.u32(42..70), rng.u32(70..200)], [1., 1.4][seed as usize % 2]);
        steps.rotate_left(rng.usize(..2));
        let old = program.run(steps[0], seed, 1.);
        let diff = diff([&old, &program.continued(steps[0], steps[1], seed + 1, pace)], [true; 2]);
        let is_near = |ns: i64| (ns as f64 - 25e6 * (pace - 1.)).abs() < 500_000.;
        let holds = is_near(diff.mean_step_change_ns.0)
            && diff.findings.len() == usize::from(pace > 1.)
            && is_near(step_ns(&diff, DiffCause::Compute));
        (!holds).then(|| format!("{seed}: {steps:?} {program:?}\n{}", told(&diff)))
    });
    let misses = Vec::from_iter(misses);
    assert!(misses.is_empty(), "{} misses\n{}", misses.len(), misses.join("\n"));
}

#[test]
fn one_ranks_output_is_its_work_however_seldom_it_comes() {
    for [old_period, new_period] in [[24, 4], [48, 4], [4, 24], [24, 16], [16, 6]] {
        let run = |noise, period: u32| {
            job(48, noise, |step| {
                let output = [
                    Op::Collective("allgather", "hist", 0.05),
                    Op::Compute("hist", first(1, 200.)),
                ];
                let output = output.into_iter().filter(|_| step % period == 0);
                [Op::Compute("work", all(50.))].into_iter().chain(output).collect()
            })
        };
        let diff = diff([&run(1, old_period), &run(2, new_period)], [true; 2]);
        let [finding] = &diff.findings[..] else { panic!("{}", told(&diff)) };
        assert_eq!((finding.kind, &finding.ranks[..]), (FindingKind::Slowdown, &[RankId(0)][..]));
        let true_ns = 200_000_000 / i64::from(new_period) - 200_000_000 / i64::from(old_period);
        assert!((step_ns(&diff, DiffCause::Iterations) - true_ns).abs() * 50 < true_ns.abs());
    }
}

#[test]
fn a_rank_that_turns_slow_in_the_common_steps_is_priced_over_all_steps() {
    // The steps' lengths scatter too much to show it.
    for score in [64_000_196, 64_000_335].map(judged) {
        assert!(score.holds());
    }
}

#[test]
fn a_stall_in_the_steps_that_are_left_out_is_in_no_price() {
    use crate::jobs::{Op, all, job};
    let short = job(40, 1, |_| vec![Op::Compute("physics", all(10.))]);
    for (pace, stalled) in [(1.05, 80..81), (0.9, 80..81), (1.05, 60..70)] {
        let long = job(100, 2, |step| {
            let mut ms = all(10. * pace);
            ms[5] += if stalled.contains(&step) { 5000. } else { 0. };
            vec![Op::Compute("physics", ms)]
        });
        for (runs, has_events) in [
            ([&short, &long], [true, true]),
            ([&long, &short], [true, true]),
            ([&short, &long], [false, true]),
        ] {
            let diff = crate::diff(runs, has_events);
            let price_ns = diff.findings.iter().map(|it| it.step_ns.0).sum::<i64>();
            let change_ns = diff.mean_step_change_ns.0;
            assert!(10 * (price_ns - change_ns).abs() < change_ns.abs(), "{diff:#?}");
        }
    }
}

//! Runs of other lengths are compared over the steps that both have.

use std::ops::Range;

use fastrand::Rng;
use ripplecast_trace::RankId;
use ripplecast_wire::{Diff, DiffCause, FindingKind};

use crate::jobs::{Op, RANKS, all, first, job};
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
        job(steps, noise, |step| {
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

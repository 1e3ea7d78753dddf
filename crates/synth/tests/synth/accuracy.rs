//! Predictions from an undisturbed trace, against the generator running the disturbed program.
//!
//! With `--nocapture` these print the figures of docs/accuracy.md. `ACCURACY_RANKS` and
//! `ACCURACY_SEEDS` make them larger.

use ripplecast_sim::{LocalRun, MemoryGraph, Outline, Protocol, Scenario};
use ripplecast_synth::{Jitter, Pattern, Perturbation, Ring, Spec, generate};
use ripplecast_trace::{MemoryTrace, Nanos, RankId, TracePart};

const MS: i64 = 1_000_000;

fn setting(name: &str, default: u32) -> u32 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

fn spec(pattern: Pattern, seed: u64) -> Spec {
    let steps = match pattern {
        Pattern::Solver => 6,
        Pattern::Split => 12,
        _ => 20,
    };
    Spec::new(pattern, setting("ACCURACY_RANKS", 96), steps, seed)
}

fn graph(spec: &Spec) -> MemoryGraph {
    let built = ripplecast_graph::build_in_memory(&spec.in_memory()).unwrap();
    MemoryGraph::encoded(built.plan, built.tiles)
}

fn predict(graph: &MemoryGraph, flags: &[(&str, &str)]) -> LocalRun {
    let mut scenario = Scenario::default();
    flags.iter().for_each(|(name, text)| scenario.add_flag(name, text).unwrap());
    graph.run(&scenario, 2, Protocol::Ahead).unwrap()
}

fn step_ends(outline: &Outline) -> Vec<Nanos> {
    outline.phases[1..outline.phases.len() - 1].iter().map(|phase| phase.end).collect()
}

fn real_step_ends(spec: &Spec) -> Vec<Nanos> {
    generate(spec, &MemoryTrace::default(), &|_| {}).unwrap().step_ends
}

fn real_total_ns(spec: &Spec) -> f64 {
    real_step_ends(spec).last().unwrap().0 as f64
}

#[test]
fn an_empty_scenario_gives_back_every_step_to_the_nanosecond() {
    for pattern in Pattern::APPLICATIONS {
        let spec = spec(pattern, 11).with_stall(5, 2, 300 * MS);
        let run = predict(&graph(&spec), &[]);
        assert_eq!(step_ends(&run.outlines[0]), real_step_ends(&spec), "{pattern}");
    }
}

#[test]
fn a_delay_predicts_every_step_of_the_trace_with_that_stall() {
    for pattern in Pattern::APPLICATIONS {
        let calm = spec(pattern, 12);
        let (graph, last) = (graph(&calm), calm.ranks - 1);
        // In `coupled` these are in the ocean, the atmosphere, the coupler and an I/O server.
        let victims = [7, last * 3 / 4, last - calm.ranks / 32, last];
        let mut worst_ns = 0;
        for (step, rank) in (0..).zip(victims) {
            // The last case is a stall and a larger one that merges with it.
            let stalls = [(rank, step, 300), (rank, step + 1, 2), (last / 3, step, 450)];
            for stalls in [&stalls[..1], &stalls[1..2], &stalls[..]] {
                let (mut stalled, mut delays) = (calm.clone(), Vec::new());
                for &(rank, step, ms) in stalls {
                    stalled = stalled.with_stall(rank, step, ms * MS);
                    delays.push(format!("rank={rank},step={step},for={ms}ms"));
                }
                let flags: Vec<_> = delays.iter().map(|delay| ("delay", delay.as_str())).collect();
                let predicted = step_ends(&predict(&graph, &flags).outlines[0]);
                let errors = predicted.into_iter().zip(real_step_ends(&stalled));
                let error_ns = errors.map(|(a, b)| (a - b).0.abs()).max().unwrap();
                worst_ns = worst_ns.max(error_ns);
                // A thousandth of the smallest stall.
                assert!(error_ns <= 2_000, "{pattern} {delays:?}: off by {error_ns} ns");
            }
        }
        println!("delay, {pattern}: no step ends more than {worst_ns} ns off");
    }
}

/// The prediction may be off by 1% of the change, or by 2% on the `coarse` patterns.
fn check_change(flag: (&str, &str), perturbation: &Perturbation, coarse: &[Pattern]) {
    let is_close = |(pattern, ranks_per_node)| {
        let calm = Spec { ranks_per_node, ..spec(pattern, 13) };
        let calm_ns = real_total_ns(&calm);
        let real_ns = real_total_ns(&Spec { perturbation: perturbation.clone(), ..calm.clone() });
        let predicted_ns = predict(&graph(&calm), &[flag]).outlines[0].total().0 as f64;
        let error = (predicted_ns - real_ns) / (real_ns - calm_ns);
        let (change_us, error_percent) = ((real_ns - calm_ns) / 1e3, error * 100.0);
        println!(
            "{flag:?}, {pattern}, {ranks_per_node} a node: \
             a change of {change_us:.1} us, off by {error_percent:+.2}%"
        );
        let share = if coarse.contains(&pattern) { 0.02 } else { 0.01 };
        (predicted_ns - real_ns).abs() < share * (real_ns - calm_ns)
    };
    let ring = Pattern::Ring(Ring { rendezvous: true, both_ways: true });
    let cases = Pattern::APPLICATIONS.map(|pattern| (pattern, 32)).into_iter().chain([(ring, 1)]);
    let misses: Vec<_> = cases.filter(|&case| !is_close(case)).collect();
    assert!(misses.is_empty(), "{flag:?}: {misses:?}");
}

#[test]
fn a_slow_rank_is_predicted_within_1_percent_of_the_change() {
    let slow_ranks = vec![(RankId(17), 1.5)];
    let perturbation = Perturbation { slow_ranks, ..Perturbation::default() };
    check_change(("slow-compute", "rank=17,by=50%"), &perturbation, &[]);
}

#[test]
fn slow_halos_are_predicted_within_1_percent_of_the_change() {
    let perturbation = Perturbation { halo_factor: 1.2, ..Perturbation::default() };
    check_change(("slow-comm", "region=halo,by=20%"), &perturbation, &[]);
}

#[test]
fn more_latency_is_predicted_within_1_percent_of_the_change() {
    let perturbation = Perturbation { extra_latency: Nanos(1_000), ..Perturbation::default() };
    check_change(("network", "latency=+1us"), &perturbation, &[]);
}

/// On `ocean` the change is a few nanoseconds for each allreduce, and an edge
/// changes by whole ones.
#[test]
fn less_bandwidth_is_predicted_within_1_or_2_percent_of_the_change() {
    let perturbation = Perturbation { bandwidth_factor: 0.5, ..Perturbation::default() };
    check_change(("network", "bandwidth=50%"), &perturbation, &[Pattern::Ocean]);
}

/// The two sides draw different detours, so each is the mean of many seeds.
#[test]
fn jitter_is_predicted_within_2_percent_of_one_unbroken_clock() {
    let seeds = u64::from(setting("ACCURACY_SEEDS", 16));
    let mean = |totals_ns: Vec<f64>| totals_ns.iter().sum::<f64>() / totals_ns.len() as f64;
    let error = |(pattern, ranks, steps): (Pattern, u32, u32)| {
        let calm = Spec::new(pattern, ranks, steps, 14);
        let real = |seed| {
            // Every case ends with a world allreduce, so one rank's end will do for all.
            let mut spec = Spec { part: TracePart::new(0, ranks).unwrap(), ..calm.clone() };
            let jitter = Jitter { ranks: 0..32, share: 0.02, detour: Nanos(MS), seed };
            spec.perturbation.jitter = Some(jitter);
            real_total_ns(&spec)
        };
        let (calm_ns, real_ns) = (real_total_ns(&calm), mean((0..seeds).map(real).collect()));
        let run =
            predict(&graph(&calm), &[("jitter", "node=0,share=2%"), ("seeds", &seeds.to_string())]);
        let predicted_ns = mean(run.outlines.iter().map(|run| run.total().0 as f64).collect());
        let error = predicted_ns / real_ns - 1.0;
        println!(
            "jitter, {pattern}: {:+.2}% really and {:+.2}% predicted, off by {:+.2}%",
            (real_ns / calm_ns - 1.0) * 100.0,
            (predicted_ns / calm_ns - 1.0) * 100.0,
            error * 100.0
        );
        error
    };
    let errors = [
        (Pattern::Ocean, 48, 30),
        (Pattern::Solver, 32, 60),
        (Pattern::Split, 48, 20),
        (Pattern::Coupled, 48, 48),
        (Pattern::Hotspot, 48, 48),
    ]
    .map(error);
    assert!(errors.iter().all(|error| error.abs() < 0.02), "{errors:?}");
}

/// Afzal, Hager and Wellein give an idle wave's speed between next neighbours as `sigma` ranks a
/// step: 2 if messages go both ways by rendezvous, and otherwise 1. Only eager messages that go one
/// way leave the ranks upstream alone.
#[test]
fn an_idle_wave_crosses_a_ring_at_the_speed_of_the_literature() {
    const RANKS: u32 = 64;
    const ORIGIN: u32 = 30;
    const STEPS: u32 = 12;
    for (rendezvous, both_ways, downstream, upstream) in
        [(false, false, 1, 0), (true, false, 1, 1), (false, true, 1, 1), (true, true, 2, 2)]
    {
        let pattern = Pattern::Ring(Ring { rendezvous, both_ways });
        // The ranks that the wave has reached are those that have waited for most of the delay.
        let reach = |steps| {
            let graph = graph(&Spec { ranks_per_node: 1, ..Spec::new(pattern, RANKS, steps, 1) });
            let run = predict(&graph, &[("delay", &format!("rank={ORIGIN},step=2,for=20ms"))]);
            let totals = run.totals.ranks.iter();
            let hit = totals.filter(|(_, totals)| totals.waits.total() > Nanos(19 * MS));
            let hit: Vec<u32> = hit.map(|(rank, _)| rank.0).collect();
            let count = |side: fn(&u32) -> bool| hit.iter().copied().filter(side).count() as u32;
            (count(|&rank| rank > ORIGIN), count(|&rank| rank < ORIGIN))
        };
        for steps in 3..=STEPS {
            let passed = steps - 2;
            assert_eq!(reach(steps), (passed * downstream, passed * upstream), "{pattern}");
        }
    }
}

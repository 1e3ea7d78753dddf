//! A diff keeps its causes when the events of either run, or of both, have gone.

use ripplecast_blame::Run;
use ripplecast_diff::{Comparison, Partners, TraceSummary};
use ripplecast_judge::{Fault, Machine, Scale, Shape, execute, generate};
use ripplecast_sim::{MemoryGraph, Protocol, Scenario};
use ripplecast_wire::{Diff, DiffCause};

fn record(noise: u64, faults: &[Fault]) -> Run {
    let programs = (0..).map(|seed| generate(seed, Scale { ranks: 16..=16, ..Scale::SIMULATED }));
    let mut plain = programs.filter(|it| it.shape == Shape::Halo && it.features == ["waitall"]);
    let machine = Machine { ranks_per_node: 2, seed: noise, ..Machine::draw(1) };
    let trace = execute(&plain.next().unwrap(), &machine, faults).table.import().unwrap();
    let built = ripplecast_graph::build_in_memory(&trace).unwrap();
    let graph = MemoryGraph::encoded(built.plan, built.tiles);
    Run::alone(graph.run(&Scenario::default(), 1, Protocol::Ahead).unwrap().replayer)
}

fn diff(runs: [&Run; 2], has_events: [bool; 2]) -> Diff {
    let summaries = runs.map(|run| {
        let summary =
            TraceSummary::new(&run.summary.plan, &run.summary.outline, &run.losses().unwrap());
        TraceSummary::decode(&summary.encode()).unwrap()
    });
    let plan = Comparison::new(summaries).plan(&Partners::new(), has_events);
    let gains_ns = plan.replays().map(|replays| {
        assert!(has_events[replays.run] || replays.scenarios.is_empty());
        runs[replays.run].gains_of(&replays.scenarios).unwrap()
    });
    plan.answer(&gains_ns, &Default::default(), None)
}

fn step_ns(diff: &Diff, cause: DiffCause) -> i64 {
    diff.findings.iter().filter(|it| it.cause == cause).map(|it| it.step_ns.0).sum()
}

#[test]
fn the_run_that_is_left_prices_both_directions() {
    let slow = record(1, &[Fault::Slow { ranks: vec![4, 5], percent: 30 }]);
    let network = Fault::Network { extra_latency_ns: 400_000, bandwidth_percent: 100, steps: None };
    let (clean, far) = (record(2, &[]), record(3, &[network]));
    for (changed, cause) in [(&slow, DiffCause::Nodes), (&far, DiffCause::Transfers)] {
        for runs in [[&clean, changed], [changed, &clean]] {
            let whole_ns = step_ns(&diff(runs, [true; 2]), cause);
            for has_events in [[false, true], [true, false]] {
                let diff = diff(runs, has_events);
                let share = step_ns(&diff, cause) as f64 / whole_ns as f64;
                let is_replayed = diff.findings.iter().all(|finding| finding.replayed);
                println!("{cause:?} {has_events:?} {share} {is_replayed}");
                assert!(share > 0.85 && (share < 1.15 || !is_replayed), "{has_events:?}: {diff:?}");
                assert!(is_replayed || cause == DiffCause::Transfers);
            }
        }
    }
}

#[test]
fn what_no_replay_can_price_is_marked() {
    let stall =
        Fault::Stall { ranks: vec![3], region: "work", visits: vec![5], extra_ns: 300_000_000 };
    let (old, new) = (record(1, &[stall]), record(2, &[]));
    for has_events in [[false, true], [false, false]] {
        let diff = diff([&old, &new], has_events);
        let [finding] = &diff.findings[..] else { panic!("{diff:?}") };
        assert_eq!((finding.ranks[0].0, finding.replayed), (3, false));
        assert!((finding.gain_ns.0 + 300_000_000).abs() < 3_000_000);
    }
}

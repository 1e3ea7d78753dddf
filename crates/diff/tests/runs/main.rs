//! `diff` on the judge's programs, with no server.

mod expired;
mod farms;
mod hangs;
mod hidden;
mod links;
mod noise;

use std::sync::LazyLock;

use ripplecast_blame::Run;
use ripplecast_diff::{Comparison, NEW, OLD, TraceSummary};
use ripplecast_formats::Clocks;
use ripplecast_judge::{
    Execution, Fault, Machine, Pair, PairScore, Scale, Shape, execute, generate, opposes_its_price,
};
use ripplecast_sim::{MemoryGraph, Protocol, Scenario};
use ripplecast_wire::{Diff, DiffCause};
use serde_json::json;

fn open(execution: &Execution) -> Run {
    let trace = execution.table.import_with(Some(Clocks::Agree)).unwrap();
    let built = ripplecast_graph::build_in_memory(&trace).unwrap();
    let graph = MemoryGraph::encoded(built.plan, built.tiles);
    Run::alone(graph.run(&Scenario::default(), 1, Protocol::Ahead).unwrap().replayer)
}

/// A stencil code on eight nodes.
fn record(noise: u64, scale: Scale, faults: &[Fault]) -> Run {
    static SEED: LazyLock<u64> = LazyLock::new(|| {
        let scale = Scale { ranks: 16..=16, steps: 1..=1, ..Scale::SIMULATED };
        let mut programs = (0..).map(|seed| generate(seed, scale.clone()));
        programs.position(|it| it.shape == Shape::Halo && it.features == ["waitall"]).unwrap()
            as u64
    });
    let machine = Machine { ranks_per_node: 2, seed: noise, ..Machine::draw(1) };
    open(&execute(&generate(*SEED, Scale { ranks: 16..=16, ..scale }), &machine, faults))
}

fn diff(runs: [&Run; 2], has_events: [bool; 2]) -> Diff {
    let summaries = runs.map(|run| {
        let summary =
            TraceSummary::new(&run.summary.plan, &run.summary.outline, &run.losses().unwrap());
        TraceSummary::decode(&summary.encode()).unwrap()
    });
    let routes =
        [OLD, NEW].map(|it| if has_events[it] { runs[it].routes().unwrap() } else { Vec::new() });
    let plan = Comparison::new(summaries).unwrap().plan(routes, has_events);
    let gains_ns = plan.replays().map(|replays| {
        assert!(has_events[replays.run] || replays.scenarios.is_empty());
        runs[replays.run].gains_of(&replays.scenarios).unwrap()
    });
    let diff = plan.answer(&gains_ns, &Default::default(), None);
    assert!(!diff.findings.iter().any(|finding| opposes_its_price(&json!(finding))), "{diff:?}");
    diff
}

fn step_ns(diff: &Diff, cause: DiffCause) -> i64 {
    diff.findings.iter().filter(|it| it.cause == cause).map(|it| it.step_ns.0).sum()
}

fn judged(seed: u64) -> PairScore {
    let pair = Pair::draw(seed);
    let diff = diff(pair.runs.each_ref().map(open).each_ref(), [true; 2]);
    let score = pair.score_reply(&json!(diff)).unwrap();
    println!("{seed}: {pair}\n{:#?}", score.findings);
    score
}

//! `diff` on the judge's programs, with no server.

mod divided;
mod ensembles;
mod expired;
mod farms;
mod hangs;
mod hidden;
mod jobs;
mod lengths;
mod links;
mod noise;
mod older;
mod order;
mod twins;

use std::sync::LazyLock;

use ripplecast_blame::Run;
use ripplecast_diff::{Comparison, NEW, OLD, TraceSummary};
use ripplecast_formats::Clocks;
use ripplecast_judge::{
    Execution, Fault, Machine, Pair, PairScore, Scale, Shape, execute, generate, opposes_its_price,
};
use ripplecast_sim::{MemoryGraph, Protocol, Scenario};
use ripplecast_trace::MemoryTrace;
use ripplecast_wire::{Diff, DiffCause, Network};
use serde_json::json;

/// A recording, and its summary as it is stored.
struct Recorded {
    run: Run,
    summary: Vec<u8>,
}

impl Recorded {
    fn of(trace: &MemoryTrace) -> Self {
        let built = ripplecast_graph::build_in_memory(trace).unwrap();
        let graph = MemoryGraph::encoded(built.plan, built.tiles);
        let done = graph.run(&Scenario::default(), 1, Protocol::Ahead).unwrap();
        let run = Run::alone(done.replayer);
        let waits = run.waits_by_region(&(&*run.summary, &done.totals)).unwrap();
        let (plan, outline) = (&run.summary.plan, &run.summary.outline);
        let summary = TraceSummary::new(plan, outline, &run.losses().unwrap(), &waits).encode();
        Self { run, summary }
    }
}

fn open(execution: &Execution) -> Recorded {
    Recorded::of(&execution.table.import_with(Some(Clocks::Agree)).unwrap())
}

/// A stencil code on eight nodes.
fn record(noise: u64, scale: Scale, faults: &[Fault]) -> Recorded {
    static SEED: LazyLock<u64> = LazyLock::new(|| {
        let scale = Scale { ranks: 16..=16, steps: 1..=1, ..Scale::SIMULATED };
        let mut programs = (0..).map(|seed| generate(seed, scale.clone()));
        programs.position(|it| it.shape == Shape::Halo && it.features == ["waitall"]).unwrap()
            as u64
    });
    let machine = Machine { ranks_per_node: 2, seed: noise, ..Machine::draw(1) };
    open(&execute(&generate(*SEED, Scale { ranks: 16..=16, ..scale }), &machine, faults))
}

fn diff(both: [&Recorded; 2], has_events: [bool; 2]) -> Diff {
    gated(both, has_events, None)
}

fn gated(both: [&Recorded; 2], has_events: [bool; 2], most_percent: Option<f64>) -> Diff {
    let summaries = both.map(|recorded| TraceSummary::decode(&recorded.summary).unwrap());
    let runs = both.map(|recorded| &recorded.run);
    let networks = [OLD, NEW]
        .map(|it| if has_events[it] { runs[it].network().unwrap() } else { Network::default() });
    let plan = Comparison::new(summaries).unwrap().plan(networks, has_events);
    let gains_ns = plan.replays().map(|replays| {
        assert!(has_events[replays.run] || replays.scenarios.is_empty());
        runs[replays.run].gains_of(&replays.scenarios).unwrap()
    });
    let diff = plan.answer(&gains_ns, &Default::default(), most_percent);
    let opposed = diff.findings.iter().find(|finding| opposes_its_price(&json!(finding)));
    assert_eq!(opposed, None);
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

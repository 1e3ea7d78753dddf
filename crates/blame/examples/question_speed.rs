//! Times `stalls` and `diagnose` from cold against a run with jitter, on one thread.
//!
//! It takes `PATTERN RANKS STEPS`, or the path of a table or archive, and prints the answers as JSON.

#[path = "../../sim/examples/common/mod.rs"]
mod common;

use std::error::Error;
use std::time::Instant;

use ripplecast_blame::Run;
use ripplecast_graph::{Tuning, build_in_memory_with};
use ripplecast_sim::{MemoryGraph, Protocol, Scenario};

/// The least of three times, in nanoseconds, and the result.
fn timed<T>(work: impl Fn() -> T + Sync) -> (f64, T) {
    let once = |_| {
        let began = Instant::now();
        let result = work();
        (began.elapsed().as_nanos() as f64, result)
    };
    (0..3).map(once).min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are three")
}

fn main() -> Result<(), Box<dyn Error>> {
    let (trace, _) = common::trace(&Vec::from_iter(std::env::args().skip(1)))?;
    let built = build_in_memory_with(&trace, Tuning::default())?;
    let (events, mut jitter) = (built.plan.events() as f64, Scenario::default());
    let graph = MemoryGraph::encoded(built.plan, built.tiles);
    jitter.add_flag("jitter", "share=2%")?;
    let recorded = graph.run(&Scenario::default(), 1, Protocol::Ahead)?.replayer;
    let cold = || Run::alone(recorded.clone());
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "timed".into());
    let (run, stalls, diagnosis) = pool.build()?.install(|| {
        let run = timed(|| graph.run(&jitter, 1, Protocol::Ahead).map(drop));
        (run, timed(|| cold().stalls(&Default::default())), timed(|| cold().diagnose()))
    });
    run.1?;
    println!("{}", serde_json::to_string_pretty(&(stalls.1?, diagnosis.1?))?);
    let [run, stalls, diagnose] = [run.0, stalls.0, diagnosis.0].map(|ns| ns / events);
    eprintln!("{events} events; ns each: run {run:.1}, stalls {stalls:.1}, diagnose {diagnose:.1}");
    Ok(())
}

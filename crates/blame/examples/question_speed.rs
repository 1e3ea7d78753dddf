//! Times `stalls` and `diagnose` from cold against a run with jitter, on one thread.
//!
//! It takes `PATTERN RANKS STEPS`, or the path of a table or archive, and prints the answers as JSON.

#[path = "../../sim/examples/common/mod.rs"]
mod common;

use std::error::Error;

use ripplecast_blame::Run;
use ripplecast_graph::{Tuning, build_in_memory_with};
use ripplecast_sim::{MemoryGraph, Protocol, Scenario};

/// Does some work on a thread with this name, and gives its processor time in nanoseconds too.
fn timed<T: Send>(name: &'static str, work: impl FnOnce() -> T + Send) -> (f64, T) {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).thread_name(move |_| name.into());
    pool.build().expect("a thread can be started").install(|| {
        let result = work();
        std::thread::yield_now();
        let times = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        (times.split(' ').next().and_then(|ns| ns.parse().ok()).unwrap_or(f64::NAN), result)
    })
}

fn main() -> Result<(), Box<dyn Error>> {
    let (trace, _) = common::trace(&Vec::from_iter(std::env::args().skip(1)))?;
    let built = build_in_memory_with(&trace, Tuning::default())?;
    let (events, mut jitter) = (built.plan.events() as f64, Scenario::default());
    let graph = MemoryGraph::encoded(built.plan, built.tiles);
    jitter.add_flag("jitter", "share=2%")?;
    let recorded = graph.run(&Scenario::default(), 1, Protocol::Ahead)?.replayer;
    let cold = || Run::alone(recorded.clone());
    let run = timed("run", || graph.run(&jitter, 1, Protocol::Ahead).map(drop));
    let stalls = timed("stalls", || cold().stalls(&Default::default()));
    let diagnosis = timed("diagnose", || cold().diagnose());
    run.1?;
    println!("{}", serde_json::to_string_pretty(&(stalls.1?, diagnosis.1?))?);
    let [run, stalls, diagnose] = [run.0, stalls.0, diagnosis.0].map(|ns| ns / events);
    eprintln!("{events} events; ns each: run {run:.1}, stalls {stalls:.1}, diagnose {diagnose:.1}");
    Ok(())
}

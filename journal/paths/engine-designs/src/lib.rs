//! What the comparisons share. Each reads a graph that `store` has written to a file.

pub mod flat;

use std::sync::Arc;

use bytes::Bytes;
use ripplecast_sim::{MemoryGraph, Model, Scenario};
use ripplecast_tile::GraphPlan;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Also gives the bytes of all its tiles.
pub fn load(path: &str) -> (MemoryGraph, usize) {
    let (plan, tiles): (GraphPlan, Vec<Vec<Bytes>>) =
        postcard::from_bytes(&std::fs::read(path).unwrap()).unwrap();
    let bytes = tiles.iter().flatten().map(Bytes::len).sum();
    (MemoryGraph::encoded(plan, tiles), bytes)
}

/// From flags such as `--jitter share=2%`.
pub fn model(graph: &MemoryGraph, flags: &str) -> Arc<Model> {
    let mut scenario = Scenario::default();
    for flag in flags.split("--").skip(1) {
        let (flag, text) = flag.trim().split_once(' ').unwrap();
        scenario.add_flag(flag, text).unwrap();
    }
    Arc::new(Model::new(graph.plan.clone(), &scenario).unwrap())
}

/// With its CPU time in milliseconds.
pub fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let began = cpu_time::ThreadTime::now();
    let result = work();
    (result, began.elapsed().as_secs_f64() * 1e3)
}

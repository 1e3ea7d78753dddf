//! Predictions for a job whose GPUs may set its pace.
//!
//! In each of 20 steps, rank 0's kernel takes 8 ms beside 10 ms of work. Rank 1's takes 9 ms beside 6, and 59 in step 10.

use std::path::Path;

use ripplecast_formats::{ImportOptions, import};
use ripplecast_graph::{Tuning, build_in_memory_with};
use ripplecast_sim::{MemoryGraph, Outline, Protocol};
use ripplecast_trace::{MemoryTrace, TraceBuilder};

use crate::support::scenario;

fn graph(window_events: Option<u64>) -> MemoryGraph {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("../formats/tests/data/gpu");
    let options = ImportOptions { step_region: Some("step".into()), ..ImportOptions::default() };
    let trace = MemoryTrace::default();
    import(&archive, &options, &trace, &|_| {}).unwrap();
    let built =
        build_in_memory_with(&trace, Tuning { window_events, ..Tuning::default() }).unwrap();
    MemoryGraph::encoded(built.plan, built.tiles)
}

#[test]
fn no_step_is_shorter_than_its_kernels_and_the_range_holds_a_wait_that_shrinks() {
    for graph in [graph(None), graph(Some(12))] {
        assert!(graph.plan.unmodelled.iter().any(|what| what.contains("GPU")));
        for (flags, likeliest_ms, true_ms) in [
            ("--slow-compute region=host_work,by=-90%", 19 * 9 + 59, 19 * 9 + 59),
            ("--slow-compute rank=1,region=host_work,by=50%", 19 * 12 + 62, 19 * 10 + 59),
            ("--slow-compute rank=0,region=host_work,by=50%", 19 * 15 + 59, 19 * 15 + 59),
            ("--slow-comm by=100%", 19 * 10 + 59, 19 * 10 + 59),
        ] {
            let run = graph.run(&scenario(flags), 1, Protocol::Ahead).unwrap();
            let in_ms = |outline: &Outline| outline.total().0 / 1_000_000;
            let totals_ms =
                Vec::from_iter(run.outlines.iter().chain(run.range.iter().flatten()).map(in_ms));
            assert_eq!(
                (totals_ms[0], totals_ms.iter().min()),
                (likeliest_ms, Some(&true_ms)),
                "{flags}"
            );
        }
    }
}

#[test]
fn streams_that_an_earlier_release_counted_are_not_modelled() {
    let mut job = TraceBuilder::new(1);
    job.rank(0).count("GPU streams, seen only as their rank's compute").compute(1_000);
    let plan = build_in_memory_with(&job.finish(), Tuning::default()).unwrap().plan;
    assert!(plan.unmodelled.iter().any(|what| what.contains("GPU")));
}

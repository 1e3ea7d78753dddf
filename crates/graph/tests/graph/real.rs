//! Traces of real programs, where they are at hand.

use std::path::Path;

use ripplecast_formats::{ImportOptions, import};
use ripplecast_graph::build_in_memory;
use ripplecast_trace::{ChunkBody, ChunkSink, MemoryTrace, RankId, RankWriter, TraceHeader};

use crate::layout::assert_same_in_any_windows;
use crate::replay::{as_recorded, assert_gives_back, build};

pub fn shared(name: &str) -> Option<MemoryTrace> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/traces").join(name);
    if !path.exists() {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "{} is missing", path.display());
        eprintln!("skipped: {} is missing", path.display());
        return None;
    }
    let step_region = name.starts_with("mitgcm-12").then(|| "forward_step_".into());
    let step_region = step_region.filter(|_| !name.ends_with("eztrace"));
    let (trace, options) =
        (MemoryTrace::default(), ImportOptions { step_region, ..Default::default() });
    import(&path, &options, &trace, &|_| {}).unwrap();
    Some(trace)
}

#[test]
fn every_message_of_the_real_traces_is_matched() {
    for (name, messages) in [
        ("mitgcm-12", 80_640),
        ("mitgcm-12-stall", 80_640),
        ("lammps-melt-8", 25_344),
        ("lammps-melt-4-flush", 84_064),
        ("hpcc-4", 36_075),
        ("edge-4", 24),
        ("pipit-pingpong", 16),
        ("tracer-stencil4d-32", 512),
        ("sstmacro-coverage-otf2", 1440),
        ("casita-late-sender-barrier", 3),
        ("casita-jacobi-hybrid", 2000),
        ("mitgcm-12-eztrace", 29_472),
    ] {
        let Some(trace) = shared(name) else { continue };
        let graph = build(&trace, None);
        assert_eq!((graph.report.messages, graph.report.unmatched), (messages, 0), "{name}");
        let timeline = as_recorded(&graph);
        if name.ends_with("eztrace") {
            // Its clocks differ only by offsets, so nothing is left to shift.
            assert!(graph.report.count("clock_repaired") >= 10_155);
            assert_eq!(graph.report.count("calls_shifted"), 0);
        } else {
            assert_gives_back(&timeline, &trace);
        }
    }
}

#[test]
fn real_traces_have_one_graph_whatever_the_windows() {
    for name in ["lammps-melt-8", "tracer-stencil4d-32", "mitgcm-12-eztrace"] {
        let Some(trace) = shared(name) else { continue };
        assert_same_in_any_windows(&trace, &[1500], name);
    }
}

#[test]
fn a_killed_job_without_markers_is_trimmed_to_the_steps_that_all_ranks_finished() {
    let Some(whole) = shared("lammps-melt-8") else { return };
    for percents in [[60; 8], [99, 99, 99, 50, 99, 99, 99, 99], [70, 55, 90, 62, 81, 58, 77, 66]] {
        let killed = MemoryTrace::default();
        killed.begin(&TraceHeader { partial: true, ..whole.header() }).unwrap();
        for (rank, percent) in (0..).map(RankId).zip(percents) {
            let chunks = whole.chunks(rank);
            let bodies: Vec<_> =
                chunks.iter().map(|chunk| ChunkBody::decode(&chunk.bytes).unwrap()).collect();
            let events: Vec<_> = bodies.iter().flat_map(ChunkBody::events).collect();
            let mut writer = RankWriter::new(rank, "0");
            for &event in &events[..events.len() * percent / 100 + rank.index()] {
                writer.push(event, &killed).unwrap();
            }
            writer.flush(&killed).unwrap();
        }
        let graph = build(&killed, None);
        let percent = graph.plan.main_group().steps.len() * 100 / 251;
        assert!(
            percent.abs_diff(percents.into_iter().min().unwrap()) <= 3,
            "{percent}% of {percents:?}"
        );
        assert!(
            graph.report.partial.is_some() && graph.report.unmatched <= 16,
            "{:?}",
            graph.report
        );
    }
}

#[test]
fn a_trace_whose_sends_all_lack_receives_is_refused() {
    let Some(trace) = shared("lammps-melt-8-eztrace") else { return };
    let error = build_in_memory(&trace).unwrap_err().to_string();
    assert!(error.contains("every send is unmatched") && error.contains("24,408"), "{error}");
}

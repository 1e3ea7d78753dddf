//! Graphs and scenarios for the tests.

use bytes::Bytes;
use ripplecast_graph::{Tuning, build_in_memory_with};
use ripplecast_sim::{LocalRun, MemoryGraph, Read, Scenario, Source};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_tile::{Part, WindowId};
use ripplecast_trace::MemoryTrace;

use crate::oracle::Timeline;

/// Windows are small, so that even a short trace has events and messages open across many.
pub fn graph(trace: &MemoryTrace) -> MemoryGraph {
    laid_out(trace, Some(3_000), 1)
}

/// With windows of about so many events, and every so many shards joined into one.
pub fn laid_out(trace: &MemoryTrace, window_events: Option<u64>, joined: usize) -> MemoryGraph {
    let tuning = Tuning { window_events, joined_shards: Some(joined), ..Tuning::default() };
    let built = build_in_memory_with(trace, tuning).unwrap();
    MemoryGraph::encoded(built.plan, built.tiles)
}

pub fn tiles(graph: &MemoryGraph, window: WindowId) -> Vec<Bytes> {
    graph
        .read(&Read { window, shards: 0..graph.plan.shards.len() as u32, part: Part::Detail })
        .unwrap()
}

pub fn read(graph: &MemoryGraph, reads: &[Read]) -> Vec<Bytes> {
    reads.iter().flat_map(|read| graph.read(read).unwrap()).collect()
}

/// Every event's times, brought back from a run.
pub fn timeline(run: &LocalRun) -> Timeline {
    let (plan, mut walk) = (run.replayer.plan(), run.replayer.walk(WindowId(0)).unwrap());
    let (mut timeline, mut starts) =
        (vec![Vec::new(); plan.rank_start.len()], vec![0; plan.rank_start.len()]);
    while let Some(walked) = walk.step(true).unwrap() {
        for (shard, own) in plan.shards.iter().zip(walked.detail.unwrap().shards().unwrap()) {
            for (rank, (_, entries)) in shard.ranks.iter().zip(own.tile.track_spans()) {
                for entry in entries {
                    let (action, start) = (own.tile.action_of(entry), &mut starts[rank.index()]);
                    *start = if action.resumes { *start } else { own.start[entry].0 };
                    timeline[rank.index()]
                        .extend((action.events > 0).then_some((*start, own.end[entry].0)));
                }
            }
        }
    }
    timeline
}

pub fn generated(pattern: Pattern) -> MemoryTrace {
    spec(pattern).in_memory()
}

pub fn spec(pattern: Pattern) -> Spec {
    let steps = if matches!(pattern, Pattern::Solver | Pattern::Split) { 1 } else { 6 };
    Spec { ranks_per_node: 8, ..Spec::new(pattern, 64, steps, 11) }
}

/// From flags such as `--jitter share=2% --seed 3`.
pub fn scenario(flags: &str) -> Scenario {
    let mut scenario = Scenario::default();
    for flag in flags.split("--").skip(1) {
        let (flag, text) = flag.trim().split_once(' ').unwrap();
        scenario.add_flag(flag, text).unwrap();
    }
    scenario
}

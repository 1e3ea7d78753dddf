//! Simulating only what differs gives what simulating everything gives.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use ripplecast_sim::{
    Checkpoint, Keeps, MAX_VARIANTS, MemoryGraph, Model, Output, RARITY, Read, Shift, SimError,
    Source, Task, Totals, difference, run_alone, run_task,
};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_tile::WindowId;
use ripplecast_trace::{ChunkSink, Collective, Event, MemoryTrace, Nanos, Op, Part, PartKind};
use ripplecast_trace::{RankId, RankWriter, RegionKey, Step, TraceHeader};

use crate::engine::{random_program, seeds};
use crate::support::{laid_out, scenario, tiles};

struct Counted<'a>(&'a MemoryGraph, AtomicUsize);

impl Source for Counted<'_> {
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError> {
        self.1.fetch_add(read.shards.len(), Relaxed);
        self.0.read(read)
    }

    fn checkpoint(&self, _: WindowId) -> Option<Checkpoint> {
        None
    }
}

fn dense(graph: &MemoryGraph, flags: &str, keeps: Keeps) -> (Arc<Model>, Output) {
    let model =
        Arc::new(Model::passes(&graph.plan, &scenario(flags), MAX_VARIANTS).unwrap().remove(0));
    let task = Task { keeps, ..Task::new(&model, 0..graph.plan.windows.len() as u32, 3) };
    let (output, _) = run_task(&model, task, None, graph).unwrap();
    (model, output)
}

/// How many tiles it read, unless it gave up. It goes in two tasks, and a dense one that begins
/// where the first ended must agree with the second.
fn compare(graph: &MemoryGraph, recorded: &Output, flags: &str, rarity: u32) -> Option<usize> {
    let (model, expected) = dense(graph, flags, Keeps::Summaries);
    let (end, source) = (graph.plan.windows.len() as u32, Counted(graph, AtomicUsize::new(0)));
    let follow = |windows, start| {
        let base = (recorded.tallies[0].clone(), recorded.baseline.clone());
        match run_alone(difference(&model, (windows, start), base, rarity).unwrap(), &source) {
            Err(SimError::TooWide) => None,
            output => Some(output.expect(flags)),
        }
    };
    let middle = end / 2;
    let first = follow(0..middle, None)?;
    let second = follow(middle..end, first.end.as_ref())?;
    let task = Task::new(&model, middle..end, 2);
    let (rest, _) = run_task(&model, task, first.end.as_ref(), graph).unwrap();
    assert_eq!(second.tallies, rest.tallies, "{flags}");
    let output = Output::merge(vec![first, second]);
    assert_eq!(output.tallies, expected.tallies, "{flags}");
    let parts =
        [recorded.totals.clone(), output.totals, Shift::totals(&output.shifts, &graph.plan)];
    assert!(Totals::sum(parts) == expected.totals, "{flags}");
    Some(source.1.into_inner())
}

const CHANGES: [&str; 11] = [
    "--jitter rank=1..2,share=60% --slow-compute rank=2,by=-90%",
    "--jitter rank=0..1,step=1,share=50%,detour=3ms --seeds 2",
    "--jitter rank=3,step=1..,share=30% --jitter rank=0,share=20%,detour=40ms",
    "--jitter rank=1..3,detour=200us,period=9ms --seeds 2",
    "--jitter rank=1,share=5%,detour=200us --seeds 2",
    "--jitter rank=2..3,detour=30us,period=1ms",
    "--slow-compute rank=3,by=7%",
    "--slow-compute rank=2,by=-60% --slow-comm rank=1,by=300%",
    "--delay rank=1,step=1,for=3ms --shorten rank=0,event=4,by=1ms",
    "--slow-compute rank=3,step=1,by=1%",
    "--delay rank=2,step=1,for=3s --slow-compute rank=1,by=390%",
];

#[test]
fn generated_jobs_come_out_alike() {
    for pattern in Pattern::APPLICATIONS {
        let trace = Spec {
            ranks_per_node: 8,
            ..Spec::new(
                pattern,
                64,
                if matches!(pattern, Pattern::Solver | Pattern::Split) { 2 } else { 6 },
                5,
            )
        }
        .in_memory();
        for graph in
            [laid_out(&trace, None, 6), laid_out(&trace, Some(900), 19), laid_out(&trace, None, 64)]
        {
            let (_, recorded) = dense(&graph, "", Keeps::Baseline);
            for flags in CHANGES {
                assert!(compare(&graph, &recorded, flags, 0).is_some(), "{pattern} {flags}");
            }
        }
    }
}

#[test]
fn random_programs_come_out_alike() {
    let (mut compared, count) = (0, seeds(24));
    for seed in 0..count {
        let graph = laid_out(&random_program(seed), Some(400), 1 + seed as usize % 5);
        let (_, recorded) = dense(&graph, "", Keeps::Baseline);
        compared += CHANGES.iter().filter_map(|flags| compare(&graph, &recorded, flags, 0)).count();
    }
    assert!(
        compared > CHANGES.len() * count as usize / 2,
        "only {compared} were followed to the end"
    );
}

/// The sum is found at the same level as the barrier, and is waited for after it.
#[test]
fn a_collective_that_is_open_across_a_barrier_comes_out_alike() {
    let trace = MemoryTrace::default();
    trace.begin(&TraceHeader { ranks: 4, ..TraceHeader::default() }).unwrap();
    let [sum, barrier] = [Collective::Allreduce, Collective::Barrier];
    let begin = Part { request: Some(1), bytes: 8, ..Part::new(PartKind::Collective(sum)) };
    for rank in 0..4u32 {
        let mut writer = RankWriter::new(RankId(rank), &rank.to_string());
        for step in 0..3u32 {
            let events = [
                (Op::Compute, None, 0, 100 + rank),
                (Op::Icollective(sum), Some(begin), 100 + rank, 105),
                (Op::Compute, None, 105, 200),
                (Op::Collective(barrier), Some(Part::new(PartKind::Collective(barrier))), 200, 202),
                (Op::Wait, Some(Part::complete(1)), 202, 203),
                (Op::Compute, None, 203, 300),
            ];
            for (op, part, start, end) in events {
                let [start, end] = [start, end].map(|us| Nanos(1000 * i64::from(300 * step + us)));
                let (region, step, parts) = (RegionKey::NONE, Step(step), part.as_slice());
                writer.push(Event { op, region, parts, step, start, end }, &trace).unwrap();
            }
        }
        writer.finish(&trace).unwrap();
    }
    for graph in [laid_out(&trace, None, 1), laid_out(&trace, None, 2)] {
        let (_, recorded) = dense(&graph, "", Keeps::Baseline);
        for flags in ["--slow-comm rank=1,by=100000%", "--slow-compute rank=3,by=50%"] {
            let flags = format!("{flags} --slow-compute rank=0..3,by=-99%");
            assert!(compare(&graph, &recorded, &flags, 0).is_some(), "{flags}");
        }
    }
}

#[test]
fn a_change_that_dies_out_is_followed_without_cuts() {
    let graph = laid_out(&Spec::new(Pattern::Split, 256, 1, 1).in_memory(), Some(4_000), 1);
    assert!(graph.plan.windows.len() > 32 && graph.plan.windows.iter().all(|own| !own.cut));
    let (_, recorded) = dense(&graph, "", Keeps::Baseline);
    let flags = "--shorten rank=70,event=4,by=1us";
    let read = compare(&graph, &recorded, flags, RARITY).unwrap();
    assert!(read * 20 < graph.plan.windows.len() * graph.plan.shards.len(), "{read}");
    assert_eq!(compare(&graph, &recorded, "--slow-compute rank=7,by=400%", RARITY), None);
}

#[test]
fn a_local_change_reads_few_tiles_and_a_wide_one_gives_up() {
    let graph = laid_out(&Spec::new(Pattern::Ocean, 2048, 4, 1).in_memory(), None, 1);
    let (_, recorded) = dense(&graph, "", Keeps::Baseline);
    let all = graph.plan.windows.len() * tiles(&graph, WindowId(0)).len();
    let read = compare(&graph, &recorded, "--jitter rank=700,share=2%", 4).unwrap();
    assert!(read * 5 < all, "{read} of {all}");
    assert_eq!(compare(&graph, &recorded, "--jitter share=2%", 4), None);
}

#[test]
fn noise_that_floods_a_job_without_cuts_is_not_followed_as_a_difference() {
    let trace = Spec { ranks_per_node: 8, ..Spec::new(Pattern::SplitUncut, 256, 2, 3) }.in_memory();
    let graph = laid_out(&trace, Some(13_000), 1);
    let is_local = |flags| Model::new(graph.plan.clone(), &scenario(flags)).unwrap().is_local();
    assert!(!is_local("--jitter node=3,share=2%"));
    assert!(is_local("--jitter node=3,share=2%,detour=5us"));
    assert!(is_local("--jitter node=3,share=2%,step=1"));
    assert!(is_local("--delay rank=24,step=0,for=5ms"));
}

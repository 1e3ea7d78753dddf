//! However the engine splits and orders its work, it gives the oracle's timeline.

use std::collections::BTreeMap;
use std::sync::Arc;

use ripplecast_sim::{
    Digest, Frame, MemoryGraph, Model, Outline, Output, Poll, Protocol, Shorten, Source, Task,
    Totals, partition, run_task,
};
use ripplecast_synth::Pattern;
use ripplecast_tile::WindowId;
use ripplecast_trace::{ChunkBody, Nanos, Op, RankId};

use crate::oracle::{self, Case};
use crate::support::{generated, graph, scenario};

fn matches_the_oracle(pattern: Pattern) {
    let graph = graph(&generated(pattern));
    for case in Case::all() {
        let (digest, phase_ends) = oracle::replay(&graph, &case);
        let mut first = None;
        for (partitions, protocol) in [1, 2, 7, 64]
            .into_iter()
            .flat_map(|partitions| [(partitions, Protocol::Ordered), (partitions, Protocol::Ahead)])
        {
            let run = graph.run(&case.scenario(), partitions, protocol).unwrap();
            let (outline, place) =
                (&run.outlines[0], format!("{case:?} {partitions} {protocol:?}"));
            let ends: Vec<i64> = outline.phases.iter().map(|phase| phase.end.0).collect();
            assert_eq!((outline.digest(), ends), (digest, phase_ends.clone()), "{place}");
            assert_eq!(run.traffic.data_messages > 0, partitions > 1, "{place}");
            let summaries = (run.outlines, run.totals);
            assert!(*first.get_or_insert_with(|| summaries.clone()) == summaries, "{place}");
        }
    }
}

#[test]
fn ocean_matches_the_oracle() {
    matches_the_oracle(Pattern::Ocean);
}

#[test]
fn solver_matches_the_oracle() {
    matches_the_oracle(Pattern::Solver);
}

#[test]
fn split_matches_the_oracle() {
    matches_the_oracle(Pattern::Split);
}

#[test]
fn coupled_matches_the_oracle() {
    matches_the_oracle(Pattern::Coupled);
}

#[test]
fn hotspot_matches_the_oracle() {
    matches_the_oracle(Pattern::Hotspot);
}

#[test]
fn an_empty_scenario_has_the_digest_of_the_recorded_events() {
    for pattern in Pattern::APPLICATIONS {
        let (trace, mut digest) = (generated(pattern), Digest::default());
        for rank in (0..64).map(RankId) {
            let (mut number, mut last_end) = (0, None);
            for chunk in trace.chunks(rank) {
                for event in ChunkBody::decode(&chunk.bytes).unwrap().events() {
                    digest.add_event(rank, number, (event.end - last_end.unwrap_or(event.start)).0);
                    (number, last_end) = (number + 1, Some(event.end));
                }
            }
        }
        let run = graph(&trace).run(&scenario(""), 3, Protocol::Ahead).unwrap();
        assert_eq!(run.outlines[0].digest(), digest, "{pattern}");
    }
}

/// Steps partitions in a random order, and holds frames back for random times.
fn run_shuffled(
    graph: &MemoryGraph,
    model: &Arc<Model>,
    protocol: Protocol,
    mut seed: u64,
) -> Outline {
    let mut below = |limit: usize| {
        seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (seed >> 33) as usize % limit
    };
    let whole = 0..graph.plan.windows.len() as u32;
    let in_flight = 1 + below(4) as u32;
    let task = Arc::new(Task { protocol, in_flight, ..Task::new(model, whole, 5) });
    let mut members: Vec<_> = (0..5).map(|at| partition(model, &task, at, None).unwrap()).collect();
    let (mut done, mut in_transit) = ([false; 5], Vec::<(u32, Frame)>::new());
    while done.contains(&false) {
        for _ in 0..below(4).min(in_transit.len()) {
            let (to, frame) = in_transit.swap_remove(below(in_transit.len()));
            members[to as usize].handle_frame(frame).unwrap();
        }
        let at = below(5);
        let poll = members[at].advance().unwrap();
        in_transit.extend(members[at].poll_frames(poll == Poll::Idle));
        done[at] = poll == Poll::Done;
        if let Poll::Needs(window) = poll {
            let (all, own) = (graph.tiles(window).unwrap(), task.shards(at as u32));
            members[at]
                .handle_tiles(window, all[own.start as usize..own.end as usize].into())
                .unwrap();
        }
    }
    let output = Output::merge(members.into_iter().map(|member| member.finish()).collect());
    Outline::join(model, &output.tallies[0]).unwrap()
}

#[test]
fn the_timing_of_frames_changes_nothing() {
    for pattern in [Pattern::Ocean, Pattern::Solver, Pattern::Coupled] {
        let graph = graph(&generated(pattern));
        let free = "--slow-comm by=-100% --slow-compute by=-100%";
        let tied = "--costs model --loggp L=0,o=0,g=10ns,G=0 --slow-compute by=-100%";
        for flags in ["--jitter share=2%", "--costs model --jitter share=2%", free, tied] {
            let scenario = scenario(flags);
            let expected = graph.run(&scenario, 1, Protocol::Ahead).unwrap().outlines.remove(0);
            let model = Arc::new(Model::new(graph.plan.clone(), &scenario).unwrap());
            for (seed, protocol) in [(1, Protocol::Ordered), (2, Protocol::Ahead)] {
                let outline = run_shuffled(&graph, &model, protocol, seed);
                assert!(outline == expected, "{pattern} {flags} {protocol:?}");
            }
        }
    }
}

#[test]
fn lanes_give_what_separate_runs_give() {
    let graph = graph(&generated(Pattern::Coupled));
    let sweeps =
        ["slow-comm.by=0%,20%,-50%", "jitter.detour=1ms,40ms", "network.latency=+1us,+9us"];
    for sweep in sweeps {
        let study = scenario(&format!("--jitter share=2% --seed 5 --seeds 3 --sweep {sweep}"));
        let together = graph.run(&study, 3, Protocol::Ahead).unwrap().outlines;
        let variants = study.variants().unwrap();
        assert_eq!(together.len(), variants.len());
        for (outline, variant) in together.iter().zip(variants) {
            let alone =
                graph.run(&variant.scenario, 2, Protocol::Ahead).unwrap().outlines.remove(0);
            assert_eq!(outline.windows, alone.windows, "{}", variant.scenario);
            assert!(
                outline.phases.iter().map(|own| own.end).eq(alone.phases.iter().map(|own| own.end))
            );
        }
        assert_ne!(together[0].digest(), together[1].digest());
    }
}

#[test]
fn a_run_goes_on_from_a_checkpoint_under_other_partitions() {
    let graph = graph(&generated(Pattern::Split));
    let scenario = scenario("--jitter share=2%,pattern=coscheduled");
    let whole = graph.run(&scenario, 1, Protocol::Ahead).unwrap();
    let model = Arc::new(Model::new(graph.plan.clone(), &scenario).unwrap());
    assert_eq!(model.segments().len(), 1);
    let windows = graph.plan.windows.len() as u32;
    let (mut outputs, mut start) = (Vec::new(), None);
    for (first, partitions) in (0..windows).step_by(3).zip([2, 7, 1].into_iter().cycle()) {
        let task = Task::new(&model, first..windows.min(first + 3), partitions);
        let (mut output, _) = run_task(&model, task, start.as_ref(), &graph).unwrap();
        start = output.end.take();
        outputs.push(output);
    }
    let output = Output::merge(outputs);
    assert_eq!(Outline::join(&model, &output.tallies[0]).unwrap(), whole.outlines[0]);
    assert_eq!(output.totals, whole.totals);
}

#[test]
fn detail_adds_up_to_the_summaries() {
    for pattern in [Pattern::Ocean, Pattern::Coupled] {
        let graph = graph(&generated(pattern));
        let run = graph.run(&scenario("--jitter share=2%"), 4, Protocol::Ahead).unwrap();
        let (mut totals, mut ends) = (Vec::new(), BTreeMap::new());
        for window in (0..graph.plan.windows.len() as u32).map(WindowId) {
            let walked = run.replayer.walk(window).unwrap().step(true).unwrap().unwrap();
            totals.push(walked.totals);
            for shard in walked.detail.unwrap().shards {
                let phases =
                    shard.tile.spans.iter().flat_map(|s| vec![s.phase; s.entries as usize]);
                for (phase, &end) in phases.zip(&shard.end) {
                    let latest: &mut Nanos = ends.entry(phase).or_default();
                    *latest = end.max(*latest);
                }
            }
        }
        assert_eq!(Totals::sum(totals), run.totals);
        assert!(ends.iter().all(|(phase, end)| run.outlines[0].phases[phase.index()].end == *end));
        let ranks = run.totals.ranks.iter().map(|(_, totals)| totals);
        let suffered: Nanos = ranks.clone().map(|totals| totals.waits.total()).sum();
        assert_eq!(suffered, ranks.map(|totals| totals.caused).sum());
        assert!(suffered > Nanos::ZERO);
    }
}

#[test]
fn shortening_a_delayed_block_gives_the_recording_back() {
    let trace = generated(Pattern::Ocean);
    let (graph, rank) = (graph(&trace), RankId(5));
    let body = ChunkBody::decode(&trace.chunks(rank)[0].bytes).unwrap();
    let event = body.events().position(|e| e.step.0 == 2 && e.op == Op::Compute).unwrap() as u64;
    let run = |scenario| graph.run(&scenario, 2, Protocol::Ahead).unwrap().outlines.remove(0);
    let mut delayed = scenario("--delay rank=5,step=2,for=300ms");
    let recorded = run(scenario(""));
    assert!(run(delayed.clone()).total() > recorded.total() + Nanos(200_000_000));
    let mut shortened = scenario("");
    for scenario in [&mut shortened, &mut delayed] {
        scenario.add_shorten(Shorten { rank, event, gap: false, by: Nanos(1_000) });
    }
    assert_ne!(run(shortened).digest(), recorded.digest());
    delayed.add_shorten(Shorten { rank, event, gap: false, by: Nanos(299_999_000) });
    assert_eq!(run(delayed).total(), recorded.total());
}

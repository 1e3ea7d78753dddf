//! However the engine splits and orders its work, it gives the oracle's timeline.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use ripplecast_judge::{Machine, Scale, execute, generate};
use ripplecast_sim::{
    Frame, InstructionSet, Keeps, MODEL_VERSION, MemoryGraph, Model, Outline, Output, Poll, Probe,
    Protocol, Rerun, Shorten, SimError, Task, Totals, partition, run_task,
};
use ripplecast_synth::Pattern;
use ripplecast_tile::{Phase, WindowId};
use ripplecast_trace::{ChunkBody, ChunkSink, Collective, Event, MemoryTrace, Nanos, Op, Part};
use ripplecast_trace::{PartKind, RankId, RankWriter, RegionKey, Step, TraceHeader};

use crate::oracle::{self, Case};
use crate::support::{generated, graph, laid_out, read, scenario, spec, timeline};

/// Every layout of the graph, split and protocol gives the timeline and summaries of the first.
fn matches_the_oracle_in(graphs: &[MemoryGraph], cases: &[Case], splits: &[u32], name: &str) {
    for case in cases {
        let (expected, mut first) = (oracle::replay(&graphs[0], case), None);
        for (layout, graph) in graphs.iter().enumerate() {
            let mut own_outline = None;
            for (&partitions, protocol) in
                splits.iter().flat_map(|n| [(n, Protocol::Ahead), (n, Protocol::Ordered)])
            {
                let place = format!("{name}: {case:?}, layout {layout}, {partitions} {protocol:?}");
                let run = graph.run(&case.scenario(), partitions, protocol).expect(&place);
                let outline = &run.outlines[0];
                if (partitions, protocol) == (splits[0], Protocol::Ahead) {
                    assert!(timeline(&run) == expected.timeline, "{place}");
                }
                let ends: Vec<i64> = outline.phases.iter().map(|phase| phase.end.0).collect();
                assert_eq!(
                    (outline.digest(), &ends),
                    (expected.digest, &expected.phase_ends),
                    "{place}"
                );
                assert!(run.traffic.data_messages == 0 || partitions > 1, "{place}");
                assert!(own_outline.get_or_insert_with(|| outline.clone()) == outline, "{place}");
                let waits = outline
                    .phases
                    .iter()
                    .map(|own| (own.waits, own.longest.length, own.longest.rank));
                let summaries = (Vec::from_iter(waits), run.totals);
                assert!(*first.get_or_insert_with(|| summaries.clone()) == summaries, "{place}");
            }
        }
    }
}

fn matches_the_oracle(pattern: Pattern) {
    let trace = generated(pattern);
    let graphs = [graph(&trace), laid_out(&trace, None, 23), laid_out(&trace, Some(700), 5)];
    matches_the_oracle_in(&graphs[..1], &Case::all(), &[1, 2, 7, 64], &pattern.to_string());
    matches_the_oracle_in(&graphs, &Case::all(), &[2], &pattern.to_string());
    for (partitions, protocol) in
        [(2, Protocol::Ordered), (7, Protocol::Ahead), (64, Protocol::Ahead)]
    {
        let split = graphs[0].run(&scenario(""), partitions, protocol).unwrap();
        assert!(split.traffic.data_messages > 0);
    }
}

#[test]
fn model_costs_on_one_node_need_no_queue_and_match_the_oracle() {
    let trace = ripplecast_synth::Spec { ranks_per_node: 64, ..spec(Pattern::Coupled) }.in_memory();
    let (graphs, mut cases) = ([graph(&trace), laid_out(&trace, None, 23)], Case::all());
    cases.retain(|case| case.model_costs);
    let model = Model::new(graphs[0].plan.clone(), &cases[0].scenario()).unwrap();
    assert!(!Task::new(&model, 0..1, 1).goes_by_timestamp(&model));
    matches_the_oracle_in(&graphs, &cases, &[2], "one node");
}

#[test]
fn a_few_ranks_with_many_events_share_their_rows() {
    let shards = |steps| {
        let trace = ripplecast_synth::Spec::new(Pattern::Solver, 12, steps, 1).in_memory();
        laid_out(&trace, None, 1).plan.shards.len()
    };
    assert_eq!([shards(1), shards(12)], [12, 1]);
}

/// Each takes some of an ocean's tiles past what lanes of 32 bits hold, in another way.
pub fn long_cases() -> Vec<Case> {
    let none = Case::default;
    vec![
        Case { delay: Some((5, 0, 5_000_000_000)), jitter: vec!["share=2%"], ..none() },
        Case { slow_compute: Some((17, 390)), jitter: vec!["share=3%"], ..none() },
        Case { jitter: vec!["share=80%,detour=9ms"], slow_comm: Some(("halo", 30)), ..none() },
        Case { jitter: vec!["detour=200ms,period=260ms", "rank=3,share=9%"], ..none() },
        Case { jitter: vec!["share=20%,detour=700ms"], ..none() },
        Case { more_latency_ns: 130_000_000, ..none() },
    ]
}

pub fn random_program(seed: u64) -> MemoryTrace {
    let program = generate(seed, Scale { ranks: 4..=40, steps: 3..=8, ..Scale::SIMULATED });
    execute(&program, &Machine::draw(seed), None).table.import().unwrap()
}

pub fn seeds(usual: u64) -> u64 {
    std::env::var("RIPPLECAST_TEST_SEEDS").map_or(usual, |count| count.parse().unwrap())
}

#[test]
fn random_programs_match_the_oracle() {
    let none = Case::default;
    let cases = [
        none(),
        Case { jitter: vec!["share=5%,detour=100us"], slow_compute: Some((1, 13)), ..none() },
        Case { balance_from: Some(1), trim: Some((3_000_000, 2_000_000)), ..none() },
        Case { shorten: Some((2, 5, 20_000)), more_latency_ns: 3_000, ..none() },
        Case { model_costs: true, jitter: vec!["rank=0,share=9%"], ..none() },
    ];
    // The first has allreduces across two groups, which are cuts in one layout only. The second
    // is fitted with no handshake.
    for seed in [247, 69].into_iter().chain(0..seeds(24)) {
        let trace = random_program(seed);
        let graphs = [laid_out(&trace, None, 19), laid_out(&trace, Some(150), 3)];
        matches_the_oracle_in(&graphs, &cases, &[3], &format!("seed {seed}"));
    }
}

#[test]
fn every_instruction_set_gives_the_same_bits() {
    for pattern in Pattern::APPLICATIONS {
        let graph = laid_out(&generated(pattern), None, 29);
        for case in Case::all().into_iter().chain(long_cases()).filter(|case| !case.model_costs) {
            let results = InstructionSet::all().into_iter().map(|instructions| {
                let mut model = Model::new(graph.plan.clone(), &case.scenario()).unwrap();
                model.instructions = instructions;
                let task = Task::new(&model, 0..graph.plan.windows.len() as u32, 1);
                let (output, _) = run_task(&Arc::new(model), task, None, &graph).unwrap();
                (output.tallies, output.totals)
            });
            let results: Vec<_> = results.collect();
            assert!(results.iter().all(|own| *own == results[0]), "{pattern} {case:?}");
        }
    }
}

#[test]
fn a_task_without_totals_gives_the_same_tallies() {
    let graph = graph(&generated(Pattern::Hotspot));
    for flags in ["--jitter share=5%", "--slow-comm by=20%", "--costs model"] {
        let model = Arc::new(Model::new(graph.plan.clone(), &scenario(flags)).unwrap());
        let [whole, bare] = [Keeps::Summaries, Keeps::Tallies].map(|keeps| {
            let task = Task { keeps, ..Task::new(&model, 0..graph.plan.windows.len() as u32, 2) };
            run_task(&model, task, None, &graph).unwrap().0
        });
        assert!(whole.tallies == bare.tallies, "{flags}");
        assert!(!whole.totals.ranks.is_empty() && bare.totals.ranks.is_empty(), "{flags}");
    }
}

#[test]
fn ocean_matches_the_oracle() {
    matches_the_oracle(Pattern::Ocean);
}

#[test]
fn times_too_long_for_narrow_lanes_match_the_oracle() {
    let trace = generated(Pattern::Ocean);
    let graphs = [laid_out(&trace, None, 23), laid_out(&trace, Some(700), 5)];
    matches_the_oracle_in(&graphs, &long_cases(), &[2], "ocean");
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
fn an_empty_scenario_gives_the_recorded_events() {
    for pattern in Pattern::APPLICATIONS {
        let trace = spec(pattern).with_stall(5, 0, 300_000_000).in_memory();
        let of_rank = |rank| {
            let bodies = trace
                .chunks(RankId(rank))
                .into_iter()
                .map(|it| ChunkBody::decode(&it.bytes).unwrap());
            bodies
                .flat_map(|body| Vec::from_iter(body.events().map(|e| (e.start.0, e.end.0))))
                .collect()
        };
        let run = graph(&trace).run(&scenario(""), 3, Protocol::Ahead).unwrap();
        assert!(timeline(&run) == (0..64).map(of_rank).collect::<Vec<Vec<_>>>(), "{pattern}");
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
        if let Poll::Needs(reads) = poll {
            members[at].handle_tiles(read(graph, &reads)).unwrap();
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
            let mut run = graph.run(&scenario, 1, Protocol::Ahead).unwrap();
            let (expected, replayer) = (run.outlines.remove(0), run.replayer);
            let model = Arc::new(Model::new(replayer.plan().clone(), &scenario).unwrap());
            for (seed, protocol) in [(1, Protocol::Ordered), (2, Protocol::Ahead)] {
                let outline = run_shuffled(&graph, &model, protocol, seed);
                assert!(outline == expected, "{pattern} {flags} {protocol:?}");
            }
        }
    }
}

#[test]
fn variants_give_what_separate_runs_give() {
    let graph = graph(&generated(Pattern::Coupled));
    let sweeps =
        ["slow-comm.by=0%,20%,-50%", "jitter.detour=1ms,40ms", "network.latency=+1us,+9us"];
    for sweep in sweeps {
        let study = scenario(&format!("--jitter share=2% --seed 5 --seeds 3 --sweep {sweep}"));
        let together = graph.run(&study, 3, Protocol::Ahead).unwrap().outlines;
        let (setting, values) = sweep.split_once('=').unwrap();
        let one = |value, seed| {
            scenario(&format!("--jitter share=2% --seed {seed} --sweep {setting}={value}"))
        };
        let variants = Vec::from_iter(
            values.split(',').flat_map(|value| (5..8).map(move |seed| one(value, seed))),
        );
        assert_eq!(together.len(), variants.len());
        for (outline, variant) in together.iter().zip(variants) {
            let alone = graph.run(&variant, 2, Protocol::Ahead).unwrap().outlines.remove(0);
            assert_eq!(outline.windows, alone.windows, "{variant}");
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
        let mut ends = BTreeMap::new();
        for window in (0..graph.plan.windows.len() as u32).map(WindowId) {
            let walked = run.replayer.walk(window).unwrap().step(true).unwrap().unwrap();
            for shard in walked.detail.unwrap().shards().unwrap() {
                let phases =
                    shard.tile.spans.iter().flat_map(|s| vec![s.phase; s.entries as usize]);
                for (phase, &end) in phases.zip(&shard.end) {
                    let latest: &mut Nanos = ends.entry(phase).or_default();
                    *latest = end.max(*latest);
                }
            }
        }
        let (windows, totals) = (0..graph.plan.windows.len() as u32, Mutex::new(Vec::new()));
        let of_phase = |at| Rerun::probed(windows.clone(), Probe::of_phases(Phase(at)..=Phase(at)));
        let phases = Vec::from_iter((0..graph.plan.phases() as u32).map(of_phase));
        let take = |own| {
            totals.lock().unwrap().push(own);
            Ok::<_, SimError>(())
        };
        run.replayer.rerun(&phases, take).unwrap();
        assert_eq!(Totals::sum(totals.into_inner().unwrap()), run.totals);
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

/// If this fails, the same trace and scenario give another timeline: raise `MODEL_VERSION` with the
/// digests. The trace is written out here, so that no change to the generator can move them.
#[test]
fn the_model_gives_the_digests_of_its_version() {
    let trace = MemoryTrace::default();
    trace.begin(&TraceHeader { ranks: 4, ..TraceHeader::default() }).unwrap();
    for rank in 0..4u32 {
        let mut writer = RankWriter::new(RankId(rank), &(rank / 2).to_string());
        for step in 0..200u32 {
            let at = |us: u32| Nanos(1000 * i64::from(2000 * step + us));
            let sent = |rank: u32| 1500 + (rank * 37 + step * 101) % 300;
            let message =
                |kind, peer| Part { peer: RankId(peer % 4), bytes: 4096, ..Part::new(kind) };
            let received = sent(rank).max(sent((rank + 3) % 4)) + 4;
            let sum = Collective::Allreduce;
            let events = [
                (Op::Compute, None, 0, sent(rank)),
                (Op::Send, Some(message(PartKind::Send, rank + 1)), sent(rank), sent(rank) + 1),
                (Op::Recv, Some(message(PartKind::Recv, rank + 3)), sent(rank) + 1, received),
                (Op::Collective(sum), Some(Part::new(PartKind::Collective(sum))), 1990, 2000),
            ];
            for (op, part, start, end) in events {
                let (region, step, start, end) = (RegionKey::NONE, Step(step), at(start), at(end));
                writer
                    .push(Event { op, region, parts: part.as_slice(), step, start, end }, &trace)
                    .unwrap();
            }
        }
        writer.finish(&trace).unwrap();
    }
    let pinned = [
        ("", "e784738aa51b495d3c616ce04f45c661"),
        ("--jitter share=2% --seed 3", "fe98d8a9fbc8bc359d764529e7c2619c"),
        ("--jitter share=2% --seed 3 --noise-clock exact", "2c76dfe29ed9f6168c553a7ecead4036"),
        (
            "--jitter node=1,detour=50us,period=1ms --slow-compute rank=2,by=7%",
            "ac1061e2622cdac1326bbc3f7854c00d",
        ),
        (
            "--slow-comm by=20% --network latency=+1us,bandwidth=50% --delay rank=1,step=9,for=1ms",
            "406e342785b7a95e3034513869c0fadf",
        ),
        ("--costs model --loggp g=5us", "b9955a88a06f19e0b0b0e48514081c6e"),
    ];
    for graph in [laid_out(&trace, None, 1), laid_out(&trace, Some(50), 2)] {
        let digest =
            |flags| graph.run(&scenario(flags), 2, Protocol::Ahead).unwrap().outlines[0].digest();
        let digests = pinned.map(|(flags, _)| digest(flags).to_string());
        assert_eq!((MODEL_VERSION, digests), (8, pinned.map(|(_, digest)| digest.to_owned())));
    }
}

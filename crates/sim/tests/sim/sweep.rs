//! A sweep gives the very states that the engine ends with, and so the oracle's timeline.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_sim::{Checkpoint, InstructionSet, LocalRun, MemoryGraph, Model, Outline, Output};
use ripplecast_sim::{
    Pruning, Read, Replayer, Scenario, Scratch, SimError, Source, Task, Unpacker, run_task,
};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_tile::WindowId;
use ripplecast_trace::{MemoryTrace, TraceBuilder};

use crate::engine::{long_cases, random_program, seeds};
use crate::oracle::{self, Case};
use crate::support::{generated, graph, laid_out, read, scenario, timeline};

/// A graph whose checkpoints all come of sweeps.
struct Relayed(MemoryGraph, BTreeMap<u32, Checkpoint>);

impl Source for Relayed {
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError> {
        self.0.read(read)
    }

    fn checkpoint(&self, window: WindowId) -> Option<Checkpoint> {
        self.1.get(&window.0).cloned()
    }
}

/// How many slabs were swept, and how many cuts were passed over.
#[derive(Default)]
struct Counts {
    slabs: usize,
    passed: usize,
    /// How many more were passed over with pruning than without, in slabs that followed no delay graph.
    pruned: isize,
    /// How many windows went by a delay graph.
    followed: usize,
    /// All slabs of one graph share it, whatever their scenario.
    scratch: Arc<Scratch>,
}

/// The state after some windows, unless they cannot be unpacked without their start. A second sweep must give it again.
fn swept(
    (model, graph): (&Arc<Model>, &MemoryGraph),
    (windows, is_pruned): (Range<u32>, bool),
    start: Option<&Checkpoint>,
    counts: &mut Counts,
) -> Option<Checkpoint> {
    let model = &model.balanced_in(&windows, &|read| graph.read(read)).unwrap();
    let mut unpacker = Unpacker::new(model, counts.scratch.clone(), WindowId(windows.start));
    for window in windows.map(WindowId) {
        unpacker.takes_more().then_some(())?;
        unpacker.add(&read(graph, &Unpacker::reads(model, window))).unwrap();
    }
    let pruning = Pruning::Hops([u32::MAX, 12, 60, 300][counts.slabs % 4]);
    let mut slab = unpacker.finish(is_pruned.then_some(pruning));
    let end = slab.sweep(start).unwrap();
    counts.passed += slab.cuts_passed_over();
    counts.followed += slab.windows_followed();
    let again = slab.sweep(start).unwrap();
    assert!(postcard::to_stdvec(&again).unwrap() == postcard::to_stdvec(&end).unwrap());
    slab.recycle(&counts.scratch, u64::MAX);
    Some(end)
}

/// Runs each slab of so many windows from its swept start, and gives what all of them found.
fn relay(
    graph: &MemoryGraph,
    model: &Arc<Model>,
    (size, counts): (usize, &mut Counts),
    place: &str,
) -> (Output, Relayed) {
    let (mut outputs, mut starts) = (Vec::new(), BTreeMap::new());
    for segment in model.segments() {
        for first in segment.clone().step_by(size) {
            let (windows, start) =
                (first..segment.end.min(first + size as u32), starts.get(&first));
            let task = Task::new(model, windows.clone(), 1);
            let (mut output, _) = run_task(model, task, start, graph).expect(place);
            if let Some(end) = output.end.take() {
                let mut passed = 0;
                let swept = [false, true].map(|is_pruned| {
                    let own = (windows.clone(), is_pruned);
                    let (before, followed) = (counts.passed, counts.followed);
                    let swept = swept((model, graph), own, start, counts)?;
                    let own = (counts.passed - before) as isize;
                    let more = own - std::mem::replace(&mut passed, own);
                    counts.pruned +=
                        if is_pruned && counts.followed == followed { more } else { 0 };
                    let [own, engines] = [&swept, &end].map(|it| postcard::to_stdvec(it).unwrap());
                    assert!(own == engines, "{place}, windows {windows:?}, {is_pruned}");
                    Some(swept)
                });
                counts.slabs += usize::from(swept[1].is_some());
                starts.insert(windows.end, swept.into_iter().flatten().last().unwrap_or(end));
            }
            outputs.push(output);
        }
    }
    (Output::merge(outputs), Relayed(graph.clone(), starts))
}

fn matches_the_oracle(graph: &MemoryGraph, cases: &[Case], name: &str) -> Counts {
    let mut counts = Counts::default();
    for (case, size) in cases.iter().filter(|case| !case.model_costs).zip([1, 3, 2].iter().cycle())
    {
        let is_swept = Unpacker::suits(&Model::new(graph.plan.clone(), &case.scenario()).unwrap());
        let case = &Case { exact_clock: case.exact_clock || !is_swept, ..case.clone() };
        let (place, scenario) = (format!("{name}: {case:?}, slabs of {size}"), case.scenario());
        let model = Arc::new(Model::new(graph.plan.clone(), &scenario).unwrap());
        let (Output { tallies, totals, traffic, .. }, relayed) =
            relay(graph, &model, (*size, &mut counts), &place);
        let outline = Outline::join(&model, &tallies[0]).unwrap();
        let expected = oracle::replay(graph, case);
        assert_eq!(outline.digest(), expected.digest, "{place}");
        let (plan, outlines) = (graph.plan.clone(), vec![outline.clone()]);
        let replayer = Replayer::new(plan, &scenario, outline.into(), Arc::new(relayed)).unwrap();
        let run = LocalRun { outlines, range: None, totals, traffic, replayer };
        assert!(timeline(&run) == expected.timeline, "{place}");
    }
    counts
}

#[test]
fn every_pattern_matches_the_oracle() {
    for pattern in Pattern::APPLICATIONS {
        let graph = laid_out(&generated(pattern), Some(1_500), 23);
        assert!(
            matches_the_oracle(&graph, &Case::all(), &pattern.to_string()).slabs > 20,
            "{pattern}"
        );
    }
}

#[test]
fn times_too_long_for_narrow_lanes_match_the_oracle() {
    let graph = laid_out(&generated(Pattern::Ocean), Some(700), 5);
    assert!(matches_the_oracle(&graph, &long_cases(), "ocean").slabs > 20);
}

#[test]
fn random_programs_match_the_oracle() {
    let none = Case::default;
    let periodic = "share=5%,detour=100us,pattern=periodic";
    let cases = [
        Case { slow_compute: Some((1, 13)), ..none() },
        Case { jitter: vec![periodic], slow_compute: Some((1, 13)), ..none() },
        Case { balance_from: Some(1), trim: Some((3_000_000, 2_000_000)), ..none() },
        Case { shorten: Some((2, 5, 20_000)), more_latency_ns: 3_000, ..none() },
        Case { jitter: vec![periodic, "rank=0,share=9%"], balance_from: Some(0), ..none() },
    ];
    let mut slabs = 0;
    for seed in 0..seeds(24) {
        let graph = laid_out(&random_program(seed), Some(150), [3, 19][seed as usize % 2]);
        slabs += matches_the_oracle(&graph, &cases, &format!("seed {seed}")).slabs;
    }
    assert!(slabs > 100);
}

#[test]
fn sections_that_meet_no_detour_are_passed_over() {
    let trace = Spec { ranks_per_node: 8, ..Spec::new(Pattern::Solver, 48, 2, 3) }.in_memory();
    let graph = laid_out(&trace, Some(6_000), 1);
    let one_clock = |jitter| Case { jitter, exact_clock: true, ..Case::default() };
    for case in [
        one_clock(vec!["share=5%,detour=30us,pattern=coscheduled"]),
        one_clock(vec!["node=1,share=1%,detour=20us,pattern=periodic"]),
        one_clock(vec!["rank=7,share=3%,detour=15us", "rank=40,detour=90ms,period=100ms"]),
        Case { slow_comm: Some(("halo", 13)), ..one_clock(vec!["rank=9,share=4%,detour=9us"]) },
        Case {
            delay: Some((5, 1, 3_000_000_000)),
            ..one_clock(vec!["rank=9,share=2%,detour=40us"])
        },
    ] {
        let counts = matches_the_oracle(&graph, &[case.clone(), case.clone()], "solver");
        assert!(counts.passed > 100, "{case:?}: {}", counts.passed);
    }
}

#[test]
fn pruned_sections_match_the_oracle() {
    let mut passed = 0;
    for seed in 0..seeds(12) {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let spec =
            |pattern, steps| Spec { ranks_per_node: 8, ..Spec::new(pattern, 48, steps, seed) };
        let (trace, window_events, most_us) = match seed % 4 {
            0 => (spec(Pattern::Ocean, 12).in_memory(), 4_000, 3_000),
            1 => (spec(Pattern::Solver, 1).in_memory(), 6_000, [30, 300][rng.usize(..2)]),
            2 => (spec(Pattern::Hotspot, 8).in_memory(), 9_000, 900),
            _ => (random_program(seed), 400, 200),
        };
        let graph = laid_out(&trace, Some(window_events), rng.usize(1..9));
        let selections = ["", "", "rank=1,", "node=0,"];
        let case = |(selection, pattern): (&&str, &str)| {
            let jitter_in = (seed % 4 != 3 && rng.u8(..3) == 0).then_some("halo");
            let (share, detour) = (rng.u32(1..30), rng.u32(most_us / 30..most_us));
            let jitter = format!("{selection}share={share}%,detour={detour}us,pattern={pattern}");
            let slow_compute = rng.bool().then_some((1, 13));
            Case { jitter: vec![jitter.leak()], jitter_in, slow_compute, ..Case::default() }
        };
        let cases = selections.iter().flat_map(|it| [(it, "periodic"), (it, "coscheduled")]);
        let cases = Vec::from_iter(cases.map(case));
        passed += matches_the_oracle(&graph, &cases, &format!("seed {seed}")).pruned;
    }
    assert!(passed > 500, "{passed}");
}

/// Relays it in three slabs, and gives through how many windows they followed something.
fn followed_in_long_slabs(graph: &MemoryGraph, case: &Case, seed: u64) -> usize {
    let model = Arc::new(Model::new(graph.plan.clone(), &case.scenario()).unwrap());
    let (place, mut counts) = (format!("seed {seed}: {case:?}"), Counts::default());
    let size = graph.plan.windows.len() * 2 / 5 + 1;
    let tallies = relay(graph, &model, (size, &mut counts), &place).0.tallies;
    let digest = Outline::join(&model, &tallies[0]).unwrap().digest();
    assert_eq!(digest, oracle::replay(graph, case).digest, "{place}");
    counts.followed
}

#[test]
fn delay_graphs_match_the_oracle() {
    let mut followed = [0; 4];
    for seed in 0..seeds(8) {
        let (rng, kind) = (&mut fastrand::Rng::with_seed(seed), seed as usize % followed.len());
        let spec =
            |pattern, steps| Spec { ranks_per_node: 8, ..Spec::new(pattern, 72, steps, seed) };
        // The longest detours turn the races of `coupled` round, so that guards fail.
        let (trace, window_events, most_us) = match kind {
            0 => (spec(Pattern::Coupled, 40).in_memory(), 3_000, 60_000),
            1 => (spec(Pattern::Solver, 1).in_memory(), 2_000, 300),
            2 => (spec(Pattern::Hotspot, 12).in_memory(), 2_000, 900),
            _ => (random_program(seed), 100, 200),
        };
        let graph = laid_out(&trace, Some(window_events), rng.usize(1..6));
        let case = |at: usize| {
            let mut source = || {
                let (rank, pattern) =
                    (rng.u32(..graph.plan.ranks()), ["random", "periodic"][rng.usize(..2)]);
                let (share, detour) = (rng.u32(1..40), rng.u32(most_us / 60..most_us));
                &*format!("rank={rank},share={share}%,detour={detour}us,pattern={pattern}").leak()
            };
            let jitter = Vec::from_iter((0..at % 3).map(|_| source()));
            let slow_compute = (jitter.is_empty() || rng.bool()).then_some((1, 13));
            Case { jitter, slow_compute, exact_clock: true, ..Case::default() }
        };
        for case in Vec::from_iter((0..5).map(case)) {
            followed[kind] += followed_in_long_slabs(&graph, &case, seed);
        }
    }
    assert!(followed[..3].iter().all(|&windows| windows > 40), "{followed:?}");
}

/// Ranks in a line swap messages with those near them, with no collective. Some `are_open` over a step.
fn line(ranks: u32, length_ns: i64, are_open: bool) -> MemoryTrace {
    let (mut trace, rng) =
        (TraceBuilder::new(ranks).ranks_per_node(16), &mut fastrand::Rng::with_seed(1));
    for (step, rank) in (0..40).flat_map(|step| (0..ranks).map(move |rank| (step, rank))) {
        let began_ns = i64::from(step) * length_ns;
        let own = trace
            .rank(rank)
            .step(step)
            .bytes(8)
            .compute(rng.i64(length_ns / 2..length_ns * 9 / 10));
        let now_ns = own.now_ns();
        let peers = [rank.checked_sub(3), Some(rank + 3).filter(|&peer| peer < ranks)];
        for (peer, at) in peers.into_iter().flatten().zip(1..) {
            own.send(peer, now_ns + 100 * at);
        }
        for (peer, at) in peers.into_iter().flatten().zip(0..).filter(|_| !are_open || step > 0) {
            own.recv(peer, began_ns + length_ns - 1_000 + 100 * at);
        }
    }
    trace.finish()
}

#[test]
fn a_job_with_no_collective_matches_the_oracle() {
    let none = Case::default;
    let cases = [
        Case { jitter: vec!["share=9%,detour=70us"], exact_clock: true, ..none() },
        Case { slow_compute: Some((170, 13)), ..none() },
        // Times outgrow narrow lanes in the middle of a slab, and shards start far apart.
        Case {
            jitter: vec!["rank=300,detour=250ms,period=280ms"],
            slow_compute: Some((300, 900)),
            ..none()
        },
        Case { delay: Some((900, 9, 2_000_000_000)), ..none() },
    ];
    for (length_ns, are_open) in [(100_000, false), (100_000, true), (30_000_000, false)] {
        let graph = laid_out(&line(1_024, length_ns, are_open), Some(12_000), 1);
        let counts = matches_the_oracle(&graph, &cases, &format!("{length_ns} {are_open}"));
        assert!(counts.slabs > 4, "{length_ns} {are_open}: {}", counts.slabs);
    }
}

#[test]
fn every_variant_and_instruction_set_ends_as_the_engine_does() {
    let study: Scenario = scenario(
        "--jitter share=2%,pattern=periodic --jitter region=halo,step=2,share=9%,detour=3us \
         --slow-compute by=7% --sweep slow-comm.by=0%,33%,-50%",
    );
    for graph in
        [graph(&generated(Pattern::Coupled)), laid_out(&generated(Pattern::Coupled), Some(900), 29)]
    {
        for instructions in InstructionSet::all() {
            let mut model = Model::passes(&graph.plan, &study, 8).unwrap().remove(0);
            model.instructions = instructions;
            let (output, relayed) = relay(
                &graph,
                &Arc::new(model),
                (2, &mut Counts::default()),
                &format!("{instructions:?}"),
            );
            assert!(output.tallies.len() == 3 && !relayed.1.is_empty());
        }
    }
}

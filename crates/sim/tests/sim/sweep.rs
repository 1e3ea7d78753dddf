//! A sweep gives the very states that the engine ends with, and so the oracle's timeline.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ripplecast_sim::{Checkpoint, InstructionSet, LocalRun, MemoryGraph, Model, Outline, Output};
use ripplecast_sim::{Read, Replayer, Scenario, SimError, Source, Task, Unpacker, run_task};
use ripplecast_synth::Pattern;
use ripplecast_tile::WindowId;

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

/// The state after some windows. They are unpacked with no knowledge of the start, if they can be.
fn swept(
    (model, graph): (&Arc<Model>, &MemoryGraph),
    mut windows: Range<u32>,
    mut state: Option<Checkpoint>,
) -> Checkpoint {
    let mut is_ahead = true;
    while !windows.is_empty() {
        let known = state.as_ref().filter(|_| !std::mem::take(&mut is_ahead));
        let mut unpacker = Unpacker::new(model, WindowId(windows.start), known).unwrap();
        while !windows.is_empty() && unpacker.takes_more() {
            unpacker.add(&read(graph, &Unpacker::reads(model, WindowId(windows.start)))).unwrap();
            windows.start += 1;
        }
        if !unpacker.windows().is_empty() {
            state = Some(unpacker.finish().sweep(state.as_ref()).unwrap());
        }
    }
    state.unwrap()
}

/// Runs each slab of so many windows from its swept start, and gives what all of them found.
fn relay(graph: &MemoryGraph, model: &Arc<Model>, size: usize, place: &str) -> (Output, Relayed) {
    let (mut outputs, mut starts) = (Vec::new(), BTreeMap::new());
    for segment in model.segments() {
        for first in segment.clone().step_by(size) {
            let (windows, start) =
                (first..segment.end.min(first + size as u32), starts.get(&first));
            let task = Task::new(model, windows.clone(), 1);
            let (mut output, _) = run_task(model, task, start, graph).expect(place);
            if let Some(end) = output.end.take() {
                let swept = swept((model, graph), windows.clone(), start.cloned());
                let [own, engines] = [&swept, &end].map(|it| postcard::to_stdvec(it).unwrap());
                assert!(own == engines, "{place}, windows {windows:?}");
                starts.insert(windows.end, swept);
            }
            outputs.push(output);
        }
    }
    (Output::merge(outputs), Relayed(graph.clone(), starts))
}

/// Returns how many slabs were swept.
fn matches_the_oracle(graph: &MemoryGraph, cases: &[Case], name: &str) -> usize {
    let mut slabs = 0;
    for (case, size) in cases.iter().filter(|case| !case.model_costs).zip([1, 3, 2].iter().cycle())
    {
        let (place, scenario) = (format!("{name}: {case:?}, slabs of {size}"), case.scenario());
        let model = Arc::new(Model::new(graph.plan.clone(), &scenario).unwrap());
        let (Output { tallies, totals, traffic, .. }, relayed) =
            relay(graph, &model, *size, &place);
        slabs += relayed.1.len();
        let outline = Outline::join(&model, &tallies[0]).unwrap();
        let expected = oracle::replay(graph, case);
        assert_eq!(outline.digest(), expected.digest, "{place}");
        let (plan, outlines) = (graph.plan.clone(), vec![outline.clone()]);
        let replayer = Replayer::new(plan, &scenario, outline.into(), Arc::new(relayed)).unwrap();
        let run = LocalRun { outlines, range: None, totals, traffic, replayer };
        assert!(timeline(&run) == expected.timeline, "{place}");
    }
    slabs
}

#[test]
fn every_pattern_matches_the_oracle() {
    for pattern in Pattern::APPLICATIONS {
        let graph = laid_out(&generated(pattern), Some(1_500), 23);
        assert!(matches_the_oracle(&graph, &Case::all(), &pattern.to_string()) > 20, "{pattern}");
    }
}

#[test]
fn times_too_long_for_narrow_lanes_match_the_oracle() {
    let graph = laid_out(&generated(Pattern::Ocean), Some(700), 5);
    assert!(matches_the_oracle(&graph, &long_cases(), "ocean") > 20);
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
        slabs += matches_the_oracle(&graph, &cases, &format!("seed {seed}"));
    }
    assert!(slabs > 100);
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
            let (output, relayed) =
                relay(&graph, &Arc::new(model), 2, &format!("{instructions:?}"));
            assert!(output.tallies.len() == 3 && !relayed.1.is_empty());
        }
    }
}

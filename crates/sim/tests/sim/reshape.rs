//! Changed programs and placements, as graphs: they must not depend on windows, shards or the protocol.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ripplecast_sim::reshape::{Cache, Handling, Recording, Reshape, Reshaper, Workshop};
use ripplecast_sim::{LocalRun, MemoryGraph, Protocol, SimError, Source};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_trace::MemoryTrace;

use crate::engine::random_program;
use crate::support::{generated, laid_out, scenario, timeline};

const TOPOLOGY: &str = "topology=\"SwitchName=a Nodes=x[0-1]\\nSwitchName=b Nodes=x[2-3]\\nSwitchName=top Switches=a,b\"";

fn run(graph: &MemoryGraph, flags: &str) -> Result<LocalRun, SimError> {
    graph.run(&scenario(flags), 1, Protocol::Ahead)
}

fn changes(ranks: u32) -> Vec<String> {
    let hosts = Vec::from_iter((0..ranks).map(|rank| format!("x{}", rank * 7 % 11 % 4))).join(",");
    let placed = format!("--place hosts={hosts} --network switch=top,latency=+30us,{TOPOLOGY}");
    let plain = [
        "--overlap share=100%",
        "--overlap share=30% --slow-compute by=-50%",
        "--drop rank=0..",
        "--drop keep=3 --delay rank=1,for=2ms",
        "--merge every=2",
        "--merge every=3 --overlap share=80% --drop keep=2 --delay rank=0,for=1ms",
        "--place order=cyclic",
        "--place per-node=3 --merge every=4",
    ];
    plain.map(String::from).into_iter().chain([placed]).collect()
}

/// Gives how many changes were not refused.
fn is_the_same_in_any_layout(trace: &MemoryTrace, name: &str) -> usize {
    let graphs = [(None, 1), (Some(3_000), 1), (Some(400), 2), (Some(150), 1)];
    let graphs = graphs.map(|(events, joined)| laid_out(trace, events, joined));
    let same = |flags: &String| {
        let figures = |run: &LocalRun| {
            let ends = run.range.as_ref().map(|ends| ends.each_ref().map(|it| it.digest()));
            (
                run.outlines[0].total(),
                run.outlines[0].digest(),
                ends.unwrap_or([run.outlines[0].digest(); 2]),
            )
        };
        let whole = match run(&graphs[0], flags) {
            Err(SimError::Scenario(_)) => {
                let is_refused = |graph| matches!(run(graph, flags), Err(SimError::Scenario(_)));
                assert!(graphs.iter().all(is_refused), "{name}: {flags}");
                return false;
            }
            other => other.unwrap_or_else(|error| panic!("{name}: {flags}: {error}")),
        };
        let ways = [(1, Protocol::Ahead), (3, Protocol::Ordered), (4, Protocol::Ahead)];
        for (graph, (partitions, protocol)) in graphs[1..].iter().zip(ways) {
            let own = graph.run(&scenario(flags), partitions, protocol);
            let own = own.unwrap_or_else(|error| panic!("{name}: {flags}: {error}"));
            assert!(timeline(&own) == timeline(&whole), "{name}: {flags}");
            assert_eq!(figures(&own), figures(&whole), "{name}: {flags}");
        }
        true
    };
    changes(graphs[0].plan.ranks()).iter().filter(|flags| same(flags)).count()
}

#[test]
fn generated_jobs_change_alike_in_any_layout() {
    for pattern in [Pattern::Ocean, Pattern::Coupled] {
        let taken = is_the_same_in_any_layout(&generated(pattern), &format!("{pattern:?}"));
        assert!(taken >= 6, "{pattern:?} takes only {taken} changes");
    }
}

#[test]
fn random_programs_change_alike_in_any_layout() {
    let seeds = std::env::var("RIPPLECAST_TEST_SEEDS").map_or(12, |text| text.parse().unwrap());
    let each = (0..seeds)
        .map(|seed| is_the_same_in_any_layout(&random_program(seed), &format!("seed {seed}")));
    assert!(each.sum::<usize>() as u64 >= 6 * seeds);
}

/// Adds up the memory that its work is given.
struct Counting(AtomicU64);

impl Workshop for Counting {
    fn threads(&self) -> usize {
        1
    }

    fn run(&self, bytes: u64, work: &mut (dyn FnMut() + Send)) -> Result<(), SimError> {
        self.0.fetch_add(bytes, Relaxed);
        work();
        Ok(())
    }
}

/// A part behind one is edited once with all edges and once with the sure ones, and looks no further back.
#[test]
fn a_survey_edits_few_windows_behind_a_deadlock() {
    let graph = laid_out(&Spec::new(Pattern::Coupled, 64, 400, 0).in_memory(), Some(8_000), 1);
    let (plan, flags) = (&graph.plan, scenario("--merge step=5..33,every=3"));
    let windows = plan.windows.len() as u32;
    let work = |count: u32| {
        let (cache, workshop) = (Arc::new(Cache::new(1 << 30)), Arc::new(Counting(0.into())));
        let recording = Recording {
            plan: plan.clone(),
            key: 0,
            topology: None,
            cache,
            workshop: workshop.clone(),
        };
        let reshaper = Reshaper::new(recording, &Reshape::of(&flags).unwrap(), None).unwrap();
        let parts =
            Vec::from_iter((0..count).map(|at| windows * at / count..windows * (at + 1) / count));
        let survey = reshaper.survey_alone(&parts, &|read| graph.read(read));
        assert!(survey.is_err_and(|it| it.to_string().contains("deadlock")));
        workshop.0.load(Relaxed) / Handling::Edit.most_bytes(plan)
    };
    let (alone, shared) = (work(1), [3, 6, 12, 24].map(work));
    assert!(
        shared.iter().all(|&it| it < alone + 2 * u64::from(windows)),
        "{alone}, {shared:?} of {windows}"
    );
}

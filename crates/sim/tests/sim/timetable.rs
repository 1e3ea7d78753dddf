//! A timetable gives the very time that the engine ends at, from any start.

use std::sync::Arc;

use fastrand::Rng;
use ripplecast_sim::{Checkpoint, InstructionSet, MAX_VARIANTS, MemoryGraph, Model, Source, Task};
use ripplecast_sim::{Scenario, Timetable, run_alone, run_task, timetables};
use ripplecast_synth::{Pattern, Spec};
use ripplecast_tile::WindowId;
use ripplecast_trace::Nanos;

use crate::engine::{random_program, seeds};
use crate::support::{laid_out, scenario};

const STARTS: usize = 4;

/// How many starts were tried, and how many of them the timetables had.
#[derive(Debug, Default)]
struct Counts {
    tried: usize,
    known: usize,
    local: usize,
}

/// Replaces its one detour by a few shorter ones, some of which touch.
fn measure(scenario: &mut Scenario, rng: &mut Rng) {
    let detour = scenario.jitter[0].0.remove("detour").unwrap();
    let (most_ns, mut end_ns) = (detour.trim_end_matches("ns").parse::<u64>().unwrap() / 4, 0);
    let line = |_| {
        let (start_ns, ns) = (end_ns + rng.u64(..most_ns) * rng.u64(..2), rng.u64(1..most_ns));
        end_ns = start_ns + ns;
        format!("{start_ns},{ns}\n")
    };
    scenario.jitter[0].0.insert("detours".into(), (0..4).map(line).collect());
}

/// Tries each interval from the start that it has in the run, and from random ones.
fn compare(graph: &MemoryGraph, flags: &str, (rng, counts): (&mut Rng, &mut Counts)) {
    let mut scenario = scenario(flags);
    if rng.u8(..4) == 0 {
        measure(&mut scenario, rng);
    }
    let ends = Model::ends(&graph.plan, &scenario).expect(flags);
    for model in Model::each_pass(&graph.plan, &scenario, MAX_VARIANTS, &ends).expect(flags) {
        let mut model = model.expect(flags);
        model.instructions = rng.choice(InstructionSet::all()).unwrap();
        model.measure(&|read| graph.read(read)).unwrap();
        let end = model.fresh_start(WindowId(graph.plan.windows.len() as u32 - 1)).0;
        let (mut times, model) = (vec![Nanos::ZERO; model.variants()], Arc::new(model));
        let all = run_alone(timetables(&model, 0..end, 1 << 20).expect(flags), graph)
            .expect(flags)
            .timetables;
        assert!(all.iter().flat_map(|own| own.windows.clone()).eq(0..end));
        for timetable in all {
            let other = |_| times.iter().map(|_| Nanos(rng.i64(0..1 << 40))).collect();
            let others =
                Vec::from_iter((1..STARTS).filter(|_| timetable.windows.start > 0).map(other));
            for starts in others.into_iter().chain([times.clone()]) {
                let (task, ends) =
                    (Task::new(&model, timetable.windows.clone(), 1), timetable.ends(&starts));
                let start = Checkpoint::AfterCut(starts);
                match run_task(&model, task, Some(&start), graph).unwrap().0.end {
                    Some(Checkpoint::AfterCut(own)) => times = own,
                    other => panic!("an interval ended with {other:?}"),
                }
                if let Some(ends) = ends {
                    assert_eq!(ends, times, "{flags}: {:?} from {start:?}", timetable.windows);
                    counts.known += 1;
                    counts.local += usize::from(Timetable::is_local(&model));
                }
                counts.tried += 1;
            }
        }
    }
}

fn repeating_noise(rng: &mut Rng, most_ns: u64, has_halos: bool) -> String {
    let period_ns = (4_000. * (most_ns as f64 / 4_000.).powf(rng.f64().sqrt())) as u64;
    let detour_ns = (period_ns / rng.choice([2, 5, 20, 50, 500]).unwrap()).max(1_000);
    let mut pick = |all: &[&'static str]| *rng.choice(all).unwrap();
    let ranks = pick(&["", "", ",rank=1", ",rank=1..3"]);
    let sharing = pick(&["", "", ",shared=node", ",shared=all"]);
    let part = if has_halos { pick(&["", "", "", ",region=halo", ",step=0"]) } else { "" };
    let more = pick(&[
        "",
        "",
        "",
        "--seeds 2",
        "--slow-compute by=7%",
        "--slow-compute rank=2,by=-60% --slow-comm by=33%",
        "--network latency=+3us",
        "--slow-compute by=3% --shorten rank=0,event=4,by=1ms",
        "--slow-compute by=390%",
    ]);
    let noise = format!("detour={detour_ns}ns,period={period_ns}ns{ranks}{sharing}{part}");
    format!("--jitter {noise} --seed {} {more}", rng.u8(..))
}

#[test]
fn timetables_end_where_the_engine_does() {
    let counts = &mut Counts::default();
    for seed in 0..seeds(16) {
        let rng = &mut Rng::with_seed(seed);
        let spec = |pattern, ranks, steps| Spec {
            ranks_per_node: 8,
            ..Spec::new(pattern, ranks, steps, seed)
        };
        let (trace, window_events, most_ns) = match seed % 4 {
            0 => (spec(Pattern::Ocean, 512, 4).in_memory(), rng.u64(15_000..90_000), 3_000_000_000),
            1 => (spec(Pattern::Solver, 96, 1).in_memory(), 20_000, 60_000_000),
            2 => (spec(Pattern::HotspotEven, 96, 5).in_memory(), 9_000, 200_000_000),
            _ => (random_program(seed), 400, 20_000_000),
        };
        let graph = laid_out(&trace, Some(window_events), rng.choice([1, 1, 3, 9]).unwrap());
        if seed % 4 == 2 {
            // Its legs have quiet work before their noisy work.
            compare(&graph, "--jitter detour=3000000ns,period=6ms,region=halo", (rng, counts));
        }
        for _ in 0..5 {
            compare(&graph, &repeating_noise(rng, most_ns, seed % 4 != 3), (rng, counts));
        }
    }
    assert!(counts.known * 10 > counts.tried * 8 && counts.local * 20 > counts.tried, "{counts:?}");
}

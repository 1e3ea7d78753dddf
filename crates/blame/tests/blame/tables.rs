//! Every quick way to a loss table gives the plain one, on random jobs under random scenarios.
//!
//! `RIPPLECAST_TABLES=1000..1999` tries those seeds instead of the usual ones.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use fastrand::Rng;
use ripplecast_judge::Mixed;
use ripplecast_sim::loss::{LossTable, Part, Pass};
use ripplecast_sim::{Protocol, Scenario, WorkSource};
use ripplecast_synth::{Pattern, Spec, Stall};
use ripplecast_tile::GraphPlan;
use ripplecast_trace::{Nanos, RankId, Step};

use crate::judged::for_each_seed;
use crate::support::{Built, real};

fn seeds(usual: &str) -> String {
    std::env::var("RIPPLECAST_TABLES").unwrap_or(usual.into())
}

/// Generated jobs, some with several shards or epochs, and the judge's random programs.
fn any_job(seed: u64, rng: &mut Rng) -> Built {
    let (pattern, ranks, steps) = match seed % 12 {
        0 => (Pattern::Ocean, 17..70, 5..90),
        2 => (Pattern::Ocean, 257..600, 4..12),
        4 => (Pattern::Solver, 7..40, 4..12),
        6 => (Pattern::Split, 7..40, 4..12),
        8 => (Pattern::Coupled, 17..300, 5..70),
        10 => (Pattern::Hotspot, 17..300, 5..30),
        11 => (Pattern::Ocean, 8..20, 2_050..2_300),
        _ => {
            let trace = Mixed::draw(seed).execution.table.import().unwrap();
            return Built::windowed(&trace, Some(rng.u64(200..20_000)));
        }
    };
    let mut spec = Spec::new(pattern, rng.u32(ranks), rng.u32(steps), seed);
    for _ in 0..rng.u32(..3) {
        let (rank, step) = (RankId(rng.u32(..spec.ranks)), Step(rng.u32(..spec.steps)));
        spec.stalls.push(Stall { rank, step, length: Nanos(1_000 << rng.u32(8..19)) });
    }
    Built::windowed(&spec.in_memory(), rng.bool().then(|| rng.u64(2_000..50_000)))
}

fn any_clause(plan: &GraphPlan, rng: &mut Rng) -> (&'static str, String) {
    let by = [-100, -60, -5, 1, 10, 20, 170, 90_000][rng.usize(..8)];
    let (flag, mut text) = match rng.u8(..16) {
        0..5 => ("slow-comm", format!("by={by}%")),
        5 => ("slow-comm", format!("by={by}%,kind=collective")),
        6..10 => ("slow-compute", format!("by={by}%")),
        10 | 11 => ("delay", format!("for={}us", 1 << rng.u32(..19))),
        12 => ("trim", format!("to={}us", 1 << rng.u32(4..17))),
        13 => ("mend", format!("by={}%", rng.u32(1..=100))),
        _ => ("mend", format!("of={}", ["all", "delays", "levels"][rng.usize(..3)])),
    };
    let (rank, steps) = (rng.u32(..plan.ranks()), &plan.groups[0].steps);
    if rng.u8(..3) == 0 || flag == "delay" {
        text += &format!(",rank={rank}..{}", (rank + rng.u32(..9)).min(plan.ranks() - 1));
    }
    if let Some(step) = rng.choice(steps).filter(|_| rng.u8(..4) == 0 || flag == "delay") {
        text += &format!(",step={}{}", step.0, ["", ".."][rng.usize(..2)]);
    }
    if let Some(region) = rng.choice(&plan.regions).filter(|_| rng.u8(..3) == 0) {
        text += &format!(",only={}", region.path);
    }
    (flag, text)
}

/// Says where two tables differ first.
fn assert_same(quick: &LossTable, plain: &LossTable, what: &str) {
    if quick != plain {
        let [quick, plain] = [quick, plain].map(|table| format!("{table:?}"));
        let same = quick.bytes().zip(plain.bytes()).take_while(|(one, other)| one == other).count();
        let near =
            |text: &str| text[same.saturating_sub(500)..text.len().min(same + 200)].to_owned();
        panic!("{what}\nquick: {}\nplain: {}", near(&quick), near(&plain));
    }
}

/// Compares the recording's table, and those of so many scenarios. Some of those may be refused.
fn compare(built: &Built, scenarios: usize, (name, rng): (&str, &mut Rng)) {
    for count in (0..=scenarios).map(|at| at.min(1) + usize::from(at % 3 == 2)) {
        let flags = Vec::from_iter((0..count).map(|_| any_clause(&built.run.summary.plan, rng)));
        let mut scenario = Scenario::default();
        if flags.iter().try_for_each(|(flag, text)| scenario.add_flag(flag, text)).is_ok()
            && let Ok(local) = built.graph.run(&scenario, 1, Protocol::Ahead)
        {
            let plain = local.replayer.with_work(|| Ok(()), LossTable::read_plainly).unwrap();
            let quick = ripplecast_blame::Run::alone(local.replayer).losses().unwrap();
            assert_same(&quick, &plain, &format!("{name}: {flags:?}"));
        }
    }
}

#[test]
fn random_jobs_and_scenarios_give_the_plain_table() {
    for_each_seed(&seeds("0..11"), |seed| {
        let rng = &mut Rng::with_seed(seed);
        compare(&any_job(seed, rng), 5, (&format!("seed {seed}"), rng));
    });
}

#[test]
fn real_traces_give_the_plain_table() {
    let traces = [
        ("mitgcm-12-stall", Some("forward_step_")),
        ("tracer-stencil4d-32", None),
        ("lammps-melt-8", None),
        ("lammps-melt-4-flush", None),
        ("hpcc-4", None),
        ("mitgcm-12-eztrace", None),
    ];
    for_each_seed(&seeds("0..1"), |seed| {
        let (name, step_region) = traces[seed as usize % traces.len()];
        let Some(built) = real(name, step_region) else { return };
        compare(&built, 3, (&format!("{name}, seed {seed}"), &mut Rng::with_seed(seed)));
    });
}

#[test]
fn slower_halos_take_one_pass() {
    let built = Built::new(&Spec::new(Pattern::Ocean, 40, 20, 1).in_memory());
    let (slower, passes) = (built.under(&[("slow-comm", "region=halo,by=20%")]), AtomicU32::new(0));
    let (recorded, replayer) = (built.run.losses().unwrap(), slower.run.replayer());
    let derive = |work: &WorkSource<'_>| {
        let read = |pass: &Pass, parts: Vec<Part>| {
            passes.fetch_add(1, Relaxed);
            pass.read(work, &parts)
        };
        recorded.with_calls(work.plan(), replayer.model().changed_calls().unwrap(), &read)
    };
    replayer.with_work(|| Ok(()), derive).unwrap();
    assert_eq!(passes.into_inner(), 1);
}

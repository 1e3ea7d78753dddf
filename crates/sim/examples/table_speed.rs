//! Times the loss table of a recording and of some what-ifs, in processor time on all threads.
//!
//! It takes `PATTERN RANKS STEPS`, or the path of a table or archive. Equal hashes are equal entries.

mod common;

use std::error::Error;
use std::hash::{DefaultHasher, Hash, Hasher};

use ripplecast_graph::{Tuning, build_in_memory_with};
use ripplecast_sim::loss::{Changes, LossTable, Maker};
use ripplecast_sim::{MemoryGraph, Protocol, Scenario};
use ripplecast_trace::RankId;

const WHAT_IFS: [&[(&str, &str)]; 4] = [
    &[],
    &[("slow-comm", "by=20%")],
    &[("slow-compute", "by=10%")],
    &[("delay", "rank=1,step=2,for=30ms")],
];

fn processor_ns() -> f64 {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let times = threads.flat_map(|thread| std::fs::read_to_string(thread.path().join("schedstat")));
    times.filter_map(|times| times.split(' ').next()?.parse::<f64>().ok()).sum()
}

fn main() -> Result<(), Box<dyn Error>> {
    let (trace, _) = common::trace(&Vec::from_iter(std::env::args().skip(1)))?;
    let built = build_in_memory_with(&trace, Tuning::default())?;
    let events = built.plan.events() as f64;
    let graph = MemoryGraph::encoded(built.plan, built.tiles);
    let mut recorded = LossTable::default();
    for flags in WHAT_IFS {
        let mut scenario = Scenario::default();
        flags.iter().try_for_each(|(flag, text)| scenario.add_flag(flag, text))?;
        let replayer = graph.run(&scenario, 1, Protocol::Ahead)?.replayer;
        let begun_ns = processor_ns();
        let table = replayer.with_work(
            || Ok(()),
            |work| {
                Maker::here(work, |maker| match flags {
                    [] => maker.of_recording(),
                    _ => maker.of_what_if(&recorded, &Changes::of(replayer.model())),
                })
            },
        )?;
        let (ns, mut hasher) = ((processor_ns() - begun_ns) / events, DefaultHasher::new());
        let LossTable { peers, levels, delays, slowdowns, paces, bound, .. } = &table;
        let totals = &Vec::from_iter(table.totals());
        let in_steps =
            Vec::from_iter((0..totals.len() as u32).map(|it| table.in_steps_of(RankId(it))));
        format!(
            "{:?}",
            (peers, levels, delays, slowdowns, paces, totals, in_steps, bound, &table.polled)
        )
        .hash(&mut hasher);
        let counts = [levels.len(), delays.len(), slowdowns.len(), totals[0].len()];
        println!(
            "{flags:?}: {ns:.2} ns an event, {counts:?} levels, delays, slowdowns and columns, hash {:x}",
            hasher.finish()
        );
        recorded = if flags.is_empty() { table } else { recorded };
    }
    Ok(())
}

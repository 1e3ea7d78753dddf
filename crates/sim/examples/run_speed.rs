//! Times the engine alone, on one thread, with the graph in memory:
//! `run_speed PATTERN RANKS STEPS FLAGS...`, or a table's path in place of the first three.
//! Each of the flags is a scenario, such as `"--jitter share=2%"`.

use std::error::Error;
use std::sync::Arc;

use ripplecast_sim::{InstructionSet, MemoryGraph, Model, Protocol, Scenario, Task};
use ripplecast_sim::{partition, run_alone};
use ripplecast_synth::Spec;
use ripplecast_trace::MemoryTrace;

/// As in the binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REPEATS: usize = 5;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (trace, scenarios) = match arguments.as_slice() {
        [table, rest @ ..] if table.ends_with(".csv") => {
            let trace = MemoryTrace::default();
            ripplecast_formats::import(table.as_ref(), &Default::default(), &trace, &|_| {})?;
            (trace, rest)
        }
        [pattern, ranks, steps, rest @ ..] => {
            (Spec::new(pattern.parse()?, ranks.parse()?, steps.parse()?, 1).in_memory(), rest)
        }
        _ => return Err("usage: run_speed PATTERN RANKS STEPS FLAGS...".into()),
    };
    let built = ripplecast_graph::build_in_memory(&trace)?;
    let events = built.plan.events() as f64;
    let tiles = || built.tiles.iter().flatten();
    let programs: usize =
        tiles().map(|tile| ripplecast_tile::program_bytes(tile)).sum::<Result<_, _>>()?;
    println!(
        "{:.1} M events in {} windows and {} shards; {:.2} bytes an event, {:.2} of them programs",
        events / 1e6,
        built.plan.windows.len(),
        built.plan.shards.len(),
        tiles().map(|tile| tile.len()).sum::<usize>() as f64 / events,
        programs as f64 / events,
    );
    let graph = MemoryGraph::encoded(built.plan, built.tiles);
    for flags in scenarios {
        let (mut scenario, mut protocol) = (Scenario::default(), Protocol::Ahead);
        let mut instructions = InstructionSet::default();
        for flag in flags.split("--").skip(1) {
            match flag.trim().split_once(' ').ok_or("a flag needs a value")? {
                ("protocol", "ordered") => protocol = Protocol::Ordered,
                ("instructions", index) => {
                    instructions = InstructionSet::all()[index.parse::<usize>()?]
                }
                (flag, text) => scenario.add_flag(flag, text)?,
            }
        }
        let mut model = Model::new(graph.plan.clone(), &scenario)?;
        model.instructions = instructions;
        let task = Task { protocol, ..Task::new(&model, 0..graph.plan.windows.len() as u32, 1) };
        let (model, task, mut rates) = (Arc::new(model), Arc::new(task), Vec::new());
        for _ in 0..REPEATS {
            let began = cpu_time::ThreadTime::now();
            run_alone(partition(&model, &task, 0, None)?, &graph)?;
            rates.push(format!("{:.0}", events / 1e6 / began.elapsed().as_secs_f64()));
        }
        println!("{flags}: {} M events per CPU second", rates.join(", "));
    }
    Ok(())
}

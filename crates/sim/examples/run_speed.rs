//! Times the engine alone, on one thread, with the graph in memory:
//! `run_speed PATTERN RANKS STEPS FLAGS...`, or a trace's path in place of the first three.
//! Each of the flags is a scenario, such as `"--jitter share=2%"`. `SLAB_WINDOWS` sets the size of the slab that it sweeps.

mod common;

use std::error::Error;
use std::ops::Range;
use std::sync::Arc;

use ripplecast_sim::{Checkpoint, Pruning, Source, Unpacker, partition, run_alone};
use ripplecast_sim::{InstructionSet, Keeps, MemoryGraph, Model, Protocol, Scenario, Task};
use ripplecast_sim::{Timetable, timetables};
use ripplecast_tile::program::Code;
use ripplecast_tile::{Decoder, ShardId, WindowId};

const REPEATS: usize = 3;
const SLAB_WINDOWS: u32 = 10;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (trace, scenarios) = common::trace(&arguments)?;
    let built = ripplecast_graph::build_in_memory(&trace)?;
    let events = built.plan.events() as f64;
    let tiles = || built.tiles.iter().flatten();
    let programs: usize =
        tiles().map(|tile| ripplecast_tile::Part::Program.end(tile)).sum::<Result<_, _>>()?;
    println!(
        "{:.1} M events in {} windows and {} shards; {:.2} bytes an event, {:.2} of them programs",
        events / 1e6,
        built.plan.windows.len(),
        built.plan.shards.len(),
        tiles().map(|tile| tile.len()).sum::<usize>() as f64 / events,
        programs as f64 / events,
    );
    let (mut rows, mut lanes, mut instructions, mut stages, mut repeated) = (0, 0, 0, 0, 0);
    let (mut decoder, mut seen) = (Decoder::default(), Vec::new());
    for window in &built.tiles {
        for (shard, tile) in (0..).map(ShardId).zip(window) {
            let wiring = decoder.program(shard, tile)?.wiring;
            for row in wiring.instructions.iter().filter(|it| it.code == Code::Row) {
                (rows, lanes) = (rows + 1, lanes + u64::from(row.mask.count_ones()));
            }
            (instructions, stages) =
                (instructions + wiring.instructions.len(), stages + wiring.stages.len());
            repeated += usize::from(Arc::weak_count(&wiring) > 0);
            seen.push(Arc::downgrade(&wiring));
        }
    }
    println!(
        "{:.1} lanes a row, {:.1} rows a stage, {:.2} instructions an event, {}% of wiring repeats",
        lanes as f64 / rows as f64,
        rows as f64 / stages as f64,
        instructions as f64 / events,
        100 * repeated / tiles().count(),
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
        model.measure(&|read| graph.read(read))?;
        let task = Task {
            protocol,
            keeps: Keeps::Tallies,
            ..Task::new(&model, 0..graph.plan.windows.len() as u32, 1)
        };
        let (model, task, mut rates) = (Arc::new(model), Arc::new(task), Vec::new());
        for _ in 0..REPEATS {
            let began = cpu_time::ThreadTime::now();
            run_alone(partition(&model, &task, 0, None)?, &graph)?;
            rates.push(format!("{:.0}", events / 1e6 / began.elapsed().as_secs_f64()));
        }
        println!("{flags}: {} M events per CPU second", rates.join(", "));
        timetable(&model, &graph)?;
        sweep(&model, &graph)?;
    }
    Ok(())
}

/// Times the timetables of all windows up to the last cut.
fn timetable(model: &Arc<Model>, graph: &MemoryGraph) -> Result<(), Box<dyn Error>> {
    let end = model.fresh_start(WindowId(graph.plan.windows.len() as u32 - 1));
    let events: f64 = graph.plan.windows[..end.index()].iter().map(|own| own.events as f64).sum();
    for _ in (0..REPEATS).filter(|_| Timetable::suits(model) && end.0 > 0) {
        let began = cpu_time::ThreadTime::now();
        let all = run_alone(timetables(model, 0..end.0, 300)?, graph)?.timetables;
        println!(
            "    timetables take {:.3} ns an event and {} bytes each, and lack {:.3}% of the starts",
            began.elapsed().as_nanos() as f64 / events,
            all.iter().map(Timetable::bytes).sum::<usize>() / all.len(),
            100. * all.iter().map(|own| own.unknown).sum::<f32>() / all.len() as f32,
        );
    }
    Ok(())
}

/// Times the sweep of a slab of the longest segment, plainly and then pruned.
fn sweep(model: &Arc<Model>, graph: &MemoryGraph) -> Result<(), Box<dyn Error>> {
    let segment = model.segments().max_by_key(|windows| windows.len()).unwrap_or_default();
    if segment.len() < 3 || !Unpacker::suits(model) {
        return Ok(());
    }
    let slab_windows = std::env::var("SLAB_WINDOWS").map_or(Ok(SLAB_WINDOWS), |own| own.parse())?;
    let scratch = Arc::default();
    let unpack = |windows: Range<u32>| {
        let mut own = Unpacker::new(model, Arc::clone(&scratch), WindowId(windows.start));
        for window in windows.map(WindowId) {
            let reads = Unpacker::reads(model, window);
            let tiles = reads.iter().map(|read| graph.read(read)).collect::<Result<Vec<_>, _>>()?;
            own.add(&tiles.concat())?;
        }
        Ok::<_, Box<dyn Error>>(own)
    };
    let windows = segment.start + 1..(segment.end - 1).min(segment.start + 1 + slab_windows);
    let start = unpack(segment.start..windows.start)?.finish(None).sweep(None)?;
    let events: f64 = windows.clone().map(|at| graph.plan.windows[at as usize].events as f64).sum();
    for urgent in [[None; REPEATS], [Some(Pruning::Cores(300)); REPEATS]].concat() {
        let began = cpu_time::ThreadTime::now();
        let (unpacker, unpacked) = (unpack(windows.clone())?, began.elapsed());
        let mut slab = unpacker.finish(urgent);
        let (bytes, pruned) = (slab.bytes() as f64 / events, began.elapsed());
        let end = slab.sweep(Some(&start))?;
        let [unpack_ns, prune_ns, sweep_ns] =
            [unpacked, pruned - unpacked, began.elapsed() - pruned]
                .map(|took| took.as_nanos() as f64 / events);
        println!(
            "    an event takes {bytes:.2} bytes, and {unpack_ns:.2} ns to unpack, {prune_ns:.2} to prepare \
             and {sweep_ns:.4} to sweep, with {} cuts passed over and {} windows followed",
            slab.cuts_passed_over(),
            slab.windows_followed()
        );
        let (swept, state) = (began.elapsed(), postcard::to_stdvec(&end)?);
        postcard::from_bytes::<Checkpoint>(&state)?;
        println!(
            "        in all {:.1?}, and {:.1?} for a state of {} kB",
            swept - pruned,
            began.elapsed() - swept,
            state.len() / 1000
        );
        slab.recycle(&scratch, u64::MAX);
    }
    Ok(())
}

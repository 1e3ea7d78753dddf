//! Times the build of a generated trace in memory: `build_speed PATTERN RANKS STEPS THREADS`.
//! For a trace in a file: `build_speed PATH THREADS`.

use std::error::Error;
use std::time::Instant;

use ripplecast_formats::{ImportOptions, import};
use ripplecast_graph::{Tuning, build_with_effort};
use ripplecast_synth::Spec;
use ripplecast_trace::MemoryTrace;

/// As in the binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (pattern, trace, threads) = match arguments.as_slice() {
        [pattern, ranks, steps, threads] => {
            let spec = Spec::new(pattern.parse()?, ranks.parse()?, steps.parse()?, 1);
            (pattern, spec.in_memory(), threads)
        }
        [path, threads] => {
            let trace = MemoryTrace::default();
            import(path.as_ref(), &ImportOptions::default(), &trace, &|_| {})?;
            (path, trace, threads)
        }
        _ => return Err("usage: build_speed (PATTERN RANKS STEPS | PATH) THREADS".into()),
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.parse()?);
    let pool = pool.thread_name(|_| "build".into()).build()?;
    let (began, began_cpu) = (Instant::now(), cpu_time::ProcessTime::now());
    let (graph, effort) = pool.install(|| build_with_effort(&trace, Tuning::default()))?;
    let (wall_s, cpu_s) = (began.elapsed().as_secs_f64(), began_cpu.elapsed().as_secs_f64());

    let (events, windows) = (graph.plan.events() as f64, &graph.plan.windows);
    let bytes: usize = graph.tiles.iter().flatten().map(|tile| tile.len()).sum();
    let middle = &graph.tiles[windows.len() / 2];
    let tiles = middle.iter().map(ripplecast_tile::Tile::decode);
    let tiles = tiles.collect::<Result<Vec<_>, _>>()?;
    let sum = |count: fn(&ripplecast_tile::Tile) -> usize| tiles.iter().map(count).sum::<usize>();
    println!(
        "{pattern}: {:.1} M events in {wall_s:.2} s, {:.1} M events per CPU second; {} windows, \
         {} cuts, {} repeated; {:.2} bytes an event of slices and {:.2} of tiles; \
         {}% of edges cross shards, {} neighbours a shard",
        events / 1e6,
        events / 1e6 / cpu_s,
        windows.len(),
        windows.iter().filter(|window| window.cut).count(),
        effort.repeated,
        effort.slice_bytes as f64 / events,
        bytes as f64 / events,
        100 * sum(|tile| tile.outlet_slot.len()) / sum(|tile| tile.edge_slot.len()).max(1),
        sum(|tile| tile.outlets.len()) / tiles.len(),
    );
    Ok(())
}

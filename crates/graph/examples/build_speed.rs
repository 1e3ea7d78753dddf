//! Times the build of a generated trace in memory: `build_speed PATTERN RANKS STEPS THREADS`.
//! For a trace in a file or a spool: `build_speed PATH THREADS`. A short build is repeated, and its best time counts.

use std::error::Error;
use std::time::Instant;

use cpu_time::ProcessTime;
use ripplecast_agent::spool::Spool;
use ripplecast_formats::{ImportOptions, import};
use ripplecast_graph::{Tuning, build_with_effort};
use ripplecast_synth::Spec;
use ripplecast_trace::{ChunkHash, MemoryTrace, RankId};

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
            if Spool::is_at(path.as_ref()) {
                Spool::open(path.as_ref())?.send(Default::default(), &trace, &|_, _| {})?;
            } else {
                import(path.as_ref(), &ImportOptions::default(), &trace, &|_| {})?;
            }
            (path, trace, threads)
        }
        _ => return Err("usage: build_speed (PATTERN RANKS STEPS | PATH) THREADS".into()),
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.parse()?);
    let pool = pool.thread_name(|_| "build".into()).build()?;
    let (first, mut wall_s, mut cpu_s) = (ProcessTime::now(), f64::MAX, f64::MAX);
    let (graph, effort) = loop {
        let (began, began_cpu) = (Instant::now(), ProcessTime::now());
        let built = pool.install(|| build_with_effort(&trace, Tuning::default()))?;
        wall_s = wall_s.min(began.elapsed().as_secs_f64());
        cpu_s = cpu_s.min(began_cpu.elapsed().as_secs_f64());
        if first.elapsed().as_secs() >= 2 {
            break built;
        }
    };
    let hashes = Vec::from_iter(graph.tiles.iter().flatten().map(|tile| ChunkHash::of(tile)));
    let digest =
        ChunkHash::of(format!("{hashes:?} {:?} {:?}", graph.plan, graph.report).as_bytes());

    let (events, windows) = (graph.plan.events() as f64, &graph.plan.windows);
    let bytes: usize = graph.tiles.iter().flatten().map(|tile| tile.len()).sum();
    // Each reading of a rank also asks for the chunk after its last.
    let chunks: usize = (0..graph.plan.ranks()).map(|rank| trace.chunks(RankId(rank)).len()).sum();
    let middle = &graph.tiles[windows.len() / 2];
    let tiles = middle.iter().map(ripplecast_tile::Tile::decode);
    let tiles = tiles.collect::<Result<Vec<_>, _>>()?;
    let sum = |count: fn(&ripplecast_tile::Tile) -> usize| tiles.iter().map(count).sum::<usize>();
    println!(
        "{pattern}: {:.1} M events in {wall_s:.2} s, {:.1} ns of CPU time each; {} windows, \
         {} cuts, {} repeated; {:.1} reads a chunk; \
         {:.2} bytes an event of slices and {:.2} of tiles; \
         {}% of edges cross shards, {} neighbours a shard; digest {:08x}",
        events / 1e6,
        cpu_s * 1e9 / events,
        windows.len(),
        windows.iter().filter(|window| window.cut).count(),
        effort.repeated,
        effort.chunks_read as f64 / (chunks + graph.plan.ranks() as usize) as f64,
        effort.slice_bytes as f64 / events,
        bytes as f64 / events,
        100 * sum(|tile| tile.outlet_slot.len()) / sum(|tile| tile.edge_slot.len()).max(1),
        sum(|tile| tile.outlets.len()) / tiles.len(),
        u32::from_be_bytes(digest.0.as_chunks().0[0]),
    );
    Ok(())
}

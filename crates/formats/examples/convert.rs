//! Reads a trace with no cluster, to time the readers or to look at what they make of a file.
//!
//!     convert PATH [--step-region NAME] [--partial] [--to csv|parquet|perfetto|goal]
//!
//! With `--to`, the recorded timeline goes to standard output. `RAYON_NUM_THREADS` sets the cores.

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Instant;

use ripplecast_formats::export::{self, Context, Format};
use ripplecast_formats::{ImportOptions, import};
use ripplecast_trace::{ChunkBody, MemoryTrace, RankId, RegionKey};

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let flag = |name: &str| args.iter().position(|arg| arg == name);
    let value = |name: &str| flag(name).and_then(|at| args.get(at + 1)).cloned();
    let path = args.first().ok_or("give the path of a trace")?;
    let (step_region, partial) = (value("--step-region"), flag("--partial").is_some());
    let options = ImportOptions { step_region, partial, ..ImportOptions::default() };

    let (trace, started) = (MemoryTrace::default(), Instant::now());
    let read = import(path.as_ref(), &options, &trace, &|_| {}).map_err(|e| e.to_string())?;
    let rate = read.records as f64 / started.elapsed().as_secs_f64() / 1e6;
    eprintln!("{read:?}, {rate:.1} M records/s");

    let mut context = Context { ranks: read.ranks, ..Context::default() };
    let (mut counters, mut hosts) = (BTreeMap::<String, u64>::new(), Vec::new());
    for rank in (0..read.ranks).map(RankId) {
        for chunk in trace.chunks(rank) {
            let body = ChunkBody::decode(&chunk.bytes)?;
            context.learn_communicators(rank, &body);
            let notes = body.notes;
            hosts.extend(notes.host);
            context.regions.extend(notes.regions.into_iter().map(|r| (RegionKey::of(&r), r)));
            notes.counters.into_iter().for_each(|(k, n)| *counters.entry(k).or_default() += n);
        }
    }
    counters.iter().for_each(|(name, total)| eprintln!("{total:>10}  {name}"));

    let format = match value("--to").as_deref() {
        None => return Ok(()),
        Some("csv") => Format::Csv,
        Some("parquet") => Format::Parquet,
        Some("perfetto") => Format::Perfetto,
        Some("goal") => Format::Goal,
        Some(other) => return Err(format!("{other} is not a format").into()),
    };
    let mut writer = export::writer(format, context, Box::new(std::io::stdout()))?;
    for (rank, host) in (0..).map(RankId).zip(&hosts) {
        writer.rank(rank, host)?;
        for chunk in trace.chunks(rank) {
            ChunkBody::decode(&chunk.bytes)?.events().try_for_each(|event| writer.event(event))?;
        }
    }
    Ok(writer.finish()?)
}

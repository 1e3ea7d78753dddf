//! `switch FILE FLAGS...`: for each scenario the dense loop, a difference that never gives up, and
//! one within the engine's limits. Best of three, in turn, with the digests compared.
//!
//! `switch FILE nodes EVERY FLAGS`: what a difference reads, for every so many of the nodes or ranks
//! in the place of `NODE` or `RANK`.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use engine_designs::{load, model, timed};
use ripplecast_sim::{Checkpoint, Keeps, MemoryGraph, RARITY, Read, SimError, Source, Task};
use ripplecast_sim::{difference, partition, run_alone, run_task};
use ripplecast_tile::WindowId;

struct Counted<'a>(&'a MemoryGraph, AtomicUsize);

impl Source for Counted<'_> {
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError> {
        let tiles = self.0.read(read)?;
        self.1.fetch_add(tiles.iter().map(Bytes::len).sum(), Relaxed);
        Ok(tiles)
    }

    fn checkpoint(&self, _: WindowId) -> Option<Checkpoint> {
        None
    }
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (graph, bytes) = load(&arguments[0]);
    let (windows, none) = (0..graph.plan.windows.len() as u32, model(&graph, ""));
    let task = Task { keeps: Keeps::Baseline, ..Task::new(&none, windows.clone(), 1) };
    let recorded = run_task(&none, task, None, &graph).unwrap().0;
    let follow = |flags: &str, rarity| {
        let base = (recorded.tallies[0].clone(), recorded.baseline.clone());
        let (model, source) = (model(&graph, flags), Counted(&graph, AtomicUsize::new(0)));
        let (output, ms) = timed(|| {
            run_alone(difference(&model, (windows.clone(), None), base, rarity)?, &source)
        });
        (output.ok(), ms, 100.0 * source.1.into_inner() as f64 / bytes as f64)
    };
    if arguments[1] == "nodes" {
        let (every, flags) = (arguments[2].parse().unwrap(), &arguments[3]);
        let ranks = graph.plan.ranks() as usize;
        let count = if flags.contains("NODE") { graph.plan.nodes.len() } else { ranks };
        let of = |at: usize| {
            let flags = flags.replace("NODE", &at.to_string()).replace("RANK", &at.to_string());
            let (output, ms, read) = follow(&flags, RARITY);
            (read, ms, at, output.is_none())
        };
        let mut all: Vec<_> = (0..count).step_by(every).map(of).collect();
        all.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (over, dense) =
            (all.iter().filter(|it| it.0 >= 2.0).count(), all.iter().filter(|it| it.3).count());
        println!("{flags}: {} tried, {over} read 2% or more, {dense} gave up", all.len());
        for (read, ms, at, _) in [0, all.len() / 2, all.len() - 1].map(|at| all[at]) {
            println!("  {at}: {read:.2}% read, {ms:.1} ms");
        }
        return;
    }
    for flags in &arguments[1..] {
        let (model, mut best, mut last) = (model(&graph, flags), [f64::MAX; 3], String::new());
        let task = std::sync::Arc::new(Task::new(&model, windows.clone(), 1));
        for _ in 0..3 {
            let (dense, dense_ms) =
                timed(|| run_alone(partition(&model, &task, 0, None).unwrap(), &graph).unwrap());
            let ((free, free_ms, read), (held, held_ms, _)) =
                (follow(flags, 0), follow(flags, RARITY));
            assert!(free.iter().chain(&held).all(|own| own.tallies == dense.tallies));
            best = [best[0].min(dense_ms), best[1].min(free_ms), best[2].min(held_ms)];
            let spared = free.map_or(f64::NAN, |own| own.spared_events as f64);
            let awake = 100.0 - 100.0 * spared / graph.plan.events() as f64;
            let held = if held.is_some() { best[2] } else { best[0] + best[2] };
            last = format!(
                "{} selected, {awake:.1}% awake, {read:.2}% read; dense {:.0} ms, difference {:.1} ms \
                 = {:.3}; with limits {:.3}",
                model.selected_shards().count(),
                best[0],
                best[1],
                best[1] / best[0],
                held / best[0],
            );
        }
        println!("{flags}: {last}");
    }
}

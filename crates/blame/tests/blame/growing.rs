//! The tables of a job's snapshots go on from each other, and are those of the same steps at once.
//!
//! `RIPPLECAST_TABLES=1000..1999` tries those seeds instead of the usual ones.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use fastrand::Rng;
use ripplecast_graph::{MemoryJob, Tuning};
use ripplecast_sim::loss::{
    Band, CellCache, CellStore, CellsKey, Cohort, Elsewhere, GrowingJob, Homes, LossTable, Maker,
    PackedCells, Part, Pass, ReadAhead, Sought,
};
use ripplecast_sim::{MemoryGraph, Scenario, Source, WorkSource};
use ripplecast_trace::{ChunkHash, ChunkSink, MemoryTrace, Nanos, RankId};

use crate::job::Job;
use crate::judged::for_each_seed;
use crate::support::{Built, MS};
use crate::tables::{assert_same, seeds};

/// One server reads all bands of a job's snapshots, and another judges all cohorts.
struct Follower {
    job: MemoryJob,
    tuning: Tuning,
    reader: CellCache,
    judge: CellCache,
    tables: u64,
}

/// Counts what one table takes.
struct Meter<'a> {
    reader: &'a CellCache,
    source: &'a dyn Source,
    tiles: AtomicUsize,
    /// Of the bands whose cells were fetched.
    windows: AtomicUsize,
}

impl Elsewhere for Meter<'_> {
    fn tiles(&self, _: Range<u32>) -> ReadAhead<'_> {
        Box::new(|read| {
            self.tiles.fetch_add(read.shards.len(), Relaxed);
            self.source.read(read)
        })
    }

    fn cells(&self, key: CellsKey, bands: &[&Band], cohort: &Cohort) -> Vec<Option<PackedCells>> {
        self.windows.fetch_add(bands.iter().map(|band| band.windows.len()).sum(), Relaxed);
        bands.iter().map(|band| self.reader.get(key, &band.key, cohort)).collect()
    }
}

impl Follower {
    fn new(window_events: u64, cache_bytes: usize) -> Self {
        let (window_events, lead_in_ns) = (Some(window_events), Some(1_000 * MS));
        let tuning = Tuning { window_events, lead_in_ns, ..Tuning::default() };
        let [reader, judge] = [(); 2].map(|()| CellCache::new(cache_bytes));
        Self { job: MemoryJob::default(), tuning, reader, judge, tables: 0 }
    }

    /// Checks the table of so much of a job. Gives the shares of it that were read, and that were judged.
    fn table(&mut self, whole: &MemoryTrace, percent: usize, what: &str) -> [f64; 2] {
        let open = MemoryTrace::default();
        open.begin(&whole.header()).unwrap();
        for chunks in (0..whole.header().ranks).map(|rank| whole.chunks(RankId(rank))) {
            let count = chunks.len() * percent / 100;
            chunks.into_iter().take(count).for_each(|chunk| open.chunk(chunk).unwrap());
        }
        let graph = self.job.build(if percent < 100 { &open } else { whole }, self.tuning);
        let graph = graph.unwrap().0;
        let hashes = Vec::from_iter(graph.tiles.iter().map(|tiles| ChunkHash::of(&tiles.concat())));
        let (windows, shards) = (hashes.len(), graph.plan.shards.len());
        let job = GrowingJob { id: 1, hashes, lasting_windows: windows as u32 - 3 };
        let built = Built::of(MemoryGraph::encoded(graph.plan, graph.tiles), &Scenario::default());
        let (replayer, [tiles, judged]) = (built.run.replayer(), Default::default());
        let source = Arc::as_ref(replayer.source());
        let meter = Meter { reader: &self.reader, source, tiles, windows: judged };
        self.tables += 1;
        let make = |work: &WorkSource<'_>| {
            let read = &|pass: &Pass, parts: Vec<Part>| {
                let cache = if pass.sought == Sought::Medians { &self.reader } else { &self.judge };
                let (run, elsewhere) = (self.tables, Some(&meter as _));
                pass.read(
                    work,
                    &parts,
                    CellStore { cache, run, graph: None, server: None, elsewhere },
                )
            };
            let homes = Homes { job: Some(job), least_events: 20_000, ..Homes::default() };
            Maker { plan: work.plan(), homes, read }.of_recording()
        };
        let table = replayer.with_work(|| Ok(()), make).unwrap();
        let plain = replayer.with_work(|| Ok(()), LossTable::read_plainly).unwrap();
        assert_same(&table, &plain, &format!("{what}, at {percent}%"));
        [meter.tiles.into_inner() / shards, meter.windows.into_inner()]
            .map(|count| count as f64 / windows as f64)
    }
}

#[test]
fn a_snapshots_table_reads_and_judges_only_the_last_epochs_of_a_calm_job() {
    let rng = &mut Rng::with_seed(1);
    let whole = Job::run(7, 11_000, |job| {
        let extra = |rank| (rank, job.step, i64::from(rank) * MS / 5 + rng.i64(0..MS / 8));
        let extras = Vec::from_iter((0..7).map(extra).chain([(1, 10_500, 30 * MS)]));
        job.work("work", &extras);
        job.allreduce();
    });
    let (whole, mut follower) = (whole.saved_every(Nanos(500 * MS)), Follower::new(1_000, 1 << 26));
    let [first, later @ ..] = [96, 98, 100].map(|percent| follower.table(&whole, percent, "calm"));
    assert!(first.iter().all(|&share| share >= 1.), "{first:?}");
    assert!(later.as_flattened().iter().all(|&share| share < 0.1), "{later:?}");
}

/// Ranks of unlike paces, some of which change part-way or stall. A rare region runs a few times.
fn any_job(rng: &mut Rng) -> MemoryTrace {
    let (ranks, steps) = (rng.u32(2..7) + 14 * u32::from(rng.u8(..8) == 0), rng.u32(5_000..9_000));
    let (noise_ns, drift_ns) =
        (1 << rng.u32(13..21), i64::from(rng.u8(..4) == 0) * rng.i64(0..200));
    let mut paces_ns = Vec::from_iter((0..ranks).map(|_| rng.i64(0..MS) >> rng.u32(..6)));
    let mut any_steps = |most| Vec::from_iter((0..rng.u32(..most)).map(|_| rng.u32(..steps)));
    let (changes, stalls, rare) = (any_steps(4), any_steps(4), any_steps(6));
    Job::run(ranks, steps, |job| {
        let (step, hit) = (job.step, rng.u32(..ranks));
        if changes.contains(&step) {
            paces_ns[hit as usize] += rng.i64(-MS..MS) >> rng.u32(..5);
        }
        let extra_ns = |rank| paces_ns[rank as usize] + drift_ns * i64::from(step);
        let mut extras =
            Vec::from_iter((0..ranks).map(|it| (it, step, extra_ns(it) + rng.i64(0..noise_ns))));
        extras.extend(stalls.contains(&step).then(|| (hit, step, 1 << rng.u32(16..26))));
        job.work("work", &extras);
        if rare.contains(&step) {
            job.rank(0).region("output").compute(30 * MS).region("talk");
        }
        job.allreduce();
    })
}

#[test]
fn a_snapshots_table_is_the_plain_one_however_levels_and_scatters_move() {
    let taken_over = AtomicUsize::new(0);
    for_each_seed(&seeds("0..11"), |seed| {
        let rng = &mut Rng::with_seed(seed);
        let whole = any_job(rng).saved_every(Nanos(500 * MS));
        let mut follower = Follower::new(rng.u64(500..3_000), 1 << rng.u32(17..26));
        for percent in [rng.usize(30..50), rng.usize(50..70), rng.usize(70..90), 95, 100] {
            let [_, judged] = follower.table(&whole, percent, &format!("seed {seed}"));
            taken_over.fetch_add((judged < 0.9).into(), Relaxed);
        }
    });
    assert!(taken_over.into_inner() >= 8);
}

//! A question about a snapshot's last steps reads only the single events that are new, and has the same answer.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use ripplecast_blame::answer::{FindingKind, Interval};
use ripplecast_blame::flights::Flights;
use ripplecast_blame::{Cache, IfLacking, Run, Summary, Tables};
use ripplecast_graph::{MemoryJob, Tuning};
use ripplecast_sim::loss::{GrowingJob, LossTable};
use ripplecast_sim::{
    Checkpoint, MemoryGraph, Read, Replayer, Scenario, SimError, Source, Unmended,
};
use ripplecast_tile::{Part, WindowId};
use ripplecast_trace::{ChunkHash, ChunkSink, MemoryTrace, Nanos, RankId};

use crate::job::Job;
use crate::support::{Built, MS, US};

/// Keeps no tables, and counts the windows whose single events are read.
struct Snapshot {
    number: u64,
    graph: MemoryGraph,
    job: GrowingJob,
    details: AtomicUsize,
}

impl Source for Snapshot {
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError> {
        self.details.fetch_add((read.part == Part::Detail).into(), Relaxed);
        self.graph.read(read)
    }

    fn checkpoint(&self, _: WindowId) -> Option<Checkpoint> {
        None
    }
}

impl Tables for Snapshot {
    fn trace_key(&self) -> (u64, usize) {
        (self.number, 0)
    }

    fn growing_job(&self) -> Option<GrowingJob> {
        Some(self.job.clone())
    }

    fn load(&self, _: bool) -> Option<LossTable> {
        None
    }

    fn save(&self, _: bool, _: Arc<LossTable>) {}

    fn load_flights(&self, _: bool) -> Option<Flights> {
        None
    }

    fn save_flights(&self, _: bool, _: Arc<Flights>) {}

    fn key_of(&self, work: &Unmended) -> u64 {
        work.key(self.number)
    }

    fn load_for_mends(&self, _: &Unmended) -> Option<LossTable> {
        None
    }

    fn save_for_mends(&self, _: &Unmended, _: Arc<LossTable>) {}
}

fn first_part(whole: &MemoryTrace, percent: usize) -> MemoryTrace {
    let open = MemoryTrace::default();
    open.begin(&whole.header()).unwrap();
    for chunks in (0..whole.header().ranks).map(|rank| whole.chunks(RankId(rank))) {
        let count = chunks.len() * percent / 100;
        chunks.into_iter().take(count).for_each(|chunk| open.chunk(chunk).unwrap());
    }
    open
}

#[test]
fn a_later_snapshot_reads_only_the_new_flights() {
    let whole = Job::run(4, 5_000, |job| {
        job.work("work", &[]);
        let end_ns = job.now(0) + if job.step < 4_500 { 20 * US } else { 2 * MS };
        (0..4).for_each(|rank| _ = job.rank(rank).allreduce(end_ns));
    });
    let (whole, mut job) = (whole.saved_every(Nanos(500 * MS)), MemoryJob::default());
    let tuning =
        Tuning { window_events: Some(400), lead_in_ns: Some(1_000 * MS), ..Tuning::default() };
    let cache = Arc::new(Cache::new(64 << 20, 64 << 20));
    let shares = [94, 98].map(|percent| {
        let graph = job.build(&first_part(&whole, percent), tuning).unwrap().0;
        let hashes = Vec::from_iter(graph.tiles.iter().map(|tiles| ChunkHash::of(&tiles.concat())));
        let (windows, number) = (hashes.len(), percent as u64);
        let job = GrowingJob { id: 1, hashes, lasting_windows: windows as u32 - 3 };
        let alone = Built::of(MemoryGraph::encoded(graph.plan, graph.tiles), &Scenario::default());
        let (graph, details) = (alone.graph.clone(), AtomicUsize::new(0));
        let snapshot = Arc::new(Snapshot { number, graph, job, details });
        let Summary { plan, outline, .. } = &*alone.run.summary;
        let replayer =
            Replayer::new(plan.clone(), &Scenario::default(), outline.clone(), snapshot.clone());
        let run = Run::new(alone.run.summary.clone(), replayer.unwrap(), cache.clone(), number)
            .with_tables(snapshot.clone(), IfLacking::ReadAlone);

        let last = plan.main_group().steps.last().unwrap().0;
        let steps = Some(Interval { first: last - 20, last });
        let found = run.diagnose_steps(steps).unwrap();
        assert_eq!(found, alone.run.diagnose_steps(steps).unwrap());
        assert_eq!(found.findings[0].kind, FindingKind::Communication);
        snapshot.details.load(Relaxed) as f64 / windows as f64
    });
    assert!(shares[0] >= 1. && shares[1] < 0.2, "{shares:?}");
}

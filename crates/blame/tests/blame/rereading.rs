//! A question about a `--balance` or `--mend` run reads no more tiles for being divided into more tasks.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use ripplecast_blame::flights::Flights;
use ripplecast_blame::{Cache, Cluster, IfLacking, Outcome, Pending, Run, Summary, Tables, Task};
use ripplecast_sim::loss::{Band, CellsKey, Cohort, GrowingJob, Homes, LossTable, PackedCells};
use ripplecast_sim::{
    Checkpoint, MemoryGraph, Read, Replayer, Scenario, SimError, Source, Unmended,
};
use ripplecast_synth::{Pattern, Spec, Stall};
use ripplecast_tile::WindowId;
use ripplecast_trace::{Nanos, RankId, ServerId, Step};
use serde::Serialize;

use crate::support::{Built, MS};
use crate::tables::sent;

const HOLDERS: u32 = 20;
const STALLED: Step = Step(77);

/// Does each part of a task with a model of its own, as servers do, and counts the tiles that all read.
#[derive(Clone)]
struct Servers {
    graph: MemoryGraph,
    summary: Arc<Summary>,
    scenario: Scenario,
    cache: Arc<Cache>,
    /// By whether they are the recording's, and by the key of their work.
    tables: Arc<Mutex<BTreeMap<(bool, u64), LossTable>>>,
    /// The run's own, if an earlier question has measured them.
    flights: Option<Arc<Flights>>,
    reads: Arc<AtomicUsize>,
}

impl Servers {
    fn open(&self, if_lacking: IfLacking) -> Run {
        let (own, Summary { plan, outline, .. }) = (Arc::new(self.clone()), &*self.summary);
        let replayer = Replayer::new(plan.clone(), &self.scenario, outline.clone(), own.clone());
        let run = Run::new(self.summary.clone(), replayer.unwrap(), self.cache.clone(), 0);
        run.on(Some(own.clone())).with_tables(own, if_lacking)
    }
}

impl Source for Servers {
    fn read(&self, read: &Read) -> Result<Vec<Bytes>, SimError> {
        self.reads.fetch_add(read.shards.len(), Relaxed);
        self.graph.read(read)
    }

    fn checkpoint(&self, _: WindowId) -> Option<Checkpoint> {
        None
    }
}

impl Cluster for Servers {
    fn start(&self, task: Task) -> Pending<'static, Outcome> {
        let mut all = Outcome::default();
        for at in 0..task.parts().len() {
            let part = task.only(&self.summary.plan, at..at + 1);
            all.merge(sent(&self.open(IfLacking::ReadAlone).perform(sent(&part), None).unwrap()));
        }
        Box::new(|| Ok(all))
    }

    fn server(&self) -> ServerId {
        ServerId(0)
    }

    fn homes(&self) -> Homes {
        let starts = (0..HOLDERS).map(|at| at * self.summary.plan.windows.len() as u32 / HOLDERS);
        Homes { starts: starts.collect(), least_events: 1_000, ..Homes::default() }
    }

    fn cells(&self, _: CellsKey, _: &[&Band], _: &Cohort) -> Vec<Option<PackedCells>> {
        Vec::new()
    }
}

impl Tables for Servers {
    fn trace_key(&self) -> (u64, usize) {
        (0, 0)
    }

    fn growing_job(&self) -> Option<GrowingJob> {
        None
    }

    fn load(&self, of_recording: bool) -> Option<LossTable> {
        self.tables.lock().unwrap().get(&(of_recording, 0)).cloned()
    }

    fn save(&self, of_recording: bool, table: Arc<LossTable>) {
        self.tables.lock().unwrap().insert((of_recording, 0), Arc::unwrap_or_clone(table));
    }

    fn load_flights(&self, _: bool) -> Option<Flights> {
        self.flights.as_deref().cloned()
    }

    fn save_flights(&self, _: bool, _: Arc<Flights>) {}

    fn key_of(&self, work: &Unmended) -> u64 {
        work.key(0)
    }

    fn load_for_mends(&self, work: &Unmended) -> Option<LossTable> {
        let key = if work.is_recording() { (true, 0) } else { (false, self.key_of(work)) };
        self.tables.lock().unwrap().get(&key).map(LossTable::for_mends)
    }

    fn save_for_mends(&self, work: &Unmended, table: Arc<LossTable>) {
        self.tables.lock().unwrap().insert((false, self.key_of(work)), Arc::unwrap_or_clone(table));
    }
}

/// How often the servers read the whole trace for a question, which they must answer as one process does.
fn passes<T: Serialize>(
    built: &Built,
    flights: Option<Arc<Flights>>,
    ask: impl Fn(&Run) -> T + Sync,
) -> usize {
    let (summary, (tables, reads)) = (built.run.summary.clone(), Default::default());
    let (graph, scenario) = (built.graph.clone(), built.run.replayer().scenario().clone());
    let cache = Arc::new(Cache::new(256 << 20, 256 << 20));
    let servers = Servers { graph, summary, scenario, cache, tables, flights, reads };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let json = |run: &Run| serde_json::to_value(ask(run)).unwrap();
    assert_eq!(pool.install(|| json(&servers.open(IfLacking::MakeOnCluster))), json(&built.run));
    let plan = &servers.summary.plan;
    servers.reads.load(Relaxed).div_ceil(plan.windows.len() * plan.shards.len())
}

#[test]
fn no_task_reads_the_whole_trace_for_a_balance_or_a_mend() {
    let mut spec = Spec::new(Pattern::Ocean, 64, 200, 3);
    spec.stalls.push(Stall { rank: RankId(9), step: STALLED, length: Nanos(300 * MS) });
    spec.stalls.push(Stall { rank: RankId(40), step: Step(150), length: Nanos(900 * MS) });
    let recorded = Built::windowed(&spec.in_memory(), Some(5_000));
    let (balance, mend) = (("balance", "step=0..70,90.."), ("mend", "of=delays,rank=40"));
    let (slower, again) = (("slow-compute", "by=10%"), ("mend", "by=5%,round=2"));
    // If its tasks each read it all, every table would take as many passes as there are holders.
    // The last `why` makes three tables. Flights add four passes or more: they are bounded and then summed,
    // and each time a window is replayed and then read in detail.
    for (flags, most) in [
        (&[balance][..], [10, 30, 30]),
        (&[mend], [8, 12, 16]),
        (&[slower, mend], [10, 14, 18]),
        (&[balance, mend, again], [40, 60, 60]),
    ] {
        let built = recorded.under(flags);
        let why = passes(&built, None, |run| run.why(STALLED, None).unwrap());
        let [diagnose, with_flights] = [Some(built.run.flights().unwrap()), None]
            .map(|flights| passes(&built, flights, |run| run.diagnose().unwrap()));
        assert!(why <= most[0] && diagnose <= most[1], "{flags:?}: {why} and {diagnose}");
        assert!(with_flights <= most[2], "{flags:?}: {with_flights}");
    }
}

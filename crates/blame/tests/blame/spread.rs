//! Servers that each have their own memory give the answers of one process.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use ripplecast_blame::flights::ListName;
use ripplecast_blame::{Cache, Cluster, Mend, Outcome, Pending, Run, Task};
use ripplecast_sim::loss::{Band, CellsKey, Cohort, Homes, PackedCells};
use ripplecast_synth::{Pattern, Spec, Stall};
use ripplecast_tile::Phase;
use ripplecast_trace::{Nanos, RankId, ServerId, Step};

use crate::support::{Built, MS};
use crate::tables::sent;

const SERVERS: usize = 7;

/// One of some servers. They take the parts of a task in turn.
#[derive(Clone)]
struct Server {
    at: usize,
    run: Arc<Run>,
    caches: Arc<[Arc<Cache>]>,
    /// No other can fetch anything from it.
    cut_off: Option<usize>,
    /// The windows that another server reads than the one before, if that is to be known.
    bounds: Vec<u32>,
    /// By the name of their task, how many parts were handed out.
    parts: Arc<Mutex<BTreeMap<String, usize>>>,
}

impl Server {
    fn new(built: &Built, cut_off: Option<usize>) -> Self {
        let caches = (0..SERVERS).map(|_| Arc::new(Cache::new(256 << 20, 256 << 20))).collect();
        Self {
            at: 0,
            run: built.run.clone(),
            caches,
            cut_off,
            bounds: Vec::new(),
            parts: Arc::default(),
        }
    }

    fn open(&self) -> Run {
        let (summary, replayer) = (self.run.summary.clone(), self.run.replayer().clone());
        Run::new(summary, replayer, self.caches[self.at].clone(), 0)
            .on(Some(Arc::new(self.clone())))
    }

    fn parts(&self, task: &str) -> usize {
        self.parts.lock().unwrap().get(task).copied().unwrap_or(0)
    }
}

impl Cluster for Server {
    fn start(&self, task: Task) -> Pending<'static, Outcome> {
        *self.parts.lock().unwrap().entry(task.name()).or_default() += task.parts().len();
        let mut all = Outcome::default();
        for at in 0..task.parts().len() {
            let part = sent(&task.only(&self.run.summary.plan, at..at + 1));
            all.merge(sent(
                &Self { at: at % SERVERS, ..self.clone() }.open().perform(part, None).unwrap(),
            ));
        }
        Box::new(|| Ok(all))
    }

    fn server(&self) -> ServerId {
        ServerId(self.at as u64)
    }

    fn homes(&self) -> Homes {
        Homes { least_events: 10_000, bounds: self.bounds.clone(), ..Homes::default() }
    }

    fn cells(&self, key: CellsKey, bands: &[&Band], cohort: &Cohort) -> Vec<Option<PackedCells>> {
        let get =
            |band: &&Band| self.caches[band.reader?.0 as usize].cells.get(key, &band.key, cohort);
        bands.iter().map(get).collect()
    }

    fn lists(&self, wanted: Vec<(ListName, ServerId)>) -> Vec<Option<Bytes>> {
        let keeper = |id: ServerId| Some(id.0 as usize).filter(|&at| Some(at) != self.cut_off);
        wanted.iter().map(|(name, id)| self.caches[keeper(*id)?].list(name)).collect()
    }
}

#[test]
fn owners_of_shards_give_the_same_flights_even_if_one_is_cut_off() {
    let trace = Spec::new(Pattern::Particles, 512, 60, 5).in_memory();
    let built = Built::windowed(&trace, Some(50_000));
    let flights = built.run.flights().unwrap();
    assert!(flights.worst().is_some(), "the pattern has late messages");
    for cut_off in [None, Some(1)] {
        let server = Server::new(&built, cut_off);
        assert_eq!(server.open().flights().unwrap(), flights, "{cut_off:?}");
        assert_eq!(server.parts("Owning"), 2 * built.graph.plan.shards.len());
    }
}

#[test]
fn holders_follow_the_legs_of_a_step_with_many_cuts() {
    let mut spec = Spec::new(Pattern::Solver, 768, 6, 5);
    spec.stalls.push(Stall { rank: RankId(77), step: Step(3), length: Nanos(300 * MS) });
    let recorded = Built::windowed(&spec.in_memory(), Some(60_000));
    for flags in [&[][..], &[("jitter", "share=5%")], &[("slow-compute", "by=20%")]] {
        let built = recorded.under(flags);
        for step in [3, 4] {
            let server = Server::new(&built, None);
            assert_eq!(server.open().why(Step(step), None).unwrap(), built.why(step), "{flags:?}");
            assert!(server.parts("Pieces") > 4, "{flags:?}");
        }
    }
}

/// Each of which holds as many windows.
fn holders(built: &Built) -> Server {
    let windows = built.graph.plan.windows.len();
    let bounds = (0..SERVERS).map(|at| (at * windows / SERVERS) as u32).collect();
    Server { bounds, ..Server::new(built, None) }
}

#[test]
fn holders_share_the_prices_of_a_run_that_is_one_segment() {
    for pattern in [Pattern::Ocean, Pattern::SplitUncut] {
        let mut spec = Spec::new(pattern, 128, 240, 5);
        spec.stalls.push(Stall { rank: RankId(77), step: Step(30), length: Nanos(300 * MS) });
        let recorded = Built::windowed(&spec.in_memory(), Some(20_000));
        for flags in [
            &[("jitter", "node=1,share=2%")][..],
            &[("jitter", "share=5%"), ("slow-compute", "rank=3,by=17%")],
            &[("jitter", "node=1,share=5%,pattern=periodic")],
        ] {
            let built = recorded.under(flags);
            let (server, alone) = (holders(&built), built.run.diagnose().unwrap());
            assert_eq!(server.open().diagnose().unwrap(), alone, "{pattern:?} {flags:?}");
            assert!(server.parts("Slabs") >= SERVERS, "{pattern:?} {flags:?}");
        }
    }
}

#[test]
fn they_share_its_account_too() {
    let spec = Spec::new(Pattern::Ocean, 256, 450, 6);
    let built = Built::windowed(&spec.in_memory(), Some(100_000)).under(&[("jitter", "share=3%")]);
    let (server, last) = (holders(&built), Phase(built.graph.plan.phases() as u32 - 1));
    let replay = |run: &Run| {
        let own = run.mended(&[Mend::by(0.07)], Some(Phase(0)..=last)).unwrap();
        (own.earlier_ns, own.account)
    };
    assert_eq!(replay(&server.open()), replay(&built.run));
    assert!(server.parts("Account") >= 3);
}

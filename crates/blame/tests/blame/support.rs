//! Builds and runs a trace in memory, so that a test can ask it questions.

use std::path::PathBuf;
use std::sync::Arc;

use ripplecast_blame::Run;
use ripplecast_blame::answer::{Origin, Stalls, StallsQuery, Why};
use ripplecast_formats::ImportOptions;
use ripplecast_graph::{Tuning, build_in_memory_with};
use ripplecast_sim::{LocalRun, MemoryGraph, Protocol, Scenario, Shorten};
use ripplecast_trace::{MemoryTrace, RankId, Step};

pub const US: i64 = 1_000;
pub const MS: i64 = 1_000_000;

pub struct Built {
    pub graph: MemoryGraph,
    pub local: LocalRun,
    pub run: Arc<Run>,
}

impl Built {
    pub fn new(trace: &MemoryTrace) -> Self {
        Self::windowed(trace, None)
    }

    pub fn windowed(trace: &MemoryTrace, window_events: Option<u64>) -> Self {
        Self::tuned(trace, Tuning { window_events, ..Tuning::default() })
    }

    pub fn tuned(trace: &MemoryTrace, tuning: Tuning) -> Self {
        let built = build_in_memory_with(trace, tuning).unwrap();
        Self::of(MemoryGraph::encoded(built.plan, built.tiles), &Scenario::default())
    }

    /// The same trace with its own windows, as one window, and with very short ones.
    pub fn variants(trace: &MemoryTrace) -> [Self; 3] {
        let short = 3 * u64::from(trace.header().ranks);
        [None, Some(u64::from(u32::MAX)), Some(short)].map(|events| Self::windowed(trace, events))
    }

    pub fn of(graph: MemoryGraph, scenario: &Scenario) -> Self {
        let local = graph.run(scenario, 2, Protocol::Ahead).unwrap();
        Self { run: Arc::new(Run::alone(local.replayer.clone())), graph, local }
    }

    pub fn under(&self, flags: &[(&str, &str)]) -> Self {
        let mut scenario = Scenario::default();
        flags.iter().for_each(|(flag, text)| scenario.add_flag(flag, text).unwrap());
        Self::of(self.graph.clone(), &scenario)
    }

    pub fn without(&self, origin: &Origin) -> Self {
        let mut scenario = Scenario::default();
        let Origin { rank, event, before_event: gap, excess_ns: by, .. } = *origin;
        scenario.add_shorten(Shorten { rank, event, gap, by });
        Self::of(self.graph.clone(), &scenario)
    }

    /// As `--remove-stall` makes it.
    pub fn gain_of(&self, why: &Why) -> i64 {
        let mut scenario = Scenario::default();
        why.removal.iter().for_each(|removal| removal.add_to(&mut scenario));
        self.total_ns() - Self::of(self.graph.clone(), &scenario).total_ns()
    }

    pub fn stalls(&self) -> Stalls {
        self.run.stalls(&StallsQuery::default()).unwrap()
    }

    pub fn total_ns(&self) -> i64 {
        self.run.summary.outline.total().0
    }

    pub fn why(&self, step: u32) -> Why {
        self.run.why(Step(step), None).unwrap()
    }

    pub fn why_rank(&self, step: u32, rank: u32) -> Why {
        self.run.why(Step(step), Some(RankId(rank))).unwrap()
    }
}

pub fn chain(why: &Why) -> Vec<u32> {
    why.chain.iter().map(|entry| entry.rank.0).collect()
}

/// The origin's rank and step.
pub fn place(why: &Why) -> Option<(u32, u32)> {
    why.origin.as_ref().map(|origin| (origin.rank.0, origin.step.unwrap_or(Step::NONE).0))
}

#[track_caller]
pub fn assert_near(got_ns: i64, expected_ns: i64, within_ns: i64) {
    assert!((got_ns - expected_ns).abs() <= within_ns, "{got_ns} ns is not near {expected_ns} ns");
}

/// The folder of a real trace, or `None` if they are not on this machine.
fn real_folder(name: &str) -> Option<PathBuf> {
    let path = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../../shared/traces").join(name);
    if !path.exists() {
        assert_ne!(std::env::var("CI").as_deref(), Ok("true"), "{} is missing", path.display());
        eprintln!("skipped: {} is missing", path.display());
    }
    path.exists().then_some(path)
}

pub fn real(name: &str, step_region: Option<&str>) -> Option<Built> {
    let options = ImportOptions { step_region: step_region.map(Into::into), ..Default::default() };
    let trace = MemoryTrace::default();
    ripplecast_formats::import(&real_folder(name)?, &options, &trace, &|_| {}).unwrap();
    Some(Built::new(&trace))
}

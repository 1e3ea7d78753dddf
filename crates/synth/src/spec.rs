//! What to generate. A spec that passes `check` cannot overflow the clock.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use ripplecast_trace::{
    MAX_RANKS, MemoryTrace, Nanos, RankId, SinkError, Step, TraceHeader, TracePart, WriteError,
};

const MAX_STEPS: u32 = 1_000_000;
const MAX_STALLS: usize = 1_000;
const MAX_DELAY: Nanos = Nanos(86_400_000_000_000);
const MAX_FACTOR: f64 = 100.0;

#[derive(Debug, thiserror::Error)]
pub enum GenerateError {
    #[error("{0}")]
    Spec(String),
    #[error("could not start the generator's threads: {0}")]
    Threads(#[from] rayon::ThreadPoolBuildError),
    #[error(transparent)]
    Write(#[from] WriteError),
    #[error(transparent)]
    Sink(#[from] SinkError),
}

/// The program to trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pattern {
    /// Long blocks, four halos and one allreduce a step, on a grid with its land removed.
    Ocean,
    /// 60 to 200 iterations a step, each a small halo, microseconds of compute and an allreduce.
    Solver,
    /// 240 blocking exchanges a step, and an allreduce every tenth step.
    Split,
    /// The same with no collective at all.
    SplitUncut,
    /// An ocean, an atmosphere, a coupler and I/O servers, with large sends open across steps.
    Coupled,
    /// An irregular, shuffled mesh, on which a moving 5% of the ranks have 40% of the events.
    Hotspot,
    /// The work of `Hotspot`, spread over all ranks.
    HotspotEven,
    /// Twelve shifts a step with uneven sizes, polling and late messages, so that no window repeats.
    Particles,
    Ring(Ring),
}

/// A ring with no noise at all: each step is one compute block and a shift to the right.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ring {
    /// Whether messages are too large to be sent eagerly.
    pub rendezvous: bool,
    /// Whether a shift to the left follows, with a wait of its own.
    pub both_ways: bool,
}

impl Pattern {
    /// The five models of real applications.
    pub const APPLICATIONS: [Self; 5] =
        [Self::Ocean, Self::Solver, Self::Split, Self::Coupled, Self::Hotspot];

    /// Every pattern, under the name that users know it by.
    pub const NAMES: [(&str, Self); 12] = [
        ("ocean", Self::Ocean),
        ("solver", Self::Solver),
        ("split", Self::Split),
        ("split-uncut", Self::SplitUncut),
        ("coupled", Self::Coupled),
        ("hotspot", Self::Hotspot),
        ("hotspot-even", Self::HotspotEven),
        ("particles", Self::Particles),
        ("ring", Self::Ring(Ring { rendezvous: false, both_ways: true })),
        ("ring-rendezvous", Self::Ring(Ring { rendezvous: true, both_ways: true })),
        ("ring-one-way", Self::Ring(Ring { rendezvous: false, both_ways: false })),
        ("ring-one-way-rendezvous", Self::Ring(Ring { rendezvous: true, both_ways: false })),
    ];
}

impl fmt::Display for Pattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let named = Self::NAMES.iter().find(|(_, pattern)| pattern == self);
        f.pad(named.expect("every pattern has a name").0)
    }
}

impl FromStr for Pattern {
    type Err = GenerateError;

    fn from_str(text: &str) -> Result<Self, GenerateError> {
        let named = Self::NAMES.iter().find(|(name, _)| name.eq_ignore_ascii_case(text));
        named.map(|&(_, pattern)| pattern).ok_or_else(|| {
            let names = Self::NAMES.map(|(name, _)| name).join(", ");
            GenerateError::Spec(format!("there is no pattern {text:?}; the patterns are {names}"))
        })
    }
}

/// Lengthens a rank's first compute block of a step, and changes no other block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stall {
    pub rank: RankId,
    pub step: Step,
    pub length: Nanos,
}

/// How times are found. Both modes give the same bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mode {
    /// From the schedule, executing the whole program only while it is off that schedule.
    #[default]
    Scheduled,
    /// By executing every rank from the first event to the last.
    Executed,
}

/// Detours of the operating system, at random times on one unbroken clock.
#[derive(Clone, Debug, PartialEq)]
pub struct Jitter {
    pub ranks: Range<u32>,
    /// The share of each rank's time that is lost, such as 0.02.
    pub share: f64,
    pub detour: Nanos,
    pub seed: u64,
}

/// Lasting changes to the machine. With any of them, every part executes the whole program.
#[derive(Clone, Debug, PartialEq)]
pub struct Perturbation {
    /// Ranks whose compute blocks take this many times as long.
    pub slow_ranks: Vec<(RankId, f64)>,
    /// Calls and transfers in the region `halo` take this many times as long.
    pub halo_factor: f64,
    /// Added to the latency between nodes.
    pub extra_latency: Nanos,
    /// Multiplies the bandwidth between nodes.
    pub bandwidth_factor: f64,
    pub jitter: Option<Jitter>,
}

impl Default for Perturbation {
    fn default() -> Self {
        Self {
            slow_ranks: Vec::new(),
            halo_factor: 1.0,
            extra_latency: Nanos::ZERO,
            bandwidth_factor: 1.0,
            jitter: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Spec {
    pub pattern: Pattern,
    pub ranks: u32,
    /// Steps are numbered from 0.
    pub steps: u32,
    pub seed: u64,
    pub ranks_per_node: u32,
    pub stalls: Vec<Stall>,
    pub perturbation: Perturbation,
    /// The ranks to write.
    pub part: TracePart,
    pub mode: Mode,
}

impl Spec {
    /// The whole of an undisturbed trace, with 32 ranks a node.
    pub fn new(pattern: Pattern, ranks: u32, steps: u32, seed: u64) -> Self {
        let (stalls, perturbation, part, mode) = Default::default();
        Self { pattern, ranks, steps, seed, ranks_per_node: 32, stalls, perturbation, part, mode }
    }

    pub fn with_stall(mut self, rank: u32, step: u32, length_ns: i64) -> Self {
        self.stalls.push(Stall { rank: RankId(rank), step: Step(step), length: Nanos(length_ns) });
        self
    }

    /// Generates a small trace, for tests.
    ///
    /// # Panics
    /// If the spec fails [`Self::check`].
    pub fn in_memory(&self) -> MemoryTrace {
        let trace = MemoryTrace::default();
        crate::generate(self, &trace, &|_| {}).unwrap_or_else(|error| panic!("{error}"));
        trace
    }

    /// The same for every part of a trace, and different for parts that do not belong together.
    pub fn header(&self) -> TraceHeader {
        let Self { pattern, ranks, steps, seed, ranks_per_node, .. } = *self;
        let mut source = format!(
            "generated: {pattern}, {steps} steps, seed {seed}, {ranks_per_node} ranks a node"
        );
        let mut stalls = self.stalls.clone();
        stalls.sort_by_key(|stall| (stall.step, stall.rank, stall.length));
        let (listed, others) = stalls.split_at(stalls.len().min(4));
        for Stall { rank, step, length } in listed {
            let length_ms = length.0 as f64 / 1e6;
            source += &format!(", {length_ms} ms stall on rank {rank} in step {step}");
        }
        if !others.is_empty() || self.is_perturbed() {
            let changes = format!("{others:?} {:?}", self.perturbation);
            let mark = changes.bytes().fold(0, |key, byte| crate::draw::draw(key, byte.into()));
            source += &format!(", further changes {mark:016x}");
        }
        TraceHeader { ranks, source, ..TraceHeader::default() }
    }

    pub(crate) fn is_perturbed(&self) -> bool {
        self.perturbation != Perturbation::default()
    }

    /// Says what is out of range, before anything is written.
    pub fn check(&self) -> Result<(), GenerateError> {
        within("the number of ranks", self.ranks, 2, MAX_RANKS)?;
        within("the number of steps", self.steps, 1, MAX_STEPS)?;
        within("the number of ranks a node", self.ranks_per_node, 1, MAX_RANKS)?;
        within("the number of stalls", self.stalls.len(), 0, MAX_STALLS)?;
        for stall in &self.stalls {
            within("a stall's rank", stall.rank.0, 0, self.ranks - 1)?;
            within("a stall's step", stall.step.0, 0, self.steps - 1)?;
            within("a stall's length in ns", stall.length, Nanos::ZERO, MAX_DELAY)?;
        }
        let changes = &self.perturbation;
        let factor = |what, value| within(what, value, 1.0 / MAX_FACTOR, MAX_FACTOR);
        for &(rank, slowness) in &changes.slow_ranks {
            within("a slow rank", rank.0, 0, self.ranks - 1)?;
            factor("a slow rank's factor", slowness)?;
        }
        factor("the halo factor", changes.halo_factor)?;
        factor("the bandwidth factor", changes.bandwidth_factor)?;
        within("the extra latency in ns", changes.extra_latency.0, 0, 1_000_000)?;
        if let Some(jitter) = &changes.jitter {
            within("the share of jitter", jitter.share, 1e-6, 0.5)?;
            within("a detour's length in ns", jitter.detour.0, 1_000, 1_000_000_000)?;
        }
        Ok(())
    }
}

fn within<T: PartialOrd + fmt::Display>(
    what: &str,
    value: T,
    least: T,
    most: T,
) -> Result<(), GenerateError> {
    if least <= value && value <= most {
        return Ok(());
    }
    Err(GenerateError::Spec(format!("{what} must be from {least} to {most}, not {value}")))
}

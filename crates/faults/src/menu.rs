//! The traces, scenarios and questions that clients choose from.
//!
//! They are few, so that each can also be put to a cluster without faults.

use fastrand::Rng;
use ripplecast_api::Scenario;
use ripplecast_synth::Spec;
use ripplecast_trace::StepChoice;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Size {
    /// Up to 136 ranks, and each seed has about half of the clients.
    Tiny,
    /// Up to 256 ranks.
    Small,
    /// Up to 4,096 ranks, which the planner itself spreads over several servers.
    Medium,
    /// Up to 16,384 ranks, for servers on machines of their own.
    Large,
    /// Up to 1,024 ranks and 80 steps, so that segments, sweeps and questions span servers.
    Long,
}

/// From so many steps on, a trace has scenarios and questions of its own.
const LONG_STEPS: u32 = 64;

type Flags = &'static [(&'static str, &'static str)];

const PERIODIC: (&str, &str) = ("jitter", "share=2%,pattern=periodic");
/// Each is one segment, which may be swept.
const ONE_CLOCK: [Flags; 2] = [
    &[PERIODIC, ("noise-clock", "exact")],
    &[PERIODIC, ("noise-clock", "exact"), ("slow-comm", "by=13%"), ("seeds", "3")],
];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Workload {
    pattern: String,
    ranks: u32,
    steps: u32,
    /// Whether it is made by `restep`, with two steps as one.
    pub is_derived: bool,
}

impl Workload {
    /// Largest first. `split` and `coupled` have few cuts or none.
    pub fn all(size: Size) -> Vec<Self> {
        let table: &[(&str, u32, u32)] = match size {
            Size::Tiny => &[("ocean", 136, 8), ("coupled", 64, 4), ("ring", 64, 64)],
            Size::Small => &[("ocean", 256, 12), ("coupled", 128, 8), ("split", 64, 4)],
            Size::Medium => &[
                ("ocean", 4096, 8),
                ("split", 256, 4),
                ("coupled", 512, 12),
                ("hotspot", 512, 8),
                ("solver", 64, 4),
            ],
            Size::Large => &[
                ("ocean", 16384, 24),
                ("split", 4096, 4),
                ("coupled", 4096, 16),
                ("hotspot", 4096, 8),
                ("solver", 512, 4),
            ],
            Size::Long => &[
                ("ocean", 1024, 80),
                ("split", 96, 70),
                ("coupled", 256, 64),
                ("hotspot", 256, 64),
            ],
        };
        let workload = |&(pattern, ranks, steps): &(&str, _, _)| Self {
            pattern: pattern.into(),
            ranks,
            steps,
            is_derived: false,
        };
        table.iter().map(workload).collect()
    }

    fn is_long(&self) -> bool {
        self.steps >= LONG_STEPS
    }

    pub fn derived(&self) -> Self {
        Self { is_derived: true, ..self.clone() }
    }

    pub fn step_choice(&self) -> StepChoice {
        StepChoice::Count(self.steps / 2)
    }

    pub fn spec(&self) -> Spec {
        let pattern = self.pattern.parse().expect("the menu names patterns");
        Spec::new(pattern, self.ranks, self.steps, 5).with_stall(7, 2, 300_000_000)
    }
}

/// All that a timeline may depend on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Job {
    pub workload: Workload,
    flags: Vec<(String, String)>,
}

impl Job {
    pub fn recorded(workload: Workload) -> Self {
        Self { workload, flags: Vec::new() }
    }

    pub fn draw(workload: Workload, rng: &mut Rng) -> Self {
        const SCENARIOS: [Flags; 5] = [
            &[("jitter", "share=2%"), ("seed", "1")],
            // Several passes, so that a new attempt has saved work to go on from.
            &[("jitter", "node=1,share=2%"), ("seeds", "18")],
            &[("slow-comm", "region=halo,by=20%"), ("slow-compute", "rank=3,by=50%")],
            // Reuses stretches of the as-recorded run.
            &[("delay", "rank=5,step=3,for=100ms")],
            // The order at shared network cards matters.
            &[("costs", "model")],
        ];
        const LONG_SCENARIOS: [Flags; 7] = [
            &[("jitter", "share=2%"), ("seed", "1")],
            &[PERIODIC, ("seeds", "3")],
            &[("jitter", "share=2%,pattern=coscheduled")],
            ONE_CLOCK[0],
            ONE_CLOCK[1],
            &[("delay", "rank=5,step=23,for=100ms")],
            &[("costs", "model")],
        ];
        let all: &[Flags] = if workload.is_long() { &LONG_SCENARIOS } else { &SCENARIOS };
        Self::with(workload, all[rng.usize(..all.len())])
    }

    pub fn draw_with_one_clock(workload: Workload, rng: &mut Rng) -> Self {
        Self::with(workload, ONE_CLOCK[rng.usize(..ONE_CLOCK.len())])
    }

    /// One that selects few ranks, so that the planner may simulate only what differs.
    pub fn draw_local(workload: Workload, rng: &mut Rng) -> Self {
        const SCENARIOS: [Flags; 5] = [
            &[("jitter", "rank=32..39,share=2%"), ("seed", "1")],
            &[("jitter", "rank=9,share=5%"), ("seeds", "10")],
            // Takes out the stall, so the differences are negative.
            &[("slow-compute", "rank=7,by=-90%")],
            &[("delay", "rank=5,step=3,for=100ms"), ("slow-comm", "rank=100,by=300%")],
            // May spread too far, so that the run goes on over all ranks.
            &[("slow-compute", "rank=3,70,130,by=200%")],
        ];
        Self::with(workload, SCENARIOS[rng.usize(..SCENARIOS.len())])
    }

    fn with(workload: Workload, flags: Flags) -> Self {
        let flags = flags.iter();
        Self { workload, flags: flags.map(|&(name, text)| (name.into(), text.into())).collect() }
    }

    pub fn has_flag(&self, name: &str) -> bool {
        self.flags.iter().any(|flag| flag.0 == name)
    }

    pub fn scenario(&self) -> Scenario {
        let mut scenario = Scenario::default();
        for (name, text) in &self.flags {
            scenario.add_flag(name, text).expect("the menu has valid flags");
        }
        scenario
    }
}

/// What follows `/v1/runs/RUN/`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Question(pub String);

impl Question {
    pub fn draw(workload: &Workload, rng: &mut Rng) -> Self {
        const QUESTIONS: [&str; 5] = [
            "steps",
            "why?step=2",
            "waits",
            "waits?steps=1..2&ranks=0..15",
            "export?format=csv&steps=2..3&ranks=4..7",
        ];
        const LONG_QUESTIONS: [&str; 9] = [
            "steps",
            "diagnose",
            "stalls",
            "why?step=2",
            "why?step=23",
            "waits",
            "waits?steps=9..29&ranks=0..15",
            "heat-map?by_rank=true&exact=true&columns=20&rows=8",
            "export?format=csv&steps=20..21&ranks=4..5",
        ];
        let all: &[&str] = if workload.is_long() { &LONG_QUESTIONS } else { &QUESTIONS };
        Self(all[rng.usize(..all.len())].into())
    }
}

//! Faults that a comparison of ranks with their peers does not show, or is apt to misread.

use fastrand::Rng;

use crate::fault::ONCE_A_STEP;
use crate::generate::pick;
use crate::{Case, FIRST_WIDER_SEED, Fault, Program, Scale, Shape};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Family {
    /// All ranks of a group stall in the same step.
    AllStall,
    /// They turn slow, for a stretch or for good.
    AllTurnSlow,
    /// They get slower from step to step.
    AllDrift,
    /// One rank turns slow in the last steps of a long run.
    Late,
    /// A node has more work in one region, so it must not be excluded.
    MoreWork,
    /// Its twin: a node turns slower in all regions alike.
    Throttled,
    /// Collective writes take long, throughout or for a stretch.
    FileCalls,
    /// All ranks of a group turn slow for good, within the first tenth of a long run.
    AllEarly,
    /// The same for one node.
    NodeEarly,
    /// The same for the network.
    NetworkEarly,
    /// All output servers take longer, for one write or from one on.
    Servers,
}

impl Family {
    /// From this seed on, a third of the simulated programs get one. Earlier seeds keep their faults.
    pub const FIRST_SEED: u64 = 20_000_000;
    const ALL: [Self; 7] = [
        Self::AllStall,
        Self::AllTurnSlow,
        Self::AllDrift,
        Self::Late,
        Self::MoreWork,
        Self::Throttled,
        Self::FileCalls,
    ];

    pub(crate) fn of(seed: u64) -> Option<Self> {
        let wider = &mut Rng::with_seed(seed ^ 0x7769_6465);
        if seed >= FIRST_WIDER_SEED {
            match (Shape::of(seed), wider.u32(..24)) {
                (Shape::OutputServers, 12..) => return Some(Self::Servers),
                (_, 0) => return Some(Self::AllEarly),
                (_, 1) => return Some(Self::NodeEarly),
                (_, 2) => return Some(Self::NetworkEarly),
                _ => {}
            }
        }
        let drawn = Rng::with_seed(seed ^ 0x6661_6d69).u32(..3 * Self::ALL.len() as u32);
        Self::ALL.get(drawn as usize).copied().filter(|_| seed >= Self::FIRST_SEED)
    }

    pub(crate) fn scale(self, usual: Scale) -> Scale {
        match self {
            Self::Late => Scale { ranks: 4..=12, steps: 400..=900, ..Scale::SIMULATED },
            Self::AllEarly | Self::NodeEarly | Self::NetworkEarly => {
                Scale { ranks: 4..=16, steps: 120..=300, ..Scale::SIMULATED }
            }
            _ if *usual.steps.start() < 16 => Scale::SIMULATED,
            _ => usual,
        }
    }

    /// Gives the program what the fault needs. False if it cannot have one: a farm has no steps,
    /// and a coupled job's step numbers mean two things.
    pub(crate) fn prepare(self, seed: u64, program: &mut Program) -> bool {
        let fits =
            program.shape != Shape::Farm && (self != Self::FileCalls || program.groups.len() == 1);
        if fits && self == Self::FileCalls {
            program.add_output(pick(&mut Rng::with_seed(seed), &[1, 2, 4]));
        }
        fits
    }

    pub(crate) fn draw(self, rng: &mut Rng, case: &Case) -> Fault {
        let (program, machine) = (&case.program, &case.machine);
        let group = &program.groups[rng.u32(..program.groups.len() as u32) as usize];
        let (rank, steps, all) = (pick(rng, &group.ranks), group.steps, group.ranks.clone());
        let blocks = ONCE_A_STEP.into_iter().filter(|block| program.computes_in(rank, block));
        let region = pick(rng, &blocks.collect::<Vec<_>>());
        let on_node = |other: &u32| machine.node(*other) == machine.node(rank);
        let node: Vec<_> = all.iter().copied().filter(on_node).collect();
        let node = if 4 * node.len() <= all.len() { node } else { vec![rank] };
        let step_ns = case.undisturbed.total_ns() / i64::from(steps);
        let first = rng.u32(steps / 4..=steps * 3 / 4);
        let stretch = first..if rng.bool() { steps } else { first + steps / 4 };
        let (percent, maybe_region) = (pick(rng, &[20, 30, 50, 100]), rng.bool().then_some(region));
        let pace =
            |ranks, region, steps| Fault::Pace { ranks, region, steps, percent, rising: false };
        let early = |rng: &mut Rng| rng.u32(10..=(steps / 10).max(10))..steps;
        match self {
            Self::AllEarly => pace(all, maybe_region, early(rng)),
            Self::NodeEarly => pace(node, None, early(rng)),
            Self::NetworkEarly => Fault::Network {
                extra_latency_ns: step_ns * i64::from(percent) / 400,
                bandwidth_percent: 100,
                steps: Some(early(rng)),
            },
            Self::Servers => {
                let ranks = Vec::from_iter((0..program.ranks()).filter(|rank| !all.contains(rank)));
                let writes = program.visits(ranks[0], "write");
                let first = rng.u32(writes / 4..=writes * 3 / 4);
                let visits = (first..if rng.bool() { writes } else { first + 1 }).collect();
                let extra_ns = case.undisturbed.total_ns() / i64::from(writes) * rng.i64(1..=5);
                Fault::Stall { ranks, region: "write", visits, extra_ns }
            }
            Self::AllStall => {
                let extra_ns = step_ns * rng.i64(1..=30);
                Fault::Stall { ranks: all, region, visits: vec![rng.u32(1..steps - 1)], extra_ns }
            }
            Self::AllTurnSlow => pace(all, maybe_region, stretch),
            Self::AllDrift => {
                let percent = 2 * percent;
                Fault::Pace { ranks: all, region: None, steps: 0..steps, percent, rising: true }
            }
            Self::Late => pace(vec![rank], None, steps - rng.u32(8..=16)..steps),
            Self::MoreWork => pace(node, Some(region), 0..steps),
            Self::Throttled => pace(node, None, first..steps),
            Self::FileCalls => Fault::FileSystem {
                extra_ns: step_ns * rng.i64(3..=20) / 10,
                steps: if rng.bool() { 0..steps } else { stretch },
            },
        }
    }
}

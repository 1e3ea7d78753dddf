//! Draws a program from a seed: a shape, and within it phases of compute and communication.
//!
//! Every rank that steps has one block of [`WORK`] in each step. Ranks of one group have the
//! same work to within 1%, so an undisturbed run has no slow rank.

mod phases;
mod shapes;

use std::ops::RangeInclusive;

use fastrand::Rng;

use crate::program::{Call, Communicator, Instruction, Program};

#[cfg(doc)]
use crate::fault::WORK;

/// The region in which rank 0 of some programs works alone, before the first step.
pub(crate) const START_UP: &str = "read_input";
/// The feature of two models that do not meet in their steps.
pub(crate) const APART: &str = "apart";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shape {
    /// Exchanges between neighbours, with or without collectives.
    Halo,
    /// The same with an inner loop whose iterations vary from step to step.
    Solver,
    /// Each rank needs the results of those before it, in a line or a grid.
    Pipeline,
    /// A reduction and a broadcast, written out as messages.
    Tree,
    /// A master deals tasks to whichever worker asks first.
    Farm,
    /// Halos, and ranks without steps that take the output.
    OutputServers,
    /// Two groups with steps of different lengths, which meet now and then.
    Coupled,
    /// Collectives on the rows and columns of a grid.
    Subcommunicators,
}

/// The bounds that programs are drawn within.
#[derive(Clone, Debug)]
pub struct Scale {
    pub ranks: RangeInclusive<u32>,
    pub steps: RangeInclusive<u32>,
    /// The main compute block of a step.
    pub work_ns: RangeInclusive<i64>,
}

impl Scale {
    pub const SIMULATED: Self =
        Self { ranks: 4..=96, steps: 16..=80, work_ns: 300_000..=8_000_000 };
    /// For a real MPI on one machine.
    pub const REAL: Self = Self { ranks: 4..=6, steps: 16..=30, work_ns: 8_000_000..=12_000_000 };
}

/// From this seed on, steps may begin with a halo, two models may meet only at the ends of the run, and
/// there are more families of faults. Earlier seeds keep their programs.
pub const FIRST_WIDER_SEED: u64 = 100_000_000;

/// From this seed on, some coupled jobs are ensembles.
const FIRST_ENSEMBLE_SEED: u64 = 139_000_000;

impl Shape {
    fn draw(rng: &mut Rng) -> Self {
        use Shape::*;
        pick(
            rng,
            &[Halo, Halo, Solver, Pipeline, Tree, Farm, OutputServers, Coupled, Subcommunicators],
        )
    }

    pub(crate) fn of(seed: u64) -> Self {
        Self::draw(&mut Rng::with_seed(seed))
    }
}

pub fn generate(seed: u64, scale: Scale) -> Program {
    let mut rng = Rng::with_seed(seed);
    let (shape, is_wider) = (Shape::draw(&mut rng), seed >= FIRST_WIDER_SEED);
    // Small jobs are as likely as large ones, by their order of magnitude.
    let (least, most) = (f64::from(*scale.ranks.start()), f64::from(*scale.ranks.end() + 1));
    let ranks = (least * (most / least).powf(rng.f64())) as u32;
    let program = Program {
        shape,
        features: Vec::new(),
        groups: Vec::new(),
        longest_pause_ns: 0,
        scatter: pick(&mut rng, &[0.002, 0.01, 0.01, 0.04]),
        communicators: vec![Communicator { members: (0..ranks).collect(), first_group: None }],
        code: vec![Vec::new(); ranks as usize],
    };
    let speeds = (0..ranks).map(|_| 1.0 + 0.01 * rng.f64()).collect();
    let (steps, work_ns) = (rng.u32(scale.steps), rng.i64(scale.work_ns));
    let mut writer = Writer { rng, program, speeds, steps, work_ns, next_number: 0, is_wider };
    writer.write(shape, seed >= FIRST_ENSEMBLE_SEED);
    writer.program.features.sort_unstable();
    writer.program.features.dedup();
    writer.program
}

pub(crate) fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.u32(..choices.len() as u32) as usize]
}

/// Instructions by rank, which a shape repeats in each step.
type Phase = Vec<(u32, Instruction)>;

struct Writer {
    rng: Rng,
    program: Program,
    /// By rank, the factor on all its compute.
    speeds: Vec<f64>,
    steps: u32,
    work_ns: i64,
    /// The next unused tag and request.
    next_number: u32,
    /// See [`FIRST_WIDER_SEED`].
    is_wider: bool,
}

impl Writer {
    fn members(&self, comm: usize) -> Vec<u32> {
        self.program.communicators[comm].members.clone()
    }

    fn communicator(&mut self, members: Vec<u32>, first_group: Option<usize>) -> usize {
        self.program.communicators.push(Communicator { members, first_group });
        self.program.communicators.len() - 1
    }

    /// The first of `count` numbers that no other phase has as a tag or a request.
    fn numbers(&mut self, count: u32) -> u32 {
        self.next_number += count;
        self.next_number - count
    }

    fn chance(&mut self, share: f64) -> bool {
        self.rng.f64() < share
    }

    /// Gives some of the wider programs a feature. It draws nothing for the others.
    fn may_have(&mut self, feature: &'static str) -> bool {
        let has_it = self.is_wider && self.chance(0.4);
        self.program.features.extend(has_it.then_some(feature));
        has_it
    }

    fn compute(&self, ranks: &[u32], region: &'static str, length_ns: i64) -> Phase {
        let length = |rank: u32| (length_ns as f64 * self.speeds[rank as usize]) as i64;
        ranks.iter().map(|&rank| at(rank, region, Call::Compute(length(rank)))).collect()
    }

    fn emit(&mut self, phase: &Phase) {
        for (rank, instruction) in phase {
            self.program.code[*rank as usize].push(instruction.clone());
        }
    }

    fn mark(&mut self, ranks: &[u32], step: Option<u32>) {
        self.emit(&ranks.iter().map(|&rank| at(rank, "", Call::Step(step))).collect());
    }
}

fn at(rank: u32, region: &'static str, call: Call) -> (u32, Instruction) {
    (rank, Instruction { call, region })
}

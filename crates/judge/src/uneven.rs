//! A load that travels through the ranks, and a late fault on some that never carry all of it.

use std::f64::consts::TAU;

use fastrand::Rng;

use crate::fault::ONCE_A_STEP;
use crate::generate::pick;
use crate::program::Call;
use crate::{Fault, Program, Shape};

const FIRST_SEED: u64 = 139_000_000;
/// The slowed ranks have this share of the greatest load.
const THEIR_LOAD: f64 = 0.8;
const LAST_STEPS: u32 = 10;

/// Gives a third of the programs that are large and long enough such a load, and gives the fault that suits it.
pub(crate) fn add_travelling_load(seed: u64, program: &mut Program) -> Option<Fault> {
    let rng = &mut Rng::with_seed(seed ^ 0x756e_6576);
    let (ranks, steps) = (program.ranks(), program.groups[0].steps);
    let fits = matches!(program.shape, Shape::Halo | Shape::Tree | Shape::Subcommunicators)
        && ranks >= 24
        && steps >= 3 * LAST_STEPS;
    if seed < FIRST_SEED || !fits || rng.u32(..3) > 0 {
        return None;
    }
    let (first, rounds) = (rng.u32(..ranks - ranks / 8), pick(rng, &[0.5, 1., 2.]));
    let slowed = first..first + ranks / 8;
    for (rank, code) in (0..).zip(&mut program.code) {
        let mut step = 0;
        for instruction in code {
            match &mut instruction.call {
                Call::Step(Some(next)) => step = *next,
                Call::Compute(ns) if ONCE_A_STEP.contains(&instruction.region) => {
                    let place = f64::from(rank) / f64::from(ranks)
                        + rounds * f64::from(step) / f64::from(steps);
                    let load = 0.8 + 0.2 * (TAU * place).sin();
                    *ns = (*ns as f64 * if slowed.contains(&rank) { THEIR_LOAD } else { load })
                        as i64;
                }
                _ => {}
            }
        }
    }
    program.features.push("travelling-load");
    let (ranks, steps) = (slowed.collect(), steps - LAST_STEPS..steps);
    Some(Fault::Pace { ranks, region: None, steps, percent: pick(rng, &[55, 80]), rising: false })
}

//! How large a planted fault is drawn, and what it must cost before an answer is held to it.
//!
//! A seed keeps its fault for good, since tests and documents name seeds.

use fastrand::Rng;

use crate::generate::pick;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Size {
    /// Down to 2% of a step, but beyond what the program's own scatter can do.
    Small,
    /// A quarter of a step or more, or 5% of the run.
    Large,
    /// Far beyond what a busy machine does to a real job.
    Huge,
}

/// What a fault must cost: a time, and one part in so many.
pub(crate) struct Least {
    pub ns: i64,
    /// Of a step that a stall or the network hit.
    pub step_parts: i64,
    /// Of a step of a slow rank.
    pub slow_step_parts: i64,
    /// Of the run, for a slow rank and in a farm.
    pub run_parts: i64,
}

impl Size {
    /// From this seed on, half the simulated programs get a small fault.
    pub const FIRST_SMALL_SEED: u64 = 1_000_000;

    pub fn of(seed: u64) -> Self {
        let is_small = seed >= Self::FIRST_SMALL_SEED && Rng::with_seed(seed ^ 0x7369_7a65).bool();
        if is_small { Self::Small } else { Self::Large }
    }

    pub(crate) fn least(self) -> Least {
        let large = Least { ns: 1_000_000, step_parts: 4, slow_step_parts: 20, run_parts: 20 };
        match self {
            // Ten ticks of the coarsest timer.
            Self::Small => Least { ns: 10_000, step_parts: 50, slow_step_parts: 50, run_parts: 50 },
            Self::Large => large,
            Self::Huge => Least { ns: 200_000_000, run_parts: 2, ..large },
        }
    }

    /// Ranks differ by up to 1% anyway, and their blocks by up to `scatter`.
    pub(crate) fn slow_percent(self, rng: &mut Rng, scatter: f64) -> u32 {
        match self {
            Self::Small => pick(rng, &[3, 3, 4, 6, 8]).max((150.0 * scatter) as u32),
            Self::Large => pick(rng, &[10, 15, 25, 50, 100]),
            Self::Huge => 200,
        }
    }

    /// The length of a stall that comes in so many steps.
    pub(crate) fn stall_ns(self, rng: &mut Rng, step_ns: i64, steps: usize, scatter: f64) -> i64 {
        let (least, span): (f64, f64) = match self {
            Self::Small => (0.02_f64.max(2.0 * scatter), 4.0),
            _ => (0.3, if steps == 1 { 40.0 } else { 8.0 }),
        };
        let drawn_ns = (step_ns as f64 * least * span.powf(rng.f64())) as i64;
        if self == Self::Huge { 300_000_000 } else { drawn_ns }
    }
}

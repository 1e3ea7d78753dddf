//! Synthetic traces of MPI programs, whole or in parts.
//!
//! A program is a list of phases: some compute blocks, then one exchange or collective. A schedule
//! says when each rank enters each phase, as a function of the seed alone, so any rank can be
//! written without the others. The gaps in the schedule are the program's compute times. Wherever a
//! stall or a perturbation takes the program off its schedule, all its ranks are executed with
//! those compute times, until all are late by the same amount.
//!
//! The bytes of a rank therefore depend on neither the part, the mode nor the number of threads.
//! No code here is shared with the simulator, whose predictions it serves to check.

mod calls;
mod draw;
mod emit;
mod execute;
mod jitter;
mod machine;
mod mesh;
mod pace;
mod pattern;
mod phase;
mod schedule;
mod spec;

pub use emit::{Progress, Summary, generate, generate_paced};
pub use pace::{JobClock, Pace};
pub use spec::{GenerateError, Jitter, Mode, Pattern, Perturbation, Ring, Spec, Stall};

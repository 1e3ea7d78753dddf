//! Random MPI programs whose true behaviour is known, to test answers against.
//!
//! A seed gives a [`Program`] and a [`Machine`]. [`execute`] runs the one on the other, with or
//! without a [`Fault`], and gives an event table. None of this shares code with the graph, the
//! engine or the pattern generator, so a wrong idea of MPI there is not repeated here.
//! A [`trial`] plants a fault, asks the `ripplecast` binary, and scores what it says. The
//! [`Checker`] needs no planted fault: it holds each claim of an answer to the exported rows.
//!
//! ```
//! # use ripplecast_judge::{Machine, Scale, execute, generate};
//! let program = generate(7, Scale::SIMULATED);
//! let trace = execute(&program, &Machine::draw(7), None).table.import().unwrap();
//! assert_eq!(trace.header().ranks, program.ranks());
//! ```

mod answers;
mod case;
mod changed;
mod check;
mod counts;
mod course;
mod disguise;
mod execute;
mod family;
mod fault;
mod generate;
mod json;
mod machine;
mod mixed;
mod pairs;
mod product;
mod program;
mod real;
mod remedy;
mod score;
mod size;
mod table;
pub mod trial;
mod uneven;
mod vain;

pub use answers::Answers;
pub use case::Case;
pub use changed::{
    ChangeScore, Halo, MergeScore, Style, Verdict, save_changes, score_changes, score_merge,
    summarise_changes,
};
pub use check::{Checker, Claim, FalseClaim, Rows};
pub use counts::Counts;
pub use course::{Contour, Course, Telling};
pub use disguise::Disguise;
pub use execute::{Execution, execute};
pub use family::Family;
pub use fault::Fault;
pub use generate::{FIRST_WIDER_SEED, Scale, Shape, generate};
pub use machine::Machine;
pub use mixed::{Mark, Marked, Mixed, Price};
pub use pairs::{Pair, PairScore, opposes_its_price};
pub use product::Product;
pub use program::Program;
pub use real::{Interpreter, Mpi};
pub use remedy::{Remedy, RemedyKind};
pub use score::{Outcome, Report, Truth, examine};
pub use size::Size;
pub use table::Table;

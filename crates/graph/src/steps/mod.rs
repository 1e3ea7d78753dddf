//! Finds the steps of a trace that marks none.
//!
//! A *mark* is a short run of calls that recurs on a rank. Each rank sums up its marks in a
//! [`RankPattern`], a [`Rule`] picks the number of recurrences that the ranks share, and each
//! rank's [`Labeller`] ends a step at its own mark with that number. So every rank that has steps
//! has the same number of them, and the result depends on the events alone.

mod finder;
mod groups;
mod marks;
mod rule;
#[cfg(test)]
mod tests;

pub use finder::{Finder, RankPattern};
pub(crate) use groups::{Pace, PaceMeter, StepLists, describe_groups, groups};
pub use rule::{Labeller, Rule};

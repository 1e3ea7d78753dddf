//! Answers about several traces, from each one's [`TraceSummary`]. Nothing here does I/O.
//!
//! `diff` lets two runs meet in the middle. What got slower is cut back in a replay of NEW, and what got
//! faster is cut out of a replay of OLD. Both then do the same work, so the two gains explain the change
//! of the step, and work that has slack costs nothing. It goes in three stages, between which the caller
//! asks the runs:
//!
//! 1. [`Comparison::new`] finds what differs, by rank and region.
//! 2. [`Comparison::plan`] takes the runs' routes and flights if some ranks' calls changed, and sorts it all into causes.
//! 3. [`Plan::answer`] takes the gains of the plan's [replays](Plan::replays).
//!
//! `nodes` sorts traces into [`Jobs`], and adds up one [`JobHosts`] for each. `layout` is a [`LayoutSearch`].

mod answer;
mod baseline;
mod calls;
mod chance;
mod change;
mod common_steps;
mod compare;
mod cut;
mod divided;
mod factors;
mod farm;
mod fingerprint;
mod flights;
mod hosts;
mod layout;
mod like_steps;
mod links;
mod measure;
mod nodes;
mod older;
mod overlap;
mod own_work;
mod plan;
mod renames;
mod same_job;
mod scatter;
mod stats;
mod stored;
mod summary;
mod switches;
mod thresholds;
mod uncovered;
mod verdict;
mod waiting;
mod words;

pub use answer::Source;
pub use baseline::{Sample, Slowdown};
pub use compare::Comparison;
pub use fingerprint::{CallTimes, Fingerprint, StepEnds};
pub use hosts::JobHosts;
pub use layout::{LayoutSearch, Recording};
pub use like_steps::UnlikeSteps;
pub use nodes::HostTally;
pub use plan::{Plan, Replays};
pub use same_job::Jobs;
pub use stored::Unreadable;
pub use summary::TraceSummary;
pub use switches::{Cabling, SlowerParts};

/// Places in every pair of values.
pub const OLD: usize = 0;
pub const NEW: usize = 1;
const SIDES: [usize; 2] = [OLD, NEW];

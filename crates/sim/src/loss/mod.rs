//! The loss table: all work that took longer than one of two references.
//!
//! A *cell* is one rank's time of one kind, in one region and step. It is compared with the median of
//! the rank's *peers* in that step: a rank has a [`Level`] above them, and [`Delay`]s above that level.
//! The median is compared with its own *usual* value, and what lies above that is a [`Slowdown`].
//! The table says what was measured and nothing about causes. No entry is dropped for lack of room.
//!
//! It is a function of the plan and of the work before noise, so runs that change only the noise or
//! the network share the recording's, and that of slower calls [follows](Maker::of_what_if) from it.
//! A [`Maker`] reads the work in passes, whose parts any
//! server can do and whose outcomes are integer sums that merge in any grouping. [`Cuts`] take entries
//! back to their references in a replay, for `--mend` and for the prices of findings.

mod cell_cache;
mod cells;
mod census;
mod citing;
mod cohorts;
mod column;
mod counting;
mod cuts;
mod delays;
mod deriving;
mod differences;
mod duties;
mod entries;
mod fringes;
mod growing;
mod layout;
mod levels;
mod loads;
mod making;
mod mend;
mod outliers;
mod outline;
mod outside;
mod packing;
mod passes;
mod peers;
mod quickest;
mod rank_sums;
mod references;
mod rises;
mod runners;
mod screen;
mod select;
mod select_nth;
mod sinks;
mod sketch;
mod sorted_ratios;
mod spells;
mod stats;
mod table;
pub mod thresholds;
mod totals;
mod trims;
mod unstepped;
mod usual;

pub use cell_cache::{CellCache, CellsKey, CohortCells, Elsewhere, ReadAhead};
pub use citing::Cited;
pub use column::{Amount, Column, TimeKind};
pub use cuts::Cuts;
pub use deriving::Changes;
pub use duties::{Comparer, Duties};
pub use entries::{Bound, Delay, InSteps, Level, Pace, Slowdown};
pub use growing::GrowingJob;
pub use layout::{Band, BandKey, Cohort, Homes, Part};
pub use loads::Load;
pub use making::Maker;
pub use packing::PackedCells;
pub use passes::{CellStore, Pass, Reading, Sought};
pub use peers::PeerGroup;
pub use quickest::{Surplus, chance_ratio};
pub(crate) use select::{Mend, Mended, Scope};
pub use select::{Selected, Stage};
pub use stats::{quiet_scatter, stand_out, usual_level};
pub use table::{LossTable, StepReference};

/// Goes up whenever the same work would give another table, or the table gets another layout.
pub const TABLE_VERSION: u32 = 8;

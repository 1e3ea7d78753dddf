//! Builds a trace's dependency graph: clock repair, matching, anchoring, tiles and cuts.
//!
//! The build is three kinds of task, each a pure function of the trace:
//!
//! 1. [`survey`] reads a group of ranks through all time, and the merged surveys fix a [`Recipe`].
//! 2. [`slice`] reads the group again and cuts it into one slice for each window of time. On
//!    the way it finds the [`Partners`] that the fit of costs still lacks.
//! 3. A [`Stretch`] takes all groups' slices of a window and makes that window's tiles.
//!
//! [`build`] orders them over any [`Workers`]. Who runs a task, how often, and how windows are
//! dealt into stretches never changes a byte of the result.

mod census;
mod clock;
mod defects;
mod driver;
mod error;
mod fit;
mod forward;
mod habits;
mod health;
mod killed;
mod memory;
mod plan;
mod read;
mod recipe;
mod remnant;
mod shards;
mod slice;
mod steps;
mod stretch;
mod survey;
mod table;
mod trim;
mod window;
mod windows;

pub use clock::to_job_clock;
pub use driver::{Accepted, Built, Input, Tuning, Workers, build};
pub use error::BuildError;
pub use forward::Progress;
pub use health::{Finding, Report};
pub use memory::build_snapshot_with_steps;
pub use memory::{Effort, MemoryGraph, MemoryJob, build_as, build_as_old, build_snapshot};
pub use memory::{build_in_memory, build_in_memory_with, build_with_effort, build_with_steps};
pub use read::Chunks;
pub use recipe::{BUILD_BYTES, Groups, Recipe, Reuse};
pub use slice::{BLOCK_WINDOWS, join_blocks, slice};
pub use steps::{Glance, RankSteps, StepLabels};
pub use stretch::{Making, Seam, Stretch, StretchReport, StretchSpec, WindowTiles};
pub use survey::{CheckpointId, Partners, Survey, SurveySpec, survey};

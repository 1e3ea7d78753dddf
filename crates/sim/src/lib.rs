//! Scenarios, noise, and the conservative parallel engine that replays a graph.
//!
//! A [`Scenario`] and a graph's plan make a [`Model`]. Each [`Partition`] simulates some shards
//! under it and trades [`Frame`]s with the others; the caller moves frames and tiles, since nothing
//! here has a socket, a file or a clock. Their [`Tally`]s join into a run's [`Outline`], and a
//! [`Replayer`] brings back any window in detail.

mod detail;
mod digest;
mod engine;
mod local;
mod model;
mod noise;
mod outline;
mod replay;
mod scenario;
mod totals;

pub use detail::{Arrival, ShardDetail, WindowDetail};
pub use digest::Digest;
pub use engine::{
    Checkpoint, Frame, Output, Partition, Poll, Priced, Protocol, ShardCheckpoint, SimError, Task,
    Traffic, partition, split_shards,
};
pub use local::{LocalRun, MemoryGraph, run_task};
pub use model::{MAX_LANES, Model};
pub use outline::{LongestWait, Outline, PhaseOutline, Tally, WaitKind, Waits, WindowOutline};
pub use replay::{Replayer, Source, Walk, Walked};
pub use scenario::{
    Clause, Costs, Scenario, ScenarioError, Shorten, Sweep, Variant, duration_ns, percent,
};
pub use totals::{RankTotals, RegionTotals, Totals};

/// Goes up whenever the same trace and scenario would give another timeline.
pub const MODEL_VERSION: u32 = 2;

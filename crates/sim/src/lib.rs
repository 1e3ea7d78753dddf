//! Scenarios, noise, and the conservative parallel engine that replays a graph.
//!
//! A [`Scenario`] and a graph's plan make a [`Model`]. Each [`Partition`] simulates some shards
//! under it and trades [`Frame`]s with the others; the caller moves frames and tiles, since nothing
//! here has a socket, a file or a clock. Their [`Tally`]s join into a run's [`Outline`], and a
//! [`Replayer`] brings back any window in detail.

mod amend;
mod balance;
mod calibration;
mod calls;
mod detail;
mod digest;
mod divided;
mod effects;
mod engine;
pub mod exchange;
mod leeway;
mod link_change;
mod local;
pub mod loss;
mod mending;
mod model;
mod node_links;
mod noise;
mod outline;
mod passes;
mod priced;
mod replay;
mod rerun;
pub mod reshape;
mod rewrite;
mod scenario;
mod slabs;
mod span;
pub mod stop;
mod tolerance;
mod totals;
mod unsure_waits;
mod vector;
mod what_if;
mod work;

pub use amend::WaitBatch;
pub use balance::MAX_BALANCED;
pub use calibration::Calibration;
pub use calls::{CallSink, Calls, Cause, RecordedCalls};
pub use detail::{DETAIL_BYTES_PER_EVENT, ShardDetail, WindowDetail};
pub use digest::Digest;
pub use engine::{
    Alone, Baseline, Checkpoint, Frame, Keeps, KeptSlab, Mark, Means, Noted, OPEN_WINDOWS, Output,
    Partition, Passage, PassageRow, Passages, Poll, Protocol, Pruning, RARITY, Read, Scratch,
    Shape, Shift, SimError, Slab, Task, Timetable, Traffic, Unpacker, Unreached, Workspace,
    difference, partition, split_shards, timetables, trial,
};
pub use leeway::Leeway;
pub use local::{LocalRun, MemoryGraph, Workspaces, run_alone, run_task};
pub use mending::Unmended;
pub use model::{MAX_VARIANTS, Model};
pub use outline::{LongestWait, Outline, PhaseOutline, Tally, Waits, WindowOutline};
pub use priced::Priced;
pub use replay::{Replayer, Source, Walk, Walked};
pub use rerun::{Probe, Rerun, Wait};
pub use ripplecast_tile::{Arrival, WaitKind};
pub use scenario::{
    Clause, ClauseKind, Costs, MAX_CLAUSES, NoiseClock, Origins, Scenario, ScenarioError, Shorten,
    Sweep, Variants, duration_ns, percent,
};
pub use tolerance::LatencySearch;
pub use totals::{RankTotals, RegionTotals, Totals, TotalsPlan};
pub use unsure_waits::UnsureWaits;
pub use vector::InstructionSet;
pub use work::{ReadTiles, WorkSource, lanes_where};

/// Goes up whenever the same trace and scenario would give another timeline.
pub const MODEL_VERSION: u32 = 8;
pub use slabs::{SlabChain, SlabStart, SlabTrial, TriedSlab};
pub use what_if::{SegmentGain, Trials};

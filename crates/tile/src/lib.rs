//! A trace's dependency graph as data: its plan and its tiles.
//!
//! The graph is cut into shards of ranks and windows of recorded time, and a [`Tile`] is one shard
//! in one window. Nothing in a window depends on a later one. The build writes these types and
//! the engine reads them; neither knows the other.

mod check;
mod codec;
pub mod column;
mod evidence;
mod loggps;
mod plan;
mod tile;

pub use codec::TileError;
pub use column::Durations;
pub use evidence::{Evidence, Parameter};
pub use loggps::{LogGps, Network};
pub use plan::{
    GraphPlan, NodeInfo, Phase, RegionId, RegionInfo, Shard, ShardId, StepGroup, Window, WindowId,
};
pub use tile::{Action, Group, Inlet, Link, LinkKind, Outlet, Seen, Span, Tile, Track, TrackStart};

//! A trace's dependency graph as data: its plan and its tiles.
//!
//! The graph is cut into shards of ranks and windows of recorded time, and a [`Tile`] is one shard
//! in one window. Nothing in a window depends on a later one. The build hands a window's tiles to
//! [`encode_window`], which schedules and contracts them. A stored tile is then a [`Program`], which
//! is all that most runs read, followed by its recorded [`Inputs`] and the [`Detail`] that
//! brings back single events.

mod check;
mod codec;
mod collective;
pub mod column;
mod contract;
mod detail;
pub mod edges;
mod ends;
mod inputs;
mod loggps;
pub mod packed;
mod packer;
mod pauses;
mod piece_index;
mod plan;
pub mod program;
mod range;
pub mod remap;
mod schedule;
mod shapes;
mod slots;
mod template;
mod tile;
mod times;
mod tracks;
mod transfers;
mod wiring;

pub use codec::{Decoder, Part, TileError, compress_lightly, decompress_lightly};
pub use collective::{Algorithm, Algorithms, Rounds};
pub use column::Durations;
pub use detail::{Detail, Lengths, Structure};
pub use ends::ends_part;
pub use inputs::Inputs;
pub use loggps::{LogGps, Network};
pub use pauses::Pauses;
pub use piece_index::{Divisions, PieceIndex};
pub use plan::{
    Blocks, GraphPlan, Listened, NodeInfo, OddSteps, Phase, RegionId, RegionInfo, Reshaping, Shard,
    ShardId, StepGroup, Window, WindowId,
};
pub use program::Program;
pub use range::{End, Rival};
pub use ripplecast_trace::evidence::{Evidence, Parameter};
pub use slots::Filled;
pub use template::{TileTemplate, TileTimes, WindowTemplate, encode_window};
pub use tile::{
    Action, Arrival, Completion, Edit, Group, Inlet, Label, Link, LinkKind, Outlet, Recorded, Seen,
    Span, Tile, Track, WaitKind, WorkKind,
};
pub use transfers::{
    Attendance, LinkCosts, OwnCost, SLOWEST_LATENCY_NS, SLOWEST_PER_BYTE_FS, Scatter, SlowNode,
    Transfers,
};
pub use wiring::Wiring;

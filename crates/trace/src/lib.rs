//! Events of an MPI trace, and the chunks that carry them.
//!
//! Every source of traces writes through a [`RankWriter`] into a [`ChunkSink`]. A rank's chunks
//! hold everything that is known about it, so the chunks of a killed job are usable on their own.

mod builder;
mod choice;
mod chunk;
mod codec;
mod cpu;
mod devices;
mod event;
pub mod evidence;
pub mod file_waits;
mod function;
pub mod host;
mod ids;
pub mod inside;
mod measures;
mod mpi;
mod open;
mod paths;
mod report;
mod requests;
pub mod setup;
mod share;
mod sink;
mod step_length;
mod topology;
pub mod words;
mod writer;

pub use builder::{RankBuilder, TraceBuilder};
pub use choice::StepChoice;
pub use chunk::{Chunk, ChunkBody, ChunkHash, ClockSample, Notes, RankDeclaration, RankHasher};
pub use codec::times as golomb;
pub use codec::{DecodeError, MAX_CHUNK_BYTES, MAX_CHUNK_EVENTS, MAX_TIME, outline_bytes};
pub use cpu::{prefetch, with_newer_instructions};
pub use devices::{DeviceTie, DeviceWork};
pub use event::{Collective, Event, OffCpu, Op, Part, PartKind, Shape, Unmodelled};
pub use function::Function;
pub use ids::{CommId, MAX_RANKS, Nanos, NodeId, RankId, RegionKey, ServerId, Step};
pub use measures::{Measure, Work};
pub use mpi::{MpiCall, Quirk};
pub use paths::{CallPath, CallSite};
pub use report::{Counter, Doing, Entered, Need, RankReport, Stride};
pub use requests::RequestNumbers;
pub use share::{BadPart, TracePart};
pub use sink::{ChunkSink, MemoryTrace, SinkError, TraceHeader};
pub use step_length::StepLength;
pub use topology::{Crossing, Fabric, Levels, SlowPart, TimedPath, Topology};
pub use writer::{RankWriter, Reserved, WriteError};

//! Traces in and timelines out, with one reader or writer per format.
//!
//! Every reader streams into a [`ripplecast_trace::ChunkSink`], and the same files and options
//! always give the same chunks, so an import can be split over clients or run again.

mod calls;
pub mod export;
mod import;
mod otf2;
mod paraver;
mod side;
mod table;

pub use import::{Clocks, ImportError, ImportOptions, Imported, Progress, import};
pub use table::after_gap;

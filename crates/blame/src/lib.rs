//! Why a run was slow: its waits, their chains, and where they began.
//!
//! A [`Summary`] answers from what a run stored. A [`Run`] reads the run's loss table, and prices what
//! that holds by replaying a few windows.
//! Nothing here does I/O. An answer depends on the run alone, never on what has been cached.

mod absence;
mod account;
mod advice;
mod bounds;
mod call_paths;
mod clock_doubt;
mod denial;
mod diagnose;
mod evidence;
pub mod flights;
mod for_diff;
mod groups;
mod heat;
mod incident;
mod inside;
mod listening;
mod losses;
mod members;
mod mend_tables;
mod mended;
mod openings;
mod path;
mod ranges;
mod read_ahead;
mod retime;
mod rhythm;
mod run;
mod sheets;
mod slabs;
mod slow;
mod stalls;
mod stats;
mod steps;
mod summary;
mod switches;
mod talk;
mod tasks;
mod timelines;
mod view;
mod waits;
mod why;

pub use absence::Chunks;
pub use account::Account;
pub use advice::{Proposal, Proposals, SteadyLoads};
pub use inside::{Recording, StartUp};
pub use mend_tables::IfLacking;
pub use mended::{Mend, Replay};
pub use retime::{Retimed, Retimer, Timed};
pub use ripplecast_sim::DETAIL_BYTES_PER_EVENT;
use ripplecast_sim::SimError;
pub use ripplecast_wire as answer;
pub use ripplecast_wire::Removal;
pub use run::{Cache, Run, Tables, path_bytes};
pub use stalls::StallPlace;
pub use summary::Summary;
pub use tasks::{Cluster, Outcome, PART_EVENTS, Pending, Task};
pub use waits::Stored;

#[derive(Clone, Debug, thiserror::Error)]
pub enum BlameError {
    /// The question does not fit the trace.
    #[error("{0}")]
    Invalid(String),
    #[error(transparent)]
    Sim(#[from] SimError),
    #[error("the answer needs the run to be simulated again")]
    NeedsDetail,
    #[error("nobody waits for this answer any more")]
    Abandoned,
}

pub type Result<T> = std::result::Result<T, BlameError>;

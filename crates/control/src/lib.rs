//! The control plane: Raft, the catalogue, membership and the job queue.
//!
//! Up to five servers, on different machines, vote on the Raft log. Every server keeps a copy of
//! the [`Catalogue`] that the log produces. Network, disk and clock are parameters, so the code
//! here runs unchanged in a seeded simulation.

mod catalogue;
mod control;
mod discovery;
mod follow;
mod identity;
mod jobs;
mod leader;
mod life;
mod losses;
mod raft;
mod records;
mod replica;
mod scrub;
mod storage;
mod strays;
mod transfer;
mod twins;

pub use catalogue::*;
pub use control::{Control, Ended, Founding, Settings};
pub use identity::Identity;
pub use jobs::Attempt;

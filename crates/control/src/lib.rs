//! The control plane: Raft, the catalogue, membership and the job queue.
//!
//! Up to five servers, on different machines, vote on the Raft log. Every server keeps a copy of
//! the [`Catalogue`] that the log produces. Network, disk and clock are parameters, so the code
//! here runs unchanged in a seeded simulation.
//!
//! A cluster id has one history. `founding` makes ids, on an operator's word. `identity` says what a
//! folder is, `gate` who may connect, and `startup` when a voter that has restarted may vote again.

mod catalogue;
mod clock;
mod control;
mod discovery;
mod follow;
mod founding;
mod gate;
mod identity;
mod jobs;
mod later_release;
mod leader;
mod life;
mod losses;
mod node;
mod pins;
mod raft;
mod reads;
mod records;
mod replica;
mod scrub;
mod snapshot_counts;
mod startup;
mod storage;
mod touch;
mod transfer;

pub use catalogue::*;
pub use clock::{Clock, Time};
pub use control::{Control, Ended, Settings};
pub use founding::{Founded, Plan, Salter};
pub use identity::{ClusterId, FolderOrigin, Identity};
pub use jobs::Attempt;
pub use later_release::LaterRelease;
pub use losses::LostChunks;
pub use raft::WitnessFile;
pub use reads::Haste;
pub use startup::NO_MAJORITY_CURE;

/// For tests: what a server keeps in its folder, beyond what it also sends.
#[inline]
pub fn add_stored_shapes(shapes: &mut ripplecast_net::Shapes) {
    shapes.add::<Change>("an entry of the log");
    shapes.add::<raft::Edit>("a record of the log");
    shapes.add::<catalogue::Additions>("the end of a catalogue");
    shapes.add::<catalogue::AdditionsV7>("the end of a catalogue, from protocol 7 on");
    shapes.add::<catalogue::AdditionsV8>("the end of a catalogue, from protocol 8 on");
    shapes.add::<Identity>("a folder's identity");
}

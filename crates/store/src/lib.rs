//! Replicated chunks and blobs in pack files, their repair, and a local cache.
//!
//! What a [`Store`] has acknowledged is fsynced on two machines, and soon on three. Every read is
//! checked against a hash. The disk and the network are parameters, so the same code runs in a
//! seeded simulation.
//!
//! | Subject | Modules |
//! |---|---|
//! | Placement: a *group* is 16 ranks or a 64th of an owner's blobs, and has three *holders* | `record`, `layout`, `copysets` |
//! | Saving, and one value for each key | `write`, `claims`, `vote`, `ballots`, `witness`, `authority`, `lapse`, `adoption`, `tenant` |
//! | Repeats on full disks | `repeat`, `spare` |
//! | Proving that something was never acknowledged | `inventory` |
//! | Listing a long job within the server's memory | `pieces` |
//! | Seals, which fix every byte of a trace by one hash | `seal`, `manifest`, `sealed` |
//! | Repair, the count of missing copies, the scrub and freeing | `census`, `repair`, `health`, `stock`, `prefix_stock`, `presence`, `sweep` |
//! | Files | `pack`, `cache`, [`disk`] |
//!
//! # The fault model
//!
//! Any number of servers may crash, pause or be cut off. Between two complete counts, one machine's
//! disks may be lost, damaged or put back to an old copy. A server cannot tell that of its own disk, so
//! after a restart it is *in doubt* until a count that every member took part in.
//!
//! # On disk
//!
//! Each owner has append-only packs of about 64 MiB, or a fortieth of a small disk, named
//! `trace-NUMBER-N.pack` or `run-NUMBER-N.pack`. The last ten digits of N are the owner's random tag.
//! Writes that arrive during an fsync share the next one, and add one frame: `RPAK`, a format version,
//! the directory's length and a CRC-32C, then the directory, then the bytes. A pack is rewritten once
//! a third of it is no longer held, or a fiftieth if the disk is short of room.
//!
//! # Tests
//!
//! ```sh
//! RIPPLECAST_SEEDS=10000 cargo test -p ripplecast-store simulation
//! RIPPLECAST_SEED=17 RIPPLECAST_SEEDS=1 cargo test -p ripplecast-store simulation
//! ```
//!
//! Clients upload, race, seal and read through crashes between any two disk operations, torn writes,
//! one-way cuts, full disks, joins, drains and one destroyed machine. After every fault, a checker
//! searches the raw disks, as a power loss would leave them, for all that was acknowledged.

mod adoption;
mod arrived;
mod authority;
pub mod backup;
mod ballots;
mod blob;
mod cache;
mod census;
mod claims;
mod copysets;
pub mod disk;
mod error;
mod failing;
mod health;
mod inventory;
mod keep;
mod lapse;
mod layout;
mod listing;
mod lost_packs;
mod manifest;
mod names;
mod pack;
mod pieces;
mod prefix;
mod prefix_stock;
mod presence;
mod pull;
mod reach;
mod read;
mod record;
mod repair;
mod repeat;
mod seal;
mod seal_batch;
mod sealed;
mod sizes;
mod spare;
mod spread;
mod stock;
mod store;
mod sweep;
mod tenant;
mod vote;
mod warrant;
mod witness;
mod write;

pub use adoption::SharedPast;
pub use arrived::Arrived;
pub use ballots::Arrival;
pub use cache::{Cache, CacheKey};
pub use copysets::{Block, Copyset, Era};
pub use error::StoreError;
pub use health::Health;
pub use inventory::FoundChunk;
pub use lapse::{Lapse, Note};
pub use layout::{Attendance, COPIES, Member, Membership, Moment, Relabelling, Standing};
pub use names::{BlobRef, ChunkInfo, Owner, RankManifest, Seal};
pub use pieces::Reserved;
pub use prefix::Anchor;
pub use record::GROUP_RANKS;
pub use seal::Sealing;
pub use sealed::SealedTrace;
pub use stock::{Bucket, BucketSums, Seals, Stock};
pub use store::{Settings, Store, Usage};
pub use sweep::Pin;
pub use tenant::Tenant;
pub use warrant::Warrant;
pub use write::{Admission, Upload};

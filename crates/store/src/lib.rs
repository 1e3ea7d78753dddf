//! Replicated chunks and blobs in pack files, their repair, and a local cache.
//!
//! What a [`Store`] has acknowledged is fsynced on two machines, and soon on three. Every read is
//! checked against a hash. The disk and the network are parameters, so the same code runs in a
//! seeded simulation.

mod authority;
mod blob;
mod cache;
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
mod manifest;
mod names;
mod pack;
mod pull;
mod reach;
mod read;
mod record;
mod repair;
mod seal;
mod sealed;
mod spread;
mod store;
mod sweep;
mod vote;
mod witness;
mod write;

pub use cache::{Cache, CacheKey};
pub use copysets::{Copyset, Era};
pub use error::StoreError;
pub use health::{Health, Stock};
pub use lapse::{Lapse, Note};
pub use layout::{COPIES, Member, Membership, Moment, Relabelling, Standing};
pub use names::{BlobRef, ChunkInfo, Owner, RankManifest, Seal};
pub use record::GROUP_RANKS;
pub use seal::Sealing;
pub use sealed::SealedTrace;
pub use store::{Settings, Store, Usage};
pub use sweep::Pin;
pub use write::{Admission, Upload};

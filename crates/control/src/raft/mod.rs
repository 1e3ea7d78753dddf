//! Openraft, with our log, state machine and network under it.
//!
//! Raft runs only on servers that have been asked to vote, and after a restart only once
//! [`crate::startup`] allows.

#[cfg(test)]
mod conformance;
mod elections;
mod fence;
mod in_place;
mod lineage;
mod log;
mod machine;
mod network;
mod ousting;
mod recovery;
mod vacancy;
mod witness;

use std::fmt;

use bytes::Bytes;
use ripplecast_common::ApiError;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

pub(crate) use self::fence::above as fence_above;
pub(crate) use self::lineage::History;
pub(crate) use self::log::{Edit, FILE as LOG_FILE, Log, Room, STALL, Stall, Standing};
pub(crate) use self::machine::logged_catalogue;
pub(crate) use self::network::register;
pub(crate) use self::ousting::{Echo, tell_when_crowded};
pub(crate) use self::recovery::{found, run, stand_first};
pub use self::witness::WitnessFile;
use crate::Outcome;
use crate::identity::Contact;

/// For this long after hearing its leader, a voter votes for no other. It also bounds the round
/// trip between voters.
const LEASE_MS: u64 = 1000;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Proposal,
        R = Result<Outcome, ApiError>,
        NodeId = ServerId,
        Node = Contact,
);

pub(crate) type Raft = openraft::Raft<Types, machine::Machine>;
pub(crate) type LogId = openraft::alias::LogIdOf<Types>;
pub(crate) type Vote = openraft::alias::VoteOf<Types>;
type Entry = openraft::alias::EntryOf<Types>;
type Membership = openraft::alias::StoredMembershipOf<Types>;
type SnapshotMeta = openraft::alias::SnapshotMetaOf<Types>;
type Snapshot = openraft::alias::SnapshotOf<Types, Bytes>;

/// An entry of the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    /// The same for each retry of a command, so that it is applied once.
    pub id: u64,
    /// An encoded [`crate::Change`].
    pub change: Bytes,
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "proposal {:x}", self.id)
    }
}

fn config(snapshot_every: u64) -> openraft::Config {
    openraft::Config {
        heartbeat_interval: 100,
        election_timeout_min: LEASE_MS / 2,
        election_timeout_max: LEASE_MS,
        install_snapshot_timeout: 40_000,
        // A follower takes one message for each sync, so a slow disk must get all that has gathered.
        max_payload_entries: 8192,
        snapshot_policy: openraft::SnapshotPolicy::LogsSinceLast(snapshot_every),
        max_in_snapshot_log_to_keep: snapshot_every / 4,
        backoff: Some("5ms 10ms ...200ms".into()),
        // A leader that can speak but not hear falls silent, so that the others can elect.
        quorum_loss_probe_interval: Some(2 * LEASE_MS),
        // A voter may return with less than it had. The floor and the fence make that safe: see
        // journal/one-cluster-id.md.
        allow_log_reversion: Some(true),
        // See `elections`.
        enable_elect: false,
        enable_leader_restore: Some(false),
        ..openraft::Config::default()
    }
}

//! Who a server is, and where it last knew its cluster to be.
//!
//! The id is made with the disk and dies with it, so a wiped server is a stranger to Raft.

use std::io;

use ripplecast_store::disk::Disk;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};

use crate::Profile;
use crate::raft::{LOG_FILE, Log};
use crate::records::{self, RecordFile};

/// Ids stay exact as JSON numbers.
const ID_BITS: u32 = 48;

/// How to reach a server, and how to recognise its successor after its disk was wiped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contact {
    pub id: ServerId,
    pub address: String,
    /// A hash of its machine and its data folder.
    pub place: u32,
}

impl Profile {
    pub(crate) fn contact(&self) -> Contact {
        let place = crc32c::crc32c(&records::encode(&(&self.machine, &self.home)));
        Contact { id: self.id, address: self.address.clone(), place }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub id: ServerId,
    /// The id of the server that founded its cluster. None until it has found or founded one.
    pub(crate) cluster: Option<ServerId>,
    pub(crate) voters: Vec<Contact>,
}

impl Identity {
    pub const FILE: &str = "identity";

    /// Reads the disk's identity. A disk without one gets one from `random`, saved once it has a
    /// cluster.
    pub fn load(disk: &dyn Disk, random: u64) -> io::Result<Self> {
        match records::read(disk, Self::FILE)?.unwrap_or_default().records.first() {
            Some(record) => records::decode(record),
            None => {
                let id = ServerId(random >> (64 - ID_BITS));
                Ok(Self { id, cluster: None, voters: Vec::new() })
            }
        }
    }

    pub fn has_cluster(&self) -> bool {
        self.cluster.is_some()
    }

    /// Whether a Raft log lies on the disk.
    pub fn has_log(disk: &dyn Disk) -> io::Result<bool> {
        Ok(disk.list()?.iter().any(|name| name == LOG_FILE))
    }

    /// Makes a lost identity again from the log, if that has one voter and it is known to be this
    /// server: because it never has peers, or by its place.
    pub fn recover(disk: &dyn Disk, profile: &Profile, is_alone: bool) -> io::Result<Option<Self>> {
        let voter = Log::open(disk)?.only_voter();
        let own = voter.filter(|voter| is_alone || voter.place == profile.contact().place);
        let Some(own) = own else { return Ok(None) };
        let identity = Self { id: own.id, cluster: Some(own.id), voters: vec![own] };
        identity.save(disk).map(|()| Some(identity))
    }

    pub(crate) fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        RecordFile::replace(disk, Self::FILE, &records::encode(self)).map(drop)
    }
}

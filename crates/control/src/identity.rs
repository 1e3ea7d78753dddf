//! Who a server is, which cluster it belongs to, and whether its folder is still the one that it was.
//!
//! The id is made with the disk and dies with it, so a wiped server is a stranger to Raft. The file
//! holds its own [birth](Disk::birth) and is written anew at each start, so that it does not match
//! after it was copied, not even over a later one.

use std::{fmt, io};

use futures::executor::block_on;
use ripplecast_store::disk::Disk;
use ripplecast_trace::ServerId;
use serde::{Deserialize, Serialize};
use tokio::task::unconstrained;

use crate::Profile;
use crate::raft::{Log, logged_catalogue};
use crate::records::{self, RecordFile};

/// Ids stay exact as JSON numbers.
const ID_BITS: u32 = 48;

/// Drawn when a cluster is founded or recovered. One of an earlier release has its first server's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterId(pub u128);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

/// How to reach a server, and how to recognise its successor after its disk was wiped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Contact {
    pub id: ServerId,
    pub address: String,
    /// A hash of its machine and its name.
    pub place: u32,
}

impl Profile {
    pub(crate) fn contact(&self) -> Contact {
        let place = crc32c::crc32c(&records::encode(&(&self.machine, &self.home)));
        Contact { id: self.id, address: self.address.clone(), place }
    }
}

/// What a data folder is to the server that has started on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FolderOrigin {
    /// It belongs to no cluster.
    Empty,
    /// It is the server's own, though the whole device may have been rolled back.
    Own,
    /// It is a copy, and *suspect* until it has caught up.
    Copied,
    /// It was another name's. It takes no part as that server.
    Renamed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub id: ServerId,
    pub(crate) cluster: Option<ClusterId>,
    /// The name that the id is bound to.
    pub(crate) name: String,
    /// As the server last knew them.
    pub(crate) voters: Vec<Contact>,
    pub(crate) is_copy: bool,
}

/// What releases up to 0.4.0 wrote. Later ones write an empty one, and then the identity.
#[derive(Default, Serialize, Deserialize)]
struct Unnamed {
    id: ServerId,
    founder: Option<ServerId>,
    voters: Vec<Contact>,
}

/// Where the catalogue on this disk has a server. A log that cannot be replayed is dealt with later.
fn logged_home(disk: &dyn Disk, id: ServerId) -> io::Result<Option<String>> {
    let logged = block_on(unconstrained(logged_catalogue(&Log::open(disk)?))).unwrap_or_default();
    Ok(logged.members.get(&id).map(|member| member.home.clone()))
}

impl Identity {
    pub const FILE: &str = "identity";

    /// Reads the disk's identity. A new id comes from `random`, and is saved once it has a cluster.
    ///
    /// `home` is the folder's host and path, which is all that releases up to 0.4.0 knew it by. With
    /// none, such a folder may be anywhere.
    pub fn load(disk: &dyn Disk, name: &str, home: Option<&str>, random: u64) -> io::Result<Self> {
        let empty = Self::empty(name, random);
        let records = records::read(disk, Self::FILE)?.unwrap_or_default().records;
        let Some(record) = records.first() else { return Ok(empty) };
        let mut identity = match postcard::take_from_bytes(record).map_err(io::Error::other)? {
            (Unnamed { id, founder, voters }, []) => {
                let cluster = founder.map(|founder| ClusterId(founder.0.into()));
                let own = Self { id, cluster, voters, ..empty.clone() };
                let was = if home.is_some() { logged_home(disk, id)? } else { None };
                match was.filter(|was| was != name && Some(&**was) != home) {
                    // Nothing in it tells a move from a copy, whose original may go on.
                    Some(name) => Self { name, is_copy: true, ..own },
                    None => own,
                }
            }
            (_, rest) => {
                let (identity, birth): (Self, u64) = records::decode(rest)?;
                Self { is_copy: identity.is_copy || birth != disk.birth(Self::FILE)?, ..identity }
            }
        };
        // Raft has no way back for a voter that has lost its whole log.
        let votes = identity.voters.iter().any(|voter| voter.id == identity.id);
        if votes && identity.voters.len() > 1 && Log::open(disk)?.is_empty() {
            (identity.id, identity.is_copy) = (empty.id, false);
        }
        Ok(identity)
    }

    pub(crate) fn empty(name: &str, random: u64) -> Self {
        let id = ServerId(random >> (64 - ID_BITS));
        Self { id, cluster: None, name: name.to_owned(), voters: Vec::new(), is_copy: false }
    }

    pub fn has_cluster(&self) -> bool {
        self.cluster.is_some()
    }

    pub(crate) fn folder_origin(&self, name: &str) -> FolderOrigin {
        match self {
            Self { cluster: None, .. } => FolderOrigin::Empty,
            _ if self.name != name => FolderOrigin::Renamed,
            Self { is_copy: true, .. } => FolderOrigin::Copied,
            _ => FolderOrigin::Own,
        }
    }

    /// Makes the lost identity of a server without peers again, if its log has one voter.
    pub fn of_only_voter(disk: &dyn Disk, name: &str) -> io::Result<Option<Self>> {
        Ok(Log::open(disk)?.only_voter().map(|own| Self {
            id: own.id,
            cluster: Some(ClusterId(own.id.0.into())),
            name: name.to_owned(),
            voters: vec![own],
            is_copy: true,
        }))
    }

    pub(crate) fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        let record =
            |draft: &str| Ok(records::encode(&(Unnamed::default(), self, disk.birth(draft)?)));
        RecordFile::replace_with(disk, Self::FILE, record).map(drop)
    }
}

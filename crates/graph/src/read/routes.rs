//! What a half is for, where it goes, and how many went there before it.

use ripplecast_trace::{Collective, Part, PartKind};
use serde::{Deserialize, Serialize};

use super::keys::{ALL_MEMBERS, Line};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Role {
    /// Cancelled, or without a partner in the trace. It depends on nothing.
    Void,
    Send,
    SyncSend,
    /// It waits for its receive only if a detach closes it.
    BufferedSend,
    Recv,
    Probe,
    Collective(Collective),
    /// A peer that a sparse all-to-all receives from. It has that collective's key.
    From,
    /// The same for one that it sends to.
    To,
}

/// In place of a root, marks an all-to-all that waits only for its [`Role::From`] and [`Role::To`].
pub(crate) const SPARSE: u32 = u32::MAX - 1;

impl Role {
    pub fn sends(self) -> bool {
        matches!(self, Self::Send | Self::SyncSend | Self::BufferedSend)
    }

    #[inline]
    pub fn is_of_collective(self) -> bool {
        matches!(self, Self::Collective(_) | Self::From | Self::To)
    }

    /// Whether a member's share of such a collective is what it gives, and not what it gets.
    #[inline]
    pub fn collects_shares(self) -> bool {
        use Collective::{Allgather, Alltoall, Gather};
        matches!(self, Self::Collective(Gather | Allgather | Alltoall))
    }

    /// Whether a half with this tag and size has a share of nothing.
    #[inline]
    pub fn is_empty(self, tag: i32, bytes: u64) -> bool {
        let Self::Collective(kind) = self else { return false };
        Part { tag, bytes, ..Part::new(PartKind::Collective(kind)) }.is_empty()
    }

    /// What the channels of such halves have in common, whatever their ranks.
    #[inline]
    pub fn line(self, tag: i32, comm: u64) -> Line {
        Line::new(comm, (!self.is_of_collective()).then_some(tag))
    }

    /// Where the channel of such a half of `rank` comes from and goes to.
    #[inline]
    pub fn ends(self, rank: u32, peer: u32) -> [u32; 2] {
        match self {
            _ if self.is_of_collective() => ALL_MEMBERS,
            _ if self.sends() => [rank, peer],
            _ => [peer, rank],
        }
    }
}

/// What halves have in common from loop to loop.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Route {
    pub role: Role,
    pub peer: u32,
    pub tag: i32,
    pub comm: u64,
    pub bytes: u64,
    pub channel: u64,
    pub has_request: bool,
    pub(super) counter: u32,
    /// For a matched probe or its receive, the rank's number for the message.
    pub(super) message: Option<u64>,
    /// Whether each half simply takes the next place on the channel.
    pub(super) takes_turn: bool,
}

pub(super) const VOID: Route = Route {
    role: Role::Void,
    peer: 0,
    tag: 0,
    comm: 0,
    bytes: 0,
    channel: 0,
    has_request: false,
    counter: 0,
    message: None,
    takes_turn: false,
};

/// The route of a receive with no peer, until its batch is numbered. Route 0 is for other void ones.
pub(super) const NAMELESS: u32 = 1;

/// How many halves the rank has posted on one side of one channel.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Counter {
    pub role: Role,
    pub peer: u32,
    pub tag: i32,
    pub comm: u64,
    pub channel: u64,
    pub posted: u32,
    /// Whether a probe saw a message that has not been received since.
    pub probed: bool,
    /// How many receives were freed, whether or not they count as posted.
    pub freed: u32,
    /// How many requests never end.
    pub unended: u32,
    pub(super) limit: u32,
}

impl Counter {
    /// How many of its halves have partners.
    pub fn partnered(&self) -> u32 {
        self.posted.min(self.limit)
    }
}

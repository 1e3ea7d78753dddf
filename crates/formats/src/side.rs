//! The orders in which messages and collectives match.

use ripplecast_trace::{CommId, Part, PartKind, RankId};

/// One rank's side of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Side {
    /// With the peer and the tag.
    Sends(RankId, i32, CommId),
    Receives(RankId, i32, CommId),
    Collectives(CommId),
}

impl Side {
    /// A matched probe and its receive both have one, though they take one place between them.
    pub fn of(part: &Part) -> Option<Self> {
        let Part { kind, peer, tag, comm, .. } = *part;
        match kind {
            PartKind::Collective(_) | PartKind::SparseAlltoall => Some(Self::Collectives(comm)),
            _ if peer == RankId::NONE => None,
            PartKind::Recv | PartKind::Matched | PartKind::MatchedProbe | PartKind::MatchedRecv => {
                Some(Self::Receives(peer, tag, comm))
            }
            _ => kind.sends().then_some(Self::Sends(peer, tag, comm)),
        }
    }
}

//! What MPI libraries were measured to do where MPI leaves them the choice.
//!
//! The figures are those of Open MPI 4.1 and MPICH 4.0 with their default settings.

use ripplecast_trace::{Collective, TraceHeader};
use serde::{Deserialize, Serialize};

use super::{Call, Moment, Reach};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Library {
    #[default]
    Unknown,
    OpenMpi,
    Mpich,
}

/// Over this, MPICH reduces by a reduce-scatter, in which every member needs every other.
const MPICH_SHORT_REDUCE_BYTES: u64 = 2048;
/// Open MPI's `MPI_Ireduce` does so with an element for each member.
const ELEMENT_BYTES: u64 = 8;

impl Library {
    /// The recorder names it.
    pub fn of(header: &TraceHeader) -> Self {
        let names = [("under Open MPI", Self::OpenMpi), ("under MPICH", Self::Mpich)];
        names.iter().find(|(name, _)| header.source.contains(name)).map_or(Self::Unknown, |it| it.1)
    }

    pub fn is_known(self) -> bool {
        self != Self::Unknown
    }

    /// The largest send within a node that ends while its receiver is outside MPI.
    pub fn on_node_eager_bytes(self) -> Option<u64> {
        match self {
            Self::Unknown => None,
            Self::OpenMpi => Some(256),
            Self::Mpich => Some(8240),
        }
    }

    /// Whether a member whose share is nothing takes part like any other.
    pub fn ignores_empty_shares(self, kind: Collective, has_request: bool) -> bool {
        match kind {
            Collective::Allgather | Collective::Allreduce => self.is_known(),
            Collective::Gather | Collective::Scatter => self == Self::OpenMpi && has_request,
            Collective::Alltoall => self == Self::OpenMpi && !has_request,
            _ => false,
        }
    }

    /// Who waits for whose `moment`, beyond what the flow of data demands. For moves, this is what
    /// holds if the library moves nothing by itself.
    pub fn reach(self, call: Call, moment: Moment, is_large: bool) -> Option<Reach> {
        use Collective::*;
        let Call { kind, has_request, members, bytes } = call;
        let has_rounds = members > 2;
        let is_among_all = match (kind, self) {
            (Reduce, Self::Mpich) => bytes > MPICH_SHORT_REDUCE_BYTES,
            (Reduce, Self::OpenMpi) => {
                has_request && has_rounds && bytes >= ELEMENT_BYTES * u64::from(members)
            }
            (Scan, Self::Mpich) => true,
            _ if moment == Moment::Post => false,
            (Barrier | Allreduce, _) | (Allgather, Self::Mpich) => has_rounds || is_large,
            (Allgather | Alltoall, _) => is_large,
            _ => false,
        };
        match kind {
            _ if is_among_all => Some(Reach::All),
            Bcast | Scatter if is_large => Some(Reach::Receivers),
            Gather | Reduce if is_large => Some(Reach::Root),
            _ => None,
        }
    }
}

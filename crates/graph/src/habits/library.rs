//! What MPI libraries were measured to do where MPI leaves them the choice.
//!
//! The figures are those of Open MPI 4.1 and MPICH 4.0 with their default settings. They are left
//! out where the recorder has noted another [`setup`].

use std::ops::RangeInclusive;

use ripplecast_trace::setup::{self, MPICH_SHORT_REDUCE_BYTES};
use ripplecast_trace::{Collective, TraceHeader};
use serde::{Deserialize, Serialize};

use super::{Call, LargeBcast, Moment, Reach, SURELY_EAGER_BYTES, TELLING_NS};
use crate::Survey;
use crate::read::Role;
use crate::survey::Sample;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Family {
    #[default]
    Unknown,
    OpenMpi,
    Mpich,
}

/// What moves data while a rank's line shows it outside MPI.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Mover {
    #[default]
    None,
    ProgressThread,
    /// A thread of the program's whose polls or waits are not on the line. It is not known when it made them.
    OwnThread,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Library {
    family: Family,
    mover: Mover,
    lacks_shared_memory: bool,
    has_own_reduces: bool,
    pub(super) has_races: bool,
    /// Whether the trace is the generator's, whose calls wait for just what MPI demands.
    is_exact: bool,
}

/// Open MPI's `MPI_Ireduce` is a reduce-scatter if it has an element for each member.
const ELEMENT_BYTES: u64 = 8;
/// Up to this, a send of Open MPI's on a node needs its receiver to be in MPI, but not its receive.
const OPEN_MPI_FRAGMENT_BYTES: u64 = 4040;
const MPICH_EAGER_BYTES: u64 = 8240;
/// From so many members and bytes on, MPICH scatters a broadcast.
const MPICH_SCATTERING: (u32, u64) = (8, 12_288);
const MPICH_HALVING_BYTES: u64 = 524_288;
const OPEN_MPI_HALVING_MEMBERS: RangeInclusive<u32> = 4..=8;

impl Library {
    /// The recorder names it.
    pub fn of(header: &TraceHeader) -> Self {
        let names = [("under Open MPI", Family::OpenMpi), ("under MPICH", Family::Mpich)];
        let named = names.iter().find(|(name, _)| header.source.contains(name));
        let is_exact = header.source.starts_with("generated: ");
        Self { family: named.map_or(Family::Unknown, |it| it.1), is_exact, ..Self::default() }
    }

    /// With what the ranks noted about it.
    pub fn as_set_up(self, survey: &Survey) -> Self {
        let [has_thread, lacks_shared_memory, has_own_reduces] =
            [setup::PROGRESS_THREAD, setup::NO_SHARED_MEMORY, setup::OWN_REDUCES]
                .map(|name| survey.counters.contains_key(name));
        let has_races = survey.counters.contains_key(setup::OVERLAPPING_CALLS);
        let has_own_thread = [setup::DROPPED_POLLS, setup::BACKGROUND_CALLS]
            .iter()
            .any(|&name| survey.counters.contains_key(name));
        let mover = match (has_thread, has_own_thread) {
            (true, _) => Mover::ProgressThread,
            (false, true) => Mover::OwnThread,
            (false, false) => Mover::None,
        };
        Self { mover, lacks_shared_memory, has_own_reduces, has_races, ..self }
    }

    pub fn is_known(self) -> bool {
        self.family != Family::Unknown
    }

    /// Whether it is known to move nothing while its rank is outside MPI.
    pub fn needs_calls(self) -> bool {
        self.is_known() && self.mover == Mover::None
    }

    pub fn is_exact(self) -> bool {
        self.is_exact
    }

    /// Whether nothing says that it moves data while its rank is outside MPI.
    pub fn may_need_calls(self) -> bool {
        !self.is_exact && self.mover != Mover::ProgressThread
    }

    /// Whether it is known to send so much without waiting for the receiver.
    pub fn sends_at_once(self, off_node: bool, bytes: u64) -> bool {
        !off_node && self.family == Family::Mpich && bytes <= MPICH_EAGER_BYTES
    }

    /// Whether it is not known if a send of this size waits for its receive.
    pub fn doubts_handshake(self, off_node: bool, bytes: u64, seems_eager: bool) -> bool {
        match self.family {
            _ if self.is_exact => false,
            Family::Mpich if !off_node => false,
            Family::OpenMpi if !off_node && !self.lacks_shared_memory => {
                bytes <= OPEN_MPI_FRAGMENT_BYTES
            }
            _ => seems_eager,
        }
    }

    /// Whether the root of such a call sends to, or hears from, each member directly.
    pub fn goes_directly(self, call: Call) -> bool {
        let has_shares = matches!(call.kind, Collective::Gather | Collective::Scatter);
        self.family == Family::OpenMpi && !call.spans_nodes && call.has_request && has_shares
    }

    /// Whether each member of such a scan hears only from the one before.
    pub fn scans_in_a_chain(self, call: Call) -> bool {
        self.family == Family::OpenMpi && !call.spans_nodes
    }

    /// The largest send within a node that does not wait for its receive.
    ///
    /// A wait for the receiver to be in MPI comes to the same, if it always arrives there from its
    /// own work. It does not if the receiver may be held up in the call before.
    pub fn on_node_eager_bytes(self, samples: &[Sample], rank_node: &[u32]) -> Option<u64> {
        let is_taken_sooner = |it: &Sample| {
            let node = |rank: u32| rank_node.get(rank as usize);
            let receives = match it.role {
                Role::Recv => node(it.peer) == node(it.rank),
                Role::Collective(Collective::Bcast | Collective::Scatter) => it.peer != it.rank,
                Role::Collective(Collective::Gather | Collective::Reduce) => it.peer == it.rank,
                _ => false,
            };
            receives
                && (SURELY_EAGER_BYTES + 1..=OPEN_MPI_FRAGMENT_BYTES).contains(&it.bytes)
                && it.moved_ns < it.left_wait_ns.saturating_add(TELLING_NS)
        };
        match self.family {
            Family::Unknown => None,
            Family::OpenMpi if self.lacks_shared_memory => None,
            Family::OpenMpi if samples.iter().any(is_taken_sooner) => Some(OPEN_MPI_FRAGMENT_BYTES),
            Family::OpenMpi => Some(SURELY_EAGER_BYTES),
            Family::Mpich => Some(MPICH_EAGER_BYTES),
        }
    }

    /// Whether a member whose share is nothing takes part like any other.
    pub fn ignores_empty_shares(self, kind: Collective, has_request: bool) -> bool {
        match kind {
            Collective::Allgather | Collective::Allreduce => self.is_known(),
            Collective::Bcast => self.family == Family::Mpich && has_request,
            Collective::Gather | Collective::Scatter => {
                self.family == Family::OpenMpi && has_request
            }
            Collective::Alltoall => self.family == Family::OpenMpi && !has_request,
            _ => false,
        }
    }

    /// Whether it runs such a call on a [binomial tree](super::Tree).
    pub fn has_tree(self, Call { kind, members, bytes, .. }: Call, moment: Moment) -> bool {
        match (self.family, kind) {
            (Family::Mpich, Collective::Bcast) => true,
            (Family::Mpich, Collective::Reduce) => bytes <= MPICH_SHORT_REDUCE_BYTES,
            (Family::OpenMpi, Collective::Allreduce) => {
                moment == Moment::Move && members == 2 && bytes <= OPEN_MPI_FRAGMENT_BYTES
            }
            _ => false,
        }
    }

    /// If it runs a reduce-scatter of so many bytes in all by [halving](super::Halving), the most that it
    /// sends without waiting for the receiver.
    pub fn halves(self, Call { has_request, members, .. }: Call, all_bytes: u64) -> Option<u64> {
        match self.family {
            Family::Mpich => (all_bytes < MPICH_HALVING_BYTES).then_some(MPICH_EAGER_BYTES),
            Family::OpenMpi if !has_request && OPEN_MPI_HALVING_MEMBERS.contains(&members) => {
                Some(SURELY_EAGER_BYTES)
            }
            _ => None,
        }
    }

    /// Below which sum of shares it runs an `MPI_Allgatherv` as a gather to rank 0 and a broadcast.
    pub fn funnels_below(self, Call { kind, has_request, members, .. }: Call) -> u64 {
        let mean_bytes = match (self.family, kind, has_request, members) {
            (Family::OpenMpi, Collective::Allgather, false, 3..8) => 256,
            (Family::OpenMpi, Collective::Allgather, false, 8..16) => 1024,
            (Family::OpenMpi, Collective::Allgather, false, 16) => 128,
            _ => 0,
        };
        mean_bytes * u64::from(members)
    }

    pub fn large_bcast(self, call: Call) -> Option<LargeBcast> {
        let Call { kind, has_request, members, bytes, .. } = call;
        let is_known = self.family == Family::Mpich && kind == Collective::Bcast;
        if !is_known || bytes <= MPICH_EAGER_BYTES {
            None
        } else if members < MPICH_SCATTERING.0 || bytes < MPICH_SCATTERING.1 {
            Some(if has_request { LargeBcast::AtOnce } else { LargeBcast::InTurn })
        } else {
            // At just that size, the blocking call has a tree of another kind.
            (has_request || bytes > MPICH_SCATTERING.1).then_some(LargeBcast::Scattered)
        }
    }

    /// Whether such a call has rounds with partners 1, 2, 4 and so on places away, and eager messages.
    /// Its post sends the first, so only even distances are left for later.
    pub fn doubles_distances(self, Call { kind, members, bytes, .. }: Call) -> bool {
        let is_mpich = self.family == Family::Mpich;
        members.is_multiple_of(2)
            && match kind {
                Collective::Barrier => self.is_known(),
                Collective::Allreduce => {
                    is_mpich && members.is_power_of_two() && bytes <= MPICH_SHORT_REDUCE_BYTES
                }
                Collective::Allgather => {
                    is_mpich && bytes <= MPICH_EAGER_BYTES / u64::from(members)
                }
                _ => false,
            }
    }

    /// Who waits for whose `moment`, beyond what the flow of data demands. For moves, this is what
    /// holds if the library moves nothing by itself.
    pub fn reach(self, call: Call, moment: Moment, is_large: bool) -> Option<Reach> {
        use Collective::*;
        let Call { kind, has_request, members, bytes, .. } = call;
        let has_rounds = members > 2;
        let is_among_all = match (kind, self.family) {
            (Reduce, Family::Mpich) => bytes > MPICH_SHORT_REDUCE_BYTES && !self.has_own_reduces,
            (Reduce, Family::OpenMpi) => {
                has_request && has_rounds && bytes >= ELEMENT_BYTES * u64::from(members)
            }
            (Scan, Family::Mpich) => true,
            _ if moment == Moment::Post => false,
            (Barrier | Allreduce, _) | (Allgather, Family::Mpich) => has_rounds || is_large,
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

//! The LogGPS cost of an edge, in integers. The build and both cost modes price edges here.
//!
//! A cost is summed in femtoseconds and rounded once, so it is never off by more than half a
//! nanosecond however many rounds it has.

use ripplecast_trace::Collective;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Group, Link, LinkKind};

/// No edge costs more than this (about 20 hours), so that sums of costs cannot overflow.
const MAX_COST_NS: i128 = 1 << 46;
const FS_PER_NS: i128 = 1_000_000;
const MAX_COST_FS: i128 = MAX_COST_NS * FS_PER_NS;

fn nearest_ns(fs: i128) -> i64 {
    (fs + FS_PER_NS / 2).div_euclid(FS_PER_NS) as i64
}

/// The parameters of one kind of path between two ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogGps {
    /// L: time on the wire.
    pub latency_ns: i64,
    /// o: processor time to send or receive one message.
    pub overhead_ns: i64,
    /// g: the least time between two messages at a network card.
    pub gap_ns: i64,
    /// G: time for each byte after the first, in femtoseconds.
    pub per_byte_fs: i64,
    /// S: the largest message that is sent without waiting for its receive.
    pub eager_bytes: u64,
    /// Whether the trace shows larger ones to set out as soon as both sides are posted.
    pub skips_handshake: bool,
    /// What a call with several large messages usually takes over their cost, for each byte of them
    /// all. It is 0 unless the trace shows them to compete.
    pub crowding_fs: i64,
}

impl LogGps {
    pub fn transfer_ns(&self, bytes: u64) -> i64 {
        nearest_ns(self.transfer_fs(bytes))
    }

    fn transfer_fs(&self, bytes: u64) -> i128 {
        (i128::from(bytes.saturating_sub(1)) * i128::from(self.per_byte_fs)).min(MAX_COST_FS)
    }

    /// From the last entry that matters until a member leaves, by the usual algorithm for the size.
    fn collective_fs(&self, group: Group, bytes: u64) -> i128 {
        let members = i128::from(group.members.max(1));
        let rounds = i128::from(group.members.max(1).next_power_of_two().ilog2());
        let hop = i128::from(2 * self.overhead_ns + self.latency_ns) * FS_PER_NS;
        let transfer = self.transfer_fs(bytes);
        let tree = rounds * (hop + transfer);
        match group.kind {
            // Dissemination, binomial trees and recursive doubling.
            Collective::Barrier | Collective::Scan | Collective::Sync => tree,
            // Large ones scatter and then gather, which moves the data twice in all.
            Collective::Allreduce | Collective::Bcast | Collective::Reduce => {
                tree.min(2 * rounds * hop + 2 * transfer * (members - 1) / members)
            }
            // Binomial trees whose messages double.
            Collective::Gather | Collective::Scatter | Collective::Allgather => {
                rounds * hop + (members - 1) * transfer
            }
            // Bruck's algorithm or pairwise exchange.
            Collective::Alltoall => {
                (rounds * (hop + members / 2 * transfer)).min((members - 1) * (hop + transfer))
            }
        }
    }

    /// How often the wire is crossed between the cause of a point-to-point edge and its effect.
    ///
    /// In a rendezvous the request goes there, the answer comes back once the receive is posted,
    /// and then the data sets out. The sender is done when it has left.
    pub fn crossings(&self, kind: LinkKind, bytes: u64) -> i64 {
        match kind {
            _ if self.skips_handshake => 1,
            LinkKind::Message if bytes > self.eager_bytes => 3,
            LinkKind::Pull => 2,
            _ => 1,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Network {
    pub on_node: LogGps,
    pub off_node: LogGps,
}

impl Network {
    pub fn path(&self, off_node: bool) -> &LogGps {
        if off_node { &self.off_node } else { &self.on_node }
    }

    /// The model's time from the start of an edge's cause until the waiting call can finish.
    pub fn cost_ns(&self, link: &Link) -> i64 {
        nearest_ns(self.cost_fs(link))
    }

    /// That and the time that the edge was queued, which model costs find out for themselves.
    pub fn anchored_ns(&self, link: &Link) -> i64 {
        nearest_ns(self.anchored_fs(link))
    }

    /// What an anchored edge costs more on this network than on the `recorded` one.
    pub fn change_ns(&self, recorded: &Self, link: &Link) -> i64 {
        nearest_ns(self.anchored_fs(link) - recorded.anchored_fs(link))
    }

    fn anchored_fs(&self, link: &Link) -> i128 {
        (self.cost_fs(link) + self.off_node.transfer_fs(link.queued_bytes)).min(MAX_COST_FS)
    }

    /// Whether MPI's rules demand, on this network, an edge that was built for the `recorded` one.
    pub fn demands(&self, recorded: &Self, link: &Link) -> bool {
        let is_large = |network: &Self| link.bytes > network.path(link.off_node).eager_bytes;
        match link.kind {
            // A small one is of a synchronous send.
            LinkKind::Rendezvous | LinkKind::Pull => is_large(self) || !is_large(recorded),
            LinkKind::Buffers | LinkKind::Progress | LinkKind::Relay(_) => false,
            _ => true,
        }
    }

    fn cost_fs(&self, link: &Link) -> i128 {
        let fs = match link.kind {
            LinkKind::Collective(group) => self.collective_fs(group, link),
            kind => {
                let path = self.path(link.off_node);
                let bytes = if kind == LinkKind::Probe { 0 } else { link.bytes };
                let fixed_ns = path.overhead_ns + path.crossings(kind, bytes) * path.latency_ns;
                i128::from(fixed_ns) * FS_PER_NS + path.transfer_fs(bytes)
            }
        };
        fs.min(MAX_COST_FS)
    }

    /// Only the rounds between nodes cross the network; those within a node are cheaper.
    fn collective_fs(&self, group: Group, link: &Link) -> i128 {
        let per_node = group.members.div_ceil(group.nodes.max(1));
        let node_bytes = match group.kind {
            Collective::Alltoall => {
                return self.path(link.off_node).collective_fs(group, link.bytes);
            }
            Collective::Gather | Collective::Scatter | Collective::Allgather => {
                link.bytes.saturating_mul(per_node.into())
            }
            _ => link.bytes,
        };
        self.on_node.collective_fs(Group { members: per_node, ..group }, link.bytes)
            + self.off_node.collective_fs(Group { members: group.nodes, ..group }, node_bytes)
    }
}

//! The LogGPS cost of an edge, in integers. The build and the engine both price edges here.

use ripplecast_trace::Collective;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Group, Link, LinkKind};

/// No edge costs more than this (about 20 hours), so that sums of costs cannot overflow.
const MAX_COST_NS: i128 = 1 << 46;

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
}

impl LogGps {
    pub fn transfer_ns(&self, bytes: u64) -> i64 {
        let ns = i128::from(bytes.saturating_sub(1)) * i128::from(self.per_byte_fs) / 1_000_000;
        ns.min(MAX_COST_NS) as i64
    }

    /// From the start of a send until its last byte is at the receiver.
    pub fn message_ns(&self, bytes: u64) -> i64 {
        self.overhead_ns + self.latency_ns + self.transfer_ns(bytes)
    }

    /// From the last entry that matters until a member leaves, by the usual algorithm for the size.
    pub fn collective_ns(&self, group: Group, bytes: u64) -> i64 {
        let members = i128::from(group.members.max(1));
        let rounds = i128::from(group.members.max(1).next_power_of_two().ilog2());
        let hop = i128::from(2 * self.overhead_ns + self.latency_ns);
        let transfer = i128::from(self.transfer_ns(bytes));
        let tree = rounds * (hop + transfer);
        let ns = match group.kind {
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
        };
        ns.min(MAX_COST_NS) as i64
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

    /// Only the rounds between nodes cross the network; those within a node are cheaper.
    fn collective_ns(&self, group: Group, link: &Link) -> i64 {
        let per_node = group.members.div_ceil(group.nodes.max(1));
        let node_bytes = match group.kind {
            Collective::Alltoall => {
                return self.path(link.off_node).collective_ns(group, link.bytes);
            }
            Collective::Gather | Collective::Scatter | Collective::Allgather => {
                link.bytes.saturating_mul(per_node.into())
            }
            _ => link.bytes,
        };
        self.on_node.collective_ns(Group { members: per_node, ..group }, link.bytes)
            + self.off_node.collective_ns(Group { members: group.nodes, ..group }, node_bytes)
    }

    /// The model's time from the start of an edge's cause until the waiting call can finish.
    pub fn cost_ns(&self, link: &Link) -> i64 {
        let path = self.path(link.off_node);
        match link.kind {
            LinkKind::Collective(group) => self.collective_ns(group, link),
            // The request goes there and the answer comes back before the data sets out.
            LinkKind::Message if link.bytes > path.eager_bytes => {
                2 * path.latency_ns + path.message_ns(link.bytes)
            }
            LinkKind::Pull => path.latency_ns + path.message_ns(link.bytes),
            LinkKind::Probe => path.message_ns(0),
            LinkKind::Message
            | LinkKind::Rendezvous
            | LinkKind::Synchronous
            | LinkKind::Buffers
            | LinkKind::Progress
            | LinkKind::Relay(_) => path.message_ns(link.bytes),
        }
    }
}

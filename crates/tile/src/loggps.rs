//! The LogGPS cost of an edge, in integers. The build and both cost modes price edges here.
//!
//! A cost is summed in femtoseconds and rounded once, so it is never off by more than half a
//! nanosecond however many rounds it has.

use ripplecast_trace::Collective;
use ripplecast_trace::evidence::Parameter;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Algorithm, Algorithms, Group, Link, LinkKind, Rounds};

/// No edge costs more than this (about 20 hours), so that sums of costs cannot overflow.
const MAX_COST_NS: i128 = 1 << 46;
const FS_PER_NS: i128 = 1_000_000;
const MAX_COST_FS: i128 = MAX_COST_NS * FS_PER_NS;

fn nearest_ns(fs: i128) -> i64 {
    // A wide division takes many times as long.
    match i64::try_from(fs + FS_PER_NS / 2) {
        Ok(fs) => fs.div_euclid(FS_PER_NS as i64),
        Err(_) => (fs + FS_PER_NS / 2).div_euclid(FS_PER_NS) as i64,
    }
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
    pub fn value_of(&self, parameter: Parameter) -> u64 {
        match parameter {
            Parameter::Latency => self.latency_ns as u64,
            Parameter::Overhead => self.overhead_ns as u64,
            Parameter::PerByte => self.per_byte_fs as u64,
            Parameter::EagerLimit => self.eager_bytes,
            Parameter::Crowding => self.crowding_fs as u64,
            Parameter::Rounds => 0,
        }
    }

    pub fn transfer_ns(&self, bytes: u64) -> i64 {
        nearest_ns(self.transfer_fs(bytes))
    }

    fn transfer_fs(&self, bytes: u64) -> i128 {
        (i128::from(bytes.saturating_sub(1)) * i128::from(self.per_byte_fs)).min(MAX_COST_FS)
    }

    pub(crate) fn rounds_fs(&self, Rounds { count, bytes }: Rounds) -> i128 {
        let hop_fs = i128::from(2 * self.overhead_ns + self.latency_ns) * FS_PER_NS;
        let bytes_fs = (bytes as i128).saturating_mul(self.per_byte_fs.into());
        i128::from(count) * hop_fs + bytes_fs.min(MAX_COST_FS)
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
    /// Of barrier, broadcast, reduce, allreduce, gather, scatter, allgather, alltoall, scan and others.
    #[schema(value_type = Vec<Algorithm>)]
    pub algorithms: Algorithms,
}

impl Network {
    #[inline]
    pub fn path(&self, off_node: bool) -> &LogGps {
        if off_node { &self.off_node } else { &self.on_node }
    }

    /// The model's time from the start of an edge's cause until the waiting call can finish.
    pub fn cost_ns(&self, link: &Link) -> i64 {
        nearest_ns(self.cost_fs(self, link))
    }

    /// That with what a slow node adds, and the time that the edge was queued. Model costs have neither.
    pub fn anchored_ns(&self, link: &Link) -> i64 {
        nearest_ns(link.own.applied_to(self).anchored_fs(self, link))
    }

    /// What an anchored edge costs more on this network than on the `recorded` one. A library does
    /// not know its network's speed, so collectives keep their algorithms.
    pub fn change_ns(&self, recorded: &Self, link: &Link) -> i64 {
        nearest_ns(self.anchored_fs(recorded, link) - recorded.anchored_fs(recorded, link))
    }

    /// Whether an edge would cost more than any may, so that its price is not the true one.
    pub fn is_past_limit(&self, recorded: &Self, link: &Link) -> bool {
        self.anchored_fs(recorded, link).max(self.cost_fs(self, link)) >= MAX_COST_FS
    }

    pub fn rounds_ns(&self, rounds: [Rounds; 2]) -> i64 {
        nearest_ns(self.rounds_fs(rounds))
    }

    fn rounds_fs(&self, [on_node, off_node]: [Rounds; 2]) -> i128 {
        (self.on_node.rounds_fs(on_node) + self.off_node.rounds_fs(off_node)).min(MAX_COST_FS)
    }

    fn anchored_fs(&self, tuned_for: &Self, link: &Link) -> i128 {
        (self.cost_fs(tuned_for, link) + self.off_node.transfer_fs(link.queued_bytes))
            .min(MAX_COST_FS)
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

    fn cost_fs(&self, tuned_for: &Self, link: &Link) -> i128 {
        let fs = match link.kind {
            LinkKind::File => 0,
            // Two members swap plain messages, as do the peers of a sparse all-to-all.
            LinkKind::Collective(Group { kind: Collective::Alltoall, members: 2, .. }) => {
                self.cost_fs(tuned_for, &Link { kind: LinkKind::Message, ..*link })
            }
            LinkKind::Collective(group) => {
                let algorithm = self.algorithms[group.kind as usize];
                self.rounds_fs(tuned_for.rounds(algorithm, group, link.bytes))
            }
            kind => {
                let path = self.path(link.off_node);
                let bytes = if kind == LinkKind::Probe { 0 } else { link.bytes };
                let fixed_ns = path.overhead_ns + path.crossings(kind, bytes) * path.latency_ns;
                i128::from(fixed_ns) * FS_PER_NS + path.transfer_fs(bytes)
            }
        };
        fs.min(MAX_COST_FS)
    }
}

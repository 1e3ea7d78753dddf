//! The algorithms by which a library may run a collective, as messages on its longest path.

use ripplecast_trace::Collective;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Group, LogGps, Network};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Algorithm {
    /// A tree within each node, and one between the nodes.
    #[default]
    ByNode,
    /// A tree over all members, every round of which crosses the network somewhere.
    Flat,
    /// One round, with a message for each other member.
    Direct,
    /// From each member to the next, as in a ring.
    Chain,
}

impl Algorithm {
    /// Those that libraries use for a kind of collective, the most usual first.
    pub fn candidates(kind: Collective) -> &'static [Self] {
        use Collective::*;
        match kind {
            Barrier | Sync => &[Self::ByNode, Self::Flat],
            Allreduce | Scan => &[Self::ByNode, Self::Flat, Self::Chain],
            Bcast | Reduce | Gather | Scatter => &[Self::ByNode, Self::Flat, Self::Direct],
            Allgather | Alltoall => &[Self::ByNode, Self::Flat, Self::Direct, Self::Chain],
        }
    }
}

/// For each kind of [`Collective`], in the order of their declaration.
pub type Algorithms = [Algorithm; Collective::Sync as usize + 1];

/// The messages that follow one another on one kind of path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rounds {
    pub count: u32,
    /// Of them all, without the first byte of each member's share.
    pub bytes: u128,
}

impl Network {
    /// From the last entry that matters until a member leaves: on a node, and between nodes.
    /// `bytes` is one member's share.
    pub fn rounds(&self, algorithm: Algorithm, group: Group, bytes: u64) -> [Rounds; 2] {
        let (Group { kind, members, nodes }, none) = (group, Rounds::default());
        let others = members.saturating_sub(1);
        let of_all = u128::from(others) * u128::from(bytes.saturating_sub(1));
        match (algorithm, kind) {
            _ if nodes <= 1 => [tree(&self.on_node, kind, members, bytes), none],
            (Algorithm::Flat, Collective::Alltoall) => {
                [none, tree(&self.off_node, Collective::Allgather, members, bytes)]
            }
            (Algorithm::Flat, _) | (Algorithm::ByNode, Collective::Alltoall) => {
                [none, tree(&self.off_node, kind, members, bytes)]
            }
            (Algorithm::Direct, _) => [none, Rounds { count: 1, bytes: of_all }],
            // Around the ring twice, with a member's part of the data each time.
            (Algorithm::Chain, Collective::Allreduce) => {
                [none, Rounds { count: 2 * others, bytes: 2 * of_all / u128::from(members) }]
            }
            (Algorithm::Chain, _) => [none, Rounds { count: others, bytes: of_all }],
            (Algorithm::ByNode, _) => {
                let per_node = members.div_ceil(nodes);
                let gathers = [Collective::Gather, Collective::Scatter, Collective::Allgather];
                let shares = if gathers.contains(&kind) { per_node } else { 1 };
                [
                    tree(&self.on_node, kind, per_node, bytes),
                    tree(&self.off_node, kind, nodes, bytes.saturating_mul(shares.into())),
                ]
            }
        }
    }
}

/// The usual algorithm for the size, among members that are all joined by `path`.
fn tree(path: &LogGps, kind: Collective, members: u32, bytes: u64) -> Rounds {
    let (count, others) = (members.max(1).next_power_of_two().ilog2(), members.saturating_sub(1));
    let times = |factor: u32| u128::from(factor) * u128::from(bytes.saturating_sub(1));
    let faster = |a: Rounds, b: Rounds| if path.rounds_fs(b) < path.rounds_fs(a) { b } else { a };
    let whole = Rounds { count, bytes: times(count) };
    match kind {
        // Dissemination, binomial trees and recursive doubling.
        Collective::Barrier | Collective::Scan | Collective::Sync => whole,
        // Large ones scatter and then gather, which moves the data twice in all.
        Collective::Allreduce | Collective::Bcast | Collective::Reduce => {
            let bytes = 2 * times(others) / u128::from(others + 1);
            faster(whole, Rounds { count: 2 * count, bytes })
        }
        // Binomial trees whose messages double.
        Collective::Gather | Collective::Scatter | Collective::Allgather => {
            Rounds { count, bytes: times(others) }
        }
        // Bruck's algorithm or pairwise exchange.
        Collective::Alltoall => faster(
            Rounds { count, bytes: whole.bytes * u128::from(members / 2) },
            Rounds { count: others, bytes: times(others) },
        ),
    }
}

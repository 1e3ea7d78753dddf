//! What went wrong in a recording, and says nothing of how its components scale.

use itertools::Itertools;
use ripplecast_trace::Nanos;

use super::ranks::Ranks;
use crate::summary::Kind;

/// Nodes are slow if each of their ranks computes so many times as long as any other rank.
const SLOW: f64 = 1.1;
const NAMED_HOSTS: usize = 4;

/// Up to half of a component's ranks, on whole nodes.
#[derive(Clone, Debug)]
pub(super) struct SlowNodes {
    pub hosts: String,
    /// Ascending.
    pub ranks: Vec<u32>,
    /// Their busiest rank's compute over that of the others.
    pub ratio: f64,
}

impl SlowNodes {
    pub fn among(ranks: &Ranks, members: &[u32]) -> Option<Self> {
        let by_node =
            members.iter().copied().into_group_map_by(|&rank| ranks.summary.node_of(rank));
        let nodes = by_node.into_iter().map(|(node, own)| {
            let times_ns = own.iter().map(|&rank| ranks.total_ns(rank, Kind::Compute) as i64);
            let (least_ns, most_ns) = times_ns.minmax().into_option().unwrap_or_default();
            (most_ns, least_ns, node, own)
        });
        let nodes = Vec::from_iter(nodes.sorted().rev());
        let (mut count, mut least_ns, mut slow) = (0, i64::MAX, 0);
        for (at, (node, next)) in nodes.iter().tuple_windows().enumerate() {
            (count, least_ns) = (count + node.3.len(), least_ns.min(node.1));
            if 2 * count <= members.len() && next.0 > 0 && least_ns as f64 > SLOW * next.0 as f64 {
                slow = at + 1;
            }
        }
        let name = |node: u32| match &ranks.summary.nodes[node as usize] {
            (number, host) if host.is_empty() => format!("node {number}"),
            (_, host) => host.clone(),
        };
        let named = nodes[..slow].iter().map(|node| node.2).sorted().take(NAMED_HOSTS).map(name);
        (slow > 0).then(|| Self {
            hosts: named.chain((slow > NAMED_HOSTS).then(|| "others".to_owned())).join(", "),
            ranks: nodes[..slow].iter().flat_map(|node| node.3.clone()).sorted().collect(),
            ratio: nodes[0].0 as f64 / nodes[slow].0 as f64,
        })
    }
}

/// The rank that lost most to delays in its compute and its files, and that time.
pub(super) fn most_delayed(ranks: &Ranks) -> Option<(u32, Nanos)> {
    let series = ranks.summary.series.iter().filter(|series| !series.kind.is_call());
    let delays = series.flat_map(|series| &series.ranks).map(|time| (time.rank, time.delay_ns));
    let sums = delays.into_grouping_map().sum();
    sums.into_iter().max_by_key(|&(rank, ns)| (ns, rank)).map(|(rank, ns)| (rank, Nanos(ns)))
}

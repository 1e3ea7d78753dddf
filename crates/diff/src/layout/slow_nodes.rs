//! Whole nodes that compute longer than the rest: a fault, or a heavy part of the domain.

use itertools::Itertools;

use super::components::Component;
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

/// The middle of a `share` of some falling times, over the middle of the rest. So neither one rank's duty
/// counts, nor the rank that a heavy part covers in part.
fn unevenness(times_ns: &[f64], share: f64) -> f64 {
    let (heavy, count) = (share * times_ns.len() as f64, times_ns.len());
    times_ns[heavy as usize / 2] / times_ns[((heavy.ceil() as usize + count) / 2).min(count - 1)]
}

/// What a component's slow nodes are taken for. The first that any recording shows counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    /// Another recording lacks a part that is so heavy.
    Fault,
    /// Another has it on ranks that are no whole nodes.
    Work,
    /// The others have slow nodes too, or too few ranks to tell. It counts as work.
    Open,
}

impl Verdict {
    /// On a component, beside `all` its recordings.
    pub fn on(own: &Component, all: &[&Component]) -> Self {
        let Some((slow, _)) = &own.slow else { return Self::Open };
        let share = slow.ranks.len() as f64 / own.ranks.len() as f64;
        let as_work = unevenness(&own.compute_ns, share);
        let as_fault = unevenness(&own.compute_ns[slow.ranks.len()..], share);
        let shows = |other: &&Component| {
            let heavy_ranks = share * other.ranks.len() as f64;
            // A heavy part that is smaller than a rank's share adds less to it.
            let ratio = 1. + (as_work / as_fault - 1.).max(slow.ratio - 1.) * heavy_ranks.min(1.);
            match unevenness(&other.compute_ns, share) > as_fault * ratio.sqrt() {
                _ if other.slow.is_some() || !other.has_several_nodes && heavy_ranks < 1. => {
                    Self::Open
                }
                false => Self::Fault,
                true if heavy_ranks >= 2. => Self::Work,
                true => Self::Open,
            }
        };
        all.iter().map(shows).min().unwrap_or(Self::Open)
    }
}

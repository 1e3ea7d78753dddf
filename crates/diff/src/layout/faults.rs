//! What went wrong in a recording, and says nothing of how its components scale.

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_trace::Nanos;

use super::ranks::Ranks;
use super::times::Time;
use crate::summary::Kind;

/// Nodes are slow if each of their ranks computes so many times as long as any other rank.
const SLOW: f64 = 1.1;
const NAMED_HOSTS: usize = 4;
/// Each takes a clause of a scenario.
const MOST_DELAYS: usize = 96;
/// A delay counts from one part in so many of the steps' time.
const DELAY_PARTS: f64 = 1000.;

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

/// Time that one rank lost in one step. More ranks would not shorten it, nor fewer lengthen it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Delay {
    pub rank: u32,
    pub step: u32,
    pub time: Time,
    /// Of the rank's time of that kind in that step.
    pub share: f64,
}

/// The largest.
pub(super) fn delays(ranks: &Ranks) -> Vec<Delay> {
    let summary = ranks.summary;
    let least_ns = summary.steps_ns.iter().sum::<i64>() as f64 / DELAY_PARTS;
    let mut lost_ns = BTreeMap::<_, f64>::new();
    for series in &summary.series {
        let Some(time) = Time::of(series.kind) else { continue };
        for own in series.departures.iter().filter(|own| own.step_ns() > least_ns) {
            let numbers = summary.step_numbers_of(own.rank);
            for &step in &numbers[own.places(numbers)] {
                *lost_ns.entry((own.rank, step, time)).or_default() += own.step_ns();
            }
        }
    }
    let largest = lost_ns.into_iter().sorted_by(|a, b| b.1.total_cmp(&a.1)).take(MOST_DELAYS);
    let delay = |((rank, step, time), ns): ((u32, u32, Time), f64)| {
        let own =
            ranks.times(rank).filter(|own| Time::of(summary.series[own.0].kind) == Some(time));
        let steady_ns =
            own.map(|own| own.1).sum::<f64>() / summary.step_numbers_of(rank).len() as f64;
        Delay { rank, step, time, share: ns / (ns + steady_ns) }
    };
    largest.map(delay).collect()
}

/// The rank that lost most to delays in its compute and its files, and that time.
pub(super) fn most_delayed(ranks: &Ranks) -> Option<(u32, Nanos)> {
    let series = ranks.summary.series.iter().filter(|series| !series.kind.is_call());
    let delays = series.flat_map(|series| &series.ranks).map(|time| (time.rank, time.delay_ns));
    let sums = delays.into_grouping_map().sum();
    sums.into_iter().max_by_key(|&(rank, ns)| (ns, rank)).map(|(rank, ns)| (rank, Nanos(ns)))
}

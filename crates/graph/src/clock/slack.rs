//! How far estimated clocks may still be off from each other.
//!
//! A receiver's clock could be set back until its quickest message took no time, or forward until that
//! took as long as on a slow network. Such room adds up along the shortest way between two clocks.

use petgraph::algo::dijkstra;
use petgraph::graph::{DiGraph, NodeIndex};
use petgraph::visit::{EdgeRef, Reversed};

use super::Clock;
use super::evidence::{Evidence, Message};

const SLOW_LATENCY_NS: f64 = 50_000.;
pub(super) const SLOW_NS_PER_BYTE: f64 = 2.;

/// The width of the range in which the difference between any clock and the first of its group lies.
pub(crate) fn slack_ns(evidence: &Evidence, hosts: &[Option<String>], clocks: &[Clock]) -> i64 {
    let on_job = |rank: u32, ns| clocks[rank as usize].converted(ns);
    let between_ns = |from_ns: i64, to_ns: i64| to_ns.saturating_sub(from_ns).max(0) as f64;
    let mut edges = Vec::new();
    for pair in evidence.pairs() {
        let flight_ns =
            |it: &Message| between_ns(on_job(it.from, it.sent_ns), on_job(it.to, it.received_ns));
        let slow_ns = |it: &Message| {
            (SLOW_LATENCY_NS + SLOW_NS_PER_BYTE * it.bytes as f64) * f64::from(it.transfers)
        };
        let Message { from, to, .. } = pair[0];
        edges.push((from, to, pair.iter().map(flight_ns).fold(f64::MAX, f64::min)));
        edges.push((to, from, pair.iter().map(slow_ns).fold(f64::MAX, f64::min)));
    }
    for (meeting, members) in (clocks.len() as u32..).zip(&evidence.meetings) {
        let exits = members.iter().map(|member| on_job(member.rank, member.end_ns));
        let at_ns = exits.clone().min().unwrap_or(0);
        for (member, exit_ns) in members.iter().zip(exits) {
            // Members leave together, however early one came.
            let early_ns = between_ns(on_job(member.rank, member.posted_ns), at_ns);
            let slow_ns = SLOW_LATENCY_NS + SLOW_NS_PER_BYTE * member.bytes as f64;
            edges.push((member.rank, meeting, early_ns.min(slow_ns)));
            edges.push((meeting, member.rank, between_ns(at_ns, exit_ns)));
        }
    }
    let mut by_host = Vec::from_iter(hosts.iter().zip(clocks).zip(0u32..));
    by_host.sort_by_key(|((host, _), _)| *host);
    for two in by_host.windows(2).filter(|two| two[0].0 == two[1].0) {
        edges.extend([(two[0].1, two[1].1, 0.), (two[1].1, two[0].1, 0.)]);
    }
    let graph = DiGraph::<(), f64>::from_edges(edges);
    let (mut is_reached, mut most_ns) = (vec![false; graph.node_count()], 0f64);
    for first in (0..graph.node_count()).map(NodeIndex::new) {
        if !is_reached[first.index()] {
            let back = dijkstra(Reversed(&graph), first, None, |edge| *edge.weight());
            for (clock, ns) in dijkstra(&graph, first, None, |edge| *edge.weight()) {
                (is_reached[clock.index()], most_ns) = (true, most_ns.max(ns + back[&clock]));
            }
        }
    }
    most_ns as i64
}

//! Which nodes and switches an edge goes through, under a scenario that changes either.

use std::collections::BTreeMap;

use ripplecast_tile::{GraphPlan, Group, Link, LinkKind};
use ripplecast_trace::Collective::{Bcast, Gather, Reduce, Scan, Scatter};
use ripplecast_trace::{Crossing, RankId};
use serde::{Deserialize, Serialize};

use super::route_fit::RouteCosts;
use super::routes::{Route, Routes};
use crate::link_change::LinkChange;
use crate::scenario::changes::PathChanges;

/// The job's nodes and switches, if the scenario changes either.
#[derive(Debug)]
pub(super) struct Links {
    pub is_placed: bool,
    /// Where flights scatter: how many times the recording's traffic between nodes the placement has.
    pub traffic: Option<f64>,
    pub rank_node: Vec<u32>,
    pub switches: Vec<Switch>,
    /// As recorded and as placed, if a topology has all their hosts.
    pub routes: [Option<Routes>; 2],
    pub route_costs: RouteCosts,
    pub comms: BTreeMap<u32, Spread>,
}

#[derive(Debug)]
pub(super) struct Switch {
    pub changes: PathChanges,
    /// As in its [`Crossing`].
    pub has_twin: bool,
    /// The same change at each end of the range, as a few nodes' links have it.
    pub ends: [LinkChange; 2],
}

/// Where a communicator's members lie.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Spread {
    pub members: u32,
    recorded_nodes: u32,
    pub nodes: u32,
    /// For each switch, the share of a tree's rounds between nodes that go through it.
    crossing: Vec<f64>,
    /// As recorded and as placed.
    routes: [Option<Route>; 2],
}

impl Spread {
    pub fn of(ranks: &[u32], recorded: &GraphPlan, links: &Links) -> Self {
        let nodes_of = |rank_node: &[u32]| {
            let mut nodes = Vec::from_iter(ranks.iter().map(|&rank| rank_node[rank as usize]));
            nodes.sort_unstable();
            nodes.dedup();
            nodes
        };
        let nodes = nodes_of(&links.rank_node);
        // A tree's first rounds stay within a branch, and the smallest branch has the fewest of those.
        let crossing = |switch: &Crossing| {
            let mut sizes = BTreeMap::<u32, usize>::new();
            for branch in nodes.iter().filter_map(|&node| switch.branches[node as usize]) {
                *sizes.entry(branch).or_default() += 1;
            }
            let is_crossed = nodes.iter().any(|&node| switch.is_between(nodes[0], node));
            match sizes.into_values().min().filter(|_| is_crossed) {
                Some(size) => 1. - libm::log(size as f64) / libm::log(nodes.len() as f64),
                None => 0.,
            }
        };
        Self {
            members: ranks.len() as u32,
            recorded_nodes: nodes_of(&recorded.rank_node).len() as u32,
            nodes: nodes.len() as u32,
            crossing: links.crossings().iter().map(crossing).collect(),
            routes: links.both_routes(|routes| routes.among(ranks)),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum Path<'a> {
    Unknown,
    /// Two nodes.
    Between([u32; 2]),
    Among(&'a Spread),
}

impl Path<'_> {
    pub fn is_among_many(self) -> bool {
        matches!(self, Self::Among(_))
    }
}

/// How an edge goes through a switch.
#[derive(Clone, Copy)]
pub(super) struct Crossed {
    /// For a collective, in what share of its rounds.
    pub share: Option<f64>,
    /// Otherwise the data that the call waits for may stay on one branch.
    pub is_sure: bool,
}

impl Links {
    /// That of a rank's edge from a peer. `comms` are those of its call and of its cause.
    pub fn path(&self, rank: RankId, comms: [u32; 2], (link, peer): (&Link, RankId)) -> Path<'_> {
        let peer = self.rank_node.get(peer.index()).filter(|_| peer != rank);
        let between = peer.map(|&other| Path::Between([self.rank_node[rank.index()], other]));
        match link.kind {
            LinkKind::File => Path::Unknown,
            LinkKind::Collective(Group { members: 2, .. }) if let Some(between) = between => {
                between
            }
            LinkKind::Collective(Group { members, nodes: count, .. }) => {
                let named = [comms[0], comms[1], 0].map(|it| self.comms.get(&it));
                let named = named.into_iter().flatten().find(|it| it.members == members);
                // A wait for a member's move does not say which communicator that is for.
                let alike = || {
                    let is_alike = |it: &&Spread| {
                        it.members == members && [it.recorded_nodes, it.nodes].contains(&count)
                    };
                    self.comms.values().find(is_alike)
                };
                named.or_else(alike).map_or(Path::Unknown, Path::Among)
            }
            _ => between.unwrap_or(Path::Unknown),
        }
    }

    /// For each switch, by the nodes as placed.
    fn crossings(&self) -> &[Crossing] {
        self.routes[1].as_ref().map_or(&[], |routes| &routes.crossings)
    }

    fn both_routes(&self, route: impl Fn(&Routes) -> Option<Route>) -> [Option<Route>; 2] {
        match &self.routes {
            [Some(recorded), Some(placed)] => [recorded, placed].map(route),
            _ => [None; 2],
        }
    }

    /// Those of an edge between two ranks, as recorded and as placed. It has none on a node.
    pub fn routes_of(&self, path: Path, ranks: [RankId; 2]) -> [Option<Route>; 2] {
        match path {
            Path::Unknown => [None; 2],
            Path::Between(_) => self.both_routes(|routes| routes.between(ranks)),
            Path::Among(spread) => spread.routes,
        }
    }

    /// The switches that a rank's edge from a peer goes through.
    pub fn crossed(
        &self,
        path: Path,
        link: &Link,
        ranks: [RankId; 2],
    ) -> impl Iterator<Item = (usize, Crossed)> {
        let kind = link.kind;
        self.crossings().iter().enumerate().filter_map(move |(at, switch)| {
            let (share, is_sure) = match (path, kind) {
                (Path::Among(spread), kind) if spread.crossing[at] > 0. => match kind {
                    // A member waits for the root alone, and the root for whoever comes last.
                    LinkKind::Collective(Group { kind: Bcast | Scatter, .. }) => {
                        let [own, other] = ranks.map(|rank| self.rank_node.get(rank.index()));
                        let is_apart = own
                            .zip(other)
                            .is_none_or(|(&own, &other)| switch.is_between(own, other));
                        (Some(if is_apart { spread.crossing[at] } else { 0. }), is_apart)
                    }
                    LinkKind::Collective(Group { kind: Reduce | Gather | Scan, .. }) => {
                        (Some(spread.crossing[at]), false)
                    }
                    _ => (Some(spread.crossing[at]), true),
                },
                (Path::Between([own, other]), _) if switch.is_between(own, other) => (None, true),
                _ => return None,
            };
            Some((at, Crossed { share, is_sure }))
        })
    }

    /// Whether a collective's edges must know that it is on this communicator.
    pub fn must_know(&self, comm: u32) -> bool {
        self.comms.get(&comm).is_some_and(|own| own.members as usize != self.rank_node.len())
    }
}

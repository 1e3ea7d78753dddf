//! The graph of who waits for whom. A node needs all of its successors to go on, or any one.
//!
//! The first nodes are the ranks. Each of the others stands for a set of ranks, such as the members
//! that have not entered a collective, so that many ranks which wait for many make few edges.

use std::collections::VecDeque;

use petgraph::Direction::{self, Incoming, Outgoing};
use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, EdgeIndex, NodeIndex};
use petgraph::visit::EdgeRef;
use ripplecast_trace::{Need, RankId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Needs {
    All,
    Any,
}

/// Why a rank waits for another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    Lacks(Need),
    /// The other is in a different call, at the same place in the order of collectives.
    Mismatch,
    /// It lacks nothing that is known, but MPI may need the other to make a call.
    Progress,
    /// The edge is one from a set of ranks.
    Member,
}

/// How well an edge is known, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Basis {
    Known,
    /// Any of a set could end the wait, and it is not known which should.
    Wildcard,
    /// It is one of several, of which one at least holds the rank.
    Possible,
}

#[derive(Clone, Copy)]
pub struct Edge {
    pub reason: Reason,
    pub basis: Basis,
}

pub struct Link {
    pub from: RankId,
    pub to: RankId,
    pub edge: Edge,
    pub is_certain: bool,
}

/// A set of the graph's nodes.
pub struct Nodes(Vec<bool>);

impl Nodes {
    pub fn has(&self, rank: RankId) -> bool {
        self.0[rank.index()]
    }
}

/// All its lists are ascending.
pub struct Causes {
    /// Ranks that wait for nobody, and those of them that another is known to wait for.
    pub roots: Vec<RankId>,
    pub sure_roots: Vec<RankId>,
    /// Ranks that wait for each other, and for no other such set.
    pub knots: Vec<Vec<RankId>>,
    /// Ranks that wait for each other by edges that are known.
    pub cycles: Vec<Vec<RankId>>,
}

pub struct WaitGraph {
    pub(crate) graph: DiGraph<Needs, Edge>,
    pub(crate) ranks: usize,
    /// The ranks that are in another collective than most members.
    pub(crate) odd: Vec<bool>,
    pub(crate) has_all_partners: Vec<bool>,
}

pub fn node(rank: RankId) -> NodeIndex {
    NodeIndex::new(rank.index())
}

impl WaitGraph {
    fn rank(&self, node: NodeIndex) -> Option<RankId> {
        (node.index() < self.ranks).then(|| RankId(node.index() as u32))
    }

    pub fn waits(&self, rank: RankId) -> bool {
        self.graph.neighbors(node(rank)).next().is_some()
    }

    /// The nearest rank at the end of this one's known waits, if they have an end.
    pub fn awaited_by(&self, rank: RankId) -> Option<RankId> {
        let (reached, _) = self.search([node(rank)], (Outgoing, Basis::Known), |_, _| true);
        reached.into_iter().skip(1).filter_map(|it| self.rank(it)).find(|&it| !self.waits(it))
    }

    /// Whether it is in a collective which all members have entered.
    pub fn has_all_partners(&self, rank: RankId) -> bool {
        self.has_all_partners[rank.index()]
    }

    pub fn is_odd(&self, rank: RankId) -> bool {
        self.odd[rank.index()]
    }

    /// The nodes that can go on, if of the ranks that wait for nobody just those do for which `goes_on` holds.
    pub fn can_go_on(&self, goes_on: impl Fn(RankId) -> bool) -> Nodes {
        self.freed_by(|rank| !self.waits(rank) && goes_on(rank))
    }

    /// The same if such a rank may also give its wait up.
    pub fn freed_by(&self, goes_on: impl Fn(RankId) -> bool) -> Nodes {
        let lacks = |node| match self.graph[node] {
            Needs::All => self.graph.neighbors(node).count().max(1),
            Needs::Any => 1,
        };
        let mut lacking = Vec::from_iter(self.graph.node_indices().map(lacks));
        let ranks = (0..self.ranks as u32).map(RankId);
        let mut free = Vec::from_iter(ranks.filter(|&it| goes_on(it)).map(node));
        free.iter().for_each(|node| lacking[node.index()] = 0);
        while let Some(node) = free.pop() {
            for waiter in self.graph.neighbors_directed(node, Incoming) {
                let count = &mut lacking[waiter.index()];
                free.extend((*count == 1).then_some(waiter));
                *count = count.saturating_sub(1);
            }
        }
        Nodes(lacking.into_iter().map(|count| count == 0).collect())
    }

    /// The nodes that are reached from `starts` by edges that are no worse than `worst` and that it
    /// `may_take`, each with the edge that reached it, and nearest first. A set of ranks adds no distance.
    fn search(
        &self,
        starts: impl IntoIterator<Item = NodeIndex>,
        (direction, worst): (Direction, Basis),
        may_take: impl Fn(NodeIndex, NodeIndex) -> bool,
    ) -> (Vec<NodeIndex>, Vec<Option<EdgeIndex>>) {
        let count = self.graph.node_count();
        let (mut order, mut by, mut seen) = (Vec::new(), vec![None; count], vec![false; count]);
        let mut queue = VecDeque::from_iter(starts);
        queue.iter().for_each(|start| seen[start.index()] = true);
        while let Some(at) = queue.pop_front() {
            order.push(at);
            let mut edges = Vec::from_iter(self.graph.edges_directed(at, direction));
            edges.retain(|edge| edge.weight().basis <= worst);
            edges.reverse();
            for edge in edges.into_iter().filter(|edge| may_take(edge.source(), edge.target())) {
                let next = if direction == Outgoing { edge.target() } else { edge.source() };
                if !std::mem::replace(&mut seen[next.index()], true) {
                    by[next.index()] = Some(edge.id());
                    if self.rank(next).is_some() {
                        queue.push_back(next)
                    } else {
                        queue.push_front(next)
                    }
                }
            }
        }
        (order, by)
    }

    /// What holds up the `held` ranks. A rank that `may_resume` could still end others' waits.
    pub fn causes(
        &self,
        held: &[RankId],
        goes_on: &Nodes,
        may_resume: impl Fn(RankId) -> bool,
    ) -> Causes {
        let hopeful = self.can_go_on(may_resume).0;
        // A wait for any rank is not put down to one that can never end it, while another can.
        let holds = |from: NodeIndex, to: NodeIndex| {
            !goes_on.0[to.index()] && (hopeful[to.index()] || !hopeful[from.index()])
        };
        let starts = held.iter().copied().map(node);
        let (reached, _) = self.search(starts, (Outgoing, Basis::Possible), holds);
        let roots_among = |nodes: &[NodeIndex]| {
            let ranks = nodes.iter().filter_map(|&it| self.rank(it));
            let mut roots = Vec::from_iter(ranks.filter(|&rank| !self.waits(rank)));
            roots.sort_unstable();
            roots
        };
        let waiting = reached.iter().filter(|&&it| self.rank(it).is_some_and(|it| self.waits(it)));
        let (surely, _) = self.search(waiting.copied(), (Outgoing, Basis::Known), holds);

        let mut is_blocked = vec![false; self.graph.node_count()];
        reached.iter().for_each(|node| is_blocked[node.index()] = !hopeful[node.index()]);
        let knots = self.components(&is_blocked, Basis::Possible, true);
        let mut is_in_knot = vec![false; self.graph.node_count()];
        knots.iter().flatten().for_each(|node| is_in_knot[node.index()] = true);
        let mut cycles = self.components(&is_in_knot, Basis::Wildcard, true);
        if cycles.is_empty() {
            cycles = self.components(&is_blocked, Basis::Known, false);
        }
        let [knots, cycles] = [knots, cycles].map(|sets| {
            let ranks =
                |set: Vec<_>| Vec::from_iter(set.into_iter().filter_map(|it| self.rank(it)));
            let mut sets = Vec::from_iter(sets.into_iter().map(ranks));
            sets.iter_mut().for_each(|set| set.sort_unstable());
            sets.sort_unstable();
            sets
        });
        Causes { roots: roots_among(&reached), sure_roots: roots_among(&surely), knots, cycles }
    }

    /// The sets of the nodes `among` that reach each other by edges no worse than `worst`. If they
    /// must be `closed`, no such edge leads out of one.
    fn components(&self, among: &[bool], worst: Basis, closed: bool) -> Vec<Vec<NodeIndex>> {
        let part = self.graph.filter_map(
            |at, _| among[at.index()].then_some(at),
            |_, edge| (edge.basis <= worst).then_some(()),
        );
        let (mut component, mut found) = (vec![0; part.node_count()], Vec::new());
        for (number, nodes) in (1..).zip(kosaraju_scc(&part)) {
            nodes.iter().for_each(|node| component[node.index()] = number);
            let next = || nodes.iter().flat_map(|&node| part.neighbors(node));
            let is_within = |node: NodeIndex| component[node.index()] == number;
            if next().any(is_within) && (!closed || next().all(is_within)) {
                found.push(nodes.iter().map(|&node| part[node]).collect());
            }
        }
        found
    }

    /// Those of a cycle's ranks that another waits for in particular, and not by a wildcard.
    pub fn named_within(&self, cycle: &[RankId]) -> Vec<RankId> {
        let edges = cycle.iter().flat_map(|&rank| self.graph.edges(node(rank)));
        let mut targets = Vec::from_iter(
            edges.filter(|it| it.weight().basis == Basis::Known).map(|it| it.target()),
        );
        targets.sort_unstable();
        targets.dedup();
        let (named, _) =
            self.search(targets, (Outgoing, Basis::Known), |from, _| self.rank(from).is_none());
        let mut named = Vec::from_iter(named.into_iter().filter_map(|node| self.rank(node)));
        named.retain(|rank| cycle.binary_search(rank).is_ok());
        named.sort_unstable();
        named
    }

    fn search_back(
        &self,
        ranks: &[RankId],
        goes_on: &Nodes,
        worst: Basis,
    ) -> (Vec<NodeIndex>, Vec<Option<EdgeIndex>>) {
        self.search(ranks.iter().copied().map(node), (Incoming, worst), |from, _| {
            !goes_on.0[from.index()]
        })
    }

    pub fn count_waiting_for(&self, ranks: &[RankId], goes_on: &Nodes) -> u32 {
        let (reached, _) = self.search_back(ranks, goes_on, Basis::Possible);
        (reached.into_iter().filter_map(|node| self.rank(node)).count() - ranks.len()) as u32
    }

    /// The shortest way to `rank`, from the rank that is farthest from it. It has possible edges
    /// only if no other leads there.
    pub fn longest_way_to(&self, rank: RankId, goes_on: &Nodes) -> Vec<Link> {
        let way = |worst| {
            let (order, by) = self.search_back(&[rank], goes_on, worst);
            let farthest = order.into_iter().rfind(|&node| self.rank(node).is_some());
            self.links(self.way_on(farthest.unwrap_or(node(rank)), &by))
        };
        Some(way(Basis::Wildcard))
            .filter(|it| !it.is_empty())
            .unwrap_or_else(|| way(Basis::Possible))
    }

    /// A short cycle from `rank` back to it, through another rank if there is one.
    pub fn cycle_through(&self, rank: RankId, goes_on: &Nodes) -> Vec<Link> {
        let (_, back) = self.search_back(&[rank], goes_on, Basis::Wildcard);
        let (order, forth) = self
            .search([node(rank)], (Outgoing, Basis::Wildcard), |_, to| back[to.index()].is_some());
        let Some(&other) = order.iter().skip(1).find(|&&node| self.rank(node).is_some()) else {
            let link = |edge: petgraph::graph::EdgeReference<Edge>| Link {
                from: rank,
                to: rank,
                edge: *edge.weight(),
                is_certain: true,
            };
            return self.graph.edges(node(rank)).map(link).take(1).collect();
        };
        let source = |edge| self.graph.edge_endpoints(edge).and_then(|ends| forth[ends.0.index()]);
        let mut way =
            Vec::from_iter(std::iter::successors(forth[other.index()], |&edge| source(edge)));
        way.reverse();
        self.links(way.into_iter().chain(self.way_on(other, &back)))
    }

    /// The edges from a node that a search against them has reached, to where that began.
    fn way_on<'a>(
        &'a self,
        from: NodeIndex,
        by: &'a [Option<EdgeIndex>],
    ) -> impl Iterator<Item = EdgeIndex> {
        std::iter::successors(by[from.index()], |&edge| {
            by[self.graph.edge_endpoints(edge)?.1.index()]
        })
    }

    fn links(&self, way: impl Iterator<Item = EdgeIndex>) -> Vec<Link> {
        let mut links = Vec::<Link>::new();
        for (edge, (from, to)) in way.filter_map(|it| Some((it, self.graph.edge_endpoints(it)?))) {
            let edge = self.graph[edge];
            if let Some(from) = self.rank(from) {
                links.push(Link {
                    from,
                    to: from,
                    edge,
                    is_certain: edge.basis != Basis::Possible,
                });
            }
            let link = links.last_mut().expect("a way starts at a rank");
            link.to = self.rank(to).unwrap_or(link.to);
            link.is_certain &=
                self.graph[from] == Needs::All || self.graph.neighbors(from).all(|it| it == to);
        }
        links
    }
}

//! The graph of who waits for whom. A node needs all of its successors to go on, or any one.
//!
//! The first nodes are the ranks. Each of the others stands for a set of ranks, such as the members
//! that have not entered a collective, so that many ranks which wait for many make few edges.

use std::collections::{BTreeMap, HashMap, VecDeque};

use petgraph::Direction::{self, Incoming, Outgoing};
use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, EdgeIndex, NodeIndex};
use petgraph::visit::EdgeRef;
use ripplecast_trace::{CommId, Counter, Doing, Need, RankId, RankReport};

use crate::LEAST;
use crate::ranks::Ranks;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Needs {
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

pub struct Link {
    pub from: RankId,
    pub to: RankId,
    pub reason: Reason,
    pub is_certain: bool,
}

/// A set of the graph's nodes.
pub struct Nodes(Vec<bool>);

impl Nodes {
    pub fn has(&self, rank: RankId) -> bool {
        self.0[rank.index()]
    }
}

#[derive(Default)]
pub struct Causes {
    /// Ranks that wait for nobody.
    pub roots: Vec<RankId>,
    /// Ranks that wait for each other, and for no other such set. Both are ascending.
    pub cycles: Vec<Vec<RankId>>,
}

pub struct WaitGraph {
    graph: DiGraph<Needs, Reason>,
    ranks: usize,
    /// The ranks that are in another collective than most members.
    odd: Vec<bool>,
}

fn node(rank: RankId) -> NodeIndex {
    NodeIndex::new(rank.index())
}

struct Builder<'a> {
    ranks: &'a Ranks<'a>,
    graph: DiGraph<Needs, Reason>,
    /// With how many collectives each has entered, in order of that.
    members: HashMap<CommId, Vec<(u64, RankId)>>,
    /// For each count that a member has, the set of those that have at most that.
    behind: HashMap<(CommId, Needs), Vec<(u64, NodeIndex)>>,
}

impl Builder<'_> {
    fn set(
        &mut self,
        needs: Needs,
        members: impl IntoIterator<Item = NodeIndex>,
    ) -> Option<NodeIndex> {
        let mut set = None;
        for member in members {
            let set = *set.get_or_insert_with(|| self.graph.add_node(needs));
            self.graph.add_edge(set, member, Reason::Member);
        }
        set
    }

    /// The members that have not entered the collective with this number, if there are any.
    fn members_before(&mut self, comm: CommId, number: u64, needs: Needs) -> Option<NodeIndex> {
        if !self.behind.contains_key(&(comm, needs)) {
            let (members, mut sets) = (self.members.get(&comm)?.clone(), Vec::new());
            for alike in members.chunk_by(|a, b| a.0 == b.0) {
                let earlier = sets.last().map(|&(_, set)| set);
                let set = self.set(needs, alike.iter().map(|it| node(it.1)).chain(earlier))?;
                sets.push((alike[0].0, set));
            }
            self.behind.insert((comm, needs), sets);
        }
        let sets = &self.behind[&(comm, needs)];
        Some(sets[..sets.partition_point(|set| set.0 < number)].last()?.1)
    }

    /// Whom a need waits for, unless it has been met.
    fn lacking(&mut self, need: &Need) -> Option<NodeIndex> {
        match (need.rank, need.counter) {
            (Some(rank), counter) => {
                let count = self.ranks.report(rank).map_or(0, |report| report.count(counter));
                let is_lacking = count < need.count || need.count == Need::WILDCARD;
                (rank.index() < self.ranks.all().len() && is_lacking).then(|| node(rank))
            }
            (None, Counter::Collectives(comm)) => self.members_before(
                comm,
                need.count,
                if need.is_certain { Needs::All } else { Needs::Any },
            ),
            (None, _) => None,
        }
    }

    /// If some needs are certain, the rank waits for all of those. Of the rest, one at least holds it.
    fn add_needs(&mut self, rank: RankId, report: &RankReport) {
        let ranks = self.ranks;
        let doubted = |need: &Need| {
            let other = need.rank.and_then(|rank| ranks.report(rank));
            let may_be_met = other.is_some_and(|other| other.may_undercount(need.counter));
            Need { is_certain: need.is_certain && !may_be_met, ..*need }
        };
        let lacking =
            report.needs.iter().filter_map(|need| Some((doubted(need), self.lacking(need)?)));
        let mut lacking = Vec::from_iter(lacking);
        if !report.needs_any && lacking.iter().any(|(need, _)| need.is_certain) {
            lacking.retain(|(need, _)| need.is_certain);
            self.graph[node(rank)] = Needs::All;
        }
        for (need, target) in lacking {
            self.graph.add_edge(node(rank), target, Reason::Lacks(need));
        }
    }

    /// Members that are in different calls, or name different roots, wait for each other.
    /// Returns the ranks that differ from most.
    fn add_mismatches(&mut self) -> Vec<bool> {
        let (mut calls, mut odd) =
            (BTreeMap::<_, BTreeMap<_, Vec<_>>>::new(), vec![false; self.ranks.all().len()]);
        for rank in self.ranks.all() {
            if let Some(RankReport { entered: Some(it), call, .. }) = self.ranks.waiting(rank) {
                calls
                    .entry((it.comm, it.number))
                    .or_default()
                    .entry((call, it.root))
                    .or_default()
                    .push(rank);
            }
        }
        for mut groups in calls.into_values().map(|it| Vec::from_iter(it.into_values())) {
            groups.sort_by_key(|group| std::cmp::Reverse(group.len()));
            let [most, rest @ ..] = &groups[..] else { continue };
            let Some(others) = self.set(Needs::All, rest.iter().flatten().copied().map(node))
            else {
                continue;
            };
            let edges = most.iter().map(|&rank| (rank, others));
            for (rank, target) in
                edges.chain(rest.iter().flatten().map(|&rank| (rank, node(most[0]))))
            {
                self.graph.add_edge(node(rank), target, Reason::Mismatch);
                odd[rank.index()] = target != others && most.len() > rest[0].len();
            }
        }
        odd
    }

    /// A transfer, a lock or a collective may still need a rank that is not making calls.
    fn add_lack_of_progress(&mut self) {
        let ranks = self.ranks;
        let cannot_call = |rank| {
            ranks.waiting(rank).is_none() && (ranks.has_left_early(rank) || ranks.is_frozen(rank))
        };
        let is_outside = |rank| ranks.report(rank).is_some_and(|it| it.doing == Doing::OutsideMpi);
        let is_absent = |rank| cannot_call(rank) || is_outside(rank) && ranks.lasted(rank) >= LEAST;
        let unable = self.set(Needs::Any, ranks.all().filter(|&rank| cannot_call(rank)).map(node));
        let absent = self.set(Needs::Any, ranks.all().filter(|&rank| is_absent(rank)).map(node));
        for rank in ranks.all() {
            let Some(report) = ranks.waiting(rank) else { continue };
            if self.graph.neighbors(node(rank)).next().is_some() || ranks.has_left_early(rank) {
                continue;
            }
            let partners = report.needs.iter().filter_map(|need| need.rank);
            let partners = partners.filter(|&it| it.index() < ranks.all().len() && is_absent(it));
            let mut targets = Vec::from_iter(partners.map(node));
            if targets.is_empty() {
                // A file system needs no rank.
                targets.extend(match report.call.starts_with("MPI_File_") {
                    true => unable.filter(|_| !report.needs.is_empty()),
                    false => absent,
                });
            }
            for target in targets {
                self.graph.add_edge(node(rank), target, Reason::Progress);
            }
        }
    }
}

impl WaitGraph {
    pub fn new(ranks: &Ranks) -> Self {
        let (mut graph, mut members) = (DiGraph::new(), HashMap::<_, Vec<_>>::new());
        for rank in ranks.all() {
            graph.add_node(Needs::Any);
            let unknown = [(Counter::Collectives(CommId::WORLD), 0)];
            for &(counter, count) in ranks.report(rank).map_or(&unknown[..], |it| &it.counts) {
                if let Counter::Collectives(comm) = counter {
                    members.entry(comm).or_default().push((count, rank));
                }
            }
        }
        members.values_mut().for_each(|members| members.sort_unstable());
        let mut builder = Builder { ranks, graph, members, behind: HashMap::new() };
        for rank in ranks.all() {
            ranks.waiting(rank).inspect(|report| builder.add_needs(rank, report));
        }
        let odd = builder.add_mismatches();
        builder.add_lack_of_progress();
        Self { graph: builder.graph, ranks: ranks.all().len(), odd }
    }

    fn rank(&self, node: NodeIndex) -> Option<RankId> {
        (node.index() < self.ranks).then(|| RankId(node.index() as u32))
    }

    pub fn waits(&self, rank: RankId) -> bool {
        self.graph.neighbors(node(rank)).next().is_some()
    }

    /// The nearest rank at the end of this one's waits, if they have an end.
    pub fn awaited_by(&self, rank: RankId) -> Option<RankId> {
        let (reached, _) = self.search([node(rank)], Outgoing, |_, _| true);
        reached.into_iter().skip(1).filter_map(|it| self.rank(it)).find(|&it| !self.waits(it))
    }

    pub fn is_odd(&self, rank: RankId) -> bool {
        self.odd[rank.index()]
    }

    /// The nodes that can go on, if of the ranks that wait for nobody just those do for which `goes_on` holds.
    pub fn can_go_on(&self, goes_on: impl Fn(RankId) -> bool) -> Nodes {
        let lacks = |node| match self.graph[node] {
            Needs::All => self.graph.neighbors(node).count().max(1),
            Needs::Any => 1,
        };
        let mut lacking = Vec::from_iter(self.graph.node_indices().map(lacks));
        let ranks = (0..self.ranks as u32).map(RankId);
        let mut free = Vec::from_iter(ranks.filter(|&it| !self.waits(it) && goes_on(it)).map(node));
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

    /// The nodes that are reached from `starts` by edges that `may_take`, each with the edge that
    /// reached it, and nearest first. A set of ranks adds no distance.
    fn search(
        &self,
        starts: impl IntoIterator<Item = NodeIndex>,
        direction: Direction,
        may_take: impl Fn(NodeIndex, NodeIndex) -> bool,
    ) -> (Vec<NodeIndex>, Vec<Option<EdgeIndex>>) {
        let count = self.graph.node_count();
        let (mut order, mut by, mut seen) = (Vec::new(), vec![None; count], vec![false; count]);
        let mut queue = VecDeque::from_iter(starts);
        queue.iter().for_each(|start| seen[start.index()] = true);
        while let Some(at) = queue.pop_front() {
            order.push(at);
            let mut edges = Vec::from_iter(self.graph.edges_directed(at, direction));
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
        let (reached, _) = self.search(held.iter().copied().map(node), Outgoing, holds);
        let roots =
            reached.iter().filter_map(|&it| self.rank(it)).filter(|&rank| !self.waits(rank));
        let mut causes = Causes { roots: roots.collect(), cycles: Vec::new() };
        causes.roots.sort_unstable();

        let mut is_blocked = vec![false; self.graph.node_count()];
        reached.iter().for_each(|node| is_blocked[node.index()] = !hopeful[node.index()]);
        let blocked =
            self.graph.filter_map(|at, _| is_blocked[at.index()].then_some(at), |_, _| Some(()));
        let mut component = vec![0; blocked.node_count()];
        // Each component comes after all that it reaches.
        for (number, nodes) in (1..).zip(kosaraju_scc(&blocked)) {
            nodes.iter().for_each(|node| component[node.index()] = number);
            let mut next = nodes.iter().flat_map(|&node| blocked.neighbors(node)).peekable();
            if next.peek().is_some() && next.all(|node| component[node.index()] == number) {
                let mut cycle =
                    Vec::from_iter(nodes.iter().filter_map(|&it| self.rank(blocked[it])));
                cycle.sort_unstable();
                causes.cycles.push(cycle);
            }
        }
        causes.cycles.sort_unstable();
        causes
    }

    /// Those of a cycle's ranks that another waits for in particular, and not by a wildcard.
    pub fn named_within(&self, cycle: &[RankId]) -> Vec<RankId> {
        let is_wildcard = |reason: &Reason| {
            matches!(reason, Reason::Lacks(Need { rank: None, count: Need::WILDCARD, .. }))
        };
        let edges = cycle.iter().flat_map(|&rank| self.graph.edges(node(rank)));
        let mut targets =
            Vec::from_iter(edges.filter(|it| !is_wildcard(it.weight())).map(|it| it.target()));
        targets.sort_unstable();
        targets.dedup();
        let (named, _) = self.search(targets, Outgoing, |from, _| self.rank(from).is_none());
        let mut named = Vec::from_iter(named.into_iter().filter_map(|node| self.rank(node)));
        named.retain(|rank| cycle.binary_search(rank).is_ok());
        named.sort_unstable();
        named
    }

    fn search_back(
        &self,
        ranks: &[RankId],
        goes_on: &Nodes,
    ) -> (Vec<NodeIndex>, Vec<Option<EdgeIndex>>) {
        self.search(ranks.iter().copied().map(node), Incoming, |from, _| !goes_on.0[from.index()])
    }

    pub fn count_waiting_for(&self, ranks: &[RankId], goes_on: &Nodes) -> u32 {
        let (reached, _) = self.search_back(ranks, goes_on);
        (reached.into_iter().filter_map(|node| self.rank(node)).count() - ranks.len()) as u32
    }

    /// The shortest way to `rank`, from the rank that is farthest from it.
    pub fn longest_way_to(&self, rank: RankId, goes_on: &Nodes) -> Vec<Link> {
        let (order, by) = self.search_back(&[rank], goes_on);
        let farthest = order.into_iter().rfind(|&node| self.rank(node).is_some());
        self.links(self.way_on(farthest.unwrap_or(node(rank)), &by))
    }

    /// A short cycle from `rank` back to it, through another rank if there is one.
    pub fn cycle_through(&self, rank: RankId, goes_on: &Nodes) -> Vec<Link> {
        let (_, back) = self.search_back(&[rank], goes_on);
        let (order, forth) =
            self.search([node(rank)], Outgoing, |_, to| back[to.index()].is_some());
        let Some(&other) = order.iter().skip(1).find(|&&node| self.rank(node).is_some()) else {
            let link = |edge: petgraph::graph::EdgeReference<Reason>| Link {
                from: rank,
                to: rank,
                reason: *edge.weight(),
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
            let reason = self.graph[edge];
            if let Some(from) = self.rank(from) {
                links.push(Link { from, to: from, reason, is_certain: reason != Reason::Progress });
            }
            let link = links.last_mut().expect("a way starts at a rank");
            link.to = self.rank(to).unwrap_or(link.to);
            link.is_certain &=
                self.graph[from] == Needs::All || self.graph.neighbors(from).all(|it| it == to);
        }
        links
    }
}

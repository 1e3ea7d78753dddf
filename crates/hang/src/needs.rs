//! Makes the graph of waits from what each rank needs, and what the others have posted.

use std::collections::{BTreeMap, HashMap};

use petgraph::graph::{DiGraph, NodeIndex};
use ripplecast_trace::{CommId, Counter, Doing, Need, OffCpu, RankId, RankReport};
use ripplecast_wire::RankState;

use crate::LEAST;
use crate::ranks::Ranks;
use crate::waits::{Basis, Edge, Needs, Reason, WaitGraph, node};

/// The members of a communicator whose reports are current, or those whose reports are not.
type Members = (CommId, bool);

struct Builder<'a> {
    ranks: &'a Ranks<'a>,
    graph: DiGraph<Needs, Edge>,
    /// With how many collectives each has entered, in order of that.
    members: HashMap<Members, Vec<(u64, RankId)>>,
    /// For each count that a member has, the set of those that have at most that.
    behind: HashMap<(Members, Needs), Vec<(u64, NodeIndex)>>,
    /// The set of all members, of which any may send.
    anyone: HashMap<CommId, Option<NodeIndex>>,
}

/// A need that is not known to have been met.
struct Lack {
    need: Need,
    target: NodeIndex,
    /// Whether the target is known not to have posted it.
    is_fact: bool,
}

impl Lack {
    fn is_certain(&self) -> bool {
        self.is_fact && self.need.is_certain
    }
}

impl Builder<'_> {
    fn add_edge(&mut self, from: NodeIndex, to: NodeIndex, reason: Reason, basis: Basis) {
        self.graph.add_edge(from, to, Edge { reason, basis });
    }

    fn set(
        &mut self,
        needs: Needs,
        members: impl IntoIterator<Item = NodeIndex>,
    ) -> Option<NodeIndex> {
        let mut set = None;
        for member in members {
            let set = *set.get_or_insert_with(|| self.graph.add_node(needs));
            self.add_edge(set, member, Reason::Member, Basis::Known);
        }
        set
    }

    /// The members that have not entered the collective with this number, if there are any.
    fn members_before(&mut self, comm: Members, number: u64, needs: Needs) -> Option<NodeIndex> {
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

    fn any_member(&mut self, comm: CommId) -> Option<NodeIndex> {
        if !self.anyone.contains_key(&comm) {
            let sets =
                [true, false].map(|it| self.members_before((comm, it), u64::MAX, Needs::Any));
            let all = self.set(Needs::Any, sets.into_iter().flatten());
            self.anyone.insert(comm, all);
        }
        self.anyone[&comm]
    }

    fn lack(&mut self, need: Need) -> Option<Lack> {
        let (ranks, is_wildcard) = (self.ranks, need.count == Need::WILDCARD);
        let (target, is_fact) = match (need.rank, need.counter) {
            (Some(rank), counter) => {
                let count = ranks.report(rank).map_or(0, |report| report.count(counter));
                if rank.index() >= ranks.all().len() || count >= need.count && !is_wildcard {
                    return None;
                }
                (node(rank), !is_wildcard && ranks.has_exact_count(rank, counter))
            }
            (None, Counter::Collectives(comm)) if is_wildcard => (self.any_member(comm)?, false),
            (None, Counter::Collectives(comm)) => {
                let needs = if need.is_certain { Needs::All } else { Needs::Any };
                // A member that is not heard from may have entered long ago.
                match self.members_before((comm, true), need.count, needs) {
                    Some(set) => (set, true),
                    None => (self.members_before((comm, false), need.count, Needs::Any)?, false),
                }
            }
            (None, _) => return None,
        };
        Some(Lack { need, target, is_fact })
    }

    /// Whether it may be a need of ranks that the reports do not show.
    fn is_unresolved(&self, need: &Need) -> bool {
        let (None, Counter::Collectives(comm)) = (need.rank, need.counter) else {
            return need.rank.is_none();
        };
        let listed = |is_current| self.members.get(&(comm, is_current)).map_or(0, Vec::len);
        need.count != Need::WILDCARD
            && comm != CommId::WORLD
            && need.members().is_none_or(|all| listed(true) + listed(false) < all)
    }

    /// If some needs are certain, the rank waits for all of those. Of the rest, one at least holds it.
    /// Returns whether it is in a collective which all members have entered.
    fn add_needs(&mut self, rank: RankId, report: &RankReport) -> bool {
        let (mut lacks, mut is_unresolved) = (Vec::new(), false);
        for need in &report.needs {
            let lack = self.lack(*need);
            is_unresolved |= lack.is_none() && self.is_unresolved(need);
            lacks.extend(lack);
        }
        let are_all_certain =
            lacks.len() == report.needs.len() && lacks.iter().all(Lack::is_certain);
        if !report.needs_any && lacks.iter().any(Lack::is_certain) {
            lacks.retain(Lack::is_certain);
            self.graph[node(rank)] = Needs::All;
        } else if is_unresolved || !self.ranks.is_current(rank) && !are_all_certain {
            return false;
        }
        // Since the call has not ended, a partner that is the only candidate is the one.
        let has_unlisted = |need: &Need| need.members().is_some() && self.is_unresolved(need);
        let is_only =
            lacks.iter().all(|it| it.target == lacks[0].target && !has_unlisted(&it.need));
        for lack in &lacks {
            let basis = match lack.need {
                Need { rank: None, count: Need::WILDCARD, .. } if is_only || report.needs_any => {
                    Basis::Wildcard
                }
                _ if is_only || lack.is_certain() => Basis::Known,
                _ => Basis::Possible,
            };
            self.add_edge(node(rank), lack.target, Reason::Lacks(lack.need), basis);
        }
        // Two tags may share a lane, so counts never prove that a message has come.
        let is_collective = |need: &Need| matches!(need.counter, Counter::Collectives(_));
        lacks.is_empty() && !report.needs.is_empty() && report.needs.iter().all(is_collective)
    }

    /// Members that are in different calls, or name different roots, wait for each other.
    /// Returns the ranks that differ from most.
    fn add_mismatches(&mut self) -> Vec<bool> {
        let (mut calls, mut odd) =
            (BTreeMap::<_, BTreeMap<_, Vec<_>>>::new(), vec![false; self.ranks.all().len()]);
        for rank in self.ranks.all().filter(|&rank| self.ranks.is_current(rank)) {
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
                self.add_edge(node(rank), target, Reason::Mismatch, Basis::Known);
                odd[rank.index()] = target != others && most.len() > rest[0].len();
            }
        }
        odd
    }

    /// A transfer, a lock or a collective may still need a rank that is not making calls.
    fn add_lack_of_progress(&mut self) {
        let ranks = self.ranks;
        let is_outside = |rank| ranks.report(rank).is_some_and(|it| it.doing == Doing::OutsideMpi);
        let is_stopped =
            |it| ranks.report(it).is_some_and(|it| it.off_cpu == Some(OffCpu::Stopped));
        let cannot_call = |rank| match ranks.state(rank) {
            RankState::Died => ranks.waiting(rank).is_none(),
            RankState::Silent | RankState::Finalized => false,
            _ => is_stopped(rank) || ranks.is_frozen(rank) && !is_outside(rank),
        };
        let is_absent = |rank| {
            cannot_call(rank)
                || ranks.state(rank) == RankState::Silent
                || is_outside(rank) && ranks.lasted(rank) >= LEAST
        };
        let unable = self.set(Needs::Any, ranks.all().filter(|&rank| cannot_call(rank)).map(node));
        for rank in ranks.all().filter(|&rank| ranks.is_current(rank)) {
            let Some(report) = ranks.waiting(rank) else { continue };
            if self.graph.neighbors(node(rank)).next().is_some() || ranks.has_left_early(rank) {
                continue;
            }
            let partners = report.needs.iter().filter_map(|need| need.rank);
            let partners = partners.filter(|&it| it.index() < ranks.all().len() && is_absent(it));
            let mut targets = Vec::from_iter(partners.map(node));
            // A file system needs no rank.
            if targets.is_empty() && !(ranks.is_at_file(rank) && report.needs.is_empty()) {
                targets.extend(unable);
            }
            for target in targets {
                self.add_edge(node(rank), target, Reason::Progress, Basis::Possible);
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
                    members.entry((comm, ranks.is_current(rank))).or_default().push((count, rank));
                }
            }
        }
        members.values_mut().for_each(|members| members.sort_unstable());
        let (behind, anyone) = Default::default();
        let mut builder = Builder { ranks, graph, members, behind, anyone };
        let add = |rank| ranks.waiting(rank).is_some_and(|it| builder.add_needs(rank, it));
        let has_all_partners = ranks.all().map(add).collect();
        let odd = builder.add_mismatches();
        builder.add_lack_of_progress();
        Self { graph: builder.graph, ranks: ranks.all().len(), odd, has_all_partners }
    }
}

//! `--network node=N`: other costs for the transfers to and from some nodes.
//!
//! A tile does not say whose slot an edge reads, so that is decided as it runs, from the slot's origin. An
//! edge takes an *extra* on top of its cost if its own rank or its origin is on those nodes. Two kinds have
//! ends that their origins do not show:
//!
//! - A collective of all nodes in which everyone's data counts always takes it.
//! - The second half of a rendezvous comes from the rank's own post. It takes the extra if its call has a
//!   large or synchronous message from or to those nodes.
//!
//! At the ends of a range, all of a slow call's edges share its open time. That follows the nodes if any edge is theirs.
//! At the low end so does all of a gain, since the trace does not say how early the call's other messages came.

use std::iter::repeat_n;
use std::ops::RangeInclusive;
use std::sync::Arc;

use ripplecast_tile::program::Class;
use ripplecast_tile::{
    Action, Arrival, GraphPlan, Group, Link, LinkKind, Network, ShardId, SlowNode, Tile, WorkKind,
};
use ripplecast_trace::{Collective, RankId};

use crate::effects::{Effects, HALF, scale};
use crate::link_change::LinkChange;
use crate::model::Rules;
use crate::scenario::select::Selection;

#[derive(Clone, Debug)]
pub(crate) struct NodeLinks {
    selection: Arc<Selection>,
    /// From the first selected rank to the last.
    pub ranks: RangeInclusive<u32>,
    /// Whether every link between nodes has an end on them.
    has_all: bool,
    pub change: LinkChange,
    pub lowers_latency: bool,
}

/// The recorded network of the selected node, or of any node, whose latency is greatest.
pub(crate) fn slowest_links(plan: &GraphPlan, nodes: Option<&Selection>) -> Network {
    let is_selected = |slow: &&SlowNode| {
        let rank = || plan.rank_node.iter().position(|&node| node == slow.node).unwrap_or(0);
        nodes.is_none_or(|nodes| nodes.has_rank(RankId(rank() as u32)))
    };
    let selected = plan.transfers.slow_nodes.iter().filter(is_selected);
    let slowest = selected.max_by_key(|slow| slow.cost.latency_ns);
    slowest.map_or(plan.network, |slow| slow.cost.applied_to(&plan.network))
}

/// What a link's edges cost more.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Extras {
    pub always_ns: i64,
    /// If the call has an edge of the nodes that `is_large`.
    pub beside_large_ns: i64,
    /// If the edge has an end on them.
    pub own_ns: i64,
    /// Whether the call's other edges follow it.
    pub is_large: bool,
}

impl NodeLinks {
    pub fn new(
        plan: &GraphPlan,
        selection: Selection,
        change: LinkChange,
        lowers_latency: bool,
    ) -> Self {
        let (own, others): (Vec<_>, Vec<_>) =
            (0..plan.ranks()).partition(|&rank| selection.has_rank(RankId(rank)));
        let node = |rank: u32| plan.rank_node[rank as usize];
        let has_all = others.iter().all(|&rank| node(rank) == node(others[0]));
        let ranks = own[0]..=own[own.len() - 1];
        Self { selection: Arc::new(selection), ranks, has_all, change, lowers_latency }
    }

    pub fn has(&self, rank: RankId) -> bool {
        self.ranks.contains(&rank.0) && self.selection.has_rank(rank)
    }

    pub fn extras(&self, plan: &GraphPlan, rules: &Rules, link: &Link) -> Extras {
        let change_ns = |of: &LinkChange| match link.off_node {
            true => of.change_of_nodes_ns(link),
            false => 0,
        };
        let own_ns = change_ns(&self.change) - change_ns(&rules.links);
        let open_ns = (self.change.open_change_ns(link) - rules.links.open_change_ns(link))
            .clamp(own_ns.min(0), own_ns.max(0));
        match link.kind {
            _ if self.has_all => {
                Extras { own_ns, beside_large_ns: own_ns, always_ns: own_ns, is_large: false }
            }
            LinkKind::Pull => Extras { own_ns, beside_large_ns: own_ns, ..Extras::default() },
            LinkKind::Collective(Group { kind, nodes, members: 3.., .. }) => {
                // It goes at the pace of its slowest link. At the low end, that is one of theirs.
                let sets_pace = nodes == 2 || self.change.is_low_end();
                let own_ns = if sets_pace { own_ns } else { own_ns.max(0) };
                let needs_all =
                    !matches!(kind, Collective::Bcast | Collective::Scatter | Collective::Scan);
                let is_sure = needs_all && nodes as usize == plan.nodes.len();
                // A link does not say which nodes it has, so at the low end any may have theirs.
                let may_gain = self.change.is_low_end() && own_ns < 0;
                let always_ns = if is_sure || may_gain { own_ns } else { open_ns };
                Extras { always_ns, beside_large_ns: always_ns, own_ns, is_large: false }
            }
            _ => {
                let has_pull = link.bytes > plan.network.off_node.eager_bytes
                    || link.kind == LinkKind::Synchronous;
                let hides_others = self.change.is_low_end() && own_ns < 0;
                Extras {
                    own_ns,
                    beside_large_ns: if hides_others { own_ns } else { open_ns },
                    is_large: link.off_node && (has_pull || hides_others) || link.own.open_ns > 0,
                    // The origin of a pair's collective is the later of the two.
                    always_ns: if link.is_collective() { open_ns } else { 0 },
                }
            }
        }
    }

    /// Adds to the costs of a tile's edges what the kernel has added, given the values of its slots.
    pub fn add_in_tile(
        &self,
        (plan, rules, shard): (&GraphPlan, &Rules, ShardId),
        (tile, slots): (&Tile, &[Arrival]),
        cost_ns: &mut [i64],
    ) {
        let all = Vec::from_iter(tile.links.iter().map(|link| self.extras(plan, rules, link)));
        let extras = |edge: usize| all[tile.edge_link[edge] as usize];
        let is_from_nodes = |edge: usize| self.has(slots[tile.edge_slot[edge] as usize].rank);
        let mut edges = 0..0;
        let class = |it: &Action| Class { region: it.region, kind: WorkKind::of(it.op) };
        let classes = Vec::from_iter(tile.actions.iter().map(class));
        let mut effects = Effects::new(rules, shard, &classes);
        for ((spans, entries), &rank) in tile.track_spans().zip(&plan.shards[shard.index()].ranks) {
            let profiles = Vec::from_iter(spans.iter().flat_map(|span| {
                repeat_n(effects.profile(rules, rank, span.phase, &classes), span.entries as usize)
            }));
            for (entry, profile) in entries.zip(profiles) {
                let factors = effects.of(profile, tile.action[entry]).edge;
                edges = edges.end..edges.end + tile.action_of(entry).edges as usize;
                let has_large = edges.clone().any(|it| extras(it).is_large && is_from_nodes(it));
                for edge in edges.clone() {
                    let extra_ns = match self.has(rank) || is_from_nodes(edge) {
                        true => extras(edge).own_ns,
                        false if has_large => extras(edge).beside_large_ns,
                        false => extras(edge).always_ns,
                    };
                    let factor = factors[usize::from(tile.link_of(edge).is_collective())];
                    let extra_ns = extra_ns.signum() * scale(extra_ns.abs(), factor, HALF).0;
                    cost_ns[edge] = (cost_ns[edge] + extra_ns).max(0);
                }
            }
        }
    }
}

//! Which way messages go through the cluster's switches, as far as that may tell their costs.

use ripplecast_tile::GraphPlan;
use ripplecast_trace::{Crossing, Levels, RankId, Topology};
use serde::{Deserialize, Serialize};

use crate::scenario::reshaping::Edits;
use crate::scenario::{ScenarioError, refuse};

/// What the paths between some pairs of nodes have in common. The likeliest to be slow is the greatest.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(super) struct Route {
    /// A bit for each of the scenario's switches that they go through.
    pub switches: u64,
    /// That of the highest switch on them, where a leaf has 1.
    pub level: u16,
}

impl Route {
    /// Of messages that stay on their node.
    pub const ON_NODE: Self = Self { switches: 0, level: 0 };

    /// Whether a collective that has this one may have messages on the other.
    pub fn covers(self, other: Self) -> bool {
        other.switches & !self.switches == 0 && other.level <= self.level
    }

    /// The last bit stands for all later switches too.
    pub fn bit(switch: usize) -> u64 {
        1 << switch.min(63)
    }
}

/// Those of the recorded job, or of one with another placement.
#[derive(Debug)]
pub(super) struct Routes {
    rank_node: Vec<u32>,
    levels: Levels,
    /// For each of the scenario's switches.
    pub crossings: Vec<Crossing>,
}

impl Routes {
    /// `stored` is the trace's topology.
    pub fn new(
        edits: &Edits,
        plan: &GraphPlan,
        stored: Option<&str>,
    ) -> Result<Self, ScenarioError> {
        let hosts = Vec::from_iter(plan.nodes.iter().map(|node| node.host.as_str()));
        let read = |own: Option<&str>| match own.or(stored) {
            Some(text) => Topology::read(text).or_else(refuse),
            None => refuse(
                "the trace has no topology, so its switches are not known; give it one with `ripplecast restep TRACE --name TRACE --topology FILE`, or add file=topology.conf to --network switch=",
            ),
        };
        let first = read(edits.switches.first().and_then(|it| it.topology.as_deref()))?;
        let crossings = edits.switches.iter().map(|switch| {
            read(switch.topology.as_deref())?.crossing(&switch.name, &hosts).or_else(refuse)
        });
        Ok(Self {
            crossings: crossings.collect::<Result<_, _>>()?,
            levels: first.fabric(&hosts).or_else(refuse)?.levels(),
            rank_node: plan.rank_node.clone(),
        })
    }

    /// `None` unless both are ranks, on two nodes.
    pub fn between(&self, ranks: [RankId; 2]) -> Option<Route> {
        let [one, other] = ranks.map(|rank| self.rank_node.get(rank.index()).copied());
        self.between_nodes([one?, other?])
    }

    pub fn between_nodes(&self, [one, other]: [u32; 2]) -> Option<Route> {
        let crossed = self.crossings.iter().enumerate().filter(|it| it.1.is_between(one, other));
        (one != other).then(|| Route {
            switches: crossed.fold(0, |all, (at, _)| all | Route::bit(at)),
            level: self.levels.between(one, other).saturating_add(1),
        })
    }

    /// The least that covers all routes among some ranks.
    pub fn among(&self, ranks: &[u32]) -> Option<Route> {
        let all = ranks.iter().filter_map(|&rank| self.between([ranks[0], rank].map(RankId)));
        all.reduce(|a, b| Route { switches: a.switches | b.switches, level: a.level.max(b.level) })
    }
}

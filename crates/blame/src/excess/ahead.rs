//! Tells a light rank that was slowed to its peers' pace from one that ran ahead of them for a while.
//!
//! Its own steps look the same either way. It was slowed if another rank of its node was, by as much.

use std::collections::BTreeMap;

use ripplecast_sim::Activity;
use ripplecast_tile::GraphPlan;
use ripplecast_trace::RankId;

use super::{Excess, Slowdown};
use crate::thresholds::{ALIKE, CLOSE};

/// Whether one cause can have slowed two ranks to these paces.
pub(super) fn are_alike(a: f32, b: f32) -> bool {
    ALIKE * (a.min(b) - 1.) > a.max(b) - 1.
}

/// The stretches of slow compute on each node.
pub(super) struct Stretches<'a> {
    plan: &'a GraphPlan,
    nodes: BTreeMap<u32, Vec<Slowdown>>,
}

fn stretches(table: &Excess) -> impl Iterator<Item = &Slowdown> {
    table.faults().1.filter(|own| own.activity == Activity::Compute && !own.is_throughout)
}

impl<'a> Stretches<'a> {
    pub fn of(plan: &'a GraphPlan, table: &Excess) -> Self {
        let mut nodes = BTreeMap::<_, Vec<_>>::new();
        for own in stretches(table) {
            nodes.entry(plan.rank_node[own.rank.index()]).or_default().push(own.clone());
        }
        Self { plan, nodes }
    }

    /// Those of the other ranks of a rank's node.
    pub fn beside(&self, rank: RankId) -> impl Iterator<Item = &Slowdown> {
        let all = self.nodes.get(&self.plan.rank_node[rank.index()]);
        all.into_iter().flatten().filter(move |own| own.rank != rank)
    }

    /// Whether a rank's table has stretches, and each is like one beside it in its steps and its pace.
    pub fn bear_out(&self, table: &Excess) -> bool {
        let has_like = |own: &Slowdown| {
            self.beside(own.rank).any(|it| {
                let first = own.phases.start().max(it.phases.start()).0;
                let shared = (first..own.phases.end().min(it.phases.end()).0 + 1).len();
                CLOSE * shared as f32 > own.steps().max(it.steps()) as f32
                    && are_alike(own.overall_pace, it.overall_pace)
            })
        };
        stretches(table).next().is_some() && stretches(table).all(has_like)
    }
}

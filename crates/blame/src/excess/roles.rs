//! Compares whole ranks: which are slow beside their peers, and which have work that few others do.

use std::collections::BTreeMap;

use ripplecast_tile::{GraphPlan, RegionId};
use ripplecast_trace::RankId;

use super::{Excess, Load, Speciality, Totals};
use crate::stats::{deviations, median, outliers};
use crate::thresholds::{FEWEST, SAME_ROLE, SLOW_DEVIATIONS, SLOW_SHARE, USUAL_PARTS};

fn by_role(loads: &[Load]) -> impl Iterator<Item = Vec<&Load>> {
    let mut roles = BTreeMap::<_, Vec<_>>::new();
    loads.iter().for_each(|own| roles.entry(own.role).or_default().push(own));
    roles.into_values()
}

/// The ranks that are slow throughout, with their paces.
pub(super) fn slow_ranks(plan: &GraphPlan, loads: &[Load]) -> BTreeMap<RankId, f32> {
    let mut paces = BTreeMap::new();
    for mut role in by_role(loads) {
        let least = median(role.iter().map(|own| own.least));
        role.retain(|own| own.share > 0. && own.repeats >= FEWEST);
        add_slow(plan, (role, least), &mut paces);
    }
    paces
}

/// The ranks that have few pieces of work, and compute under half as long as their middle peer.
/// Their pieces may all be unlike, so a long middle one does not show that they are slow.
pub(super) fn idle_ranks(loads: &[Load]) -> impl Iterator<Item = RankId> {
    by_role(loads).flat_map(|role| {
        let middle_ns = f64::from(median(role.iter().map(|own| own.busy_ns as f32)));
        let is_idle = move |own: &&Load| own.repeats < USUAL_PARTS && 2. * own.busy_ns < middle_ns;
        role.into_iter().filter(is_idle).map(|own| own.rank)
    })
}

fn add_slow(plan: &GraphPlan, (role, least): (Vec<&Load>, f32), paces: &mut BTreeMap<RankId, f32>) {
    let error = median(role.iter().map(|own| own.error));
    let node = |own: &Load| plan.rank_node[own.rank.index()];
    let mut nodes = BTreeMap::<u32, Vec<f32>>::new();
    role.iter().for_each(|own| nodes.entry(node(own)).or_default().push(own.share));
    // A node's ranks may differ by more than a slow node does from the others.
    let nodes = BTreeMap::from_iter(nodes.into_iter().filter(|own| own.1.len() >= FEWEST).map(
        |(node, mut shares)| {
            let (middle, [below, _]) = deviations(&mut shares);
            (node, (middle, below / middle, shares.len() as f32))
        },
    ));
    let node_error = error.max(median(nodes.values().map(|own| own.1 / own.2.sqrt())));
    let within = SLOW_DEVIATIONS * error.max(median(nodes.values().map(|own| own.1)));
    let slow_nodes = outliers(nodes.values().map(|own| own.0).collect(), [node_error, least]);
    // A slow node's rank is spared if it lies far below the node's others, or is as quick as its peers.
    let is_with = |own: &Load, share: f32, middle: f32| {
        own.share * (1. + within + SLOW_SHARE) > share
            && (own.share > share.midpoint(middle) || own.share * (1. + within / 2.) > share)
    };
    let of_node = |own: &Load| match (nodes.get(&node(own)), slow_nodes) {
        (Some(&(share, ..)), Some((bar, middle)))
            if share >= bar && is_with(own, share, middle) =>
        {
            share / middle
        }
        _ => 1.,
    };
    let slow_ranks =
        outliers(role.iter().map(|own| own.share / of_node(own)).collect(), [error, least]);
    let pace = |own: &Load| match slow_ranks {
        Some((bar, middle)) if own.share / of_node(own) >= bar => own.share / middle,
        _ => of_node(own),
    };
    let (slow, others): (Vec<&Load>, Vec<&Load>) = role.iter().partition(|own| pace(own) > 1.);
    // So many may be another model of a coupled job, if they make far more calls or far fewer.
    let calls = |ranks: &[&Load]| {
        let each = ranks.iter().map(|own| own.pieces as f32 / own.repeats as f32);
        each.fold([f32::MAX, 0.], |[least, most], own| [least.min(own), most.max(own)])
    };
    let ([a, b], [c, d]) = (calls(&slow), calls(&others));
    let is_apart =
        slow.len() > 1 && 4 * slow.len() > role.len() && (b < SAME_ROLE * c || d < SAME_ROLE * a);
    if is_apart {
        [slow, others].into_iter().for_each(|part| add_slow(plan, (part, least), paces));
    } else {
        paces.extend(slow.iter().map(|own| (own.rank, pace(own))));
    }
}

impl Excess {
    /// Adds the specialities and the totals. `loads` are all the group's, ascending by rank.
    pub(super) fn add_roles(&mut self, plan: &GraphPlan, loads: &[Load]) {
        self.totals.extend(loads.iter().map(|own| {
            (
                own.rank,
                Totals {
                    calls: own.calls.into(),
                    repeats: own.repeats as u64,
                    usual_ns: own.usual_ns as i64,
                    busy_ns: own.busy_ns as i64,
                },
            )
        }));
        let mut regions = BTreeMap::<RegionId, (Vec<RankId>, i64)>::new();
        for role in by_role(loads) {
            let ranks = Vec::from_iter(role.iter().map(|own| own.rank));
            if 2 * ranks.len() < plan.ranks() as usize {
                let busy_ns = role.iter().map(|own| own.busy_ns as i64).sum();
                let others = loads.iter().filter(|own| own.role != role[0].role);
                let most_ns = others.map(|own| own.busy_ns as i64).max();
                let beyond_ns = most_ns.map_or(0, |ns| busy_ns - ns * ranks.len() as i64);
                self.specialities.push(Speciality { ranks, region: None, busy_ns, beyond_ns });
            }
            for (rank, (region, ns)) in
                role.iter().flat_map(|own| own.own_work.iter().map(|it| (own.rank, it)))
            {
                let (ranks, busy_ns) = regions.entry(*region).or_default();
                ranks.push(rank);
                *busy_ns += *ns as i64;
            }
        }
        for (region, (mut ranks, busy_ns)) in regions {
            ranks.sort_unstable();
            let (region, beyond_ns) = (Some(region), busy_ns);
            self.specialities.push(Speciality { ranks, region, busy_ns, beyond_ns });
        }
    }
}

//! The ordinary compute that some ranks have and others lack, such as output or another model's work.
//! It lies above no reference, so it is no entry of the table, but the others wait for it.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use ripplecast_tile::{GraphPlan, Phase, RegionId};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::column::{Amount, TimeKind};
use super::packing::numbers;
use super::table::LossTable;
use super::thresholds::FEWEST;
use crate::Wait;

/// Peers that compute in the same regions.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Role {
    peers: u32,
    /// The group by whose steps they go, if by any.
    group: Option<usize>,
    /// Ascending, each with all that the first of them computes there.
    regions: Vec<(RegionId, Amount)>,
}

impl Role {
    fn total(&self, region: RegionId) -> Option<Amount> {
        Some(self.regions[self.regions.binary_search_by_key(&region, |it| it.0).ok()?].1)
    }
}

/// The median of the peers that run a region in one phase.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Duty {
    region: RegionId,
    ns: i64,
    piece_ns: i64,
    /// Whether only some of the peers that ever run it do so then.
    is_in_turn: bool,
}

/// It is empty if all ranks have the same work.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Duties {
    #[serde(with = "numbers")]
    rank_roles: Arc<[u32]>,
    roles: Vec<Role>,
    /// By peers and phase, ascending by region.
    steps: BTreeMap<(u32, Phase), Vec<Duty>>,
}

impl LossTable {
    pub fn duties(&self, plan: &GraphPlan) -> Duties {
        let compute = self.medians.iter().filter(|it| it.0.1.kind == TimeKind::Compute);
        let unshared = Vec::from_iter(compute.filter(|&(&(peers, _), series)| {
            let all = self.peers[peers as usize].ranks.len();
            self.peers.len() > 1 || series.iter().any(|it| (it.ranks as usize) < all)
        }));
        if unshared.is_empty() && self.peers.iter().all(|it| it.has_steps) {
            return Duties::default();
        }
        let (mut roles, mut places) = (Vec::new(), FxHashMap::default());
        let role = |rank: RankId| {
            let regions = self.compute_of(rank).map(|it| (it.0, it.1)).sorted_by_key(|it| it.0);
            let (peers, own) = (self.peers_index(rank), self.peers_of(rank));
            *places.entry((peers, regions.clone().map(|it| it.0).collect_vec())).or_insert_with(
                || {
                    let group = own.has_steps.then_some(own.group);
                    roles.push(Role { peers, group, regions: regions.collect() });
                    roles.len() as u32 - 1
                },
            )
        };
        let rank_roles = Arc::from_iter((0..plan.ranks()).map(RankId).map(role));
        let mut runners = FxHashMap::<_, usize>::default();
        for (&role, ranks) in rank_roles.iter().counts() {
            let Role { peers, regions, .. } = &roles[role as usize];
            regions.iter().for_each(|it| *runners.entry((*peers, it.0)).or_default() += ranks);
        }
        let mut steps = BTreeMap::<_, Vec<_>>::new();
        let in_group = self.peers.iter().filter(|it| it.has_steps).counts_by(|it| it.group);
        for (&(peers, column), series) in unshared {
            let (own, region) = (&self.peers[peers as usize], column.region);
            let differs =
                |ranks: u32| in_group[&own.group] > 1 || (ranks as usize) < own.ranks.len();
            for median in series.iter().filter(|it| differs(it.ranks)) {
                let phase = Phase(plan.groups[own.group].start_up.0 + median.row);
                steps.entry((peers, phase)).or_default().push(Duty {
                    region,
                    ns: median.amount.ns,
                    piece_ns: median.amount.piece_ns() as i64,
                    is_in_turn: Some(&(median.ranks as usize)) < runners.get(&(peers, region)),
                });
            }
        }
        Duties { rank_roles, roles, steps }
    }
}

impl Duties {
    /// What the waits in some phases need.
    #[must_use]
    pub fn only(&self, has: impl Fn(Phase) -> bool) -> Self {
        let steps = self.steps.iter().filter(|(key, _)| has(key.1) || has(Phase(key.1.0 + 1)));
        let steps = steps.map(|(&key, duties)| (key, duties.clone())).collect();
        Self { rank_roles: self.rank_roles.clone(), roles: self.roles.clone(), steps }
    }

    fn of(&self, role: &Role, phase: Phase) -> &[Duty] {
        self.steps.get(&(role.peers, phase)).map_or(&[], Vec::as_slice)
    }

    /// By region, how much more a wait's cause had to do than the waiter. That made it late by some time,
    /// and lies within the time for which it had been free.
    #[inline(always)]
    pub fn beyond(
        &self,
        plan: &GraphPlan,
        wait: &Wait,
        [late_ns, free_ns]: [i64; 2],
    ) -> Vec<(RegionId, i64)> {
        if self.roles.is_empty() || late_ns == 0 {
            return Vec::new();
        }
        let [cause, waiter] =
            [wait.cause, wait.rank].map(|it| &self.roles[self.rank_roles[it.index()] as usize]);
        // A rank's own piece may be shorter than the median.
        let fits = |piece_ns: i64| piece_ns / 2 <= free_ns;
        if cause.group != Some(plan.group_at(wait.phase)) {
            return whole_run([cause, waiter], wait.cause_region, fits);
        }
        let is_like = |ns: i64| (ns / 2..2 * ns).contains(&late_ns);
        let in_phase = |phase: Phase| {
            let theirs = self.of(waiter, phase);
            let more = |duty: &Duty| {
                cause.total(duty.region).filter(|_| fits(duty.piece_ns))?;
                let like = theirs.binary_search_by_key(&duty.region, |it| it.region).ok();
                let like = like.map(|at| theirs[at]).filter(|it| !it.is_in_turn);
                let ns = duty.ns - waiter.total(duty.region).and(like).map_or(0, |it| it.ns);
                // The table does not say whose turn it was.
                (ns > 0 && (!duty.is_in_turn || is_like(ns))).then_some((duty.region, ns))
            };
            self.of(cause, phase).iter().filter_map(more).collect_vec()
        };
        // Work that ends a step holds the others up in the next one.
        let [now, before] = [0, 1].map(|back| in_phase(Phase(wait.phase.0.saturating_sub(back))));
        let [now_ns, before_ns] = [&now, &before].map(|all| all.iter().map(|it| it.1).sum::<i64>());
        if is_like(before_ns) && 2 * now_ns <= late_ns { before } else { now }
    }
}

/// The same for two ranks that share no steps, from their totals in the regions that the cause runs about
/// as often as the one that it came from.
fn whole_run(
    [cause, waiter]: [&Role; 2],
    last: RegionId,
    fits: impl Fn(i64) -> bool,
) -> Vec<(RegionId, i64)> {
    let Some(last) = cause.total(last).filter(|_| !std::ptr::eq(cause, waiter)) else {
        return Vec::new();
    };
    let is_rare = |all: Amount| all.pieces < FEWEST as u64;
    let along = cause.regions.iter().filter(|&&(_, all)| {
        2 * all.pieces >= last.pieces
            && is_rare(all) == is_rare(last)
            && fits(all.piece_ns() as i64)
    });
    let more =
        along.map(|&(region, all)| (region, all.ns - waiter.total(region).map_or(0, |it| it.ns)));
    more.filter(|it| it.1 > 0).collect()
}

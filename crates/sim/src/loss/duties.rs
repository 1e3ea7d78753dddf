//! The ordinary compute that some ranks have and others lack, such as output or another model's work.
//! It lies above no reference, so it is no entry of the table, but the others wait for it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::{Either, Itertools};
use ripplecast_tile::{GraphPlan, Phase, RegionId};
use ripplecast_trace::RankId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::column::{Amount, TimeKind};
use super::mend::kept;
use super::packing::numbers;
use super::runners::Runners;
use super::table::LossTable;
use super::thresholds::{FEWEST, WIDE_GAP};
use crate::Wait;

/// So many comparisons are kept.
const MOST_KEPT: usize = 1_024;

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
    runners: Runners,
}

impl Duty {
    fn may_be_run_by(&self, rank: RankId) -> bool {
        !self.is_in_turn || self.runners.may_have(rank)
    }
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
                    runners: median.runners,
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

    /// What the first role has beyond the second, region by region.
    fn surplus(&self, [own, other]: [&Role; 2], phase: Phase) -> Vec<Duty> {
        let theirs = self.of(other, phase);
        let more = |duty: &Duty| {
            own.total(duty.region)?;
            let like = theirs.binary_search_by_key(&duty.region, |it| it.region).ok();
            let like = like.map(|at| theirs[at]).filter(|it| !it.is_in_turn);
            let ns = duty.ns - other.total(duty.region).and(like).map_or(0, |it| it.ns);
            (ns > 0).then_some(Duty { ns, ..*duty })
        };
        self.of(own, phase).iter().filter_map(more).collect()
    }

    fn in_phase(&self, [cause, waiter]: [&Role; 2], phase: Phase) -> Surplus {
        let (in_turn, mut more): (Vec<_>, Vec<_>) =
            self.surplus([cause, waiter], phase).into_iter().partition(|duty| duty.is_in_turn);
        let span_ns = more.iter().map(|duty| duty.ns).sum();
        let (waiters_turns, instead) =
            self.surplus([waiter, cause], phase).into_iter().partition(|duty| duty.is_in_turn);
        set_off(&mut more, instead);
        Surplus { waiters_turns, ..Surplus::new([more, in_turn].concat(), span_ns) }
    }
}

/// What one role has to do beyond another.
struct Surplus {
    /// Descending.
    duties: Vec<Duty>,
    /// How long it takes to do them all.
    span_ns: i64,
    /// The turns that ranks of the other role have meanwhile.
    waiters_turns: Vec<Duty>,
}

impl Surplus {
    fn new(mut duties: Vec<Duty>, span_ns: i64) -> Self {
        duties.retain(|duty| duty.ns > 0);
        duties.sort_by_key(|duty| Reverse(duty.ns));
        Self { duties, span_ns, waiters_turns: Vec::new() }
    }

    /// Those that can have made a rank late by some time, within the time for which it had been free. If that
    /// has no room for all, or ranks take turns, only a duty's length tells that it was there.
    fn within(&self, wait: &Wait, [late_ns, free_ns]: [i64; 2]) -> Vec<(RegionId, i64)> {
        // A rank's own piece may be shorter than the median.
        let fitting = (self.duties.iter())
            .filter(|duty| duty.piece_ns / 2 <= free_ns && duty.may_be_run_by(wait.cause));
        if self.span_ns / 2 <= free_ns {
            let sum_ns = |has: &dyn Fn(&Duty) -> bool| {
                fitting.clone().filter(|duty| has(duty)).map(|duty| duty.ns).sum::<i64>()
            };
            // A turn is one region or several, whichever is nearer to what the fixed duties leave.
            let left_ns = late_ns - sum_ns(&|duty| !duty.is_in_turn);
            let is_whole = |duty: &Duty| duty.is_in_turn && is_like(duty.ns, late_ns);
            let is_part = |duty: &Duty| duty.is_in_turn && duty.ns / 2 <= left_ns;
            let (whole_ns, parts_ns) = (sum_ns(&is_whole), sum_ns(&is_part));
            let has_parts = is_like(parts_ns, left_ns)
                && (parts_ns - left_ns).abs() < (whole_ns - left_ns).abs();
            // A waiter that has a turn too waits only for the difference.
            let waiters = self.waiters_turns.iter().filter(|duty| duty.may_be_run_by(wait.rank));
            let has_all = !has_parts && whole_ns == 0 && {
                let waiters_ns = waiters.map(|duty| duty.ns).sum::<i64>();
                waiters_ns > 0 && is_like(sum_ns(&|duty| duty.is_in_turn) - waiters_ns, left_ns)
            };
            let is_its =
                |duty: &Duty| has_all || if has_parts { is_part(duty) } else { is_whole(duty) };
            let all = fitting.filter(|duty| !duty.is_in_turn || is_its(duty));
            return all.map(|duty| (duty.region, duty.ns)).collect();
        }
        let like = fitting.filter(|duty| is_like(duty.ns, late_ns)).exactly_one().ok();
        like.map(|duty| (duty.region, duty.ns)).into_iter().collect()
    }
}

fn is_like(ns: i64, late_ns: i64) -> bool {
    (ns / 2..2 * ns).contains(&late_ns)
}

/// Compares the ranks of waits that come in order of time, and keeps the latest comparisons.
#[derive(Default)]
pub struct Comparer(FxHashMap<([u32; 2], Either<Phase, RegionId>), Surplus>);

impl Comparer {
    /// By region, how much more a wait's cause had to do than the waiter. That made it late by some time,
    /// and lies within the time for which it had been free.
    #[inline(always)]
    pub fn beyond(
        &mut self,
        (plan, duties): (&GraphPlan, &Duties),
        wait: &Wait,
        times_ns @ [late_ns, _]: [i64; 2],
    ) -> Vec<(RegionId, i64)> {
        if duties.roles.is_empty() || late_ns == 0 {
            return Vec::new();
        }
        if self.0.len() >= MOST_KEPT {
            self.0.clear();
        }
        let places = [wait.cause, wait.rank].map(|it| duties.rank_roles[it.index()]);
        let (roles, last) = (places.map(|at| &duties.roles[at as usize]), wait.cause_region);
        if roles[0].group != Some(plan.group_at(wait.phase)) {
            return self
                .0
                .entry((places, Either::Right(last)))
                .or_insert_with(|| whole_run(roles, last))
                .within(wait, times_ns);
        }
        // Work that ends a step holds the others up in the next one.
        let [now, before] = [0, 1].map(|back| {
            let phase = Phase(wait.phase.0.saturating_sub(back));
            self.0
                .entry((places, Either::Left(phase)))
                .or_insert_with(|| duties.in_phase(roles, phase))
                .within(wait, times_ns)
        });
        let [now_ns, before_ns] = [&now, &before].map(|all| all.iter().map(|it| it.1).sum::<i64>());
        if is_like(before_ns, late_ns) && 2 * now_ns <= late_ns { before } else { now }
    }
}

/// Takes what the waiter has to do instead off the cause's work: off a part of about its length, or else off all.
fn set_off(more: &mut [Duty], instead: Vec<Duty>) {
    more.sort_by_key(|duty| duty.ns);
    let (mut next, mut unmatched_ns) = (0, 0);
    for ns in instead.iter().map(|duty| duty.ns).sorted() {
        let reach_ns = (ns as f64 * WIDE_GAP) as i64;
        next += more[next..].partition_point(|duty| duty.ns < ns - reach_ns);
        match more.get_mut(next).filter(|duty| duty.ns <= ns + reach_ns) {
            Some(like) => (like.ns, next) = ((like.ns - ns).max(0), next + 1),
            None => unmatched_ns += ns,
        }
    }
    let left = kept(more.iter().map(|duty| duty.ns).sum(), unmatched_ns);
    more.iter_mut().for_each(|duty| duty.ns = (duty.ns as f64 * left) as i64);
}

/// For two ranks that share no steps: their totals in the regions that the cause runs about as often as the
/// one that it came from.
fn whole_run([cause, waiter]: [&Role; 2], last: RegionId) -> Surplus {
    let (last, is_rare) = (cause.total(last), |all: Amount| all.pieces < FEWEST as u64);
    let along = cause.regions.iter().filter(|&&(_, all)| {
        last.is_some_and(|last| 2 * all.pieces >= last.pieces && is_rare(all) == is_rare(last))
    });
    let more = along.map(|&(region, all)| Duty {
        region,
        ns: all.ns - waiter.total(region).map_or(0, |it| it.ns),
        piece_ns: all.piece_ns() as i64,
        is_in_turn: false,
        runners: Runners::default(),
    });
    Surplus::new(more.collect(), 0)
}

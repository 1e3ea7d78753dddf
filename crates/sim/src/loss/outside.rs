//! Holds a rank's delays in start-up or shut-down to all its compute there.
//!
//! Compute is named after the call that follows it. Outside the loop, peers often make their calls in
//! unlike orders, so one's work lies in a region in which the others have next to none. That is no delay.

use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_tile::GraphPlan;
use ripplecast_trace::RankId;

use super::Stage;
use super::column::TimeKind;
use super::delays::{Found, least_outside_ns};
use super::entries::Delay;
use super::layout::bundles;
use super::peers::PeerGroup;
use super::stats::median;
use super::thresholds::{DEVIATIONS, MOST_SCATTER};
use super::totals::Totals;

/// By rank, all its compute in start-up and in shut-down.
fn compute_ns(plan: &GraphPlan, totals: &Totals) -> Vec<[i64; 2]> {
    let mut all = vec![[0; 2]; plan.ranks() as usize];
    for (at, ranks) in bundles(plan).enumerate() {
        let lanes = totals.of_bundle(at).compute_outside_ns();
        ranks.iter().zip(lanes).for_each(|(rank, ns)| all[rank.index()] = ns);
    }
    all
}

/// Takes off those delays what their rank makes up for in other regions, if that is more than scatter.
pub(super) fn net_delays(
    plan: &GraphPlan,
    (groups, rank_peers): (&[PeerGroup], &[u32]),
    totals: &Totals,
    found: &mut Found,
) {
    let place = |delay: &Delay| {
        let stage = match Stage::of(plan, delay.phase) {
            Stage::StartUp => 0,
            Stage::Steps => return None,
            Stage::ShutDown => 1,
        };
        (delay.column.kind == TimeKind::Compute).then_some((delay.rank, stage))
    };
    let each = found.delays.iter().filter_map(|delay| Some((place(delay)?, delay.excess_ns)));
    let delayed_ns = each.into_grouping_map().sum();
    if delayed_ns.is_empty() {
        return;
    }
    let (compute_ns, mut medians_ns) = (compute_ns(plan, totals), BTreeMap::new());
    let mut share_left = |(rank, stage): (RankId, usize)| {
        let peers = rank_peers[rank.index()];
        let median_ns = *medians_ns.entry((peers, stage)).or_insert_with(|| {
            let ranks = groups[peers as usize].ranks.iter();
            median(ranks.map(|peer| compute_ns[peer.index()][stage] as f64))
        });
        let scatter_ns = DEVIATIONS * MOST_SCATTER * median_ns;
        let (excess_ns, net_ns) =
            (delayed_ns[&(rank, stage)] as f64, compute_ns[rank.index()][stage] as f64 - median_ns);
        if excess_ns - net_ns <= scatter_ns {
            1.
        } else if net_ns > scatter_ns.max(least_outside_ns(plan) as f64) {
            net_ns / excess_ns
        } else {
            0.
        }
    };
    let uneven = BTreeMap::from_iter(found.uneven.drain(..));
    for (at, mut delay) in std::mem::take(&mut found.delays).into_iter().enumerate() {
        let share = place(&delay).map_or(1., &mut share_left);
        if share == 0. {
            continue;
        }
        if share < 1. {
            delay.excess_ns = (delay.excess_ns as f64 * share) as i64;
        }
        found.uneven.extend(uneven.get(&at).map(|&piece_ns| (found.delays.len(), piece_ns)));
        found.delays.push(delay);
    }
}

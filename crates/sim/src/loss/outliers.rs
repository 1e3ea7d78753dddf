//! Which ranks' paces stand out from the spread of their peers'. The others' levels are uneven load.

use itertools::Itertools;
use ripplecast_tile::GraphPlan;
use ripplecast_trace::RankId;

use super::entries::Pace;
use super::peers::PeerGroup;
use super::stats::median;
use super::thresholds::{
    DEVIATIONS, FEWEST, KNOWN_ERROR, LEAST_SHARE, SPIKE, USUAL_PARTS, WIDE_GAP,
};

/// Of some paces, the upper ones that stand out: beyond the spread of those below and clear of them, or by
/// a wide gap. Each is known to within `error`.
fn outliers<T>(mut all: Vec<(f64, T)>, error: f64) -> impl Iterator<Item = T> {
    // A rank with far less work, such as a master, says nothing about the spread of the others.
    all.retain(|(pace, _)| SPIKE * pace >= 1.);
    all.sort_by(|left, right| left.0.total_cmp(&right.0));
    // The largest of n normal values lies about sqrt(2 ln n) deviations out.
    let deviations = DEVIATIONS.max(1.5 + (2. * libm::log(all.len() as f64)).sqrt());
    let stands_out = |&first: &usize| {
        let at = |percent: usize| all[(first * percent / 100).min(first - 1)].0;
        let (pace, middle, next) = (all[first].0, at(50), at(100));
        // No smaller gap is clear, and few are as wide, so the rest is seldom worked out.
        if pace - next < LEAST_SHARE / 2. {
            return false;
        }
        // A few ranks may well lie closer together than their loads scatter.
        let deviation = (at(84) - at(16)) / 2. * (1. + 2. / first as f64);
        // One light rank among a few widens only the lower half.
        let deviation =
            if first > FEWEST + 1 { deviation.min(SPIKE * (at(84) - at(34))) } else { deviation };
        // So does a lighter model among many.
        let deviation = if first >= USUAL_PARTS { deviation.min(next - middle) } else { deviation };
        // Loads that lie in tight clusters have no such spread, however far apart those are.
        let gap = median(all[..first].windows(2).map(|pair| pair[1].0 - pair[0].0));
        let deviation = if first > FEWEST { deviation.min(gap * first as f64) } else { deviation };
        // The part of the spread that is only the scatter of the steps is known, and need not be estimated.
        let deviation = (deviation - 2. * error).max(KNOWN_ERROR * error);
        let bar = (deviations * deviation).max(LEAST_SHARE * middle);
        let clear = (deviations * deviation).clamp(LEAST_SHARE / 2., LEAST_SHARE).max(bar / 4.);
        pace - middle >= bar && pace - next >= clear
            || pace >= next * (1. + WIDE_GAP.max(deviations * error))
    };
    let first = (all.len().div_ceil(2).max(1)..all.len()).find(stands_out).unwrap_or(all.len());
    all.into_iter().skip(first).map(|(_, whose)| whose)
}

/// Ascending. A node's ranks together scatter less than each, so nodes are compared too.
pub(super) fn slow_ranks(plan: &GraphPlan, groups: &[PeerGroup], paces: &[Pace]) -> Vec<RankId> {
    let mut slow = Vec::new();
    for peers in groups {
        let ranks =
            peers.ranks.iter().filter_map(|&rank| Some((paces[rank.index()].ratio()?, rank)));
        let error = median(peers.ranks.iter().map(|rank| paces[rank.index()].error()));
        let nodes = ranks.clone().into_group_map_by(|(_, rank)| plan.rank_node[rank.index()]);
        let nodes =
            nodes.into_iter().sorted_by_key(|node| node.0).filter(|node| node.1.len() > FEWEST);
        let nodes =
            nodes.map(|(_, ranks)| (median(ranks.iter().map(|rank| rank.0)), ranks)).collect_vec();
        if nodes.len() > FEWEST {
            slow.extend(outliers(nodes, error).flatten().map(|(_, rank)| rank));
        }
        slow.extend(outliers(ranks.collect(), error));
    }
    slow.into_iter().sorted_unstable().dedup().collect()
}

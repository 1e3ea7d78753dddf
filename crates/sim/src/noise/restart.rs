//! Where noise may restart.
//!
//! Random noise has no memory, so all that a restart forgets is which detours were under way at its
//! cut. That depends on how long each rank had waited there, and may decide all that the noise costs
//! until the next cut: a step that begins with exchanges passes any such detour on to everyone.
//! So restarts are rare among the cuts, which keeps them within 1% of the time that the noise adds,
//! as `benches/restarts.py` measures it.
//!
//! The rule counts cuts and reads no times. It so holds however other changes shorten the steps, and
//! a further change meets the same detours, among which its effect would otherwise be lost.

use std::ops::Range;

use ripplecast_tile::GraphPlan;
use ripplecast_trace::RankId;

use super::{Pattern, Sharing};
use crate::scenario::select::Selection;

/// The fewest fixed cuts in a segment. It is a prime, so that restarts keep no rhythm with the job.
const SEGMENT_CUTS: u32 = 127;
/// No job passes cuts faster.
const SHORTEST_CUT_NS: f64 = 100.;
/// The share of a crowd's cuts that may come while nobody is in a detour.
const CUTS_IN_LULLS: f64 = 0.002;

/// When one source may restart.
#[derive(Clone, Debug)]
pub(crate) enum Restart {
    /// So many ranks are in detours that some always are, as they are when a segment begins.
    Crowded,
    /// A segment begins with no detour under way. Otherwise, so many are on average.
    Sparse { under_way: f64 },
    /// Noise in some steps keeps one clock through their windows, and arrives there with detours under way.
    Outside(Range<u32>),
    /// Repeating detours can delay some rounds of work until they last whole periods, and then keep
    /// falling into the same waits. Every restart would undo that. And a detour that counts only in
    /// some regions can last through any number of cuts.
    Never,
}

impl Restart {
    /// Whether a segment of so many fixed cuts may end before the window `next`.
    pub fn all_allow(sources: &[Self], cuts: u32, next: u32) -> bool {
        let sparse =
            |own: &Self| if let &Self::Sparse { under_way } = own { under_way } else { 0. };
        // While a cut waits out some detours others begin, so one quiet start spares several cuts.
        let spared = libm::exp(sources.iter().map(sparse).sum::<f64>() - 1.).max(1.);
        sources.iter().all(|own| match own {
            Self::Crowded => cuts >= SEGMENT_CUTS,
            Self::Sparse { .. } => f64::from(cuts / SEGMENT_CUTS) >= spared,
            Self::Outside(windows) => next <= windows.start || windows.end <= next,
            Self::Never => false,
        })
    }
}

impl Sharing {
    /// How many of the selected ranks, or of their nodes, have detours of their own.
    pub fn owners(self, plan: &GraphPlan, selection: &Selection) -> usize {
        let ranks = (0..plan.ranks()).map(RankId).filter(|&rank| selection.has_rank(rank));
        match self {
            Self::Rank => ranks.count(),
            Self::Node => {
                let mut is_noisy = vec![false; plan.nodes.len()];
                ranks.for_each(|rank| is_noisy[plan.rank_node[rank.index()] as usize] = true);
                is_noisy.into_iter().filter(|&own| own).count()
            }
            Self::All => 1,
        }
    }
}

impl Pattern {
    /// Also decides whether its segments begin with detours under way.
    pub fn restart(&mut self, plan: &GraphPlan, sharing: Sharing, of: &Selection) -> Restart {
        let Self::Random { detour_ns, mean_gap_ns, lead_ns, .. } = self else {
            return Restart::Never;
        };
        let under_way = sharing.owners(plan, of) as f64 * *detour_ns as f64 / *mean_gap_ns as f64;
        // In a lull the job races through cut after cut, and a start among detours would end that.
        let in_lulls = libm::exp(-under_way) * *detour_ns as f64 / SHORTEST_CUT_NS;
        let restart = match of.limits() {
            [_, true, _] => Restart::Outside(of.windows(plan)),
            [_, _, true] => Restart::Never,
            _ if in_lulls <= CUTS_IN_LULLS => Restart::Crowded,
            _ => return Restart::Sparse { under_way },
        };
        *lead_ns = *detour_ns;
        restart
    }

    /// Its longest detour, and the share of the time in detours, each weighted by its length against that.
    pub fn longest(&self) -> (i64, f64) {
        match self {
            &Self::Random { detour_ns, mean_gap_ns, .. } => {
                (detour_ns, 1. - libm::exp(-detour_ns as f64 / mean_gap_ns as f64))
            }
            Self::Cycle(cycle) => {
                let longest_ns = cycle.lengths_ns.iter().copied().fold(1, i64::max);
                let squares: f64 = cycle.lengths_ns.iter().map(|&ns| ns as f64 * ns as f64).sum();
                (longest_ns, squares / longest_ns as f64 / cycle.period_ns as f64)
            }
        }
    }
}

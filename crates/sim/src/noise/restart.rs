//! How often a source of noise may restart.
//!
//! A restart forgets where the job stood among the detours, which moves the run by up to about one
//! detour. The rule keeps that within 1% of the time that the noise adds, as `benches/restarts.py`
//! measures it. It reads the trace's fixed cuts and the noise, and nothing else: a further
//! change must meet the same detours, or its effect would be lost among theirs.

use ripplecast_tile::GraphPlan;
use ripplecast_trace::RankId;

use super::{Pattern, Sharing};
use crate::scenario::select::Selection;

/// Noise is *crowded* if about so many ranks or nodes are in a long detour at any time. Then every
/// cut meets one, and no one phase matters.
const CROWD: f64 = 8.;
/// So many fixed cuts of crowded noise make a segment, however short they were in the recording.
const CROWDED_CUTS: u32 = 4;
/// A cut is followed by a lull about so many times as often as nobody is in a detour.
const LULL_CHANCE: f64 = 3.;
const SHORTEST_CUT_NS: f64 = 1000.;
/// The share of the noise's time that lost lulls may add.
const ALLOWANCE: f64 = 0.005;
/// The recorded length of a segment, in longest detours.
const RANDOM_DETOURS: i64 = 50;
const CROWDED_DETOURS: i64 = 100;

/// A segment as far as one of its fixed cuts, in the recording.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Span {
    pub ns: i64,
    pub cuts: u32,
}

/// When one source may restart.
#[derive(Clone, Debug)]
pub(crate) enum Restart {
    /// A segment lasts at least `least_ns`.
    Crowded {
        detour_ns: i64,
        least_ns: i64,
    },
    Random {
        detour_ns: i64,
    },
    /// Repeating detours can delay some rounds of work until they last whole periods, and then keep
    /// falling into the same waits, even in a crowd. Every restart would undo that. Any change of pace
    /// can bring it about, and a trace's cuts do not show whether it can happen.
    Never,
}

impl Restart {
    pub fn may_follow(&self, span: Span) -> bool {
        match self {
            Self::Crowded { detour_ns, least_ns } => {
                span.cuts >= CROWDED_CUTS && span.ns >= *least_ns
                    || span.ns / CROWDED_DETOURS >= *detour_ns
            }
            Self::Random { detour_ns } => span.ns / RANDOM_DETOURS >= *detour_ns,
            Self::Never => false,
        }
    }
}

/// Now and then nobody in a crowd is in a detour, and the job races through cut after cut. A restart
/// ends such a lull. This is the length of a segment that keeps the loss within its allowance.
fn least_crowded_ns(detour_ns: i64, crowd: f64) -> i64 {
    let lull_ns = detour_ns as f64 / crowd;
    let cuts_in_lulls = (LULL_CHANCE * libm::exp(-crowd) * lull_ns / SHORTEST_CUT_NS).min(1.);
    if cuts_in_lulls > ALLOWANCE { (lull_ns * cuts_in_lulls / ALLOWANCE) as i64 } else { 0 }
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
    /// Fits it to the number of ranks or nodes that have detours of their own.
    pub fn restart_among(&mut self, owners: usize) -> Restart {
        let (detour_ns, share) = self.longest();
        let crowd = owners as f64 * share;
        let (is_crowded, least_ns) = (crowd >= CROWD, least_crowded_ns(detour_ns, crowd));
        match self {
            // In a crowd some detours are under way at every cut. Otherwise a cut shows that none is.
            Self::Random { lead_ns, .. } if is_crowded => {
                *lead_ns = detour_ns;
                Restart::Crowded { detour_ns, least_ns }
            }
            Self::Random { .. } => Restart::Random { detour_ns },
            Self::Cycle(_) => Restart::Never,
        }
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

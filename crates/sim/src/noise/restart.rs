//! Where noise may restart.
//!
//! Random noise has no memory, so all that a restart forgets is which detours were under way at its
//! cut. That can decide all that the noise costs: a step that begins with exchanges passes any such
//! detour on to everyone. So noise restarts only where the chances of those are known without the past,
//! and each timeline is then as likely as with one clock.
//!
//! The rule reads no times. It so holds however other changes shorten the steps, and a further change
//! meets the same detours, among which its effect would otherwise be lost.

use std::ops::Range;

use ripplecast_tile::GraphPlan;
use ripplecast_trace::RankId;

use super::{Pattern, Sharing};
use crate::scenario::select::Selection;

/// If so many ranks or nodes are in a detour at a time, some are as the run begins.
const CROWD: f64 = 8.;

/// At which fixed cuts one source may restart.
#[derive(Clone, Debug)]
pub(crate) enum Restart {
    /// All ranks have the same detours, and the last to reach a cut shows that none is under way.
    Anywhere,
    /// Noise in some steps has moved nothing before their windows, so it meets them at a moment like any other.
    Outside(Range<u32>),
    /// Whether a rank is in a detour at a cut depends on how long it has waited there. And repeating
    /// detours can delay some rounds of work until they last whole periods, and then keep falling into
    /// the same waits.
    Never,
}

impl Restart {
    /// Whether a segment may begin with this window.
    pub fn allows(&self, next: u32) -> bool {
        match self {
            Self::Anywhere => true,
            Self::Outside(windows) => next <= windows.start || windows.end <= next,
            Self::Never => false,
        }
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
        let (owners, (_, share)) = (sharing.owners(plan, of), self.longest());
        let Self::Random { detour_ns, lead_ns, .. } = self else { return Restart::Never };
        let [in_some_ranks, in_some_steps, in_some_regions] = of.limits();
        if in_some_steps || owners as f64 * share >= CROWD {
            *lead_ns = *detour_ns;
        }
        if in_some_steps {
            Restart::Outside(of.windows(plan))
        } else if owners == 1 && !in_some_ranks && !in_some_regions {
            Restart::Anywhere
        } else {
            Restart::Never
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

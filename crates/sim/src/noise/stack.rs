//! Sources of noise that *stack*: where their detours overlap, the work pays for each in full.
//!
//! Detours that merge have no sum short of a step for each. Stacked ones add up source by source, so
//! each source leaps by itself. Work ends when the time less all detours first reaches its length,
//! which does not depend on how it is cut. Detours are shortened by the share that would have
//! overlapped, so the sources take together what they would take merged.

use std::cmp::Ordering;
use std::sync::Arc;

use ripplecast_tile::program::Mask;

use super::leap::Reel;
use super::{Detours, Pattern, STOP_TURNS};
use crate::scenario::select::Selection;
use crate::span::latest_ns;
use crate::stop;
use crate::vector::Vector;

/// A *fine* source's detours are on average no longer, and no further apart.
const FINE_DETOUR_NS: f64 = 100e3;
const FINE_GAP_NS: f64 = 8e6;

/// Makes a scenario's sources stack if two fine ones meet. Of any two that meet, one must select all
/// that the other does, since a source has the same detours wherever it applies.
pub(crate) fn stack(patterns: &mut [Pattern], selections: &[&Selection]) {
    let all = 0..patterns.len();
    let pairs = all.clone().flat_map(|a| (0..a).map(move |b| (a, b)));
    let mut meeting = pairs.filter(|&(a, b)| selections[a].meets(selections[b]));
    let is_nested = |(a, b): (usize, usize)| {
        selections[a].covers(selections[b]) || selections[b].covers(selections[a])
    };
    if !meeting.clone().any(|(a, b)| patterns[a].is_fine() && patterns[b].is_fine())
        || !meeting.all(is_nested)
    {
        return;
    }
    // Of two that select the same, the coarser is shortened: the finer's detours lengthen it again.
    let is_outside = |a: usize, b: usize| {
        let order = patterns[a].means_ns()[0].total_cmp(&patterns[b].means_ns()[0]).then(a.cmp(&b));
        selections[a].covers(selections[b])
            && (order == Ordering::Less || !selections[b].covers(selections[a]))
    };
    let stacked = |own: usize| {
        let outer = all.clone().filter(|&other| is_outside(other, own));
        patterns[own].stacked(outer.map(|other| 1. - patterns[other].share()).product())
    };
    let stacked = Vec::from_iter(all.clone().map(stacked));
    patterns.clone_from_slice(&stacked);
}

impl Pattern {
    pub(super) fn stacks(&self) -> bool {
        match self {
            &Self::Random { stacks, .. } => stacks,
            Self::Cycle(cycle) => cycle.stacks,
        }
    }

    /// Of the time.
    pub fn share(&self) -> f64 {
        let [detour_ns, gap_ns] = self.means_ns();
        match self {
            Self::Random { .. } => 1. - libm::exp(-detour_ns / gap_ns),
            Self::Cycle(_) => detour_ns / gap_ns,
        }
    }

    /// The mean length of a detour, and the mean time from one's start to the next one's.
    fn means_ns(&self) -> [f64; 2] {
        match self {
            &Self::Random { detour_ns, mean_gap_ns, .. } => [detour_ns as f64, mean_gap_ns as f64],
            Self::Cycle(cycle) => {
                [cycle.busy_ns, cycle.period_ns].map(|ns| ns as f64 / cycle.lengths_ns.len() as f64)
            }
        }
    }

    fn is_fine(&self) -> bool {
        let [detour_ns, gap_ns] = self.means_ns();
        detour_ns <= FINE_DETOUR_NS && gap_ns <= FINE_GAP_NS
    }

    /// With the same starts, and at most this part of its share.
    fn stacked(&self, part: f64) -> Self {
        match *self {
            Self::Cycle(ref cycle) => Self::Cycle(Arc::new(cycle.stacked(part))),
            Self::Random { mut detour_ns, mean_gap_ns, cell_bits, lead_ns, ref reel, .. } => {
                if part < 1. {
                    let ns = mean_gap_ns as f64 * -libm::log1p(-self.share() * part);
                    detour_ns = (ns as i64).clamp(1, detour_ns);
                }
                let reel = reel.as_ref().map(|_| Reel::shared((detour_ns, mean_gap_ns, cell_bits)));
                let (stacks, from_waits) = (true, false);
                Self::Random {
                    detour_ns,
                    mean_gap_ns,
                    cell_bits,
                    lead_ns,
                    reel,
                    stacks,
                    from_waits,
                }
            }
        }
    }
}

/// [`super::finish`] for sources that stack. Each in turn lengthens the work, until none does.
#[inline(always)]
pub(super) fn finish<V: Vector>(
    (patterns, sources, zero_ns): (&[Pattern], &mut [Detours<V::Word>], i64),
    active: u32,
    [now_ns, mut end_ns]: [V; 2],
    mask: Mask,
) -> V {
    // How far each source's own detours have taken the work.
    let mut nows_ns = [now_ns; u32::BITS as usize];
    for turn in 1u32.. {
        let mut is_done = true;
        for (source, own) in sources.iter_mut().enumerate() {
            if active >> source & 1 == 1 && V::load(&own.start_ns, mask).less(end_ns, mask) != 0 {
                let (mut work, until_ns) =
                    ([nows_ns[source], end_ns], V::splat(latest_ns::<V::Word>()));
                own.take((&patterns[source], zero_ns), &mut work, until_ns, mask);
                is_done &= end_ns.less(work[1], mask) == 0;
                [nows_ns[source], end_ns] = work;
            }
        }
        if is_done {
            break;
        } else if turn.is_multiple_of(STOP_TURNS) {
            stop::check();
        }
    }
    end_ns
}

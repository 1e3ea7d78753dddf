//! Ranks that rise above all that an uneven load ever reaches.
//!
//! Where the load moves, any rank lies far above the median now and then, so a fault's delays look like everybody's.
//! But the heaviest rank of a step, which sets its length, keeps below a ceiling. What passes that is not the load.
//! Both are measured from the median rank. A deep wave moves that too, so they are then measured as they are.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::{USUAL_PARTS, WIDE_GAP};
use ripplecast_sim::loss::{PeerGroup, Stage, TimeKind};
use ripplecast_trace::RankId;

use super::case::Case;
use super::lines::{Line, Span};
use super::thresholds::{ALIKE, FEWEST, SPELL_STEPS};
use crate::stats::median_ns;

/// The stretch around the highest value that lies furthest above all others, if it does so wholly, and clearly in the
/// mean. The highest of the others comes with it.
fn highest_stretch(values: &[i64]) -> Option<(Range<usize>, i64)> {
    let highest = |values: &mut dyn Iterator<Item = &i64>| {
        let each = values.scan(0, |most, &value| Some(std::mem::replace(most, value.max(*most))));
        each.collect_vec()
    };
    let (before, mut after) = (highest(&mut values.iter()), highest(&mut values.iter().rev()));
    after.reverse();
    let peak = values.iter().position_max()?;
    let fewest_others = (SPELL_STEPS as usize).max(values.len() / USUAL_PARTS);
    let (mut places, mut sum, mut least) = (peak..peak + 1, values[peak], values[peak]);
    let (mut found, mut widest) = (None, 1.);
    while places.len() + fewest_others < values.len() {
        let sides = [places.start.wrapping_sub(1), places.end].into_iter();
        let next = sides.max_by_key(|&at| values.get(at))?;
        places = places.start.min(next)..places.end.max(next + 1);
        (sum, least) = (sum + values[next], least.min(values[next]));
        let ceiling = before[places.start].max(after[places.end - 1]);
        let is_clear = sum as f64 >= (1. + WIDE_GAP) * ceiling as f64 * places.len() as f64;
        let gap = least as f64 / ceiling as f64;
        if places.len() >= FEWEST && gap > widest && is_clear {
            (found, widest) = (Some((places.clone(), ceiling)), gap);
        }
    }
    found
}

/// Each value as the middle one of three in a row, since a single stall is no load.
fn without_spikes(values: &[i64]) -> Vec<i64> {
    let middle = |at: usize| {
        let first = at.saturating_sub(1).min(values.len().checked_sub(FEWEST)?);
        values[first..first + FEWEST].iter().copied().sorted_unstable().nth(1)
    };
    (0..values.len()).filter_map(middle).collect()
}

/// Ranks that pass the ceiling in some steps.
struct Passing {
    ranks: Vec<RankId>,
    steps: Range<usize>,
    /// The share by which the heaviest load is then above its usual one.
    rise: f64,
}

impl Case<'_> {
    /// What a rank's levels add to each step, and by step what its delays add to that.
    fn above_peers_ns(&self, rank: RankId) -> (i64, BTreeMap<usize, i64>) {
        let (group, mut delays_ns) = (self.plan.group_of(rank), BTreeMap::new());
        let levels = self.table.levels_of(rank).iter();
        let levels = levels.filter(|level| level.column.kind == TimeKind::Compute);
        for delay in self.table.delays_of(rank) {
            let first = group.step_index(*delay.phases.start());
            if let (Some(first), TimeKind::Compute) = (first, delay.column.kind) {
                // A delay is measured from the pace that its rank keeps, which need not be a level.
                let beneath_ns = delay.spent.ns - delay.reference.ns - delay.excess_ns;
                let level = levels.clone().find(|level| level.column == delay.column);
                let beneath_ns = beneath_ns / i64::from(delay.steps())
                    - level.map_or(0, |level| self.table.level_in_a_step_ns(level));
                for (step, ns) in (first..).zip(delay.excesses_ns()) {
                    *delays_ns.entry(step).or_default() += ns + beneath_ns;
                }
            }
        }
        (levels.map(|level| self.table.level_in_a_step_ns(level)).sum(), delays_ns)
    }

    /// The ranks that pass the ceiling of their peers' load for some steps in a row, and those steps.
    fn above_ceiling(&self, peers: &PeerGroup) -> Option<(Vec<RankId>, RangeInclusive<u32>)> {
        let group = &self.plan.groups[peers.group];
        let mut heaviest_ns = vec![0; group.steps.len()];
        let mut steady_ns = 0;
        for &rank in &peers.ranks {
            let (level_ns, delays_ns) = self.above_peers_ns(rank);
            steady_ns = level_ns.max(steady_ns);
            for (step, ns) in delays_ns {
                heaviest_ns[step] = heaviest_ns[step].max(level_ns + ns);
            }
        }
        heaviest_ns.iter_mut().for_each(|ns| *ns = steady_ns.max(*ns));
        heaviest_ns.iter().any(|&ns| ns > 0).then_some(())?;
        let as_they_are = || {
            let steps_ns =
                self.table.compute_by_step(self.plan, self.table.peers_index(peers.ranks[0]));
            let [medians_ns, means_ns] =
                [0, 1].map(|at| steps_ns.iter().map(|both| both[at]).collect_vec());
            let usual_ns = median_ns(means_ns.iter().copied());
            let passing = self.passing(peers, &heaviest_ns, (usual_ns, &medians_ns))?;
            // Where all ranks turn slow, the mean one rises as far as the heaviest does.
            let mean_ns = median_ns(means_ns[passing.steps.clone()].iter().copied());
            (ALIKE * (mean_ns as f64 / usual_ns as f64 - 1.) < passing.rise).then_some(passing)
        };
        let medians_ns = vec![peers.step_ns; heaviest_ns.len()];
        let Passing { ranks, steps, .. } =
            self.passing(peers, &heaviest_ns, (peers.step_ns, &medians_ns)).or_else(as_they_are)?;
        Some((ranks, group.phase_at(steps.start).0..=group.phase_at(steps.end - 1).0))
    }

    /// Takes how far the heaviest rank lies above the median one in each step, an even load, and the median rank's
    /// in each step beside that.
    fn passing(
        &self,
        peers: &PeerGroup,
        above_ns: &[i64],
        (even_ns, medians_ns): (i64, &[i64]),
    ) -> Option<Passing> {
        let heaviest_ns =
            above_ns.iter().zip(medians_ns).map(|(ns, median_ns)| ns + median_ns).collect_vec();
        let loads_ns = without_spikes(&heaviest_ns);
        let (steps, ceiling_ns) = highest_stretch(&loads_ns)?;
        // Only a load that many ranks carry in most steps could be taken for a fault, and a fault for it.
        let is_uneven = |ns: i64| ns as f64 >= (1. + WIDE_GAP) * even_ns as f64;
        let others_ns = loads_ns[..steps.start].iter().chain(&loads_ns[steps.end..]);
        let slow = self.table.slow_ranks();
        let carriers = peers.ranks.iter().filter(|&rank| {
            let (level_ns, delays_ns) = self.above_peers_ns(*rank);
            let outside = delays_ns.keys().filter(|step| !steps.contains(step));
            slow.binary_search(rank).is_err() && (level_ns > 0 || outside.count() >= FEWEST)
        });
        if 2 * others_ns.filter(|&&ns| is_uneven(ns)).count() < loads_ns.len() - steps.len()
            || 3 * carriers.count() < peers.ranks.len()
        {
            return None;
        }
        let passes = |rank: &RankId| {
            let (level_ns, delays_ns) = self.above_peers_ns(*rank);
            let inside_ns =
                delays_ns.range(steps.clone()).map(|(&step, ns)| medians_ns[step] + level_ns + ns);
            inside_ns.filter(|&ns| ns > ceiling_ns).count() >= FEWEST.max(steps.len() / 4)
        };
        let ranks = peers.ranks.iter().copied().filter(passes).collect_vec();
        let usual_ns =
            median_ns(loads_ns[..steps.start].iter().chain(&loads_ns[steps.end..]).copied());
        let rise = median_ns(loads_ns[steps.clone()].iter().copied()) as f64 / usual_ns as f64 - 1.;
        Some(Passing { ranks, steps, rise })
    }

    /// For each group of peers that has such ranks: their delays in those steps, rank by rank.
    pub fn above_ceilings(&self) -> Vec<Vec<(RankId, Line)>> {
        let stepping = self.table.peers.iter().filter(|peers| peers.has_steps);
        let each = stepping.filter_map(|peers| self.above_ceiling(peers)).map(|(ranks, phases)| {
            let line = |rank: RankId| {
                let delays = self.table.delays_of(rank).iter().filter(|delay| {
                    delay.column.kind == TimeKind::Compute
                        && Stage::of(self.plan, delay.phase) == Stage::Steps
                });
                let spans = within(&self.spans(delays), &phases);
                (!spans.is_empty()).then(|| (rank, Line::new(spans)))
            };
            ranks.into_iter().filter_map(line).collect_vec()
        });
        each.filter(|lines| !lines.is_empty()).collect()
    }
}

/// The parts of some spans that lie in some phases.
pub(super) fn within(spans: &[Span], phases: &RangeInclusive<u32>) -> Vec<Span> {
    let clipped = spans.iter().map(|span| Span {
        phases: *span.phases.start().max(phases.start())..=*span.phases.end().min(phases.end()),
        step_ns: span.step_ns,
    });
    clipped.filter(|span| !span.phases.is_empty()).collect()
}

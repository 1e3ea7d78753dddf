//! The entries that no finding of their own has: uneven load, and small delays that add up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use itertools::Itertools;
use ripplecast_sim::loss::{Stage, TimeKind};
use ripplecast_trace::{Nanos, RankId};

use super::MOST_PRICED;
use super::candidate::{Candidate, LISTED_RANGES, most, round};
use super::case::Case;
use super::price::together;
use super::suspects::{Entries, Spared, Suspect};
use super::thresholds::{LEAST_PARTS, ONE_REGION};
use super::words;
use crate::answer::FindingKind;
use crate::{Mend, Result};

const LOAD: [TimeKind; 2] = [TimeKind::Compute, TimeKind::Polling];
const NOISE: [TimeKind; 3] = [TimeKind::Compute, TimeKind::Polling, TimeKind::OffCpu];

/// The parts of a range of sizes that lie in none of some others, which ascend.
fn gaps(Range { mut start, end }: Range<i64>, taken: &[[i64; 2]]) -> Vec<Range<i64>> {
    let mut gaps = Vec::new();
    for &[from, to] in taken.iter().chain([&[end; 2]]) {
        gaps.extend(Some(start..from.min(end)).filter(|gap| !gap.is_empty()));
        start = start.max(to);
    }
    gaps
}

impl Case<'_> {
    /// Those of some clauses that select anything.
    fn selecting(&self, all: impl IntoIterator<Item = Mend>) -> Result<Vec<Mend>> {
        let mut mends = Vec::new();
        for mend in all {
            let selected = self.selected(std::slice::from_ref(&mend))?;
            mends.extend((selected.delays.len() + selected.levels.len() > 0).then_some(mend));
        }
        Ok(mends)
    }

    /// Clauses for the delays of some kinds and sizes that none of the `listed` has.
    fn unlisted(&self, kinds: &[TimeKind], sizes_ns: Range<i64>, listed: &[&Suspect]) -> Vec<Mend> {
        let (mut spared, mut taken) = (Spared::new(), BTreeMap::<RankId, Vec<[i64; 2]>>::new());
        for Suspect { entries, ranks, line, sizes_ns: own_ns, is_stretch, .. } in listed {
            let band = match *entries {
                Entries::Levels { with_delays_ns: ns @ 1.. } => [0, round(ns, true)],
                Entries::Delays(Some(Stage::Steps)) => {
                    [round(*own_ns.start(), false), round(*own_ns.end(), true)]
                }
                _ => continue,
            };
            let steps = if *is_stretch { vec![line.extent()] } else { line.phases() };
            for &rank in ranks.iter().filter(|_| *is_stretch || band[0] < sizes_ns.end) {
                match band[0] > 0 && steps.len() <= LISTED_RANGES {
                    true => spared.entry(rank).or_default().extend(steps.iter().cloned()),
                    false => taken.entry(rank).or_default().push(band),
                }
            }
        }
        taken.values_mut().for_each(|bands| bands.sort_unstable());
        let sets = (0..self.plan.ranks()).map(RankId).into_group_map_by(|rank| taken.get(rank));
        let mut mends = Vec::new();
        for (bands, ranks) in sets.into_iter().sorted_by_key(|set| set.1[0]) {
            for gap in gaps(sizes_ns.clone(), bands.map_or(&[], Vec::as_slice)) {
                let mend = Mend::delays().kinds(kinds).stage(Stage::Steps);
                let mend = mend.losing(Some(gap.start).filter(|&ns| ns > 0), Some(gap.end));
                mends.extend(self.sparing((self.in_judged_steps(mend), &ranks), None, &spared));
            }
        }
        mends
    }

    /// The levels that do not stand out, and the delays of under `load_ns` a step that are not `listed`. Other
    /// findings have the levels of the `unlevelled` ranks.
    pub fn imbalance(
        &self,
        load_ns: i64,
        listed: &[&Suspect],
        unlevelled: &BTreeSet<RankId>,
    ) -> Result<Option<Candidate>> {
        let slow = listed.iter().filter(|it| matches!(it.entries, Entries::Levels { .. }));
        let slow = BTreeSet::from_iter(slow.flat_map(|it| &it.ranks).chain(unlevelled));
        let others = (0..self.plan.ranks()).map(RankId).filter(|rank| !slow.contains(rank));
        let levels = (self.in_judged_steps(Mend::levels()), &others.collect_vec()[..]);
        let levels = self.sparing(levels, None, &Spared::new());
        let mends = self.selecting([levels, self.unlisted(&LOAD, 0..load_ns, listed)].concat())?;
        let selected = self.selected(&mends)?;
        let delays =
            selected.delays.iter().map(|(it, _)| (it.rank, it.column.region, it.excess_ns));
        let levels =
            selected.levels.iter().map(|(it, _)| (it.rank, it.column.region, it.excess_ns));
        let entries = delays.clone().chain(levels);
        let mut lost_ns = BTreeMap::<RankId, i64>::new();
        entries.clone().for_each(|(rank, _, ns)| *lost_ns.entry(rank).or_default() += ns);
        let Some((&worst, &most_ns)) = lost_ns.iter().max_by_key(|it| it.1) else {
            return Ok(None);
        };
        if lost_ns.values().sum::<i64>() < self.judged_ns / LEAST_PARTS {
            return Ok(None);
        }
        let ranks = lost_ns.iter().filter(|it| 2 * it.1 >= most_ns).map(|it| *it.0).collect();
        let mut finding = self.blank(FindingKind::Imbalance, ranks);
        let region = most(entries.map(|it| (it.1, it.2)), ONE_REGION);
        let single = selected.delays.iter().filter(|it| it.0.steps() == 1).map(|it| it.0.excess_ns);
        let in_turn = 2 * single.sum::<i64>() > lost_ns.values().sum();

        // Sharing ends at the mean. Lighter ranks take the excess for nothing until they reach the median.
        let peers = self.table.peers_of(worst);
        let paces = peers.ranks.iter().filter(|rank| !slow.contains(rank));
        let paces = paces.map(|rank| self.table.paces[rank.index()]);
        let steady_ns = paces.map(|it| it.spent_ns - it.expected_ns).sum::<i64>();
        let theirs =
            selected.delays.iter().filter(|it| peers.ranks.binary_search(&it.0.rank).is_ok());
        let passing_ns = theirs.flat_map(|(delay, phases)| {
            let steps = phases.iter().map(|it| it.end().0 + 1 - it.start().0);
            steps.map(|steps| delay.step_ns() * i64::from(steps))
        });
        let above_ns =
            (steady_ns as f64 * self.judged_share(worst)) as i64 + passing_ns.sum::<i64>();
        finding.kept_ns = peers.has_steps.then(|| Nanos(above_ns / peers.ranks.len() as i64));

        let mut own = selected;
        own.delays
            .retain(|it| it.0.rank == worst && region.is_none_or(|own| own == it.0.column.region));
        own.levels
            .retain(|it| it.0.rank == worst && region.is_none_or(|own| own == it.0.column.region));
        finding.evidence = self.evidence_by_rank(&own)?.remove(&worst).unwrap_or_default();
        finding.set_region(region.map(|region| self.plan.regions[region.index()].path.clone()));
        finding.text = words::imbalance(self, &finding, in_turn);
        Ok(Some(self.overhead(finding, Mend::scenario(&mends))))
    }

    /// The sum of the delays of some sizes that are not `listed`, and of any shorter time off the processor, which
    /// is no load. If some of those are stalls that are only `noise` in this run, it needs no more than they did.
    pub fn small_delays(
        &self,
        sizes_ns: Range<i64>,
        listed: &[&Suspect],
        noise: &[Suspect],
    ) -> Result<Option<Candidate>> {
        let away = self.unlisted(&[TimeKind::OffCpu], 0..sizes_ns.start, listed);
        let mends = self.selecting([self.unlisted(&NOISE, sizes_ns, listed), away].concat())?;
        let is_covered = |suspect: &Suspect| {
            let mut delays = suspect.ranks.iter().flat_map(|&rank| self.table.delays_of(rank));
            suspect.entries == Entries::Delays(Some(Stage::Steps))
                && delays.all(|it| NOISE.contains(&it.column.kind) || !suspect.line.has(it.phase.0))
        };
        let others = noise.iter().filter(|it| !is_covered(it)).take(MOST_PRICED);
        let others = others.map(|it| self.mend_of(it)).collect_vec();
        let mend = together([&Mend::scenario(&mends)].into_iter().chain(&others));
        let mut finding = self.blank(FindingKind::Imbalance, Vec::new());
        finding.text = "small delays add up, on changing ranks and at scattered times".into();
        let found = (!mend.mend.is_empty()).then(|| self.overhead(finding, mend));
        Ok(found.map(|found| Candidate {
            least_ns: noise
                .iter()
                .map(|it| self.stall_ns(it).max(1))
                .fold(found.least_ns, i64::min),
            ..found
        }))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn gaps_lie_within_the_range_and_between_bands_that_may_overlap() {
        let taken = [[0, 15], [30, 50], [40, 45], [80, 200], [300, 400]];
        assert_eq!(super::gaps(10..100, &taken), [15..30, 50..80]);
    }
}

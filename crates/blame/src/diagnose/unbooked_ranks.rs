//! Ranks that pass the [ceiling](super::ceiling) of a load which scatters too widely for them to have entries.
//!
//! They show as a stretch of long steps that no entry explains. The ranks' cells are then read again, in that stretch
//! and beside it, and those that passed the heaviest load are taken back to their own earlier pace.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::WIDE_GAP;
use ripplecast_sim::loss::{Amount, Column, Load, PeerGroup};
use ripplecast_tile::{Phase, StepGroup};
use ripplecast_trace::RankId;

use super::candidate::Candidate;
use super::case::Case;
use super::ceiling::{highest_stretch, without_spikes};
use super::lines::{Line, Span};
use super::thresholds::{ALIKE, FEWEST, LATE_PARTS};
use super::words;
use crate::answer::{Evidence, FindingKind};
use crate::mended::Replay;
use crate::stats::median_ns;
use crate::{Mend, Result, evidence};

/// The ranks are chosen by up to so many steps at the start of the stretch, and as many beside it.
const READ_STEPS: usize = 32;

/// By rank, its load in each of some steps.
type Loads = BTreeMap<RankId, Vec<i64>>;

/// Of one rank's cells in one column.
#[derive(Default)]
struct Sums {
    spent: Amount,
    median: Amount,
    phases: Vec<RangeInclusive<Phase>>,
}

/// The upper quartile of some ranks' loads. Their mean also changes with how often they were light.
fn heavy_ns(loads: &Loads, ranks: &[RankId]) -> f64 {
    let mut all_ns = ranks.iter().flat_map(|rank| &loads[rank]).copied().collect_vec();
    let Some(last) = all_ns.len().checked_sub(1) else { return 0. };
    *all_ns.select_nth_unstable(last - last / 4).1 as f64
}

/// By step.
fn heaviest_ns(loads: &Loads) -> Vec<i64> {
    let steps = loads.values().next().map_or(0, Vec::len);
    (0..steps).filter_map(|step| loads.values().map(|own| own[step]).max()).collect()
}

/// The ranks that pass the heaviest load of the other steps, and the share of their compute that is new.
fn passing(inside: &Loads, beside: &Loads) -> Option<(Vec<RankId>, f64)> {
    let ceiling_ns = *without_spikes(&heaviest_ns(beside)).iter().max()?;
    let passes = |rank: &RankId| {
        let bar_ns = (1. + WIDE_GAP / 2.) * ceiling_ns as f64;
        let over = inside[rank].iter().filter(|&&ns| ns as f64 > bar_ns).count();
        over >= (inside[rank].len() / 4).max(2)
    };
    let ranks = inside.keys().copied().filter(passes).collect_vec();
    let mean_ns = |loads: &Loads| {
        let all_ns = loads.values().flatten().map(|&ns| ns as f64);
        all_ns.clone().sum::<f64>() / all_ns.count() as f64
    };
    // Where all ranks turn slow, the heavy ones pass the ceiling too, but the mean rises as far as the heaviest does.
    let (of_heaviest, of_mean) = (
        median_ns(heaviest_ns(inside)) as f64 / median_ns(heaviest_ns(beside)).max(1) as f64 - 1.,
        mean_ns(inside) / mean_ns(beside) - 1.,
    );
    let are_few =
        (1..inside.len().div_ceil(2)).contains(&ranks.len()) && ALIKE * of_mean < of_heaviest;
    let rise = heavy_ns(inside, &ranks) / heavy_ns(beside, &ranks).max(1.) - 1.;
    (are_few && rise >= WIDE_GAP).then(|| (ranks, (1e3 * rise / (1. + rise)).round() / 1e3))
}

impl Case<'_> {
    fn read_loads<T: Send>(
        &self,
        (ranks, group): (&[RankId], &StepGroup),
        steps: &Range<usize>,
        take: impl Fn(&[Load]) -> T + Sync,
    ) -> Result<Vec<(RankId, T)>> {
        let phases = group.phase_at(steps.start)..=group.phase_at(steps.end - 1);
        let windows = self.run.summary.windows_of(&phases);
        self.run.with_work(|work| self.table.read_loads(work, ranks, (phases, windows), take))
    }

    /// Further pieces, and regions that most peers lack, are more work and do not count.
    fn loads(&self, (ranks, group): (&[RankId], &StepGroup), steps: Range<usize>) -> Result<Loads> {
        let first = group.phase_at(steps.start).index();
        let by_step = |loads: &[Load]| {
            let mut all_ns = vec![0; steps.len()];
            for load in loads.iter().filter(|load| 2 * load.ranks as usize >= ranks.len()) {
                let pieces = load.spent.pieces.min(load.median.pieces);
                all_ns[load.phase.index() - first] +=
                    (load.spent.piece_ns() * pieces as f64) as i64;
            }
            all_ns
        };
        let mut all = Loads::from_iter(ranks.iter().map(|&rank| (rank, vec![0; steps.len()])));
        for (rank, part_ns) in self.read_loads((ranks, group), &steps, by_step)? {
            all.entry(rank).or_default().iter_mut().zip(part_ns).for_each(|(ns, own)| *ns += own);
        }
        Ok(all)
    }

    /// For each of some ranks, its cells in some steps, of which a share is in excess.
    fn evidence_of(
        &self,
        ranks: (&[RankId], &StepGroup),
        steps: &Range<usize>,
        share: f64,
    ) -> Result<Vec<Vec<Evidence>>> {
        let mut all = BTreeMap::<RankId, BTreeMap<Column, Sums>>::new();
        for (rank, loads) in self.read_loads(ranks, steps, <[Load]>::to_vec)? {
            for Load { column, phase, spent, median, .. } in loads {
                let sums = all.entry(rank).or_default().entry(column).or_default();
                sums.spent += spent;
                sums.median += median;
                sums.phases.push(phase..=phase);
            }
        }
        let each = all.into_iter().map(|(rank, columns)| {
            let each = columns.into_iter().map(|(column, Sums { spent, median, phases })| {
                let excess_ns = (share * spent.ns as f64).round() as i64;
                let cells = (rank, column, phases);
                evidence::of_cells((self.plan, self.table), cells, [spent, median], excess_ns)
            });
            each.collect()
        });
        Ok(each.collect())
    }

    /// The steps of a group that are longer than all its others, also in a replay without the table's entries.
    fn unexplained_stretch(&self, group: usize, ideal: &Replay) -> Option<Range<usize>> {
        let (summary, group) = (self.run.summary.of_group(group), &self.plan.groups[group]);
        let lengths_ns = (0..group.steps.len()).map(|step| summary.lengths.value_ns(step));
        let (steps, ceiling_ns) = highest_stretch(&without_spikes(&lengths_ns.collect_vec()))?;
        let judged = steps.filter(|&step| self.judges(group.phase_at(step).0)).collect_vec();
        let left_ns = |&step: &usize| {
            summary.lengths.value_ns(step) - ideal.lost_ns(self.run, group.phase_at(step))
        };
        let steps = *judged.first()?..*judged.last()? + 1;
        // In a step whose median rank is light, all heavy ones have entries.
        let bar_ns = (1. + WIDE_GAP / 2.) * ceiling_ns as f64;
        let left = judged.iter().filter(|step| left_ns(step) as f64 >= bar_ns).count();
        (4 * left > judged.len()).then_some(steps)
    }

    fn unbooked_among(&self, peers: &PeerGroup, steps: Range<usize>) -> Result<Option<Candidate>> {
        let group = &self.plan.groups[peers.group];
        let is_in_group =
            |rank: &RankId| usize::from(self.plan.rank_group[rank.index()]) == peers.group;
        let (ranks, count) =
            (peers.ranks.iter().copied().filter(is_in_group).collect_vec(), group.steps.len());
        let before = steps.start.saturating_sub(READ_STEPS)..steps.start;
        let after = steps.end..count.min(steps.end + READ_STEPS);
        let beside = if before.len() >= after.len() { before } else { after };
        let inside = steps.start..steps.end.min(steps.start + READ_STEPS);
        let (inside, beside) =
            (self.loads((&ranks, group), inside)?, self.loads((&ranks, group), beside)?);
        let Some((ranks, share)) = passing(&inside, &beside) else { return Ok(None) };

        let each = self.evidence_of((&ranks, group), &steps, share)?;
        let lost_ns = each.iter().map(|all| all.iter().map(|it| it.excess_ns.0).sum::<i64>()).max();
        let phases = group.phase_at(steps.start)..=group.phase_at(steps.end - 1);
        let mend = Mend::by(share).ranks(self.plan, &ranks).steps(self.plan, [phases.clone()]);
        let mut finding = self.blank(FindingKind::Slow, ranks);
        self.add_evidence(&mut finding, each);
        finding.set_steps(evidence::steps_of(self.plan, [phases.clone()]));
        finding.text = words::loss(self, &finding, false);
        let step_ns = (lost_ns.unwrap_or(0) / steps.len() as i64).max(1);
        let line = Line::new(vec![Span { phases: phases.start().0..=phases.end().0, step_ns }]);
        let (span_ns, found) =
            (self.run.summary.span_ns(&phases), self.overhead(finding, Mend::scenario(&[mend])));
        let late_ns = (steps.end == count).then(|| (span_ns.end - span_ns.start) / LATE_PARTS);
        let least_ns = found.least_ns.min(late_ns.unwrap_or(i64::MAX));
        Ok(Some(Candidate { line: Some(line), least_ns, ..found }))
    }

    /// Takes the replay without the table's entries.
    pub fn unbooked_ranks(&self, ideal: &Replay) -> Result<Vec<Candidate>> {
        let mut found = Vec::new();
        for peers in self.table.peers.iter().filter(|it| it.has_steps && it.ranks.len() >= FEWEST) {
            if let Some(steps) = self.unexplained_stretch(peers.group, ideal) {
                found.extend(self.unbooked_among(peers, steps)?);
            }
        }
        Ok(found)
    }
}

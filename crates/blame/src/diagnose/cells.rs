//! Reads ranks' compute again, step by step.

use std::ops::{Range, RangeInclusive};

use itertools::Itertools;
use ripplecast_sim::loss::Load;
use ripplecast_sim::loss::thresholds::DEVIATIONS;
use ripplecast_tile::{Phase, StepGroup};
use ripplecast_trace::RankId;

use super::case::Case;
use super::change_points::{Loads, mean, quantile};
use super::thresholds::ALIKE;
use crate::Result;

/// A load that drifts or is dealt anew lacks a level in one of so many parts of the steps.
const LEVEL_PARTS: usize = 4;

/// The compute of some ascending peers, in some steps of their group. Further pieces, and regions that most peers lack,
/// are more work and do not count.
pub(super) struct Cells<'a> {
    pub group: &'a StepGroup,
    pub ranks: Vec<RankId>,
    pub steps: Range<usize>,
    /// By rank and step: its own time, and its median peer's.
    pub spent_ns: Vec<Vec<f64>>,
    pub medians_ns: Vec<Vec<f64>>,
}

pub(super) fn ratio(ns: f64, median_ns: f64) -> f64 {
    (ns.max(0.) + 1.) / (median_ns + 1.)
}

impl Cells<'_> {
    /// Takes a place among its steps.
    pub fn phase(&self, step: usize) -> u32 {
        self.group.phase_at(self.steps.start + step).0
    }

    pub fn step(&self, phase: u32) -> Option<usize> {
        Some(phase.checked_sub(self.phase(0))? as usize).filter(|&step| step < self.steps.len())
    }

    /// Whether a rank, by its place, clearly keeps a level above its peers all through the steps beside some.
    pub fn has_level_beside(&self, rank: usize, steps: &Range<usize>, level: f64) -> bool {
        let beside = (0..self.steps.len()).filter(|step| !steps.contains(step));
        let above =
            beside.map(|step| ratio(self.spent_ns[rank][step], self.medians_ns[rank][step]) - 1.);
        let above = above.collect_vec();
        let middle = mean(above.iter().copied());
        let variance = mean(above.iter().map(|own| (own - middle).powi(2))) / above.len() as f64;
        let mut spells = above.chunks(above.len().div_ceil(LEVEL_PARTS).max(1));
        middle >= DEVIATIONS * variance.sqrt()
            && spells.all(|own| ALIKE * quantile(own.iter().copied(), 0.5) >= level - 1.)
    }

    /// As shares of the median peer's.
    pub fn ratios(&self) -> Loads {
        let of_rank = |(own_ns, medians_ns): (&Vec<f64>, &Vec<f64>)| {
            own_ns.iter().zip(medians_ns).map(|(&ns, &median_ns)| ratio(ns, median_ns)).collect()
        };
        Loads::new(&self.spent_ns.iter().zip(&self.medians_ns).map(of_rank).collect_vec())
    }
}

impl Case<'_> {
    pub(super) fn read_loads<T: Send>(
        &self,
        ranks: &[RankId],
        phases: RangeInclusive<Phase>,
        take: impl Fn(&[Load]) -> T + Sync,
    ) -> Result<Vec<(RankId, T)>> {
        let windows = self.run.summary.windows_of(&phases);
        self.run.with_work(|work| self.table.read_loads(work, ranks, (phases, windows), take))
    }

    pub(super) fn cells(&self, ranks: Vec<RankId>, steps: Range<usize>) -> Result<Cells<'_>> {
        let (group, peers) = (self.plan.group_of(ranks[0]), self.table.peers_of(ranks[0]));
        let first = group.phase_at(steps.start);
        let by_step = |loads: &[Load]| {
            let common = loads.iter().filter(|load| 2 * load.ranks as usize >= peers.ranks.len());
            let each = common.map(|load| {
                let pieces = load.spent.pieces.min(load.median.pieces) as f64;
                let both_ns = [load.spent, load.median].map(|it| it.piece_ns() * pieces);
                (load.phase.index() - first.index(), both_ns)
            });
            each.collect_vec()
        };
        let mut all_ns = [(); 2].map(|()| vec![vec![0.; steps.len()]; ranks.len()]);
        for (rank, own) in
            self.read_loads(&ranks, first..=group.phase_at(steps.end - 1), by_step)?
        {
            let place = ranks.binary_search(&rank).expect("it was asked for");
            for (step, both_ns) in own {
                all_ns.iter_mut().zip(both_ns).for_each(|(all_ns, ns)| all_ns[place][step] += ns);
            }
        }
        let [spent_ns, medians_ns] = all_ns;
        Ok(Cells { group, ranks, steps, spent_ns, medians_ns })
    }
}

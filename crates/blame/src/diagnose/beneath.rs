//! The pace that lay beneath a loss, which no trace shows.
//!
//! A finding is priced against the median peer, or the usual step. But without its cause, the ranks would have kept
//! one of the paces that they have at other times. Light ranks keep a quicker one, and a job's own pace may wander.

use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::USUAL_PARTS;
use ripplecast_sim::loss::{Stage, TimeKind, quiet_scatter};
use ripplecast_tile::RegionId;

use super::case::Case;
use super::lines::Line;
use super::paces::Paces;
use super::suspects::{Entries, Suspect};
use super::thresholds::SPELL_STEPS;
use crate::ranges::runs;

/// A spell's level is known to within so many times its steps' scatter, over the root of their number.
const LEVEL_ERRORS: f64 = 2.5;

/// How far the cause of a loss may differ from its measured excess.
#[derive(Clone, Debug, Default)]
pub(super) struct Beneath {
    /// So much of the excess may be the job's own.
    pub less_ns: i64,
    /// So much more may have been lost.
    pub more_ns: i64,
    /// The phases in which that may be, if they are more than the loss's own.
    pub phases: Option<Vec<RangeInclusive<u32>>>,
}

/// The last of some phases up to which their figures have the highest sum, if that is positive.
fn reach(steps: impl Iterator<Item = (u32, f64)>) -> Option<u32> {
    let sums = steps.scan(0., |sum, (phase, ns)| {
        *sum += ns;
        Some((phase, *sum))
    });
    sums.max_by(|one, other| one.1.total_cmp(&other.1))
        .filter(|best| best.1 > 0.)
        .map(|best| best.0)
}

/// All phases at the period of a loss that has most of them, and lacks some.
fn at_period(line: &Line) -> Option<Vec<u32>> {
    let phases = line.spans.iter().flat_map(|span| span.phases.clone()).collect_vec();
    let period = phases.windows(2).map(|pair| pair[1] - pair[0]).min()?;
    let all = line.extent().step_by(period as usize).collect_vec();
    (phases.len() >= SPELL_STEPS as usize
        && phases.iter().all(|phase| (phase - phases[0]) % period == 0)
        && (phases.len() + 1..=phases.len() * 3 / 2).contains(&all.len()))
    .then_some(all)
}

impl Case<'_> {
    /// For each step of some peers, their median compute and what it usually is.
    pub(super) fn paces_ns(&self, peers: u32, region: Option<RegionId>) -> Vec<[f64; 2]> {
        let own = &self.table.peers[peers as usize];
        let group = &self.plan.groups[own.group];
        let of_step = |step: usize| {
            let cells = self.table.references_in(self.plan, group.phase_at(step)).filter(|it| {
                (it.peers, it.column.kind) == (peers, TimeKind::Compute)
                    && region.map_or(2 * it.ranks as usize > own.ranks.len(), |region| {
                        region == it.column.region
                    })
            });
            cells.fold([0.; 2], |[ns, usual_ns], it| {
                let pieces = it.usual.pieces.max(it.median.pieces);
                [ns + it.median.ns as f64, usual_ns + it.usual.piece_ns() * pieces as f64]
            })
        };
        (0..group.steps.len()).map(of_step).collect()
    }

    /// By the quickest and the slowest pace that an eighth of the other steps keep.
    fn beneath_slowdown(
        &self,
        Suspect { ranks, line, .. }: &Suspect,
        region: Option<RegionId>,
    ) -> Beneath {
        let (peers, group) =
            (self.table.peers_index(ranks[0]), self.table.peers_of(ranks[0]).group);
        let phases = self.plan.groups[group].phase_at(0).0..;
        let steps = phases.zip(self.paces_ns(peers, region)).filter(|(_, ns)| ns[1] > 0.);
        let (own, others): (Vec<_>, Vec<_>) = steps.partition(|step| line.has(step.0));
        let ratios = others.iter().map(|(_, [ns, usual_ns])| ns / usual_ns).collect_vec();
        let length = (ratios.len() / USUAL_PARTS / 2).max(SPELL_STEPS as usize);
        let level = |spell: &[f64]| spell.iter().copied().sorted_by(f64::total_cmp).nth(length / 2);
        let levels = ratios.chunks_exact(length).filter_map(level);
        let levels = levels.sorted_by(f64::total_cmp).collect_vec();
        let Some(last @ 1..) = levels.len().checked_sub(1) else { return Beneath::default() };
        let error = LEVEL_ERRORS * quiet_scatter(&ratios) / (length as f64).sqrt();
        let [quickest, slowest] =
            [last / USUAL_PARTS, last - last / USUAL_PARTS].map(|at| levels[at]);
        let usual_ns = own.iter().map(|(_, ns)| ns[1]).sum::<f64>();
        // The steps among its own that do not stand out may have had its cause too.
        let among = others.iter().filter(|(phase, _)| line.extent().contains(phase));
        let among_ns = among.map(|(_, [ns, usual_ns])| ns - usual_ns * (1. + error)).sum::<f64>();
        // So may those next to it, as long as they lie above the quickest pace.
        let over = |level: f64| {
            move |&(phase, [ns, usual_ns]): &(u32, [f64; 2])| (phase, ns - usual_ns * level)
        };
        let (own, clearly) = (line.extent(), over(quickest + error));
        let judged = others.iter().filter(|(phase, _)| self.judges(*phase));
        let before = judged.clone().rev().filter(|it| it.0 < *own.start());
        let first = reach(before.map(clearly)).unwrap_or(*own.start());
        let after = judged.clone().filter(|it| it.0 > *own.end());
        let last = reach(after.map(clearly)).unwrap_or(*own.end());
        let beside = judged.filter(|it| (first..=last).contains(&it.0) && !own.contains(&it.0));
        let beside_ns = among_ns.max(0.) + beside.map(over(quickest)).map(|it| it.1).sum::<f64>();
        Beneath {
            phases: Some(vec![first..=last]),
            less_ns: (usual_ns * (slowest - error - 1.).max(0.)) as i64,
            more_ns: (usual_ns * (1. - quickest - error).max(0.) + beside_ns) as i64,
        }
    }

    pub fn beneath(&self, suspect: &Suspect, paces: &Paces) -> Beneath {
        match suspect.entries {
            Entries::Slowdowns { kind: TimeKind::Compute, region } => {
                self.beneath_slowdown(suspect, region)
            }
            Entries::Delays(Some(Stage::Steps)) => {
                let each_ns =
                    suspect.ranks.iter().map(|&it| paces.below_peers_ns(it, &suspect.line));
                let (below_ns, line) = (each_ns.fold(0, i64::max), &suspect.line);
                // A loss that only just stands out does not in some of its steps.
                let bar_ns =
                    self.table.bound.share * self.table.peers_of(suspect.ranks[0]).step_ns as f64;
                let all = at_period(line).filter(|_| (line.step_ns() as f64) < 2. * bar_ns);
                let lacking =
                    all.as_ref().map_or(0, |all| all.len() as i64 - i64::from(line.steps));
                let more_ns =
                    below_ns + (line.lost_ns + below_ns) * lacking / i64::from(line.steps);
                Beneath { less_ns: 0, more_ns, phases: all.map(runs) }
            }
            _ => Beneath::default(),
        }
    }
}

//! Ranks that step together, have different work, and set the pace only all at once.
//!
//! They are not each other's peers, so they have no entry, and mending a few of them gains nothing.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use ripplecast_sim::Scenario;
use ripplecast_sim::loss::{PeerGroup, TimeKind};
use ripplecast_trace::{Nanos, RankId};

use super::case::Case;
use super::thresholds::{LEAST_GAP, OWN_WORK};
use super::words;
use crate::answer::{Finding, FindingKind, LeastEvidence};

/// Further roles are shortened alike in all their regions.
const MOST_CLAUSES: usize = 16;

/// A step group's groups of peers, each with what its median rank usually computes in the judged steps.
pub(super) struct Roles<'a> {
    /// The heaviest first.
    loads_ns: Vec<(&'a PeerGroup, i64)>,
    /// So many lie above the first gap.
    pub heavy: usize,
}

fn ranks_of<'a>(roles: impl IntoIterator<Item = &'a (&'a PeerGroup, i64)>) -> Vec<RankId> {
    roles.into_iter().flat_map(|it| &it.0.ranks).copied().sorted().collect()
}

impl Roles<'_> {
    pub fn ranks(&self) -> Vec<RankId> {
        ranks_of(&self.loads_ns)
    }

    pub fn heavy_ranks(&self) -> Vec<RankId> {
        ranks_of(&self.loads_ns[..self.heavy])
    }
}

impl Case<'_> {
    /// Those of each step group in which they differ.
    pub fn uneven_roles(&self) -> impl Iterator<Item = Roles<'_>> {
        self.plan.groups.iter().enumerate().filter_map(|(at, group)| {
            let is_its = |peers: &&PeerGroup| peers.group == at && peers.has_steps;
            self.table.peers.iter().filter(is_its).nth(1)?;
            let phases = (0..group.steps.len()).map(|step| group.phase_at(step));
            let cells = phases
                .filter(|phase| self.judges(phase.0))
                .flat_map(|phase| self.table.references_in(self.plan, phase))
                .filter(|it| {
                    let peers = &self.table.peers[it.peers as usize];
                    it.column.kind == TimeKind::Compute
                        && peers.has_steps
                        && 2 * it.ranks as usize >= peers.ranks.len()
                });
            let idle = (0..).zip(&self.table.peers).filter(|it| is_its(&it.1)).map(|it| (it.0, 0));
            let sums =
                cells.map(|it| (it.peers, it.usual.ns)).chain(idle).into_grouping_map().sum();
            let loads_ns = (sums.into_iter().sorted_by_key(|&(peers, ns)| (Reverse(ns), peers)))
                .map(|(peers, ns)| (&self.table.peers[peers as usize], ns))
                .collect_vec();
            let is_gap = |pair: &[(_, i64)]| pair[0].1 as f64 > (1. + LEAST_GAP) * pair[1].1 as f64;
            let heavy = 1 + loads_ns.windows(2).position(is_gap)?;
            Some(Roles { loads_ns, heavy })
        })
    }

    /// Heavy ranks that are too many for a bottleneck. Their work is the job's main one, and so no lost time.
    /// With these flags they keep the mean, and the others do the rest whenever they waited. Unlike a balance, that
    /// works in a run of any size, and where those have no compute to lengthen.
    pub fn heavy_majority(&self, roles: &Roles) -> Option<(Finding, Scenario)> {
        let (ranks, all) = (roles.heavy_ranks(), &roles.loads_ns);
        if 2 * ranks.len() <= self.plan.ranks() as usize {
            return None;
        }
        let sum_ns =
            all.iter().map(|(peers, ns)| peers.ranks.len() as f64 * *ns as f64).sum::<f64>();
        let mean_ns = sum_ns / all.iter().map(|it| it.0.ranks.len()).sum::<usize>() as f64;
        let (light, mut mend) = (ranks_of(&all[roles.heavy..]), Scenario::default());
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for role @ (peers, ns) in all.iter().filter(|role| role.1 as f64 > mean_ns) {
            let share = 1. - mean_ns / *ns as f64;
            let has_room = mend.slow_compute.len() < MOST_CLAUSES;
            match has_room.then(|| self.shorter_by_region([&peers.ranks, &light], share)).flatten()
            {
                Some(clauses) => mend.slow_compute.extend(clauses),
                None => alike.entry((1e3 * share).round() as i64).or_default().push(role),
            }
        }
        let alike = alike.into_iter().map(|it| self.shorter(&ranks_of(it.1), it.0 as f64 / 1e3));
        mend.slow_compute.extend(alike);
        let [(peers, spent_ns), (_, reference_ns)] = [all[roles.heavy - 1], all[roles.heavy]];
        let mut finding = self.blank(FindingKind::Imbalance, ranks);
        finding.least = Some(LeastEvidence {
            rank: peers.ranks[0],
            spent_ns: Nanos(spent_ns),
            reference_ns: Nanos(reference_ns),
        });
        finding.text = match spent_ns > OWN_WORK * reference_ns {
            true => format!(
                "the work is shared unevenly: {} have nearly all of it, and the others that step with them hardly any",
                words::who(self, &finding).0
            ),
            false => words::heavy_majority(self, &finding, spent_ns as f64 / reference_ns as f64),
        };
        Some((finding, mend))
    }
}

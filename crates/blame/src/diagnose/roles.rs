//! Ranks that step together, have different work, and set the pace only all at once.
//!
//! They are not each other's peers, so they have no entry, and mending a few of them gains nothing.

use std::cmp::Reverse;

use itertools::Itertools;
use ripplecast_sim::Scenario;
use ripplecast_sim::loss::{PeerGroup, TimeKind};
use ripplecast_trace::{Nanos, RankId};

use super::candidate::Candidate;
use super::case::Case;
use super::thresholds::{LEAST_GAP, LEAST_PARTS};
use super::words;
use crate::answer::{FindingKind, LeastEvidence};
use crate::ranges::{listed, runs};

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
    pub fn heavy_ranks(&self) -> Vec<RankId> {
        ranks_of(&self.loads_ns[..self.heavy])
    }
}

impl Case<'_> {
    /// Those of each step group in which they differ. Ranks that hardly compute could take over no work.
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
            let sums = cells.map(|it| (it.peers, it.usual.ns)).into_grouping_map().sum();
            let mut loads_ns =
                (sums.into_iter().sorted_by_key(|&(peers, ns)| (Reverse(ns), peers)))
                    .map(|(peers, ns)| (&self.table.peers[peers as usize], ns))
                    .collect_vec();
            let least_ns = (loads_ns.first()?.1 / LEAST_PARTS).max(1);
            loads_ns.retain(|it| it.1 >= least_ns);
            let is_gap =
                |pair: &[(_, i64)]| pair[0].1 as f64 >= (1. + LEAST_GAP) * pair[1].1 as f64;
            let heavy = 1 + loads_ns.windows(2).position(is_gap)?;
            Some(Roles { loads_ns, heavy })
        })
    }

    /// Heavy ranks that are too many for a bottleneck. Their work is the job's main one, and so no lost time.
    pub fn heavy_majority(&self, roles: &Roles) -> Option<Candidate> {
        let (ranks, all) = (roles.heavy_ranks(), &roles.loads_ns);
        if 2 * ranks.len() <= self.plan.ranks() as usize {
            return None;
        }
        let sum_ns =
            all.iter().map(|(peers, ns)| peers.ranks.len() as f64 * *ns as f64).sum::<f64>();
        let mean_ns = sum_ns / all.iter().map(|it| it.0.ranks.len()).sum::<usize>() as f64;
        let group = &self.plan.groups[all[0].0.group];
        let steps = (0..group.steps.len()).filter(|&at| self.judges(group.phase_at(at).0)).count();
        // A share added to a light rank's work would multiply its hiccups too.
        let change = |role: &&(_, i64)| match mean_ns - role.1 as f64 {
            ..0. => ("by", format!("{:.1}%", 100. * (mean_ns / role.1 as f64 - 1.))),
            more_ns => ("for", format!("{:.0}ns", (more_ns / steps as f64).max(1.))),
        };
        let mut mend = Scenario::default();
        for ((key, value), alike) in &all.iter().chunk_by(change) {
            let mut clause = self.all_off(true);
            clause.0.remove("by");
            clause.0.insert(key.into(), value);
            clause.0.insert("rank".into(), listed(runs(ranks_of(alike).iter().map(|it| it.0))));
            if key == "by" { &mut mend.slow_compute } else { &mut mend.delay }.push(clause);
        }
        let [(peers, spent_ns), (_, reference_ns)] = [all[roles.heavy - 1], all[roles.heavy]];
        let mut finding = self.blank(FindingKind::Imbalance, ranks);
        finding.least = Some(LeastEvidence {
            rank: peers.ranks[0],
            spent_ns: Nanos(spent_ns),
            reference_ns: Nanos(reference_ns),
        });
        finding.text = words::heavy_majority(self, &finding, spent_ns as f64 / reference_ns as f64);
        Some(self.overhead(finding, mend))
    }
}

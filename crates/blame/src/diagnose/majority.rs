//! Most of a group's ranks take longer than the others, all through the run.
//!
//! They are then the table's reference, so they have no entry. The rows are the same whether they are
//! slower or the others have less work, so the finding gives both readings and is no lost time.

use itertools::Itertools;
use ripplecast_sim::Scenario;
use ripplecast_sim::loss::PeerGroup;
use ripplecast_sim::loss::thresholds::DEVIATIONS;
use ripplecast_trace::Nanos;

use super::candidate::Candidate;
use super::case::Case;
use super::thresholds::{LEAST_GAP, OTHER_KIND};
use super::{farm, words};
use crate::Result;
use crate::answer::{FindingKind, LeastEvidence};

/// The quicker ranks are at least one in so many.
const QUICK_PARTS: usize = 8;

impl Case<'_> {
    pub fn slow_majorities(&self) -> Result<Vec<Candidate>> {
        self.table.peers.iter().filter_map(|peers| self.slow_majority(peers).transpose()).collect()
    }

    /// The quicker ranks must keep one pace, as healthy ranks do and uneven loads do not. One rank has no
    /// spread, so then the lower half of the others must.
    fn slow_majority(&self, peers: &PeerGroup) -> Result<Option<Candidate>> {
        let paces = peers.ranks.iter().map(|&rank| (self.table.paces[rank.index()], rank));
        let paces = paces.filter_map(|(pace, rank)| Some((pace.ratio()?, pace, rank)));
        let paces = paces.sorted_by(|left, right| left.0.total_cmp(&right.0)).collect_vec();
        let is_gap = |&first: &usize| {
            let (quick, (slow, pace, _)) = (paces[first - 1].0, paces[first]);
            let error = DEVIATIONS * pace.error_ns as f64 / pace.expected_ns as f64;
            let spread =
                if first > 1 { quick - paces[0].0 } else { paces[paces.len() / 2].0 - slow };
            slow - quick >= (LEAST_GAP * quick).max(error).max(2. * spread)
                && slow <= OTHER_KIND * quick
                // A pace leaves out the steps with delays, so it may be of few steps.
                && paces[..first].iter().any(|it| 2 * it.1.expected_ns > pace.expected_ns)
        };
        let fewest = (paces.len() / QUICK_PARTS).max(1 + usize::from(paces.len() > QUICK_PARTS));
        let first = (fewest..paces.len().div_ceil(2)).find(is_gap);
        let Some(first) = first.filter(|_| peers.has_steps || peers.master.is_some()) else {
            return Ok(None);
        };
        let (quick, (slow, pace, rank)) = (paces[first - 1].0, paces[first]);
        let ranks = paces[first..].iter().map(|it| it.2).sorted().collect_vec();
        let few = paces[..first].iter().map(|it| it.2).collect_vec();
        let share = 1. - quick / slow;
        let by_region = peers.has_steps.then(|| self.shorter_by_region([&ranks, &few], share));
        let slow_compute = by_region.flatten().unwrap_or(vec![self.shorter(&ranks, share)]);
        let mut finding = self.blank(FindingKind::Imbalance, ranks);
        let reference_ns = Nanos((quick * pace.expected_ns as f64) as i64);
        finding.least = Some(LeastEvidence { rank, spent_ns: Nanos(pace.spent_ns), reference_ns });
        finding.text = words::slow_majority(self, &finding, slow / quick);
        let mend = Scenario { slow_compute, ..Scenario::default() };
        let lost = paces[first..].iter();
        let lost = lost
            .map(|(_, pace, rank)| (*rank, 0, ((1. - quick / slow) * pace.spent_ns as f64) as i64));
        let lost_ns = lost.clone().map(|it| it.2).sum::<i64>() as f64 * self.judged_share(rank);
        finding.kept_ns = peers.has_steps.then(|| Nanos(lost_ns as i64 / paces.len() as i64));
        let farm_errors_ns =
            self.deal_anew(&mut finding, farm::saving_without(self.table, lost))?;
        Ok(Some(Candidate { farm_errors_ns, ..self.overhead(finding, mend) }))
    }
}

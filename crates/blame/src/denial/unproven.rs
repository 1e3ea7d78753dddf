//! Work that is measured to be longer, where the table has too little to compare it with to make an entry.

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::{LEAST_SHARE, USUAL_PARTS};
use ripplecast_sim::loss::{LossTable, PeerGroup, StepReference, Surplus, TimeKind};
use ripplecast_trace::Nanos;

use super::Scope;
use crate::answer::{Doubt, DoubtKind};
use crate::{Run, evidence};

impl Run {
    /// A few ranks do not show how widely their loads spread. So the slowest may be slow, though it does not stand out.
    pub(super) fn slowest_of_few(&self, table: &LossTable, scope: &Scope) -> Vec<Doubt> {
        let slow = table.slow_ranks();
        let doubt = |peers: &PeerGroup| {
            let paces =
                peers.ranks.iter().filter_map(|&it| Some((table.paces[it.index()].ratio()?, it)));
            let paces = paces.sorted_by(|left, right| left.0.total_cmp(&right.0)).collect_vec();
            let [.., (next, _), (pace, rank)] = paces[..] else { return None };
            let usual_ns = self.compute_in_ns(table, scope, rank);
            let excess_ns = (usual_ns as f64 * (pace - 1.)) as i64;
            let is_apart = pace - 1. >= LEAST_SHARE && pace - next >= LEAST_SHARE / 2.;
            let is_unnamed = !peers.ranks.iter().any(|it| slow.binary_search(it).is_ok());
            (is_apart && is_unnamed && scope.counts(excess_ns) && scope.has_any(&[rank])).then(
                || Doubt {
                    kind: DoubtKind::Rank,
                    ranks: evidence::runs_of(&[rank]),
                    spent_ns: Nanos(usual_ns + excess_ns),
                    excess_ns: Nanos(excess_ns),
                    ..Doubt::default()
                },
            )
        };
        let few = table.peers.iter().filter(|it| it.has_steps && it.ranks.len() < USUAL_PARTS);
        few.filter_map(doubt).collect()
    }

    /// The last found step may have fewer rounds than the others. It is then short, though its pieces are long.
    pub(super) fn surpluses_of_last_step(&self, table: &LossTable, scope: &Scope) -> Vec<Surplus> {
        let (summary, plan, group) = (&self.summary, &self.summary.plan, self.summary.group());
        let phases = (0..group.steps.len()).map(|step| group.phase_at(step));
        let last = phases
            .clone()
            .next_back()
            .filter(|&it| plan.steps_are_found && scope.has_phase(summary, it));
        let cells = last.into_iter().flat_map(|last| table.references_in(plan, last));
        let fewer = cells
            .filter(|it| it.column.kind == TimeKind::Compute && it.median.pieces < it.base.pieces);
        let surplus = |own: StepReference| {
            let is_slower = |ratio: &f64| *ratio > 1. + table.bound.share;
            let by_mean = Some(own.median.piece_ns() / own.base.piece_ns()).filter(is_slower)?;
            // Fewer short pieces beside a long one raise the mean too.
            let (usual, like) = phases.clone().find_map(|phase| {
                let is_base = |it: &StepReference| {
                    (it.peers, it.column, it.median) == (own.peers, own.column, own.base)
                };
                Some((phase, table.references_in(plan, phase).find(is_base)?))
            })?;
            let ratio = by_mean.min(own.longest_ns as f64 / like.longest_ns.max(1) as f64);
            is_slower(&ratio).then(|| Surplus {
                peers: own.peers,
                column: own.column,
                spent_ns: own.median.ns,
                excess_ns: (own.median.ns as f64 * (1. - 1. / ratio)) as i64,
                quickest: Some(usual),
            })
        };
        fewer.filter_map(surplus).collect()
    }
}

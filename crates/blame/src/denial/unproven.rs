//! Work that is measured to be longer, where the table has too little to compare it with to make an entry.

use std::iter::repeat;

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::{DEVIATIONS, FEWEST, LEAST_SHARE, USUAL_PARTS};
use ripplecast_sim::loss::{LossTable, PeerGroup, StepReference, Surplus, TimeKind};
use ripplecast_trace::{Nanos, RankId};

use super::{Claim, Scope};
use crate::answer::{Doubt, DoubtKind};
use crate::stats::median_ns;
use crate::{Result, Run, evidence};

/// A rank's compute as a share of what its like take, and the share by which scatter could move that.
#[derive(Clone, Copy)]
struct Paced {
    rank: RankId,
    pace: f64,
    error: f64,
}

/// The slowest of some ranks, ascending by pace, if they lie clear of the others.
fn slowest(mut all: Vec<Paced>) -> Option<Vec<Paced>> {
    all.sort_by(|left, right| left.pace.total_cmp(&right.pace));
    let is_clear = |&first: &usize| {
        let Paced { pace, error, .. } = all[first];
        let (over, gap) = (pace - 1., pace - all[first - 1].pace);
        // A few ranks do not show how widely their loads spread.
        let is_among_few = all.len() < USUAL_PARTS && first + 1 == all.len();
        over >= LEAST_SHARE / 2. && gap >= (DEVIATIONS * error).max(LEAST_SHARE / 4.)
            || is_among_few && over >= LEAST_SHARE && gap >= LEAST_SHARE / 2.
    };
    let gap = |first: &usize| all[*first].pace - all[first - 1].pace;
    let clear = (all.len().div_ceil(2).max(1)..all.len()).filter(is_clear);
    let first = clear.max_by(|left, right| gap(left).total_cmp(&gap(right)))?;
    Some(all.split_off(first))
}

/// Some peers against their median. The table takes more pieces for more work, and so has no measure of the ranks that
/// have those. They come again, against the ranks that have as many.
fn comparisons(table: &LossTable, peers: &PeerGroup) -> Vec<Vec<Paced>> {
    let paced = |&rank: &RankId| {
        let own = table.paces[rank.index()];
        let error = own.error_ns as f64 / own.expected_ns as f64;
        Some(Paced { rank, pace: own.ratio()?, error })
    };
    let all = peers.ranks.iter().filter_map(paced).collect_vec();
    let pieces = |own: &Paced| table.compute_of(own.rank).map(|it| it.2.amount.pieces as i64).sum();
    let steady_ns = |own: &Paced| {
        let delays = table.delays_of(own.rank).iter();
        let delays = delays.filter(|delay| delay.column.kind == TimeKind::Compute);
        table.compute_of(own.rank).map(|it| it.2.amount.ns).sum::<i64>()
            - delays.map(|delay| delay.excess_ns).sum::<i64>()
    };
    let usual = median_ns(all.iter().map(pieces));
    let more = all.iter().filter(|own| pieces(own) > usual).into_group_map_by(|own| pieces(own));
    let more = more.into_iter().sorted_by_key(|like| like.0).filter(|like| like.1.len() >= FEWEST);
    let more = more.map(|(_, like)| {
        let middle_ns = median_ns(like.iter().map(|own| steady_ns(own))).max(1) as f64;
        like.into_iter()
            .map(|own| Paced { pace: steady_ns(own) as f64 / middle_ns, ..*own })
            .collect()
    });
    [all.clone()].into_iter().chain(more).collect()
}

impl Run {
    /// The slowest ranks, if they lie clear of their like and yet are not slow to the table, which begins at 2%.
    /// Ranks that have the slack for it cost nothing under either reading.
    pub(super) fn slowest_ranks(
        &self,
        table: &LossTable,
        scope: &Scope,
        claim: Claim,
    ) -> Result<Vec<Doubt>> {
        let slow = table.slow_ranks();
        let doubt = |(peers, like): (&PeerGroup, Vec<Paced>)| {
            let slowest = slowest(like)?;
            let ranks = slowest.iter().map(|own| own.rank).sorted().collect_vec();
            // `diagnose` has priced the levels.
            let is_unnamed = match claim {
                Claim::NoFault => ranks.iter().any(|&rank| table.levels_of(rank).is_empty()),
                _ => !peers.ranks.iter().any(|rank| slow.binary_search(rank).is_ok()),
            };
            let &Paced { rank, pace, .. } = slowest.last()?;
            let usual_ns = self.compute_in_ns(table, scope, rank);
            let excess_ns = (usual_ns as f64 * (pace - 1.)) as i64;
            let doubt = Doubt {
                kind: DoubtKind::Rank,
                ranks: evidence::runs_of(&ranks),
                spent_ns: Nanos(usual_ns + excess_ns),
                excess_ns: Nanos(excess_ns),
                ..Doubt::default()
            };
            (is_unnamed && scope.counts(excess_ns)).then_some((doubt, ranks, 1. - 1. / pace))
        };
        let stepping = table.peers.iter().filter(|peers| peers.has_steps);
        let each = stepping.flat_map(|peers| repeat(peers).zip(comparisons(table, peers)));
        let mut costly = Vec::new();
        for (doubt, ranks, share) in each.filter_map(doubt) {
            costly.extend(self.may_cost((table, scope), &ranks, share)?.then_some(doubt));
        }
        Ok(costly)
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

//! Work before and after the steps, such as a job's second loop.
//!
//! To the table, all of start-up or shut-down is one cell. It sees neither what most ranks lose there, nor a slight
//! loss of a few, nor a change of pace.

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::{DEVIATIONS, LEAST_SHARE, MOST_SCATTER, USUAL_PARTS};
use ripplecast_sim::loss::{Column, LossTable, PeerGroup, Stage, Surplus, TimeKind, chance_ratio};
use ripplecast_tile::RegionId;
use ripplecast_trace::{Nanos, RankId};

use super::pieces::level_ns;
use super::{REGION_PARTS, Scope};
use crate::answer::{Doubt, DoubtKind};
use crate::{Mend, Result, Run, evidence};

/// So many like pieces are a loop.
const ROUNDS: usize = USUAL_PARTS;

/// What some like pieces take above their quickest level, where they do so for a whole run of rounds.
fn lasting_excess_ns(pieces_ns: &[i64]) -> i64 {
    let Some(quick_ns) = level_ns(pieces_ns, ROUNDS) else { return 0 };
    let lengths = Vec::from_iter(pieces_ns.iter().map(|&ns| ns as f64));
    let bar_ns = quick_ns as f64 * chance_ratio(TimeKind::Compute, &lengths, 1);
    let slow = pieces_ns.split(|&ns| ns as f64 <= bar_ns).filter(|run| run.len() >= ROUNDS);
    slow.flatten().map(|ns| ns - quick_ns).sum()
}

impl Run {
    /// A rank's compute outside the steps that is no delay, with its number of pieces, in the regions that have at least
    /// so many.
    fn outside_ns(
        &self,
        table: &LossTable,
        rank: RankId,
        fewest: usize,
    ) -> Vec<(RegionId, i64, u64)> {
        let each = table.compute_of(rank).map(|(region, all, in_steps)| {
            let delays = table.delays_of(rank).iter().filter(|it| {
                it.column == Column { region, kind: TimeKind::Compute }
                    && Stage::of(&self.summary.plan, it.phase) != Stage::Steps
            });
            let own = all - in_steps.amount;
            (region, own.ns - delays.map(|it| it.excess_ns).sum::<i64>(), own.pieces)
        });
        each.filter(|it| it.2 as usize >= fewest).collect()
    }

    /// Those whose time in such regions is long enough to count, with each rank's, ascending.
    fn working<'t>(
        &self,
        table: &'t LossTable,
        scope: &Scope,
        fewest: usize,
    ) -> Vec<(&'t PeerGroup, Vec<(i64, RankId)>)> {
        let of_rank = |&rank: &RankId| {
            (self.outside_ns(table, rank, fewest).iter().map(|it| it.1).sum::<i64>(), rank)
        };
        let all = table.peers.iter().filter(|peers| peers.has_steps && scope.steps.is_none());
        let all = all.map(|peers| (peers, peers.ranks.iter().map(of_rank).sorted().collect_vec()));
        all.filter(|(_, all)| all.last().is_some_and(|most| scope.counts(most.0))).collect()
    }

    /// The ranks that lie nearer to the slowest than to the quickest eighth. `chance` takes a number of pieces, and gives
    /// the share by which sound ranks may differ in so many.
    fn above_the_quickest_ranks(
        &self,
        (table, scope): (&LossTable, &Scope),
        fewest: usize,
        chance: impl Fn(u64) -> f64,
    ) -> Vec<(Doubt, Vec<RankId>)> {
        let doubt = |(_, all): (_, Vec<(i64, RankId)>)| {
            let ((quick_ns, quick), (most_ns, _)) = (all[all.len() / USUAL_PARTS], *all.last()?);
            let slow = &all[all.partition_point(|it| it.0 <= quick_ns.midpoint(most_ns))..];
            let (spent_ns, rank) = *slow.first()?;
            let excess_ns = spent_ns - quick_ns;
            let [own, theirs] = [rank, quick].map(|rank| self.outside_ns(table, rank, fewest));
            let chance = chance(own.iter().max_by_key(|it| it.1)?.2);
            let region = own.iter().find(|(region, ns, _)| {
                let their_ns = theirs.iter().find(|it| it.0 == *region).map_or(0, |it| it.1);
                REGION_PARTS * (excess_ns - (ns - their_ns)) <= excess_ns
            });
            let path = region.map(|it| self.summary.region_path(it.0)).filter(|it| !it.is_empty());
            let ranks = slow.iter().map(|it| it.1).sorted().collect_vec();
            let doubt = Doubt {
                kind: if 2 * slow.len() > all.len() {
                    DoubtKind::Majority
                } else {
                    DoubtKind::Rank
                },
                ranks: evidence::runs_of(&ranks),
                region_path: path.map(str::to_owned),
                spent_ns: Nanos(spent_ns),
                excess_ns: Nanos(excess_ns),
                ..Doubt::default()
            };
            (scope.counts(excess_ns) && excess_ns as f64 > chance * quick_ns as f64)
                .then_some((doubt, ranks))
        };
        self.working(table, scope, fewest).into_iter().filter_map(doubt).collect()
    }

    /// In loops, whose many pieces show a slight loss too.
    pub(super) fn slower_outside(&self, table: &LossTable, scope: &Scope) -> Vec<Doubt> {
        let chance = |pieces| (table.bound.share / (pieces as f64).sqrt()).max(LEAST_SHARE);
        let all = self.above_the_quickest_ranks((table, scope), ROUNDS, chance);
        all.into_iter().map(|(doubt, _)| doubt).collect()
    }

    /// Of most ranks in any pieces, at the table's own bar for a few ranks'. Those that merely began earlier cost nothing.
    pub(super) fn longer_outside(&self, table: &LossTable, scope: &Scope) -> Result<Vec<Doubt>> {
        let mut costly = Vec::new();
        for (doubt, ranks) in
            self.above_the_quickest_ranks((table, scope), 1, |_| DEVIATIONS * MOST_SCATTER)
        {
            if doubt.kind != DoubtKind::Majority {
                continue;
            }
            let mend = Mend::by(doubt.excess_ns.0 as f64 / doubt.spent_ns.0 as f64);
            let mend = mend.ranks(&self.summary.plan, &ranks);
            let mends = [Stage::StartUp, Stage::ShutDown].map(|stage| mend.clone().stage(stage));
            let gain_ns = self.gains_of_cuts(vec![self.cuts(&mends)?])?[0];
            costly.extend(scope.counts(gain_ns).then_some(doubt));
        }
        Ok(costly)
    }

    /// What the median peer's rounds took above their quickest pace.
    pub(super) fn surpluses_outside(
        &self,
        table: &LossTable,
        scope: &Scope,
    ) -> Result<Vec<Surplus>> {
        let mut found = Vec::new();
        for (_, all) in self.working(table, scope, ROUNDS) {
            let rank = all[(all.len() - 1) / 2].1;
            let group = self.summary.plan.group_of(rank);
            for phase in [group.start_up, group.shut_down()] {
                let like = self.like_pieces(rank, phase..=phase)?.into_iter();
                found.extend(like.map(|((region, ..), pieces_ns)| Surplus {
                    peers: table.peers_index(rank),
                    column: Column { region, kind: TimeKind::Compute },
                    spent_ns: pieces_ns.iter().sum(),
                    excess_ns: lasting_excess_ns(&pieces_ns),
                    quickest: None,
                }));
            }
        }
        found.retain(|it| it.excess_ns > 0);
        found.sort_by_key(|it| (it.peers, it.column, it.excess_ns));
        Ok(found)
    }
}

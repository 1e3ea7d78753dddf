//! Looks inside steps that each hold many like pieces of work, and at the rounds that found steps leave out.
//!
//! A quick spell at either end of the run may be a small part of such a step, and then hardly shows in its sum. What
//! only some peers lose is in the table under any steps, so this reads the peer with the median pace. Pieces are alike
//! if they lie in one region and between the same two calls.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use itertools::Itertools;
use ripplecast_sim::loss::thresholds::{FEWEST, USUAL_PARTS};
use ripplecast_sim::loss::{Column, LossTable, PeerGroup, Surplus, TimeKind, chance_ratio};
use ripplecast_tile::{Phase, RegionId, WindowId, WorkKind};
use ripplecast_trace::{Op, RankId};

use super::Scope;
use crate::view::track_rows;
use crate::{Result, Run};

/// Like pieces may come in a pattern of lengths. A level is the longest of so many in a row.
const PATTERNS: [usize; 3] = [2, 4, 8];
/// A piece that is so many times as quick belongs to start-up or shut-down. So large a change shows in a step's sum.
const OTHER_WORK: i64 = 4;

/// A region, the call before and the call after.
pub(super) type Likeness = (RegionId, Option<Op>, Op);

/// The lowest level that so many pieces in a row keep.
pub(super) fn level_ns(pieces_ns: &[i64], count: usize) -> Option<i64> {
    pieces_ns.windows(count).filter_map(|run| run.iter().copied().max()).min()
}

/// What some like pieces of a usual step take above the level of those at an end of the run.
fn excess_ns(usual_ns: &[i64], at_end_ns: &[i64]) -> i64 {
    let lengths = Vec::from_iter(usual_ns.iter().map(|&ns| ns as f64));
    let chance = chance_ratio(TimeKind::Compute, &lengths, 1);
    let shortest_ns = usual_ns.iter().min().map_or(0, |ns| ns / OTHER_WORK);
    let at_end_ns = Vec::from_iter(at_end_ns.iter().copied().filter(|&ns| ns > shortest_ns));
    let each_ns = PATTERNS.iter().filter_map(|&count| {
        let (level_ns, quick_ns) = (level_ns(usual_ns, count)?, level_ns(&at_end_ns, count)?);
        let pieces = usual_ns.iter().filter(|&&ns| ns as f64 * chance >= level_ns as f64).count();
        (quick_ns as f64 * chance < level_ns as f64).then(|| pieces as i64 * (level_ns - quick_ns))
    });
    each_ns.max().unwrap_or(0)
}

impl Run {
    /// A rank's pieces of compute in some phases, in their order. Those between two polls may be pauses.
    pub(super) fn like_pieces(
        &self,
        rank: RankId,
        phases: RangeInclusive<Phase>,
    ) -> Result<HashMap<Likeness, Vec<i64>>> {
        let (shard, track) = self.summary.place_of(rank);
        let (mut all, mut before, mut held) = (HashMap::<_, Vec<i64>>::new(), None, Vec::new());
        for window in self.summary.windows_of(&phases).map(WindowId) {
            let sheet = self.sheet(window, shard)?;
            for row in track_rows(&sheet.tile, track).filter(|row| phases.contains(&row.phase)) {
                let (op, kind) = (row.action.op, WorkKind::of(row.action.op));
                let body_ns =
                    if kind == WorkKind::Compute { sheet.priced.body_ns[row.entry] } else { 0 };
                held.push((row.action.region, sheet.priced.gap_ns[row.entry] + body_ns));
                if kind == WorkKind::Compute {
                    continue;
                }
                let is_pause = kind == WorkKind::Poll && before.map(WorkKind::of) == Some(kind);
                for (region, ns) in held.drain(..).filter(|&(_, ns)| ns > 0 && !is_pause) {
                    all.entry((region, before, op)).or_default().push(ns);
                }
                before = Some(op);
            }
        }
        Ok(all)
    }

    /// What one step of some peers takes above the quickest level in their first or last, by region.
    fn surpluses_in_a_step(&self, table: &LossTable, peers: &PeerGroup) -> Result<Vec<Surplus>> {
        let (summary, index) =
            (self.summary.of_group(peers.group), table.peers_index(peers.ranks[0]));
        let (group, last) = (summary.group(), summary.group().steps.len() - 1);
        let usual = summary.lengths.usual_step.filter(|step| (1..last).contains(step));
        let usual = usual.unwrap_or(last / 2);
        let cells = table.references_in(&summary.plan, group.phase_at(usual));
        let compute = cells.filter(|it| (it.peers, it.column.kind) == (index, TimeKind::Compute));
        let pieces = compute.map(|it| it.median.pieces as usize).max().unwrap_or(0);
        // Marked steps of few pieces hide nothing.
        if pieces < if summary.plan.steps_are_found { 1 } else { FEWEST } {
            return Ok(Vec::new());
        }
        // So many steps have enough pieces to show their scatter.
        let steps = USUAL_PARTS.div_ceil(pieces).min(last - 1);
        let usual = usual.min(last - steps);
        let usual = group.phase_at(usual)..=group.phase_at(usual + steps - 1);
        let pace = |rank: &RankId| table.paces[rank.index()].ratio().unwrap_or(1.);
        let by_pace =
            peers.ranks.iter().sorted_by(|left, right| pace(left).total_cmp(&pace(right)));
        let rank = *by_pace.as_slice()[(peers.ranks.len() - 1) / 2];
        let mut usual = self.like_pieces(rank, usual)?;
        usual.retain(|_, pieces_ns| pieces_ns.len() >= FEWEST);
        let mut largest = Vec::new();
        // Found steps leave the rounds that do not fill one to start-up and shut-down.
        let [first, last] = [0, last].map(|step| group.phase_at(step));
        for (end, phases) in [(first, group.start_up..=first), (last, last..=group.shut_down())] {
            let at_end = self.like_pieces(rank, phases)?;
            let each = usual.iter().filter_map(|(likeness, usual_ns)| {
                let excess_ns = excess_ns(usual_ns, at_end.get(likeness)?);
                (excess_ns > 0).then(|| Surplus {
                    peers: index,
                    column: Column { region: likeness.0, kind: TimeKind::Compute },
                    spent_ns: usual_ns.iter().sum::<i64>() / steps as i64,
                    excess_ns: excess_ns / steps as i64,
                    quickest: Some(end),
                })
            });
            let each = each.sorted_by_key(|it| (it.column, it.excess_ns)).collect_vec();
            let sum_ns = |all: &[Surplus]| all.iter().map(|it| it.excess_ns).sum::<i64>();
            largest = if sum_ns(&each) > sum_ns(&largest) { each } else { largest };
        }
        Ok(largest)
    }

    /// Each of the scope's steps whose own work is not that much quicker is taken to have as much as the usual one.
    pub(super) fn surpluses_within_steps(
        &self,
        table: &LossTable,
        scope: &Scope,
    ) -> Result<Vec<Surplus>> {
        let (plan, mut all) = (&self.summary.plan, Vec::new());
        for peers in table.peers.iter().filter(|it| it.has_steps && scope.has_any(&it.ranks)) {
            let group = &plan.groups[peers.group];
            if scope.phases[peers.group].is_none() {
                continue;
            }
            let in_a_step = self.surpluses_in_a_step(table, peers)?;
            let Some(index) = in_a_step.first().map(|it| it.peers) else { continue };
            let step_ns = in_a_step.iter().map(|it| it.excess_ns).sum::<i64>();
            let is_quick = |phase: Phase| {
                let alike = table.references_in(plan, phase).filter(|it| {
                    (it.peers, it.column.kind) == (index, TimeKind::Compute)
                        && it.median.pieces == it.usual.pieces
                });
                2 * alike.map(|it| it.usual.ns - it.median.ns).sum::<i64>() >= step_ns
            };
            let steps = (0..group.steps.len()).map(|step| group.phase_at(step));
            let steps = steps.filter(|&it| scope.has_phase(&self.summary, it) && !is_quick(it));
            let steps = steps.count() as i64;
            all.extend(in_a_step.into_iter().map(|surplus| Surplus {
                spent_ns: steps * surplus.spent_ns,
                excess_ns: steps * surplus.excess_ns,
                ..surplus
            }));
        }
        Ok(all)
    }
}

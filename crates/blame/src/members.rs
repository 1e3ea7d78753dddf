//! Compares the members of an ensemble whose ranks are not each other's peers.
//!
//! That is so if they are too few to have a median, or if the trace is cut off where they have made unlike
//! numbers of steps. A slow member then has the rows of another model, so answers give both readings.

use std::collections::BTreeSet;

use ripplecast_sim::loss::LossTable;
use ripplecast_tile::{GraphPlan, RegionId};

use crate::{Run, Summary};

/// Paces are the same if they differ by no more than one part in so many, as they are to the graph's build.
const PACE_PARTS: i64 = 10;

/// Those in which any rank of a step group has compute blocks.
pub(crate) fn regions(plan: &GraphPlan, group: usize) -> BTreeSet<RegionId> {
    let kinds =
        BTreeSet::from_iter(plan.group_ranks(group).map(|rank| plan.rank_blocks[rank.index()]));
    kinds.into_iter().flat_map(|kind| &plan.blocks[kind as usize].regions).copied().collect()
}

impl Run {
    /// The usual step of the quickest other member, if that is clearly shorter than the usual step of `summary`.
    pub(crate) fn quicker_member_ns(&self, table: &LossTable, summary: &Summary) -> Option<i64> {
        let (plan, group) = (&*summary.plan, summary.group_index);
        let may_lack_steps = self.chunks.as_ref().is_some_and(|trace| trace.has_two_paces());
        let own = regions(plan, group);
        let has_names = own.iter().any(|region| !plan.regions[region.index()].path.is_empty());
        let is_member = |other: &usize| {
            let are_peers = |peers| {
                table.has_ranks_in(plan, peers, group) && table.has_ranks_in(plan, peers, *other)
            };
            !plan.are_linked(group, *other)
                && (may_lack_steps
                    || has_names && plan.groups[*other].steps == summary.group().steps)
                && !(0..table.peers.len() as u32).any(are_peers)
                && regions(plan, *other) == own
        };
        let members = (0..plan.stepping_groups().len()).filter(is_member);
        let paces_ns = members.map(|other| self.summary.of_group(other).lengths.usual_ns);
        let quickest_ns = paces_ns.filter(|&ns| ns > 0).min()?;
        (summary.lengths.usual_ns - quickest_ns > quickest_ns / PACE_PARTS).then_some(quickest_ns)
    }
}

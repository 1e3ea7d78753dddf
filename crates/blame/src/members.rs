//! Compares the members of an ensemble whose ranks are not each other's peers.
//!
//! That is so if they are too few to have a median, or if the trace is cut off where they have made unlike
//! numbers of steps. A slow member then has the rows of another model, so answers give both readings.

use std::collections::BTreeSet;

use ripplecast_sim::loss::LossTable;
use ripplecast_sim::loss::thresholds::LEAST_SHARE;
use ripplecast_tile::{GraphPlan, RegionId};

use crate::{Run, Summary};

/// Paces that differ by this share are unlike however their steps scatter, as they are to the graph's build.
const CLEAR_SHARE: f64 = 0.1;
/// A median scatters so many times as much as a mean.
const MEDIAN_ERROR: f64 = 1.25;

/// Whether one group's usual step is longer than another's by as much as would make a slow rank among peers.
fn is_slower(own: &Summary, other: &Summary) -> bool {
    let [own_ns, other_ns] = [own, other].map(|group| group.lengths.usual_ns as f64);
    let [own_error_ns, other_error_ns] = [own, other].map(|group| {
        MEDIAN_ERROR * group.lengths.scatter_ns as f64 / (group.group().steps.len() as f64).sqrt()
    });
    let chance_ns = libm::hypot(own_error_ns, other_error_ns);
    other_ns > 0.
        && own_ns - other_ns > chance_ns.clamp(LEAST_SHARE * other_ns, CLEAR_SHARE * other_ns)
}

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
        let may_lack_steps = self.is_cut_off();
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
        let others = members.map(|other| self.summary.of_group(other));
        others.filter(|other| is_slower(summary, other)).map(|other| other.lengths.usual_ns).min()
    }
}

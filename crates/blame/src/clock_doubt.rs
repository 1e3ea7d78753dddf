//! Gives both readings of a stall that may be a jump of its node's clock.

use ripplecast_tile::GraphPlan;
use ripplecast_trace::RankId;

use crate::answer::{Finding, Why};

/// The rank's node, if its clock may have gained about that much.
fn node_in_doubt(plan: &GraphPlan, rank: RankId, excess_ns: i64) -> Option<u32> {
    let node = plan.rank_node[rank.index()];
    let mut of_node =
        plan.possible_jumps.iter().filter(|(rank, _)| plan.rank_node[rank.index()] == node);
    of_node.any(|(_, jump)| 4 * (jump.0 - excess_ns).abs() < jump.0).then_some(node)
}

pub(crate) fn add_to_why(plan: &GraphPlan, why: &mut Why) {
    let origin = why.origin.as_ref();
    if let Some(node) =
        origin.and_then(|origin| node_in_doubt(plan, origin.rank, origin.excess_ns.0))
    {
        why.answer += &format!(
            " That is a stall, or else the clock of node {node} was set forward and no time was lost. \
             No other node's calls tell which."
        );
    }
}

pub(crate) fn add_to_finding(plan: &GraphPlan, finding: &mut Finding) {
    let mut excesses =
        finding.evidence.iter().filter_map(|it| it.rank.map(|rank| (rank, it.excess_ns.0)));
    if finding.first_step == finding.last_step
        && let Some(node) =
            excesses.find_map(|(rank, excess_ns)| node_in_doubt(plan, rank, excess_ns))
    {
        finding.text += &format!(", or else the clock of node {node} was set forward then");
    }
}

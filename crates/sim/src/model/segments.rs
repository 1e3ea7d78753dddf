//! Where a run may be divided: in time into segments, and between shards into partitions.

use ripplecast_tile::GraphPlan;

use crate::noise::restart::Restart;
use crate::scenario::Costs;

/// Noise and NICs start afresh with a segment, so then only cuts that the trace alone fixes may end one.
pub(super) fn segment_starts(plan: &GraphPlan, restarts: &[Restart], costs: Costs) -> Vec<u32> {
    let has_memory = !restarts.is_empty() || costs == Costs::Model;
    let may_begin = |&next: &u32| {
        let before = &plan.windows[next as usize - 1];
        before.cut && (before.fixed || !has_memory) && restarts.iter().all(|own| own.allows(next))
    };
    [0].into_iter().chain((1..plan.windows.len() as u32).filter(may_begin)).collect()
}

/// For each shard, whether a node has ranks on both sides of its end.
pub(super) fn straddled(plan: &GraphPlan) -> Vec<bool> {
    let mut last_shard = vec![0; plan.nodes.len()];
    let nodes = |shard: usize| plan.shards[shard].ranks.iter().map(|r| plan.rank_node[r.index()]);
    for shard in 0..plan.shards.len() {
        nodes(shard).for_each(|node| last_shard[node as usize] = shard);
    }
    let mut reach = 0;
    let beyond = |shard| {
        reach = nodes(shard).map(|node| last_shard[node as usize]).fold(reach, usize::max);
        reach > shard
    };
    (0..plan.shards.len()).map(beyond).collect()
}

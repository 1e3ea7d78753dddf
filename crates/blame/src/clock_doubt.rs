//! Gives both readings of a stall that may be a jump of its node's clock.
//!
//! The build lists such stalls where it has had to look at the clocks. Among true clocks it is one that a whole
//! node has, that delays no other node, and that the node never makes up for.

use ripplecast_sim::loss::LossTable;
use ripplecast_tile::{GraphPlan, Phase};
use ripplecast_trace::RankId;

use crate::answer::{Finding, Reach, Why};
use crate::{Result, Run};

/// It has no phase if it is known to be of several nodes.
struct Stall {
    rank: RankId,
    phase: Option<Phase>,
    excess_ns: i64,
}

fn is_listed(plan: &GraphPlan, &Stall { rank, excess_ns, .. }: &Stall) -> bool {
    let node = plan.rank_node[rank.index()];
    let mut of_node =
        plan.possible_jumps.iter().filter(|(rank, _)| plan.rank_node[rank.index()] == node);
    of_node.any(|(_, jump)| 4 * (jump.0 - excess_ns).abs() < jump.0)
}

impl Run {
    /// The node whose clock may have gained a stall's time. `reach` follows the stall, which is seldom needed.
    fn node_in_doubt(
        &self,
        table: &LossTable,
        stall: &Stall,
        reach: impl FnOnce() -> Result<Option<Reach>>,
    ) -> Result<Option<u32>> {
        let (summary, plan) = (&self.summary, &self.summary.plan);
        let node = plan.rank_node[stall.rank.index()];
        if is_listed(plan, stall) {
            return Ok(Some(node));
        }
        // The recorder's clock cannot be set.
        let is_recorded = self.chunks.as_ref().is_some_and(|chunks| chunks.has_cpu_times());
        let is_open = plan.nodes.len() > 1 && !is_recorded && !plan.clocks_are_estimated;
        let Some(phase) = stall.phase.filter(|_| is_open) else { return Ok(None) };
        let is_on_node = |rank: RankId| plan.rank_node.get(rank.index()) == Some(&node);
        let is_as_long = |ns: i64| 2 * ns >= stall.excess_ns;
        let mut waits = summary.outline.phases[phase.index()..].iter().take(2).map(|it| it.longest);
        let later = &plan.windows[summary.windows_of(&(phase..=phase)).end as usize..];
        if waits.any(|wait| is_as_long(wait.length.0) && !is_on_node(wait.rank))
            || later.iter().any(|window| window.cut)
        {
            return Ok(None);
        }
        let Some(reach) = reach()? else { return Ok(None) };
        // Each rank of the node has a jump in its own time, or in a wait for another that has.
        let ranks = Vec::from_iter((0..plan.ranks()).map(RankId).filter(|&rank| is_on_node(rank)));
        let is_delayed = |rank: RankId| {
            let (mut delays, phase) = (table.delays_of(rank).iter(), plan.phase_on(rank, phase));
            rank == stall.rank
                || delays.any(|it| it.phases.contains(&phase) && is_as_long(it.step_ns()))
        };
        let others = ranks.iter().filter(|&&rank| !is_delayed(rank)).count();
        let is_of_node = (others..ranks.len()).contains(&(reach.ranks_hit as usize));
        Ok((is_of_node && reach.nodes_hit <= 1 && reach.died_in_step.is_none()).then_some(node))
    }

    /// `reach` gives the origin's, if the answer lacks that.
    pub(crate) fn add_clock_to_why(
        &self,
        table: &LossTable,
        why: &mut Why,
        reach: impl FnOnce() -> Result<Option<Reach>>,
    ) -> Result<()> {
        let Some(origin) = &why.origin else { return Ok(()) };
        let group = self.summary.plan.group_of(origin.rank);
        let is_of_one_node = origin.companion_nodes.iter().all(|&node| node == origin.node);
        let phases = origin.step.filter(|_| is_of_one_node).and_then(|it| group.phases_of(it, it));
        let stall = Stall {
            rank: origin.rank,
            phase: phases.map(|phases| *phases.start()),
            excess_ns: origin.excess_ns.0,
        };
        let reach = || why.reach.clone().map_or_else(reach, |known| Ok(Some(known)));
        if let Some(node) = self.node_in_doubt(table, &stall, reach)? {
            why.answer += &format!(
                " That is a stall, or else the clock of node {node} was set forward and no time was lost. \
                 No other node's calls tell which."
            );
        }
        Ok(())
    }

    pub(crate) fn add_clock_to_finding(
        &self,
        table: &LossTable,
        finding: &mut Finding,
    ) -> Result<()> {
        let Some(step) = finding.first_step.filter(|_| finding.first_step == finding.last_step)
        else {
            return Ok(());
        };
        let group = &self.summary.plan.groups[finding.group as usize];
        let phases = group.phases_of(step, step).filter(|_| finding.nodes.len() == 1);
        let mut phase = phases.map(|phases| *phases.start());
        for (rank, excess) in
            finding.evidence.iter().filter_map(|it| Some((it.rank?, it.excess_ns)))
        {
            let stall = Stall { rank, phase: phase.take(), excess_ns: excess.0 };
            let reach = || {
                let why = self.of_group(finding.group as usize).why(step, None)?;
                Ok(why
                    .reach
                    .filter(|_| why.origin.is_some_and(|it| finding.ranks.contains(&it.rank))))
            };
            if let Some(node) = self.node_in_doubt(table, &stall, reach)? {
                finding.text += &format!(", or else the clock of node {node} was set forward then");
                break;
            }
        }
        Ok(())
    }
}

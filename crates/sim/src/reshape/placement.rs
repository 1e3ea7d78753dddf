//! `--place`: which node each rank lies on.

use std::collections::BTreeMap;

use ripplecast_tile::{GraphPlan, NodeInfo};
use ripplecast_trace::{NodeId, host, words};

use crate::scenario::reshaping::{Order, Place};
use crate::scenario::{ScenarioError, refuse};

/// For each rank its node, counted as in the plan and then through new ones. And the hosts of those.
fn assign(place: &Place, plan: &GraphPlan) -> Result<(Vec<u32>, Vec<String>), ScenarioError> {
    let ranks = plan.ranks();
    if let Some(text) = &place.hosts {
        return read_hosts(text, plan);
    }
    let mut counts = vec![0; plan.nodes.len()];
    plan.rank_node.iter().for_each(|&node| counts[node as usize] += 1);
    if let Some(each) = place.per_node {
        counts = (0..ranks.div_ceil(each)).map(|node| each.min(ranks - node * each)).collect();
    }
    let nodes = counts.len() as u32;
    let rank_node = match place.order {
        Some(Order::Cyclic) => (0..ranks).map(|rank| rank % nodes).collect(),
        Some(Order::Best) if place.per_node.is_none() => plan.rank_node.clone(),
        _ => (0..)
            .zip(counts)
            .flat_map(|(node, count)| std::iter::repeat_n(node, count as usize))
            .collect(),
    };
    let is_free = |name: &String| !plan.nodes.iter().any(|node| node.host == *name);
    let new = (1..).map(|number| format!("new{number}")).filter(is_free);
    Ok((rank_node, new.take((nodes as usize).saturating_sub(plan.nodes.len())).collect()))
}

fn read_hosts(text: &str, plan: &GraphPlan) -> Result<(Vec<u32>, Vec<String>), ScenarioError> {
    let short = (0..).zip(&plan.nodes).map(|(at, node)| (host::split(&node.host).0, at));
    let mut known =
        BTreeMap::from_iter(short.chain((0..).zip(&plan.nodes).map(|(at, it)| (&*it.host, at))));
    let (mut rank_node, mut new) = (Vec::new(), Vec::new());
    // Each of several files that were joined may begin with a byte order mark.
    let lines = text.lines().map(|line| line.trim_start_matches('\u{feff}'));
    let lines = lines.map(|line| line.split('#').next().unwrap_or_default().trim());
    for name in lines.flat_map(|line| line.split(',')).map(str::trim).filter(|it| !it.is_empty()) {
        if name.len() > 255
            || name.contains(|it: char| it.is_whitespace() || it.is_control() || "[*".contains(it))
        {
            let name = words::shorten(name);
            return refuse(format!(
                "--place: {name:?} is no host; give one name for each rank, on a line of its own"
            ));
        }
        rank_node.push(*known.entry(name).or_insert_with(|| {
            new.push(name.to_owned());
            (plan.nodes.len() + new.len() - 1) as u32
        }));
    }
    if rank_node.len() != plan.rank_node.len() {
        let (hosts, ranks) = (rank_node.len(), plan.ranks());
        return refuse(format!(
            "--place: the file has {hosts} hosts, and the trace {ranks} ranks; give one for each"
        ));
    }
    Ok((rank_node, new))
}

/// Where a search for the best order starts. Each node keeps its number of ranks.
pub(super) fn first_order(place: &Place, plan: &GraphPlan) -> Result<Vec<u32>, ScenarioError> {
    Ok(assign(place, plan)?.0)
}

/// The plan with its ranks on other nodes. Those that keep none are left out.
pub(super) fn placed(
    place: Option<&Place>,
    plan: &GraphPlan,
    best: Option<&[u32]>,
) -> Result<GraphPlan, ScenarioError> {
    let mut placed = plan.clone();
    let Some(place) = place else { return Ok(placed) };
    let (rank_node, new) = assign(place, plan)?;
    let rank_node = best.unwrap_or(&rank_node);
    let first_new = plan.nodes.last().map_or(0, |last| last.id.0.saturating_add(1));
    let new = (0..)
        .zip(new)
        .map(|(at, host)| NodeInfo { id: NodeId(first_new.saturating_add(at)), host });
    let all = Vec::from_iter(plan.nodes.iter().cloned().chain(new));
    let mut numbers = vec![None; all.len()];
    rank_node.iter().for_each(|&node| numbers[node as usize] = Some(0));
    (0..).zip(numbers.iter_mut().flatten()).for_each(|(at, number)| *number = at);
    placed.nodes =
        all.into_iter().zip(&numbers).filter(|it| it.1.is_some()).map(|it| it.0).collect();
    placed.rank_node = rank_node.iter().filter_map(|&node| numbers[node as usize]).collect();
    placed.transfers.slow_nodes.retain_mut(|slow| {
        numbers[slow.node as usize].inspect(|&number| slow.node = number).is_some()
    });
    Ok(placed)
}

//! Turns the last survey into a recipe: nodes, regions, communicators, shards and windows.

use std::collections::BTreeMap;

use ripplecast_tile::{
    Blocks, GraphPlan, Network, NodeInfo, OddSteps, RegionId, RegionInfo, Shard, StepGroup,
};
use ripplecast_trace::file_waits::{PAUSES_NS, UNSURE_NS, hides_requests};
use ripplecast_trace::setup::REORDERED_WORLD;
use ripplecast_trace::{CommId, Nanos, NodeId, Part, RegionKey};

use crate::fit::Sampling;
use crate::forward::Layout;
use crate::habits::Habits;
use crate::recipe::{Communicator, member_hash};
use crate::survey::RankSurvey;
use crate::windows::{Division, WindowCalls};
use crate::{Recipe, Survey, SurveySpec, shards, steps, windows};

/// `sampled` has the samples.
pub(crate) fn recipe(
    mut spec: SurveySpec,
    (survey, sampled): (&Survey, &Survey),
    window_calls: WindowCalls,
    layout: Option<&Layout>,
) -> Recipe {
    let present = survey.ranks.iter().filter(|rank| rank.events > 0);
    let origin_ns = present.map(|rank| rank.start_ns).min().unwrap_or(0);
    let start =
        |rank: &RankSurvey| Nanos(if rank.events > 0 { rank.start_ns - origin_ns } else { 0 });
    let calls = survey.ranks.iter().map(|rank| rank.calls).sum();
    let halves = survey.ranks.iter().map(|rank| rank.halves).sum();
    let posted = survey.ranks.iter().map(|rank| u64::from(rank.most_let_go)).sum();
    let (nodes, rank_node) = nodes(&survey.ranks);
    let in_order = survey.regions_in_order();
    let regions = in_order.iter().map(|(_, key)| RegionInfo {
        path: survey.paths.get(key).cloned().unwrap_or_default(),
        has_compute: survey.regions[key].has_compute,
    });
    let fixed_calls = windows::fixed_calls(spec.reading.ranks, layout.map_or(calls, |it| it.calls));
    let Division { meeting_comm, mut boundaries, large_calls } =
        windows::divide(survey, spec.mark_calls, window_calls, fixed_calls);
    let window_bytes = windows::window_bytes(spec.reading.ranks, large_calls, calls, halves)
        + windows::carried_bytes(posted);
    let warm_up_windows = windows::warm_up_windows(&sampled.samples, &boundaries);
    boundaries.iter_mut().for_each(|boundary| boundary.time_ns -= origin_ns);
    let communicators = communicators(survey, &rank_node);
    let (mut groups, rank_group) = steps::groups(survey);
    let stepping = groups.partition_point(|group| !group.steps.is_empty());
    let group_component = steps::group_components(survey, &rank_group, stepping);
    if layout.is_some() {
        StepGroup::leave_room(&mut groups);
    }
    let sampling = Sampling::partners(&sampled.fit_samples).unwrap_or_default();
    // Releases before 0.7 counted GPU streams without that prefix.
    let unmodelled = survey.counters.keys().filter_map(|name| {
        name.strip_prefix("not modelled: ")
            .or(name.starts_with("GPU streams").then_some(name.as_str()))
    });
    // A tight loop is interrupted now and then too.
    let pauses = (survey.long_pauses > survey.polling_loops / 16)
        .then_some("long pauses between polls, which make a wait end only at the next poll");
    let (holding, caveat) = survey.holding.verdict(&survey.ranks, spec.reading.library);
    spec.reading.holding = holding;
    let mut habits = Habits::of(
        spec.reading.library,
        (sampled, survey.holding.meeting_ops()),
        &rank_node,
        &communicators,
    );
    let region_ids = BTreeMap::from_iter(in_order.iter().map(|it| it.1).zip((0..).map(RegionId)));
    let (blocks, rank_blocks) = blocks(survey, &region_ids);
    let recount = |shard: &Shard| Shard {
        ranks: shard.ranks.clone(),
        events: shard.ranks.iter().map(|rank| survey.ranks[rank.index()].events).sum(),
    };
    let shards = match layout {
        Some(layout) => layout.shards.iter().map(recount).collect(),
        None => shards::shards(&survey.ranks, &rank_node, nodes.len()),
    };
    let plan = GraphPlan {
        reshaping: None,
        origin: Nanos(origin_ns),
        rank_start: survey.ranks.iter().map(start).collect(),
        regions: regions.collect(),
        blocks,
        rank_blocks,
        groups,
        rank_group,
        group_component,
        shards,
        windows: Vec::new(),
        network: Network::default(),
        evidence: Vec::new(),
        rivals: Vec::new(),
        transfers: Default::default(),
        attendance: habits.attendance(),
        step_ends: in_order.iter().map(|it| survey.step_ends.usual_millionths(it.1)).collect(),
        keeps_node_stalls: false,
        has_idle_polls: survey.has_idle_polls,
        knows_mixed_waits: survey.has_mixed_waits,
        listened: match survey.ranks.iter().any(|rank| rank.listened.is_any()) {
            true => survey.ranks.iter().map(|rank| rank.listened).collect(),
            false => Vec::new(),
        },
        pauses: survey.pauses,
        unmodelled: unmodelled.chain(pauses).map(str::to_owned).chain(caveat).collect(),
        steps_are_found: spec.reading.rule.is_some(),
        clocks_are_estimated: spec.reading.clock_slack_ns.is_some(),
        clock_slack_ns: spec.reading.clock_slack_ns.unwrap_or(0),
        possible_jumps: Vec::new(),
        tasks_each: tasks_each(survey),
        file_pauses_ns: match survey.counters.keys().any(|name| hides_requests(name)) {
            true => u64::MAX,
            false => survey.counters.get(PAUSES_NS).copied().unwrap_or(0),
        },
        unsure_waits_ns: survey.counters.get(UNSURE_NS).copied().unwrap_or(0),
        rank_node,
        nodes,
    };
    habits.guesses_peers = plan.guesses_peers();
    Recipe {
        reading: spec.reading,
        plan,
        region_ids,
        communicators,
        habits,
        meeting_comm,
        partners: SurveySpec { sampling, ..SurveySpec::default() },
        boundaries,
        window_bytes,
        posted_ahead: posted,
        warm_up_windows,
        reuse: None,
    }
}

/// Those that ranks have, and for each rank an index into them.
fn blocks(survey: &Survey, region_ids: &BTreeMap<RegionKey, RegionId>) -> (Vec<Blocks>, Vec<u32>) {
    let id = |key| region_ids[&key];
    let ids = |keys: &[RegionKey]| keys.iter().copied().map(id).collect();
    let odd = |own: &OddSteps<_>| OddSteps { regions: ids(&own.regions), steps: own.steps.clone() };
    let of = |own: &Blocks<RegionKey>| Blocks {
        regions: ids(&own.regions),
        odd: own.odd.iter().map(odd).collect(),
    };
    let keys = Vec::from_iter(survey.blocks.keys().copied());
    let index = |rank: &RankSurvey| keys.partition_point(|&key| key < rank.blocks) as u32;
    (survey.blocks.values().map(of).collect(), survey.ranks.iter().map(index).collect())
}

/// A host that is a number keeps it. The others take the free numbers, in the order of their lowest ranks.
pub(crate) fn nodes(ranks: &[RankSurvey]) -> (Vec<NodeInfo>, Vec<u32>) {
    // A missing rank joins the node of the rank before it.
    let known = |rank: &'_ RankSurvey| rank.events > 0 && rank.host.is_some();
    let mut host = ranks.iter().find(|rank| known(rank)).and_then(|rank| rank.host.as_deref());
    let hosts: Vec<&str> = (ranks.iter())
        .map(|rank| {
            host = if known(rank) { rank.host.as_deref() } else { host };
            host.unwrap_or("0")
        })
        .collect();
    // Of hosts such as `01` and `1`, the one that is spelt shortest keeps the number.
    let mut numbers = BTreeMap::<u32, &str>::new();
    for (number, host) in hosts.iter().filter_map(|&host| Some((host.parse().ok()?, host))) {
        let owner = numbers.entry(number).or_insert(host);
        *owner = std::cmp::min_by_key(*owner, host, |it| it.len());
    }
    let (mut free, mut given) = ((0..).filter(|id| !numbers.contains_key(id)), BTreeMap::new());
    let id_of = |&host: &&str| {
        let next = || free.next().expect("there are fewer hosts than numbers");
        let number = host.parse().ok().filter(|number| numbers[number] == host);
        number.unwrap_or_else(|| *given.entry(host.to_owned()).or_insert_with(next))
    };
    let ids: Vec<u32> = hosts.iter().map(id_of).collect();
    let named: BTreeMap<u32, &str> = ids.iter().copied().zip(hosts).collect();
    let nodes: Vec<_> =
        named.iter().map(|(&id, &host)| NodeInfo { id: NodeId(id), host: host.into() }).collect();
    let index = |&id| nodes.partition_point(|node| node.id < NodeId(id)) as u32;
    let rank_node = ids.iter().map(index).collect();
    (nodes, rank_node)
}

fn communicators(survey: &Survey, rank_node: &[u32]) -> Vec<Communicator> {
    let mut all = rustc_hash::FxHashMap::default();
    let mut by_node: Vec<_> = survey.ranks.iter().zip(rank_node).collect();
    by_node.sort_by_key(|&(_, node)| node);
    for (rank, &node) in by_node {
        for &(id, collectives) in &rank.comms {
            let empty = Communicator { id, order: id, nodes: 1, collectives, ..Default::default() };
            let (own, last_node) = all.entry(id).or_insert((empty, node));
            own.members += 1;
            own.member_set =
                own.member_set.wrapping_add(member_hash(rank.rank, Part::order_tag(None)));
            own.nodes += u32::from(std::mem::replace(last_node, node) != node);
        }
    }
    let is_world_in_order = !survey.counters.contains_key(REORDERED_WORLD);
    let with_order = |(own, _): (Communicator, u32)| {
        let told = survey.orders.get(&own.id).filter(|(members, _)| *members == own.members);
        let of_world = (own.id == CommId::WORLD.0 && is_world_in_order).then_some(own.member_set);
        let Some(order) = told.map(|&(_, hash)| hash).or(of_world) else { return own };
        let is_like_world = order == own.member_set && own.members as usize == rank_node.len();
        Communicator { member_set: order, order, is_like_world, ..own }
    };
    let mut all: Vec<_> = all.into_values().map(with_order).collect();
    all.sort_unstable_by_key(|communicator| communicator.id);
    all
}

/// How many messages each other rank sends to one that may deal out tasks: it gets nearly all that they
/// send, it replies, and no collective keeps them in step.
fn tasks_each(survey: &Survey) -> Option<u64> {
    let hub = survey.ranks.iter().max_by_key(|rank| rank.halves)?;
    let others = survey.ranks.iter().filter(|rank| rank.rank != hub.rank);
    let channels = others.flat_map(|rank| &rank.peers);
    let to_hub = channels.clone().filter(|peer| peer.0 == hub.rank).map(|peer| u64::from(peer.1));
    let (workers, results) = (to_hub.clone().count() as u64, to_hub.sum::<u64>());
    let sent: u64 = channels.map(|peer| u64::from(peer.1)).sum();
    let collectives: u64 = hub.comms.iter().map(|comm| u64::from(comm.1)).sum();
    let deals = workers > 1 && 10 * results > 9 * sent && 2 * (survey.sends - sent) > results;
    deals.then(|| results / workers).filter(|&tasks| tasks > collectives.max(1))
}

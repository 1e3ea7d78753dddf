//! `--place order=best`: looks for the order in which least time goes to messages between nodes.
//!
//! Ranks that exchange most are joined, pair by pair, into groups that fit a node. Swaps then improve that
//! order and the given one, and the better of the two is taken. All of it is in integers and in rank order.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ripplecast_tile::{Arrival, Decoder, GraphPlan, Link, LinkKind, ShardId, TileError};

const MOST_SWAP_ROUNDS: usize = 8;

/// Two ranks, the lower first, and the time that their messages take longer between nodes than on one.
pub(super) type Traffic = Vec<([u32; 2], i64)>;

/// Sums what is listed for the same ranks.
pub(super) fn summed(mut all: Traffic) -> Traffic {
    all.sort_unstable_by_key(|own| own.0);
    all.dedup_by(|next, own| {
        own.1 = own.1.saturating_add(if next.0 == own.0 { next.1 } else { 0 });
        next.0 == own.0
    });
    all
}

/// That of the messages which one tile receives.
pub(super) fn traffic(
    plan: &GraphPlan,
    shard: usize,
    bytes: &bytes::Bytes,
) -> Result<Traffic, TileError> {
    let (program, inputs) = Decoder::default().inputs(ShardId(0), bytes)?;
    let (tile, ranks) = (program.with_detail(bytes)?.tile, &plan.shards[shard].ranks);
    let (carried, inlets) = inputs.slots.split_at(tile.carried as usize);
    let tracks =
        || tile.track_spans().zip(ranks).flat_map(|((_, own), rank)| own.map(|at| (at, rank.0)));
    let posts = tracks().filter(|&(at, _)| tile.action_of(at).posts).map(|own| own.1);
    let rank = |it: &Arrival| it.rank.0;
    let sources =
        Vec::from_iter(carried.iter().map(rank).chain(posts).chain(inlets.iter().map(rank)));
    let saving_ns = |link: &Link| {
        let is_pair = matches!(link.kind, LinkKind::Collective(group) if group.members == 2);
        let cost_ns =
            |off_node| plan.network.cost_ns(&Link::new(LinkKind::Message, off_node, link.bytes));
        (link.kind == LinkKind::Message || is_pair).then(|| (cost_ns(true) - cost_ns(false)).max(0))
    };
    let savings_ns = Vec::from_iter(tile.links.iter().map(saving_ns));
    let receivers = tracks()
        .flat_map(|(at, rank)| std::iter::repeat_n(rank, tile.action_of(at).edges as usize));
    let all = receivers.zip(tile.edge_slot.iter().zip(&tile.edge_link)).filter_map(
        |(to, (&slot, &link))| {
            let from =
                *sources.get(slot as usize).filter(|&&from| from != to && from < plan.ranks())?;
            Some(([from.min(to), from.max(to)], savings_ns[link as usize]?))
        },
    );
    Ok(summed(all.collect()))
}

/// The part that is between nodes, given each rank's node.
pub(super) fn between_ns(traffic: &Traffic, order: &[u32]) -> i128 {
    let apart =
        traffic.iter().filter(|([one, other], _)| order[*one as usize] != order[*other as usize]);
    apart.map(|own| i128::from(own.1)).sum()
}

/// For each rank, its node. Each node gets as many ranks as in `given`.
pub(super) fn best_order(traffic: &Traffic, given: &[u32]) -> Vec<u32> {
    let mut peers = vec![Vec::new(); given.len()];
    for &([one, other], ns) in traffic.iter().filter(|own| own.1 > 0) {
        peers[one as usize].push((other as usize, ns));
        peers[other as usize].push((one as usize, ns));
    }
    let mut room = vec![0; given.iter().max().map_or(0, |&last| last as usize + 1)];
    given.iter().for_each(|&node| room[node as usize] += 1);
    let groups = grouped(traffic, given.len(), room.iter().copied().max().unwrap_or(1));
    let orders =
        [given.to_vec(), packed(groups, room, given.len())].map(|order| swapped(order, &peers));
    orders.into_iter().min_by_key(|it| between_ns(traffic, it)).expect("there are two")
}

/// Groups of up to `most` ranks. In each round, the groups with the most traffic between them pair up.
fn grouped(traffic: &Traffic, ranks: usize, most: usize) -> Vec<Vec<usize>> {
    let mut groups = Vec::from_iter((0..ranks).map(|rank| vec![rank]));
    let mut between = traffic.clone();
    loop {
        between.retain(|&([one, other], ns)| {
            ns > 0
                && one != other
                && groups[one as usize].len() + groups[other as usize].len() <= most
        });
        if between.is_empty() {
            return groups.into_iter().filter(|own| !own.is_empty()).collect();
        }
        // Nearly equal traffic counts as equal, so that a grid pairs up in one direction.
        between.sort_by_key(|&(pair, ns)| {
            (Reverse((ns.ilog2(), ns >> ns.ilog2().saturating_sub(2))), pair)
        });
        let (mut into, mut is_paired) = (Vec::from_iter(0..ranks as u32), vec![false; ranks]);
        for &([one, other], _) in &between {
            if !is_paired[one as usize] && !is_paired[other as usize] {
                (is_paired[one as usize], is_paired[other as usize], into[other as usize]) =
                    (true, true, one);
                let joined = std::mem::take(&mut groups[other as usize]);
                groups[one as usize].extend(joined);
            }
        }
        for (pair, _) in &mut between {
            *pair = pair.map(|group| into[group as usize]);
            pair.sort_unstable();
        }
        between = summed(between);
    }
}

/// The largest groups go first, each where it fits most tightly. One that fits nowhere is divided.
fn packed(mut groups: Vec<Vec<usize>>, room: Vec<usize>, ranks: usize) -> Vec<u32> {
    groups.sort_by_key(|group| Reverse(group.len()));
    let mut free = std::collections::BTreeSet::from_iter(room.into_iter().zip(0..));
    let mut order = vec![0; ranks];
    for group in &groups {
        let mut left = group.as_slice();
        while !left.is_empty() {
            let found = free.range((left.len(), 0)..).next().or(free.last());
            let (room, node) = *found.expect("the nodes have room for all");
            free.remove(&(room, node));
            let own = left.split_off(..room.min(left.len())).unwrap_or_default();
            own.iter().for_each(|&rank| order[rank] = node);
            free.insert((room - own.len(), node));
        }
    }
    order
}

/// Swaps ranks for as long as that takes traffic off the network.
fn swapped(mut order: Vec<u32>, peers: &[Vec<(usize, i64)>]) -> Vec<u32> {
    let mut members = BTreeMap::<u32, Vec<usize>>::new();
    order.iter().enumerate().for_each(|(rank, &node)| members.entry(node).or_default().push(rank));
    for _ in 0..MOST_SWAP_ROUNDS {
        let mut has_swapped = false;
        for rank in 0..order.len() {
            let (home, mut by_node) = (order[rank], BTreeMap::<u32, i64>::new());
            peers[rank]
                .iter()
                .for_each(|&(peer, ns)| *by_node.entry(order[peer]).or_default() += ns);
            let home_ns = by_node.remove(&home).unwrap_or(0);
            let Some((node, ns)) =
                by_node.into_iter().max_by_key(|own| own.1).filter(|it| it.1 > home_ns)
            else {
                continue;
            };
            let gain_ns = |&other: &usize| {
                let each = peers[other].iter().map(|&(peer, ns)| match order[peer] {
                    _ if peer == rank => -ns,
                    own if own == home => ns,
                    own if own == node => -ns,
                    _ => 0,
                });
                (ns - home_ns + each.sum::<i64>(), other)
            };
            if let Some((_, other)) = members[&node].iter().map(gain_ns).max().filter(|it| it.0 > 0)
            {
                for (node, from, to) in [(home, rank, other), (node, other, rank)] {
                    members
                        .entry(node)
                        .or_default()
                        .iter_mut()
                        .filter(|it| **it == from)
                        .for_each(|it| *it = to);
                    order[to] = node;
                }
                has_swapped = true;
            }
        }
        if !has_swapped {
            break;
        }
    }
    order
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shuffled_grid_comes_out_in_blocks() {
        const SIDE: u32 = 32;
        let right_and_below =
            |at: u32| [(at % SIDE + 1 < SIDE, at + 1), (at + SIDE < SIDE * SIDE, at + SIDE)];
        let pairs = (0..SIDE * SIDE)
            .flat_map(|at| right_and_below(at).map(|(has, to)| has.then_some(([at, to], 1000))));
        let traffic = summed(pairs.flatten().collect());
        let mut given = Vec::from_iter((0..SIDE * SIDE).map(|rank| rank / 16));
        fastrand::Rng::with_seed(1).shuffle(&mut given);
        let mut order = best_order(&traffic, &given);
        let apart = traffic.iter().filter(|([a, b], _)| order[*a as usize] != order[*b as usize]);
        assert_eq!(apart.count() as u32, 2 * SIDE * (SIDE / 4 - 1));
        order.sort_unstable();
        given.sort_unstable();
        assert_eq!(order, given);
    }
}

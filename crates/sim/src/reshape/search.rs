//! `--place order=best`: looks for the order in which least time goes to messages and collectives between nodes.
//!
//! Ranks that exchange most are joined, pair by pair, into groups that fit a node. Swaps then improve that
//! order and the given one, and the better of the two is taken. All of it is in integers and in rank order.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ripplecast_tile::{Arrival, Decoder, GraphPlan, Group, Link, LinkKind, ShardId, TileError};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

const MOST_SWAP_ROUNDS: usize = 8;
/// A member of a communicator is tied to so many of the next ones, and then to those at twice the distance each.
const NEAR_MEMBERS: usize = 4;

/// Two ranks, the lower first, and the time that their messages take longer between nodes than on one.
pub(super) type Traffic = Vec<([u32; 2], i64)>;

/// Sums what is listed for the same ranks.
fn summed(mut all: Traffic) -> Traffic {
    all.sort_unstable_by_key(|own| own.0);
    all.dedup_by(|next, own| {
        own.1 = own.1.saturating_add(if next.0 == own.0 { next.1 } else { 0 });
        next.0 == own.0
    });
    all
}

/// Which transfers an order keeps on their nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum OrderBy {
    #[default]
    All,
    /// Work may hide the collectives.
    Messages,
    /// It is the one that the search began with.
    Nothing,
}

/// What some tiles' transfers take longer between nodes than on one.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Transfers {
    messages: Traffic,
    /// By communicator and rank. The world has the same nodes in any order.
    collectives: Traffic,
}

impl Transfers {
    /// Takes others, each with how often it comes.
    pub fn add(&mut self, others: impl IntoIterator<Item = (Self, i64)>) {
        for (Self { messages, collectives }, count) in others {
            let times = |(key, ns): (_, i64)| (key, ns.saturating_mul(count));
            self.messages.extend(messages.into_iter().map(times));
            self.collectives.extend(collectives.into_iter().map(times));
        }
        for all in [&mut self.messages, &mut self.collectives] {
            *all = summed(std::mem::take(all));
        }
    }

    /// That of the messages, and that of all. A member's time in collectives is divided among its ties to the others.
    pub fn into_traffic(mut self) -> [Traffic; 2] {
        let messages = self.messages.clone();
        for members in self.collectives.chunk_by(|a, b| a.0[0] == b.0[0]) {
            let next = |&by: &usize| Some(if by < NEAR_MEMBERS { by + 1 } else { 2 * by });
            let distances = std::iter::successors(Some(1), next);
            let distances = Vec::from_iter(distances.take_while(|by| 2 * by <= members.len()));
            for (at, &([_, rank], ns)) in members.iter().enumerate() {
                self.messages.extend(distances.iter().map(|by| {
                    let other = members[(at + by) % members.len()].0[1];
                    ([rank.min(other), rank.max(other)], ns / distances.len() as i64)
                }));
            }
        }
        [messages, summed(self.messages)]
    }
}

/// Those that one tile's calls wait for.
pub(super) fn transfers(
    plan: &GraphPlan,
    shard: usize,
    bytes: &bytes::Bytes,
) -> Result<Transfers, TileError> {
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

    let together_ns = |link: &Link| {
        let LinkKind::Collective(group @ Group { members: 3.., .. }) = link.kind else { return 0 };
        let on = |nodes| {
            Link::new(LinkKind::Collective(Group { nodes, ..group }), nodes > 1, link.bytes)
        };
        let [apart_ns, together_ns] =
            [group.members, 1].map(|nodes| plan.network.cost_ns(&on(nodes)));
        if group.members < plan.ranks() { (apart_ns - together_ns).max(0) } else { 0 }
    };
    let savings_ns = Vec::from_iter(tile.links.iter().map(together_ns));
    let (mut collectives, mut links) = (Traffic::new(), &tile.edge_link[..]);
    // A wait does not say whose collective it ends, so that is taken for the rank's latest.
    let mut latest = None;
    for (at, rank) in tracks() {
        let action = tile.action_of(at);
        let own = links.split_off(..action.edges as usize).unwrap_or_default();
        let ns = own.iter().map(|&link| savings_ns[link as usize]).fold(0, i64::max);
        latest = if action.comm == 0 { latest } else { Some([action.comm, rank]) };
        let counts = |key: &[u32; 2]| key[1] == rank && (ns > 0 || action.comm != 0);
        collectives.extend(latest.filter(counts).map(|key| (key, ns)));
    }
    Ok(Transfers { messages: summed(all.collect()), collectives: summed(collectives) })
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

/// Swaps ranks for as long as that takes traffic off the network. Each rank's `peers` ascend.
fn swapped(mut order: Vec<u32>, peers: &[Vec<(usize, i64)>]) -> Vec<u32> {
    let mut members = BTreeMap::<u32, Vec<usize>>::new();
    order.iter().enumerate().for_each(|(rank, &node)| members.entry(node).or_default().push(rank));
    // For each rank, its traffic with each node.
    let mut by_node = vec![FxHashMap::<u32, i64>::default(); order.len()];
    for (own, peers) in by_node.iter_mut().zip(peers) {
        peers.iter().for_each(|&(peer, ns)| *own.entry(order[peer]).or_default() += ns);
    }
    for _ in 0..MOST_SWAP_ROUNDS {
        let mut has_swapped = false;
        for rank in 0..order.len() {
            let with_ns = |rank: usize, node| by_node[rank].get(&node).copied().unwrap_or(0);
            let (home, home_ns) = (order[rank], with_ns(rank, order[rank]));
            let dearest = by_node[rank].iter().map(|(&node, &ns)| (ns, node)).max();
            let Some((ns, node)) = dearest.filter(|it| it.0 > home_ns) else { continue };
            let gain_ns = |&other: &usize| {
                let between = peers[rank].binary_search_by_key(&other, |it| it.0);
                let between_ns = between.map_or(0, |at| peers[rank][at].1);
                (ns - home_ns + with_ns(other, home) - with_ns(other, node) - 2 * between_ns, other)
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
                    let left = std::mem::replace(&mut order[to], node);
                    for &(peer, ns) in &peers[to] {
                        *by_node[peer].entry(node).or_default() += ns;
                        let own = by_node[peer].entry(left).and_modify(|all_ns| *all_ns -= ns);
                        if *own.or_default() == 0 {
                            by_node[peer].remove(&left);
                        }
                    }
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

    /// Going through all of rank 0's peers for each of them would take hours.
    #[test]
    fn a_rank_with_very_many_peers_keeps_the_dearest() {
        const RANKS: u32 = 1 << 19;
        let traffic =
            Vec::from_iter((1..RANKS).map(|rank| ([0, rank], 1 + i64::from(rank == 777))));
        let order = best_order(&traffic, &Vec::from_iter((0..RANKS).map(|rank| rank / 2)));
        assert_eq!(order[0], order[777]);
    }
}

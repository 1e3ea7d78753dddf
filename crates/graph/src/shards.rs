//! Groups ranks into shards that have similar work and few messages between them.
//!
//! Nodes are put in order by recursive bisection of the communication graph, and the order is cut
//! into shards. So any run of consecutive shards is compact too.

use std::collections::{BTreeMap, BinaryHeap};

use ripplecast_tile::Shard;
use ripplecast_tile::program::LANES;
use ripplecast_trace::RankId;

use crate::survey::RankSurvey;

const SHARD_RANKS: usize = 512;
/// Small traces get this many shards, if they have the ranks, so that they can be partitioned.
const MIN_SHARDS: usize = 64;
/// But the engine runs a shard's ranks side by side, so it gets one more for each so many events of
/// the trace, up to a quarter of its usual size.
const EVENTS_FOR_A_RANK: u64 = 1 << 17;
/// Ranks with this many events each get whole bundles, however few they are.
const LONG_RANK_EVENTS: u64 = 1 << 13;
/// In a smaller job, it does not matter how many messages cross shards.
const MIN_SCATTERED_RANKS: usize = 4096;
/// More than the neighbours in any grid of three dimensions.
const MANY_PEERS: usize = 27;

/// Nodes stay whole, unless ranks are so scattered over them that most messages would cross shards.
/// Small shards pay only if they keep a change to themselves, so a job gets full ones if its ranks
/// have many peers and a third of the messages would cross.
pub(crate) fn shards(ranks: &[RankSurvey], rank_node: &[u32], nodes: usize) -> Vec<Shard> {
    let by_node = of_units(ranks, (rank_node, nodes), MIN_SHARDS);
    let messages: u64 = ranks.iter().flat_map(|rank| &rank.peers).map(|&(_, n)| u64::from(n)).sum();
    let crossing_by_node = crossing(ranks, &by_node);
    if ranks.len() < MIN_SCATTERED_RANKS || 3 * crossing_by_node <= messages {
        return by_node;
    }
    if 2 * crossing_by_node > messages {
        let own = Vec::from_iter(0..ranks.len() as u32);
        let by_rank = of_units(ranks, (&own, ranks.len()), MIN_SHARDS);
        if 2 * crossing(ranks, &by_rank) < crossing_by_node {
            return by_rank;
        }
    }
    let are_small = by_node.len() > ranks.len() / SHARD_RANKS;
    let is_mixed =
        2 * ranks.iter().filter(|rank| rank.peers.len() >= MANY_PEERS).count() > ranks.len();
    if are_small && is_mixed { of_units(ranks, (rank_node, nodes), 1) } else { by_node }
}

pub(crate) fn joined(shards: &[Shard]) -> Shard {
    let mut ranks: Vec<_> = shards.iter().flat_map(|shard| shard.ranks.clone()).collect();
    ranks.sort_unstable();
    Shard { ranks, events: shards.iter().map(|shard| shard.events).sum() }
}

/// How many messages go from one shard to another.
fn crossing(ranks: &[RankSurvey], shards: &[Shard]) -> u64 {
    let mut shard_of = vec![0; ranks.len()];
    for (index, shard) in shards.iter().enumerate() {
        shard.ranks.iter().for_each(|rank| shard_of[rank.index()] = index);
    }
    let links = ranks.iter().flat_map(|rank| rank.peers.iter().map(|link| (rank.rank, link)));
    let crosses =
        links.filter(|&(from, &(to, _))| shard_of[from as usize] != shard_of[to as usize]);
    crosses.map(|(_, &(_, messages))| u64::from(messages)).sum()
}

/// Shards that are each some whole units, or a part of one. They are smaller to make up `at_least`.
fn of_units(
    ranks: &[RankSurvey],
    (rank_unit, units): (&[u32], usize),
    at_least: usize,
) -> Vec<Shard> {
    let mut members = vec![Vec::new(); units];
    let mut messages = vec![BTreeMap::<u32, i64>::new(); units];
    for (rank, &unit) in ranks.iter().zip(rank_unit) {
        members[unit as usize].push(rank);
        for &(peer, count) in &rank.peers {
            let other = rank_unit[peer as usize];
            for (from, to) in [(unit, other), (other, unit)].into_iter().filter(|_| other != unit) {
                *messages[from as usize].entry(to).or_default() += i64::from(count);
            }
        }
    }
    let events: u64 = ranks.iter().map(|rank| rank.events).sum();
    let fewest = if events >= LONG_RANK_EVENTS * ranks.len() as u64 { LANES as u64 } else { 1 };
    let least_ranks = (events / EVENTS_FOR_A_RANK).clamp(fewest, SHARD_RANKS as u64 / 4) as usize;
    let wanted = (ranks.len() / SHARD_RANKS).max((ranks.len() / least_ranks).clamp(1, at_least));
    let weight = |ranks: &Vec<&RankSurvey>| ranks.iter().map(|rank| rank.calls + 1).sum();
    let mut graph = UnitGraph {
        weights: members.iter().map(weight).collect(),
        links: messages.into_iter().map(|links| links.into_iter().collect()).collect(),
        place: (0..units).collect(),
        unordered: (units / wanted / 2).max(1),
    };
    let mut order: Vec<u32> = (0..units as u32).collect();
    graph.arrange(&mut order, 0);

    let shard = |mut ranks: Vec<&RankSurvey>| {
        ranks.sort_unstable_by_key(|rank| rank.rank);
        let events = ranks.iter().map(|rank| rank.events).sum();
        Shard { ranks: ranks.iter().map(|rank| RankId(rank.rank)).collect(), events }
    };
    if units >= wanted {
        let runs = even_runs(&order, wanted, |&unit| graph.weights[unit as usize]);
        let ranks_of =
            |run: &[u32]| run.iter().flat_map(|&n| &members[n as usize]).copied().collect();
        return runs.into_iter().map(|run| shard(ranks_of(run))).collect();
    }
    let parts = order.iter().map(|&unit| &members[unit as usize]).flat_map(|members| {
        even_runs(members, (wanted * members.len()).div_ceil(ranks.len()), |rank| rank.calls + 1)
    });
    parts.map(|part| shard(part.to_vec())).collect()
}

/// Cuts `items` into `count` runs of similar weight, none empty.
pub(crate) fn even_runs<T>(mut items: &[T], count: usize, weight: impl Fn(&T) -> u64) -> Vec<&[T]> {
    let mut rest: u64 = items.iter().map(&weight).sum();
    let take = |left: usize| {
        let (share, mut sum, mut length) = (rest / left as u64, 0, 0);
        while items.len() - length >= left
            && (length == 0 || left == 1 || sum + weight(&items[length]) / 2 <= share)
        {
            sum += weight(&items[length]);
            length += 1;
        }
        rest -= sum;
        items.split_off(..length).unwrap_or_default()
    };
    (1..=count).rev().map(take).collect()
}

/// Its nodes are the units: the job's nodes, or else its ranks.
struct UnitGraph {
    weights: Vec<u64>,
    links: Vec<Vec<(u32, i64)>>,
    /// Each node's index in the order so far.
    place: Vec<usize>,
    /// So few nodes fit well within a shard, and their order does not matter.
    unordered: usize,
}

impl UnitGraph {
    /// Orders `nodes`, which start at index `first` of the whole order.
    fn arrange(&mut self, nodes: &mut [u32], first: usize) {
        if nodes.len() <= self.unordered {
            return;
        }
        let from_first = self.grow(nodes, first, nodes[0]);
        let from_far = self.grow(nodes, first, from_first[nodes.len() - 1]);
        let orders = [nodes.to_vec(), from_first, from_far].into_iter();
        let best = orders.map(|order| (self.halve(&order, first), order)).min_by_key(|o| o.0.0);
        let ((_, mut half), order) = best.expect("there are three orders");
        nodes.copy_from_slice(&order);
        self.set_places(nodes, first);
        // The half that talks more to what comes before goes first.
        let pull = |part: &[u32]| -> i64 {
            let links = part.iter().flat_map(|&node| &self.links[node as usize]);
            let side = |at: usize| i64::from(at < first) - i64::from(at >= first + nodes.len());
            links.map(|&(other, messages)| side(self.place[other as usize]) * messages).sum()
        };
        if pull(&nodes[..half]) < pull(&nodes[half..]) {
            nodes.rotate_left(half);
            half = nodes.len() - half;
            self.set_places(nodes, first);
        }
        let (left, right) = nodes.split_at_mut(half);
        self.arrange(left, first);
        self.arrange(right, first + half);
    }

    fn set_places(&mut self, nodes: &[u32], first: usize) {
        (first..).zip(nodes).for_each(|(at, &node)| self.place[node as usize] = at);
    }

    /// A node's links within the `count` nodes from `first`, by index among them.
    fn inner(&self, node: u32, first: usize, count: usize) -> impl Iterator<Item = (usize, i64)> {
        let links = self.links[node as usize].iter();
        let links =
            links.map(move |&(other, n)| (self.place[other as usize].wrapping_sub(first), n));
        links.filter(move |&(index, _)| index < count)
    }

    /// Grows a region from `seed`, always by the neighbour that lengthens its boundary least.
    fn grow(&self, nodes: &[u32], first: usize, seed: u32) -> Vec<u32> {
        let inner = |node| self.inner(node, first, nodes.len());
        let mut gains: Vec<i64> =
            nodes.iter().map(|&node| -inner(node).map(|(_, n)| n).sum::<i64>()).collect();
        let mut queue: BinaryHeap<_> =
            (0..nodes.len()).map(|index| (i64::MIN, !index, index)).collect();
        queue.push((i64::MAX, 0, self.place[seed as usize] - first));
        let (mut order, mut taken) = (Vec::with_capacity(nodes.len()), vec![false; nodes.len()]);
        while let Some((.., index)) = queue.pop() {
            if std::mem::replace(&mut taken[index], true) {
                continue;
            }
            order.push(nodes[index]);
            for (other, messages) in inner(nodes[index]).filter(|&(other, _)| !taken[other]) {
                gains[other] += 2 * messages;
                queue.push((gains[other], !order.len(), other));
            }
        }
        order
    }

    /// The messages between the two halves of `order`, and the length of the first.
    fn halve(&self, order: &[u32], first: usize) -> (i64, usize) {
        let half = even_runs(order, 2, |&node| self.weights[node as usize])[0];
        // Very uneven weights must not make the recursion deep.
        let half = half.len().clamp(order.len().div_ceil(8), order.len() - order.len().div_ceil(8));
        let mut left = vec![false; order.len()];
        order[..half].iter().for_each(|&node| left[self.place[node as usize] - first] = true);
        let links = order[..half].iter().flat_map(|&node| self.inner(node, first, order.len()));
        (links.filter(|&(other, _)| !left[other]).map(|(_, messages)| messages).sum(), half)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_gets_full_shards_if_its_ranks_have_many_peers_elsewhere() {
        let count = |peers, peer: fn(u32, u32) -> u32| {
            let survey = |rank| RankSurvey {
                rank,
                calls: 100,
                events: 100,
                peers: (1..=peers).map(|nth| (peer(rank, nth) % 4096, 10)).collect(),
                ..RankSurvey::default()
            };
            let rank_node = Vec::from_iter((0..4096).map(|rank| rank / 32));
            shards(&Vec::from_iter((0..4096).map(survey)), &rank_node, 128).len()
        };
        assert_eq!(count(32, |rank, nth| rank / 32 * 32 + nth % 32), MIN_SHARDS);
        let anywhere =
            |rank: u32, nth: u32| (4 * rank + nth).pow(2).wrapping_mul(0x9e37_79b1) >> 20;
        assert_eq!(count(32, anywhere), 4096 / SHARD_RANKS);
        assert_eq!(count(4, anywhere), MIN_SHARDS);
    }
}

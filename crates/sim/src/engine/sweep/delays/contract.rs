//! Takes the quiet waits out of a [delay graph](super), where noise reaches too many before the next collective.
//!
//! Only noisy work, and the nodes that it or the rest of the slab reads, are *kept*. Each of the latter becomes
//! the latest of the kept nodes before it, less the least slack on the way. One pass back finds that for 16 of them.

use ripplecast_tile::program::{LANES, Mask, lanes_of};

use super::{Node, Race};
use crate::span::WORK_NS;
use crate::stop;
use crate::vector::{Lanes, Narrow};

const NONE: u32 = u32::MAX;
/// It gives up once its passes have visited each node so often.
const MOST_VISITS: usize = 24;

/// The nodes that a pass has reached but not yet left, with their least slack to each lane's end.
#[derive(Default)]
struct Front {
    /// By node, its place among the slacks, or [`NONE`].
    places: Vec<u32>,
    slacks_ns: Vec<(Lanes<i32>, Mask)>,
    free: Vec<u32>,
}

impl Front {
    #[inline(always)]
    fn reach<N: Narrow>(&mut self, node: u32, slack_ns: N, mask: Mask) {
        let place = &mut self.places[node as usize];
        if *place == NONE {
            *place = self.free.pop().unwrap_or(self.slacks_ns.len() as u32);
            if *place as usize == self.slacks_ns.len() {
                self.slacks_ns.push((Lanes::splat(0), 0));
            }
        }
        let (own_ns, known) = &mut self.slacks_ns[*place as usize];
        *own_ns = slack_ns
            .with(slack_ns.min(N::load(own_ns, Mask::MAX)), *known)
            .with(N::load(own_ns, Mask::MAX), !mask)
            .lanes();
        *known |= mask;
    }

    #[inline(always)]
    fn leave<N: Narrow>(&mut self, node: usize) -> (N, Mask) {
        let place = std::mem::replace(&mut self.places[node], NONE);
        let Some((own_ns, known)) = self.slacks_ns.get_mut(place as usize) else {
            return (N::splat(0), 0);
        };
        self.free.push(place);
        (N::load(own_ns, Mask::MAX), std::mem::take(known))
    }

    fn is_empty(&self) -> bool {
        self.free.len() == self.slacks_ns.len()
    }
}

/// Contracts the nodes from the `first` on, of which some are `read` later. Gives the new number of each that
/// is kept. `None` leaves them as they were, if that takes too long or a slack outgrows the lanes.
#[inline(always)]
pub(super) fn contract<N: Narrow>(
    nodes: &mut Vec<Node>,
    first: usize,
    mut read: Vec<u32>,
) -> Option<Vec<u32>> {
    let after =
        |node: &Node| if let Node::Noisy { after, .. } = node { Some(*after) } else { None };
    read.extend(nodes[first..].iter().filter_map(after));
    read.retain(|&at| at as usize >= first && matches!(nodes[at as usize], Node::Later(_)));
    read.sort_unstable();
    read.dedup();
    let mut front = Front { places: vec![NONE; nodes.len()], ..Front::default() };
    // Each has its end, its slack and its start.
    let mut ways = Vec::<(u32, i64, u32)>::new();
    let (mut visits, mut most_ns) = (0, N::splat(0));
    for all in read.chunks(LANES) {
        let (mut ends, mut next) = (all, nodes.len());
        while !(ends.is_empty() && front.is_empty()) {
            let end = ends.last().map_or(0, |&own| own as usize);
            let later = if front.is_empty() { &[] } else { &front.places[end..next] };
            let at = end + later.iter().rposition(|&place| place != NONE).unwrap_or(0);
            let (mut slack_ns, mut mask) = front.leave::<N>(at);
            let is_end = !ends.is_empty() && at == end;
            if is_end || at < first || !matches!(nodes[at], Node::Later(_)) {
                for lane in lanes_of(std::mem::take(&mut mask)) {
                    ways.push((all[lane], slack_ns.get(lane), at as u32));
                }
            }
            if is_end {
                ends = &ends[..ends.len() - 1];
                (slack_ns, mask) = (N::splat(0), 1 << ends.len());
            }
            if let (Node::Later(race), 1..) = (nodes[at], mask) {
                let more_ns = (slack_ns + N::splat(race.slack_ns.min(WORK_NS))).only(mask);
                most_ns = most_ns.max(more_ns);
                front.reach(race.winner, slack_ns, mask);
                front.reach(race.loser, more_ns, mask);
            }
            (next, visits) = (at, visits + 1);
        }
        stop::check();
        (visits <= MOST_VISITS * (nodes.len() - first) && most_ns.greatest(Mask::MAX) < WORK_NS)
            .then_some(())?;
    }
    ways.sort_unstable();
    Some(rewrite(nodes, first, &ways))
}

fn rewrite(nodes: &mut Vec<Node>, first: usize, ways: &[(u32, i64, u32)]) -> Vec<u32> {
    let (mut numbers, mut kept) = (Vec::from_iter(0..nodes.len() as u32), Vec::new());
    let mut ends = ways.chunk_by(|a, b| a.0 == b.0).peekable();
    let mut add = |node| {
        kept.push(node);
        (first + kept.len() - 1) as u32
    };
    for (at, node) in nodes.iter_mut().enumerate().skip(first) {
        if let Node::Noisy { after, .. } = node {
            *after = numbers[*after as usize];
            numbers[at] = add(*node);
        } else if let Some([tight, others @ ..]) = ends.next_if(|own| own[0].0 as usize == at) {
            assert_eq!(tight.1, 0, "the way along the winners has no slack");
            numbers[at] =
                others.iter().fold(numbers[tight.2 as usize], |winner, &(_, slack_ns, start)| {
                    add(Node::Later(Race { winner, loser: numbers[start as usize], slack_ns }))
                });
        }
    }
    nodes.splice(first.., kept);
    numbers
}

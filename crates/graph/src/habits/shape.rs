//! The trees and rounds in which a library was measured to run a collective.
//!
//! Between nodes libraries group members in other ways. So these are for a job on one node, and for
//! the world and the communicators that are known to have its members in its order.

use ripplecast_trace::Collective;
use serde::{Deserialize, Serialize};

use super::Moment;

/// How a broadcast goes whose messages wait for their receivers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum LargeBcast {
    /// Along the [`Tree`]. A member sends to one child after the other, the furthest first.
    InTurn,
    /// Along the tree, to all children at once.
    AtOnce,
    /// As a scatter and an allgather, so that all wait for all.
    Scattered,
}

/// A binomial tree, in which a member's parent is at its place less the lowest bit.
///
/// A reduce counts places from its root. The root of a broadcast hands its data to rank 0, and then
/// takes its own place in a tree from there. An allreduce's result comes down from rank 0.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tree {
    pub kind: Collective,
    pub members: u32,
    pub root: u32,
    pub large: Option<LargeBcast>,
}

impl Tree {
    /// Whether a member hands on what it gets, or holds its parent until it has that.
    pub fn is_awaited(self, rank: u32) -> bool {
        match self.place(rank) {
            0 => rank != self.root,
            _ if self.large.is_some() => true,
            place => place.is_multiple_of(2) && place + 1 < self.members,
        }
    }

    /// The members whose `moment` a rank needs, apart from those that the flow of data names anyway.
    pub fn awaited(self, rank: u32, moment: Moment) -> impl Iterator<Item = u32> {
        let (place, goes_down) = (self.place(rank), self.kind != Collective::Reduce);
        let parent = |&place: &u32| Some(place & place.checked_sub(1)?);
        let ancestors = std::iter::successors(parent(&place).filter(|_| goes_down), parent);
        let subtree = match place {
            _ if goes_down => 0,
            0 if moment == Moment::Post => 0,
            0 => self.members,
            _ => 1 << place.trailing_zeros(),
        };
        let descendants = place + 1..self.members.min(place + subtree);
        let children = self.children(place).filter(move |_| self.large.is_some());
        let in_turn = (self.large == Some(LargeBcast::InTurn)).then(|| ancestors.clone());
        let served_first = in_turn.into_iter().flatten().flat_map(move |it| self.children(it));
        let receivers = children.chain(served_first.filter(move |&it| it > place));
        let ranks = ancestors
            .chain(descendants)
            .chain(receivers)
            .map(move |it| (it + self.top()) % self.members);
        ranks.filter(move |&it| match moment {
            Moment::Post => it != self.root,
            Moment::Move => self.is_awaited(it),
        })
    }

    fn children(self, place: u32) -> impl Iterator<Item = u32> {
        let all = (0..place.trailing_zeros()).map(move |bit| place | 1 << bit);
        all.take_while(move |&child| child < self.members)
    }

    fn top(self) -> u32 {
        if self.kind == Collective::Reduce { self.root } else { 0 }
    }

    fn place(self, rank: u32) -> u32 {
        (rank + self.members - self.top()) % self.members
    }
}

/// A reduce-scatter in which partners swap half of what is left, the furthest first. Members beyond a
/// power of two are paired off from rank 0 on, and the odd one of a pair takes part for both.
pub(crate) struct Halving {
    /// By rank. One that is not known is taken to have a share.
    pub shares: Vec<Option<u64>>,
}

impl Halving {
    pub(super) fn all_bytes(&self) -> u64 {
        self.shares.iter().flatten().fold(0, |all, &own| all.saturating_add(own))
    }

    /// No send is larger whose receiver sends nothing back.
    pub(super) fn unanswered_bytes(&self) -> u64 {
        let empty = self.shares.iter().filter(|&&own| own == Some(0)).count() as u64;
        match self.shares.len().is_power_of_two() {
            true => self.shares.iter().flatten().max().map_or(0, |own| own.saturating_mul(empty)),
            false => self.all_bytes(),
        }
    }

    /// The members that a rank with no share waits for. It receives only while its half has any.
    pub fn awaited(&self, rank: u32) -> impl Iterator<Item = u32> + Clone + use<> {
        let members = self.shares.len() as u32;
        let pairs = members - (1 << members.ilog2());
        let place = move |it: u32| if it < 2 * pairs { it / 2 } else { it - pairs };
        let apart = move |it: u32| place(it) ^ place(rank);
        let takes_part = rank >= 2 * pairs || rank % 2 == 1;
        let sharing = (0..members).filter(|&it| takes_part && self.shares[it as usize] != Some(0));
        let last_half = sharing.map(|it| (apart(it) + 1).next_power_of_two()).min();
        let feeds = move |it: u32| last_half.is_some_and(|places| apart(it).is_multiple_of(places));
        (0..members).filter(move |&it| it != rank && feeds(it))
    }
}

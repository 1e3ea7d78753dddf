//! The trees and rounds in which a library was measured to run a collective.
//!
//! A trace does not give a member's place in its communicator, and between nodes libraries group
//! members in other ways. So these are for the world's collectives in a job on one node.

use ripplecast_trace::Collective;

use super::Moment;

/// A binomial tree, in which a member's parent is at its place less the lowest bit.
///
/// A reduce counts places from its root. The root of a broadcast hands its data to rank 0, and then
/// takes its own place in a tree from there.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tree {
    pub kind: Collective,
    pub members: u32,
    pub root: u32,
}

impl Tree {
    /// Whether a member hands on what it gets.
    pub fn is_inner(self, rank: u32) -> bool {
        match self.place(rank) {
            0 => rank != self.root,
            place => place.is_multiple_of(2) && place + 1 < self.members,
        }
    }

    /// The members whose `moment` a rank needs, apart from those that the flow of data names anyway.
    pub fn awaited(self, rank: u32, moment: Moment) -> impl Iterator<Item = u32> {
        let (place, is_bcast) = (self.place(rank), self.kind == Collective::Bcast);
        let parent = |&place: &u32| Some(place & place.checked_sub(1)?);
        let ancestors = std::iter::successors(parent(&place).filter(|_| is_bcast), parent);
        let subtree = match place {
            _ if is_bcast => 0,
            0 if moment == Moment::Post => 0,
            0 => self.members,
            _ => 1 << place.trailing_zeros(),
        };
        let descendants = place + 1..self.members.min(place + subtree);
        let ranks = ancestors.chain(descendants).map(move |it| (it + self.top()) % self.members);
        ranks.filter(move |&it| match moment {
            Moment::Post => it != self.root,
            Moment::Move => self.is_inner(it),
        })
    }

    fn top(self) -> u32 {
        if self.kind == Collective::Bcast { 0 } else { self.root }
    }

    fn place(self, rank: u32) -> u32 {
        (rank + self.members - self.top()) % self.members
    }
}

//! What members of a collective wait for by their library's [habits](crate::habits), against the flow
//! of its data or after their posts.
//!
//! A member waits for those of the awaited moments that came before its own end.

use ripplecast_tile::{Link, LinkKind};
use ripplecast_trace::{Collective, RankId};

use super::Matched;
use super::collectives::{Entry, Instance};
use super::ties::Firmness;
use super::track::{Half, Standing};
use super::wait::{Edges, Source, Wait};
use crate::Recipe;
use crate::habits::{Call, Moment, Pair, Reach, Tree};
use crate::read::{Role, SPARSE};

/// Some of the moments of a collective's members, which others wait for together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Awaited {
    Posts,
    Moves,
    EvenMoves,
    OddMoves,
}

impl Awaited {
    pub const ALL: [Self; 4] = [Self::Posts, Self::Moves, Self::EvenMoves, Self::OddMoves];

    pub fn moment(self) -> Moment {
        if self == Self::Posts { Moment::Post } else { Moment::Move }
    }
}

impl Half {
    pub(super) fn call_in(&self, recipe: &Recipe) -> Option<Call> {
        let Role::Collective(kind) = self.role else { return None };
        let comm = &recipe.communicators[self.comm as usize];
        let (members, is_like_world) = (comm.members, comm.is_like_world);
        let has_request = self.standing == Standing::Started;
        let (spans_nodes, bytes) = (comm.nodes > 1, self.bytes);
        Some(Call { kind, has_request, members, is_like_world, spans_nodes, bytes })
    }
}

impl Matched<'_> {
    /// Whether the waiter does without the member's `moment`, in collectives like that of `half`.
    pub(super) fn are_apart(
        &self,
        half: &Half,
        moment: Moment,
        waiter: Option<u32>,
        member: u32,
    ) -> bool {
        let Role::Collective(kind) = half.role else { return false };
        let series = (kind, half.standing == Standing::Started, moment);
        let root = half.root();
        let member_set = self.recipe.communicators[half.comm as usize].member_set;
        self.recipe.habits.are_apart(Pair { series, member_set, root, waiter, member }, half.bytes)
    }

    pub(super) fn call_of(&self, half: &Half) -> Option<Call> {
        half.call_in(self.recipe)
    }

    /// The tree along which a half waits for others' `moment`, and they for its own.
    pub(super) fn tree(&self, half: &Half, moment: Moment) -> Option<Tree> {
        let has_data = matches!(half.standing, Standing::Plain | Standing::Started);
        self.recipe.habits.tree(self.call_of(half).filter(|_| has_data)?, half.peer, moment)
    }

    /// Which of the members' moments a rank's half has to do with.
    pub(super) fn awaited_by(&self, rank: u32, half: &Half, moment: Moment) -> Awaited {
        let is_split =
            || self.call_of(half).is_some_and(|it| self.recipe.habits.moves_by_parity(it));
        match moment {
            Moment::Post => Awaited::Posts,
            Moment::Move if !is_split() => Awaited::Moves,
            Moment::Move if rank.is_multiple_of(2) => Awaited::EvenMoves,
            Moment::Move => Awaited::OddMoves,
        }
    }

    /// Who waits for whom, if a rank's half takes part in that.
    #[inline]
    pub(super) fn reach(&self, rank: u32, half: &Half, moment: Moment) -> Option<Reach> {
        let Role::Collective(kind) = half.role else { return None };
        let is_root = half.is_root(rank);
        // A root's own share says nothing about the others'.
        let has_shares = is_root && matches!(kind, Collective::Gather | Collective::Scatter);
        if half.peer == SPARSE
            || half.is_joined()
            || half.standing == Standing::Empty && !has_shares
        {
            return None;
        }
        let comm = &self.recipe.communicators[half.comm as usize];
        let bytes = if has_shares { u64::MAX } else { half.bytes };
        let is_large = bytes > self.network.path(comm.nodes > 1).eager_bytes;
        let call = Call { bytes, ..self.call_of(half)? };
        let reach =
            self.recipe.habits.reach(call, moment, is_large).filter(|_| comm.members > 1)?;
        // Across two groups, the root's companions name no root.
        (reach == Reach::All || half.peer != RankId::NONE.0).then_some(reach)
    }

    /// Whether all that a rank's half waits for by its reach is certain.
    fn is_sure_of_reach(&self, rank: u32, half: &Half, moment: Moment) -> bool {
        let own = self.call_of(half).zip(self.reach(rank, half, moment));
        own.is_some_and(|(call, reach)| self.recipe.habits.is_sure_of(call, moment, reach))
    }

    /// The moments that some members of an instance wait for, in their order.
    pub(super) fn awaited<'a>(
        &self,
        instance: &'a Instance,
        which: Awaited,
    ) -> &'a [(Entry, Source)] {
        let moment = which.moment();
        instance.awaited[which as usize].get_or_init(|| {
            let own = self.collectives.members(instance).filter_map(|member| {
                let (rank, index, half) =
                    (member.rank, member.half as usize, member.half(self.tracks));
                let is_apart = |waiter| self.are_apart(half, moment, waiter, rank);
                let is_awaited = match self.reach(rank, half, moment)? {
                    Reach::Receivers => half.peer != rank && !is_apart(Some(half.peer)),
                    Reach::Root => half.peer == rank,
                    Reach::All => {
                        let own = self.awaited_by(rank, half, moment);
                        !is_apart(None) && (own == which || [own, which].contains(&Awaited::Moves))
                    }
                };
                let (source, entry) = match moment {
                    _ if !is_awaited => return None,
                    Moment::Post => (Source::Half(rank, index), half.entry()),
                    Moment::Move => self.move_of(rank, index)?,
                };
                Some((entry, rank, source))
            });
            let mut own = Vec::from_iter(own);
            own.sort_unstable_by_key(|&(entry, rank, _)| (entry.start_ns, rank));
            own.into_iter().map(|(entry, _, source)| (entry, source)).collect()
        })
    }

    /// How many of those a rank's half waits for, if its call ends at `end_ns`. `None` if it would
    /// wait for none whatever the times.
    pub(super) fn awaited_count(
        &self,
        (rank, half): (u32, &Half),
        moment: Moment,
        end_ns: i64,
    ) -> Option<usize> {
        let reach = self.reach(rank, half, moment)?;
        let (instance, is_root) = (&self.collectives.all[half.partner()?], half.peer == rank);
        let waits = match reach {
            Reach::Receivers => is_root,
            Reach::Root => !is_root && !self.are_apart(half, moment, Some(rank), half.peer),
            // A reduce's root has that edge already.
            Reach::All => {
                moment == Moment::Move || !is_root || instance.group.kind != Collective::Reduce
            }
        };
        waits.then_some(())?;
        let is_under_way = instance.is_whole() && instance.last.start_ns < end_ns;
        if (reach, moment) == (Reach::All, Moment::Move) && !is_under_way {
            return Some(0);
        }
        let awaited = self.awaited(instance, self.awaited_by(rank, half, moment));
        Some(awaited.partition_point(|(entry, _)| entry.start_ns < end_ns))
    }
}

impl Wait<'_> {
    /// Adds the edges of a collective's half at `index` that come of the library's habits.
    pub(super) fn reach_out(&mut self, edges: &mut impl Edges, index: usize, link: Link) {
        let (window, half) = (self.window, &self.track.halves[index]);
        let (Some(number), LinkKind::Collective(group)) = (half.partner(), link.kind) else {
            return;
        };
        let relay = Link { kind: LinkKind::Relay(group), ..link };
        for moment in [Moment::Post, Moment::Move] {
            self.along_tree(edges, index, moment, [link, relay]);
            let Some(count) = window.awaited_count((self.rank, half), moment, self.call.end_ns)
            else {
                continue;
            };
            self.refused = true;
            let Some(last) = count.checked_sub(1) else { continue };
            let which = window.awaited_by(self.rank, half, moment);
            let (entry, latest) = window.awaited(&window.collectives.all[number], which)[last];
            let source = Source::Awaited(number, which, count as u32);
            let doubt = (!window.is_sure_of_reach(self.rank, half, moment)).then_some(latest);
            let own_link = if moment == Moment::Move { relay } else { link };
            self.doubtful_edge(edges, (source, doubt), entry, own_link, Firmness::Likely);
            // The transfer takes as long if it is this member that comes late.
            if moment == Moment::Post && half.start_ns < self.call.end_ns {
                let own = Source::Half(self.rank, index);
                self.edge(edges, own, half.entry(), link, Firmness::Likely);
            }
        }
    }

    /// Adds the edges from the members that pass a half's data on, or that must first take it.
    fn along_tree(
        &mut self,
        edges: &mut impl Edges,
        own: usize,
        moment: Moment,
        [link, relay]: [Link; 2],
    ) {
        let (window, half, mut sends) = (self.window, &self.track.halves[own], false);
        let (Some(tree), Some(number)) = (window.tree(half, moment), half.partner()) else {
            return;
        };
        let (instance, end_ns) = (&window.collectives.all[number], self.call.end_ns);
        for rank in tree.awaited(self.rank, moment) {
            self.refused = true;
            let Some(member) = window.collectives.member(instance, rank) else { continue };
            let (index, theirs) = (member.half as usize, member.half(window.tracks));
            let cause = match moment {
                Moment::Post => Some((Source::Half(rank, index), theirs.entry())),
                Moment::Move if !window.is_ready_by(rank, theirs, end_ns) => None,
                Moment::Move => window.move_of(rank, index),
            };
            if let Some((source, entry)) = cause.filter(|(_, entry)| entry.start_ns < end_ns) {
                let takes = tree.large.is_some()
                    && moment == Moment::Post
                    && (rank > self.rank || self.rank == tree.root);
                sends |= takes;
                self.edge(edges, source, entry, if takes { link } else { relay }, Firmness::Likely);
            }
        }
        if sends && self.rank == tree.root && half.start_ns < end_ns {
            self.edge(edges, Source::Half(self.rank, own), half.entry(), link, Firmness::Likely);
        }
    }
}

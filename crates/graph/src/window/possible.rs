//! The edges that a call may have beyond its likeliest ones. The high end of a range has them all.
//!
//! As with any edge, only a cause that came before the call's end counts, so the choice is the same
//! wherever windows end.

use ripplecast_tile::{Link, LinkKind};
use ripplecast_trace::Collective;

use super::Matched;
use super::collectives::{Entry, Instance, Member};
use super::track::{Half, Standing};
use super::wait::{Source, Wait};
use crate::habits::{Holders, Moment, Seat};
use crate::read::{Role, SPARSE};

/// A moment of a member other than the root.
#[derive(Clone, Copy, Debug)]
pub(super) struct Holder {
    /// It can hold a call that ends later than this.
    from_ns: i64,
    rank: u32,
    pub source: Source,
    entry: Entry,
    /// The latest entry of the instance's holders up to it.
    latest: Entry,
}

impl Matched<'_> {
    /// Whose `moment` a rank's half of a collective may wait for.
    pub(super) fn holders_of(&self, rank: u32, half: &Half, moment: Moment) -> Holders {
        let takes_part =
            matches!(half.standing, Standing::Plain | Standing::Started) && half.peer != SPARSE;
        let call = self.call_of(half).filter(|_| takes_part);
        let holders = |call| self.recipe.habits.holders(call, moment, half.is_root(rank));
        call.map(holders).unwrap_or_default()
    }

    /// Whether a send may wait for its receive or not, for all that the trace shows.
    #[inline]
    pub(super) fn doubts_handshake(&self, half: &Half) -> bool {
        half.role == Role::Send
            && self.recipe.habits.doubts_handshake(half.off_node, half.bytes, self.is_eager(half))
    }

    /// Whether the edges that a half gives the call which closes it may differ between the ends.
    #[inline]
    pub(super) fn is_in_doubt(&self, rank: u32, half: &Half) -> bool {
        match half.role {
            _ if self.recipe.habits.is_exact() => false,
            Role::Collective(kind) => {
                self.recipe.habits.guesses_peers(kind, half.bytes)
                    || self.may_funnel(half)
                    || Moment::ALL
                        .into_iter()
                        .any(|moment| self.holders_of(rank, half, moment) != Holders::default())
            }
            _ => self.doubts_handshake(half) || self.may_await_move(half) || self.may_pull(half),
        }
    }

    /// Whether it is a large block of a sparse all-to-all, which may set out only once both sides have come.
    #[inline]
    fn may_pull(&self, half: &Half) -> bool {
        matches!(half.role, Role::From | Role::To) && half.off_node && !self.is_eager(half)
    }

    fn holder(&self, member: Member, moment: Moment) -> Option<Holder> {
        let (rank, index, half) = (member.rank, member.half as usize, member.half(self.tracks));
        let ((source, entry), ready_ns) = match moment {
            Moment::Post => ((Source::Half(rank, index), half.entry()), i64::MIN),
            Moment::Move => (self.move_of(rank, index)?, self.ready_ns(rank, half)?),
        };
        Some(Holder { from_ns: entry.start_ns.max(ready_ns), rank, source, entry, latest: entry })
    }

    /// Those of an instance, in their order.
    pub(super) fn holders<'a>(&self, instance: &'a Instance, moment: Moment) -> &'a [Holder] {
        instance.holders[moment as usize].get_or_init(|| {
            let is_other = |member: &Member| !member.half(self.tracks).is_root(member.rank);
            let others = self.collectives.members(instance).filter(is_other);
            let mut all = Vec::from_iter(others.filter_map(|member| self.holder(member, moment)));
            all.sort_unstable_by_key(|holder| (holder.from_ns, holder.rank));
            for at in 1..all.len() {
                all[at].latest = all[at].entry.max(all[at - 1].latest);
            }
            all
        })
    }

    /// Those that may hold a rank's half, if its call ends at `end_ns`.
    pub(super) fn holders_before(
        &self,
        (rank, half): (u32, &Half),
        moment: Moment,
        end_ns: i64,
    ) -> &[Holder] {
        let number = half.partner().filter(|_| self.holders_of(rank, half, moment).others);
        let all = number.map_or(&[][..], |it| self.holders(&self.collectives.all[it], moment));
        &all[..all.partition_point(|holder| holder.from_ns < end_ns)]
    }
}

impl Wait<'_> {
    /// Gives each such edge to `add`.
    pub(super) fn possible_edges(&self, add: &mut impl FnMut(Source, Entry, Link)) {
        for index in self.closes.clone().filter_map(|close| self.track.closed_half(close)) {
            match self.track.halves[index].role {
                Role::Collective(kind) => self.possible_members(index, kind, add),
                _ => self.possible_partner(index, add),
            }
        }
    }

    fn possible_partner(&self, index: usize, add: &mut impl FnMut(Source, Entry, Link)) {
        let (window, half) = (self.window, &self.track.halves[index]);
        let is_in_time = |(_, entry): &(Source, Entry)| entry.start_ns < self.call.end_ns;
        let Some((source, entry)) = half.cause().filter(is_in_time) else { return };
        let may_shake_hands = window.is_eager(half) && window.doubts_handshake(half);
        if may_shake_hands {
            add(source, entry, half.link(LinkKind::Rendezvous));
        }
        if (may_shake_hands || window.may_pull(half)) && half.start_ns < self.call.end_ns {
            add(Source::Half(self.rank, index), half.entry(), half.link(LinkKind::Pull));
        }
        if half.peer != self.rank && window.may_await_move(half) && !window.awaits_move(half) {
            let moved = half.partner().and_then(|other| window.move_of(half.peer, other));
            if let Some((source, entry)) = moved.filter(is_in_time) {
                add(source, entry, half.link(LinkKind::Progress));
            }
        }
    }

    fn possible_members(
        &self,
        index: usize,
        kind: Collective,
        add: &mut impl FnMut(Source, Entry, Link),
    ) {
        let (window, half, end_ns) = (self.window, &self.track.halves[index], self.call.end_ns);
        let (Some(number), Some(call)) = (half.partner(), window.call_of(half)) else { return };
        let (instance, link) =
            (&window.collectives.all[number], window.collective_link(half, kind, self.kind.op));
        if self.few_causes(instance, half).is_some() {
            let all = window.collectives.members(instance).filter(|it| it.rank != self.rank);
            let all = all.filter_map(|member| window.holder(member, Moment::Post));
            all.filter(|it| it.from_ns < end_ns).for_each(|it| add(it.source, it.entry, link));
        }
        let order = window.recipe.communicators[half.comm as usize].order;
        for moment in Moment::ALL {
            let seat = Seat::of(call, moment, order, [half.root(), self.rank]);
            let ruled_out = window.recipe.habits.ruled_out(seat);
            let may_hold = |holder: &Holder| {
                holder.from_ns < end_ns && ruled_out.binary_search(&holder.rank).is_err()
            };
            let link = match moment {
                Moment::Post => link,
                Moment::Move => Link { kind: LinkKind::Relay(instance.group), ..link },
            };
            let root = instance.root.filter(|_| window.holders_of(self.rank, half, moment).root);
            let root = root.and_then(|root| window.holder(root, moment));
            root.filter(may_hold).inspect(|root| add(root.source, root.entry, link));
            let others = window.holders_before((self.rank, half), moment, end_ns);
            if !ruled_out.is_empty() {
                others
                    .iter()
                    .filter(|it| may_hold(it))
                    .for_each(|it| add(it.source, it.entry, link));
            } else if let Some(last) = others.last() {
                add(Source::Holders(number, moment, others.len() as u32), last.latest, link);
            }
        }
    }
}

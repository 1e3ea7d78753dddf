//! Which dependencies are certain, and which are only possible.
//!
//! One is *certain* if MPI demands it, or if the library was measured to have it in just such a call.
//! It is *ruled out* if the library was measured to lack it, or if a sampled call did without it.
//! Any other is *possible*, whether or not the likeliest graph has it.

use ripplecast_tile::Attendance;
use ripplecast_trace::{Collective, Op};
use serde::{Deserialize, Serialize};

use super::{Call, Habits, Moment, Reach, SURELY_LARGE_BYTES, Side};

/// In larger collectives, no pairs of members are told apart.
pub(super) const PAIRED_MEMBERS: u32 = 16;

/// The members whose moment a member of a collective may wait for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Holders {
    pub root: bool,
    /// All but the root.
    pub others: bool,
}

/// A member of collectives that the library surely runs in one way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Seat {
    series: (Collective, bool, Moment),
    order: u64,
    root: u32,
    /// Libraries choose algorithms by size.
    size_class: u32,
    rank: u32,
}

impl Seat {
    /// `order` is the communicator's.
    pub fn of(call: Call, moment: Moment, order: u64, [root, rank]: [u32; 2]) -> Self {
        let (series, size_class) =
            ((call.kind, call.has_request, moment), call.bytes.leading_zeros());
        Self { series, order, root, size_class, rank }
    }
}

impl Habits {
    /// Whether any request's move may matter.
    pub fn may_have_moves(&self) -> bool {
        self.has_moves || self.library.may_need_calls()
    }

    /// Whether a message that has a handshake may wait for that side's move.
    pub fn may_await_move(&self, side: Side, off_node: bool, bytes: u64) -> bool {
        let shown = self.messages[usize::from(off_node)][side as usize];
        shown.holds(bytes, self.library.may_need_calls())
    }

    /// Whether it surely does. Libraries were measured on one node, and a network card may move data by itself.
    pub fn surely_awaits_move(&self, side: Side, off_node: bool, bytes: u64) -> bool {
        let is_measured = !off_node && self.library.needs_calls() && side != Side::Sender;
        self.messages[usize::from(off_node)][side as usize].holds(bytes, is_measured)
    }

    /// The same for the transfers of a changed program. A generated trace has no library, and leaves it open.
    pub fn attendance(&self) -> Attendance {
        let (is_likely, is_possible) =
            (self.library.needs_calls(), self.library.may_need_calls() || self.is_exact());
        let message_bytes = [false, true].map(|off_node| {
            let shown = self.messages[usize::from(off_node)][Side::Receiver as usize];
            let least = shown.free_bytes.map_or(0, |free| free.saturating_add(1));
            [is_possible, is_likely]
                .map(|by_default| shown.holds(least, by_default).then_some(least))
        });
        Attendance { message_bytes, collectives: [is_possible || self.has_moves, self.has_moves] }
    }

    /// Whether neither the trace nor the library tells if a send of this size waits for its receive.
    /// The fit takes it not to if it `seems_eager`.
    pub fn doubts_handshake(&self, off_node: bool, bytes: u64, seems_eager: bool) -> bool {
        self.library.doubts_handshake(off_node, bytes, seems_eager)
            && !self.is_surely_eager(off_node, bytes)
    }

    /// Whether a member with this share may have had fewer peers than all. In a short reduce-scatter,
    /// one that gets nothing waits only for those whose data it passes on.
    pub fn guesses_peers(&self, kind: Collective, bytes: u64) -> bool {
        self.guesses_peers && kind == Collective::Alltoall
            || kind == Collective::Allreduce && bytes == 0 && self.holds_empty_in_allreduce()
    }

    /// Whether a call such as a fence or a collective write may wait for no other member.
    #[inline]
    pub fn may_be_local(&self, kind: Collective, op: Op) -> bool {
        kind == Collective::Sync && !self.is_exact() && !self.meeting_ops.contains(&op)
    }

    /// Whether every edge that a [`Reach`] gives such a call is certain.
    pub fn is_sure_of(&self, call: Call, moment: Moment, reach: Reach) -> bool {
        use Collective::{Allreduce, Reduce, Scan};
        let is_large = call.bytes > SURELY_LARGE_BYTES;
        match (reach, moment) {
            _ if !self.library.is_known() => false,
            _ if call.members == 2 || self.large_bcast(call, moment).is_some() => true,
            _ if call.spans_nodes => false,
            (Reach::All, Moment::Move) if self.moves_by_parity(call) => true,
            // Members beyond a power of two hand their data to another, and then only wait.
            (Reach::All, _) if matches!(call.kind, Scan | Reduce | Allreduce) => {
                call.members.is_power_of_two() && (is_large || moment == Moment::Post)
            }
            (Reach::All, _) => is_large,
            (Reach::Root | Reach::Receivers, _) => self.library.goes_directly(call),
        }
    }

    /// Whose `moment` a member may wait for, where the collective's tree or rounds are not known.
    pub fn holders(&self, call: Call, moment: Moment, is_root: bool) -> Holders {
        use Collective::*;
        let Call { kind, members, bytes, .. } = call;
        let is_known = self.library.is_exact()
            || self.has_tree(call, moment)
            || moment == Moment::Move
                && (!call.has_request || !self.may_have_moves() || self.moves_by_parity(call));
        // An inner member of a tree passes on up to half of all shares.
        let shares = if matches!(kind, Gather | Scatter) { members / 2 } else { 1 };
        let may_wait = !self.sends_at_once(call.spans_nodes, bytes.saturating_mul(shares.into()));
        let has_inner = members > 2 && !self.library.goes_directly(call);
        let (root, others) = match (kind, moment) {
            _ if is_known || members < 2 => (false, false),
            (Bcast | Scatter, _) if is_root => (false, may_wait),
            (Bcast | Scatter, _) => (moment == Moment::Move && (may_wait || has_inner), has_inner),
            (Reduce | Gather, Moment::Post) if is_root => (false, false),
            (Reduce | Gather, Moment::Move) if is_root => (false, has_inner || may_wait),
            (Reduce | Gather, _) => (may_wait, has_inner),
            (Scan, Moment::Post) => (false, may_wait || !self.library.scans_in_a_chain(call)),
            (_, Moment::Post) => (false, false),
            (_, Moment::Move) => (false, true),
        };
        Holders { root, others }
    }

    fn sends_at_once(&self, off_node: bool, bytes: u64) -> bool {
        self.is_surely_eager(off_node, bytes) || self.library.sends_at_once(off_node, bytes)
    }

    /// The members that a seat was seen to do without, ascending.
    pub fn ruled_out(&self, seat: Seat) -> &[u32] {
        self.ruled_out.get(&seat).map_or(&[], Vec::as_slice)
    }
}

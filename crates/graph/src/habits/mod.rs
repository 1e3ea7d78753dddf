//! What the job's MPI library makes a call wait for, beyond what MPI demands.
//!
//! A recording shows such a dependency only where its cause happened to be late, and a prediction needs
//! it everywhere. So it is settled for the whole trace: by what the trace [shows](shown), and else by
//! what the [library] was measured to do.

mod doubts;
mod library;
mod shape;
mod shown;

use std::collections::{BTreeMap, BTreeSet};

use ripplecast_trace::{Collective, Op};
use serde::{Deserialize, Serialize};

use self::doubts::PAIRED_MEMBERS;
pub(crate) use self::doubts::{Holders, Seat};
pub(crate) use self::library::Library;
pub(crate) use self::shape::{Halving, LargeBcast, Tree};
use crate::read::is_mpi;

/// A wait, or a lead, of less than this may be chance or the error of a clock.
pub(crate) const TELLING_NS: i64 = 50_000;
/// No library makes a message this small wait for its receive.
pub(crate) const SURELY_EAGER_BYTES: u64 = 256;
/// A library that needs no help for a larger message than this needs none for any.
const SURELY_LARGE_BYTES: u64 = 65_536;
/// Longer than a rank waits for a core that it shares with its partner.
const BEYOND_DOUBT_NS: i64 = 20_000_000;
/// What a library that is not known must take, to be believed to do what others do not.
const UNUSUAL_NS: i64 = 500_000;
/// So many waits show a habit of a library that is not known.
const HABIT_WAITS: u32 = 3;

/// At 1 GB/s.
fn slow_transfer_ns(bytes: u64) -> i64 {
    bytes.min(1 << 60) as i64
}

/// Whether a library moves open requests along in such a call. One that only posts does not.
pub(crate) fn makes_progress(op: Op, closes: u32) -> bool {
    match op {
        Op::Isend | Op::Issend | Op::Irecv | Op::Start | Op::Icollective(_) => false,
        Op::Bsend | Op::Ibsend | Op::Other => false,
        Op::Named(_) => closes > 0,
        _ => is_mpi(op),
    }
}

/// When a rank does its side of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Moment {
    Post,
    /// The later call in which its library moves the request along.
    Move,
}

impl Moment {
    pub const ALL: [Self; 2] = [Self::Post, Self::Move];
}

/// Who waits for whom in a collective.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reach {
    /// The root waits for those that it sends to.
    Receivers,
    /// Those that send wait for the root.
    Root,
    All,
}

/// One member's part in a collective.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Call {
    pub kind: Collective,
    pub has_request: bool,
    pub members: u32,
    /// Only there is a member's place known: it is its rank.
    pub is_like_world: bool,
    pub spans_nodes: bool,
    pub bytes: u64,
}

/// The side of a message whose [`Moment::Move`] the other may have to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Side {
    Receiver,
    /// Of a synchronous send.
    SyncReceiver,
    Sender,
}

/// What the trace shows of one kind of dependency.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Shown {
    /// The largest size that did without it.
    free_bytes: Option<u64>,
    /// How many calls of larger sizes were seen to wait for it.
    waits: u32,
}

impl Shown {
    fn holds(self, bytes: u64, by_default: bool) -> bool {
        let is_free =
            self.free_bytes.is_some_and(|free| bytes <= free || free > SURELY_LARGE_BYTES);
        !is_free && (by_default || self.waits >= HABIT_WAITS)
    }
}

/// Two members of collectives of one kind, set of members and root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Pair {
    pub series: (Collective, bool, Moment),
    pub member_set: u64,
    pub root: u32,
    /// `None` stands for all other members.
    pub waiter: Option<u32>,
    pub member: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Habits {
    library: Library,
    /// By whether they leave the node, and by [`Side`].
    messages: [[Shown; 3]; 2],
    /// By kind, and whether it has a request.
    collectives: BTreeMap<(Collective, bool, Moment), Shown>,
    /// The largest size at which the waiter left before the member's moment.
    apart: BTreeMap<Pair, u64>,
    /// The same where that is sure: for each seat, the members that it left before.
    ruled_out: BTreeMap<Seat, Vec<u32>>,
    /// The job's ranks if they share a node, and else 0. Collectives that are like the world's
    /// then have a [shape].
    shaped_members: u32,
    /// The kinds of call in which a member was seen to do without one that its tree names.
    off_tree: BTreeSet<(Collective, bool, Moment)>,
    /// Likewise for the ways of large broadcasts, which then keep the small ones' tree.
    off_large: BTreeSet<(LargeBcast, bool, Moment)>,
    /// On a node and between nodes, the largest send that ended before its receive was posted.
    early_send_bytes: [u64; 2],
    /// Whether any request may wait for a [`Moment::Move`].
    pub has_moves: bool,
    /// Whether the trace has all-to-alls that do not name the few peers that they may have had.
    pub guesses_peers: bool,
    /// The calls that need not wait for other members, but that the trace shows to.
    meeting_ops: BTreeSet<Op>,
}

impl Habits {
    /// Whether a message that has a handshake waits for that side's move.
    pub fn awaits_move(&self, side: Side, off_node: bool, bytes: u64) -> bool {
        let by_default = self.library.needs_calls() && side != Side::Sender;
        self.messages[usize::from(off_node)][side as usize].holds(bytes, by_default)
    }

    /// `is_large` says that the call's share is over the eager limit.
    pub fn reach(&self, call: Call, moment: Moment, is_large: bool) -> Option<Reach> {
        (moment == Moment::Post || self.has_moves && call.has_request).then_some(())?;
        if let Some(large) = self.large_bcast(call, moment) {
            return (large == LargeBcast::Scattered).then_some(Reach::All);
        }
        let reach = self.library.reach(call, moment, is_large)?;
        let shown = self.collectives.get(&(call.kind, call.has_request, moment));
        let by_default = moment == Moment::Post || self.library.needs_calls();
        shown.copied().unwrap_or_default().holds(call.bytes, by_default).then_some(reach)
    }

    fn has_shape(&self, call: Call) -> bool {
        call.is_like_world && call.members == self.shaped_members
    }

    fn has_tree(&self, call: Call, moment: Moment) -> bool {
        self.has_shape(call)
            && self.library.has_tree(call, moment)
            && (moment == Moment::Post || call.has_request && self.library.needs_calls())
            && !self.off_tree.contains(&(call.kind, call.has_request, moment))
    }

    fn large_bcast(&self, call: Call, moment: Moment) -> Option<LargeBcast> {
        self.library.large_bcast(call).filter(|&large| {
            self.has_tree(call, moment)
                && !self.is_surely_eager(false, call.bytes)
                && !self.off_large.contains(&(large, call.has_request, moment))
        })
    }

    /// The tree along which members wait for each other's `moment`, if it is known.
    pub fn tree(&self, call: Call, root: u32, moment: Moment) -> Option<Tree> {
        let (Call { kind, members, .. }, large) = (call, self.large_bcast(call, moment));
        let is_known = self.has_tree(call, moment)
            && (root < members || kind == Collective::Allreduce)
            && large != Some(LargeBcast::Scattered);
        is_known.then_some(Tree { kind, members, root, large })
    }

    /// The rounds of a reduce-scatter, if they are known. `shares` gives the bytes of each rank that has come.
    pub fn halving(&self, call: Call, shares: impl Fn(u32) -> Option<u64>) -> Option<Halving> {
        self.has_shape(call).then_some(())?;
        let halving = Halving { shares: (0..call.members).map(shares).collect() };
        let eager_bytes = self.library.halves(call, halving.all_bytes())?;
        (halving.unanswered_bytes() <= eager_bytes).then_some(halving)
    }

    /// Below which sum of shares nobody waits for a member of an allgather that has none, but for rank 0.
    pub fn funnels_below(&self, call: Call) -> u64 {
        if self.has_shape(call) { self.library.funnels_below(call) } else { 0 }
    }

    /// Whether the moves of even ranks hold only even ones, and those of odd ranks odd ones.
    pub fn moves_by_parity(&self, call: Call) -> bool {
        self.has_shape(call) && self.library.doubles_distances(call)
    }

    /// Whether the trace shows that the waiter does without the member, at this size.
    pub fn are_apart(&self, pair: Pair, bytes: u64) -> bool {
        self.apart.get(&pair).is_some_and(|&free| bytes <= free)
    }

    /// Whether a send of this size is known not to wait for its own receive.
    pub fn is_surely_eager(&self, off_node: bool, bytes: u64) -> bool {
        bytes <= self.early_send_bytes[usize::from(off_node)].max(SURELY_EAGER_BYTES)
    }

    /// Whether threads were in MPI at once. No trace shows which of them had which message, so a
    /// synchronous send may be paired with a later receive than the one that let it end.
    pub fn has_races(&self) -> bool {
        self.library.has_races
    }

    pub fn is_exact(&self) -> bool {
        self.library.is_exact()
    }

    pub fn knows_library(&self) -> bool {
        self.library.is_known()
    }

    /// How long one call must have waited for a partner's entry, for that alone to show a dependency.
    pub fn least_hold_ns(&self, bytes: u64, is_unlikely: bool) -> i64 {
        match (is_unlikely, self.knows_library()) {
            (true, true) => BEYOND_DOUBT_NS,
            (true, false) => UNUSUAL_NS,
            (false, true) => (TELLING_NS + slow_transfer_ns(bytes)).min(BEYOND_DOUBT_NS),
            (false, false) => TELLING_NS,
        }
    }

    /// Whether the members of a reduce-scatter that get nothing wait all the same.
    pub fn holds_empty_in_allreduce(&self) -> bool {
        self.library.ignores_empty_shares(Collective::Allreduce, false)
    }
}

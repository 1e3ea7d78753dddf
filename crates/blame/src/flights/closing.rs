//! Reads the calls that complete messages and collectives, with the times that bound those flights.

use std::hint::select_unpredictable;

use ripplecast_sim::{CallSink, Calls, Cause, lanes_where};
use ripplecast_tile::program::{LANES, Mask, lanes_of};
use ripplecast_tile::{Action, Group, Link, LinkKind, RegionId};
use ripplecast_trace::{Collective, Op, RankId};
use serde::{Deserialize, Serialize};

use super::paths::{Classes, NO_PEER};

/// Sizes that agree in so many leading bits differ by under a sixteenth.
const SIZE_BITS: u32 = 5;
/// Every library sends so much without waiting for the receiver.
const EAGER_BYTES: u64 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FlightKind {
    Message,
    /// A message's envelope.
    Probe,
    /// A large or synchronous send, which its receiver must answer.
    Reply,
    /// One of those that two members of a sparse all-to-all swap.
    Block,
    /// `kind` is the number of a [`Collective`](ripplecast_trace::Collective).
    Collective {
        kind: u8,
        members: u32,
        nodes: u32,
    },
}

/// What like flights have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Class {
    /// That of the call which completes them.
    pub region: RegionId,
    pub kind: FlightKind,
    pub off_node: bool,
    /// Rounded down to five bits.
    pub bytes: u64,
}

impl Class {
    /// Whether it is a collective whose members may have shares of other sizes than this one's, or that has no size.
    pub(super) fn may_grow_unseen(&self) -> bool {
        use Collective::{Allgather, Alltoall, Barrier, Gather, Scatter};
        let FlightKind::Collective { kind, .. } = self.kind else { return false };
        [Gather, Scatter, Allgather, Alltoall].map(|it| it as u8).contains(&kind)
            || self.bytes == 0 && kind != Barrier as u8
    }

    /// Whether it is a collective that other members pass on. How many do after the last entry depends on whose that is.
    fn is_relayed(&self) -> bool {
        use Collective::{Bcast, Gather, Reduce, Scan, Scatter};
        let FlightKind::Collective { kind, .. } = self.kind else { return false };
        [Bcast, Scatter, Scan, Reduce, Gather].map(|it| it as u8).contains(&kind)
    }

    /// Whether its call may also wait for an inner rank of a tree, or for its receiver to be in MPI.
    fn may_wait_unseen(&self) -> bool {
        self.is_relayed() || matches!(self.kind, FlightKind::Reply | FlightKind::Block)
    }

    /// It has no region yet. `None` for an edge that is no flight. An all-to-all of the whole job is a collective, since it may be a cut, whose
    /// cause has no rank.
    fn of(link: &Link, ranks_in_job: u32) -> Option<Self> {
        let kind = match link.kind {
            LinkKind::Message => FlightKind::Message,
            LinkKind::Probe => FlightKind::Probe,
            LinkKind::Rendezvous | LinkKind::Synchronous => FlightKind::Reply,
            LinkKind::Collective(Group { kind: Collective::Alltoall, members: 2, .. })
                if ranks_in_job > 2 =>
            {
                FlightKind::Block
            }
            LinkKind::Collective(group) => FlightKind::Collective {
                kind: group.kind as u8,
                members: group.members,
                nodes: group.nodes,
            },
            _ => return None,
        };
        let dropped = (u64::BITS - link.bytes.leading_zeros()).saturating_sub(SIZE_BITS);
        Some(Self {
            region: RegionId::default(),
            kind,
            off_node: link.off_node,
            bytes: link.bytes >> dropped << dropped,
        })
    }
}

/// The flights of one class that end on one rank and come from one other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Path {
    pub rank: RankId,
    /// `None` in a collective.
    pub peer: Option<RankId>,
    pub class: Class,
}

pub(super) type Times = [i64; LANES];

/// The lanes of a mask from the first of two, and the others from the second.
#[inline(always)]
pub(super) fn choose(mask: Mask, first: impl Fn(usize) -> i64, second: &Times) -> Times {
    let mut all = *second;
    for (lane, own) in all.iter_mut().enumerate() {
        *own = select_unpredictable(mask & 1 << lane != 0, first(lane), *own);
    }
    all
}

/// A flight to each of some ranks of a bundle.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct Flight {
    /// It set out between these two times.
    pub earliest_ns: Times,
    pub latest_ns: Times,
    pub classes: [i32; LANES],
    pub peers: [i32; LANES],
    pub mask: Mask,
    /// Where its call may also have waited for a partner, too briefly for the build to give that an edge.
    pub may_wait_unseen: Mask,
}

/// In each lane, the latest time at which any of some flights may have set out, or else some other.
#[inline(always)]
pub(super) fn latest_of(flights: &[Flight], others_ns: &Times) -> Times {
    let mut all_ns = *others_ns;
    for Flight { mask, latest_ns, .. } in flights {
        all_ns = choose(*mask, |lane| all_ns[lane].max(latest_ns[lane]), &all_ns);
    }
    all_ns
}

/// A call on each of some ranks of a bundle, which completes some flights.
pub(super) struct Closing<'a> {
    pub bundle: usize,
    pub mask: Mask,
    pub phases: &'a [i32; LANES],
    pub region: RegionId,
    pub flights: &'a [Flight],
    /// The calls that have none. They have no edge to what they may have waited for, and nothing shows that it was
    /// not the network.
    pub unlinked: Mask,
    /// The latest of its own start and those of its causes.
    pub ready_ns: Times,
    pub end_ns: &'a Times,
    /// One of its flights was still under way then, if that is after `ready_ns`.
    pub blocked_until_ns: Times,
    /// Where it may be a place in a tree: it completes only such collectives, or by its meaning needs no partner.
    pub may_relay: Mask,
}

/// What a pass makes of one shard's calls.
pub(super) trait Sum: Send {
    /// It must be `#[inline(always)]`.
    fn add(&mut self, call: &Closing, classes: &Classes);
}

/// What a link tells, as bits below the number of its class.
mod route {
    pub const IS_FLIGHT: i32 = 1;
    pub const IS_PULL: i32 = 2;
    pub const HAS_PEER: i32 = 4;
    pub const IS_RELAYED: i32 = 8;
    /// Its data may have waited for the member's own entry, which has no edge.
    pub const HAS_OWN_ENTRY: i32 = 16;
    pub const MAY_WAIT: i32 = 32;
    /// The same only in a call that may also complete sends, which the build took for eager.
    pub const MAY_WAIT_TO_SEND: i32 = 64;
    pub const BITS: u32 = 7;
}

/// What an action tells, as bits below its last pause in microseconds.
mod action {
    pub const MAY_SEND: i32 = 1;
    pub const IS_UNLINKED: i32 = 2;
    pub const BITS: u32 = 2;
}

fn bits<const N: usize>(flags: [(i32, bool); N]) -> i32 {
    flags.into_iter().fold(0, |all, (bit, has)| if has { all | bit } else { all })
}

/// Each lane's entry of a table. Most rows have one entry in all.
#[inline(always)]
fn look_up(table: &[i32], places: &[i32; LANES], mask: Mask) -> [i32; LANES] {
    let first = places[mask.trailing_zeros() as usize % LANES];
    let mut all = [table[first as usize]; LANES];
    for lane in lanes_of(mask & lanes_where(|lane| places[lane] != first)) {
        all[lane] = table[places[lane] as usize];
    }
    all
}

#[inline(always)]
fn having(all: &[i32; LANES], bit: i32) -> Mask {
    lanes_where(|lane| all[lane] & bit != 0)
}

/// Finds the flights in one shard's calls, and hands them to a sum.
pub(super) struct Reader<S> {
    pub sum: S,
    pub classes: Classes,
    ranks_in_job: u32,
    /// Of the tile that is being read, by link and by action.
    routes: Vec<i32>,
    actions: Vec<i32>,
    flights: Vec<Flight>,
}

impl<S> Reader<S> {
    pub fn new(sum: S, ranks_in_job: u32) -> Self {
        let (classes, routes, actions, flights) = Default::default();
        Self { sum, classes, ranks_in_job, routes, actions, flights }
    }

    fn route(&mut self, link: &Link) -> i32 {
        let Some(class) = Class::of(link, self.ranks_in_job) else {
            return bits([(route::IS_PULL, link.kind == LinkKind::Pull)]);
        };
        self.classes.number(class) << route::BITS
            | bits([
                (route::IS_FLIGHT, true),
                (route::HAS_PEER, !matches!(class.kind, FlightKind::Collective { .. })),
                (route::IS_RELAYED, class.is_relayed()),
                (route::HAS_OWN_ENTRY, link.is_collective() && class.may_wait_unseen()),
                (route::MAY_WAIT, class.may_wait_unseen()),
                (route::MAY_WAIT_TO_SEND, !link.is_collective() && link.bytes > EAGER_BYTES),
            ])
    }
}

impl<S: Sum> CallSink for Reader<S> {
    fn begin(&mut self, links: &[Link], actions: &[Action]) {
        self.routes = links.iter().map(|link| self.route(link)).collect();
        self.actions = Vec::from_iter(actions.iter().map(|own| {
            let may_send = !matches!(own.op, Op::Recv | Op::Probe);
            (own.last_pause_us.min(i32::MAX as u32 >> action::BITS) as i32) << action::BITS
                | bits([(action::MAY_SEND, may_send), (action::IS_UNLINKED, own.unlinked)])
        }));
    }

    #[inline(always)]
    fn add(&mut self, calls: &Calls<'_>) {
        let &Calls { bundle, mask, region, phases, start_ns, end_ns, .. } = calls;
        let (actions, flights) = (look_up(&self.actions, calls.actions, mask), &mut self.flights);
        let (may_send, linked) =
            (having(&actions, action::MAY_SEND), mask & !having(&actions, action::IS_UNLINKED));
        // An edge that is no flight is something else that any of them may have waited for.
        let (mut ready_ns, mut others_ns) = (*start_ns, [i64::MIN; LANES]);
        let (mut has_flights, mut has_others, mut may_relay) = (0, 0, linked);
        flights.clear();
        for Cause { time_ns, rank, link, mask } in calls.causes {
            let routes = look_up(&self.routes, link, *mask);
            ready_ns = choose(*mask, |lane| ready_ns[lane].max(time_ns[lane]), &ready_ns);
            let own = linked & mask & having(&routes, route::IS_FLIGHT);
            let mut others = linked & mask & !own;
            if others != 0 {
                // The rank's own post of the message before, which sets out once both sides have come.
                let mut pulls = others & has_flights & having(&routes, route::IS_PULL);
                others &= !pulls;
                for flight in flights.iter_mut().rev() {
                    let (same, latest_ns) = (pulls & flight.mask, &mut flight.latest_ns);
                    *latest_ns = choose(same, |lane| latest_ns[lane].max(time_ns[lane]), latest_ns);
                    flight.earliest_ns = choose(same, |lane| latest_ns[lane], &flight.earliest_ns);
                    (flight.may_wait_unseen, pulls) =
                        (flight.may_wait_unseen | same, pulls & !same);
                    if pulls == 0 {
                        break;
                    }
                }
                others_ns = choose(others, |lane| others_ns[lane].max(time_ns[lane]), &others_ns);
                has_others |= others;
            }
            if own != 0 {
                let (mut classes, mut peers) = (routes, *rank);
                for (class, peer) in classes.iter_mut().zip(&mut peers) {
                    *peer = select_unpredictable(*class & route::HAS_PEER != 0, *peer, NO_PEER);
                    *class >>= route::BITS;
                }
                let entered_ns = |lane: usize| start_ns[lane].max(time_ns[lane]);
                flights.push(Flight {
                    earliest_ns: *time_ns,
                    latest_ns: choose(having(&routes, route::HAS_OWN_ENTRY), entered_ns, time_ns),
                    classes,
                    peers,
                    mask: own,
                    may_wait_unseen: having(&routes, route::MAY_WAIT)
                        | may_send & having(&routes, route::MAY_WAIT_TO_SEND),
                });
                (has_flights, may_relay) =
                    (has_flights | own, may_relay & (!own | having(&routes, route::IS_RELAYED)));
            }
        }
        if has_others != 0 {
            // The build takes a partner for a call's holder if it came in the last quarter of the wait, though another
            // may have come later still.
            let latest_ns = latest_of(flights, start_ns);
            for lane in lanes_of(has_others) {
                others_ns[lane] += (others_ns[lane] - latest_ns[lane]).max(0) / 3;
            }
            for Flight { latest_ns, .. } in flights.iter_mut() {
                *latest_ns =
                    choose(has_others, |lane| latest_ns[lane].max(others_ns[lane]), latest_ns);
            }
        }
        let mut blocked_until_ns = *end_ns;
        for (lane, until_ns) in blocked_until_ns.iter_mut().enumerate() {
            let quiet_ns = calls.quiet_ns.map_or(i64::MAX, |ns| ready_ns[lane].wrapping_add(ns));
            *until_ns = quiet_ns
                .min(*until_ns)
                .wrapping_sub(i64::from(actions[lane] >> action::BITS) * 1_000);
        }
        let unlinked = mask & !has_flights;
        #[rustfmt::skip]
        let call = Closing {
            bundle, mask, phases, region, flights, unlinked, ready_ns, end_ns, blocked_until_ns, may_relay,
        };
        self.sum.add(&call, &self.classes);
    }
}

//! Reads the calls that complete messages and collectives, with the times that bound those flights.

use std::ops::Range;

use ripplecast_sim::loss::TimeKind;
use ripplecast_sim::{Priced, ShardDetail};
use ripplecast_tile::{Action, Group, Link, LinkKind, Phase, RegionId, Span, WorkKind};
use ripplecast_trace::{Collective, Op, RankId};
use serde::{Deserialize, Serialize};

/// Sizes that agree in so many leading bits differ by under a sixteenth.
const SIZE_BITS: u32 = 5;
/// A shorter call without edges has only the library's overhead.
const LONG_CALL_NS: i64 = 10_000;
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

    /// `None` for an edge that is no flight. An all-to-all of the whole job is a collective, since it may be a cut, whose
    /// cause has no rank.
    fn of(link: &Link, region: RegionId, ranks_in_job: u32) -> Option<Self> {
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
            region,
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

#[derive(Clone, Copy, Debug)]
pub(super) struct Flight {
    pub path: Path,
    /// It set out between these two times.
    pub earliest_ns: i64,
    pub latest_ns: i64,
    /// Whether its call may also have waited for a partner, too briefly for the build to give that an edge.
    pub may_wait_unseen: bool,
}

/// A call that completes some flights. One without any is long, and has no edge to what it may have waited for.
/// Nothing shows that it was not the network.
pub(super) struct Closing<'a> {
    pub track: usize,
    pub rank: RankId,
    pub phase: Phase,
    pub region: RegionId,
    pub flights: &'a [Flight],
    /// The latest of its own start and those of its causes.
    pub ready_ns: i64,
    pub end_ns: i64,
    /// One of its flights was still under way then, if that is after `ready_ns`.
    pub blocked_until_ns: i64,
    /// Whether it may be a place in a tree: it completes only such collectives, or by its meaning needs no partner.
    pub may_relay: bool,
}

/// What all flights on one of a tile's links have in common, but for their region.
#[derive(Clone, Copy)]
struct Route {
    class: Class,
    has_peer: bool,
    is_relayed: bool,
    /// Its data may have waited for the member's own entry, which has no edge.
    has_own_entry: bool,
    /// Whether it [may](Flight::may_wait_unseen) in a call that only receives, and in one that may also complete
    /// sends, which the build took for eager.
    may_wait_unseen: [bool; 2],
}

impl Route {
    fn of(link: &Link, ranks_in_job: u32) -> Option<Self> {
        let class = Class::of(link, RegionId::default(), ranks_in_job)?;
        let (may_wait, is_large) = (class.may_wait_unseen(), link.bytes > EAGER_BYTES);
        Some(Self {
            class,
            has_peer: !matches!(class.kind, FlightKind::Collective { .. }),
            is_relayed: class.is_relayed(),
            has_own_entry: link.is_collective() && may_wait,
            may_wait_unseen: [may_wait, may_wait || is_large && !link.is_collective()],
        })
    }
}

struct Reader<'a> {
    shard: &'a ShardDetail,
    /// By link.
    routes: Vec<Option<Route>>,
    flights: Vec<Flight>,
}

impl Reader<'_> {
    /// Reads a call's flights. It gives when the call was ready, and whether they are all relayed.
    #[inline(always)]
    fn read(
        &mut self,
        (rank, action): (RankId, &Action),
        edges: Range<usize>,
        start_ns: i64,
    ) -> (i64, bool) {
        let (ShardDetail { tile, slots, edge_cost, .. }, flights) = (self.shard, &mut self.flights);
        let may_send = usize::from(!matches!(action.op, Op::Recv | Op::Probe));
        // An edge that is no flight is something else that any of them may have waited for.
        let (mut ready_ns, mut others_ns, mut are_relayed) = (start_ns, i64::MIN, true);
        flights.clear();
        for edge in edges.filter(|&edge| edge_cost[edge].0 >= 0) {
            let cause = slots[tile.edge_slot[edge] as usize];
            let time_ns = cause.time.0;
            ready_ns = ready_ns.max(time_ns);
            match (&self.routes[tile.edge_link[edge] as usize], flights.last_mut()) {
                (Some(route), _) => {
                    let class = Class { region: action.region, ..route.class };
                    are_relayed &= route.is_relayed;
                    flights.push(Flight {
                        path: Path { rank, peer: route.has_peer.then_some(cause.rank), class },
                        earliest_ns: time_ns,
                        latest_ns: if route.has_own_entry {
                            start_ns.max(time_ns)
                        } else {
                            time_ns
                        },
                        may_wait_unseen: route.may_wait_unseen[may_send],
                    });
                }
                // The rank's own post of the message before, which sets out once both sides have come.
                (None, Some(flight)) if tile.link_of(edge).kind == LinkKind::Pull => {
                    flight.latest_ns = flight.latest_ns.max(time_ns);
                    (flight.earliest_ns, flight.may_wait_unseen) = (flight.latest_ns, true);
                }
                (None, _) => others_ns = others_ns.max(time_ns),
            }
        }
        if others_ns > i64::MIN {
            // The build takes a partner for a call's holder if it came in the last quarter of the wait, though another
            // may have come later still.
            let latest_ns = flights.iter().map(|flight| flight.latest_ns).fold(start_ns, i64::max);
            others_ns += (others_ns - latest_ns).max(0) / 3;
            flights.iter_mut().for_each(|it| it.latest_ns = it.latest_ns.max(others_ns));
        }
        if action.unlinked {
            flights.clear();
        }
        (ready_ns, are_relayed && !action.unlinked)
    }
}

/// With `priced`, the run's noise is kept out of the lower bounds.
pub(super) fn each(
    (shard, priced): (&ShardDetail, Option<&Priced>),
    (ranks, ranks_in_job): (&[RankId], u32),
    mut take: impl FnMut(&Closing),
) {
    let ShardDetail { tile, start, end, .. } = shard;
    let routes = tile.links.iter().map(|link| Route::of(link, ranks_in_job)).collect();
    let (mut reader, mut next_edge) = (Reader { shard, routes, flights: Vec::new() }, 0);
    // By action: its edges, and the length over which it counts.
    let briefs = Vec::from_iter(tile.actions.iter().map(|action| {
        let over_ns = match (TimeKind::of(WorkKind::of(action.op)), action.edges, action.events) {
            (TimeKind::Calls, 1.., _) => i64::MIN,
            (TimeKind::Calls, 0, 1) => LONG_CALL_NS,
            _ => i64::MAX,
        };
        (action.edges as usize, over_ns)
    }));
    for ((track, (spans, mut entries)), &rank) in tile.track_spans().enumerate().zip(ranks) {
        for &Span { phase, entries: count } in spans {
            let own = entries.start..entries.start + count as usize;
            entries.start = own.end;
            let times = start[own.clone()].iter().zip(&end[own.clone()]);
            for (entry, (&action, (start, end))) in
                own.clone().zip(tile.action[own].iter().zip(times))
            {
                let (edges, over_ns) = briefs[action as usize];
                next_edge += edges;
                if end.0 - start.0 <= over_ns {
                    continue;
                }
                let (action, end_ns) = (&tile.actions[action as usize], end.0);
                let (ready_ns, may_relay) =
                    reader.read((rank, action), next_edge - edges..next_edge, start.0);
                let quiet_ns = priced.map_or(end_ns, |it| end_ns.min(ready_ns + it.body_ns[entry]));
                let blocked_until_ns = quiet_ns - i64::from(action.last_pause_us) * 1_000;
                let (region, flights) = (action.region, &reader.flights[..]);
                #[rustfmt::skip]
                take(&Closing {
                    track, rank, phase, region, flights, ready_ns, end_ns, blocked_until_ns, may_relay,
                });
            }
        }
    }
}

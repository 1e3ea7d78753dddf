//! Reads the calls that complete messages and collectives, with the times that bound those flights.

use ripplecast_sim::loss::TimeKind;
use ripplecast_sim::{Priced, ShardDetail};
use ripplecast_tile::{Group, Link, LinkKind, Phase, RegionId, WorkKind};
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
    /// A long call with no edge to what it may have waited for. Nothing shows that it was not the network.
    Unlinked,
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

/// A call that completes some flights.
pub(super) struct Closing<'a> {
    pub track: usize,
    pub phase: Phase,
    pub flights: &'a [Flight],
    /// The latest of its own start and those of its causes.
    pub ready_ns: i64,
    pub end_ns: i64,
    /// One of its flights was still under way then, if that is after `ready_ns`.
    pub blocked_until_ns: i64,
    /// Whether it may be a place in a tree: it completes only such collectives, or by its meaning needs no partner.
    pub may_relay: bool,
}

/// With `priced`, the run's noise is kept out of the lower bounds.
pub(super) fn each(
    (ShardDetail { tile, start, end, slots, edge_cost, .. }, priced): (
        &ShardDetail,
        Option<&Priced>,
    ),
    (ranks, ranks_in_job): (&[RankId], u32),
    mut take: impl FnMut(&Closing),
) {
    let (mut flights, mut next_edge) = (Vec::<Flight>::new(), 0);
    for (track, (spans, mut entries)) in tile.track_spans().enumerate() {
        let phases = spans.iter().flat_map(|it| std::iter::repeat_n(it.phase, it.entries as usize));
        for (phase, entry) in phases.zip(&mut entries) {
            let action = tile.action_of(entry);
            let edges = next_edge..next_edge + action.edges as usize;
            next_edge = edges.end;
            let (start_ns, end_ns) = (start[entry].0, end[entry].0);
            let may_be_long = end_ns - start_ns > LONG_CALL_NS && action.events == 1;
            if edges.is_empty() && !may_be_long
                || TimeKind::of(WorkKind::of(action.op)) != TimeKind::Calls
            {
                continue;
            }
            // An edge that is no flight is something else that any of them may have waited for.
            let (mut ready_ns, mut others_ns) = (start_ns, i64::MIN);
            flights.clear();
            for edge in edges.filter(|&edge| edge_cost[edge].0 >= 0) {
                let (link, cause) = (tile.link_of(edge), slots[tile.edge_slot[edge] as usize]);
                let time_ns = cause.time.0;
                ready_ns = ready_ns.max(time_ns);
                match (Class::of(link, action.region, ranks_in_job), flights.last_mut()) {
                    (Some(class), _) => {
                        let has_peer = !matches!(class.kind, FlightKind::Collective { .. });
                        let peer = has_peer.then_some(cause.rank);
                        let path = Path { rank: ranks[track], peer, class };
                        // Its data may have waited for the member's own entry, which has no edge.
                        let has_own_entry = link.is_collective() && class.may_wait_unseen();
                        let latest_ns = if has_own_entry { start_ns } else { time_ns };
                        let latest_ns = latest_ns.max(time_ns);
                        // The call may also complete sends, which the build took for eager.
                        let may_send =
                            !link.is_collective() && !matches!(action.op, Op::Recv | Op::Probe);
                        let may_wait_unseen =
                            class.may_wait_unseen() || may_send && link.bytes > EAGER_BYTES;
                        flights.push(Flight {
                            path,
                            earliest_ns: time_ns,
                            latest_ns,
                            may_wait_unseen,
                        });
                    }
                    // The rank's own post of the message before, which sets out once both sides have come.
                    (None, Some(flight)) if link.kind == LinkKind::Pull => {
                        flight.latest_ns = flight.latest_ns.max(time_ns);
                        (flight.earliest_ns, flight.may_wait_unseen) = (flight.latest_ns, true);
                    }
                    (None, _) => others_ns = others_ns.max(time_ns),
                }
            }
            // The build takes a partner for a call's holder if it came in the last quarter of the wait, though another
            // may have come later still.
            let latest_ns = flights.iter().map(|flight| flight.latest_ns).fold(start_ns, i64::max);
            if others_ns > latest_ns {
                others_ns += (others_ns - latest_ns) / 3;
            }
            flights
                .iter_mut()
                .for_each(|flight| flight.latest_ns = flight.latest_ns.max(others_ns));
            let may_relay = !action.unlinked && flights.iter().all(|it| it.path.class.is_relayed());
            if flights.is_empty() || action.unlinked {
                let class = Class {
                    region: action.region,
                    kind: FlightKind::Unlinked,
                    off_node: false,
                    bytes: 0,
                };
                let path = Path { rank: ranks[track], peer: None, class };
                flights.clear();
                flights.push(Flight {
                    path,
                    earliest_ns: ready_ns,
                    latest_ns: ready_ns,
                    may_wait_unseen: false,
                });
            }
            let quiet_ns = priced.map_or(end_ns, |it| end_ns.min(ready_ns + it.body_ns[entry]));
            let blocked_until_ns = quiet_ns - i64::from(action.last_pause_us) * 1_000;
            take(&Closing {
                track,
                phase,
                flights: &flights,
                ready_ns,
                end_ns,
                blocked_until_ns,
                may_relay,
            });
        }
    }
}

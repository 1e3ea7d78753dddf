//! One shard in one window, as a dataflow program.
//!
//! Each rank has a **track** of **entries**. An entry is an event, a piece of an event that a
//! window's end divides, or a run of events that counts as one wait. For every entry:
//!
//! ```text
//! start = end of the rank's previous entry + gap
//! end   = max(start, value of slot + cost for each of its edges) + residual
//! ```
//!
//! A **slot** holds one time. Slots are numbered in four consecutive groups:
//!
//! 1. *carried*: the slots that the shard's previous tile lists in `carry`, in that order;
//! 2. *posts*: the start of each entry whose action `posts`, in entry order;
//! 3. *inlets*: values that other shards send in this window, inlet after inlet;
//! 4. *joins*: each the latest of some lower-numbered slots. A collective is a join in each
//!    member's shard, sent to a join in one of them, whose result is sent back.
//!
//! Edges and `carry` may name any slot, and outlets any but an inlet's. The tiles of a window together have no cycle.

use std::cmp::{Ordering, Reverse};
use std::ops::Range;

use ripplecast_trace::{Collective, Nanos, Op, RankId};
use serde::{Deserialize, Serialize};

use crate::{Durations, Phase, RegionId, ShardId};

/// What entries have in common from loop to loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Action {
    pub op: Op,
    pub region: RegionId,
    /// How many of the rank's events end with this entry: 1, or more for a polling loop.
    ///
    /// It is 0 for the opening piece of a divided event. That piece is the last of its track, has
    /// the gap, the post and the sends, and has neither edges nor residual.
    pub events: u32,
    /// In a polling loop, the pause before the poll that succeeded, rounded up. Its message may have come at any time in that.
    pub last_pause_us: u32,
    /// The closing piece of a divided event. It comes first in its track, in the window where the
    /// event ends, and has neither gap nor post. Between the two the rank's tracks are empty.
    pub resumes: bool,
    /// Whether the entry's start fills the next post slot.
    pub posts: bool,
    /// Whether the call may have waited for something that has no edge: its partner is not in the
    /// trace or came after it ended, or the call is not modelled.
    pub unlinked: bool,
    pub edges: u32,
    /// Messages that the call starts, and how many of them, with how many bytes, leave the node.
    /// A closing piece repeats the two counts.
    pub sends: u32,
    pub off_node_sends: u32,
    pub off_node_bytes: u64,
    /// If it [takes a NIC](Self::takes_nic): the longest chain of edges that lead to its start within
    /// that instant of the recording.
    pub ties: u32,
    /// If it starts a collective: a hash of the communicator, which is 0 for the world's.
    pub comm: u32,
    /// How many transfers its start opens: sends, receives and parts in collectives.
    pub opens: u32,
    /// How many of those no call waits for, since their requests are freed, cancelled or never ended.
    pub detached: u32,
    /// If it is a wait or test that completes any, one more than their index in `Tile::completions`.
    /// Both pieces of a divided one have it.
    pub completes: u32,
    /// Whether it is compute or a local call between two calls of one exchange, though the recorder's
    /// region for it does not say so.
    pub is_within_exchange: bool,
    /// Whether such a block has been long each time so far. Ranks may differ in this, and in the next.
    pub is_work: bool,
    /// Whether it lies between two calls with one peer, and is too short to part them.
    /// With `is_work`: whether it is brief beside the work before the exchange.
    pub is_instant: bool,
    pub edit: Edit,
    pub label: Label,
}

/// What an edited entry belongs to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Label {
    /// For a call of a merged or postponed exchange: the place of its clause, and whether it is the first.
    pub clause: u8,
    pub begins: bool,
    /// For an added entry that has an earlier event's time: how many events have ended from that one on.
    pub back: u32,
}

/// A transfer that a wait or test completes. Edges do not tell, since an eager message has none from its receive's post.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Completion {
    /// How many the rank has opened after it.
    pub back: u32,
    /// Whether it is a receive with a [`LinkKind::Message`] edge. Those edges are in the same order.
    pub has_message: bool,
}

/// What a change to the program has made of an entry. A recorded graph has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Edit {
    #[default]
    None,
    /// The call is not made.
    Dropped,
    /// Nor is this one, and a later exchange moves its messages.
    Postponed,
    /// The call moves the messages of postponed ones too.
    Merged,
    /// The call does not block. An added wait has its edges and its residual.
    Started,
    /// It is both merged and started.
    MergedAndStarted,
    /// The entry is no event of the trace, but a wait or a part of some compute. It has a residual all the same.
    Added,
}

impl Action {
    /// Only the opening piece of a divided event has none.
    pub fn has_residual(&self) -> bool {
        self.events > 0 || self.edit == Edit::Added
    }

    /// The event that it is, or has its time from, if `next` is the first that has yet to end.
    /// A wait that no recorded call had goes by the event before it.
    pub fn own_event(&self, next: u64) -> u64 {
        let is_new = self.edit == Edit::Added && self.op == Op::Wait;
        next.saturating_sub(self.label.back.max(is_new.into()).into())
    }

    /// Whether its start sends to another node. Then it posts.
    pub fn takes_nic(&self) -> bool {
        self.off_node_sends > 0 && !self.resumes
    }
}

/// A collective and its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Group {
    pub kind: Collective,
    pub members: u32,
    /// How many nodes the members are on.
    pub nodes: u32,
}

/// Why a call depends on the start of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LinkKind {
    /// A receive completes after its send starts.
    Message,
    /// A probe succeeds after the send starts.
    Probe,
    /// A send over the eager limit completes after its receive is posted.
    Rendezvous,
    /// So does a synchronous send of any size.
    Synchronous,
    /// Either side of a rendezvous completes two crossings and a transfer after its own post.
    Pull,
    /// A member leaves after the entries that the collective's meaning makes it wait for.
    Collective(Group),
    /// An eager send was held until its receiver next entered MPI.
    Buffers,
    /// A transfer moved only when its peer next entered MPI.
    Progress,
    /// A member of a rooted collective waited for an inner rank of its tree.
    Relay(Group),
    /// A collective file call ends after the entries of the members that it waited for. The edge
    /// costs nothing on any network, so all the call's own time is its residual.
    File,
}

/// Why a call waited. Time in which it waited for several things counts as the first of them here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WaitKind {
    LateSender,
    LateReceiver,
    /// In a collective in which every member needs the data of all: Wait at N x N.
    AllToAll,
    /// In a barrier, or a collective with a root.
    Collective,
    Scan,
    /// For a peer to enter MPI again and move a transfer along.
    Progress,
}

impl WaitKind {
    pub const COUNT: usize = Self::Progress as usize + 1;
    pub const ALL: [Self; Self::COUNT] = [
        Self::LateSender,
        Self::LateReceiver,
        Self::AllToAll,
        Self::Collective,
        Self::Scan,
        Self::Progress,
    ];

    /// The kind of wait in a blocking collective. A window that ends at a cut shows only its call, so
    /// the call decides everywhere, even if its edge is of another kind, as across two groups.
    pub fn at_cut(op: Op) -> Self {
        if let Op::Collective(kind) = op { Self::of_collective(kind) } else { Self::Collective }
    }

    fn of_collective(kind: Collective) -> Self {
        match kind {
            Collective::Allreduce | Collective::Allgather | Collective::Alltoall => Self::AllToAll,
            Collective::Scan => Self::Scan,
            _ => Self::Collective,
        }
    }

    pub fn of(link: LinkKind) -> Self {
        match link {
            LinkKind::Message | LinkKind::Probe => Self::LateSender,
            LinkKind::Rendezvous | LinkKind::Synchronous | LinkKind::Buffers => Self::LateReceiver,
            LinkKind::Collective(group) => Self::of_collective(group.kind),
            LinkKind::File => Self::Collective,
            LinkKind::Pull | LinkKind::Progress | LinkKind::Relay(_) => Self::Progress,
        }
    }
}

/// Which changes of a scenario an entry's residual is subject to. A gap is compute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WorkKind {
    Compute,
    PointToPoint,
    Collective,
    /// Any other MPI call that may move data.
    OtherCall,
    /// Time off the processor.
    OffCpu,
    /// An MPI call that is no communication, such as `MPI_Init`, `MPI_Finalize` or `MPI_Pack`.
    LocalCall,
    /// A test or a probe. It is point-to-point, and what lies between two may be only a pause.
    Poll,
    /// The tracer's own time.
    Tracer,
    /// A call of MPI-IO, independent or collective, or a wait for one.
    File,
}

impl WorkKind {
    pub fn of(op: Op) -> Self {
        match op {
            Op::Compute => Self::Compute,
            Op::Flush | Op::OffCpu(ripplecast_trace::OffCpu::Tracer) => Self::Tracer,
            Op::OffCpu(_) => Self::OffCpu,
            _ if op.is_file_call() => Self::File,
            Op::Other => Self::LocalCall,
            Op::Unmodelled(_) | Op::Resume => Self::OtherCall,
            Op::Collective(_) | Op::Icollective(_) | Op::Named(_) => Self::Collective,
            Op::Test | Op::Probe => Self::Poll,
            _ => Self::PointToPoint,
        }
    }
}

/// A slot's value: when a call started, whose it was, and the region of that rank's latest compute
/// block, or else the call's own.
///
/// Of two values the later is the greater, and among equals that of the lower rank. A join passes
/// on its greatest input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    pub time: Nanos,
    /// [`RankId::NONE`] in the slot that is carried over a cut. That slot's origin is the last entry
    /// in the window before.
    pub rank: RankId,
    pub region: RegionId,
}

impl Arrival {
    #[inline]
    #[must_use]
    pub fn later(self, by: Nanos) -> Self {
        Self { time: self.time + by, ..self }
    }
}

impl Ord for Arrival {
    fn cmp(&self, other: &Self) -> Ordering {
        let key = |arrival: &Self| (arrival.time, Reverse((arrival.rank, arrival.region)));
        key(self).cmp(&key(other))
    }
}

impl PartialOrd for Arrival {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// A tile's place on the recorded clock.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recorded {
    /// For each track, the end of its previous entry.
    pub began: Vec<Nanos>,
    /// The carried slots and the posts.
    pub slots: Vec<Arrival>,
}

/// What the cost model needs to know about an edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    pub kind: LinkKind,
    /// For a collective: whether its members span nodes.
    pub off_node: bool,
    /// For a collective: one member's share.
    pub bytes: u64,
    /// On a crowded network: the time that it lost to other messages, as bytes between nodes.
    pub queued_bytes: u64,
    pub own: crate::OwnCost,
}

impl Link {
    /// One that has the fitted costs.
    #[inline]
    pub fn new(kind: LinkKind, off_node: bool, bytes: u64) -> Self {
        Self { kind, off_node, bytes, queued_bytes: 0, own: crate::OwnCost::default() }
    }

    pub fn is_collective(&self) -> bool {
        matches!(self.kind, LinkKind::Collective(_) | LinkKind::Relay(_) | LinkKind::File)
    }
}

/// One rank's part of a tile. Its entries and edges follow those of the track before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Track {
    /// The number, within the rank, of the event that the first entry is or belongs to.
    pub first_event: u64,
    /// How many of `Tile::spans` are this track's. An empty track has none.
    pub spans: u32,
    /// An index into `Tile::seen`.
    pub seen: u32,
}

/// Consecutive entries of one track in one phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Span {
    pub phase: Phase,
    /// At least 1.
    pub entries: u32,
}

/// A kind of event that a rank started in earlier windows, within the phase of its first span.
/// `--delay` needs it to know whether a block is the first of its step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seen {
    pub region: RegionId,
    pub compute: bool,
}

/// The values of the other shard's outlet to this one, in the same order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inlet {
    pub from: ShardId,
    pub values: u32,
}

/// The next `values` of `Tile::outlet_slot` go to another shard in this window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlet {
    pub to: ShardId,
    pub values: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tile {
    pub actions: Vec<Action>,
    pub links: Vec<Link>,
    pub seen: Vec<Vec<Seen>>,
    pub completions: Vec<Vec<Completion>>,
    pub tracks: Vec<Track>,
    pub spans: Vec<Span>,

    /// For each entry, an index into `actions`.
    pub action: Vec<u32>,
    pub gap: Durations,
    pub residual: Durations,

    /// For each edge, in entry order: its slot, an index into `links`, and its anchored cost.
    pub edge_slot: Vec<u32>,
    pub edge_link: Vec<u32>,
    pub edge_cost: Durations,

    pub carried: u32,
    pub posts: u32,
    /// Ascending by shard, each shard once.
    pub inlets: Vec<Inlet>,
    /// Ascending by shard, each shard once.
    pub outlets: Vec<Outlet>,
    pub outlet_slot: Vec<u32>,
    /// For each join, how many of `join_slot` are its inputs: at least 1.
    pub join_inputs: Vec<u32>,
    pub join_slot: Vec<u32>,
    pub carry: Vec<u32>,
}

impl Tile {
    pub fn entries(&self) -> usize {
        self.action.len()
    }

    #[inline]
    pub fn action_of(&self, entry: usize) -> &Action {
        &self.actions[self.action[entry] as usize]
    }

    pub fn completed_by(&self, action: &Action) -> &[Completion] {
        let own = action.completes.checked_sub(1).and_then(|at| self.completions.get(at as usize));
        own.map_or(&[], Vec::as_slice)
    }

    #[inline]
    pub fn link_of(&self, edge: usize) -> &Link {
        &self.links[self.edge_link[edge] as usize]
    }

    pub fn first_inlet_slot(&self) -> u32 {
        self.carried + self.posts
    }

    pub fn first_join_slot(&self) -> u32 {
        self.first_inlet_slot() + self.inlets.iter().map(|inlet| inlet.values).sum::<u32>()
    }

    pub fn slots(&self) -> u32 {
        self.first_join_slot() + self.join_inputs.len() as u32
    }

    /// Each track's spans and its range of entries.
    pub fn track_spans(&self) -> impl Iterator<Item = (&[Span], Range<usize>)> {
        let (mut spans, mut entry) = (self.spans.as_slice(), 0);
        self.tracks.iter().map(move |track| {
            let own;
            (own, spans) = spans.split_at(track.spans as usize);
            let first = entry;
            entry += own.iter().map(|span| span.entries as usize).sum::<usize>();
            (own, first..entry)
        })
    }
}

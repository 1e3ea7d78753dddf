//! What MPI's meaning makes one call wait for.
//!
//! The answer depends on the trace alone. A cause that lies in a later window started after the
//! call ended, so it is dropped just as it would be if it were in this one.

use std::ops::Range;

use ripplecast_tile::{Group, Link, LinkKind};
use ripplecast_trace::{Collective, Op, RankId};

use super::call::{Call, Kind};
use super::collectives::{Entry, Instance};
use super::reach::Awaited;
use super::ties::Firmness;
use super::track::{Half, Track};
use super::{Matched, Need};
use crate::fit::crowd_bytes;
use crate::habits::Moment;
use crate::read::{Role, SPARSE};
use crate::survey::synchronises;
pub(super) use crate::survey::{FAR_OVER_NS, is_far_over};

/// A time in a queue is kept to within one part in two to the power of this.
const QUEUE_BITS: u32 = 4;

/// A time that a call can depend on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// The start of a rank's half, or of its call, by index.
    Half(u32, usize),
    Call(u32, usize),
    /// The last entry into a collective, of the members that others wait for.
    Last(usize),
    /// The same of the first so many of them.
    Entered(usize, u32),
    /// The last entry of all members, where that is of one with no share.
    Everyone(usize),
    /// The last entry into a scan of the members before a rank.
    Prefix(usize, u32),
    /// The suspect that a rank carried into this window.
    Suspect(u32),
    /// A move that a rank carried into this window, by its index among those.
    Moved(u32, usize),
    /// The last of the first so many moments that members of a collective wait for by habit.
    Awaited(usize, Awaited, u32),
    /// The same of those that they [may wait for](Matched::holders).
    Holders(usize, Moment, u32),
}

/// Takes a call's edges.
pub(super) trait Edges {
    /// Gives the edge's cost in the model.
    fn add(&mut self, source: Source, entry: Entry, link: Link, firmness: Firmness) -> i64;

    /// The same for an edge that is not certain. The second source is the one call that sets the first's time.
    fn add_doubtful(&mut self, of: [Source; 2], entry: Entry, link: Link, it: Firmness) -> i64 {
        self.add(of[0], entry, link, it)
    }
}

/// One call, and what its edges so far explain of it.
#[derive(Clone)]
pub(super) struct Wait<'a> {
    pub window: &'a Matched<'a>,
    pub rank: u32,
    pub track: &'a Track,
    pub index: usize,
    pub call: &'a Call,
    pub kind: &'a Kind,
    pub closes: Range<usize>,
    /// Edges no firmer than this would close a cycle if they had no length.
    banned: Option<Firmness>,
    /// The earliest end that its start and edges allow.
    pub ready_ns: i64,
    /// The latest of its own start and those of its causes.
    pub latest_ns: i64,
    /// The cost of its dearest single message.
    pub hop_ns: i64,
    /// Causes that did not come before its end.
    pub dropped: u64,
    /// Whether its times decided what it waits for, in a collective or by its library's habits.
    pub refused: bool,
    /// How long it waited there for members that had no data for it.
    pub for_nothing_ns: i64,
    /// Whether it closes a half that has no partner in the trace.
    pub lacks_partner: bool,
    /// What each of its messages lost to the others.
    queued_bytes: u64,
}

impl Half {
    /// The link of a message's half, or of a peer of a sparse all-to-all.
    #[inline]
    pub fn link(&self, kind: LinkKind) -> Link {
        Link::new(kind, self.off_node, self.bytes)
    }

    /// Whether a call that closes it leaves it to the library, without waiting for it.
    #[inline]
    pub fn is_only_buffered(&self, op: Op) -> bool {
        self.role == Role::BufferedSend && op != Op::BufferDetach
    }
}

impl Matched<'_> {
    /// `op` is that of the call that closes the half.
    #[inline]
    pub(super) fn collective_link(&self, half: &Half, kind: Collective, op: Op) -> Link {
        if op.is_file_call() {
            return Link::new(LinkKind::File, false, 0);
        }
        let comm = &self.recipe.communicators[half.comm as usize];
        let kind = LinkKind::Collective(Group { kind, members: comm.members, nodes: comm.nodes });
        Link::new(kind, comm.nodes > 1, half.bytes)
    }

    /// Whether a rank's half crosses to or from a slow node.
    #[inline(always)]
    pub(super) fn meets_slow_node(&self, rank: u32, half: &Half) -> bool {
        let node = |rank: u32| self.recipe.plan.rank_node.get(rank as usize);
        let is_slow = |rank| node(rank).is_some_and(|&node| self.network.slow_node(node).is_some());
        !self.network.transfers.slow_nodes.is_empty()
            && half.off_node
            && (is_slow(rank) || is_slow(half.peer))
    }

    /// A link of a rank's message, with the costs of its nodes if either is slow.
    #[inline]
    pub(super) fn with_own_cost(&self, rank: u32, half: &Half, link: Link) -> Link {
        if !self.meets_slow_node(rank, half) {
            return link;
        }
        let nodes = [rank, half.peer].map(|rank| self.recipe.plan.rank_node[rank as usize]);
        Link { own: self.network.own_cost(nodes, &link), ..link }
    }

    /// How a call that closes a message's half depends on the other half, if it does. Also says
    /// whether it depends on its own half too, by a [`LinkKind::Pull`].
    #[inline]
    pub(super) fn message_link(&self, half: &Half, op: Op) -> Option<(Link, Firmness, bool)> {
        let (nodes, is_eager) = (1 + u32::from(half.off_node), self.is_eager(half));
        let pair = LinkKind::Collective(Group { kind: Collective::Alltoall, members: 2, nodes });
        let (kind, firmness, pulls) = match half.role {
            Role::Recv => (LinkKind::Message, Firmness::Certain, !is_eager),
            Role::Probe => (LinkKind::Probe, Firmness::Certain, false),
            Role::SyncSend if self.recipe.habits.has_races() => {
                (LinkKind::Synchronous, Firmness::Likely, true)
            }
            Role::SyncSend => (LinkKind::Synchronous, Firmness::Certain, true),
            Role::From => (pair, Firmness::Usual, false),
            _ if is_eager || half.is_only_buffered(op) => return None,
            Role::To => (pair, Firmness::Likely, false),
            _ => (LinkKind::Rendezvous, Firmness::Likely, true),
        };
        Some((half.link(kind), firmness, pulls))
    }
}

impl<'a> Wait<'a> {
    #[inline]
    pub fn new(
        window: &'a Matched<'a>,
        rank: u32,
        index: usize,
        first_close: usize,
        banned: Option<Firmness>,
    ) -> Self {
        let track = &window.tracks[rank as usize];
        let (call, kind) = (&track.calls[index], track.kind(index));
        let closes = first_close..first_close + kind.closes as usize;
        let (ready_ns, latest_ns) = (call.start_ns, call.start_ns);
        let (hop_ns, dropped, refused, lacks_partner, queued_bytes) = Default::default();
        Self {
            window,
            rank,
            track,
            index,
            call,
            kind,
            closes,
            banned,
            ready_ns,
            latest_ns,
            hop_ns,
            dropped,
            refused,
            for_nothing_ns: 0,
            lacks_partner,
            queued_bytes,
        }
    }

    pub fn excess_ns(&self) -> i64 {
        self.call.end_ns - self.ready_ns
    }

    pub fn is_far_over(&self) -> bool {
        is_far_over(self.excess_ns(), self.hop_ns)
    }

    /// Whether the call can have waited for `source`, which holds `start_ns`.
    #[inline]
    pub fn admits(&self, source: Source, start_ns: i64, firmness: Firmness) -> bool {
        firmness == Firmness::Certain
            || start_ns < self.call.end_ns
            || start_ns == self.call.end_ns
                && Some(firmness) > self.banned
                && !self.is_beyond_a_collective(source)
    }

    #[inline]
    pub fn add_edges(&mut self, edges: &mut impl Edges) {
        if self.window.network.off_node.crowding_fs > 0 {
            let (mut alone, mut prices) = (self.clone(), self.window);
            alone.close_all(&mut prices);
            self.queued_bytes = alone.excess_as_queued_bytes();
        }
        self.close_all(edges);
    }

    /// As much of the call's excess as is usual on a crowded network. All its edges share that, so
    /// that it keeps their slack. Few values are used, so that calls share their links.
    pub fn excess_as_queued_bytes(&self) -> u64 {
        let path = &self.window.network.off_node;
        if path.crowding_fs == 0 || !self.is_far_over() {
            return 0;
        }
        let is_message = |half: &&Half| half.role == Role::Recv || half.role.sends();
        let leaves = |half: &&Half| half.off_node;
        let sizes = self.closed().filter(is_message).filter(leaves).map(|half| half.bytes);
        let usual_fs = i128::from(crowd_bytes(sizes, path)) * i128::from(path.crowding_fs);
        let excess_fs = i128::from(self.excess_ns()) * 1_000_000;
        let bytes = (usual_fs.min(excess_fs) / i128::from(path.per_byte_fs.max(1))) as u64;
        let dropped_bits = bytes.checked_ilog2().unwrap_or(0).saturating_sub(QUEUE_BITS);
        bytes >> dropped_bits << dropped_bits
    }

    #[inline]
    fn close_all(&mut self, edges: &mut impl Edges) {
        let track = self.track;
        for close in self.closes.clone() {
            match track.closed_half(close).map(|index| (index, track.halves[index].role)) {
                None => {}
                Some((_, Role::Void)) => self.lacks_partner = true,
                Some((index, Role::Collective(kind))) => {
                    let link =
                        self.window.collective_link(&track.halves[index], kind, self.kind.op);
                    self.close_collective(edges, index, kind, link);
                    self.reach_out(edges, index, link);
                }
                Some((index, _)) => self.close_message(edges, index),
            }
        }
    }

    /// Adds an edge, and gives its cost in the model.
    #[inline(always)]
    pub fn edge(
        &mut self,
        edges: &mut impl Edges,
        source: Source,
        entry: Entry,
        link: Link,
        firmness: Firmness,
    ) -> i64 {
        self.doubtful_edge(edges, (source, None), entry, link, firmness)
    }

    /// The same. If the edge is in `doubt`, that has the one call which sets the source's time.
    #[inline(always)]
    pub fn doubtful_edge(
        &mut self,
        edges: &mut impl Edges,
        (source, doubt): (Source, Option<Source>),
        entry: Entry,
        link: Link,
        firmness: Firmness,
    ) -> i64 {
        let model_ns = match doubt {
            Some(latest) => edges.add_doubtful([source, latest], entry, link, firmness),
            None => edges.add(source, entry, link, firmness),
        };
        self.ready_ns = self.ready_ns.max(self.call.end_ns.min(entry.start_ns + model_ns));
        self.latest_ns = self.latest_ns.max(entry.start_ns);
        model_ns
    }

    fn close_message(&mut self, edges: &mut impl Edges, index: usize) {
        let half = &self.track.halves[index];
        let Some((link, firmness, pulls)) = self.window.message_link(half, self.kind.op) else {
            return;
        };
        let link = Link { queued_bytes: self.queued_bytes, ..link };
        let link = self.window.with_own_cost(self.rank, half, link);
        let admitted =
            |&(source, entry): &(_, Entry)| self.admits(source, entry.start_ns, firmness);
        let Some((source, entry)) = half.cause().filter(admitted) else { return self.dropped += 1 };
        let doubt = self.window.doubts_handshake(half).then_some(source);
        let cost_ns = self.doubtful_edge(edges, (source, doubt), entry, link, firmness);
        let queued_ns = match link.queued_bytes {
            0 => 0,
            bytes => self.window.network.off_node.transfer_ns(bytes),
        };
        self.hop_ns = self.hop_ns.max(cost_ns - queued_ns);
        if pulls {
            let (own, link) =
                (Source::Half(self.rank, index), Link { kind: LinkKind::Pull, ..link });
            let link = self.window.with_own_cost(self.rank, half, link);
            self.edge(edges, own, half.entry(), link, Firmness::Certain);
        }
        if self.window.awaits_move(half) {
            self.refused = true;
            let moved = half.partner().and_then(|other| self.window.move_of(half.peer, other));
            let is_in_time = |(_, entry): &(_, Entry)| entry.start_ns < self.call.end_ns;
            if let Some((source, entry)) =
                moved.filter(is_in_time).filter(|_| half.peer != self.rank)
            {
                let doubt = doubt.is_some() || !self.window.surely_awaits_move(half);
                let source = (source, doubt.then_some(source));
                let link =
                    self.window.with_own_cost(self.rank, half, half.link(LinkKind::Progress));
                self.doubtful_edge(edges, source, entry, link, Firmness::Likely);
            }
        }
    }

    /// The last entry of the members that bring the call data. It may leave before those that bring
    /// none have come, which a window cannot tell from others, so only earlier entries count.
    fn shares(&mut self, number: usize) -> Option<(Source, Entry)> {
        let Matched { tracks, collectives, .. } = *self.window;
        let (instance, end_ns) = (&collectives.all[number], self.call.end_ns);
        if instance.is_whole() {
            let (all, last) = (Source::Last(number), instance.last_giver?);
            if last.start_ns < end_ns || self.admits(all, instance.last.start_ns, Firmness::Usual) {
                return Some((all, last));
            }
        }
        self.refused = true;
        let givers = collectives.givers(instance, end_ns, tracks);
        Some((Source::Entered(number, givers.len() as u32), givers.last()?.half(tracks).entry()))
    }

    /// When the call could have left with its data, if it stayed on until the last member came.
    fn waited_beyond(&self, instance: &Instance, half: &Half, link: Link) -> Option<i64> {
        let giver = instance.last_giver.filter(|_| !half.gets_nothing());
        let data_ns = giver.map(|it| it.start_ns + self.window.network.anchored_ns(&link));
        let needed_ns = data_ns.map_or(self.call.start_ns, |ns| ns.max(self.call.start_ns));
        let last_ns = instance.last.start_ns;
        (is_far_over(last_ns - needed_ns, 0) && last_ns < self.call.end_ns).then_some(needed_ns)
    }

    fn close_collective(
        &mut self,
        edges: &mut impl Edges,
        index: usize,
        kind: Collective,
        link: Link,
    ) {
        let Matched { tracks, collectives, .. } = *self.window;
        let half = &self.track.halves[index];
        let Some(number) = half.partner() else {
            self.edge(edges, Source::Half(self.rank, index), half.entry(), link, Firmness::Certain);
            return;
        };
        let (instance, is_root) = (&collectives.all[number], half.peer == self.rank);
        if self.add_few_causes(edges, (instance, half), link) {
            return;
        }
        if let Some(source) = instance.needless_cause(number, half)
            && let Some(needed_ns) = self.waited_beyond(instance, half, link)
        {
            (self.refused, self.for_nothing_ns) = (true, instance.last.start_ns - needed_ns);
            self.edge(edges, source, instance.last, link, Firmness::Usual);
            return;
        }
        let is_held_anyway = kind == Collective::Allreduce
            && instance.has_share
            && self.window.recipe.habits.holds_empty_in_allreduce();
        let cause = match kind {
            _ if half.gets_nothing() && !is_held_anyway => return,
            Collective::Scan => match collectives.prefix(instance, self.rank, tracks) {
                Some(entry) => Some((Source::Prefix(number, self.rank), entry)),
                None => return,
            },
            Collective::Bcast | Collective::Scatter if is_root => return,
            // Across two groups, the root's companions name no root and take no part.
            Collective::Scatter if half.peer == RankId::NONE.0 => return,
            Collective::Bcast | Collective::Scatter => instance.root.map(|root| {
                (Source::Half(root.rank, root.half as usize), root.half(tracks).entry())
            }),
            _ if half.peer == SPARSE => return,
            _ if half.role.collects_shares() && (synchronises(kind) || is_root) => {
                match self.shares(number) {
                    None => return,
                    cause => cause,
                }
            }
            _ if synchronises(kind) || is_root => {
                instance.is_whole().then_some((Source::Last(number), instance.last))
            }
            _ => return,
        };
        let firmness = match self.window.need(self.rank, half) {
            Need::Nothing => Firmness::Usual,
            _ => Firmness::Certain,
        };
        match cause.filter(|&(source, entry)| self.admits(source, entry.start_ns, firmness)) {
            Some((source, entry)) => {
                let habits = &self.window.recipe.habits;
                let is_guessed = habits.guesses_peers(kind, half.bytes)
                    || habits.may_be_local(kind, self.kind.op);
                let givers = || collectives.givers(instance, entry.start_ns + 1, tracks);
                let last = is_guessed.then(givers).and_then(<[_]>::last);
                let doubt = last.map(|last| Source::Half(last.rank, last.half as usize));
                let cost_ns = self.doubtful_edge(edges, (source, doubt), entry, link, firmness);
                // A scan may take all its rounds however long ago the lower ranks came.
                self.hop_ns = self.hop_ns.max(cost_ns * i64::from(kind == Collective::Scan));
            }
            None => {
                self.refused = true;
                self.dropped += u64::from(kind != Collective::Sync);
            }
        }
    }
}

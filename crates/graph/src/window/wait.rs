//! What MPI's meaning makes one call wait for.
//!
//! The answer depends on the trace alone. A cause that lies in a later window started after the
//! call ended, so it is dropped just as it would be if it were in this one.

use std::ops::Range;

use ripplecast_tile::{Group, Link, LinkKind};
use ripplecast_trace::{Collective, Op, RankId};

use super::collectives::Entry;
use super::ties::Firmness;
use super::track::{Call, Half, Track};
use super::{Matched, Need};
use crate::fit::crowd_bytes;
use crate::read::{Role, SPARSE};
use crate::survey::synchronises;

/// A call is over its modelled cost if it is longer by this much plus the cost of one message.
pub(super) const FAR_OVER_NS: i64 = 4000;
/// A time in a queue is kept to within one part in two to the power of this.
const QUEUE_BITS: u32 = 4;

/// A time that a call can depend on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// The start of a rank's half, or of its call, by index.
    Half(u32, usize),
    Call(u32, usize),
    /// The last entry into a collective.
    Last(usize),
    /// The last entry into a scan of the members before a rank.
    Prefix(usize, u32),
    /// The suspect that a rank carried into this window.
    Suspect(u32),
}

/// Takes a call's edges.
pub(super) trait Edges {
    /// Gives the edge's cost in the model.
    fn add(&mut self, source: Source, entry: Entry, link: Link, firmness: Firmness) -> i64;
}

/// One call, and what its edges so far explain of it.
#[derive(Clone)]
pub(super) struct Wait<'a> {
    pub window: &'a Matched<'a>,
    pub rank: u32,
    pub track: &'a Track,
    pub index: usize,
    pub call: &'a Call,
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
    /// Whether it left a collective without waiting for its cause.
    pub refused: bool,
    /// Whether it closes a half that has no partner in the trace.
    pub lacks_partner: bool,
    /// What each of its messages lost to the others.
    queued_bytes: u64,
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
        let call = &track.calls[index];
        let closes = first_close..first_close + call.closes as usize;
        let (ready_ns, latest_ns) = (call.start_ns, call.start_ns);
        let (hop_ns, dropped, refused, lacks_partner, queued_bytes) = Default::default();
        Self {
            window,
            rank,
            track,
            index,
            call,
            closes,
            banned,
            ready_ns,
            latest_ns,
            hop_ns,
            dropped,
            refused,
            lacks_partner,
            queued_bytes,
        }
    }

    pub fn excess_ns(&self) -> i64 {
        self.call.end_ns - self.ready_ns
    }

    pub fn is_far_over(&self) -> bool {
        self.excess_ns() > FAR_OVER_NS + self.hop_ns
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

    /// The link of a message's half, or of a peer of a sparse all-to-all.
    #[inline]
    pub fn link(&self, kind: LinkKind, half: &Half) -> Link {
        Link {
            kind,
            off_node: self.window.is_off_node(self.rank, half.peer),
            bytes: half.bytes,
            queued_bytes: 0,
        }
    }

    #[inline]
    pub fn is_eager(&self, half: &Half) -> bool {
        self.window.is_eager(self.rank, half)
    }

    /// Whether the call leaves `half` to the library, without waiting for it.
    #[inline]
    pub fn only_buffers(&self, half: &Half) -> bool {
        half.role == Role::BufferedSend && self.call.op != Op::BufferDetach
    }

    #[inline]
    pub fn add_edges(&mut self, edges: &mut impl Edges) {
        if self.window.recipe.plan.network.off_node.crowding_fs > 0 {
            self.queued_bytes = self.queued_bytes();
        }
        self.close_all(edges);
    }

    /// As much of the call's excess as is usual on a crowded network. All its edges share that, so
    /// that it keeps their slack. Few values are used, so that calls share their links.
    #[cold]
    fn queued_bytes(&self) -> u64 {
        let path = &self.window.recipe.plan.network.off_node;
        let is_message = |half: &&Half| half.role == Role::Recv || half.role.sends();
        let leaves = |half: &&Half| self.window.is_off_node(self.rank, half.peer);
        let sizes = self.closed().filter(is_message).filter(leaves).map(|half| half.bytes);
        let usual_fs = i128::from(crowd_bytes(sizes, path)) * i128::from(path.crowding_fs);
        let (mut alone, mut prices) = (self.clone(), self.window);
        alone.close_all(&mut prices);
        let excess_fs = i128::from(alone.excess_ns()) * 1_000_000;
        let bytes = (usual_fs.min(excess_fs) / i128::from(path.per_byte_fs.max(1))) as u64;
        let dropped_bits = bytes.checked_ilog2().unwrap_or(0).saturating_sub(QUEUE_BITS);
        if alone.is_far_over() { bytes >> dropped_bits << dropped_bits } else { 0 }
    }

    #[inline]
    fn close_all(&mut self, edges: &mut impl Edges) {
        let track = self.track;
        for close in self.closes.clone() {
            match track.closed_half(close).map(|index| (index, track.halves[index].role)) {
                None => {}
                Some((_, Role::Void)) => self.lacks_partner = true,
                Some((index, Role::Collective(kind))) => self.close_collective(edges, index, kind),
                Some((index, _)) => self.close_message(edges, index),
            }
        }
    }

    /// Adds an edge, and gives its cost in the model.
    #[inline]
    pub fn edge(
        &mut self,
        edges: &mut impl Edges,
        source: Source,
        entry: Entry,
        link: Link,
        firmness: Firmness,
    ) -> i64 {
        let model_ns = edges.add(source, entry, link, firmness);
        self.ready_ns = self.ready_ns.max(self.call.end_ns.min(entry.start_ns + model_ns));
        self.latest_ns = self.latest_ns.max(entry.start_ns);
        model_ns
    }

    #[inline]
    fn close_message(&mut self, edges: &mut impl Edges, index: usize) {
        let half = &self.track.halves[index];
        let pair = || {
            let nodes = 1 + u32::from(self.window.is_off_node(self.rank, half.peer));
            LinkKind::Collective(Group { kind: Collective::Alltoall, members: 2, nodes })
        };
        let (kind, firmness) = match half.role {
            Role::Recv => (LinkKind::Message, Firmness::Certain),
            Role::Probe => (LinkKind::Probe, Firmness::Certain),
            Role::SyncSend => (LinkKind::Synchronous, Firmness::Certain),
            Role::From => (pair(), Firmness::Usual),
            _ if self.is_eager(half) || self.only_buffers(half) => return,
            Role::To => (pair(), Firmness::Likely),
            _ => (LinkKind::Rendezvous, Firmness::Likely),
        };
        let link = Link { queued_bytes: self.queued_bytes, ..self.link(kind, half) };
        let peer = &self.window.tracks[half.peer as usize];
        let cause = half.partner().map(|partner| (partner, peer.halves[partner].entry()));
        let Some((partner, entry)) = cause.filter(|&(partner, entry)| {
            self.admits(Source::Half(half.peer, partner), entry.start_ns, firmness)
        }) else {
            return self.dropped += 1;
        };
        let cost_ns = self.edge(edges, Source::Half(half.peer, partner), entry, link, firmness);
        let queued_ns = match link.queued_bytes {
            0 => 0,
            bytes => self.window.recipe.plan.network.off_node.transfer_ns(bytes),
        };
        self.hop_ns = self.hop_ns.max(cost_ns - queued_ns);
        let is_message = !matches!(half.role, Role::Probe | Role::From | Role::To);
        if is_message && (half.role == Role::SyncSend || !self.is_eager(half)) {
            let (own, link) =
                (Source::Half(self.rank, index), Link { kind: LinkKind::Pull, ..link });
            self.edge(edges, own, half.entry(), link, Firmness::Certain);
        }
    }

    fn close_collective(&mut self, edges: &mut impl Edges, index: usize, kind: Collective) {
        let Matched { recipe, tracks, collectives } = *self.window;
        let half = &self.track.halves[index];
        let comm = &recipe.communicators[half.comm as usize];
        let group = Group { kind, members: comm.members, nodes: comm.nodes };
        let link = Link {
            kind: LinkKind::Collective(group),
            off_node: comm.nodes > 1,
            bytes: half.bytes,
            queued_bytes: 0,
        };
        let Some(number) = half.partner() else {
            self.edge(edges, Source::Half(self.rank, index), half.entry(), link, Firmness::Certain);
            return;
        };
        let (instance, is_root) = (&collectives.all[number], half.peer == self.rank);
        let cause = match kind {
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
            Some((source, entry)) => _ = self.edge(edges, source, entry, link, firmness),
            None => {
                self.refused = true;
                self.dropped += u64::from(kind != Collective::Sync);
            }
        }
    }
}

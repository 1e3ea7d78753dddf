//! Gives each call its edges and its residual, so that replaying them gives back its recorded end.
//!
//! An edge costs what the model says, capped at what the trace allows. The residual is the rest.

use ripplecast_tile::{Action, Durations, Group, Link, LinkKind, Seen, Shard, Span, Tile};
use ripplecast_trace::{Collective, Nanos};

use super::collectives::Entry;
use super::emit::{Layout, Slot};
use super::track::{Call, Half, Track};
use super::{Matched, Need};
use crate::health::Tally;
use crate::read::Role;
use crate::survey::synchronises;
use crate::table::Table;

/// A call is over its modelled cost if it is longer by this much plus the cost of one message.
pub(super) const FAR_OVER_NS: i64 = 4000;

/// A tile whose slots have no numbers yet.
#[derive(Default)]
pub(super) struct Draft {
    pub tile: Tile,
    /// None of these posts, since that is not known yet.
    pub actions: Table<Action>,
    pub links: Table<Link>,
    pub edge_slot: Vec<Slot>,
    pub tally: Tally,
    pub events: u64,
    link_cost_ns: Vec<i64>,
}

impl Draft {
    pub fn of(window: &Matched, layout: &Layout, shard: &Shard) -> Self {
        let tracks = shard.ranks.iter().map(|rank| (rank.0, &window.tracks[rank.index()]));
        let entries = tracks.clone().map(|(_, track)| track.calls.len()).sum();
        let (mut draft, mut seen) = (Self::default(), Table::<&[Seen]>::default());
        draft.tile.action.reserve_exact(entries);
        draft.tile.gap = Durations::with_capacity(entries);
        draft.tile.residual = Durations::with_capacity(entries);
        for (rank, track) in tracks {
            let spans = Anchor::add_track(window, layout, &mut draft, rank);
            let same_phase = spans > 0 && track.calls[0].phase == track.seen.0;
            let seen = seen.number(if same_phase { &track.seen.1 } else { &[] });
            draft.tile.tracks.push(ripplecast_tile::Track {
                first_event: track.first_event,
                spans,
                seen,
            });
        }
        // All shards' drafts are held at once.
        draft.edge_slot.shrink_to_fit();
        draft.tile.edge_link.shrink_to_fit();
        draft.tile.seen = seen.items.into_iter().map(<[Seen]>::to_vec).collect();
        draft
    }
}

/// Anchors the calls of one rank.
pub(super) struct Anchor<'a> {
    pub window: &'a Matched<'a>,
    pub layout: &'a Layout,
    pub draft: &'a mut Draft,
    pub rank: u32,
    pub track: &'a Track,
    /// The end of the current call, and the earliest that its start and edges so far allow.
    pub end_ns: i64,
    pub ready_ns: i64,
    /// The cost of its dearest single message.
    pub hop_ns: i64,
}

impl<'a> Anchor<'a> {
    fn add_track(window: &'a Matched, layout: &'a Layout, draft: &'a mut Draft, rank: u32) -> u32 {
        let track = &window.tracks[rank as usize];
        let first_span = draft.tile.spans.len();
        let mut anchor =
            Self { window, layout, draft, rank, track, end_ns: 0, ready_ns: 0, hop_ns: 0 };
        let (mut half, mut close, mut previous_end_ns) =
            (track.carried as usize, 0, track.previous_end_ns);
        let calls = if track.is_idle() { &[][..] } else { &track.calls };
        for (index, call) in calls.iter().enumerate() {
            let (resumes, ends) = (index == 0 && track.resumed, index < track.done as usize);
            let mut action = anchor.action(call, &track.halves[half..half + call.opens as usize]);
            let first_edge = anchor.draft.edge_slot.len();
            let residual_ns = if ends { anchor.close(call, close) } else { 0 };
            let draft = &mut *anchor.draft;
            action.edges = (draft.edge_slot.len() - first_edge) as u32;
            (action.resumes, action.events) = (resumes, if ends { call.events } else { 0 });
            draft.events += u64::from(action.events);
            let tile = &mut draft.tile;
            tile.action.push(draft.actions.number(action));
            tile.gap.push(Nanos(if resumes { 0 } else { call.start_ns - previous_end_ns }));
            tile.residual.push(Nanos(residual_ns));
            match tile.spans[first_span..].last_mut() {
                Some(span) if span.phase == call.phase => span.entries += 1,
                _ => tile.spans.push(Span { phase: call.phase, entries: 1 }),
            }
            (half, close) = (half + call.opens as usize, close + call.closes as usize);
            previous_end_ns = call.end_ns;
        }
        (anchor.draft.tile.spans.len() - first_span) as u32
    }

    #[inline]
    fn action(&self, call: &Call, halves: &[Half]) -> Action {
        let (mut sends, mut off_node_sends, mut off_node_bytes) = (0, 0, 0u64);
        for half in halves.iter().filter(|half| half.role.sends()) {
            sends += 1;
            if self.is_off_node(half.peer) {
                off_node_sends += 1;
                off_node_bytes = off_node_bytes.saturating_add(half.bytes);
            }
        }
        let (op, region, events, resumes, posts, edges) =
            (call.op, call.region, 0, false, false, 0);
        Action { op, region, events, resumes, posts, edges, sends, off_node_sends, off_node_bytes }
    }

    #[inline]
    pub fn is_off_node(&self, peer: u32) -> bool {
        let nodes = &self.window.recipe.plan.rank_node;
        nodes[peer as usize] != nodes[self.rank as usize]
    }

    #[inline]
    pub fn is_eager(&self, half: &Half) -> bool {
        half.bytes <= self.window.recipe.plan.network.path(self.is_off_node(half.peer)).eager_bytes
    }

    /// Adds the edges into a call, and gives its residual.
    #[inline]
    fn close(&mut self, call: &Call, first_close: usize) -> i64 {
        if !call.may_wait() {
            return call.end_ns - call.start_ns;
        }
        (self.end_ns, self.ready_ns, self.hop_ns) = (call.end_ns, call.start_ns, 0);
        let track = self.track;
        let closes = first_close..first_close + call.closes as usize;
        let closed = closes.filter_map(|close| track.closed_half(close));
        for index in closed.clone() {
            match track.halves[index].role {
                Role::Void => {}
                Role::Collective(kind) => self.close_collective(index, kind),
                _ => self.close_message(index),
            }
        }
        if self.is_far_over() {
            let posted_before =
                |time_ns| track.halves.partition_point(|half| half.start_ns < time_ns);
            let started = (posted_before(call.start_ns)..posted_before(call.start_ns + 1))
                .filter(|&index| call.closes == 0 && track.halves[index].role.sends());
            self.blame_partner(closed.chain(started));
            if self.is_far_over() && call.closes > 0 {
                self.draft.tally.unexplained += 1;
                self.draft.tally.unexplained_ns += (self.end_ns - self.ready_ns) as u128;
            }
        }
        self.end_ns - self.ready_ns
    }

    fn is_far_over(&self) -> bool {
        self.end_ns - self.ready_ns > FAR_OVER_NS + self.hop_ns
    }

    #[inline]
    fn close_message(&mut self, index: usize) {
        let half = &self.track.halves[index];
        let kind = match half.role {
            Role::Recv => LinkKind::Message,
            Role::Probe => LinkKind::Probe,
            Role::SyncSend => LinkKind::Synchronous,
            _ if self.is_eager(half) => return,
            _ => LinkKind::Rendezvous,
        };
        let link = Link { kind, off_node: self.is_off_node(half.peer), bytes: half.bytes };
        let peer = &self.window.tracks[half.peer as usize];
        let cause = half.partner().filter(|&partner| {
            let Half { start_ns, tight, .. } = peer.halves[partner];
            kind != LinkKind::Rendezvous || Entry { start_ns, tight }.precedes(self.end_ns)
        });
        let Some(partner) = cause else { return self.draft.tally.dropped += 1 };
        let slot = self.layout.half(half.peer, peer, partner);
        let cost_ns = self.edge(slot, peer.halves[partner].start_ns, link);
        self.hop_ns = self.hop_ns.max(cost_ns);
        if kind != LinkKind::Probe && (half.role == Role::SyncSend || !self.is_eager(half)) {
            let slot = self.layout.half(self.rank, self.track, index);
            self.edge(slot, half.start_ns, Link { kind: LinkKind::Pull, ..link });
        }
    }

    fn close_collective(&mut self, index: usize, kind: Collective) {
        let half = &self.track.halves[index];
        let comm = &self.window.recipe.communicators[half.comm as usize];
        let group = Group { kind, members: comm.members, nodes: comm.nodes };
        let link =
            Link { kind: LinkKind::Collective(group), off_node: comm.nodes > 1, bytes: half.bytes };
        let Some(number) = half.partner() else {
            self.edge(self.layout.half(self.rank, self.track, index), half.start_ns, link);
            return;
        };
        let instance = &self.window.collectives.all[number];
        let is_root = half.peer == self.rank;
        let cause = match kind {
            Collective::Scan => match self.layout.prefix(number, self.rank) {
                None => return,
                prefix => prefix,
            },
            Collective::Bcast | Collective::Scatter if is_root => return,
            Collective::Bcast | Collective::Scatter => instance.root.map(|root| {
                let track = &self.window.tracks[root.rank as usize];
                let Half { start_ns, tight, .. } = track.halves[root.half as usize];
                (Entry { start_ns, tight }, self.layout.half(root.rank, track, root.half as usize))
            }),
            _ if synchronises(kind) || is_root => {
                self.layout.join(number).map(|slot| (instance.last, slot))
            }
            _ => return,
        };
        let proven = !matches!(self.window.need(self.rank, half), Need::Nothing);
        match cause.filter(|(entry, _)| proven || entry.precedes(self.end_ns)) {
            Some((entry, slot)) => _ = self.edge(slot, entry.start_ns, link),
            None => self.draft.tally.dropped += 1,
        }
    }

    /// Adds an edge from `slot`, which holds `start_ns`, and gives its cost in the model.
    #[inline]
    pub fn edge(&mut self, slot: Slot, start_ns: i64, link: Link) -> i64 {
        let draft = &mut *self.draft;
        let number = draft.links.number(link);
        if number as usize == draft.link_cost_ns.len() {
            draft.link_cost_ns.push(self.window.recipe.plan.network.cost_ns(&link));
        }
        let model_ns = draft.link_cost_ns[number as usize];
        let cost_ns = model_ns.min(self.end_ns - start_ns);
        draft.edge_slot.push(slot);
        draft.tile.edge_link.push(number);
        draft.tile.edge_cost.push(Nanos(cost_ns));
        self.ready_ns = self.ready_ns.max(start_ns + cost_ns);
        model_ns
    }
}

//! Gives each call its edges and its residual, so that replaying them gives back its recorded end.
//!
//! An edge costs what the model says, capped at what the trace allows. The residual is the rest.

use ripplecast_tile::{Action, Durations, Link, Seen, Shard, Span, Tile};
use ripplecast_trace::{Nanos, Op};

use super::Matched;
use super::collectives::Entry;
use super::emit::{Layout, Slot};
use super::ties::{Bans, Firmness, Tie};
use super::track::{Call, Half, Track};
use super::wait::{Edges, Source, Wait};
use crate::health::Tally;
use crate::table::Table;

/// A tile whose slots have no numbers yet.
#[derive(Default)]
pub(super) struct Draft {
    pub tile: Tile,
    /// None of these posts, since that is not known yet.
    pub actions: Table<Action>,
    pub links: Table<Link>,
    pub edge_slot: Vec<Slot>,
    pub ties: Vec<Tie>,
    pub tally: Tally,
    pub events: u64,
    link_cost_ns: Vec<i64>,
}

/// Makes a shard's draft, rank by rank.
pub(super) struct Drafter<'a> {
    window: &'a Matched<'a>,
    layout: &'a Layout,
    bans: &'a Bans,
    draft: Draft,
    seen: Table<&'a [Seen]>,
}

impl<'a> Drafter<'a> {
    pub fn new(window: &'a Matched, layout: &'a Layout, bans: &'a Bans, shard: &Shard) -> Self {
        let tracks = shard.ranks.iter().map(|rank| &window.tracks[rank.index()]);
        let entries = tracks.clone().map(|track| track.calls.len()).sum();
        let edges = tracks.map(|track| track.closes.len()).sum::<usize>() * 9 / 16;
        let mut draft = Draft::default();
        draft.tile.action.reserve_exact(entries);
        draft.tile.gap = Durations::with_capacity(entries);
        draft.tile.residual = Durations::with_capacity(entries);
        draft.tile.edge_cost = Durations::with_capacity(edges);
        draft.tile.edge_link.reserve_exact(edges);
        draft.edge_slot.reserve_exact(edges);
        Self { window, layout, bans, draft, seen: Table::default() }
    }

    pub fn add(&mut self, rank: u32) {
        let track = &self.window.tracks[rank as usize];
        let spans = Anchor::add_track(self.window, self.layout, self.bans, &mut self.draft, rank);
        let same_phase = spans > 0 && track.calls[0].phase == track.seen.0;
        let seen = self.seen.number(if same_phase { &track.seen.1 } else { &[] });
        let first_event = track.first_event;
        self.draft.tile.tracks.push(ripplecast_tile::Track { first_event, spans, seen });
    }

    pub fn finish(self) -> Draft {
        let Self { mut draft, seen, .. } = self;
        draft.tile.seen = seen.items.into_iter().map(<[Seen]>::to_vec).collect();
        draft
    }
}

/// Anchors the calls of one rank.
struct Anchor<'a> {
    window: &'a Matched<'a>,
    layout: &'a Layout,
    bans: &'a Bans,
    draft: &'a mut Draft,
    rank: u32,
    track: &'a Track,
    /// The current call, and its end.
    index: usize,
    end_ns: i64,
    /// When the rank's latest call with a tie ended.
    tied_ns: Option<i64>,
}

impl<'a> Anchor<'a> {
    fn add_track(
        window: &'a Matched,
        layout: &'a Layout,
        bans: &'a Bans,
        draft: &'a mut Draft,
        rank: u32,
    ) -> u32 {
        let track = &window.tracks[rank as usize];
        let first_span = draft.tile.spans.len();
        let mut anchor =
            Self { window, layout, bans, draft, rank, track, index: 0, end_ns: 0, tied_ns: None };
        let mut handed_on_ns = 0;
        let (mut half, mut close, mut previous_end_ns) =
            (track.carried as usize, 0, track.previous_end_ns);
        let calls = if track.is_idle() { &[][..] } else { &track.calls };
        for (index, call) in calls.iter().enumerate() {
            let (resumes, ends) = (index == 0 && track.resumed, index < track.done as usize);
            let mut action = anchor.action(call, &track.halves[half..half + call.opens as usize]);
            if resumes {
                (action.sends, action.off_node_sends) = track.resumed_sends;
            }
            let first_edge = anchor.draft.edge_slot.len();
            let mut residual_ns = 0;
            if ends {
                if anchor.tied_ns == Some(call.end_ns) {
                    anchor.tie(index, layout.call(rank, index), Firmness::Certain);
                }
                (residual_ns, action.unlinked) = anchor.close(index, close);
                // Time off the CPU cost the rank only what is left once the call's causes had come.
                residual_ns += handed_on_ns;
                handed_on_ns = residual_ns.min(track.off_cpu_ns(index));
                residual_ns -= handed_on_ns;
            }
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
            if self.window.is_off_node(self.rank, half.peer) {
                off_node_sends += 1;
                off_node_bytes = off_node_bytes.saturating_add(half.bytes);
            }
        }
        let (op, region, events, resumes, posts, edges) =
            (call.op, call.region, 0, false, false, 0);
        let unlinked = false;
        Action {
            op,
            region,
            events,
            resumes,
            posts,
            unlinked,
            edges,
            sends,
            off_node_sends,
            off_node_bytes,
        }
    }

    /// Notes that the call at `index` ends at the instant which `cause` holds, and depends on it.
    #[cold]
    fn tie(&mut self, index: usize, cause: Slot, firmness: Firmness) {
        let (rank, end_ns) = (self.rank, self.track.calls[index].end_ns);
        if self.track.calls.get(index + 1).is_some_and(|next| next.start_ns == end_ns) {
            let next = self.layout.call(rank, index + 1);
            self.draft.ties.push(Tie { rank, index, next, cause, firmness });
            self.tied_ns = Some(end_ns);
        }
    }

    /// Adds the edges into a call, and gives its residual and whether it may lack an edge.
    #[inline]
    fn close(&mut self, index: usize, first_close: usize) -> (i64, bool) {
        let call = &self.track.calls[index];
        if !call.may_wait() {
            let length_ns = call.end_ns - call.start_ns;
            let is_blind = matches!(call.op, Op::Unmodelled(_)) || length_ns > call.usual_ns();
            return (length_ns, is_blind);
        }
        (self.index, self.end_ns) = (index, call.end_ns);
        let banned = self.bans.of(self.rank, index);
        let mut wait = Wait::new(self.window, self.rank, index, first_close, banned);
        wait.add_edges(self);
        let off_cpu_ns = self.track.off_cpu_ns(index);
        if let Some((suspect, source)) = wait.suspect()
            && suspect.explains_ns >= off_cpu_ns / 2
        {
            wait.edge(self, source, suspect.entry, suspect.link, Firmness::Guessed);
            self.draft.tally.held += 1;
        }
        let (tally, residual_ns) = (&mut self.draft.tally, wait.excess_ns());
        tally.dropped += wait.dropped;
        // Copying into a buffer, and writing a file, are no transfers between ranks.
        let transfers =
            !matches!(call.op, Op::Bsend | Op::Ibsend | Op::Named(_)) && call.closes > 0;
        if transfers && wait.is_far_over() && off_cpu_ns < residual_ns / 2 {
            tally.unexplained += 1;
            tally.unexplained_ns += residual_ns as u128;
        }
        (residual_ns, wait.lacks_partner || wait.dropped > 0 && wait.is_far_over())
    }
}

impl Edges for Anchor<'_> {
    #[inline]
    fn add(&mut self, source: Source, entry: Entry, link: Link, firmness: Firmness) -> i64 {
        let (draft, slot) = (&mut *self.draft, self.layout.slot(self.window, source));
        let number = draft.links.number(link);
        if number as usize == draft.link_cost_ns.len() {
            draft.link_cost_ns.push(self.window.recipe.plan.network.anchored_ns(&link));
        }
        let model_ns = draft.link_cost_ns[number as usize];
        draft.edge_slot.push(slot);
        draft.tile.edge_link.push(number);
        draft.tile.edge_cost.push(Nanos(model_ns.min(self.end_ns - entry.start_ns)));
        if entry.tight && entry.start_ns == self.end_ns {
            self.tie(self.index, slot, firmness);
        }
        model_ns
    }
}

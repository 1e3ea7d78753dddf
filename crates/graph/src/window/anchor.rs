//! Gives each call its edges and its residual, so that replaying them gives back its recorded end.
//!
//! An edge costs what the model says, capped at what the trace allows. The residual is the rest.

use ripplecast_tile::{
    Arrival, Durations, Link, LinkKind, Recorded, RegionId, Seen, Shard, Span, Tile,
};
use ripplecast_trace::{Collective, Nanos, Op, RankId};

use super::Matched;
use super::actions::{Actions, Linked};
use super::collectives::Entry;
use super::emit::{Layout, Slot};
use super::matched::Live;
use super::ties::{Bans, Firmness, Tie};
use super::track::{BLIND_WAIT_NS, Call, Half, NONE, Standing, Track};
use super::wait::{Edges, Source, Wait, is_far_over};
use crate::health::Tally;
use crate::read::{Role, SPARSE};
use crate::table::Table;

const PRICES: usize = 256;

/// A tile whose slots have no numbers yet.
#[derive(Default)]
pub(super) struct Draft {
    pub tile: Tile,
    pub actions: Actions,
    /// Without the posts. Any entry may turn out to be one, so its start and its origin are kept.
    pub recorded: Recorded,
    pub starts: Vec<(Nanos, RegionId)>,
    pub links: Table<Link>,
    pub edge_slot: Vec<Slot>,
    /// The slots that it carries out, unless the window ends at a cut.
    pub carry: Vec<Slot>,
    pub ties: Vec<Tie>,
    pub tally: Tally,
    pub events: u64,
    link_cost_ns: Vec<i64>,
}

#[derive(Clone, Copy)]
struct Edge {
    slot: Slot,
    link: u32,
    cost_ns: i64,
}

/// The links of the plain messages of one size, side and path, each with its cost in the model.
#[derive(Clone, Copy)]
struct Price {
    bytes: u64,
    way: u8,
    cause: (u32, i64),
    /// Its link is [`NONE`] if there is none.
    pull: (u32, i64),
}

/// Makes a shard's draft, rank by rank.
pub(super) struct Drafter<'a> {
    window: &'a Matched<'a>,
    layout: &'a Layout,
    bans: &'a Bans,
    draft: Draft,
    seen: Table<&'a [Seen]>,
    /// Those used last, by a hash.
    prices: Box<[Price; PRICES]>,
    /// For the current track's entries, and its edges.
    lengths_ns: Vec<i64>,
    linked: Vec<Linked>,
    edges: Vec<Edge>,
}

impl<'a> Drafter<'a> {
    pub fn new(window: &'a Matched, layout: &'a Layout, bans: &'a Bans, shard: &Shard) -> Self {
        let tracks = shard.ranks.iter().map(|rank| &window.tracks[rank.index()]);
        let entries = tracks.clone().map(|track| track.calls.len()).sum();
        let edges = tracks.map(|track| track.closes.len()).sum::<usize>() * 9 / 16;
        let mut draft = Draft::default();
        draft.tile.action.reserve_exact(entries);
        draft.starts.reserve_exact(entries);
        draft.tile.gap = Durations::with_capacity(entries);
        draft.tile.residual = Durations::with_capacity(entries);
        draft.tile.edge_cost = Durations::with_capacity(edges);
        draft.tile.edge_link.reserve_exact(edges);
        draft.edge_slot.reserve_exact(edges);
        let prices =
            Box::new([Price { bytes: 0, way: u8::MAX, cause: (0, 0), pull: (0, 0) }; PRICES]);
        let (seen, lengths_ns, linked, edges) = Default::default();
        Self { window, layout, bans, draft, seen, prices, lengths_ns, linked, edges }
    }

    pub fn add(&mut self, rank: u32, (halves, suspect): &Live) {
        let (track, draft) = (&self.window.tracks[rank as usize], &mut self.draft);
        draft.carry.extend(halves.iter().map(|&half| self.layout.half(rank, track, half as usize)));
        draft.carry.extend(suspect.map(|(_, source)| self.layout.slot(self.window, source)));
        record(rank, track, &mut draft.recorded);
        let first_span = draft.tile.spans.len();
        if !track.is_idle() && !track.calls.is_empty() {
            self.add_starts(track);
            self.add_ends(rank, track);
        }
        let (tile, first_event) = (&mut self.draft.tile, track.first_event);
        let spans = (tile.spans.len() - first_span) as u32;
        let same_phase = spans > 0 && track.calls[0].phase == track.seen.0;
        let seen = self.seen.number(if same_phase { &track.seen.1 } else { &[] });
        tile.tracks.push(ripplecast_tile::Track { first_event, spans, seen });
    }

    #[inline(never)]
    fn add_starts(&mut self, track: &Track) {
        let (calls, draft) = (track.calls.as_slice(), &mut self.draft);
        draft.starts.extend(calls.iter().map(|call| (Nanos(call.start_ns), call.origin)));
        let mut rest = calls;
        while let Some(&Call { phase, .. }) = rest.first() {
            let entries = rest.iter().take_while(|call| call.phase == phase).count();
            draft.tile.spans.push(Span { phase, entries: entries as u32 });
            rest = &rest[entries..];
        }
        self.lengths_ns.clear();
        self.lengths_ns.push(if track.resumed {
            0
        } else {
            calls[0].start_ns - track.previous_end_ns
        });
        self.lengths_ns.extend(
            calls[1..].iter().zip(calls).map(|(call, before)| call.start_ns - before.end_ns),
        );
        draft.tile.gap.extend_ns(&self.lengths_ns);
    }

    #[inline(never)]
    fn add_ends(&mut self, rank: u32, track: &'a Track) {
        let (mut residuals_ns, mut linked) =
            (std::mem::take(&mut self.lengths_ns), std::mem::take(&mut self.linked));
        linked.clear();
        linked.resize(track.calls.len(), Linked::default());
        residuals_ns[track.done as usize..].fill(0);
        self.edges.clear();
        let mut anchor = Anchor { drafter: self, rank, track, index: 0, end_ns: 0, tied_ns: None };
        let (calls, mut close) = (&track.calls[..track.done as usize], 0);
        for (index, ((call, residual_ns), linked)) in
            calls.iter().zip(&mut residuals_ns).zip(&mut linked).enumerate()
        {
            if anchor.tied_ns == Some(call.end_ns) {
                anchor.tie(index, anchor.drafter.layout.call(rank, index), Firmness::Certain);
            }
            *residual_ns = call.end_ns - call.start_ns;
            if call.closes > 0
                || *residual_ns > call.usual_ns()
                || matches!(call.op, Op::Unmodelled(_))
            {
                (*residual_ns, *linked) = anchor.close(index, call, close);
                close += call.closes as usize;
            }
        }
        // Time off the CPU cost the rank only what is left once the call's causes had come.
        for index in (1..calls.len()).take_while(|_| track.has_off_cpu) {
            let handed_on_ns = residuals_ns[index - 1].min(track.off_cpu_ns(index - 1));
            residuals_ns[index - 1] -= handed_on_ns;
            residuals_ns[index] += handed_on_ns;
        }

        let (draft, edges) = (&mut self.draft, &self.edges);
        draft.events += track.ended_events();
        draft.tile.residual.extend_ns(&residuals_ns);
        draft.actions.number_all(track, &linked, &mut draft.tile.action);
        draft.edge_slot.extend(edges.iter().map(|edge| edge.slot));
        draft.tile.edge_link.extend(edges.iter().map(|edge| edge.link));
        residuals_ns.clear();
        residuals_ns.extend(edges.iter().map(|edge| edge.cost_ns));
        draft.tile.edge_cost.extend_ns(&residuals_ns);
        (self.lengths_ns, self.linked) = (residuals_ns, linked);
    }

    /// A link's number, and its cost in the model.
    #[inline]
    fn link(&mut self, link: Link) -> (u32, i64) {
        let (number, costs_ns) = (self.draft.links.number(link), &mut self.draft.link_cost_ns);
        if number as usize == costs_ns.len() {
            costs_ns.push(self.window.network.anchored_ns(&link));
        }
        (number, costs_ns[number as usize])
    }

    /// For a receive, or a send over the eager limit.
    #[inline(always)]
    fn price(&mut self, half: &Half) -> Price {
        let way = u8::from(matches!(half.role, Role::Recv)) * 2 + u8::from(half.off_node);
        let at = (half.bytes.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as usize ^ usize::from(way);
        if self.prices[at].bytes != half.bytes || self.prices[at].way != way {
            self.prices[at] = self.new_price(half, way);
        }
        self.prices[at]
    }

    #[cold]
    fn new_price(&mut self, half: &Half, way: u8) -> Price {
        let (link, _, pulls) = self.window.message_link(half, Op::Wait).expect("it is waited for");
        let cause = self.link(link);
        let pull = if pulls { self.link(Link { kind: LinkKind::Pull, ..link }) } else { (NONE, 0) };
        Price { bytes: half.bytes, way, cause, pull }
    }

    pub fn finish(self) -> Draft {
        let Self { mut draft, seen, .. } = self;
        draft.tile.seen = seen.items.into_iter().map(<[Seen]>::to_vec).collect();
        draft
    }
}

/// Notes where a rank begins, and the slots that it carries in.
fn record(rank: u32, track: &Track, all: &mut Recorded) {
    let arrival = |ns, rank, region| Arrival { time: Nanos(ns), rank: RankId(rank), region };
    // A rank that was in a cut goes on from the last entry into it, which is all that is carried.
    if track.follows_cut {
        let last_ns = track.halves[0].start_ns;
        all.began.push(Nanos(last_ns));
        all.slots.clear();
        return all.slots.push(arrival(last_ns, RankId::NONE.0, RegionId(0)));
    }
    all.began.push(Nanos(track.previous_end_ns));
    let halves = &track.halves[..track.carried as usize];
    all.slots.extend(halves.iter().map(|half| arrival(half.start_ns, rank, half.origin)));
    all.slots.extend(track.suspect.map(|it| arrival(it.entry.start_ns, it.rank, it.origin)));
}

/// Anchors the calls of one rank.
struct Anchor<'a, 'b> {
    drafter: &'b mut Drafter<'a>,
    rank: u32,
    track: &'a Track,
    /// The current call, and its end.
    index: usize,
    end_ns: i64,
    /// When the rank's latest call with a tie ended.
    tied_ns: Option<i64>,
}

impl Anchor<'_, '_> {
    /// Notes that the call at `index` ends at the instant which `cause` holds, and depends on it.
    #[cold]
    fn tie(&mut self, index: usize, cause: Slot, firmness: Firmness) {
        let (rank, end_ns) = (self.rank, self.track.calls[index].end_ns);
        if self.track.calls.get(index + 1).is_some_and(|next| next.start_ns == end_ns) {
            let next = self.drafter.layout.call(rank, index + 1);
            self.drafter.draft.ties.push(Tie { rank, index, next, cause, firmness });
            self.tied_ns = Some(end_ns);
        }
    }

    /// Adds the edges into a call that is more than work, and gives its residual.
    #[inline(never)]
    fn close(&mut self, index: usize, call: &Call, first_close: usize) -> (i64, Linked) {
        let first_edge = self.drafter.edges.len();
        let (residual_ns, unlinked) = match self.close_plainly(call, first_close) {
            Some(residual_ns) => (residual_ns, false),
            None if !call.may_wait() => {
                let length_ns = call.end_ns - call.start_ns;
                let running_ns = length_ns - self.track.off_cpu_ns(index);
                if call.op == Op::Wait && running_ns > BLIND_WAIT_NS {
                    self.drafter.draft.tally.blind_waits.add(running_ns);
                }
                (length_ns, true)
            }
            None => {
                self.drafter.edges.truncate(first_edge);
                self.wait(index, call, first_close)
            }
        };
        (residual_ns, Linked { edges: (self.drafter.edges.len() - first_edge) as u32, unlinked })
    }

    /// Gives what [`Self::wait`] would, for the usual call: it closes only plain messages, whose
    /// causes all start before it ends, and is not far over its cost. Otherwise it gives up.
    #[inline(always)]
    fn close_plainly(&mut self, call: &Call, first_close: usize) -> Option<i64> {
        let (track, drafter) = (self.track, &mut *self.drafter);
        let (window, layout, end_ns) = (drafter.window, drafter.layout, call.end_ns);
        (call.closes > 0 && window.network.off_node.crowding_fs == 0).then_some(())?;
        let (mut ready_ns, mut hop_ns) = (call.start_ns, 0);
        for close in first_close..first_close + call.closes as usize {
            let Some(index) = track.closed_half(close) else { continue };
            let half = &track.halves[index];
            match half.role {
                Role::Send if window.is_eager(half) => continue,
                Role::Send | Role::Recv => {}
                _ => return None,
            }
            let (source, entry) = half.cause().filter(|(_, entry)| entry.start_ns < end_ns)?;
            let Price { cause, pull, .. } = drafter.price(half);
            let mut add = |slot, start_ns: i64, (link, model_ns): (u32, i64)| {
                let cost_ns = model_ns.min(end_ns - start_ns);
                drafter.edges.push(Edge { slot, link, cost_ns });
                ready_ns = ready_ns.max(start_ns + cost_ns);
            };
            add(layout.slot(window, source), entry.start_ns, cause);
            hop_ns = hop_ns.max(cause.1);
            if pull.0 != NONE {
                (half.start_ns < end_ns).then_some(())?;
                add(layout.half(self.rank, track, index), half.start_ns, pull);
            }
        }
        Some(end_ns - ready_ns).filter(|&excess_ns| !is_far_over(excess_ns, hop_ns))
    }

    /// Adds the edges into any call, and gives its residual and whether it may lack an edge.
    #[inline(never)]
    fn wait(&mut self, index: usize, call: &Call, first_close: usize) -> (i64, bool) {
        (self.index, self.end_ns) = (index, call.end_ns);
        let banned = self.drafter.bans.of(self.rank, index);
        let mut wait = Wait::new(self.drafter.window, self.rank, index, first_close, banned);
        wait.add_edges(self);
        if wait.for_nothing_ns > 0 {
            self.drafter.draft.tally.held_for_nothing.add(wait.for_nothing_ns);
        }
        let off_cpu_ns = self.track.off_cpu_ns(index);
        if let Some((suspect, source)) = wait.suspect()
            && suspect.explains_ns >= off_cpu_ns / 2
        {
            let is_empty = |half: &Half| {
                half.standing == Standing::Empty
                    && half.role != Role::Collective(Collective::Gather)
                    || half.role.is_of_collective() && half.peer == SPARSE
            };
            if wait.closed().any(is_empty) {
                self.drafter.draft.tally.held_for_nothing.add(suspect.explains_ns);
            }
            wait.edge(self, source, suspect.entry, suspect.link, Firmness::Guessed);
            self.drafter.draft.tally.held += 1;
        }
        let (tally, residual_ns) = (&mut self.drafter.draft.tally, wait.excess_ns());
        tally.dropped += wait.dropped;
        // Copying into a buffer, and writing a file, are no transfers between ranks.
        let transfers =
            !matches!(call.op, Op::Bsend | Op::Ibsend | Op::Named(_)) && call.closes > 0;
        if transfers && wait.is_far_over() && off_cpu_ns < residual_ns / 2 {
            tally.unexplained += 1;
            *tally.unexplained_ns.entry((call.region, call.op)).or_default() += residual_ns as u128;
        }
        (residual_ns, wait.lacks_partner || wait.dropped > 0 && wait.is_far_over())
    }
}

impl Edges for Anchor<'_, '_> {
    #[inline]
    fn add(&mut self, source: Source, entry: Entry, link: Link, firmness: Firmness) -> i64 {
        let drafter = &mut *self.drafter;
        let (slot, (link, model_ns)) =
            (drafter.layout.slot(drafter.window, source), drafter.link(link));
        drafter.edges.push(Edge {
            slot,
            link,
            cost_ns: model_ns.min(self.end_ns - entry.start_ns),
        });
        if entry.tight && entry.start_ns == self.end_ns {
            self.tie(self.index, slot, firmness);
        }
        model_ns
    }
}

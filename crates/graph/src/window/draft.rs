//! Drafts a shard's tile, rank by rank. Most calls are only work, and the others are [anchored](super::anchor).

use ripplecast_tile::{
    Action, Arrival, Durations, End, Link, Recorded, RegionId, Seen, Shard, Tile,
};
use ripplecast_trace::{Nanos, RankId};
use rustc_hash::FxHashMap;

use super::actions::{Actions, Completions, Linked, Sends, whole};
use super::anchor::Anchor;
use super::emit::{Layout, Slot};
use super::ends::Changes;
use super::matched::Live;
use super::prices::Prices;
use super::ties::{Bans, Tie};
use super::track::Track;
use super::{Carry, Matched};
use crate::Making;
use crate::health::Tally;
use crate::table::Table;

/// A tile whose slots have no numbers yet.
#[derive(Default)]
pub(super) struct Draft {
    /// It may list links that no edge has.
    pub tile: Tile,
    pub actions: Actions,
    /// Without the posts.
    pub recorded: Recorded,
    pub edge_slot: Vec<Slot>,
    /// The slots that it carries out, unless the window ends at a cut.
    pub carry: Vec<Slot>,
    /// The entries during which their ranks were off the CPU, ascending, and for how long.
    pub off_cpu_ns: Vec<(usize, i64)>,
    pub ties: Vec<Tie>,
    pub tally: Tally,
    pub events: u64,
    /// Whether times bore on what any call waits for, or might have.
    pub rests_on_times: bool,
    /// By [`End`].
    pub ends: [Changes; 2],
}

impl Draft {
    #[inline(always)]
    pub fn push_edge(&mut self, Edge { slot, link, cost_ns }: Edge) {
        self.edge_slot.push(slot);
        self.tile.edge_link.push(link);
        self.tile.edge_cost.push(Nanos(cost_ns));
    }

    #[inline(always)]
    pub fn edge(&self, index: usize) -> Edge {
        let (slot, link) = (self.edge_slot[index], self.tile.edge_link[index]);
        Edge { slot, link, cost_ns: self.tile.edge_cost.get_ns(index) }
    }

    pub fn reserve_edges(&mut self, count: usize) {
        self.edge_slot.reserve_exact(count);
        self.tile.edge_link.reserve_exact(count);
        self.tile.edge_cost = Durations::with_capacity(count);
    }

    /// Whether to note how an end differs. Unless its tiles are wanted, it is enough to know that it does.
    #[inline(always)]
    pub fn notes(&self, end: End, making: Making) -> bool {
        making != Making::Likeliest || !self.ends[end as usize].has_any()
    }

    /// Takes back all but so many edges.
    pub fn keep_edges(&mut self, count: usize) {
        self.edge_slot.truncate(count);
        self.tile.edge_link.truncate(count);
        self.tile.edge_cost.truncate(count);
        let dropped = &mut self.ends[End::Low as usize].dropped;
        while dropped.pop_if(|edge| *edge as usize >= count).is_some() {}
    }

    /// Moves time off the CPU to the entries that stand for it. It cost a rank only what is left
    /// of a call once its causes had come.
    pub fn hand_on_off_cpu(&mut self) {
        let residual = &mut self.tile.residual;
        for (entry, off_cpu_ns) in self.off_cpu_ns.drain(..) {
            let handed_on_ns = residual.get_ns(entry).min(off_cpu_ns);
            residual.set_ns(entry, residual.get_ns(entry) - handed_on_ns);
            residual.set_ns(entry + 1, residual.get_ns(entry + 1) + handed_on_ns);
        }
    }

    /// Lists only the links that its edges have, in their order.
    pub fn drop_unused_links(&mut self) {
        let Tile { links, edge_link, .. } = &mut self.tile;
        let (mut numbers, mut used) = (vec![u32::MAX; links.len()], Vec::<Link>::new());
        for link in edge_link {
            let number = &mut numbers[*link as usize];
            if *number == u32::MAX {
                *number = used.len() as u32;
                used.push(links[*link as usize]);
            }
            *link = *number;
        }
        *links = used;
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Edge {
    pub slot: Slot,
    pub link: u32,
    pub cost_ns: i64,
}

pub(super) struct Drafter<'a> {
    window: &'a Matched<'a>,
    layout: &'a Layout,
    bans: &'a Bans,
    draft: Draft,
    prices: Prices,
    seen: Table<&'a [Seen]>,
    completions: Completions,
    /// By the address of a group's kinds, [their actions](Actions::of_kinds).
    plain: FxHashMap<usize, Vec<u32>>,
    /// The current track's calls that open halves or are more than work.
    busy: Vec<u32>,
    /// The gaps and residuals of the current track's entries.
    lengths_ns: [Vec<i64>; 2],
}

impl<'a> Drafter<'a> {
    pub fn new(window: &'a Matched, layout: &'a Layout, bans: &'a Bans, shard: &Shard) -> Self {
        let tracks = shard.ranks.iter().map(|rank| &window.tracks[rank.index()]);
        let entries = tracks.clone().map(|track| track.calls.len()).sum();
        let mut draft = Draft::default();
        draft.tile.action.reserve_exact(entries);
        draft.tile.gap = Durations::with_capacity(entries);
        draft.tile.residual = Durations::with_capacity(entries);
        draft.reserve_edges(tracks.map(|track| track.closes.len()).sum::<usize>() * 9 / 16);
        let (prices, seen, completions, plain, busy, lengths_ns) = Default::default();
        Self { window, layout, bans, draft, prices, seen, completions, plain, busy, lengths_ns }
    }

    /// A shard's draft, in a window that is known to be causal.
    pub fn draft_again(
        window: &'a Matched,
        layout: &'a Layout,
        bans: &'a Bans,
        (shard, carry): (&Shard, &Carry),
    ) -> Draft {
        let mut drafter = Self::new(window, layout, bans, shard);
        for rank in &shard.ranks {
            drafter.add(rank.0, false);
            drafter.carry(rank.0, &carry.ranks[rank.index()]);
        }
        drafter.finish()
    }

    /// Adds a rank's entries. If it `checks` that the rank is causal and it is not, the draft is void.
    pub fn add(&mut self, rank: u32, checks: bool) -> bool {
        let track = &self.window.tracks[rank as usize];
        if self.window.recipe.habits.may_have_moves() {
            self.window.prefetch_partners(track);
        }
        record(rank, track, &mut self.draft.recorded);
        let spans = if track.is_idle() { &[] } else { track.spans.as_slice() };
        if checks && !track.is_in_order
            || !spans.is_empty() && self.add_calls(rank, track, checks).is_none()
        {
            return false;
        }
        let same_phase = spans.first().is_some_and(|span| span.phase == track.seen.0);
        let seen = self.seen.number(if same_phase { &track.seen.1 } else { &[] });
        let (tile, first_event) = (&mut self.draft.tile, track.first_event);
        tile.spans.extend_from_slice(spans);
        tile.tracks.push(ripplecast_tile::Track { first_event, spans: spans.len() as u32, seen });
        true
    }

    /// Notes what the rank that was added last carries out.
    pub fn carry(&mut self, rank: u32, Live { halves, suspect, moves }: &Live) {
        let (track, carry) = (&self.window.tracks[rank as usize], &mut self.draft.carry);
        carry.extend(halves.iter().map(|&half| self.layout.half(rank, track, half as usize)));
        carry.extend(suspect.map(|(_, source)| self.layout.slot(self.window, source)));
        carry.extend(moves.iter().map(|&(_, source)| self.layout.slot(self.window, source)));
    }

    #[inline(never)]
    fn add_calls(&mut self, rank: u32, track: &'a Track, checks: bool) -> Option<()> {
        let (kinds, calls, done) = (&*track.kinds, track.calls.as_slice(), track.done as usize);
        let Self {
            window, layout, bans, draft, prices, completions, plain, busy, lengths_ns, ..
        } = self;
        let ([gaps_ns, residuals_ns], mut all_actions) =
            (lengths_ns, std::mem::take(&mut draft.tile.action));
        let plain =
            plain.entry(kinds.as_ptr().addr()).or_insert_with(|| draft.actions.of_kinds(kinds));
        let first = all_actions.len();
        all_actions.resize(first + calls.len(), 0);
        busy.resize(calls.len(), 0);
        gaps_ns.resize(calls.len(), 0);
        residuals_ns.resize(calls.len(), 0);
        let own = &mut all_actions[first..];
        let count = as_work(track, plain, (gaps_ns, residuals_ns, own), busy);
        if window.recipe.plan.has_idle_polls {
            draft.ends[End::Low as usize].leave_out_idle(track, first);
        }

        prices.is_past_ends = !End::ALL.into_iter().any(|end| draft.notes(end, layout.making));
        let mut anchor =
            Anchor::new((window, layout, bans), (draft, prices), (rank, first), checks);
        let (mut halves, mut close) = (&track.halves[track.carried as usize..], 0);
        for index in
            busy[..count].iter().map(|&index| index as usize).take_while(|&index| index < done)
        {
            let (call, mut linked) = (&calls[index], Linked::default());
            let kind = &kinds[call.kind()];
            anchor.follow_ties(index + 1);
            if residuals_ns[index] > kind.usual_ns {
                (residuals_ns[index], linked) = anchor.close(index, (call, kind), close)?;
                close += kind.closes as usize;
            }
            let opened = halves.split_off(..kind.opens as usize).unwrap_or_default();
            if kind.completes() {
                let closes = close - kind.closes as usize..close;
                linked.completes = completions.of(track, closes, halves.len());
            }
            let sent = Sends::of(opened, &window.recipe.communicators);
            if linked.edges
                | linked.completes
                | sent.0
                | sent.3
                | sent.4
                | u32::from(linked.unlinked)
                != 0
            {
                own[index] =
                    anchor.draft.actions.of_whole((own[index] as usize, kind), linked, sent);
            }
        }
        anchor.follow_ties(done);
        if track.resumed {
            let (sends, off_node_sends) = track.resumed_sends;
            let action = Action {
                resumes: true,
                sends,
                off_node_sends,
                ..draft.actions.items[own[0] as usize]
            };
            own[0] = draft.actions.number(action, track.kind(0));
        }
        if let Some(call) = calls.get(done) {
            let kind = &kinds[call.kind()];
            let sent = Sends::of(halves, &window.recipe.communicators);
            let mut linked = Linked::default();
            if kind.completes() {
                linked.completes = completions.of(track, close..close + kind.closes as usize, 0);
            }
            let action = Action { events: 0, ..whole(kind, linked, sent) };
            all_actions[first + done] = draft.actions.number(action, kind);
            residuals_ns[done] = 0;
        }
        if track.has_off_cpu {
            let off_cpu = (0..done).map(|index| (first + index, track.off_cpu_ns(index)));
            draft.off_cpu_ns.extend(off_cpu.filter(|&(_, ns)| ns > 0));
        }
        draft.events += track.ended_events();
        draft.tile.action = all_actions;
        draft.tile.gap.extend_ns(gaps_ns);
        draft.tile.residual.extend_ns(residuals_ns);
        Some(())
    }

    pub fn finish(self) -> Draft {
        let Self { mut draft, seen, completions, prices, .. } = self;
        draft.tile.seen = seen.items.into_iter().map(<[Seen]>::to_vec).collect();
        draft.tile.completions = completions.lists;
        draft.tile.links = prices.into_links();
        draft.rests_on_times |= draft.ends.iter().any(Changes::has_any);
        draft
    }
}

/// Fills in each call's gap, residual and action as if it were only work. Lists those that may be
/// more, or that open halves, and gives their number.
#[inline(never)]
fn as_work(
    track: &Track,
    plain: &[u32],
    (gaps_ns, residuals_ns, actions): (&mut [i64], &mut [i64], &mut [u32]),
    busy: &mut [u32],
) -> usize {
    let (kinds, calls, mut count) = (&*track.kinds, track.calls.as_slice(), 0);
    let (plain, mut end_ns) = (
        &plain[..kinds.len()],
        if track.resumed { calls[0].start_ns } else { track.previous_end_ns },
    );
    let columns = gaps_ns.iter_mut().zip(residuals_ns).zip(actions);
    for (index, (call, ((gap_ns, residual_ns), action))) in calls.iter().zip(columns).enumerate() {
        let (kind, took_ns) = (&kinds[call.kind()], call.end_ns - call.start_ns);
        (*gap_ns, *residual_ns, *action) = (call.start_ns - end_ns, took_ns, plain[call.kind()]);
        (busy[count], end_ns) = (index as u32, call.end_ns);
        count += usize::from((took_ns > kind.usual_ns) | (kind.opens > 0));
    }
    count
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
    all.slots
        .extend(track.earlier_moves.iter().map(|it| arrival(it.entry.start_ns, rank, it.origin)));
}

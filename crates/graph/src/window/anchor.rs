//! Gives each call its edges and its residual, so that replaying them gives back its recorded end.
//!
//! An edge costs what the model says, capped at what the trace allows. The residual is the rest.

use ripplecast_tile::{
    Action, Arrival, Durations, End, Link, LinkKind, Recorded, RegionId, Seen, Shard, Tile,
};
use ripplecast_trace::{Collective, Nanos, Op, RankId};
use rustc_hash::FxHashMap;

use super::actions::{Actions, Linked, Sends, whole};
use super::call::{BLIND_WAIT_NS, Call, Kind};
use super::collectives::Entry;
use super::emit::{Layout, Slot};
use super::held::{Lag, Suspects};
use super::matched::Live;
use super::ties::{Bans, Firmness, Tie};
use super::track::{Half, NONE, Standing, Track};
use super::wait::{Edges, Source, Wait, is_far_over};
use super::{Carry, Matched};
use crate::habits::TELLING_NS;
use crate::health::Tally;
use crate::read::{Role, SPARSE};
use crate::survey::synchronises;
use crate::table::Table;

const PRICES: usize = 256;

/// A tile whose slots have no numbers yet.
#[derive(Default)]
pub(super) struct Draft {
    pub tile: Tile,
    pub actions: Actions,
    /// Without the posts.
    pub recorded: Recorded,
    pub links: Table<Link>,
    pub edge_slot: Vec<Slot>,
    /// The slots that it carries out, unless the window ends at a cut.
    pub carry: Vec<Slot>,
    pub ties: Vec<Tie>,
    pub tally: Tally,
    pub events: u64,
    /// Whether times bore on what any call waits for, or might have.
    pub rests_on_times: bool,
    /// By [`End`], whether that would give any call other edges.
    pub has_ends: [bool; 2],
    /// At the high end, the entries that are polling loops whose pauses count as work.
    pub worked: Vec<usize>,
    link_cost_ns: Vec<i64>,
}

impl Draft {
    fn differs_at(&mut self, end: End) {
        (self.has_ends[end as usize], self.rests_on_times) = (true, true);
    }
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
    /// By the address of a group's kinds, [their actions](Actions::of_kinds).
    plain: FxHashMap<usize, Vec<u32>>,
    /// The current track's calls that open halves or are more than work.
    busy: Vec<u32>,
    /// For the current track's entries, and its edges.
    lengths_ns: [Vec<i64>; 2],
    costs_ns: Vec<i64>,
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
        let prices =
            Box::new([Price { bytes: 0, way: u8::MAX, cause: (0, 0), pull: (0, 0) }; PRICES]);
        let (seen, plain, busy, lengths_ns, costs_ns) = Default::default();
        Self { window, layout, bans, draft, seen, prices, plain, busy, lengths_ns, costs_ns }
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
        if self.window.recipe.habits.may_have_moves() && self.window.end != Some(End::Low) {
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
        let [mut gaps_ns, mut residuals_ns] = std::mem::take(&mut self.lengths_ns);
        let (mut all_actions, mut busy) =
            (std::mem::take(&mut self.draft.tile.action), std::mem::take(&mut self.busy));
        let plain = self
            .plain
            .entry(kinds.as_ptr().addr())
            .or_insert_with(|| self.draft.actions.of_kinds(kinds));
        let first = all_actions.len();
        all_actions.resize(first + calls.len(), 0);
        busy.resize(calls.len(), 0);
        gaps_ns.resize(calls.len(), 0);
        residuals_ns.resize(calls.len(), 0);
        let own = &mut all_actions[first..];
        let count = as_work(track, plain, (&mut gaps_ns, &mut residuals_ns, own), &mut busy);
        self.costs_ns.clear();
        if self.window.recipe.plan.has_idle_polls {
            self.leave_out_idle(track, (&mut gaps_ns, &mut residuals_ns));
        }

        let (index, end_ns, ready_ns, doubted, tied) = Default::default();
        let suspects = Suspects::of(track);
        let mut anchor = Anchor {
            drafter: self,
            rank,
            track,
            checks,
            suspects,
            index,
            end_ns,
            ready_ns,
            doubted,
            tied,
        };
        let (mut halves, mut close) = (&track.halves[track.carried as usize..], 0);
        for index in
            busy[..count].iter().map(|&index| index as usize).take_while(|&index| index < done)
        {
            let (call, mut linked) = (&calls[index], Linked::default());
            let kind = &kinds[call.kind()];
            if anchor.tied.is_some() {
                anchor.follow_ties(index + 1);
            }
            if residuals_ns[index] > kind.usual_ns {
                (residuals_ns[index], linked) = anchor.close(index, (call, kind), close)?;
                close += kind.closes as usize;
                if anchor.drafter.window.takes_for_work(kind) {
                    anchor.drafter.draft.worked.push(first + index);
                }
            }
            let sent = Sends::of(halves.split_off(..kind.opens as usize).unwrap_or_default());
            if linked.edges | sent.0 | u32::from(linked.unlinked) != 0 {
                own[index] = anchor.drafter.draft.actions.of_whole(
                    (own[index] as usize, kind),
                    linked,
                    sent,
                );
            }
        }
        anchor.follow_ties(done);
        anchor.suspects.keep_in(track);
        let draft = &mut self.draft;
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
            let action = Action { events: 0, ..whole(kind, Linked::default(), Sends::of(halves)) };
            all_actions[first + done] = draft.actions.number(action, kind);
            residuals_ns[done] = 0;
        }
        // Time off the CPU cost the rank only what is left once the call's causes had come.
        for index in (1..done).take_while(|_| track.has_off_cpu) {
            let is_work = self.window.takes_for_work(track.kind(index - 1));
            let off_cpu_ns = if is_work { 0 } else { track.off_cpu_ns(index - 1) };
            let handed_on_ns = residuals_ns[index - 1].min(off_cpu_ns);
            residuals_ns[index - 1] -= handed_on_ns;
            residuals_ns[index] += handed_on_ns;
        }
        draft.events += track.ended_events();
        draft.tile.action = all_actions;
        draft.tile.gap.extend_ns(&gaps_ns);
        draft.tile.residual.extend_ns(&residuals_ns);
        draft.tile.edge_cost.extend_ns(&self.costs_ns);
        (self.lengths_ns, self.busy) = ([gaps_ns, residuals_ns], busy);
        Some(())
    }

    /// At the low end, work that may have been waiting takes no time. The test that ends it waits instead.
    fn leave_out_idle(&mut self, track: &Track, (gaps_ns, residuals_ns): (&mut [i64], &mut [i64])) {
        for (index, (_, kind)) in track.each_call().enumerate() {
            if kind.idle_ns.is_some() {
                self.draft.differs_at(End::Low);
            }
            if kind.idle_ns.is_some() && self.window.end == Some(End::Low) {
                gaps_ns[index] = 0;
                residuals_ns[index] *= i64::from(kind.closes > 0);
            }
        }
    }

    #[inline(always)]
    fn add_edge(&mut self, slot: Slot, link: u32, cost_ns: i64) {
        self.draft.edge_slot.push(slot);
        self.draft.tile.edge_link.push(link);
        self.costs_ns.push(cost_ns);
    }

    /// Takes back all but so many of the current track's edges.
    fn keep_edges(&mut self, count: usize) {
        let all = self.draft.edge_slot.len() - self.costs_ns.len() + count;
        self.draft.edge_slot.truncate(all);
        self.draft.tile.edge_link.truncate(all);
        self.costs_ns.truncate(count);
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

/// Anchors the calls of one rank.
struct Anchor<'a, 'b> {
    drafter: &'b mut Drafter<'a>,
    rank: u32,
    track: &'a Track,
    /// Whether to give up on a call that ends before its causes.
    checks: bool,
    suspects: Suspects<'a>,
    /// The current call, its end, and the earliest end that its start and its edges so far allow.
    index: usize,
    end_ns: i64,
    ready_ns: i64,
    /// At the low end, its edges that are not certain.
    doubted: Vec<(Source, Entry, Link, Firmness)>,
    /// The rank's latest call with a tie, until the one after it has been looked at.
    tied: Option<usize>,
}

impl Anchor<'_, '_> {
    /// Notes that the call at `index` ends at the instant which `cause` holds, and depends on it.
    #[cold]
    fn tie(&mut self, index: usize, cause: Slot, firmness: Firmness) {
        let (rank, end_ns) = (self.rank, self.track.calls[index].end_ns);
        if self.track.calls.get(index + 1).is_some_and(|next| next.start_ns == end_ns) {
            let next = self.drafter.layout.call(rank, index + 1);
            self.drafter.draft.ties.push(Tie { rank, index, next, cause, firmness });
            self.tied = Some(index);
        }
    }

    /// A call before `end` that ends in the instant of the tie before it is tied to its own start.
    #[inline(never)]
    fn follow_ties(&mut self, end: usize) {
        while let Some(before) = self.tied.take_if(|before| *before + 1 < end) {
            if self.track.calls[before + 1].end_ns == self.track.calls[before].end_ns {
                self.tie(
                    before + 1,
                    self.drafter.layout.call(self.rank, before + 1),
                    Firmness::Certain,
                );
            }
        }
    }

    /// Adds the edges into a call that is more than work, and gives its residual.
    #[inline(always)]
    fn close(
        &mut self,
        index: usize,
        call: (&Call, &Kind),
        first_close: usize,
    ) -> Option<(i64, Linked)> {
        let first_edge = self.drafter.costs_ns.len();
        let (residual_ns, unlinked) = match self.close_plainly(call, first_close) {
            Some(residual_ns) => (residual_ns, false),
            None => self.close_otherwise(index, first_close, first_edge)?,
        };
        Some((
            residual_ns,
            Linked { edges: (self.drafter.costs_ns.len() - first_edge) as u32, unlinked },
        ))
    }

    #[inline(never)]
    fn close_otherwise(
        &mut self,
        index: usize,
        first_close: usize,
        first_edge: usize,
    ) -> Option<(i64, bool)> {
        let (call, kind) = (&self.track.calls[index], self.track.kind(index));
        if !kind.may_wait(call) {
            let length_ns = call.end_ns - call.start_ns;
            let running_ns = length_ns - self.track.off_cpu_ns(index);
            if kind.op == Op::Wait && running_ns > BLIND_WAIT_NS {
                self.drafter.draft.tally.blind_waits.add(running_ns);
            }
            self.drafter.draft.rests_on_times |= kind.op == Op::Wait;
            return Some((length_ns, true));
        }
        self.drafter.keep_edges(first_edge);
        let (window, banned) = (self.drafter.window, self.drafter.bans.of(self.rank, index));
        let wait = Wait::new(window, self.rank, index, first_close, banned);
        let is_in_time = |half| window.is_in_time(self.rank, half, call.end_ns);
        (!self.checks || wait.closed().all(is_in_time)).then(|| self.wait(wait))
    }

    /// Gives what [`Self::wait`] would, for the usual call: it closes only plain messages and
    /// collectives, whose causes all start before it ends, and is not far over its cost. Otherwise it gives up.
    #[inline(always)]
    fn close_plainly(&mut self, (call, kind): (&Call, &Kind), first_close: usize) -> Option<i64> {
        let (track, drafter) = (self.track, &mut *self.drafter);
        let (window, layout, end_ns) = (drafter.window, drafter.layout, call.end_ns);
        let is_crowded = window.network.off_node.crowding_fs > 0;
        let is_in_doubt = kind.may_be_work || kind.idle_ns.is_some();
        (kind.closes > 0 && !is_crowded && !is_in_doubt).then_some(())?;
        let (mut ready_ns, mut hop_ns) = (call.start_ns, 0);
        let mut add = |drafter: &mut Drafter, slot, start_ns: i64, (link, model_ns): (u32, i64)| {
            let cost_ns = model_ns.min(end_ns - start_ns);
            drafter.add_edge(slot, link, cost_ns);
            ready_ns = ready_ns.max(start_ns + cost_ns);
        };
        let is_plain = |half: &Half| {
            half.standing == Standing::Plain
                || half.standing == Standing::Started && !window.recipe.habits.has_moves
        };
        for close in first_close..first_close + kind.closes as usize {
            let Some(index) = track.closed_half(close) else { continue };
            let half = &track.halves[index];
            match half.role {
                _ if window.is_in_doubt(self.rank, half) => return None,
                Role::Send if window.is_eager(half) => continue,
                Role::Send | Role::Recv if window.awaits_move(half) => return None,
                Role::Send | Role::Recv => {}
                Role::Collective(pattern) if synchronises(pattern) && is_plain(half) => {
                    let number = half.partner().filter(|_| half.peer != SPARSE)?;
                    let instance = &window.collectives.all[number];
                    let last_ns = instance.last.start_ns;
                    (instance.is_whole() && !instance.ends_empty() && last_ns < end_ns)
                        .then_some(())?;
                    let link = drafter.link(window.collective_link(half, pattern, kind.op));
                    add(drafter, layout.slot(window, Source::Last(number)), last_ns, link);
                    continue;
                }
                _ => return None,
            }
            let (source, entry) = half.cause().filter(|(_, entry)| entry.start_ns < end_ns)?;
            let Price { cause, pull, .. } = drafter.price(half);
            add(drafter, layout.slot(window, source), entry.start_ns, cause);
            hop_ns = hop_ns.max(cause.1);
            if pull.0 != NONE {
                (half.start_ns < end_ns).then_some(())?;
                add(drafter, layout.half(self.rank, track, index), half.start_ns, pull);
            }
        }
        Some(end_ns - ready_ns).filter(|&excess_ns| !is_far_over(excess_ns, hop_ns))
    }

    /// Adds the edges into any call, and gives its residual and whether it may lack an edge.
    fn wait(&mut self, mut wait: Wait) -> (i64, bool) {
        let (index, kind) = (wait.index, wait.kind);
        (self.index, self.end_ns, self.ready_ns) = (index, wait.call.end_ns, wait.call.start_ns);
        if wait.window.end == Some(End::Low) {
            self.ready_ns -= kind.idle_ns.unwrap_or(0);
        }
        let first_edge = self.drafter.costs_ns.len();
        wait.add_edges(self);
        self.drafter.draft.rests_on_times |= wait.refused || wait.dropped > 0 || wait.is_far_over();
        if wait.for_nothing_ns > 0 {
            self.drafter.draft.tally.held_for_nothing.add(wait.for_nothing_ns);
        }
        let off_cpu_ns = self.track.off_cpu_ns(index);
        let mut possible =
            self.suspects.of_call(&wait).filter(|(it, _)| it.is_beyond_chance(&wait));
        if let Some((suspect, source)) =
            possible.take_if(|(it, _)| it.lag == Lag::Short && it.explains_ns >= off_cpu_ns / 2)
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
        wait.possible_suspect = possible.filter(|(it, _)| it.entry.start_ns < self.end_ns);
        let (tally, residual_ns) = (&mut self.drafter.draft.tally, wait.excess_ns());
        tally.dropped += wait.dropped;
        // Copying into a buffer, and writing a file, are no transfers between ranks.
        let transfers = !matches!(kind.op, Op::Bsend | Op::Ibsend | Op::Named(_))
            && !kind.op.is_file_call()
            && kind.closes > 0;
        if transfers && wait.is_far_over() && off_cpu_ns < residual_ns / 2 {
            tally.unexplained += 1;
            *tally.unexplained_ns.entry((kind.region, kind.op)).or_default() += residual_ns as u128;
        }
        let unlinked = wait.lacks_partner || wait.dropped > 0 && wait.is_far_over();
        match wait.window.end {
            None => self.note_ends(&wait),
            Some(End::Low) => self.add_shown_edges(),
            Some(End::High) => self.add_possible_edges(&wait, first_edge),
        }
        (self.end_ns - self.ready_ns, unlinked)
    }

    /// Notes whether the high end differs in a call. The low end's edges do so as they are added.
    fn note_ends(&mut self, wait: &Wait) {
        let draft = &mut self.drafter.draft;
        let is_in_doubt = |half| wait.window.is_in_doubt(wait.rank, half);
        if wait.kind.may_be_work
            || wait.possible_suspect.is_some()
            || wait.closed().any(is_in_doubt)
        {
            let has_high = &mut draft.has_ends[End::High as usize];
            *has_high |= wait.kind.may_be_work;
            if !*has_high {
                wait.possible_edges(&mut |_, _, _| *has_high = true);
            }
            draft.rests_on_times = true;
        }
    }

    /// Of the edges in doubt, adds the latest if the call was seen to wait for it.
    fn add_shown_edges(&mut self) {
        let latest = self.doubted.drain(..).max_by_key(|(_, entry, ..)| entry.start_ns);
        if let Some((source, entry, link, firmness)) = latest
            && entry.start_ns >= self.ready_ns + TELLING_NS
        {
            self.add(source, entry, link, firmness);
        }
    }

    /// They take only the slack that the likeliest edges leave, unless their causes came later still.
    fn add_possible_edges(&mut self, wait: &Wait, first_edge: usize) {
        let (drafter, likeliest_ns, ready_ns) =
            (&mut *self.drafter, self.ready_ns, &mut self.ready_ns);
        wait.possible_edges(&mut |source, entry, link| {
            let (link, model_ns) = drafter.link(link);
            let cost_ns = (likeliest_ns - entry.start_ns).clamp(0, model_ns);
            drafter.add_edge(drafter.layout.slot(drafter.window, source), link, cost_ns);
            *ready_ns = entry.start_ns.max(*ready_ns);
        });
        if wait.kind.may_be_work {
            // The loop's whole length comes before its edges, so those take in the residual.
            let residual_ns = self.end_ns - self.ready_ns;
            drafter.costs_ns[first_edge..].iter_mut().for_each(|ns| *ns += residual_ns);
            self.ready_ns = wait.call.start_ns;
        }
    }
}

impl Edges for Anchor<'_, '_> {
    #[inline]
    fn add(&mut self, source: Source, entry: Entry, link: Link, firmness: Firmness) -> i64 {
        let drafter = &mut *self.drafter;
        if entry.is_idle {
            drafter.draft.differs_at(End::Low);
            if drafter.window.end == Some(End::Low) {
                return drafter.window.network.anchored_ns(&link);
            }
        }
        let (slot, (link, model_ns)) =
            (drafter.layout.slot(drafter.window, source), drafter.link(link));
        let cost_ns = model_ns.min(self.end_ns - entry.start_ns);
        drafter.add_edge(slot, link, cost_ns);
        self.ready_ns = self.ready_ns.max(entry.start_ns + cost_ns);
        if entry.tight && entry.start_ns == self.end_ns {
            self.tie(self.index, slot, firmness);
        }
        model_ns
    }

    fn add_doubtful(&mut self, of: [Source; 2], entry: Entry, link: Link, it: Firmness) -> i64 {
        let Drafter { window, draft, .. } = &mut *self.drafter;
        if window.end == Some(End::Low) {
            self.doubted.push((of[1], entry, link, it));
            return window.network.anchored_ns(&link);
        }
        draft.differs_at(End::Low);
        self.add(of[0], entry, link, it)
    }
}

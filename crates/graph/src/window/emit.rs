//! Writes a window's tiles.
//!
//! While calls are anchored, any shard may name any shard's [`Slot`]. Afterwards each shard learns
//! which of its own were named, and those named from afar become outlets and inlets.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use rayon::prelude::*;
use ripplecast_tile::{Action, Arrival, Inlet, Outlet, Phase, Recorded, Shard, ShardId};
use ripplecast_tile::{End, GraphPlan, Tile, Window};
use ripplecast_trace::{Collective, Nanos};
use rustc_hash::FxHashMap;

use super::collectives::{Instance, Member};
use super::deal::Line;
use super::draft::Draft;
use super::reach::Awaited;
use super::track::Track;
use super::wait::Source;
use super::{Carry, Matched};
use crate::Making;
use crate::habits::Moment;
use crate::health::Tally;
use crate::read::Role;
use crate::survey::synchronises;
use crate::windows::Boundary;

const JOIN: u32 = 1 << 31;
const IMPORT: u32 = 1 << 30;

/// A time that a shard knows. Its ids count the carried slots and then the entries, or, with
/// [`JOIN`] set, the joins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Slot {
    shard: u32,
    id: u32,
}

#[derive(Clone, Copy, Default)]
struct Place {
    shard: u32,
    first_carried: u32,
    first_entry: u32,
}

enum Join {
    /// The [`givers`] of a collective's part, by the indices of both.
    Part(usize, usize),
    Slots(Vec<Slot>),
}

/// Where everything of a window is.
pub(super) struct Layout {
    pub making: Making,
    places: Vec<Place>,
    /// By shard.
    carried: Vec<u32>,
    joins: Vec<Vec<Join>>,
    /// By shard, how many of them all graphs have. Only the high end has the rest.
    common_joins: Vec<usize>,
    /// By collective: the last entry, if it is needed.
    last_entries: Vec<Option<Slot>>,
    /// By scan and rank: the last entry of the members before.
    prefixes: FxHashMap<(usize, u32), Slot>,
    /// By collective and count: the last entry of the first so many members that give data.
    entered: FxHashMap<(usize, u32), Slot>,
    /// By collective that [ends empty](Instance::ends_empty): the last entry of all.
    everyone: FxHashMap<usize, Slot>,
    /// By collective, moments and count: the last of the first so many that are [awaited](Matched::awaited).
    awaited: FxHashMap<(usize, Awaited, u32), Slot>,
    /// The same for the [holders](Matched::holders), at the high end.
    holders: FxHashMap<(usize, Moment, u32), Slot>,
}

impl Layout {
    pub fn new(
        window: &Matched,
        places: &[(ShardId, u32)],
        boundary: Option<&Boundary>,
        making: Making,
    ) -> Self {
        // The collective at which the window ends may turn out to be a cut.
        let meeting = boundary.and_then(|boundary| boundary.meeting);
        let role = Role::Collective(Collective::Barrier);
        let line = Line::of(role, 0, window.recipe.meeting_comm);
        let meeting = meeting.map(|number| line.key(role.ends(0, 0)[1], number));
        let cut = meeting.and_then(|key| window.collectives.index_of.get(&key).copied());
        let shards = window.recipe.plan.shards.len();
        let (mut carried, mut entries) = (vec![0; shards], vec![0; shards]);
        let place = |(track, &(ShardId(shard), _)): (&Track, &(ShardId, u32))| {
            let (carried, entries) = (&mut carried[shard as usize], &mut entries[shard as usize]);
            let first_carried = if track.follows_cut { 0 } else { *carried };
            let place = Place { shard, first_carried, first_entry: *entries };
            *carried = first_carried + track.carried + u32::from(track.suspect.is_some());
            *carried += track.earlier_moves.len() as u32;
            *entries += if track.is_idle() { 0 } else { track.calls.len() as u32 };
            place
        };
        let mut places: Vec<_> = window.tracks.iter().zip(places).map(place).collect();
        places.iter_mut().for_each(|place| place.first_entry += carried[place.shard as usize]);
        let joins = (0..shards).map(|_| Vec::new()).collect();
        let (last_entries, prefixes, entered, everyone, awaited, holders) = Default::default();
        let mut layout = Self {
            making,
            places,
            carried,
            joins,
            common_joins: Vec::new(),
            last_entries,
            prefixes,
            entered,
            everyone,
            awaited,
            holders,
        };
        for (number, instance) in window.collectives.all.iter().enumerate() {
            let (kind, wanted) = (instance.group.kind, instance.closing || cut == Some(number));
            let gathers =
                synchronises(kind) || matches!(kind, Collective::Reduce | Collective::Gather);
            let last = (wanted && gathers && instance.is_whole() && instance.last_giver.is_some())
                .then(|| layout.star(window, number, instance));
            layout.last_entries.push(last);
            if instance.closing && Role::Collective(kind).collects_shares() {
                layout.early_joins(window, number, instance);
            }
            if instance.closing && instance.ends_empty() {
                let members = window.collectives.members(instance);
                let slots = layout.by_shard(window, members);
                let slot = layout.latest(slots);
                layout.everyone.insert(number, slot);
            }
            if wanted && kind == Collective::Scan {
                layout.chain(window, number, instance);
            }
            if instance.closing && (!synchronises(kind) || window.recipe.habits.has_moves) {
                Awaited::ALL.into_iter().for_each(|it| layout.awaited_joins(window, number, it));
            }
        }
        layout.common_joins = layout.joins.iter().map(Vec::len).collect();
        for (number, instance) in window.collectives.all.iter().enumerate() {
            if instance.closing && !window.recipe.habits.is_exact() {
                Moment::ALL.into_iter().for_each(|it| layout.holder_joins(window, number, it));
            }
        }
        layout
    }

    fn add_join(&mut self, shard: u32, join: Join) -> Slot {
        let joins = &mut self.joins[shard as usize];
        joins.push(join);
        Slot { shard, id: JOIN | (joins.len() as u32 - 1) }
    }

    fn star(&mut self, window: &Matched, number: usize, instance: &Instance) -> Slot {
        let of_part = |(index, part)| {
            let mut givers = givers(window, part);
            Some(match (givers.next()?, givers.next()) {
                (only, None) => self.member(window, only),
                _ => self.add_join(part.0, Join::Part(number, index)),
            })
        };
        let parts: Vec<_> = instance.parts.iter().enumerate().filter_map(of_part).collect();
        self.latest(parts)
    }

    fn latest(&mut self, slots: Vec<Slot>) -> Slot {
        if slots.len() == 1 { slots[0] } else { self.add_join(slots[0].shard, Join::Slots(slots)) }
    }

    /// For each shard with any of these members, their last entry.
    fn by_shard(&mut self, window: &Matched, members: impl Iterator<Item = Member>) -> Vec<Slot> {
        self.shards_latest(members.map(|member| self.member(window, member)).collect())
    }

    /// The latest of the slots of each shard.
    fn shards_latest(&mut self, mut slots: Vec<Slot>) -> Vec<Slot> {
        slots.sort_unstable();
        slots.chunk_by(|a, b| a.shard == b.shard).map(|same| self.latest(same.to_vec())).collect()
    }

    /// Adds what the members wait for that leave before all have entered. Each giver is in one join.
    fn early_joins(&mut self, window: &Matched, number: usize, instance: &Instance) {
        let Matched { tracks, collectives, .. } = *window;
        let last_ns = match (instance.is_whole(), instance.last_giver) {
            (_, None) => return,
            (true, Some(last)) => last.start_ns,
            (false, _) => i64::MAX,
        };
        if instance.first_exit_ns > last_ns {
            return;
        }
        let early = |member: Member| {
            let end_ns = member.exit_ns(tracks).filter(|&end_ns| end_ns <= last_ns)?;
            Some(collectives.givers(instance, end_ns, tracks).len()).filter(|&count| count > 0)
        };
        let counts: BTreeSet<_> = collectives.members(instance).filter_map(early).collect();
        let givers = collectives.givers(instance, i64::MAX, tracks);
        for (count, slot) in self.prefix_joins(counts, |this, at| this.member(window, givers[at])) {
            self.entered.insert((number, count), slot);
        }
    }

    /// Adds what the members wait for by their library's habits.
    fn awaited_joins(&mut self, window: &Matched, number: usize, which: Awaited) {
        let moment = which.moment();
        let instance = &window.collectives.all[number];
        let count = |member: Member| {
            let (half, end_ns) = (member.half(window.tracks), member.end_ns(window.tracks)?);
            (window.awaited_by(member.rank, half, moment) == which).then_some(())?;
            window.awaited_count((member.rank, half), moment, end_ns).filter(|&count| count > 0)
        };
        let counts = window.collectives.members(instance).filter_map(count).collect();
        let slot =
            |this: &Self, at: usize| this.slot(window, window.awaited(instance, which)[at].1);
        for (count, slot) in self.prefix_joins(counts, slot) {
            self.awaited.insert((number, which, count), slot);
        }
    }

    /// Adds what the members may wait for.
    fn holder_joins(&mut self, window: &Matched, number: usize, moment: Moment) {
        let instance = &window.collectives.all[number];
        let count = |member: Member| {
            let (half, end_ns) = (member.half(window.tracks), member.end_ns(window.tracks)?);
            let count = window.holders_before((member.rank, half), moment, end_ns).len();
            (count > 0).then_some(count)
        };
        let counts = window.collectives.members(instance).filter_map(count).collect();
        let slot =
            |this: &Self, at: usize| this.slot(window, window.holders(instance, moment)[at].source);
        for (count, slot) in self.prefix_joins(counts, slot) {
            self.holders.insert((number, moment, count), slot);
        }
    }

    /// For each count, the latest of the first so many slots. Each of those is in one join.
    fn prefix_joins(
        &mut self,
        counts: BTreeSet<usize>,
        slot: impl Fn(&Self, usize) -> Slot,
    ) -> Vec<(u32, Slot)> {
        let (mut first, mut before) = (0, None);
        let join = |count| {
            let mut joins = self.shards_latest((first..count).map(|at| slot(self, at)).collect());
            joins.extend(before);
            let latest = self.latest(joins);
            (first, before) = (count, Some(latest));
            (count as u32, latest)
        };
        counts.into_iter().map(join).collect()
    }

    fn chain(&mut self, window: &Matched, number: usize, instance: &Instance) {
        let mut before = None;
        for pair in window.collectives.in_order(instance, window.tracks).windows(2) {
            let slot = self.member(window, pair[0]);
            let prefix = before
                .map_or(slot, |lower| self.add_join(slot.shard, Join::Slots(vec![lower, slot])));
            self.prefixes.insert((number, pair[1].rank), prefix);
            before = Some(prefix);
        }
    }

    fn member(&self, window: &Matched, member: Member) -> Slot {
        self.half(member.rank, &window.tracks[member.rank as usize], member.half as usize)
    }

    /// The start of a rank's half.
    #[inline]
    pub fn half(&self, rank: u32, track: &Track, index: usize) -> Slot {
        let Place { shard, first_carried, first_entry } = self.places[rank as usize];
        let carried = index < track.carried as usize;
        let id = if carried {
            first_carried + index as u32
        } else {
            first_entry + track.halves[index].call
        };
        Slot { shard, id }
    }

    #[inline]
    pub fn call(&self, rank: u32, index: usize) -> Slot {
        let place = self.places[rank as usize];
        Slot { shard: place.shard, id: place.first_entry + index as u32 }
    }

    /// The index in its tile of the call whose start a slot holds.
    pub fn entry(&self, slot: Slot) -> usize {
        (slot.id - self.carried[slot.shard as usize]) as usize
    }

    #[inline(always)]
    pub fn slot(&self, window: &Matched, source: Source) -> Slot {
        match source {
            Source::Call(rank, index) => self.call(rank, index),
            _ => self.rare_slot(window, source),
        }
    }

    fn rare_slot(&self, window: &Matched, source: Source) -> Slot {
        match source {
            Source::Half(rank, index) => self.half(rank, &window.tracks[rank as usize], index),
            Source::Call(rank, index) => self.call(rank, index),
            Source::Last(collective) => self.last_entries[collective].expect("it is being closed"),
            Source::Entered(collective, count) => self.entered[&(collective, count)],
            Source::Everyone(collective) => self.everyone[&collective],
            Source::Prefix(scan, rank) => self.prefixes[&(scan, rank)],
            Source::Awaited(collective, which, count) => self.awaited[&(collective, which, count)],
            Source::Holders(collective, moment, count) => {
                self.holders[&(collective, moment, count)]
            }
            Source::Moved(rank, index) => {
                let (place, track) = (self.places[rank as usize], &window.tracks[rank as usize]);
                let first =
                    place.first_carried + track.carried + u32::from(track.suspect.is_some());
                Slot { shard: place.shard, id: first + index as u32 }
            }
            Source::Suspect(rank) => {
                let Place { shard, first_carried, .. } = self.places[rank as usize];
                Slot { shard, id: first_carried + window.tracks[rank as usize].carried }
            }
        }
    }

    /// The slots that `slot` is the latest of, if it is a join.
    pub fn inputs(&self, window: &Matched, slot: Slot) -> Vec<Slot> {
        if slot.id & JOIN == 0 {
            return Vec::new();
        }
        match &self.joins[slot.shard as usize][(slot.id ^ JOIN) as usize] {
            Join::Slots(slots) => slots.clone(),
            &Join::Part(collective, part) => {
                let part = &window.collectives.all[collective].parts[part];
                givers(window, part).map(|member| self.member(window, member)).collect()
            }
        }
    }
}

/// The members of a collective's part that others wait for.
fn givers<'a>(
    window: &Matched<'a>,
    part: &(u32, Range<usize>),
) -> impl Iterator<Item = Member> + use<'a> {
    let (members, tracks) = (window.collectives.part(part).iter().copied(), window.tracks);
    members.filter(|member| !member.half(tracks).gives_nothing())
}

/// A shard's draft with every slot that it names, as its own id, or with [`IMPORT`] set as an index
/// into `imports`.
struct Named {
    draft: Draft,
    /// Other shards' slots, ascending, each once.
    imports: Vec<Slot>,
}

/// For each step group that has any of `phases`, the lowest and the highest.
pub(super) fn phase_ranges(
    plan: &GraphPlan,
    phases: impl Iterator<Item = Phase>,
) -> Vec<RangeInclusive<Phase>> {
    let mut ranges = vec![(Phase(u32::MAX), Phase(0)); plan.groups.len()];
    for phase in phases {
        let (first, last) = &mut ranges[plan.group_at(phase)];
        (*first, *last) = (phase.min(*first), phase.max(*last));
    }
    ranges.into_iter().map(|(first, last)| first..=last).filter(|all| !all.is_empty()).collect()
}

/// The tiles by shard, and all about the window but its end.
pub(super) fn tiles(
    window: &Matched,
    layout: (&Layout, Option<End>),
    drafts: Vec<Draft>,
    carry: &Carry,
    tally: &mut Tally,
) -> (Vec<(Tile, Recorded)>, Window) {
    let drafts = drafts.into_par_iter().enumerate();
    let named: Vec<_> =
        drafts.map(|(id, draft)| name(window, layout, carry, id as u32, draft)).collect();
    let mut exports = vec![Vec::new(); named.len()];
    let mut about = Window { cut: carry.cut.is_some(), ..Window::default() };
    let plan = &window.recipe.plan;
    for (to, Named { draft, imports, .. }) in (0..).zip(&named) {
        for same in imports.chunk_by(|a, b| a.shard == b.shard) {
            exports[same[0].shard as usize]
                .push((ShardId(to), same.iter().map(|slot| slot.id).collect()));
        }
        tally.add(&draft.tally);
        about.events += draft.events;
        about.carried += if about.cut { 0 } else { draft.tile.carry.len() as u64 };
    }
    let spans = named.iter().flat_map(|named| &named.draft.tile.spans);
    about.phases = phase_ranges(plan, spans.map(|span| span.phase));
    let numbered = named.into_par_iter().zip(exports).zip(&plan.shards);
    (
        numbered
            .map(|((named, exports), shard)| number((shard, window.tracks), named, exports))
            .collect(),
        about,
    )
}

fn name(
    window: &Matched,
    (layout, end): (&Layout, Option<End>),
    carry: &Carry,
    id: u32,
    mut draft: Draft,
) -> Named {
    draft.hand_on_off_cpu();
    draft.drop_unused_links();
    let mut slots = std::mem::take(&mut draft.edge_slot);
    let edges = slots.len();
    let joins = match end {
        Some(End::High) => layout.joins[id as usize].len(),
        _ => layout.common_joins[id as usize],
    };
    for join in 0..joins as u32 {
        let inputs = layout.inputs(window, Slot { shard: id, id: JOIN | join });
        draft.tile.join_inputs.push(inputs.len() as u32);
        slots.extend(inputs);
    }
    let inputs = slots.len();
    match carry.cut {
        Some(cut) => slots.extend(layout.last_entries[cut]),
        None => slots.append(&mut draft.carry),
    }
    draft.tile.carried = layout.carried[id as usize];

    // Each far slot's id and place, by its shard.
    let (mut ids, mut imports) = (Vec::from_iter(slots.iter().map(|slot| slot.id)), Vec::new());
    let mut far = FxHashMap::<u32, Vec<u64>>::default();
    for (at, slot) in slots.iter().enumerate().filter(|(_, slot)| slot.shard != id) {
        far.entry(slot.shard).or_default().push(u64::from(slot.id) << 32 | at as u64);
    }
    let mut far = Vec::from_iter(far);
    far.sort_unstable_by_key(|&(shard, _)| shard);
    for (shard, mut named) in far {
        named.sort_unstable();
        for same in named.chunk_by(|a, b| a >> 32 == b >> 32) {
            same.iter().for_each(|&at| ids[at as u32 as usize] = IMPORT | imports.len() as u32);
            imports.push(Slot { shard, id: (same[0] >> 32) as u32 });
        }
    }
    (draft.tile.carry, draft.tile.join_slot) = (ids.split_off(inputs), ids.split_off(edges));
    draft.tile.edge_slot = ids;
    Named { draft, imports }
}

fn number(
    (shard, tracks): (&Shard, &[Track]),
    named: Named,
    exports: Vec<(ShardId, Vec<u32>)>,
) -> (Tile, Recorded) {
    let Named { draft: Draft { mut tile, actions, mut recorded, .. }, imports } = named;
    let actions = actions.items;
    for (to, ids) in exports {
        tile.outlets.push(Outlet { to, values: ids.len() as u32 });
        tile.outlet_slot.extend(ids);
    }
    // First whether each id is named, and then its slot. One more stands for joins and imports.
    let (carried, ids) = (tile.carried as usize, tile.carried as usize + tile.entries());
    let mut slot_of = vec![0u32; ids + 1];
    for column in [&tile.edge_slot, &tile.join_slot, &tile.carry, &tile.outlet_slot] {
        column.iter().for_each(|&id| slot_of[ids.min(id as usize)] = 1);
    }
    (0..).zip(&mut slot_of[..carried]).for_each(|(index, slot)| *slot = index);
    assert_eq!(recorded.slots.len(), carried, "every carried slot is recorded");

    // A node's NIC needs the time of every send that leaves the node.
    let takes_nic: Vec<_> = actions.iter().map(|action| u32::from(action.takes_nic())).collect();
    let posting = find_posts(&mut tile.action, &takes_nic, (&mut slot_of[carried..], tile.carried));
    tile.actions = list_actions(&mut tile.action, &actions);
    let posts = posting.len() as u32;
    tile.posts = posts;
    recorded.slots.reserve_exact(posts as usize);
    let mut posting = posting.as_slice();
    for (place, (&rank, (_, entries))) in shard.ranks.iter().zip(tile.track_spans()).enumerate() {
        shard.ranks.get(place + 2).inspect(|next| tracks[next.index()].prefetch_calls());
        let own;
        (own, posting) =
            posting.split_at(posting.partition_point(|&at: &u32| (at as usize) < entries.end));
        let calls = tracks[rank.index()].calls.as_slice();
        let own = own.iter().map(|&entry| &calls[entry as usize - entries.start]);
        recorded.slots.extend(own.map(|it| Arrival {
            time: Nanos(it.start_ns),
            rank,
            region: it.origin,
        }));
    }

    let first_inlet = tile.first_inlet_slot();
    let first_join = first_inlet + imports.len() as u32;
    for column in [&mut tile.edge_slot, &mut tile.join_slot, &mut tile.carry, &mut tile.outlet_slot]
    {
        for id in column {
            let first = if *id & JOIN == 0 { first_inlet } else { first_join };
            let (own, other) = (slot_of[ids.min(*id as usize)], first + (*id & !(JOIN | IMPORT)));
            *id = if *id < IMPORT { own } else { other };
        }
    }
    let inlet = |same: &[Slot]| Inlet { from: ShardId(same[0].shard), values: same.len() as u32 };
    tile.inlets = imports.chunk_by(|a, b| a.shard == b.shard).map(inlet).collect();
    (tile, recorded)
}

/// Gives the entries that post. Their marks become their slots, from `first` on, and each action
/// twice itself, plus one if its entry posts.
#[inline(never)]
fn find_posts(
    actions: &mut [u32],
    takes_nic: &[u32],
    (marks, first): (&mut [u32], u32),
) -> Vec<u32> {
    let (mut posting, mut posts) = (vec![0; actions.len() + 1], 0);
    for (entry, (action, mark)) in actions.iter_mut().zip(marks).enumerate() {
        let is_post = std::mem::replace(mark, first + posts as u32) | takes_nic[*action as usize];
        (posting[posts], *action) = (entry as u32, 2 * *action + is_post);
        posts += is_post as usize;
    }
    posting.truncate(posts);
    posting
}

/// Lists those that are in use, in their order, and numbers the entries' by that list.
#[inline(never)]
fn list_actions(doubled: &mut [u32], actions: &[Action]) -> Vec<Action> {
    let (mut numbers, mut listed) = (vec![u32::MAX; 2 * actions.len()], Vec::new());
    for action in doubled {
        let number = &mut numbers[*action as usize];
        if *number == u32::MAX {
            std::hint::cold_path();
            *number = listed.len() as u32;
            listed.push(Action { posts: *action % 2 == 1, ..actions[*action as usize / 2] });
        }
        *action = *number;
    }
    listed
}

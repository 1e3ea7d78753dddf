//! Writes a window's tiles.
//!
//! While calls are anchored, any shard may name any shard's [`Slot`]. Afterwards each shard learns
//! which of its own were named, and those named from afar become outlets and inlets.

use std::ops::RangeInclusive;

use rayon::prelude::*;
use ripplecast_tile::{Action, Arrival, Inlet, Outlet, Phase, Recorded, RegionId, Shard, ShardId};
use ripplecast_tile::{GraphPlan, Tile, Window};
use ripplecast_trace::{Collective, Nanos, RankId};
use rustc_hash::FxHashMap;

use super::anchor::Draft;
use super::collectives::{Instance, Member};
use super::track::Track;
use super::wait::Source;
use super::{Carry, Matched};
use crate::health::Tally;
use crate::read::{collective_channel, key};
use crate::survey::synchronises;
use crate::windows::Boundary;

const JOIN: u32 = 1 << 31;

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
    /// The members of a collective's part, by the indices of both.
    Part(usize, usize),
    Slots(Vec<Slot>),
}

/// Where everything of a window is.
pub(super) struct Layout {
    places: Vec<Place>,
    /// By shard.
    carried: Vec<u32>,
    joins: Vec<Vec<Join>>,
    /// By collective: the last entry, if it is needed.
    last_entries: Vec<Option<Slot>>,
    /// By scan and rank: the last entry of the members before.
    prefixes: FxHashMap<(usize, u32), Slot>,
}

impl Layout {
    pub fn new(window: &Matched, places: &[(ShardId, u32)], boundary: Option<&Boundary>) -> Self {
        // The collective at which the window ends may turn out to be a cut.
        let meeting = boundary.and_then(|boundary| boundary.meeting);
        let meeting =
            meeting.map(|number| key(collective_channel(window.recipe.meeting_comm), number));
        let cut = meeting.and_then(|key| window.collectives.index_of.get(&key).copied());
        let shards = window.recipe.plan.shards.len();
        let (mut carried, mut entries) = (vec![0; shards], vec![0; shards]);
        let place = |(track, &(ShardId(shard), _)): (&Track, &(ShardId, u32))| {
            let (carried, entries) = (&mut carried[shard as usize], &mut entries[shard as usize]);
            let after_cut = track.halves.first().is_some_and(|half| half.joined);
            let first_carried = if after_cut { 0 } else { *carried };
            let place = Place { shard, first_carried, first_entry: *entries };
            *carried = first_carried + track.carried + u32::from(track.suspect.is_some());
            *entries += if track.is_idle() { 0 } else { track.calls.len() as u32 };
            place
        };
        let mut places: Vec<_> = window.tracks.iter().zip(places).map(place).collect();
        places.iter_mut().for_each(|place| place.first_entry += carried[place.shard as usize]);
        let joins = (0..shards).map(|_| Vec::new()).collect();
        let mut layout =
            Self { places, carried, joins, last_entries: vec![], prefixes: FxHashMap::default() };
        for (number, instance) in window.collectives.all.iter().enumerate() {
            let (kind, wanted) = (instance.group.kind, instance.closing || cut == Some(number));
            let gathers =
                synchronises(kind) || matches!(kind, Collective::Reduce | Collective::Gather);
            let last = (wanted && gathers && instance.is_whole())
                .then(|| layout.star(window, number, instance));
            layout.last_entries.push(last);
            if wanted && kind == Collective::Scan {
                layout.chain(window, number, instance);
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
        let of_part = |(index, part)| match window.collectives.part(part) {
            &[only] => self.member(window, only),
            _ => self.add_join(part.0, Join::Part(number, index)),
        };
        let parts: Vec<_> = instance.parts.iter().enumerate().map(of_part).collect();
        if parts.len() == 1 { parts[0] } else { self.add_join(parts[0].shard, Join::Slots(parts)) }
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
    fn half(&self, rank: u32, track: &Track, index: usize) -> Slot {
        let Place { shard, first_carried, first_entry } = self.places[rank as usize];
        let carried = index < track.carried as usize;
        let id = if carried {
            first_carried + index as u32
        } else {
            first_entry + track.halves[index].call
        };
        Slot { shard, id }
    }

    pub fn call(&self, rank: u32, index: usize) -> Slot {
        let place = self.places[rank as usize];
        Slot { shard: place.shard, id: place.first_entry + index as u32 }
    }

    #[inline]
    pub fn slot(&self, window: &Matched, source: Source) -> Slot {
        match source {
            Source::Half(rank, index) => self.half(rank, &window.tracks[rank as usize], index),
            Source::Call(rank, index) => self.call(rank, index),
            Source::Last(collective) => self.last_entries[collective].expect("it is being closed"),
            Source::Prefix(scan, rank) => self.prefixes[&(scan, rank)],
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
                let members = window.collectives.part(part).iter();
                members.map(|&member| self.member(window, member)).collect()
            }
        }
    }
}

/// A shard's draft with every slot that it names.
struct Named {
    draft: Draft,
    join_slot: Vec<Slot>,
    carry: Vec<Slot>,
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
    layout: &Layout,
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
    }
    let spans = named.iter().flat_map(|named| &named.draft.tile.spans);
    about.phases = phase_ranges(plan, spans.map(|span| span.phase));
    let numbered = named.into_par_iter().zip(exports).enumerate().map(|(id, (named, exports))| {
        let tile = number(id as u32, named, exports);
        let recorded = recorded(window, &plan.shards[id], &tile);
        (tile, recorded)
    });
    (numbered.collect(), about)
}

fn recorded(window: &Matched, shard: &Shard, tile: &Tile) -> Recorded {
    let tracks = shard.ranks.iter().map(|&rank| (rank, &window.tracks[rank.index()]));
    let arrival = |ns, rank, region| Arrival { time: Nanos(ns), rank, region };
    let mut all = Recorded::default();
    for (rank, track) in tracks.clone() {
        // A rank that was in a cut goes on from the last entry into it, which is all that is carried.
        if let Some(cut) = track.halves.first().filter(|half| half.joined) {
            all.began.push(Nanos(cut.start_ns));
            all.slots = vec![arrival(cut.start_ns, RankId::NONE, RegionId(0))];
            continue;
        }
        all.began.push(Nanos(track.previous_end_ns));
        let halves = &track.halves[..track.carried as usize];
        all.slots.extend(halves.iter().map(|half| arrival(half.start_ns, rank, half.origin)));
        let suspect = track.suspect.iter();
        all.slots.extend(suspect.map(|it| arrival(it.entry.start_ns, RankId(it.rank), it.origin)));
    }
    let mut filled = all.slots.len();
    all.slots.resize(filled + tile.posts as usize + 1, Arrival::default());
    for ((rank, track), (_, entries)) in tracks.zip(tile.track_spans()) {
        for (&action, call) in tile.action[entries].iter().zip(&track.calls) {
            // Without a branch, the loads of the calls overlap.
            all.slots[filled] = arrival(call.start_ns, rank, call.origin);
            filled += usize::from(tile.actions[action as usize].posts);
        }
    }
    all.slots.truncate(filled);
    assert_eq!(all.slots.len(), tile.first_inlet_slot() as usize, "every own slot is recorded");
    all
}

fn name(window: &Matched, layout: &Layout, carry: &Carry, id: u32, mut draft: Draft) -> Named {
    let mut carried = Vec::from_iter(carry.cut.and_then(|cut| layout.last_entries[cut]));
    for rank in window.recipe.plan.shards[id as usize].ranks.iter().filter(|_| carry.cut.is_none())
    {
        let (track, (live, suspect)) = (&window.tracks[rank.index()], &carry.ranks[rank.index()]);
        carried.extend(live.iter().map(|&half| layout.half(rank.0, track, half as usize)));
        carried.extend(suspect.map(|(_, source)| layout.slot(window, source)));
    }
    draft.tile.carried = layout.carried[id as usize];
    let mut join_slot = Vec::new();
    for join in 0..layout.joins[id as usize].len() as u32 {
        let inputs = layout.inputs(window, Slot { shard: id, id: JOIN | join });
        draft.tile.join_inputs.push(inputs.len() as u32);
        join_slot.extend(inputs);
    }
    let all = draft.edge_slot.iter().chain(&join_slot).chain(&carried);
    let mut imports: Vec<_> = all.copied().filter(|slot| slot.shard != id).collect();
    imports.sort_unstable();
    imports.dedup();
    Named { draft, join_slot, carry: carried, imports }
}

fn number(shard: u32, named: Named, exports: Vec<(ShardId, Vec<u32>)>) -> Tile {
    let Named {
        draft: Draft { mut tile, actions, links, edge_slot, .. },
        join_slot,
        carry,
        imports,
    } = named;
    let carried = tile.carried as usize;
    // First whether each id is named, and then its slot.
    let mut slot_of = vec![0u32; carried + tile.entries()];
    let own =
        [&edge_slot, &join_slot, &carry].into_iter().flatten().filter(|slot| slot.shard == shard);
    for id in own.map(|slot| slot.id).chain(exports.iter().flat_map(|(_, ids)| ids).copied()) {
        if id & JOIN == 0 {
            slot_of[id as usize] = 1;
        }
    }
    (0..).zip(&mut slot_of[..carried]).for_each(|(index, slot)| *slot = index);
    let mut action_of = vec![u32::MAX; 2 * actions.items.len()];
    for (action, slot) in tile.action.iter_mut().zip(&mut slot_of[carried..]) {
        // A node's NIC needs the time of every send that leaves the node.
        let leaves_node = actions.items[*action as usize].takes_nic();
        let posts = std::mem::replace(slot, tile.carried + tile.posts) | u32::from(leaves_node);
        tile.posts += posts;
        let known = &mut action_of[2 * *action as usize + posts as usize];
        if *known == u32::MAX {
            *known = tile.actions.len() as u32;
            tile.actions.push(Action { posts: posts == 1, ..actions.items[*action as usize] });
        }
        *action = *known;
    }
    let first_inlet = tile.first_inlet_slot();
    let first_join = first_inlet + imports.len() as u32;
    let own =
        |id: u32| if id & JOIN == 0 { slot_of[id as usize] } else { first_join + (id ^ JOIN) };
    let import_of: FxHashMap<Slot, u32> = imports.iter().copied().zip(first_inlet..).collect();
    let resolve = |slots: Vec<Slot>| -> Vec<u32> {
        slots
            .iter()
            .map(|slot| if slot.shard == shard { own(slot.id) } else { import_of[slot] })
            .collect()
    };
    (tile.edge_slot, tile.join_slot, tile.carry) =
        (resolve(edge_slot), resolve(join_slot), resolve(carry));
    let inlet = |same: &[Slot]| Inlet { from: ShardId(same[0].shard), values: same.len() as u32 };
    tile.inlets = imports.chunk_by(|a, b| a.shard == b.shard).map(inlet).collect();
    for (to, ids) in exports {
        tile.outlets.push(Outlet { to, values: ids.len() as u32 });
        tile.outlet_slot.extend(ids.into_iter().map(own));
    }
    tile.links = links.items;
    tile
}

//! Turns a scheduled tile into its program's wiring: rows by level, and stages between the points
//! where it needs other shards.

use std::ops::Range;

use crate::edges::Edges;
use crate::program::{Code, Cut, Instruction, LANES, Mask, Prefix, Stage, lanes_of};
use crate::schedule::{CUT_LEAD, Schedule};
use crate::times::Order;
use crate::tracks::{Item, Part, Tracks, each_lane};
use crate::wiring::Links;
use crate::{Tile, Wiring};

/// A row or a join.
struct Unit {
    level: u32,
    instructions: Range<usize>,
    /// The slot that a join fills, or that a row's cut waits for, as the tile numbers them.
    slot: u32,
}

/// Also gives the program's number for each of the tile's slots, and the order of its values.
#[inline(always)]
pub(crate) fn contract(
    tile: &Tile,
    tracks: &Tracks,
    schedule: &Schedule,
) -> (Wiring, Vec<u32>, Order) {
    let rows = tracks.parts.len() / 4;
    let (mut unordered, mut units) = (Vec::with_capacity(8 * rows), Vec::with_capacity(rows));
    let mut levels = schedule.wait_level.as_slice();
    for bundle in 0..tile.tracks.len().div_ceil(LANES) {
        add_rows(bundle, tracks, &mut levels, &mut unordered, &mut units);
    }
    for unit in
        units.iter_mut().filter(|unit| unordered[unit.instructions.start + 1].code == Code::Cut)
    {
        let cut = schedule.cuts.binary_search_by_key(&unit.level, |cut| cut.wait_level);
        unit.slot = cut.map_or_else(|_| tile.carry[0], |at| schedule.cuts[at].last);
    }
    for (slot, &inputs) in (tile.first_join_slot()..).zip(&tile.join_inputs) {
        let (level, at) = (schedule.slot_level[slot as usize], unordered.len());
        unordered.push(Item::new(Code::Join, inputs).on(0));
        units.push(Unit { level, instructions: at..at + 1, slot });
    }
    units.sort_by_cached_key(|unit| unit.level);
    let mut instructions = Vec::with_capacity(unordered.len());
    for unit in &mut units {
        let first = instructions.len();
        instructions.extend_from_slice(&unordered[unit.instructions.clone()]);
        unit.instructions = first..instructions.len();
    }
    let mut wiring = Wiring { instructions, ..tables(tile, tracks) };
    let (slot_of, edges, order) = number_slots(&mut wiring, tile, (tracks, schedule), &units);
    add_stages(&mut wiring, (&units, &edges.slots), schedule, &slot_of);
    wiring.edge_stream = edges.to_stream(&wiring.instructions).into();
    (wiring, slot_of, order)
}

fn tables(tile: &Tile, tracks: &Tracks) -> Wiring {
    Wiring {
        tracks: tile.tracks.len() as u32,
        carried: tile.carried,
        posts: tile.posts,
        joins: tile.join_inputs.len() as u32,
        classes: tracks.classes.clone(),
        links: Links::new(&tile.links),
        inlets: tile.inlets.iter().map(|inlet| inlet.values).collect(),
        outlets: tile.outlets.iter().map(|outlet| outlet.values).collect(),
        ..Wiring::default()
    }
}

/// What is left of one track.
#[derive(Clone, Copy, Default)]
struct Lane<'a> {
    /// With one more after the last.
    parts: &'a [Part],
    /// Of its waits.
    levels: &'a [u32],
}

impl Lane<'_> {
    /// The level of its next row.
    #[inline(always)]
    fn level(&self, items: &[Item]) -> u32 {
        let [part, _, ..] = self.parts else { return u32::MAX };
        match items[part.first as usize].code() {
            Code::Wait => self.levels[0],
            Code::Cut => self.levels[0] - CUT_LEAD,
            _ => 0,
        }
    }
}

#[inline(always)]
fn add_rows<'a>(
    bundle: usize,
    tracks: &'a Tracks,
    levels: &mut &'a [u32],
    out: &mut Vec<Instruction>,
    units: &mut Vec<Unit>,
) {
    let (mut lanes, items) = ([Lane::default(); LANES], tracks.items.as_slice());
    for (lane, track) in lanes.iter_mut().zip(bundle * LANES..tracks.ends.len()) {
        let parts = tracks.parts_of(track);
        let ends_in_cut = matches!(parts, [.., last, after] if last.first + 1 == after.first && items[last.first as usize].code() == Code::Cut);
        let waits = parts[..parts.len() - 1].iter().filter(|part| part.edges > 0).count()
            + usize::from(ends_in_cut);
        *lane = Lane { parts, levels: levels.split_off(..waits).expect("every wait has a level") };
    }
    let mut next = lanes.map(|lane| lane.level(items));
    let (mut edges, mut legs) = ([&[][..]; LANES], [&[][..]; LANES]);
    loop {
        let level = next.iter().copied().fold(u32::MAX, u32::min);
        if level == u32::MAX {
            break;
        }
        let due = (0..LANES).fold(0, |due, lane| due | Mask::from(next[lane] == level) << lane);
        let leader = lanes[due.trailing_zeros() as usize].parts[0];
        let (head, mut mask) = (items[leader.first as usize], 0);
        for at in lanes_of(due) {
            let lane = &mut lanes[at];
            let (part, after) = (lane.parts[0], lane.parts[1]);
            if let [first, rest @ ..] = &items[part.first as usize..after.first as usize]
                && *first == head
            {
                (edges[at], legs[at]) = rest.split_at(part.edges as usize);
                *lane = Lane {
                    parts: &lane.parts[1..],
                    levels: &lane.levels[usize::from(part.edges > 0)..],
                };
                (next[at], mask) = (lane.level(items), mask | 1 << at);
            }
        }
        let first = out.len();
        out.extend_from_slice(&[Item::new(Code::Row, bundle as u32).on(mask), head.on(mask)]);
        align(&mut edges, mask, out);
        align(&mut legs, mask, out);
        units.push(Unit { level, instructions: first..out.len(), slot: 0 });
    }
}

/// Instructions that take each lane through its items in order. The lane with the most to do leads.
#[inline(always)]
fn align(lanes: &mut [&[Item]; LANES], mask: Mask, out: &mut Vec<Instruction>) {
    let first = lanes[mask.trailing_zeros() as usize];
    if lanes_of(mask).skip(1).all(|lane| lanes[lane] == first) {
        return out.extend(first.iter().map(|item| item.on(mask)));
    }
    let mut busy =
        lanes_of(mask).fold(0, |busy, lane| busy | Mask::from(!lanes[lane].is_empty()) << lane);
    while let Some(longest) = lanes_of(busy).map(|lane| lanes[lane].len() * LANES + lane).max() {
        let (item, mut same) = (lanes[longest % LANES][0], 0);
        for lane in lanes_of(busy) {
            if let [first, rest @ ..] = lanes[lane]
                && *first == item
            {
                (lanes[lane], same) = (rest, same | 1 << lane);
                busy ^= Mask::from(rest.is_empty()) << lane;
            }
        }
        out.push(item.on(same));
    }
}

/// Numbers posts and joins in the order of the instructions, and each channel's values by level.
#[inline(always)]
fn number_slots(
    wiring: &mut Wiring,
    tile: &Tile,
    (tracks, schedule): (&Tracks, &Schedule),
    units: &[Unit],
) -> (Vec<u32>, Edges, Order) {
    let (mut edges, mut values) = (Edges::default(), Order::with_capacity(tracks.items.len()));
    edges.slots.reserve(tile.edge_slot.len());
    edges.links.reserve(tile.edge_slot.len());
    let mut keys = Vec::new();
    let mut sort_by_level = |slots: &mut [u32]| {
        let key =
            |(at, &slot): (u64, &u32)| u64::from(schedule.slot_level[slot as usize]) << 32 | at;
        keys.clear();
        keys.extend((0..).zip(&*slots).map(key));
        keys.sort_unstable();
        keys.iter_mut().for_each(|key| *key = slots[*key as u32 as usize].into());
        slots.iter_mut().zip(&keys).for_each(|(slot, &key)| *slot = key as u32);
    };
    let mut order: Vec<u32> = (0..tile.carried).collect();
    let (mut next, mut joins) = (tracks.starts.clone(), Vec::new());
    let input_ends: Vec<_> = (tile.join_inputs.iter())
        .scan(0, |end, &inputs| {
            *end += inputs as usize;
            Some(*end)
        })
        .collect();
    let first_join = tile.first_join_slot();
    for unit in units {
        let instructions = &wiring.instructions[unit.instructions.clone()];
        if let [Instruction { code: Code::Join, operand, .. }] = *instructions {
            let end = input_ends[(unit.slot - first_join) as usize];
            wiring.join_slot.extend(&tile.join_slot[end - operand as usize..end]);
            joins.push(unit.slot);
        }
        each_lane(
            instructions,
            &mut next,
            #[inline(always)]
            |instruction, indices| {
                values.push(instruction, indices);
                match instruction.code {
                    Code::Post => order.extend(indices.iter().map(|post| tile.carried + post)),
                    Code::Edge => {
                        edges
                            .slots
                            .extend(indices.iter().map(|&edge| tile.edge_slot[edge as usize]));
                        edges
                            .links
                            .extend(indices.iter().map(|&edge| tile.edge_link[edge as usize]));
                    }
                    Code::Cut => {
                        edges.slots.push(unit.slot);
                        edges.links.push(0);
                    }
                    _ => {}
                }
            },
        );
    }
    for inlet in &tile.inlets {
        let first = order.len();
        order.extend((first as u32..).take(inlet.values as usize));
        sort_by_level(&mut order[first..]);
    }
    order.extend(joins);
    wiring.outlet_slot.clone_from(&tile.outlet_slot);
    let mut slots = wiring.outlet_slot.as_mut_slice();
    for outlet in &tile.outlets {
        let own = slots.split_off_mut(..outlet.values as usize);
        sort_by_level(own.expect("every outlet has its slots"));
    }
    let mut slot_of = vec![0; order.len()];
    (0..).zip(order).for_each(|(number, slot)| slot_of[slot as usize] = number);
    wiring.carry.clone_from(&tile.carry);
    let Wiring { join_slot, outlet_slot, carry, .. } = wiring;
    for column in [&mut edges.slots, join_slot, outlet_slot, carry] {
        column.iter_mut().for_each(|slot| *slot = slot_of[*slot as usize]);
    }
    let renumber = |cut: &Cut| {
        let [own_last, last] = [cut.own_last, cut.last].map(|slot| slot_of[slot as usize]);
        Cut { own_last, last, ..*cut }
    };
    wiring.cuts = schedule.cuts.iter().map(renumber).collect();
    (slot_of, edges, values)
}

/// A stage begins wherever more inlet values are needed, and at each part of a cut.
#[inline(always)]
fn add_stages(
    wiring: &mut Wiring,
    (units, mut edges): (&[Unit], &[u32]),
    schedule: &Schedule,
    slot_of: &[u32],
) {
    let inlet_slots = wiring.first_inlet_slot()..wiring.first_join_slot();
    let place =
        |(channel, &all): (u32, &u32)| (1..=all).map(move |values| Prefix { channel, values });
    let places: Vec<Prefix> = (0..).zip(&wiring.inlets).flat_map(place).collect();
    let mut marks: Vec<u32> = (schedule.cuts.iter())
        .flat_map(|cut| [cut.gather_level, cut.wait_level, cut.wait_level + 1])
        .collect();
    marks.reverse();
    let (mut needed, mut more) = (vec![0; wiring.inlets.len()], Vec::<u32>::new());
    let mut inputs = wiring.join_slot.as_slice();
    let mut stages = vec![Stage::default()];
    let mut begin =
        |stages: &mut Vec<Stage>, level, slots: &mut dyn Iterator<Item = &u32>, forced| {
            for slot in slots.filter(|slot| inlet_slots.contains(slot)) {
                let Prefix { channel, values } = places[(slot - inlet_slots.start) as usize];
                if values > needed[channel as usize] {
                    needed[channel as usize] = values;
                    more.push(channel);
                }
            }
            if forced || !more.is_empty() {
                more.sort_unstable();
                more.dedup();
                let prefix = |channel| Prefix { channel, values: needed[channel as usize] };
                wiring.needs.extend(more.drain(..).map(prefix));
                stages.push(Stage {
                    level,
                    needs: wiring.needs.len() as u32,
                    ..stages[stages.len() - 1]
                });
            }
        };
    for same in units.chunk_by(|a, b| a.level == b.level) {
        let (level, end) = (same[0].level, same[same.len() - 1].instructions.end);
        let (mut edge_count, mut input_count) = (0, 0);
        for instruction in &wiring.instructions[same[0].instructions.start..end] {
            match instruction.code {
                Code::Edge => edge_count += instruction.mask.count_ones() as usize,
                Code::Cut => edge_count += 1,
                Code::Join => input_count += instruction.operand as usize,
                _ => {}
            }
        }
        let used = [edges.split_off(..edge_count), inputs.split_off(..input_count)];
        let forced = std::iter::from_fn(|| marks.pop_if(|mark| *mark <= level)).count() > 0;
        begin(&mut stages, level, &mut used.into_iter().flatten().flatten(), forced);
        stages.last_mut().expect("there is a first stage").instructions = end as u32;
    }
    // What is only carried must have come too.
    begin(&mut stages, u32::MAX, &mut wiring.carry.iter(), false);
    wiring.stages = stages;
    add_sends(wiring, schedule, slot_of);
}

fn add_sends(wiring: &mut Wiring, schedule: &Schedule, slot_of: &[u32]) {
    let mut levels = vec![0; slot_of.len()];
    slot_of
        .iter()
        .zip(&schedule.slot_level)
        .for_each(|(&slot, &level)| levels[slot as usize] = level);
    let (mut sends, mut slots) = (Vec::new(), wiring.outlet_slot.iter());
    for (channel, &all) in (0..).zip(&wiring.outlets) {
        let mut stage = 0;
        for (values, &slot) in (1..=all).zip(slots.by_ref()) {
            let level = levels[slot as usize];
            let later = wiring.stages[stage + 1..].partition_point(|stage| stage.level <= level);
            stage += later;
            if values > 1 && later == 0 {
                sends.pop();
            }
            sends.push((stage, Prefix { channel, values }));
        }
    }
    sends.sort_by_key(|&(stage, _)| stage);
    for (index, stage) in wiring.stages.iter_mut().enumerate() {
        stage.sends = sends.partition_point(|&(own, _)| own <= index) as u32;
    }
    wiring.sends = sends.into_iter().map(|(_, prefix)| prefix).collect();
}

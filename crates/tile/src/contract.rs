//! Turns a scheduled tile into its program's wiring: rows by level, and stages between the points
//! where it needs other shards.

use std::ops::Range;

use crate::edges::Edges;
use crate::program::{Code, Cut, Instruction, LANES, Mask, Prefix, Stage, lanes_of};
use crate::schedule::{CUT_LEAD, Schedule};
use crate::tracks::{Item, Tracks, each_lane};
use crate::wiring::Links;
use crate::{Tile, Wiring};

/// A row or a join.
struct Unit {
    level: u32,
    instructions: Range<usize>,
    /// The slot that a join fills, or that a row's cut waits for, as the tile numbers them.
    slot: u32,
}

/// Also gives the program's number for each of the tile's slots.
pub(crate) fn contract(tile: &Tile, tracks: &Tracks, schedule: &Schedule) -> (Wiring, Vec<u32>) {
    let (mut unordered, mut units) = (Vec::new(), Vec::new());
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
    units.sort_by_key(|unit| unit.level);
    let mut instructions = Vec::with_capacity(unordered.len());
    for unit in &mut units {
        let first = instructions.len();
        instructions.extend_from_slice(&unordered[unit.instructions.clone()]);
        unit.instructions = first..instructions.len();
    }
    let mut wiring = Wiring { instructions, ..tables(tile, tracks) };
    let (slot_of, edges) = number_slots(&mut wiring, tile, (tracks, schedule), &units);
    add_stages(&mut wiring, (&units, &edges.slots), schedule, &slot_of);
    wiring.edge_stream = edges.to_stream(&wiring.instructions);
    (wiring, slot_of)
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
    items: &'a [Item],
    /// Of its waits.
    levels: &'a [u32],
}

impl Lane<'_> {
    /// The level of its next row.
    fn level(&self) -> u32 {
        match self.items.first().map(|item| item.code) {
            None => u32::MAX,
            Some(Code::Wait) => self.levels[0],
            Some(Code::Cut) => self.levels[0] - CUT_LEAD,
            Some(_) => 0,
        }
    }
}

fn add_rows<'a>(
    bundle: usize,
    tracks: &'a Tracks,
    levels: &mut &'a [u32],
    out: &mut Vec<Instruction>,
    units: &mut Vec<Unit>,
) {
    let mut lanes = [Lane::default(); LANES];
    for (lane, track) in lanes.iter_mut().zip(bundle * LANES..tracks.ends.len()) {
        let items = tracks.items_of(track);
        let waits = items.iter().filter(|item| item.code == Code::Wait).count()
            + usize::from(items.last().is_some_and(|item| item.code == Code::Cut));
        *lane = Lane { items, levels: levels.split_off(..waits).expect("every wait has a level") };
    }
    let mut next = lanes.map(|lane| lane.level());
    loop {
        let level = next.iter().copied().fold(u32::MAX, u32::min);
        let Some(leader) = next.iter().position(|&own| own == level && own != u32::MAX) else {
            break;
        };
        let (head, mut mask) = (lanes[leader].items[0], 0);
        let (mut edges, mut legs) = ([&[][..]; LANES], [&[][..]; LANES]);
        for (at, lane) in lanes.iter_mut().enumerate().skip(leader) {
            if next[at] != level || lane.items[0] != head {
                continue;
            }
            let count = |from: usize, holds: fn(Code) -> bool| {
                from + lane.items[from..].iter().take_while(|item| holds(item.code)).count()
            };
            let leg = count(1, |code| code == Code::Edge);
            let end = count(leg, |code| !matches!(code, Code::Wait | Code::Cut));
            (edges[at], legs[at]) = (&lane.items[1..leg], &lane.items[leg..end]);
            lane.items = &lane.items[end..];
            lane.levels = &lane.levels[usize::from(head.code == Code::Wait)..];
            (next[at], mask) = (lane.level(), mask | 1 << at);
        }
        let first = out.len();
        out.extend([Item::new(Code::Row, bundle as u32).on(mask), head.on(mask)]);
        align(edges, mask, out);
        align(legs, mask, out);
        units.push(Unit { level, instructions: first..out.len(), slot: 0 });
    }
}

/// Instructions that take each lane through its items in order. The lane with the most to do leads.
fn align(mut lanes: [&[Item]; LANES], mask: Mask, out: &mut Vec<Instruction>) {
    let first = lanes[mask.trailing_zeros() as usize];
    if lanes_of(mask).skip(1).all(|lane| lanes[lane] == first) {
        return out.extend(first.iter().map(|item| item.on(mask)));
    }
    loop {
        let longest = lanes_of(mask).map(|lane| lanes[lane]).max_by_key(|items| items.len());
        let Some(&item) = longest.and_then(<[Item]>::first) else { break };
        let mut same = 0;
        for lane in lanes_of(mask) {
            if lanes[lane].first() == Some(&item) {
                (lanes[lane], same) = (&lanes[lane][1..], same | 1 << lane);
            }
        }
        out.push(item.on(same));
    }
}

/// Numbers posts and joins in the order of the instructions, and each channel's values by level.
fn number_slots(
    wiring: &mut Wiring,
    tile: &Tile,
    (tracks, schedule): (&Tracks, &Schedule),
    units: &[Unit],
) -> (Vec<u32>, Edges) {
    let mut edges = Edges::default();
    let level = |&slot: &u32| schedule.slot_level[slot as usize];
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
        each_lane(instructions, &mut next, |instruction, indices| match instruction.code {
            Code::Post => order.extend(indices.iter().map(|post| tile.carried + post)),
            Code::Edge => {
                edges.slots.extend(indices.iter().map(|&edge| tile.edge_slot[edge as usize]));
                edges.links.extend(indices.iter().map(|&edge| tile.edge_link[edge as usize]));
            }
            Code::Cut => {
                edges.slots.push(unit.slot);
                edges.links.push(0);
            }
            _ => {}
        });
    }
    for inlet in &tile.inlets {
        let first = order.len();
        order.extend((first as u32..).take(inlet.values as usize));
        order[first..].sort_by_key(level);
    }
    order.extend(joins);
    wiring.outlet_slot.clone_from(&tile.outlet_slot);
    let mut slots = wiring.outlet_slot.as_mut_slice();
    for outlet in &tile.outlets {
        let own = slots.split_off_mut(..outlet.values as usize);
        own.expect("every outlet has its slots").sort_by_key(level);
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
    (slot_of, edges)
}

/// A stage begins wherever more inlet values are needed, and at each part of a cut.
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

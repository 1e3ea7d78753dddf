//! Turns a scheduled tile into its program's wiring: rows by level, and stages between the points
//! where it needs other shards.

use std::ops::Range;

use crate::edges::{Edges, count_of};
use crate::program::{Code, Cut, Instruction, LANES, Mask, Prefix, Stage, lanes_of};
use crate::schedule::Schedule;
use crate::times::Order;
use crate::tracks::{END, Item, Tracks, each_lane};
use crate::wiring::Links;
use crate::{Tile, Wiring};

const NO_SLOT: u32 = u32::MAX;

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
    for (bundle, firsts) in (0..).zip(tracks.first_parts.chunks(LANES)) {
        add_rows((bundle, firsts), tracks, &mut unordered, &mut units);
    }
    for unit in
        units.iter_mut().filter(|unit| unordered[unit.instructions.start + 1].code == Code::Cut)
    {
        let cut = schedule.cuts.binary_search_by_key(&unit.level, |cut| cut.wait_level);
        unit.slot = cut.map_or_else(|_| tile.carry[0], |at| schedule.cuts[at].last);
    }
    for (slot, &inputs) in (tile.first_join_slot()..).zip(&tile.join_inputs) {
        let (level, at) = (schedule.slot_level[slot as usize], unordered.len());
        unordered.push(Instruction { operand: inputs, ..Item::new(Code::Join, 0).on(0) });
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
    let (slot_of, edges, order, sent) = number_slots(&mut wiring, tile, (tracks, schedule), &units);
    add_stages(&mut wiring, (&units, &edges.slots), schedule);
    add_sends(&mut wiring, &sent);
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

#[inline(always)]
fn lanes_with<T: Copy + PartialEq>(lanes: &[T; LANES], value: T) -> Mask {
    (0..LANES).fold(0, |mask, lane| mask | Mask::from(lanes[lane] == value) << lane)
}

/// `firsts` has the first part of each of the bundle's tracks.
#[inline(always)]
fn add_rows(
    (bundle, firsts): (u32, &[u32]),
    Tracks { items, parts, .. }: &Tracks,
    out: &mut Vec<Instruction>,
    units: &mut Vec<Unit>,
) {
    let (mut next, mut levels) = ([0; LANES], [END; LANES]);
    for (lane, &first) in firsts.iter().enumerate() {
        (next[lane], levels[lane]) = (first as usize, parts[first as usize].level);
    }
    // For each lane, where its edges begin, where its leg does, and where that ends.
    let [mut edges, mut legs, mut ends] = [[0; LANES]; 3];
    loop {
        let level = levels.iter().copied().fold(END, u32::min);
        if level == END {
            break;
        }
        let due = lanes_with(&levels, level);
        let leader = next[due.trailing_zeros() as usize % LANES];
        let led = &items[parts[leader].first as usize..parts[leader + 1].first as usize];
        let (mut mask, mut is_alike) = (0, true);
        for lane in lanes_of(due) {
            let (part, after) = (parts[next[lane]], parts[next[lane] + 1]);
            let own = &items[part.first as usize..after.first as usize];
            if own[0] == led[0] {
                is_alike = is_alike && is_same(own, led);
                (edges[lane], legs[lane]) = (part.first + 1, part.first + 1 + part.edges);
                (ends[lane], levels[lane], mask) = (after.first, after.level, mask | 1 << lane);
                next[lane] += 1;
            }
        }
        let first = out.len();
        out.push(Item::new(Code::Row, bundle).on(mask));
        if is_alike {
            out.extend(led.iter().map(|item| item.on(mask)));
        } else {
            out.push(led[0].on(mask));
            align(items, (&edges, &legs), mask, out);
            align(items, (&legs, &ends), mask, out);
        }
        units.push(Unit { level, instructions: first..out.len(), slot: NO_SLOT });
    }
}

#[inline(always)]
fn is_same(own: &[Item], other: &[Item]) -> bool {
    own.len() == other.len() && own.iter().zip(other).all(|(own, other)| own == other)
}

/// Instructions that take each lane through its items in order. The lane with the most to do leads.
#[inline(always)]
fn align(
    items: &[Item],
    (firsts, ends): (&[u32; LANES], &[u32; LANES]),
    mask: Mask,
    out: &mut Vec<Instruction>,
) {
    const STEP: u32 = LANES as u32;
    // For each lane, how many items it has left, with its number in the low bits. And the next of them.
    let (mut left, mut heads, mut busy) = ([0; LANES], [Item::NONE; LANES], 0);
    for lane in lanes_of(mask).filter(|&lane| firsts[lane] < ends[lane]) {
        left[lane] = (ends[lane] - firsts[lane]) * STEP + lane as u32;
        (heads[lane], busy) = (items[firsts[lane] as usize], busy | 1 << lane);
    }
    while busy & Mask::wrapping_sub(busy, 1) != 0 {
        let item = heads[left.iter().copied().fold(0, u32::max) as usize % LANES];
        let same = lanes_with(&heads, item);
        (0..LANES).for_each(|lane| left[lane] -= (u32::from(same) >> lane & 1) * STEP);
        for lane in lanes_of(same) {
            let (next, is_done) =
                (items[(ends[lane] - left[lane] / STEP) as usize], left[lane] < STEP);
            heads[lane] = if is_done { Item::NONE } else { next };
            busy ^= Mask::from(is_done) << lane;
        }
        out.push(item.on(same));
    }
    for lane in lanes_of(busy) {
        let rest = &items[(ends[lane] - left[lane] / STEP) as usize..ends[lane] as usize];
        out.extend(rest.iter().map(|item| item.on(busy)));
    }
}

/// Numbers posts and joins in the order of the instructions, and each channel's values by level.
/// Gives the levels of the outlets' values last.
#[inline(always)]
fn number_slots(
    wiring: &mut Wiring,
    tile: &Tile,
    (tracks, schedule): (&Tracks, &Schedule),
    units: &[Unit],
) -> (Vec<u32>, Edges, Order, Vec<u32>) {
    let mut values = Order::new(&tracks.starts, wiring.instructions.len());
    // For each of the program's edges, the tile's. Those of cuts follow the tile's own.
    let mut edge_order = Vec::with_capacity(tile.edge_slot.len() + units.len() + LANES);
    let mut cut_slots = Vec::new();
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
    let mut order = Vec::with_capacity(tile.slots() as usize + LANES);
    order.extend(0..tile.carried);
    let input_ends: Vec<_> = (tile.join_inputs.iter())
        .scan(0, |end, &inputs| {
            *end += inputs as usize;
            Some(*end)
        })
        .collect();
    let (first_join, mut joins) = (tile.first_join_slot(), Vec::new());
    let Wiring { instructions, join_slot, .. } = &mut *wiring;
    let mut slots = units.iter().map(|unit| unit.slot).filter(|&slot| slot != NO_SLOT);
    let starts = values.among_values(&tracks.starts);
    let first_edge = starts[0][Code::Edge as usize];
    each_lane(
        instructions,
        &starts,
        #[inline(always)]
        |instruction, lanes| {
            values.push(instruction, lanes);
            match instruction.code {
                Code::Post => lanes.append_to(&mut order),
                Code::Edge => lanes.append_to(&mut edge_order),
                Code::Cut => {
                    edge_order.push(first_edge + (tile.edge_slot.len() + cut_slots.len()) as u32);
                    cut_slots.extend(slots.next());
                }
                Code::Join => {
                    let slot = slots.next().expect("a join fills a slot");
                    let end = input_ends[(slot - first_join) as usize];
                    join_slot.extend(&tile.join_slot[end - instruction.operand as usize..end]);
                    joins.push(slot);
                }
                _ => {}
            }
        },
    );
    order[tile.carried as usize..].iter_mut().for_each(|post| *post += tile.carried);
    edge_order.iter_mut().for_each(|edge| *edge -= first_edge);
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
    let sent = wiring.outlet_slot.iter().map(|&slot| schedule.slot_level[slot as usize]).collect();
    let mut slot_of = vec![0; order.len()];
    (0..).zip(order).for_each(|(number, slot)| slot_of[slot as usize] = number);
    wiring.carry.clone_from(&tile.carry);
    let Wiring { join_slot, outlet_slot, carry, .. } = wiring;
    let slot = |&edge: &u32| match tile.edge_slot.get(edge as usize) {
        Some(&slot) => slot_of[slot as usize],
        None => slot_of[cut_slots[edge as usize - tile.edge_slot.len()] as usize],
    };
    let mut edges = Edges { slots: edge_order.iter().map(slot).collect(), links: edge_order };
    edges
        .links
        .iter_mut()
        .for_each(|it| *it = tile.edge_link.get(*it as usize).map_or(0, |&link| link));
    for column in [join_slot, outlet_slot, carry] {
        column.iter_mut().for_each(|slot| *slot = slot_of[*slot as usize]);
    }
    let renumber = |cut: &Cut| {
        let [own_last, last] = [cut.own_last, cut.last].map(|slot| slot_of[slot as usize]);
        Cut { own_last, last, ..*cut }
    };
    wiring.cuts = schedule.cuts.iter().map(renumber).collect();
    (slot_of, edges, values, sent)
}

/// A stage begins wherever more inlet values are needed, and at each part of a cut.
#[inline(always)]
fn add_stages(wiring: &mut Wiring, (units, mut edges): (&[Unit], &[u32]), schedule: &Schedule) {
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
    let mut begin = |stages: &mut Vec<Stage>, level, used: [&[u32]; 2], forced| {
        for slots in used {
            for slot in slots.iter().filter(|slot| inlet_slots.contains(slot)) {
                let Prefix { channel, values } = places[(slot - inlet_slots.start) as usize];
                if values > needed[channel as usize] {
                    needed[channel as usize] = values;
                    more.push(channel);
                }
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
        let first = if places.is_empty() { end } else { same[0].instructions.start };
        for instruction in &wiring.instructions[first..end] {
            edge_count += count_of(instruction);
            input_count +=
                instruction.operand as usize * usize::from(instruction.code == Code::Join);
        }
        let used = [edges.split_off(..edge_count), inputs.split_off(..input_count)];
        let forced = std::iter::from_fn(|| marks.pop_if(|mark| *mark <= level)).count() > 0;
        begin(&mut stages, level, used.map(Option::unwrap_or_default), forced);
        stages.last_mut().expect("there is a first stage").instructions = end as u32;
    }
    // What is only carried must have come too.
    begin(&mut stages, u32::MAX, [&wiring.carry, &[]], false);
    wiring.stages = stages;
}

/// `levels` are those of the outlets' values.
fn add_sends(wiring: &mut Wiring, levels: &[u32]) {
    let (mut sends, mut levels) = (Vec::new(), levels.iter());
    for (channel, &all) in (0..).zip(&wiring.outlets) {
        let mut stage = 0;
        for (values, &level) in (1..=all).zip(levels.by_ref()) {
            let later = match &wiring.stages[stage + 1..] {
                [next, ..] if next.level > level => 0,
                rest => rest.partition_point(|stage| stage.level <= level),
            };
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

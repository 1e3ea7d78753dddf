//! The slots and links of a program's edges, in a stream that the engine reads as it is.
//!
//! Each edge instruction and each cut has a head of eight bytes, and then the bits of its slots and of
//! its links. The head gives their lowest slot by how far it is from that of the head before, so rows
//! that are alike have the same bytes.

use crate::packed::{self, SHORT_BITS, Short};
use crate::program::{Code, Instruction, LANES, Mask};

/// The bytes that end a stream, so that any head and its bits can be read at once.
const REACH: usize = 8 + 64 + 72;
const LINK_BASE_BITS: u32 = 20;

/// For each lane of each edge instruction, and once for each cut instruction.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Edges {
    pub slots: Vec<u32>,
    pub links: Vec<u32>,
}

/// A place in the stream.
#[derive(Clone, Copy, Debug)]
pub struct EdgeReader<'a> {
    pub stream: &'a [u8],
    /// The lowest of the last slots.
    pub lowest: u32,
}

/// The edges of one instruction.
#[derive(Clone, Copy, Debug)]
pub struct EdgePacks<'a> {
    pub slots: Short<'a>,
    /// Whether they are [`LANES`] consecutive ones. Their pack then has only the first.
    pub in_a_row: bool,
    pub links: Short<'a>,
}

impl<'a> EdgeReader<'a> {
    /// A stream that is damaged gives any values.
    #[inline(always)]
    pub fn take(&mut self, mask: Mask) -> EdgePacks<'a> {
        let Some(all) = self.stream.first_chunk::<REACH>() else {
            std::hint::cold_path();
            return EdgePacks { slots: Short::ZEROS, in_a_row: false, links: Short::ZEROS };
        };
        let head = u64::from_le_bytes(all.as_chunks().0[0]);
        let width = |at: u32| ((head >> at) as u32 & 63).min(SHORT_BITS);
        let (slot_bits, link_bits) = (width(32), width(38));
        let bytes = |width: u32| (mask.count_ones() * width + 7) as usize / 8;
        let pack = |base, width, at: usize| Short {
            base,
            width,
            bits: all[at..].first_chunk().expect("no pack is longer"),
        };
        self.lowest = self.lowest.wrapping_add((head as i32 >> 1) as u32);
        self.stream = &self.stream[8 + bytes(slot_bits) + bytes(link_bits)..];
        EdgePacks {
            slots: pack(self.lowest, slot_bits, 8),
            in_a_row: head & 1 == 1,
            links: pack((head >> (64 - LINK_BASE_BITS)) as u32, link_bits, 8 + bytes(slot_bits)),
        }
    }

    pub fn is_at_end(&self) -> bool {
        self.stream.len() == REACH
    }
}

/// How many of the [`Edges`] are an instruction's.
#[inline(always)]
pub fn count_of(instruction: &Instruction) -> usize {
    match instruction.code {
        Code::Edge => instruction.mask.count_ones() as usize,
        Code::Cut => 1,
        _ => 0,
    }
}

impl Edges {
    pub(crate) fn to_stream(&self, instructions: &[Instruction]) -> Vec<u8> {
        let (mut stream, mut before, mut done) = (Vec::with_capacity(3 * self.slots.len()), 0, 0);
        for instruction in instructions.iter().filter(|instruction| count_of(instruction) > 0) {
            let count = count_of(instruction);
            let [(slots, lowest, highest), (links, least, most)] =
                [&self.slots, &self.links].map(|all| {
                    let (mut values, own) = ([0; LANES], &all[done..done + count]);
                    values.iter_mut().zip(own).for_each(|(value, &own)| *value = own.into());
                    let bounds = |(least, most): (u32, u32), &own| (least.min(own), most.max(own));
                    let (least, most) = own.iter().fold((u32::MAX, 0), bounds);
                    (values, i64::from(least), i64::from(most))
                });
            let in_a_row = count == LANES && slots.iter().copied().eq((lowest..).take(LANES));
            let least = least.min((1 << LINK_BASE_BITS) - 1);
            let slot_bits = if in_a_row { 0 } else { packed::width_for(highest - lowest) };
            let link_bits = packed::width_for(most - least);
            let step = (lowest - std::mem::replace(&mut before, lowest)) << 1 | i64::from(in_a_row);
            let head = u64::from(step as u32)
                | u64::from(slot_bits | link_bits << 6) << 32
                | (least as u64) << (64 - LINK_BASE_BITS);
            packed::write((head, 8), &slots[..count], (lowest, slot_bits), &mut stream);
            if link_bits > 0 {
                packed::write((0, 0), &links[..count], (least, link_bits), &mut stream);
            }
            done += count;
        }
        stream.extend([0; REACH]);
        stream
    }

    /// `None` if the stream is not that of the instructions.
    pub(crate) fn of_stream(stream: &[u8], instructions: &[Instruction]) -> Option<Self> {
        let count = instructions.iter().map(count_of).sum();
        let mut all = Self { slots: Vec::with_capacity(count), links: Vec::with_capacity(count) };
        let mut reader = EdgeReader { stream, lowest: 0 };
        let append = |list: &mut Vec<u32>, count: usize, (pack, in_a_row): (Short<'_>, bool)| {
            let places = 0..count as u32;
            match pack.width {
                0 => list.extend(places.map(|at| pack.base.wrapping_add(at * u32::from(in_a_row)))),
                _ => list.extend(places.map(|at| pack.base.wrapping_add(pack.offset(at)))),
            }
        };
        for instruction in instructions.iter().filter(|instruction| count_of(instruction) > 0) {
            let (count, packs) = (count_of(instruction), reader.take(instruction.mask));
            append(&mut all.slots, count, (packs.slots, packs.in_a_row));
            append(&mut all.links, count, (packs.links, false));
        }
        reader.is_at_end().then_some(all)
    }
}

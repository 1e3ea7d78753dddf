//! The slots and links of a program's edges, in a stream that the engine reads as it is.
//!
//! An edge instruction has a pack of slots and a pack of links, and a cut has only the first. The
//! base of a pack of slots says how far their lowest is from that of the pack before, so rows that
//! are alike have the same bytes.

use crate::packed::{self, SHORT_REACH, Short};
use crate::program::{Code, Instruction, LANES, Mask};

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

impl<'a> EdgeReader<'a> {
    /// Also gives whether they are [`LANES`] consecutive ones, in which case the pack has only the first.
    #[inline(always)]
    pub fn slots(&mut self, mask: Mask) -> (Short<'a>, bool) {
        let pack = self.links(mask);
        let step = (pack.base >> 2) ^ (pack.base >> 1 & 1).wrapping_neg();
        self.lowest = self.lowest.wrapping_add(step);
        (Short { base: self.lowest, ..pack }, pack.base & 1 == 1)
    }

    /// A stream that is damaged gives zeros.
    #[inline(always)]
    pub fn links(&mut self, mask: Mask) -> Short<'a> {
        Short::take(&mut self.stream, mask).unwrap_or_else(|| {
            std::hint::cold_path();
            Short::ZEROS
        })
    }

    #[inline(always)]
    pub fn skip(&mut self, Instruction { code, mask, .. }: Instruction) {
        if matches!(code, Code::Edge | Code::Cut) {
            self.slots(mask);
        }
        if code == Code::Edge {
            self.links(mask);
        }
    }

    pub fn is_at_end(&self) -> bool {
        self.stream.len() == SHORT_REACH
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
        let (mut stream, mut before, mut done) = (Vec::with_capacity(2 * self.slots.len()), 0, 0);
        let mut values = [0; LANES];
        for instruction in instructions.iter().filter(|instruction| count_of(instruction) > 0) {
            let own = done..done + count_of(instruction);
            let (slots, values) = (&self.slots[own.clone()], &mut values[..own.len()]);
            values.iter_mut().zip(slots).for_each(|(value, &slot)| *value = slot.into());
            let lowest = slots.iter().copied().fold(u32::MAX, u32::min);
            let step = lowest.wrapping_sub(std::mem::replace(&mut before, lowest)) as i32;
            let in_a_row = own.len() == LANES && slots.iter().copied().eq((lowest..).take(LANES));
            let tag = ((step << 1) ^ (step >> 31)) << 1 | i32::from(in_a_row);
            let stored = if in_a_row { &[][..] } else { &*values };
            packed::push_tagged(tag as u32, stored, lowest.into(), &mut stream);
            if instruction.code == Code::Edge {
                let links = values.iter_mut().zip(&self.links[own.clone()]);
                links.for_each(|(value, &link)| *value = link.into());
                packed::push(values, &mut stream);
            }
            done = own.end;
        }
        stream.extend([0; SHORT_REACH]);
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
            let (count, mask) = (count_of(instruction), instruction.mask);
            append(&mut all.slots, count, reader.slots(mask));
            let is_edge = instruction.code == Code::Edge;
            let links = if is_edge { reader.links(mask) } else { Short::ZEROS };
            append(&mut all.links, count, (links, false));
        }
        reader.is_at_end().then_some(all)
    }
}

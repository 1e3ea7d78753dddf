//! Turns the lengths of a tile's entries into its program's times, and back.
//!
//! [`Pieces`] and [`Order`] follow from a tile's structure alone, so a loop needs them only once.

use std::hint::select_unpredictable;
use std::ops::Range;

use ripplecast_trace::with_newer_instructions;

use crate::packed::{self, Pack, push_all, push_each, take_all};
use crate::program::{Code, Instruction, LANES};
use crate::tracks::{GAP_BEGINS, HAS_GAP, RESIDUAL_BEGINS, Start, Values};
use crate::tracks::{Indices, each_lane, extend_lanes, list_of};
use crate::{Lengths, Program, Tile};

const HAS_RESIDUAL: u8 = 2;

/// How a tile's *parts*, which are its gaps and residuals in order, form pieces of work.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Pieces {
    /// For each entry, which of its two lengths are parts.
    has: Vec<u8>,
    /// For each piece, its first part. One more follows the last.
    pub bounds: Vec<u32>,
    /// For each piece of several parts, its number and the action of its first entry.
    pub divided: Vec<[u32; 2]>,
}

impl Pieces {
    pub fn of(tile: &Tile, flags: &[u8]) -> Self {
        let (mut bounds, mut divided) =
            (vec![0; 2 * flags.len() + 2], vec![[0; 2]; flags.len() + 1]);
        let ends: Vec<_> = tile.actions.iter().map(|action| u8::from(action.events > 0)).collect();
        let has = |(flags, &action): (&u8, &u32)| {
            flags & HAS_GAP | (ends[action as usize] * HAS_RESIDUAL)
        };
        let has: Vec<_> = flags.iter().zip(&tile.action).map(has).collect();
        let (mut parts, mut pieces, mut count) = (0, 0, 0);
        // The action of the piece so far, and its number of parts.
        let (mut first_action, mut size) = (0, 0);
        for ((&has, &flags), &action) in has.iter().zip(flags).zip(&tile.action) {
            let mut add = |begins: bool| {
                let begins = begins | (parts == 0);
                bounds[pieces] = parts;
                (pieces, parts) = (pieces + usize::from(begins), parts + 1);
                (first_action, size) =
                    select_unpredictable(begins, (action, 1), (first_action, size + 1));
                divided[count] = [pieces as u32 - 1, first_action];
                count += usize::from(size == 2);
            };
            if has & HAS_GAP != 0 {
                add(flags & GAP_BEGINS != 0);
            }
            if has & HAS_RESIDUAL != 0 {
                add(flags & RESIDUAL_BEGINS != 0);
            }
        }
        bounds[pieces] = parts;
        bounds.truncate(pieces + 1);
        divided.truncate(count);
        Self { has, bounds, divided }
    }

    pub fn parts_of(&self, piece: u32) -> Range<usize> {
        self.bounds[piece as usize] as usize..self.bounds[piece as usize + 1] as usize
    }

    /// For each part and after the last, the sum of those before it, modulo 2^64.
    pub fn sums_ns<T: Copy + Into<i64>>(&self, gap_ns: &[T], residual_ns: &[T]) -> Vec<i64> {
        let mut sums = vec![0; self.bounds[self.bounds.len() - 1] as usize + 2];
        let (mut sum, mut at) = (0i64, 1);
        for ((&has, &gap_ns), &ns) in self.has.iter().zip(gap_ns).zip(residual_ns) {
            for (is_part, ns) in [(has & HAS_GAP, gap_ns), (has / HAS_RESIDUAL, ns)] {
                sum = sum.wrapping_add(ns.into() & -i64::from(is_part));
                sums[at] = sum;
                at += usize::from(is_part);
            }
        }
        sums
    }

    /// Without costs.
    pub fn lengths(&self, parts_ns: &[i64]) -> Lengths {
        let mut parts = parts_ns.iter().copied();
        let mut next = |is_part: u8| if is_part == 0 { 0 } else { parts.next().unwrap_or(0) };
        let both = self.has.iter().map(|has| (next(has & HAS_GAP), next(has & HAS_RESIDUAL)));
        let (gap_ns, residual_ns) = both.unzip();
        Lengths { gap_ns, residual_ns, cost_ns: Vec::new() }
    }

    /// The length of each piece.
    pub fn lengths_ns(&self, sums_ns: &[i64]) -> Vec<i64> {
        let mut before_ns = 0;
        let length = |&end: &u32| {
            let end_ns = sums_ns[end as usize];
            end_ns.wrapping_sub(std::mem::replace(&mut before_ns, end_ns))
        };
        self.bounds[1..].iter().map(length).collect()
    }

    pub fn shrink(&mut self) {
        self.bounds.shrink_to_fit();
        self.divided.shrink_to_fit();
    }

    pub fn bytes(&self) -> usize {
        self.has.len() + 4 * self.bounds.len() + 8 * self.divided.len()
    }
}

/// Gives the dearest cost of each of so many `links`, and how much less each edge costs.
pub(crate) fn discounts<T: Copy + Into<i64>>(
    (edge_link, links): (&[u32], usize),
    cost_ns: &[T],
) -> [Vec<i64>; 2] {
    let edges = || edge_link.iter().zip(cost_ns).map(|(&link, &ns)| (link as usize, ns.into()));
    let mut dearest_ns = vec![0; links];
    for (link, ns) in edges() {
        if ns > dearest_ns[link] {
            std::hint::cold_path();
            dearest_ns[link] = ns;
        }
    }
    let less_ns = edges().map(|(link, ns)| dearest_ns[link] - ns.max(0)).collect();
    [dearest_ns, less_ns]
}

/// As [`Values`].
pub(crate) type Lists<'a> = [&'a [i64]; 6];

pub(crate) fn lists<'a>(
    [phases, waits]: [&'a [i64]; 2],
    [piece_ns, less_ns]: [&'a [i64]; 2],
) -> Lists<'a> {
    let mut lists = Lists::default();
    (lists[Code::Enter as usize], lists[Code::Wait as usize]) = (phases, waits);
    (lists[Code::Work as usize], lists[Code::Edge as usize]) = (piece_ns, less_ns);
    lists
}

/// Where the values of a program's packs lie among those of its tracks.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Order {
    /// For each pack, its list of [`Values`] and how many of `indices` are its own.
    packs: Vec<[u8; 2]>,
    indices: Vec<u32>,
}

impl Order {
    pub fn of(instructions: &[Instruction], starts: &[Start]) -> Self {
        let mut all = Self::with_capacity(instructions);
        each_lane(instructions, starts, |instruction, own| all.push(instruction, own));
        all
    }

    #[inline(always)]
    pub fn with_capacity(instructions: &[Instruction]) -> Self {
        let lanes: u32 = instructions.iter().map(|it| it.mask.count_ones()).sum();
        let packs = Vec::with_capacity(instructions.len());
        Self { packs, indices: Vec::with_capacity(lanes as usize + LANES) }
    }

    /// Takes the next instruction from [`each_lane`].
    #[inline(always)]
    pub fn push(&mut self, instruction: &Instruction, indices: &Indices) {
        if instruction.code.has_pack() {
            let count = instruction.mask.count_ones();
            self.packs.push([list_of(instruction.code) as u8, count as u8]);
            extend_lanes(&mut self.indices, indices, count as usize);
        }
    }

    #[inline(always)]
    fn packs(&self) -> impl Iterator<Item = (usize, &[u32])> {
        let mut indices = self.indices.as_slice();
        self.packs.iter().map(move |&[list, count]| {
            (list.into(), indices.split_off(..count.into()).unwrap_or_default())
        })
    }

    pub fn write(&self, link_ns: &[i64], first_events: &[i64], lists: Lists, out: &mut Vec<u8>) {
        with_newer_instructions(
            #[inline(always)]
            || {
                let longest_ns = lists[Code::Work as usize].iter().copied().fold(0, i64::max);
                [&[longest_ns], link_ns, first_events].iter().for_each(|all| push_all(all, out));
                for (list, indices) in self.packs() {
                    let list = lists[list];
                    push_each(indices, |index| list[index as usize], out);
                }
            },
        );
        out.extend(packed::PADDING);
    }

    /// Reads lists of the `totals`. `None` if the times are not those of the instructions.
    pub fn read(&self, program: &Program, totals: &Start) -> Option<Values> {
        let mut stream = program.preamble().rest;
        take_all(&mut stream, program.wiring.tracks as usize);
        let mut values = totals.map(|count| vec![0; count as usize]);
        for (list, indices) in self.packs() {
            let (pack, list) = (Pack::take(&mut stream, indices.len() as u32), &mut values[list]);
            (0..).zip(indices).for_each(|(at, &index)| list[index as usize] = pack.get(at));
        }
        (stream == packed::PADDING).then_some(values)
    }

    pub fn shrink(&mut self) {
        self.packs.shrink_to_fit();
        self.indices.shrink_to_fit();
    }

    pub fn bytes(&self) -> usize {
        2 * self.packs.len() + 4 * self.indices.len()
    }
}

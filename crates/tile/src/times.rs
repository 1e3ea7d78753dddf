//! Turns the lengths of a tile's entries into its program's times, and back.
//!
//! [`Pieces`] and [`Order`] follow from a tile's structure alone, so a loop needs them only once.

use std::ops::Range;

use ripplecast_trace::with_newer_instructions;

use crate::packed::{self, Pack, Short, are_short, push_all, take_all};
use crate::packer::{BATCH, push_batch};
use crate::program::{Code, Instruction, LANES, Mask};
use crate::tracks::{GAP_BEGINS, HAS_GAP, RESIDUAL_BEGINS, Start};
use crate::tracks::{Lanes, each_lane};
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
        let ends: Vec<_> = tile
            .actions
            .iter()
            .map(|action| u8::from(action.has_residual()) * HAS_RESIDUAL)
            .collect();
        let has = |(flags, &action): (&u8, &u32)| flags & HAS_GAP | ends[action as usize];
        let has: Vec<_> = flags.iter().zip(&tile.action).map(has).collect();
        let count = |bytes: &[u8], bits: [u8; 2]| -> usize {
            let of = |byte: &u8| u8::from(byte & bits[0] != 0) + u8::from(byte & bits[1] != 0);
            bytes.chunks(64).map(|some| usize::from(some.iter().map(of).sum::<u8>())).sum()
        };
        let (begun, parts) =
            (count(flags, [GAP_BEGINS, RESIDUAL_BEGINS]), count(&has, [HAS_GAP, HAS_RESIDUAL]));
        // The first part begins a piece, whatever its flags.
        let (mut bounds, mut actions) = (vec![0; begun + 2], vec![0; begun + 2]);
        let pieces = begin_pieces((&has, flags, &tile.action), &mut bounds, &mut actions);
        bounds[pieces] = parts as u32;
        bounds.truncate(pieces + 1);
        let (mut divided, mut count) = (vec![[0; 2]; pieces.min(parts - pieces) + 1], 0);
        for (piece, ((first, end), &action)) in
            bounds.iter().zip(&bounds[1..]).zip(&actions).enumerate()
        {
            divided[count] = [piece as u32, action];
            count += usize::from(end - first > 1);
        }
        divided.truncate(count);
        Self { has, bounds, divided }
    }

    pub fn entries(&self) -> usize {
        self.has.len()
    }

    pub fn parts(&self) -> usize {
        self.bounds[self.bounds.len() - 1] as usize
    }

    /// Whether an entry's gap is one, and its residual.
    #[inline]
    pub fn are_parts(&self, entry: usize) -> [bool; 2] {
        [HAS_GAP, HAS_RESIDUAL].map(|flag| self.has[entry] & flag != 0)
    }

    /// Gives each part's piece, its entry, and 1 if it is a residual.
    #[inline(always)]
    pub fn each_part(&self, mut visit: impl FnMut(usize, usize, usize)) {
        let (mut piece, mut part) = (0, 0);
        for (entry, has) in self.has.iter().enumerate() {
            for (side, flag) in [HAS_GAP, HAS_RESIDUAL].into_iter().enumerate() {
                if has & flag != 0 {
                    piece += usize::from(part == self.bounds[piece + 1]);
                    visit(piece, entry, side);
                    part += 1;
                }
            }
        }
    }

    pub fn parts_of(&self, piece: u32) -> Range<usize> {
        self.bounds[piece as usize] as usize..self.bounds[piece as usize + 1] as usize
    }

    /// For each part, what its entry has in a column.
    pub fn of_parts(&self, column: &[u32]) -> Vec<u32> {
        let (mut all, mut next) = (vec![0; self.parts() + 2], 0);
        for (&has, &value) in self.has.iter().zip(column) {
            all[next..next + 2].fill(value);
            next += usize::from(has & HAS_GAP != 0) + usize::from(has & HAS_RESIDUAL != 0);
        }
        all.truncate(next);
        all
    }

    /// For each part and after the last, the sum of those before it, modulo 2^64.
    pub fn sums_ns<T: Copy + Into<i64>>(&self, gap_ns: &[T], residual_ns: &[T]) -> Vec<i64> {
        let mut sums = vec![0; self.parts() + 1];
        let (mut sum, mut at) = (0i64, 1);
        for ((&has, &gap_ns), &ns) in self.has.iter().zip(gap_ns).zip(residual_ns) {
            if has & HAS_GAP != 0 {
                sum = sum.wrapping_add(gap_ns.into());
                (sums[at], at) = (sum, at + 1);
            }
            if has & HAS_RESIDUAL != 0 {
                sum = sum.wrapping_add(ns.into());
                (sums[at], at) = (sum, at + 1);
            }
        }
        sums
    }

    /// Without costs.
    #[inline(always)]
    pub fn lengths(&self, mut parts_ns: Vec<i64>) -> Lengths {
        // An entry that lacks a part reads the next one, and takes none of it.
        parts_ns.resize(self.parts() + 1, 0);
        let (mut gap_ns, mut residual_ns) = (vec![0; self.has.len()], vec![0; self.has.len()]);
        let mut next = 0;
        for ((&has, gap_ns), residual_ns) in self.has.iter().zip(&mut gap_ns).zip(&mut residual_ns)
        {
            for (ns, is_part) in
                [(gap_ns, has & HAS_GAP != 0), (residual_ns, has & HAS_RESIDUAL != 0)]
            {
                (*ns, next) = (parts_ns[next] & -i64::from(is_part), next + usize::from(is_part));
            }
        }
        Lengths { gap_ns, residual_ns, cost_ns: Vec::new() }
    }

    /// The length of each piece.
    #[inline(always)]
    fn lengths_ns(&self, sums_ns: &[i64]) -> impl Iterator<Item = i64> {
        let mut before_ns = 0;
        self.bounds[1..].iter().map(move |&end| {
            let end_ns = sums_ns[end as usize];
            end_ns.wrapping_sub(std::mem::replace(&mut before_ns, end_ns))
        })
    }

    pub fn shrink(&mut self) {
        self.divided.shrink_to_fit();
    }

    pub fn bytes(&self) -> usize {
        self.has.len() + 4 * self.bounds.len() + 8 * self.divided.len()
    }
}

/// Notes each piece's first part and its action, and gives how many there are.
#[inline(never)]
fn begin_pieces(
    (has, flags, action): (&[u8], &[u8], &[u32]),
    bounds: &mut [u32],
    actions: &mut [u32],
) -> usize {
    let (actions, mut parts, mut pieces) = (&mut actions[..bounds.len()], 0, 0);
    for ((&has, &flags), &action) in has.iter().zip(flags).zip(action) {
        for (part, begins) in [(HAS_GAP, GAP_BEGINS), (HAS_RESIDUAL, RESIDUAL_BEGINS)] {
            if has & part != 0 {
                if flags & begins != 0 || parts == 0 {
                    (bounds[pieces], actions[pieces], pieces) = (parts, action, pieces + 1);
                }
                parts += 1;
            }
        }
    }
    pieces
}

/// What a program's times are made of, all in the order of the tracks.
pub(crate) struct Values<'a, T> {
    pub first_events: &'a [i64],
    pub phases: &'a [i64],
    /// With their [sums](Pieces::sums_ns).
    pub pieces: (&'a Pieces, &'a [i64]),
    pub waits: &'a [i64],
    /// How many links there are. For each edge, its link and its cost.
    pub edges: (usize, &'a [u32], &'a [T]),
}

/// Where the values of a program's packs lie among those of its tracks.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Order {
    /// By [`Code`], where its values begin among all. The last is their end.
    firsts: [u32; 7],
    /// For each pack, how many of `indices` are its own.
    packs: Vec<u8>,
    indices: Vec<u32>,
}

impl Order {
    #[inline(always)]
    pub fn of(instructions: &[Instruction], starts: &[Start]) -> Self {
        let mut all = Self::new(starts, instructions.len());
        each_lane(
            instructions,
            &all.among_values(starts),
            #[inline(always)]
            |instruction, own| all.push(instruction, own),
        );
        all
    }

    /// With room for so many packs. The last of `starts` follows the tracks.
    pub fn new(starts: &[Start], packs: usize) -> Self {
        let mut firsts = [0; 7];
        for (list, &count) in starts[starts.len() - 1].iter().enumerate() {
            firsts[list + 1] = firsts[list] + if Code::ALL[list].has_pack() { count } else { 0 };
        }
        let indices = firsts[6] as usize + LANES;
        Self { firsts, packs: Vec::with_capacity(packs), indices: Vec::with_capacity(indices) }
    }

    /// The same starts, counted among the values of all codes. Those of posts stay as they are.
    pub fn among_values(&self, starts: &[Start]) -> Vec<Start> {
        let first = |list: usize| if Code::ALL[list].has_pack() { self.firsts[list] } else { 0 };
        starts.iter().map(|start| std::array::from_fn(|list| start[list] + first(list))).collect()
    }

    /// Takes the next instruction from [`each_lane`], with starts that count [among all values](Self::among_values).
    #[inline(always)]
    pub fn push(&mut self, instruction: &Instruction, lanes: Lanes) {
        if instruction.code.has_pack() {
            self.packs.push(instruction.mask.count_ones() as u8);
            lanes.append_to(&mut self.indices);
        }
    }

    /// Those of one code, among what [`Self::read`] gives.
    pub fn list<'a, T>(&self, values: &'a [T], code: Code) -> &'a [T] {
        &values[self.firsts[code as usize] as usize..self.firsts[code as usize + 1] as usize]
    }

    /// Each pack's list, where that begins among all values, and the pack's values among those.
    #[inline]
    pub fn each_pack(&self) -> impl Iterator<Item = (Code, u32, &[u32])> {
        let mut indices = &self.indices[..];
        self.packs.iter().map(move |&count| {
            let own;
            (own, indices) = indices.split_at(count.into());
            let list = self.firsts[1..6].iter().filter(|&&first| first <= own[0]).count();
            (Code::ALL[list], self.firsts[list], own)
        })
    }

    /// For each value: its pack's number times [`LANES`], and its place in that.
    pub fn places(&self) -> Vec<u32> {
        let mut places = vec![0; self.indices.len()];
        for (first, (_, _, own)) in (0..).step_by(LANES).zip(self.each_pack()) {
            (first..).zip(own).for_each(|(place, &index)| places[index as usize] = place);
        }
        places
    }

    /// How many values each pack has.
    pub fn packs(&self) -> &[u8] {
        &self.packs
    }

    pub fn write<T: Copy + Into<i64>>(&self, values: Values<T>, out: &mut Vec<u8>) {
        let (links, edge_link, cost_ns) = values.edges;
        let edges = || edge_link.iter().zip(cost_ns).map(|(&link, &ns)| (link as usize, ns.into()));
        let mut dearest_ns = vec![0; links];
        for (link, ns) in edges() {
            if ns > dearest_ns[link] {
                std::hint::cold_path();
                dearest_ns[link] = ns;
            }
        }
        with_newer_instructions(
            #[inline(always)]
            || {
                let mut all = Vec::with_capacity(self.indices.len());
                all.extend_from_slice(values.phases);
                all.extend(values.pieces.0.lengths_ns(values.pieces.1));
                let longest_ns = all[values.phases.len()..].iter().copied().fold(0, i64::max);
                all.extend_from_slice(values.waits);
                all.extend(edges().map(|(link, ns)| dearest_ns[link] - ns.max(0)));
                [&[longest_ns], &dearest_ns[..], values.first_events]
                    .iter()
                    .for_each(|it| push_all(it, out));
                self.pack(&all, out);
            },
        );
        out.extend(packed::PADDING);
    }

    #[inline(always)]
    fn pack(&self, values: &[i64], out: &mut Vec<u8>) {
        let (mut indices, is_short) = (self.indices.as_slice(), are_short(values));
        let mut short = [0; _];
        for counts in self.packs.chunks(BATCH) {
            let mut own;
            (own, indices) = indices.split_at(counts.iter().map(|&count| usize::from(count)).sum());
            if is_short {
                short
                    .iter_mut()
                    .zip(own)
                    .for_each(|(short, &at)| *short = values[at as usize] as u32);
                push_batch(&short, counts, out);
                continue;
            }
            for &count in counts {
                let lanes = own.split_off(..count.into()).unwrap_or_default();
                packed::push(&Vec::from_iter(lanes.iter().map(|&at| values[at as usize])), out);
            }
        }
    }

    /// `None` if the times are not those of the instructions.
    #[inline(always)]
    pub fn read(&self, program: &Program) -> Option<Vec<i64>> {
        let (mut stream, mut indices) = (program.preamble().rest, &self.indices[..]);
        take_all(&mut stream, program.wiring.tracks as usize);
        let mut values = vec![0; self.indices.len()];
        for &count in &self.packs {
            let own = (0..).zip(indices.split_off(..count.into())?);
            if let Some(pack) = Short::take(&mut stream, !Mask::MAX.unbounded_shl(count.into())) {
                let base = i64::from(pack.base);
                own.for_each(|(at, &index)| {
                    values[index as usize] = base + i64::from(pack.offset(at))
                });
            } else {
                let pack = Pack::take(&mut stream, count.into());
                own.for_each(|(at, &index)| values[index as usize] = pack.get(at));
            }
        }
        (stream == packed::PADDING).then_some(values)
    }

    pub fn shrink(&mut self) {
        self.packs.shrink_to_fit();
        self.indices.shrink_to_fit();
    }

    pub fn bytes(&self) -> usize {
        self.packs.len() + 4 * self.indices.len()
    }
}

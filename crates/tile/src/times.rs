//! Turns the lengths of a tile's entries into its program's times, and back.
//!
//! [`Pieces`] and [`Order`] follow from a tile's structure alone, so a loop needs them only once.

use ripplecast_trace::with_newer_instructions;

use crate::packed::{self, Pack, take_all};
use crate::program::{Code, Instruction, LANES};
use crate::tracks::{GAP_BEGINS, HAS_GAP, RESIDUAL_BEGINS, Start, Values, each_lane, list_of};
use crate::{Lengths, Program, Tile};

const HAS_RESIDUAL: u8 = 2;

/// How a tile's *parts*, which are its gaps and residuals in order, form pieces of work.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Pieces {
    /// For each entry, which of its two lengths are parts.
    has: Vec<u8>,
    /// For each piece, how many parts it has.
    pub sizes: Vec<u32>,
    /// For each piece of several parts, the action of its first entry.
    pub actions: Vec<u32>,
}

impl Pieces {
    pub fn of(tile: &Tile, flags: &[u8]) -> Self {
        let most = 2 * flags.len() + 1;
        let (mut begins, mut entries) = (vec![0; most], vec![0; most]);
        let (mut has, mut parts, mut pieces) = (vec![0; flags.len()], 0, 0);
        let ends: Vec<_> = tile.actions.iter().map(|action| u8::from(action.events > 0)).collect();
        for ((has, &flags), &action) in has.iter_mut().zip(flags).zip(&tile.action) {
            let own = [flags & HAS_GAP, ends[action as usize]];
            for (is_part, begin) in own.into_iter().zip([GAP_BEGINS, RESIDUAL_BEGINS]) {
                (begins[pieces], entries[pieces]) = (parts, action);
                pieces += usize::from(is_part != 0 && (flags & begin != 0 || parts == 0));
                parts += u32::from(is_part);
            }
            *has = own[0] | (own[1] * HAS_RESIDUAL);
        }
        begins[pieces] = parts;
        let sizes: Vec<_> = begins[..=pieces].windows(2).map(|pair| pair[1] - pair[0]).collect();
        let divided = sizes.iter().zip(entries).filter(|(size, _)| **size > 1);
        Self { has, actions: divided.map(|(_, action)| action).collect(), sizes }
    }

    pub fn parts_ns(&self, lengths: &Lengths) -> Vec<i64> {
        let (mut parts, mut count) = (vec![0; 2 * self.has.len()], 0);
        for ((&has, &gap_ns), &ns) in self.has.iter().zip(&lengths.gap_ns).zip(&lengths.residual_ns)
        {
            parts[count] = gap_ns;
            count += usize::from(has & HAS_GAP);
            parts[count] = ns;
            count += usize::from(has / HAS_RESIDUAL);
        }
        parts.truncate(count);
        parts
    }

    /// Without costs.
    pub fn lengths(&self, parts_ns: &[i64]) -> Lengths {
        let mut parts = parts_ns.iter().copied();
        let mut next = |is_part: u8| if is_part == 0 { 0 } else { parts.next().unwrap_or(0) };
        let both = self.has.iter().map(|has| (next(has & HAS_GAP), next(has & HAS_RESIDUAL)));
        let (gap_ns, residual_ns) = both.unzip();
        Lengths { gap_ns, residual_ns, cost_ns: Vec::new() }
    }

    pub fn sums_ns(&self, mut parts_ns: &[i64]) -> Vec<i64> {
        let sum = |&size: &u32| {
            let own;
            (own, parts_ns) = parts_ns.split_at(size as usize);
            if let &[only] = own { only } else { own.iter().sum() }
        };
        self.sizes.iter().map(sum).collect()
    }

    pub fn bytes(&self) -> usize {
        self.has.len() + 4 * (self.sizes.len() + self.actions.len())
    }
}

/// Sets the values of work and edges, and gives the dearest cost of each of so many `links`.
pub(crate) fn set_lengths(
    values: &mut Values,
    piece_ns: Vec<i64>,
    (edge_link, links): (&[u32], usize),
    cost_ns: &[i64],
) -> Vec<i64> {
    values[Code::Work as usize] = piece_ns;
    let edges = || edge_link.iter().map(|&link| link as usize).zip(cost_ns);
    let mut dearest_ns = vec![0; links];
    for (link, &ns) in edges() {
        if ns > dearest_ns[link] {
            dearest_ns[link] = ns;
        }
    }
    values[Code::Edge as usize] = edges().map(|(link, &ns)| dearest_ns[link] - ns.max(0)).collect();
    dearest_ns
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
        let lanes = instructions.iter().filter(|instruction| instruction.code.has_pack());
        let count = lanes.map(|instruction| instruction.mask.count_ones() as usize).sum();
        let mut all = Self::with_capacity(count);
        each_lane(instructions, &mut starts.to_vec(), |instruction, own| {
            all.push(instruction, own)
        });
        all
    }

    pub fn with_capacity(values: usize) -> Self {
        Self { packs: Vec::new(), indices: Vec::with_capacity(values) }
    }

    /// Takes the next instruction from [`each_lane`].
    #[inline(always)]
    pub fn push(&mut self, instruction: &Instruction, indices: &[u32]) {
        if instruction.code.has_pack() {
            self.packs.push([list_of(instruction.code) as u8, indices.len() as u8]);
            self.indices.extend_from_slice(indices);
        }
    }

    fn packs(&self) -> impl Iterator<Item = (usize, &[u32])> {
        let mut indices = self.indices.as_slice();
        self.packs.iter().map(move |&[list, count]| {
            (list.into(), indices.split_off(..count.into()).unwrap_or_default())
        })
    }

    pub fn write(&self, link_ns: &[i64], first_events: &[i64], values: &Values, out: &mut Vec<u8>) {
        packed::push(&[values[Code::Work as usize].iter().copied().fold(0, i64::max)], out);
        packed::push_all(link_ns, out);
        packed::push_all(first_events, out);
        with_newer_instructions(
            #[inline(always)]
            || {
                for (list, indices) in self.packs() {
                    let (list, mut own) = (values[list].as_slice(), [0; LANES]);
                    own.iter_mut()
                        .zip(indices)
                        .for_each(|(own, &index)| *own = list[index as usize]);
                    packed::push(&own[..indices.len()], out);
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

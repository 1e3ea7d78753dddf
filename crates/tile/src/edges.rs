//! The slots and links of a program's edges, in a stream that the engine reads as it is.
//!
//! Each edge instruction and each cut has a head of eight bytes, and then its [`Sources`] and the bits of
//! its links. The head gives their lowest slot by how far it is from that of the head before, so rows
//! that are alike have the same bytes.

use crate::packed::{SHORT_BITS, Short, width_for, write};
use crate::program::{Code, Instruction, Mask, lanes_of};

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

/// The slots that the lanes of one instruction read.
#[derive(Clone, Copy, Debug)]
pub enum Sources<'a> {
    One(u32),
    Runs(Runs),
    Any(Short<'a>),
}

/// Neighbouring lanes read neighbouring slots, as in a grid. A lane reads its own number plus the
/// first of `starts`, or plus the second from lane `turn` on.
#[derive(Clone, Copy, Debug)]
pub struct Runs {
    pub starts: [u32; 2],
    pub turn: u32,
}

impl Runs {
    #[inline(always)]
    fn of(slots: &[u32], mask: Mask) -> Option<Self> {
        let mut starts =
            lanes_of(mask).zip(slots).map(|(lane, slot)| (lane, slot.checked_sub(lane as u32)));
        let first = starts.next().filter(|_| slots.len() > 2)?.1?;
        let (turn, second) = starts.find(|own| own.1 != Some(first)).unwrap_or((0, Some(first)));
        let runs = Self { starts: [first, second?], turn: turn as u32 };
        starts.all(|own| own.1 == second).then_some(runs)
    }
}

impl Sources<'_> {
    /// That of one of the lanes of a mask.
    #[inline(always)]
    pub fn of_lane(self, mask: Mask, lane: u32) -> u32 {
        match self {
            Self::One(slot) => slot,
            Self::Runs(Runs { starts, turn }) => {
                starts[usize::from(lane >= turn)].wrapping_add(lane)
            }
            Self::Any(pack) => pack.of_lane(mask, lane),
        }
    }
}

impl<'a> EdgeReader<'a> {
    /// The slots and the links of an instruction. A stream that is damaged gives any.
    #[inline(always)]
    pub fn take(&mut self, mask: Mask) -> (Sources<'a>, Short<'a>) {
        let Some(all) = self.stream.first_chunk::<REACH>() else {
            std::hint::cold_path();
            return (Sources::One(0), Short::ZEROS);
        };
        let head = u64::from_le_bytes(all.as_chunks().0[0]);
        let field = |at: u32| ((head >> at) as u32 & 63).min(SHORT_BITS);
        let bytes = |width: u32| (mask.count_ones() * width + 7) as usize / 8;
        let pack = |base, width, at: usize| Short {
            base,
            width,
            bits: all[at..].first_chunk().expect("no pack is longer"),
        };
        self.lowest = self.lowest.wrapping_add((head as i32 >> 1) as u32);
        let (sources, end) = if head & 1 == 1 {
            let second = self.lowest.wrapping_add(u32::from_le_bytes(all.as_chunks().0[2]));
            (Sources::Runs(Runs { starts: [self.lowest, second], turn: field(32) }), 12)
        } else if field(32) == 0 {
            (Sources::One(self.lowest), 8)
        } else {
            (Sources::Any(pack(self.lowest, field(32), 8)), 8 + bytes(field(32)))
        };
        self.stream = &self.stream[end + bytes(field(38))..];
        (sources, pack((head >> (64 - LINK_BASE_BITS)) as u32, field(38), end))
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

#[inline(always)]
fn bounds(values: &[u32]) -> (u32, u32) {
    values.iter().fold((u32::MAX, 0), |(least, most), &it| (least.min(it), most.max(it)))
}

/// Appends one instruction's edges. `before` is the lowest slot of the last.
#[inline(always)]
fn push((slots, links): (&[u32], &[u32]), mask: Mask, before: &mut u32, out: &mut Vec<u8>) {
    let runs = Runs::of(slots, mask);
    let (least, most) =
        if links.iter().all(|&it| it == links[0]) { (links[0], links[0]) } else { bounds(links) };
    let (lowest, slot_bits) = match runs {
        Some(runs) => (runs.starts[0], runs.turn),
        None => {
            let (lowest, highest) = bounds(slots);
            (lowest, width_for((highest - lowest).into()))
        }
    };
    let least = least.min((1 << LINK_BASE_BITS) - 1);
    let link_bits = width_for((most - least).into());
    let step = lowest.wrapping_sub(std::mem::replace(before, lowest)) << 1;
    let head = u64::from(step | u32::from(runs.is_some()))
        | u64::from(slot_bits | link_bits << 6) << 32
        | u64::from(least) << (64 - LINK_BASE_BITS);
    match runs {
        Some(Runs { starts: [first, second], .. }) => {
            out.extend_from_slice(&head.to_le_bytes());
            out.extend_from_slice(&second.wrapping_sub(first).to_le_bytes());
        }
        None => write((head, 8), slots.iter().map(|it| (it - lowest).into()), slot_bits, out),
    }
    if link_bits > 0 {
        write((0, 0), links.iter().map(|it| (it - least).into()), link_bits, out);
    }
}

impl Edges {
    #[inline(always)]
    pub(crate) fn to_stream(&self, instructions: &[Instruction]) -> Vec<u8> {
        let (mut stream, mut before, mut done) = (Vec::with_capacity(4 * self.slots.len()), 0, 0);
        for instruction in instructions.iter().filter(|instruction| count_of(instruction) > 0) {
            let count = count_of(instruction);
            let own = (&self.slots[done..][..count], &self.links[done..][..count]);
            push(own, instruction.mask, &mut before, &mut stream);
            done += count;
        }
        stream.extend([0; REACH]);
        stream
    }

    /// `None` if the stream is not that of the instructions.
    #[inline(always)]
    pub(crate) fn of_stream(stream: &[u8], instructions: &[Instruction]) -> Option<Self> {
        let count: usize = instructions.iter().map(count_of).sum();
        let mut all = Self { slots: vec![0; count], links: vec![0; count] };
        let (mut reader, mut places) =
            (EdgeReader { stream, lowest: 0 }, all.slots.iter_mut().zip(&mut all.links));
        for instruction in instructions.iter().filter(|instruction| count_of(instruction) > 0) {
            let (mut mask, (sources, links)) = (instruction.mask, reader.take(instruction.mask));
            for (at, (slot, link)) in (0..count_of(instruction) as u32).zip(&mut places) {
                *slot = match sources {
                    Sources::Any(pack) => pack.base.wrapping_add(pack.offset(at)),
                    _ => sources.of_lane(mask, mask.trailing_zeros()),
                };
                (*link, mask) = (links.base.wrapping_add(links.offset(at)), mask & (mask - 1));
            }
        }
        reader.is_at_end().then_some(all)
    }
}

//! Reads a program from a cursor on: its instructions, and with each its times, edges or posts.

use ripplecast_tile::Program;
use ripplecast_tile::edges::{EdgeReader, Sources};
use ripplecast_tile::packed::{Pack, Short};
use ripplecast_tile::program::{Code, Instruction, Mask};

use crate::vector::{Vector, Word, prefetch, unpack};

/// A place between two instructions of a program: how much of each list is done, or the next slot
/// to fill.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Cursor {
    pub instruction: u32,
    pub times: u32,
    pub edges: u32,
    /// As in the [`EdgeReader`].
    pub lowest: u32,
    pub input: u32,
    pub post: u32,
    pub join: u32,
    /// What `post` was a stage ago. It is only a hint.
    pub stage_post: u32,
}

/// A [`Cursor`] as what is left of each list. If `PART`, it shows only what one lane does.
#[derive(Clone, Copy)]
pub(super) struct Tape<'a, const PART: bool> {
    pub instructions: &'a [Instruction],
    pub times: &'a [u8],
    pub edges: EdgeReader<'a>,
    pub post: u32,
    /// That lane, and all the lanes of the last instruction.
    lane: Mask,
    lanes: Mask,
}

impl<'a, const PART: bool> Tape<'a, PART> {
    #[inline(always)]
    pub fn new(program: &'a Program, at: &Cursor, until: u32, lane: Mask) -> Self {
        let stream = &program.wiring.edge_stream[at.edges as usize..];
        Self {
            instructions: &program.wiring.instructions[at.instruction as usize..until as usize],
            times: &program.times[at.times as usize..],
            edges: EdgeReader { stream, lowest: at.lowest },
            post: at.post,
            lane,
            lanes: 0,
        }
    }

    #[inline(always)]
    pub fn save(self, program: &Program, at: &mut Cursor, until: u32) {
        at.instruction = until - self.instructions.len() as u32;
        at.times = (program.times.len() - self.times.len()) as u32;
        at.edges = (program.wiring.edge_stream.len() - self.edges.stream.len()) as u32;
        (at.lowest, at.post) = (self.edges.lowest, self.post);
    }

    /// Asks for the memory of each list, from so many bytes ahead on.
    #[inline(always)]
    pub fn prefetch(&self, ahead: usize, bytes: usize) {
        prefetch(self.instructions, ahead / size_of::<Instruction>(), bytes);
        prefetch(self.times, ahead, bytes);
        prefetch(self.edges.stream, ahead, bytes);
    }

    /// Passes all of an instruction that has been taken, and gives its times.
    #[inline(always)]
    pub fn skip(&mut self, instruction: Instruction) -> Option<Pack<'a>> {
        let count = instruction.mask.count_ones();
        if matches!(instruction.code, Code::Edge | Code::Cut) {
            self.edges.take(instruction.mask);
        }
        self.post += if instruction.code == Code::Post { count } else { 0 };
        instruction.code.has_pack().then(|| Pack::take(&mut self.times, count))
    }

    /// That of the next instruction. At the end it is that of a row.
    #[inline(always)]
    pub fn code(&mut self) -> Code {
        while PART
            && let Some((&other, rest)) = self.instructions.split_first()
            && other.mask & self.lane == 0
        {
            self.skip(other);
            self.instructions = rest;
        }
        self.instructions.first().map_or(Code::Row, |next| next.code)
    }

    /// Takes the instruction whose code it has just given.
    #[inline(always)]
    pub fn take(&mut self) -> Instruction {
        let next = *self.instructions.split_off_first().expect("there is an instruction");
        if PART {
            self.lanes = next.mask;
            return Instruction { mask: self.lane, ..next };
        }
        next
    }

    #[inline(always)]
    pub fn next(&mut self) -> Option<Instruction> {
        self.code();
        (!self.instructions.is_empty()).then(|| self.take())
    }

    /// How many of the last instruction's lanes come before the one that it shows.
    #[inline(always)]
    fn place(&self) -> u32 {
        (self.lanes & (self.lane - 1)).count_ones()
    }

    #[inline(always)]
    pub fn times<V: Vector>(&mut self, mask: Mask) -> V {
        if PART {
            let pack = Pack::take(&mut self.times, self.lanes.count_ones());
            return V::splat(pack.get(self.place()));
        }
        if V::Word::BITS == 64 {
            return unpack(&mut self.times, mask);
        }
        // A narrow tile has no longer pack, unless it is damaged. It then ends in the wrong place.
        match Short::take(&mut self.times, mask) {
            Some(pack) => V::unpack(pack, mask),
            None => V::splat(0),
        }
    }

    /// The same where all lanes often have one value.
    #[inline(always)]
    pub fn even_times<V: Vector>(&mut self, mask: Mask) -> V {
        let (value, rest) = match self.times {
            [0, rest @ ..] if !PART => (0, rest),
            [1, value, rest @ ..] if !PART => (*value, rest),
            _ => return self.times(mask),
        };
        self.times = rest;
        if mask == Mask::MAX { V::splat(value.into()) } else { V::splat(value.into()).only(mask) }
    }

    /// The first of the slots that a post fills.
    #[inline(always)]
    pub fn posts(&mut self, mask: Mask) -> u32 {
        let first = self.post + if PART { self.place() } else { 0 };
        self.post += if PART { self.lanes } else { mask }.count_ones();
        first
    }

    #[inline(always)]
    pub fn edges(&mut self, mask: Mask) -> (Sources<'a>, Short<'a>) {
        if !PART {
            return self.edges.take(mask);
        }
        let ((sources, links), lane) = (self.edges.take(self.lanes), self.lane.trailing_zeros());
        let link = Short { base: links.of_lane(self.lanes, lane), ..Short::ZEROS };
        (Sources::One(sources.of_lane(self.lanes, lane)), link)
    }
}

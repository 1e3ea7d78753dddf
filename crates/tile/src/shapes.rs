//! The bytes of a program's instructions. Rows that do the same in other bundles or at other levels
//! have one *shape*, which is stored and checked once.
//!
//! Irregular jobs have new shapes in every tile, so each loop over them is one that the compiler
//! makes vectors of, or has no branch.

use std::hash::{Hash, Hasher};

use ripplecast_trace::with_newer_instructions;
use rustc_hash::FxHashMap;

use crate::column::{narrow, take, widen};
use crate::program::{Code, Instruction, LANES, Mask};
use crate::wiring::DAMAGED;
use crate::{TileError, WaitKind, Wiring};

const MAX_INSTRUCTIONS: usize = 1 << 26;

/// By head, and any for a kind that does not exist.
const CODES: [(Code, WaitKind); 64] = {
    let (mut all, mut head) = ([(Code::Row, WaitKind::Progress); 64], 0);
    while head < 8 * WaitKind::COUNT {
        (all[head], head) = ((Code::ALL[head % 8], WaitKind::ALL[head / 8]), head + 1);
    }
    all
};

fn head_of(instruction: &Instruction) -> u8 {
    (instruction.kind as u8) << 3 | instruction.code as u8
}

/// A row or a join. Its first operand is no part of its shape.
#[derive(Clone, Copy, Eq)]
struct Shape<'a>(&'a [Instruction]);

#[inline(always)]
fn word_of(it: &Instruction) -> u64 {
    it.code as u64 | (it.kind as u64) << 8 | u64::from(it.mask) << 16 | u64::from(it.operand) << 32
}

impl PartialEq for Shape<'_> {
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        let first = u64::from((word_of(&self.0[0]) ^ word_of(&other.0[0])) as u32);
        let rest = self.0[1..].iter().zip(&other.0[1..]).map(|(a, b)| word_of(a) ^ word_of(b));
        self.0.len() == other.0.len() && rest.fold(first, |any, unlike| any | unlike) == 0
    }
}

impl Hash for Shape<'_> {
    #[inline(always)]
    fn hash<H: Hasher>(&self, state: &mut H) {
        let words = self.0[1..].iter().map(word_of);
        state.write_u64(
            words.fold(self.0[0].mask.into(), |all: u64, it| all.rotate_left(5).wrapping_add(it)),
        );
    }
}

pub(crate) fn write(instructions: &[Instruction], out: &mut Vec<u8>) {
    let mut known = FxHashMap::<Shape, u32>::default();
    let [mut operands, mut lengths, mut shapes, mut firsts] = [const { Vec::new() }; 4];
    let (mut heads, mut masks) = (Vec::new(), Vec::new());
    for unit in instructions.chunk_by(|_, next| !matches!(next.code, Code::Row | Code::Join)) {
        firsts.push(unit[0].operand);
        shapes.push(*known.entry(Shape(unit)).or_insert_with(|| {
            operands.push(0);
            operands.extend(unit[1..].iter().map(|it| it.operand));
            heads.extend(unit.iter().map(head_of));
            masks.extend(unit.iter().map(|it| it.mask.to_le_bytes()));
            lengths.push(unit.len() as u32);
            lengths.len() as u32 - 1
        }));
    }
    [operands, lengths, shapes, firsts].iter().for_each(|column| narrow(column, out));
    out.extend(heads);
    out.extend(masks.as_flattened());
}

/// Also gives how many inputs the joins have.
pub(crate) fn read(
    tables: &Wiring,
    bytes: &mut &[u8],
) -> Result<(Vec<Instruction>, u64), TileError> {
    let [operands, lengths, shapes, firsts] =
        [widen(bytes)?, widen(bytes)?, widen(bytes)?, widen(bytes)?];
    let heads = take(bytes, operands.len())?;
    let masks = take(bytes, 2 * operands.len())?.as_chunks().0;
    let all = with_newer_instructions(
        #[inline(always)]
        || instructions_of((heads, masks, &operands), tables.classes.len() as u32, lengths.len()),
    );
    let mut rest = all.as_deref().ok_or(DAMAGED)?;
    let shape = |&length: &u32| {
        let own = rest.split_off(..length as usize)?;
        matches!(own.first()?.code, Code::Row | Code::Join).then_some(own)
    };
    let known: Vec<_> = lengths.iter().map(shape).collect::<Option<_>>().ok_or(DAMAGED)?;
    let length = |&shape: &u32| known.get(shape as usize).map_or(MAX_INSTRUCTIONS, |own| own.len());
    let count: usize = shapes.iter().map(length).sum();
    if count >= MAX_INSTRUCTIONS || shapes.len() != firsts.len() {
        return Err(DAMAGED);
    }
    let (mut instructions, mut joins, mut inputs) = (Vec::with_capacity(count), 0, 0);
    for (&shape, &operand) in shapes.iter().zip(&firsts) {
        let (first, own) = (instructions.len(), known[shape as usize]);
        instructions.extend_from_slice(own);
        instructions[first].operand = operand;
        let tracks =
            u64::from(operand) * LANES as u64 + u64::from(Mask::BITS - own[0].mask.leading_zeros());
        match own[0].code {
            Code::Join if operand > 0 => (joins, inputs) = (joins + 1, inputs + u64::from(operand)),
            Code::Row if tracks <= tables.tracks.into() => {}
            _ => return Err(DAMAGED),
        }
    }
    (joins == tables.joins).then_some((instructions, inputs)).ok_or(DAMAGED)
}

/// Those of so many shapes, one after the other, if they are in an order that the engine can run.
#[inline(always)]
fn instructions_of(
    (heads, masks, operands): (&[u8], &[[u8; 2]], &[u32]),
    classes: u32,
    shapes: usize,
) -> Option<Vec<Instruction>> {
    use Code::{Cut, Edge, Join, Row, Wait, Work};
    let is = |head: u8, code: Code| head & 7 == code as u8;
    let may_follow = |before: u8, head: u8| {
        let is_wait = is(head, Wait) | is(head, Cut);
        (is(head, Row) | is(head, Join) | !is(before, Join))
            & (!is_wait | is(before, Row))
            & (!is(head, Edge) | is(before, Wait) | is(before, Edge))
            & (head >> 3 < WaitKind::COUNT as u8)
    };
    let pairs = heads.iter().zip(heads.get(1..).unwrap_or_default());
    let is_in_order = pairs.fold(true, |all, (&before, &head)| all & may_follow(before, head));
    let columns = || heads.iter().zip(masks).zip(operands);
    let (mut firsts, mut faults) = (0u32, 0u32);
    for ((&head, &mask), &operand) in columns() {
        let has_class = is(head, Wait) | is(head, Cut) | is(head, Work);
        firsts += u32::from(is(head, Row) | is(head, Join));
        faults |= u32::from(has_class & (operand >= classes))
            | u32::from(!is(head, Join) & (u16::from_le_bytes(mask) == 0));
    }
    if !is_in_order || faults != 0 || firsts as usize != shapes {
        return None;
    }
    let first = Instruction { code: Row, kind: WaitKind::LateSender, mask: 0, operand: 0 };
    let mut all = vec![first; heads.len()];
    for (own, ((&head, &mask), &operand)) in all.iter_mut().zip(columns()) {
        let (code, kind) = CODES[usize::from(head) % CODES.len()];
        *own = Instruction { code, kind, mask: u16::from_le_bytes(mask), operand };
    }
    Some(all)
}

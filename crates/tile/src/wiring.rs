//! All of a [`Program`](crate::Program) but its peers and times, and its bytes before compression.
//!
//! Wiring that decodes has every index in range, and instructions that use up its lists exactly.

use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};

use crate::column::{from_deltas, narrow, to_deltas, widen};
use crate::program::{Class, Code, Cut, Instruction, LANES, Prefix, Stage};
use crate::{Link, TileError, WaitKind};

const MAX_SLOTS: u64 = 1 << 27;
const MAX_TRACKS: u32 = 1 << 24;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wiring {
    pub tracks: u32,
    pub carried: u32,
    pub posts: u32,
    pub joins: u32,
    pub classes: Vec<Class>,
    pub links: Vec<Link>,
    /// How many values each has. They are in the order in which they become known.
    pub inlets: Vec<u32>,
    pub outlets: Vec<u32>,
    pub cuts: Vec<Cut>,

    #[serde(skip)]
    pub instructions: Vec<Instruction>,
    #[serde(skip)]
    pub stages: Vec<Stage>,
    #[serde(skip)]
    pub needs: Vec<Prefix>,
    #[serde(skip)]
    pub sends: Vec<Prefix>,
    /// For each lane of each edge instruction, and once for each cut instruction.
    #[serde(skip)]
    pub edge_slot: Vec<u32>,
    #[serde(skip)]
    pub edge_link: Vec<u32>,
    #[serde(skip)]
    pub join_slot: Vec<u32>,
    #[serde(skip)]
    pub outlet_slot: Vec<u32>,
    #[serde(skip)]
    pub carry: Vec<u32>,
}

impl Wiring {
    pub fn bundles(&self) -> usize {
        (self.tracks as usize).div_ceil(LANES)
    }

    pub fn first_inlet_slot(&self) -> u32 {
        self.carried + self.posts
    }

    pub fn first_join_slot(&self) -> u32 {
        self.first_inlet_slot() + self.inlets.iter().sum::<u32>()
    }

    pub fn slots(&self) -> u32 {
        self.first_join_slot() + self.joins
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        fn field<T>(items: &[T], of: impl Fn(&T) -> u32) -> Vec<u32> {
            items.iter().map(of).collect()
        }
        let mut bytes = postcard::to_stdvec(self).expect("wiring serialises");
        for column in [
            &field(&self.instructions, |it| (it.kind as u32) << 3 | it.code as u32),
            &field(&self.instructions, |it| it.mask.into()),
            &field(&self.instructions, |it| it.operand),
            &to_deltas(&field(&self.stages, |stage| stage.level)),
            &to_deltas(&field(&self.stages, |stage| stage.instructions)),
            &to_deltas(&field(&self.stages, |stage| stage.needs)),
            &to_deltas(&field(&self.stages, |stage| stage.sends)),
            &field(&self.needs, |need| need.channel),
            &field(&self.needs, |need| need.values),
            &field(&self.sends, |send| send.channel),
            &field(&self.sends, |send| send.values),
            &to_deltas(&self.edge_slot),
            &self.edge_link,
            &to_deltas(&self.join_slot),
            &to_deltas(&self.outlet_slot),
            &to_deltas(&self.carry),
        ] {
            narrow(column, &mut bytes);
        }
        bytes
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Result<Self, TileError> {
        let (tables, mut columns) = postcard::take_from_bytes::<Self>(bytes)
            .map_err(|_| TileError::Damaged("its tables do not parse"))?;
        let mut next = || widen(&mut columns);
        let instructions = (next()?.into_iter().zip(next()?).zip(next()?))
            .map(|((head, mask), operand)| Instruction {
                code: Code::ALL[head as usize & 7],
                kind: WaitKind::ALL[(head as usize >> 3).min(WaitKind::COUNT - 1)],
                mask: mask as u16,
                operand,
            })
            .collect();
        let [levels, ends, needs, sends] = [next()?, next()?, next()?, next()?].map(from_deltas);
        let stages = (levels.into_iter().zip(ends).zip(needs).zip(sends))
            .map(|(((level, instructions), needs), sends)| Stage {
                level,
                instructions,
                needs,
                sends,
            })
            .collect();
        let mut prefixes = || -> Result<Vec<Prefix>, TileError> {
            let pairs = next()?.into_iter().zip(next()?);
            Ok(pairs.map(|(channel, values)| Prefix { channel, values }).collect())
        };
        let (needs, sends) = (prefixes()?, prefixes()?);
        let wiring = Self {
            instructions,
            stages,
            needs,
            sends,
            edge_slot: from_deltas(next()?),
            edge_link: next()?,
            join_slot: from_deltas(next()?),
            outlet_slot: from_deltas(next()?),
            carry: from_deltas(next()?),
            ..tables
        };
        let is_whole = wiring.has_its_slots() && wiring.has_its_stages() && wiring.has_its_rows();
        is_whole.then_some(wiring).ok_or(TileError::Damaged("its wiring does not add up"))
    }

    fn has_its_slots(&self) -> bool {
        let [inlets, outlets]: [u64; 2] =
            [&self.inlets, &self.outlets].map(|values| values.iter().copied().map(u64::from).sum());
        let slots =
            [self.carried, self.posts, self.joins].map(u64::from).iter().sum::<u64>() + inlets;
        let below = |values: &[u32], limit: u64| {
            // The sign tells, and every processor has vectors for that.
            let last = (limit.min(MAX_SLOTS) as u32).wrapping_sub(1);
            values.iter().fold(0, |signs, &value| signs | value | last.wrapping_sub(value)) >> 31
                == 0
        };
        slots <= MAX_SLOTS
            && self.tracks <= MAX_TRACKS
            && outlets == self.outlet_slot.len() as u64
            && self.edge_link.len() == self.edge_slot.len()
            && below(&self.edge_link, self.links.len().max(1) as u64)
            && self.cuts.iter().all(|cut| below(&[cut.own_last, cut.last], slots))
            && [&self.edge_slot, &self.join_slot, &self.outlet_slot, &self.carry]
                .iter()
                .all(|column| below(column, slots))
    }

    fn has_its_stages(&self) -> bool {
        let ends =
            |stage: &Stage| [stage.instructions, stage.needs, stage.sends].map(|n| n as usize);
        let rises = |a: &Stage, b: &Stage| ends(a).iter().zip(ends(b)).all(|(&a, b)| a <= b);
        let begins_whole = |stage: &Stage| {
            let first = self.instructions.get(stage.instructions as usize);
            first.is_none_or(|first| matches!(first.code, Code::Row | Code::Join))
        };
        let inlet = |channel: u32| self.inlets.get(channel as usize).copied();
        let outlet = |channel: u32| self.outlets.get(channel as usize).copied();
        self.stages.is_sorted_by(rises)
            && self.stages.last().map(ends)
                == Some([self.instructions.len(), self.needs.len(), self.sends.len()])
            && [Stage::default()].iter().chain(&self.stages).all(begins_whole)
            && self.needs.iter().all(|need| Some(need.values) <= inlet(need.channel))
            && self.sends.iter().all(|send| Some(send.values) <= outlet(send.channel))
    }

    /// Irregular jobs check new wiring in every tile, so this has no branch to mispredict.
    fn has_its_rows(&self) -> bool {
        use Code::{Cut, Edge, Join, Post, Row, Wait, Work};
        /// For each code, a bit for each that it may follow.
        const FOLLOWS: [u8; 8] = {
            let mut all = [!(1 << Join as u8); 8];
            (all[Row as usize], all[Join as usize]) = (!0, !0);
            (all[Wait as usize], all[Cut as usize]) = (1 << Row as u8, 1 << Row as u8);
            all[Edge as usize] = 1 << Wait as u8 | 1 << Edge as u8;
            all
        };
        const ONES: [u8; 256] = {
            let (mut all, mut byte) = ([0; 256], 0usize);
            while byte < 256 {
                (all[byte], byte) = (byte.count_ones() as u8, byte + 1);
            }
            all
        };
        let mut limits = [u64::MAX; 8];
        [Wait, Cut, Work]
            .iter()
            .for_each(|&code| limits[code as usize] = self.classes.len() as u64);
        limits[Edge as usize] = if self.links.is_empty() { 0 } else { 2 };
        let (mut posts, mut edges, mut joins, mut inputs, mut last_track) = (0, 0, 0, 0, 0);
        let (mut row, mut before, mut is_whole) = (0, Join, true);
        for &Instruction { code, mask, operand, .. } in &self.instructions {
            let (is, operand) = (|wanted| u64::from(code == wanted), u64::from(operand));
            let lanes = u64::from(ONES[usize::from(mask >> 8)] + ONES[usize::from(mask & 255)]);
            posts += is(Post) * lanes;
            edges += is(Edge) * lanes + is(Cut);
            (joins, inputs) = (joins + is(Join), inputs + is(Join) * operand);
            last_track = last_track.max(is(Row) * (operand << LANES | u64::from(mask)));
            row = select_unpredictable(code == Row, mask, row);
            is_whole &= (FOLLOWS[code as usize] >> before as u8 & 1 == 1)
                & (operand < limits[code as usize])
                & (mask & !row == 0)
                & (is(Join) * operand + (1 - is(Join)) * lanes > 0);
            before = code;
        }
        let tracks = (last_track >> LANES) * LANES as u64
            + u64::from(u16::BITS - (last_track as u16).leading_zeros());
        is_whole
            && tracks <= self.tracks.into()
            && [posts, joins] == [self.posts, self.joins].map(u64::from)
            && [edges, inputs] == [self.edge_slot.len(), self.join_slot.len()].map(|len| len as u64)
    }
}

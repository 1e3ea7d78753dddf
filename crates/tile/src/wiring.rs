//! All of a [`Program`](crate::Program) but its peers and times, and its bytes before compression.
//!
//! Wiring that decodes has every index in range, and instructions that use up its lists exactly.
//! Only its edges and posts are checked later, by those who expand them: the engine takes any without harm.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use ripplecast_trace::with_newer_instructions;
use serde::{Deserialize, Serialize};

use crate::column::{from_deltas, narrow, to_deltas, widen};
use crate::edges::Edges;
use crate::program::{Class, Code, Cut, Instruction, LANES, Prefix, Stage};
use crate::{Link, TileError, shapes};

pub(crate) const DAMAGED: TileError = TileError::Damaged("its wiring does not add up");
const MAX_SLOTS: u64 = 1 << 27;
const MAX_TRACKS: u32 = 1 << 24;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wiring {
    pub tracks: u32,
    pub carried: u32,
    pub posts: u32,
    pub joins: u32,
    /// Those of compute come first.
    pub classes: Vec<Class>,
    pub links: Links,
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
    #[serde(skip)]
    pub edge_stream: Bytes,
    #[serde(skip)]
    pub(crate) edges: OnceLock<Option<Arc<Edges>>>,
    #[serde(skip)]
    pub join_slot: Vec<u32>,
    #[serde(skip)]
    pub outlet_slot: Vec<u32>,
    #[serde(skip)]
    pub carry: Vec<u32>,
}

/// Most runs need only their number, and an irregular job has thousands in each tile.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Links {
    pub count: u32,
    bytes: Bytes,
}

impl Links {
    pub(crate) fn new(links: &[Link]) -> Self {
        let bytes = postcard::to_stdvec(links).expect("links serialise").into();
        Self { count: links.len() as u32, bytes }
    }

    pub fn decode(&self) -> Result<Vec<Link>, TileError> {
        let links = postcard::from_bytes::<Vec<Link>>(&self.bytes).ok();
        links.filter(|links| links.len() == self.count as usize).ok_or(DAMAGED)
    }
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
        shapes::write(&self.instructions, &mut bytes);
        for column in [
            &to_deltas(&field(&self.stages, |stage| stage.level)),
            &to_deltas(&field(&self.stages, |stage| stage.instructions)),
            &to_deltas(&field(&self.stages, |stage| stage.needs)),
            &to_deltas(&field(&self.stages, |stage| stage.sends)),
            &field(&self.needs, |need| need.channel),
            &field(&self.needs, |need| need.values),
            &field(&self.sends, |send| send.channel),
            &field(&self.sends, |send| send.values),
            &to_deltas(&self.join_slot),
            &to_deltas(&self.outlet_slot),
            &to_deltas(&self.carry),
        ] {
            narrow(column, &mut bytes);
        }
        bytes.extend(&self.edge_stream);
        bytes
    }

    pub(crate) fn from_bytes(bytes: &Bytes) -> Result<Self, TileError> {
        let (tables, mut columns) = postcard::take_from_bytes::<Self>(bytes)
            .map_err(|_| TileError::Damaged("its tables do not parse"))?;
        let (instructions, inputs) = shapes::read(&tables, &mut columns)?;
        let mut next = || widen(&mut columns);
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
            join_slot: from_deltas(next()?),
            outlet_slot: from_deltas(next()?),
            carry: from_deltas(next()?),
            edge_stream: bytes.slice_ref(columns),
            ..tables
        };
        let is_whole = wiring.has_its_slots(inputs) && wiring.has_its_stages();
        is_whole.then_some(wiring).ok_or(DAMAGED)
    }

    fn has_its_slots(&self, inputs: u64) -> bool {
        let [inlets, outlets]: [u64; 2] =
            [&self.inlets, &self.outlets].map(|values| values.iter().copied().map(u64::from).sum());
        let slots =
            [self.carried, self.posts, self.joins].map(u64::from).iter().sum::<u64>() + inlets;
        slots <= MAX_SLOTS
            && self.tracks <= MAX_TRACKS
            && self.links.count as usize <= self.links.bytes.len()
            && outlets == self.outlet_slot.len() as u64
            && inputs == self.join_slot.len() as u64
            && self.cuts.iter().all(|cut| below(&[cut.own_last, cut.last], slots))
            && [&self.join_slot, &self.outlet_slot, &self.carry]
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

    /// The stream's edges, once they and the posts are known to be in range.
    pub fn edges(&self) -> Result<&Arc<Edges>, TileError> {
        let expand = || {
            with_newer_instructions(
                #[inline(always)]
                || self.expand(),
            )
        };
        self.edges.get_or_init(expand).as_ref().ok_or(DAMAGED)
    }

    #[inline(always)]
    fn expand(&self) -> Option<Arc<Edges>> {
        let edges = Edges::of_stream(&self.edge_stream, &self.instructions)?;
        let (mut row, mut strays, mut posts) = (0, 0, 0);
        for &Instruction { code, mask, .. } in &self.instructions {
            row = if code == Code::Row { mask } else { row };
            strays |= mask & !row;
            posts += u64::from(mask.count_ones()) * u64::from(code == Code::Post);
        }
        let is_whole = strays == 0
            && posts == u64::from(self.posts)
            && below(&edges.slots, self.slots().into())
            && below(&edges.links, self.links.count.max(1).into())
            && (self.links.count > 0 || self.instructions.iter().all(|it| it.code != Code::Edge));
        is_whole.then_some(edges.into())
    }
}

#[inline(always)]
fn below(values: &[u32], limit: u64) -> bool {
    // The sign tells, and every processor has vectors for that.
    let last = (limit.min(MAX_SLOTS) as u32).wrapping_sub(1);
    values.iter().fold(0, |signs, &value| signs | value | last.wrapping_sub(value)) >> 31 == 0
}

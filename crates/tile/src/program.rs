//! A tile contracted to its waits, as instructions that each serve up to [`LANES`] ranks at once.
//!
//! Track `t` is lane `t % LANES` of *bundle* `t / LANES`. A *row* is some lanes of one bundle at one
//! level: their wait, and then their *leg*, which is all that they do until the next. In a leg,
//! neighbouring events that every scenario treats alike are one piece of work.
//!
//! Slots are grouped as a [`Tile`](crate::Tile)'s are, but posts are numbered in the order of the
//! instructions. Rows and joins stand in an order that satisfies every edge of the window.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::packed::{Pack, take_all};
use crate::{Inlet, Outlet, RegionId, WaitKind, Wiring, WorkKind};

pub const LANES: usize = 16;
/// A bit for each lane.
pub type Mask = u16;

/// The lanes of a mask, ascending.
#[inline(always)]
pub fn lanes_of(mut mask: Mask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lane = (mask != 0).then(|| mask.trailing_zeros() as usize % LANES)?;
        mask &= mask - 1;
        Some(lane)
    })
}

/// What an instruction does, what its operand is, and what its pack of the times holds, if it has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    /// Begins a row of the bundle `operand`.
    Row,
    /// The ranks go on in a phase. The pack has its number.
    Enter,
    /// A piece of work of the class `operand`. The pack has its recorded length.
    Work,
    /// Fills the next post slots. They come of work in the region `operand`.
    Post,
    /// A call of the class `operand` waits for the edges that follow. The pack has the number of its
    /// event, less that of the rank's previous wait in the tile or else its first event, modulo 2^32.
    Wait,
    /// Takes the next edges, which are of a collective if `operand` is 1. The pack has what each
    /// costs less than the dearest of its link.
    Edge,
    /// As a wait, but for the last entry into a cut, which is the slot of the next edge.
    Cut,
    /// Fills the next join slot with the latest of the next `operand` inputs. It is in no row.
    Join,
}

impl Code {
    pub(crate) const ALL: [Self; 8] = [
        Self::Row,
        Self::Enter,
        Self::Work,
        Self::Post,
        Self::Wait,
        Self::Edge,
        Self::Cut,
        Self::Join,
    ];

    #[inline]
    pub fn has_pack(self) -> bool {
        !matches!(self, Self::Row | Self::Post | Self::Join)
    }
}

/// Its fields lie in this order, so that one load reads them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub struct Instruction {
    pub code: Code,
    /// For an edge or a cut.
    pub kind: WaitKind,
    pub mask: Mask,
    pub operand: u32,
}

/// All that a scenario can tell about a piece of work, apart from its rank and phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Class {
    pub region: RegionId,
    pub kind: WorkKind,
}

/// Instructions that need nothing from other shards once they have begun. Each field but the level
/// is where its part of a list ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stage {
    /// It needs only values from stages of a lower level, in any shard.
    pub level: u32,
    pub instructions: u32,
    pub needs: u32,
    pub sends: u32,
}

/// The first `values` of one of the inlets or outlets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prefix {
    pub channel: u32,
    pub values: u32,
}

/// A collective of all ranks that nothing else crosses. Every tile of the window lists the same.
///
/// The stages from `gather_level` on only find the last entry into it. The ranks wait for that in
/// a stage of its own, at `wait_level`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub gather_level: u32,
    pub wait_level: u32,
    /// The slot with this shard's last entry, and that with the last of all.
    pub own_last: u32,
    pub last: u32,
}

/// What a run reads of a tile. Windows of a loop have the same wiring and other times, and so do
/// shards that play the same part.
#[derive(Clone, Debug)]
pub struct Program {
    pub wiring: Arc<Wiring>,
    /// The wiring's, with the shards at their other ends. Ascending by shard.
    pub inlets: Vec<Inlet>,
    pub outlets: Vec<Outlet>,
    /// A stream of packs, which begins with the [`Preamble`].
    pub times: Bytes,
}

/// The start of a program's times.
#[derive(Debug)]
pub struct Preamble<'a> {
    /// Of any piece of work.
    pub longest_ns: i64,
    /// For each link, its dearest cost.
    pub link_cost_ns: Vec<i64>,
    /// A pack of first events for each bundle, and then the packs of the instructions.
    pub rest: &'a [u8],
}

impl Program {
    pub fn preamble(&self) -> Preamble<'_> {
        let (mut rest, links) = (&self.times[..], self.wiring.links.count as usize);
        let longest_ns = Pack::take(&mut rest, 1).get(0);
        let mut link_cost_ns = take_all(&mut rest, links);
        link_cost_ns.resize(links, 0);
        Preamble { longest_ns, link_cost_ns, rest }
    }
}

//! A window's *route*: the rows of all its shards in one order that satisfies every edge, with no times.
//! Windows of a loop share one.
//!
//! Rows that need nothing from each other make a *batch*, which runs as columns: all their edges, then
//! each one's first piece of work, and so on. The loop over a column is short, and never waits.
//!
//! A post appends all its lanes to the window's *values*, after those that were carried in, and an edge
//! names its causes by their places there. So a value that crosses shards is never copied. None is read
//! from further back than the route's `reach`, so a ring of that size holds them.

use ripplecast_tile::program::{LANES, Mask};

use super::origins::Origins;
use crate::vector::Lanes;

/// The place of the first value. A run of places may begin up to a row before its first lane's.
pub(super) const FIRST_PLACE: u32 = LANES as u32;

/// The place of the first post of a window that begins with so many values.
pub(super) fn first_post(entering: usize) -> u32 {
    FIRST_PLACE + entering as u32
}

/// The most rows in a batch.
pub(super) const BATCH_ROWS: usize = u64::BITS as usize;

/// So many of the route's next edges, or of its next works.
#[derive(Clone, Copy, Debug)]
pub(super) enum Column {
    /// Of its next waits, which the next column's edges end. Only noise that is [drawn](super::draws) needs them.
    Waits(u32),
    Edges(u32),
    /// It posts the latest cause at the edges' `bundle`, in every lane. It has no lengths.
    Join(u32),
    Works(u32),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Wait {
    pub bundle: u32,
    pub mask: Mask,
    pub is_cut: bool,
}

/// A lane's cause lies at its own number plus the first of `starts`, or the second if it is among `second`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Edge {
    /// Bundles are counted through all shards.
    pub bundle: u32,
    pub mask: Mask,
    pub second: Mask,
    pub starts: [u32; 2],
}

impl Edge {
    /// In place of the second start: the first is the one cause of all lanes.
    pub const ONE: u32 = u32::MAX;
    /// The same: the first is an index into the route's `places`.
    pub const ANY: u32 = u32::MAX - 1;

    /// That of one lane's cause.
    pub fn place(&self, places: &[Lanes<i32>], lane: usize) -> u32 {
        match self.starts {
            [place, Self::ONE] => place,
            [at, Self::ANY] => places[at as usize].0[lane] as u32,
            starts => starts[usize::from(self.second >> lane & 1)] + lane as u32,
        }
    }
}

/// A piece of work, and then a post at `place` unless that is 0.
#[derive(Clone, Copy, Debug)]
pub(super) struct Work {
    pub bundle: u32,
    pub place: u32,
    pub mask: Mask,
    /// These lanes cannot stay inside a detour, even if they have no work.
    pub waited: Mask,
    /// A bit for each source that interrupts it.
    pub noise: u32,
}

/// How much of a route is done.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Mark {
    pub stages: usize,
    pub columns: usize,
    pub edges: usize,
    pub works: usize,
}

/// All ranks are about to wait for the last entry into a cut, which lies at each of the `places`.
#[derive(Debug)]
pub(super) struct Cut {
    pub mark: Mark,
    pub places: Vec<u32>,
}

#[derive(Debug, Default)]
pub(super) struct Route {
    /// Its stages, as they are counted through all tiles.
    pub stages: Vec<u32>,
    pub columns: Vec<Column>,
    pub waits: Vec<Wait>,
    pub edges: Vec<Edge>,
    pub places: Vec<Lanes<i32>>,
    pub works: Vec<Work>,
    pub cuts: Vec<Cut>,
    /// How many values it begins with, in whole rows for each shard, and the end of its places.
    pub entering: usize,
    pub values: u32,
    pub reach: u32,
    /// The places of the values that the next window begins with, in whole rows for each shard.
    pub carry: Vec<u32>,
    /// Those of the values that decide where a carried one came from.
    pub noted: Vec<u32>,
    pub origins: Origins,
}

impl Route {
    pub fn bytes(&self) -> usize {
        let Self { stages, columns, edges, places, works, cuts, carry, noted, origins, .. } = self;
        let lists = size_of_val(&*self.waits)
            + size_of_val(&**columns)
            + size_of_val(&**edges)
            + size_of_val(&**works);
        let rest = size_of_val(&**places) + 2 * size_of_val(&**cuts) + origins.bytes();
        lists + rest + 4 * (stages.len() + carry.len() + noted.len())
    }
}

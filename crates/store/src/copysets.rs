//! Copysets: disjoint triples of servers, each of which holds the same groups.
//!
//! A server then shares data with two others, and an outage takes every copy of something only if
//! it takes a whole triple. An owner keeps the sets that were in use when it was made, so a cluster
//! that grows moves nothing.
//!
//! An import's groups go round all sets, one to each. A running job gives each set a *block* of
//! neighbouring groups, so that a host sends to one set and the job has a small *crew* of holders.
//! Placement must not depend on how far a server's catalogue has come, so the trace's id says which.

use serde::{Deserialize, Serialize};

use ripplecast_trace::ServerId;

use crate::record::{Group, mix};
use crate::{COPIES, GROUP_RANKS, Owner};

/// A run's blobs are few, and its readers should not need the whole cluster for them.
const SETS_PER_RUN: u32 = 8;
/// A member that is away is stood in for by servers of this many other sets, which share the repair.
const STAND_IN_SETS: usize = 4;

pub type Copyset = [ServerId; COPIES];

/// How many neighbouring groups of a trace share a set, as a power of two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Block(u8);

impl Block {
    const SIZES: u8 = 4;
    /// A job that is on all sets gives each so many blocks, so that their shares are nearly equal.
    const LEAST_PER_SET: u32 = 8;

    /// The largest for a job that then takes at most half of the sets, and otherwise one that fills all evenly.
    pub fn for_running_job(ranks: u32, sets: usize) -> Self {
        let blocks = |size: Self| ranks.div_ceil(GROUP_RANKS * size.groups()) as usize;
        let largest = Self(Self::SIZES - 1);
        let is_even = |size: &Self| blocks(*size) >= sets * Self::LEAST_PER_SET as usize;
        match 2 * blocks(largest) <= sets {
            true => largest,
            false => (2..Self::SIZES).rev().map(Self).find(is_even).unwrap_or(Self(1)),
        }
    }

    /// That of an owner, where ids say it from the trace after `marked_after` on.
    pub fn of(owner: Owner, marked_after: Option<u64>) -> Self {
        match owner {
            Owner::Trace(id) if marked_after.is_some_and(|last| id > last) => {
                Self((owner.number() % u64::from(Self::SIZES)) as u8)
            }
            _ => Self::default(),
        }
    }

    /// The first number of a trace, from `least` on, that stands for this size.
    pub fn next_number(self, least: u64) -> u64 {
        let sizes = u64::from(Self::SIZES);
        least + (u64::from(self.0) + sizes - least % sizes) % sizes
    }

    pub(crate) fn groups(self) -> u32 {
        1 << self.0
    }
}

/// The sets of the traces and runs that were made in one span of time. The catalogue stores it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    /// The highest ids that were given out before it began.
    pub last_trace: u64,
    pub last_run: u64,
    /// With none, groups are scattered over all servers, as they are before the first era.
    pub sets: Vec<Copyset>,
}

impl Era {
    /// The index of an owner's era among `eras`, which are oldest first.
    pub fn of(owner: Owner, eras: &[Self]) -> Option<usize> {
        let began_before = |era: &Self| match owner {
            Owner::Trace(id) | Owner::Summary(id) => era.last_trace < id,
            Owner::Run(id) => era.last_run < id,
        };
        eras.partition_point(began_before).checked_sub(1)
    }

    /// A group's set, with each member first in turn, and the servers that stand in for them.
    pub(crate) fn place(
        &self,
        group: Group,
        block: Block,
    ) -> Option<(Copyset, impl Iterator<Item = ServerId>)> {
        let (id, step) = match group.owner {
            Owner::Trace(id) | Owner::Summary(id) => (id, group.number / block.groups()),
            Owner::Run(id) => (!id, group.number % SETS_PER_RUN),
        };
        let (count, position) = (self.sets.len(), (mix(id) >> 40) as usize + step as usize);
        let mut set = self.sets[position.checked_rem(count)?];
        set.rotate_left((position / count + (group.number % block.groups()) as usize) % COPIES);
        let stand_ins = (1..=STAND_IN_SETS).flat_map(move |by| self.sets[(position + by) % count]);
        Some((set, stand_ins))
    }
}

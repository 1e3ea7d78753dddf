//! Copysets: disjoint triples of servers, each of which holds the same groups.
//!
//! A server then shares data with two others, and an outage takes every copy of something only if
//! it takes a whole triple. An owner keeps the sets that were in use when it was made, so a cluster
//! that grows moves nothing.

use serde::{Deserialize, Serialize};

use ripplecast_trace::ServerId;

use crate::record::{Group, mix};
use crate::{COPIES, Owner};

/// A run's blobs are few, and its readers should not need the whole cluster for them.
const SETS_PER_RUN: u32 = 8;
/// A member that is away is stood in for by servers of this many other sets, which share the repair.
const STAND_IN_SETS: usize = 4;

pub type Copyset = [ServerId; COPIES];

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
    pub(crate) fn place(&self, group: Group) -> Option<(Copyset, impl Iterator<Item = ServerId>)> {
        let (id, step) = match group.owner {
            Owner::Trace(id) | Owner::Summary(id) => (id, group.number),
            Owner::Run(id) => (!id, group.number % SETS_PER_RUN),
        };
        let (count, position) = (self.sets.len(), (mix(id) >> 40) as usize + step as usize);
        let mut set = self.sets[position.checked_rem(count)?];
        set.rotate_left(position / count % COPIES);
        let stand_ins = (1..=STAND_IN_SETS).flat_map(move |by| self.sets[(position + by) % count]);
        Some((set, stand_ins))
    }
}

//! The values of one tile's slots, and the batches in which they travel between partitions.

use ripplecast_tile::program::{LANES, Mask};
use ripplecast_tile::{Arrival, Inlet, RegionId, ShardId, WindowId};
use ripplecast_trace::{Nanos, RankId};
use serde::{Deserialize, Serialize};

use super::SimError;
use crate::vector::{Vector, prefetch};

/// The time in a slot that a scheduler is waiting for.
pub(super) const UNFILLED: i64 = i64::MIN;
pub(super) const STRAY: SimError =
    SimError::Inconsistent("two tiles disagree on what they exchange");

#[derive(Debug, Default)]
pub(super) struct Slots {
    pub times: Vec<i64>,
    /// A rank times 2^32, plus a region.
    pub origins: Vec<i64>,
}

impl Slots {
    /// They may hold anything.
    pub fn make_room(&mut self, count: u32) {
        let count = (count as usize).max(LANES);
        if self.times.len() < count {
            *self = Self { times: vec![0; count + count / 8], origins: vec![0; count + count / 8] };
        }
    }

    /// Asks for the memory around a slot.
    #[inline(always)]
    pub fn prefetch(&self, slot: Option<&u32>) {
        let first = slot.map_or(0, |&slot| (slot as usize).wrapping_sub(LANES / 2));
        prefetch(&self.times, first, 192);
        prefetch(&self.origins, first, 192);
    }

    #[inline]
    pub fn get(&self, slot: u32) -> Arrival {
        let (time, origin) = (Nanos(self.times[slot as usize]), self.origins[slot as usize]);
        Arrival { time, rank: RankId((origin >> 32) as u32), region: RegionId(origin as u32) }
    }

    #[inline]
    pub fn set(&mut self, slot: u32, Arrival { time, rank, region }: Arrival) {
        self.times[slot as usize] = time.0;
        self.origins[slot as usize] = i64::from(rank.0) << 32 | i64::from(region.0);
    }

    /// Fills the slots from `first` on with some of another tile's.
    #[inline]
    pub fn copy(&mut self, first: u32, from: &Self, slots: &[u32]) {
        let own = first as usize..first as usize + slots.len();
        let origins = &from.origins[..from.times.len()];
        let places = self.times[own.clone()].iter_mut().zip(&mut self.origins[own]);
        for ((time, origin), &slot) in places.zip(slots) {
            (*time, *origin) = (from.times[slot as usize], origins[slot as usize]);
        }
    }

    #[inline]
    pub fn is_filled(&self, slot: u32) -> bool {
        self.times[slot as usize] != UNFILLED
    }

    /// Fills a slot with the greatest of some others.
    #[inline(always)]
    pub fn join<V: Vector>(&mut self, slot: u32, inputs: &[u32]) {
        let mut latest = Arrival { time: Nanos(i64::MIN), ..Arrival::default() };
        for inputs in inputs.chunks(LANES) {
            let mask = Mask::MAX >> (LANES - inputs.len());
            let times = V::gather(&self.times, inputs, mask);
            let greatest = times.greatest(mask);
            if greatest >= latest.time.0 {
                for lane in
                    ripplecast_tile::program::lanes_of(times.equal(V::splat(greatest), mask))
                {
                    latest = latest.max(self.get(inputs[lane]));
                }
            }
        }
        self.set(slot, latest);
    }
}

/// Where each inlet's slots begin, and where the last ends.
#[derive(Debug, Default)]
pub(super) struct InletSlots(Vec<(ShardId, u32)>);

impl InletSlots {
    pub fn new(inlets: &[Inlet], mut first: u32) -> Self {
        let mut all = Vec::with_capacity(inlets.len() + 1);
        for inlet in inlets {
            all.push((inlet.from, first));
            first += inlet.values;
        }
        all.push((ShardId(u32::MAX), first));
        Self(all)
    }

    /// The index of the inlet from a shard, and its slots.
    #[inline]
    pub fn find(&self, from: ShardId) -> Result<(usize, std::ops::Range<u32>), SimError> {
        let inlets = &self.0[..self.0.len() - 1];
        let index = inlets.binary_search_by_key(&from, |&(own, _)| own).or(Err(STRAY))?;
        Ok((index, self.0[index].1..self.0[index + 1].1))
    }
}

/// Values for one inlet, or promises that they will be no earlier than some time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Batch {
    pub window: WindowId,
    pub variant: u32,
    pub from: ShardId,
    pub to: ShardId,
    /// Each with its place in the inlet.
    pub values: Vec<(u32, Arrival)>,
}

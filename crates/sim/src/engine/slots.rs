//! The values of one tile's slots, and the batches in which they travel between partitions.

use std::hint::select_unpredictable;
use std::ops::Range;

use ripplecast_tile::program::LANES;
use ripplecast_tile::{Arrival, GraphPlan, Inlet, RegionId, ShardId, WindowId};
use ripplecast_trace::{Nanos, RankId, with_newer_instructions};
use serde::{Deserialize, Serialize};

use super::SimError;
use super::memory::{Width, either};
use crate::span;
use crate::vector::{Word, prefetch};

/// Bounds what a damaged tile can make it allocate.
const MAX_SHARDS: u32 = 1 << 20;

pub(super) const STRAY: SimError =
    SimError::Inconsistent("two tiles disagree on what they exchange");

/// How a rank and a region make one word, an *origin*. Each has one number more, for none.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Origins {
    pub region_bits: u32,
    ranks: u32,
    regions: u32,
}

impl Origins {
    pub fn of(plan: &GraphPlan) -> Self {
        let (ranks, regions) = (plan.ranks(), plan.regions.len() as u32);
        Self { region_bits: u32::BITS - regions.leading_zeros(), ranks, regions }
    }

    pub fn are_narrow(self) -> bool {
        self.join(RankId::NONE, RegionId(u32::MAX)) <= i32::MAX.into()
    }

    #[inline(always)]
    fn join(self, rank: RankId, region: RegionId) -> i64 {
        i64::from(rank.0.min(self.ranks)) << self.region_bits
            | i64::from(region.0.min(self.regions))
    }

    #[inline(always)]
    pub fn split(self, origin: i64) -> (RankId, RegionId) {
        let below =
            |number: i64, count: u32| if number < count.into() { number as u32 } else { !0 };
        (
            RankId(below(origin >> self.region_bits, self.ranks)),
            RegionId(below(origin & ((1 << self.region_bits) - 1), self.regions)),
        )
    }
}

/// A time of [`Word::MIN`] marks a slot that a scheduler is waiting for.
#[derive(Debug, Default)]
pub(super) struct Slots<W> {
    pub times: Vec<W>,
    pub origins: Vec<W>,
    /// Where their zero lies on the segment's clock.
    pub zero_ns: i64,
    pub naming: Origins,
}

impl<W: Word> Slots<W> {
    /// They may hold anything.
    pub fn make_room(&mut self, count: u32) {
        let count = count as usize + 2 * LANES;
        if self.times.len() < count {
            [self.times, self.origins] = [(); 2].map(|()| vec![W::default(); count + count / 8]);
        }
    }

    #[inline(always)]
    pub fn prefetch(&self, first: u32, count: u32) {
        prefetch(&self.times, first as usize, count as usize * size_of::<W>());
        prefetch(&self.origins, first as usize, count as usize * size_of::<W>());
    }

    pub fn widened(&self) -> Slots<i64> {
        let time = |&ns: &W| if ns.into() == W::MIN { i64::MIN } else { ns.into() };
        let origins = self.origins.iter().map(|&origin| origin.into()).collect();
        let Self { zero_ns, naming, .. } = *self;
        Slots { times: self.times.iter().map(time).collect(), origins, zero_ns, naming }
    }

    #[inline(always)]
    fn get(&self, slot: u32) -> Arrival {
        let (rank, region) = self.naming.split(self.origins[slot as usize].into());
        Arrival { time: self.time(slot), rank, region }
    }

    #[inline(always)]
    fn time(&self, slot: u32) -> Nanos {
        Nanos(self.zero_ns.wrapping_add(self.times[slot as usize].into()))
    }

    /// Returns whether the time fits.
    #[inline(always)]
    pub fn set(&mut self, slot: u32, Arrival { time, rank, region }: Arrival) -> bool {
        self.origins[slot as usize] = W::cut(self.naming.join(rank, region));
        self.set_time(slot, time)
    }

    #[inline(always)]
    fn set_time(&mut self, slot: u32, time: Nanos) -> bool {
        let time_ns = time.0.wrapping_sub(self.zero_ns);
        self.times[slot as usize] = W::cut(time_ns);
        span::holds::<W>(time_ns)
    }

    fn get_all(&self, slots: &[u32]) -> Vec<Arrival> {
        let Self { times, origins, zero_ns, naming } = self;
        let (times, origins, zero_ns, naming) =
            (&times[..], &origins[..times.len()], *zero_ns, *naming);
        let of = move |&slot: &u32| {
            let (rank, region) = naming.split(origins[slot as usize].into());
            Arrival { time: Nanos(zero_ns.wrapping_add(times[slot as usize].into())), rank, region }
        };
        slots.iter().map(of).collect()
    }

    /// The same for the slots from `first` on.
    fn set_all(&mut self, first: u32, values: &[Arrival]) -> bool {
        let (own, zero_ns, naming) =
            (first as usize..first as usize + values.len(), self.zero_ns, self.naming);
        let places = self.times[own.clone()].iter_mut().zip(&mut self.origins[own]);
        with_newer_instructions(
            #[inline(always)]
            || {
                let mut fit = true;
                for ((time, origin), value) in places.zip(values) {
                    let time_ns = value.time.0.wrapping_sub(zero_ns);
                    (*time, *origin) =
                        (W::cut(time_ns), W::cut(naming.join(value.rank, value.region)));
                    fit &= span::holds::<W>(time_ns);
                }
                fit
            },
        )
    }

    /// The same for the slots from `first` on, with some of another tile's.
    #[inline(always)]
    fn copy<T: Word>(&mut self, first: u32, from: &Slots<T>, slots: &[u32]) -> bool {
        let own = first as usize..first as usize + slots.len();
        let (origins, by_ns) = (&from.origins[..from.times.len()], from.zero_ns - self.zero_ns);
        let places = self.times[own.clone()].iter_mut().zip(&mut self.origins[own]);
        places.zip(slots).fold(true, |fit, ((time, origin), &slot)| {
            let time_ns = by_ns.wrapping_add(from.times[slot as usize].into());
            (*time, *origin) = (W::cut(time_ns), W::cut(origins[slot as usize].into()));
            fit & span::holds::<W>(time_ns)
        })
    }

    /// Fills a slot with the greatest of some others.
    #[inline(always)]
    pub fn join(&mut self, slot: u32, inputs: &[u32]) {
        let (mut latest, mut origin) = (W::cut(W::MIN), W::cut(W::MAX));
        // A branch is foreseen only once the latest seldom changes.
        let (first, inputs) = inputs.split_at(inputs.len().min(2 * LANES));
        for &input in first {
            let (time, own) = (self.times[input as usize], self.origins[input as usize]);
            let is_greater = (time > latest) | ((time == latest) & (own < origin));
            (latest, origin) = (latest.max(time), select_unpredictable(is_greater, own, origin));
        }
        for &input in inputs {
            let time = self.times[input as usize];
            if time >= latest {
                std::hint::cold_path();
                let own = self.origins[input as usize];
                (latest, origin) = (time, if time == latest { origin.min(own) } else { own });
            }
        }
        (self.times[slot as usize], self.origins[slot as usize]) = (latest, origin);
    }
}

/// Slots on the segment's clock. A time that does not fit them widens the tile.
impl Width {
    #[inline(always)]
    pub fn get(&self, slot: u32) -> Arrival {
        either!(self, memory => memory.slots.get(slot))
    }

    #[inline(always)]
    pub fn set(&mut self, slot: u32, value: Arrival) {
        while !either!(self, memory => memory.slots.set(slot, value)) {
            self.widen();
        }
    }

    #[inline(always)]
    pub fn time(&self, slot: u32) -> Nanos {
        either!(self, memory => memory.slots.time(slot))
    }

    #[inline(always)]
    pub fn set_time(&mut self, slot: u32, time: Nanos) {
        while !either!(self, memory => memory.slots.set_time(slot, time)) {
            self.widen();
        }
    }

    pub fn get_all(&self, slots: &[u32]) -> Vec<Arrival> {
        either!(self, memory => memory.slots.get_all(slots))
    }

    /// Fills the slots from `first` on.
    pub fn set_all(&mut self, first: u32, values: &[Arrival]) {
        while !either!(self, memory => memory.slots.set_all(first, values)) {
            self.widen();
        }
    }

    pub fn copy(&mut self, first: u32, from: &Self, slots: &[u32]) {
        while !either!(self, own => either!(from, from => own.slots.copy(first, &from.slots, slots)))
        {
            self.widen();
        }
    }

    pub fn join(&mut self, slot: u32, inputs: &[u32]) {
        either!(self, memory => memory.slots.join(slot, inputs));
    }

    #[inline(always)]
    pub fn empty(&mut self, slots: Range<u32>) {
        let slots = slots.start as usize..slots.end as usize;
        match self {
            Self::Narrow(memory) => memory.slots.times[slots].fill(i32::MIN),
            Self::Wide(memory) => memory.slots.times[slots].fill(i64::MIN),
        }
    }

    /// How many of the first of some slots are filled.
    #[inline(always)]
    pub fn filled(&self, slots: &[u32]) -> usize {
        #[inline(always)]
        fn of<W: Word>(times: &[W], slots: &[u32]) -> usize {
            slots.iter().take_while(|&&slot| times[slot as usize].into() != W::MIN).count()
        }
        either!(self, memory => of(&memory.slots.times, slots))
    }

    #[inline(always)]
    pub fn is_filled(&self, slot: u32) -> bool {
        match self {
            Self::Narrow(memory) => memory.slots.times[slot as usize] != i32::MIN,
            Self::Wide(memory) => memory.slots.times[slot as usize] != i64::MIN,
        }
    }
}

/// Where each inlet's slots lie.
#[derive(Debug, Default)]
pub(super) struct InletSlots {
    /// From the first inlet's shard on: the index of that shard's inlet, and its slots.
    by_shard: Vec<Option<(u32, Range<u32>)>>,
    first: u32,
}

impl InletSlots {
    /// The inlets are ascending by shard.
    pub fn new(inlets: &[Inlet], mut slot: u32) -> Self {
        let first = inlets.first().map_or(0, |inlet| inlet.from.0);
        let count = inlets.last().map_or(0, |inlet| (inlet.from.0 - first).min(MAX_SHARDS) + 1);
        let mut by_shard = vec![None; count as usize];
        for (index, &Inlet { from, values }) in (0..).zip(inlets) {
            if let Some(own) = by_shard.get_mut((from.0 - first) as usize) {
                *own = Some((index, slot..slot + values));
            }
            slot += values;
        }
        Self { by_shard, first }
    }

    /// The index of the inlet from a shard, and its slots.
    #[inline]
    pub fn find(&self, from: ShardId) -> Result<(usize, Range<u32>), SimError> {
        match self.by_shard.get(from.0.wrapping_sub(self.first) as usize) {
            Some(Some((index, slots))) => Ok((*index as usize, slots.clone())),
            _ => Err(STRAY),
        }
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

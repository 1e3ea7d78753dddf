//! Numbers the distinct values of a sequence, in order of first appearance.

use std::hash::BuildHasher;

use ripplecast_tile::{Link, Seen};
use ripplecast_trace::{Op, prefetch};
use rustc_hash::FxBuildHasher;

const NONE: u32 = u32::MAX;
const FIRST_SLOTS: usize = 256;

/// A value that a [`Table`] can hold.
pub(crate) trait Keyed: Eq {
    /// Equal for equal values, and seldom for others. It need not be well mixed.
    fn key(&self) -> u64;
}

/// Every event passes through several of these. Hashing a few chosen fields, at a load where the
/// first probe nearly always hits, takes half the time of a general map.
#[derive(Clone, Debug)]
pub(crate) struct Table<T> {
    pub items: Vec<T>,
    slots: Vec<u32>,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { items: Vec::new(), slots: vec![NONE; FIRST_SLOTS] }
    }
}

impl<T: Keyed> Table<T> {
    #[inline(always)]
    pub fn number(&mut self, value: T) -> u32 {
        let at = self.find(&value);
        if self.slots[at] == NONE { self.add(at, value) } else { self.slots[at] }
    }

    pub fn has(&self, value: &T) -> bool {
        self.slots[self.find(value)] != NONE
    }

    /// Keeps its memory.
    pub fn clear(&mut self) {
        if !self.items.is_empty() {
            self.slots.fill(NONE);
            self.items.clear();
        }
    }

    /// Makes room for so many in all.
    pub fn reserve(&mut self, count: usize) {
        self.items.reserve(count.saturating_sub(self.items.len()));
        if least_slots(count) > self.slots.len() {
            self.spread_over(least_slots(count).next_power_of_two());
        }
    }

    /// Starts to fetch what [`Self::number`] reads first.
    #[inline(always)]
    pub fn prefetch(&self, value: &T) {
        prefetch(&self.slots[self.home(value)..][..1]);
    }

    #[inline(always)]
    fn home(&self, value: &T) -> usize {
        let mixed = value.key().wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed >> (self.slots.len() as u64 - 1).leading_zeros()) as usize
    }

    #[inline(always)]
    fn find(&self, value: &T) -> usize {
        let (mask, mut at) = (self.slots.len() - 1, self.home(value));
        while self.items.get(self.slots[at] as usize).is_some_and(|item| item != value) {
            at = (at + 1) & mask;
        }
        at
    }

    #[inline(always)]
    fn add(&mut self, at: usize, value: T) -> u32 {
        self.slots[at] = self.items.len() as u32;
        self.items.push(value);
        if least_slots(self.items.len()) > self.slots.len() {
            self.spread_over(4 * self.slots.len());
        }
        self.items.len() as u32 - 1
    }

    #[cold]
    fn spread_over(&mut self, slots: usize) {
        self.slots = vec![NONE; slots];
        for (index, item) in (0..).zip(&self.items) {
            let mut at = self.home(item);
            while self.slots[at] != NONE {
                at = (at + 1) & (slots - 1);
            }
            self.slots[at] = index;
        }
    }
}

/// A large table is fuller, so that it stays in the cache.
#[inline(always)]
fn least_slots(items: usize) -> usize {
    (8 * items).min(3 * items + 4096)
}

impl Keyed for u64 {
    fn key(&self) -> u64 {
        *self
    }
}

impl Keyed for Link {
    #[inline]
    fn key(&self) -> u64 {
        let kind = FxBuildHasher.hash_one(std::mem::discriminant(&self.kind));
        let own = u64::from(self.own.open_ns ^ self.own.latency_ns ^ self.own.per_byte_fs);
        let sizes = self.bytes ^ (self.queued_bytes ^ own).rotate_left(24);
        kind ^ (sizes << 1 | u64::from(self.off_node))
    }
}

fn seen_key(seen: &[Seen]) -> u64 {
    seen.iter().fold(0, |key, seen| key.rotate_left(7) ^ (u64::from(seen.region.0) + 1))
}

impl Keyed for &[Seen] {
    fn key(&self) -> u64 {
        seen_key(self)
    }
}

impl Keyed for Vec<Seen> {
    fn key(&self) -> u64 {
        seen_key(self)
    }
}

/// The same as `partition_point`, and quicker where that is near the start.
#[inline]
pub(crate) fn gallop<T>(items: &[T], is_before: impl Fn(&T) -> bool) -> usize {
    let (mut low, mut reach) = (0, 0);
    while items.get(low + reach).is_some_and(&is_before) {
        (low, reach) = (low + reach + 1, low / 2);
    }
    low + items[low..items.len().min(low + reach)].partition_point(is_before)
}

/// Tells apart the calls that usually share a region.
#[inline]
pub(crate) fn op_key(op: Op) -> u64 {
    match op {
        Op::Compute => 0,
        Op::Send => 1,
        Op::Isend => 2,
        Op::Recv => 3,
        Op::Irecv => 4,
        Op::Wait => 5,
        _ => 6,
    }
}

/// A hash of two words that is the same in every release and on every machine.
#[inline]
pub(crate) fn mix(a: u64, b: u64) -> u64 {
    mix_second(mix_first(a), b)
}

#[inline]
pub(crate) fn mix_first(a: u64) -> u64 {
    fold(a ^ 0x243f_6a88_85a3_08d3, 0x9e37_79b9_7f4a_7c15)
}

#[inline]
pub(crate) fn mix_second(first: u64, b: u64) -> u64 {
    fold(first.wrapping_add(b), 0xd6e8_feb8_6659_fd93)
}

#[inline]
fn fold(x: u64, odd: u64) -> u64 {
    let product = u128::from(x) * u128::from(odd);
    product as u64 ^ (product >> 64) as u64
}

#[test]
fn galloping_finds_the_partition_point() {
    for count in 0..70 {
        let items = Vec::from_iter(0..count);
        (0..=count).for_each(|point| assert_eq!(gallop(&items, |&it| it < point), point));
    }
}

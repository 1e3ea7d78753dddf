//! The slots that are held, by numbers that run through the rank's life.
//!
//! A `VecDeque` copies each new entry in a function of its own, and that copy waits for the stores
//! that have just made the entry: a twelfth of an agent's time (journal/recorder-overhead.md).

use std::ops::{Index, IndexMut, Range};

use crate::requests::Entry;

#[derive(Default)]
pub(crate) struct Slots {
    /// Its length is a power of two, and a slot's low bits are its place.
    ring: Vec<Entry>,
    pub held: Range<u64>,
}

impl Slots {
    #[inline]
    pub fn count(&self) -> usize {
        (self.held.end - self.held.start) as usize
    }

    #[inline(always)]
    pub fn push(&mut self, entry: Entry) -> u64 {
        if self.count() == self.ring.len() {
            self.grow();
        }
        let slot = self.held.end;
        self.held.end += 1;
        self[slot] = entry;
        slot
    }

    #[cold]
    fn grow(&mut self) {
        let ring = vec![Entry::Empty; (2 * self.ring.len()).max(4)];
        let mut larger = Self { ring, held: self.held.clone() };
        self.held.clone().for_each(|slot| larger[slot] = self[slot]);
        *self = larger;
    }

    #[inline(always)]
    fn place(&self, slot: u64) -> usize {
        debug_assert!(self.held.contains(&slot), "only a slot that is held is used");
        slot as usize & (self.ring.len() - 1)
    }
}

impl Index<u64> for Slots {
    type Output = Entry;

    #[inline(always)]
    fn index(&self, slot: u64) -> &Entry {
        &self.ring[self.place(slot)]
    }
}

impl IndexMut<u64> for Slots {
    #[inline(always)]
    fn index_mut(&mut self, slot: u64) -> &mut Entry {
        let place = self.place(slot);
        &mut self.ring[place]
    }
}

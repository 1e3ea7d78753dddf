//! What a partition has yet to look at, tile by tile.
//!
//! One tile is worked off before the next, and its tracks in the order in which they woke. That
//! follows the order of its program, and so keeps to the processor's cache.

use std::collections::VecDeque;

use ripplecast_tile::Arrival;

pub(super) enum Item {
    /// A slot that is filled, and whose listeners have yet to hear of it.
    Filled(u32),
    /// A value for an inlet's slot.
    Came(u32, Arrival),
    /// A track that may be able to go on.
    Woken(u32),
}

#[derive(Debug, Default)]
struct Lists {
    filled: Vec<u32>,
    came: Vec<(u32, Arrival)>,
    woken: VecDeque<u32>,
    is_listed: bool,
}

#[derive(Debug)]
pub(super) struct Agenda {
    /// By place.
    tiles: Vec<Lists>,
    /// Each place that has any items is here once.
    places: VecDeque<u32>,
}

impl Agenda {
    pub fn new(tiles: usize) -> Self {
        Self { tiles: (0..tiles).map(|_| Lists::default()).collect(), places: VecDeque::new() }
    }

    #[inline(always)]
    pub fn push(&mut self, place: u32, item: Item) {
        let own = &mut self.tiles[place as usize];
        match item {
            Item::Filled(slot) => own.filled.push(slot),
            Item::Came(slot, value) => own.came.push((slot, value)),
            Item::Woken(track) => own.woken.push_back(track),
        }
        if !std::mem::replace(&mut own.is_listed, true) {
            self.places.push_back(place);
        }
    }

    #[inline(always)]
    pub fn pop(&mut self) -> Option<(u32, Item)> {
        loop {
            let place = *self.places.front()?;
            let own = &mut self.tiles[place as usize];
            if let Some(slot) = own.filled.pop() {
                return Some((place, Item::Filled(slot)));
            } else if let Some((slot, value)) = own.came.pop() {
                return Some((place, Item::Came(slot, value)));
            } else if let Some(track) = own.woken.pop_front() {
                return Some((place, Item::Woken(track)));
            }
            own.is_listed = false;
            self.places.pop_front();
        }
    }

    /// Whether the last [`Self::pop`] found nothing, and nothing has come since.
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    /// The track of a place that is next among its woken.
    #[inline(always)]
    pub fn next_woken(&self, place: u32) -> Option<u32> {
        self.tiles[place as usize].woken.front().copied()
    }
}

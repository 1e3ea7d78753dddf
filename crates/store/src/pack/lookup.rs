//! Looking records up. Each call blocks if it needs a [spilled](super::places) page, but holds no lock meanwhile.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use ripplecast_trace::RankId;

use super::index::{Place, State};
use super::places::{Selected, Take};
use super::{Log, Packs};
use crate::Owner;
use crate::pieces::PIECE_RECORDS;
use crate::record::{Entry, Group, Id, Key, Only};

/// A walk has so many in memory.
const WALKED_RECORDS: usize = 2048;

fn between(first: Key, last: Key) -> RangeInclusive<Id> {
    *Id::variants(first).start()..=*Id::variants(last).end()
}

fn chunks_from(rank: RankId, number: u32) -> RangeInclusive<Id> {
    between(Key::Chunk { rank, number }, Key::Chunk { rank, number: u32::MAX })
}

fn listed((id, place): (Id, Place)) -> (Entry, bool) {
    (place.entry(id), place.is_sound())
}

/// Consecutive records of a group.
#[derive(Default)]
pub struct Stretch {
    /// As of their last read.
    pub readable: Vec<Entry>,
    pub unreadable: Vec<Entry>,
    /// Where the next begins.
    pub next: Option<Id>,
}

impl Log {
    /// What some ranges of a group have at one moment.
    fn places(
        &self,
        group: u32,
        ranges: impl IntoIterator<Item = RangeInclusive<Id>>,
        take: Take,
    ) -> Vec<(Id, Place)> {
        let index = self.index.read();
        let all = Vec::from_iter(ranges.into_iter().flat_map(|ids| index.select(group, ids, take)));
        drop(index);
        all.into_iter().flat_map(Selected::read).collect()
    }

    pub fn place(&self, id: Id) -> Option<Place> {
        let index = self.index.read();
        if !index.is_spilled(id) {
            return index.get(id);
        }
        drop(index);
        self.places(id.group(), [id..=id], Take::All).pop().map(|it| it.1)
    }

    pub fn has(&self, id: Id) -> bool {
        self.place(id).is_some_and(Place::is_sound)
    }

    /// The stored records that have this one's key.
    pub fn variants(&self, id: Id) -> Vec<Id> {
        let places = self.places(id.group(), [Id::variants(id.key)], Take::All);
        places.into_iter().map(|it| it.0).collect()
    }

    /// The same for all of these ids' keys that are spilled.
    pub fn spilled_variants(&self, ids: &[Id]) -> BTreeSet<Id> {
        let spilled = ids.iter().filter(|&&id| self.index.read().is_spilled(id));
        spilled.flat_map(|&id| self.variants(id)).collect()
    }

    /// Up to so many of a group's records, and the id of the one after them.
    fn piece(&self, group: u32, from: Id, most: usize) -> (Vec<(Id, Place)>, Option<Id>) {
        let mut places = self.places(group, [from..=*Id::ALL.end()], Take::First(most + 1));
        let next = places.get(most).map(|it| it.0);
        places.truncate(most);
        (places, next)
    }

    /// All of a group's records, in order.
    pub(super) fn walk(&self, group: u32) -> impl Iterator<Item = (Id, Place)> {
        let mut next = Some(*Id::ALL.start());
        let pieces = std::iter::from_fn(move || {
            let places;
            (places, next) = self.piece(group, next?, WALKED_RECORDS);
            Some(places)
        });
        pieces.flatten()
    }
}

impl Packs {
    /// Visits a group's records that can be read, in order.
    pub fn for_each_entry(&self, group: Group, visit: impl FnMut(Entry)) {
        if let Some(log) = self.log(group.owner) {
            let readable = log.walk(group.number).filter(|it| it.1.state == State::Readable);
            readable.map(|(id, place)| place.entry(id)).for_each(visit);
        }
    }

    /// A key's variants that can be read.
    pub fn entries(&self, group: Group, key: Key) -> Vec<Entry> {
        let log = self.log(group.owner);
        let all =
            log.iter().flat_map(|log| log.places(group.number, [Id::variants(key)], Take::All));
        all.filter(|it| it.1.state == State::Readable).map(|(id, it)| it.entry(id)).collect()
    }

    pub fn stretch(&self, group: Group, from: Id) -> Stretch {
        let Some(log) = self.log(group.owner) else { return Stretch::default() };
        let (places, next) = log.piece(group.number, from, PIECE_RECORDS as usize);
        let [readable, unreadable] = [true, false].map(|is_readable| {
            let own = places.iter().filter(|it| (it.1.state == State::Readable) == is_readable);
            own.map(|&(id, place)| place.entry(id)).collect()
        });
        Stretch { readable, unreadable, next }
    }

    fn list_ranges(
        &self,
        group: Group,
        ranges: impl IntoIterator<Item = RangeInclusive<Id>>,
        take: Take,
    ) -> Vec<(Entry, bool)> {
        let Some(log) = self.log(group.owner) else { return Vec::new() };
        log.places(group.number, ranges, take).into_iter().map(listed).collect()
    }

    /// A group's records, each with whether its copy is sound.
    pub fn list(&self, group: Group, only: &Only) -> Vec<(Entry, bool)> {
        match only {
            Only::Key(key) => {
                self.list_ranges(group, [key.map_or(Id::ALL, Id::variants)], Take::All)
            }
            Only::From(firsts) => {
                let own = |&(rank, number): &_| {
                    [chunks_from(rank, number), Id::variants(Key::Declaration { rank })]
                };
                self.list_ranges(group, firsts.iter().flat_map(own), Take::All)
            }
            Only::Last(count) => {
                let ranks = group.ranks(u32::MAX).map(|rank| chunks_from(rank, 0));
                self.list_ranges(group, ranks, Take::Last(*count as usize))
            }
        }
    }

    /// The same of its votes and imports.
    pub fn list_votes(&self, group: Group) -> Vec<(Entry, bool)> {
        let [first, last] = [0, u64::MAX].map(|term| Key::Vote { group: group.number, term });
        self.list_ranges(group, [between(first, last)], Take::All)
    }

    /// Whether any of a group's chunks has two variants here.
    pub fn has_rivals(&self, group: Group) -> bool {
        self.log(group.owner).is_some_and(|log| log.index.read().has_rivals(group.number))
    }

    /// Those of `entries` that have no sound copy here.
    pub fn lacking(&self, owner: Owner, mut entries: Vec<Entry>) -> Vec<Entry> {
        if let Some(log) = self.log(owner) {
            entries.retain(|entry| !log.has(entry.id));
        }
        entries
    }
}

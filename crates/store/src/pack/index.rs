//! Where one owner's records lie on this server. It lives in memory, and is rebuilt at each start.
//!
//! A record enters only once it is durable, so whatever a server says it has, it has fsynced.

use std::collections::BTreeMap;

use crate::record::{Digest, Entry, Id, Key};
use crate::vote::Reliance;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub pack: u32,
    pub offset: u32,
    pub bytes: u32,
    pub voteless: bool,
    pub reliance: Reliance,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct PackUse {
    pub size_bytes: u64,
    /// The bytes of all records ever written to the pack.
    pub written_bytes: u64,
    pub live_bytes: u64,
    pub live_records: u64,
}

#[derive(Default)]
struct GroupIndex {
    places: BTreeMap<Id, Place>,
    sum: u128,
}

#[derive(Default)]
pub struct Index {
    groups: BTreeMap<u32, GroupIndex>,
    pub packs: BTreeMap<u32, PackUse>,
}

impl Index {
    pub fn get(&self, id: Id) -> Option<Place> {
        self.groups.get(&id.group())?.places.get(&id).copied()
    }

    /// Adds a record, or points it at a newer copy.
    pub fn insert(&mut self, id: Id, place: Place) {
        let pack = self.packs.entry(place.pack).or_default();
        pack.written_bytes += u64::from(place.bytes);
        pack.live_bytes += u64::from(place.bytes);
        pack.live_records += 1;
        let group = self.groups.entry(id.group()).or_default();
        match group.places.insert(id, place) {
            Some(earlier) => self.release(earlier),
            None => group.sum = group.sum.wrapping_add(id.fingerprint()),
        }
    }

    pub fn remove(&mut self, id: Id) {
        let Some(group) = self.groups.get_mut(&id.group()) else { return };
        let Some(place) = group.places.remove(&id) else { return };
        group.sum = group.sum.wrapping_sub(id.fingerprint());
        if group.places.is_empty() {
            self.groups.remove(&id.group());
        }
        self.release(place);
    }

    pub fn set_reliance(&mut self, id: Id, reliance: Reliance) {
        let place = self.groups.get_mut(&id.group()).and_then(|group| group.places.get_mut(&id));
        place.into_iter().for_each(|place| place.reliance = reliance);
    }

    /// The other variants of a record's key, if that admits only one.
    pub fn rivals(&self, id: Id) -> impl Iterator<Item = (Id, Reliance)> {
        let group = self.groups.get(&id.group()).filter(|_| id.key.conflict().is_some());
        let variants = group.into_iter().flat_map(move |it| it.places.range(Id::variants(id.key)));
        variants.filter(move |it| *it.0 != id).map(|(id, place)| (*id, place.reliance))
    }

    /// Drops the rivals of a record that nobody counts on, and says whether any is left.
    pub fn keeps_rival(&mut self, id: Id) -> bool {
        let (unwanted, kept): (Vec<_>, Vec<_>) =
            self.rivals(id).partition(|rival| rival.1 == Reliance::Nobody);
        unwanted.into_iter().for_each(|(rival, _)| self.remove(rival));
        !kept.is_empty()
    }

    pub fn chunks(&self, group: u32) -> u64 {
        let Some(GroupIndex { places, .. }) = self.groups.get(&group) else { return 0 };
        let others = places.keys().rev().take_while(|id| !matches!(id.key, Key::Chunk { .. }));
        (places.len() - others.count()) as u64
    }

    fn release(&mut self, place: Place) {
        let pack = self.packs.get_mut(&place.pack).expect("a record's pack is listed");
        pack.live_bytes -= u64::from(place.bytes);
        pack.live_records -= 1;
    }

    /// A group's records in order: all of them, or the variants of one key.
    pub fn entries(&self, group: u32, only: Option<Key>) -> Vec<Entry> {
        let Some(group) = self.groups.get(&group) else { return Vec::new() };
        let places =
            only.map_or(group.places.range(..), |key| group.places.range(Id::variants(key)));
        places
            .map(|(&id, place)| Entry { id, bytes: place.bytes, voteless: place.voteless })
            .collect()
    }

    pub fn digest(&self, group: u32) -> Digest {
        let digest =
            |group: &GroupIndex| Digest { records: group.places.len() as u64, sum: group.sum };
        self.groups.get(&group).map(digest).unwrap_or_default()
    }

    pub fn groups(&self) -> Vec<u32> {
        self.groups.keys().copied().collect()
    }

    pub fn in_pack(&self, pack: u32) -> Vec<(Id, Place)> {
        let all = self.groups.values().flat_map(|group| &group.places);
        all.filter(|(_, place)| place.pack == pack).map(|(id, place)| (*id, *place)).collect()
    }
}
